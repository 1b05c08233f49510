// Other realms as the node describes them, and their history since the overview was opened.

import { fetchJSON } from "./api.js";
import { formatCount, formatDuration } from "./format.js";

const historyMs = 10 * 60_000;

/** @typedef {{inbound_backlog?: number, outbound_backlog?: number, events_per_second: number}} Measurement */

/**
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {Map<string, Measurement>} measurements By realm, for the visible page. The key "" has the sum of all realms.
 */

/**
 * Oldest first.
 * @type {Sample[]}
 */
export let samples = [];

/**
 * @param {RemoteRealm} remote
 * @returns {Measurement}
 */
export function measureRemote({ inbound_backlog, link, mirror }) {
  return { inbound_backlog, outbound_backlog: link?.backlog, events_per_second: mirror.events_per_second };
}

/**
 * @param {Overview} overview
 * @param {boolean} hasAllRealms
 */
export function recordSample({ remotes, summary }, hasAllRealms) {
  const timeMs = performance.now();
  const measurements = new Map(remotes.map((remote) => [remote.mirror.realm, measureRemote(remote)]));
  if (hasAllRealms) {
    const { inbound_backlog, outbound_backlog, events_per_second } = summary;
    const isKnown = summary.unknown_backlog_count < summary.realm_count;
    measurements.set("", { inbound_backlog: isKnown ? inbound_backlog : undefined, outbound_backlog, events_per_second });
  }
  samples = [...samples.filter((sample) => sample.timeMs > timeMs - historyMs), { timeMs, measurements }];
}

/**
 * @param {Query} query Has the parameters realm, search and after.
 * @param {AbortSignal} signal
 * @returns {Promise<Overview>}
 */
export function fetchOverview({ realm, search, after }, signal) {
  return fetchJSON("/console/realms", { realm, search, after }, signal);
}

/** @param {RemoteRealm} remote */
export function formatRemainingTime(remote) {
  return remote.drain_seconds === undefined ? "unknown" : formatDuration(remote.drain_seconds);
}

/**
 * Returns undefined unless a realm is catching up.
 * @param {FleetSummary} summary
 * @param {string} consequence
 */
export function describeCatchUp({ slowest, catching_up_count: count }, consequence) {
  if (!slowest) return undefined;
  const { realm } = slowest.mirror;
  const subject = count > 1 ? `${formatCount(count)} realms are catching up` : `${realm} is catching up`;
  const backlog = `${formatCount(slowest.inbound_backlog ?? 0)} events. Remaining time: ${formatRemainingTime(slowest)}.`;
  return `${subject}${consequence}. ${count > 1 ? `The slowest is ${realm}. ` : ""}Backlog: ${backlog}`;
}
