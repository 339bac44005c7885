/** @file Two compositions are never joined, and typed text outlasts a device that stops. */

import assert from "node:assert/strict";
import {
  buildFile,
  chooseFile,
  clickButton,
  delayRequests,
  findComposerInput,
  findRow,
  listComposerCards,
  openConversation,
  openConversationPage,
  sendText,
  waitForComposerText,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */
/** @import {Fixture} from "./support/fixture.js" */
/** @import {Device} from "./support/processes.js" */

/**
 * @param {Page} page
 * @param {string} text
 */
function findOtherComposition(page, text) {
  return page.locator(".composer-others .card", { has: page.getByText(text, { exact: true }) });
}

/**
 * @param {Device} device
 * @param {string} groupId
 * @param {number} count
 */
function waitForOperations(device, groupId, count) {
  return waitUntil(`the device has ${count} operations`, async () => {
    const operations = await device.listOperations(groupId);
    return operations.length === count && operations;
  }).then((operations) => operations || []);
}

/**
 * Sends "The bridge is NOT safe" to a device that has stored only its start, and kills the device.
 * @param {Fixture} fixture
 */
async function sendToPausedDevice(fixture) {
  const { amina, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, amina);
  await findComposerInput(page).fill("The bridge is");
  await amina.waitForStoredText(groupId, "The bridge is");
  amina.pause();
  await page.keyboard.type(" NOT safe");
  await page.keyboard.press("Control+Enter");
  await page.getByText("Waiting for the device").waitFor();
  await amina.stop("SIGKILL");
  await page.getByRole("main").getByText("Hoska is not running").waitFor();
  return { amina, groupId, page };
}

/**
 * Starts a group in which Bao has two questions.
 * @param {Fixture} fixture
 */
async function startQuestions(fixture) {
  const { amina, bao, groupId } = await fixture.startGroup();
  const questions = ["Is the road open?", "Is anyone hurt?"];
  await amina.sendTexts(groupId, questions);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  const startReply = (/** @type {number} */ index) =>
    findRow(page, questions[index]).getByRole("button", { name: "Reply" }).click();
  const parentIds = (await bao.listMessages(groupId)).map(({ event_id }) => event_id);
  return { bao, groupId, page, startReply, parentIds };
}

for (const isClosed of [false, true]) {
  const state = isClosed ? "closed" : "open";
  testEachScreen(
    `a new tab completes the send of a killed device's ${state} tab`,
    async (fixture) => {
      const { amina, groupId, page } = await sendToPausedDevice(fixture);
      const context = page.context();
      if (isClosed) await page.close();
      await amina.restart({ isOffline: true, port: amina.port });
      const newPage = await fixture.openTab(amina, context);
      const [operation] = await waitForOperations(amina, groupId, 1);
      assert.equal(operation.text, "The bridge is NOT safe");
      await openConversation(newPage, "Water");
      await findRow(newPage, "The bridge is NOT safe")
        .getByRole("button", { name: "Cancel" })
        .click();
      await waitForOperations(amina, groupId, 0);
      await amina.waitForStoredText(groupId, "");
      assert.equal(await findComposerInput(newPage).inputValue(), "");
      if (isClosed) return;

      // The old tab must not repeat the send, which the user has cancelled since.
      await page.getByText("Another tab has taken over").waitFor();
      await page.evaluate((link) => void (location.href = link), await amina.createLink());
      await sendText(page, "Later");
      assert.equal((await amina.listOperations(groupId)).length, 1);
    },
  );
}

testEachScreen(
  "a tab that cannot reach the device says that it has the only copy",
  async (fixture) => {
    const { page } = await sendToPausedDevice(fixture);
    const warning = page.getByRole("main").getByText("has not confirmed 1 message");
    await warning.waitFor();
    await findOtherComposition(page, "The bridge is NOT safe")
      .getByRole("button", { name: "Copy" })
      .waitFor();
    const storedValues = await page.evaluate(() => Object.values(localStorage));
    assert.equal(storedValues.length, 1);
    assert(![storedValues[0], atob(storedValues[0])].some((value) => value.includes("bridge")));
  },
);

for (const isSealed of [true, false]) {
  const state = isSealed ? "sealed" : "queued";
  testEachScreen(`a recovered send is refused after a ${state} addition`, async (fixture) => {
    const { amina, groupId, page } = await sendToPausedDevice(fixture);
    const [dana] = await fixture.startOfflineDevices(["Dana"]);
    await amina.restart({ isOffline: true, port: amina.port });
    await amina.sendTexts(groupId, ["Ahead of the addition"]);
    const contacts = [(await dana.getIdentity()).contact];
    await amina.call("POST", `groups/${groupId}/members`, { contacts });
    if (isSealed) await amina.exportLines();
    const newPage = await fixture.openTab(amina, page.context());
    await newPage.getByText("A message was not sent in Water").waitFor();
    await openConversation(newPage, "Water");
    await findOtherComposition(newPage, "The bridge is NOT safe")
      .getByText(/Dana (was|is being) added/)
      .waitFor();
    assert.equal((await amina.listOperations(groupId)).length, 1);
  });
}

testEachScreen("replies to a stopped device stay apart across its restart", async (fixture) => {
  const { bao, groupId, page, startReply, parentIds } = await startQuestions(fixture);
  await findRow(page, "Is anyone hurt?").waitFor();
  await bao.stop();
  for (const [index, text] of ["Yes", "No"].entries()) {
    await startReply(index);
    await findComposerInput(page).fill(text);
    await clickButton(page, "Send");
  }
  await page.getByText("Waiting for the device").nth(1).waitFor();
  await bao.restart({ isOffline: true, port: bao.port });
  await page.getByText("Open the current link").waitFor();
  await page.getByText("No", { exact: true }).waitFor();
  await page.evaluate((link) => void (location.href = link), await bao.createLink());
  const operations = await waitForOperations(bao, groupId, 2);
  assert.deepEqual(
    operations.map(({ text, parent }) => [text, parent]),
    [
      ["Yes", parentIds[0]],
      ["No", parentIds[1]],
    ],
  );
});

testEachScreen("an edited reply stays apart from half-typed text", async (fixture) => {
  const { bao, groupId, page, startReply, parentIds } = await startQuestions(fixture);
  await startReply(0);
  await sendText(page, "Yse");
  await startReply(1);
  await clickButton(page, "Urgent");
  await findComposerInput(page).fill("Two people");
  await clickButton(page, "Edit");
  await findRow(page, "Yse").waitFor({ state: "detached" });
  await waitForComposerText(page, "Yse");
  await sendText(page, "Yes");
  await findOtherComposition(page, "Two people").getByRole("button", { name: "Open" }).click();
  await waitForComposerText(page, "Two people");
  await clickButton(page, "Send");
  const operations = await waitForOperations(bao, groupId, 2);
  assert.deepEqual(
    operations.map(({ text, parent, urgent }) => [text, parent, urgent]),
    [
      ["Yes", parentIds[0], false],
      ["Two people", parentIds[1], true],
    ],
  );
});

testEachScreen("two windows that change one composition keep both versions", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const first = await openConversationPage(fixture, bao);
  await chooseFile(first, "Attach photos or files", buildFile("map.txt"));
  await findComposerInput(first).fill("Send 20 trucks");
  await bao.waitForStoredText(groupId, "Send 20 trucks");
  const second = await openConversationPage(fixture, bao);
  await waitForComposerText(second, "Send 20 trucks");
  const releaseSaves = await delayRequests(second, "PUT", "/composition");
  await findComposerInput(second).fill("Send 2 trucks");
  await findComposerInput(first).fill("Send 20 boats");
  await bao.waitForStoredText(groupId, "Send 20 boats");
  await releaseSaves();
  await findOtherComposition(second, "Send 20 boats").waitFor();
  await findOtherComposition(first, "Send 2 trucks").waitFor();
  assert.equal(await findComposerInput(first).inputValue(), "Send 20 boats");
  assert.equal(await findComposerInput(second).inputValue(), "Send 2 trucks");
  assert.deepEqual(await listComposerCards(second), ["map.txt"]);
});

