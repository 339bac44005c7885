/** @file The page says what has not happened yet, and why. */

import assert from "node:assert/strict";
import {
  clickButton,
  findRow,
  openConversation,
  openConversationPage,
  showConversationList,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";

testEachScreen("a cancellation that the device has not confirmed is reported", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  await bao.sendTexts(groupId, ["Open the gates"]);
  const page = await openConversationPage(fixture, bao);
  const row = findRow(page, "Open the gates");
  await row.waitFor();
  bao.pause();
  await clickButton(page, "Cancel");
  await row.getByText("It can still go out").waitFor();
  await bao.stop("SIGKILL");
  const dialog = page.getByRole("dialog", { name: "The message can still go out" });
  await dialog.getByText("hoska cancel").waitFor();
  await clickButton(page, "Close");
  await clickButton(page, "Edit");
  await dialog.waitFor();
});

testEachScreen("a button whose request reaches no device says so", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendMessage(groupId, { text: "Evacuate", urgent: true });
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await findRow(page, "Evacuate").waitFor();
  await bao.stop();
  await findRow(page, "Evacuate").getByRole("button", { name: "Dismiss" }).click();
  await page.locator(".toast").getByText("Hoska is not running").waitFor();
});

testEachScreen("a revoked credential is not shown as a lack of signal", async (fixture) => {
  const { networkFile, revokeCredential } = await fixture.issueCredential();
  const page = await fixture.openPage(await fixture.startDevice("Amina", { networkFile }));
  await page.getByText("Connected").waitFor();
  await revokeCredential();
  await page.getByText("Relays refuse this device").waitFor();
  await page.getByText("hoska set-network").waitFor();
});

testEachScreen("the list shows queued, unsaved and failed messages", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await bao.sendTexts(groupId, ["First"]);
  await bao.exportLines();
  await bao.sendTexts(groupId, ["Second", "Third"]);
  const link = (await fixture.openPage(bao)).getByRole("link", { name: "Water" });
  await link.getByText("2 queued").waitFor();
  await link.getByText("1 sending").waitFor();
  await amina.removeMember(groupId, bao);
  await bao.importFrom(amina);
  await link.getByText("2 failed").waitFor();
});

testEachScreen("a new member is not told that an old group has no messages", async (fixture) => {
  const [amina, bao] = await Promise.all(["Amina", "Bao"].map((it) => fixture.startDevice(it)));
  const groupId = await amina.createGroup("Water", []);
  await amina.sendTexts(groupId, ["Before Bao"]);
  const contacts = [(await bao.getIdentity()).contact];
  await amina.call("POST", `groups/${groupId}/members`, { contacts });
  const page = await fixture.openPage(bao);
  await page.getByRole("link", { name: "Water" }).getByText("since you joined").waitFor();
  await openConversation(page, "Water");
  await page.getByRole("main").getByText("cannot read earlier messages").waitFor();
  assert.equal(await page.getByText("No messages yet").count(), 0);
});

testEachScreen("a message names an author or a device that is excluded since", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const phone = await fixture.startDevice(null, { isOffline: true });
  const { link_request, device_id } = await phone.getIdentity();
  await bao.call("POST", "devices", { link_request });
  await phone.importFrom(bao);
  await phone.sendTexts(groupId, ["From the phone"]);
  await carlos.sendTexts(groupId, ["From Carlos"]);
  await bao.importFrom(phone);
  await bao.call("DELETE", `devices/${device_id}`);
  for (const source of [bao, carlos]) await amina.importFrom(source);
  await amina.removeMember(groupId, carlos);
  const page = await openConversationPage(fixture, amina);
  await findRow(page, "From the phone").getByText("(revoked device) Bao").waitFor();
  await findRow(page, "From Carlos").getByText("(former member) Carlos").waitFor();
});

testEachScreen("an addition that has failed raises an alert", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  const rolePath = `groups/${groupId}/members/${(await bao.getIdentity()).user_id}/role`;
  await amina.call("PUT", rolePath, { role: "admin" });
  await bao.importFrom(amina);
  await bao.sendTexts(groupId, ["Before Dana"]);
  const contacts = [(await dana.getIdentity()).contact];
  await bao.call("POST", `groups/${groupId}/members`, { contacts });
  await amina.call("PUT", rolePath, { role: "member" });
  await bao.importFrom(amina);
  await bao.exportLines();
  const page = await fixture.openPage(bao);
  await page.getByText("A change of members has failed in Water").waitFor();
  await clickButton(page, "Review");
  await page.getByText("Was not added").waitFor();
});

testEachScreen("a group without an admin offers a successor", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const rolePath = `groups/${groupId}/members/${(await bao.getIdentity()).user_id}/role`;
  await amina.call("PUT", rolePath, { role: "admin" });
  await bao.importFrom(amina);
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  const contacts = [(await dana.getIdentity()).contact];
  await amina.call("POST", `groups/${groupId}/members`, { contacts });
  await bao.importFrom(amina);
  for (const admin of [amina, bao]) await admin.removeMember(groupId, admin);
  for (const admin of [amina, bao]) await dana.importFrom(admin);
  const page = await openConversationPage(fixture, dana);
  await page.getByText("This group has no admin").waitFor();
  await clickButton(page, "Start a successor");
  await clickButton(page, "Create");
  await page.getByText("This group has no admin").waitFor({ state: "detached" });
  const successorId = new URL(page.url()).hash.slice(1);
  await carlos.importFrom(dana);
  assert.equal((await carlos.call("GET", `groups/${successorId}`)).predecessor, groupId);
});

testEachScreen("an offline removal and revocation are pending until binding", async (fixture) => {
  const { amina } = await fixture.startGroup();
  const phone = await fixture.startDevice(null, { isOffline: true });
  await amina.call("POST", "devices", { link_request: (await phone.getIdentity()).link_request });
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await page.locator("li", { hasText: "Bao" }).getByRole("button", { name: "Remove" }).click();
  await clickButton(page, "Remove");
  await page.getByRole("dialog").getByText("Pending: removal of Bao from Water").waitFor();
  await clickButton(page, "Close");
  await showConversationList(page);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Revoke");
  await page.getByText("also use Reset devices").waitFor();
  await clickButton(page, "Revoke");
  await page.getByRole("dialog").getByText("Pending: revocation of device").waitFor();
  await amina.exportLines();
  await page.reload();
  await page.getByText(/^Pending: .*, and 1 other$/).waitFor();

  await amina.restart({ isOffline: false });
  const connectedPage = await fixture.openPage(amina);
  await connectedPage.getByRole("link", { name: "Water" }).waitFor();
  await connectedPage.getByText("Pending:").waitFor({ state: "detached" });
});
