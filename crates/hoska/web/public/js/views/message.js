/** @file Renders the rows of a timeline. */

import { createBox, createElement, createParagraph, createText } from "../dom.js";
import {
  formatAccuracy,
  formatCount,
  formatError,
  formatPosition,
  formatTime,
  formatTimeOrDay,
  roundPosition,
} from "../format.js";
import { renderAttachment, renderUnsentFile } from "./attachment.js";
import { createIcon } from "./icons.js";
import {
  createAvatar,
  createButton,
  createCopyButton,
  createIconButton,
  createLines,
  getColorClass,
} from "./widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {Message, Operation, Position} from "../model.js" */
/** @import {IconName} from "./icons.js" */
/** @import {ChangeRow, CollapsedRow, DraftRow, MessageRow, Quotation, Row} from "./rows.js" */

/**
 * @typedef {object} RowActions
 * @property {(message: Message) => void} reply
 * @property {(message: Message) => void} showActions
 * @property {(message: Message) => void} showReceipts
 * @property {(message: Message) => void} download
 * @property {(message: Message) => void} deleteDownload
 * @property {(message: Message) => unknown} dismissUrgentMark
 * @property {(operation: Operation) => unknown} discard
 * @property {(operation: Operation) => unknown} edit
 * @property {(operation: Operation) => unknown} saveFile
 * @property {(eventId: string) => void} reveal
 * @property {(messages: Message[]) => void} expand
 */

const MISSING_CONTENT_TEXT =
  "This message was erased for a retraction that no longer counts. " +
  "It returns when this device has fetched it again.";
const UNKNOWN_CONTENT_TEXT = "This message needs a newer version of Hoska.";

/** @type {Record<Operation["state"] | "delivered", [IconName, string, string]>} */
const STATE_LABELS = {
  queued: ["clock", "Queued", "On this device until a relay is in reach"],
  sealed: ["clock", "Sending", "Encrypted, and not yet on two relays"],
  saved: ["check", "Saved", "Stored on two relays"],
  delivered: ["checks", "Delivered", "On a device of the recipient"],
  failed: ["alert", "Failed", "Cannot be sent"],
};

/** @type {Record<ChangeRow["change"]["action"], string>} */
const CHANGE_VERBS = {
  create: "created the group",
  add: "added",
  promote: "gave the admin role to",
  demote: "took the admin role from",
  remove: "removed",
  leave: "left",
  rename: "renamed the group to",
  close: "closed the group",
};
/** The log of the conversation has all of them. */
const MAX_NAME_COUNT = 12;

const PROVISIONAL_TEXT = ". This can change when an admin connects.";
const UNSYNCED_TEXT =
  "Relays had not confirmed the members, so someone whose removal had not arrived can read it.";

/**
 * @param {Row} row
 * @param {RowActions} actions
 */
export function renderRow(row, actions) {
  if (row.kind === "change") return renderChange(row);
  if (row.kind === "collapsed") return renderCollapsed(row, actions);
  return row.kind === "draft" ? renderDraft(row, actions) : renderMessage(row, actions);
}

/** @param {Child[]} children */
function createRow(...children) {
  return createElement("li", { className: "row", tabIndex: -1 }, ...children);
}

/**
 * @param {MessageRow} row
 * @param {RowActions} actions
 */
function renderMessage(row, actions) {
  const { message, author, isContinuation, progress } = row;
  const { author_user_id, text, location, attachment, after_removal, retraction } = message;
  const urgent = message.urgent && !retraction;
  const bubble = createBox(
    "bubble",
    author !== null &&
      !isContinuation &&
      createText(`author ${getColorClass(author_user_id)}`, author),
    urgent && createUrgentTag(),
    after_removal &&
      createBox(
        "hint",
        "May have been sent after the author's removal",
        row.isProvisional && PROVISIONAL_TEXT,
      ),
    renderQuotation(row.quotation, message.parent, actions),
    attachment &&
      renderAttachment(attachment, row.download, {
        start: () => actions.download(message),
        remove: () => actions.deleteDownload(message),
      }),
    location && renderLocation(location),
    retraction &&
      createBox("hint retraction", "Retracted by ", createText("", row.retractor ?? "")),
    text === null && !retraction
      ? createBox("hint", message.is_content_missing ? MISSING_CONTENT_TEXT : UNKNOWN_CONTENT_TEXT)
      : text && createParagraph(text),
    progress?.error &&
      progress.state === "sealed" &&
      createBox("hint", `Retrying. ${formatError(progress.error)}`),
    message.sealed_unsynced &&
      createElement(
        "div",
        { className: "hint", title: UNSYNCED_TEXT },
        "Sent without a check for removals",
      ),
    renderFooter(row, actions),
    message.has_urgent_mark &&
      createBox(
        "actions",
        createButton("Dismiss", () => actions.dismissUrgentMark(message), {
          className: "button is-destructive",
        }),
      ),
  );
  const line = createBox(
    "message",
    author !== null &&
      (isContinuation ? createBox("avatar") : createAvatar(author_user_id, message.author_name)),
    bubble,
    createBox(
      "message-actions",
      row.canReply && createIconButton("reply", "Reply", () => actions.reply(message)),
      !retraction && createIconButton("more", "More", () => actions.showActions(message)),
    ),
  );
  line.classList.toggle("is-own", row.isOwn);
  line.classList.toggle("is-continuation", isContinuation);
  line.classList.toggle("is-urgent", urgent && !after_removal);
  const gapText = [
    "An earlier message from ",
    createText("", message.author_name),
    " has not arrived yet",
  ];
  return createRow(
    row.hasDivider
      ? createBox("separator is-unread", row.day ? `Unread · ${row.day}` : "Unread")
      : row.day && createBox("separator", row.day),
    message.follows_gap &&
      createBox("remark", createIcon("clock"), createElement("span", {}, ...gapText)),
    line,
  );
}

