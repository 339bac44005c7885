/** @file Shows above every screen where a membership state keeps messages from getting through. */

import { openBlockerDialog } from "../dialogs/blocker.js";
import { openMembersDialog } from "../dialogs/members.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatCount } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createLines } from "./widgets.js";

/** @import {GroupSummary} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/**
 * @typedef {object} Alert
 * @property {(group: GroupSummary, store: Store) => boolean} isRaised
 * @property {"warning" | "danger"} tone
 * @property {string} title It precedes the conversation's name.
 * @property {string} detail
 * @property {(store: Store, groupId: string) => void} [review]
 */

/** @typedef {{key: string, groupId: string, name: string, otherCount: number}} AlertRow */

/**
 * @param {Alert["isRaised"]} isRaised
 * @param {string} detail
 * @returns {Alert}
 */
function buildBlockerAlert(isRaised, detail) {
  const title = "Your messages are not going out in ";
  return { isRaised, tone: "danger", title, detail, review: openBlockerDialog };
}

/**
 * @param {Alert["isRaised"]} isRaised
 * @param {string} title
 * @param {string} detail
 * @returns {Alert}
 */
function buildMembersAlert(isRaised, title, detail) {
  return { isRaised, tone: "warning", title, detail, review: openMembersDialog };
}

/** @type {Record<string, Alert>} */
const ALERTS = {
  refused: {
    isRaised: (group, store) => store.compositions.hasRefusedSend(group.group_id),
    tone: "danger",
    title: "A message was not sent in ",
    detail: "Open the conversation to send it again or discard it.",
  },
  dropped: buildBlockerAlert(
    (group) => group.membership === "dropped",
    "Your membership is suspended until an admin confirms it. Reach an admin another way.",
  ),
  upgrade: buildBlockerAlert(
    (group) => group.needs_upgrade,
    "Upgrade Hoska on this device. Nothing is lost.",
  ),
  unopenedKey: buildBlockerAlert(
    (group) => group.sealing_blocker?.kind === "unopened_key",
    "Someone has left or was removed, and this device cannot tell who yet.",
  ),
  revertedExclusion: buildBlockerAlert(
    (group) => group.sealing_blocker?.kind === "reverted_exclusion",
    "Its creator was removed, and is back without being added.",
  ),
  held: buildBlockerAlert(
    (group) => !!group.sealing_blocker?.is_held,
    "This group sends only while relays confirm its members.",
  ),
  readmission: buildMembersAlert(
    (group) => group.dropped_count > 0,
    "People were dropped from ",
    "They cannot read or send until an admin readmits them.",
  ),
  absence: buildMembersAlert(
    (group) => group.absence_count > 0,
    "People have missed messages in ",
    "They get them only if an admin restores them.",
  ),
  restored: buildMembersAlert(
    (group) => group.restored_count > 0,
    "Messages or member changes from a backup are not going out in ",
    "Check its messages and members, then repeat or discard them.",
  ),
  failedChange: buildMembersAlert(
    (group) => group.failed_change_count > 0 && group.restored_count === 0,
    "A change of members has failed in ",
    "Check the members, then repeat or discard it.",
  ),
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
    const rows = Object.keys(ALERTS).flatMap((key) => {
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
    const { tone, detail, review } = ALERTS[key];
    return createBox(
      `notice tone-${tone}`,
      createIcon("alert"),
      createLines(title, detail),
      review && createButton("Review", () => review(this.#store, groupId)),
    );
  }
}
