/** @file Files that are carried between devices, and the space that the device uses. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import {
  buildFile,
  buildTexts,
  chooseFile,
  clickButton,
  drawPhoto,
  findComposerInput,
  findRow,
  openConversation,
  openConversationPage,
  showConversationList,
  openNewLink,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page */
function openConnectionDialog(page) {
  return page.locator(".device-status").click();
}

/**
 * Imports a file, and returns the tone and the text of the outcome.
 * @param {Page} page
 * @param {Buffer} content
 */
async function importFile(page, content) {
  await openConnectionDialog(page);
  await chooseFile(page, "Import a file", buildFile("events.ndjson", content));
  const notice = page.getByRole("dialog").getByRole("status").locator(".notice:not(.tone-busy)");
  const outcome = `${await notice.getAttribute("class")}: ${await notice.textContent()}`;
  await clickButton(page, "Close");
  return outcome;
}

testEachScreen(
  "a carried file is checked, and its carrier learns of the upload",
  async (fixture) => {
    const { amina, groupId } = await fixture.startGroup();
    const [carrier] = await fixture.startOfflineDevices(["Dana"]);
    await amina.sendTexts(groupId, buildTexts("Report", 22));
    const exporter = await fixture.openPage(amina);
    await openConnectionDialog(exporter);
    const file = await fixture.saveDownload(
      exporter.getByRole("button", { name: "Export to a file" }),
    );

    const page = await fixture.openPage(carrier);
    const png = await drawPhoto(page, { width: 64, type: "image/png" });
    assert.match(await importFile(page, png), /tone-danger: The import failed/);
    assert.match(await importFile(page, Buffer.alloc(0)), /tone-danger: The import failed/);
    const truncated = file.subarray(0, file.indexOf("\n", file.length / 2) + 1);
    assert.match(await importFile(page, truncated), /tone-danger: The import is incomplete/);
    assert.match(await importFile(page, file), /tone-good: The whole file was imported/);
    await page.getByRole("button", { name: "This device may have the only copy" }).waitFor();
    assert.equal(await page.getByText("waiting for").count(), 0);
    await openConnectionDialog(page);
    const unsavedCount = page
      .locator(".facts > div", { hasText: "Not yet on two relays" })
      .locator("dd");
    assert(Number(await unsavedCount.textContent()) >= 22);

    await carrier.restart({ isOffline: false });
    await openNewLink(page, carrier);
    await page.getByText("The last import was uploaded").click();
    await page.getByRole("dialog").getByText("imported events were uploaded").waitFor();
    assert.equal(await page.getByText("waiting for").count(), 0);

    await carrier.call("DELETE", "storage/carried");
    assert((await carrier.call("GET", "status")).expired > 0);
    await page.reload();
    await page.getByText("Up to date").waitFor();
    assert.equal(await page.getByText("expired while waiting").count(), 0);
  },
);

testEachScreen("downloaded files and left conversations can be deleted", async (fixture) => {
  const [amina, bao] = await Promise.all(["Amina", "Bao"].map((name) => fixture.startDevice(name)));
  const groupId = await amina.createGroup("Water", [bao]);
  const page = await openConversationPage(fixture, bao);
  for (const name of ["a.bin", "b.bin"]) {
    const path = `groups/${groupId}/files?name=${name}&text=Caption+${name}`;
    await amina.call("POST", path, new Blob([randomBytes(300_000)]));
    await findRow(page, `Caption ${name}`).getByRole("button", { name: "Download" }).click();
    await findRow(page, `Caption ${name}`).getByRole("link", { name: "Save" }).waitFor();
  }
  const getFileSize = async () => (await bao.call("GET", "storage")).groups[0].file_size;
  const initialSize = await getFileSize();
  await clickButton(page, "Delete from this device");
  await clickButton(page, "Delete");
  await findRow(page, "Caption b.bin").getByRole("button", { name: "Download" }).waitFor();
  assert((await getFileSize()) <= initialSize - 300_000);

  await showConversationList(page);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Storage");
  await clickButton(page, "Delete files");
  await clickButton(page, "Delete");
  await page.getByText("Files 0 B").waitFor();
  assert.equal(await page.getByRole("button", { name: "Delete", exact: true }).count(), 0);
  await clickButton(page, "Close");
  await clickButton(page, "Close");

  await openConversation(page, "Water");
  await amina.removeMember(groupId, bao);
  await clickButton(page, "Delete");
  await page.getByRole("dialog", { name: "Delete Water?" }).waitFor();
  await clickButton(page, "Delete");
  await page.getByText("No conversations yet").waitFor();
  assert.deepEqual((await bao.call("GET", "groups")).groups, []);
});

