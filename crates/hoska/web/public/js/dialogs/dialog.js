/** @file Modal dialogs, which are sheets on a phone. */

import { isOutcomeUnknown } from "../api.js";
import { createBox, createElement, createText, setChildren } from "../dom.js";
import { formatError } from "../format.js";
import { suspendClicks } from "../views/double-clicks.js";
import { createButton, createIconButton } from "../views/widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {Store} from "../state/store.js" */

/** Fires on the window when the user clicks the urgent bar while a dialog is open. */
export const URGENT_REQUEST_EVENT = "urgentrequest";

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
  const controls = createElement("fieldset", {}, header, createBox("dialog-body", ...children));
  // A modal dialog makes the urgent bar inert, so this transparent button covers the bar.
  const urgentButton = createElement("button", {
    className: "urgent-cover",
    ariaLabel: "Show urgent messages",
    onclick: () => dispatchEvent(new Event(URGENT_REQUEST_EVENT)),
  });
  /** @type {HTMLDialogElement} */
  const dialog = createElement("dialog", { ariaLabel: title }, controls, urgentButton);
  dialog.addEventListener("close", () => {
    dialog.remove();
    suspendClicks();
  });
  // For browsers without the `closedby` attribute.
  dialog.oncancel = (event) => event.target !== dialog || !isProtected(dialog);
  dialog.onmousedown = ({ target }) => {
    // The header and the body cover the element, so only its backdrop is the target.
    if (target === dialog && !isProtected(dialog) && !dialog.querySelector("form")) dialog.close();
  };
  document.body.append(dialog);
  dialog.showModal();
  suspendClicks();
  return dialog;
}

/**
 * Returns whether `dialog` has input or a pending request, so that only its buttons close it.
 * @param {HTMLDialogElement} dialog
 */
function isProtected(dialog) {
  return dialog.getAttribute("closedby") === "none";
}

/** Closes the dialogs from the topmost down to the first that is protected. */
export function closeUnprotectedDialogs() {
  for (const dialog of [...document.querySelectorAll("dialog")].reverse()) {
    if (isProtected(dialog)) return;
    dialog.close();
  }
}

export function hasProtectedDialog() {
  return [...document.querySelectorAll("dialog")].some(isProtected);
}

/**
 * Disables `dialog` until `request` settles. The device cannot take a request back, so a Cancel
 * button would only hide the outcome.
 * @template T
 * @param {HTMLDialogElement} dialog
 * @param {() => T} request
 * @returns {Promise<Awaited<T>>}
 */
export async function runLocked(dialog, request) {
  const controls = /** @type {HTMLFieldSetElement} */ (dialog.firstElementChild);
  const { activeElement } = document;
  const wasProtected = isProtected(dialog);
  dialog.setAttribute("closedby", "none");
  controls.disabled = true;
  try {
    return await request();
  } finally {
    controls.disabled = false;
    if (!wasProtected) dialog.removeAttribute("closedby");
    if (activeElement instanceof HTMLElement) activeElement.focus();
  }
}

/**
 * Opens a form that closes once `submit` has succeeded, and otherwise shows its error. After an
 * `input` event, only Cancel and Close discard it.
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
  form.oninput = () => dialog.setAttribute("closedby", "none");
  form.onkeydown = ({ key, isComposing }) => {
    if (key === "Escape" && !isComposing && isProtected(dialog)) cancelButton.focus();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    setChildren(error);
    try {
      await runLocked(dialog, submit);
      dialog.close();
    } catch (cause) {
      const remark = " The request may have taken effect, so check before you repeat it.";
      setChildren(error, createText("", formatError(cause)), isOutcomeUnknown(cause) && remark);
      actions.scrollIntoView({ block: "nearest" });
    }
  };
  const dialog = openDialog(title, form);
  persistNamedFields(dialog);
  return dialog;
}

/**
 * Keeps the fields that have a `name` in session storage until `dialog` closes. After a reload or
 * a discard of the tab, the same dialog in the same conversation opens with them. A field for a
 * secret must have no name.
 * @param {HTMLDialogElement} dialog
 */
function persistNamedFields(dialog) {
  for (const element of dialog.querySelectorAll("input[name]:not([type]), textarea[name]")) {
    const field = /** @type {HTMLInputElement} */ (element);
    const key = getStorageKey(dialog, field.name);
    const storedValue = sessionStorage.getItem(key);
    if (storedValue) {
      field.value = storedValue;
      dispatchInput(field);
    }
    field.addEventListener("input", () => sessionStorage.setItem(key, field.value));
    dialog.addEventListener("close", () => sessionStorage.removeItem(key));
  }
}

/**
 * Like {@link persistNamedFields}, for a value that is in no text field.
 * @template T
 * @param {HTMLDialogElement} dialog
 * @param {string} name
 * @returns {{storedValue: T | null, storeValue: (value: T) => void}}
 */
export function openStoredValue(dialog, name) {
  const key = getStorageKey(dialog, name);
  dialog.addEventListener("close", () => sessionStorage.removeItem(key));
  const storeValue = (/** @type {T} */ value) => {
    try {
      if (dialog.open) sessionStorage.setItem(key, JSON.stringify(value));
    } catch {
      // The value exceeds the quota, and an outdated one must not return.
      sessionStorage.removeItem(key);
    }
  };
  return { storedValue: JSON.parse(sessionStorage.getItem(key) ?? "null"), storeValue };
}

/**
 * @param {HTMLDialogElement} dialog
 * @param {string} name
 */
function getStorageKey(dialog, name) {
  return JSON.stringify([location.hash, dialog.ariaLabel, name]);
}

/**
 * Asks before an action that cannot be undone.
 * @param {{title: string, text: string, submitLabel: string, submit: () => unknown}} options
 * @param {Child} [label]
 */
export function openConfirmation({ text, ...options }, label) {
  return openFormDialog({ ...options, isDestructive: true }, label, createElement("p", {}, text));
}

/**
 * Names the conversation that a dialog acts on, which need not be the one behind it.
 * @param {Store} store
 * @param {string} groupId
 */
export function createGroupLabel(store, groupId) {
  const title = store.findConversation(groupId)?.title ?? "";
  return createBox("hint", "Conversation: ", createText("", title));
}

/**
 * Reports a change that a script made to a form's `element` as the user's input.
 * @param {HTMLElement} element
 */
export function dispatchInput(element) {
  element.dispatchEvent(new Event("input", { bubbles: true }));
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
