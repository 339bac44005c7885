/** @file Asks for a position, typed or from the browser. */

import { createBox, createElement } from "../dom.js";
import { formatPosition, parsePosition } from "../format.js";
import { createButton, createField } from "../views/widgets.js";
import { openFormDialog } from "./dialog.js";

/** @import {Position} from "../model.js" */

const POSITION_OPTIONS = { enableHighAccuracy: true, timeout: 30_000 };

/** @param {(position: Position) => void} onChoose */
export function openLocationDialog(onChoose) {
  const input = createElement("input", { placeholder: "-19.8333, 34.8500", required: true });
  const status = createElement("div", { className: "hint", role: "status" });
  const locate = () => {
    status.textContent = "Locating…";
    navigator.geolocation.getCurrentPosition(
      ({ coords }) => {
        input.value = formatPosition(coords);
        status.textContent = `Accurate to about ${Math.round(coords.accuracy)} m.`;
      },
      () => (status.textContent = "The browser has no position. Type the coordinates."),
      POSITION_OPTIONS,
    );
  };
  const submit = () => {
    const position = parsePosition(input.value);
    if (!position) {
      throw new Error("Expected decimal degrees: a latitude up to 90, then a longitude up to 180");
    }
    onChoose(position);
  };
  openFormDialog(
    { title: "Attach a location", submitLabel: "Attach", submit },
    createField("Latitude and longitude", input),
    createBox("actions is-leading", createButton("Use my position", locate, { icon: "pin" })),
    status,
  );
}
