# The browser's history can keep the API token

Row K20, local security. Status: fixed.

Known from the web client's security table. The link was valid until the device restarted.

**Cause.** The link had the token itself, and a page cannot delete a visit from the browser's history.

**Fix.** A link has a nonce and its MAC under the token. `POST /token` exchanges it once. `hoska web` needs no request to create one.

**Cost.** Each tab needs its own link. A link that was never opened stays valid until the device stops.

**Tests.** `web_link_opens_the_client_and_stays_out_of_the_log`, "a link opens the client once".
