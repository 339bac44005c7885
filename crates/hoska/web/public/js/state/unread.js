/** @file The device's read state for one conversation, and the marks that have not reached it. */

import { mergeHistories } from "./history.js";

/** @import {Api} from "../api.js" */
/** @import {GroupSummary, Message} from "../model.js" */
/** @import {MessageWindow} from "./history.js" */

export class UnreadMessages {
  /** The unread messages before and after the loaded ones, and a sequence that covers the former. */
  #outside = { aboveCount: 0, belowCount: 0, sequence: 0 };
  /** @type {Set<string>} */
  #loadedIds = new Set();
  /**
   * The group of each message that has been on the screen, until the device has marked it.
   * @type {Map<string, string>}
   */
  #seenMessages = new Map();
  #api;

  /** @param {Api} api */
  constructor(api) {
    this.#api = api;
  }

  get hasUnsavedMarks() {
    return this.#seenMessages.size > 0;
  }

  /** Covers the unread messages that have been counted above the window. */
  get countedSequence() {
    return this.#outside.sequence;
  }

  /**
   * Counts the unread messages outside a window.
   * @param {GroupSummary[]} groups
   * @param {MessageWindow} window
   */
  async countOutside(groups, { messages, hasOlder, hasNewer }) {
    const outside = { aboveCount: 0, belowCount: 0, sequence: 0 };
    for (const { group_id } of groups) {
      const loaded = messages.filter((message) => message.group_id === group_id);
      const aboveCount = hasOlder ? await this.#api.countUnread(group_id, loaded[0]?.event_id) : 0;
      outside.aboveCount += aboveCount;
      if (!hasNewer) continue;
      const loadedCount = loaded.filter((message) => message.is_unread).length;
      const totalCount = await this.#api.countUnread(group_id);
      outside.belowCount += Math.max(0, totalCount - aboveCount - loadedCount);
    }
    // The counts can be newer than the groups' `last_sequence`.
    if (outside.aboveCount > 0) outside.sequence = (await this.#api.getStatus()).sequence;
    return outside;
  }

  /**
   * @param {Message[]} messages The window.
   * @param {{aboveCount: number, belowCount: number, sequence: number}} outside
   */
  setWindow(messages, outside) {
    const unread = messages.filter(
      ({ is_unread, event_id }) => is_unread && !this.#seenMessages.has(event_id),
    );
    this.#loadedIds = new Set(unread.map(({ event_id }) => event_id));
    this.#outside = outside;
  }

  /**
   * Marks a range of the window as read, and counts the unread messages on each side of it.
   * @param {Message[]} messages The window.
   * @param {number} start
   * @param {number} end
   */
  markSeen(messages, start, end) {
    let { aboveCount, belowCount } = this.#outside;
    if (this.#loadedIds.size === 0) return { aboveCount, belowCount };
    messages.forEach(({ event_id, group_id }, index) => {
      if (!this.#loadedIds.has(event_id)) return;
      if (index < start) {
        aboveCount += 1;
      } else if (index >= end) {
        belowCount += 1;
      } else {
        this.#loadedIds.delete(event_id);
        this.#seenMessages.set(event_id, group_id);
      }
    });
    return { aboveCount, belowCount };
  }

  async saveMarks() {
    const entries = [...this.#seenMessages];
    for (const groupId of new Set(this.#seenMessages.values())) {
      const eventIds = entries.filter((entry) => entry[1] === groupId).map(([eventId]) => eventId);
      await this.#api.markRead(groupId, { event_ids: eventIds });
      eventIds.forEach((eventId) => this.#seenMessages.delete(eventId));
    }
  }

  /**
   * Marks as read what precedes `messages[start]`, except what arrived after the arguments were read.
   * @param {GroupSummary[]} groups
   * @param {Message[]} messages The window.
   * @param {number} start
   * @param {number} countedSequence
   */
  async dismissAbove(groups, messages, start, countedSequence) {
    for (const { group_id, last_sequence } of groups) {
      const before = messages
        .slice(start)
        .find((message) => message.group_id === group_id)?.event_id;
      const max_sequence = messages.reduce(
        (max, { sequence }) => Math.max(max, sequence),
        Math.max(last_sequence, countedSequence),
      );
      await this.#api.markRead(group_id, { before, max_sequence });
    }
  }

  /**
   * Returns the first unread message in display order.
   * @param {GroupSummary[]} groups
   */
  async findFirst(groups) {
    const query = /** @type {const} */ ({ order: "ascending", unread: true, limit: 1 });
    const pages = await Promise.all(
      groups.map(({ group_id }) => this.#api.listMessages(group_id, query)),
    );
    return mergeHistories(pages.map(({ messages }) => ({ messages, hasOlder: false }))).at(0);
  }
}
