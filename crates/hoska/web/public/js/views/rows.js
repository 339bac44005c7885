/** @file Describes each row of a timeline as a plain value, from which message.js renders it. */

import {
  abbreviateId,
  formatAuthor,
  formatDay,
  formatUserName,
  isFromRevokedDevice,
  isSameDay,
  summarizeMessage,
} from "../format.js";
import { findPartitionPoint } from "../search.js";

/** @import {GroupChange, Message, MessageReference, Operation} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Thread} from "../state/thread.js" */
/** @import {Download, Downloads} from "./attachment.js" */
/** @import {RowList} from "./scroller.js" */

/** Messages of one author that are closer in time than this share a heading. */
const CONTINUATION_INTERVAL_MS = 5 * 60_000;

/** @typedef {{author: string, summary: string} | "unreadable" | null} Quotation */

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
 * @property {Quotation} quotation
 * @property {Pick<Operation, "state" | "relays" | "error"> | null} progress
 * @property {{count: number, total: number} | null} receipts Of an own, urgent message in a group.
 * @property {Download | null} download
 * @property {boolean} isProvisional Whether its `after_removal` mark can change.
 * @property {boolean} canReply
 * @property {string | null} retractor Who has retracted the message.
 */

/** @typedef {{kind: "collapsed", key: string, messages: Message[], isProvisional?: boolean}} CollapsedRow */
/** @typedef {{kind: "draft", key: string, operation: Operation}} DraftItem */
/** @typedef {DraftItem & {quotation: Quotation, canEdit: boolean, isWithdrawing: boolean}} DraftRow */
/** @typedef {{kind: "change", key: string, change: GroupChange}} ChangeItem */
/** @typedef {ChangeItem & {actor: string, names: string[]}} ChangeRow */
/** @typedef {MessageRow | CollapsedRow | DraftRow | ChangeRow} Row */
/** @typedef {Pick<MessageRow, "kind" | "key" | "message"> | CollapsedRow | DraftItem | ChangeItem} Item */

export class RowBuilder {
  /**
   * The message above which the "Unread" line is.
   * @type {string | null}
   */
  dividerId = null;
  /** @type {Set<string>} */
  #expandedIds = new Set();
  /** @type {Item[]} */
  #items = [];
  /**
   * For each row but a draft, the index in the thread's window of its first message or the next.
   * @type {number[]}
   */
  #messageIndexes = [];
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

