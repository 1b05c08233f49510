// One backfill, taint or operation.

import { fetchPermissions, renderAction, renderActions } from "../actions.js";
import { fetchBuildList, fetchJSON, formatItemPath } from "../api.js";
import {
  loadMirrorWarning,
  renderFields,
  renderHeading,
  renderLink,
  renderNote,
  renderPager,
  renderSection,
  renderState,
  renderTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { extractRealm, formatCount, formatTime } from "../format.js";
import { ignoreMissingGrant, renderInstances } from "./build_details.js";
import { formatBackfillProgress, partitionColumn, renderItemState, renderWantLink } from "./build_lists.js";

const maxListedPartitions = 200;
const operationStates = /** @type {const} */ (["succeeded", "failed", "canceled", "running", "pending", "unknown"]);

/** @type {View} */
export async function loadBackfill(query, status, signal) {
  /** @type {Backfill} */
  const backfill = await fetchJSON(formatItemPath("backfills", query.id), {}, signal);
  const allowed = await fetchPermissions(backfill.partition, signal);
  return [
    renderHeading(
      `Backfill ${backfill.id}`,
      renderItemState(backfill),
      renderActions(
        allowed.backfill && !backfill.ended_at && backfill.realm === status.realm && renderAction("cancel_backfill", backfill.id),
        allowed.backfill && Boolean(backfill.ended_at) && renderAction("backfill", backfill.partition),
      ),
    ),
    await loadMirrorWarning(status, extractRealm(backfill.partition), signal),
    renderFields({
      Partitions: backfill.partition,
      Realm: backfill.realm,
      Progress: formatBackfillProgress(backfill),
      Message: backfill.message,
      Created: formatTime(backfill.created_at),
      Ended: formatTime(backfill.ended_at),
    }),
    backfill.failed_count > 0 && (await loadFailures(backfill, signal)),
  ];
}

/**
 * Lists the wants of backfill among the latest failures of its partitions' realm.
 * @param {Backfill} backfill
 * @param {AbortSignal} signal
 */
async function loadFailures({ id, partition }, signal) {
  const realm = extractRealm(partition);
  const [prefix = ""] = partition.split(/[{%@]/, 1);
  const query = { realm, state: "failed", source: "backfill", partition_prefix: prefix };
  const page = await fetchBuildList("wants", query, signal).catch(ignoreMissingGrant);
  // The ID of such a want ends with that of its backfill and an index.
  const wants = (page?.items ?? []).filter((want) => want.id.replace(/\d+$/, "").endsWith(`:${id}:`));
  /** @type {Column<Want>[]} */
  const columns = [
    partitionColumn,
    { title: "Want", className: "wrap", render: renderWantLink },
    { title: "Message", className: "wrap", render: (want) => want.message },
  ];
  return renderSection(
    "Latest failures",
    renderTable(columns, wants, "None is among the latest failed wants."),
    renderNote(renderLink("All failed wants", "wants", { realm, state: "failed", prefix: prefix.slice(realm.length + 1) })),
  );
}

/** @type {View} */
export async function loadTaint(query, status, signal) {
  /** @type {Taint} */
  const taint = await fetchJSON(formatItemPath("taints", query.id), {}, signal);
  const owner = extractRealm(taint.partition);
  const rows = taint.partitions.slice(0, maxListedPartitions).map((partition) => ({ partition }));
  return [
    renderHeading(`Taint ${taint.id}`, renderItemState(taint)),
    await loadMirrorWarning(status, owner, signal),
    renderFields({
      Partitions: taint.partition,
      Realm: taint.realm,
      Reason: taint.reason,
      Message: taint.message,
      Created: formatTime(taint.created_at),
    }),
    renderSection(
      owner ? `Tainted partitions of ${owner}` : "Tainted partitions",
      renderTable([partitionColumn], rows, "None so far."),
      (rows.length < taint.partitions.length || taint.partitions_truncated) && renderNote("Further partitions are omitted."),
      renderNote(
        "Each other realm taints what it has built from these, with a taint of its own. ",
        renderLink("Taints of all realms", "taints", { realm: "*" }),
      ),
    ),
    renderInstances("Canceled runs", taint.canceled_runs),
  ];
}

/** @type {View} */
export async function loadOperation(query, _status, signal) {
  /** @type {Operation} */
  const operation = await fetchJSON(formatItemPath("operations", query.id), { state: query.state, after: query.after }, signal);
  const { id, kind, progress, partition, state } = operation;
  const allowed = await fetchPermissions(partition, signal);
  const isActive = state === "pending" || state === "running";
  const counts = operationStates.map((name) => ({ name, count: progress[`${name}_count`] })).filter(({ count }) => count > 0);
  const bar = createElement("progress", { max: String(progress.realm_count), value: String(progress.succeeded_count) });
  return [
    renderHeading(
      `Operation ${id}`,
      renderState(state),
      renderActions(
        isActive && kind !== "taint" && allowed[kind] && renderAction(`cancel_${kind}_operation`, id),
        state === "failed" && allowed[kind] && renderAction(kind === "want" ? "retry" : kind, partition),
      ),
    ),
    renderFields({
      Kind: kind,
      Partitions: partition,
      Succeeded: createElement(
        "span",
        {},
        bar,
        ` ${formatCount(progress.succeeded_count)} of ${formatCount(progress.realm_count)} realms`,
      ),
      Realms: createElement(
        "span",
        { class: "links" },
        renderLink("all", "operation", { id }),
        ...counts.map(({ name, count }) => renderLink(`${formatCount(count)} ${name}`, "operation", { id, state: name })),
      ),
      Created: formatTime(operation.created_at),
      Ended: formatTime(operation.ended_at),
    }),
    renderSection(
      query.state ? `Realms: ${query.state}` : "Realms",
      renderTable(
        [
          { title: "Realm", render: ({ realm }) => renderLink(realm, "realms", { realm }) },
          { title: "State", render: renderItemState },
          { title: "Request", render: (request) => request.id && renderLink(request.id, kind, { id: request.id }) },
          { title: "Partitions", render: (request) => Boolean(request.total_count) && formatBackfillProgress(request) },
          { title: "Message", className: "wrap", render: (request) => request.message },
        ],
        operation.requests ?? [],
        "No realm is in this state.",
      ),
    ),
    renderPager("operation", query, operation.next),
  ];
}
