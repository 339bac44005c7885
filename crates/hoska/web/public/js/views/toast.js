/** @file Short messages that disappear on their own. */

import { hasErrorCode } from "../api.js";
import { createElement } from "../dom.js";
import { formatError } from "../format.js";

const DURATION_MS = 4000;

/** @param {string} text */
export function showToast(text) {
  document.querySelector(".toast")?.remove();
  const toast = createElement("div", { className: "toast", role: "status" }, text);
  // An open dialog covers the rest of the page.
  ([...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body).append(toast);
  setTimeout(() => toast.remove(), DURATION_MS);
}

/** @param {unknown} error */
export function showError(error) {
  // The connection notice reports a stopped device for as long as it is stopped.
  if (!hasErrorCode(error, "unreachable")) showToast(formatError(error));
}
