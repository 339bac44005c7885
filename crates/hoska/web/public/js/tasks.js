/** @file Scheduling of asynchronous work. */

/** A shorter request is not shown as pending, because a note that flashes would move the timeline. */
export const SLOW_REQUEST_MS = 300;

/**
 * @param {number} milliseconds
 * @returns {Promise<void>}
 */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Returns a function that requests a run of `task`. Runs never overlap and are at least
 * `minIntervalMs` apart, and all requests during one run share the next, so a burst of feed
 * entries costs a bounded number of API calls.
 * @param {() => Promise<void>} task
 * @param {number} minIntervalMs
 * @returns {() => Promise<void>} Settles with a run that started after the call.
 */
export function coalesceRuns(task, minIntervalMs) {
  let previousRun = Promise.resolve();
  /** @type {Promise<void> | null} */
  let nextRun = null;
  return () => {
    if (!nextRun) {
      nextRun = previousRun.then(() => {
        nextRun = null;
        return task();
      });
      const pause = () => sleep(minIntervalMs);
      previousRun = nextRun.then(pause, pause);
    }
    return nextRun;
  };
}

/**
 * Maps `items` with at most `maxConcurrency` pending calls. After a failure it starts no more, and
 * rejects once the pending ones have settled.
 * @template Item, Result
 * @param {Item[]} items
 * @param {number} maxConcurrency
 * @param {(item: Item) => Promise<Result>} mapItem
 */
export async function mapConcurrently(items, maxConcurrency, mapItem) {
  /** @type {Result[]} */
  const results = [];
  /** @type {unknown[]} */
  const errors = [];
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < items.length && errors.length === 0) {
      const index = nextIndex++;
      await mapItem(items[index]).then(
        (result) => (results[index] = result),
        (error) => errors.push(error),
      );
    }
  };
  await Promise.all(Array.from({ length: maxConcurrency }, runWorker));
  if (errors.length > 0) throw errors[0];
  return results;
}

/** Runs tasks one at a time, in the order of submission. */
export class TaskQueue {
  /** @type {Promise<unknown>} */
  #tail = Promise.resolve();

  /**
   * @template T
   * @param {() => Promise<T>} task
   */
  run(task) {
    const result = this.#tail.then(task);
    this.#tail = result.catch(() => {});
    return result;
  }
}

/** Gives equal requests of one form the same idempotency key, so that a repetition sends once. */
export class RequestKeys {
  /** @type {Map<string, string>} */
  #keys = new Map();

  /** @param {object} request */
  get(request) {
    const json = JSON.stringify(request);
    const key = this.#keys.get(json) ?? crypto.randomUUID();
    this.#keys.set(json, key);
    return key;
  }
}
