/** @file Input that is not yet sent, and sends that are not yet sealed. */

import assert from "node:assert/strict";
import {
  buildFile,
  buildTexts,
  chooseFile,
  clickButton,
  delayRequests,
  drawPhoto,
  findComposerInput,
  findRow,
  listComposerCards,
  openConversation,
  openConversationPage,
  sendText,
  waitForComposerText,
  openNewLink,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

const ATTACH_LABEL = "Attach photos or files";

/**
 * @param {Page} page
 * @param {string} text
 */
async function attachLocation(page, text) {
  await clickButton(page, "Attach a location");
  await page.getByLabel("Latitude and longitude").fill(text);
  await clickButton(page, "Attach");
}

/**
 * @param {Page} page
 * @param {string[]} expected
 */
async function waitForCards(page, expected) {
  await waitUntil(`the composer has ${expected}`, async () => {
    const isPending = await page.getByText("Attaching…").count();
    return !isPending && `${await listComposerCards(page)}` === `${expected}`;
  });
}

/**
 * Inserts an Exif segment with a GPS position and a camera's name into a JPEG.
 * @param {Buffer} jpeg
 */
function addExif(jpeg) {
  const tiff = Buffer.from(
    // A directory with Make and GPSInfo, then the GPS directory with GPSLatitudeRef.
    "4d4d002a00000008" +
      "0002" +
      "010f00020000000d00000038" +
      "882500040000000100000026" +
      "00000000" +
      "0001" +
      "00010002000000024e000000" +
      "00000000",
    "hex",
  );
  const payload = Buffer.concat([Buffer.from("Exif\0\0"), tiff, Buffer.from("SecretCamera\0")]);
  const header = Buffer.from([0xff, 0xe1, 0, payload.length + 2]);
  return Buffer.concat([jpeg.subarray(0, 2), header, payload, jpeg.subarray(2)]);
}

testEachScreen("unsent input survives a reload and a restart, and all is sent", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["Where?"]);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await findRow(page, "Where?").getByRole("button", { name: "Reply" }).click();
  await chooseFile(page, ATTACH_LABEL, buildFile("a.txt"));
  await attachLocation(page, "N ২৩.৮১ E ৯০.৪১");
  await chooseFile(page, ATTACH_LABEL, buildFile("b.txt"));
  await page.evaluate(() => {
    const dataTransfer = new DataTransfer();
    for (const name of ["c.txt", "d.txt", "e.txt"]) dataTransfer.items.add(new File([name], name));
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
  });
  const names = ["a.txt", "b.txt", "c.txt", "d.txt", "e.txt"];
  const cards = ["Reply to Amina", "23.81, 90.41", ...names];
  await waitForCards(page, cards);
  await clickButton(page, "Urgent");
  // Percent-encoded, this caption is longer than a URI can be.
  const text = "পানি ".repeat(2500).trim();
  await findComposerInput(page).fill(text);
  await waitUntil(
    "the device has the text",
    async () => (await bao.call("GET", `groups/${groupId}/composition`)).text === text,
  );

  await page.reload();
  await waitForCards(page, cards);
  await bao.restart({ isOffline: true });
  await openNewLink(page, bao);
  await page.getByText("You have an unsent message").waitFor();
  await openConversation(page, "Water");
  await waitForCards(page, cards);
  assert.equal(await findComposerInput(page).inputValue(), text);
  await clickButton(page, "Send");
  await waitForCards(page, []);
  assert.equal(await findComposerInput(page).inputValue(), "");

  await amina.importFrom(bao);
  const [question, first, ...rest] = await amina.listMessages(groupId);
  assert.deepEqual([first.text, first.urgent, first.parent], [text, true, question.event_id]);
  assert.equal(first.location?.longitude, 90.41);
  assert.deepEqual(
    [first, ...rest].flatMap(({ attachment }) => attachment?.name ?? []),
    names,
  );
});

