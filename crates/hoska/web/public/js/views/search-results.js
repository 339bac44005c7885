/** @file The messages that a search has found, below the conversations that it has found. */

import { KeyedList, createBox, createElement, createExcerpt, createText } from "../dom.js";
import { formatAuthor, formatCount, formatTimeOrDay } from "../format.js";
import { MessageSearch } from "../state/message-search.js";
import { createButton } from "./widgets.js";

/** @import {MessageReference, SearchHit} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {ReturnType<typeof describeHit>[number]} HitRow */

export class SearchResults {
  #store;
  #search;
  #rows;
  #status = createElement("div", { className: "hint", role: "status" });
  #moreButton = createButton("Show more", () => this.#search.loadMore());
  #repeatButton = createButton("Search again", () => this.#search.restart());

  /**
   * @param {Store} store
   * @param {(message: MessageReference) => void} showMessage
   */
  constructor(store, showMessage) {
    this.#store = store;
    this.#search = new MessageSearch(store, () => this.update());
    const list = createElement("ul");
    this.#rows = new KeyedList(list, (/** @type {HitRow} */ row) => renderHit(row, showMessage));
    this.element = createElement(
      "section",
      { className: "search-results", ariaLabel: "Search results", hidden: true },
      createElement("h3", {}, "Messages"),
      list,
      createBox("stack", this.#status, this.#moreButton, this.#repeatButton),
    );
  }

  /** @param {string} text */
  setText(text) {
    this.#search.setText(text);
  }

  update() {
    const { text, hits, isRunning, hasMore, unavailableCount, error } = this.#search;
    this.element.hidden = !text;
    this.#rows.update(hits.flatMap((hit) => describeHit(this.#store, hit)));
    const status = isRunning ? "Searching…" : error || describeOutcome(this.#search);
    if (this.#status.textContent !== status) this.#status.textContent = status;
    this.#moreButton.hidden = isRunning || !!error || !hasMore;
    this.#repeatButton.hidden = isRunning || !(error || unavailableCount > 0);
  }
}

/** @param {MessageSearch} search */
function describeOutcome({ hits, unavailableCount }) {
  if (unavailableCount === 0) return hits.length === 0 ? "No message has these words." : "";
  const count = formatCount(unavailableCount, "message");
  return `This list may be incomplete: ${count} cannot be searched yet.`;
}

/**
 * Returns no row if the user has deleted the conversation since the search.
 * @param {Store} store
 * @param {SearchHit} hit
 */
function describeHit(store, hit) {
  const { group_id, event_id, excerpt, after_removal } = hit;
  const conversation = store.findConversation(group_id);
  if (!conversation) return [];
  const isOwn = hit.author_user_id === store.ownUserId;
  const author = isOwn ? "You" : formatAuthor(hit, conversation.members);
  const [title, time] = [conversation.title, formatTimeOrDay(hit.sent_at_ms)];
  const message = { group_id, event_id };
  return [{ key: event_id, message, title, time, author, excerpt, isLate: after_removal }];
}

/**
 * @param {HitRow} row
 * @param {(message: MessageReference) => void} showMessage
 */
function renderHit({ message, title, time, author, excerpt, isLate }, showMessage) {
  const button = createButton("", () => showMessage(message), { className: "search-hit" });
  button.append(
    createText("conversation-title", title),
    createElement("span", { className: "conversation-time" }, time),
    createBox("hint", createText("", author), isLate && " · May have been sent after removal"),
    createExcerpt(excerpt),
  );
  return createElement("li", {}, button);
}
