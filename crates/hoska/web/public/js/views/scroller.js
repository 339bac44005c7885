/**
 * @file Scrolls through a long list with only the rows near the viewport in the DOM.
 *
 * Rows have any height and can be inserted anywhere, so nothing is estimated: each render measures
 * one visible row before and after, and scrolls by the difference.
 */

import { KeyedList, createElement } from "../dom.js";
import { findPartitionPoint } from "../search.js";

/** The rows that are rendered on each side of the viewport. */
const OVERSCAN_COUNT = 60;
/** Scrolling renders again when fewer rendered rows than this remain on one side. */
const MIN_OVERSCAN_COUNT = 20;
const END_TOLERANCE_PX = 8;
const REVEAL_MARGIN_PX = 56;

/**
 * The keys of the loaded rows, and whether unloaded rows follow them.
 * @typedef {{keys: string[], hasMore: boolean}} RowList
 */

/** @template {{key: string}} Row */
export class Scroller {
  /** Whether the viewport stays at the last row when rows are added. */
  isAtEnd = true;
  #list = createElement("ol", { className: "rows" });
  element = createElement("div", { className: "scroller", tabIndex: 0 }, this.#list);
  /** @type {RowList} */
  #loaded = { keys: [], hasMore: false };
  /** The keys of the rows in the DOM, and the index of the first in `#loaded`. */
  #rendered = { keys: /** @type {string[]} */ ([]), startIndex: 0 };
  #rows;
  #buildRow;
  #onViewportChange;
  #resizeObserver = new ResizeObserver(() => this.#handleResize());
  #lastScrollTop = 0;
  /**
   * The first visible row and its offset in the list, as of the last viewport change.
   * @type {{row: HTMLElement, offsetTop: number} | null}
   */
  #reflowAnchor = null;

  /**
   * @param {(index: number) => Row} buildRow
   * @param {(row: Row) => Element} renderRow
   * @param {() => void} onViewportChange
   */
  constructor(buildRow, renderRow, onViewportChange) {
    this.#buildRow = buildRow;
    this.#rows = new KeyedList(this.#list, renderRow);
    this.#onViewportChange = onViewportChange;
    this.element.addEventListener("scroll", () => this.#handleScroll(), { passive: true });
    this.#resizeObserver.observe(this.element);
    this.#resizeObserver.observe(this.#list);
  }

  get rowCount() {
    return this.#loaded.keys.length;
  }

  close() {
    this.#resizeObserver.disconnect();
  }

  /**
   * Returns the indexes of the first row in the viewport and of the row after the last.
   * @param {number} insetPx Leaves out rows that reach less than this far into the viewport.
   */
  getVisibleRange(insetPx = 0) {
    const { top, bottom } = this.element.getBoundingClientRect();
    /** @param {(box: DOMRect) => boolean} isBefore */
    const findIndex = (isBefore) =>
      this.#rendered.startIndex +
      findPartitionPoint(this.#list.children, (row) => isBefore(row.getBoundingClientRect()));
    return {
      start: findIndex((box) => box.bottom <= top + insetPx),
      end: findIndex((box) => box.top < bottom - insetPx),
    };
  }

  /**
   * Renders without moving what the user is looking at.
   * @param {RowList} loaded
   */
  render(loaded = this.#loaded) {
    const { keys } = loaded;
    // A scroll event arrives a frame after the position has changed.
    this.#updatePosition();
    const { start, end } = this.getVisibleRange();
    const { keys: renderedKeys, startIndex } = this.#rendered;
    const visibleKeys = renderedKeys.slice(start - startIndex, end - startIndex);
    const anchorKey = this.isAtEnd ? undefined : visibleKeys.find((key) => keys.includes(key));
    if (anchorKey === undefined) {
      this.scrollToEnd(loaded);
      return;
    }
    this.#loaded = loaded;
    // The bottom edge, because a row gains or loses its heading when its predecessor changes.
    const measureAnchor = () => this.#findElement(anchorKey)?.getBoundingClientRect().bottom ?? 0;
    const previousBottom = measureAnchor();
    this.#renderAround(keys.indexOf(anchorKey), end - start);
    this.#setScrollTop(this.element.scrollTop + measureAnchor() - previousBottom);
  }

  /** @param {RowList} loaded */
  scrollToEnd(loaded) {
    this.#loaded = loaded;
    this.#renderAround(this.rowCount - OVERSCAN_COUNT, OVERSCAN_COUNT);
    this.isAtEnd = !loaded.hasMore;
    this.#setScrollTop(this.element.scrollHeight);
  }

  /**
   * Scrolls a row to the top, and returns its element.
   * @param {string} key
   * @param {RowList} loaded
   */
  scrollToRow(key, loaded) {
    this.#loaded = loaded;
    this.#renderAround(loaded.keys.indexOf(key), 0);
    const row = this.#findElement(key);
    const offset =
      (row?.getBoundingClientRect().top ?? 0) - this.element.getBoundingClientRect().top;
    this.element.scrollTop += offset - REVEAL_MARGIN_PX;
    this.isAtEnd = this.#measureIsAtEnd();
    this.#setScrollTop(this.element.scrollTop);
    return row;
  }

  /**
   * @param {number} index
   * @param {number} visibleCount
   */
  #renderAround(index, visibleCount) {
    const startIndex = Math.max(0, index - OVERSCAN_COUNT);
    const keys = this.#loaded.keys.slice(startIndex, index + visibleCount + OVERSCAN_COUNT);
    this.#rendered = { keys, startIndex };
    this.#rows.update(keys.map((_, offset) => this.#buildRow(startIndex + offset)));
  }

  /** @param {string} key */
  #findElement(key) {
    return this.#list.children.item(this.#rendered.keys.indexOf(key));
  }

  /** @param {number} scrollTop */
  #setScrollTop(scrollTop) {
    // Any assignment ends a momentum scroll in some browsers.
    if (Math.abs(scrollTop - this.element.scrollTop) >= 1) this.element.scrollTop = scrollTop;
    this.#lastScrollTop = this.element.scrollTop;
    this.#reportViewport();
  }

