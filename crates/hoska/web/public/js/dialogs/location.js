/** @file Asks for a position, typed or from the browser. */

import { createBox, createElement } from "../dom.js";
import { formatAccuracy, formatPosition } from "../format.js";
import { createButton, createField } from "../views/widgets.js";
import { createGroupLabel, dispatchInput, openFormDialog } from "./dialog.js";

/** @import {Position} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const POSITION_OPTIONS = { enableHighAccuracy: true, timeout: 30_000 };

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {Position | null} current The location that the message has. A message has at most one.
 * @param {(position: Position) => void} onChoose
 */
export function openLocationDialog(store, groupId, current, onChoose) {
  const input = createElement("input", {
    name: "location",
    placeholder: "-19.8333, 34.8500",
    required: true,
  });
  const status = createElement("div", { className: "hint", role: "status" });
  /**
   * The browser's position, until the user edits its text.
   * @type {Position | null}
   */
  let fix = null;
  input.oninput = () => {
    fix = null;
    status.textContent = "";
  };
  const locate = () => {
    const typed = input.value;
    status.textContent = "Locating…";
    navigator.geolocation.getCurrentPosition(
      ({ coords: { latitude, longitude, accuracy } }) => {
        // The user has typed coordinates, or closed the dialog, instead of waiting.
        if (input.value !== typed || !input.isConnected) return;
        const position = { latitude, longitude, accuracy_meters: Math.ceil(accuracy) };
        input.value = formatPosition(position);
        dispatchInput(input);
        fix = position;
        status.textContent = formatAccuracy(position);
      },
      () => (status.textContent = "The browser has no position. Type the coordinates."),
      POSITION_OPTIONS,
    );
  };
  const submit = async () => onChoose(fix ?? (await store.api.parsePosition(input.value)));
  const replacement = current && `This replaces the attached location, ${formatPosition(current)}.`;
  openFormDialog(
    { title: "Attach a location", submitLabel: current ? "Replace" : "Attach", submit },
    createGroupLabel(store, groupId),
    replacement && createElement("p", {}, replacement),
    createField("Latitude and longitude", input),
    createBox("actions is-leading", createButton("Use my position", locate, { icon: "pin" })),
    status,
  );
}
