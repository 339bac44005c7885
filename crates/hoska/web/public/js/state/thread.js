/** @file The state of the open conversation: a window of its messages, and its outbox. */

import { hasErrorCode } from "../api.js";
import { MAX_LIST_LENGTH } from "../model.js";
import { TaskQueue, coalesceRuns } from "../tasks.js";
import { readWindow } from "./history.js";
import { UnreadMessages } from "./unread.js";

/** @import {FeedEntry, GroupChange, Message, MessageReference, Operation} from "../model.js" */
/** @import {Conversation} from "./conversations.js" */
/** @import {MessageWindow} from "./history.js" */
/** @import {Store} from "./store.js" */

const MIN_REFRESH_INTERVAL_MS = 50;
const MIN_SAVE_INTERVAL_MS = 200;

/**
 * Where the view must scroll, because the window has moved.
 * @typedef {object} Destination
 * @property {MessageReference | null} message Null for the end of the conversation.
 * @property {boolean} [isFirstUnread]
 * @property {boolean} [isHighlighted]
 */

export class Thread {
  /** @type {MessageWindow} */
  window = { messages: [], hasOlder: false, hasNewer: false };
  /**
   * The changes of the group, in display order. A direct conversation shows none.
   * @type {GroupChange[]}
   */
  changes = [];
  /**
   * Queued and failed sends, which have no event.
   * @type {Operation[]}
   */
  drafts = [];
  /**
   * The operations whose cancellation or edit the device has not answered.
   * @type {Set<string>}
   */
  withdrawnIds = new Set();
  /**
   * The message in the middle of the viewport, or null while the user follows the newest. The view
   * sets it.
   * @type {MessageReference | null}
   */
  anchor = null;

