/** @file Urgent marks, read state and the reader's position. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import {
  buildTexts,
  clickButton,
  findComposerInput,
  findRow,
  listVisibleTexts,
  openConversation,
  openConversationPage,
  readDownTo,
  waitUntilVisible,
  openNewLink,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page */
function findUrgentBar(page) {
  return page.locator(".urgent-bar");
}

testEachScreen("each urgent message has a mark until it is dismissed", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  await bao.createGroup("Notes", []);
  await carlos.sendMessage(groupId, { text: "Written offline", urgent: true });
  await amina.sendTexts(groupId, buildTexts("Early", 100));
  await amina.sendMessage(groupId, { text: "Evacuate now", urgent: true });
  await amina.sendTexts(groupId, buildTexts("Report", 210));
  const page = await openConversationPage(fixture, bao, "Notes");

  await bao.importFrom(amina);
  await findUrgentBar(page).getByText("Evacuate now").waitFor();
  await bao.importFrom(carlos);
  await findUrgentBar(page).getByText("Written offline").waitFor();
  assert.match(await page.title(), /^URGENT/);
  await bao.call("POST", `groups/${groupId}/read`);
  await bao.restart({ isOffline: true });
  await openNewLink(page, bao);
  await page.getByRole("link", { name: "Water" }).getByText("2 urgent").waitFor();

  await clickButton(page, "All 2");
  await page.getByRole("dialog").getByText("Evacuate now").click();
  await waitUntilVisible(page, "Evacuate now");
  await findRow(page, "Evacuate now").getByRole("button", { name: "Dismiss" }).click();
  await page.getByRole("button", { name: "All 2" }).waitFor({ state: "detached" });
  await clickButton(page, "Newest message");
  await waitUntilVisible(page, "Report 209");
  await findUrgentBar(page).getByText("Written offline").click();
  await waitUntilVisible(page, "Written offline");
  await clickButton(page, "Dismiss");
  await findUrgentBar(page).waitFor({ state: "hidden" });
  assert.equal((await bao.call("GET", "urgent")).count, 0);
});

testEachScreen("an urgent mark outlasts an unattended screen and a dialog", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await amina.sendMessage(groupId, { text: "Evacuate now", urgent: true });
  await bao.importFrom(amina);
  await bao.waitForUnreadCount(groupId, 0);
  await amina.sendTexts(groupId, buildTexts("Report", 30));
  await bao.importFrom(amina);
  await waitUntilVisible(page, "Report 29");
  await findUrgentBar(page).getByText("Evacuate now").waitFor();

  await clickButton(page, "Members");
  await clickButton(page, "Leave the group");
  const bar = await findUrgentBar(page).boundingBox();
  const dialog = await page.getByRole("dialog").last().boundingBox();
  assert(bar && dialog && bar.y + bar.height <= dialog.y);

  await amina.sendTexts(groupId, ["Behind the dialog"]);
  await bao.importFrom(amina);
  await waitUntilVisible(page, "Behind the dialog");

  // Another client dismisses it.
  const { messages } = await bao.call("GET", "urgent");
  await bao.call("POST", "urgent/dismiss", { event_ids: [messages[0].event_id] });
  await findUrgentBar(page).waitFor({ state: "hidden" });
  assert((await bao.listMessages(groupId)).at(-1)?.is_unread);
  await clickButton(page, "Cancel");
  await clickButton(page, "Close");
  await waitUntil("it is read", async () => !(await bao.listMessages(groupId)).at(-1)?.is_unread);
});

testEachScreen("the urgent bar works above a form, which keeps its input", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendMessage(groupId, { text: "Evacuate now", urgent: true });
  await bao.importFrom(amina);
  const page = await fixture.openPage(bao);
  const list = page.getByRole("dialog", { name: "Urgent messages" });
  await findUrgentBar(page).waitFor();
  await clickButton(page, "New conversation");
  await page.getByLabel("Group name").fill("Shelter");
  await page.mouse.click(100, 30);
  await list.getByText("Evacuate now").waitFor();
  await clickButton(page, "Close");
  assert.equal(await page.getByLabel("Group name").inputValue(), "Shelter");
  await clickButton(page, "Cancel");

  await clickButton(page, "Account and devices");
  await page.mouse.click(100, 30);
  await list.getByText("Evacuate now").click();
  await waitUntilVisible(page, "Evacuate now");
  await page.getByRole("dialog").waitFor({ state: "detached" });
});

