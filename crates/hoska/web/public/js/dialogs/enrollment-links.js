/** @file Creates enrollment links, shows them, and decides about their requests. */

import { KeyedList, createBox, createElement, createText, setChildren } from "../dom.js";
import { formatCount, formatDate, formatError } from "../format.js";
import { createQrCard } from "../views/qr-code.js";
import { createButton, createField, createLines } from "../views/widgets.js";
import { keepUpdated, openConfirmation, openDialog, openFormDialog, runLocked } from "./dialog.js";

/** @import {Child} from "../dom.js" */
/** @import {EnrollmentRequest, Link} from "../enrollment-api.js" */
/** @import {Store} from "../state/store.js" */

const SECONDS_PER_DAY = 24 * 60 * 60;
const STATE_LABELS = {
  expired: "Expired",
  used_up: "Used up",
  revoked: "Revoked",
  flooded: "Closed after too many requests",
};

/** @param {Store} store */
export function openLinksDialog(store) {
  const renderLink = (/** @type {Link & {key: string}} */ link) =>
    createElement(
      "li",
      { className: "list-row is-wrapping" },
      createLines(createText("", getTitle(link)), describeLink(link)),
      createButton(link.pending_count > 0 ? "Review" : "Show", () => openLinkDialog(store, link)),
    );
  const list = createElement("ul", { ariaLabel: "Links" });
  const rows = new KeyedList(list, renderLink);
  const newButton = createButton("New link", () => openNewLinkDialog(store), {
    icon: "plus",
    className: "button is-primary",
  });
  const text = "People ask to join with a link or its QR code. Only this device gets the requests.";
  const dialog = openDialog(
    "Invite people",
    createElement("p", {}, text),
    createBox("actions is-leading", store.enrollment?.is_coordinator && newButton),
    list,
  );
  keepUpdated(dialog, store, async () => {
    const links = await store.api.enrollment.listLinks();
    const listed = links.filter((link) => link.kind === "person" || link.pending_count > 0);
    rows.update(listed.map((link) => ({ ...link, key: link.link_id })));
  });
}

/** @param {Store} store */
export async function openPendingRequests(store) {
  const links = (await store.api.enrollment.listLinks()).filter((link) => link.pending_count > 0);
  if (links.length === 1) openLinkDialog(store, links[0]);
  else openLinksDialog(store);
}

/** @param {Store} store */
export async function openDeviceLinkDialog(store) {
  const { enrollment } = store.api;
  const links = await enrollment.listLinks();
  const link =
    links.find(({ kind, state }) => kind === "device" && state === "active") ??
    (await enrollment.createLink({ kind: "device", app_url: findAppUrl(links) }));
  openLinkDialog(store, link);
}

/**
 * Returns the address of this page if other devices can load it, or else that in the newest link.
 * @param {Link[]} links
 */
function findAppUrl(links) {
  if (location.protocol === "https:") return `${location.origin}${location.pathname}`;
  return links.find(({ link }) => link.includes("#"))?.link.split("#")[0];
}

/** @param {Link} link */
function getTitle({ kind, label }) {
  return kind === "device" ? "Add a device" : label || "Unnamed link";
}

/** @param {Link} link */
function describeLink({ state, expires_at_ms, approved_count, max_uses, pending_count }) {
  const expiry = `Until ${formatDate(expires_at_ms)}`;
  const details = [
    state === "active" ? expiry : STATE_LABELS[state],
    `${approved_count} of ${max_uses} used`,
    pending_count > 0 && `${pending_count} waiting`,
  ];
  return details.filter(Boolean).join(" · ");
}

/**
 * @param {Child} title
 * @param {Child} detail
 * @param {HTMLInputElement} checkbox
 */
function createChoice(title, detail, checkbox) {
  const properties = { className: "list-row is-wrapping" };
  return createElement("label", properties, createLines(title, detail), checkbox);
}

/** @param {Store} store */
async function openNewLinkDialog(store) {
  const isOwnAdmin = (/** @type {{user_id: string, role: string}} */ member) =>
    member.user_id === store.ownUserId && member.role === "admin";
  const choices = store.conversations
    .filter((it) => !it.isDirect && !it.groups[0].is_closed && it.members.some(isOwnAdmin))
    .toSorted((a, b) => a.title.localeCompare(b.title))
    .map(({ id, title }) => ({
      id,
      title,
      checkbox: createElement("input", { type: "checkbox" }),
    }));
  const createCountInput = (/** @type {string} */ value, /** @type {string} */ max) =>
    createElement("input", { type: "number", min: "1", max, value, required: true });
  const label = createElement("input", { required: true, autofocus: true });
  const [maxUses, days] = [createCountInput("100", "10000"), createCountInput("7", "90")];
  const automatic = createElement("input", { type: "checkbox" });
  const value = findAppUrl(await store.api.enrollment.listLinks()) ?? "";
  const appUrl = createElement("input", { type: "url", value, placeholder: "https://" });
  const submit = async () => {
    const link = await store.api.enrollment.createLink({
      kind: "person",
      label: label.value,
      group_ids: choices.filter(({ checkbox }) => checkbox.checked).map(({ id }) => id),
      max_uses: maxUses.valueAsNumber,
      lifetime_seconds: days.valueAsNumber * SECONDS_PER_DAY,
      approves_automatically: automatic.checked,
      app_url: appUrl.value.trim() || undefined,
    });
    openLinkDialog(store, link);
  };
  const warning = "Whoever gets the link, also by mistake, reads the groups' new messages.";
  openFormDialog(
    { title: "New link", submitLabel: "Create", submit },
    createField("Name of the team", label),
    createElement("h3", {}, "Groups to join"),
    createBox(
      "choices",
      ...choices.map((it) => createChoice(createText("", it.title), "", it.checkbox)),
    ),
    choices.length === 0 && createBox("hint", "You are no group's admin. The link adds to none."),
    createField("Most people", maxUses),
    createField("Days until it expires", days),
    createField("Address of the Hoska app, which a phone's camera then opens", appUrl),
    createChoice("Approve automatically", warning, automatic),
  );
}

