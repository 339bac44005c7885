// A form that is reloaded keeps its group name, and loses its roster.
import { IS_CONTROL, chooseFile, clickButton, runReproduction, waitUntil } from "./support.mjs";

await runReproduction(async (environment) => {
  const [amina, bao] = await environment.startDevices(["Amina", "Bao"], { isOffline: true });
  const buffer = Buffer.from(`Name,Contact\nBao,${(await bao.getIdentity()).contact}`);
  const page = await environment.openPage(amina);
  await clickButton(page, "New conversation");
  await page.getByLabel("Group name").fill("Shelters");
  await chooseFile(page, "CSV roster", { name: "north.csv", mimeType: "text/csv", buffer });
  const row = page.getByRole("dialog").getByText("Bao").first();
  await row.waitFor();
  if (!IS_CONTROL) {
    page.on("dialog", (dialog) => dialog.accept());
    await page.reload();
    await clickButton(page, "New conversation");
  }
  await waitUntil("the form has its name", () => page.getByLabel("Group name").inputValue());
  return { expected: { hasRoster: true }, got: { hasRoster: await row.isVisible() } };
});
