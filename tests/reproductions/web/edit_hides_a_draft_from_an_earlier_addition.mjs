// Edit moves a queued message ahead of an addition that preceded it, if a later queued change names
// the same user. Here a roster is imported again with one more row.
import {
  IS_CONTROL,
  chooseFile,
  clickButton,
  findInput,
  findRow,
  runReproduction,
  sendText,
  sleep,
  waitUntil,
} from "./support.mjs";

/** Exceeds the time for which the page ignores the second click of a double click. */
const CLICK_DELAY_MS = 700;

async function importRoster(page, devices) {
  const identities = await Promise.all(devices.map((device) => device.getIdentity()));
  const rows = identities.map(({ name, contact }) => `${name},${contact}\n`);
  const buffer = Buffer.from(`Name,Contact\n${rows.join("")}`);
  await clickButton(page, "Members");
  await clickButton(page, "Add members");
  await chooseFile(page, "CSV roster", { name: "roster.csv", mimeType: "text/csv", buffer });
  await page.getByText("roster.csv").waitFor();
  await sleep(CLICK_DELAY_MS);
  await clickButton(page, "Add");
  await page.getByRole("dialog", { name: "Add members" }).waitFor({ state: "detached" });
  await clickButton(page, "Close");
  await sleep(CLICK_DELAY_MS);
}

await runReproduction(async (environment) => {
  const {
    devices: [amina, bao],
    groupId,
  } = await environment.startGroup(["Amina", "Bao"]);
  const [carlos, dana] = await environment.startDevices(["Carlos", "Dana"]);
  await amina.restart({ isOffline: true });
  const page = await environment.openPage(amina, "Water");
  await importRoster(page, [carlos]);
  let text = "Carlos, go to the dpot";
  await sendText(page, text);
  await importRoster(page, [carlos, dana]);
  if (!IS_CONTROL) {
    await findRow(page, text).getByRole("button", { name: "Edit" }).click();
    await waitUntil("the composer has the text", () => findInput(page).inputValue());
    text = "Carlos, go to the depot";
    await sendText(page, text);
  }

  await amina.restart();
  await Promise.all([carlos, dana].map((device) => device.waitForGroup(groupId)));
  await amina.waitUntilSaved();
  await waitUntil("Bao has the message", async () => (await bao.listTexts(groupId)).length === 1);
  await sleep(10_000);
  const got = { carlos: await carlos.listTexts(groupId), dana: await dana.listTexts(groupId) };
  return { expected: { carlos: [text], dana: [] }, got };
});
