// Paged lists of wants, runs, partitions and workers.

import { fetchBuildList } from "../api.js";
import {
  renderFilterForm,
  renderHeading,
  renderInput,
  renderLink,
  renderMirrorWarning,
  renderPager,
  renderSelect,
  renderState,
  renderTable,
} from "../components.js";
import { formatTime } from "../format.js";
import { listRealmNames } from "../remote_realms.js";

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

/** @type {Column<{state: string}>} */
const stateColumn = { title: "State", render: (item) => renderState(item.state) };

/** @type {Column<Want>[]} */
export const wantColumns = [
  { title: "Want", className: "wrap", render: renderWantLink },
  stateColumn,
  partitionColumn,
  { title: "Realm", render: (want) => want.realm },
  { title: "Source", render: (want) => want.source },
  { title: "Created", render: (want) => formatTime(want.created_at) },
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

export const loadPartitions = createListView(
  "partitions",
  "Partitions",
  [partitionColumn, stateColumn, runColumn, { title: "Updated", render: (partition) => formatTime(partition.updated_at) }],
  ["missing", "building", "built", "failed", "tainted", "stale"],
);

export const loadWorkers = createListView(
  "workers",
  "Workers",
  [
    { title: "Worker", render: (worker) => worker.name },
    stateColumn,
    { title: "Slots", className: "number", render: (worker) => String(worker.slots) },
    { title: "Labels", className: "wrap", render: (worker) => worker.labels?.join(", ") },
    { title: "Registered", render: (worker) => formatTime(worker.registered_at) },
    { title: "Quarantine", className: "wrap", render: (worker) => worker.quarantine_reason },
  ],
  ["ready", "draining", "drained", "quarantined", "lost", "stopped"],
);

/**
 * @template {keyof BuildItems} Kind
 * @param {Kind} kind
 * @param {string} title
 * @param {Column<BuildItems[Kind]>[]} columns
 * @param {string[]} states
 * @returns {View}
 */
function createListView(kind, title, columns, states) {
  return async (query, status, signal) => {
    const { realm = status.realm, state, prefix, after } = query;
    const { items, next } = await fetchBuildList(
      kind,
      { realm, state, after, partition_prefix: prefix && `${realm}/${prefix}` },
      signal,
    );
    return [
      renderHeading(title),
      renderFilterForm(
        kind,
        renderSelect("Realm", "realm", listRealmNames(status), realm),
        renderSelect("State", "state", ["", ...states], state),
        kind !== "workers" && renderInput("Path prefix", "prefix", prefix),
      ),
      renderMirrorWarning(status, realm),
      renderTable(
        columns,
        items,
        next ? "No match so far. The next page continues the search." : `Realm ${realm} has no matching ${kind}.`,
      ),
      renderPager(kind, query, next),
    ];
  };
}
