/** @file Creates a group or a direct conversation. */

import { createElement } from "../dom.js";
import { createField } from "../views/widgets.js";
import { ContactPicker } from "./contact-picker.js";
import { openFormDialog } from "./dialog.js";

/** @import {Member} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** Shown only after the other user has left. */
const DIRECT_NAME = "Direct conversation";

/** @param {Store} store */
export function openNewConversationDialog(store) {
  const placeholder = "Leave empty to write to one person";
  const nameInput = createElement("input", { placeholder, autofocus: true });
  const picker = new ContactPicker(store, store.listKnownUsers());
  const submit = async () => {
    const name = nameInput.value.trim();
    const contacts = picker.listContacts();
    if (name) return createAndOpen(store, { name, contacts, direct: false });
    if (contacts.length !== 1) throw new Error("Name the group, or choose exactly one person");
    return openDirectConversation(store, picker.listSelectedUsers()[0] ?? { contact: contacts[0] });
  };
  const options = { title: "New conversation", submitLabel: "Create", submit };
  openFormDialog(options, createField("Group name", nameInput), picker.element);
}

/**
 * @param {Store} store
 * @param {Pick<Member, "contact"> & Partial<Member>} user
 */
export async function openDirectConversation(store, { user_id, contact }) {
  const existing = store.conversations.find(
    (it) => it.isMember && it.peer && it.peer.user_id === user_id,
  );
  if (existing) location.hash = existing.id;
  else await createAndOpen(store, { name: DIRECT_NAME, contacts: [contact], direct: true });
}

/**
 * @param {Store} store
 * @param {{name: string, contacts: string[], direct: boolean}} group
 */
async function createAndOpen(store, group) {
  const groupId = await store.api.createGroup(group);
  await store.reload();
  location.hash = groupId;
}
