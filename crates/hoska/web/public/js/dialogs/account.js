/** @file The user's contact and devices. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatDate } from "../format.js";
import { createIcon } from "../views/icons.js";
import { createNotificationsButton } from "../views/notifications.js";
import { PendingExclusions } from "../views/pending-exclusions.js";
import { createQrCard } from "../views/qr-code.js";
import {
  createAvatar,
  createButton,
  createCheckboxRow,
  createField,
  createIconButton,
  createLines,
} from "../views/widgets.js";
import { dispatchInput, keepUpdated, openDialog, openFormDialog } from "./dialog.js";
import { openDeviceLinkDialog, openLinksDialog } from "./enrollment-links.js";
import { openJoinDialog } from "./join.js";
import { createScanButton } from "./scanner.js";
import { openStorageDialog } from "./storage.js";
import { openStoreLockDialog } from "./store-lock.js";

/** @import {LinkedDevice} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {LinkedDevice & {key: string, isThis: boolean, canManage: boolean}} DeviceRow */

const LINK_REQUEST_PREFIX = "hoska-link-";
const NAME_PLACEHOLDER = "Field phone";

/** @param {Store} store */
export function openOwnContactDialog({ api, identity }) {
  const text = "Whoever scans or pastes this can invite you to a conversation.";
  const card = createQrCard(api, identity?.contact ?? "", "contact");
  openDialog("My contact", createElement("p", {}, text), card);
}

/** @param {Store} store */
export function openAccountDialog(store) {
  /** @param {DeviceRow} device */
  const renderDevice = (device) =>
    createElement(
      "li",
      { className: "list-row" },
      ...describeDevice(device),
      device.canManage &&
        !device.isThis &&
        createButton("Revoke", () => confirmRevocation(store, device), {
          className: "link-button is-destructive",
        }),
      device.canManage && createIconButton("edit", "Rename", () => openRenameDialog(store, device)),
    );
  const list = createElement("ul");
  const rows = new KeyedList(list, renderDevice);
  const userId = store.ownUserId ?? "";
  const name = store.identity?.name ?? "";
  const contactButton = createButton("My contact", () => openOwnContactDialog(store), {
    icon: "qr",
  });
  const linkButton = createButton("Link a device", () => openLinkDialog(store), { icon: "camera" });
  const addButton = createButton("Add a device", () => openDeviceLinkDialog(store), {
    icon: "plus",
  });
  const enrollmentActions = createBox(
    "actions is-leading",
    store.enrollment?.is_coordinator &&
      createButton("Invite people", () => openLinksDialog(store), { icon: "members" }),
    createButton("Join with a link", () => openJoinDialog(store), { icon: "plus" }),
  );
  const pendingExclusions = new PendingExclusions(store);
  const dialog = openDialog(
    "Account and devices",
    createBox(
      "list-row",
      createAvatar(userId, name),
      createLines(createText("", name), abbreviateId(userId)),
      contactButton,
    ),
    enrollmentActions,
    createElement("h3", {}, "Devices"),
    pendingExclusions.element,
    list,
    createBox(
      "actions is-leading",
      addButton,
      linkButton,
      createButton("Reset devices", () => openResetDialog(store), { icon: "key" }),
      createButton("Passphrase", () => openStoreLockDialog(store), { icon: "lock" }),
      createButton("Storage", () => openStorageDialog(store), { icon: "file" }),
      createNotificationsButton(),
      ...store.extraAccountButtons,
    ),
  );
  keepUpdated(dialog, store, async () => {
    contactButton.hidden = linkButton.hidden = store.isRevoked;
    addButton.hidden = enrollmentActions.hidden = store.isRevoked;
    pendingExclusions.update(({ kind }) => kind !== "removal");
    const devices = await store.api.listDevices();
    rows.update(
      devices.map((device) => ({
        ...device,
        key: device.device_id,
        isThis: device.device_id === store.identity?.device_id,
        canManage: device.is_live && !store.isRevoked,
      })),
    );
  });
}

