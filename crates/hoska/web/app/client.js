/** @file Runs the setup unless the device exists, and then the web client with the app's additions. */

import { Api } from "../public/js/api.js";
import { hasProtectedDialog } from "../public/js/dialogs/dialog.js";
import { openJoinDialog } from "../public/js/dialogs/join.js";
import { LINK_PREFIX } from "../public/js/enrollment-api.js";
import { startClient } from "../public/js/start.js";
import { Store } from "../public/js/state/store.js";
import { createAccountButtons } from "./account.js";
import { AppApi } from "./app-api.js";
import { createPersistenceBar, waitForPersistence } from "./persistence.js";
import { startPush } from "./push.js";
import { runSetup } from "./setup.js";
import { createUpdateBar } from "./update-bar.js";

/** An installed app starts without the fragment of the page that has installed it. */
const LINK_KEY = "enrollment link";

/** Removes an enrollment link from the address, and returns it or an empty string. */
function takeLink() {
  if (!location.hash.includes(LINK_PREFIX)) return "";
  const link = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
  return link;
}

/**
 * @param {AppApi} api
 * @param {Api} deviceApi
 */
async function setUpDevice(api, deviceApi) {
  const reloadForLink = () => location.hash.includes(LINK_PREFIX) && location.reload();
  addEventListener("hashchange", reloadForLink);
  const link = takeLink() || (localStorage.getItem(LINK_KEY) ?? "");
  localStorage.setItem(LINK_KEY, link);
  await waitForPersistence();
  await runSetup(api, deviceApi, link);
  localStorage.removeItem(LINK_KEY);
  removeEventListener("hashchange", reloadForLink);
}

/**
 * @param {import("../public/js/api.js").Fetch} fetchFromDevice
 * @param {ServiceWorkerRegistration} registration
 */
export async function startAppClient(fetchFromDevice, registration) {
  const [store, api] = [new Store(new Api("", fetchFromDevice)), new AppApi(fetchFromDevice)];
  const hasUnsavedInput = () =>
    store.compositions.listUnconfirmed().length > 0 || hasProtectedDialog();
  store.extraBars.push(createUpdateBar(registration, hasUnsavedInput));
  if (!(await api.hasDevice())) await setUpDevice(api, store.api);
  store.extraBars.push(createPersistenceBar());
  store.extraAccountButtons.push(
    startPush(store, registration),
    ...createAccountButtons(api, store.api),
  );
  navigator.serviceWorker.onmessage = ({ data }) => {
    if (data.type === "open" && data.groupId) location.hash = data.groupId;
  };
  // The first screen replaces the page's contents, so a dialog must follow it.
  const openLink = async () => {
    const link = takeLink();
    if (link) await store.reload().then(() => openJoinDialog(store, link));
  };
  addEventListener("hashchange", openLink);
  startClient(store);
  await openLink();
}
