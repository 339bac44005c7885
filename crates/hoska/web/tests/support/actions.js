/** @file What a user does on a page of the web client. */

import { writeFile } from "node:fs/promises";
import { waitUntil } from "./processes.js";

/** @import {Page} from "playwright-core" */

const VIDEO_SIZE = { width: 1280, height: 720 };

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
  await findComposerInput(page).fill(text);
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
 * Draws the QR code on a page into a PNG. In Firefox, a screenshot violates the security policy.
 * @param {Page} page
 */
async function captureQrCode(page, pixelRatio = 1) {
  const url = await page.getByRole("img", { name: "QR code" }).evaluate((element, pixelRatio) => {
    const { x, y, width } = /** @type {SVGSVGElement} */ (element).viewBox.baseVal;
    const side = element.getBoundingClientRect().width * pixelRatio;
    const canvas = Object.assign(document.createElement("canvas"), { width: side, height: side });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.scale(side / width, side / width);
    context.translate(-x, -y);
    context.fill(new Path2D(element.firstElementChild?.getAttribute("d") ?? ""));
    context.globalCompositeOperation = "destination-over";
    context.fillStyle = "white";
    context.fillRect(x, y, width, width);
    return canvas.toDataURL();
  }, pixelRatio);
  return Buffer.from(url.split(",")[1], "base64");
}

/**
 * Encodes a photo of a gradient.
 * @param {Page} page
 * @param {{width: number, type: string, quality?: number}} options
 */
