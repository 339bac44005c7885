/** @file What keeps messages queued, and the ways out. */

import assert from "node:assert/strict";
import { clickButton, findRow, openConversationPage, sendText } from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Device} from "./support/processes.js" */

/**
 * @param {Device} admin
 * @param {string} groupId
 * @param {Device} user
 */
async function addMember(admin, groupId, user, role = "member") {
  const contacts = [(await user.getIdentity()).contact];
  await admin.call("POST", `groups/${groupId}/members`, { contacts, role });
}

/**
 * @param {Device} device
 * @param {string} groupId
 */
async function listTexts(device, groupId) {
  return (await device.listMessages(groupId)).map(({ text }) => text);
}

testEachScreen("a group waits for relays, or labels what it sends without", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await clickButton(page, "Sending without relays");
  await page.getByLabel("Wait for relays").check();
  await clickButton(page, "Save");
  await page.getByRole("dialog").getByText("sends only while relays confirm").waitFor();
  await clickButton(page, "Close");
  await sendText(page, "Secret");
  await bao.importFrom(amina);
  assert.deepEqual(await listTexts(bao, groupId), []);

  await page.getByText("Your messages are not going out in Water").waitFor();
  await clickButton(page, "Review");
  await clickButton(page, "Change the setting");
  await page.getByLabel("Wait for relays").uncheck();
  await clickButton(page, "Save");
  await page.getByRole("button", { name: "Change the setting" }).waitFor({ state: "detached" });
  await clickButton(page, "Close");
  await bao.importFrom(amina);
  assert.deepEqual(await listTexts(bao, groupId), ["Secret"]);
  await findRow(page, "Secret").getByText("Sent without a check for removals").waitFor();
});

testEachScreen(
  "a member sends without relays once it accepts the end of a hold",
  async (fixture) => {
    const { amina, bao, groupId } = await fixture.startGroup();
    for (const unsynced_sealing of ["hold", "allow"]) {
      await amina.call("PUT", `groups/${groupId}/unsynced-sealing`, { unsynced_sealing });
    }
    await bao.importFrom(amina);
    const page = await openConversationPage(fixture, bao);
    await sendText(page, "Secret");
    await amina.importFrom(bao);
    assert.deepEqual(await listTexts(amina, groupId), []);

    await clickButton(page, "Review");
    await page.getByRole("dialog").getByText("possibly by an admin who has been removed").waitFor();
    await clickButton(page, "Accept the switch");
    const confirmation = page.getByRole("dialog").filter({ hasText: "Accept the switch?" });
    await confirmation.getByRole("button", { name: "Accept the switch" }).click();
    await confirmation.waitFor({ state: "detached" });
    await amina.importFrom(bao);
    assert.deepEqual(await listTexts(amina, groupId), ["Secret"]);
  },
);

testEachScreen("a removed creator who is back is left out of the successor", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const phone = await fixture.startDevice(null, { isOffline: true });
  const { link_request, device_id } = await phone.getIdentity();
  await amina.call("POST", "devices", { link_request });
  await addMember(amina, groupId, bao, "admin");
  await phone.importFrom(amina);
  const creator = await amina.getIdentity();
  await phone.call("PUT", `groups/${groupId}/members/${creator.user_id}/role`, { role: "member" });
  await bao.importFrom(phone);
  await bao.removeMember(groupId, amina);
  await amina.call("DELETE", `devices/${device_id}`);
  await carlos.importFrom(bao);
  await carlos.importFrom(amina);

  const page = await openConversationPage(fixture, carlos);
  await page.getByText("Its creator was removed, and is back").waitFor();
  await clickButton(page, "Review");
  await page.getByRole("dialog").getByText(creator.device_id.slice(0, 12)).waitFor();
  await clickButton(page, "Start a successor");
  await clickButton(page, "Create");
  await waitUntil("the successor is open", async () => !page.url().includes(groupId));
  const { members } = await carlos.call("GET", `groups/${new URL(page.url()).hash.slice(1)}`);
  const names = members.map((/** @type {{name: string}} */ { name }) => name);
  assert.deepEqual(names.sort(), ["Bao", "Carlos"]);
});

