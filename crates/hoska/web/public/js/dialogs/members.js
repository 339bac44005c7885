/** @file Lists, adds and removes the members of a conversation. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId } from "../format.js";
import {
  createAvatar,
  createButton,
  createCheckboxRow,
  createField,
  createIconButton,
  createLines,
} from "../views/widgets.js";
import { ContactPicker } from "./contact-picker.js";
import { keepUpdated, openConfirmation, openDialog, openFormDialog, runLocked } from "./dialog.js";
import { openDirectConversation } from "./new-conversation.js";

/** @import {Member} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{key: string, member: Member, isSelf: boolean, canRemove: boolean, canWrite: boolean}} MemberRow */

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function openMembersDialog(store, groupId) {
  /** @param {MemberRow} row */
  const renderMember = ({ member, isSelf, canRemove, canWrite }) => {
    const { user_id, name, role } = member;
    const details = [isSelf && "You", role === "admin" && "Admin", abbreviateId(user_id)];
    const write = async () => {
      await runLocked(dialog, () => openDirectConversation(store, member.contact));
      dialog.close();
    };
    return createElement(
      "li",
      { className: "list-row" },
      createAvatar(user_id, name),
      createLines(createText("", name), details.filter(Boolean).join(" · ")),
      canRemove &&
        createButton("Remove", () => confirmRemoval(store, groupId, member), {
          className: "link-button is-destructive",
        }),
      canWrite && createIconButton("send", `Write to ${name}`, write),
    );
  };
  const list = createElement("ul");
  const rows = new KeyedList(list, renderMember);
  const addButton = createButton("Add members", () => openAdditionDialog(store, groupId), {
    icon: "plus",
    className: "button is-primary",
  });
  const leaveButton = createButton("Leave the group", () => confirmLeave(store, groupId));
  const actions = createBox("actions is-leading", addButton, leaveButton);
  const dialog = openDialog("Members", actions, list);

  keepUpdated(dialog, store, () => {
    const { members = [], isMember, isDirect } = store.findConversation(groupId) ?? {};
    const canManage = !!isMember && !isDirect && isOwnRoleAdmin(store, groupId);
    addButton.hidden = !canManage;
    actions.hidden = !isMember || !!isDirect;
    const sorted = members.toSorted(
      (a, b) => a.role.localeCompare(b.role) || a.name.localeCompare(b.name),
    );
    rows.update(
      sorted.map((member) => {
        const isSelf = member.user_id === store.ownUserId;
        return {
          key: member.user_id,
          member,
          isSelf,
          canRemove: canManage && !isSelf,
          canWrite: !isSelf && !store.isRevoked,
        };
      }),
    );
  });
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
function isOwnRoleAdmin(store, groupId) {
  const members = store.findConversation(groupId)?.members ?? [];
  return members.some(({ user_id, role }) => user_id === store.ownUserId && role === "admin");
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
function openAdditionDialog(store, groupId) {
  const memberIds = new Set(store.findConversation(groupId)?.members.map((it) => it.user_id));
  const candidates = store.listKnownUsers().filter(({ user_id }) => !memberIds.has(user_id));
  const picker = new ContactPicker(store, candidates, groupId);
  const adminCheckbox = createElement("input", { type: "checkbox" });
  const submit = async () => {
    const { contacts } = await picker.collectContacts({ includesMembers: adminCheckbox.checked });
    if (contacts.length === 0)
      throw new Error("Choose at least one person who is not a member yet");
    await store.api.addMembers(groupId, contacts, adminCheckbox.checked ? "admin" : "member");
  };
  openFormDialog(
    { title: "Add members", submitLabel: "Add", submit },
    picker.element,
    createCheckboxRow("Make them admins", "Admins add and remove members.", adminCheckbox),
  );
}

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {Member} member
 */
function confirmRemoval(store, groupId, { user_id, name }) {
  const submit = () => store.api.removeMember(groupId, user_id);
  const text = "They keep the messages that they have, and cannot read new ones.";
  openConfirmation({ title: `Remove ${name}?`, text, submitLabel: "Remove", submit });
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
function confirmLeave(store, groupId) {
  const keyInput = createElement("input", { type: "password", autocomplete: "off" });
  const submit = () =>
    store.api.removeMember(groupId, store.ownUserId ?? "", keyInput.value.trim() || undefined);
  openFormDialog(
    { title: "Leave the group?", submitLabel: "Leave", isDestructive: true, submit },
    createElement("p", {}, "You keep the messages that you have. Only an admin can add you again."),
    isOwnRoleAdmin(store, groupId) &&
      createField("Recovery key, if you created the group", keyInput),
  );
}
