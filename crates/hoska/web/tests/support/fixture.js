/** @file The relays and the browser that a test file shares, and the devices and pages of a test. */

import assert from "node:assert/strict";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { IS_FIREFOX, launchBrowser } from "./browsers.js";
import { saveDownload, watchPage } from "./pages.js";
import { Network, waitUntil } from "./processes.js";

/** @import {TestContext} from "node:test" */
/** @import {BrowserContext, BrowserContextOptions, Locator, Page} from "playwright-core" */
/** @import {Device} from "./processes.js" */

export const LAPTOP = { viewport: { width: 1280, height: 800 } };
export const PHONE = { viewport: { width: 390, height: 800 }, isMobile: true, hasTouch: true };

/** @type {ReturnType<typeof startShared> | null} */
let shared = null;

async function startShared() {
  const network = new Network();
  await network.start();
  const videoPath = join(network.directory, "camera.y4m");
  const downloadsPath = await mkdtemp(join(network.directory, "downloads-"));
  const browser = await launchBrowser(videoPath, downloadsPath).catch(async (error) => {
    await network.stop();
    throw error;
  });
  return { network, browser, videoPath, downloadsPath };
}

after(async () => {
  const { browser, network } = (await shared) ?? {};
  await browser?.close();
  await network?.stop();
});

/** Fails its test on script errors, policy violations and outside requests. */
export class Fixture {
  #shared;
  #screen;
  /** @type {Page[]} */
  #pages = [];
  /** @type {Device[]} */
  #devices = [];
  /** @type {string[]} */
  #violations = [];

  /**
   * @param {Awaited<ReturnType<typeof startShared>>} resources
   * @param {BrowserContextOptions} screen
   */
  constructor(resources, screen) {
    this.#shared = resources;
    this.#screen = screen;
    this.videoPath = resources.videoPath;
    this.isPhone = screen === PHONE;
  }

  /**
   * @param {Pick<TestContext, "after">} context
   * @param {BrowserContextOptions} screen The default of `openPage`.
   */
  static async start(context, screen = LAPTOP) {
    const fixture = new Fixture(await (shared ??= startShared()), screen);
    context.after(() => fixture.#stop());
    return fixture;
  }

  /** @type {Network["startDevice"]} */
  async startDevice(name, options) {
    const device = await this.#shared.network.startDevice(name, options);
    this.#devices.push(device);
    return device;
  }

  /** @param {string[]} commandArguments */
  runOperatorCommand(...commandArguments) {
    return this.#shared.network.runOperatorCommand(...commandArguments);
  }

  issueCredential() {
    return this.#shared.network.issueCredential();
  }

  /** @param {string[]} names */
  startOfflineDevices(names) {
    return Promise.all(names.map((name) => this.startDevice(name, { isOffline: true })));
  }

  /** Starts three offline members of one group, so that the test decides what arrives when. */
  async startGroup(names = ["Amina", "Bao", "Carlos"], title = "Water") {
    const [amina, bao, carlos] = await this.startOfflineDevices(names);
    const groupId = await amina.createGroup(title, [bao, carlos]);
    await Promise.all([bao, carlos].map((device) => device.importFrom(amina)));
    return { amina, bao, carlos, groupId };
  }

  /** Starts two members of one group that use the relays. */
  async startConnectedGroup() {
    const [amina, bao] = await Promise.all(["Amina", "Bao"].map((name) => this.startDevice(name)));
    const groupId = await amina.createGroup("Water", [bao]);
    await waitUntil(
      "Bao has joined",
      async () => (await bao.call("GET", "groups")).groups[0]?.is_member,
    );
    return { amina, bao, groupId };
  }

  /**
   * @param {Device} device
   * @param {BrowserContextOptions} options
   */
  async openPage(device, options = this.#screen) {
    const context = await this.#shared.browser.newContext({ locale: "en-GB", ...options });
    return this.openTab(device, context);
  }

  /**
   * Opens a tab that shares the storage of the other tabs of `context`.
   * @param {Device} device
   * @param {BrowserContext} context
   */
  async openTab(device, context) {
    const page = await context.newPage();
    this.#pages.push(page);
    watchPage(page, this.#violations);
    await page.goto(device.link);
    return page;
  }

  /** @param {Locator} element */
  saveDownload(element) {
    return saveDownload(element, this.#shared.downloadsPath);
  }

  async #stop() {
    const violations = [...this.#violations];
    const contexts = new Set(this.#pages.map((page) => page.context()));
    await Promise.all([...contexts].map((context) => context.close()));
    await Promise.all(this.#devices.map((device) => device.stop()));
    assert.deepEqual(violations, []);
  }
}

/**
 * Defines a test for each screen size. Firefox emulates no phone, so it runs only the laptop's.
 * @param {string} name
 * @param {(fixture: Fixture, context: TestContext) => Promise<void>} runTest
 */
export function testEachScreen(name, runTest) {
  const screens = IS_FIREFOX ? { laptop: LAPTOP } : { laptop: LAPTOP, phone: PHONE };
  for (const [screenName, screen] of Object.entries(screens)) {
    test(`${name} (${screenName})`, async (context) =>
      runTest(await Fixture.start(context, screen), context));
  }
}
