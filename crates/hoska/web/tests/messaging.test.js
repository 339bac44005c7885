/** @file Conversations between real devices, through real relays. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  drawPhoto,
  chooseFile,
  clickButton,
  findRow,
  listTexts,
  openConversation,
  scanQrCode,
  sendText,
  openNewLink,
} from "./support/actions.js";
import { Fixture, PHONE } from "./support/fixture.js";

test("invite, send, reply, offline, catch-up and removal", async (context) => {
  const fixture = await Fixture.start(context);
  const amina = await fixture.startDevice("Amina");
  const bao = await fixture.startDevice("Bao");
  const laptop = await fixture.openPage(amina);
  const phone = await fixture.openPage(bao, PHONE);

  await context.test("an invitation by QR code makes the group appear", async () => {
    await clickButton(phone, "Show my contact");
    await clickButton(laptop, "New conversation");
    await laptop.getByLabel("Group name").fill("Water");
    await scanQrCode(phone, laptop);
    await clickButton(laptop, "Create");
    await laptop.getByText("2 members").waitFor();
    await clickButton(phone, "Close");
    await phone.getByRole("link", { name: "Water" }).waitFor();
  });

  await context.test("a message is saved, counts as unread and is read", async () => {
    await laptop.getByRole("textbox", { name: "Message" }).fill("Truck at noon");
    await laptop.keyboard.press("Enter");
    await findRow(laptop, "Truck at noon").getByText("Saved").waitFor();
    await phone.getByLabel("1 unread").waitFor();
    await openConversation(phone, "Water");
    await findRow(phone, "Truck at noon").waitFor();
    await bao.waitForUnreadCount((await bao.call("GET", "groups")).groups[0].group_id, 0);
  });

  await context.test("a reply quotes its parent", async () => {
    await findRow(phone, "Truck at noon").getByRole("button", { name: "Reply" }).click();
    await sendText(phone, "At which gate?");
    await findRow(laptop, "At which gate?").getByText("Truck at noon").waitFor();
  });

  await context.test("an offline device queues its messages", async () => {
    await bao.stop();
    await phone.getByRole("main").getByText("Hoska is not running").waitFor();
    await bao.restart({ isOffline: true });
    await openNewLink(phone, bao);
    await openConversation(phone, "Water");
    await phone.getByRole("main").getByText("Offline").waitFor();
    await sendText(phone, "No signal here");
    await findRow(phone, "No signal here").getByText("Queued").waitFor();
    await sendText(laptop, "North gate");
    await sendText(laptop, "Bring cans");
    await findRow(laptop, "Bring cans").getByText("Saved").waitFor();
    assert.equal((await listTexts(phone)).length, 3);
  });

  await context.test("it catches up in both directions", async () => {
    await bao.restart({ isOffline: false });
    await openNewLink(phone, bao);
    await phone.getByLabel("2 unread").waitFor();
    await openConversation(phone, "Water");
    await findRow(phone, "No signal here").getByText("Saved").waitFor();
    await findRow(laptop, "No signal here").waitFor();
    const texts = await listTexts(laptop);
    assert.equal(texts.length, 5);
    assert.deepEqual(await listTexts(phone), texts);
  });

  await context.test("a removed member reads nothing new", async () => {
    await clickButton(laptop, "Members");
    await clickButton(laptop, "Remove");
    await laptop.getByRole("dialog", { name: "Remove Bao?" }).waitFor();
    await clickButton(laptop, "Remove");
    await laptop.getByText("1 member", { exact: true }).waitFor();
    await clickButton(laptop, "Close");
    await phone.getByRole("main").getByText("You are no longer a member").waitFor();
    assert(await phone.getByRole("textbox", { name: "Message" }).isHidden());
    await sendText(laptop, "The new code is 4711");
    await findRow(laptop, "The new code is 4711").getByText("Saved").waitFor();
    await bao.importFrom(amina);
    await phone.reload();
    await findRow(phone, "Bring cans").waitFor();
    assert.equal((await listTexts(phone)).length, 5);
  });
});

test("urgent messages, locations, photos and files", async (context) => {
  const fixture = await Fixture.start(context);
  const amina = await fixture.startDevice("Amina");
  const bao = await fixture.startDevice("Bao");
  const carlos = await fixture.startDevice("Carlos", { isOffline: true });
  await amina.createGroup("Boats", [bao, carlos]);
  const [sender, recipient] = await Promise.all([amina, bao].map((it) => fixture.openPage(it)));
  await Promise.all([sender, recipient].map((page) => openConversation(page, "Boats")));

  await context.test("the sender of an urgent location sees who has it", async () => {
    await clickButton(sender, "Urgent");
    await clickButton(sender, "Attach a location");
    await sender.getByLabel("Latitude and longitude").fill("19.8333° S, 34.85° E");
    await clickButton(sender, "Attach");
    await sendText(sender, "Family on a roof");
    await findRow(recipient, "Family on a roof").getByText("-19.8333, 34.85").waitFor();
    await findRow(recipient, "Family on a roof").getByText("Urgent").waitFor();
    await clickButton(sender, "Delivered to 1 of 2");
    const receipt = sender.getByRole("dialog").getByRole("listitem").filter({ hasText: "Carlos" });
    await receipt.getByText("Not yet").waitFor();
    await carlos.restart({ isOffline: false });
    await receipt.getByText("Delivered").waitFor();
    await clickButton(sender, "Close");
  });

  await context.test("a small photo appears by itself", async () => {
    const photo = {
      name: "map.png",
      mimeType: "image/png",
      buffer: await drawPhoto(sender, { width: 1280, type: "image/png" }),
    };
    await chooseFile(sender, "Attach photos or files", photo);
    await sendText(sender, "The map");
    const row = findRow(recipient, "The map");
    const measureWidth = (/** @type {HTMLImageElement} */ it) =>
      it.decode().then(() => it.naturalWidth);
    assert.equal(await row.getByRole("img").evaluate(measureWidth), 1280);
  });

  await context.test("a file with a script is saved, and never becomes a page", async () => {
    const buffer = Buffer.from('<svg xmlns="http://www.w3.org/2000/svg" onload="alert(1)"/>');
    const file = { name: "plan.svg", mimeType: "image/svg+xml", buffer };
    await chooseFile(sender, "Attach photos or files", file);
    await sendText(sender, "The plan");
    await recipient.evaluate(() => {
      const createUrl = URL.createObjectURL;
      URL.createObjectURL = (blob) => {
        document.body.dataset.blobType = /** @type {Blob} */ (blob).type;
        return createUrl(blob);
      };
    });
    const row = findRow(recipient, "The plan");
    await row.getByRole("button", { name: "Download" }).click();
    assert.deepEqual(await fixture.saveDownload(row.getByRole("link", { name: "Save" })), buffer);
    const blobType = await recipient.locator("body").getAttribute("data-blob-type");
    assert.equal(blobType, "application/octet-stream");
  });

  await context.test("a refused message keeps its text", async () => {
    const text = "x".repeat(70_000);
    const input = sender.getByRole("textbox", { name: "Message" });
    await input.fill(text);
    await clickButton(sender, "Send");
    await sender.getByRole("alert").getByText("Not sent").waitFor();
    await clickButton(sender, "Open");
    assert.equal(await input.inputValue(), text);
  });
});

