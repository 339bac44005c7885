/** @file Dropped users, roles, handovers, closures and resets. */

import assert from "node:assert/strict";
import {
  clickButton,
  findComposerInput,
  findRow,
  openConversation,
  openConversationPage,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page */
function findMembershipBar(page) {
  return page.getByRole("status", { name: "Membership" });
}

testEachScreen("a dropped user and the admin are told, and one step readmits", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const [mallory] = await fixture.startOfflineDevices(["Mallory"]);
  const rolePath = `groups/${groupId}/members/${(await bao.getIdentity()).user_id}/role`;
  await amina.call("PUT", rolePath, { role: "admin" });
  await bao.importFrom(amina);
  await amina.removeMember(groupId, bao);
  await bao.removeMember(groupId, carlos);
  const contacts = [(await mallory.getIdentity()).contact];
  await bao.call("POST", `groups/${groupId}/members`, { contacts });
  await amina.importFrom(bao);
  await amina.sendTexts(groupId, ["Between"]);
  await carlos.sendTexts(groupId, ["Anyone?"]);
  await carlos.importFrom(amina);

  const droppedPage = await fixture.openPage(carlos);
  await findMembershipBar(droppedPage)
    .getByText("Your messages are not going out in Water")
    .waitFor();
  await openConversation(droppedPage, "Water");
  await findRow(droppedPage, "Anyone?").getByText("Not going out").waitFor();
  assert(await findComposerInput(droppedPage).isHidden());

  const page = await fixture.openPage(amina);
  await findMembershipBar(page).getByText("People were dropped from Water").waitFor();
  await clickButton(page, "Review");
  const rows = page.getByRole("list", { name: "Dropped" }).getByRole("listitem");
  const accompliceRow = rows.filter({ hasText: "Mallory" }).filter({ hasText: "Added by Bao" });
  await accompliceRow.getByRole("button", { name: "Remove" }).click();
  await clickButton(page, "Remove");
  await accompliceRow.waitFor({ state: "detached" });
  await rows.filter({ hasText: "Added by Amina" }).getByRole("button", { name: "Readmit" }).click();
  await findMembershipBar(page).waitFor({ state: "hidden" });

  await carlos.importFrom(amina);
  await findRow(droppedPage, "Between").waitFor();
  await findMembershipBar(droppedPage).waitFor({ state: "hidden" });
  await findComposerInput(droppedPage).waitFor();
});

testEachScreen("a dropped user whom a stale admin has promoted is listed", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  const membersPath = `groups/${groupId}/members`;
  for (const device of [bao, carlos]) {
    const { user_id } = await device.getIdentity();
    await amina.call("PUT", `${membersPath}/${user_id}/role`, { role: "admin" });
  }
  await bao.importFrom(amina);
  await amina.removeMember(groupId, bao);
  await amina.sendTexts(groupId, ["Missed"]);
  const { contact, user_id } = await dana.getIdentity();
  await bao.call("POST", membersPath, { contacts: [contact] });
  await carlos.importFrom(bao);
  await carlos.call("PUT", `${membersPath}/${user_id}/role`, { role: "admin" });
  await bao.importFrom(amina);
  await amina.importFrom(carlos);

  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  const row = page.getByRole("list", { name: "Missed messages" }).getByRole("listitem");
  await row.filter({ hasText: "Dana" }).getByRole("button", { name: "Restore" }).click();
  await clickButton(page, "Restore");
  await row.waitFor({ state: "detached" });

  await dana.importFrom(amina);
  await findRow(await openConversationPage(fixture, dana), "Missed").waitFor();
});

