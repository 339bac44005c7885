/** @file A search field for names. The device matches them, as it does for the command line. */

import { createElement } from "../dom.js";
import { coalesceRuns } from "../tasks.js";

/** @import {Api} from "../api.js" */

export class NameFilter {
  element = createElement("input", { type: "search", placeholder: "Search" });
  /** @type {string[]} */
  #names = [];
  /**
   * Null while the query is empty.
   * @type {Set<string> | null}
   */
  #matches = null;
  #requestMatches;

  /**
   * @param {Api} api
   * @param {() => void} onChange
   */
  constructor(api, onChange) {
    this.#requestMatches = coalesceRuns(async () => {
      const [query, names] = [this.element.value.trim(), this.#names];
      const indices = query ? await api.matchNames(query, names) : null;
      this.#matches = indices && new Set(indices.map((index) => names[index]));
      onChange();
    }, 0);
    this.element.oninput = this.#requestMatches;
    // Enter would submit a form around the field.
    this.element.onkeydown = (event) => event.key !== "Enter";
  }

  /** @param {string[]} names */
  setNames(names) {
    const hasChanged = JSON.stringify(names) !== JSON.stringify(this.#names);
    this.#names = names;
    if (hasChanged && this.element.value) this.#requestMatches();
  }

  /** @param {string} name */
  isMatch(name) {
    return this.#matches?.has(name) ?? true;
  }
}
