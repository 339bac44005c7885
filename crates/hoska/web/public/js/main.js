/** @file Takes the token from the link, and starts the client. */

import { Api } from "./api.js";
import { hasProtectedDialog } from "./dialogs/dialog.js";
import { Store } from "./state/store.js";
import { App } from "./views/app.js";
import { showError } from "./views/toast.js";

const TOKEN_KEY = "token";

function readLinkToken() {
  return new URLSearchParams(location.hash.slice(1)).get(TOKEN_KEY);
}

// Session storage keeps the token across a reload, but out of the address bar and of other tabs.
const linkToken = readLinkToken();
if (linkToken !== null) {
  sessionStorage.setItem(TOKEN_KEY, linkToken);
  history.replaceState(null, "", "/");
}
addEventListener("unhandledrejection", (event) => showError(event.reason));

const store = new Store(new Api(encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")));
// The link of a device that has restarted on the same port differs only in its fragment.
addEventListener("hashchange", ({ oldURL }) => {
  const token = readLinkToken();
  if (token === null) return;
  if (!store.hasUnsavedInput) return location.reload();
  // A reload would discard the input that only this tab has.
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", oldURL);
  store.api.setToken(encodeURIComponent(token));
  store.reload();
});
addEventListener("beforeunload", (event) => {
  if (store.hasUnsavedInput || hasProtectedDialog()) event.preventDefault();
});
new App(store, document.body);
store.start();
