/** @file The app's store under kills, damage and a full quota. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import {
  clickButton,
  findComposerInput,
  openConversation,
  showConversationList,
} from "../support/actions.js";
import { IS_FIREFOX } from "../support/browsers.js";
import { waitUntil } from "../support/processes.js";
import { testApp, waitForTexts } from "./support/fixture.js";

/** @import {Phone} from "./support/phone.js" */

const BATCH_LENGTH = 10_000;

/**
 * Restarts the browser with a page of the app's origin that does not start the device.
 * @param {Phone} phone
 */
async function openFiles(phone) {
  await phone.stop();
  const page = await (await phone.launch()).newPage();
  await page.goto(`${phone.url}icon.svg`);
  return page;
}

/**
 * Overwrites the start of one of the origin's files while the app is not running.
 * @param {Phone} phone
 * @param {string} name
 */
async function damageFile(phone, name) {
  const page = await openFiles(phone);
  await page.evaluate(async (name) => {
    const file = await (await navigator.storage.getDirectory()).getFileHandle(name);
    const stream = await file.createWritable({ keepExistingData: true });
    await stream.write("torn");
    await stream.close();
  }, name);
}

testApp("kills in the middle of a cascade lose and repeat nothing", async (fixture) => {
  const [phone, laptop] = await Promise.all([
    fixture.startPhone("Amina"),
    fixture.network.startDevice("Bao", { isOffline: true }),
  ]);
  const groupId = await laptop.createGroup("Water", [phone]);
  const controlLines = await laptop.exportLines();
  const texts = Array.from({ length: 3 * BATCH_LENGTH }, (_, index) => `${index}`);
  for (let start = 0; start < texts.length; start += BATCH_LENGTH) {
    await laptop.sendTexts(groupId, texts.slice(start, start + BATCH_LENGTH));
  }
  phone.uplink.cut();
  const laterLines = (await laptop.exportLines()).filter((line) => !controlLines.includes(line));
  await phone.call("POST", "import", new Blob([laterLines.join("\n")]));
  assert((await phone.call("GET", "status")).held >= texts.length);
  await phone.call("POST", "import", controlLines.join("\n"));

  let interruptionCount = 0;
  for (let sequence = 0; interruptionCount < 3; interruptionCount++) {
    const status = await phone.call("GET", "status");
    assert(status.sequence >= sequence, "the feed has lost entries that it had shown");
    if (status.pending === 0) break;
    sequence = status.sequence;
    await phone.stop("SIGKILL");
    await phone.start();
  }
  // Work that remains after a restart shows that the kill before it was within the cascade.
  assert(interruptionCount >= 2, `only ${interruptionCount} kills had pending work`);
  await waitUntil("pending is 0", async () => (await phone.call("GET", "status")).pending === 0);
  const received = [];
  for (let after = 0; ;) {
    const { entries } = await phone.call("GET", `feed?after=${after}&limit=10000&messages=true`);
    if (entries.length === 0) break;
    for (const { message } of entries) if (message) received.push(message.text);
    after = entries.at(-1).sequence;
  }
  assert.deepEqual(received.sort(), texts.toSorted());
});

testApp("a locked store has no plaintext, and starts only with its passphrase", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  const [passphrase, text] = ["seven wet sandbags", "48 Willow Crescent"];
  const hasPlaintext = async () => {
    const page = await openFiles(phone);
    const contents = await page.evaluate(async () => {
      const root = /** @type {any} */ (await navigator.storage.getDirectory());
      const contents = [];
      for await (const file of root.values()) contents.push(await (await file.getFile()).text());
      return contents.filter((it) => /Willow Crescent|CREATE TABLE/.test(it)).length;
    });
    phone.page = await phone.openTab();
    return contents > 0;
  };
  phone.uplink.cut();
  await phone.sendTexts(groupId, [text]);
  assert(await hasPlaintext());
  await phone.call("PUT", "store-lock", { passphrase });
  assert(!(await hasPlaintext()));

  await phone.page.getByLabel("Passphrase").fill("Not the passphrase");
  await clickButton(phone.page, "Unlock");
  await phone.page.getByRole("alert").getByText("does not unlock").waitFor();
  await phone.page.getByLabel("Passphrase").fill(passphrase);
  await clickButton(phone.page, "Unlock");
  await phone.waitForConversations();
  const network = await readFile(fixture.network.networkFile, "utf8");
  assert(
    (await phone.sendRequest("PUT", "/app/network", JSON.stringify({ network, passphrase }))).ok,
  );
  assert((await phone.sendRequest("POST", "/app/backup", "{}")).ok);
  phone.uplink.restore();
  await waitForTexts(laptop, groupId, [text]);
});

testApp("either copy of the file table can be torn", async (fixture) => {
  const phone = await fixture.startPhone("Amina");
  const { device_id } = await phone.getIdentity();
  for (const name of ["file-0", "file-1"]) {
    await damageFile(phone, name);
    phone.page = await phone.openTab();
    assert.equal((await phone.getIdentity()).device_id, device_id);
  }
  await damageFile(phone, "file-0");
  await damageFile(phone, "file-1");
  phone.page = await phone.openTab();
  await phone.page.getByText("both copies of the file table are damaged").waitFor();
});

testApp(
  "a full quota refuses visibly, and loses nothing",
  async (fixture) => {
    const { phone, laptop, groupId } = await fixture.startGroup();
    await showConversationList(phone.page);
    const { usage = 0 } = await phone.page.evaluate(() => navigator.storage.estimate());
    await phone.setQuota(usage + (24 << 20));
    /** @type {string[]} */
    const accepted = [];
    for (;;) {
      const text = randomBytes(24 << 10).toString("hex");
      const path = `/v1/groups/${groupId}/messages`;
      const response = await phone.sendRequest("POST", path, JSON.stringify({ text }));
      if (!response.ok) {
        assert.equal((await response.json()).error.code, "storage_full");
        break;
      }
      assert(accepted.push(text) < 1000, "the quota has no effect");
    }
    await phone.page.getByText("This device is full").first().waitFor();
    await openConversation(phone.page, "Water");
    // Pages that were freed since may hold a few more.
    const refusal = phone.page.getByText(/disk is full/);
    while ((await refusal.count()) === 0) {
      const text = `${accepted.length} `.padEnd(60_000, "x");
      await findComposerInput(phone.page).fill(text);
      await clickButton(phone.page, "Send");
      const isStored = async () => {
        const path = `groups/${groupId}/messages?order=descending&limit=1`;
        return (await phone.call("GET", path)).messages[0].text === text;
      };
      await waitUntil(
        "it is stored or refused",
        async () => (await refusal.count()) > 0 || isStored(),
      );
      if (await isStored()) accepted.push(text);
    }
    await laptop.sendMessage(groupId, { text: "evacuate", urgent: true });
    await phone.page.locator(".urgent-bar").getByText("evacuate").waitFor();

    await phone.stop("SIGKILL");
    await phone.start();
    await phone.sendTexts(groupId, ["again"]);
    await waitForTexts(laptop, groupId, [...accepted, "evacuate", "again"]);
  },
  { skip: IS_FIREFOX && "Firefox has no quota for persistent storage" },
);