testEachScreen(
  "a full device says so, and still reads and sends urgent messages",
  async (fixture) => {
    const [amina, bao] = await Promise.all(
      ["Amina", "Bao"].map((name) => fixture.startDevice(name)),
    );
    const groupId = await amina.createGroup("Water", [bao]);
    await bao.importFrom(amina);
    await bao.restartOnFullDisk();
    const page = await openConversationPage(fixture, bao);
    await amina.sendMessage(groupId, { text: "Evacuate now", urgent: true });
    await findRow(page, "Evacuate now").getByRole("button", { name: "Dismiss" }).click();
    await page.locator(".urgent-bar").waitFor({ state: "hidden" });
    await bao.waitForUnreadCount(groupId, 0);
    await bao.waitUntilFull();
    await page.getByRole("main").getByText("This device is full").waitFor();

    await findComposerInput(page).fill("We are leaving");
    await chooseFile(page, "Attach photos or files", buildFile("map.bin", randomBytes(300_000)));
    await page.getByText("Not attached").waitFor();
    await clickButton(page, "Remove map.bin");
    await clickButton(page, "Urgent");
    await clickButton(page, "Send");
    await findRow(page, "We are leaving").getByText("Saved").waitFor();
    await clickButton(page, "Free space");
    await page.getByRole("dialog", { name: "Storage" }).getByText("Water").waitFor();
  },
);

testEachScreen("an own photo that was deleted is not downloaded unasked", async (fixture) => {
  const [amina, bao] = await Promise.all(["Amina", "Bao"].map((name) => fixture.startDevice(name)));
  const groupId = await amina.createGroup("Water", [bao]);
  const page = await openConversationPage(fixture, amina);
  const photo = new Blob([
    new Uint8Array(await drawPhoto(page, { width: 400, type: "image/png" })),
  ]);
  await amina.call(
    "POST",
    `groups/${groupId}/files?name=a.png&media_type=image/png&text=Dam`,
    photo,
  );
  await findRow(page, "Dam").getByRole("img", { name: "a.png" }).waitFor();
  await findRow(page, "Dam").getByText("Saved").waitFor();
  await amina.call("DELETE", `groups/${groupId}/files`);
  await page.reload();
  const button = findRow(page, "Dam").getByRole("button", { name: "Download" });
  await button.waitFor();
  assert.equal((await amina.call("GET", "storage")).groups[0].file_size, 0);
  await button.click();
  await findRow(page, "Dam").getByRole("img", { name: "a.png" }).waitFor();
});

testEachScreen("a direct message is Delivered without a relay", async (fixture) => {
  const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
  const groupId = await amina.createGroup("Direct", [bao], true);
  await amina.sendTexts(groupId, ["Come to the gate"]);
  await bao.importFrom(amina);
  await waitUntil("Bao's acknowledgment has arrived", async () => {
    await amina.importFrom(bao);
    return (await amina.listMessages(groupId))[0].acknowledged_by.length > 0;
  });
  const row = findRow(await openConversationPage(fixture, amina, "Bao"), "Come to the gate");
  await row.getByText("Delivered").waitFor();
  await row.getByText("Sending").waitFor();
});
