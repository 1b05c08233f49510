// The elements that several views share.

import { formatQuery } from "./api.js";
import { createElement } from "./dom.js";
import { formatAge } from "./format.js";
import { listRemoteRealms } from "./remote_realms.js";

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

/** @param {string} message */
export function renderWarning(message) {
  return createElement("p", { class: "warning" }, message);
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
 * Warns if the local mirror of realm may be out of date.
 * @param {Status} status
 * @param {string | undefined} realm
 */
export function renderMirrorWarning(status, realm) {
  const remote = listRemoteRealms(status).find(
    ({ mirror, inboundBacklog }) => mirror.realm === realm && inboundBacklog === undefined,
  );
  // The container keeps the indexes of later elements stable for patchNode.
  return createElement(
    "div",
    {},
    remote &&
      renderWarning(
        `${realm} is ${remote.state}, so this view may be out of date. Last contact: ${formatAge(remote.mirror.last_contact)}.`,
      ),
  );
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
      ...columns.map((column) => createElement(tag, { class: column.className ?? "" }, renderCell(column))),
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
 * An empty value is shown as "all".
 * @param {string} label
 * @param {string} name
 * @param {string[]} values
 * @param {string} [selected]
 */
export function renderSelect(label, name, values, selected = "") {
  const options = [...new Set([...values, selected])].map((value) =>
    createElement("option", value === selected ? { value, selected: "" } : { value }, value || "all"),
  );
  return createElement("label", {}, label, createElement("select", { name }, ...options));
}

/**
 * @param {string} view
 * @param {Query} query
 * @param {string | undefined} next The `after` parameter of the next page.
 */
export function renderPager(view, query, next) {
  return createElement(
    "p",
    { class: "links" },
    query.after && renderLink("First page", view, { ...query, after: undefined }),
    next && renderLink("Next page", view, { ...query, after: next }),
  );
}