/**
 * @param {Store} store
 * @param {Link} link
 */
function openLinkDialog(store, link) {
  const { enrollment } = store.api;
  const isForDevice = link.kind === "device";
  const renderRequest = (/** @type {EnrollmentRequest & {key: string}} */ request) => {
    const { device_id, name, verification_code, warning } = request;
    const checkbox = createElement("input", { type: "checkbox", value: device_id });
    const detail = `Code ${verification_code}${warning ? ` · Check this one: ${warning}` : ""}`;
    const row = createChoice(createText("", name || "Unnamed device"), detail, checkbox);
    row.classList.toggle("is-removed", !!warning);
    return row;
  };
  const list = createBox("choices");
  const rows = new KeyedList(list, renderRequest);
  const error = createElement("div", { className: "error", role: "alert" });
  /** @param {"approve" | "decline"} decision */
  const decide = async (decision) => {
    const ids = [...list.querySelectorAll("input")]
      .filter((it) => it.checked)
      .map((it) => it.value);
    setChildren(error, ids.length === 0 && "Tick at least one request.");
    if (ids.length === 0) return;
    await runLocked(dialog, () => enrollment.decideRequests(link.link_id, decision, ids)).catch(
      (cause) => setChildren(error, createText("", formatError(cause))),
    );
    await store.reload();
  };
  // A request that arrives afterwards stays unticked, so nobody is approved unseen.
  const selectAll = () => {
    const checkboxes = list.querySelectorAll("label:not(.is-removed) input");
    for (const checkbox of checkboxes) Object.assign(checkbox, { checked: true });
  };
  const advice = isForDevice
    ? "Approve only the device in your hands, which shows the same code. It reads all of your " +
      "conversations and writes as you."
    : "Anyone can choose any name. If you are unsure, ask for the code on that person's screen.";
  const heading = createElement("h3");
  const requestSection = createBox(
    "stack",
    heading,
    createBox("hint", advice),
    list,
    error,
    createBox(
      "actions",
      !isForDevice && createButton("Tick all", selectAll),
      createButton("Decline", () => decide("decline")),
      createButton("Approve", () => decide("approve"), { className: "button is-primary" }),
    ),
  );
  const instruction = isForDevice
    ? "Scan this with the new device, and then approve it here."
    : "Show the code, or send the link.";
  const shareSection = createBox(
    "stack",
    createElement("p", {}, instruction),
    createQrCard(store.api, link.link, "enrollment link"),
  );
  const status = createElement("p", { role: "status" });
  const failure = createBox("error");
  const revokeButton = createButton("Revoke the link", () => confirmRevocation(store, link), {
    className: "link-button is-destructive",
  });
  requestSection.hidden = true;
  const parts = [status, failure, requestSection, shareSection];
  const dialog = openDialog(
    getTitle(link),
    ...parts,
    createBox("actions is-leading", revokeButton),
  );
  keepUpdated(dialog, store, async () => {
    const current =
      (await enrollment.listLinks()).find((it) => it.link_id === link.link_id) ?? link;
    const requests = current.pending_count > 0 ? await enrollment.listRequests(link.link_id) : [];
    const pending = requests.filter(({ state }) => state === "pending");
    const isLinked = isForDevice && current.approved_count > 0;
    status.textContent = isLinked ? "The device is added." : describeLink(current);
    setChildren(
      failure,
      current.error && createText("", `Automatic approval has stopped: ${current.error}`),
    );
    heading.textContent = formatCount(pending.length, "request");
    rows.update(pending.map((request) => ({ ...request, key: request.device_id })));
    requestSection.hidden = pending.length === 0;
    shareSection.hidden = current.state !== "active";
    revokeButton.hidden = current.state === "revoked" || current.state === "used_up";
  });
}

/**
 * @param {Store} store
 * @param {Link} link
 */
function confirmRevocation(store, link) {
  openConfirmation({
    title: "Revoke the link?",
    text: "Nobody else can join with it, and waiting requests are refused. Those you approved stay.",
    submitLabel: "Revoke",
    submit: async () => {
      await store.api.enrollment.revokeLink(link.link_id);
      await store.reload();
    },
  });
}
