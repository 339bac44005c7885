/** @file Forms, rosters, names, receipts and the user's devices. */

import assert from "node:assert/strict";
import {
  buildFile,
  chooseFile,
  clickButton,
  delayRequests,
  findRow,
  openConversation,
  openConversationPage,
  scanQrCode,
  sendText,
  showConversationList,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */

/**
 * Checks that nothing closes the topmost dialog, whose request is pending.
 * @param {Page} page
 */
async function assertLocked(page) {
  const dialogCount = await page.getByRole("dialog").count();
  for (const name of ["Cancel", "Close"]) {
    assert(await page.getByRole("button", { name }).last().isDisabled(), name);
  }
  await page.mouse.click(5, 5);
  for (let index = 0; index < 3; index++) await page.keyboard.press("Escape");
  assert.equal(await page.getByRole("dialog").count(), dialogCount);
}

/** @param {Page} page */
function listPreview(page) {
  const rows = page.getByRole("list", { name: "People" }).locator(".lines");
  return rows.evaluateAll((all) =>
    all.map((row) => [...row.children].map((line) => line.textContent)),
  );
}

testEachScreen("a form keeps its input, and cannot be cancelled in vain", async (fixture) => {
  const [amina] = await fixture.startOfflineDevices(["Amina"]);
  const page = await fixture.openPage(amina);
  await clickButton(page, "New conversation");
  await page.keyboard.press("Escape");
  await page.getByRole("dialog").waitFor({ state: "detached" });

  await clickButton(page, "New conversation");
  await page.getByLabel("Group name").fill("Shelter");
  await page.mouse.click(5, 5);
  for (let index = 0; index < 3; index++) await page.keyboard.press("Escape");
  assert.equal(await page.getByLabel("Group name").inputValue(), "Shelter");
  const releaseCreation = await delayRequests(page, "POST", "/groups");
  await clickButton(page, "Create");
  await assertLocked(page);
  await releaseCreation();
  await page.getByRole("heading", { name: "Shelter" }).waitFor();
});

testEachScreen(
  "a form opens with its text after a reload, until it is cancelled",
  async (fixture) => {
    const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
    const page = await fixture.openPage(amina);
    page.on("dialog", (prompt) => prompt.accept());
    await clickButton(page, "New conversation");
    await page.getByLabel("Group name").fill("Shelter");
    await page.getByLabel("Paste contacts").fill(`${(await bao.getIdentity()).contact}`);
    await page.reload();
    await clickButton(page, "New conversation");
    assert.equal(await page.getByLabel("Group name").inputValue(), "Shelter");
    await page.getByText("Will be added").waitFor();
    await clickButton(page, "Cancel");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await clickButton(page, "New conversation");
    assert.equal(await page.getByLabel("Group name").inputValue(), "");
  },
);

testEachScreen("a roster is shown by name, and readmits only on request", async (fixture) => {
  const { amina, bao, carlos, groupId } = await fixture.startGroup();
  const [dana, elodie] = await fixture.startOfflineDevices(["Dana", "Élodie"]);
  const contacts = await Promise.all(
    [bao, carlos, dana, elodie].map(async (device) => (await device.getIdentity()).contact),
  );
  await amina.removeMember(groupId, carlos);
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await clickButton(page, "Add members");

  const badRoster = `Farid;no contact yet\r\nDana;${contacts[2]}\r\n`;
  await chooseFile(page, "CSV roster", buildFile("bad.csv", badRoster));
  await page.getByText(/row 1.*Farid|Farid.*row 1/i).waitFor();
  await clickButton(page, "Add");
  await page.getByRole("alert").getByText("Remove the roster").waitFor();
  await clickButton(page, "Remove bad.csv");

  const rows = [
    ["Bao", 0],
    ["Carlos", 1],
    ["Dana", 2],
    ["D. Weiss", 2],
  ];
  const roster = [
    "Name;Contact",
    ...rows.map(([name, index]) => `${name};${contacts[Number(index)]}`),
  ].join("\r\n");
  await chooseFile(page, "CSV roster", buildFile("old.csv", roster));
  const quoted = `${contacts[3]}`.replace("h", "H").replace(/.{60}/g, "$&\n> ");
  await page.getByLabel("Paste contacts").fill(`Hello, here is mine:\n> “${quoted}”.`);
  await page.getByText("2 people to add, 1 already in, 1 listed twice, 1 left out").waitFor();
  await page.getByText("Row 1 is a heading: Name").waitFor();
  assert.deepEqual(await listPreview(page), [
    ["Carlos", "Removed earlier · Row 3"],
    ["Dana", "Listed twice · Row 5 · D. Weiss"],
    ["Élodie", "Will be added"],
    ["Dana", "Will be added · Row 4"],
    ["Bao", "Already a member · Row 2"],
  ]);
  await clickButton(page, "Add");
  await page.getByText("4 members").waitFor();
  assert.equal(
    await page
      .getByRole("dialog", { name: "Members", exact: true })
      .getByRole("listitem")
      .getByText("Carlos")
      .count(),
    0,
  );

  await clickButton(page, "Add members");
  await chooseFile(page, "CSV roster", buildFile("old.csv", roster));
  await page.getByLabel("Readmit").check();
  await clickButton(page, "Add");
  await page.getByText("5 members").waitFor();
});

testEachScreen("a roster replaces only the file of the same name", async (fixture) => {
  const [amina, ...others] = await fixture.startOfflineDevices(["Amina", "Bao", "Dana"]);
  const [bao, dana] = await Promise.all(others.map((device) => device.getIdentity()));
  const page = await fixture.openPage(amina);
  await clickButton(page, "New conversation");
  await chooseFile(page, "CSV roster", buildFile("north.csv", `${bao.contact}`.slice(0, 100)));
  await page.getByText("north.csv").waitFor();
  await chooseFile(page, "CSV roster", buildFile("south.csv", `${dana.contact}`));
  await page.getByText("1 person to add").waitFor();
  assert(await page.getByText("north.csv").isVisible());
  await chooseFile(page, "CSV roster", buildFile("south.csv", `${bao.contact}`));
  await page.getByText("Replaces the file of the same name").waitFor();
  assert.deepEqual(await listPreview(page), [["Bao", "Will be added · Row 1"]]);
});

testEachScreen("a known person who was removed is left out without Readmit", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.createGroup("Direct conversation", [bao], true);
  await amina.removeMember(groupId, bao);
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await clickButton(page, "Add members");
  await page.getByRole("checkbox", { name: "Bao" }).check();
  await page.getByText("1 left out as removed earlier").waitFor();
  await clickButton(page, "Add");
  await page.getByRole("alert").getByText("Choose at least one person").waitFor();
  await page.getByLabel("Readmit").check();
  await clickButton(page, "Add");
  await page.getByText("3 members").waitFor();
});

