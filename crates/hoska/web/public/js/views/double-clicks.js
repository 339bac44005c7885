/**
 * @file Keeps the second click of a double click from pressing another button: that of a row which
 * has moved under the pointer, or of a dialog which has opened there. `base.css` lists the buttons.
 */

/** The longest default interval of a double click among operating systems. */
const DOUBLE_CLICK_INTERVAL_MS = 500;

let pendingCount = 0;

/**
 * Makes those buttons ignore the pointer until a double click's interval after `action` settles.
 * @param {unknown} [action]
 */
export function suspendClicks(action) {
  const addCount = (/** @type {number} */ change) => {
    pendingCount += change;
    document.body.classList.toggle("is-settling", pendingCount > 0);
  };
  addCount(1);
  const resumeClicks = () => setTimeout(() => addCount(-1), DOUBLE_CLICK_INTERVAL_MS);
  Promise.allSettled([action]).then(resumeClicks);
}
