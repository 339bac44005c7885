/** @file Sends one urgent message to several conversations, and shows who has it. */

import { KeyedList, createBox, createElement, createParagraph, createText } from "../dom.js";
import { formatCount, formatDate, formatError } from "../format.js";
import { RequestKeys } from "../tasks.js";
import { createButton, createField, createLines } from "../views/widgets.js";
import { ConversationPicker } from "./conversation-picker.js";
import { keepUpdated, openDialog, openFormDialog } from "./dialog.js";
import { ReceiptList } from "./receipts.js";

/** @import {AnnouncementSummary} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const MAX_LISTED_COUNT = 20;
const STATE_TEXTS = { queued: "Queued", sealed: "Sending", failed: "Failed", saved: "Saved" };

/** @param {Store} store */
export function openAnnouncementsDialog(store) {
  const list = createElement("ul");
  const rows = new KeyedList(list, (/** @type {AnnouncementSummary & {key: string}} */ row) => {
    const button = createButton("", () => openReceipts(store, row.key), { className: "list-row" });
    const detail = `${formatDate(row.sent_at_ms)} · ${formatCount(row.group_count, "conversation")}`;
    button.append(createLines(createText("", row.text?.slice(0, 200) ?? "Retracted"), detail));
    return createElement("li", { className: "stack" }, button);
  });
  const text = "An announcement is one urgent message to several conversations.";
  const newButton = createButton("New announcement", () => openAnnouncementForm(store), {
    icon: "plus",
    className: "button is-primary",
  });
  const dialog = openDialog("Announcements", createBox("hint", text), newButton, list);
  keepUpdated(dialog, store, async () => {
    const announcements = await store.api.listAnnouncements(MAX_LISTED_COUNT);
    rows.update(announcements.map((item) => ({ ...item, key: item.announcement_id })));
  });
}

/** @param {Store} store */
function openAnnouncementForm(store) {
  const input = createElement("textarea", { name: "text", rows: 3, dir: "auto", required: true });
  const picker = new ConversationPicker(store, "checkbox");
  const keys = new RequestKeys();
  const submit = async () => {
    const request = { text: input.value, group_ids: picker.listSelectedIds() };
    if (request.group_ids.length === 0) throw new Error("Choose at least one conversation");
    const id = await store.api.sendAnnouncement({ ...request, idempotency_key: keys.get(request) });
    dialog.addEventListener("close", () => openReceipts(store, id));
  };
  const dialog = openFormDialog(
    { title: "New announcement", submitLabel: "Send as urgent", submit },
    createField("Text", input),
    picker.element,
  );
}

/**
 * @param {Store} store
 * @param {string} announcementId
 */
function openReceipts(store, announcementId) {
  const [quotation, total] = [createBox("quotation"), createElement("h3", { role: "status" })];
  const texts = new KeyedList(quotation, (/** @type {{key: string}} */ it) =>
    createParagraph(it.key),
  );
  const unsavedList = createElement("ul", { className: "stack" });
  const unsaved = new KeyedList(
    unsavedList,
    (/** @type {{key: string, title: string, state: string}} */ { title, state }) =>
      createElement("li", { className: "card" }, createLines(createText("", title), state)),
  );
  const receipts = new ReceiptList();
  const children = [quotation, unsavedList, total, receipts.element];
  const dialog = openDialog("Who has this announcement", ...children);
  keepUpdated(dialog, store, async () => {
    const { text, operations, recipients } = await store.api.getAnnouncement(announcementId);
    const count = recipients.filter(({ is_acknowledged }) => is_acknowledged).length;
    total.textContent = `Delivered to ${count.toLocaleString()} of ${recipients.length.toLocaleString()}`;
    texts.update([{ key: text ?? "Retracted" }]);
    unsaved.update(
      operations
        .filter(({ state }) => state !== "saved")
        .map(({ operation_id, group_id, state, error }) => ({
          key: operation_id,
          title: store.findConversation(group_id)?.title ?? "",
          state: error ? `${STATE_TEXTS[state]}. ${formatError(error)}` : STATE_TEXTS[state],
        })),
    );
    receipts.update(recipients);
  });
}