testEachScreen("a user's second contact keeps its revoked device out", async (fixture) => {
  const [amina, phone] = await fixture.startOfflineDevices(["Amina", "Bao"]);
  const laptop = await fixture.startDevice(null, { isOffline: true });
  await phone.call("POST", "devices", { link_request: (await laptop.getIdentity()).link_request });
  await laptop.importFrom(phone);
  const { contact, device_id } = await phone.getIdentity();
  await laptop.call("DELETE", `devices/${device_id}`);
  const page = await fixture.openPage(amina);
  await clickButton(page, "New conversation");
  await page
    .getByLabel("Paste contacts")
    .fill(`${contact}\n${(await laptop.getIdentity()).contact}`);
  await clickButton(page, "Create");
  await sendText(page, "Private");
  await Promise.all([phone, laptop].map((device) => device.importFrom(amina)));
  const [{ group_id }] = (await laptop.call("GET", "groups")).groups;
  assert.equal((await laptop.listMessages(group_id)).length, 1);
  assert.deepEqual((await phone.call("GET", "groups")).groups, []);
});

testEachScreen("a picture with two link requests links neither", async (fixture) => {
  const [amina] = await fixture.startOfflineDevices(["Amina"]);
  const codes = [];
  for (let index = 0; index < 2; index++) {
    const device = await fixture.startDevice(null, { isOffline: true });
    const text = (await device.getIdentity()).link_request;
    codes.push((await amina.call("POST", "qr-codes/encode", { text })).rows);
  }
  const page = await fixture.openPage(amina);
  const url = await page.evaluate((/** @type {string[][]} */ codes) => {
    const side = 5 * (codes[0].length + 16);
    const canvas = Object.assign(document.createElement("canvas"), {
      width: 2 * side,
      height: side,
    });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.fillStyle = "white";
    context.fillRect(0, 0, 2 * side, side);
    context.fillStyle = "black";
    codes.forEach((rows, index) =>
      rows.forEach((row, y) => {
        for (const { index: x } of row.matchAll(/1/g)) {
          context.fillRect(index * side + 40 + 5 * x, 40 + 5 * y, 5, 5);
        }
      }),
    );
    return canvas.toDataURL();
  }, codes);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Link a device");
  await clickButton(page, "Scan a QR code");
  const image = Buffer.from(url.split(",")[1], "base64");
  await chooseFile(page, "Choose an image", buildFile("codes.png", image, "image/png"));
  await page.getByText("The picture has several codes").waitFor();
});

