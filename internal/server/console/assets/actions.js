// Buttons that change builds, and the dialog that confirms each change. The node authorizes every request again.

import { fetchBuildList, fetchJSON, formatItemPath, postJSON } from "./api.js";
import { formatViewURL, renderInput } from "./components.js";
import { createElement, describeControl, findElement, focusControl } from "./dom.js";
import { extractRealm, formatQuantity } from "./format.js";

const maxPreviewedNames = 20;

/**
 * @typedef {object} Action
 * @property {string} label
 * @property {(target: string) => string} describe
 * @property {(target: string) => Promise<string>} [loadEffects] Names what else the action affects, before it can be confirmed.
 * @property {(target: string) => Content[]} [renderInputs]
 * @property {(values: Values) => Promise<string>} [preview] Describes the effect of the values, before they can be confirmed.
 * @property {(target: string, values: Values, id: string) => Promise<string | undefined>} send Returns the URL of the view to open.
 */

/** @typedef {Record<string, string>} Values */

/**
 * @param {"want" | "backfill" | "taint"} kind
 * @param {Record<string, unknown>} request
 */
async function createRequest(kind, request) {
  /** @type {{id: string, realm: string, progress?: OperationProgress}} */
  const created = await postJSON(`/v1/${kind}s`, request);
  if (created.progress) return formatViewURL("operation", { id: created.id });
  return formatViewURL(kind, { id: `${created.realm}/${created.id}` });
}

/**
 * @param {string} label
 * @param {string} collection
 * @param {(target: string) => string} describe
 * @returns {Action}
 */
function createCancelAction(label, collection, describe) {
  return {
    label,
    describe,
    renderInputs: () => (collection === "backfills" ? [] : [renderInput("Reason", "reason", "")]),
    send: (target, { reason }) => postJSON(`${formatItemPath(collection, target)}/cancel`, { reason }).then(() => undefined),
  };
}

/**
 * @param {string} label
 * @param {boolean} resume
 * @param {(target: string) => string} describe
 * @returns {Action}
 */
function createDrainAction(label, resume, describe) {
  const send = (/** @type {string} */ target) => postJSON(`${formatItemPath("workers", target)}/drain`, { resume });
  return { label, describe, send: (target) => send(target).then(() => undefined) };
}

/** @param {{progress?: OperationProgress}} preview */
function formatRealmCount({ progress }) {
  return progress ? ` in ${formatQuantity(progress.realm_count, "realm")}` : "";
}

/**
 * Returns heading and the first of names, each on its own line.
 * @param {string} heading
 * @param {string[]} names
 */
function formatNames(heading, names) {
  return [heading, ...names.slice(0, maxPreviewedNames), ...(names.length > maxPreviewedNames ? ["…"] : [])].join("\n");
}

/**
 * Returns the wants that a live run serves now. Its own record has those from when it was scheduled.
 * @param {Run} run
 * @param {AbortSignal} signal
 */
export async function fetchOpenWants({ realm, partition }, signal) {
  const { items, next } = await fetchBuildList("wants", { realm, state: "active", partition_prefix: partition }, signal);
  return { wants: items.filter((want) => want.partition === partition), isComplete: !next };
}

/** @param {string} label */
function createWantAction(label) {
  return /** @type {Action} */ ({
    label,
    describe: (target) => `Request a build of ${target}, with the inputs that it lacks.`,
    send: (partition, _, id) => createRequest("want", { id, partition }),
  });
}

/** @param {string} id */
function describeOperationCancel(id) {
  return `Cancel operation ${id} in every realm in which it has not ended, with the runs that no other want needs.`;
}

const actions = {
  build: createWantAction("Build"),
  retry: createWantAction("Retry"),
  cancel_want: createCancelAction("Cancel want", "wants", (id) => `Cancel want ${id}, and its run unless another want needs it.`),
  /** @type {Action} */
  cancel_run: {
    ...createCancelAction("Cancel run", "runs", (id) => `Kill run ${id}, and cancel the wants that wait for it.`),
    loadEffects: async (id) => {
      const { signal } = new AbortController();
      const { wants, isComplete } = await fetchOpenWants(await fetchJSON(formatItemPath("runs", id), {}, signal), signal);
      const names = wants.map((want) => want.id);
      const canceled = formatNames(
        `This cancels ${isComplete ? "" : "at least "}${formatQuantity(names.length, "want")}.`,
        names,
      );
      const mayBeInput = wants.some((want) => want.source === "input" || want.source === "remote");
      return mayBeInput ? `${canceled}\nIt also fails every want for a partition that waits for this one as an input.` : canceled;
    },
  },
  cancel_backfill: createCancelAction("Cancel backfill", "backfills", (id) => `Cancel backfill ${id} and its wants.`),
  cancel_want_operation: createCancelAction("Cancel operation", "wants", describeOperationCancel),
  cancel_backfill_operation: createCancelAction("Cancel operation", "backfills", describeOperationCancel),
  drain: createDrainAction("Drain", false, (name) => `Give worker ${name} no new runs. It finishes its current ones.`),
  resume: createDrainAction("Resume", true, (name) => `Give worker ${name} runs again, and end any quarantine.`),
  /** @type {Action} */
  backfill: {
    label: "Backfill",
    describe: () => "Build every partition of a range, such as site-*/rollup/{2027-01-01T00..2027-01-07T23}.",
    renderInputs: (target) => [renderInput("Partitions", "partition", target)],
    preview: async ({ partition }) => {
      /** @type {Backfill} */
      const preview = await postJSON("/v1/backfills", { partition, dry_run: true });
      const total = `${formatQuantity(preview.total_count, "partition")}${formatRealmCount(preview)}`;
      return `This requests ${total}, from ${preview.first_partition} to ${preview.last_partition}. Built ones are reused.`;
    },
    send: (_, { partition }, id) => createRequest("backfill", { id, partition }),
  },
  /** @type {Action} */
  taint: {
    label: "Taint",
    describe: () => "Invalidate partitions and everything built from them. This cannot be undone.",
    renderInputs: (target) => [
      renderInput("Partitions", "partition", target),
      renderInput("Reason", "reason", ""),
      createElement(
        "label",
        { class: "option" },
        createElement("input", { type: "checkbox", name: "no_rebuild" }),
        "Do not rebuild",
      ),
    ],
    preview: async ({ partition, no_rebuild }) => {
      /** @type {Taint} */
      const preview = await postJSON("/v1/taints", { partition, no_rebuild: Boolean(no_rebuild), dry_run: true });
      const { partitions, canceled_runs: runs = [] } = preview;
      const bound = preview.partitions_truncated ? "at least " : "";
      const tainted = `${bound}${formatQuantity(partitions.length, "partition")}${formatRealmCount(preview)}`;
      const sections = [formatNames(`This taints ${tainted}, as far as this realm has their records.`, partitions)];
      if (runs.length > 0) {
        const names = runs.map((run) => run.partition);
        sections.push(formatNames(`It kills ${bound}${formatQuantity(runs.length, "run")}, whose wants stay open.`, names));
      }
      return sections.join("\n\n");
    },
    send: (_, { partition, reason, no_rebuild }, id) =>
      createRequest("taint", { id, partition, reason, no_rebuild: Boolean(no_rebuild) }),
  },
};

