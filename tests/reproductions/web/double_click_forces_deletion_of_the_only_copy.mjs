// A double click on Delete also confirms "Delete anyway", which destroys events that no relay has.
import { IS_CONTROL, LAPTOP, PHONE, clickButton, runReproduction, sleep } from "./support.mjs";

const CLICK_INTERVAL_MS = 180;

await runReproduction(async (environment) => {
  const {
    devices: [amina],
    groupId,
  } = await environment.startGroup(["Amina", "Bao"]);
  await amina.restart({ isOffline: true });
  await amina.sendMessage(groupId, { text: "We need insulin for 12" });
  const courier = await environment.startDevice("Courier", { isOffline: true });
  await courier.importFrom(amina);
  const countImports = async () => (await courier.call("GET", "status")).unsaved_imports;
  const expected = { unsavedImportCount: await countImports() };

  const screen = process.argv.includes("--laptop") ? LAPTOP : PHONE;
  const page = await environment.openPage(courier, null, screen);
  await clickButton(page, "Account and devices");
  await clickButton(page, "Storage");
  await clickButton(page, "Delete");
  const dialog = page.getByRole("dialog", { name: "Delete the carried events?" });
  await sleep(1000);
  const box = await dialog.getByRole("button", { name: "Delete", exact: true }).boundingBox();
  await page.mouse.move(box.x + box.width / 2, box.y + box.height / 2);
  for (const clickCount of IS_CONTROL ? [1] : [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await sleep(CLICK_INTERVAL_MS);
  }
  await sleep(1500);
  return { expected, got: { unsavedImportCount: await countImports() } };
});
