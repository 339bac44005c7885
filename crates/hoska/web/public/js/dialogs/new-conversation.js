/** @file Creates a group or a direct conversation. */

import { createElement } from "../dom.js";
import { createField } from "../views/widgets.js";
import { ContactPicker } from "./contact-picker.js";
import { openFormDialog } from "./dialog.js";

/** @import {NewGroup} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** Shown only after the other user has left. */
const DIRECT_NAME = "Direct conversation";

/** @param {Store} store */
export function openNewConversationDialog(store) {
  const placeholder = "Leave empty to write to one person";
  const nameInput = createElement("input", { name: "name", placeholder, autofocus: true });
  const picker = new ContactPicker(store, store.listKnownUsers());
  const submit = async () => {
    const name = nameInput.value.trim();
    const { contacts, added } = await picker.collectContacts();
    if (name) return createAndOpen(store, { name, contacts, direct: false });
    if (added.length !== 1) throw new Error("Name the group, or choose exactly one person");
    return createAndOpen(store, { name: DIRECT_NAME, contacts, direct: true });
  };
  const options = { title: "New conversation", submitLabel: "Create", submit };
  const dialog = openFormDialog(options, createField("Group name", nameInput), picker.element);
  picker.persistSelection(dialog);
}

/**
 * Opens the conversation with the user of `contact`. The device creates it only if there is none.
 * @param {Store} store
 * @param {string} contact
 */
export function openDirectConversation(store, contact) {
  return createAndOpen(store, { name: DIRECT_NAME, contacts: [contact], direct: true });
}

/**
 * @param {Store} store
 * @param {NewGroup} group
 */
export async function createAndOpen(store, group) {
  const groupId = await store.api.createGroup(group);
  await store.reload();
  location.hash = groupId;
}
