/** @file Search, edits, retractions and the record, between devices that use real relays. */

import assert from "node:assert/strict";
import {
  buildTexts,
  chooseMessageAction,
  clickButton,
  findRow,
  openConversationPage,
  waitUntilVisible,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

testEachScreen("a search finds any script, and jumps to its hit", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const texts = ["48 Willow Crescent <b>", "نلتقي بالمَدْرَسَةِ غداً", "৪১ নম্বর স্কুলের সামনে"];
  await amina.sendTexts(groupId, [
    ...buildTexts("early", 200),
    ...texts,
    ...buildTexts("late", 400),
  ]);
  await bao.waitForUnreadCount(groupId, 603);
  const page = await fixture.openPage(bao);
  const results = page.getByRole("region", { name: "Search results" });
  const search = (/** @type {string} */ text) => page.getByRole("searchbox").fill(text);

  for (const [query, match] of [
    ["مدرسه", "مَدْرَسَةِ"],
    ["স্কুল 41", "৪১"],
    ["willow", "Willow"],
  ]) {
    await search(query);
    await results.locator("mark").getByText(match, { exact: true }).waitFor();
  }
  await search("x".repeat(2000));
  await results.getByText("exceeds the limit").waitFor();
  await search("late");
  await clickButton(page, "Show more");
  await results.getByRole("listitem").nth(99).waitFor();

  await search("willow");
  await results.getByText(texts[0]).waitFor();
  const { event_id } = (await bao.listMessages(groupId))[200];
  await amina.call("POST", `groups/${groupId}/messages/${event_id}/edit`, { text: "48 Oak Lane" });
  await results.getByText("No message has these words.").waitFor();
  await search("oak");
  await results.getByRole("button", { name: "48 Oak Lane" }).click();
  await waitUntilVisible(page, "48 Oak Lane");
});

testEachScreen("the urgent bar follows an edit, and an admin retracts", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const [admin, author] = await Promise.all(
    [amina, bao].map((it) => openConversationPage(fixture, it)),
  );
  const bar = admin.locator(".urgent-bar");
  await bao.sendMessage(groupId, { text: "14 School Road", urgent: true });
  await bar.getByText("14 School Road").waitFor();
  const [{ event_id: parent }] = await amina.listMessages(groupId);
  await amina.sendMessage(groupId, { text: "On my way", parent });
  await clickButton(admin, "Dismiss");
  await bar.waitFor({ state: "hidden" });

  await chooseMessageAction(author, "14 School Road", "Edit");
  await author.getByRole("textbox", { name: "Text" }).fill(" ");
  await clickButton(author, "Save");
  await author.getByRole("dialog").getByText("blank").waitFor();
  await author.getByRole("textbox", { name: "Text" }).fill("41 School Road");
  await clickButton(author, "Save");
  await bar.getByText("41 School Road").waitFor();
  await findRow(admin, "41 School Road").getByText("Edited").waitFor();
  await findRow(admin, "On my way").getByText("41 School Road").waitFor();
  await clickButton(admin, "Dismiss");
  await bar.waitFor({ state: "hidden" });
  assert.equal(await admin.getByText("14 School Road").count(), 0);

  await findRow(author, "On my way").getByRole("button", { name: "More" }).click();
  await author.getByRole("button", { name: "Forward" }).waitFor();
  assert.equal(await author.getByRole("button", { name: /Edit|Retract/ }).count(), 0);
  await clickButton(author, "Close");
  await chooseMessageAction(admin, "41 School Road", "Retract");
  await clickButton(admin, "Retract");
  await author.getByText("Retracted by the admin Amina").waitFor();
  await findRow(author, "On my way").getByText("Retracted message").waitFor();
  assert.equal(await author.getByText("School Road").count(), 0);
});

