/** @file Observes a page from outside. */

import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { TIMEOUT_MS, waitUntil } from "./processes.js";

/** @import {Locator, Page} from "playwright-core" */

/**
 * Appends script errors, policy violations and outside requests to `violations`.
 * @param {Page} page
 * @param {string[]} violations
 */
export function watchPage(page, violations) {
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => {
    if (!error.message.includes("Hoska is not running")) violations.push(`${error.stack}`);
  });
  page.on("console", (message) => {
    // Chromium logs every response with an error status, which the client handles.
    const isExpected = message.type() !== "error" || message.text().startsWith("Failed to load");
    if (!isExpected) violations.push(message.text());
  });
  page.on("request", (request) => {
    const isLocal = new URL(request.url()).origin.startsWith("http://127.0.0.1:");
    if (!isLocal) violations.push(`request to ${request.url()}`);
  });
}

/**
 * Clicks `element` and returns the content of the file that the browser saves. Firefox reports no
 * download event for a `blob:` URL, so this polls the directory.
 * @param {Locator} element
 * @param {string} directory
 */
export async function saveDownload(element, directory) {
  const previousNames = await readdir(directory);
  await element.click();
  return waitUntil("the file is saved", async () => {
    const names = (await readdir(directory)).filter((name) => !previousNames.includes(name));
    if (names.length !== 1 || /\.(crdownload|part)$/.test(names[0])) return null;
    // Firefox renames a temporary file, so the listed one may be gone.
    const content = await readFile(join(directory, names[0])).catch((error) => {
      if (error.code !== "ENOENT") throw error;
    });
    return content?.length ? content : null;
  });
}
