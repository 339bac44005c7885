/** @file Takes the token from the link, and starts the client. */

import { Api, redeemLinkCode } from "./api.js";
import { startClient } from "./start.js";
import { Store } from "./state/store.js";

const TOKEN_KEY = "token";

/** Returns the fragment of a link, which has a single-use code or the token itself. */
function readLink() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return parameters.has("code") || parameters.has(TOKEN_KEY) ? parameters : null;
}

/**
 * Session storage keeps the token across a reload, but out of the address bar and of other tabs.
 * @param {URLSearchParams} link
 */
async function storeToken(link) {
  const token = link.get(TOKEN_KEY) ?? (await redeemLinkCode(link.get("code") ?? ""));
  if (token !== null) sessionStorage.setItem(TOKEN_KEY, token);
}

function loadToken() {
  return encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "");
}

const firstLink = readLink();
if (firstLink) {
  await storeToken(firstLink);
  history.replaceState(null, "", "/");
}

const store = new Store(new Api(loadToken()));
const { compositions } = store;
let isInputPreserved = false;
// The link of a device that has restarted on the same port differs only in its fragment.
addEventListener("hashchange", async ({ oldURL }) => {
  const link = readLink();
  if (!link) return;
  // The conversation stays open if it may have input to check.
  history.replaceState(null, "", compositions.listUnconfirmed().length > 0 ? oldURL : "/");
  await Promise.all([storeToken(link), compositions.journal.write()]);
  isInputPreserved = !compositions.journal.hasFailed;
  location.reload();
});
startClient(store, () => isInputPreserved);
