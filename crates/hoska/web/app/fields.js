/** @file Form fields that the setup and the account share. */

import { ApiError } from "../public/js/api.js";
import { createElement } from "../public/js/dom.js";
import { createField } from "../public/js/views/widgets.js";

/** Leaves room for its escapes in a request body of 4 MiB. */
const MAX_NETWORK_FILE_SIZE = 3 << 20;

/** @param {string} label */
export function createFileField(label) {
  const input = createElement("input", { type: "file", required: true });
  return {
    input,
    element: createField(label, input),
    getFile: () => input.files?.[0] ?? new Blob(),
  };
}

export function createNetworkField() {
  const { input, element, getFile } = createFileField("Network file, from your operator");
  const readText = () => {
    if (getFile().size <= MAX_NETWORK_FILE_SIZE) return getFile().text();
    throw new ApiError("invalid_argument", "This file is too large to be a network file.");
  };
  return { input, element, readText };
}

/** @param {boolean} required */
export function createSecretInput(required) {
  return createElement("input", { type: "password", autocomplete: "off", required });
}
