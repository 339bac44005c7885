/** @file Shows above every screen where an off-boarded person may still read, and what ends that. */

import { confirmClosure, confirmLeave } from "../dialogs/administration.js";
import { keepUpdated, openDialog } from "../dialogs/dialog.js";
import { createSuccessorButton } from "../dialogs/successor.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatCount } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createLines } from "./widgets.js";

/** @import {Store} from "../state/store.js" */

/** @typedef {ReturnType<typeof listCases>[number]} Case */

/** @type {Record<string, string | undefined>} */
const PENDING_TEXTS = {
  removing: "This device ends their access as soon as relays confirm it.",
  awaiting_admin: "An admin's device removes them when it connects.",
  needs_successor: "Nobody can remove them. Move to a successor, and close or leave this group.",
};

/** @param {Store} store */
function listCases(store) {
  return store.offboardings.flatMap(({ user_id, name, group_id, state }) => {
    const [conversation, text] = [store.findConversation(group_id), PENDING_TEXTS[state]];
    if (!conversation || !text) return [];
    const { title, isDirect, members } = conversation;
    const isAdmin = members.some((it) => it.user_id === store.ownUserId && it.role === "admin");
    const detail = isDirect ? "Leave this conversation." : text;
    const isStuck = state === "needs_successor";
    return { key: user_id + group_id, name, group_id, title, detail, isStuck, isDirect, isAdmin };
  });
}

export class OffboardingBar {
  #store;
  element = createElement("div", {
    className: "notices",
    role: "status",
    ariaLabel: "Off-boarding",
  });
  #rows = new KeyedList(this.element, (/** @type {{key: string}} */ { key }) =>
    createBox(
      "notice tone-warning",
      createIcon("alert"),
      createLines(`Someone who was off-boarded is still in ${key}`, ""),
      createButton("Review", () => openOffboardingDialog(this.#store)),
    ),
  );

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
  }

  update() {
    const count = new Set(listCases(this.#store).map((it) => it.group_id)).size;
    this.#rows.update(count > 0 ? [{ key: formatCount(count, "conversation") }] : []);
  }
}

/** @param {Store} store */
function openOffboardingDialog(store) {
  const renderCase = (/** @type {Case} */ it) => {
    const title = createElement(
      "span",
      {},
      createText("", it.name),
      " in ",
      createText("", it.title),
    );
    const actions = createBox(
      "actions is-leading",
      !it.isDirect && createSuccessorButton(store, it.group_id),
      it.isAdmin && !it.isDirect
        ? createButton("Close the group", () => confirmClosure(store, it.group_id))
        : createButton("Leave", () => confirmLeave(store, it.group_id)),
    );
    const row = createBox("list-row is-wrapping", createLines(title, it.detail));
    return createElement("li", {}, row, it.isStuck && actions);
  };
  const [list, status] = [createElement("ul"), createElement("p")];
  const rows = new KeyedList(list, renderCase);
  const dialog = openDialog("Off-boarded people", status, list);
  keepUpdated(dialog, store, () => {
    const cases = listCases(store);
    status.textContent =
      cases.length > 0
        ? "Your network's operator has off-boarded them. They keep the keys of these conversations."
        : "None is left in your conversations.";
    rows.update(cases);
  });
}
