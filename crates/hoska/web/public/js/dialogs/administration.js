/** @file Renames, closes and leaves a group, and changes its setting and roles. */

import { createElement } from "../dom.js";
import { abbreviateId, formatUserName } from "../format.js";
import { createCheckboxRow, createField } from "../views/widgets.js";
import { createGroupLabel, openConfirmation, openFormDialog } from "./dialog.js";

/** @import {Member} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const CLOSE_OPTION = "close";

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function openRenameDialog(store, groupId) {
  const value = store.findConversation(groupId)?.groups[0].name ?? "";
  const input = createElement("input", { value, required: true, autofocus: true });
  const submit = () => store.api.renameGroup(groupId, input.value.trim());
  openFormDialog(
    { title: "Rename the group", submitLabel: "Save", submit },
    createGroupLabel(store, groupId),
    createField("Group name", input),
  );
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
export async function openUnsyncedSealingDialog(store, groupId) {
  const checked = (await store.api.getGroup(groupId)).unsynced_sealing === "hold";
  const checkbox = createElement("input", { type: "checkbox", checked });
  const submit = async () => {
    if (checkbox.checked === checked) return;
    await store.api.setUnsyncedSealing(groupId, checkbox.checked ? "hold" : "allow");
    await store.reload();
  };
  const text =
    "A device that cannot reach relays may not know of a removal. If it sends anyway, the " +
    "removed person can read the message.";
  const detail = "Nobody in this group can then send over a local network or by file alone.";
  openFormDialog(
    { title: "Sending without relays", submitLabel: "Save", submit },
    createGroupLabel(store, groupId),
    createElement("p", {}, text),
    createCheckboxRow("Wait for relays", detail, checkbox),
  );
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function confirmClosure(store, groupId) {
  const submit = () => store.api.closeGroup(groupId);
  const text = "Members keep their messages, and nobody can send or be added. This is permanent.";
  openConfirmation(
    { title: "Close the group?", text, submitLabel: "Close the group", submit },
    createGroupLabel(store, groupId),
  );
}

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {Member} member
 */
export function confirmRoleChange(store, groupId, { user_id, name, role }) {
  const isAdmin = role === "admin";
  const submit = () => store.api.setRole(groupId, user_id, isAdmin ? "member" : "admin");
  const label = formatUserName(user_id, name, store.findConversation(groupId)?.members ?? []);
  const title = `Make ${label} ${isAdmin ? "a member" : "an admin"}?`;
  openFormDialog(
    { title, submitLabel: isAdmin ? "Make member" : "Make admin", isDestructive: isAdmin, submit },
    createGroupLabel(store, groupId),
    createElement("p", {}, "Admins add and remove members, and can rename or close the group."),
  );
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function confirmLeave(store, groupId) {
  const { members = [], isClosed } = store.findConversation(groupId) ?? {};
  const others = members.filter(({ user_id }) => user_id !== store.ownUserId);
  const isAdmin = members.some((member) => !others.includes(member) && member.role === "admin");
  const isLastAdmin = isAdmin && others.length > 0 && others.every(({ role }) => role !== "admin");
  const successorInput = createElement(
    "select",
    { required: true },
    createElement("option", { value: "" }, "Choose"),
    ...others
      .toSorted((a, b) => a.name.localeCompare(b.name))
      .map(({ user_id, name }) =>
        createElement("option", { value: user_id }, `${name} (${abbreviateId(user_id)})`),
      ),
    createElement("option", { value: CLOSE_OPTION }, "Nobody: close the group permanently"),
  );
  const keyInput = createElement("input", { type: "password", autocomplete: "off" });
  const submit = async () => {
    const close = successorInput.value === CLOSE_OPTION;
    await store.api.removeMember(groupId, store.ownUserId ?? "", {
      successor: (!close && successorInput.value) || undefined,
      close,
      recovery_key: keyInput.value.trim() || undefined,
    });
    await store.reload();
  };
  openFormDialog(
    { title: "Leave the group?", submitLabel: "Leave", isDestructive: true, submit },
    createGroupLabel(store, groupId),
    createElement("p", {}, "You keep the messages that you have. Only an admin can add you again."),
    isLastAdmin &&
      !isClosed &&
      createField("You are the last admin. Who takes over?", successorInput),
    isAdmin &&
      createField("Optional: the creator's recovery key makes its leave irrevocable", keyInput),
  );
}
