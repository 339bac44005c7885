/** @file Starts the client, on a page of `hoska device` or in the installable app. */

import { hasProtectedDialog } from "./dialogs/dialog.js";
import { App } from "./views/app.js";
import { startNotifications } from "./views/notifications.js";
import { showError } from "./views/toast.js";

/** @import {Store} from "./state/store.js" */

/**
 * @param {Store} store
 * @param {() => boolean} isInputPreserved Whether the next page recovers unconfirmed input.
 */
export function startClient(store, isInputPreserved = () => false) {
  const { compositions } = store;
  addEventListener("unhandledrejection", (event) => showError(event.reason));
  addEventListener("beforeunload", (event) => {
    const isInputAtRisk = !isInputPreserved() && !compositions.journal.isTakenOver;
    const hasUnconfirmedInput = compositions.listUnconfirmed().length > 0;
    if ((isInputAtRisk && hasUnconfirmedInput) || hasProtectedDialog()) event.preventDefault();
  });
  new App(store, document.body);
  startNotifications(store);
  store.start();
}
