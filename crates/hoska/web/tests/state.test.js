/** @file The modules that need no browser. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { splitNumbers } from "../public/js/bidi.js";
import { formatDay, formatError, formatPosition, formatUserName } from "../public/js/format.js";
import { buildConversations } from "../public/js/state/conversations.js";
import { WINDOW_RADIUS, mergeHistories, readWindow } from "../public/js/state/history.js";
import { describeExpired, describeHeld, describeMissed } from "../public/js/state/notices.js";
import { Thread } from "../public/js/state/thread.js";
import { coalesceRuns, mapConcurrently } from "../public/js/tasks.js";

/** @import {Message} from "../public/js/model.js" */
/** @import {Group} from "../public/js/state/conversations.js" */
/** @import {Health, Store} from "../public/js/state/store.js" */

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

test("a window is a part of the display order with enough rows around its anchor", async () => {
  for (let seed = 1; seed <= 60; seed++) {
    const random = createRandom(seed * 1_000_003);
    const groupIds = seed % 2 === 0 ? ["a"] : ["a", "b"];
    const collapsedShare = seed % 3 === 0 ? 0.9 : 0;
    const all = Array.from({ length: 1 + Math.floor(random() * 3000) }, (_, index) => ({
      ...buildMessage(index),
      group_id: groupIds[Math.floor(random() ** 3 * groupIds.length)],
      after_removal: random() < collapsedShare,
    }));
    /** @type {import("../public/js/api.js").Api["listMessages"]} */
    const listMessages = async (groupId, { order, from, cursor, limit = 0 }) => {
      const ordered = all.filter(({ group_id }) => group_id === groupId);
      if (order === "descending") ordered.reverse();
      const start = Math.max(
        0,
        ordered.findIndex(({ event_id }) => event_id === (cursor ?? from)),
      );
      const messages = ordered.slice(start, start + limit);
      return { messages, next_cursor: ordered[start + limit]?.event_id ?? null };
    };
    const anchor = all[Math.floor(random() * all.length)];
    const { messages, hasOlder, hasNewer } = await readWindow({ listMessages }, groupIds, anchor);

    const start = all.indexOf(messages[0]);
    assert.deepEqual(messages, all.slice(start, start + messages.length), `seed ${seed}`);
    assert.deepEqual([hasOlder, hasNewer], [start > 0, start + messages.length < all.length]);
    const anchorIndex = messages.indexOf(anchor);
    const hasEnoughRows = (/** @type {Message[]} */ side) =>
      side.filter(({ after_removal }) => !after_removal).length >= WINDOW_RADIUS;
    assert(anchorIndex >= 0, `seed ${seed}`);
    assert(!hasOlder || hasEnoughRows(messages.slice(0, anchorIndex + 1)), `seed ${seed}`);
    assert(!hasNewer || hasEnoughRows(messages.slice(anchorIndex)), `seed ${seed}`);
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

test("a fast clock does not put a question after the answers that arrived later", () => {
  const answers = [2, 3].map((sequence) => ({
    ...buildMessage(sequence),
    sequence,
    operation_id: "own",
  }));
  const merged = mergeHistories([
    { messages: answers, hasOlder: false },
    { messages: [buildMessage(3600)], hasOlder: false },
  ]);
  assert.deepEqual(
    merged.map(({ event_id }) => event_id),
    ["3600", "2", "3"],
  );
});

test("names that look equal get the user's ID", () => {
  const members = [{ user_id: "a".repeat(64), name: "Jose\u0301 " }];
  assert.match(formatUserName("b".repeat(64), "José", members), /^b+ José$/);
  assert.equal(formatUserName("b".repeat(64), "Josie", members), "Josie");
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

test("many items are mapped in order with few pending calls", async () => {
  const items = Array.from({ length: 2000 }, (_, index) => index);
  let pendingCount = 0;
  const results = await mapConcurrently(items, 3, async (item) => {
    assert(++pendingCount <= 3);
    await null;
    pendingCount -= 1;
    return item;
  });
  assert.deepEqual(results, items);
});

test("notices count held messages by reason, and expired ones", () => {
  const root = {
    group_id: "",
    reason: /** @type {const} */ ("key"),
    request_count: 3,
    is_carried: false,
  };
  const [notice] = describeHeld([5, 7].map((waiting_count) => ({ ...root, waiting_count })));
  assert.equal(notice.title, "12 messages are waiting for a key");
  assert.match(notice.detail, /Requested 3 times/);
  const health = /** @type {Health} */ ({ expiredCount: 1 });
  assert.equal(describeExpired(health)[0].title, "1 message expired while waiting");
  assert.deepEqual(describeMissed([{ missed_count: 0 }]), []);
  assert.match(describeMissed([{ missed_count: 2 }, { missed_count: 1 }])[0].title, / 3 messages /);
});

test("a position has the decimals that its accuracy supports", () => {
  const format = (/** @type {number | null} */ accuracy_meters) =>
    formatPosition({ latitude: -23.8123456, longitude: 90.4, accuracy_meters });
  const expected = [
    "-23.81235, 90.4",
    "-23.81235, 90.4",
    "-23.8123, 90.4",
    "-23.81, 90.4",
    "-24, 90",
  ];
  assert.deepEqual([null, 0, 30, 2500, 4e9].map(format), expected);
});

test("only long numbers are isolated", () => {
  const listNumbers = (/** @type {string} */ text) => {
    const parts = splitNumbers(text);
    assert.equal(parts.map((part) => part.text).join(""), text);
    return parts.filter(({ isNumber }) => isNumber).map((part) => part.text);
  };
  assert.deepEqual(listNumbers("ا +1 (202) 555–0134. ب (+258)84 123 4567, c"), [
    "+1 (202) 555–0134",
    "(+258)84 123 4567",
  ]);
  assert.deepEqual(listNumbers("3 4 5, 10-20, 1000 - 2000\n3000"), []);
  assert.deepEqual(listNumbers("عند N 33.51380 E 36.27650 AB1234567"), []);
  assert.deepEqual(listNumbers("عند 33.5138 36.2765"), []);
});

test("an error is a sentence without system codes or whole IDs", () => {
  const message = `relay ${"ab".repeat(32)}: Connection refused (os error 111)`;
  assert.equal(formatError(new Error(message)), "Relay abababababab: Connection refused.");
});

test("a timestamp past the range of Date is formatted", () => {
  assert.doesNotThrow(() => formatDay(2 ** 64));
});

test("a dropped peer has not left its direct conversation", () => {
  const isAbandoned = (/** @type {number} */ dropped_count) => {
    const members = [{ user_id: "own" }];
    const group = /** @type {Group} */ ({ direct: true, members, dropped_count });
    return buildConversations([group], "own")[0].isAbandoned;
  };
  assert.deepEqual([0, 1].map(isAbandoned), [true, false]);
});

test("a direct conversation sends to its successor unless the user is leaving that", () => {
  const members = [{ user_id: "own" }, { user_id: "peer" }];
  const first = /** @type {Group} */ ({ group_id: "a", direct: true, is_member: true, members });
  const groups = [
    first,
    { ...first, group_id: "aa" },
    { ...first, group_id: "b", predecessor: "a" },
  ];
  assert.equal(buildConversations(groups, "own")[0].id, "b");
  assert.equal(buildConversations(groups, "own", new Set(["b"]))[0].id, "a");
});

test("dismissed messages stop counting although the group's counts have not changed", async () => {
  let messages = [0, 1].map((index) => ({ ...buildMessage(index), is_unread: index === 0 }));
  const [conversation] = buildConversations(
    [/** @type {Group} */ ({ group_id: "group", members: [{}], unread_count: 0, urgent_count: 0 })],
    "own",
  );
  /** @type {unknown} */
  const store = {
    api: {
      listMessages: async () => ({ messages: [...messages].reverse() }),
      listChanges: async () => [],
      listUnsavedOperations: async () => [],
      markRead: async () => (messages = messages.map((it) => ({ ...it, is_unread: false }))),
    },
    feedListeners: new Set(),
    changeListeners: new Set(),
    findConversation: () => conversation,
    reload: async () => /** @type {Store} */ (store).changeListeners.forEach((notify) => notify()),
  };
  /** @type {(value: unknown) => void} */
  let resolveRefresh = () => {};
  const waitForRefresh = () => new Promise((resolve) => (resolveRefresh = resolve));
  const thread = new Thread(/** @type {Store} */ (store), conversation, { message: null }, (it) =>
    resolveRefresh(it),
  );
  await waitForRefresh();
  assert.equal(thread.markSeen(1, 2).aboveCount, 1);
  await Promise.all([waitForRefresh(), thread.dismissUnreadAbove(1)]);
  assert.equal(thread.markSeen(1, 2).aboveCount, 0);
});
