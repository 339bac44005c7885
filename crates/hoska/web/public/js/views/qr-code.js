/** @file Shows a contact or a link request as a QR code and as text. */

import { hasErrorCode } from "../api.js";
import { createBox, createElement, createSvgElement } from "../dom.js";
import { createCopyButton } from "./widgets.js";

/** @import {Api} from "../api.js" */

const QUIET_ZONE = 4;

/**
 * @param {Api} api
 * @param {string} text
 * @param {string} noun What `text` is.
 */
export function createQrCard(api, text, noun) {
  const frame = createBox("qr-code");
  api.encodeQrCode(text).then(
    (rows) => frame.append(drawModules(rows, `QR code of the ${noun}`)),
    (error) => {
      if (!hasErrorCode(error, "invalid_argument")) throw error;
      frame.replaceWith(createBox("hint", `This ${noun} is too long for a QR code.`));
    },
  );
  const output = createElement("input", { readOnly: true, value: text, ariaLabel: `Your ${noun}` });
  output.onfocus = () => output.select();
  return createBox(
    "qr-card",
    frame,
    createBox("input-row", output, createCopyButton("Copy", text)),
  );
}

/**
 * @param {string[]} rows
 * @param {string} label
 */
function drawModules(rows, label) {
  const segments = rows.flatMap((row, y) =>
    [...row.matchAll(/1+/g)].map((run) => `M${run.index} ${y}h${run[0].length}v1H${run.index}z`),
  );
  const size = rows.length + 2 * QUIET_ZONE;
  const viewBox = `${-QUIET_ZONE} ${-QUIET_ZONE} ${size} ${size}`;
  const attributes = { viewBox, role: "img", "aria-label": label, "shape-rendering": "crispEdges" };
  return createSvgElement("svg", attributes, createSvgElement("path", { d: segments.join("") }));
}
