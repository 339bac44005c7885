/**
 * @file Keeps the second click of a double click from pressing another button: that of a row which
 * has moved under the pointer, or of a dialog which has opened there. `base.css` lists the buttons.
 */

import { sleep } from "../tasks.js";

/** The longest default interval of a double click among operating systems. */
const DOUBLE_CLICK_INTERVAL_MS = 500;
/** A request that never ends must not disable the buttons for good. */
const MAX_SUSPENSION_MS = 5000;

let pendingCount = 0;

/**
 * Makes those buttons ignore the pointer until a double click's interval after `action` settles.
 * @param {unknown} [action]
 */
export function suspendClicks(action) {
  const settlement = Promise.allSettled([action]);
  suspendUntil(Promise.race([settlement, sleep(MAX_SUSPENSION_MS)]));
  settlement.then(() => suspendUntil(sleep(DOUBLE_CLICK_INTERVAL_MS)));
}

/** @param {Promise<unknown>} end */
async function suspendUntil(end) {
  pendingCount += 1;
  document.body.classList.add("is-settling");
  await end;
  pendingCount -= 1;
  document.body.classList.toggle("is-settling", pendingCount > 0);
}
