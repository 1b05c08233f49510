// Routing and refreshing. A view's whole state is in the URL fragment: #/VIEW?QUERY.

import { handleActionClick } from "./actions.js";
import { fetchJSON } from "./api.js";
import { formatViewURL, renderFilterForm, renderInput, renderNote, renderState } from "./components.js";
import { createElement, findElement, patchKeepingFocus } from "./dom.js";
import { formatDuration } from "./format.js";
import { fetchOverview } from "./remote_realms.js";
import { loadPartition, loadRun, loadWant } from "./views/build_details.js";
import {
  loadBackfills,
  loadJobs,
  loadOperations,
  loadPartitions,
  loadRuns,
  loadTaints,
  loadWants,
  loadWorkers,
} from "./views/build_lists.js";
import { loadGrid } from "./views/grid.js";
import { loadRealms } from "./views/realms.js";
import { loadBackfill, loadOperation, loadTaint } from "./views/requests.js";
import { loadEvent, loadStream, loadStreams } from "./views/streams.js";

/** @typedef {{load: View, tab: string, refreshSeconds: number}} Route */

/** @type {Map<string, Route>} */
const routes = new Map([
  ["realms", { load: loadRealms, tab: "realms", refreshSeconds: 2 }],
  ["streams", { load: loadStreams, tab: "streams", refreshSeconds: 5 }],
  ["stream", { load: loadStream, tab: "streams", refreshSeconds: 5 }],
  ["event", { load: loadEvent, tab: "streams", refreshSeconds: 20 }],
  ["grid", { load: loadGrid, tab: "grid", refreshSeconds: 10 }],
  ["partitions", { load: loadPartitions, tab: "grid", refreshSeconds: 5 }],
  ["partition", { load: loadPartition, tab: "grid", refreshSeconds: 10 }],
  ["wants", { load: loadWants, tab: "wants", refreshSeconds: 5 }],
  ["want", { load: loadWant, tab: "wants", refreshSeconds: 2 }],
  ["runs", { load: loadRuns, tab: "runs", refreshSeconds: 5 }],
  ["run", { load: loadRun, tab: "runs", refreshSeconds: 5 }],
  ["backfills", { load: loadBackfills, tab: "backfills", refreshSeconds: 5 }],
  ["backfill", { load: loadBackfill, tab: "backfills", refreshSeconds: 2 }],
  ["taints", { load: loadTaints, tab: "taints", refreshSeconds: 5 }],
  ["taint", { load: loadTaint, tab: "taints", refreshSeconds: 5 }],
  ["operations", { load: loadOperations, tab: "operations", refreshSeconds: 5 }],
  ["operation", { load: loadOperation, tab: "operations", refreshSeconds: 2 }],
  ["jobs", { load: loadJobs, tab: "jobs", refreshSeconds: 10 }],
  ["workers", { load: loadWorkers, tab: "workers", refreshSeconds: 5 }],
]);

/** @type {Route} */
const unknownRoute = {
  load: () => Promise.reject(new Error(`The console has no view ${location.hash}.`)),
  tab: "",
  refreshSeconds: 20,
};

/**
 * A view waits this many times its load time, up to maxBackoffMs, which bounds its share of a slow node or link.
 * The shorter of its last two loads counts, so a single stall delays nothing.
 */
const refreshBackoffFactor = 4;
const maxBackoffMs = 30_000;

/** The age of a view is shown once its refresh is this late. */
const maxRefreshLagMs = 5000;

/** The page is marked as out of date if a status takes longer. */
const silenceTimeoutMs = 3000;
const statusIntervalMs = 2000;

let navigation = new AbortController();

function openView() {
  navigation.abort();
  navigation = new AbortController();
  const [, name, search] = /^#?\/?([^?]*)(.*)$/.exec(location.hash) ?? [];
  const route = routes.get(name || "realms") ?? unknownRoute;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === formatViewURL(route.tab, {}) ? "page" : null;
  }
  findElement("#error").replaceChildren();
  findElement("#age").replaceChildren();
  findElement("main").replaceChildren(renderNote("Loading…"));
  void refreshView(name ?? "", route, Object.fromEntries(new URLSearchParams(search)), navigation.signal);
}

/**
 * Returns a form with the parameters of a view that has failed to load.
 * @param {string} name
 * @param {Query} query
 */
function renderCorrectionForm(name, query) {
  const inputs = Object.entries(query).map(([parameter, value]) => renderInput(parameter, parameter, value));
  return inputs.length > 0 ? renderFilterForm(name, ...inputs) : "";
}

