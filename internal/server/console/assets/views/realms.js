// The local realm's nodes, and the links and mirrors of other realms.

import { renderChart, renderSparkline } from "../chart.js";
import {
  renderFilterForm,
  renderHeading,
  renderInput,
  renderLink,
  renderNote,
  renderPager,
  renderSection,
  renderState,
  renderTable,
  renderWarning,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatAge, formatCount } from "../format.js";
import { describeCatchUp, fetchOverview, formatRemainingTime, measureRemote, recordSample } from "../remote_realms.js";

/** @typedef {keyof import("../remote_realms.js").Measurement} Measure */

const statesBySeverity = ["forked", "disconnected", "relayed", "connected", "retired"];

/**
 * The list that has the causes of each kind of problem.
 * @type {Record<string, [string, string] | undefined>}
 */
const problemLists = {
  build_failed: ["wants", "failed"],
  build_overdue: ["wants", "active"],
  worker_lost: ["workers", "lost"],
  worker_quarantined: ["workers", "quarantined"],
};

/** @type {View} */
export async function loadRealms(query, status, signal) {
  const overview = await fetchOverview(query, signal);
  const { summary, remotes } = overview;
  recordSample(overview, !query.realm && !query.search);
  const emptyMessage = query.realm ? `This node has no mirror of ${query.realm}.` : "No other realm is linked to this one.";
  const table = renderTable(remoteColumns, remotes, query.search ? `No realm matches ${query.search}.` : emptyMessage);
  const catchUp = describeCatchUp(summary, "");
  const charts = summary.realm_count > 0 && !query.search && renderCharts(summary, query.realm ?? "");
  const warnings = [
    ...summary.warnings.map(({ realm, kind, message }) => renderProblem(realm, kind, message)),
    summary.warning_count > summary.warnings.length &&
      renderWarning(`The realms below have ${formatCount(summary.warning_count - summary.warnings.length)} more problems.`),
    catchUp && renderWarning(renderLink(catchUp, "realms", { realm: summary.slowest?.mirror.realm })),
  ];
  if (query.realm) {
    return [
      renderHeading(`Mirror of ${query.realm}`, renderLink("All realms", "realms", {})),
      createElement("div", {}, ...warnings),
      charts,
      table,
    ];
  }
  const unreachableNames = status.members.filter((member) => !member.reachable).map((member) => member.name);
  const counts = statesBySeverity
    .filter((state) => summary.state_counts[state])
    .map((state) => `${summary.state_counts[state]} ${state}`);
  const releases = Object.entries(summary.release_counts).map(([release, count]) =>
    renderLink(`${release} at ${formatCount(count)}`, "realms", { search: release }),
  );
  return [
    renderHeading(
      `Realm ${status.realm}`,
      renderNote(`Position ${formatCount(status.position)} · term ${status.term} · release ${status.release}`),
    ),
    // The container keeps the indexes of later elements stable for patchNode.
    createElement(
      "div",
      {},
      status.detail && renderWarning(status.detail),
      unreachableNames.length > 0 && renderWarning(`Unreachable nodes: ${unreachableNames.join(", ")}`),
      ...(overview.problems ?? []).map(
        ({ kind, message }) =>
          kind !== "node_unreachable" &&
          (kind in problemLists ? renderProblem(status.realm, kind, message) : renderWarning(`${status.realm}: ${message}`)),
      ),
      renderDisconnectedWarning(summary),
      ...renderPlacementWarnings(overview.placement),
      ...warnings,
    ),
    createElement(
      "ul",
      { class: "nodes", "aria-label": "Nodes" },
      ...status.members.map((member) => renderMember(member, status, overview.placement)),
    ),
    charts,
    Boolean(overview.next ?? query.after ?? query.search) &&
      renderFilterForm("realms", renderInput("Realm or release", "search", query.search)),
    renderSection(
      ["Other realms", ...counts].join(" · "),
      releases.length > 1 && createElement("p", { class: "links" }, "Releases:", ...releases),
      table,
    ),
    renderPager("realms", query, overview.next),
  ];
}

/**
 * @param {string} realm
 * @param {string} kind
 * @param {string} message
 */
function renderProblem(realm, kind, message) {
  const [view, state] = problemLists[kind] ?? ["realms"];
  return renderWarning(renderLink(`${realm}: ${message}`, view, { realm, state }));
}

/** @param {FleetSummary} summary */
function renderDisconnectedWarning({ disconnected, state_counts }) {
  const omittedCount = (state_counts.disconnected ?? 0) - disconnected.length;
  const links = disconnected.flatMap((realm, index) => [index > 0 && ", ", renderLink(realm, "realms", { realm })]);
  return (
    links.length > 0 && renderWarning("Disconnected: ", ...links, omittedCount > 0 && `, and ${formatCount(omittedCount)} more`)
  );
}

