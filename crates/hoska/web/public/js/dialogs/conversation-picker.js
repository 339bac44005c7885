/** @file Chooses among the conversations to which the user can send. */

import { createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatCount } from "../format.js";
import { NameFilter } from "../views/name-filter.js";
import { createAvatar, createButton, createLines } from "../views/widgets.js";
import { dispatchInput } from "./dialog.js";

/** @import {Store} from "../state/store.js" */

export class ConversationPicker {
  #rows;
  #count = createElement("div", { className: "hint", role: "status" });

  /**
   * @param {Store} store
   * @param {"radio" | "checkbox"} type
   */
  constructor(store, type) {
    const conversations = store.conversations.filter(({ canSend }) => canSend);
    this.#rows = conversations.map(({ id, title, peer, isDirect, members }) => {
      const input = createElement("input", { type, name: "conversation" });
      const detail = peer
        ? `Direct · ${abbreviateId(peer.user_id)}`
        : formatCount(members.length, "member");
      const avatar = createAvatar(peer?.user_id ?? id, title, !isDirect);
      const lines = createLines(createText("", title), detail);
      const element = createElement("label", { className: "list-row" }, avatar, lines, input);
      return { id, title, isDirect, input, element };
    });
    const filter = new NameFilter(store.api, () =>
      this.#rows.forEach(({ element, title }) => (element.hidden = !filter.isMatch(title))),
    );
    filter.setNames(this.#rows.map(({ title }) => title));
    filter.element.ariaLabel = "Search the conversations";
    const selectGroups = () => {
      const listed = this.#rows.filter(({ element, isDirect }) => !element.hidden && !isDirect);
      listed.forEach(({ input }) => (input.checked = true));
      dispatchInput(this.element);
    };
    const selectButton = createButton("Select the listed groups", selectGroups);
    this.element = createBox(
      "stack",
      filter.element,
      createBox("choices", ...this.#rows.map(({ element }) => element)),
      type === "checkbox" && createBox("input-row", selectButton, this.#count),
    );
    // The filter can hide a selected row.
    this.element.oninput = () => {
      this.#count.textContent = `${this.listSelectedIds().length.toLocaleString()} selected`;
    };
  }

  listSelectedIds() {
    return this.#rows.filter(({ input }) => input.checked).map(({ id }) => id);
  }
}
