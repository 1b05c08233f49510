// The local realm's nodes, and the links and mirrors of other realms.

import { renderChart, renderSparkline } from "../chart.js";
import { renderHeading, renderLink, renderNote, renderSection, renderState, renderTable, renderWarning } from "../components.js";
import { createElement } from "../dom.js";
import { formatAge, formatCount } from "../format.js";
import { listRemoteRealms } from "../remote_realms.js";

/** @import {RemoteRealm} from "../remote_realms.js" */
/** @typedef {(remote: RemoteRealm) => number | undefined} Measure */

const statesBySeverity = ["forked", "disconnected", "relayed", "connected"];

/** @type {Measure} */
const getInboundBacklog = (remote) => remote.inboundBacklog;
/** @type {Measure} */
const getOutboundBacklog = (remote) => remote.link?.backlog;
/** @type {Measure} */
const getInboundRate = (remote) => remote.mirror.events_per_second;

/** @type {View} */
export async function loadRealms(query, status) {
  const remotes = listRemoteRealms(status).filter((remote) => !query.realm || remote.mirror.realm === query.realm);
  remotes.sort((first, second) => statesBySeverity.indexOf(first.state) - statesBySeverity.indexOf(second.state));
  const table = renderTable(
    remoteColumns,
    remotes,
    query.realm ? `This node has no mirror of ${query.realm}.` : "No other realm is linked to this one.",
  );
  const problems = remotes.flatMap(({ mirror, link }) => [
    ...(mirror.health?.problems ?? []).map((problem) => renderWarning(`${mirror.realm}: ${problem.message}`)),
    mirror.fork && renderWarning(`Fork of ${mirror.realm}: ${mirror.fork}`),
    link?.rejects_history && renderWarning(`${mirror.realm} rejects this history of ${status.realm}.`),
  ]);
  const charts = remotes.length > 0 && renderCharts(remotes);
  if (query.realm)
    return [renderHeading(`Mirror of ${query.realm}`, renderLink("All realms", "realms", {})), ...problems, charts, table];
  const unreachableNames = status.members.filter((member) => !member.reachable).map((member) => member.name);
  const disconnectedNames = remotes
    .filter((remote) => remote.state === "disconnected" && !remote.mirror.retired)
    .map((remote) => remote.mirror.realm);
  const counts = statesBySeverity.flatMap((state) => {
    const count = remotes.filter((remote) => remote.state === state).length;
    return count > 0 ? [`${count} ${state}`] : [];
  });
  return [
    renderHeading(
      `Realm ${status.realm}`,
      renderNote(`Position ${formatCount(status.position)} · term ${status.term} · release ${status.release}`),
    ),
    status.detail && renderWarning(status.detail),
    unreachableNames.length > 0 && renderWarning(`Unreachable nodes: ${unreachableNames.join(", ")}`),
    disconnectedNames.length > 0 && renderWarning(`Disconnected: ${disconnectedNames.join(", ")}`),
    ...renderPlacementWarnings(status.placement),
    ...problems,
    createElement(
      "ul",
      { class: "nodes", "aria-label": "Nodes" },
      ...status.members.map((member) => renderMember(member, status)),
    ),
    charts,
    renderSection(["Other realms", ...counts].join(" · "), table),
  ];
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
 */
function renderMember(member, status) {
  const isLocal = member.name === status.node;
  const peerRole = member.name === status.leader ? "leader" : "voter";
  const learnerRole = member.storage ? "storage" : "learner";
  const role = member.learner ? learnerRole : isLocal ? status.state : peerRole;
  const share = status.placement?.nodes.find((node) => node.name === member.name);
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
 * Sums the known values of remotes in a sample.
 * @param {RemoteRealm[]} remotes
 * @param {Measure} measure
 * @returns {import("../chart.js").ValueSelector}
 */
function createSumSelector(remotes, measure) {
  return (sample) => {
    const values = remotes
      .flatMap(({ mirror }) => sample.remotes.get(mirror.realm) ?? [])
      .flatMap((remote) => measure(remote) ?? []);
    return values.length > 0 ? values.reduce((sum, value) => sum + value) : undefined;
  };
}

/** @param {RemoteRealm[]} remotes */
function renderCharts(remotes) {
  const unknownCount = remotes.filter((remote) => remote.inboundBacklog === undefined).length;
  const partialNote = unknownCount < remotes.length ? `plus an unknown count at ${unknownCount} of ${remotes.length} realms` : "";
  return createElement(
    "div",
    { class: "charts" },
    renderChart(
      "Inbound backlog",
      unknownCount > 0 ? partialNote : "events to receive",
      createSumSelector(remotes, getInboundBacklog),
    ),
    renderChart("Outbound backlog", "events to deliver, summed over links", createSumSelector(remotes, getOutboundBacklog)),
    renderChart("Inbound rate", "events per second", createSumSelector(remotes, getInboundRate)),
  );
}

/**
 * @param {RemoteRealm} remote
 * @param {Measure} measure
 */
function renderTrend(remote, measure) {
  const value = measure(remote);
  const text = value === undefined ? createElement("em", {}, "unknown") : formatCount(value);
  return createElement("span", { class: "trend" }, renderSparkline(createSumSelector([remote], measure)), text);
}

/** @type {Column<RemoteRealm>[]} */
const remoteColumns = [
  { title: "Realm", render: ({ mirror }) => renderLink(mirror.realm, "realms", { realm: mirror.realm }) },
  { title: "State", render: (remote) => renderState(remote.state) },
  { title: "Last contact", render: ({ mirror }) => formatAge(mirror.last_contact) },
  { title: "Inbound backlog", className: "number", render: (remote) => renderTrend(remote, getInboundBacklog) },
  { title: "Outbound backlog", className: "number", render: (remote) => remote.link && renderTrend(remote, getOutboundBacklog) },
  { title: "Events/s", className: "number", render: ({ mirror }) => formatCount(mirror.events_per_second) },
  { title: "Mirrored events", className: "number", render: ({ mirror }) => formatCount(mirror.position) },
  { title: "Health", render: ({ mirror }) => renderState(mirror.health?.state ?? "unknown") },
  { title: "Link", render: ({ link }) => link?.connected && `${link.node} – ${link.remote_node}` },
  {
    title: "Browse",
    render: ({ mirror: { realm } }) =>
      createElement(
        "span",
        { class: "links" },
        renderLink("streams", "streams", { realm }),
        renderLink("partitions", "grid", { realm }),
      ),
  },
];
