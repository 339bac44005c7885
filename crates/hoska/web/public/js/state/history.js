/** @file Reads the messages around a position of a conversation's display order. */

/** @import {Api} from "../api.js" */
/** @import {Message, MessageQuery, MessageReference} from "../model.js" */

/** The messages that are loaded on each side of the viewport's middle. */
export const WINDOW_RADIUS = 150;
const MAX_PAGE_LENGTH = 1000;

/**
 * Consecutive messages, oldest first.
 * @typedef {{messages: Message[], hasOlder: boolean, hasNewer: boolean}} MessageWindow
 */

/** @typedef {Pick<Api, "listMessages">} MessageSource */

/**
 * Only the device knows where a late arrival belongs, so every change reads a new window.
 * @param {MessageSource} api
 * @param {string[]} groupIds
 * @param {MessageReference | null} anchor Null for the newest messages.
 * @returns {Promise<MessageWindow>}
 */
export async function readWindow(api, groupIds, anchor) {
  if (groupIds.length > 1 || !anchor) return readSuffix(api, groupIds, anchor);
  const from = anchor.event_id;
  const [older, newer] = await Promise.all([
    readMessages(api, anchor.group_id, { order: "descending", from }, WINDOW_RADIUS),
    readMessages(api, anchor.group_id, { order: "ascending", from }, WINDOW_RADIUS),
  ]);
  const rest = newer.messages.filter(({ event_id }) => event_id !== from);
  const messages = older.messages.reverse().concat(rest);
  return { messages, hasOlder: older.hasMore, hasNewer: newer.hasMore };
}

/**
 * Reads from the newest message back to `anchor`. The merged order of several groups is defined
 * from their ends, so it cannot start in the middle.
 * @param {MessageSource} api
 * @param {string[]} groupIds
 * @param {MessageReference | null} anchor
 * @returns {Promise<MessageWindow>}
 */
async function readSuffix(api, groupIds, anchor) {
  for (let count = WINDOW_RADIUS; ; count *= 4) {
    const histories = await Promise.all(
      groupIds.map(async (groupId) => {
        const { messages, hasMore } = await readMessages(
          api,
          groupId,
          { order: "descending" },
          count,
        );
        return { messages: messages.reverse(), hasOlder: hasMore };
      }),
    );
    const messages = mergeHistories(histories);
    const hasOlder = histories.some((history) => history.hasOlder);
    const anchorIndex = messages.findIndex(({ event_id }) => event_id === anchor?.event_id);
    const isAnchorCovered = countRows(messages.slice(0, anchorIndex + 1)) >= WINDOW_RADIUS;
    if (!anchor || !hasOlder || isAnchorCovered) return { messages, hasOlder, hasNewer: false };
  }
}

/**
 * Reads pages until they fill at least `rowCount` rows.
 * @param {MessageSource} api
 * @param {string} groupId
 * @param {MessageQuery} start
 * @param {number} rowCount
 */
async function readMessages(api, groupId, start, rowCount) {
  /** @type {Message[]} */
  const messages = [];
  const limit = Math.min(rowCount, MAX_PAGE_LENGTH);
  for (let query = start, remainingCount = rowCount; ;) {
    const page = await api.listMessages(groupId, { ...query, limit });
    messages.push(...page.messages);
    remainingCount -= countRows(page.messages);
    if (!page.next_cursor || remainingCount <= 0) return { messages, hasMore: !!page.next_cursor };
    query = { order: start.order, cursor: page.next_cursor };
  }
}

/**
 * Any number of `after_removal` messages may collapse into one row, so they do not count.
 * @param {Message[]} messages
 */
function countRows(messages) {
  return messages.filter((message) => !message.after_removal).length;
}

/**
 * Interleaves groups, and keeps the order within each. The result stops where a group has unloaded
 * messages, because those might belong next.
 * @param {Pick<MessageWindow, "messages" | "hasOlder">[]} histories
 * @returns {Message[]} Oldest first.
 */
export function mergeHistories(histories) {
  if (histories.length === 1) return histories[0].messages;
  const sources = histories.map(({ messages, hasOlder }) => ({ rest: [...messages], hasOlder }));
  const merged = [];
  while (!sources.some(({ rest, hasOlder }) => hasOlder && rest.length === 0)) {
    const newest = sources.reduce((a, b) => (isNewer(b.rest.at(-1), a.rest.at(-1)) ? b : a));
    const message = newest.rest.pop();
    if (!message) break;
    merged.push(message);
  }
  return merged.reverse();
}

/**
 * Compares messages of different groups without comparing two users' clocks. What this device sent
 * follows what it had received by then, and precedes the rest.
 * @param {Message | null | undefined} message
 * @param {Message | null | undefined} other
 */
export function isNewer(message, other) {
  if (!message || !other) return !!message;
  const hasOwnMessage = !!(message.operation_id ?? other.operation_id);
  const timeDifference = hasOwnMessage ? 0 : message.sent_at_ms - other.sent_at_ms;
  return (timeDifference || message.sequence - other.sequence) > 0;
}
