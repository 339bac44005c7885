/** @file Describes each row of a timeline as a plain value, from which message.js renders it. */

import { abbreviateId, formatDay, isSameDay, summarizeMessage } from "../format.js";
import { findPartitionPoint } from "../search.js";

/** @import {Message, Operation} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Thread} from "../state/thread.js" */
/** @import {Download, Downloads} from "./attachment.js" */

/** Messages of one author that are closer in time than this share a heading. */
const CONTINUATION_INTERVAL_MS = 5 * 60_000;

/**
 * @typedef {object} MessageRow
 * @property {"message"} kind
 * @property {string} key
 * @property {Message} message
 * @property {string | null} day Set on the first message of a day.
 * @property {boolean} hasDivider Whether unread messages start here.
 * @property {boolean} isOwn
 * @property {boolean} isContinuation
 * @property {string | null} author Null where the side of the row implies it.
 * @property {{author: string, summary: string} | "unreadable" | null} quotation
 * @property {Pick<Operation, "state" | "relays" | "error"> | null} progress
 * @property {{count: number, total: number} | null} receipts Of an own, urgent message in a group.
 * @property {Download | null} download
 * @property {boolean} canReply
 */

/** @typedef {{kind: "collapsed", key: string, messages: Message[]}} CollapsedRow */
/** @typedef {{kind: "draft", key: string, operation: Operation}} DraftRow */
/** @typedef {MessageRow | CollapsedRow | DraftRow} Row */
/** @typedef {Pick<MessageRow, "kind" | "key" | "message"> | CollapsedRow | DraftRow} Item */

export class RowBuilder {
  /**
   * The message above which the "Unread" line is.
   * @type {string | null}
   */
  dividerId = null;
  /** @type {Set<string>} */
  #expandedIds = new Set();
  /** @type {{messages: Message[], fingerprint: string} | null} */
  #source = null;
  /** @type {Item[]} */
  #items = [];
  /** @type {string[]} */
  #keys = [];
  /**
   * The rows with an unseen message, ascending.
   * @type {number[]}
   */
  #unseenIndexes = [];
  #store;
  #thread;
  #downloads;

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {Downloads} downloads
   */
  constructor(store, thread, downloads) {
    this.#store = store;
    this.#thread = thread;
    this.#downloads = downloads;
  }

  /** @param {Message[]} messages `after_removal` messages that the user has chosen to see. */
  expand(messages) {
    messages.forEach(({ event_id }) => this.#expandedIds.add(event_id));
    this.#source = null;
  }

  /**
   * Takes the thread's current messages and drafts, and returns the key of each row. This is linear
   * in the loaded messages, so it runs only when they have changed, and scrolling never needs it.
   */
  listKeys() {
    const { messages, drafts, conversation } = this.#thread;
    const markers = conversation.groups.map((group) => group.read_sequence);
    const fingerprint = JSON.stringify([drafts, markers]);
    if (this.#source?.messages === messages && this.#source.fingerprint === fingerprint) {
      return this.#keys;
    }
    this.#source = { messages, fingerprint };
    this.#items = [];
    this.#unseenIndexes = [];
    for (const message of messages) {
      const key = message.event_id;
      const previous = this.#items.at(-1);
      if (this.#thread.isUnseen(message)) this.#unseenIndexes.push(this.#items.length);
      if (!message.after_removal || this.#expandedIds.has(key)) {
        this.#items.push({ kind: "message", key, message });
      } else if (previous?.kind === "collapsed") {
        previous.messages.push(message);
      } else {
        this.#items.push({ kind: "collapsed", key, messages: [message] });
      }
    }
    for (const operation of drafts) {
      this.#items.push({ kind: "draft", key: operation.operation_id, operation });
    }
    this.#keys = this.#items.map(({ key }) => key);
    return this.#keys;
  }

  /**
   * Marks a range of rows as seen, and returns the numbers of loaded, unseen messages around it.
   * @param {number} start
   * @param {number} end
   */
  markSeen(start, end) {
    const first = findPartitionPoint(this.#unseenIndexes, (index) => index < start);
    const count = findPartitionPoint(this.#unseenIndexes, (index) => index < end) - first;
    const items = this.#unseenIndexes.splice(first, count).map((index) => this.#items[index]);
    this.#thread.markSeen(items.flatMap((item) => (item.kind === "message" ? item.message : [])));
    return { aboveCount: first, belowCount: this.#unseenIndexes.length - first };
  }

  /**
   * @param {number} index
   * @returns {Row}
   */
  buildRow(index) {
    const item = this.#items[index];
    if (item.kind !== "message") return item;
    const { message } = item;
    const previous = index > 0 ? this.#items[index - 1] : null;
    const previousMessage = previous?.kind === "message" ? previous.message : null;
    const previousTime =
      previous?.kind === "collapsed"
        ? previous.messages[0].sent_at_ms
        : previousMessage?.sent_at_ms;
    const isNewDay = previousTime === undefined || !isSameDay(previousTime, message.sent_at_ms);
    const hasDivider = message.event_id === this.dividerId;
    const isContinuation =
      previousMessage?.author_user_id === message.author_user_id &&
      Math.abs(message.sent_at_ms - previousMessage.sent_at_ms) < CONTINUATION_INTERVAL_MS &&
      !(isNewDay || hasDivider || message.follows_gap);
    const { isDirect, isMember } = this.#thread.conversation;
    const isOwn = message.author_user_id === this.#store.ownUserId;
    const progress = this.#thread.getSendProgress(message);
    return {
      ...item,
      day: isNewDay ? formatDay(message.sent_at_ms) : null,
      hasDivider,
      isOwn,
      isContinuation,
      author: isOwn || isDirect ? null : this.#formatAuthor(message),
      quotation: this.#buildQuotation(message),
      progress,
      receipts: progress && message.urgent && !isDirect ? this.#countReceipts(message) : null,
      download: this.#downloads.getDownload(message, progress !== null),
      canReply: isMember,
    };
  }

  /**
   * Anyone can choose any name, so a name that another member has too gets the user's ID.
   * @param {Message} message
   */
  #formatAuthor({ author_name, author_user_id }) {
    const isAmbiguous = this.#thread.conversation.members.some(
      ({ name, user_id }) => name === author_name && user_id !== author_user_id,
    );
    return isAmbiguous ? `${abbreviateId(author_user_id)} ${author_name}` : author_name;
  }

  /**
   * @param {Message} message
   * @returns {MessageRow["quotation"]}
   */
  #buildQuotation({ group_id, parent: parentId }) {
    if (!parentId) return null;
    const parent = this.#thread.getParent(group_id, parentId);
    if (parent === null) return "unreadable";
    if (!parent) return { author: "…", summary: "…" };
    const isOwn = parent.author_user_id === this.#store.ownUserId;
    return {
      author: isOwn ? "You" : this.#formatAuthor(parent),
      summary: summarizeMessage(parent),
    };
  }

  /** @param {Message} message */
  #countReceipts({ acknowledged_by, author_user_id }) {
    const recipients = this.#thread.conversation.members.filter(
      (it) => it.user_id !== author_user_id,
    );
    const count = recipients.filter(({ user_id }) => acknowledged_by.includes(user_id)).length;
    return { count, total: recipients.length };
  }
}
