/** @file Explains in words why messages are late, and what state the device is in. */

import { formatCount, formatError } from "../format.js";

/** @import {GroupSummary, ImportReport, Missing} from "../model.js" */
/** @import {Conversation} from "./conversations.js" */
/** @import {Health, Store} from "./store.js" */

/**
 * @typedef {object} Notice
 * @property {"connection" | "expired" | "missed" | "identity" | "admin" | "absence" | "lookup" | "imports" | "transfer" | "storage" | Missing["reason"]} key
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
  upgrade: ["for a newer version of Hoska", "Upgrade Hoska on this device. Nothing is lost."],
};

/**
 * Why this device cannot send to a conversation: a summary and an explanation.
 * @type {Record<Exclude<GroupSummary["membership"], "member"> | "closed" | "abandoned", [string, string]>}
 */
export const MEMBERSHIP_TEXTS = {
  removed: [
    "You are no longer a member",
    "You keep these messages. To read or send new ones, an admin must add you again.",
  ],
  dropped: [
    "Your membership is suspended",
    "When an admin confirms it, you get what you have missed, and your queued messages leave.",
  ],
  closed: ["This group is closed", "You keep these messages. Nobody can send new ones."],
  abandoned: ["The other person has left", "Start a new conversation to write to them."],
  device_revoked: [
    "This device cannot send",
    "It was revoked. Your other devices are not affected.",
  ],
  device_pending: [
    "This device has not joined yet",
    "It joins when another member connects. If none will, start a successor group.",
  ],
};

/**
 * Returns why this device cannot send to `conversation`, or null if it can.
 * @param {Conversation} conversation
 * @returns {keyof typeof MEMBERSHIP_TEXTS | null}
 */
export function findSendRefusal({ membership, isClosed, isAbandoned }) {
  if (isClosed && ["member", "dropped"].includes(membership)) return "closed";
  if (membership !== "member") return membership;
  return isAbandoned ? "abandoned" : null;
}

/**
 * Says where the input is that the device has not confirmed. It is empty if there is none.
 * @param {Store["compositions"]} compositions
 */
export function describeUnconfirmedInput(compositions) {
  const count = compositions.listUnconfirmed().length;
  if (count === 0) return "";
  const remedy = compositions.journal.hasFailed
    ? "Only this tab has the text, so copy it."
    : `Open the new link in this browser. If its port is not ${location.port}, copy the text.`;
  return `The device has not confirmed ${formatCount(count, "message")}. ${remedy}`;
}

/**
 * Explains why a conversation shows no message. It never claims that the group has none.
 * @param {Pick<Store, "health">} store
 * @param {Conversation} conversation
 */
export function describeEmptyConversation({ health }, { groups }) {
  const isHeld = health?.missing.some((it) =>
    groups.some((group) => group.group_id === it.group_id),
  );
  const isComplete =
    !!health?.connectivity.is_caught_up &&
    health.status.pending === 0 &&
    !isHeld &&
    groups.every((group) => group.is_member && group.missed_count === 0);
  return isComplete ? "No messages since you joined" : "No messages on this device";
}

/**
 * @param {Pick<Store, "failure" | "health" | "isRevoked" | "compositions">} store
 * @returns {Notice}
 */
