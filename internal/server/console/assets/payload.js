// Payloads as text. JSON is handled as tokens, because parsing it would reorder keys, drop repeated ones and round numbers.

const tokenPattern = /"[^"\\]*(?:\\.[^"\\]*)*"|[{[]\s*[}\]]|[{}[\],:]|[^\s{}[\],:"]+/g;

/**
 * Replaces the data and the metadata of each event in the JSON of a page by a string with their source text.
 * @param {string} page
 */
export function quotePayloads(page) {
  const eventDepth = 3;
  let [result, copiedLength, depth, previous, payloadStart] = ["", 0, 0, "", -1];
  for (const { 0: token, index } of page.matchAll(tokenPattern)) {
    if (depth === eventDepth && token === ":" && (previous === '"data"' || previous === '"metadata"')) payloadStart = index + 1;
    if (depth === eventDepth && payloadStart >= 0 && (token === "," || token === "}")) {
      result += page.slice(copiedLength, payloadStart) + JSON.stringify(page.slice(payloadStart, index));
      [copiedLength, payloadStart] = [index, -1];
    }
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    previous = token;
  }
  return result + page.slice(copiedLength);
}

/** @param {string} json */
export function indentJSON(json) {
  const maxIndentedDepth = 40;
  let [result, depth] = ["", 0];
  const startLine = () => `\n${"  ".repeat(Math.min(depth, maxIndentedDepth))}`;
  for (const [token] of json.matchAll(tokenPattern)) {
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    if (token === "{" || token === "[" || token === ",") result += token + startLine();
    else if (token === "}" || token === "]") result += startLine() + token;
    else result += token === ":" ? ": " : decodeEscapes(token);
  }
  return result;
}

/** @param {string} bytes One character per byte, as from atob. */
export function decodeUTF8(bytes) {
  return new TextDecoder().decode(Uint8Array.from(bytes, (character) => character.charCodeAt(0)));
}

/**
 * Shows bytes as text if they are printable UTF-8.
 * @param {string} base64
 */
export function formatBytes(base64) {
  const text = decodeUTF8(atob(base64));
  return /\uFFFD|[^\P{Cc}\s]/u.test(text) ? `base64: ${base64}` : text;
}

/**
 * Replaces the escapes of visible characters by those characters.
 * @param {string} json
 */
export function decodeEscapes(json) {
  return json.replace(/(?:\\u[\da-fA-F]{4})+|\\./g, (escapes) => {
    if (escapes[1] !== "u" || escapes.length === 2) return escapes;
    const quoteUnit = (/** @type {string} */ unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
    /** @type {string} */
    const text = JSON.parse(`"${escapes}"`);
    return text.replace(/[\p{C}\p{Z}"\\]/gu, (invisible) => invisible.split("").map(quoteUnit).join(""));
  });
}
