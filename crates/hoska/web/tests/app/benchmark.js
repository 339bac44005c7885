/**
 * @file Measures the app on a slow processor: `node tests/app/benchmark.js`, with a release build.
 *
 * Chromium's own CPU throttling does not reach workers. This stops all of the browser's processes for
 * three quarters of the time instead, and measures the resulting slowdown in the device's worker.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { showConversationList } from "../support/actions.js";
import { waitUntil } from "../support/processes.js";
import { testApp } from "./support/fixture.js";

/** @import {Phone} from "./support/phone.js" */

const MESSAGE_COUNT = Number(process.env.HOSKA_MESSAGE_COUNT ?? 100_000);
const BATCH_LENGTH = 10_000;
const START_COUNT = 5;
const SLOWDOWN = 4;
const RUN_INTERVAL_MS = 4;

/**
 * @template T
 * @param {Phone} phone
 * @param {() => Promise<T>} measure
 */
async function runSlowly(phone, measure) {
  let isRunning = true;
  const stopPeriodically = async () => {
    while (isRunning) {
      const startTime = performance.now();
      await sleep(RUN_INTERVAL_MS);
      phone.sendSignal("SIGSTOP");
      await sleep((performance.now() - startTime) * (SLOWDOWN - 1));
      phone.sendSignal("SIGCONT");
    }
  };
  const task = stopPeriodically();
  try {
    return await measure();
  } finally {
    isRunning = false;
    await task;
  }
}

/** @param {Phone} phone */
function timeComputation({ page }) {
  return page.workers()[0].evaluate(() => {
    const startTime = performance.now();
    let state = 1;
    for (let index = 0; index < 2e8; index++) state = Math.imul(state, 31) ^ index;
    return { durationMs: performance.now() - startTime, state };
  });
}

testApp("first load, catch-up and offline start", async (fixture) => {
  const { phone, laptop, groupId } = await fixture.startGroup();
  console.log(`first load: ${(phone.uplink.downloadSize / 1e6).toFixed(2)} MB`);
  const fast = await timeComputation(phone);
  const slow = await runSlowly(phone, () => timeComputation(phone));
  console.log(`slowdown: ${(slow.durationMs / fast.durationMs).toFixed(1)}`);

  await showConversationList(phone.page);
  phone.uplink.cut();
  for (let start = 0; start < MESSAGE_COUNT; start += BATCH_LENGTH) {
    const createText = (/** @type {number} */ index) => `Report ${start + index}`.padEnd(100, ".");
    await laptop.sendTexts(groupId, Array.from(Array(BATCH_LENGTH).keys(), createText));
    await waitUntil(
      "the batch is saved",
      async () => !(await laptop.listOperations(groupId)).length,
    );
  }
  const readSequence = async () => (await phone.call("GET", "status")).sequence;
  const initialSequence = await readSequence();
  const catchUp = await runSlowly(phone, async () => {
    phone.uplink.restore();
    await waitUntil("it has reconnected", async () => phone.uplink.tunnelCount > 0);
    const startTime = performance.now();
    while ((await readSequence()) - initialSequence < MESSAGE_COUNT) await sleep(250);
    const seconds = (performance.now() - startTime) / 1000;
    return ((await readSequence()) - initialSequence) / seconds;
  });
  await phone.waitForUnreadCount(groupId, MESSAGE_COUNT);
  console.log(`catch-up: ${catchUp.toFixed(0)} events/s`);

  phone.uplink.cut();
  for (let index = 0; index < START_COUNT; index++) {
    await phone.stop();
    const page = await (await phone.launch()).newPage();
    await page.addInitScript(() =>
      new MutationObserver(() => {
        if (document.querySelector(".sidebar a")) performance.mark("conversations");
      }).observe(document, { childList: true, subtree: true }),
    );
    // The browser's own start is not the app's.
    await sleep(2000);
    await runSlowly(phone, async () => {
      await page.goto(phone.url);
      await page.getByRole("link", { name: "Water" }).waitFor();
    });
    const marks = await page.evaluate(() =>
      performance.getEntriesByType("mark").map((it) => `${it.name} ${it.startTime.toFixed(0)} ms`),
    );
    console.log(`offline start: ${marks[0]}`);
  }
});
