/** @file Modal dialogs, which are sheets on a phone. */

import { createBox, createElement, createText } from "../dom.js";
import { formatError } from "../format.js";
import { createButton, createIconButton } from "../views/widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {Store} from "../state/store.js" */

/**
 * @param {string} title
 * @param {Child[]} children
 * @returns {HTMLDialogElement}
 */
export function openDialog(title, ...children) {
  const header = createElement(
    "header",
    { className: "bar" },
    createElement("h2", {}, createText("", title)),
    createIconButton("close", "Close", () => dialog.close()),
  );
  const body = createBox("dialog-body", ...children);
  /** @type {HTMLDialogElement} */
  const dialog = createElement("dialog", { ariaLabel: title }, header, body);
  dialog.addEventListener("close", () => dialog.remove());
  // The header and the body cover the element, so only its backdrop is the target.
  dialog.onmousedown = (event) => event.target === dialog && dialog.close();
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Opens a form that closes once `submit` has succeeded, and otherwise shows its error.
 * @param {{title: string, submitLabel: string, isDestructive?: boolean, submit: () => unknown}} options
 * @param {Child[]} fields
 */
export function openFormDialog({ title, submitLabel, isDestructive, submit }, ...fields) {
  const className = `button ${isDestructive ? "is-destructive" : "is-primary"}`;
  const submitButton = createElement("button", { className }, submitLabel);
  const error = createElement("div", { className: "error", role: "alert" });
  const cancelButton = createButton("Cancel", () => dialog.close());
  const actions = createBox("actions", cancelButton, submitButton);
  const form = createElement("form", {}, ...fields, error, actions);
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit();
      dialog.close();
    } catch (cause) {
      error.textContent = formatError(cause);
    } finally {
      submitButton.disabled = false;
    }
  };
  const dialog = openDialog(title, form);
  return dialog;
}

/**
 * Calls `update` now, and after every change of the store until the dialog closes.
 * @param {HTMLDialogElement} dialog
 * @param {Store} store
 * @param {() => unknown} update
 */
export function keepUpdated(dialog, store, update) {
  store.changeListeners.add(update);
  dialog.addEventListener("close", () => store.changeListeners.delete(update));
  update();
}
