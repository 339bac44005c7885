/**
 * @file The names and messages by which tabs and the device's worker find and call each other.
 *
 * A Web Lock ends with its holder however that ends, so waiting for a lock detects the end.
 */

/** The worker that holds this lock has the store. */
export const DEVICE_LOCK = "device";
/** Carries every `Announcement`. */
export const ANNOUNCEMENT_CHANNEL = "announcements";
/** A running tab shares the lock with this prefix and its version. `service-worker.js` repeats it. */
export const VERSION_LOCK_PREFIX = "version ";

/**
 * An address is the name of both the channel on which a tab or a worker receives, and of the lock
 * that it holds.
 * @typedef {{type: "discover"} | {type: "ready", address: string} | {type: "failed", reason: string}} Announcement
 * @typedef {{type: "start", method: string, path: string, accept: string, body?: string | Blob}} StartCall
 * @typedef {{sender: string, id: number} & (StartCall | {type: "read"} | {type: "cancel"})} Call
 * @typedef {{status: number, contentType: string, chunk: Uint8Array<ArrayBuffer>, isComplete: boolean}} Part
 * @typedef {{id: number} & ({part: Part} | {error: string})} Reply
 */

/**
 * Resolves once it has the lock, and never releases it.
 * @param {string} name
 * @param {LockOptions} options
 * @returns {Promise<void>}
 */
export function holdLock(name, options = {}) {
  return new Promise((resolve, reject) => {
    const hold = () => new Promise(() => resolve());
    navigator.locks.request(name, options, hold).catch(reject);
  });
}

/**
 * Resolves once the holder of an address has ended. The request is shared, because a frozen tab keeps
 * a lock that it is granted, and would block the other tabs that wait.
 * @param {string} address
 */
export async function waitForRelease(address) {
  await navigator.locks.request(address, { mode: "shared" }, () => {});
}