testEachScreen("input during a send stays, and a refused file is named", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await chooseFile(page, ATTACH_LABEL, buildFile("a.txt"));
  await findComposerInput(page).fill("First");
  const releaseSend = await delayRequests(page, "POST", "/send");
  await clickButton(page, "Send");
  await chooseFile(page, ATTACH_LABEL, buildFile("b.txt"));
  await findComposerInput(page).pressSequentially("Second");
  await releaseSend();
  await findRow(page, "First").getByText("a.txt").waitFor();
  await waitForCards(page, ["b.txt"]);
  assert.equal(await findComposerInput(page).inputValue(), "Second");

  await chooseFile(page, ATTACH_LABEL, buildFile("large.bin", Buffer.alloc(17 * 1024 ** 2)));
  await page.getByText("Not attached. The file has 17.0 MiB").waitFor();
  await clickButton(page, "Send");
  await page.getByRole("alert").getByText("Not sent").waitFor();
  await clickButton(page, "Remove large.bin");
  await waitForCards(page, ["b.txt"]);
  await clickButton(page, "Send");
  await findRow(page, "Second").getByText("b.txt").waitFor();
  assert.equal((await bao.call("GET", `groups/${groupId}/operations`)).operations.length, 2);

  await bao.stop();
  await findComposerInput(page).fill("Third");
  await page.getByRole("alert").getByText("Only this tab has your text").waitFor();
});

testEachScreen("a queued send shows its content, and can be taken back", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["Which road?"]);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await findRow(page, "Which road?").getByRole("button", { name: "Reply" }).click();
  await clickButton(page, "Urgent");
  await attachLocation(page, "23,81");
  await page.getByRole("dialog").getByRole("alert").getByText("longitude").waitFor();
  await page.getByLabel("Latitude and longitude").fill("23,81 90,41");
  await clickButton(page, "Attach");
  await waitForCards(page, ["Reply to Amina", "23.81, 90.41"]);
  await sendText(page, "Go north");
  for (const text of ["Urgent", "Which road?", "23.81, 90.41", "Queued"]) {
    await findRow(page, "Go north").getByText(text).waitFor();
  }
  await clickButton(page, "Edit");
  await waitForCards(page, ["Reply to Amina", "23.81, 90.41"]);
  assert.equal(await findComposerInput(page).inputValue(), "Go north");
  await sendText(page, "Go south");
  await sendText(page, "Open the gates");
  await findRow(page, "Open the gates").getByRole("button", { name: "Cancel" }).click();
  await findRow(page, "Open the gates").waitFor({ state: "detached" });

  const releaseCancel = await delayRequests(page, "DELETE", "/operations/");
  await clickButton(page, "Cancel");
  await amina.importFrom(bao);
  await releaseCancel();
  await page.getByRole("dialog", { name: "The message has left" }).waitFor();
  const messages = (await amina.listMessages(groupId)).map(({ text, urgent }) => [text, urgent]);
  assert.deepEqual(messages, [
    ["Which road?", false],
    ["Go south", true],
  ]);
});

testEachScreen("the file of a failed send can be saved", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const file = buildFile("survey.txt");
  await chooseFile(page, ATTACH_LABEL, file);
  await sendText(page, "The survey");
  await findComposerInput(page).fill("Half a sentence");
  await amina.removeMember(groupId, bao);
  await bao.importFrom(amina);
  const row = findRow(page, "The survey");
  await row.getByText("Failed").waitFor();
  assert.deepEqual(
    await fixture.saveDownload(row.getByRole("button", { name: "survey.txt" })),
    file.buffer,
  );
  assert.equal(await findComposerInput(page).inputValue(), "Half a sentence");
  assert(await page.getByRole("button", { name: "Send", exact: true }).isDisabled());
});

testEachScreen("a photo keeps its metadata only on request", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  // Encoding this again does not make it smaller.
  const jpeg = addExif(await drawPhoto(page, { width: 1200, type: "image/jpeg", quality: 0.05 }));
  for (const choice of ["Default", "Original", "Metadata"]) {
    await chooseFile(page, ATTACH_LABEL, buildFile("roof.jpg", jpeg, "image/jpeg"));
    if (choice !== "Default") {
      await clickButton(page, "Original");
      await page.getByLabel("Keep its metadata").setChecked(choice === "Metadata");
      await clickButton(page, "Attach");
      await page.getByRole("dialog").waitFor({ state: "detached" });
    }
    await sendText(page, choice);
  }
  const { operations } = await bao.call("GET", `groups/${groupId}/operations`);
  const results = [];
  for (const { operation_id, text } of operations) {
    const content = await bao.call("GET", `operations/${operation_id}/attachment`);
    results.push([text, content.includes("SecretCamera")]);
  }
  assert.deepEqual(results, [
    ["Default", false],
    ["Original", false],
    ["Metadata", true],
  ]);
});