  #store;
  #onChange;
  #unread;
  /**
   * The jump that the next refresh makes.
   * @type {Destination | "first-unread" | null}
   */
  #pendingJump;
  #isWindowStale = true;
  #areChangesStale = true;
  /** Whether `window` is about to be replaced by one that has been read already. */
  #isRefreshing = false;
  /** @type {string | undefined} */
  #windowAnchorId;
  /** @type {Map<string, Operation>} */
  #unsavedEvents = new Map();
  #isOutboxComplete = false;
  /**
   * The parents of replies by event ID, or null for one that the user cannot read.
   * @type {Map<string, Message | null | undefined>}
   */
  #parents = new Map();
  /** Orders the read marks and the refreshes, so that the counts of a refresh agree. */
  #queue = new TaskQueue();
  #requestRefresh = coalesceRuns(
    () => this.#queue.run(() => this.#refresh()),
    MIN_REFRESH_INTERVAL_MS,
  );
  #requestSave = coalesceRuns(async () => {
    if (!this.#unread.hasUnsavedMarks) return;
    await this.#queue.run(() => this.#unread.saveMarks());
    this.#store.reload();
  }, MIN_SAVE_INTERVAL_MS);

  /**
   * @param {Store} store
   * @param {Conversation} conversation
   * @param {Destination | null} destination The default is the first unread message, or the end.
   * @param {(destination: Destination | null) => void} onChange
   */
  constructor(store, conversation, destination, onChange) {
    this.#store = store;
    this.#onChange = onChange;
    this.#unread = new UnreadMessages(store.api);
    this.#pendingJump = destination ?? "first-unread";
    /** As of a moment before `window` was read. */
    this.conversation = conversation;
    store.feedListeners.add(this.#handleEntries);
    store.changeListeners.add(this.#handleStoreChange);
    this.#requestRefresh();
  }

  close() {
    this.#store.feedListeners.delete(this.#handleEntries);
    this.#store.changeListeners.delete(this.#handleStoreChange);
    this.#onChange = () => {};
  }

  /** @param {Destination | "first-unread"} destination */
  jumpTo(destination) {
    this.#pendingJump = destination;
    return this.#requestRefresh();
  }

  /** Centers the window on `anchor`, which has come near one of its edges. */
  recenterWindow() {
    if (this.anchor?.event_id === this.#windowAnchorId) return;
    this.#isWindowStale = true;
    this.#requestRefresh();
  }

  /**
   * Returns the progress of a message or of its correction, or null if another device has sent that.
   * @param {Message} message
   * @returns {Pick<Operation, "state" | "relays" | "error"> | null}
   */
  getSendProgress(message) {
    const { operation_id, event_id } = message.retraction ?? message.edit ?? message;
    if (!operation_id) return null;
    const state = this.#isOutboxComplete ? "saved" : "sealed";
    return this.#unsavedEvents.get(event_id) ?? { state, relays: [], error: null };
  }

  /**
   * Returns the parent of a reply, `undefined` while it loads, or null if it is unreadable.
   * @param {string} eventId
   */
  getParent(eventId) {
    if (!this.#parents.has(eventId)) {
      const loaded = this.window.messages.find((message) => message.event_id === eventId);
      this.#parents.set(eventId, loaded);
      if (!loaded) this.#loadParent(eventId);
    }
    return this.#parents.get(eventId);
  }

  /**
   * Marks the window's messages from `start` to `end` as read, and counts those that remain unread.
   * @param {number} start
   * @param {number} end
   */
  markSeen(start, end) {
    const counts = this.#unread.markSeen(this.window.messages, start, end);
    if (this.#unread.hasUnsavedMarks) this.#requestSave();
    return counts;
  }

  /** @param {number} start The index of the first message on the screen. */
  async dismissUnreadAbove(start) {
    const [{ groups }, { messages }] = [this.conversation, this.window];
    const { countedSequence } = this.#unread;
    await this.#queue.run(() =>
      this.#unread.dismissAbove(groups, messages, start, countedSequence),
    );
    // The counts do not change if they were last read before these messages arrived.
    this.#isWindowStale = true;
    await this.#store.reload();
  }

  #handleStoreChange = () => {
    if (!this.#store.failure) this.#requestRefresh();
  };

  #handleEntries = (/** @type {FeedEntry[]} */ entries) => {
    const groupIds = this.conversation.groups.map((group) => group.group_id);
    // An acknowledgment is a notice, whose entry names neither the group nor the message.
    const awaitsNotice =
      this.#isRefreshing ||
      this.window.messages.some(
        ({ recipient_count, acknowledged_by }) => acknowledged_by.length < (recipient_count ?? 0),
      );
    for (const { kind, change, group_id, event_id, target_event_id, membership } of entries) {
      const isRelevant = kind === "notice" ? awaitsNotice : groupIds.includes(group_id ?? "");
      if (isRelevant && kind !== "chunk") this.#isWindowStale = true;
      if (isRelevant && membership) this.#areChangesStale = true;
      // A readmission makes a parent readable, with a second entry.
      if (change === "flagged" || change === "applied") this.#parents.delete(event_id);
      if (target_event_id) this.#parents.delete(target_event_id);
    }
  };

  async #refresh() {
    const conversation = this.#store.findConversation(this.conversation.id) ?? this.conversation;
    const { groups } = conversation;
    const jump = this.#pendingJump;
    const isStale =
      this.#isWindowStale || formatCounts(conversation) !== formatCounts(this.conversation);
    this.#isWindowStale = false;
    this.#isRefreshing = isStale || !!jump;
    try {
      const destination = jump === "first-unread" ? await this.#findFirstUnread(groups) : jump;
      const loaded = destination || isStale ? await this.#readWindow(groups, destination) : null;
      // A message that was in the window before this and is not in the outbox is certainly saved.
      const lists = groups.map(({ group_id }) => this.#store.api.listUnsavedOperations(group_id));
      const operations = (await Promise.all(lists)).flat();
      await this.#readChanges(conversation);
      if (loaded && !destination && !this.#isViewportInside(loaded)) {
        this.#isWindowStale = true;
        this.#requestRefresh();
        return;
      }
      if (loaded) {
        this.window = loaded.window;
        // A quotation may have been taken from the previous window after its correction arrived.
        for (const message of loaded.window.messages) {
          if (this.#parents.has(message.event_id)) this.#parents.set(message.event_id, message);
        }
        this.#windowAnchorId = loaded.anchor?.event_id;
        this.#unread.setWindow(loaded.window.messages, loaded.outside);
      }
      if (destination) this.anchor = destination.message;
      if (this.#pendingJump === jump) this.#pendingJump = null;
      this.conversation = conversation;
      this.drafts = operations.filter((operation) => operation.event_id === null);
      if (groups.length > 1) this.drafts.sort((a, b) => (a.sent_at_ms ?? 0) - (b.sent_at_ms ?? 0));
      this.#unsavedEvents = new Map(operations.map((item) => [item.event_id ?? "", item]));
      this.#isOutboxComplete = operations.length < MAX_LIST_LENGTH;
      this.#onChange(destination);
    } catch (error) {
      this.#isWindowStale = this.#areChangesStale = true;
      if (hasErrorCode(error, "not_found")) this.#pendingJump = { message: null };
      throw error;
    } finally {
      this.#isRefreshing = false;
    }
  }

  /** @param {Conversation} conversation */
  async #readChanges({ id, isDirect }) {
    if (!this.#areChangesStale || isDirect) return;
    this.#areChangesStale = false;
    this.changes = await this.#store.api.listChanges(id);
  }

  /**
   * @param {Conversation["groups"]} groups
   * @returns {Promise<Destination>}
   */
  async #findFirstUnread(groups) {
    return { message: (await this.#unread.findFirst(groups)) ?? null, isFirstUnread: true };
  }

  /**
   * @param {Conversation["groups"]} groups
   * @param {Destination | null} destination
   */
  async #readWindow(groups, destination) {
    const anchor = destination ? destination.message : this.anchor;
    const groupIds = groups.map((group) => group.group_id);
    const window = await readWindow(this.#store.api, groupIds, anchor);
    return { anchor, window, outside: await this.#unread.countOutside(groups, window) };
  }

  /**
   * The user may have scrolled far while a window was read.
   * @param {{anchor: MessageReference | null, window: MessageWindow}} loaded
   */
  #isViewportInside({ anchor, window }) {
    const anchorId = this.anchor?.event_id;
    if (anchorId === anchor?.event_id) return true;
    return anchorId
      ? window.messages.some(({ event_id }) => event_id === anchorId)
      : !window.hasNewer;
  }

  /** @param {string} eventId */
  async #loadParent(eventId) {
    try {
      this.#parents.set(eventId, await this.#store.findMessage(this.conversation, eventId));
    } catch (error) {
      // The next refresh requests it again.
      this.#parents.delete(eventId);
      throw error;
    }
    this.#onChange(null);
  }
}

/**
 * Read marks and dismissals have no feed entries, and another client may make them.
 * @param {Conversation} conversation
 */
function formatCounts({ groups }) {
  return groups.map((group) => [group.unread_count, group.urgent_count]).join();
}
