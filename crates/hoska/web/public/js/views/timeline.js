/** @file The messages of a conversation, and the buttons that lead to unread ones. */

import { createBox } from "../dom.js";
import { formatCount } from "../format.js";
import { WINDOW_RADIUS } from "../state/history.js";
import { describeEmptyConversation } from "../state/notices.js";
import { renderRow } from "./message.js";
import { RowBuilder } from "./rows.js";
import { saveScrollPosition } from "./scroll-position.js";
import { Scroller } from "./scroller.js";
import { createButton, createIconButton } from "./widgets.js";

/** @import {Store} from "../state/store.js" */
/** @import {Destination, Thread} from "../state/thread.js" */
/** @import {Downloads} from "./attachment.js" */
/** @import {RowActions} from "./message.js" */
/** @import {Row} from "./rows.js" */

/** The window moves when fewer rows than this are loaded on one side of the viewport. */
const PREFETCH_ROW_COUNT = WINDOW_RADIUS / 2;
/** A row of which only the padding is on the screen has not been seen. */
const SEEN_INSET_PX = 32;
const MAX_NOTE_CHANGE_COUNT = 4;

export class Timeline {
  #store;
  #thread;
  #builder;
  /** @type {Scroller<Row>} */
  #scroller;
  #isPositioned = false;
  #buttonState = "";
  #unreadButton = createButton("", () => this.#thread.jumpTo("first-unread"), {
    icon: "up",
    className: "",
  });
  #unreadLabel = this.#unreadButton.appendChild(new Text());
  #unreadBar;
  #newestButton = createIconButton("down", "Newest message", () =>
    this.#thread.jumpTo({ message: null }),
  );
  #newestBadge = this.#newestButton.appendChild(createBox("badge"));
  #emptyNote = createBox("timeline-empty");

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {Downloads} downloads
   * @param {Omit<RowActions, "reveal" | "expand">} actions
   */
  constructor(store, thread, downloads, actions) {
    this.#store = store;
    this.#thread = thread;
    this.#builder = new RowBuilder(store, thread, downloads);
    /** @type {RowActions} */
    const rowActions = {
      ...actions,
      reveal: (eventId) => {
        const message = thread.getParent(eventId);
        if (message) thread.jumpTo({ message, isHighlighted: true });
      },
      expand: (messages) => {
        this.#builder.expand(messages);
        this.#scroller.scrollToRow(messages[0].event_id, this.#builder.listRows());
      },
    };
    this.#scroller = new Scroller(
      (index) => this.#builder.buildRow(index),
      (row) => renderRow(row, rowActions),
      () => this.#handleViewportChange(),
    );
    const { element } = this.#scroller;
    Object.assign(element, { role: "region", ariaLabel: "Messages", onkeydown: moveFocus });

    const dismissButton = createIconButton("close", "Mark those above as read", () =>
      thread.dismissUnreadAbove(this.#getVisibleMessageRange().start),
    );
    this.#unreadBar = createBox("unread-bar", this.#unreadButton, dismissButton);
    this.#newestButton.classList.add("newest-button");
    this.#unreadBar.hidden = this.#newestButton.hidden = this.#emptyNote.hidden = true;
    const overlays = [this.#unreadBar, this.#newestButton, this.#emptyNote];
    this.element = createBox("timeline", element, ...overlays);
  }

  get isAtEnd() {
    return this.#scroller.isAtEnd;
  }

  close() {
    this.#scroller.close();
    saveScrollPosition(null);
  }

  /**
   * Shows the thread's current messages.
   * @param {Destination | null} destination Null keeps the viewport where it is.
   */
  update(destination = null) {
    if (!destination && !this.#isPositioned) return;
    this.#isPositioned = true;
    const { message, isFirstUnread, isHighlighted } = destination ?? {};
    if (message && isFirstUnread) this.#builder.dividerId = message.event_id;
    if (message && isHighlighted) this.#builder.expand([message]);
    const rows = this.#builder.listRows();
    const { window, drafts, changes } = this.#thread;
    // The note would cover a long list of changes.
    const isEmpty =
      window.messages.length + drafts.length === 0 && changes.length <= MAX_NOTE_CHANGE_COUNT;
    this.#emptyNote.hidden = !isEmpty;
    if (isEmpty) {
      const summary = describeEmptyConversation(this.#store, this.#thread.conversation);
      this.#emptyNote.textContent = `${summary}. A new member cannot read earlier messages.`;
    }
    if (message) {
      const row = this.#scroller.scrollToRow(this.#builder.findKey(message.event_id), rows);
      if (row instanceof HTMLElement && isHighlighted) highlightRow(row);
    } else if (destination) {
      this.#scroller.scrollToEnd(rows);
    } else {
      this.#scroller.render(rows);
    }
  }

  #getVisibleMessageRange() {
    const { start, end } = this.#scroller.getVisibleRange(SEEN_INSET_PX);
    return { start: this.#builder.getMessageIndex(start), end: this.#builder.getMessageIndex(end) };
  }

  #handleViewportChange() {
    if (!this.#isPositioned || !this.element.isConnected || document.hidden) return;
    const { messages, hasOlder, hasNewer } = this.#thread.window;
    const { start, end } = this.#getVisibleMessageRange();
    // A dialog may cover the messages.
    const seenEnd = document.querySelector("dialog") ? start : end;
    const { aboveCount, belowCount } = this.#thread.markSeen(start, seenEnd);
    this.#updateButtons(aboveCount, belowCount, this.isAtEnd);
    saveScrollPosition(this.isAtEnd ? null : (messages[start] ?? null));

    const rows = this.#scroller.getVisibleRange();
    const middleIndex = this.#builder.getMessageIndex((rows.start + rows.end) >> 1);
    const middle = messages[Math.min(middleIndex, messages.length - 1)];
    this.#thread.anchor = this.isAtEnd ? null : (middle ?? null);
    const isNearStart = hasOlder && rows.start < PREFETCH_ROW_COUNT;
    const isNearEnd = hasNewer && this.#scroller.rowCount - rows.end < PREFETCH_ROW_COUNT;
    if (isNearStart || isNearEnd) this.#thread.recenterWindow();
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
    this.#unreadBar.hidden = aboveCount === 0;
    this.#unreadLabel.data = `${formatCount(aboveCount, "unread message")} above`;
    this.#newestButton.hidden = isAtEnd;
    this.#newestBadge.hidden = belowCount === 0;
    this.#newestBadge.textContent = belowCount.toLocaleString();
  }
}

/** @param {HTMLElement} row */
function highlightRow(row) {
  row.focus({ preventScroll: true });
  row.animate([{ backgroundColor: "var(--highlight)", offset: 0.3 }], { duration: 2000 });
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
