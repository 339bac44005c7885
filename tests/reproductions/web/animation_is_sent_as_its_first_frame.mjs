// The composer replaces an animated GIF with a JPEG of its first frame, without a warning.
import { IS_CONTROL, chooseFile, clickButton, runReproduction, waitUntil } from "./support.mjs";

const SIDE = 200;
const FRAME_COUNT = 4;

/** Returns a GIF with 128 gray levels. Frequent clear codes keep each LZW code at 8 bits. */
function buildAnimation() {
  const bytes = [...Buffer.from("GIF89a"), SIDE, 0, SIDE, 0, 0x86, 0, 0];
  for (let level = 0; level < 128; level++) bytes.push(2 * level, 2 * level, 2 * level);
  for (let frame = 0; frame < FRAME_COUNT; frame++) {
    bytes.push(0x21, 0xf9, 4, 0, 50, 0, 0, 0, 0x2c, 0, 0, 0, 0, SIDE, 0, SIDE, 0, 0, 7);
    for (let block = 0; block < (SIDE * SIDE) / 100; block++) {
      bytes.push(101, 128, ...Array(100).fill(30 * frame));
    }
    bytes.push(1, 129, 0);
  }
  return Buffer.from([...bytes, 0x3b]);
}

await runReproduction(async (environment) => {
  const {
    devices: [amina, bao],
    groupId,
  } = await environment.startGroup(["Amina", "Bao"]);
  const file = { name: "radar.gif", mimeType: "image/gif", buffer: buildAnimation() };
  const page = await environment.openPage(amina, "Water");
  await chooseFile(page, "Attach photos or files", file);
  await page.getByRole("button", { name: /^Remove radar/ }).waitFor();
  if (IS_CONTROL) {
    await clickButton(page, "Original");
    await clickButton(page, "Attach");
    await page.getByRole("dialog").waitFor({ state: "detached" });
  }
  await clickButton(page, "Send");
  const { attachment } = await waitUntil(
    "Bao has the message",
    async () => (await bao.listMessages(groupId))[0],
  );
  return { expected: "image/gif", got: attachment.media_type };
});