export async function drawPhoto(page, options) {
  const url = await page.evaluate(({ width, type, quality }) => {
    const canvas = Object.assign(document.createElement("canvas"), { width, height: width / 2 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const gradient = context.createRadialGradient(0, 0, 0, 0, 0, width);
    gradient.addColorStop(0, "orange");
    gradient.addColorStop(1, "navy");
    context.fillStyle = gradient;
    context.fillRect(0, 0, width, width);
    return canvas.toDataURL(type, quality);
  }, options);
  return Buffer.from(url.split(",")[1], "base64");
}

/**
 * Carries the QR code on one page to the scanner of another, as an image.
 * @param {Page} source
 * @param {Page} target
 */
export async function scanQrCode(source, target, pixelRatio = 1) {
  const buffer = await captureQrCode(source, pixelRatio);
  await clickButton(target, "Scan a QR code");
  await chooseFile(target, "Choose an image", { name: "code.png", mimeType: "image/png", buffer });
  await target.getByRole("dialog", { name: "Scan a QR code" }).waitFor({ state: "detached" });
}

/**
 * Writes a video of the QR code on a page, rotated and with low contrast, for the fake camera.
 * @param {Page} source
 * @param {string} videoPath
 */
export async function filmQrCode(source, videoPath) {
  const png = await captureQrCode(source);
  const luminance = await source.evaluate(
    async ({ bytes, width, height }) => {
      const code = await createImageBitmap(new Blob([new Uint8Array(bytes)]));
      const context = new OffscreenCanvas(width, height).getContext("2d");
      if (!context) throw new Error("the browser has no 2D canvas");
      context.fillStyle = "gray";
      context.fillRect(0, 0, width, height);
      context.rotate(0.2);
      context.filter = "contrast(60%) blur(0.6px)";
      context.drawImage(code, 500, -20, 560, 560);
      const { data } = context.getImageData(0, 0, width, height);
      return Array.from({ length: width * height }, (_, index) =>
        String.fromCharCode(data[4 * index]),
      ).join("");
    },
    { bytes: [...png], ...VIDEO_SIZE },
  );
  const header = `YUV4MPEG2 W${VIDEO_SIZE.width} H${VIDEO_SIZE.height} F10:1 Ip A1:1 C420\nFRAME\n`;
  const chrominance = "\x80".repeat(luminance.length / 2);
  await writeFile(videoPath, header + luminance + chrominance, "latin1");
}

/**
 * Opens a page of `device` with one conversation open.
 * @param {import("./fixture.js").Fixture} fixture
 * @param {import("./processes.js").Device} device
 */
export async function openConversationPage(fixture, device, title = "Water") {
  const page = await fixture.openPage(device);
  await openConversation(page, title);
  return page;
}

/**
 * Returns to the list of conversations, which a phone does not show beside a conversation.
 * @param {Page} page
 */
export function showConversationList(page) {
  return page.evaluate(() => void (location.hash = ""));
}

/** @param {Page} page */
export function findComposerInput(page) {
  return page.getByRole("textbox", { name: "Message" });
}

/** @param {Page} page */
export function listComposerCards(page) {
  return page.locator(".composer-extras .lines-title").allTextContents();
}

/**
 * @param {string} prefix
 * @param {number} count
 */
export function buildTexts(prefix, count) {
  return Array.from({ length: count }, (_, index) => `${prefix} ${index}`);
}

/**
 * @param {string} name
 * @param {string | Buffer} content
 */
export function buildFile(name, content = `Content of ${name}`, mimeType = "text/plain") {
  return { name, mimeType, buffer: Buffer.from(content) };
}

/**
 * Returns the texts of the rows that are wholly or partly in the timeline's viewport.
 * @param {Page} page
 */
export function listVisibleTexts(page) {
  return page.getByRole("region", { name: "Messages" }).evaluate((scroller) => {
    const { top, bottom } = scroller.getBoundingClientRect();
    const isVisible = (/** @type {DOMRect} */ box) => box.bottom > top && box.top < bottom;
    const texts = [...scroller.querySelectorAll(".text")];
    return texts
      .filter((text) => isVisible(text.getBoundingClientRect()))
      .map((text) => text.textContent);
  });
}

/**
 * @param {Page} page
 * @param {string} text
 */
export function waitUntilVisible(page, text) {
  return waitUntil(`"${text}" is on the screen`, async () =>
    (await listVisibleTexts(page)).includes(text),
  );
}

/**
 * Scrolls down as a reader does, without skipping a row, until `text` is on the screen.
 * @param {Page} page
 * @param {string} text
 */
export function readDownTo(page, text) {
  const scroller = page.getByRole("region", { name: "Messages" });
  return waitUntil(`"${text}" is on the screen`, () =>
    scroller.evaluate(async (element, text) => {
      for (let step = 0; step < 20; step++) {
        const target = [...element.querySelectorAll(".text")].find(
          (item) => item.textContent === text,
        );
        if (target && target.getBoundingClientRect().top < element.getBoundingClientRect().bottom)
          return true;
        element.scrollBy(0, element.clientHeight / 2);
        await new Promise(requestAnimationFrame);
      }
      return false;
    }, text),
  );
}

/**
 * Delays the page's requests whose path contains `pathPart`, and returns the function that ends it.
 * @param {Page} page
 * @param {string} method
 * @param {string} pathPart
 */
export async function delayRequests(page, method, pathPart) {
  const gate = await page.evaluateHandle(
    ([method, pathPart]) => {
      const { promise, resolve } = Promise.withResolvers();
      const { fetch } = window;
      window.fetch = async (url, options) => {
        if (options?.method === method && `${url}`.includes(pathPart)) await promise;
        return fetch(url, options);
      };
      return { resolve };
    },
    [method, pathPart],
  );
  return () => gate.evaluate(({ resolve }) => resolve(null));
}

/**
 * @param {Page} page
 * @param {string} expected
 */
export function waitForComposerText(page, expected) {
  return waitUntil(
    `the composer has "${expected}"`,
    async () => (await findComposerInput(page).inputValue()) === expected,
  );
}

/**
 * Opens the link of a device that has restarted, and waits until the page has loaded. On the same
 * port, `goto` alone would return before the page reloads itself.
 * @param {Page} page
 * @param {import("./processes.js").Device} device
 */
export async function openNewLink(page, device) {
  await page.goto("about:blank");
  await page.goto(device.link);
}

/**
 * @param {Page} page
 * @param {string} text The message's.
 * @param {string} name The button in its menu.
 */
export async function chooseMessageAction(page, text, name) {
  await findRow(page, text).getByRole("button", { name: "More" }).click();
  await clickButton(page, name);
}