testEachScreen(
  "the last admin hands over, and the successor renames and closes",
  async (fixture) => {
    const { amina, bao, groupId } = await fixture.startGroup();
    const page = await openConversationPage(fixture, amina);
    await clickButton(page, "Members");
    await clickButton(page, "Leave the group");
    await page.getByLabel("Who takes over?").selectOption(`${(await bao.getIdentity()).user_id}`);
    await clickButton(page, "Leave");
    // An admin's leave waits for a sync or an export, and these devices are offline.
    await page.getByText("Will leave after the next sync or export").waitFor();
    await bao.importFrom(amina);
    await page.getByRole("main").getByText("You are no longer a member").waitFor();

    const successorPage = await openConversationPage(fixture, bao);
    await clickButton(successorPage, "Members");
    await clickButton(successorPage, "Change the role of Carlos");
    await clickButton(successorPage, "Make admin");
    await successorPage
      .getByRole("listitem")
      .filter({ hasText: /Carlos.*Admin/ })
      .waitFor();
    await clickButton(successorPage, "Rename");
    await successorPage.getByLabel("Group name").fill("Depot");
    await clickButton(successorPage, "Save");
    await successorPage
      .getByRole("dialog", { name: "Rename the group" })
      .waitFor({ state: "detached" });
    await clickButton(successorPage, "Close the group");
    await clickButton(successorPage, "Close the group");
    await successorPage.getByRole("main").getByText("This group is closed").waitFor();
    await findComposerInput(successorPage).waitFor({ state: "hidden" });
    assert.equal((await bao.call("GET", `groups/${groupId}`)).name, "Depot");
  },
);

testEachScreen(
  "an addition behind queued messages is shown and can be cancelled",
  async (fixture) => {
    const { amina, groupId } = await fixture.startGroup();
    const [dana] = await fixture.startOfflineDevices(["Dana"]);
    await amina.sendTexts(groupId, ["Queued"]);
    const contacts = [(await dana.getIdentity()).contact];
    await amina.call("POST", `groups/${groupId}/members`, { contacts });
    const page = await openConversationPage(fixture, amina);
    await clickButton(page, "Members");
    const row = page.getByRole("listitem").filter({ hasText: /Dana.*Will be added/ });
    await row.getByRole("button", { name: "Do not add" }).click();
    await row.waitFor({ state: "detached" });
    await dana.importFrom(amina);
    assert.deepEqual((await dana.call("GET", "groups")).groups, []);
  },
);

testEachScreen("cancelling a queued promotion keeps the member", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  await amina.sendTexts(groupId, ["Queued"]);
  const contacts = [(await bao.getIdentity()).contact, (await dana.getIdentity()).contact];
  await amina.call("POST", `groups/${groupId}/members`, { contacts, role: "admin" });
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  const rows = page.getByRole("list", { name: "Queued changes" }).getByRole("listitem");
  const row = rows.filter({ hasText: "Bao" });
  await row.getByRole("button").click();
  await row.waitFor({ state: "detached" });
  await bao.importFrom(amina);
  /** @type {{members: {name: string, role: string}[]}} */
  const { members } = await amina.call("GET", `groups/${groupId}`);
  assert.deepEqual(members.map(({ name, role }) => `${name} ${role}`).sort(), [
    "Amina admin",
    "Bao member",
    "Carlos member",
    "Dana admin",
  ]);
});

testEachScreen("the recovery key resets the devices of a revoked laptop", async (fixture) => {
  const [phone] = await fixture.startOfflineDevices(["Amina"]);
  const laptop = await fixture.startDevice(null, { isOffline: true });
  const { link_request, device_id } = await laptop.getIdentity();
  await phone.call("POST", "devices", { link_request });
  await phone.call("DELETE", `devices/${device_id}`);
  await laptop.importFrom(phone);
  await waitUntil("the laptop is revoked", async () => (await laptop.getIdentity()).is_revoked);

  const page = await fixture.openPage(laptop);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Reset devices");
  await page.getByLabel("Recovery key").fill(phone.recoveryKey);
  await clickButton(page, "Reset");
  await page.getByRole("button", { name: "Link a device" }).waitFor();
  const { devices } = await laptop.call("GET", "devices");
  const liveDevices = devices.filter((/** @type {{is_live: boolean}} */ device) => device.is_live);
  assert.deepEqual([liveDevices.length, liveDevices[0].device_id], [1, device_id]);
});

