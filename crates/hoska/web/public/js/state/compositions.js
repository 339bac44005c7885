/** @file The compositions that this tab knows, and their sends. */

import { ApiError, isUnanswered } from "../api.js";
import { TaskQueue, sleep } from "../tasks.js";
import { Composition } from "./composition.js";
import { InputJournal } from "./input-journal.js";

/** @import {CompositionSnapshot} from "./composition.js" */
/** @import {Conversation} from "./conversations.js" */
/** @import {Store} from "./store.js" */

const RETRY_INTERVAL_MS = 1000;

/** They outlive their views, so that input survives a failure to store it. */
export class Compositions {
  /** @type {Set<() => void>} */
  changeListeners = new Set();
  /** @type {InputJournal<CompositionSnapshot>} */
  journal;
  /**
   * The one that the composer shows.
   * @type {Composition | null}
   */
  current = null;

  #store;
  /**
   * In the order in which they were last opened or sent.
   * @type {Set<Composition>}
   */
  #items = new Set();
  /**
   * Input of earlier tabs whose conversation the device does not list, as after a restore.
   * @type {CompositionSnapshot[]}
   */
  #unlistedSnapshots = [];
  /**
   * Keeps the order of each conversation's sends.
   * @type {Map<string, TaskQueue>}
   */
  #sendQueues = new Map();

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.journal = new InputJournal(store.api, () => [
      ...this.#unlistedSnapshots,
      ...[...this.#items].filter((it) => it.isUnconfirmed).map((it) => it.toSnapshot()),
    ]);
  }

