/** @file The app as a device, with real relays and a native device. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  chooseFile,
  clickButton,
  findComposerInput,
  findRow,
  openConversation,
  sendText,
} from "../support/actions.js";
import { IS_FIREFOX } from "../support/browsers.js";
import { waitUntil } from "../support/processes.js";
import { testApp, waitForTexts } from "./support/fixture.js";

testApp("exchanges messages and files with a native device", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  await sendText(phone.page, "from the phone");
  await findRow(phone.page, "from the phone").getByText("Saved").waitFor();
  await laptop.sendTexts(groupId, ["from the laptop"]);
  await findRow(phone.page, "from the laptop").waitFor();
  await waitForTexts(laptop, groupId, ["from the phone", "from the laptop"]);

  const buffer = randomBytes(3 << 20);
  const file = { name: "map.bin", mimeType: "application/octet-stream", buffer };
  await chooseFile(phone.page, "Attach photos or files", file);
  await clickButton(phone.page, "Send");
  const { event_id } = await waitUntil("the file's message has arrived", async () =>
    (await laptop.listMessages(groupId)).find(({ attachment }) => attachment),
  );
  const response = await waitUntil("the file has arrived", async () => {
    const path = `/v1/groups/${groupId}/messages/${event_id}/attachment`;
    const response = await laptop.sendRequest("GET", path);
    return response.status === 200 ? response : null;
  });
  assert(buffer.equals(Buffer.from(await response.arrayBuffer())));

  const reply = randomBytes(2 << 20);
  await laptop.call("POST", `groups/${groupId}/files?name=reply.bin`, new Blob([reply]));
  const row = phone.page.locator(".row", { hasText: "reply.bin" });
  await row.getByRole("button", { name: "Download" }).click();
  assert(reply.equals(await phone.saveDownload(row.getByRole("link", { name: "Save" }))));
});

testApp("starts, reads and queues offline, and keeps the queue through a kill", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  await laptop.sendTexts(groupId, ["before"]);
  await findRow(phone.page, "before").waitFor();
  await phone.stop();
  phone.uplink.cut();
  await phone.start();
  await openConversation(phone.page, "Water");
  await findRow(phone.page, "before").waitFor();
  await sendText(phone.page, "offline");
  await findRow(phone.page, "offline").getByText("Queued").waitFor();
  await phone.stop("SIGKILL");

  await laptop.sendTexts(groupId, ["meanwhile"]);
  await phone.start();
  await openConversation(phone.page, "Water");
  await findRow(phone.page, "offline").getByText("Queued").waitFor();
  phone.uplink.restore();
  for (const device of [laptop, phone]) {
    await waitForTexts(device, groupId, ["before", "offline", "meanwhile"]);
  }
});

testApp("tabs share one device, which moves when its tab closes", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  const [firstTab, secondTab] = [phone.page, await phone.openTab(`#${groupId}`)];
  await sendText(secondTab, "one");
  await findRow(firstTab, "one").waitFor();
  await firstTab.close();
  await sendText(secondTab, "two");
  await laptop.sendTexts(groupId, ["three"]);
  await findRow(secondTab, "three").waitFor();
  await waitForTexts(laptop, groupId, ["one", "two", "three"]);
  const own = (await laptop.listMessages(groupId)).filter(({ text }) => text !== "three");
  assert.equal(own[0].author_device_id, own[1].author_device_id);
});

testApp("the device continues when another tab closes with an open stream", async (fixture) => {
  const { phone, groupId } = await fixture.startGroup();
  const findWorkerLock = async () => {
    const { held = [] } = await phone.page.evaluate(() => navigator.locks.query());
    return held.find(({ name, mode }) => name?.startsWith("worker") && mode === "exclusive")?.name;
  };
  const lockName = await findWorkerLock();
  assert(lockName);
  const secondTab = await phone.openTab(`#${groupId}`);
  await sendText(secondTab, "one");
  await findRow(secondTab, "one").getByText("Saved").waitFor();
  await secondTab.close();
  await sendText(phone.page, "two");
  await findRow(phone.page, "two").getByText("Saved").waitFor();
  assert.equal(await findWorkerLock(), lockName);
});

testApp(
  "a frozen tab gives the device to another, and continues when it resumes",
  async (fixture) => {
    const { phone, laptop, groupId } = await fixture.startGroup();
    const secondTab = await phone.openTab(`#${groupId}`);
    await findComposerInput(secondTab).waitFor();
    await phone.page.evaluate(() =>
      document.addEventListener("freeze", () => (localStorage.isFrozen = true)),
    );
    await phone.setLifecycleState("frozen");
    await waitUntil("the tab is frozen", () => secondTab.evaluate(() => localStorage.isFrozen));
    await sendText(secondTab, "one");
    await laptop.sendTexts(groupId, ["reply"]);
    await findRow(secondTab, "reply").waitFor();
    await phone.setLifecycleState("active");
    await secondTab.close();
    await sendText(phone.page, "two");
    await waitForTexts(laptop, groupId, ["one", "reply", "two"]);
  },
  { skip: IS_FIREFOX && "Firefox does not freeze tabs" },
);

testApp("a suspended browser seals nothing for a member removed meanwhile", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  const guest = await fixture.network.startDevice("Carlos");
  const contacts = [(await guest.getIdentity()).contact];
  await laptop.call("POST", `groups/${groupId}/members`, { contacts });
  await laptop.sendTexts(groupId, ["welcome"]);
  await findRow(phone.page, "welcome").waitFor();
  await sendText(phone.page, "public");
  await waitForTexts(guest, groupId, ["welcome", "public"]);

  phone.sendSignal("SIGSTOP");
  // Otherwise the removal would wait in the browser's sockets.
  phone.uplink.stall();
  await laptop.removeMember(groupId, guest);
  await sleep(1000);
  phone.sendSignal("SIGCONT");
  await phone.sendTexts(groupId, ["secret"]);
  phone.uplink.restore();
  await waitForTexts(laptop, groupId, ["welcome", "public", "secret"]);
  await guest.importFrom(laptop);
  await waitForTexts(guest, groupId, ["welcome", "public"]);
  await findRow(phone.page, "secret").waitFor();
});
