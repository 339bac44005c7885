/** @file Explains why a group's messages stay queued, and offers what ends that. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatError } from "../format.js";
import { coalesceRuns } from "../tasks.js";
import { createAvatar, createButton, createLines } from "../views/widgets.js";
import { openUnsyncedSealingDialog } from "./administration.js";
import { createGroupLabel, keepUpdated, openConfirmation, openDialog } from "./dialog.js";
import { createSuccessorButton } from "./successor.js";

/** @import {GroupDetails, SealingBlocker} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{key: string, name: string}} UserRow */
/** @typedef {{key: string, groupId: string, blocker: SealingBlocker | null, users: UserRow[], isAdmin: boolean, isReleased: boolean, unopenedKeys: string[]}} Report */

/** @type {Partial<Record<SealingBlocker["kind"], string>>} */
const USER_HEADINGS = {
  incomplete_lookup: "Being checked",
  unopened_key: "Made the change that this device cannot open",
  reverted_exclusion: "Removed, and back",
  undecided_exclusion: "Awaiting confirmation",
};

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function openBlockerDialog(store, groupId) {
  const body = createBox("");
  const reports = new KeyedList(body, (/** @type {Report} */ report) =>
    renderReport(store, report),
  );
  const dialog = openDialog("Why messages wait", createGroupLabel(store, groupId), body);
  const update = coalesceRuns(async () => {
    reports.update([buildReport(store, await store.api.getGroup(groupId))]);
  }, 0);
  keepUpdated(dialog, store, () => store.failure || update());
}

/**
 * @param {Store} store
 * @param {GroupDetails} group
 * @returns {Report}
 */
function buildReport(store, group) {
  const { sealing_blocker: blocker, members } = group;
  const known = [...members, ...group.dropped_users, ...group.queued_changes];
  const users = (blocker?.user_ids ?? []).map((userId) => ({
    key: userId,
    name: known.find(({ user_id }) => user_id === userId)?.name ?? "Not a member",
  }));
  const isAdmin = members.some((it) => it.user_id === store.ownUserId && it.role === "admin");
  return {
    key: "report",
    groupId: group.group_id,
    blocker,
    users,
    isAdmin,
    isReleased: group.unsynced_sealing === "allow",
    unopenedKeys: group.unopened_keys,
  };
}

/**
 * @param {Store} store
 * @param {Report} report
 */
function renderReport(store, report) {
  const { blocker, users } = report;
  if (!blocker) return createElement("p", {}, "Nothing holds your messages back now.");
  const deviceIds = blocker.device_ids.map(abbreviateId).join(", ");
  const rows = users.map(({ key, name }) =>
    createBox(
      "list-row",
      createAvatar(key, name),
      createLines(createText("", name), abbreviateId(key)),
    ),
  );
  return createBox(
    "stack",
    createElement("p", {}, `${formatError(blocker.message)} Your messages stay queued.`),
    rows.length > 0 && createElement("h3", {}, USER_HEADINGS[blocker.kind] ?? "Reported by"),
    ...rows,
    deviceIds && createBox("hint", `Devices: ${deviceIds}`),
    createBox("actions is-leading", ...listExits(store, report, blocker)),
  );
}

/**
 * @param {Store} store
 * @param {Report} report
 * @param {SealingBlocker} blocker
 */
function listExits(store, report, { kind, user_ids, is_held }) {
  const { groupId, isAdmin, isReleased, unopenedKeys } = report;
  /** @type {(label: string, text: string, request: () => Promise<void>) => HTMLElement} */
  const createExit = (label, text, request) => {
    const submit = () => request().then(store.reload);
    const options = { title: `${label}?`, text, submitLabel: label, submit };
    return createButton(label, () => openConfirmation(options, createGroupLabel(store, groupId)));
  };
  const isReverted = kind === "reverted_exclusion";
  return [
    kind === "incomplete_lookup" &&
      createExit(
        "Continue without the check",
        "A lost or stolen device of these people may read new messages.",
        () => store.api.overrideLookups(groupId, user_ids),
      ),
    isReverted &&
      isAdmin &&
      !user_ids.includes(store.ownUserId ?? "") &&
      createExit(
        "Readmit the creator",
        "The creator stays an admin, and reads the queued messages of all members.",
        () => store.api.readmitUsers(groupId, user_ids),
      ),
    unopenedKeys.length > 0 &&
      isAdmin &&
      createExit(
        "Dismiss the keys",
        "These keys may hide a removal. If you dismiss them, a removed person may read new " +
          "messages. Wait for an earlier member to connect if you can.",
        () => store.api.dismissKeys(groupId, unopenedKeys),
      ),
    is_held &&
      isReleased &&
      createExit(
        "Accept the switch",
        "This device then sends without relays. Anyone whose removal it has not received can " +
          "read your messages, also the admin who made the switch.",
        () => store.api.setUnsyncedSealing(groupId, "allow"),
      ),
    is_held &&
      !isReleased &&
      isAdmin &&
      createButton("Change the setting", () => openUnsyncedSealingDialog(store, groupId)),
    (isReverted || kind === "unopened_key" || kind === "pending") &&
      createSuccessorButton(store, groupId),
  ];
}