/**
 * Accepts a prefix that starts with its realm, as the lists show it.
 * @param {Query} query
 * @param {Status} status
 * @param {AbortSignal} signal
 * @returns {Promise<Query>}
 */
async function resolvePrefix(query, status, signal) {
  const [, realm, prefix] = /^([\w-]{1,63})\/(.*)$/s.exec(query.prefix ?? "") ?? [];
  const isRealm = realm && (realm === status.realm || (await fetchOverview({ realm }, signal)).remotes.length > 0);
  return isRealm ? { ...query, realm, prefix } : query;
}

/**
 * Loads the view repeatedly until signal aborts.
 * @param {string} name
 * @param {Route} route
 * @param {Query} query
 * @param {AbortSignal} signal
 */
async function refreshView(name, route, query, signal) {
  const main = findElement("main");
  let [ageTimer, previousLoadMs] = [0, 0];
  signal.addEventListener("abort", () => clearInterval(ageTimer));
  for (let hasContent = false; !signal.aborted;) {
    const startMs = performance.now();
    let delayMs = route.refreshSeconds * 1000;
    try {
      const status = await fetchStatus(signal);
      const content = await route.load(await resolvePrefix(query, status, signal), status, signal);
      if (signal.aborted) return;
      patchKeepingFocus(main, createElement("main", {}, ...content));
      findElement("#error").replaceChildren();
      document.title = `${findElement("h1").textContent} · realmlog`;
      hasContent = true;
      const loadMs = performance.now() - startMs;
      clearInterval(ageTimer);
      ageTimer = watchAge(startMs, delayMs + maxRefreshLagMs);
      delayMs = Math.max(delayMs, Math.min(refreshBackoffFactor * Math.min(loadMs, previousLoadMs), maxBackoffMs));
      previousLoadMs = loadMs;
    } catch (error) {
      if (signal.aborted) return;
      const message = error instanceof Error ? error.message : String(error);
      findElement("#error").replaceChildren(message, hasContent ? " The data below is out of date; retrying." : "");
      if (!hasContent) patchKeepingFocus(main, createElement("main", {}, renderCorrectionForm(name, query)));
    }
    await sleepUntilVisible(delayMs);
  }
}

/**
 * Shows the age of the view that was requested at startMs while it exceeds maxAgeMs. Returns the ID of its timer.
 * @param {number} startMs
 * @param {number} maxAgeMs
 */
function watchAge(startMs, maxAgeMs) {
  const showAge = () => {
    const ageMs = performance.now() - startMs;
    const message = `The data below is ${formatDuration(ageMs / 1000)} old, because the node answers slowly.`;
    // Another banner already says that the data is out of date.
    const isExplained = findElement("#error").hasChildNodes() || findElement("#silence").hasChildNodes();
    findElement("#age").replaceChildren(...(ageMs > maxAgeMs && !isExplained && !document.hidden ? [message] : []));
  };
  showAge();
  return setInterval(showAge, 1000);
}

/** @param {number} delayMs */
async function sleepUntilVisible(delayMs) {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Status>}
 */
function fetchStatus(signal) {
  return fetchJSON("/v1/status", { brief: "true" }, signal);
}

/** Keeps the state of the node current. A paused node accepts connections, so the requests of a view fail only much later. */
async function watchNode() {
  const [identity, silence] = [findElement("#identity"), findElement("#silence")];
  const markUnknown = () => identity.querySelector(".state")?.replaceWith(renderState("unknown"));
  for (;;) {
    const timer = setTimeout(() => {
      markUnknown();
      silence.replaceChildren(`The node at ${location.host} has stopped answering. The data below may be out of date.`);
    }, silenceTimeoutMs);
    try {
      const status = await fetchStatus(new AbortController().signal);
      const readiness = status.ready ? "ready" : "not_ready";
      identity.replaceChildren(`${status.realm} / ${status.node} `, renderState(status.leader ? readiness : "no_leader"));
      silence.replaceChildren();
    } catch {
      markUnknown();
    }
    clearTimeout(timer);
    await sleepUntilVisible(statusIntervalMs);
  }
}

/** @param {SubmitEvent} event */
function applyFilterForm(event) {
  if (!(event.target instanceof HTMLFormElement) || event.target.dataset.view === undefined) return;
  event.preventDefault();
  const query = Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, String(value).trim()]));
  location.hash = formatViewURL(event.target.dataset.view, query);
}

// Listeners are on the document because patchNode does not copy those of elements.
document.addEventListener("submit", applyFilterForm);
document.addEventListener("click", (event) => handleActionClick(event, (url) => (url ? (location.hash = url) : openView())));
window.addEventListener("hashchange", openView);
openView();
void watchNode();
