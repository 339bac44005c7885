/** @file The first run: creates, links, recovers or restores the device. */

import { dispatchInput, openFormDialog } from "../public/js/dialogs/dialog.js";
import { createScanButton } from "../public/js/dialogs/scanner.js";
import { createBox, createElement, createText } from "../public/js/dom.js";
import { LINK_PREFIX } from "../public/js/enrollment-api.js";
import { createPanel } from "../public/js/views/app.js";
import {
  createButton,
  createCheckboxRow,
  createCopyButton,
  createField,
} from "../public/js/views/widgets.js";
import { createFileField, createNetworkField, createSecretInput } from "./fields.js";

/** @import {Api} from "../public/js/api.js" */
/** @import {AppApi} from "./app-api.js" */

/** Another tab may complete the setup. */
const POLL_INTERVAL_MS = 1000;

/**
 * Resolves once the device exists.
 * @param {AppApi} api
 * @param {Api} deviceApi Only its QR decoder works yet.
 * @param {string} link The enrollment link that has opened the app, or an empty string.
 */
export async function runSetup(api, deviceApi, link) {
  const { promise, resolve } = Promise.withResolvers();
  const checkDevice = async () => (await api.hasDevice().catch(() => false)) && resolve(null);
  /** @type {[string, (api: AppApi) => HTMLDialogElement][]} */
  const choices = [
    ["Join with a link", () => openEnrollmentDialog(api, deviceApi, link)],
    ["New user with a network file", openNewUserDialog],
    ["Link to my other device", openLinkDialog],
    ["Recover with my recovery key", () => openRecoveryDialog(api, deviceApi, link)],
    ["Restore a backup", openRestoreDialog],
  ];
  const buttons = choices.map(([label, open]) => createButton(label, () => void open(api)));
  buttons[0].classList.add("is-primary");
  const text = "This browser becomes one of your devices, with its own keys.";
  const panel = createPanel("Set up Hoska", text, createBox("setup-choices", ...buttons));
  document.body.replaceChildren(panel);
  if (link) openEnrollmentDialog(api, deviceApi, link);
  const timer = setInterval(checkDevice, POLL_INTERVAL_MS);
  document.body.addEventListener("close", checkDevice, { capture: true });
  await promise;
  clearInterval(timer);
  document.body.removeEventListener("close", checkDevice, { capture: true });
}

/**
 * Stages a device, and commits it once the user has its recovery key, if it has one.
 * @param {AppApi} api
 * @param {Parameters<AppApi["stageDevice"]>[0]} fields
 */
async function createDevice(api, fields) {
  const device_name = matchMedia("(pointer: coarse)").matches ? "Phone" : "Browser";
  const { device_id, recovery_key } = await api.stageDevice({ ...fields, device_name });
  const submit = () => api.commitDevice(device_id);
  if (recovery_key === null) return submit();
  const text =
    "Write it down and keep it secret. It is the only way back in if you lose all your devices. " +
    "It is not stored, and is shown only now.";
  const checkbox = createElement("input", { type: "checkbox", required: true });
  openFormDialog(
    { title: "Your recovery key", submitLabel: "Finish", submit },
    createElement("p", {}, text),
    createElement("code", { className: "recovery-key" }, recovery_key),
    createBox("actions is-leading", createCopyButton("Copy", recovery_key)),
    createCheckboxRow("I have written it down", "", checkbox),
  ).setAttribute("closedby", "none");
}

/**
 * @param {Api} deviceApi
 * @param {string} link
 */
function createLinkField(deviceApi, link) {
  const properties = { className: "code-input", required: true, placeholder: `${LINK_PREFIX}…` };
  const input = createElement("textarea", { ...properties, value: link });
  const scanButton = createScanButton(deviceApi, LINK_PREFIX, (text) => {
    input.value = text;
    dispatchInput(input);
  });
  const field = createField("Enrollment link, from your coordinator", input);
  return { input, elements: [field, createBox("actions is-leading", scanButton)] };
}

function createNameInput() {
  return createElement("input", { required: true, autocomplete: "name" });
}

/**
 * @param {AppApi} api
 * @param {Api} deviceApi
 * @param {string} link
 */
function openEnrollmentDialog(api, deviceApi, link) {
  const { input, elements } = createLinkField(deviceApi, link);
  const submit = async () =>
    confirmEnrollment(api, input.value, await api.previewLink(input.value));
  return openFormDialog(
    { title: "Join with a link", submitLabel: "Continue", submit },
    ...elements,
  );
}

/**
 * @param {AppApi} api
 * @param {string} link
 * @param {Awaited<ReturnType<AppApi["previewLink"]>>} preview
 */
function confirmEnrollment(api, link, { kind, label, issuer_name }) {
  const name = kind === "person" ? createNameInput() : null;
  const submit = () => createDevice(api, { mode: "enrollment", link, name: name?.value });
  const issuer = createText("", issuer_name);
  const text = name
    ? [issuer, " invites you to ", createText("", label), ", and will see your name."]
    : ["This browser becomes a device of ", issuer, ". Continue only if that is you."];
  openFormDialog(
    { title: name ? "Join" : "Add this device", submitLabel: "Ask to join", submit },
    createElement("p", {}, ...text),
    name && createField("Your name", name),
  );
}

/** @param {AppApi} api */
function openNewUserDialog(api) {
  const [network, name] = [createNetworkField(), createNameInput()];
  const submit = async () =>
    createDevice(api, { mode: "new_user", network: await network.readText(), name: name.value });
  return openFormDialog(
    { title: "New user", submitLabel: "Continue", submit },
    createField("Your name", name),
    network.element,
  );
}

/** @param {AppApi} api */
function openLinkDialog(api) {
  const network = createNetworkField();
  const submit = async () => createDevice(api, { mode: "link", network: await network.readText() });
  return openFormDialog(
    { title: "Link this device", submitLabel: "Continue", submit },
    createElement("p", {}, "The next screen has a code, which you scan with your other device."),
    network.element,
  );
}

/**
 * @param {AppApi} api
 * @param {Api} deviceApi
 * @param {string} link
 */
function openRecoveryDialog(api, deviceApi, link) {
  const [network, name, key] = [createNetworkField(), createNameInput(), createSecretInput(true)];
  const { input, elements } = createLinkField(deviceApi, link);
  input.required = network.input.required = false;
  const contact = createElement("textarea", { className: "code-input" });
  const submit = async () => {
    const source = network.input.files?.length
      ? { mode: "recovery", network: await network.readText() }
      : { mode: "recovery_with_link", link: input.value };
    const previous_contact = contact.value.trim() || undefined;
    await createDevice(api, {
      ...source,
      name: name.value,
      recovery_key: key.value,
      previous_contact,
    });
  };
  const text =
    "It needs an enrollment link or a network file. Afterwards, revoke the lost devices under Account.";
  return openFormDialog(
    { title: "Recover", submitLabel: "Recover", submit },
    createElement("p", {}, text),
    createField("Your name", name),
    createField("Recovery key", key),
    ...elements,
    network.element,
    createField("Your newest contact, if somebody has it (optional)", contact),
  );
}

/** @param {AppApi} api */
function openRestoreDialog(api) {
  const [file, secret] = [createFileField("Backup file"), createSecretInput(true)];
  const submit = () => api.restoreBackup(file.getFile(), secret.value);
  const text = "The backup becomes this device. Do not use the device that made it again.";
  return openFormDialog(
    { title: "Restore a backup", submitLabel: "Restore", submit },
    createElement("p", {}, text),
    file.element,
    createField("Its passphrase, or else your recovery key", secret),
  );
}
