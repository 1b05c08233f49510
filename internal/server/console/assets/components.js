// The elements that several views share.

import { fetchJSON, formatQuery } from "./api.js";
import { createElement } from "./dom.js";
import { formatAge, formatCount } from "./format.js";
import { describeCatchUp, fetchOverview } from "./remote_realms.js";

const maxEarlierPages = 30;

/**
 * @param {string} view
 * @param {Query} query
 */
export function formatViewURL(view, query) {
  return `#/${view}${formatQuery(query)}`;
}

/**
 * @param {string} text
 * @param {string} view
 * @param {Query} query
 */
export function renderLink(text, view, query) {
  return createElement("a", { href: formatViewURL(view, query) }, text);
}

/** @param {string} state */
export function renderState(state) {
  return createElement("span", { class: "state", "data-state": state }, state.replaceAll("_", " "));
}

/**
 * @param {string} title
 * @param {Content[]} extras
 */
export function renderHeading(title, ...extras) {
  return createElement("div", { class: "heading" }, createElement("h1", {}, title), ...extras);
}

/**
 * @param {string} title
 * @param {Content[]} content
 */
export function renderSection(title, ...content) {
  return createElement("section", {}, createElement("h2", {}, title), ...content);
}

/** @param {Content[]} content */
export function renderNote(...content) {
  return createElement("p", { class: "note" }, ...content);
}

/** @param {Content[]} content */
export function renderWarning(...content) {
  return createElement("p", { class: "warning" }, ...content);
}

/** @param {string} message */
export function renderEmptyState(message) {
  return createElement("p", { class: "panel empty" }, message);
}

/** @param {string} text */
export function renderPreformatted(text) {
  return createElement("pre", { class: "panel" }, text);
}

/**
 * Warns if the local mirror of realm, which may be a pattern, may be out of date.
 * @param {Status} status
 * @param {string} realm
 * @param {AbortSignal} signal
 */
export async function loadMirrorWarning(status, realm, signal) {
  const isRemote = realm !== status.realm && /^[\w*?-]{1,63}$/.test(realm);
  const overview = isRemote ? await fetchOverview({ realm }, signal) : undefined;
  return renderMirrorWarning(overview?.summary, overview?.remotes ?? []);
}

/**
 * @param {FleetSummary | undefined} summary
 * @param {RemoteRealm[]} remotes Includes the first realm without contact, if summary has one.
 */
export function renderMirrorWarning(summary, remotes) {
  const consequence = ", so this view may be out of date";
  const catchUp = summary && describeCatchUp(summary, consequence);
  const silent = remotes.find((remote) => remote.inbound_backlog === undefined && remote.state !== "retired");
  const silentCount = summary?.unknown_backlog_count ?? 0;
  // The container keeps the indexes of later elements stable for patchNode.
  return createElement(
    "div",
    {},
    catchUp && renderWarning(catchUp),
    silentCount > 1
      ? renderWarning(
          renderLink(`${formatCount(silentCount)} realms are disconnected or forked`, "realms", {}),
          `${consequence}.`,
        )
      : silent &&
          renderWarning(
            renderLink(`${silent.mirror.realm} is ${silent.state}`, "realms", { realm: silent.mirror.realm }),
            `${consequence}. Last contact: ${formatAge(silent.mirror.last_contact)}.`,
          ),
  );
}

/**
 * Returns a menu of the realms, or a text input if there are too many.
 * @param {Status} status
 * @param {string | undefined} selected
 * @param {string[]} firstValues
 * @param {AbortSignal} signal
 */
export async function loadRealmControl(status, selected, firstValues, signal) {
  /** @type {{names: string[], has_more: boolean}} */
  const { names, has_more: hasMore } = await fetchJSON("/console/realm_names", {}, signal);
  return hasMore
    ? renderInput("Realm", "realm", selected)
    : renderSelect("Realm", "realm", [...firstValues, status.realm, ...names], selected);
}

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} emptyMessage
 */
export function renderTable(columns, rows, emptyMessage) {
  if (rows.length === 0) return renderEmptyState(emptyMessage);
  /**
   * @param {string} tag
   * @param {(column: Column<Row>) => Content} renderCell
   */
  const renderRow = (tag, renderCell) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, { class: column.className ?? "", "data-title": column.title }, renderCell(column)),
      ),
    );
  const head = createElement(
    "thead",
    {},
    renderRow("th", (column) => column.title),
  );
  const body = createElement("tbody", {}, ...rows.map((row) => renderRow("td", (column) => column.render(row))));
  return createElement("div", { class: "panel" }, createElement("table", { class: "list" }, head, body));
}

/**
 * Lists the fields that have a value.
 * @param {Record<string, Content>} fields
 */
export function renderFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value);
  return createElement(
    "dl",
    { class: "panel" },
    ...entries.flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]),
  );
}

/**
 * Returns a form that opens view with its controls as the query.
 * @param {string} view
 * @param {Content[]} controls
 */
export function renderFilterForm(view, ...controls) {
  return createElement("form", { "data-view": view }, ...controls, createElement("button", {}, "Apply"));
}

/**
 * @param {string} label
 * @param {string} name
 * @param {string | undefined} value
 */
export function renderInput(label, name, value) {
  return createElement("label", {}, label, createElement("input", { name, value: value ?? "", spellcheck: "false" }));
}

/**
 * An empty value and "*" are shown as "all".
 * @param {string} label
 * @param {string} name
 * @param {string[]} values
 * @param {string} [selected]
 */
export function renderSelect(label, name, values, selected = "") {
  const options = [...new Set([...values, selected])].map((value) =>
    createElement("option", value === selected ? { value, selected: "" } : { value }, value && value !== "*" ? value : "all"),
  );
  return createElement("label", {}, label, createElement("select", { name }, ...options));
}

/**
 * @param {string} view
 * @param {Query} query
 * @param {string | undefined} next The `after` parameter of the next page.
 */
export function renderPager(view, query, next) {
  // A page token leads only forward, so the link keeps those of the earlier pages.
  const earlier = query.earlier?.split("\n") ?? [];
  const previous = { ...query, after: earlier.at(-1), earlier: earlier.slice(0, -1).join("\n") };
  const following = { ...query, after: next, earlier: [...earlier, query.after ?? ""].slice(-maxEarlierPages).join("\n") };
  return createElement(
    "p",
    { class: "links" },
    query.after && renderLink("First page", view, { ...query, after: undefined, earlier: undefined }),
    query.after && renderLink("Previous page", view, previous),
    next && renderLink("Next page", view, following),
  );
}
