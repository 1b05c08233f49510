// One partition, want or run.

import { fetchOpenWants, fetchPermissions, renderAction, renderActions } from "../actions.js";
import { fetchBuildList, fetchJSON, formatItemPath, hasErrorCode } from "../api.js";
import {
  loadMirrorWarning,
  renderEmptyState,
  renderFields,
  renderHeading,
  renderLink,
  renderNote,
  renderSection,
  renderState,
  renderTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { extractRealm, formatCount, formatTime } from "../format.js";
import { decodeUTF8 } from "../payload.js";
import {
  partitionColumn,
  renderItemState,
  renderPartitionLink,
  renderRunLink,
  renderWantLink,
  runColumn,
  runColumns,
  wantColumns,
} from "./build_lists.js";

/** @type {View} */
export async function loadPartition(query, status, signal) {
  /** @type {Partition} */
  const partition = await fetchJSON(formatItemPath("partitions", query.name), {}, signal).catch((error) => {
    // A want can name a partition that no job matches.
    if (!hasErrorCode(error, "not_found")) throw error;
    return { partition: query.name, state: "missing", message: error.message };
  });
  const { partition: name, output } = partition;
  const owner = extractRealm(name);
  const allowed = await fetchPermissions(name, signal);
  const isBuilt = partition.state === "built" || partition.state === "building";
  return [
    renderHeading(
      name,
      renderItemState(partition),
      renderActions(
        allowed.want && !isBuilt && renderAction(partition.state === "failed" ? "retry" : "build", name),
        allowed.backfill && renderAction("backfill", name),
        allowed.taint && Boolean(partition.run_id) && renderAction("taint", name),
      ),
    ),
    await loadMirrorWarning(status, owner, signal),
    renderFields({
      Realm: owner,
      Job: partition.job,
      "Latest run": renderRunLink(partition.run_id),
      Message: partition.message,
      Updated: formatTime(partition.updated_at),
      Output: output && `${formatCount(output.size_bytes)} bytes, SHA-256 ${output.sha256}`,
      Download: output && !output.uri && createElement("a", { href: formatItemPath("outputs", name), download: "" }, "output"),
      "Code version": partition.code_version,
      "Omitted inputs": partition.omitted_inputs?.join(", "),
      "Output URI": output?.uri,
    }),
    ...(await Promise.all([
      loadRelatedItems("wants", "Wants", wantColumns, [...new Set([status.realm, owner])], name, signal),
      loadRelatedItems("runs", "Runs", runColumns, [owner], name, signal),
    ])),
    renderInstances("Inputs", partition.inputs),
    renderInstances("Consumers", partition.consumers),
    partition.consumers_truncated && renderNote("Further consumers are omitted."),
  ];
}

/**
 * Lists the recent items of realms that name partition. It skips a realm that the user cannot read.
 * @template {"wants" | "runs"} Kind
 * @param {Kind} kind
 * @param {string} title
 * @param {Column<BuildItems[Kind]>[]} columns
 * @param {string[]} realms
 * @param {string} partition
 * @param {AbortSignal} signal
 */
async function loadRelatedItems(kind, title, columns, realms, partition, signal) {
  const items = [];
  let isComplete = true;
  for (const realm of realms) {
    try {
      const page = await fetchBuildList(kind, { realm, partition_prefix: partition }, signal);
      items.push(...page.items.filter((item) => item.partition === partition));
      isComplete &&= !page.next;
    } catch (error) {
      ignoreMissingGrant(error);
    }
  }
  const owner = extractRealm(partition);
  const searchLink = renderLink(`Search all ${kind} of ${owner}`, kind, {
    realm: owner,
    prefix: partition.slice(owner.length + 1),
  });
  return renderSection(
    title,
    renderTable(
      columns.filter((column) => column !== partitionColumn),
      items,
      `No ${kind} found.`,
    ),
    !isComplete && renderNote(`Only the newest ${kind} were searched. `, searchLink),
  );
}

/**
 * @param {string} title
 * @param {Instance[] | undefined} instances
 */
export function renderInstances(title, instances) {
  return instances && renderSection(title, renderTable([partitionColumn, runColumn], instances, "None."));
}

/** @type {View} */
export async function loadWant(query, status, signal) {
  /** @type {{want: Want, blockers: Blocker[], blockers_truncated?: boolean}} */
  const { want, blockers, blockers_truncated } = await fetchJSON(`${formatItemPath("wants", query.id)}/why`, {}, signal);
  const allowed = await fetchPermissions(want.partition, signal);
  const hasFailed = ["failed", "canceled", "expired"].includes(want.state);
  return [
    renderHeading(
      `Want ${want.id}`,
      renderItemState(want),
      renderActions(
        allowed.want && hasFailed && renderAction("retry", want.partition),
        allowed.want &&
          !hasFailed &&
          want.state !== "satisfied" &&
          want.realm === status.realm &&
          renderAction("cancel_want", want.id),
      ),
    ),
    await loadMirrorWarning(status, extractRealm(want.partition), signal),
    renderFields({
      Partition: renderPartitionLink(want),
      Realm:
        want.realm === status.realm || want.ended_at ? want.realm : `${want.realm}, which is the only one that can cancel it`,
      Source: want.source,
      Run: renderRunLink(want.run_id),
      Message: want.message,
      Created: formatTime(want.created_at),
      Expires: formatTime(want.expires_at),
      Ended: formatTime(want.ended_at),
    }),
    renderSection(
      "Blockers",
      renderTable(
        [
          { title: "Kind", render: (blocker) => renderState(blocker.kind) },
          { title: "Input depth", className: "number", render: (blocker) => String(blocker.depth) },
          partitionColumn,
          { title: "Reason", className: "wrap", render: (blocker) => blocker.message },
          runColumn,
        ],
        blockers,
        "Nothing blocks this want.",
      ),
      blockers_truncated && renderNote("Further blockers are omitted."),
    ),
  ];
}

/** @type {View} */
export async function loadRun(query, status, signal) {
  const path = formatItemPath("runs", query.id);
  /** @type {Run} */
  const run = await fetchJSON(path, {}, signal);
  const log = await fetchLog(`${path}/logs`, signal);
  const allowed = await fetchPermissions(run.partition, signal);
  const open = run.ended_at ? undefined : await fetchOpenWants(run, signal).catch(ignoreMissingGrant);
  const wantIDs = open?.wants.map((want) => want.id) ?? run.want_ids ?? [];
  const hasFailed = (run.state === "failed" && run.reason !== "missing_inputs") || run.state === "canceled";
  return [
    renderHeading(
      `Run ${run.id}`,
      renderItemState(run),
      renderActions(
        allowed.cancel_run && !run.ended_at && renderAction("cancel_run", run.id),
        allowed.want && hasFailed && renderAction("retry", run.partition),
      ),
    ),
    await loadMirrorWarning(status, run.realm, signal),
    renderFields({
      Partition: renderPartitionLink(run),
      Wants: createElement(
        "span",
        { class: "links" },
        ...wantIDs.map((id) => renderWantLink({ realm: run.realm, id })),
        (open ? !open.isComplete : run.want_ids_truncated) && renderNote("Further wants are omitted."),
      ),
      Job: run.job,
      "Code version": run.code_version,
      Sources: run.sources
        ?.map((source) => source.stream_prefix + (source.time_field ? ` by ${source.time_field}` : ""))
        .join("\n"),
      Command: createElement("code", {}, JSON.stringify(run.command)),
      Worker: run.worker,
      Attempt: String(run.attempt),
      Reason: run.reason,
      Message: run.refusal ?? run.message,
      Scheduled: formatTime(run.scheduled_at),
      Started: formatTime(run.started_at),
      Ended: formatTime(run.ended_at),
    }),
    renderSection(
      "Log",
      log
        ? createElement("div", { class: "panel log", tabindex: "0" }, createElement("pre", {}, log))
        : renderEmptyState("The run has logged nothing."),
    ),
    renderInstances("Inputs", run.inputs),
  ];
}

/** @param {unknown} error */
export function ignoreMissingGrant(error) {
  if (!hasErrorCode(error, "permission_denied")) throw error;
  return undefined;
}

/**
 * Returns all pages of a run's log so far.
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchLog(path, signal) {
  let bytes = "";
  for (let from = 0, hasMore = true; hasMore;) {
    /** @type {{data_base64: string | null, next: number, end: boolean}} */
    const page = await fetchJSON(path, { from: String(from) }, signal);
    bytes += atob(page.data_base64 ?? "");
    hasMore = !page.end && page.next > from;
    from = page.next;
  }
  // eslint-disable-next-line no-control-regex -- ESC starts the control sequences of terminals.
  return decodeUTF8(bytes).replaceAll(/\x1b\[[0-?]*[ -/]*[@-~]/g, "");
}
