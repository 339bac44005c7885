/** @file Has relays wake the closed app. The user opts in, because a push passes the vendor. */

import { ApiError } from "../public/js/api.js";
import { coalesceRuns, sleep } from "../public/js/tasks.js";
import { showToast } from "../public/js/views/toast.js";
import { createButton } from "../public/js/views/widgets.js";

/** @import {Store} from "../public/js/state/store.js" */

const STORAGE_KEY = "push signing key";
/** Relays push four seconds after an event, unless a registration follows it. */
const MIN_INTERVAL_MS = 1000;
/** Reaches the relays that the device has moved to, and follows events without a feed entry. */
const RENEWAL_INTERVAL_MS = 30_000;
const CONFIRMATION_TIMEOUT_MS = 10_000;
const POLL_INTERVAL_MS = 200;

/**
 * Keeps the subscription registered, and returns the button that starts or ends it.
 * @param {Store} store
 * @param {ServiceWorkerRegistration} registration
 */
export function startPush(store, { pushManager }) {
  const isEnabled = () => localStorage.getItem(STORAGE_KEY) !== null;
  const register = async () => {
    const signingKey = localStorage.getItem(STORAGE_KEY);
    const subscription = signingKey && (await pushManager.getSubscription());
    // The browser has ended it, and the button offers a new one.
    if (subscription === null && signingKey) localStorage.removeItem(STORAGE_KEY);
    button.textContent = isEnabled() ? "Do not notify while closed" : "Notify while closed";
    if (!subscription) return;
    const { endpoint, keys } = subscription.toJSON();
    await store.api.registerPush({ endpoint, ...keys, signing_key: signingKey });
  };
  const disablePush = async () => {
    await (await pushManager.getSubscription())?.unsubscribe();
    localStorage.removeItem(STORAGE_KEY);
    await register();
  };
  const enablePush = async () => {
    if ((await Notification.requestPermission()) !== "granted") {
      throw new ApiError("not_permitted", "Allow notifications in the browser's site settings.");
    }
    await disablePush();
    localStorage.setItem(STORAGE_KEY, await subscribe(pushManager));
    await register();
    await waitForConfirmation(store).catch((error) =>
      disablePush().then(() => Promise.reject(error)),
    );
    showToast("Relays will notify you. The browser's push service learns when, but not of what.");
  };
  const button = createButton("", () => (isEnabled() ? disablePush() : enablePush()));
  button.hidden = !pushManager;

  // The next change or the timer repeats a registration that fails.
  const renew = coalesceRuns(() => register().catch(() => {}), MIN_INTERVAL_MS);
  let previousState = "";
  store.changeListeners.add(() => {
    const { status, connectivity } = store.health ?? {};
    const state = [status?.sequence, status?.unsaved, connectivity?.edge, connectivity?.standby];
    if (previousState !== (previousState = state.join())) renew();
  });
  setInterval(renew, RENEWAL_INTERVAL_MS);
  renew();
  return button;
}

/**
 * Subscribes with a new key, and returns its private half in base64url.
 * @param {PushManager} pushManager
 */
async function subscribe(pushManager) {
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const { publicKey, privateKey } = await crypto.subtle.generateKey(algorithm, true, ["sign"]);
  const applicationServerKey = await crypto.subtle.exportKey("raw", publicKey);
  await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
  return String((await crypto.subtle.exportKey("jwk", privateKey)).d);
}

/** @param {Store} store */
async function waitForConfirmation(store) {
  let reason = "No relay has answered.";
  for (let time = 0; time < CONFIRMATION_TIMEOUT_MS; time += POLL_INTERVAL_MS) {
    await sleep(POLL_INTERVAL_MS);
    const { push_relay_count, push_error } = await store.api.getConnectivity();
    if (push_relay_count > 0) return;
    reason = push_error ?? reason;
  }
  throw new ApiError("unavailable", `Notifications while closed are off. ${reason}`);
}
