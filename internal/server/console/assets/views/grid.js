// The partition grid: one table per dataset, with a row per realm and a column per path.

import { fetchPermissions, renderAction, renderActions } from "../actions.js";
import { fetchJSON } from "../api.js";
import {
  formatViewURL,
  loadRealmControl,
  renderEmptyState,
  renderFilterForm,
  renderHeading,
  renderInput,
  renderLink,
  renderMirrorWarning,
  renderNote,
  renderPager,
  renderSection,
  renderState,
  renderWarning,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatRemainingTime } from "../remote_realms.js";

/**
 * A symbol per state, so that color is not the only indicator.
 * @type {Record<string, string>}
 */
const symbols = {
  built: "✓",
  building: "›",
  waiting: "…",
  failed: "×",
  blocked: "⊘",
  tainted: "!",
  stale: "~",
  unknown: "?",
  missing: "",
};

/** @type {View} */
export async function loadGrid(query, status, signal) {
  /** @type {{datasets: Dataset[], truncated: boolean, summary: FleetSummary, behind?: RemoteRealm[], next?: string}} */
  const grid = await fetchJSON("/console/grid", { realm: query.realm, prefix: query.prefix, after: query.after }, signal);
  const allowed = await fetchPermissions(query.realm ?? status.realm, signal);
  const behind = grid.behind ?? [];
  const legend = Object.entries(symbols).map(([state, symbol]) =>
    createElement("li", {}, createElement("span", { class: "cell", "data-state": state }, symbol), state),
  );
  const emptyMessage = query.prefix ? `No partition path starts with ${query.prefix}` : "No partition has been requested yet.";
  return [
    renderHeading(
      "Partitions",
      renderNote("The last 36 per dataset. Select a realm to list all."),
      renderActions(allowed.backfill && renderAction("backfill", ""), allowed.taint && renderAction("taint", "")),
    ),
    renderFilterForm(
      "grid",
      await loadRealmControl(status, query.realm, [""], signal),
      renderInput("Path prefix", "prefix", query.prefix),
    ),
    grid.datasets.length === 0 ? renderEmptyState(emptyMessage) : createElement("ul", { class: "legend" }, ...legend),
    renderMirrorWarning(grid.summary, behind),
    grid.truncated && renderWarning("Some datasets are omitted. Select a realm or a path prefix."),
    createElement("div", { class: "datasets" }, ...grid.datasets.map((dataset) => renderDataset(dataset, behind))),
    renderPager("grid", query, grid.next),
  ];
}

/**
 * Returns the prefix, up to a separator, that all names share.
 * @param {string[]} names
 */
function findCommonPrefix(names) {
  const first = names[0] ?? "";
  const candidates = [...first.matchAll(/[-_=T](?=.)/g)].map((match) => first.slice(0, match.index + 1));
  const shared = candidates.filter((prefix) => names.length > 1 && names.every((name) => name.startsWith(prefix)));
  // A time of day stays whole.
  return shared.find((prefix) => /\dT$/.test(prefix)) ?? shared.at(-1) ?? "";
}

/**
 * @param {Dataset} dataset
 * @param {RemoteRealm[]} behind
 */
function renderDataset(dataset, behind) {
  const commonPrefix = findCommonPrefix(dataset.columns);
  const titles = dataset.columns.map((column) =>
    createElement("th", { title: column }, createElement("span", {}, column.slice(commonPrefix.length))),
  );
  const rows = dataset.realms.map((realm, rowIndex) => {
    const staleRemote = behind.find(({ mirror }) => mirror.realm === realm);
    return createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, renderLink(realm, "partitions", { realm, prefix: dataset.prefix })),
      ...(dataset.states[rowIndex] ?? []).map((state, index) =>
        renderCell(`${realm}/${dataset.prefix}${dataset.columns[index]}`, staleRemote && state === "missing" ? "unknown" : state),
      ),
      staleRemote &&
        createElement(
          "td",
          {},
          staleRemote.catching_up
            ? renderNote(`catching up: ${formatRemainingTime(staleRemote)}`)
            : renderState(staleRemote.state),
        ),
    );
  });
  const head = createElement("thead", {}, createElement("tr", {}, createElement("td", {}), ...titles));
  const table = createElement("table", { class: "grid" }, head, createElement("tbody", {}, ...rows));
  return renderSection(`${dataset.prefix}${commonPrefix}…`, createElement("div", { class: "panel latest" }, table));
}

/**
 * @param {string} name
 * @param {string} state
 */
function renderCell(name, state) {
  const title = `${name}: ${state}`;
  const attributes = {
    class: "cell",
    "data-state": state,
    href: formatViewURL("partition", { name }),
    title,
    "aria-label": title,
  };
  return createElement("td", {}, createElement("a", attributes, symbols[state]));
}