testEachScreen("an erased message keeps its row when its retraction is void", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const carlos = await fixture.startDevice("Carlos");
  const { contact } = await carlos.getIdentity();
  await amina.call("POST", `groups/${groupId}/members`, { contacts: [contact] });
  await waitUntil("Bao knows Carlos", async () => {
    return (await bao.call("GET", `groups/${groupId}`)).members.length === 3;
  });
  await waitUntil("Carlos has joined", async () => {
    return (await carlos.call("GET", "groups")).groups[0]?.is_member;
  });
  await bao.sendMessage(groupId, { text: "The bridge is closed", urgent: true });
  await amina.waitForUnreadCount(groupId, 1);
  await amina.restart({ isOffline: true });
  await amina.removeMember(groupId, bao);
  const [{ event_id }] = await amina.listMessages(groupId);
  const removalLines = await amina.exportLines();
  await carlos.waitForUnreadCount(groupId, 1);
  const storedLines = await carlos.exportLines();
  await bao.call("POST", `groups/${groupId}/messages/${event_id}/retract`);
  const erasedLine = await waitUntil("Carlos has erased the message", async () => {
    const lines = await carlos.exportLines();
    return storedLines.find((line) => removalLines.includes(line) && !lines.includes(line));
  });

  await carlos.restart({ isOffline: true });
  await carlos.importLines(removalLines.filter((line) => line !== erasedLine));
  const page = await openConversationPage(fixture, carlos);
  await page.getByText("erased for a retraction that no longer counts").waitFor();
  await page.locator(".urgent-bar").getByText("Erased message").waitFor();
  await page.close();
  await carlos.restart({ isOffline: false });
  await waitUntil("relays have supplied it", async () =>
    (await carlos.exportLines()).includes(erasedLine),
  );
  assert.equal((await carlos.listMessages(groupId))[0].text, "The bridge is closed");
});

testEachScreen("the buttons beside a long message are on the screen", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const text = "The road to the bridge is flooded. ".repeat(5).trim();
  await amina.sendTexts(groupId, [text]);
  const page = await openConversationPage(fixture, bao);
  const button = findRow(page, text).getByRole("button", { name: "More" });
  assert.ok(await button.evaluate((it) => it.getBoundingClientRect().right <= innerWidth));
});

testEachScreen("an offline edit is queued, and can be cancelled", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["Noon"]);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, amina);
  await chooseMessageAction(page, "Noon", "Edit");
  await page.getByRole("textbox", { name: "Text" }).fill("Dusk");
  await clickButton(page, "Save");
  await findRow(page, "Dusk").getByText("Queued").waitFor();
  await findRow(page, "Dusk").getByRole("button", { name: "Cancel" }).click();
  await findRow(page, "Dusk").waitFor({ state: "detached" });
  await findRow(page, "Noon").waitFor();
});

testEachScreen("the timeline and the log show who changed the group", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startConnectedGroup();
  const carlos = await fixture.startDevice("<i>Carlos</i>");
  const { contact } = await carlos.getIdentity();
  const page = await openConversationPage(fixture, bao);
  await amina.sendTexts(groupId, ["=1+1"]);
  await amina.call("POST", `groups/${groupId}/members`, { contacts: [contact], role: "admin" });
  await amina.call("PUT", `groups/${groupId}/name`, { name: "Flood" });
  await amina.sendTexts(groupId, ["Welcome"]);
  await findRow(page, "Welcome").waitFor();
  await amina.removeMember(groupId, carlos);
  await page.getByText("Amina removed").waitFor();
  assert.deepEqual(await page.locator(".row :is(.change, .text)").allTextContents(), [
    "Amina created the group Water",
    "Amina added you",
    "=1+1",
    "Amina added <i>Carlos</i>",
    "Amina gave the admin role to <i>Carlos</i>",
    "Amina renamed the group to Flood",
    "Welcome",
    "Amina removed <i>Carlos</i>",
  ]);

  await clickButton(page, "Conversation options");
  const saveLog = async (/** @type {string} */ name) =>
    `${await fixture.saveDownload(page.getByRole("button", { name }))}`;
  assert.match(await saveLog("As a page"), /removed \w+ &lt;i&gt;Carlos.*End of the log/s);
  assert.match(await saveLog("As a spreadsheet"), /"'=1\+1".*renamed.*Welcome/s);
});
