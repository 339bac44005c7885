/** @file The bar above every screen that leads to urgent messages until they are dismissed. */

import {
  URGENT_REQUEST_EVENT,
  closeUnprotectedDialogs,
  keepUpdated,
  openDialog,
} from "../dialogs/dialog.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatAuthor, formatCount, formatTimeOrDay, summarizeMessage } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createLines } from "./widgets.js";

/** @import {Message, MessageReference} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const MAX_LISTED_COUNT = 100;

/** @typedef {ReturnType<typeof describeMark>} Mark */

export class UrgentBar {
  element = createElement("div", { className: "urgent-bar", role: "alert", hidden: true });
  #store;
  #showMessage;
  #content = new KeyedList(this.element, (/** @type {Mark & {count: number}} */ mark) =>
    this.#renderContent(mark),
  );

  /**
   * @param {Store} store
   * @param {(message: MessageReference) => void} showMessage
   */
  constructor(store, showMessage) {
    this.#store = store;
    this.#showMessage = showMessage;
    addEventListener(URGENT_REQUEST_EVENT, () => {
      closeUnprotectedDialogs();
      this.#openList();
    });
  }

  update() {
    const { count, messages } = this.#store.urgent;
    this.#content.update(messages.map((item) => ({ ...describeMark(this.#store, item), count })));
    this.element.hidden = count === 0;
  }

  /**
   * The bar has no Dismiss button, because a newer message can take its place during a tap.
   * @param {Mark & {count: number}} mark
   */
  #renderContent(mark) {
    return createBox(
      "list-row",
      createMarkButton(mark, () => this.#showMessage(mark.message)),
      mark.count > 1 && createButton(`All ${mark.count.toLocaleString()}`, () => this.#openList()),
    );
  }

  #openList() {
    const store = this.#store;
    const renderMark = (/** @type {Mark} */ mark) => {
      const showMessage = () => {
        dialog.close();
        this.#showMessage(mark.message);
      };
      return createElement(
        "li",
        { className: "list-row" },
        createMarkButton(mark, showMessage),
        createButton("Dismiss", () => store.dismissUrgentMark(mark.message)),
      );
    };
    const list = createElement("ul", { className: "stack urgent-list" });
    const rows = new KeyedList(list, renderMark);
    const remainder = createBox("hint");
    const dialog = openDialog("Urgent messages", list, remainder);
    keepUpdated(dialog, store, async () => {
      const { count, messages } = await store.api.listUrgent(MAX_LISTED_COUNT);
      if (count === 0) dialog.close();
      rows.update(messages.map((message) => describeMark(store, message)));
      const olderCount = count - messages.length;
      remainder.textContent = olderCount > 0 ? `And ${formatCount(olderCount, "older one")}` : "";
    });
  }
}

/**
 * @param {Store} store
 * @param {Message} message
 */
function describeMark(store, message) {
  const { group_id, event_id, sequence, edit } = message;
  const conversation = store.findConversation(group_id);
  return {
    key: event_id,
    message: { group_id, event_id, sequence, edit },
    isEdited: !!edit,
    summary: summarizeMessage(message),
    author: formatAuthor(message, conversation?.members ?? []),
    title: conversation && !conversation.isDirect ? conversation.title : "",
    time: formatTimeOrDay((edit ?? message).sent_at_ms),
  };
}

/**
 * @param {Mark} mark
 * @param {() => void} showMessage
 */
function createMarkButton({ summary, author, title, time, isEdited }, showMessage) {
  const names = [author, title].filter(Boolean).flatMap((name) => [" · ", createText("", name)]);
  const origin = createElement(
    "span",
    {},
    `${isEdited ? "Corrected" : "Urgent"} · ${time}`,
    ...names,
  );
  const button = createButton("", showMessage, { className: "urgent-link" });
  button.append(createIcon("alert"), createLines(createText("", summary), origin));
  return button;
}
