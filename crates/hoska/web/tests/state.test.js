/** @file The modules that need no browser. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { formatDay, parsePosition } from "../public/js/format.js";
import { GroupHistory, mergeHistories } from "../public/js/state/history.js";
import { describeExpired, describeHeld, describeMissed } from "../public/js/state/notices.js";
import { coalesceRuns } from "../public/js/tasks.js";

/** @import {Message} from "../public/js/model.js" */
/** @import {Health} from "../public/js/state/store.js" */

/** @param {number} position Both the message's position in the display order and its time. */
function buildMessage(position) {
  return /** @type {Message} */ ({ event_id: `${position}`, sent_at_ms: position, sequence: 1 });
}

/**
 * Returns a generator of numbers between 0 and 1.
 * @param {number} seed
 */
function createRandom(seed) {
  return () => (seed = (seed * 48_271) % 2_147_483_647) / 2_147_483_647;
}

test("a history stays a suffix of the display order, wherever messages arrive", async () => {
  for (let seed = 1; seed <= 30; seed++) {
    const random = createRandom(seed * 1_000_003);
    /** @type {Message[]} */
    const all = [];
    /** @type {Set<string>} */
    let staleIds = new Set();
    const addMessages = (/** @type {number} */ count) => {
      for (let index = 0; index < count; index++) {
        const message = buildMessage(all.length * (random() < 0.9 ? 1 : random()) + random());
        all.push(message);
        staleIds.add(message.event_id);
      }
      all.sort((a, b) => a.sent_at_ms - b.sent_at_ms);
    };
    const history = new GroupHistory(async (cursor, limit) => {
      // Messages also arrive between the pages of one refresh.
      if (random() < 0.3) addMessages(1);
      const older = all.filter(({ sent_at_ms }) => !cursor || sent_at_ms < Number(cursor));
      const messages = older.slice(-limit).reverse();
      return { messages, next_cursor: older.length > limit ? messages[limit - 1].event_id : null };
    });

    for (let step = 0; step < 20; step++) {
      addMessages(Math.floor(random() ** 4 * 300));
      if (random() < 0.3) await history.loadOlder(70);
      if (random() < 0.1) history.clear();
      do {
        const announcedIds = staleIds;
        staleIds = new Set();
        await history.refresh(announcedIds);
      } while (staleIds.size > 0);
      const expected = history.hasOlder ? all.slice(-history.messages.length) : all;
      assert.deepEqual(history.messages, expected, `seed ${seed}, step ${step}`);
    }
    while (history.hasOlder) await history.loadOlder(1000);
    await history.refresh(staleIds);
    assert(all.every((it) => staleIds.has(it.event_id) || history.messages.includes(it)));
  }
});

test("merging keeps each group's order, and stops where one has unloaded messages", () => {
  const merge = (/** @type {boolean} */ hasOlder) =>
    mergeHistories([
      { messages: [1, 9, 3].map(buildMessage), hasOlder: false },
      { messages: [2, 4].map(buildMessage), hasOlder },
    ]).map(({ sent_at_ms }) => sent_at_ms);
  assert.deepEqual(merge(false), [1, 2, 9, 3, 4]);
  assert.deepEqual(merge(true), [2, 9, 3, 4]);
});

test("requests during a run share one later run, even if a run fails", async () => {
  let runCount = 0;
  /** @type {Promise<void>[]} */
  let laterRequests = [];
  const requestRun = coalesceRuns(async () => {
    if (++runCount > 1) return;
    laterRequests = [requestRun(), requestRun()];
    throw new Error("first run");
  }, 0);
  await assert.rejects(requestRun(), /first run/);
  await Promise.all(laterRequests);
  assert.equal(runCount, 2);
});

test("notices count held messages by reason, and expired ones", () => {
  const root = { group_id: "", reason: /** @type {const} */ ("key"), request_count: 3 };
  const [notice] = describeHeld([5, 7].map((waiting_count) => ({ ...root, waiting_count })));
  assert.equal(notice.title, "12 messages are waiting for a key");
  assert.match(notice.detail, /Requested 3 times/);
  const health = /** @type {Health} */ ({ status: { expired: 1 } });
  assert.equal(describeExpired(health)[0].title, "1 message expired while waiting");
  assert.deepEqual(describeMissed([{ missed_count: 0 }]), []);
  assert.match(describeMissed([{ missed_count: 2 }, { missed_count: 1 }])[0].title, / 3 messages /);
});

test("positions parse as people type them", () => {
  for (const text of ["-19.5,34.25", " −19.5  +34.25 ", "19.5° s; 34.25° e", "19.5S 34.25E"]) {
    assert.deepEqual(parsePosition(text), { latitude: -19.5, longitude: 34.25 }, text);
  }
  for (const text of ["", "19.5", "91, 0", "0, 181", "19,5 34,25", "34.25E 19.5S"]) {
    assert.equal(parsePosition(text), null, text);
  }
});

test("a timestamp past the range of Date is formatted", () => {
  assert.doesNotThrow(() => formatDay(2 ** 64));
});
