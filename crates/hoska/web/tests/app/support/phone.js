/** @file A browser at phone size with its own profile, whose app is a device. */

import { mkdir, readlink, writeFile } from "node:fs/promises";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { clickButton } from "../../support/actions.js";
import { IS_FIREFOX, launchWithProfile } from "../../support/browsers.js";
import { saveDownload, watchPage } from "../../support/pages.js";
import { Device } from "../../support/processes.js";
import { Uplink } from "./uplink.js";

/** @import {BrowserContext, Locator, Page} from "playwright-core" */

const VIEWPORT = { width: 390, height: 800 };
/** What a page reports while its uplink is cut. */
const OFFLINE_ERROR =
  /WebSocket connection|establish a connection|was interrupted|fetching the script/;

export class Phone extends Device {
  uplink = new Uplink();
  /** @type {string[]} */
  #violations = [];
  #profile;
  #downloadsPath;
  #isPersistent;
  /** @type {BrowserContext | null} */
  #context = null;
  processId = 0;
  /** The tab through which `call` reaches the device. */
  page = /** @type {Page} */ (/** @type {unknown} */ (null));

  /**
   * @param {string} directory
   * @param {string} url
   * @param {{isPersistent?: boolean}} options
   */
  constructor(directory, url, { isPersistent = true } = {}) {
    super(directory);
    this.url = url;
    this.#profile = join(directory, "profile");
    this.#downloadsPath = join(directory, "downloads");
    this.#isPersistent = isPersistent;
  }

  get violations() {
    return this.#violations.filter((text) => !OFFLINE_ERROR.test(text));
  }

  /** Starts the browser without the app. */
  async launch() {
    const isPersistent = this.#isPersistent;
    await mkdir(this.#downloadsPath, { recursive: true });
    if (!IS_FIREFOX && isPersistent) await this.#writeChromiumPermissions();
    const flags = [
      `--proxy-server=127.0.0.1:${this.uplink.port}`,
      "--proxy-bypass-list=<-loopback>",
    ];
    const preferences = {
      "network.proxy.type": 1,
      "network.proxy.http": "127.0.0.1",
      "network.proxy.http_port": this.uplink.port,
      "network.proxy.ssl": "127.0.0.1",
      "network.proxy.ssl_port": this.uplink.port,
      "network.proxy.allow_hijacking_localhost": true,
      "network.proxy.testing_localhost_is_secure_when_hijacked": true,
      "network.proxy.failover_direct": false,
      "dom.storageManager.prompt.testing": true,
      "dom.storageManager.prompt.testing.allow": isPersistent,
      "permissions.default.desktop-notification": 1,
      "alerts.useSystemBackend": false,
    };
    // Firefox emulates no touch screen.
    const screen = { viewport: VIEWPORT, ...(!IS_FIREFOX && { isMobile: true, hasTouch: true }) };
    const options = { ...screen, locale: "en-GB", downloadsPath: this.#downloadsPath };
    this.#context = await launchWithProfile(this.#profile, { flags, preferences }, options);
    const lockTarget = await readlink(join(this.#profile, IS_FIREFOX ? "lock" : "SingletonLock"));
    this.processId = Number(/\d+$/.exec(lockTarget)?.[0]);
    return this.#context;
  }

  /** Starts the browser, and opens the app. */
  async start() {
    await this.launch();
    this.page = await this.openTab();
  }

  async openTab(fragment = "") {
    const page = await /** @type {BrowserContext} */ (this.#context).newPage();
    watchPage(page, this.#violations);
    await page.goto(this.url + fragment);
    return page;
  }

  /**
   * Only Chromium supports it, for as long as `page` is open.
   * @param {number} quotaSize
   */
  async setQuota(quotaSize) {
    const session = await this.page.context().newCDPSession(this.page);
    const { origin } = new URL(this.url);
    await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
  }

  /**
   * Only Chromium supports it. Playwright keeps every page visible, which would prevent a freeze, and
   * only its own session can undo that.
   * @param {"frozen" | "active"} state
   */
  async setLifecycleState(state) {
    const page = /** @type {any} */ (this.page);
    const session = page._connection.toImpl(page).delegate._mainFrameSession._client;
    await session.send("Emulation.setFocusEmulationEnabled", { enabled: state === "active" });
    await session.send("Page.setWebLifecycleState", { state });
  }

  /**
   * Signals every process of the browser, which Playwright starts as a process group.
   * @param {NodeJS.Signals} signal
   */
  sendSignal(signal) {
    process.kill(-this.processId, signal);
  }

  /** @param {NodeJS.Signals} [signal] Without one, the browser closes normally. */
  async stop(signal) {
    const context = this.#context;
    this.#context = null;
    if (context) this.sendSignal(signal ?? "SIGCONT");
    await context?.close().catch(() => {});
  }

  /**
   * Fills and submits one of the setup's forms.
   * @param {string} choice
   * @param {Record<string, string | {path: string}>} fields By the start of their labels.
   */
  async submitSetup(choice, fields) {
    await clickButton(this.page, choice);
    for (const [label, value] of Object.entries(fields)) {
      const field = this.page.getByLabel(new RegExp(`^${label}`)).last();
      await (typeof value === "string" ? field.fill(value) : field.setInputFiles(value.path));
    }
    await this.page.locator("dialog .is-primary").click();
  }

  /**
   * @param {string} name
   * @param {string} networkFile
   */
  async createUser(name, networkFile) {
    const fields = { "Your name": name, "Network file": { path: networkFile } };
    await this.submitSetup("New user with a network file", fields);
    await this.confirmRecoveryKey();
    await this.waitForConversations();
  }

  async confirmRecoveryKey() {
    this.recoveryKey = await this.page.locator(".recovery-key").innerText();
    await this.page.getByLabel("I have written it down").press("Space");
    await clickButton(this.page, "Finish");
  }

  waitForConversations() {
    return this.page.locator(".sidebar").waitFor({ state: "attached" });
  }

  /** @param {Locator} element */
  saveDownload(element) {
    return saveDownload(element, this.#downloadsPath);
  }

  /** @type {Device["sendRequest"]} */
  async sendRequest(method, path, body) {
    const base64 =
      body instanceof Blob ? Buffer.from(await body.arrayBuffer()).toString("base64") : null;
    const { status, type, content } = await this.page.evaluate(
      async ({ method, path, text, base64 }) => {
        const { connection } = await import(document.scripts[0].src);
        const bytes = base64 && /** @type {any} */ (Uint8Array).fromBase64(base64);
        const body = bytes ? new Blob([bytes]) : text;
        const response = await connection.fetch(path, { method, headers: {}, body });
        const content = (await response.bytes()).toBase64();
        return { status: response.status, type: response.headers.get("Content-Type"), content };
      },
      { method, path, text: body instanceof Blob ? undefined : body, base64 },
    );
    const bytes = status === 204 ? null : Buffer.from(content, "base64");
    return new Response(bytes, { status, headers: { "Content-Type": type } });
  }

  /** Grants what Chromium grants to an installed app, and notifications. */
  async #writeChromiumPermissions() {
    const path = join(this.#profile, "Default", "Preferences");
    if (existsSync(path)) return;
    const grant = { [`${new URL(this.url).origin},*`]: { setting: 1 } };
    const exceptions = { durable_storage: grant, notifications: grant };
    await mkdir(join(path, ".."), { recursive: true });
    await writeFile(path, JSON.stringify({ profile: { content_settings: { exceptions } } }));
  }
}
