/** @file Pins, mutes, announcements, forwarding, photos and voice notes, through real relays. */

import assert from "node:assert/strict";
import {
  chooseFile,
  chooseMessageAction,
  clickButton,
  drawPhoto,
  findComposerInput,
  findRow,
  openConversation,
  openConversationPage,
  showConversationList,
} from "./support/actions.js";
import { IS_FIREFOX } from "./support/browsers.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/**
 * @param {Page} page
 * @param {string[]} expected
 */
function waitForTitles(page, expected) {
  const titles = page.locator(".conversation-link .conversation-title");
  return waitUntil(
    `the list is ${expected}`,
    async () => `${await titles.allTextContents()}` === `${expected}`,
  );
}

testEachScreen("a pin leads the list, and only urgent messages pass a mute", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const roadsId = await amina.createGroup("Roads", [bao]);
  const page = await openConversationPage(fixture, bao);
  await clickButton(page, "Conversation options");
  for (const [name, flag] of [
    ["Pin", "Pinned"],
    ["Mute", "Muted"],
  ]) {
    await page.getByRole("checkbox", { name }).check();
    await page.getByLabel(flag).waitFor({ state: "attached" });
  }
  await clickButton(page, "Close");
  await showConversationList(page);
  await page.reload();
  await amina.sendTexts(groupId, ["Muted news"]);
  await page.getByText("Muted news").waitFor();
  await amina.sendTexts(roadsId, ["Bridge closed"]);
  await page.getByText("Bridge closed").waitFor();
  await waitForTitles(page, ["Water", "Roads"]);
  assert.equal(await page.title(), "(1) Hoska");

  await clickButton(page, "Unread");
  await waitForTitles(page, ["Roads"]);
  await amina.sendMessage(groupId, { text: "Evacuate", urgent: true });
  await page.locator(".urgent-bar").getByText("Evacuate").waitFor();
  await waitForTitles(page, ["Water", "Roads"]);
});

testEachScreen("an announcement has one list of receipts", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const [carlos] = await fixture.startOfflineDevices(["Carlos"]);
  const roadsId = await amina.createGroup("Roads", [bao, carlos]);
  const page = await fixture.openPage(amina);
  await waitForTitles(page, ["Roads", "Water"]);
  await clickButton(page, "Announcements");
  await clickButton(page, "New announcement");
  await page.getByRole("textbox", { name: "Text" }).fill("The dam has broken");
  await clickButton(page, "Send as urgent");
  await page.getByText("Choose at least one conversation").waitFor();
  await clickButton(page, "Select the listed groups");
  await clickButton(page, "Send as urgent");
  await page.getByText("Delivered to 1 of 2").waitFor();
  await page.getByRole("listitem").filter({ hasText: "Carlos" }).getByText("Not yet").waitFor();
  await Promise.all([groupId, roadsId].map((id) => bao.waitForUnreadCount(id, 1)));
  await carlos.restart({ isOffline: false });
  await page.getByText("Delivered to 2 of 2").waitFor();
});

testEachScreen("a photo shows unasked, is forwarded, and stays deleted", async (fixture) => {
  const { amina, bao } = await fixture.startConnectedGroup();
  await bao.createGroup("Roads", [amina]);
  const [sender, reader] = await Promise.all(
    [amina, bao].map((it) => openConversationPage(fixture, it)),
  );
  const buffer = await drawPhoto(sender, { width: 800, type: "image/jpeg" });
  await chooseFile(sender, "Attach photos or files", {
    name: "dam.jpg",
    mimeType: "image/jpeg",
    buffer,
  });
  await findComposerInput(sender).fill("The dam");
  await clickButton(sender, "Send");
  await reader.getByRole("img", { name: "dam.jpg" }).waitFor();

  await chooseMessageAction(reader, "The dam", "Forward");
  await reader.getByRole("radio", { name: "Roads" }).check();
  await clickButton(reader, "Forward");
  await showConversationList(sender);
  await openConversation(sender, "Roads");
  await sender
    .locator(".row", { hasText: "Forwarded from Amina:" })
    .getByRole("img", { name: "dam.jpg" })
    .waitFor();

  await reader.getByRole("img", { name: "dam.jpg" }).click();
  await clickButton(reader, "Delete from this device");
  await clickButton(reader, "Delete");
  const downloadButton = findRow(reader, "The dam").getByText(/· Download$/);
  await downloadButton.waitFor();
  await reader.reload();
  await downloadButton.waitFor();
});

testEachScreen("a voice note is recorded and played", async (fixture) => {
  const { amina, bao } = await fixture.startConnectedGroup();
  const sender = await openConversationPage(fixture, amina);
  if (!IS_FIREFOX) await sender.context().grantPermissions(["microphone"]);
  await clickButton(sender, "Record a voice note");
  await sender
    .getByRole("timer")
    .filter({ hasNotText: /0:0[01]/ })
    .waitFor();
  await clickButton(sender, "Stop and attach");
  await sender.locator(".composer-extras").getByText("KiB").waitFor();
  await clickButton(sender, "Send");

  const reader = await openConversationPage(fixture, bao);
  const audio = reader.locator("audio");
  await audio.evaluate((element) =>
    Object.assign(/** @type {HTMLAudioElement} */ (element), { muted: true }).play(),
  );
  await waitUntil("a second has played", () =>
    audio.evaluate((element) => /** @type {HTMLAudioElement} */ (element).currentTime > 1),
  );
});

testEachScreen("a click opens a conversation that changes during the press", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const page = await fixture.openPage(bao);
  const link = page.locator(".conversation-link");
  await link.locator(".conversation-title").hover();
  await page.mouse.down();
  await amina.sendTexts(groupId, ["welcome"]);
  await link.getByText("welcome").waitFor();
  await page.mouse.up();
  await findRow(page, "welcome").waitFor();
});
