/** @file Shows above every screen where a membership state keeps messages from getting through. */

import { openMembersDialog } from "../dialogs/members.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatCount } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createLines } from "./widgets.js";

/** @import {GroupSummary} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {{key: keyof typeof ALERTS, groupId: string, name: string, otherCount: number}} AlertRow */

const ALERTS = {
  refused: {
    isRaised: (/** @type {GroupSummary} */ group, /** @type {Store} */ store) =>
      store.compositions.hasRefusedSend(group.group_id),
    title: "A message was not sent in ",
    detail: "Open the conversation to send it again or discard it.",
  },
  dropped: {
    isRaised: (/** @type {GroupSummary} */ group) => group.membership === "dropped",
    title: "Your messages are not going out in ",
    detail: "Your membership is suspended until an admin confirms it. Reach an admin another way.",
  },
  upgrade: {
    isRaised: (/** @type {GroupSummary} */ group) => group.needs_upgrade,
    title: "Your messages are not going out in ",
    detail: "Upgrade Hoska on this device. Nothing is lost.",
  },
  readmission: {
    isRaised: (/** @type {GroupSummary} */ group) => group.dropped_count > 0,
    title: "People were dropped from ",
    detail: "They cannot read or send until an admin readmits them.",
  },
  restored: {
    isRaised: (/** @type {GroupSummary} */ group) => group.restored_count > 0,
    title: "Messages or member changes from a backup are not going out in ",
    detail: "Check its messages and members, then repeat or discard them.",
  },
  failedChange: {
    isRaised: (/** @type {GroupSummary} */ group) =>
      group.failed_change_count > 0 && group.restored_count === 0,
    title: "A change of members has failed in ",
    detail: "Check the members, then repeat or discard it.",
  },
};

export class MembershipBar {
  element = createElement("div", { className: "notices", role: "status", ariaLabel: "Membership" });
  #store;
  #rows = new KeyedList(this.element, (/** @type {AlertRow} */ row) => this.#renderAlert(row));

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
  }

  /** Shows one row per kind of alert, which names its most recently active conversation. */
  update() {
    const keys = /** @type {AlertRow["key"][]} */ (Object.keys(ALERTS));
    const rows = keys.flatMap((key) => {
      const [first, ...others] = this.#store.conversations.flatMap(({ groups, title }) => {
        const group = groups.find((it) => !it.is_closed && ALERTS[key].isRaised(it, this.#store));
        return group ? { groupId: group.group_id, name: title } : [];
      });
      return first ? { key, ...first, otherCount: others.length } : [];
    });
    this.#rows.update(rows);
  }

  /** @param {AlertRow} row */
  #renderAlert({ key, groupId, name, otherCount }) {
    const title = createElement(
      "span",
      {},
      ALERTS[key].title,
      createText("", name),
      otherCount > 0 && ` and ${formatCount(otherCount, "other conversation")}`,
    );
    const needsDecision = ["readmission", "restored", "failedChange"].includes(key);
    return createBox(
      `notice tone-${needsDecision ? "warning" : "danger"}`,
      createIcon("alert"),
      createLines(title, ALERTS[key].detail),
      needsDecision && createButton("Review", () => openMembersDialog(this.#store, groupId)),
    );
  }
}