testEachScreen("refused sends stay apart from each other and from new text", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const releaseSends = await delayRequests(page, "POST", "/send");
  for (const text of ["Yes", "No"]) {
    await findComposerInput(page).fill(text);
    await clickButton(page, "Send");
  }
  await findComposerInput(page).fill("Half a");
  await amina.removeMember(groupId, bao);
  await bao.importFrom(amina);
  await releaseSends();
  for (const text of ["Yes", "No"]) {
    await findOtherComposition(page, text).getByText("Not sent", { exact: true }).waitFor();
  }
  assert.equal(await findComposerInput(page).inputValue(), "Half a");
  await findOtherComposition(page, "Yes").getByRole("button", { name: "Discard" }).click();
  await clickButton(page, "Discard");
  await waitUntil("the device has the two other texts", async () => {
    const { compositions } = await bao.call("GET", `groups/${groupId}/compositions`);
    const texts = compositions.map((/** @type {{text: string}} */ { text }) => text);
    return `${texts.sort()}` === "Half a,No";
  });
});

testEachScreen("text behind a pending send is stored at once", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await delayRequests(page, "POST", "/send");
  await findComposerInput(page).fill("First");
  await clickButton(page, "Send");
  await findComposerInput(page).fill("Second");
  await waitUntil("the device has the second text", async () =>
    JSON.stringify(await bao.call("GET", `groups/${groupId}/compositions`)).includes("Second"),
  );
});
