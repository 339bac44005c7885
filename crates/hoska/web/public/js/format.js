/** @file Turns values into text for people. */

/** @import {Member, Message, Position} from "./model.js" */

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const DAY_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "full" });
const SHORT_DAY_FORMAT = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
/** The last instant of a `Date`. An author's clock can claim a later one. */
const MAX_TIMESTAMP_MS = 8.64e15;
const METERS_PER_DEGREE = 111_320;
/** About one meter. */
const MAX_DECIMAL_COUNT = 5;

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

/** @param {number} timestampMs */
export function formatDate(timestampMs) {
  return DATE_FORMAT.format(toDate(timestampMs));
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
  if (byteCount < 1024 ** 3) return `${(byteCount / 1024 ** 2).toFixed(1)} MiB`;
  return `${(byteCount / 1024 ** 3).toFixed(1)} GiB`;
}

/**
 * The digits of an ID that the command line prints too.
 * @param {string} id
 */
export function abbreviateId(id) {
  return id.slice(0, 12);
}

/**
 * Rounds a position to the decimals that its accuracy supports, without trailing zeros.
 * @param {Position} position
 */
export function roundPosition({ latitude, longitude, accuracy_meters }) {
  const supportedCount = Math.ceil(Math.log10(METERS_PER_DEGREE / (accuracy_meters ?? 0)));
  const decimalCount = Math.max(0, Math.min(supportedCount, MAX_DECIMAL_COUNT));
  return [latitude, longitude].map((degrees) => Number(degrees.toFixed(decimalCount)));
}

/** @param {Position} position */
export function formatPosition(position) {
  return roundPosition(position).join(", ");
}

/** @param {Position} position */
export function formatAccuracy({ accuracy_meters }) {
  return accuracy_meters ? `Accurate to about ${accuracy_meters.toLocaleString()}\u00a0m` : "";
}

/**
 * One line for a quotation or the list of conversations.
 * @param {Message} message
 */
export function summarizeMessage(message) {
  const { after_removal, text, attachment, location, retraction, is_content_missing } = message;
  if (retraction) return "Retracted message";
  if (is_content_missing) return "Erased message, requested again";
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

/**
 * Anyone can choose any name, so a name that looks like another member's gets the user's ID.
 * @param {string} userId
 * @param {string} name
 * @param {{user_id: string, name: string}[]} members
 */
export function formatUserName(userId, name, members) {
  const isAmbiguous = members.some(
    (member) => member.user_id !== userId && foldName(member.name) === foldName(name),
  );
  return isAmbiguous ? `${abbreviateId(userId)} ${name}` : name;
}

/**
 * Names the author of `message`. A wrong clock can leave a message unmarked that followed its
 * author's exclusion, so the name says if the author or its device is excluded now.
 * @param {Message} message
 * @param {Member[]} members
 */
export function formatAuthor(message, members) {
  const name = formatUserName(message.author_user_id, message.author_name, members);
  if (isFromRevokedDevice(message, members)) return `(revoked device) ${name}`;
  const isMember = members.some(({ user_id }) => user_id === message.author_user_id);
  return isMember ? name : `(former member) ${name}`;
}

/**
 * @param {Message} message
 * @param {Member[]} members
 */
export function isFromRevokedDevice({ author_user_id, author_device_id }, members) {
  const member = members.find(({ user_id }) => user_id === author_user_id);
  return !!member && !member.device_ids.includes(author_device_id);
}

/** @param {string} name */
function foldName(name) {
  return name
    .normalize("NFKC")
    .replace(/[\s\p{DI}]/gu, "")
    .toLowerCase();
}