function createUrgentTag() {
  return createBox("tag", createIcon("alert"), "Urgent");
}

/**
 * @param {Quotation} quotation
 * @param {string | null} parentId
 * @param {RowActions} actions
 */
function renderQuotation(quotation, parentId, actions) {
  if (quotation === "unreadable") {
    return createBox("quotation hint", "Reply to a message from before you joined");
  }
  if (!quotation) return null;
  const button = createButton("", () => actions.reveal(parentId ?? ""), {
    className: "quotation",
  });
  button.append(createLines(createText("", quotation.author), createText("", quotation.summary)));
  return button;
}

/** @param {Position} position */
function renderLocation(position) {
  // A `geo:` link opens the user's own map application, and makes no request from this page.
  const href = `geo:${roundPosition(position).join()}`;
  const text = formatPosition(position);
  const copyButton = createCopyButton("", text);
  Object.assign(copyButton, { className: "icon-button", ariaLabel: "Copy the coordinates" });
  const lines = createLines(text, formatAccuracy(position));
  lines.append(createElement("a", { className: "map-link", href }, "Open in a map"));
  return createBox("card", createBox("card-icon", createIcon("pin")), lines, copyButton);
}

/**
 * @param {MessageRow} row
 * @param {RowActions} actions
 */
function renderFooter({ message, progress, receipts }, actions) {
  const isDelivered = !receipts && !!progress && message.acknowledged_by.length > 0;
  return createBox(
    "footer",
    receipts &&
      createButton(
        `Delivered to ${receipts.count} of ${receipts.total}`,
        () => actions.showReceipts(message),
        { icon: "checks", className: "link-button" },
      ),
    message.edit &&
      createElement("span", {}, `Edited ${formatTimeOrDay(message.edit.sent_at_ms)} ·`),
    createElement("time", {}, formatTime(message.sent_at_ms)),
    isDelivered && renderState("delivered"),
    // A LAN or a file delivers a message that no relay has.
    progress && !(isDelivered && progress.state === "saved") && renderState(progress.state),
  );
}

/** @param {keyof typeof STATE_LABELS} state */
function renderState(state) {
  const [icon, label, title] = STATE_LABELS[state];
  return createElement("span", { className: `state is-${state}`, title }, createIcon(icon), label);
}

/**
 * @param {DraftRow} row
 * @param {RowActions} actions
 */
function renderDraft({ operation, quotation, canEdit, isWithdrawing }, actions) {
  const { state, text, error, parent, urgent, location, attachment, correction } = operation;
  const isFailed = state === "failed";
  const bubble = createBox(
    "bubble",
    urgent && createUrgentTag(),
    correction && createBox("tag is-pending", correction.is_retraction ? "Retraction" : "Edit"),
    renderQuotation(quotation, correction?.target_event_id ?? parent, actions),
    attachment && renderUnsentFile(attachment, () => actions.saveFile(operation)),
    location && renderLocation(location),
    text && createParagraph(text),
    isFailed && createBox("error", formatError(error ?? "cannot be sent")),
    !isFailed && error && createBox("error", `Not going out. ${formatError(error)}`),
    !isFailed &&
      isWithdrawing &&
      createBox("error", "The device has not answered. It can still go out."),
    createBox("footer", renderState(state)),
    createBox(
      "actions",
      isFailed &&
        text &&
        Object.assign(createCopyButton("Copy", text), { className: "link-button" }),
      canEdit && createButton("Edit", () => actions.edit(operation), { className: "link-button" }),
      createButton(isFailed ? "Discard" : "Cancel", () => actions.discard(operation), {
        className: "link-button is-destructive",
      }),
    ),
  );
  return createRow(createBox(`message is-own is-${state}`, bubble));
}

/**
 * @param {CollapsedRow} row
 * @param {RowActions} actions
 */
function renderCollapsed({ messages, isProvisional }, actions) {
  const names = [...new Set(messages.map(({ author_name }) => author_name))].join(", ");
  const urgentCount = messages.filter(({ urgent }) => urgent).length;
  const text = createElement(
    "span",
    {},
    `${formatCount(messages.length, "message")} from `,
    createText("", names),
    " may have been sent after removal",
    urgentCount > 0 && ` (${urgentCount.toLocaleString()} urgent)`,
    isProvisional && PROVISIONAL_TEXT,
  );
  const button = createButton("Show", () => actions.expand(messages), { className: "link-button" });
  return createRow(createBox("remark", createIcon("lock"), text, button));
}

/** @param {ChangeRow} row */
function renderChange({ change, actor, names }) {
  const listed = change.name === null ? names.slice(0, MAX_NAME_COUNT) : [change.name];
  const otherCount = names.length - listed.length;
  return createRow(
    createBox(
      "change",
      createText("", actor),
      ` ${CHANGE_VERBS[change.action]}`,
      ...listed.flatMap((name, index) => [index > 0 ? ", " : " ", createText("", name)]),
      otherCount > 0 && ` and ${formatCount(otherCount, "other")}`,
      change.is_void && " (without effect, because of a concurrent removal or demotion)",
    ),
  );
}
