// On a LAN without relays, an acknowledged direct message shows only "Sending".
// `--control` keeps the relays.
import { join } from "node:path";
import { IS_CONTROL, findRow, runReproduction, sendText, sleep, waitUntil } from "./support.mjs";

const TEXT = "Come to the gate";

async function restartOnLan(device, ...options) {
  const commandArguments = ["device", "--data-dir", device.directory, "--offline", ...options];
  const { url, token } = await device.start(commandArguments, join(device.directory, "api.json"));
  Object.assign(device, { url, token });
}

await runReproduction(async (environment) => {
  const [amina, bao] = await environment.startDevices(["Amina", "Bao"]);
  const groupId = await amina.createGroup("Direct", [bao], true);
  await bao.waitForGroup(groupId);
  await amina.waitUntilSaved();
  if (!IS_CONTROL) {
    await restartOnLan(amina, "--lan-listen", "127.0.0.1:0");
    const getAddress = async () => (await amina.call("GET", "connectivity")).lan_address;
    await restartOnLan(bao, "--lan-peer", await waitUntil("Amina listens", getAddress));
  }
  const page = await environment.openPage(amina, "Bao");
  await sendText(page, TEXT);
  await waitUntil(
    "Bao has acknowledged the message",
    async () => (await amina.listMessages(groupId))[0]?.acknowledged_by.length,
  );
  await sleep(3000);
  const footer = await findRow(page, TEXT).locator(".footer").textContent();
  return { expected: "Delivered", got: footer, isCorrect: footer.includes("Delivered") };
});
