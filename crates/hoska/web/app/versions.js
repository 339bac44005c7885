/** @file Installs the app's files, and ensures that all running tabs have one version. */

import { VERSION_LOCK_PREFIX, holdLock } from "./protocol.js";
import { getScriptUrl } from "./script-urls.js";

export const VERSION = import.meta.url.split("/").at(-2) ?? "";

/** Resolves once the app can start offline. The module is then downloaded only once. */
export async function installFiles() {
  const { serviceWorker } = navigator;
  if ((await serviceWorker.getRegistration())?.active) return;
  const registration = await serviceWorker.register(getScriptUrl("serviceWorker"));
  const worker = registration.installing ?? registration.waiting;
  await new Promise((resolve, reject) => {
    if (!worker) return resolve(null);
    worker.addEventListener("statechange", () => {
      if (worker.state === "activated") resolve(null);
      if (worker.state === "redundant") reject(new Error("The download has failed. Reload."));
    });
  });
}

/**
 * Resolves once no tab runs another version, and keeps any such tab from starting.
 * @param {() => void} onWait
 */
export function claimVersion(onWait) {
  const ownName = VERSION_LOCK_PREFIX + VERSION;
  return navigator.locks.request("startup", async () => {
    const { held = [] } = await navigator.locks.query();
    for (const { name = "" } of held) {
      if (!name.startsWith(VERSION_LOCK_PREFIX) || name === ownName) continue;
      onWait();
      await navigator.locks.request(name, () => {});
    }
    await holdLock(ownName, { mode: "shared" });
  });
}
