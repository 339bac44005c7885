/** @file What the account dialog offers in the app, where there is no command line. */

import { ApiError } from "../public/js/api.js";
import { openFormDialog } from "../public/js/dialogs/dialog.js";
import { createElement } from "../public/js/dom.js";
import { saveFile } from "../public/js/files.js";
import { createButton, createField } from "../public/js/views/widgets.js";
import { createNetworkField, createSecretInput } from "./fields.js";

/** @import {AppApi} from "./app-api.js" */

/** `hoska restore` reads this name in a directory. */
const BACKUP_FILE_NAME = "device.db.age";

/** @param {AppApi} api */
export function createAccountButtons(api) {
  return [
    createButton("Back up", () => openBackupDialog(api), { icon: "download" }),
    createButton("Network file", () => openNetworkDialog(api), { icon: "upload" }),
  ];
}

/** @param {AppApi} api */
function openBackupDialog(api) {
  const [passphrase, repetition] = [createSecretInput(false), createSecretInput(false)];
  const submit = async () => {
    if (passphrase.value !== repetition.value) {
      throw new ApiError("invalid_argument", "The two passphrases differ.");
    }
    saveFile(await api.createBackup(passphrase.value), BACKUP_FILE_NAME);
  };
  const text =
    "The file has this device's keys and messages. Without a passphrase, your recovery key opens it.";
  openFormDialog(
    { title: "Back up this device", submitLabel: "Save the backup", submit },
    createElement("p", {}, text),
    createField("Passphrase (optional)", passphrase),
    createField("Repeat it", repetition),
  );
}

/** @param {AppApi} api */
function openNetworkDialog(api) {
  const network = createNetworkField();
  const submit = async () => api.setNetwork(await network.readText());
  openFormDialog(
    { title: "Replace the network file", submitLabel: "Replace", submit },
    createElement("p", {}, "Do this if relays refuse this device, or all of them have moved."),
    network.element,
  );
}