/** @param {PlacementStatus | undefined} placement */
function renderPlacementWarnings(placement) {
  if (!placement?.under_replicated_segments) return [];
  const counts = `${placement.under_replicated_segments} of ${placement.segments} segments`;
  return [renderWarning(`${counts} lack a copy (${formatCount(placement.under_replicated_events)} events).`)];
}

/**
 * @param {Member} member
 * @param {Status} status
 * @param {PlacementStatus | undefined} placement
 */
function renderMember(member, status, placement) {
  const isLocal = member.name === status.node;
  const peerRole = member.name === status.leader ? "leader" : "voter";
  const learnerRole = member.storage ? "storage" : "learner";
  const role = member.learner ? learnerRole : isLocal ? status.state : peerRole;
  const share = placement?.nodes.find((node) => node.name === member.name);
  const name =
    isLocal || !member.http_address
      ? createElement("strong", {}, member.name)
      : createElement("a", { href: `${location.protocol}//${member.http_address}/` }, member.name);
  return createElement(
    "li",
    { class: "panel" },
    name,
    " ",
    renderState(member.reachable ? role : "unreachable"),
    member.reachable && !member.serving && renderState("not_ready"),
    renderNote(isLocal ? "this node" : member.http_address),
    share && renderNote(`${formatCount(share.events)} placed events${share.draining ? ", draining" : ""}`),
  );
}

/**
 * Selects a value of realm in a sample, or the sum of all realms if realm is empty.
 * @param {string} realm
 * @param {Measure} measure
 * @returns {import("../chart.js").ValueSelector}
 */
function createSelector(realm, measure) {
  return (sample) => sample.measurements.get(realm)?.[measure];
}

/**
 * @param {FleetSummary} summary
 * @param {string} realm
 */
function renderCharts({ unknown_backlog_count: unknownCount, realm_count: realmCount }, realm) {
  const partialNote = unknownCount < realmCount ? `plus an unknown count at ${unknownCount} of ${realmCount} realms` : "";
  return createElement(
    "div",
    { class: "charts" },
    renderChart(
      "Inbound backlog",
      unknownCount > 0 ? partialNote : "events to receive",
      createSelector(realm, "inbound_backlog"),
    ),
    renderChart("Outbound backlog", "events to deliver, summed over links", createSelector(realm, "outbound_backlog")),
    renderChart("Inbound rate", "events per second", createSelector(realm, "events_per_second")),
  );
}

/**
 * @param {RemoteRealm} remote
 * @param {Measure} measure
 */
function renderTrend(remote, measure) {
  const value = measureRemote(remote)[measure];
  const text = value === undefined ? createElement("em", {}, "unknown") : formatCount(value);
  return createElement("span", { class: "trend" }, renderSparkline(createSelector(remote.mirror.realm, measure)), text);
}

/** @param {RemoteRealm} remote */
function renderHealth({ mirror: { health } }) {
  const state = renderState(health?.state ?? "unknown");
  state.title = health?.problems.map((problem) => problem.message).join("\n") ?? "";
  return state;
}

/** @type {Column<RemoteRealm>[]} */
const remoteColumns = [
  { title: "Realm", render: ({ mirror }) => renderLink(mirror.realm, "realms", { realm: mirror.realm }) },
  { title: "Health", render: renderHealth },
  { title: "State", render: (remote) => renderState(remote.catching_up ? "catching_up" : remote.state) },
  { title: "Last contact", render: ({ mirror }) => formatAge(mirror.last_contact) },
  { title: "Inbound backlog", className: "number", render: (remote) => renderTrend(remote, "inbound_backlog") },
  { title: "Remaining time", className: "number", render: (remote) => remote.catching_up && formatRemainingTime(remote) },
  { title: "Outbound backlog", className: "number", render: ({ link }) => link && formatCount(link.backlog) },
  { title: "Events/s", className: "number", render: ({ mirror }) => formatCount(mirror.events_per_second) },
  { title: "Mirrored events", className: "number", render: ({ mirror }) => formatCount(mirror.position) },
  { title: "Release", render: (remote) => remote.releases?.join(", ") ?? "unknown" },
  {
    title: "Browse",
    render: ({ mirror: { realm }, link }) =>
      createElement(
        "span",
        { class: "links", title: link?.connected ? `Link: ${link.node} – ${link.remote_node}` : "" },
        renderLink("streams", "streams", { realm }),
        renderLink("partitions", "grid", { realm }),
      ),
  },
];
