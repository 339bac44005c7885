/** @file Shows who has an urgent message. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId } from "../format.js";
import { createIcon } from "../views/icons.js";
import { createAvatar, createLines } from "../views/widgets.js";
import { keepUpdated, openDialog } from "./dialog.js";

/** @import {Message, Receipt} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const DELIVERY_TEXT =
  "Delivered means that a device of the member has it, not that they have read it. " +
  "Members who joined later cannot read it, and are not listed.";

/**
 * @param {Store} store
 * @param {Message} message
 */
export function openReceiptsDialog(store, message) {
  const receipts = new ReceiptList();
  const dialog = openDialog("Who has this message", receipts.element);
  keepUpdated(dialog, store, async () => receipts.update(await store.api.listReceipts(message)));
}

export class ReceiptList {
  #list = createElement("ul");
  #rows = new KeyedList(this.#list, renderReceipt);
  element = createBox("stack", createBox("hint", DELIVERY_TEXT), this.#list);

  /** @param {Receipt[]} receipts */
  update(receipts) {
    // Those who lack the message come first, because the sender must reach them another way.
    const sorted = receipts.toSorted(
      (a, b) =>
        Number(a.is_acknowledged) - Number(b.is_acknowledged) || a.name.localeCompare(b.name),
    );
    this.#rows.update(sorted.map((receipt) => ({ ...receipt, key: receipt.user_id })));
  }
}

/** @param {Receipt & {key: string}} receipt */
function renderReceipt({ key, name, is_acknowledged, is_member }) {
  const state = is_acknowledged
    ? createBox("state is-delivered", createIcon("checks"), "Delivered")
    : createBox("state is-queued", createIcon("clock"), "Not yet");
  const detail = `${abbreviateId(key)}${is_member ? "" : " · No longer a member"}`;
  const lines = createLines(createText("", name), detail);
  return createElement("li", { className: "list-row" }, createAvatar(key, name), lines, state);
}
