/** @file Keeps the tab's position in the open conversation across a reload or a discard. */

/** @import {MessageReference} from "../model.js" */

const STORAGE_KEY = "scroll-position";

/** @param {MessageReference | null} message The first message on the screen, or null at the end. */
export function saveScrollPosition(message) {
  const position = message && { group_id: message.group_id, event_id: message.event_id };
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(position));
}

/** @returns {MessageReference | null} */
export function readScrollPosition() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");
}
