/** @file The messages of a conversation, and the buttons that lead to unread ones. */

import { createBox } from "../dom.js";
import { formatCount } from "../format.js";
import { coalesceRuns } from "../tasks.js";
import { renderRow } from "./message.js";
import { RowBuilder } from "./rows.js";
import { Scroller } from "./scroller.js";
import { createButton, createIconButton } from "./widgets.js";

/** @import {Message} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Thread} from "../state/thread.js" */
/** @import {Downloads} from "./attachment.js" */
/** @import {RowActions} from "./message.js" */
/** @import {Row} from "./rows.js" */

/** Older messages load when fewer rows than this are above the viewport. */
const PREFETCH_ROW_COUNT = 100;
/** A row of which only the padding is on the screen has not been seen. */
const SEEN_INSET_PX = 32;

export class Timeline {
  #thread;
  #builder;
  /** @type {Scroller<Row>} */
  #scroller;
  #isPositioned = false;
  #buttonState = "";
  #unreadButton = createButton("", () => this.#showUnseenAbove(), { icon: "up", className: "" });
  #unreadLabel = this.#unreadButton.appendChild(new Text());
  #unreadBar;
  #newestButton = createIconButton("down", "Newest message", () => this.showNewest());
  #newestBadge = this.#newestButton.appendChild(createBox("badge"));
  #emptyNote = createBox(
    "timeline-empty",
    "No messages yet. Members read only what is sent after they join.",
  );
  #requestOlder = coalesceRuns(async () => {
    if (this.#needsOlder()) await this.#thread.loadOlder();
  }, 0);

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {Downloads} downloads
   * @param {Pick<RowActions, "reply" | "showReceipts" | "discard">} actions
   */
  constructor(store, thread, downloads, actions) {
    this.#thread = thread;
    this.#builder = new RowBuilder(store, thread, downloads);
    /** @type {RowActions} */
    const rowActions = {
      ...actions,
      download: (message) => downloads.start(message),
      reveal: (eventId) => this.#showParent(eventId),
      expand: (messages) => {
        this.#builder.expand(messages);
        this.#scroller.scrollToRow(messages[0].event_id, this.#builder.listKeys());
      },
    };
    this.#scroller = new Scroller(
      (index) => this.#builder.buildRow(index),
      (row) => renderRow(row, rowActions),
      () => this.#handleViewportChange(),
    );
    const { element } = this.#scroller;
    Object.assign(element, { role: "region", ariaLabel: "Messages", onkeydown: moveFocus });

    const dismissButton = createIconButton("close", "Mark as read", () => thread.dismissUnseen());
    this.#unreadBar = createBox("unread-bar", this.#unreadButton, dismissButton);
    this.#newestButton.classList.add("newest-button");
    this.#unreadBar.hidden = this.#newestButton.hidden = this.#emptyNote.hidden = true;
    const overlays = [this.#unreadBar, this.#newestButton, this.#emptyNote];
    this.element = createBox("timeline", element, ...overlays);
  }

  close() {
    this.#scroller.close();
  }

  /** Shows the thread's current messages. */
  update() {
    if (!this.#thread.isLoaded) return;
    const keys = this.#builder.listKeys();
    const firstUnseen = this.#isPositioned
      ? undefined
      : this.#thread.findUnseenRun(this.#thread.messages);
    this.#isPositioned = true;
    this.#emptyNote.hidden = keys.length > 0;
    if (firstUnseen) {
      this.#builder.dividerId = firstUnseen.event_id;
      this.#scroller.scrollToRow(firstUnseen.event_id, keys);
    } else {
      this.#scroller.render(keys);
    }
  }

  /** Renders the same messages again. */
  render() {
    this.#scroller.render();
  }

  showNewest() {
    this.#scroller.scrollToEnd();
  }

  #handleViewportChange() {
    if (!this.#isPositioned || !this.element.isConnected || document.hidden) return;
    const { start, end } = this.#scroller.getVisibleRange(SEEN_INSET_PX);
    this.#thread.isFollowing = this.#scroller.isAtEnd;
    const { aboveCount: loadedAboveCount, belowCount } = this.#builder.markSeen(start, end);
    const { hasOlder } = this.#thread;
    const aboveCount = hasOlder ? this.#thread.countUnseen() - belowCount : loadedAboveCount;
    this.#updateButtons(aboveCount, belowCount, this.#scroller.isAtEnd);
    if (this.#needsOlder()) this.#requestOlder();
  }

  /**
   * Writes to the DOM only on a change, because any write makes the frame paint.
   * @param {number} aboveCount
   * @param {number} belowCount
   * @param {boolean} isAtEnd
   */
  #updateButtons(aboveCount, belowCount, isAtEnd) {
    const state = [aboveCount, belowCount, isAtEnd].join();
    if (state === this.#buttonState) return;
    this.#buttonState = state;
    this.#unreadBar.hidden = aboveCount <= 0;
    this.#unreadLabel.data = `${formatCount(aboveCount, "unread message")} above`;
    this.#newestButton.hidden = isAtEnd;
    this.#newestBadge.hidden = belowCount === 0;
    this.#newestBadge.textContent = belowCount.toLocaleString();
  }

  #needsOlder() {
    const isNearStart = this.#scroller.getVisibleRange().start < PREFETCH_ROW_COUNT;
    return isNearStart && this.#thread.hasOlder && this.element.isConnected;
  }

  async #showUnseenAbove() {
    const { start } = this.#scroller.getVisibleRange(SEEN_INSET_PX);
    const firstVisibleKey = this.#scroller.getKey(start);
    const message = await this.#search((messages) => {
      const index = messages.findLastIndex(({ event_id }) => event_id === firstVisibleKey);
      return this.#thread.findUnseenRun(index < 0 ? messages : messages.slice(0, index));
    });
    if (message) {
      this.#builder.dividerId = message.event_id;
      this.#highlight(message);
    } else {
      this.update();
    }
  }

  /** @param {string} eventId */
  async #showParent(eventId) {
    const parent = await this.#search((all) => all.findLast((it) => it.event_id === eventId));
    if (!parent) return;
    if (parent.after_removal) this.#builder.expand([parent]);
    this.#highlight(parent);
  }

  /** @type {Thread["search"]} */
  async #search(find) {
    this.element.ariaBusy = "true";
    try {
      return await this.#thread.search(find);
    } finally {
      this.element.ariaBusy = null;
    }
  }

  /** @param {Message} message */
  #highlight({ event_id }) {
    const row = this.#scroller.scrollToRow(event_id, this.#builder.listKeys());
    if (row instanceof HTMLElement) row.focus({ preventScroll: true });
    const highlight = { backgroundColor: "var(--highlight)", offset: 0.3 };
    row?.animate([highlight], { duration: 2000 });
  }
}

/**
 * The arrow keys move between rows, so that Tab need not pass through all of them.
 * @param {KeyboardEvent} event
 */
function moveFocus(event) {
  const { key, currentTarget } = event;
  if ((key !== "ArrowUp" && key !== "ArrowDown") || !(currentTarget instanceof Element)) return;
  event.preventDefault();
  const row = document.activeElement?.closest(".row");
  const sibling = key === "ArrowUp" ? row?.previousElementSibling : row?.nextElementSibling;
  const { bottom } = currentTarget.getBoundingClientRect();
  const rows = [...currentTarget.querySelectorAll(".row")];
  const next = row ? sibling : rows.findLast((it) => it.getBoundingClientRect().top < bottom);
  if (next instanceof HTMLElement) next.focus();
}
