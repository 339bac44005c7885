/** @file The state of the open conversation: its messages, its outbox and its read markers. */

import { hasErrorCode } from "../api.js";
import { MAX_LIST_LENGTH } from "../model.js";
import { TaskQueue, coalesceRuns } from "../tasks.js";
import { GroupHistory, mergeHistories } from "./history.js";
import { isIncoming } from "./read-tracker.js";

/** @import {FeedEntry, Message, Operation} from "../model.js" */
/** @import {Conversation} from "./conversations.js" */
/** @import {Store} from "./store.js" */

const PAGE_LENGTH = 200;
/** A conversation opens at its first unread message if that is within this many. */
const MAX_INITIAL_LENGTH = 1000;
/** While the user follows new messages, a longer history is dropped from memory. */
const MAX_FOLLOWED_LENGTH = 5000;
const SEARCH_PAGE_LENGTH = 1000;
const MIN_REFRESH_INTERVAL_MS = 50;
const SEEN_INTERVAL_MS = 400;

/** @typedef {{history: GroupHistory, staleIds: Set<string>}} Source */

export class Thread {
  /**
   * Oldest first.
   * @type {Message[]}
   */
  messages = [];
  /**
   * Queued and failed sends, which have no event.
   * @type {Operation[]}
   */
  drafts = [];
  isLoaded = false;
  /** Whether the user is at the newest message. The view sets it. */
  isFollowing = true;

