/** @file The state of the device as a whole, kept current from the feed and by polling. */

import { ApiError, MAX_MISSING_COUNT, createTimeoutError, hasErrorCode } from "../api.js";
import { coalesceRuns, mapConcurrently, sleep } from "../tasks.js";
import { Compositions } from "./compositions.js";
import { buildConversations } from "./conversations.js";

/** @import {Api} from "../api.js" */
/** @import * as Model from "../model.js" */
/** @import {Conversation, Group} from "./conversations.js" */

/** Receipts, held events, connectivity and other clients' read marks have no feed entries. */
const POLL_INTERVAL_MS = 1000;
const MIN_REFRESH_INTERVAL_MS = 100;
/** After this long without progress, a refresh no longer vouches for what the page shows. */
const STALL_TIMEOUT_MS = 6000;
/** Browsers have six connections per origin, and fail requests when too many wait for one. */
const MAX_CONCURRENT_READS = 3;
/** The other tabs poll the feed, so that streams never take all of the browser's connections. */
const STREAM_LOCK_NAMES = ["feed 1", "feed 2"];
const FORMER_MEMBERSHIPS = ["removed", "device_revoked"];

/** @typedef {{connectivity: Model.Connectivity, status: Model.Status, missing: Model.Missing[], expiredCount: number}} Health */

export class Store {
  /** @type {Model.Identity | null} */
  identity = null;
  /** @type {Health | null} */
  health = null;
  /** @type {Conversation[]} */
  conversations = [];
  /**
   * The number of urgent marks, and the message of the newest.
   * @type {Model.UrgentList}
   */
  urgent = { count: 0, messages: [] };
  /** @type {Model.PendingExclusion[]} */
  pendingExclusions = [];
  /** @type {import("../enrollment-api.js").EnrollmentStatus | null} */
  enrollment = null;
  /** @type {import("../enrollment-api.js").Offboarding[]} */
  offboardings = [];
  /**
   * Why the latest refresh failed.
   * @type {ApiError | null}
   */
  failure = null;
  /** @type {Set<() => void>} */
  changeListeners = new Set();
  /** @type {Set<(entries: Model.FeedEntry[]) => void>} */
  feedListeners = new Set();
  /**
   * What the installable app adds above the conversations.
   * @type {HTMLElement[]}
   */
  extraBars = [];
  /**
   * What it adds to the account dialog.
   * @type {HTMLElement[]}
   */
  extraAccountButtons = [];

  /** @type {Map<string, Group>} */
  #groups = new Map();
  /**
   * The groups whose members or `after_removal` marks may have changed since they were read.
   * @type {Set<string | null>}
   */
  #staleGroupIds = new Set();
  #isFollowingFeed = false;
  /** The device scans for `count`, so it is read only when `key` changes. */
  #expired = { key: "", count: 0 };
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #stallTimer;

