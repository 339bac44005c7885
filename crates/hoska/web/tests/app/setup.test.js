/** @file The ways in which a browser becomes a device, and in which data enters and leaves it. */

import assert from "node:assert/strict";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import {
  chooseFile,
  clickButton,
  findRow,
  openConversation,
  scanQrCode,
  sendText,
  showConversationList,
} from "../support/actions.js";
import { IS_FIREFOX } from "../support/browsers.js";
import { waitUntil } from "../support/processes.js";
import { testApp, waitForTexts } from "./support/fixture.js";

/** @import {Phone} from "./support/phone.js" */

/** @param {Phone} phone */
async function hasDevice(phone) {
  return (await (await phone.sendRequest("GET", "/app/device")).json()).exists;
}

/** @param {Phone} phone */
function openAccount({ page }) {
  return page.getByRole("button", { name: "Account and devices" }).click();
}

/** @param {import("../support/processes.js").Device} issuer */
async function approveRequest(issuer) {
  const [{ link_id }] = (await issuer.call("GET", "enrollment/links")).links;
  const path = `enrollment/links/${link_id}`;
  const { device_id } = await waitUntil(
    "the request has arrived",
    async () => (await issuer.call("GET", `${path}/requests`)).requests[0],
  );
  await issuer.call("POST", `${path}/approve`, { device_ids: [device_id] });
}

testApp("creates no keys until the storage is persistent", async (fixture) => {
  const phone = await fixture.startPhone(null, { isPersistent: false });
  await clickButton(phone.page, "Install and continue");
  await phone.page.getByText("has not granted permanent storage").waitFor();
  assert.equal(await phone.page.getByText("Set up Hoska").count(), 0);
  if (IS_FIREFOX) return;

  const session = await phone.page.context().newCDPSession(phone.page);
  assert.deepEqual((await session.send("Page.getInstallabilityErrors")).installabilityErrors, []);
  await session.send("Browser.grantPermissions", { permissions: ["durableStorage"] });
  await clickButton(phone.page, "Install and continue");
  await phone.createUser("Amina", fixture.network.networkFile);
  await session.send("Browser.resetPermissions");
  await phone.page.getByText("The browser may delete this device").waitFor();
});

testApp("a setup counts only once the user has the recovery key", async (fixture) => {
  const phone = await fixture.startPhone(null);
  const path = join(await fixture.createDirectory(), "network.json");
  await writeFile(path, "{}");
  await phone.submitSetup("New user with a network file", {
    "Your name": "Amina",
    "Network file": { path },
  });
  await phone.page.getByText("invalid network file").waitFor();
  await clickButton(phone.page, "Cancel");

  await phone.submitSetup("New user with a network file", {
    "Your name": "Amina",
    ...fixture.networkField,
  });
  const voidKey = await phone.page.locator(".recovery-key").innerText();
  await phone.stop("SIGKILL");
  await phone.start();
  await phone.page.getByText("Set up Hoska").waitFor();
  assert.equal(await hasDevice(phone), false);
  await phone.createUser("Amina", fixture.network.networkFile);
  assert.notEqual(phone.recoveryKey, voidKey);
});

testApp("a volunteer joins with a link, and adds a second phone by scanning", async (fixture) => {
  const [phone, sibling, laptop] = await Promise.all([
    fixture.startPhone(null),
    fixture.startPhone(null),
    fixture.network.startDevice("Bao"),
  ]);
  const groupId = await laptop.createGroup("Water", []);
  const fields = { label: "North", group_ids: [groupId], app_url: fixture.url };
  const { link } = await laptop.call("POST", "enrollment/links", fields);
  await phone.page.close();
  phone.page = await phone.openTab(new URL(link).hash);
  await clickButton(phone.page, "Continue");
  await phone.page.getByText("Bao invites you to North").waitFor();
  await phone.page.getByLabel("Your name").fill("Amina");
  await clickButton(phone.page, "Ask to join");
  await phone.confirmRecoveryKey();
  await phone.page.getByRole("heading", { name: "Waiting for approval" }).waitFor();
  assert.equal(phone.page.url(), fixture.url);
  await approveRequest(laptop);
  await openConversation(phone.page, "Water");
  await sendText(phone.page, "joined");

  await showConversationList(phone.page);
  await openAccount(phone);
  await clickButton(phone.page, "Add a device");
  await clickButton(sibling.page, "Join with a link");
  // A phone's screen has at least two pixels per CSS pixel, which this dense code needs.
  await scanQrCode(phone.page, sibling.page, 2);
  await clickButton(sibling.page, "Continue");
  await sibling.page.getByText("becomes a device of Amina").waitFor();
  await clickButton(sibling.page, "Ask to join");
  await approveRequest(phone);
  await openConversation(sibling.page, "Water");
  await sendText(sibling.page, "second");
  await waitForTexts(laptop, groupId, ["joined", "second"]);
});