testEachScreen("a rename without a relay waits visibly", async (fixture) => {
  const [amina, bao] = await Promise.all(["Amina", "Bao"].map((name) => fixture.startDevice(name)));
  await amina.sendTexts(await amina.createGroup("Water", [bao]), ["Hello"]);
  await findRow(await openConversationPage(fixture, amina), "Hello")
    .getByText("Saved")
    .waitFor();
  await amina.restart({ isOffline: true });
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await clickButton(page, "Rename");
  await page.getByLabel("Group name").fill("Depot");
  await clickButton(page, "Save");
  await page.getByText("Will be the group's name after the next sync").waitFor();
  await amina.exportLines();
  await page.getByRole("heading", { name: "Depot" }).waitFor();
});

testEachScreen("a former admin discards its failed rename", async (fixture) => {
  const [amina, bao] = [await fixture.startDevice("Amina"), await fixture.startDevice("Bao")];
  const groupId = await amina.createGroup("Water", [bao]);
  const rolePath = `groups/${groupId}/members/${(await bao.getIdentity()).user_id}/role`;
  // A device that has never used a relay seals a rename at once.
  await waitUntil("Bao has joined", async () => (await bao.call("GET", "groups")).groups.length);
  await bao.restart({ isOffline: true });
  await amina.call("PUT", rolePath, { role: "admin" });
  await bao.importFrom(amina);
  await bao.call("PUT", `groups/${groupId}/name`, { name: "Food" });
  await amina.call("PUT", rolePath, { role: "member" });
  await bao.importFrom(amina);
  await bao.restart({ isOffline: false });

  const page = await fixture.openPage(bao);
  await openConversation(page, "Water");
  await clickButton(page, "Members");
  const failure = page.getByText("The group did not get this name");
  await failure.waitFor();
  await clickButton(page, "Discard");
  await failure.waitFor({ state: "hidden" });
  assert.equal((await bao.call("GET", `groups/${groupId}`)).queued_rename, null);
});

testEachScreen(
  "Review offers Readmit in the second group of a direct conversation",
  async (fixture) => {
    const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
    const groupIds = [
      await amina.createGroup("Direct", [bao], true),
      await bao.createGroup("Direct", [amina], true),
    ].sort();
    await amina.importFrom(bao);
    const { user_id, device_id } = await bao.getIdentity();
    const origin = {
      added_by_user_id: user_id,
      added_by_name: "Bao",
      added_by_device_id: device_id,
    };
    const page = await fixture.openPage(amina);
    // No call drops a user from a direct group, so the page's responses are modified.
    await page.addInitScript(
      ({ groupId, droppedUser }) => {
        const parseText = JSON.parse;
        JSON.parse = (text) =>
          parseText(text, (_, value) =>
            value?.group_id === groupId && "dropped_count" in value
              ? { ...value, dropped_count: 1, dropped_users: [droppedUser] }
              : value,
          );
        Response.prototype.json = async function () {
          return JSON.parse(await this.text());
        };
      },
      { groupId: groupIds[1], droppedUser: { user_id, name: "Bao", role: "member", ...origin } },
    );
    await page.reload();
    await clickButton(page, "Review");
    await page
      .getByRole("list", { name: "Dropped" })
      .getByRole("button", { name: "Readmit" })
      .waitFor();
  },
);

testEachScreen("a reloaded form keeps Readmit and the admin role", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.removeMember(groupId, bao);
  const page = await openConversationPage(fixture, amina);
  const openForm = async () => {
    await clickButton(page, "Members");
    await clickButton(page, "Add members");
  };
  await openForm();
  await page.getByLabel("Paste contacts").fill(`${(await bao.getIdentity()).contact}`);
  const checkboxes = ["Readmit", "Make them admins"].map((label) => page.getByLabel(label));
  for (const checkbox of checkboxes) await checkbox.check();
  await page.reload();
  await openForm();
  for (const checkbox of checkboxes) assert(await checkbox.isChecked());
});
