// A restore fails a draft in the second group of a direct conversation, and no bar reports it.
// `--control` queues the draft in the group with the lower ID.
import { execFileSync } from "node:child_process";

import { BINARY, IS_CONTROL, runReproduction, sleep, waitUntil } from "./support.mjs";

await runReproduction(async (environment) => {
  const [amina, bao] = await environment.startDevices(["Amina", "Bao"], { isOffline: true });
  const creations = [
    { device: amina, groupId: await amina.createGroup("Direct", [bao], true) },
    { device: bao, groupId: await bao.createGroup("Direct", [amina], true) },
  ].sort((first, second) => (first.groupId < second.groupId ? -1 : 1));
  const { device, groupId } = creations[IS_CONTROL ? 0 : 1];
  await device.sendMessage(groupId, { text: "We need insulin", urgent: true });
  await device.stop();

  const backupDirectory = `${device.directory}-backup`;
  const options = { input: "a long passphrase for this backup\n", stdio: "pipe" };
  const runCommand = (...names) =>
    execFileSync(BINARY, [...names, "--data-dir", device.directory, backupDirectory], options);
  runCommand("backup", "--passphrase");
  device.directory += "-restored";
  runCommand("restore");

  await Promise.all([amina.restart(), bao.restart()]);
  for (const creation of creations) await device.waitForGroup(creation.groupId);
  const listStates = async () => (await device.listOperations(groupId)).map(({ state }) => state);
  await waitUntil("the draft is not queued", async () => !(await listStates()).includes("queued"));
  const page = await environment.openPage(device);
  await page.getByText("Choose a conversation").waitFor();
  await sleep(3000);
  const got = {
    isFailed: (await listStates()).includes("failed"),
    hasAlert: /not going out/.test(await page.locator("body").innerText()),
  };
  return { expected: "an alert for a failed draft", got, isCorrect: got.hasAlert || !got.isFailed };
});
