import { computeAgeSeconds } from "./api.js";

export const formatCount = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 }).format;
export const formatCompactCount = new Intl.NumberFormat("en-US", { notation: "compact" }).format;

/**
 * @param {number} count
 * @param {string} noun Its plural ends with "s".
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes === 0) return `${Math.floor(seconds)} s`;
  if (hours === 0) return `${minutes} min`;
  return hours < 24 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

/** @param {string | null} time */
export function formatAge(time) {
  if (!time) return "unknown";
  const seconds = computeAgeSeconds(time);
  return seconds < 5 ? "now" : `${formatDuration(seconds)} ago`;
}

/** @param {string | undefined} time */
export function formatTime(time) {
  return time && `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * Returns the REALM of REALM/NAME.
 * @param {string} name
 */
export function extractRealm(name) {
  return name.split("/", 1)[0] ?? "";
}
