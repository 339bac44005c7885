/** @file Builds and updates DOM nodes. Strings become text nodes; nothing parses markup. */

import { splitNumbers } from "./bidi.js";

/** @typedef {Node | string | false | null | undefined} Child Falsy children are skipped. */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  setChildren(element, ...children);
  return element;
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function createBox(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * Isolates the direction of `text`, so that a user's name or message cannot reorder its neighbors.
 * @param {string} className
 * @param {string} text
 */
export function createText(className, text) {
  return createElement("bdi", { className }, ...isolateNumbers(text));
}

/**
 * Creates the text of a message. Each of its lines has its own direction.
 * @param {string} text
 */
export function createParagraph(text) {
  return createElement("p", { className: "text" }, ...isolateNumbers(text));
}

/**
 * Creates a text with a highlighted part, which may be a part of a number.
 * @param {{before: string, matched: string, after: string}} excerpt
 */
export function createExcerpt({ before, matched, after }) {
  let offset = 0;
  const nodes = splitNumbers(before + matched + after).map(({ text, isNumber }) => {
    const start = Math.max(0, before.length - offset);
    const end = Math.max(0, before.length + matched.length - offset);
    offset += text.length;
    const mark = text.slice(start, end) && createElement("mark", {}, text.slice(start, end));
    const children = [text.slice(0, start), mark, text.slice(end)];
    return isNumber ? [createElement("bdo", { dir: "ltr" }, ...children)] : children;
  });
  return createElement("bdi", { className: "excerpt" }, ...nodes.flat());
}

/**
 * Uses an override, because groups of Arabic-Indic digits are reversed even in an LTR isolate.
 * @param {string} text
 */
function isolateNumbers(text) {
  return splitNumbers(text).map((part) =>
    part.isNumber ? createElement("bdo", { dir: "ltr" }, part.text) : part.text,
  );
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Node[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * @param {Element} parent
 * @param {Child[]} children
 */
export function setChildren(parent, ...children) {
  parent.replaceChildren(.../** @type {(Node | string)[]} */ (children.filter(Boolean)));
}

/**
 * Keeps the children of an element equal to a list of plain values. An element is replaced only
 * when its value changes, which preserves focus, text selection and clicks in progress.
 * @template {{key: string}} Value
 */
export class KeyedList {
  #parent;
  #render;
  /** @type {Map<string, {json: string, element: Element}>} */
  #entries = new Map();

  /**
   * @param {Element} parent
   * @param {(value: Value) => Element} render
   */
  constructor(parent, render) {
    this.#parent = parent;
    this.#render = render;
  }

  /** @param {Value[]} values */
  update(values) {
    const previous = this.#entries;
    this.#entries = new Map();
    for (const value of values) {
      const json = JSON.stringify(value);
      const entry = previous.get(value.key);
      const isUnchanged = entry?.json === json;
      if (isUnchanged) previous.delete(value.key);
      this.#entries.set(value.key, isUnchanged ? entry : { json, element: this.#render(value) });
    }
    const focusedKey = [...previous].find(([, it]) => it.element.matches(":focus-within"))?.[0];
    for (const { element } of previous.values()) element.remove();
    let next = this.#parent.firstElementChild;
    for (const { element } of this.#entries.values()) {
      if (element === next) next = next.nextElementSibling;
      else this.#parent.insertBefore(element, next);
    }
    if (focusedKey) focusWithin(this.#entries.get(focusedKey)?.element);
  }
}

/**
 * Focuses `element` or else its first focusable descendant, without scrolling.
 * @param {Element | null | undefined} element
 */
function focusWithin(element) {
  const selector = "a, button, [tabindex]";
  const target = element?.matches(selector) ? element : element?.querySelector(selector);
  if (target instanceof HTMLElement) target.focus({ preventScroll: true });
}
