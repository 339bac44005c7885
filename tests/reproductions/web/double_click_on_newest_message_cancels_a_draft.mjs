// A double click on "Newest message" deletes the last queued message, whose Cancel moves there.
import { IS_CONTROL, LAPTOP, PHONE, runReproduction, sleep } from "./support.mjs";

const CLICK_INTERVAL_MS = 250;
const TEXT = "Send two trucks to the north shelter";

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const [amina, bao] = devices;
  const messages = Array.from({ length: 100 }, (_, index) => ({ text: `Report ${index}` }));
  await amina.call("POST", `groups/${groupId}/messages/batch`, { messages });
  await amina.waitUntilSaved();
  await amina.restart({ isOffline: true });
  await bao.importFrom(amina);
  await bao.restart({ isOffline: true });
  const got = {};
  for (const [name, screen] of Object.entries({ laptop: LAPTOP, phone: PHONE })) {
    const { operation_id } = await bao.sendMessage(groupId, { text: TEXT });
    // The conversation opens at its first unread message.
    const page = await environment.openPage(bao, "Water", screen);
    await sleep(1500);
    const box = await page.getByRole("button", { name: "Newest message" }).boundingBox();
    const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
    for (const clickCount of IS_CONTROL ? [1] : [1, 2]) {
      if (screen.hasTouch) {
        await page.touchscreen.tap(x, y);
      } else {
        await page.mouse.move(x, y);
        await page.mouse.down({ clickCount });
        await page.mouse.up({ clickCount });
      }
      await sleep(CLICK_INTERVAL_MS);
    }
    await sleep(1500);
    const operations = await bao.listOperations(groupId);
    got[name] = operations.find((it) => it.operation_id === operation_id)?.state ?? "deleted";
    await page.close();
  }
  return { expected: { laptop: "queued", phone: "queued" }, got };
});
