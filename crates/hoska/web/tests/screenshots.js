/**
 * @file Stages a scene on real devices, and writes screenshots of it into a directory:
 * `node tests/screenshots.js DIRECTORY`. `overview.png` is the picture in the README, and
 * `volunteers.png` the one in the guide for volunteers.
 */

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { test } from "node:test";
import {
  chooseMessageAction,
  clickButton,
  findRow,
  openConversation,
  sendText,
} from "./support/actions.js";
import { Fixture, LAPTOP, PHONE } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Page} from "playwright-core" */
/** @import {Device} from "./support/processes.js" */

const OUTPUT_DIRECTORY = process.argv[2];
const RESCUE_TITLE = "Búzi river rescue";
const GAUGE_TEXT = "Gauge at the bridge reads 6.4 m and is rising 10 cm an hour.";
const ALARM_TEXT = "Nine people on the school roof, two of them infants. Who has a boat?";

/**
 * Sends a message once the sender has the group, and waits until everybody can have applied it.
 * @param {Device} sender
 * @param {string} groupId
 * @param {object} message
 * @returns {Promise<string>} The event ID.
 */
async function sendMessage(sender, groupId, message) {
  const send = () => sender.call("POST", `groups/${groupId}/messages`, message).catch(() => null);
  const { operation_id } = await waitUntil("the sender has the group", send);
  const getOperation = () => sender.call("GET", `operations/${operation_id}`);
  await waitUntil("the message is saved", async () => (await getOperation()).state === "saved");
  await sleep(300);
  return (await getOperation()).event_id;
}

/** @param {Fixture} fixture */
async function stageScene(fixture) {
  const names = ["Amina Diallo", "Bao Nguyen", "Carlos Machava", "Dana Weiss", "Esther Banda"];
  const [amina, bao, carlos, dana, esther] = await Promise.all(
    names.map((it) => fixture.startDevice(it)),
  );
  /** @type {[string, Device, string[]][]} */
  const otherGroups = [
    ["Logistics and fuel", dana, ["400 litres of diesel are at the airstrip."]],
    ["Medical team", esther, ["Cholera kits have arrived.", "Who can take two to Guara Guara?"]],
    [
      "North shelter",
      carlos,
      ["Count tonight is 312.", "Roof holds.", "We need 40 more blankets."],
    ],
  ];
  for (const [title, sender, texts] of otherGroups) {
    const groupId = await amina.createGroup(title, [bao, carlos, dana, esther]);
    for (const text of texts) await sendMessage(sender, groupId, { text });
  }
  const directId = await dana.createGroup("Direct conversation", [amina], true);
  await sendMessage(dana, directId, { text: "Call me when you reach high ground." });

  const groupId = await amina.createGroup(RESCUE_TITLE, [bao, carlos, dana, esther]);
  await sendMessage(dana, groupId, {
    text: GAUGE_TEXT,
  });
  const name = "evacuation-routes.pdf";
  await carlos.call(
    "POST",
    `groups/${groupId}/files?name=${name}`,
    new Blob([new Uint8Array(421_000)]),
  );
  await sleep(500);
  await esther.stop();
  const location = { latitude: -19.88361, longitude: 34.59417 };
  const parent = await sendMessage(amina, groupId, { text: ALARM_TEXT, location, urgent: true });
  await sendMessage(bao, groupId, { text: "Boat 2 is leaving now. 15 minutes.", parent });
  await sendMessage(amina, groupId, { text: "Thank you. The clinic is expecting them." });
  await bao.restart({ isOffline: true });
  return { amina, bao };
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function capture(page, name) {
  await sleep(500);
  return page.screenshot({ path: join(OUTPUT_DIRECTORY, `${name}.png`) });
}

/**
 * @param {Page} page
 * @param {string} prefix
 */
async function captureDialogs(page, prefix) {
  for (const name of ["New conversation", "Account and devices"]) {
    await clickButton(page, name);
    await capture(page, `${prefix}-${name.split(" ")[0].toLowerCase()}`);
    await page.keyboard.press("Escape");
  }
  await page.locator(".device-status").click();
  await capture(page, `${prefix}-connection`);
  await page.keyboard.press("Escape");
}

/**
 * @param {Page} page Any page of the browser.
 * @param {Buffer[]} images
 * @param {string} name
 */
async function captureSideBySide(page, images, name) {
  const canvas = await page
    .context()
    .browser()
    ?.newPage({ viewport: { width: 1630, height: 840 } });
  const style =
    "border-radius: 14px; outline: 1px solid #9aa9b0; margin: 20px 0 0 20px; height: 800px";
  const tags = images.map(
    (it) => `<img style="${style}" src="data:image/png;base64,${it.toString("base64")}">`,
  );
  await canvas?.setContent(
    `<body style="margin: 0; display: flex; align-items: start">${tags.join("")}`,
  );
  await canvas?.screenshot({ path: join(OUTPUT_DIRECTORY, `${name}.png`), omitBackground: true });
}

test("screenshots", async (context) => {
  const fixture = await Fixture.start(context);
  const { amina, bao } = await stageScene(fixture);
  const laptop = await fixture.openPage(amina, {
    ...LAPTOP,
    viewport: { width: 1180, height: 800 },
  });
  const phone = await fixture.openPage(bao, { ...PHONE, colorScheme: "dark" });
  await capture(laptop, "laptop-list");
  await capture(phone, "phone-list");
  await Promise.all([captureDialogs(laptop, "laptop"), captureDialogs(phone, "phone")]);

  await Promise.all([laptop, phone].map((page) => openConversation(page, RESCUE_TITLE)));
  await clickButton(phone, "Newest message");
  await sendText(phone, "All nine are on board.");
  await findRow(laptop, "Thank you. The clinic is expecting them.").getByText("Saved").waitFor();
  const images = [await capture(laptop, "laptop"), await capture(phone, "phone")];
  for (const [prefix, page] of Object.entries({ laptop, phone })) {
    await clickButton(page, "Members");
    await capture(page, `${prefix}-members`);
  }

  await captureSideBySide(laptop, images, "overview");
});

test("screenshots for volunteers", async (context) => {
  const fixture = await Fixture.start(context);
  const { amina, bao } = await stageScene(fixture);
  await bao.restart({ isOffline: false });
  const laptop = await fixture.openPage(amina, {
    ...LAPTOP,
    viewport: { width: 1180, height: 800 },
  });
  const phone = await fixture.openPage(bao, PHONE);
  await openConversation(laptop, RESCUE_TITLE);
  await chooseMessageAction(laptop, GAUGE_TEXT, "Retract");
  await capture(laptop, "laptop-retraction");
  await clickButton(laptop, "Retract");
  await chooseMessageAction(laptop, ALARM_TEXT, "Edit");
  await laptop.getByRole("textbox", { name: "Text" }).fill(ALARM_TEXT.replace("Nine", "Eleven"));
  await clickButton(laptop, "Save");
  await phone.locator(".urgent-bar").getByText("Eleven").waitFor();
  await phone.getByRole("searchbox").fill("roof");
  const images = [await capture(laptop, "laptop-edit"), await capture(phone, "phone-search")];
  await captureSideBySide(laptop, images, "volunteers");
});
