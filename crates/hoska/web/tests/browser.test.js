/** @file Features of the browser itself: its camera, and tabs that it discards. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  buildFile,
  buildTexts,
  chooseFile,
  clickButton,
  filmQrCode,
  findComposerInput,
  listVisibleTexts,
  openConversation,
  readDownTo,
  waitUntilVisible,
} from "./support/actions.js";
import { IS_FIREFOX, launchWithExtension } from "./support/browsers.js";
import { Fixture, LAPTOP, PHONE } from "./support/fixture.js";
import { TIMEOUT_MS, waitUntil } from "./support/processes.js";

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

for (const [screenName, screen] of Object.entries({ laptop: LAPTOP, phone: PHONE })) {
  test(`a discarded tab returns as it was (${screenName})`, CHROMIUM_ONLY, async (context) => {
    const fixture = await Fixture.start(context);
    const { amina, bao, groupId } = await fixture.startGroup();
    await amina.sendTexts(groupId, buildTexts("Report", 400));
    await bao.importFrom(amina);
    const browser = await launchWithExtension(screen);
    context.after(() => browser.close());
    browser.setDefaultTimeout(TIMEOUT_MS);
    const worker = browser.serviceWorkers()[0] ?? (await browser.waitForEvent("serviceworker"));
    const page = await browser.newPage();
    await page.goto(bao.link);
    await openConversation(page, "Water");
    await waitUntilVisible(page, "Report 0");
    await chooseFile(page, "Attach photos or files", buildFile("plan.txt"));
    await findComposerInput(page).fill("Half a sentence");
    await readDownTo(page, "Report 60");
    const [, , visibleText] = await listVisibleTexts(page);
    await waitUntil(
      "the device has the input",
      async () => (await bao.call("GET", `groups/${groupId}/composition`)).text,
    );
    const badge = page.getByRole("button", { name: "Newest message" }).locator(".badge");
    const unreadCount = Number(await badge.textContent());
    await bao.waitForUnreadCount(groupId, unreadCount);

    await worker.evaluate("discardActiveTab()");
    const restored = await waitUntil("the tab has loaded again", async () =>
      browser.pages().find((other) => other !== page && other.url().startsWith(bao.url)),
    );
    assert.equal(await restored.evaluate("document.wasDiscarded"), true);
    await waitUntilVisible(restored, visibleText);
    await restored.getByText("plan.txt").waitFor();
    assert.equal(await findComposerInput(restored).inputValue(), "Half a sentence");
    assert.equal(await bao.getUnreadCount(groupId), unreadCount);
  });
}