/** @param {DeviceRow} device */
function describeDevice({ device_id, name, linked_at_ms, is_live, isThis }) {
  const details = [
    isThis && "This device",
    !is_live && "Revoked",
    linked_at_ms !== null && `Linked ${formatDate(linked_at_ms)}`,
    abbreviateId(device_id),
  ];
  return [
    createBox("card-icon", createIcon("device")),
    createLines(createText("", name ?? "Unnamed device"), details.filter(Boolean).join(" · ")),
  ];
}

/** @param {Store} store */
function openLinkDialog(store) {
  const placeholder = `${LINK_REQUEST_PREFIX}…`;
  const input = createElement("textarea", { className: "code-input", required: true, placeholder });
  const nameInput = createElement("input", { placeholder: NAME_PLACEHOLDER });
  const submit = async () => {
    await store.api.linkDevice(input.value, nameInput.value.trim());
    await store.reload();
  };
  const text =
    "A linked device reads all of your conversations and writes as you. Link only a device " +
    "that is in your hands, never a code that somebody sent you.";
  const scanButton = createScanButton(store.api, LINK_REQUEST_PREFIX, (request) => {
    input.value = request;
    dispatchInput(input);
  });
  openFormDialog(
    { title: "Link a device", submitLabel: "Link", submit },
    createElement("p", {}, text),
    createField("Paste the link request of the new device", input),
    createBox("actions is-leading", scanButton),
    createField("Name, to recognize it if it is lost", nameInput),
  );
}

/**
 * @param {Store} store
 * @param {DeviceRow} device
 */
function openRenameDialog(store, { device_id, name }) {
  const properties = { value: name ?? "", placeholder: NAME_PLACEHOLDER, required: true };
  const input = createElement("input", { ...properties, autofocus: true });
  const submit = async () => {
    await store.api.renameDevice(device_id, input.value.trim());
    await store.reload();
  };
  openFormDialog(
    { title: "Rename the device", submitLabel: "Save", submit },
    createField("Name", input),
  );
}

/**
 * @param {Store} store
 * @param {DeviceRow} device
 */
function confirmRevocation(store, device) {
  const submit = async () => {
    await store.api.revokeDevice(device.device_id);
    await store.reload();
  };
  const text =
    "It keeps the messages that it has, and cannot read new ones. This is permanent. A revocation " +
    "can miss a group that only that device knew, so after a loss or theft, also use Reset devices.";
  openFormDialog(
    { title: "Revoke the device?", submitLabel: "Revoke", isDestructive: true, submit },
    createBox("list-row", ...describeDevice(device)),
    createElement("p", {}, text),
  );
}

/** @param {Store} store */
async function openResetDialog(store) {
  const siblings = (await store.api.listDevices()).filter(
    ({ device_id }) => device_id !== store.identity?.device_id,
  );
  // A thief may have revoked the user's own devices, so revoked ones can be kept too.
  const choices = siblings.map((device) => ({
    device,
    checkbox: createElement("input", { type: "checkbox" }),
  }));
  const keyInput = createElement("input", {
    type: "password",
    autocomplete: "off",
    required: true,
  });
  const submit = async () => {
    const kept = choices.filter(({ checkbox }) => checkbox.checked);
    await store.api.resetDevices(
      keyInput.value,
      kept.map(({ device }) => device.device_id),
    );
    await store.reload();
  };
  const text =
    "This shuts out every device except this one and those that you tick, whatever a thief " +
    "has done. Tick only devices that are in your hands, and compare their IDs. A snapshot or " +
    "disk image of this device is kept too. If one is lost, reset on a newly recovered device.";
  openFormDialog(
    { title: "Reset devices", submitLabel: "Reset", isDestructive: true, submit },
    createElement("p", {}, text),
    ...choices.map(({ device: { device_id, name, is_live }, checkbox }) =>
      createCheckboxRow(
        `Keep ${name ?? "an unnamed device"}`,
        `${is_live ? "" : "Revoked · "}${abbreviateId(device_id)}`,
        checkbox,
      ),
    ),
    createField("Recovery key", keyInput),
  );
}