  #store;
  #onChange;
  /** @type {Map<string, Source>} */
  #sources = new Map();
  /** @type {Map<string, Operation>} */
  #unsavedEvents = new Map();
  /** An own message up to this sequence is saved unless it is in `#unsavedEvents`. */
  #checkedSequence = 0;
  /**
   * The parents of replies by event ID, or null for one that the user cannot read.
   * @type {Map<string, Message | null | undefined>}
   */
  #parents = new Map();
  #searchCount = 0;
  #queue = new TaskQueue();
  #requestRefresh = coalesceRuns(
    () => this.#queue.run(() => this.#refresh()),
    MIN_REFRESH_INTERVAL_MS,
  );
  #requestMarkers = coalesceRuns(() => this.#moveMarkers(), MIN_REFRESH_INTERVAL_MS);
  /** Scrolling through unread messages would otherwise update every view in every frame. */
  #announceSeen = coalesceRuns(async () => this.#store.notifyChange(), SEEN_INTERVAL_MS);

  /**
   * @param {Store} store
   * @param {Conversation} conversation
   * @param {() => void} onChange
   */
  constructor(store, conversation, onChange) {
    this.#store = store;
    this.#onChange = onChange;
    /** As of a moment before `messages` was read, so that its unread counts do not run ahead. */
    this.conversation = conversation;
    store.feedListeners.add(this.#handleEntries);
    store.changeListeners.add(this.#handleStoreChange);
    this.#requestRefresh();
  }

  close() {
    this.#requestMarkers();
    this.#store.feedListeners.delete(this.#handleEntries);
    this.#store.changeListeners.delete(this.#handleStoreChange);
    this.#onChange = () => {};
  }

  get hasOlder() {
    return this.#listHistories().some((history) => history.hasOlder);
  }

  async loadOlder() {
    await this.#loadOlder(PAGE_LENGTH);
    this.#onChange();
  }

  /**
   * Loads older messages until `find` returns a result or none remain.
   * @param {(messages: Message[]) => Message | undefined} find
   */
  async search(find) {
    let found = find(this.messages);
    this.#searchCount += 1;
    try {
      while (!found && this.hasOlder) {
        await this.#loadOlder(SEARCH_PAGE_LENGTH);
        found = find(this.messages);
      }
    } finally {
      this.#searchCount -= 1;
    }
    return found;
  }

  /**
   * Returns the progress of a message of this device, or null if it came from another.
   * @param {Message} message
   * @returns {Pick<Operation, "state" | "relays" | "error"> | null}
   */
  getSendProgress({ author_device_id, event_id, sequence }) {
    if (author_device_id !== this.#store.identity?.device_id) return null;
    const state = sequence <= this.#checkedSequence ? "saved" : "sealed";
    return this.#unsavedEvents.get(event_id) ?? { state, relays: [], error: null };
  }

  /**
   * Returns the parent of a reply, `undefined` while it loads, or null if it is unreadable.
   * @param {string} groupId
   * @param {string} eventId
   */
  getParent(groupId, eventId) {
    if (!this.#parents.has(eventId)) {
      const loaded = this.messages.findLast((message) => message.event_id === eventId);
      this.#parents.set(eventId, loaded);
      if (!loaded) this.#loadParent(groupId, eventId);
    }
    return this.#parents.get(eventId);
  }

  /** @param {Message} message */
  isUnseen(message) {
    const group = this.conversation.groups.find((it) => it.group_id === message.group_id);
    return !!group && this.#store.readTracker.isUnseen(message, group, this.#store.ownUserId);
  }

  /**
   * Returns the first of the last consecutive unseen messages. Messages that never count as unread
   * do not interrupt a run. There is none if the run may start before the loaded messages.
   * @param {Message[]} messages
   */
  findUnseenRun(messages) {
    let first;
    for (const message of messages.toReversed()) {
      if (this.isUnseen(message)) first = message;
      else if (first && isIncoming(message, this.#store.ownUserId)) return first;
    }
    return this.hasOlder ? undefined : first;
  }

  countUnseen() {
    return this.#store.readTracker.countUnseen(this.conversation.groups);
  }

  /** @param {Message[]} messages Those on the screen. */
  markSeen(messages) {
    const unseen = messages.filter((message) => this.isUnseen(message));
    if (unseen.length === 0) return;
    unseen.forEach((message) => this.#store.readTracker.markSeen(message));
    this.#announceSeen();
  }

  /** Marks as read what `countUnseen` counts, but nothing that has arrived since. */
  async dismissUnseen() {
    for (const { group_id, unread_count } of this.conversation.groups) {
      await this.#store.api.markRead(group_id, unread_count);
    }
    await this.#store.reload();
  }

  #handleStoreChange = () => {
    if (this.#store.failure) return;
    this.#requestRefresh();
    this.#requestMarkers();
  };

  #handleEntries = (/** @type {FeedEntry[]} */ entries) => {
    for (const { kind, change, group_id, event_id } of entries) {
      if (kind === "message") this.#sources.get(group_id ?? "")?.staleIds.add(event_id);
      if (change === "flagged") this.#parents.delete(event_id);
    }
    // An acknowledgment is a notice, whose entry names neither the group nor the message.
    if (entries.some((entry) => entry.kind === "notice")) {
      for (const message of this.messages.filter((it) => this.#awaitsAcknowledgment(it))) {
        this.#sources.get(message.group_id)?.staleIds.add(message.event_id);
      }
    }
  };

  /** @param {Message} message */
  #awaitsAcknowledgment({ author_device_id, urgent, acknowledged_by }) {
    const { isDirect, members } = this.conversation;
    if (author_device_id !== this.#store.identity?.device_id || !(urgent || isDirect)) return false;
    const recipients = members.filter(({ user_id }) => user_id !== this.#store.ownUserId);
    return recipients.some(({ user_id }) => !acknowledged_by.includes(user_id));
  }

  async #refresh() {
    const conversation = this.#store.findConversation(this.conversation.id) ?? this.conversation;
    const isAnnounced = conversation.lastSequence <= this.#store.feedSequence;
    await Promise.all(conversation.groups.map((group) => this.#refreshHistory(group)));
    await this.#refreshOutbox(conversation);
    conversation.groups.forEach((group) => this.#store.readTracker.prune(group));
    this.conversation = conversation;
    this.isLoaded = true;
    this.messages = mergeHistories(this.#listHistories());
    this.#onChange();
    // The device's count includes messages that were marked `after_removal` after they arrived.
    // Only a complete history proves that no other message is behind it.
    if (isAnnounced && !this.hasOlder && this.countUnseen() > 0) {
      if (!this.messages.some((message) => this.isUnseen(message))) await this.dismissUnseen();
    }
  }

  /** @param {Conversation["groups"][0]} group */
  async #refreshHistory({ group_id, unread_count }) {
    const source = this.#sources.get(group_id);
    if (!source) {
      const { api } = this.#store;
      const history = new GroupHistory((cursor, limit) =>
        api.listMessages(group_id, cursor, limit),
      );
      this.#sources.set(group_id, { history, staleIds: new Set() });
      const length = unread_count + PAGE_LENGTH;
      await history.loadOlder(length <= MAX_INITIAL_LENGTH ? length : PAGE_LENGTH);
    } else if (source.staleIds.size > 0) {
      const { history, staleIds } = source;
      source.staleIds = new Set();
      const length = history.messages.length + staleIds.size;
      const isIdle = this.isFollowing && this.#searchCount === 0;
      if (isIdle && length > MAX_FOLLOWED_LENGTH) history.clear();
      await history.refresh(staleIds).catch((error) => {
        staleIds.forEach((id) => source.staleIds.add(id));
        throw error;
      });
    }
  }

  /**
   * Runs after the messages are read: a message that existed then and is not in the outbox now is
   * certainly saved.
   * @param {Conversation} conversation
   */
  async #refreshOutbox({ groups }) {
    const lists = groups.map((group) => this.#store.api.listUnsavedOperations(group.group_id));
    const operations = (await Promise.all(lists)).flat();
    this.drafts = operations.filter((operation) => operation.event_id === null);
    this.#unsavedEvents = new Map(operations.map((it) => [it.event_id ?? "", it]));
    if (operations.length < MAX_LIST_LENGTH) {
      this.#checkedSequence = Math.max(...this.#listHistories().map((it) => it.maxSequence));
    }
  }

  async #moveMarkers() {
    const { api, readTracker } = this.#store;
    for (const group of this.#store.findConversation(this.conversation.id)?.groups ?? []) {
      const seenCount = readTracker.countSeen(group);
      if (seenCount > 0 && seenCount >= group.unread_count) {
        await api.markRead(group.group_id, seenCount);
        await this.#store.reload();
      }
    }
  }

  /**
   * @param {string} groupId
   * @param {string} eventId
   */
  async #loadParent(groupId, eventId) {
    try {
      this.#parents.set(eventId, await this.#store.api.getMessage(groupId, eventId));
    } catch (error) {
      if (!hasErrorCode(error, "not_found")) throw error;
      this.#parents.set(eventId, null);
    }
    this.#onChange();
  }

  #listHistories() {
    return [...this.#sources.values()].map(({ history }) => history);
  }

  /** @param {number} count */
  #loadOlder(count) {
    return this.#queue.run(async () => {
      await Promise.all(this.#listHistories().map((history) => history.loadOlder(count)));
      this.messages = mergeHistories(this.#listHistories());
    });
  }
}
