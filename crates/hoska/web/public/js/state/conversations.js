/** @file Derives the conversations that the user sees from the device's groups. */

import { isNewer } from "./history.js";

/** @import {GroupSummary, Member, Message} from "../model.js" */

/**
 * @typedef {object} GroupExtras
 * @property {Member[]} members
 * @property {number} missed_count Messages that relays deleted before this device had them.
 * @property {string[]} provisionally_marked_device_ids Their `after_removal` marks can change.
 * @property {string | null} [predecessor] The group that this one replaces.
 * @property {Message | null} lastMessage
 */

/** @typedef {GroupSummary & GroupExtras} Group */

/**
 * One group, or all direct groups of one pair of users. A pair has several if both started one
 * before either invitation arrived.
 * @typedef {object} Conversation
 * @property {string} id The ID of the group that new messages go to.
 * @property {string} title
 * @property {Member | null} peer The other user of a direct conversation.
 * @property {boolean} isDirect
 * @property {boolean} isMember Whether this device takes part.
 * @property {boolean} isClosed
 * @property {boolean} isAbandoned Whether the other user has left a direct conversation.
 * @property {boolean} canSend
 * @property {boolean} isPinned
 * @property {boolean} isMuted
 * @property {GroupSummary["membership"]} membership
 * @property {number} unreadCount
 * @property {number} urgentCount
 * @property {Member[]} members
 * @property {Group[]} groups
 * @property {Message | null} lastMessage
 * @property {number} lastSequence
 */

/**
 * @param {Group[]} groups
 * @param {string | null} ownUserId
 * @param {Set<string>} leavingIds The groups with a queued leave, which refuse new messages.
 * @returns {Conversation[]} The pinned first, and then the most recently active.
 */
export function buildConversations(groups, ownUserId, leavingIds = new Set()) {
  /** @param {Group} group */
  const findPeer = ({ direct, members }) =>
    (direct && members.find((member) => member.user_id !== ownUserId)) || null;

  /** @type {Map<string, Group[]>} */
  const merged = new Map();
  for (const group of groups.toSorted((a, b) => compareSendPriority(a, b, leavingIds))) {
    const peer = findPeer(group);
    const key = peer ? `user ${peer.user_id}` : `group ${group.group_id}`;
    merged.set(key, [...(merged.get(key) ?? []), group]);
  }
  const conversations = [...merged.values()].map((pairGroups) => {
    const groups = prioritizeSuccessors(pairGroups, leavingIds);
    const [primary] = groups;
    const peer = findPeer(primary);
    const isAbandoned = primary.direct && !peer && primary.dropped_count === 0;
    const lastMessages = groups.map((group) => group.lastMessage);
    return {
      id: primary.group_id,
      title: peer?.name || primary.name || "Unnamed conversation",
      peer,
      isDirect: primary.direct,
      isMember: primary.is_member,
      isClosed: primary.is_closed,
      isAbandoned,
      canSend: primary.is_member && !primary.is_closed && !isAbandoned,
      isPinned: groups.some((group) => group.is_pinned),
      isMuted: groups.some((group) => group.is_muted),
      membership: primary.membership,
      unreadCount: groups.reduce((sum, group) => sum + group.unread_count, 0),
      urgentCount: groups.reduce((sum, group) => sum + group.urgent_count, 0),
      members: primary.members,
      groups,
      lastMessage: lastMessages.reduce((a, b) => (isNewer(b, a) ? b : a)),
      lastSequence: Math.max(...groups.map((group) => group.last_sequence)),
    };
  });
  return conversations.sort(
    (a, b) => Number(b.isPinned) - Number(a.isPinned) || b.lastSequence - a.lastSequence,
  );
}

/**
 * Both users of a pair choose the same group, so that the others fall silent.
 * @param {Group} first
 * @param {Group} second
 * @param {Set<string>} leavingIds
 */
function compareSendPriority(first, second, leavingIds) {
  const byMembership = Number(second.is_member) - Number(first.is_member);
  const byLeave = Number(leavingIds.has(first.group_id)) - Number(leavingIds.has(second.group_id));
  return byMembership || byLeave || (first.group_id < second.group_id ? -1 : 1);
}

/**
 * Moves the successors that accept messages to the front, unless another one replaces them.
 * @param {Group[]} groups
 * @param {Set<string>} leavingIds
 */
function prioritizeSuccessors(groups, leavingIds) {
  const openGroups = groups.filter((group) => group.is_member && !leavingIds.has(group.group_id));
  const replacedIds = new Set(openGroups.map((group) => group.predecessor));
  const successors = openGroups.filter((it) => it.predecessor && !replacedIds.has(it.group_id));
  return [...new Set([...successors, ...groups])];
}