  /** @param {MessageReference[]} messages `after_removal` messages that the user has chosen to see. */
  expand(messages) {
    messages.forEach(({ event_id }) => this.#expandedIds.add(event_id));
  }

  /**
   * Takes the thread's current messages and drafts.
   * @returns {RowList}
   */
  listRows() {
    const { window, drafts, changes } = this.#thread;
    this.#items = [];
    this.#messageIndexes = [];
    // An earlier change may belong among the messages that are not loaded.
    const firstEpoch = window.hasOlder ? (window.messages[0]?.epoch ?? 0) : 0;
    let changeIndex = findPartitionPoint(changes, ({ epoch }) => epoch < firstEpoch);
    const addChanges = (/** @type {number} */ endEpoch, /** @type {number} */ messageIndex) => {
      for (; changes[changeIndex]?.epoch < endEpoch; changeIndex++) {
        const change = changes[changeIndex];
        this.#items.push({ kind: "change", key: `${change.event_id} ${change.action}`, change });
        this.#messageIndexes.push(messageIndex);
      }
    };
    window.messages.forEach((message, index) => {
      addChanges(message.epoch, index);
      const key = message.event_id;
      const previous = this.#items.at(-1);
      const isCollapsed = message.after_removal && !this.#expandedIds.has(key);
      if (isCollapsed && previous?.kind === "collapsed") {
        previous.messages.push(message);
        return;
      }
      this.#items.push(
        isCollapsed
          ? { kind: "collapsed", key, messages: [message] }
          : { kind: "message", key, message },
      );
      this.#messageIndexes.push(index);
    });
    if (!window.hasNewer) addChanges(Infinity, window.messages.length);
    for (const operation of window.hasNewer ? [] : drafts) {
      this.#items.push({ kind: "draft", key: operation.operation_id, operation });
    }
    return { keys: this.#items.map(({ key }) => key), hasMore: window.hasNewer };
  }

  /** @param {number} rowIndex */
  getMessageIndex(rowIndex) {
    return this.#messageIndexes[rowIndex] ?? this.#thread.window.messages.length;
  }

  /**
   * Returns the key of the row that has a message.
   * @param {string} eventId
   */
  findKey(eventId) {
    const messageIndex = this.#thread.window.messages.findIndex(
      ({ event_id }) => event_id === eventId,
    );
    const rowCount = findPartitionPoint(this.#messageIndexes, (index) => index <= messageIndex);
    return this.#items[Math.max(0, rowCount - 1)]?.key;
  }

  /**
   * @param {number} index
   * @returns {Row}
   */
  buildRow(index) {
    const item = this.#items[index];
    const { isDirect, canSend } = this.#thread.conversation;
    if (item.kind === "collapsed") {
      return { ...item, isProvisional: item.messages.some((it) => this.#hasProvisionalMark(it)) };
    }
    if (item.kind === "change") {
      const { members } = this.#thread.conversation;
      const [actor, ...names] = [item.change.actor, ...item.change.users].map(
        ({ user_id, name }, position) => {
          if (user_id === this.#store.ownUserId) return position === 0 ? "You" : "you";
          return name ? formatUserName(user_id, name, members) : abbreviateId(user_id);
        },
      );
      return { ...item, actor, names };
    }
    if (item.kind === "draft") {
      const { parent, correction } = item.operation;
      const quotation = this.#buildQuotation({ parent: correction?.target_event_id ?? parent });
      const isWithdrawing = this.#thread.withdrawnIds.has(item.key);
      return { ...item, quotation, canEdit: canSend && !correction, isWithdrawing };
    }
    const { message } = item;
    const previous = index > 0 ? this.#items[index - 1] : null;
    const previousMessage = previous?.kind === "message" ? previous.message : null;
    const previousTime =
      previous?.kind === "collapsed"
        ? previous.messages[0].sent_at_ms
        : this.#thread.window.messages[this.#messageIndexes[index] - 1]?.sent_at_ms;
    const isNewDay = previousTime === undefined || !isSameDay(previousTime, message.sent_at_ms);
    const hasDivider = message.event_id === this.dividerId;
    const isContinuation =
      previousMessage?.author_device_id === message.author_device_id &&
      Math.abs(message.sent_at_ms - previousMessage.sent_at_ms) < CONTINUATION_INTERVAL_MS &&
      !(isNewDay || hasDivider || message.follows_gap);
    const { recipient_count: total, acknowledged_by } = message;
    const isOwn = message.author_user_id === this.#store.ownUserId;
    const { members } = this.#thread.conversation;
    const isAuthorImplied = (isOwn || isDirect) && !isFromRevokedDevice(message, members);
    const progress = this.#thread.getSendProgress(message);
    return {
      ...item,
      // Reading a message must not replace its element, which may be under the user's finger.
      message: { ...message, is_unread: false },
      day: isNewDay ? formatDay(message.sent_at_ms) : null,
      hasDivider,
      isOwn,
      isContinuation,
      author: isAuthorImplied ? null : this.#formatAuthor(message),
      quotation: this.#buildQuotation(message),
      progress,
      receipts: total && !isDirect ? { count: acknowledged_by.length, total } : null,
      download: this.#downloads.getDownload(message),
      isProvisional: this.#hasProvisionalMark(message),
      canReply: canSend && !message.retraction && !message.is_content_missing,
      retractor: this.#formatRetractor(message),
    };
  }

  /** @param {Message} message */
  #formatRetractor({ retraction, author_user_id }) {
    if (!retraction) return null;
    const { user_id, name } = retraction;
    if (user_id === this.#store.ownUserId) return "you";
    const label = formatUserName(user_id, name, this.#thread.conversation.members);
    return user_id === author_user_id ? label : `the admin ${label}`;
  }

  /** @param {Message} message */
  #hasProvisionalMark({ after_removal, group_id, author_device_id }) {
    const group = this.#thread.conversation.groups.find((it) => it.group_id === group_id);
    return after_removal && !!group?.provisionally_marked_device_ids.includes(author_device_id);
  }

  /** @param {Message} message */
  #formatAuthor(message) {
    return formatAuthor(message, this.#thread.conversation.members);
  }

  /**
   * @param {{parent: string | null}} reply
   * @returns {Quotation}
   */
  #buildQuotation({ parent: parentId }) {
    if (!parentId) return null;
    const parent = this.#thread.getParent(parentId);
    if (parent === null) return "unreadable";
    if (!parent) return { author: "…", summary: "…" };
    const isOwn = parent.author_user_id === this.#store.ownUserId;
    return {
      author: isOwn ? "You" : this.#formatAuthor(parent),
      summary: summarizeMessage(parent),
    };
  }
}
