// Paged lists of the items of builds.

import { fetchPermissions, renderAction, renderActions } from "../actions.js";
import { fetchBuildList, fetchJSON } from "../api.js";
import {
  loadMirrorWarning,
  loadRealmControl,
  renderFilterForm,
  renderHeading,
  renderInput,
  renderLink,
  renderPager,
  renderSection,
  renderSelect,
  renderState,
  renderTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatCount, formatTime } from "../format.js";

/** @param {{partition: string}} item */
export function renderPartitionLink({ partition }) {
  return renderLink(partition, "partition", { name: partition });
}

/** @param {string | undefined} id */
export function renderRunLink(id) {
  return id && renderLink(id, "run", { id });
}

/** @param {{realm: string, id: string}} want */
export function renderWantLink({ realm, id }) {
  return renderLink(id, "want", { id: `${realm}/${id}` });
}

/** @type {Column<{partition: string}>} */
export const partitionColumn = { title: "Partition", className: "wrap", render: renderPartitionLink };

/** @type {Column<{run_id?: string}>} */
export const runColumn = { title: "Run", render: (item) => renderRunLink(item.run_id) };

/** @typedef {{state: string, reason?: string, pending_delivery?: boolean, stale?: boolean, unconfirmed?: boolean}} ItemState */

/**
 * A run that has reported further inputs has the state failed, but is a normal step of a build.
 * @param {ItemState} item
 */
export function renderItemState(item) {
  const state = item.state === "failed" && item.reason === "missing_inputs" ? "discovered_inputs" : item.state;
  const flags = /** @type {const} */ (["pending_delivery", "stale", "unconfirmed"]).filter((flag) => item[flag]);
  return createElement(
    "span",
    { class: "states" },
    ...[state || "unknown", ...flags].flatMap((name) => [renderState(name), " "]),
  );
}

/** @param {{total_count?: number, satisfied_count?: number, failed_count?: number}} backfill */
export function formatBackfillProgress({ total_count = 0, satisfied_count = 0, failed_count = 0 }) {
  return `${formatCount(satisfied_count)} of ${formatCount(total_count)} built${failed_count ? `, ${formatCount(failed_count)} failed` : ""}`;
}

/** @type {Column<ItemState>} */
const stateColumn = { title: "State", render: renderItemState };

/** @type {Column<{created_at?: string}>} */
const createdColumn = { title: "Created", render: (item) => formatTime(item.created_at) };

/** @type {Column<{partition: string}>} */
const rangeColumn = { title: "Partitions", className: "wrap", render: (item) => item.partition };

/**
 * @param {string} title
 * @param {string} view
 * @returns {Column<{realm: string, id: string}>}
 */
function createIDColumn(title, view) {
  return { title, className: "wrap", render: ({ realm, id }) => renderLink(id, view, { id: `${realm}/${id}` }) };
}

/** @type {Column<Want>[]} */
export const wantColumns = [
  { title: "Want", className: "wrap", render: renderWantLink },
  stateColumn,
  partitionColumn,
  { title: "Realm", render: (want) => want.realm },
  { title: "Source", render: (want) => want.source },
  createdColumn,
];

/** @type {Column<Run>[]} */
export const runColumns = [
  { title: "Run", render: (run) => renderRunLink(run.id) },
  stateColumn,
  partitionColumn,
  { title: "Attempt", className: "number", render: (run) => String(run.attempt) },
  { title: "Worker", render: (run) => run.worker },
  { title: "Scheduled", render: (run) => formatTime(run.scheduled_at) },
];

export const loadWants = createListView("wants", "Wants", wantColumns, [
  "active",
  "pending",
  "waiting",
  "running",
  "satisfied",
  "failed",
  "canceled",
  "expired",
]);

export const loadRuns = createListView("runs", "Runs", runColumns, [
  "active",
  "scheduled",
  "running",
  "succeeded",
  "failed",
  "canceled",
]);

const loadPartitionList = createListView(
  "partitions",
  "Partitions",
  [partitionColumn, stateColumn, runColumn, { title: "Updated", render: (partition) => formatTime(partition.updated_at) }],
  ["missing", "building", "built", "failed", "tainted", "stale"],
);

/**
 * A partition whose want has failed on an input has no record, so the failed ones are followed by those wants.
 * @type {View}
 */
export async function loadPartitions(query, status, signal) {
  const content = await loadPartitionList(query, status, signal);
  if (query.state !== "failed" || query.after) return content;
  const { realm = status.realm, prefix } = query;
  /** @type {{wants: Want[]}} */
  const { wants } = await fetchJSON("/console/blocked", { realm, partition_prefix: prefix && `${realm}/${prefix}` }, signal);
  /** @type {Column<Want>[]} */
  const columns = [
    partitionColumn,
    createIDColumn("Want", "want"),
    { title: "Message", className: "wrap", render: (want) => want.message },
  ];
  return [
    ...content,
    wants.length > 0 && renderSection("Blocked: their last want has failed before a run", renderTable(columns, wants, "")),
  ];
}

