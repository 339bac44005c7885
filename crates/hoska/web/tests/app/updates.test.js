/** @file A new version of the app's files, while tabs are open. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { cp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { clickButton, findComposerInput, findRow, sendText } from "../support/actions.js";
import { waitUntil } from "../support/processes.js";
import { APP_DIRECTORY, startAppServer } from "./support/app-server.js";
import { testApp, waitForTexts } from "./support/fixture.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page */
function readVersion(page) {
  return page.evaluate(() => document.scripts[0].src.split("/").at(-2)).catch(() => null);
}

/**
 * Publishes the current files again under the name `version`.
 * @param {string} directory
 * @param {string} version
 */
async function publishVersion(directory, version) {
  const [page, script] = await Promise.all(
    ["index.html", "service-worker.js"].map((name) => readFile(join(APP_DIRECTORY, name), "utf8")),
  );
  const original = /"version": "(\w+)"/.exec(script)?.[1] ?? "";
  await cp(join(APP_DIRECTORY, original), join(directory, version), { recursive: true });
  const newPage = page.replaceAll(original, version);
  const hash = (/** @type {string} */ text) => createHash("sha256").update(text).digest("base64");
  const newScript = script.replaceAll(original, version).replace(hash(page), hash(newPage));
  await writeFile(join(directory, "index.html"), newPage);
  await writeFile(join(directory, "service-worker.js"), newScript);
}

/**
 * Resolves with the final state of the installation.
 * @param {Page} page
 */
function installUpdate(page) {
  return page.evaluate(async () => {
    const registration = await navigator.serviceWorker.ready;
    return new Promise((resolve) => {
      registration.addEventListener("updatefound", () => {
        const { installing } = registration;
        installing?.addEventListener("statechange", () => resolve(installing.state));
      });
      // Browsers differ in whether a failed installation rejects this.
      registration.update().catch(() => {});
    });
  });
}

testApp("an update is whole, waits for input, and keeps drafts", async (fixture, context) => {
  const directory = await fixture.createDirectory();
  await cp(APP_DIRECTORY, directory, { recursive: true });
  const server = await startAppServer(directory);
  context.after(server.stop);
  fixture.url = server.url;
  const { phone, laptop, groupId } = await fixture.startGroup();
  const [firstTab, oldVersion] = [phone.page, await readVersion(phone.page)];

  await publishVersion(directory, "damaged");
  for (const suffix of ["", ".br", ".gz"]) {
    await writeFile(join(directory, `damaged/worker.js${suffix}`), "");
  }
  assert.equal(await installUpdate(firstTab), "redundant");

  await sendText(firstTab, "sent");
  await waitForTexts(laptop, groupId, ["sent"]);
  await findComposerInput(firstTab).fill("typed");
  const secondTab = await phone.openTab();
  await clickButton(secondTab, "New conversation");
  await secondTab.getByRole("dialog").getByRole("textbox").first().fill("Logistics");
  await publishVersion(directory, "next");
  assert.equal(await installUpdate(firstTab), "installed");
  await firstTab.bringToFront();
  await clickButton(firstTab, "Update");
  await firstTab.getByText("Another tab still runs the previous version").waitFor();
  assert.deepEqual(await Promise.all([firstTab, secondTab].map(readVersion)), ["next", oldVersion]);

  // The form's tab now has the device, from the files of its own version.
  phone.page = secondTab;
  phone.uplink.cut();
  await phone.sendTexts(groupId, ["queued"]);
  await secondTab.bringToFront();
  await clickButton(secondTab, "Cancel");
  await waitUntil(
    "the second tab has reloaded",
    async () => (await readVersion(secondTab)) === "next",
  );
  await firstTab.bringToFront();
  await findRow(firstTab, "queued").waitFor();
  await waitUntil(
    "the draft has returned",
    async () => (await findComposerInput(firstTab).inputValue()) === "typed",
  );
  phone.uplink.restore();
  await waitForTexts(laptop, groupId, ["sent", "queued"]);
});
