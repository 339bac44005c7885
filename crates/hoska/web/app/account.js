/** @file What the account dialog offers in the app, where there is no command line. */

import { ApiError } from "../public/js/api.js";
import { openFormDialog } from "../public/js/dialogs/dialog.js";
import { createElement } from "../public/js/dom.js";
import { saveFile } from "../public/js/files.js";
import { createButton, createField } from "../public/js/views/widgets.js";
import { createNetworkField, createSecretInput } from "./fields.js";

/** @import {Api} from "../public/js/api.js" */
/** @import {AppApi} from "./app-api.js" */

/** `hoska restore` reads this name in a directory. */
const BACKUP_FILE_NAME = "device.db.age";

/**
 * @param {AppApi} api
 * @param {Api} deviceApi
 */
export function createAccountButtons(api, deviceApi) {
  return [
    createButton("Back up", () => openBackupDialog(api), { icon: "download" }),
    createButton("Network file", () => openNetworkDialog(api, deviceApi), { icon: "upload" }),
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

/**
 * @param {AppApi} api
 * @param {Api} deviceApi
 */
async function openNetworkDialog(api, deviceApi) {
  const network = createNetworkField();
  const passphrase = (await deviceApi.isStoreLocked()) ? createSecretInput(true) : null;
  const submit = async () => api.setNetwork(await network.readText(), passphrase?.value);
  openFormDialog(
    { title: "Replace the network file", submitLabel: "Replace", submit },
    createElement("p", {}, "Do this if relays refuse this device, or all of them have moved."),
    network.element,
    passphrase && createField("This device's passphrase", passphrase),
  );
}
