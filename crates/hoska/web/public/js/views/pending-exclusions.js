/** @file Shows the removals, revocations and resets that other members may not know of yet. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatCount } from "../format.js";
import { createIcon } from "./icons.js";
import { createLines } from "./widgets.js";

/** @import {PendingExclusion} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {PendingExclusion & {key: string, groupName: string, otherCount: number}} Row */

const DETAILS = {
  removal: "Until enough relays confirm it, other members can still write to them.",
  revocation: "Until enough relays confirm it, others can still write to that device.",
  reset:
    "Until enough relays confirm it, others can still write to the old devices. Check your devices again then.",
};

export class PendingExclusions {
  element = createElement("div", { className: "notices", role: "status" });
  #rows = new KeyedList(this.element, renderRow);
  #store;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
  }

  /**
   * @param {(exclusion: PendingExclusion) => boolean} isShown
   * @param {number} maxRowCount The last row counts the further ones.
   */
  update(isShown, maxRowCount = Infinity) {
    const exclusions = this.#store.pendingExclusions.filter(isShown);
    const rows = exclusions.slice(0, maxRowCount).map((exclusion, index) => ({
      ...exclusion,
      key: `${index}`,
      groupName: this.#store.findConversation(exclusion.group_id ?? "")?.title ?? "",
      otherCount: index === maxRowCount - 1 ? exclusions.length - maxRowCount : 0,
    }));
    this.element.hidden = rows.length === 0;
    this.#rows.update(rows);
  }
}

/** @param {Row} row */
function renderRow({ kind, name, device_id, groupName, otherCount }) {
  const subjects = {
    removal: ["removal of ", createText("", name), " from ", createText("", groupName)],
    revocation: [`revocation of device ${abbreviateId(device_id ?? "")}`],
    reset: ["reset of your devices"],
  };
  const others = otherCount > 0 && `, and ${formatCount(otherCount, "other")}`;
  const title = createElement("span", {}, "Pending: ", ...subjects[kind], others);
  return createBox("notice tone-warning", createIcon("clock"), createLines(title, DETAILS[kind]));
}
