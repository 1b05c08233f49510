// Routing and refreshing. A view's whole state is in the URL fragment: #/VIEW?QUERY.

import { fetchJSON } from "./api.js";
import { formatViewURL, renderFilterForm, renderInput, renderNote, renderState } from "./components.js";
import { createElement, findElement, patchKeepingFocus } from "./dom.js";
import { listRealmNames, recordSample } from "./remote_realms.js";
import { loadPartition, loadRun, loadWant } from "./views/build_details.js";
import { loadPartitions, loadRuns, loadWants, loadWorkers } from "./views/build_lists.js";
import { loadGrid } from "./views/grid.js";
import { loadRealms } from "./views/realms.js";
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
  ["workers", { load: loadWorkers, tab: "workers", refreshSeconds: 5 }],
]);

/** @type {Route} */
const unknownRoute = {
  load: () => Promise.reject(new Error(`The console has no view ${location.hash}.`)),
  tab: "",
  refreshSeconds: 20,
};

/** A view waits at least this many times its load time, which bounds its share of a slow node or link. */
const refreshBackoffFactor = 4;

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
 * @returns {Query}
 */
function resolvePrefix(query, status) {
  const realm = listRealmNames(status).find((name) => query.prefix?.startsWith(`${name}/`));
  return realm ? { ...query, realm, prefix: query.prefix?.slice(realm.length + 1) } : query;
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
  for (let hasContent = false; !signal.aborted;) {
    const startMs = performance.now();
    let delayMs = route.refreshSeconds * 1000;
    try {
      const status = await refreshStatus(signal);
      const content = await route.load(resolvePrefix(query, status), status, signal);
      if (signal.aborted) return;
      patchKeepingFocus(main, createElement("main", {}, ...content));
      findElement("#error").replaceChildren();
      document.title = `${findElement("h1").textContent} · realmlog`;
      hasContent = true;
      delayMs = Math.max(delayMs, refreshBackoffFactor * (performance.now() - startMs));
    } catch (error) {
      if (signal.aborted) return;
      const message = error instanceof Error ? error.message : String(error);
      findElement("#error").replaceChildren(message, hasContent ? " The data below is out of date; retrying." : "");
      if (!hasContent) patchKeepingFocus(main, createElement("main", {}, renderCorrectionForm(name, query)));
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/** @param {AbortSignal} signal */
async function refreshStatus(signal) {
  const identity = findElement("#identity");
  try {
    /** @type {Status} */
    const status = await fetchJSON("/v1/status", {}, signal);
    recordSample(status);
    const readiness = status.ready ? "ready" : "not_ready";
    identity.replaceChildren(`${status.realm} / ${status.node} `, renderState(status.leader ? readiness : "no_leader"));
    return status;
  } catch (error) {
    if (!signal.aborted) identity.querySelector(".state")?.replaceWith(renderState("unknown"));
    throw error;
  }
}

/** @param {SubmitEvent} event */
function applyFilterForm(event) {
  event.preventDefault();
  if (!(event.target instanceof HTMLFormElement)) return;
  const query = Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, String(value).trim()]));
  location.hash = formatViewURL(event.target.dataset.view ?? "", query);
}

// Listeners are on the document because patchNode does not copy those of elements.
document.addEventListener("submit", applyFilterForm);
window.addEventListener("hashchange", openView);
openView();