testEachScreen("an admin restores what a member has missed", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const dana = await fixture.startDevice("Dana");
  await addMember(amina, groupId, bao, "admin");
  await bao.importFrom(amina);
  await amina.removeMember(groupId, bao);
  await amina.sendTexts(groupId, ["Missed"]);
  await amina.exportLines();
  await bao.restart({ isOffline: false });
  await addMember(bao, groupId, dana);
  const danaPage = await openConversationPage(fixture, dana);
  await waitUntil(
    "the grant is saved",
    async () => (await bao.call("GET", "status")).unsaved === 0,
  );
  await amina.restart({ isOffline: false });

  const page = await fixture.openPage(amina);
  await page.getByText("People have missed messages in Water").waitFor();
  await danaPage.getByText("You may have missed messages").waitFor();
  assert.deepEqual(await listTexts(dana, groupId), []);
  await clickButton(page, "Review");
  await clickButton(page, "Restore");
  await page.getByRole("dialog", { name: "Restore messages for 1 person?" }).waitFor();
  await clickButton(page, "Restore");
  await findRow(danaPage, "Missed").waitFor();
  await danaPage.getByText("You may have missed messages").waitFor({ state: "detached" });
});

testEachScreen("a lookup is overridden only after a warning", async (fixture) => {
  const { amina, bao } = await fixture.startGroup();
  const { user_id } = await bao.getIdentity();
  const page = await openConversationPage(fixture, amina);
  // The shared relays complete a lookup at once, so the page gets this blocker from a stub.
  const stub = await page.evaluateHandle((userId) => {
    const [{ fetch }, state] = [window, { body: "" }];
    const blocker = { kind: "incomplete_lookup", user_ids: [userId], device_ids: [], message: "x" };
    window.fetch = async (url, options) => {
      if (`${url}`.endsWith("/override-lookups")) {
        state.body = `${options?.body}`;
        return new Response(null, { status: 204 });
      }
      const response = await fetch(url, options);
      if (state.body || !/\/groups(\/\w+)?$/.test(`${url}`)) return response;
      const replacement = `"sealing_blocker":${JSON.stringify(blocker)}`;
      return new Response((await response.text()).replace('"sealing_blocker":null', replacement));
    };
    return state;
  }, user_id);
  await page.getByText("Checking a new member").waitFor();
  await clickButton(page, "Review");
  await page.getByRole("dialog").getByText("Bao").waitFor();
  await clickButton(page, "Continue without the check");
  await page.getByText("may read new messages").waitFor();
  await clickButton(page, "Continue without the check");
  await page.getByText("Checking a new member").waitFor({ state: "detached" });
  assert.deepEqual(JSON.parse(await stub.evaluate(({ body }) => body)), { user_ids: [user_id] });
});

testEachScreen("an admin dismisses unopened keys after a warning", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const [dana, esi] = await fixture.startOfflineDevices(["Dana", "Esi"]);
  await addMember(amina, groupId, esi);
  await addMember(amina, groupId, bao, "admin");
  await bao.importFrom(amina);
  // The second removal is under a key that Dana never gets.
  for (const target of [carlos, esi]) await bao.removeMember(groupId, target);
  await addMember(amina, groupId, dana, "admin");
  for (const source of [amina, bao]) await dana.importFrom(source);
  const page = await openConversationPage(fixture, dana);
  await sendText(page, "Anyone there?");
  await page.getByText("this device cannot tell who yet").waitFor();
  await clickButton(page, "Review");
  const deviceId = (await bao.getIdentity()).device_id;
  await page.getByRole("dialog").getByText(deviceId.slice(0, 12)).waitFor();
  await clickButton(page, "Dismiss the keys");
  await page.getByText("a removed person may read new messages").waitFor();
  await clickButton(page, "Dismiss the keys");
  await page.getByText("this device cannot tell who yet").waitFor({ state: "detached" });
  await amina.importFrom(dana);
  assert.deepEqual(await listTexts(amina, groupId), ["Anyone there?"]);
});
