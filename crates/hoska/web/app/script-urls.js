/** @file The only two scripts that the page may start. Trusted Types refuse any other URL. */

// The bundle of this module is in the version's directory, beside that of the worker.
const URLS = {
  worker: new URL("worker.js", import.meta.url).href,
  serviceWorker: new URL("../service-worker.js", import.meta.url).href,
};

const rules = { createScriptURL: (/** @type {keyof typeof URLS} */ name) => URLS[name] };
const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("worker-url", rules);

/**
 * @param {keyof typeof URLS} name
 * @returns {string}
 */
export function getScriptUrl(name) {
  return (policy ?? rules).createScriptURL(name);
}
