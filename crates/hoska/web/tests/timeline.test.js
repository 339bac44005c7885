/** @file What the timeline shows when events arrive late, out of order or not at all. */

import assert from "node:assert/strict";
import {
  buildTexts,
  waitUntilVisible,
  clickButton,
  findRow,
  listTexts,
  openConversation,
  sendText,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/**
 * Returns the text and the position of the row in the middle of the timeline.
 * @param {Page} page
 */
function locateMiddleRow(page) {
  return page.evaluate(() => {
    const row = document.elementFromPoint(innerWidth - 100, innerHeight / 2)?.closest(".row");
    const bottom = Math.round(row?.getBoundingClientRect().bottom ?? NaN);
    return { text: row?.querySelector(".text")?.textContent, bottom };
  });
}

testEachScreen(
  "a long history scrolls with a bounded DOM, and arrivals do not move it",
  async (fixture) => {
    const { amina, bao, carlos, groupId } = await fixture.startGroup();
    const texts = buildTexts("Report", 1500);
    await carlos.sendTexts(groupId, buildTexts("Late", 3));
    await amina.sendTexts(groupId, texts);
    await bao.importFrom(amina);
    await bao.call("POST", `groups/${groupId}/read`);
    const page = await fixture.openPage(bao);
    await openConversation(page, "Water");
    await findRow(page, "Report 1499").waitFor();

    const scroller = page.getByRole("region", { name: "Messages" });
    const renderedTexts = new Set();
    await waitUntil("the oldest message is rendered", async () => {
      const rendered = await listTexts(page);
      const start = texts.indexOf(rendered[0]);
      assert.deepEqual(rendered, texts.slice(start, start + rendered.length));
      assert(rendered.length < 200, `${rendered.length} rows are in the DOM`);
      rendered.forEach((text) => renderedTexts.add(text));
      await scroller.evaluate((element) => element.scrollBy(0, -1500));
      return start === 0;
    });
    assert.equal(renderedTexts.size, texts.length);

    await scroller.evaluate((element) => element.scrollBy(0, 1500));
    const before = await locateMiddleRow(page);
    await amina.sendTexts(groupId, ["Newest"]);
    await bao.importFrom(carlos);
    await bao.importFrom(amina);
    await page.getByRole("button", { name: "3 unread messages above" }).waitFor();
    await page.getByRole("button", { name: "Newest message" }).getByText("1").waitFor();
    assert.deepEqual(await locateMiddleRow(page), before);
    await clickButton(page, "Newest message");
    await findRow(page, "Newest").waitFor();
  },
);

testEachScreen("a late arrival stays unread until it has been on the screen", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  await carlos.sendTexts(groupId, ["The dam is cracking"]);
  await amina.sendTexts(groupId, buildTexts("Report", 1200));
  await bao.importFrom(amina);
  await bao.call("POST", `groups/${groupId}/read`);
  const page = await fixture.openPage(bao);
  await openConversation(page, "Water");
  await findRow(page, "Report 1199").waitFor();

  await bao.importFrom(carlos);
  await page.getByRole("button", { name: "1 unread message above" }).waitFor();
  assert.equal(await bao.getUnreadCount(groupId), 1);
  await clickButton(page, "1 unread message above");
  await waitUntilVisible(page, "The dam is cracking");
  await findRow(page, "The dam is cracking").getByText("Unread").waitFor();
  await bao.waitForUnreadCount(groupId, 0);
});

testEachScreen(
  "messages wait for their key, and a gap shows until it is filled",
  async (fixture) => {
    const { amina, bao, carlos, groupId } = await fixture.startGroup();
    const page = await fixture.openPage(bao);
    await openConversation(page, "Water");
    await amina.removeMember(groupId, carlos);
    const controlLines = await amina.exportLines();
    await amina.sendTexts(groupId, ["First"]);
    const earlierLines = await amina.exportLines();
    await amina.sendTexts(groupId, buildTexts("Report", 12));

    await bao.importLines((await amina.exportLines()).filter((it) => !earlierLines.includes(it)));
    const notice = page.getByRole("main").getByText("12 messages are waiting for a key");
    await notice.waitFor();
    assert.deepEqual(await listTexts(page), []);

    await bao.importLines(controlLines);
    await notice.waitFor({ state: "detached" });
    const gap = findRow(page, "Report 0").getByText(
      "An earlier message from Amina has not arrived",
    );
    await gap.waitFor();
    await bao.importLines(earlierLines);
    await gap.waitFor({ state: "detached" });
    assert.deepEqual(await listTexts(page), ["First", ...buildTexts("Report", 12)]);
  },
);

