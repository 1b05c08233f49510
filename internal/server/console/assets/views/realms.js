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
  const forks = remotes.map(
    ({ mirror }) => mirror.fork && renderWarning(`The mirror of ${mirror.realm} has stopped: ${mirror.fork}`),
  );
  const charts = remotes.length > 0 && renderCharts(remotes);
  if (query.realm)
    return [renderHeading(`Mirror of ${query.realm}`, renderLink("All realms", "realms", {})), ...forks, charts, table];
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
    ...forks,
    createElement(
      "ul",
      { class: "nodes", "aria-label": "Nodes" },
      ...status.members.map((member) => renderMember(member, status)),
    ),
    charts,
    renderSection(["Other realms", ...counts].join(" · "), table),
  ];
}

/**
 * A node knows the roles of its peers, but not their health.
 * @param {Member} member
 * @param {Status} status
 */
function renderMember(member, status) {
  const isLocal = member.name === status.node;
  const peerRole = member.name === status.leader ? "leader" : "voter";
  const role = member.learner ? "learner" : isLocal ? status.state : peerRole;
  const name =
    isLocal || !member.http_address
      ? createElement("strong", {}, member.name)
      : createElement("a", { href: `${location.protocol}//${member.http_address}/` }, member.name);
  return createElement(
    "li",
    { class: "panel" },
    name,
    " ",
    renderState(role),
    renderNote(isLocal ? "this node" : member.http_address),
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
