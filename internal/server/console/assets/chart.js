// Line charts of the recorded samples. An unknown value is a gap, never 0.

import { createElement, createSVGElement } from "./dom.js";
import { formatCompactCount, formatCount, formatDuration } from "./format.js";
import { samples } from "./remote_realms.js";

/** @typedef {(sample: import("./remote_realms.js").Sample) => number | undefined} ValueSelector */

const minuteMs = 60_000;
/** Samples that are further apart, as in a hidden tab, are not joined. */
const maxSampleGapMs = 30_000;

/**
 * Plots in a 100 by 100 coordinate system that the style sheet stretches.
 * @param {ValueSelector} selectValue
 */
function plotSamples(selectValue) {
  const values = samples.map(selectValue);
  const endMs = samples.at(-1)?.timeMs ?? 0;
  const recordedMs = endMs - (samples[0]?.timeMs ?? 0);
  const stepMs = recordedMs < minuteMs ? 5000 : minuteMs;
  const spanMs = Math.max(1, Math.ceil(recordedMs / stepMs)) * stepMs;
  const peak = Math.max(10, ...values.map((value) => value ?? 0));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const axisMax = Math.ceil(peak / magnitude) * magnitude;
  const commands = samples.map(({ timeMs }, index) => {
    const value = values[index];
    if (value === undefined) return "";
    const point = `${(100 - (100 * (endMs - timeMs)) / spanMs).toFixed(2)} ${(100 - (100 * value) / axisMax).toFixed(1)}`;
    const isJoined = values[index - 1] !== undefined && timeMs - (samples[index - 1]?.timeMs ?? 0) < maxSampleGapMs;
    return isJoined ? `L${point}` : `M${point}h0`;
  });
  const line = createSVGElement("path", { d: commands.join("") });
  const plot = createSVGElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" }, line);
  return { plot, axisMax, spanMs, latest: values.at(-1) };
}

/** @param {ValueSelector} selectValue */
export function renderSparkline(selectValue) {
  return createElement("span", { class: "sparkline" }, plotSamples(selectValue).plot);
}

/**
 * @param {string} title
 * @param {string} note
 * @param {ValueSelector} selectValue
 */
export function renderChart(title, note, selectValue) {
  const { plot, axisMax, spanMs, latest } = plotSamples(selectValue);
  /**
   * @param {string} className
   * @param {string[]} labels
   */
  const renderAxis = (className, ...labels) =>
    createElement("div", { class: className }, ...labels.map((label) => createElement("span", {}, label)));
  const value = createElement("strong", {}, latest === undefined ? "unknown" : formatCount(latest));
  return createElement(
    "figure",
    { class: "panel" },
    createElement("figcaption", {}, createElement("h2", {}, title), value, " ", createElement("span", { class: "note" }, note)),
    renderAxis("y-axis", formatCompactCount(axisMax), "0"),
    plot,
    renderAxis("x-axis", `${formatDuration(spanMs / 1000)} ago`, "now"),
  );
}
