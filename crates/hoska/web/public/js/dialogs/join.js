/** @file Asks to join with an enrollment link, and describes that request. */

import { createBox, createElement } from "../dom.js";
import { LINK_PREFIX } from "../enrollment-api.js";
import { createField } from "../views/widgets.js";
import { dispatchInput, openFormDialog } from "./dialog.js";
import { createScanButton } from "./scanner.js";

/** @import {OwnRequest, RequestState} from "../enrollment-api.js" */
/** @import {Store} from "../state/store.js" */

/** @type {Record<RequestState, [title: string, text: string]>} */
const REQUEST_TEXTS = {
  sending: ["Sending your request", "It leaves as soon as this device has a connection."],
  pending: ["Waiting for approval", "Your conversations appear here once you are approved."],
  approved: ["Your request was approved", ""],
  declined: ["Your request was declined", "If that is a mistake, ask for another link."],
  link_revoked: ["The link was revoked", "Ask for a new one."],
  link_used_up: ["The link is used up", "Ask for a new one."],
  link_expired: ["The link has expired", "Ask for a new one."],
};

/** @param {OwnRequest} request */
export function describeOwnRequest({ state }) {
  const [title, text] = REQUEST_TEXTS[state];
  return { title, text, isOpen: state === "sending" || state === "pending" };
}

/**
 * @param {Store} store
 * @param {string} [link]
 */
export function openJoinDialog(store, link = "") {
  const properties = { className: "code-input", required: true, placeholder: `${LINK_PREFIX}…` };
  const input = createElement("textarea", { ...properties, value: link });
  const submit = async () => {
    await store.api.enrollment.sendRequest(input.value);
    await store.reload();
  };
  const scanButton = createScanButton(store.api, LINK_PREFIX, (text) => {
    input.value = text;
    dispatchInput(input);
  });
  const text = "Whoever made the link sees your name, and decides whether you join its groups.";
  openFormDialog(
    { title: "Join with a link", submitLabel: "Ask to join", submit },
    createElement("p", {}, text),
    createField("Paste the link", input),
    createBox("actions is-leading", scanButton),
  );
}
