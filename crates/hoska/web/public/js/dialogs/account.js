/** @file The user's contact and devices. */

import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId } from "../format.js";
import { createIcon } from "../views/icons.js";
import { createQrCard } from "../views/qr-code.js";
import { createAvatar, createButton, createField, createLines } from "../views/widgets.js";
import { keepUpdated, openDialog, openFormDialog } from "./dialog.js";
import { createScanButton } from "./scanner.js";

/** @import {LinkedDevice} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const LINK_REQUEST_PREFIX = "hoska-link-";

/** @param {Store} store */
export function openOwnContactDialog({ api, identity }) {
  const text = "Whoever scans or pastes this can invite you to a conversation.";
  const card = createQrCard(api, identity?.contact ?? "", "contact");
  openDialog("My contact", createElement("p", {}, text), card);
}

/** @param {Store} store */
export function openAccountDialog(store) {
  /** @param {LinkedDevice & {key: string}} device */
  const renderDevice = ({ device_id, is_live }) => {
    const isThis = device_id === store.identity?.device_id;
    const title = isThis ? "This device" : "Other device";
    return createElement(
      "li",
      { className: "list-row" },
      createBox("card-icon", createIcon("device")),
      createLines(is_live ? title : `${title}, revoked`, abbreviateId(device_id)),
      is_live &&
        !isThis &&
        createButton("Revoke", () => confirmRevocation(store, device_id), {
          className: "link-button is-destructive",
        }),
    );
  };
  const list = createElement("ul");
  const rows = new KeyedList(list, renderDevice);
  const userId = store.ownUserId ?? "";
  const name = store.identity?.name ?? "";
  const dialog = openDialog(
    "Account and devices",
    createBox(
      "list-row",
      createAvatar(userId, name),
      createLines(createText("", name), abbreviateId(userId)),
      createButton("My contact", () => openOwnContactDialog(store), { icon: "qr" }),
    ),
    createElement("h3", {}, "Devices"),
    list,
    createBox(
      "actions is-leading",
      createButton("Link a device", () => openLinkDialog(store), { icon: "plus" }),
    ),
  );
  keepUpdated(dialog, store, async () => {
    const devices = await store.api.listDevices();
    rows.update(devices.map((device) => ({ ...device, key: device.device_id })));
  });
}

/** @param {Store} store */
function openLinkDialog(store) {
  const placeholder = `${LINK_REQUEST_PREFIX}…`;
  const input = createElement("textarea", { className: "code-input", required: true, placeholder });
  const submit = async () => {
    await store.api.linkDevice(input.value);
    await store.reload();
  };
  const text =
    "A linked device reads all of your conversations and writes as you. Link only a device " +
    "that is in your hands, never a code that somebody sent you.";
  const scanButton = createScanButton(store.api, LINK_REQUEST_PREFIX, (it) => (input.value = it));
  openFormDialog(
    { title: "Link a device", submitLabel: "Link", submit },
    createElement("p", {}, text),
    createField("Paste the link request of the new device", input),
    createBox("actions is-leading", scanButton),
  );
}

/**
 * @param {Store} store
 * @param {string} deviceId
 */
function confirmRevocation(store, deviceId) {
  const submit = async () => {
    await store.api.revokeDevice(deviceId);
    await store.reload();
  };
  const title = `Revoke device ${abbreviateId(deviceId)}?`;
  const text = "It keeps the messages that it has, and cannot read new ones. This is permanent.";
  openFormDialog(
    { title, submitLabel: "Revoke", isDestructive: true, submit },
    createElement("p", {}, text),
  );
}
