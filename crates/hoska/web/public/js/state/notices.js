/** @file Explains in words why messages are late. */

import { formatCount } from "../format.js";

/** @import {Missing} from "../model.js" */
/** @import {Health, Store} from "./store.js" */

/**
 * @typedef {object} Notice
 * @property {"connection" | "expired" | "missed" | Missing["reason"]} key
 * @property {"good" | "busy" | "warning" | "danger"} tone
 * @property {string} title
 * @property {string} detail
 * @property {number} [progress] From 0 to 1.
 */

/** What the messages wait for, and why. */
const HELD_TEXTS = {
  event: ["for a key or an earlier message", "It has not reached this device yet."],
  key: ["for a key", "This device has no copy of the key. Other members send it when online."],
  link: ["for this device to be linked", "Link it from another of your devices."],
  quota: ["for their author to be readmitted", "A removed member has sent too many messages."],
};

/**
 * @param {Pick<Store, "failure" | "health" | "isRevoked">} store
 * @returns {Notice}
 */
export function describeConnection({ failure, health, isRevoked }) {
  const key = "connection";
  if (failure?.code === "unreachable") {
    const detail = "Start it again and open its new link. Nothing that you sent is lost.";
    return { key, tone: "danger", title: "Hoska is not running", detail };
  }
  if (failure || !health) {
    return { key, tone: "danger", title: "The device has failed", detail: failure?.message ?? "" };
  }
  if (isRevoked) {
    const detail = "It keeps its messages, and cannot read or send new ones.";
    return { key, tone: "danger", title: "This device was revoked", detail };
  }
  const { edge, is_caught_up, backlog_remaining, backlog_downloaded, lan_peer_count } =
    health.connectivity;
  const { pending, unsaved } = health.status;
  if (!edge && lan_peer_count > 0) {
    const detail = `Syncing with ${formatCount(lan_peer_count, "device")} nearby. No relay is in reach.`;
    return { key, tone: "warning", title: "Local network only", detail };
  }
  if (!edge) {
    const detail = "Messages leave when a relay is in reach.";
    return { key, tone: "warning", title: "Offline", detail };
  }
  if (!is_caught_up && backlog_remaining > 0) {
    const total = backlog_downloaded + backlog_remaining;
    const detail = `${backlog_downloaded.toLocaleString()} of ${total.toLocaleString()}, newest first`;
    return {
      key,
      tone: "busy",
      title: "Catching up",
      detail,
      progress: backlog_downloaded / total,
    };
  }
  if (!is_caught_up || pending > 0) {
    return { key, tone: "busy", title: "Catching up", detail: "Checking for new messages" };
  }
  const detail = unsaved > 0 ? `Sending ${formatCount(unsaved, "item")}` : "Up to date";
  return { key, tone: "good", title: "Connected", detail };
}

/**
 * @param {Missing[]} missing
 * @returns {Notice[]} One per reason.
 */
export function describeHeld(missing) {
  return [...new Set(missing.map(({ reason }) => reason))].sort().map((reason) => {
    const roots = missing.filter((root) => root.reason === reason);
    const waitingCount = roots.reduce((sum, root) => sum + root.waiting_count, 0);
    const requestCount = Math.max(...roots.map((root) => root.request_count));
    const [condition, cause] = HELD_TEXTS[reason];
    return {
      key: reason,
      tone: "warning",
      title: `${formatCount(waitingCount, "message is", "messages are")} waiting ${condition}`,
      detail: requestCount > 0 ? `${cause} Requested ${formatCount(requestCount, "time")}.` : cause,
    };
  });
}

/**
 * @param {Health | null} health
 * @returns {Notice[]}
 */
export function describeExpired(health) {
  if (!health?.status.expired) return [];
  const title = `${formatCount(health.status.expired, "message")} expired while waiting`;
  const detail = "They are fetched again if what they need ever arrives.";
  return [{ key: "expired", tone: "warning", title, detail }];
}

/**
 * @param {{missed_count: number}[]} groups
 * @returns {Notice[]}
 */
export function describeMissed(groups) {
  const missedCount = groups.reduce((sum, group) => sum + group.missed_count, 0);
  if (missedCount === 0) return [];
  const title = `Relays deleted ${formatCount(missedCount, "message")} while this device was away`;
  const detail = "Import another member's export to fill the gap.";
  return [{ key: "missed", tone: "warning", title, detail }];
}
