/** @file The passphrase that locks the device's files. */

import assert from "node:assert/strict";
import {
  clickButton,
  findRow,
  openConversationPage,
  openConversation,
  sendText,
  showConversationList,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";

const PASSPHRASE = "سبعة أكياس رمل مبللة";

testEachScreen("a locked device starts only with its passphrase", async (fixture) => {
  const { amina } = await fixture.startGroup();
  const page = await openConversationPage(fixture, amina);
  await sendText(page, "48 Willow Crescent");
  await showConversationList(page);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Passphrase");
  for (const [first, second, message] of [
    [PASSPHRASE, "Another one", "The two passphrases differ."],
    ["Short", "Short", "at least 10 characters"],
    [PASSPHRASE, PASSPHRASE, "asks for the passphrase at each start"],
  ]) {
    await page.getByLabel("New passphrase").fill(first);
    await page.getByLabel("Repeat it").fill(second);
    await clickButton(page, "Save");
    await page.getByText(message).waitFor();
  }
  await page.close();

  await amina.restart({ isOffline: true });
  const nextPage = await fixture.openPage(amina);
  await nextPage.getByLabel("Passphrase").fill("Not the passphrase");
  await clickButton(nextPage, "Unlock");
  await nextPage.getByRole("alert").getByText("does not unlock").waitFor();
  await nextPage.getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(nextPage, "Unlock");
  await openConversation(nextPage, "Water");
  await findRow(nextPage, "48 Willow Crescent").waitFor();

  await showConversationList(nextPage);
  await clickButton(nextPage, "Account and devices");
  await clickButton(nextPage, "Passphrase");
  await clickButton(nextPage, "Remove the passphrase");
  await nextPage.getByLabel("Current passphrase").last().fill(PASSPHRASE);
  await clickButton(nextPage, "Remove");
  await nextPage
    .getByRole("dialog", { name: "Remove the passphrase?" })
    .waitFor({ state: "detached" });
  assert.deepEqual(await amina.call("GET", "store-lock"), { is_locked: false });
});
