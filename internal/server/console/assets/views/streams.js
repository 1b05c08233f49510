// The stream browser: a realm's streams, a stream's events, and one event.

import { fetchJSON, fetchStreamPage, formatItemPath, formatQuery } from "../api.js";
import {
  loadMirrorWarning,
  loadRealmControl,
  renderEmptyState,
  renderFields,
  renderFilterForm,
  renderHeading,
  renderInput,
  renderLink,
  renderNote,
  renderPager,
  renderPreformatted,
  renderSection,
  renderState,
  renderTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { extractRealm, formatCount, formatTime } from "../format.js";
import { decodeEscapes, formatBytes, indentJSON } from "../payload.js";

const previewLength = 200;

/** @param {string} text */
function truncatePreview(text) {
  return text.length > previewLength ? `${text.slice(0, previewLength)}…` : text;
}

/** @type {View} */
export async function loadStreams(query, status, signal) {
  const realm = query.realm ?? status.realm;
  const prefix = `${realm}/${query.prefix ?? ""}`;
  /** @type {StreamList} */
  const page = await fetchJSON("/v1/streams", { prefix, after: query.after, limit: "100", consistency: "stale" }, signal);
  return [
    renderHeading("Streams"),
    renderFilterForm(
      "streams",
      await loadRealmControl(status, realm, [], signal),
      renderInput("Name prefix", "prefix", query.prefix),
    ),
    await loadMirrorWarning(status, realm, signal),
    renderTable(
      [
        { title: "Stream", className: "wrap", render: ({ stream }) => renderLink(stream, "stream", { name: stream }) },
        { title: "Events", className: "number", render: (info) => formatCount(info.last_version + 1) },
        { title: "State", render: (info) => renderState(info.sealed ? "sealed" : "open") },
      ],
      page.streams,
      `No stream starts with ${prefix}`,
    ),
    renderPager("streams", query, page.end ? undefined : page.streams.at(-1)?.stream),
  ];
}

/**
 * Lists events newest first. The parameter `after` is the first version shown.
 * @type {View}
 */
export async function loadStream(query, status, signal) {
  const name = query.name ?? "";
  const page = await fetchStreamPage(name, { direction: "backward", from: query.after, history: "current", limit: "50" }, signal);
  const oldestVersion = page.events.at(-1)?.version ?? 0;
  return [
    renderHeading(name, page.sealed && renderState("sealed"), renderNote(`Last version ${page.last_version}`)),
    renderFilterForm(
      "stream",
      createElement("input", { type: "hidden", name: "name", value: name }),
      renderInput("Backward from version", "after", query.after),
    ),
    await loadMirrorWarning(status, extractRealm(name), signal),
    renderTable(
      [
        { title: "Version", className: "number", render: (event) => String(event.version) },
        { title: "Type", render: (event) => renderLink(event.type, "event", { stream: name, version: String(event.version) }) },
        { title: "Time", render: (event) => formatTime(event.time) },
        {
          title: "Data",
          className: "preview",
          render: (event) => truncatePreview(formatPayload(event.data, event.data_base64, decodeEscapes)),
        },
      ],
      page.events,
      "The stream has no events in this range.",
    ),
    renderPager("stream", query, oldestVersion > 0 ? String(oldestVersion - 1) : undefined),
  ];
}

/** @type {View} */
export async function loadEvent(query, _status, signal) {
  const selection = { from: query.version, history: "current", limit: "1" };
  const [event] = (await fetchStreamPage(query.stream, selection, signal)).events;
  if (!event) throw new Error(`Stream ${query.stream} has no version ${query.version}.`);
  return [
    renderHeading(
      event.type,
      createElement("a", { href: formatItemPath("streams", event.stream) + formatQuery(selection) }, "Raw JSON"),
    ),
    renderFields({
      Stream: renderLink(event.stream, "stream", { name: event.stream }),
      Version: String(event.version),
      Position: String(event.position),
      ID: event.id,
      Time: event.time,
    }),
    renderPayload("Data", formatPayload(event.data, event.data_base64, indentJSON)),
    renderPayload("Metadata", formatPayload(event.metadata, event.metadata_base64, indentJSON)),
  ];
}

/**
 * @param {string} title
 * @param {string} text
 */
function renderPayload(title, text) {
  return renderSection(title, text ? renderPreformatted(text) : renderEmptyState("Empty."));
}

/**
 * @param {string | undefined} json
 * @param {string | undefined} base64
 * @param {(json: string) => string} formatJSON
 */
function formatPayload(json, base64, formatJSON) {
  return json === undefined || base64 === "" ? formatBytes(base64 ?? "") : formatJSON(json);
}
