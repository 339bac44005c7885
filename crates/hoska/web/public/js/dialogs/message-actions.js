/** @file What the user can do with a sent message. */

import { createBox, createElement, createText } from "../dom.js";
import { summarizeMessage } from "../format.js";
import { RequestKeys } from "../tasks.js";
import { showToast } from "../views/toast.js";
import { createButton, createCopyButton, createField, createLines } from "../views/widgets.js";
import { ConversationPicker } from "./conversation-picker.js";
import { openConfirmation, openDialog, openFormDialog } from "./dialog.js";

/** @import {Message} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {IconName} from "../views/icons.js" */

/**
 * @param {Store} store
 * @param {Message} message
 */
export function openMessageActions(store, message) {
  const conversation = store.findConversation(message.group_id);
  const group = conversation?.groups.find(({ group_id }) => group_id === message.group_id);
  const canSend = !!conversation?.canSend && !!group?.is_member;
  const isOwn = message.author_user_id === store.ownUserId;
  const role = group?.members.find(({ user_id }) => user_id === store.ownUserId)?.role;
  const canRetract = canSend && (isOwn || (role === "admin" && !group?.direct));
  /** @type {(label: string, icon: IconName, open: (store: Store, message: Message) => void) => Node} */
  const createAction = (label, icon, open) => {
    const onclick = () => {
      dialog.close();
      open(store, message);
    };
    return createButton(label, onclick, { icon });
  };
  const menu = createBox(
    "stack menu",
    canSend && isOwn && message.text !== null && createAction("Edit", "edit", openEditDialog),
    message.text !== null && createAction("Forward", "forward", openForwardDialog),
    message.text && createCopyButton("Copy the text", message.text),
    canRetract && createAction("Retract", "trash", confirmRetraction),
  );
  const dialog = openDialog("Message actions", createMessageLabel(message), menu);
}

/** @param {Message} message */
function createMessageLabel(message) {
  const texts = [message.author_name, summarizeMessage(message)];
  const [author, summary] = texts.map((text) => createText("", text));
  return createBox("quotation", createLines(author, summary));
}

/**
 * @param {Store} store
 * @param {Message} message
 */
function openEditDialog(store, message) {
  const properties = { name: message.event_id, rows: 5, dir: "auto", value: message.text ?? "" };
  const input = createElement("textarea", properties);
  const submit = async () => {
    if (input.value !== message.text) await store.api.editMessage(message, input.value);
    await store.reload();
  };
  const hint = message.urgent
    ? "Everyone who can read this message is alerted again, with the new text."
    : "Everyone who can read this message sees the new text, marked as edited.";
  openFormDialog(
    { title: "Edit the message", submitLabel: "Save", submit },
    createField("Text", input),
    createBox("hint", hint),
  );
  input.focus();
}

/**
 * @param {Store} store
 * @param {Message} message
 */
function confirmRetraction(store, message) {
  const submit = async () => {
    await store.api.retractMessage(message);
    await store.reload();
  };
  const text =
    "Members see that you have retracted it, and no longer its text or file. " +
    "Their devices erase it, but may keep it encrypted if it is old or has a reply. " +
    "Somebody may have read or copied it already.";
  openConfirmation(
    { title: "Retract this message?", text, submitLabel: "Retract", submit },
    createMessageLabel(message),
  );
}

/**
 * @param {Store} store
 * @param {Message} message
 */
function openForwardDialog(store, message) {
  const picker = new ConversationPicker(store, "radio");
  const keys = new RequestKeys();
  const submit = async () => {
    const [groupId] = picker.listSelectedIds();
    if (!groupId) throw new Error("Choose a conversation");
    await store.api.forwardMessage(message, groupId, keys.get({ groupId }));
    showToast("Forwarded.");
    await store.reload();
  };
  openFormDialog(
    { title: "Forward", submitLabel: "Forward", submit },
    createMessageLabel(message),
    picker.element,
  );
  // The file downloads while the user chooses. If it fails, the request reports that.
  if (message.attachment) store.api.readAttachment(message, "all").catch(() => {});
}