testEachScreen("the urgent bar shows the start of a long Arabic message", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendMessage(groupId, { text: "أخلوا المبنى الآن ".repeat(30), urgent: true });
  await bao.importFrom(amina);
  const page = await fixture.openPage(bao);
  // The summary is longer than the bar only in a narrow window.
  await page.setViewportSize({ width: 390, height: 800 });
  const title = findUrgentBar(page).locator(".lines-title");
  const overflowWidth = await title.evaluate((element) => {
    const text = document.createTreeWalker(element, NodeFilter.SHOW_TEXT).nextNode();
    const firstLetter = new Range();
    firstLetter.setStart(text ?? element, 0);
    firstLetter.setEnd(text ?? element, 1);
    return firstLetter.getBoundingClientRect().right - element.getBoundingClientRect().right;
  });
  assert(overflowWidth < 1, `the first letter is ${overflowWidth} px outside the bar`);
});

testEachScreen("what was read stays read, and nothing else becomes read", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  await carlos.sendTexts(groupId, buildTexts("Late", 6));
  await amina.sendTexts(groupId, buildTexts("Report", 180));
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await waitUntilVisible(page, "Report 0");
  await readDownTo(page, "Report 96");
  const badge = page.getByRole("button", { name: "Newest message" }).locator(".badge");
  const belowCount = Number(await badge.textContent());
  const visibleTexts = await listVisibleTexts(page);
  const lastIndex = Number(visibleTexts.at(-1)?.split(" ")[1]);
  // The last row counts only if more than its edge is on the screen.
  assert([179 - lastIndex, 180 - lastIndex].includes(belowCount), `${belowCount} are below`);
  await bao.waitForUnreadCount(groupId, belowCount);

  await bao.importFrom(carlos);
  await page.getByRole("button", { name: "6 unread messages above" }).waitFor();
  await clickButton(page, "Mark those above as read");
  await page.getByRole("button", { name: "unread messages above" }).waitFor({ state: "hidden" });
  await bao.waitForUnreadCount(groupId, belowCount);

  await page.reload();
  await waitUntilVisible(page, visibleTexts[2]);
  assert.equal(await bao.getUnreadCount(groupId), belowCount);

  await findRow(page, visibleTexts[2]).getByRole("button", { name: "Reply" }).click();
  await findComposerInput(page).fill("Understood");
  await clickButton(page, "Send");
  await page.getByText("Your message is at the end").waitFor();
  await bao.exportLines();
  await waitUntil("the page has the reply", async () =>
    (await page.locator(".conversation-preview").textContent())?.includes("Understood"),
  );
  assert((await listVisibleTexts(page)).includes(visibleTexts[2]));
  assert.equal(await bao.getUnreadCount(groupId), belowCount);
});

testEachScreen("a change of the font size keeps the reader's position", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, buildTexts("Report", 180));
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await waitUntilVisible(page, "Report 0");
  await readDownTo(page, "Report 96");
  const [firstText, secondText] = await listVisibleTexts(page);

  await page.evaluate(async () => {
    document.documentElement.style.fontSize = "12px";
    // Resize observers run after the callbacks of the first frame.
    await new Promise(requestAnimationFrame);
    await new Promise(requestAnimationFrame);
  });
  const [newFirstText] = await listVisibleTexts(page);
  assert([firstText, secondText].includes(newFirstText), `${firstText} became ${newFirstText}`);
});

testEachScreen("a conversation opens at the first of 1,201 unread messages", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, buildTexts("Old", 200));
  await bao.importFrom(amina);
  await bao.call("POST", `groups/${groupId}/read`);
  await amina.sendTexts(groupId, buildTexts("Report", 1201));
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await waitUntilVisible(page, "Report 0");
  await findRow(page, "Report 0").getByText("Unread").waitFor();

  // This passes the edges of several windows.
  await readDownTo(page, "Report 320");
  const badge = page.getByRole("button", { name: "Newest message" }).locator(".badge");
  const belowCount = Number((await badge.textContent())?.replace(",", ""));
  assert(belowCount > 860 && belowCount <= 881, `${belowCount} are below`);
  await bao.waitForUnreadCount(groupId, belowCount);
  await clickButton(page, "Newest message");
  await waitUntilVisible(page, "Report 1200");
  await page.getByRole("button", { name: "unread messages above" }).click();
  await waitUntilVisible(page, `Report ${1201 - belowCount}`);
});

testEachScreen(
  "a merged direct conversation opens at its first unread message",
  async (fixture) => {
    const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
    const first = await amina.createGroup("Direct", [bao], true);
    const second = await bao.createGroup("Direct", [amina], true);
    await amina.importFrom(bao);
    await amina.sendTexts(first, buildTexts("First", 200));
    await amina.exportLines();
    // Groups are merged by the time of sealing, which has whole seconds.
    await sleep(1000);
    await amina.sendTexts(second, buildTexts("Second", 200));
    await bao.importFrom(amina);
    const page = await fixture.openPage(bao);
    await openConversation(page, "Amina");
    await waitUntilVisible(page, "First 0");
    await clickButton(page, "Newest message");
    await waitUntilVisible(page, "Second 199");
    await clickButton(page, "Mark those above as read");
    await bao.waitForUnreadCount(first, 0);
    await bao.waitForUnreadCount(second, 0);
  },
);
