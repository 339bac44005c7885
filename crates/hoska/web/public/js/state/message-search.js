/** @file The messages that match the text in the search field. */

import { formatError } from "../format.js";
import { coalesceRuns } from "../tasks.js";

/** @import {SearchHit} from "../model.js" */
/** @import {Store} from "./store.js" */

const PAGE_LENGTH = 50;
const MIN_SEARCH_INTERVAL_MS = 150;

export class MessageSearch {
  text = "";
  /**
   * Newest first.
   * @type {SearchHit[]}
   */
  hits = [];
  isRunning = false;
  /** The events that the device could not search. */
  unavailableCount = 0;
  error = "";

  #store;
  #onChange;
  /** @type {string | null} */
  #cursor = null;
  #minHitCount = PAGE_LENGTH;
  /** Whether the next request starts at the newest message. */
  #isStale = false;
  #requestPages = coalesceRuns(() => this.#readPages(), MIN_SEARCH_INTERVAL_MS);

  /**
   * @param {Store} store
   * @param {() => void} onChange
   */
  constructor(store, onChange) {
    this.#store = store;
    this.#onChange = onChange;
    store.feedListeners.add((entries) => {
      const targetIds = new Set(entries.flatMap((entry) => entry.target_event_id ?? []));
      if (!this.text || targetIds.size === 0) return;
      this.hits = this.hits.filter(({ event_id }) => !targetIds.has(event_id));
      this.restart();
    });
  }

  get hasMore() {
    return this.#cursor !== null;
  }

  /** @param {string} text */
  setText(text) {
    if (text === this.text) return;
    this.text = text;
    this.hits = [];
    this.#minHitCount = PAGE_LENGTH;
    this.restart();
  }

  restart() {
    this.#isStale = true;
    this.#start();
  }

  loadMore() {
    this.#minHitCount = this.hits.length + PAGE_LENGTH;
    this.#start();
  }

  #start() {
    this.isRunning = true;
    this.error = "";
    this.#onChange();
    this.#requestPages();
  }

  async #readPages() {
    let [hits, cursor] = this.#isStale ? [[], null] : [this.hits, this.#cursor];
    let hasMore = this.text !== "" && (this.#isStale || cursor !== null);
    this.#isStale = false;
    try {
      while (hasMore && hits.length < this.#minHitCount) {
        const page = await this.#store.api.searchMessages(this.text, cursor, PAGE_LENGTH);
        if (this.#isStale) return;
        // A catch-up applies the newest messages first, so the order of arrival is not that of time.
        hits = hits.concat(page.messages).sort((a, b) => b.sent_at_ms - a.sent_at_ms);
        cursor = page.next_cursor;
        hasMore = cursor !== null;
        [this.hits, this.#cursor, this.unavailableCount] = [hits, cursor, page.unavailable_count];
        this.#onChange();
      }
    } catch (error) {
      if (this.#isStale) return;
      this.error = formatError(error);
    }
    this.isRunning = false;
    this.#onChange();
  }
}
