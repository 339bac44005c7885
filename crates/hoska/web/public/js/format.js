/** @file Turns values into text for people. */

/** @import {Message, Position} from "./model.js" */

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const DAY_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "full" });
const SHORT_DAY_FORMAT = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
/** The last instant of a `Date`. An author's clock can claim a later one. */
const MAX_TIMESTAMP_MS = 8.64e15;

/** @param {number} timestampMs */
function toDate(timestampMs) {
  return new Date(Math.min(timestampMs, MAX_TIMESTAMP_MS));
}

/**
 * @param {number} firstMs
 * @param {number} secondMs
 */
export function isSameDay(firstMs, secondMs) {
  return toDate(firstMs).toDateString() === toDate(secondMs).toDateString();
}

/** @param {number} timestampMs */
export function formatTime(timestampMs) {
  return TIME_FORMAT.format(toDate(timestampMs));
}

/** @param {number} timestampMs */
export function formatDay(timestampMs) {
  return isSameDay(timestampMs, Date.now()) ? "Today" : DAY_FORMAT.format(toDate(timestampMs));
}

/** @param {number} timestampMs */
export function formatTimeOrDay(timestampMs) {
  const format = isSameDay(timestampMs, Date.now()) ? TIME_FORMAT : SHORT_DAY_FORMAT;
  return format.format(toDate(timestampMs));
}

/**
 * @param {number} count
 * @param {string} singular
 * @param {string} plural
 */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString()} ${count === 1 ? singular : plural}`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  if (byteCount < 1024) return `${byteCount} B`;
  if (byteCount < 1024 ** 2) return `${Math.round(byteCount / 1024)} KiB`;
  return `${(byteCount / 1024 ** 2).toFixed(1)} MiB`;
}

/**
 * The digits of an ID that the command line prints too.
 * @param {string} id
 */
export function abbreviateId(id) {
  return id.slice(0, 12);
}

/** @param {Position} position */
export function formatPosition({ latitude, longitude }) {
  return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;
}

/**
 * Parses decimal degrees such as `-19.83, 34.85` or `19.83° S 34.85° E`.
 * @param {string} text
 * @returns {Position | null}
 */
export function parsePosition(text) {
  const degrees = String.raw`([+-]?\d+(?:\.\d+)?)\s*°?`;
  const pattern = new RegExp(String.raw`^${degrees}\s*([NS])?[\s,;]+${degrees}\s*([EW])?$`);
  const match = pattern.exec(text.trim().toUpperCase().replaceAll("−", "-"));
  if (!match) return null;
  const latitude = match[2] === "S" ? -Math.abs(Number(match[1])) : Number(match[1]);
  const longitude = match[4] === "W" ? -Math.abs(Number(match[3])) : Number(match[3]);
  return Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180 ? { latitude, longitude } : null;
}

/**
 * One line for a quotation or the list of conversations.
 * @param {Message} message
 */
export function summarizeMessage({ after_removal, text, attachment, location }) {
  if (after_removal) return "Message sent after removal";
  if (text) return text.slice(0, 200);
  if (attachment) return attachment.name;
  return location ? `Location ${formatPosition(location)}` : "Message";
}

/**
 * Makes a sentence of an error message of the API.
 * @param {unknown} error
 */
export function formatError(error) {
  const message = error instanceof Error ? error.message : String(error);
  // Relays and the operating system write some of these messages.
  const text = message.replace(/ \(os error \d+\)/g, "").replace(/\b[0-9a-f]{64}\b/g, abbreviateId);
  return text.charAt(0).toUpperCase() + text.slice(1).replace(/(?<![.?!])$/, ".");
}
