/** @file The part of the member list with dropped users and queued membership changes. */

import { hasErrorCode } from "../api.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatCount, formatError } from "../format.js";
import { coalesceRuns } from "../tasks.js";
import { createAvatar, createButton, createLines } from "../views/widgets.js";
import { createGroupLabel, openDialog, openFormDialog } from "./dialog.js";

/** @import {DroppedUser, Member, QueuedChange, QueuedRename} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {DroppedUser & {key: string, canDecide: boolean}} DroppedRow */
/** @typedef {Member & {key: string, canDecide: boolean}} AbsenceRow */
/** @typedef {QueuedChange & {key: string}} QueuedRow */

const MIN_REFRESH_INTERVAL_MS = 100;
const ACCOMPLICE_WARNING =
  "Check who added them: somebody whom a stolen device added is dropped too.";
const RESTORATION_WARNING = "Restoring may also show them messages from before they were added.";

export class PendingMembers {
  #store;
  #groupId;
  #confirmRemoval;
  /** @type {DroppedUser[]} */
  #droppedUsers = [];
  #droppedList = createElement("ul", { ariaLabel: "Dropped" });
  #droppedRows = new KeyedList(this.#droppedList, (/** @type {DroppedRow} */ row) =>
    this.#renderDropped(row),
  );
  #readmitAllButton = createButton("Readmit all", () =>
    this.#confirmReadmission(this.#droppedUsers),
  );
  #droppedSection = createBox(
    "stack",
    createElement("h3", {}, "Dropped"),
    createBox(
      "hint",
      `They cannot read or send until an admin readmits them. ${ACCOMPLICE_WARNING}`,
    ),
    this.#droppedList,
    createBox("actions is-leading", this.#readmitAllButton),
  );
  #absenceList = createElement("ul", { ariaLabel: "Missed messages" });
  #absenceRows = new KeyedList(this.#absenceList, (/** @type {AbsenceRow} */ row) =>
    this.#renderAbsence(row),
  );
  /** @type {Member[]} */
  #absentMembers = [];
  #restoreAllButton = createButton("Restore all", () =>
    this.#confirmRestoration(this.#absentMembers),
  );
  #absenceSection = createBox(
    "stack",
    createElement("h3", {}, "Missed messages"),
    createBox(
      "hint",
      `They missed messages while their membership was undecided. ${RESTORATION_WARNING}`,
    ),
    this.#absenceList,
    createBox("actions is-leading", this.#restoreAllButton),
  );
  #holdNote = createBox("hint", "This group sends only while relays confirm its members.");
  #queuedList = createElement("ul", { ariaLabel: "Queued changes" });
  #queuedRows = new KeyedList(this.#queuedList, (/** @type {QueuedRow} */ row) =>
    this.#renderQueued(row),
  );
  #renameList = createElement("ul");
  #renameRows = new KeyedList(this.#renameList, (/** @type {QueuedRename & {key: string}} */ row) =>
    this.#renderRename(row),
  );
  element = createElement(
    "div",
    { hidden: true },
    this.#droppedSection,
    this.#absenceSection,
    this.#queuedList,
    this.#renameList,
    this.#holdNote,
  );

  /** Reads the group again. Queued changes make no feed entries, so the store does not keep them. */
  update = coalesceRuns(() => this.#refresh(), MIN_REFRESH_INTERVAL_MS);

  /**
   * @param {Store} store
   * @param {string} groupId
   * @param {(user: DroppedUser) => void} confirmRemoval
   */
  constructor(store, groupId, confirmRemoval) {
    this.#store = store;
    this.#groupId = groupId;
    this.#confirmRemoval = confirmRemoval;
  }

  async #refresh() {
    const conversation = this.#store.findConversation(this.#groupId);
    if (!conversation) return;
    const group = await this.#store.api.getGroup(this.#groupId);
    const { members, members_with_absence, dropped_users, queued_changes, queued_rename } = group;
    const isAdmin = members.some(
      ({ user_id, role }) => user_id === this.#store.ownUserId && role === "admin",
    );
    this.#absentMembers = members.filter(({ user_id }) => members_with_absence.includes(user_id));
    this.#absenceRows.update(
      this.#absentMembers.map((member) => ({ ...member, key: member.user_id, canDecide: isAdmin })),
    );
    this.#restoreAllButton.hidden = !isAdmin || this.#absentMembers.length < 2;
    this.#absenceSection.hidden = this.#absentMembers.length === 0;
    this.#holdNote.hidden = group.unsynced_sealing !== "hold";
    const canDecide = conversation.groups.some(
      (group) => group.group_id === this.#groupId && group.dropped_count > 0,
    );
    this.#droppedUsers = dropped_users;
    this.#droppedRows.update(
      dropped_users.map((user) => ({ ...user, key: user.user_id, canDecide })),
    );
    this.#queuedRows.update(
      queued_changes.map((change, index) => ({ ...change, key: `${index}` })),
    );
    this.#readmitAllButton.hidden = !canDecide || dropped_users.length < 2;
    this.#droppedSection.hidden = dropped_users.length === 0;
    const rowCount = dropped_users.length + members_with_absence.length + queued_changes.length;
    this.element.hidden = rowCount === 0 && !queued_rename && this.#holdNote.hidden === true;
    this.#renameRows.update(queued_rename ? [{ ...queued_rename, key: "rename" }] : []);
  }

  /** @param {QueuedRename} rename */
  #renderRename({ name, error }) {
    const detail = error
      ? `The group did not get this name. ${formatError(error)}`
      : "Will be the group's name after the next sync or export";
    const discard = async () => {
      const group = await this.#store.api.getGroup(this.#groupId);
      // The current name only cancels a rename, which needs no admin.
      if (group.queued_rename?.error) await this.#store.api.renameGroup(this.#groupId, group.name);
      await this.#store.reload();
    };
    return createElement(
      "li",
      { className: "list-row" },
      createLines(createText("", name), detail),
      !!error && createButton("Discard", discard, { className: "link-button is-destructive" }),
    );
  }

  /** @param {DroppedRow} row */
  #renderDropped(row) {
    const { user_id, name, role, canDecide } = row;
    const summary = createBox(
      "list-row",
      createAvatar(user_id, name),
      createLines(
        createText("", name),
        `${role === "admin" ? "Admin · " : ""}${abbreviateId(user_id)}`,
      ),
      canDecide &&
        createButton("Readmit", () => this.#readmitUsers([row]), { className: "link-button" }),
      canDecide &&
        createButton("Remove", () => this.#confirmRemoval(row), {
          className: "link-button is-destructive",
        }),
    );
    const origin = createBox(
      "hint",
      "Added by ",
      createText("", row.added_by_name),
      ` (${abbreviateId(row.added_by_user_id)}) on device ${abbreviateId(row.added_by_device_id)}`,
    );
    return createElement("li", {}, summary, origin);
  }

  /** @param {AbsenceRow} row */
  #renderAbsence(row) {
    const dismiss = async () => {
      await this.#store.api.dismissAbsence(this.#groupId, row.user_id);
      await this.#store.reload();
    };
    const className = "link-button";
    return createElement(
      "li",
      { className: "list-row is-wrapping" },
      createAvatar(row.user_id, row.name),
      createLines(createText("", row.name), abbreviateId(row.user_id)),
      row.canDecide &&
        createButton("Restore", () => this.#confirmRestoration([row]), { className }),
      row.canDecide && createButton("Ignore", dismiss, { className }),
    );
  }

  /**
   * It names the users that the dialog has shown, because the device's list can grow meanwhile.
   * @param {Member[]} users
   */
  #confirmRestoration(users) {
    const title = `Restore messages for ${formatCount(users.length, "person", "people")}?`;
    openFormDialog(
      { title, submitLabel: "Restore", submit: () => this.#readmitUsers(users) },
      createGroupLabel(this.#store, this.#groupId),
      createElement("p", {}, `They get the messages that they have missed. ${RESTORATION_WARNING}`),
    );
  }

  /** @param {QueuedRow} row */
  #renderQueued({ user_id, name, role, is_removal, error }) {
    const [pending, failed] = role
      ? [`Will be added as ${role} after the next sync or export`, "Was not added"]
      : [
          "Will leave after the next sync or export",
          is_removal ? "Was not removed" : "Has not left",
        ];
    const detail = error ? `${failed}. ${formatError(error)}` : pending;
    const cancel = async () => {
      try {
        await this.#store.api.cancelAddition(this.#groupId, user_id, !!error);
      } catch (cause) {
        if (!hasErrorCode(cause, "not_found")) throw cause;
        const text = "It was made or cancelled before your request arrived. Check the members.";
        openDialog("The addition is no longer queued", createElement("p", {}, text));
      }
      await this.#store.reload();
    };
    return createElement(
      "li",
      { className: "list-row is-wrapping" },
      createAvatar(user_id, name),
      createLines(createText("", name), detail),
      !!(role || error) &&
        createButton(error ? "Discard" : "Do not add", cancel, {
          className: "link-button is-destructive",
        }),
    );
  }

  /** @param {{user_id: string}[]} users */
  #confirmReadmission(users) {
    const title = `Readmit ${formatCount(users.length, "person", "people")}?`;
    openFormDialog(
      { title, submitLabel: "Readmit", submit: () => this.#readmitUsers(users) },
      createGroupLabel(this.#store, this.#groupId),
      createElement("p", {}, `They get the messages that they have missed. ${ACCOMPLICE_WARNING}`),
    );
  }

  /** @param {{user_id: string}[]} users */
  async #readmitUsers(users) {
    await this.#store.api.readmitUsers(
      this.#groupId,
      users.map(({ user_id }) => user_id),
    );
    await this.#store.reload();
  }
}