testEachScreen("an animation is not reduced to its first frame", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  // The header with two colors, and a frame of one pixel.
  const header = "47494638396101000100800000000000ffffff";
  const frame = "21f904000a0000002c0000000001000100000202440100";
  const gif = Buffer.from(`${header}${frame.repeat(500)}3b`, "hex");
  await chooseFile(page, ATTACH_LABEL, buildFile("radar.gif", gif, "image/gif"));
  await waitForCards(page, ["radar.gif"]);
});

testEachScreen("a raw photo is refused until the user keeps its metadata", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const file = buildFile("roof.raf", "FUJIFILMCCD-RAW 0201", "application/octet-stream");
  await chooseFile(page, ATTACH_LABEL, file);
  await page.getByText("it can be sent only with its metadata").waitFor();
  await clickButton(page, "Original");
  await page.getByLabel("Keep its metadata").check();
  await clickButton(page, "Attach");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await sendText(page, "The roof");
  await findRow(page, "The roof").getByText("roof.raf").waitFor();
});

testEachScreen("a position shows only the digits that its accuracy supports", async (fixture) => {
  const { amina, bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await page.context().grantPermissions(["geolocation"]);
  await page.context().setGeolocation({ latitude: 23.81234, longitude: 90.41256, accuracy: 2500 });
  await clickButton(page, "Attach a location");
  await clickButton(page, "Use my position");
  await page.getByText("Accurate to about 2,500 m").waitFor();
  await clickButton(page, "Attach");
  await sendText(page, "Here");
  await amina.importFrom(bao);
  const row = findRow(await openConversationPage(fixture, amina), "Here");
  await row.getByText("23.81, 90.41", { exact: true }).waitFor();
  await row.getByText("Accurate to about 2,500 m").waitFor();
});

testEachScreen("fast typing loses no key, and a second tab shares the input", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const texts = buildTexts("Line with words", 8);
  await findComposerInput(page).focus();
  const releaseSends = await delayRequests(page, "POST", "/send");
  for (const [index, text] of texts.entries()) {
    await page.keyboard.type(text);
    await page.keyboard.press("Control+Enter");
    await page.keyboard.press("Control+Enter");
    if (index === 2) await releaseSends();
  }
  await page.keyboard.type("Unsent");
  await findRow(page, texts[7]).waitFor();
  const { operations } = await bao.call("GET", `groups/${groupId}/operations`);
  assert.deepEqual(
    operations.map((/** @type {{text: string}} */ { text }) => text),
    texts,
  );

  const otherPage = await openConversationPage(fixture, bao);
  await waitForComposerText(otherPage, "Unsent");
  await clickButton(otherPage, "Send");
  await waitForComposerText(page, "");
});

testEachScreen("pasted cells attach no picture of themselves", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await findComposerInput(page).evaluate((input) => {
    const pastes = { "cells.txt": ["text/plain", "text/html", "Files"], "copy.txt": ["Files"] };
    for (const [name, types] of Object.entries(pastes)) {
      const clipboardData = { types, files: [new File(["content"], name)] };
      input.dispatchEvent(Object.assign(new Event("paste"), { clipboardData }));
    }
  });
  await waitForCards(page, ["copy.txt"]);
});

testEachScreen("an original photo keeps its position and its caption", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const jpeg = await drawPhoto(page, { width: 1200, type: "image/jpeg", quality: 0.05 });
  await chooseFile(page, ATTACH_LABEL, buildFile("roof.jpg", jpeg, "image/jpeg"));
  await chooseFile(page, ATTACH_LABEL, buildFile("b.txt"));
  await waitForCards(page, ["roof.jpg", "b.txt"]);
  await clickButton(page, "Original");
  await clickButton(page, "Attach");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await sendText(page, "The roof");
  await findRow(page, "The roof").getByText("roof.jpg").waitFor();
});
