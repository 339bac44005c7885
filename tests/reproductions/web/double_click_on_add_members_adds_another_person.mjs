// The second click of a double click on "Add members" ticks a person in the dialog that has opened
// under the pointer. The preview has no row for that person, who is added with the pasted contact.
import { IS_CONTROL, clickButton, runReproduction, sleep, waitUntil } from "./support.mjs";

const CLICK_INTERVAL_MS = 180;

await runReproduction(async (environment) => {
  const names = ["Amina", "Bao", "Carlos", "Dana", "Emil", "Farah"];
  const {
    devices: [amina, bao, ...others],
  } = await environment.startGroup(names, "All");
  const groupId = await amina.createGroup("Water", [bao]);
  const grace = await environment.startDevice("Grace");
  const page = await environment.openPage(amina, "Water");
  await clickButton(page, "Members");
  await sleep(900);

  const { x, y, width, height } = await page
    .getByRole("button", { name: "Add members" })
    .boundingBox();
  await page.mouse.move(x + width / 2, y + height / 2);
  for (const clickCount of IS_CONTROL ? [1] : [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await sleep(CLICK_INTERVAL_MS);
  }
  await page.getByLabel("Paste contacts").fill((await grace.getIdentity()).contact);
  await sleep(1000);
  const previewNames = await page
    .getByRole("list", { name: "People" })
    .locator(".lines-title")
    .allInnerTexts();
  await clickButton(page, "Add");
  await grace.waitForGroup(groupId);

  await amina.sendMessage(groupId, { text: "The depot code is 4711" });
  await waitUntil(
    "Grace has the message",
    async () => (await grace.listTexts(groupId)).length === 1,
  );
  await sleep(1000);
  const otherTexts = (
    await Promise.all(others.map((device) => device.listTexts(groupId).catch(() => [])))
  ).flat();
  console.log(`the preview listed ${JSON.stringify(previewNames)}`);
  return {
    expected: { members: ["Amina", "Bao", "Grace"], otherTexts: [] },
    got: { members: await amina.listMemberNames(groupId), otherTexts },
  };
});
