/** @file What uses the device's space, and the deletions that free it. */

import { STORAGE_PATHS, hasErrorCode } from "../api.js";
import { createBox, createElement, createText, setChildren } from "../dom.js";
import { formatError, formatSize } from "../format.js";
import { describeStorage } from "../state/notices.js";
import { showToast } from "../views/toast.js";
import { createButton, createLines, createNotice } from "../views/widgets.js";
import { openConfirmation, openDialog } from "./dialog.js";

/** @import {Child} from "../dom.js" */
/** @import {GroupUsage, MessageReference} from "../model.js" */
/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{title: string, text: string, paths: string[]}} Deletion */

const REDOWNLOAD_TEXT =
  "The messages stay. A file can be downloaded again while the relays keep it.";

/** @param {Store} store */
export async function openStorageDialog(store) {
  const content = createBox("stack", createBox("hint", "Measuring…"));
  openDialog("Storage", content);

  /** @type {(title: string, detail: string, ...actions: [string, Deletion | false][]) => Node} */
  const renderRow = (title, detail, ...actions) => {
    const buttons = actions.map(
      ([label, deletion]) =>
        deletion &&
        createButton(label, () => confirmDeletion(store, deletion, update), {
          className: "link-button is-destructive",
        }),
    );
    const lines = createLines(createText("", title), detail);
    return createElement("li", { className: "list-row" }, lines, ...buttons);
  };
  /** @param {GroupUsage} usage */
  const renderGroup = ({ group_id, message_size, file_size }) => {
    const conversation = store.findConversation(group_id);
    if (!conversation) return null;
    const paths = [STORAGE_PATHS.files(group_id)];
    const title = `Delete the files of ${conversation.title}?`;
    const fileDeletion = { title, text: REDOWNLOAD_TEXT, paths };
    return renderRow(
      conversation.title,
      `Messages ${formatSize(message_size)} · Files ${formatSize(file_size)}`,
      ["Delete files", file_size > 0 && fileDeletion],
      [
        "Delete",
        conversation.membership === "removed" && describeConversationDeletion(conversation),
      ],
    );
  };
  const update = async () => {
    const { store_size, carried_size, groups } = await store.api.getStorageUsage();
    const getSize = (/** @type {GroupUsage} */ usage) => usage.message_size + usage.file_size;
    const carriedDeletion = {
      title: "Delete the carried events?",
      text: "They came from imported files, and this device cannot read them.",
      paths: [STORAGE_PATHS.carried()],
    };
    /** @type {Child[]} */
    const rows = [
      carried_size > 0 &&
        renderRow("Carried for other groups", formatSize(carried_size), [
          "Delete",
          carriedDeletion,
        ]),
      ...groups.sort((a, b) => getSize(b) - getSize(a)).map(renderGroup),
    ];
    const text = `Hoska uses ${formatSize(store_size)}. You can delete files, and conversations that you have left.`;
    setChildren(
      content,
      ...describeStorage(store.health).map(createNotice),
      createElement("p", {}, text),
      createElement("ul", {}, ...rows),
    );
  };
  await update();
}

/**
 * @param {Store} store
 * @param {Conversation} conversation One that the user has left.
 */
export function confirmConversationDeletion(store, conversation) {
  confirmDeletion(store, describeConversationDeletion(conversation), () => {});
}

/**
 * @param {Store} store
 * @param {MessageReference} message
 * @param {() => unknown} onDelete
 */
export function confirmFileDeletion(store, message, onDelete) {
  const paths = [STORAGE_PATHS.attachment(message)];
  confirmDeletion(store, { title: "Delete the file?", text: REDOWNLOAD_TEXT, paths }, onDelete);
}

/**
 * @param {Conversation} conversation
 * @returns {Deletion}
 */
function describeConversationDeletion({ title, groups }) {
  return {
    title: `Delete ${title}?`,
    text: "This deletes its messages and files from this device, and is permanent.",
    paths: groups.map(({ group_id }) => STORAGE_PATHS.group(group_id)),
  };
}

/**
 * Asks again if the device may have the only copy.
 * @param {Store} store
 * @param {Deletion} deletion
 * @param {() => unknown} onDelete
 */
function confirmDeletion(store, { title, text, paths }, onDelete, isForced = false) {
  const remainingPaths = [...paths];
  const submit = async () => {
    let freedSize = 0;
    try {
      for (; remainingPaths.length > 0; remainingPaths.shift()) {
        freedSize += await store.api.deleteStoredData(remainingPaths[0], isForced);
      }
    } catch (error) {
      if (isForced || !hasErrorCode(error, "conflict")) throw error;
      const deletion = { title, text: formatError(error), paths: remainingPaths };
      confirmDeletion(store, deletion, onDelete, true);
      return;
    }
    await store.reload();
    await onDelete();
    dialog.close();
    showToast(`Freed ${formatSize(freedSize)}.`);
  };
  const submitLabel = isForced ? "Delete anyway" : "Delete";
  const dialog = openConfirmation({ title, text, submitLabel, submit });
}
