// Requests to the node that served the page.

import { quotePayloads } from "./payload.js";

const requestTimeoutMs = 25_000;

/** An error answer of the API. */
class RequestError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(`${message} (${code}).`);
    this.code = code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof RequestError && error.code === code;
}

/** The node's clock at its latest answer, in whole seconds. The browser's clock may be wrong. */
let nodeTimeMs = Date.now();

/** @param {string} time */
export function computeAgeSeconds(time) {
  return Math.max(0, (nodeTimeMs - Date.parse(time)) / 1000);
}

/**
 * Returns "?name=value..." without the empty parameters.
 * @param {Query} query
 */
export function formatQuery(query) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) if (value) parameters.set(name, value);
  return parameters.size > 0 ? `?${parameters}` : "";
}

/**
 * @param {string} collection
 * @param {string | undefined} name
 */
export function formatItemPath(collection, name) {
  if (!name) throw new Error(`The link does not name one of the ${collection}.`);
  return `/v1/${collection}/${encodeURIComponent(name)}`;
}

/**
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @param {RequestInit} [options]
 * @param {boolean} [isChange]
 */
async function fetchText(path, query, signal, options, isChange) {
  // fetch refuses a relative URL if the page's URL has credentials.
  const response = await fetch(location.origin + path + formatQuery(query), {
    signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMs)]),
    cache: "no-store",
    ...options,
  }).catch((cause) => {
    throw new Error(
      `The node at ${location.host} does not answer.${isChange ? " The change may have been made; confirm again to be sure." : ""}`,
      { cause },
    );
  });
  nodeTimeMs = Date.parse(response.headers.get("Date") ?? "") || Date.now();
  if (response.ok) return response.text();
  const body = await response.json().catch(() => undefined);
  throw body?.error ? new RequestError(body.error) : new Error(`${path} returned HTTP status ${response.status}.`);
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function fetchJSON(path, query, signal) {
  return JSON.parse(await fetchText(path, query, signal));
}

/**
 * Sends a change, or its dry run. The node refuses it unless the browser shows that it comes from the node's own origin.
 * @template T
 * @param {string} path
 * @param {Record<string, unknown>} body
 * @returns {Promise<T>}
 */
export async function postJSON(path, body) {
  const headers = { "Content-Type": "application/json" };
  /** @type {RequestInit} */
  const options = { method: "POST", headers, body: JSON.stringify(body), referrerPolicy: "same-origin" };
  return JSON.parse(await fetchText(path, {}, new AbortController().signal, options, !body.dry_run));
}

/**
 * Reads a stream without needing a majority. The data and metadata of its events are JSON source text.
 * @param {string | undefined} stream
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<StreamPage>}
 */
export async function fetchStreamPage(stream, query, signal) {
  const text = await fetchText(formatItemPath("streams", stream), { ...query, consistency: "stale" }, signal);
  return JSON.parse(quotePayloads(text));
}

/**
 * @template {keyof BuildItems} Kind
 * @param {Kind} kind
 * @param {Query} query
 * @param {AbortSignal} signal
 */
export async function fetchBuildList(kind, query, signal) {
  /** @type {Record<Kind, BuildItems[Kind][]> & {next?: string}} */
  const page = await fetchJSON(`/v1/${kind}`, query, signal);
  return { items: /** @type {BuildItems[Kind][]} */ (page[kind]), next: page.next };
}