test("a message avoids the direct group with a queued leave", async (context) => {
  const fixture = await Fixture.start(context);
  const amina = await fixture.startDevice("Amina", { isOffline: true });
  const bao = await fixture.startDevice("Bao", { isOffline: true });
  const [lowerId, higherId] = [
    await amina.createGroup("Direct", [bao], true),
    await bao.createGroup("Direct", [amina], true),
  ].sort();
  await amina.importFrom(bao);
  await amina.sendTexts(lowerId, ["Goodbye"]);
  await amina.removeMember(lowerId, amina);

  const page = await fixture.openPage(amina);
  await openConversation(page, "Bao");
  await sendText(page, "Hello");
  await findRow(page, "Hello").getByText("Queued").waitFor();
  await bao.importFrom(amina);
  assert.equal((await bao.listMessages(higherId)).at(0)?.text, "Hello");
});

test("two direct conversations of one pair are one", async (context) => {
  const fixture = await Fixture.start(context);
  const amina = await fixture.startDevice("Amina", { isOffline: true });
  const bao = await fixture.startDevice("Bao", { isOffline: true });
  await amina.sendTexts(await amina.createGroup("Direct", [bao], true), ["Hello, Bao"]);
  await bao.sendTexts(await bao.createGroup("Direct", [amina], true), ["Hello, Amina"]);
  await Promise.all([amina, bao].map((device) => device.restart({ isOffline: false })));

  const page = await fixture.openPage(amina);
  await openConversation(page, "Bao");
  await findRow(page, "Hello, Amina").waitFor();
  await findRow(page, "Hello, Bao").getByText("Delivered").waitFor();
  assert.equal(await page.getByRole("navigation").getByRole("link").count(), 1);
});
