/** @file The state of the device as a whole, kept current from the feed and by polling. */

import { ApiError } from "../api.js";
import { coalesceRuns, sleep } from "../tasks.js";
import { buildConversations } from "./conversations.js";
import { ReadTracker, isIncoming } from "./read-tracker.js";

/** @import {Api} from "../api.js" */
/** @import * as Model from "../model.js" */
/** @import {Conversation, Group} from "./conversations.js" */

/** Receipts, held events and connectivity have no feed entries. */
const POLL_INTERVAL_MS = 1000;
const MIN_REFRESH_INTERVAL_MS = 100;
/** The newest unread messages of a group that are searched for an urgent one. */
const MAX_PREVIEW_LENGTH = 200;

/** @typedef {{connectivity: Model.Connectivity, status: Model.Status, missing: Model.Missing[]}} Health */

export class Store {
  /** @type {Model.Identity | null} */
  identity = null;
  isRevoked = false;
  /** @type {Health | null} */
  health = null;
  /** @type {Conversation[]} */
  conversations = [];
  /**
   * Why the latest refresh failed.
   * @type {ApiError | null}
   */
  failure = null;
  /** The last feed entry that `feedListeners` have received or need not receive. */
  feedSequence = 0;
  readTracker = new ReadTracker();
  /** @type {Set<() => void>} */
  changeListeners = new Set();
  /** @type {Set<(entries: Model.FeedEntry[]) => void>} */
  feedListeners = new Set();

  /** @type {Map<string, Group>} */
  #groups = new Map();
  #areGroupsStale = true;
  /**
   * The groups whose members or `after_removal` marks may have changed since they were read.
   * @type {Set<string | null>}
   */
  #staleGroupIds = new Set();
  #isFollowingFeed = false;
  #requestRefresh = coalesceRuns(() => this.#refresh(), MIN_REFRESH_INTERVAL_MS);

  /** @param {Api} api */
  constructor(api) {
    this.api = api;
  }

  get ownUserId() {
    return this.identity?.user_id ?? null;
  }

  start() {
    setInterval(() => document.hidden || this.#requestRefresh(), POLL_INTERVAL_MS);
    // Another tab may have moved a read marker.
    document.addEventListener("visibilitychange", () => this.reload());
    this.reload();
  }

  /** Reads the identity and the groups again. Call it after a write. */
  reload() {
    this.#areGroupsStale = true;
    return this.#requestRefresh();
  }

  /** @param {string} groupId */
  findConversation(groupId) {
    return this.conversations.find(({ groups }) => groups.some((it) => it.group_id === groupId));
  }

  /** Lists the members of all groups except the user, by name. */
  listKnownUsers() {
    const members = this.conversations.toReversed().flatMap((it) => it.members);
    const users = new Map(members.map((member) => [member.user_id, member]));
    users.delete(this.ownUserId ?? "");
    return [...users.values()].sort((a, b) => a.name.localeCompare(b.name));
  }

  notifyChange() {
    this.changeListeners.forEach((listener) => listener());
  }

  async #refresh() {
    try {
      const [connectivity, status] = await Promise.all([
        this.api.getConnectivity(),
        this.api.getStatus(),
      ]);
      const roots = status.held > 0 ? await this.api.listMissing() : [];
      // The feed starts before the groups are read, so that no change falls between the two.
      if (!this.#isFollowingFeed) this.#followFeed(status.sequence);
      if (connectivity.is_caught_up && this.health?.connectivity.is_caught_up === false) {
        // A catch-up changes `missed_count` without a feed entry.
        this.#staleGroupIds = new Set(this.#groups.keys());
        this.#areGroupsStale = true;
      }
      if (this.#areGroupsStale) await this.#readGroups();
      // No key will ever come for what a group sealed after the user's removal.
      const missing = roots.filter((root) => this.#groups.get(root.group_id)?.is_member !== false);
      this.health = { connectivity, status, missing };
      this.failure = null;
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      this.failure = error;
      this.#groups.clear();
      this.#areGroupsStale = true;
    }
    this.notifyChange();
  }

  async #readGroups() {
    const staleGroupIds = this.#staleGroupIds;
    this.#staleGroupIds = new Set();
    this.#areGroupsStale = false;
    const identity = await this.api.getIdentity();
    const summaries = identity.user_id ? await this.api.listGroups() : [];
    const devices = identity.user_id ? await this.api.listDevices() : [];
    this.identity = identity;
    this.isRevoked = devices.some((it) => it.device_id === identity.device_id && !it.is_live);
    const groups = await Promise.all(
      summaries.map((it) => this.#readGroup(it, staleGroupIds.has(it.group_id))),
    );
    this.#groups = new Map(groups.map((group) => [group.group_id, group]));
    this.conversations = buildConversations(groups, identity.user_id);
  }

  /**
   * @param {Model.GroupSummary} summary
   * @param {boolean} isStale
   * @returns {Promise<Group>}
   */
  async #readGroup(summary, isStale) {
    const { group_id, last_sequence, unread_count } = summary;
    const cached = isStale ? undefined : this.#groups.get(group_id);
    if (cached?.last_sequence === last_sequence) return { ...cached, ...summary };

    // New messages may be ones that were missed.
    const { members, missed_count } =
      cached?.missed_count === 0 ? cached : await this.api.getGroup(group_id);
    const knownCount = cached?.read_sequence === summary.read_sequence ? cached.unread_count : 0;
    // The user's own messages lie between the unread ones.
    const limit = Math.max(1, Math.min(4 * (unread_count - knownCount), MAX_PREVIEW_LENGTH));
    const { messages } = await this.api.listMessages(group_id, "", limit);
    const urgentMessage = messages.find((it) => it.urgent && isIncoming(it, this.ownUserId));
    const lastUrgentMessage = urgentMessage ?? cached?.lastUrgentMessage ?? null;
    const lastMessage = messages.at(0) ?? null;
    return { ...summary, members, missed_count, lastMessage, lastUrgentMessage };
  }

  /** @param {number} after */
  async #followFeed(after) {
    this.#isFollowingFeed = true;
    this.feedSequence = after;
    for (;;) {
      try {
        for await (const entries of this.api.followFeed(this.feedSequence)) {
          this.feedSequence = entries[entries.length - 1].sequence;
          this.#handleEntries(entries);
        }
      } catch {
        // Polling reports that the device is unreachable.
      }
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /** @param {Model.FeedEntry[]} entries */
  #handleEntries(entries) {
    for (const { kind, change, group_id } of entries) {
      const isContent = kind === "message" || kind === "chunk";
      if (!isContent || change === "flagged") this.#staleGroupIds.add(group_id);
    }
    this.feedListeners.forEach((listener) => listener(entries));
    this.reload();
  }
}
