/** @file Measures a conversation of 100,000 messages: `node tests/benchmark.js`. */

import { test } from "node:test";
import { clickButton, findRow, openConversation } from "./support/actions.js";
import { Fixture } from "./support/fixture.js";

/** @import {Page} from "playwright-core" */

const BATCH_COUNT = 10;
const BATCH_LENGTH = 10_000;
const FRAME_COUNT = 400;
/** 6,000 pixels per second, which is a fast flick. */
const PIXELS_PER_FRAME = 100;

/**
 * Scrolls once per frame. Returns the main thread's CPU time and the intervals between frames.
 * @param {Page} page
 * @param {number} pixelsPerFrame
 */
async function measureScrolling(page, pixelsPerFrame) {
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const readCpuMs = async () => {
    const { metrics } = await session.send("Performance.getMetrics");
    return 1000 * (metrics.find(({ name }) => name === "TaskDuration")?.value ?? NaN);
  };
  const startCpuMs = await readCpuMs();
  const intervals = await page.getByRole("region", { name: "Messages" }).evaluate(
    async (scroller, [frameCount, pixelsPerFrame]) => {
      const intervals = [];
      while (intervals.length < frameCount) {
        const start = performance.now();
        scroller.scrollBy(0, pixelsPerFrame);
        await new Promise(requestAnimationFrame);
        intervals.push(performance.now() - start);
      }
      return intervals.sort((a, b) => a - b);
    },
    [FRAME_COUNT, pixelsPerFrame],
  );
  const cpuMs = ((await readCpuMs()) - startCpuMs) / FRAME_COUNT;
  const [p50, p99] = [0.5, 0.99].map((it) => intervals[Math.floor(it * FRAME_COUNT)].toFixed(1));
  return `${cpuMs.toFixed(1)} ms of CPU per frame; interval p50 ${p50} ms, p99 ${p99} ms`;
}

/** @param {() => Promise<unknown>} action */
async function measureDuration(action) {
  const start = performance.now();
  await action();
  return `${Math.round(performance.now() - start)} ms`;
}

test("a long history", async (context) => {
  const fixture = await Fixture.start(context);
  const reader = await fixture.startDevice("Amina", { isOffline: true });
  const other = await fixture.startDevice("Bao", { isOffline: true });
  const groupId = await reader.createGroup("Reports", [other]);
  await other.importFrom(reader);
  await other.sendTexts(groupId, ["Late"]);
  for (let batch = 0; batch < BATCH_COUNT; batch++) {
    const buildText = (/** @type {number} */ index) =>
      `Report ${"lorem ipsum ".repeat(index % 23)}`;
    await reader.sendTexts(groupId, [...Array(BATCH_LENGTH).keys()].map(buildText));
  }
  await reader.sendTexts(groupId, ["Newest"]);
  await reader.exportLines();

  const page = await fixture.openPage(reader);
  await page.getByRole("link", { name: "Reports" }).waitFor();
  const open = () =>
    openConversation(page, "Reports").then(() => findRow(page, "Newest").waitFor());
  console.log("open:", await measureDuration(open));
  console.log("scroll up, loading pages:", await measureScrolling(page, -PIXELS_PER_FRAME));
  await reader.importFrom(other);
  const jump = async () => {
    await clickButton(page, "1 unread message above");
    await findRow(page, "Late").waitFor();
  };
  console.log("jump to a late arrival at the start:", await measureDuration(jump));
  // The highlight of the message paints in every frame until it ends.
  await page.waitForFunction(() => document.getAnimations().length === 0);
  console.log("scroll down, loading pages:", await measureScrolling(page, PIXELS_PER_FRAME));
});
