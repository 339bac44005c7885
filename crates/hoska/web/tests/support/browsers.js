/** @file Launches the installed Chromium or Firefox, whichever `HOSKA_BROWSER` names. */

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";
import { chromium, firefox } from "playwright-core";

const CHROMIUM_PROGRAMS = ["chromium", "chromium-browser", "google-chrome"];
const FIREFOX_PROGRAMS = ["firefox-esr", "firefox"];
const CHROMIUM_FLAGS = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-gpu",
  "--disable-quic",
  "--disable-sync",
  "--no-first-run",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];
const FIREFOX_PREFERENCES = {
  // The tests use only 127.0.0.1, so Firefox's own services must not resolve.
  "network.dns.disabled": true,
  // Headless Firefox reports no pointer. 6 is a fine pointer that can hover.
  "ui.primaryPointerCapabilities": 6,
  "media.navigator.streams.fake": true,
  "media.navigator.permission.disabled": true,
};

const BROWSER = process.env.HOSKA_BROWSER ?? "chromium";
export const IS_FIREFOX = /firefox[^/]*$/i.test(BROWSER);

function findExecutable() {
  if (BROWSER.includes("/")) return BROWSER;
  const programs = IS_FIREFOX ? FIREFOX_PROGRAMS : CHROMIUM_PROGRAMS;
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = programs.flatMap((name) => directories.map((path) => join(path, name)));
  const path = candidates.find(existsSync);
  assert(path, `none of ${programs.join(", ")} is on PATH; set HOSKA_BROWSER to the executable`);
  return path;
}

/** @param {string[]} flags */
function buildChromiumOptions(flags) {
  return { executablePath: findExecutable(), args: [...CHROMIUM_FLAGS, ...flags] };
}

/**
 * @param {string} videoPath A YUV4MPEG2 file that Chromium plays as its camera.
 * @param {string} downloadsPath
 */
export function launchBrowser(videoPath, downloadsPath) {
  if (IS_FIREFOX) {
    // This channel drives an unpatched Firefox through WebDriver BiDi.
    return firefox.launch({
      channel: "moz-firefox",
      executablePath: findExecutable(),
      firefoxUserPrefs: FIREFOX_PREFERENCES,
      downloadsPath,
    });
  }
  const flags = [
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-video-capture=${videoPath}`,
  ];
  return chromium.launch({ ...buildChromiumOptions(flags), downloadsPath });
}

/**
 * Launches Chromium with the extension in `extension/`, which needs a profile of its own.
 * @param {import("playwright-core").BrowserContextOptions} screen
 */
export function launchWithExtension(screen) {
  const flag = `--load-extension=${fileURLToPath(new URL("extension", import.meta.url))}`;
  const options = { ...buildChromiumOptions([flag]), ignoreDefaultArgs: ["--disable-extensions"] };
  return chromium.launchPersistentContext("", { ...options, ...screen });
}

/**
 * Launches a browser whose storage is in `directory`.
 * @param {string} directory
 * @param {{flags: string[], preferences: Record<string, string | number | boolean>}} settings For Chromium and for Firefox.
 * @param {import("playwright-core").BrowserContextOptions & {downloadsPath: string}} options
 */
export function launchWithProfile(directory, { flags, preferences }, options) {
  if (!IS_FIREFOX) {
    return chromium.launchPersistentContext(directory, {
      ...buildChromiumOptions(flags),
      ...options,
    });
  }
  return firefox.launchPersistentContext(directory, {
    channel: "moz-firefox",
    executablePath: findExecutable(),
    firefoxUserPrefs: { ...FIREFOX_PREFERENCES, ...preferences },
    ...options,
  });
}
