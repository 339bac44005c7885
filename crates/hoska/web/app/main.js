/**
 * @file Installs the app's files and starts its device. It imports no view, so that the device opens
 * its store while those load.
 */

import { DeviceConnection } from "./connection.js";
import { claimVersion, installFiles } from "./versions.js";

export const connection = new DeviceConnection();

/**
 * @param {string} title
 * @param {string} text
 */
async function showPanel(title, text) {
  const { createPanel } = await import("../public/js/views/app.js");
  document.body.replaceChildren(createPanel(title, text));
}

async function startApp() {
  if (!navigator.serviceWorker || !navigator.locks || !navigator.storage?.getDirectory) {
    throw new Error("It needs HTTPS and a current browser, outside of a private window.");
  }
  // It must not miss `beforeinstallprompt`.
  const client = import("./client.js");
  if (!navigator.serviceWorker.controller) {
    await showPanel("Downloading Hoska", "This happens once.");
    await installFiles();
  }
  const hint = "Another tab still runs the previous version. Finish your input there, or close it.";
  await claimVersion(() => showPanel("Updating", hint));
  await connection.start();
  await (await client).startAppClient(connection.fetch, await navigator.serviceWorker.ready);
}

startApp().catch((error) => showPanel("Hoska cannot start", error.message));