testApp("a phone links another by its QR code, and a third recovers", async (fixture) => {
  const [{ phone, laptop, groupId }, sibling, successor] = await Promise.all([
    fixture.startGroup(),
    fixture.startPhone(null),
    fixture.startPhone(null),
  ]);
  await sibling.submitSetup("Link to my other device", fixture.networkField);
  await showConversationList(phone.page);
  await openAccount(phone);
  await clickButton(phone.page, "Link a device");
  await scanQrCode(sibling.page, phone.page);
  await clickButton(phone.page, "Link");
  await openConversation(sibling.page, "Water");
  await sendText(sibling.page, "linked");
  await waitForTexts(laptop, groupId, ["linked"]);

  const { user_id } = await phone.getIdentity();
  await Promise.all([phone.stop(), sibling.stop()]);
  const fields = { "Your name": "Amina", "Recovery key": phone.recoveryKey };
  await successor.submitSetup("Recover with my recovery key", {
    ...fields,
    ...fixture.networkField,
  });
  await openConversation(successor.page, "Water");
  await sendText(successor.page, "recovered");
  await waitForTexts(laptop, groupId, ["linked", "recovered"]);
  const authors = (await laptop.listMessages(groupId)).map((it) => it.author_user_id);
  assert.deepEqual(authors, [user_id, user_id]);
});

testApp("a volunteer without a network file recovers with a link", async (fixture) => {
  const [phone, lost, laptop] = await Promise.all([
    fixture.startPhone(null),
    fixture.network.startDevice("Amina"),
    fixture.network.startDevice("Bao"),
  ]);
  const groupId = await laptop.createGroup("Water", [lost]);
  const { user_id } = await lost.getIdentity();
  await lost.stop();
  const settings = { label: "North", group_ids: [groupId], approves_automatically: true };
  const { link } = await laptop.call("POST", "enrollment/links", settings);
  const fields = {
    "Your name": "Amina",
    "Recovery key": lost.recoveryKey,
    "Enrollment link": link,
  };
  await phone.submitSetup("Recover with my recovery key", fields);
  await openConversation(phone.page, "Water");
  await sendText(phone.page, "recovered");
  await waitForTexts(laptop, groupId, ["recovered"]);
  assert.equal((await laptop.listMessages(groupId))[0].author_user_id, user_id);
});

testApp("a backup restores in another browser and on the command line", async (fixture) => {
  const [{ phone, laptop, groupId }, successor] = await Promise.all([
    fixture.startGroup(),
    fixture.startPhone(null),
  ]);
  await laptop.sendTexts(groupId, ["old"]);
  await findRow(phone.page, "old").waitFor();
  await showConversationList(phone.page);
  await openAccount(phone);
  await clickButton(phone.page, "Back up");
  const backup = await phone.saveDownload(phone.page.getByText("Save the backup"));
  const { device_id } = await phone.getIdentity();
  await phone.stop();
  const directory = join(await fixture.createDirectory(), "backup");
  const path = join(directory, "device.db.age");
  await mkdir(directory);

  await writeFile(path, backup.subarray(0, -100));
  const fields = { "Backup file": { path }, "Its passphrase": phone.recoveryKey };
  await successor.submitSetup("Restore a backup", fields);
  await successor.page.getByText("truncated or damaged").waitFor();
  await clickButton(successor.page, "Cancel");
  await writeFile(path, backup);
  await successor.submitSetup("Restore a backup", fields);
  await openConversation(successor.page, "Water");
  await findRow(successor.page, "old").waitFor();
  await sendText(successor.page, "new");
  await waitForTexts(laptop, groupId, ["old", "new"]);
  assert.equal((await successor.getIdentity()).device_id, device_id);

  const native = await fixture.network.startDevice("Unused", { isOffline: true });
  await native.restoreBackup(directory, phone.recoveryKey);
  await waitForTexts(native, groupId, ["old"]);
});

testApp("exports and imports files without a connection", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  phone.uplink.cut();
  await sendText(phone.page, "carried out");
  await laptop.sendTexts(groupId, ["carried in"]);
  await showConversationList(phone.page);
  await phone.page.locator(".device-status").click();
  const exported = await phone.saveDownload(phone.page.getByText("Export to a file"));
  await laptop.importLines([`${exported}`]);
  const buffer = Buffer.from((await laptop.exportLines()).join("\n"));
  await chooseFile(phone.page, "Import a file", {
    name: "a.ndjson",
    mimeType: "text/plain",
    buffer,
  });
  for (const device of [laptop, phone]) {
    await waitForTexts(device, groupId, ["carried out", "carried in"]);
  }
});

testApp("a device whose credential is revoked takes another network file", async (fixture) => {
  const { networkFile, revokeCredential } = await fixture.network.issueCredential();
  const phone = await fixture.startPhone(null);
  await phone.createUser("Amina", networkFile);
  await revokeCredential();
  await phone.page.getByText("Relays refuse this device").first().waitFor();
  await openAccount(phone);
  await clickButton(phone.page, "Network file");
  const buffer = await readFile(fixture.network.networkFile);
  const file = { name: "network.json", mimeType: "application/json", buffer };
  await phone.page.getByLabel("Network file, from").setInputFiles(file);
  await clickButton(phone.page, "Replace");
  await waitUntil("the device has caught up", async () => {
    const connectivity = await phone.call("GET", "connectivity").catch(() => null);
    return connectivity?.is_caught_up;
  });
});
