/** @file Reads a QR code from the camera or from an image file. */

import { createBox, createElement } from "../dom.js";
import { chooseFiles, drawScaled } from "../files.js";
import { sleep } from "../tasks.js";
import { createButton } from "../views/widgets.js";
import { openDialog } from "./dialog.js";

/** @import {Api} from "../api.js" */

/** The square of this is within the API's limit of 4 MiB. */
const MAX_IMAGE_SIDE = 1600;
const FRAME_INTERVAL_MS = 200;

/**
 * @param {Api} api
 * @param {string} prefix Codes whose text lacks it are ignored. An app's address may precede it.
 * @param {(text: string) => void} onScan
 */
export function createScanButton(api, prefix, onScan) {
  return createButton("Scan a QR code", () => openScanner(api, prefix, onScan), { icon: "camera" });
}

/**
 * @param {Api} api
 * @param {string} prefix
 * @param {(text: string) => void} onScan
 */
async function openScanner(api, prefix, onScan) {
  const video = createElement("video", { autoplay: true, muted: true, playsInline: true });
  const status = createElement("p", { role: "status" }, "Point the camera at the code.");

  /** @param {ImageBitmapSource} source */
  const scan = async (source) => {
    const texts = await decodeImage(api, source).catch((error) => {
      // The file is not an image.
      if (error instanceof DOMException) return [];
      throw error;
    });
    const [text, secondText] = new Set(texts.filter((it) => it.includes(prefix)));
    if (secondText) {
      status.textContent = "The picture has several codes. Show one at a time.";
    } else if (text && dialog.open) {
      dialog.close();
      onScan(text);
    } else if (texts.length > 0) {
      status.textContent = `This is another kind of code. Its text does not start with ${prefix}.`;
    }
    return texts.length > 0;
  };
  const scanFile = async () => {
    const [file] = await chooseFiles({ accept: "image/*" });
    if (file && !(await scan(file))) status.textContent = "The image has no readable QR code.";
  };
  const fileButton = createButton("Choose an image", scanFile, { icon: "image" });
  const dialog = openDialog("Scan a QR code", video, status, createBox("actions", fileButton));

  const constraints = { video: { facingMode: "environment", width: { ideal: 1280 } } };
  const stream = await navigator.mediaDevices.getUserMedia(constraints).catch(() => null);
  if (!stream) {
    video.remove();
    status.textContent = "No camera is available. Choose a photo or a screenshot of the code.";
    return;
  }
  video.srcObject = stream;
  const stopCamera = () => stream.getTracks().forEach((track) => track.stop());
  dialog.addEventListener("close", stopCamera);
  try {
    while (dialog.open) {
      if (video.readyState >= video.HAVE_CURRENT_DATA) await scan(video);
      await sleep(FRAME_INTERVAL_MS);
    }
  } finally {
    stopCamera();
  }
}

/**
 * @param {Api} api
 * @param {ImageBitmapSource} source
 */
async function decodeImage(api, source) {
  const context = await drawScaled(source, MAX_IMAGE_SIDE);
  const { width, height } = context.canvas;
  const { data } = context.getImageData(0, 0, width, height);
  // For a black and white code, the green channel is as good as the luminance.
  const pixels = new Uint8Array(width * height).map((_, index) => data[4 * index + 1]);
  return api.decodeQrCodes(new Blob([pixels]), width, height);
}
