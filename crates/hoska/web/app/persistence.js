/** @file Keeps the browser from evicting the device's keys and unsent messages. */

import { createBox, createElement } from "../public/js/dom.js";
import { createPanel } from "../public/js/views/app.js";
import { showToast } from "../public/js/views/toast.js";
import { createButton, createLines } from "../public/js/views/widgets.js";

const POLL_INTERVAL_MS = 2000;
const STEPS = [
  "Android: open the browser's menu, and choose Install app or Add to Home screen.",
  "iPhone and iPad: Share, then Add to Home Screen. Continue in that app.",
  "Chrome and Edge on a laptop: the install icon in the address bar.",
  "Firefox: allow persistent storage when it asks.",
];

/** @type {(Event & {prompt: () => Promise<unknown>}) | null} */
let installPrompt = null;
addEventListener("beforeinstallprompt", (event) => {
  installPrompt = /** @type {any} */ (event);
});

async function requestPersistence() {
  if (await navigator.storage.persist()) return true;
  const prompt = installPrompt;
  installPrompt = null;
  await prompt?.prompt();
  if (await navigator.storage.persist()) return true;
  showToast("The browser has not granted permanent storage. Install the app first.");
  return false;
}

/** Resolves once the storage is persistent, and guides the user until then. */
export async function waitForPersistence() {
  if (await navigator.storage.persisted()) return;
  const { promise, resolve } = Promise.withResolvers();
  const text =
    "Your keys and unsent messages exist only here. A browser may delete them without notice " +
    "unless it grants permanent storage, which most do only to an installed app.";
  const button = createButton(
    "Install and continue",
    async () => (await requestPersistence()) && resolve(null),
    { className: "button is-primary" },
  );
  const steps = STEPS.map((step) => createElement("p", { className: "hint" }, step));
  document.body.replaceChildren(createPanel("Install Hoska", text, ...steps, button));
  // An installed app gets it without a prompt.
  navigator.storage.persist().then((isGranted) => isGranted && resolve(null));
  await promise;
}

/** Creates the bar that shows while the browser has withdrawn persistence, as after an uninstall. */
export function createPersistenceBar() {
  const lines = createLines(
    "The browser may delete this device",
    "Its storage is no longer permanent. Install the app, or make a backup.",
  );
  const bar = createBox("app-bar list-row", lines, createButton("Protect", requestPersistence));
  bar.role = "alert";
  bar.hidden = true;
  const update = async () => (bar.hidden = await navigator.storage.persisted());
  setInterval(() => document.hidden || update(), POLL_INTERVAL_MS);
  update();
  return bar;
}
