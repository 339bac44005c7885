/** @file Offers an update, and applies it without losing input. */

import { createBox } from "../public/js/dom.js";
import { sleep } from "../public/js/tasks.js";
import { createButton, createLines } from "../public/js/views/widgets.js";
import { VERSION_LOCK_PREFIX } from "./protocol.js";
import { VERSION } from "./versions.js";

const UPDATE_INTERVAL_MS = 3_600_000;
const INPUT_POLL_INTERVAL_MS = 100;

/**
 * Creates the bar that offers a downloaded update. Once any tab accepts it, each tab reloads as soon
 * as it has no input that the device lacks.
 * @param {ServiceWorkerRegistration} registration
 * @param {() => boolean} hasUnsavedInput
 */
export function createUpdateBar(registration, hasUnsavedInput) {
  const { serviceWorker } = navigator;
  const button = createButton("Update", () => registration.waiting?.postMessage("activate"));
  const bar = createBox("app-bar list-row", createLines("An update is ready", ""), button);
  let isUpdating = false;
  const updateVisibility = () => {
    bar.hidden = !isUpdating && !registration.waiting;
  };
  const watchInstallation = () => {
    registration.installing?.addEventListener("statechange", updateVisibility);
    updateVisibility();
  };
  registration.addEventListener("updatefound", watchInstallation);
  watchInstallation();
  serviceWorker.addEventListener("controllerchange", async () => {
    // The first service worker takes control of a tab that already has its version.
    const names = (await caches.keys()).filter((name) => name.startsWith(VERSION_LOCK_PREFIX));
    if (names.every((name) => name === VERSION_LOCK_PREFIX + VERSION)) return;
    isUpdating = true;
    const hint = "It waits until your input is stored and open forms are closed.";
    bar.replaceChildren(createLines("Updating", hint));
    updateVisibility();
    while (hasUnsavedInput()) await sleep(INPUT_POLL_INTERVAL_MS);
    location.reload();
  });
  // Offline, the check fails, and the next one follows.
  const checkForUpdate = () => registration.update().catch(() => {});
  setInterval(checkForUpdate, UPDATE_INTERVAL_MS);
  addEventListener("online", checkForUpdate);
  checkForUpdate();
  return bar;
}