export const loadBackfills = createListView(
  "backfills",
  "Backfills",
  [
    createIDColumn("Backfill", "backfill"),
    stateColumn,
    rangeColumn,
    { title: "Progress", render: formatBackfillProgress },
    createdColumn,
  ],
  ["active", "pending", "running", "succeeded", "failed", "canceled", "unknown"],
  ["backfill"],
);

export const loadTaints = createListView(
  "taints",
  "Taints",
  [
    createIDColumn("Taint", "taint"),
    stateColumn,
    rangeColumn,
    { title: "Reason", className: "wrap", render: (taint) => taint.reason },
    createdColumn,
  ],
  ["pending", "applied", "failed"],
  ["taint"],
);

export const loadOperations = createListView(
  "operations",
  "Operations",
  [
    createIDColumn("Operation", "operation"),
    { title: "Kind", render: (operation) => operation.kind },
    rangeColumn,
    createdColumn,
  ],
  [],
  ["backfill", "taint"],
);

export const loadJobs = createListView(
  "jobs",
  "Jobs",
  [
    { title: "Job", render: (job) => job.name },
    { title: "Partition", className: "wrap", render: (job) => job.partition },
    { title: "Realms", className: "wrap", render: (job) => (job.canary_realms ?? job.realms ?? [job.realm]).join(", ") },
    { title: "Schedule", render: (job) => job.schedule?.cron },
    { title: "Version", render: (job) => `${job.code_version ?? ""}${job.canary_realms ? " (canary)" : ""}` },
    {
      title: "Canary",
      className: "wrap",
      render: ({ canary }) => canary && `${canary.code_version} at ${canary.realms.join(", ")}`,
    },
    { title: "Updated", render: (job) => formatTime(job.updated_at) },
  ],
  [],
);

export const loadWorkers = createListView(
  "workers",
  "Workers",
  [
    { title: "Worker", render: (worker) => worker.name },
    stateColumn,
    { title: "Realm", render: (worker) => worker.realm },
    { title: "Slots", className: "number", render: (worker) => String(worker.slots) },
    { title: "Labels", className: "wrap", render: (worker) => worker.labels?.join(", ") },
    { title: "Registered", render: (worker) => formatTime(worker.registered_at) },
    {
      title: "Message",
      className: "wrap",
      render: ({ realm, pending_action, refusal, quarantine_reason }) =>
        pending_action ? `${realm} has not confirmed the ${pending_action}` : (refusal ?? quarantine_reason),
    },
  ],
  ["ready", "draining", "drained", "quarantined", "lost", "stopped"],
  [],
  (worker, allowed) => {
    const name = `${worker.realm}/${worker.name}`;
    const isDraining = worker.state === "draining" || worker.state === "drained";
    // The state of a worker that is not running does not show whether it is drained.
    const canResume = worker.state !== "ready" || worker.pending_delivery;
    return (
      allowed.drain_worker && renderActions(!isDraining && renderAction("drain", name), canResume && renderAction("resume", name))
    );
  },
);

/**
 * @template {keyof BuildItems} Kind
 * @param {Kind} kind
 * @param {string} title
 * @param {Column<BuildItems[Kind]>[]} columns
 * @param {string[]} states
 * @param {("backfill" | "taint")[]} [actions]
 * @param {(item: BuildItems[Kind], allowed: AllowedActions) => Content} [renderRowActions]
 * @returns {View}
 */
function createListView(kind, title, columns, states, actions = [], renderRowActions) {
  return async (query, status, signal) => {
    const { realm = status.realm, state, prefix, after } = query;
    if (realm === "*" && prefix) throw new Error("A path prefix needs one realm.");
    const [{ items, next }, allowed, realmControl, warning] = await Promise.all([
      fetchBuildList(kind, { realm, state, after, partition_prefix: prefix && `${realm}/${prefix}` }, signal),
      fetchPermissions(realm, signal),
      loadRealmControl(status, realm, ["*"], signal),
      loadMirrorWarning(status, realm, signal),
    ]);
    const actionColumn = { title: "", render: (/** @type {BuildItems[Kind]} */ item) => renderRowActions?.(item, allowed) };
    const emptyMessage = `${realm === "*" ? "No realm has" : `Realm ${realm} has no`} matching ${kind}.`;
    return [
      renderHeading(title, renderActions(...actions.map((name) => allowed[name] && renderAction(name, "")))),
      kind !== "operations" &&
        renderFilterForm(
          kind,
          realmControl,
          states.length > 0 && renderSelect("State", "state", ["", ...states], state),
          kind !== "workers" && kind !== "jobs" && renderInput("Path prefix", "prefix", prefix),
        ),
      warning,
      renderTable(
        renderRowActions ? [...columns, actionColumn] : columns,
        items,
        next ? "No match so far. The next page continues the search." : emptyMessage,
      ),
      renderPager(kind, query, next),
    ];
  };
}
