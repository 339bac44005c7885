#!/usr/bin/env node
/**
 * @file Makes the app in a browser look like `hoska device`, for `check/browser.py`.
 *
 * `bridge.js device --data-dir DIRECTORY [--offline]` keeps a browser profile in the directory, and
 * forwards HTTP requests to the app at `HOSKA_APP_URL`. At its first start, it restores the backup
 * in `DIRECTORY/backup`. The uplink is cut while the file `HOSKA_DEAD_ZONE_FILE` exists.
 */

import { once } from "node:events";
import { existsSync } from "node:fs";
import { rename, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { Phone } from "./support/phone.js";

const DEAD_ZONE_POLL_INTERVAL_MS = 20;

const { values } = parseArgs({
  allowPositionals: true,
  options: { "data-dir": { type: "string" }, offline: { type: "boolean" } },
});
const { HOSKA_APP_URL = "", HOSKA_DEAD_ZONE_FILE = "", HOSKA_BACKUP_PASSPHRASE = "" } = process.env;
const directory = values["data-dir"] ?? "";
const phone = new Phone(directory, HOSKA_APP_URL);

function updateUplink() {
  if (values.offline || existsSync(HOSKA_DEAD_ZONE_FILE)) phone.uplink.cut();
  else phone.uplink.restore();
}

/**
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 */
async function forwardRequest(request, response) {
  const { method = "", url = "", headers } = request;
  if (headers.accept !== "text/event-stream") {
    const result = await phone.sendRequest(method, url, await text(request));
    return response.writeHead(result.status).end(Buffer.from(await result.arrayBuffer()));
  }
  const reader = await phone.page.evaluateHandle(async (path) => {
    const { connection } = await import(document.scripts[0].src);
    const headers = { Accept: "text/event-stream" };
    const { body } = await connection.fetch(path, { method: "GET", headers });
    return body.pipeThrough(new TextDecoderStream()).getReader();
  }, `${url}?after=${headers["last-event-id"]}`);
  response.flushHeaders();
  while (!response.destroyed) {
    response.write(await reader.evaluate(async (it) => (await it.read()).value));
  }
}

await phone.uplink.start();
updateUplink();
setInterval(updateUplink, DEAD_ZONE_POLL_INTERVAL_MS);
await phone.launch();
await writeFile(join(directory, "browser.pid"), `${phone.processId}`);
phone.page = await phone.openTab();
const backupDirectory = join(directory, "backup");
if (existsSync(backupDirectory)) {
  const file = { path: join(backupDirectory, "device.db.age") };
  const fields = { "Backup file": file, "Its passphrase": HOSKA_BACKUP_PASSPHRASE };
  await phone.submitSetup("Restore a backup", fields);
  await phone.waitForConversations();
  await rm(backupDirectory, { recursive: true });
}
await phone.getIdentity();

const server = createServer({ keepAliveTimeout: 0 }, (request, response) =>
  forwardRequest(request, response).catch((error) => {
    console.error(error);
    response.destroy();
  }),
);
await once(server.listen(0, "127.0.0.1"), "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
const path = join(directory, "api.json");
await writeFile(`${path}.partial`, JSON.stringify({ url: `http://127.0.0.1:${port}`, token: "" }));
await rename(`${path}.partial`, path);