  /** Lists those whose content or send the device has not confirmed. */
  listUnconfirmed() {
    return [...this.#items].filter((it) => it.isUnconfirmed && it.isInUse);
  }

  /** @param {string} groupId */
  hasRefusedSend(groupId) {
    return [...this.#items].some(
      (it) => it.groupId === groupId && it.refusal && it !== this.current,
    );
  }

  /** @param {Conversation} conversation */
  list({ groups }) {
    const groupIds = groups.map(({ group_id }) => group_id);
    return [...this.#items].filter((it) => groupIds.includes(it.groupId) && it.isInUse);
  }

  /**
   * Makes `composition` the current one. The default is a new, empty one.
   * @param {Conversation} conversation
   */
  open(conversation, composition = this.#create({ groupId: conversation.id })) {
    this.current = composition;
    this.#moveToEnd(composition);
    return composition;
  }

  /**
   * Takes a queued or failed send back into a new composition, and returns that.
   * @param {string} operationId
   * @param {Conversation} conversation
   */
  async restoreOperation(operationId, conversation) {
    const composition = this.#create({ groupId: conversation.id });
    const stored = await this.#store.api.editOperation(operationId, composition);
    composition.adopt(stored);
    return this.#add(composition);
  }

  /**
   * Reads what other clients have stored in `conversation`. The store reports a failure.
   * @param {Conversation} conversation
   */
  async refresh({ groups }) {
    for (const { group_id: groupId } of groups) {
      const list = await this.#store.api.listCompositions(groupId).catch((error) => {
        if (!(error instanceof ApiError)) throw error;
      });
      if (!list) return;
      const unknown = new Map(list.map((stored) => [stored.composition_id, stored]));
      for (const composition of [...this.#items].filter((it) => it.groupId === groupId)) {
        if (composition.differsFrom(unknown.get(composition.id))) composition.synchronize();
        unknown.delete(composition.id);
        const isNeeded = composition.isInUse || composition.isUnconfirmed;
        if (!isNeeded && composition !== this.current) this.#items.delete(composition);
      }
      for (const id of unknown.keys()) {
        // The list may be older than this tab's send of that composition, so it is read again.
        const composition = this.#create({ groupId, id });
        await composition.synchronize();
        if (composition.isInUse) this.#add(composition);
      }
    }
  }

  /**
   * Repeats unconfirmed saves, and continues the input of tabs that can no longer reach the device.
   * @param {string} deviceId
   */
  async resume(deviceId) {
    await this.journal.recover(deviceId, (snapshots) => this.#unlistedSnapshots.push(...snapshots));
    for (const snapshot of this.#unlistedSnapshots.splice(0)) {
      const conversation = this.#store.findConversation(snapshot.groupId);
      if (!conversation) {
        this.#unlistedSnapshots.push(snapshot);
        continue;
      }
      const outdated = this.#find(snapshot);
      if (outdated && !outdated.isUnconfirmed) this.#items.delete(outdated);
      const composition = this.#create(snapshot);
      this.#items.add(composition);
      if (composition.pendingSend) this.#enqueueSend(composition, conversation, true);
      if (outdated === this.current && !this.#items.has(outdated)) this.current = null;
      this.#handleChange();
    }
    for (const composition of this.#items) {
      if (composition.isUnconfirmed) composition.synchronize();
    }
  }

  /**
   * Sends `composition`, and returns whether the device has stored the message. It stops being the
   * current one at once, so that later keystrokes start another.
   * @param {Composition} composition
   * @param {Conversation} conversation
   */
  async send(composition, conversation) {
    if (!composition.beginSend(conversation.members.map(({ user_id }) => user_id))) return false;
    this.#moveToEnd(composition);
    this.current = null;
    this.#handleChange();
    return this.#enqueueSend(composition, conversation);
  }

  /**
   * @param {Composition} composition
   * @param {Conversation} conversation
   */
  #enqueueSend(composition, conversation, isRecovered = false) {
    const key = conversation.peer?.user_id ?? conversation.id;
    const queue = this.#sendQueues.get(key) ?? new TaskQueue();
    this.#sendQueues.set(key, queue);
    const { pendingSend } = composition;
    return queue.run(async () => {
      // The refusal of an earlier send has ended this one.
      while (pendingSend && composition.pendingSend === pendingSend) {
        const latest = this.#store.findConversation(conversation.id) ?? conversation;
        try {
          await this.#requestSend(composition, latest, pendingSend.memberIds, isRecovered);
          this.#items.delete(composition);
          this.#handleChange();
          return true;
        } catch (error) {
          if (isUnanswered(error)) await sleep(RETRY_INTERVAL_MS);
          else this.#refuseSends(composition, latest, error);
        }
      }
      return false;
    });
  }

  /**
   * @param {Composition} composition
   * @param {Conversation} conversation
   * @param {string[]} memberIds The members when the user pressed Send.
   * @param {boolean} isRecovered Whether the user pressed it in an earlier tab.
   */
  async #requestSend(composition, conversation, memberIds, isRecovered) {
    const { parent: parentId } = composition.fields;
    const parent = parentId ? await this.#store.findMessage(conversation, parentId) : null;
    const currentIds = conversation.members.map(({ user_id }) => user_id);
    const joinerIds = currentIds.filter((id) => !memberIds.includes(id));
    const groupId = parent?.group_id ?? conversation.id;
    // Nothing shows whether a queued addition was made before the press or after it.
    const changes = isRecovered ? (await this.#store.api.getGroup(groupId)).queued_changes : [];
    const addition = changes.find(({ role, error }) => role && !error);
    const refusal = addition ? `${addition.name} is being added, and would read it` : null;
    await composition.requestSend(groupId, joinerIds, refusal);
  }

  /**
   * The later sends of the conversation end too, because they must not overtake `composition`.
   * @param {Composition} composition
   * @param {Conversation} conversation
   * @param {unknown} cause
   */
  #refuseSends(composition, conversation, cause) {
    composition.refuseSend(cause);
    for (const later of this.list(conversation)) {
      if (later.pendingSend) later.refuseSend("The message before it was not sent");
    }
  }

  /** @param {Partial<CompositionSnapshot> & {groupId: string}} snapshot */
  #create(snapshot) {
    const composition = new Composition(this.#store.api, snapshot, () => {
      // A dialog may have changed one that was dropped while it was empty.
      if (composition.isUnconfirmed && !composition.pendingSend) this.#items.add(composition);
      this.#handleChange();
    });
    return composition;
  }

  /** @param {{groupId: string, id: string}} address */
  #find({ groupId, id }) {
    return [...this.#items].find((it) => it.groupId === groupId && it.id === id);
  }

  /**
   * Returns the known composition with the same ID, or else adds `composition`.
   * @param {Composition} composition
   */
  #add(composition) {
    const known = this.#find(composition);
    if (known) return known;
    this.#items.add(composition);
    this.#handleChange();
    return composition;
  }

  /** @param {Composition} composition */
  #moveToEnd(composition) {
    this.#items.delete(composition);
    this.#items.add(composition);
  }

  #handleChange = () => {
    this.journal.write();
    this.changeListeners.forEach((listener) => listener());
  };
}
