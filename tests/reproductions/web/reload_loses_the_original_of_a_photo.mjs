// After a reload, the composer no longer offers the original of a photo.
import { readFile } from "node:fs/promises";
import { IS_CONTROL, chooseFile, runReproduction, sleep, waitUntil } from "./support.mjs";

const PHOTO = new URL(
  "../../../crates/hoska-device/tests/photos/fixtures/photo.jpg",
  import.meta.url,
);

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const file = { name: "roof.jpg", mimeType: "image/jpeg", buffer: await readFile(PHOTO) };
  const page = await environment.openPage(devices[0], "Water");
  const card = page.getByRole("button", { name: /^Remove roof/ });
  const original = page.getByRole("button", { name: "Original" });
  await chooseFile(page, "Attach photos or files", file);
  await original.waitFor();
  const getComposition = () => devices[0].call("GET", `groups/${groupId}/composition`);
  await waitUntil("the device has the photo", async () => (await getComposition()).files.length);
  if (!IS_CONTROL) await page.reload();
  await card.waitFor();
  await sleep(500);
  return { expected: { hasOriginal: true }, got: { hasOriginal: await original.isVisible() } };
});
