/** @file Pins or mutes a conversation, and saves its log. */

import { createBox, createElement } from "../dom.js";
import { saveFile } from "../files.js";
import { formatError } from "../format.js";
import { showToast } from "../views/toast.js";
import { createButton, createCheckboxRow } from "../views/widgets.js";
import { createGroupLabel, openDialog, runLocked } from "./dialog.js";

/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */

/**
 * @param {Store} store
 * @param {Conversation} conversation
 */
export function openConversationOptions(store, conversation) {
  const { id, title, groups, isPinned, isMuted } = conversation;
  /** @type {(name: "is_pinned" | "is_muted", checked: boolean) => HTMLInputElement} */
  const createSwitch = (name, checked) => {
    const checkbox = createElement("input", { type: "checkbox", checked });
    checkbox.onchange = async () => {
      const change = { [name]: checkbox.checked };
      try {
        await runLocked(dialog, () =>
          Promise.all(groups.map(({ group_id }) => store.api.setPreferences(group_id, change))),
        );
      } catch (error) {
        checkbox.checked = !change[name];
        showToast(formatError(error));
      }
      await store.reload();
    };
    return checkbox;
  };
  /** @type {(label: string, format: "html" | "csv") => HTMLElement} */
  const createLogButton = (label, format) => {
    const saveLogs = async () => {
      for (const { group_id } of groups) {
        const log = await store.api.readLog(group_id, format, -new Date().getTimezoneOffset());
        saveFile(log, `${title}.${format}`);
      }
    };
    return createButton(label, () => runLocked(dialog, saveLogs), { icon: "download" });
  };
  const muteText = "Its unread messages do not count or notify. Urgent ones still do.";
  const logText =
    "The log has the messages on this device and the changes of the members. It is not encrypted.";
  const dialog = openDialog(
    "Conversation options",
    createGroupLabel(store, id),
    createCheckboxRow(
      "Pin",
      "It stays at the top of the list.",
      createSwitch("is_pinned", isPinned),
    ),
    createCheckboxRow("Mute", muteText, createSwitch("is_muted", isMuted)),
    createElement("h3", {}, "Save the log"),
    createBox("hint", logText),
    createBox(
      "actions is-leading",
      createLogButton("As a page", "html"),
      createLogButton("As a spreadsheet", "csv"),
    ),
  );
}