  #reportViewport() {
    const row = this.#list.children.item(this.getVisibleRange().start - this.#rendered.startIndex);
    this.#reflowAnchor = row instanceof HTMLElement ? { row, offsetTop: row.offsetTop } : null;
    this.#onViewportChange();
  }

  #measureIsAtEnd() {
    const { scrollTop, scrollHeight, clientHeight } = this.element;
    const isLastRendered =
      !this.#loaded.hasMore && this.#rendered.keys.at(-1) === this.#loaded.keys.at(-1);
    return isLastRendered && scrollHeight - scrollTop - clientHeight <= END_TOLERANCE_PX;
  }

  /** Accounts for scrolling and reflow since the last viewport change. */
  #updatePosition() {
    // Only scrolling leaves the end. A row that grows or a keyboard that opens does not.
    if (this.element.scrollTop !== this.#lastScrollTop) this.isAtEnd = this.#measureIsAtEnd();
    // Rotation and zoom resize the rows above the viewport, which must not move it.
    const anchor = this.#reflowAnchor;
    const shiftPx = anchor && !this.isAtEnd ? anchor.row.offsetTop - anchor.offsetTop : 0;
    if (shiftPx !== 0) this.element.scrollTop += shiftPx;
    this.#reflowAnchor = null;
    this.#lastScrollTop = this.element.scrollTop;
  }

  #handleScroll() {
    this.#updatePosition();
    const { start, end } = this.getVisibleRange();
    const { keys, startIndex } = this.#rendered;
    const endIndex = startIndex + keys.length;
    const isNearStart = startIndex > 0 && start - startIndex < MIN_OVERSCAN_COUNT;
    const isNearEnd = endIndex < this.rowCount && endIndex - end < MIN_OVERSCAN_COUNT;
    if (isNearStart || isNearEnd) this.render();
    else this.#reportViewport();
  }

  #handleResize() {
    this.#updatePosition();
    this.#setScrollTop(this.isAtEnd ? this.element.scrollHeight : this.element.scrollTop);
  }
}
