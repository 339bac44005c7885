/** @file Sets, changes, removes and enters the passphrase that locks the device's files. */

import { createBox, createElement, createText, setChildren } from "../dom.js";
import { formatError } from "../format.js";
import { showToast } from "../views/toast.js";
import { createButton, createField } from "../views/widgets.js";
import { openFormDialog } from "./dialog.js";

/** @import {Store} from "../state/store.js" */

/** @param {"current-password" | "new-password"} autocomplete */
function createPassphraseInput(autocomplete) {
  return createElement("input", { type: "password", autocomplete, required: true });
}

/** @param {Store} store */
export async function openStoreLockDialog(store) {
  const isLocked = await store.api.isStoreLocked();
  const current = createPassphraseInput("current-password");
  const [first, second] = [1, 2].map(() => createPassphraseInput("new-password"));
  const submit = async () => {
    if (first.value !== second.value) throw new Error("The two passphrases differ.");
    await store.api.setStoreLock(isLocked ? current.value : undefined, first.value);
    // A toast is inside the topmost dialog, so it must follow the closing of this one.
    const showConfirmation = () => showToast("Hoska asks for the passphrase at each start.");
    dialog.addEventListener("close", showConfirmation);
  };
  const openRemoval = () => {
    dialog.close();
    openRemovalDialog(store);
  };
  const text =
    "A passphrase keeps whoever finds this device from reading Hoska's files, once Hoska has " +
    "stopped. Nothing recovers a forgotten one. Use several words.";
  const dialog = openFormDialog(
    {
      title: isLocked ? "Change the passphrase" : "Lock with a passphrase",
      submitLabel: "Save",
      submit,
    },
    createElement("p", {}, text),
    isLocked && createField("Current passphrase", current),
    createField("New passphrase", first),
    createField("Repeat it", second),
    isLocked &&
      createButton("Remove the passphrase", openRemoval, {
        className: "link-button is-destructive",
      }),
  );
}

/** @param {Store} store */
function openRemovalDialog(store) {
  const input = createPassphraseInput("current-password");
  const submit = () => store.api.removeStoreLock(input.value);
  openFormDialog(
    { title: "Remove the passphrase?", submitLabel: "Remove", isDestructive: true, submit },
    createElement("p", {}, "Whoever gets this device's files can then read them."),
    createField("Current passphrase", input),
  );
}

/** @param {Store} store */
export function createUnlockForm(store) {
  const input = Object.assign(createPassphraseInput("current-password"), { autofocus: true });
  const error = createElement("div", { className: "error", role: "alert" });
  const button = createElement("button", { className: "button is-primary" }, "Unlock");
  const fields = [createField("Passphrase", input), error, createBox("actions", button)];
  const form = createElement("form", { className: "stack" }, ...fields);
  form.onsubmit = async (event) => {
    event.preventDefault();
    setChildren(error);
    button.disabled = true;
    try {
      await store.api.unlockStore(input.value);
      await store.reload();
    } catch (cause) {
      setChildren(error, createText("", formatError(cause)));
      input.select();
    } finally {
      button.disabled = false;
    }
  };
  return form;
}
