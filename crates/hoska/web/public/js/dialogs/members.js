/** @file Lists, adds and removes the members of a conversation. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatUserName } from "../format.js";
import { PendingExclusions } from "../views/pending-exclusions.js";
import {
  createAvatar,
  createButton,
  createCheckboxRow,
  createCopyButton,
  createIconButton,
  createLines,
} from "../views/widgets.js";
import {
  confirmClosure,
  confirmLeave,
  confirmRoleChange,
  openRenameDialog,
  openUnsyncedSealingDialog,
} from "./administration.js";
import { ContactPicker } from "./contact-picker.js";
import {
  createGroupLabel,
  keepUpdated,
  openConfirmation,
  openDialog,
  openFormDialog,
  runLocked,
  openStoredValue,
} from "./dialog.js";
import { openDirectConversation } from "./new-conversation.js";
import { PendingMembers } from "./pending-members.js";

/** @import {Member} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{key: string, member: Member, isSelf: boolean, canManage: boolean, canWrite: boolean}} MemberRow */

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function openMembersDialog(store, groupId) {
  /** @param {MemberRow} row */
  const renderMember = ({ member, isSelf, canManage, canWrite }) => {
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
      canManage &&
        !isSelf &&
        createButton("Remove", () => confirmRemoval(store, groupId, member), {
          className: "link-button is-destructive",
        }),
      canManage &&
        createIconButton("key", `Change the role of ${name}`, () =>
          confirmRoleChange(store, groupId, member),
        ),
      canWrite && createIconButton("send", `Write to ${name}`, write),
    );
  };
  const list = createElement("ul");
  const rows = new KeyedList(list, renderMember);
  const addButton = createButton("Add members", () => openAdditionDialog(store, groupId), {
    icon: "plus",
    className: "button is-primary",
  });
  const adminButtons = [
    addButton,
    createButton("Rename", () => openRenameDialog(store, groupId)),
    createButton("Sending without relays", () => openUnsyncedSealingDialog(store, groupId)),
    createButton("Close the group", () => confirmClosure(store, groupId)),
  ];
  const leaveButton = createButton("Leave the group", () => confirmLeave(store, groupId));
  const actions = createBox("actions is-leading", ...adminButtons, leaveButton);
  const pendingMembers = new PendingMembers(store, groupId, (user) =>
    confirmRemoval(store, groupId, user),
  );
  const pendingRemovals = new PendingExclusions(store);
  const dialog = openDialog(
    "Members",
    createGroupLabel(store, groupId),
    pendingRemovals.element,
    pendingMembers.element,
    actions,
    list,
  );

  keepUpdated(dialog, store, () => {
    const { members = [], isMember, isDirect, canSend } = store.findConversation(groupId) ?? {};
    const isAdmin = members.some(
      ({ user_id, role }) => user_id === store.ownUserId && role === "admin",
    );
    const canManage = !!canSend && !isDirect && isAdmin;
    for (const button of adminButtons) button.hidden = !canManage;
    actions.hidden = !isMember || !!isDirect;
    if (!store.failure) pendingMembers.update();
    pendingRemovals.update(({ group_id }) => group_id === groupId);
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
          canManage,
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
  const dialog = openFormDialog(
    { title: "Add members", submitLabel: "Add", submit },
    createGroupLabel(store, groupId),
    picker.element,
    createCheckboxRow("Make them admins", "Admins add and remove members.", adminCheckbox),
  );
  picker.persistSelection(dialog);
  const { storedValue, storeValue } = openStoredValue(dialog, `admin ${groupId}`);
  adminCheckbox.checked = storedValue === true;
  adminCheckbox.onchange = () => storeValue(adminCheckbox.checked);
}

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {Pick<Member, "user_id" | "name">} member
 */
function confirmRemoval(store, groupId, { user_id, name }) {
  const submit = () => store.api.removeMember(groupId, user_id);
  const text =
    "They keep the messages that they have. They cannot read your new ones, nor those of other members once relays have confirmed the removal.";
  const label = formatUserName(user_id, name, store.findConversation(groupId)?.members ?? []);
  openConfirmation(
    { title: `Remove ${label}?`, text, submitLabel: "Remove", submit },
    createElement(
      "div",
      {},
      createGroupLabel(store, groupId),
      createCopyButton("Copy their ID for the operator", user_id),
    ),
  );
}
