/** @file System notifications, and the sound of an urgent message. */

import assert from "node:assert/strict";
import { findRow, showConversationList } from "../support/actions.js";
import { waitUntil } from "../support/processes.js";
import { testApp } from "./support/fixture.js";

testApp("a background app notifies without the text, and urgency sounds", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  const { page } = phone;
  const listNotifications = () =>
    page.evaluate(async () => {
      const notifications = await (await navigator.serviceWorker.ready).getNotifications();
      return notifications.map(({ title, body }) => `${title}: ${body}`).sort();
    });
  const countSounds = () => page.evaluate(() => Number(document.body.dataset.soundCount ?? 0));
  await page.evaluate(() => {
    const { start } = OscillatorNode.prototype;
    OscillatorNode.prototype.start = function (time) {
      document.body.dataset.soundCount = `${Number(document.body.dataset.soundCount ?? 0) + 1}`;
      start.call(this, time);
    };
  });
  // Polling getNotifications would race with their display.
  await page.evaluate(() => {
    const { showNotification } = ServiceWorkerRegistration.prototype;
    ServiceWorkerRegistration.prototype.showNotification = async function (title, options) {
      await showNotification.call(this, title, options);
      document.body.dataset.shownCount = `${Number(document.body.dataset.shownCount ?? 0) + 1}`;
    };
  });
  const countShown = () => page.evaluate(() => Number(document.body.dataset.shownCount ?? 0));
  await laptop.sendTexts(groupId, ["seen"]);
  await findRow(page, "seen").waitFor();
  await phone.waitForUnreadCount(groupId, 0);
  assert.deepEqual(await listNotifications(), []);

  await showConversationList(page);
  // A headless browser's tabs never lose the focus.
  await page.evaluate(() => void (document.hasFocus = () => false));
  await laptop.sendTexts(groupId, ["private"]);
  await waitUntil("there is a notification", async () => (await countShown()) > 0);
  assert.equal(await countSounds(), 0);
  await phone.call("POST", `groups/${groupId}/preferences`, { is_muted: true });
  await laptop.sendTexts(groupId, ["muted"]);
  await page.locator(".sidebar").getByText("muted").waitFor();
  await laptop.sendMessage(groupId, { text: "evacuate", urgent: true });
  await waitUntil("there are two", async () => (await countShown()) >= 2);
  assert.deepEqual(await listNotifications(), ["Water: 1 unread message", "Water: Urgent message"]);
  assert.equal(await countSounds(), 1);
});
