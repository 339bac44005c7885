/** @file Enrollment links: inviting people, waiting for approval, and adding a device. */

import assert from "node:assert/strict";
import { clickButton, findRow, openConversation, scanQrCode, sendText } from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page */
function readLink(page) {
  return page.getByLabel("Your enrollment link").inputValue();
}

testEachScreen("a coordinator approves several people at once", async (fixture) => {
  const amina = await fixture.startDevice("Amina");
  await amina.createGroup("Water", []);
  const page = await fixture.openPage(amina);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Invite people");
  await clickButton(page, "New link");
  await page.getByLabel("Name of the team").fill("ن".repeat(60));
  await clickButton(page, "Create");
  await page.getByRole("alert").getByText("exceeds the limit of 100").waitFor();
  await page.getByLabel("Name of the team").fill("North <team>");
  await page.getByRole("checkbox", { name: "Water" }).check();
  // In Firefox, `fill` appends to a number field.
  await page.getByLabel("Most people").press("ControlOrMeta+a");
  await page.getByLabel("Most people").press("2");
  await page.getByLabel("Address of the Hoska app").fill("https://app.example/");
  await clickButton(page, "Create");
  const link = await readLink(page);

  const names = ["Bao", "<b>Eve</b>", "Carlos"];
  const [bao, eve] = await Promise.all(names.map((name) => fixture.startDevice(name, { link })));
  const [baoPage, evePage] = await Promise.all([bao, eve].map((it) => fixture.openPage(it)));
  await baoPage.getByRole("heading", { name: "Waiting for approval" }).waitFor();
  const code = await baoPage.locator("code").innerText();
  await page.getByRole("heading", { name: "3 requests" }).waitFor();
  await page.getByRole("checkbox", { name: `Bao Code ${code}` }).waitFor();
  await clickButton(page, "Approve");
  await page.getByText("Tick at least one request.").waitFor();
  await clickButton(page, "Tick all");
  await clickButton(page, "Approve");
  await page.getByText("3 approvals exceed the link's 2 remaining uses").waitFor();
  await page.getByRole("checkbox", { name: "<b>Eve</b>" }).uncheck();
  await clickButton(page, "Approve");
  await page.getByRole("status").getByText("Used up · 2 of 2 used").waitFor();

  await evePage.getByRole("heading", { name: "The link is used up" }).waitFor();
  await openConversation(baoPage, "Water");
  await sendText(baoPage, "Bao is here");
  await page.reload();
  await openConversation(page, "Water");
  await findRow(page, "Bao is here").waitFor();
});

testEachScreen("a user scans a link, and learns that it was revoked", async (fixture) => {
  const [amina, bao] = await Promise.all(["Amina", "Bao"].map((it) => fixture.startDevice(it)));
  await amina.call("POST", "enrollment/links", { label: "South", app_url: "https://app.example/" });
  const [page, baoPage] = await Promise.all([amina, bao].map((it) => fixture.openPage(it)));
  await clickButton(page, "Account and devices");
  await clickButton(page, "Invite people");
  await clickButton(page, "Show");
  await clickButton(baoPage, "Account and devices");
  await clickButton(baoPage, "Join with a link");
  await baoPage.getByLabel("Paste the link").fill((await readLink(page)).slice(0, 200));
  await clickButton(baoPage, "Ask to join");
  await baoPage.getByRole("alert").getByText("truncated or mistyped").waitFor();
  await scanQrCode(page, baoPage);
  await clickButton(baoPage, "Ask to join");
  await baoPage.getByText("Waiting for approval").waitFor();

  await page.reload();
  await page.getByText("1 request to join").waitFor();
  await clickButton(page, "Review");
  await clickButton(page, "Revoke the link");
  await clickButton(page, "Revoke");
  await baoPage.getByText("The link was revoked").waitFor();
  await page.getByRole("status").getByText("Revoked · 0 of 100 used").waitFor();
  assert(await page.getByLabel("Your enrollment link").isHidden());
});

testEachScreen("a second device needs one code and an approval", async (fixture) => {
  const amina = await fixture.startDevice("Amina");
  await amina.createGroup("Water", []);
  const page = await fixture.openPage(amina);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Add a device");
  const laptop = await fixture.startDevice(null, { link: await readLink(page) });
  const laptopPage = await fixture.openPage(laptop);
  await page.getByRole("checkbox", { name: await laptopPage.locator("code").innerText() }).check();
  await clickButton(page, "Approve");
  await page.getByText("The device is added.").waitFor();
  await openConversation(laptopPage, "Water");
});