/** @typedef {keyof typeof actions} ActionName */

/**
 * Returns what the user may change in the realm that starts name.
 * @param {string} name
 * @param {AbortSignal} signal
 * @returns {Promise<AllowedActions>}
 */
export function fetchPermissions(name, signal) {
  return fetchJSON("/console/permissions", { realm: extractRealm(name) }, signal);
}

/**
 * @param {ActionName} name
 * @param {string} target
 */
export function renderAction(name, target) {
  return createElement("button", { type: "button", "data-action": name, "data-target": target }, actions[name].label);
}

/** @param {Content[]} buttons */
export function renderActions(...buttons) {
  return createElement("span", { class: "actions" }, ...buttons);
}

/** crypto.randomUUID is absent from a page without TLS. */
function generateID() {
  return [...crypto.getRandomValues(new Uint8Array(12))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Opens the dialog for the clicked button, if it is that of an action.
 * @param {MouseEvent} event
 * @param {(url: string | undefined) => void} showResult
 */
export function handleActionClick({ target: button }, showResult) {
  if (!(button instanceof HTMLElement) || !button.dataset.action) return;
  const [action, target] = [actions[/** @type {ActionName} */ (button.dataset.action)], button.dataset.target ?? ""];
  const [effects, outcome] = [createElement("p", { role: "status" }), createElement("p", { role: "status" })];
  const submitButton = /** @type {HTMLButtonElement} */ (createElement("button", { class: "primary" }));
  const closeButton = createElement("button", { type: "button" }, "Close");
  const form = /** @type {HTMLFormElement} */ (
    createElement(
      "form",
      {},
      createElement("h2", {}, action.label),
      createElement("p", {}, action.describe(target)),
      action.loadEffects && effects,
      ...(action.renderInputs?.(target) ?? []),
      outcome,
      renderActions(closeButton, submitButton),
    )
  );
  const dialog = /** @type {HTMLDialogElement} */ (createElement("dialog", { "aria-label": action.label }, form));
  // The ID stays while the values do, so a repetition after an unknown outcome creates no second request.
  let [id, needsPreview] = ["", false];
  const resetForm = () => {
    [id, needsPreview] = [generateID(), Boolean(action.preview)];
    submitButton.textContent = needsPreview ? "Preview" : "Confirm";
    outcome.replaceChildren();
  };
  const submitForm = async () => {
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    if (!needsPreview) {
      const url = await action.send(target, values, id);
      dialog.close();
      showResult(url);
      return;
    }
    const previewedID = id;
    const description = await action.preview?.(values);
    if (previewedID !== id) return;
    outcome.replaceChildren(description ?? "");
    [needsPreview, submitButton.textContent] = [false, "Confirm"];
  };
  form.addEventListener("input", resetForm);
  // A double click or a held key must not confirm what it has only previewed.
  submitButton.addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
  form.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    outcome.className = "";
    submitForm()
      .catch((error) => {
        outcome.className = "failure";
        outcome.replaceChildren(error instanceof Error ? error.message : String(error));
      })
      .finally(() => (submitButton.disabled = false));
  });
  closeButton.addEventListener("click", () => dialog.close());
  // A dialog belongs to its view. A refresh of that view can give button another target, so the focus returns by description.
  const [closeDialog, description] = [() => dialog.close(), describeControl(button)];
  window.addEventListener("hashchange", closeDialog);
  dialog.addEventListener("close", () => {
    window.removeEventListener("hashchange", closeDialog);
    dialog.remove();
    const main = /** @type {HTMLElement} */ (findElement("main"));
    if (!focusControl(main, description)) main.focus({ preventScroll: true });
  });
  resetForm();
  if (action.loadEffects) {
    submitButton.disabled = true;
    void action
      .loadEffects(target)
      .catch((error) => `The wants are unknown: ${error instanceof Error ? error.message : String(error)}`)
      .then((text) => {
        effects.replaceChildren(text);
        submitButton.disabled = false;
      });
  }
  findElement("body").append(dialog);
  dialog.showModal();
}