testEachScreen(
  "a removed member's late messages collapse, and its drafts fail",
  async (fixture) => {
    const { amina, bao, carlos, groupId } = await fixture.startGroup();
    // Without relays, a cutoff marks only the messages that were written after it.
    await amina.removeMember(groupId, carlos);
    await amina.exportLines();
    await carlos.sendTexts(groupId, ["Open the gates", "Trust me"]);
    await bao.importFrom(carlos);
    const page = await fixture.openPage(bao);
    await openConversation(page, "Water");
    await findRow(page, "Trust me").waitFor();
    await bao.importFrom(amina);
    await page.getByText("2 messages from Carlos may have been sent after removal").waitFor();
    await page.getByText("This can change when an admin connects").waitFor();
    await page.getByText("Trust me").waitFor({ state: "detached" });
    await clickButton(page, "Show");
    assert.deepEqual(await listTexts(page), ["Open the gates", "Trust me"]);

    const removedPage = await fixture.openPage(carlos);
    await openConversation(removedPage, "Water");
    await sendText(removedPage, "Still here");
    await carlos.importFrom(amina);
    await findRow(removedPage, "Still here").getByText("Failed").waitFor();
    await clickButton(removedPage, "Discard");
    await findRow(removedPage, "Still here").waitFor({ state: "detached" });
  },
);

testEachScreen(
  "unread messages that a removal collapses leave no unread count",
  async (fixture) => {
    const { amina, bao, carlos, groupId } = await fixture.startGroup();
    await amina.removeMember(groupId, carlos);
    await carlos.sendTexts(groupId, ["Open the gates"]);
    await bao.importFrom(carlos);
    await bao.importFrom(amina);
    await openConversation(await fixture.openPage(bao), "Water");
    await bao.waitForUnreadCount(groupId, 0);
  },
);

testEachScreen("the keyboard alone opens a conversation and replies", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["First", "Second"]);
  await bao.importFrom(amina);
  const page = await fixture.openPage(bao);
  await page.getByRole("link", { name: "Water" }).press("Enter");
  await findRow(page, "Second").waitFor();
  await page.getByRole("region", { name: "Messages" }).focus();
  const sendKey = fixture.isPhone ? "Control+Enter" : "Enter";
  for (const key of ["ArrowUp", "ArrowUp", "Tab", "Enter", "a", "Shift+Enter", "b", sendKey]) {
    await page.keyboard.press(key);
  }
  await page.getByText("Queued", { exact: true }).waitFor();
  await bao.exportLines();
  await findRow(page, "a b").getByText("Sending").waitFor();
  await findRow(page, "a b").getByText("First").waitFor();
  assert.deepEqual(await listTexts(page), ["First", "Second", "a\nb"]);
});

testEachScreen("users' text stays text, and the token leaves the address bar", async (fixture) => {
  const markup = '<img src=x onerror="alert(1)"><b>&amp;</b>';
  const { amina, bao, groupId } = await fixture.startGroup([markup, "Bao", "Dana"], markup);
  await amina.sendTexts(groupId, [markup]);
  await bao.importFrom(amina);
  const page = await fixture.openPage(bao);
  await openConversation(page, markup);
  await findRow(page, markup).getByRole("button", { name: "Reply" }).click();
  await clickButton(page, "Members");
  await page.getByRole("dialog").getByRole("listitem").getByText(markup).waitFor();
  assert.equal(await page.locator("b, [onerror]").count(), 0);
  assert(!page.url().includes(bao.token));

  await page.goto(`${bao.url}/#token=wrong`);
  await page.getByText("Open the current link").waitFor();
  assert.equal(await page.getByText(markup).count(), 0);
});