  /** Reads the device's state again. Call it after a write. */
  reload = coalesceRuns(() => this.#refresh(), MIN_REFRESH_INTERVAL_MS);

  /** @param {Api} api */
  constructor(api) {
    this.api = api;
    this.compositions = new Compositions(this);
  }

  get ownUserId() {
    return this.identity?.user_id ?? null;
  }

  get isRevoked() {
    return !!this.identity?.is_revoked;
  }

  start() {
    setInterval(() => document.hidden || this.reload(), POLL_INTERVAL_MS);
    document.addEventListener("visibilitychange", () => this.reload());
    this.reload();
  }

  /** @param {string} groupId */
  findConversation(groupId) {
    return this.conversations.find(({ groups }) =>
      groups.some((group) => group.group_id === groupId),
    );
  }

  /**
   * Returns a message of any group of `conversation`, or null if the user cannot read it.
   * @param {Conversation} conversation
   * @param {string} eventId
   */
  async findMessage({ groups }, eventId) {
    for (const { group_id } of groups) {
      try {
        return await this.api.getMessage(group_id, eventId);
      } catch (error) {
        if (!hasErrorCode(error, "not_found")) throw error;
      }
    }
    return null;
  }

  /**
   * Lists the other members of the user's conversations, by name. The members of one that the user
   * has left may have been removed since.
   */
  listKnownUsers() {
    const current = this.conversations.filter(({ isMember }) => isMember);
    const members = current.reverse().flatMap((conversation) => conversation.members);
    const users = new Map(members.map((member) => [member.user_id, member]));
    users.delete(this.ownUserId ?? "");
    return [...users.values()].sort((a, b) => a.name.localeCompare(b.name));
  }

  /**
   * An edit that has arrived since the page read `message` keeps its mark.
   * @param {Pick<Model.Message, "event_id" | "sequence" | "edit">} message
   */
  async dismissUrgentMark({ event_id, sequence, edit }) {
    await this.api.dismissUrgentMarks([event_id], Math.max(sequence, edit?.sequence ?? 0));
    await this.reload();
  }

  #restartStallTimer() {
    clearTimeout(this.#stallTimer);
    this.#stallTimer = setTimeout(() => {
      this.failure = createTimeoutError();
      this.changeListeners.forEach((listener) => listener());
    }, STALL_TIMEOUT_MS);
  }

  async #refresh() {
    this.#restartStallTimer();
    try {
      const [connectivity, status] = await Promise.all([
        this.api.getConnectivity(),
        this.api.getStatus(),
      ]);
      const roots = status.held > status.carried ? await this.api.listMissing() : [];
      // The feed starts before the groups are read, so that no change falls between the two.
      if (!this.#isFollowingFeed) this.#followFeed(status.sequence);
      if (connectivity.is_caught_up && this.health?.connectivity.is_caught_up === false) {
        // A catch-up changes `missed_count` without a feed entry.
        this.#staleGroupIds = new Set(this.#groups.keys());
      }
      await this.#readGroups();
      // No key will ever come for a group that the user is not in.
      const missing = roots.filter(
        ({ is_carried, group_id }) =>
          !is_carried && !FORMER_MEMBERSHIPS.includes(this.#groups.get(group_id)?.membership ?? ""),
      );
      if (roots.length === MAX_MISSING_COUNT) missing.push(...describeUnlisted(status, roots));
      const expiredCount = await this.#countExpired(status);
      this.health = { connectivity, status, missing, expiredCount };
      if (this.identity) await this.compositions.resume(this.identity.device_id);
      this.failure = null;
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      this.failure = error;
      this.#groups.clear();
    } finally {
      clearTimeout(this.#stallTimer);
    }
    this.changeListeners.forEach((listener) => listener());
  }

  /** @param {Model.Status} status */
  async #countExpired({ expired }) {
    if (expired === 0) return 0;
    const key = [expired, ...[...this.#groups.values()].map((it) => it.membership).sort()].join();
    if (key !== this.#expired.key) this.#expired = { key, count: await this.api.countOwnExpired() };
    return this.#expired.count;
  }

  async #readGroups() {
    const staleGroupIds = this.#staleGroupIds;
    this.#staleGroupIds = new Set();
    const identity = await this.api.getIdentity();
    const summaries = identity.user_id ? await this.api.listGroups() : [];
    const hasUrgentMark = summaries.some((summary) => summary.urgent_count > 0);
    const urgent = hasUrgentMark ? await this.api.listUrgent(1) : { count: 0, messages: [] };
    const groups = await mapConcurrently(summaries, MAX_CONCURRENT_READS, (summary) =>
      this.#readGroup(summary, staleGroupIds.has(summary.group_id)),
    );
    // Read after the members, so that a removal never looks complete while it is pending.
    const pendingExclusions = identity.user_id ? await this.api.listPendingExclusions() : [];
    const leavingIds = await this.#listLeavingGroups(buildConversations(groups, identity.user_id));
    const { enrollment } = this.api;
    [this.enrollment, this.offboardings] = await Promise.all([
      enrollment.getStatus(),
      enrollment.listOffboardings(),
    ]);
    this.identity = identity;
    this.urgent = urgent;
    this.pendingExclusions = pendingExclusions;
    this.#groups = new Map(groups.map((group) => [group.group_id, group]));
    this.conversations = buildConversations(groups, identity.user_id, leavingIds);
  }

  /**
   * Lists the groups with a queued leave whose conversation has another group to send to. A queued
   * leave makes no feed entry, so the result is not cached.
   * @param {Conversation[]} conversations
   */
  async #listLeavingGroups(conversations) {
    const candidates = conversations
      .map(({ groups }) => groups.filter((group) => group.is_member))
      .flatMap((groups) => (groups.length > 1 ? groups : []));
    const ids = await mapConcurrently(candidates, MAX_CONCURRENT_READS, async ({ group_id }) => {
      this.#restartStallTimer();
      const { queued_changes } = await this.api.getGroup(group_id);
      return queued_changes.some(({ role, error }) => !role && !error) ? [group_id] : [];
    });
    return new Set(ids.flat());
  }

  /**
   * @param {Model.GroupSummary} summary
   * @param {boolean} isStale
   * @returns {Promise<Group>}
   */
  async #readGroup(summary, isStale) {
    const { group_id, last_sequence } = summary;
    const cached = isStale ? undefined : this.#groups.get(group_id);
    if (cached?.last_sequence === last_sequence) return { ...cached, ...summary };

    this.#restartStallTimer();
    // New messages may be ones that were missed.
    const { members, missed_count, predecessor, provisionally_marked_device_ids } =
      cached?.missed_count === 0 ? cached : await this.api.getGroup(group_id);
    const { messages } = await this.api.listMessages(group_id, { order: "descending", limit: 1 });
    const details = { members, missed_count, predecessor, provisionally_marked_device_ids };
    return { ...summary, ...details, lastMessage: messages.at(0) ?? null };
  }

  /** @param {number} after */
  async #followFeed(after) {
    this.#isFollowingFeed = true;
    let sequence = after;
    const handleBatch = (/** @type {Model.FeedEntry[]} */ entries) => {
      sequence = entries.at(-1)?.sequence ?? sequence;
      if (entries.length > 0) this.#handleEntries(entries);
      return entries.length > 0;
    };
    const streamFeed = async (/** @type {Lock | null} */ lock) => {
      if (lock) for await (const entries of this.api.followFeed(sequence)) handleBatch(entries);
    };
    for (; ; await sleep(POLL_INTERVAL_MS)) {
      try {
        for (const name of STREAM_LOCK_NAMES) {
          await navigator.locks.request(name, { ifAvailable: true }, streamFeed);
        }
        while (handleBatch(await this.api.readFeed(sequence)));
      } catch {
        // Polling reports that the device is unreachable.
      }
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

/**
 * Returns an entry for the held events of the user's groups whose roots are beyond the limit.
 * @param {Model.Status} status
 * @param {Model.Missing[]} roots
 * @returns {Model.Missing[]}
 */
function describeUnlisted({ held, carried }, roots) {
  const listedCount = roots.reduce((sum, it) => sum + (it.is_carried ? 0 : it.waiting_count), 0);
  const waiting_count = held - carried - listedCount;
  if (waiting_count <= 0) return [];
  return [{ ...roots[0], reason: "event", waiting_count, request_count: 0, is_carried: false }];
}
