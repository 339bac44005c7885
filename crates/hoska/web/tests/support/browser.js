/** @file Drives the web client in headless Chromium. */

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";
import { Network, TIMEOUT_MS } from "./processes.js";

/** @import {Browser, BrowserContextOptions, Page} from "playwright-core" */
/** @import {Device} from "./processes.js" */

export const LAPTOP = { viewport: { width: 1280, height: 800 } };
export const PHONE = { viewport: { width: 390, height: 800 }, isMobile: true, hasTouch: true };

const BROWSER_NAMES = ["chromium", "chromium-browser", "google-chrome"];
const BROWSER_FLAGS = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-gpu",
  "--disable-quic",
  "--disable-sync",
  "--no-first-run",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

function findBrowser() {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = BROWSER_NAMES.flatMap((name) => directories.map((it) => join(it, name)));
  const path = process.env.HOSKA_BROWSER ?? candidates.find(existsSync);
  assert(path, `none of ${BROWSER_NAMES.join(", ")} is on PATH; set HOSKA_BROWSER`);
  return path;
}

/** A network and a browser. It records script errors, policy violations and outside requests. */
export class Fixture {
  network = new Network();
  /** @type {Browser | null} */
  #browser = null;
  /** @type {string[]} */
  #violations = [];

  /** @param {Pick<import("node:test").TestContext, "after">} context */
  static async start(context) {
    const fixture = new Fixture();
    context.after(() => fixture.#stop());
    await fixture.network.start();
    fixture.#browser = await chromium.launch({
      executablePath: findBrowser(),
      args: BROWSER_FLAGS,
    });
    return fixture;
  }

  /**
   * @param {Device} device
   * @param {BrowserContextOptions} options
   */
  async openPage(device, options = LAPTOP) {
    assert(this.#browser);
    const page = await this.#browser.newPage({ locale: "en-GB", ...options });
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => {
      if (!error.message.includes("Hoska is not running")) this.#violations.push(`${error.stack}`);
    });
    page.on("console", (message) => {
      // The browser logs every response with an error status, which the client handles.
      const isExpected = message.type() !== "error" || message.text().startsWith("Failed to load");
      if (!isExpected) this.#violations.push(message.text());
    });
    page.on("request", (request) => {
      const isLocal = new URL(request.url()).origin.startsWith("http://127.0.0.1:");
      if (!isLocal) this.#violations.push(`request to ${request.url()}`);
    });
    await page.goto(device.link);
    return page;
  }

  async #stop() {
    await this.#browser?.close();
    await this.network.stop();
    assert.deepEqual(this.#violations, []);
  }
}

/**
 * Clicks the button in the topmost dialog, or else in the page.
 * @param {Page} page
 * @param {string} name
 */
export function clickButton(page, name) {
  return page.getByRole("button", { name, exact: true }).last().click();
}

/**
 * @param {Page} page
 * @param {string} title
 */
export function openConversation(page, title) {
  return page.getByRole("link", { name: title }).click();
}

/**
 * @param {Page} page
 * @param {string} text
 */
export async function sendText(page, text) {
  const input = page.getByRole("textbox", { name: "Message" });
  await input.fill(text);
  await clickButton(page, "Send");
  await findRow(page, text).waitFor();
}

/**
 * Locates the row of the timeline whose own text, not its quotation, is `text`.
 * @param {Page} page
 * @param {string} text
 */
export function findRow(page, text) {
  const exactText = page.getByText(text, { exact: true });
  return page.locator(".row", { has: page.locator(".text").and(exactText) });
}

/** @param {Page} page */
export function listTexts(page) {
  return page.locator(".row .text").allTextContents();
}

/**
 * Clicks a button that opens a file chooser, and chooses a file.
 * @param {Page} page
 * @param {string} buttonName
 * @param {{name: string, mimeType: string, buffer: Buffer}} file
 */
export async function chooseFile(page, buttonName, file) {
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    clickButton(page, buttonName),
  ]);
  await chooser.setFiles(file);
}

/**
 * Carries the QR code on one page to the scanner of another, as an image.
 * @param {Page} source
 * @param {Page} target
 */
export async function scanQrCode(source, target) {
  const buffer = await source.getByRole("img", { name: "QR code" }).screenshot();
  await clickButton(target, "Scan a QR code");
  await chooseFile(target, "Choose an image", { name: "code.png", mimeType: "image/png", buffer });
  await target.getByRole("dialog", { name: "Scan a QR code" }).waitFor({ state: "detached" });
}

/**
 * Makes the QR code on one page the picture of another's camera, and scans it.
 * @param {Page} source
 * @param {Page} target
 */
export async function showQrCodeToCamera(source, target) {
  const png = await source.getByRole("img", { name: "QR code" }).screenshot();
  await target.evaluate(
    async (bytes) => {
      const code = await createImageBitmap(new Blob([new Uint8Array(bytes)]));
      const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
      const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      context.fillStyle = "gray";
      context.fillRect(0, 0, canvas.width, canvas.height);
      context.rotate(0.2);
      setInterval(() => context.drawImage(code, 500, 0, 480, 480), 100);
      navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
    },
    [...png],
  );
  await clickButton(target, "Scan a QR code");
  await target.getByRole("dialog", { name: "Scan a QR code" }).waitFor({ state: "detached" });
}
