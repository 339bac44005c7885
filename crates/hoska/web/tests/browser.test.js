/** @file Features of the browser itself: its camera, and tabs that it discards. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, filmQrCode, openConversation } from "./support/actions.js";
import { IS_FIREFOX } from "./support/browsers.js";
import { Fixture, PHONE } from "./support/fixture.js";

const CHROMIUM_ONLY = { skip: IS_FIREFOX && "needs Chromium's flags" };

test("the camera scans a link request, and is released", CHROMIUM_ONLY, async (context) => {
  const fixture = await Fixture.start(context, PHONE);
  const first = await fixture.startDevice("Amina");
  await first.createGroup("Notes", []);
  const scanner = await fixture.openPage(first, { ...PHONE, permissions: ["camera"] });
  const linked = await fixture.openPage(await fixture.startDevice(null));
  await filmQrCode(linked, fixture.videoPath);

  await clickButton(scanner, "Account and devices");
  await clickButton(scanner, "Link a device");
  const stream = await scanner.evaluateHandle(() => {
    const { promise, resolve } = Promise.withResolvers();
    const recordStream = (/** @type {Event} */ { target }) =>
      resolve(/** @type {HTMLVideoElement} */ (target).srcObject);
    addEventListener("loadedmetadata", recordStream, { capture: true });
    return { promise };
  });
  await clickButton(scanner, "Scan a QR code");
  await scanner.getByRole("dialog", { name: "Scan a QR code" }).waitFor({ state: "detached" });
  await clickButton(scanner, "Link");
  await openConversation(linked, "Notes");
  assert.equal(await stream.evaluate(async ({ promise }) => (await promise).active), false);
});
