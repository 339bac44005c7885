/** @file Installs the app's files, and starts its device and its client. */

import { createPanel } from "../public/js/views/app.js";
import { startAppClient } from "./client.js";
import { DeviceConnection } from "./connection.js";
import { claimVersion, installFiles } from "./versions.js";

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
  if (!navigator.serviceWorker.controller) {
    showPanel("Downloading Hoska", "This happens once.");
    await installFiles();
  }
  const hint = "Another tab still runs the previous version. Finish your input there, or close it.";
  await claimVersion(() => showPanel("Updating", hint));
  await connection.start();
  await startAppClient(connection.fetch, await navigator.serviceWorker.ready);
}

startApp().catch((error) => showPanel("Hoska cannot start", error.message));
