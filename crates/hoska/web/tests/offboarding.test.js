/** @file What members see and do after the operator has off-boarded a person. */

import assert from "node:assert/strict";
import { clickButton } from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

testEachScreen("the group of an off-boarded creator gets a successor", async (fixture) => {
  const names = ["Amina", "Bao", "Eve"];
  const [amina, bao, eve] = await Promise.all(names.map((name) => fixture.startDevice(name)));
  const waterId = await amina.createGroup("Water", [bao, eve]);
  const boatsId = await eve.createGroup("Boats", [amina, bao]);
  const page = await fixture.openPage(amina);
  await page.getByRole("link", { name: "Boats" }).waitFor();
  await fixture.runOperatorCommand("offboard", (await eve.getIdentity()).user_id ?? "");
  await fixture.runOperatorCommand("publish");
  const listMembers = async (/** @type {string} */ groupId) => {
    const { members } = await amina.call("GET", `groups/${groupId}`);
    return members.map((/** @type {{name: string}} */ it) => it.name).sort();
  };
  await waitUntil("Eve is removed", async () => (await listMembers(waterId)).length === 2);

  await page.getByText("off-boarded is still in 1 conversation").waitFor();
  await clickButton(page, "Review");
  await page.getByText("Eve in Boats").waitFor();
  await clickButton(page, "Start a successor");
  await page.getByRole("checkbox", { name: "Bao" }).waitFor();
  assert.equal(await page.getByRole("checkbox", { name: "Eve" }).count(), 0);
  await clickButton(page, "Create");
  await page
    .getByRole("dialog", { name: "Start a successor group" })
    .waitFor({ state: "detached" });
  const successorId = new URL(page.url()).hash.slice(1);
  assert.notEqual(successorId, boatsId);
  assert.deepEqual(await listMembers(successorId), ["Amina", "Bao"]);

  await clickButton(page, "Leave");
  await page.getByRole("dialog").last().locator("button.is-destructive").click();
  await page.getByText("None is left in your conversations.").waitFor();
});
