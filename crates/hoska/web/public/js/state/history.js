/** @file The loaded messages of a conversation: always the newest ones, without holes. */

/** @import {Message, MessagePage} from "../model.js" */

/** @typedef {(cursor: string, limit: number) => Promise<MessagePage>} ReadPage From the newest. */

const FIRST_PAGE_LENGTH = 50;
const MAX_PAGE_LENGTH = 1000;

/** A suffix of one group's display order. Calls of its methods must not overlap. */
export class GroupHistory {
  /**
   * Oldest first.
   * @type {Message[]}
   */
  messages = [];
  /**
   * Continues before `messages[0]`. It is null if no older message existed.
   * @type {string | null}
   */
  #cursor = "";
  /** The highest feed sequence of any message that was loaded. */
  maxSequence = 0;
  #readPage;

  /** @param {ReadPage} readPage */
  constructor(readPage) {
    this.#readPage = async (/** @type {string} */ cursor, /** @type {number} */ limit) => {
      const page = await readPage(cursor, limit);
      this.maxSequence = Math.max(this.maxSequence, ...page.messages.map((it) => it.sequence));
      return page;
    };
  }

  get hasOlder() {
    return this.#cursor !== null;
  }

  /** @param {number} count */
  async loadOlder(count) {
    if (this.#cursor === null) return;
    const page = await this.#readPage(this.#cursor, Math.min(count, MAX_PAGE_LENGTH));
    this.messages = page.messages.reverse().concat(this.messages);
    this.#cursor = page.next_cursor;
  }

  /**
   * Reads again from the newest message until it has passed every ID of `staleIds` or the oldest
   * loaded message. Only the device knows where a late arrival belongs in the display order.
   * @param {Iterable<string>} staleIds Messages that are new or have changed.
   */
  async refresh(staleIds) {
    const remainingIds = new Set(staleIds);
    const oldestId = this.messages.at(0)?.event_id;
    /** @type {Message[]} */
    const fetched = [];
    let cursor = "";
    for (let limit = FIRST_PAGE_LENGTH; ; limit = Math.min(4 * limit, MAX_PAGE_LENGTH)) {
      const { messages, next_cursor } = await this.#readPage(cursor, limit);
      fetched.push(...messages);
      for (const { event_id } of messages) remainingIds.delete(event_id);
      if (!next_cursor || !oldestId || messages.some((it) => it.event_id === oldestId)) {
        this.messages = fetched.reverse();
        this.#cursor = next_cursor;
        return;
      }
      const lastId = messages.at(-1)?.event_id;
      const overlapIndex = this.messages.findLastIndex((it) => it.event_id === lastId);
      if (overlapIndex >= 0 && remainingIds.size === 0) {
        this.messages = this.messages.slice(0, overlapIndex).concat(fetched.reverse());
        return;
      }
      cursor = next_cursor;
    }
  }

  /** Forgets every message, so that the next refresh loads only the newest page. */
  clear() {
    this.messages = [];
    this.#cursor = "";
  }
}

/**
 * Interleaves groups by their authors' clocks, and keeps the order within each. The result stops
 * where a group has unloaded messages, because those might belong next.
 * @param {Pick<GroupHistory, "messages" | "hasOlder">[]} histories
 * @returns {Message[]} Oldest first.
 */
export function mergeHistories(histories) {
  if (histories.length === 1) return histories[0].messages;
  const sources = histories.map(({ messages, hasOlder }) => ({ rest: [...messages], hasOlder }));
  const merged = [];
  while (!sources.some(({ rest, hasOlder }) => hasOlder && rest.length === 0)) {
    const getTime = (/** @type {Message[]} */ rest) => rest.at(-1)?.sent_at_ms ?? -1;
    const newest = sources.reduce((a, b) => (getTime(b.rest) > getTime(a.rest) ? b : a));
    const message = newest.rest.pop();
    if (!message) break;
    merged.push(message);
  }
  return merged.reverse();
}