export function describeConnection({ failure, health, isRevoked, compositions }) {
  const key = "connection";
  if (failure?.code === "unreachable") {
    const detail = `Start it again. ${describeUnconfirmedInput(compositions) || "Then open its new link."}`;
    return { key, tone: "danger", title: "Hoska is not running", detail };
  }
  if (failure?.code === "unresponsive") {
    const detail = "This page may lack new messages, urgent ones too.";
    return { key, tone: "danger", title: "Hoska is not responding", detail };
  }
  if (failure || !health) {
    return { key, tone: "danger", title: "The device has failed", detail: failure?.message ?? "" };
  }
  if (isRevoked) {
    const detail =
      "It keeps its messages, and cannot read or send new ones. If that was a mistake, link a new device, or use Reset devices here.";
    return { key, tone: "danger", title: "This device was revoked", detail };
  }
  const { edge, is_caught_up, backlog_remaining, backlog_downloaded, lan_peer_count } =
    health.connectivity;
  const { pending } = health.status;
  const unsaved = health.status.unsaved + health.status.unsaved_imports;
  if (!edge && health.connectivity.is_credential_refused) {
    const detail =
      "Its credential is revoked or invalid. Ask the operator for a new network file, and run hoska set-network.";
    return { key, tone: "danger", title: "Relays refuse this device", detail };
  }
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
  const importRemark = health.status.saved_imports > 0 ? ". The last import was uploaded." : "";
  const detail =
    unsaved > 0 ? `Sending ${formatCount(unsaved, "item")}` : `Up to date${importRemark}`;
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
  if (!health?.expiredCount) return [];
  const title = `${formatCount(health.expiredCount, "message")} expired while waiting`;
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

/**
 * @param {Health | null} health
 * @returns {Notice[]}
 */
export function describeStorage(health) {
  if (!health?.status.is_storage_full) return [];
  const detail = "Urgent messages still arrive. Others may wait until you free space.";
  return [{ key: "storage", tone: "danger", title: "This device is full", detail }];
}

/**
 * Tells whoever carries a file whether its events have reached the relays.
 * @param {Health | null} health
 * @returns {Notice[]}
 */
export function describeImports(health) {
  const { unsaved_imports = 0, saved_imports = 0 } = health?.status ?? {};
  if (unsaved_imports > 0) {
    const count = formatCount(unsaved_imports, "imported event is", "imported events are");
    const detail =
      "This device may have the only copy. They came from a nearby device or a file; keep any such file.";
    return [{ key: "imports", tone: "warning", title: `${count} not yet on two relays`, detail }];
  }
  if (saved_imports === 0) return [];
  const count = formatCount(saved_imports, "imported event was", "imported events were");
  const detail = "Two relays have them.";
  return [{ key: "imports", tone: "good", title: `${count} uploaded`, detail }];
}

/**
 * @param {ImportReport} report
 * @returns {Notice}
 */
export function describeImportReport({ accepted, duplicate, invalid, is_verified, defect }) {
  const key = "transfer";
  const counts = `Imported ${formatCount(accepted, "new event")}. Already known: ${duplicate.toLocaleString()}.`;
  if (defect || invalid > 0) {
    const cause = defect?.message ?? `${formatCount(invalid, "line is", "lines are")} damaged`;
    const isPartial = accepted + duplicate > 0;
    const title = isPartial ? "The import is incomplete" : "The import failed";
    return {
      key,
      tone: "danger",
      title,
      detail: `${formatError(cause)} ${isPartial ? counts : ""}`,
    };
  }
  if (is_verified)
    return { key, tone: "good", title: "The whole file was imported", detail: counts };
  const detail = `${counts} The file has no checksums, so a missing end cannot be detected.`;
  return { key, tone: "warning", title: "The file was imported", detail };
}

/**
 * @param {Store["identity"]} identity
 * @returns {Notice[]}
 */
export function describeIdentity(identity) {
  const detail = identity?.warning && formatError(identity.warning);
  return detail ? [{ key: "identity", tone: "danger", title: "Check your devices", detail }] : [];
}

/**
 * @param {Conversation} conversation
 * @returns {Notice[]}
 */
export function describeMissingAdmin({ members, canSend, isDirect }) {
  if (!canSend || isDirect || members.some(({ role }) => role === "admin")) return [];
  const detail = "Nobody can change its members until its most senior member connects.";
  return [{ key: "admin", tone: "warning", title: "This group has no admin", detail }];
}

/**
 * @param {GroupSummary[]} groups
 * @returns {Notice[]}
 */
export function describeAbsence(groups) {
  if (!groups.some((group) => group.has_absence)) return [];
  const detail = "Your membership was undecided for a while. An admin can restore them.";
  return [{ key: "absence", tone: "warning", title: "You may have missed messages", detail }];
}

/**
 * @param {GroupSummary} group
 * @returns {Notice[]}
 */
export function describeLookup({ sealing_blocker: blocker }) {
  if (blocker?.kind !== "incomplete_lookup" || blocker.is_held) return [];
  const detail = "Messages wait until relays confirm that none of their devices is revoked.";
  return [{ key: "lookup", tone: "busy", title: "Checking a new member", detail }];
}
