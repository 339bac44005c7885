// After the urgent bar opens another conversation, "Attach a location" acts on the previous one.
import { IS_CONTROL, clickButton, runReproduction, sleep } from "./support.mjs";

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const [amina, bao] = devices;
  const medicalId = await amina.createGroup("Medical", [bao]);
  await bao.waitForGroup(medicalId);
  const page = await environment.openPage(bao, "Water");
  await clickButton(page, "Attach a location");
  await page.getByLabel("Latitude and longitude").fill("23.81, 90.41");
  await amina.sendMessage(medicalId, { text: "Where are you?", urgent: true });
  await page.locator(".urgent-bar .urgent-link").waitFor();
  if (!IS_CONTROL) {
    await clickButton(page, "Show urgent messages");
    await sleep(800);
    await page.locator("dialog .urgent-link").click();
  }
  await sleep(1000);
  const dialog = page.getByRole("dialog", { name: "Attach a location" });
  const namesWater = (await dialog.getByText("Water").count()) > 0;
  if (await dialog.count()) await clickButton(page, "Attach");
  await sleep(1500);
  const shownTitle = await page.locator(".conversation h2").textContent();
  const { location } = await bao.call("GET", `groups/${groupId}/composition`);
  return {
    expected: "the dialog names Water, or attaches only to the conversation on the screen",
    got: { shownTitle, namesWater, locationInWater: location },
    isCorrect: shownTitle === "Water" || namesWater || !location,
  };
});
