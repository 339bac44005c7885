// Own photos that Storage has deleted are downloaded again as soon as their conversation opens.
import { randomBytes } from "node:crypto";
import { crc32, deflateSync } from "node:zlib";
import { IS_CONTROL, clickButton, openConversation, runReproduction, sleep } from "./support.mjs";

const SIDE_PX = 1000;

function buildChunk(name, data) {
  const chunk = Buffer.concat([Buffer.alloc(4), Buffer.from(name), data, Buffer.alloc(4)]);
  chunk.writeUInt32BE(data.length);
  chunk.writeUInt32BE(crc32(chunk.subarray(4, -4)), chunk.length - 4);
  return chunk;
}

/** Returns a grayscale PNG of random pixels. */
function buildPhoto() {
  const header = Buffer.alloc(13);
  header.writeUInt32BE(SIDE_PX);
  header.writeUInt32BE(SIDE_PX, 4);
  header[8] = 8;
  const rows = Array.from({ length: SIDE_PX }, () => [Buffer.alloc(1), randomBytes(SIDE_PX)]);
  return Buffer.concat([
    Buffer.from("89504e470d0a1a0a", "hex"),
    buildChunk("IHDR", header),
    buildChunk("IDAT", deflateSync(Buffer.concat(rows.flat()))),
    buildChunk("IEND", Buffer.alloc(0)),
  ]);
}

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const [amina] = devices;
  for (let index = 0; index < 5; index++) {
    const path = `groups/${groupId}/files?name=${index}.png&media_type=image/png`;
    await amina.call("POST", path, buildPhoto());
  }
  await amina.waitUntilSaved();
  const page = await environment.openPage(amina);
  const names = ["Account and devices", "Storage", "Delete files", "Delete", "Close", "Close"];
  for (const name of names) {
    await clickButton(page, name);
    await sleep(1000);
  }
  const getFileSize = async () => (await amina.call("GET", "storage")).groups[0].file_size;
  if ((await getFileSize()) > 0) throw new Error("the files were not deleted");
  if (!IS_CONTROL) await openConversation(page, "Water");
  await sleep(5000);
  return { expected: { fileSize: 0 }, got: { fileSize: await getFileSize() } };
});
