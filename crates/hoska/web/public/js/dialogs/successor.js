/** @file Replaces a group that cannot go on with a new one. */

import { createElement } from "../dom.js";
import { abbreviateId } from "../format.js";
import { createButton, createCheckboxRow } from "../views/widgets.js";
import { createGroupLabel, openFormDialog } from "./dialog.js";
import { createAndOpen } from "./new-conversation.js";

/** @import {Store} from "../state/store.js" */

/**
 * @param {Store} store
 * @param {string} groupId
 */
export function createSuccessorButton(store, groupId) {
  return createButton("Start a successor", () => openSuccessorDialog(store, groupId));
}

/**
 * @param {Store} store
 * @param {string} groupId
 */
async function openSuccessorDialog(store, groupId) {
  const { name, direct, members, sealing_blocker } = await store.api.getGroup(groupId);
  const removedIds = sealing_blocker?.kind === "reverted_exclusion" ? sealing_blocker.user_ids : [];
  const choices = members
    .filter(({ user_id }) => user_id !== store.ownUserId)
    .filter(({ user_id }) => !store.offboardings.some((it) => it.user_id === user_id))
    .toSorted((a, b) => a.name.localeCompare(b.name))
    .map((member) => ({
      member,
      checkbox: createElement("input", {
        type: "checkbox",
        checked: !removedIds.includes(member.user_id),
      }),
    }));
  const submit = () => {
    const chosen = choices.filter(({ checkbox }) => checkbox.checked);
    const contacts = chosen.map(({ member }) => member.contact);
    return createAndOpen(store, { name, contacts, direct, predecessor: groupId });
  };
  const text =
    "The new group has the same name, and you are its admin. Queued messages stay in the old " +
    "one, so copy them and leave it. " +
    "This device may not know of a recent removal, so untick anyone who should not read on.";
  openFormDialog(
    { title: "Start a successor group", submitLabel: "Create", submit },
    createGroupLabel(store, groupId),
    createElement("p", {}, text),
    ...choices.map(({ member, checkbox }) =>
      createCheckboxRow(member.name, abbreviateId(member.user_id), checkbox),
    ),
  );
}
