/** @file Web Push, with a push service on loopback in place of the vendor's. */

import assert from "node:assert/strict";
import { createECDH, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton } from "../support/actions.js";
import { IS_FIREFOX } from "../support/browsers.js";
import { waitUntil } from "../support/processes.js";
import { testApp, waitForTexts } from "./support/fixture.js";

/** @import {Page} from "playwright-core" */

/** Longer than a relay waits for a registration. */
const QUIET_PERIOD_MS = 6000;

/**
 * Replaces the browser's subscriptions, and records the `applicationServerKey` in `localStorage`.
 * @param {Page} page
 * @param {string} endpoint
 */
function replacePushManager(page, endpoint) {
  const p256dh = createECDH("prime256v1").generateKeys("base64url");
  const fields = { endpoint, keys: { p256dh, auth: randomBytes(16).toString("base64url") } };
  return page.evaluate((fields) => {
    const subscription = { toJSON: () => fields, unsubscribe: () => delete localStorage.serverKey };
    Object.assign(PushManager.prototype, {
      getSubscription: async () => (localStorage.serverKey ? subscription : null),
      subscribe: async (/** @type {any} */ { applicationServerKey }) => {
        localStorage.serverKey = String(new Uint8Array(applicationServerKey));
      },
    });
  }, fields);
}

testApp("relays push for a frozen app and not for an open one", async (fixture, context) => {
  /** @type {import("node:http").IncomingHttpHeaders[]} */
  const pushes = [];
  const service = createServer((request, response) => {
    pushes.push(request.headers);
    response.writeHead(201).end();
  });
  await once(service.listen(0, "127.0.0.1"), "listening");
  context.after(() => service.close());
  const origin = `http://127.0.0.1:${/** @type {any} */ (service.address()).port}`;
  await fixture.network.configureRelays(`[push]\ncontact = "mailto:a@b"\nservices = ["${origin}"]`);

  const phone = await fixture.startPhone("Amina");
  const laptop = await fixture.network.startDevice("Bao");
  const groupId = await laptop.createGroup("Water", [phone]);
  const { page } = phone;
  await replacePushManager(page, `${origin}/amina`);
  await page.getByRole("button", { name: "Account and devices" }).click();
  await clickButton(page, "Notify while closed");
  await page.getByText("Relays will notify you").waitFor();
  const serverKey = Buffer.from(await page.evaluate(() => localStorage.serverKey.split(",")));
  await laptop.sendTexts(groupId, ["seen"]);
  await waitForTexts(phone, groupId, ["seen"]);
  await sleep(QUIET_PERIOD_MS);
  assert.equal(pushes.length, 0);

  phone.sendSignal("SIGSTOP");
  await laptop.sendMessage(groupId, { text: "evacuate", urgent: true });
  const { urgency, authorization } = await waitUntil("a relay pushes", async () => pushes[0]);
  assert.equal(urgency, "high");
  assert.equal(authorization?.split(", k=")[1], serverKey.toString("base64url"));
});

const options = { skip: IS_FIREFOX && "only Chromium can inject a push" };
testApp(
  "the service worker shows a push while no tab is open",
  async (fixture) => {
    const { page, url } = await fixture.startPhone("Amina");
    const session = await page.context().newCDPSession(page);
    const update = new Promise((resolve) =>
      session.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) =>
        registrations.forEach(({ registrationId }) => resolve(registrationId)),
      ),
    );
    await session.send("ServiceWorker.enable");
    const [worker] = page.context().serviceWorkers();
    const fields = { origin: new URL(url).origin, registrationId: await update };
    // Polling getNotifications would race with their display.
    await worker.evaluate(() => {
      const scope = /** @type {any} */ (self);
      const showNotification = scope.registration.showNotification.bind(scope.registration);
      scope.shownBodies = [];
      scope.registration.showNotification = async (/** @type {any[]} */ ...parameters) => {
        await showNotification(...parameters);
        scope.shownBodies.push(parameters[1].body);
      };
    });
    await page.goto("about:blank");
    for (const data of ["normal", "urgent"]) {
      await session.send("ServiceWorker.deliverPushMessage", { ...fields, data });
    }
    const listBodies = () =>
      worker.evaluate(() => /** @type {any} */ (self).shownBodies.toSorted());
    await waitUntil("there are two notifications", async () => (await listBodies()).length === 2);
    assert.deepEqual(await listBodies(), ["New messages", "Urgent message"]);
  },
  options,
);
