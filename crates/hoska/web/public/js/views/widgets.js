/** @file Small elements that several views share. */

import { createBox, createElement } from "../dom.js";
import { formatError } from "../format.js";
import { suspendClicks } from "./double-clicks.js";
import { createIcon } from "./icons.js";
import { showToast } from "./toast.js";

/** @import {Child} from "../dom.js" */
/** @import {Notice} from "../state/notices.js" */
/** @import {IconName} from "./icons.js" */

const COLOR_COUNT = 8;
/** @type {Partial<Record<Notice["key"], IconName>>} */
const NOTICE_ICONS = { expired: "clock", imports: "upload", transfer: "file" };

/**
 * @param {string} label
 * @param {() => unknown} onclick
 * @param {{icon?: IconName, className?: string}} options
 */
export function createButton(label, onclick, { icon, className = "button" } = {}) {
  const properties = { type: /** @type {const} */ ("button"), className };
  const button = createElement("button", properties, icon && createIcon(icon), label);
  button.onclick = async () => {
    const action = onclick();
    suspendClicks(action);
    // Unlike a background request, the user's own must report a stopped device.
    await Promise.resolve(action).catch((error) => showToast(formatError(error)));
  };
  return button;
}

/**
 * @param {IconName} icon
 * @param {string} label
 * @param {() => unknown} onclick
 */
export function createIconButton(icon, label, onclick) {
  const button = createButton("", onclick, { icon, className: "icon-button" });
  return Object.assign(button, { title: label, ariaLabel: label });
}

/**
 * @param {string} label
 * @param {string} text
 */
export function createCopyButton(label, text) {
  const copyText = async () => {
    await navigator.clipboard.writeText(text);
    showToast("Copied.");
  };
  return createButton(label, copyText, { icon: "copy" });
}

/**
 * Anyone can choose any name, so the color comes from the ID.
 * @param {string} id
 */
export function getColorClass(id) {
  return `color-${parseInt(id.slice(-2), 16) % COLOR_COUNT}`;
}

/**
 * @param {string} id
 * @param {string} name
 */
export function createAvatar(id, name, isGroup = false) {
  const letters = [...name.matchAll(/(?<![\p{L}\p{M}\p{N}])[\p{L}\p{N}]/gu)];
  const initials = letters.toSpliced(1, letters.length - 2).join("");
  const className = `avatar ${getColorClass(id)}${isGroup ? " is-group" : ""}`;
  return createElement("span", { className, ariaHidden: "true" }, initials.toUpperCase());
}

/**
 * @param {Child} title
 * @param {Child} detail
 */
export function createLines(title, detail) {
  return createBox("lines", createBox("lines-title", title), detail && createBox("hint", detail));
}

/**
 * @param {string} label
 * @param {HTMLElement} input
 */
export function createField(label, input) {
  return createElement("label", { className: "field" }, createElement("span", {}, label), input);
}

/**
 * @param {string} title
 * @param {string} detail
 * @param {HTMLInputElement} checkbox
 */
export function createCheckboxRow(title, detail, checkbox) {
  return createElement("label", { className: "list-row" }, createLines(title, detail), checkbox);
}

/** @param {Notice} notice */
export function createNotice({ key, tone, title, detail, progress }) {
  const iconName = tone === "danger" ? "alert" : (NOTICE_ICONS[key] ?? "key");
  const icon = key === "connection" ? createBox("dot") : createIcon(iconName);
  const lines = createLines(title, detail);
  if (progress !== undefined) {
    lines.append(createElement("progress", { value: progress, ariaLabel: title }));
  }
  return createBox(`notice tone-${tone}`, icon, lines);
}
