// What a node's status says about other realms, and its history since the page was opened.

import { computeAgeSeconds } from "./api.js";

const relayedContactTimeoutSeconds = 30;
const historyMs = 10 * 60_000;

/**
 * @typedef {object} RemoteRealm
 * @property {MirrorStatus} mirror
 * @property {LinkStatus | undefined} link
 * @property {"forked" | "disconnected" | "relayed" | "connected"} state
 * @property {number | undefined} inboundBacklog Undefined without contact, because the realm keeps appending.
 */

/** @typedef {{timeMs: number, remotes: Map<string, RemoteRealm>}} Sample */

/**
 * Oldest first.
 * @type {Sample[]}
 */
export let samples = [];

/** @param {Status} status */
export function recordSample(status) {
  const timeMs = performance.now();
  const remotes = new Map(listRemoteRealms(status).map((remote) => [remote.mirror.realm, remote]));
  samples = [...samples.filter((sample) => sample.timeMs > timeMs - historyMs), { timeMs, remotes }];
}

/** @param {Status} status */
export function listRealmNames(status) {
  return [status.realm, ...status.mirrors.map((mirror) => mirror.realm)];
}

/**
 * @param {Status} status
 * @returns {RemoteRealm[]}
 */
export function listRemoteRealms(status) {
  const links = new Map(status.links.map((link) => [link.realm, link]));
  return status.mirrors.map((mirror) => {
    const link = links.get(mirror.realm);
    const state = classifyRemote(mirror, link);
    const isCurrent = state === "connected" || state === "relayed";
    return { mirror, link, state, inboundBacklog: isCurrent ? mirror.source_position - mirror.position : undefined };
  });
}

/**
 * @param {MirrorStatus} mirror
 * @param {LinkStatus | undefined} link
 * @returns {RemoteRealm["state"]}
 */
function classifyRemote(mirror, link) {
  if (mirror.fork) return "forked";
  if (link?.connected) return "connected";
  if (!mirror.last_contact || computeAgeSeconds(mirror.last_contact) > relayedContactTimeoutSeconds) return "disconnected";
  return link?.last_contact && Date.parse(mirror.last_contact) <= Date.parse(link.last_contact) ? "disconnected" : "relayed";
}