testEachScreen(
  "names are found as typed, and a pasted contact has one conversation",
  async (fixture) => {
    const { amina, bao } = await fixture.startGroup(["Amina", "Élodie", "Carlos"]);
    const page = await fixture.openPage(amina);
    for (let index = 0; index < 2; index++) {
      await clickButton(page, "New conversation");
      await page.getByLabel("People you know").fill("elodie");
      await page.getByRole("dialog").getByText("Carlos").waitFor({ state: "hidden" });
      assert(await page.getByRole("dialog").getByText("Élodie").isVisible());
      await page.getByLabel("Paste contacts").fill(`${(await bao.getIdentity()).contact}`);
      await clickButton(page, "Create");
      await page.getByRole("heading", { name: "Élodie" }).waitFor();
      await showConversationList(page);
    }
    assert.equal((await amina.call("GET", "groups")).groups.length, 2);
    await page.getByRole("searchbox").fill("ELODIE");
    await page.getByRole("link", { name: "Water" }).waitFor({ state: "detached" });
    assert(await page.getByRole("link", { name: "Élodie" }).isVisible());
  },
);

testEachScreen("a phone number in Arabic text keeps its order", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const numbers = ["+880 1711 234567", "٠١٧ ١١٢٣ ٤٥٦٧", "(02) 555-0134"];
  await amina.sendTexts(
    groupId,
    numbers.map((number) => `اتصل على ${number} الآن`),
  );
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  for (const number of numbers) {
    const text = findRow(page, `اتصل على ${number} الآن`).locator(".text");
    const displayed = await text.evaluate((element) => {
      const characters = [];
      const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
      for (let node; (node = walker.nextNode());) {
        for (const [index, character] of [...(node.textContent ?? "")].entries()) {
          const range = new Range();
          range.setStart(node, index);
          range.setEnd(node, index + 1);
          characters.push({ character, x: range.getBoundingClientRect().x });
        }
      }
      return characters
        .sort((a, b) => a.x - b.x)
        .map(({ character }) => character)
        .join("");
    });
    // From left to right: the last word, the number and the first words.
    assert.equal(displayed, `نآلا ${number} ىلع لصتا`);
  }
});

testEachScreen("receipts list only the members that a message was sent to", async (fixture) => {
  const { amina, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  await amina.sendMessage(groupId, { text: "Evacuate now", urgent: true });
  await amina.exportLines();
  await amina.call("POST", `groups/${groupId}/members`, {
    contacts: [(await dana.getIdentity()).contact],
  });
  const page = await openConversationPage(fixture, amina);
  await page.getByText("4 members").waitFor();
  await clickButton(page, "Delivered to 0 of 2");
  await page.getByRole("dialog").getByText("Carlos").waitFor();
  assert.deepEqual(await page.getByRole("dialog").locator(".lines-title").allTextContents(), [
    "Bao",
    "Carlos",
  ]);
});

testEachScreen("a device is linked, named and revoked", async (fixture) => {
  const first = await fixture.startDevice("Amina");
  const bao = await fixture.startDevice("Bao");
  await first.sendTexts(await first.createGroup("Notes", [bao]), ["Written before the link"]);
  const page = await fixture.openPage(first);
  const linked = await fixture.openPage(await fixture.startDevice(null));

  await clickButton(page, "Account and devices");
  await clickButton(page, "Link a device");
  await scanQrCode(linked, page);
  await page.getByLabel("Name, to recognize").fill("Boat phone");
  await clickButton(page, "Link");
  await openConversation(linked, "Notes");
  await findRow(linked, "Written before the link").waitFor();
  const row = page.getByRole("listitem").filter({ hasText: "Boat phone" });
  await row.getByText(/Linked \d+ \w+ \d{4}/).waitFor();
  await row.getByRole("button", { name: "Rename" }).click();
  await page.getByLabel("Name", { exact: true }).fill("Boat phone 2");
  await clickButton(page, "Save");
  await row.getByText("Boat phone 2").waitFor();

  await clickButton(page, "Revoke");
  await page.getByRole("dialog", { name: "Revoke the device" }).getByText("Boat phone 2").waitFor();
  const releaseRevocation = await delayRequests(page, "DELETE", "/devices/");
  await clickButton(page, "Revoke");
  await assertLocked(page);
  await releaseRevocation();
  await row.getByText("Revoked").waitFor();

  await linked.getByRole("main").getByText("This device was revoked").waitFor();
  await linked.getByRole("main").getByText("This device cannot send").waitFor();
  assert.equal(await linked.getByText("no longer a member").count(), 0);
  const countActions = () =>
    linked
      .getByRole("button", {
        name: /^(Send|New conv|Start a|Write to|Add|Leave|Link|Revoke|Rename|Remove|My contact)/,
      })
      .count();
  await clickButton(linked, "Members");
  await linked.getByRole("dialog").getByText("Bao").waitFor();
  assert.equal(await countActions(), 0);
  await clickButton(linked, "Close");
  await showConversationList(linked);
  await clickButton(linked, "Account and devices");
  await waitUntil("the devices are listed", () =>
    linked.getByRole("dialog").getByRole("listitem").count(),
  );
  assert.equal(await countActions(), 0);
});
