/** @file Choosing, saving and scaling files. */

import { createElement } from "./dom.js";

/**
 * A `blob:` URL has this page's origin, so it must never have a type that can carry a script, such
 * as HTML or SVG.
 */
const RASTER_TYPES = new Set(["image/gif", "image/jpeg", "image/png", "image/webp"]);
const AUDIO_TYPES = new Set([
  "audio/aac",
  "audio/mp4",
  "audio/mpeg",
  "audio/ogg",
  "audio/wav",
  "audio/webm",
  "audio/x-m4a",
]);
const MAX_PHOTO_SIDE = 1600;
/** The chunks that precede the frames of an animated PNG and of an animated WebP. */
const ANIMATION_CHUNK = /^.PNG.*?(acTL|IDAT)|^RIFF.{4}WEBPVP8X.*?(ANIM|VP8[ L])/s;
const PHOTO_QUALITY = 0.7;
const DOWNLOAD_URL_LIFETIME_MS = 60_000;

/** @param {string} mediaType */
export function isRasterImage(mediaType) {
  return RASTER_TYPES.has(mediaType);
}

/** @param {string} mediaType */
export function isAudio(mediaType) {
  return AUDIO_TYPES.has(mediaType);
}

/**
 * @param {BlobPart} content
 * @param {string} claimedType The media type that the sender chose.
 */
export function createInertUrl(content, claimedType) {
  const isInert = isRasterImage(claimedType) || isAudio(claimedType);
  const type = isInert ? claimedType : "application/octet-stream";
  return URL.createObjectURL(new Blob([content], { type }));
}

/**
 * @param {BlobPart} content
 * @param {string} name
 */
export function saveFile(content, name) {
  const url = createInertUrl(content, "");
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_URL_LIFETIME_MS);
}

/**
 * Resolves when the user has chosen files, and never if the user cancels.
 * @param {{accept?: string, multiple?: boolean}} options Attributes of a file input.
 * @returns {Promise<File[]>}
 */
export function chooseFiles(options = {}) {
  return new Promise((resolve) => {
    const input = createElement("input", { type: "file", ...options });
    input.onchange = () => resolve([...(input.files ?? [])]);
    input.click();
  });
}

/**
 * Draws `source` on white, scaled down so that neither side exceeds `maxSide` pixels.
 * @param {ImageBitmapSource} source
 * @param {number} maxSide
 */
export async function drawScaled(source, maxSide) {
  const bitmap = await createImageBitmap(source);
  const scale = Math.min(1, maxSide / Math.max(bitmap.width, bitmap.height));
  const [width, height] = [bitmap.width, bitmap.height].map((side) => Math.ceil(side * scale));
  const context = new OffscreenCanvas(width, height).getContext("2d");
  if (!context) throw new Error("The browser has no 2D canvas.");
  context.fillStyle = "white";
  context.fillRect(0, 0, width, height);
  context.imageSmoothingQuality = "high";
  context.drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  return context;
}

/**
 * Returns a smaller JPEG of a photo for slow links, or `null` if there is none.
 * @param {File} file
 */
export async function reducePhoto(file) {
  if (!isRasterImage(file.type) || (await mayBeAnimated(file))) return null;
  const context = await drawScaled(file, MAX_PHOTO_SIDE).catch(() => null);
  const jpeg = await context?.canvas.convertToBlob({ type: "image/jpeg", quality: PHOTO_QUALITY });
  if (!jpeg || jpeg.size >= file.size) return null;
  return new File([jpeg], file.name.replace(/(\.[^.]*)?$/, ".jpg"), { type: jpeg.type });
}

/**
 * A JPEG would have only the first frame.
 * @param {File} file
 */
async function mayBeAnimated(file) {
  const start = new TextDecoder("latin1").decode(await file.slice(0, 1 << 20).arrayBuffer());
  const [, pngChunk, webpChunk] = ANIMATION_CHUNK.exec(start) ?? [];
  return start.startsWith("GIF8") || pngChunk === "acTL" || webpChunk === "ANIM";
}
