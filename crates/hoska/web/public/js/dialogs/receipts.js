/** @file Shows who has an urgent message. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { createIcon } from "../views/icons.js";
import { createAvatar, createLines } from "../views/widgets.js";
import { keepUpdated, openDialog } from "./dialog.js";

/** @import {Message} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{key: string, name: string, isDelivered: boolean}} Receipt */

/**
 * @param {Store} store
 * @param {Message} message
 */
export function openReceiptsDialog(store, { group_id, event_id }) {
  const list = createElement("ul");
  const rows = new KeyedList(list, renderReceipt);
  const text = "Delivered means that a device of the member has it, not that they have read it.";
  const dialog = openDialog("Who has this message", createBox("hint", text), list);
  keepUpdated(dialog, store, async () => {
    const { acknowledged_by } = await store.api.getMessage(group_id, event_id);
    const receipts = (store.findConversation(group_id)?.members ?? [])
      .filter(({ user_id }) => user_id !== store.ownUserId)
      .map(({ user_id, name }) => ({
        key: user_id,
        name,
        isDelivered: acknowledged_by.includes(user_id),
      }));
    // Those who lack the message come first, because the sender must reach them another way.
    receipts.sort(
      (a, b) => Number(a.isDelivered) - Number(b.isDelivered) || a.name.localeCompare(b.name),
    );
    rows.update(receipts);
  });
}

/** @param {Receipt} receipt */
function renderReceipt({ key, name, isDelivered }) {
  const state = isDelivered
    ? createBox("state is-delivered", createIcon("checks"), "Delivered")
    : createBox("state is-queued", createIcon("clock"), "Not yet");
  const lines = createLines(createText("", name), null);
  return createElement("li", { className: "list-row" }, createAvatar(key, name), lines, state);
}
