/** @file Replaces the reduced copy of a photo with its original. */

import { createElement } from "../dom.js";
import { formatSize } from "../format.js";
import { createCheckboxRow } from "../views/widgets.js";
import { createGroupLabel, openFormDialog } from "./dialog.js";

/** @import {Store} from "../state/store.js" */

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {File} original
 * @param {(keepsMetadata: boolean) => Promise<void>} attachOriginal
 */
export function openOriginalPhotoDialog(store, groupId, original, attachOriginal) {
  const checkbox = createElement("input", { type: "checkbox" });
  const submit = () => attachOriginal(checkbox.checked);
  const text = `It has ${formatSize(original.size)}, which may take long on a slow connection.`;
  const warning = "Every member can then see where, when and with which camera it was taken.";
  openFormDialog(
    { title: "Attach the original", submitLabel: "Attach", submit },
    createGroupLabel(store, groupId),
    createElement("p", {}, text),
    createCheckboxRow("Keep its metadata", warning, checkbox),
  );
}
