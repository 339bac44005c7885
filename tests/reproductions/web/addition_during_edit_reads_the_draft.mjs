// A queued message is in the composer for editing, with the card "Whoever you added after it cannot
// read it". A user who is added at that time reads it. `--control` adds that user before Edit.
import {
  IS_CONTROL,
  clickButton,
  findInput,
  findRow,
  runReproduction,
  sendText,
  sleep,
  waitUntil,
} from "./support.mjs";

await runReproduction(async (environment) => {
  const {
    devices: [amina, bao],
    groupId,
  } = await environment.startGroup(["Amina", "Bao"]);
  const [carlos, dana] = await environment.startDevices(["Carlos", "Dana"]);
  await amina.restart({ isOffline: true });
  const page = await environment.openPage(amina, "Water");
  const addMember = async (device) => {
    await clickButton(page, "Members");
    await clickButton(page, "Add members");
    await page.getByLabel("Paste contacts").fill((await device.getIdentity()).contact);
    await clickButton(page, "Add");
    await page.getByRole("dialog", { name: "Add members" }).waitFor({ state: "detached" });
    await clickButton(page, "Close");
  };
  const replaceAddition = async () => {
    await clickButton(page, "Members");
    await clickButton(page, "Do not add");
    await clickButton(page, "Close");
    await addMember(dana);
  };
  await sendText(page, "The bridge is down");
  await sendText(page, "The dpot code is 4711");
  await addMember(carlos);
  if (IS_CONTROL) await replaceAddition();
  await findRow(page, "The dpot code is 4711").getByRole("button", { name: "Edit" }).click();
  await waitUntil("the composer has the text", () => findInput(page).inputValue());
  if (!IS_CONTROL) await replaceAddition();
  const claimsRestriction = (await page.locator(".composer").innerText()).includes(
    "Whoever you added after it",
  );
  await sendText(page, "The depot code is 4711");

  await amina.restart();
  await dana.waitForGroup(groupId);
  await waitUntil("Bao has both messages", async () => (await bao.listTexts(groupId)).length === 2);
  await sleep(2000);
  const got = { claimsRestriction, newMemberTexts: await dana.listTexts(groupId) };
  const isCorrect = !claimsRestriction || got.newMemberTexts.length === 0;
  return { expected: "no text for the new member while the composer claims that", got, isCorrect };
});
