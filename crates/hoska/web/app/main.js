/** @file Starts the installable app: its files, its device, the setup, and then the web client. */

import { Api } from "../public/js/api.js";
import { hasProtectedDialog } from "../public/js/dialogs/dialog.js";
import { formatError } from "../public/js/format.js";
import { startClient } from "../public/js/start.js";
import { Store } from "../public/js/state/store.js";
import { createPanel } from "../public/js/views/app.js";
import { createAccountButtons } from "./account.js";
import { AppApi } from "./app-api.js";
import { DeviceConnection } from "./connection.js";
import { createPersistenceBar, waitForPersistence } from "./persistence.js";
import { startPush } from "./push.js";
import { runSetup } from "./setup.js";
import { claimVersion, createUpdateBar, installFiles } from "./versions.js";

export const connection = new DeviceConnection();

/**
 * @param {string} title
 * @param {string} text
 */
function showPanel(title, text) {
  document.body.replaceChildren(createPanel(title, text));
}

async function startApp() {
  if (!navigator.serviceWorker || !navigator.locks || !navigator.storage?.getDirectory) {
    throw new Error("It needs HTTPS and a current browser, outside of a private window.");
  }
  if (!navigator.serviceWorker.controller) showPanel("Downloading Hoska", "This happens once.");
  const registration = await installFiles();
  const hint = "Another tab still runs the previous version. Finish your input there, or close it.";
  await claimVersion(() => showPanel("Updating", hint));
  await connection.start();

  const store = new Store(new Api("", connection.fetch));
  const hasUnsavedInput = () =>
    store.compositions.listUnconfirmed().length > 0 || hasProtectedDialog();
  store.extraBars.push(createUpdateBar(registration, hasUnsavedInput));
  const api = new AppApi(connection.fetch);
  if (!(await api.hasDevice())) {
    await waitForPersistence();
    await runSetup(api);
  }
  store.extraBars.push(createPersistenceBar());
  store.extraAccountButtons.push(startPush(store, registration), ...createAccountButtons(api));
  navigator.serviceWorker.onmessage = ({ data }) => {
    if (data.type === "open" && data.groupId) location.hash = data.groupId;
  };
  startClient(store);
}

startApp().catch((error) => showPanel("Hoska cannot start", formatError(error)));
