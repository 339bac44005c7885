/**
 * @file Counts a message as read only once it has been on the screen.
 *
 * The device keeps one read marker per group, a feed sequence. A late arrival has a high sequence
 * but an early position, so reaching the end of a conversation does not prove that it was seen.
 * The marker therefore moves only when as many messages were seen as the device counts as unread.
 */

/** @import {GroupSummary, Message} from "../model.js" */

/**
 * Returns whether the device counts `message` as unread when it arrives.
 * @param {Message} message
 * @param {string | null} ownUserId
 */
export function isIncoming(message, ownUserId) {
  return message.author_user_id !== ownUserId && !message.after_removal;
}

export class ReadTracker {
  /**
   * The sequences of seen messages, by group ID, until the marker passes them.
   * @type {Map<string, Set<number>>}
   */
  #seenSequences = new Map();

  /**
   * @param {Message} message
   * @param {GroupSummary} group
   * @param {string | null} ownUserId
   */
  isUnseen(message, group, ownUserId) {
    return (
      message.sequence > group.read_sequence &&
      isIncoming(message, ownUserId) &&
      !this.#seenSequences.get(group.group_id)?.has(message.sequence)
    );
  }

  /** @param {Message} message One for which `isUnseen` holds. */
  markSeen({ group_id, sequence }) {
    const sequences = this.#seenSequences.get(group_id) ?? new Set();
    this.#seenSequences.set(group_id, sequences.add(sequence));
  }

  /** @param {GroupSummary} group */
  countSeen(group) {
    const sequences = this.#seenSequences.get(group.group_id) ?? [];
    return [...sequences].filter((sequence) => sequence > group.read_sequence).length;
  }

  /** @param {GroupSummary[]} groups */
  countUnseen(groups) {
    const counts = groups.map((group) => Math.max(0, group.unread_count - this.countSeen(group)));
    return counts.reduce((sum, count) => sum + count, 0);
  }

  /**
   * Frees the sequences that the marker has passed.
   * @param {GroupSummary} group
   */
  prune({ group_id, read_sequence }) {
    const sequences = this.#seenSequences.get(group_id);
    sequences?.forEach((sequence) => sequence <= read_sequence && sequences.delete(sequence));
  }
}
