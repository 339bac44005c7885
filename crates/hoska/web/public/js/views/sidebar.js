/** @file The list of conversations, with the state of the device below it. */

import { openAccountDialog, openOwnContactDialog } from "../dialogs/account.js";
import { openNetworkDialog } from "../dialogs/network.js";
import { openNewConversationDialog } from "../dialogs/new-conversation.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatTimeOrDay, summarizeMessage } from "../format.js";
import { describeConnection, describeExpired, describeHeld } from "../state/notices.js";
import { createIcon } from "./icons.js";
import { createAvatar, createButton, createIconButton, createNotice } from "./widgets.js";

/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */

/**
 * @typedef {object} Entry
 * @property {string} key The conversation's ID.
 * @property {string} avatarId
 * @property {string} title
 * @property {boolean} isDirect
 * @property {string} time
 * @property {string} preview
 * @property {boolean} isUrgent
 * @property {number} unseenCount
 * @property {boolean} isOpen
 */

export class Sidebar {
  #store;
  /** @type {string | undefined} */
  #openId;
  #search = createElement("input", { type: "search", placeholder: "Search", ariaLabel: "Search" });
  #list = createElement("ul", { className: "conversations" });
  #entries = new KeyedList(this.#list, renderEntry);
  #emptyState;
  #account;
  #notices;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.#search.oninput = () => this.update(this.#openId);
    this.#list.onkeydown = moveFocus;
    this.#emptyState = createBox(
      "empty-state",
      createElement("p", {}, "No conversations yet. To be invited, give your contact to an admin."),
      createButton("Show my contact", () => openOwnContactDialog(store), { icon: "qr" }),
    );

    const account = createButton("", () => openAccountDialog(store), { className: "icon-button" });
    account.title = account.ariaLabel = "Account and devices";
    this.#account = new KeyedList(account, (/** @type {{key: string, name: string}} */ user) =>
      createAvatar(user.key, user.name),
    );
    const status = createButton("", () => openNetworkDialog(store), { className: "device-status" });
    this.#notices = new KeyedList(status, createNotice);

    const header = createElement(
      "header",
      { className: "bar" },
      createElement("img", { src: "icon.svg", alt: "", width: 28, height: 28 }),
      createElement("h1", {}, "Hoska"),
      createIconButton("plus", "New conversation", () => openNewConversationDialog(store)),
      account,
    );
    this.element = createElement(
      "nav",
      { className: "sidebar", ariaLabel: "Conversations" },
      header,
      createBox("search", this.#search),
      createBox("sidebar-list", this.#list, this.#emptyState),
      status,
    );
  }

  /** @param {string | undefined} openId */
  update(openId) {
    const { conversations, health, identity } = this.#store;
    this.#openId = openId;
    const query = this.#search.value.trim().toLowerCase();
    const matches = conversations.filter(({ title }) => title.toLowerCase().includes(query));
    this.#entries.update(matches.map((conversation) => this.#buildEntry(conversation)));
    this.#emptyState.hidden = conversations.length > 0;
    this.#account.update([{ key: identity?.user_id ?? "", name: identity?.name ?? "" }]);
    this.#notices.update([
      ...describeExpired(health),
      ...describeHeld(health?.missing ?? []),
      describeConnection(this.#store),
    ]);
  }

  /**
   * @param {Conversation} conversation
   * @returns {Entry}
   */
  #buildEntry(conversation) {
    const { id, title, peer, isDirect, groups, lastMessage } = conversation;
    const { readTracker, ownUserId } = this.#store;
    // An urgent message stays in the list until it is seen, whatever follows it.
    const urgentMessage = groups.find(
      (it) => it.lastUrgentMessage && readTracker.isUnseen(it.lastUrgentMessage, it, ownUserId),
    )?.lastUrgentMessage;
    return {
      key: id,
      avatarId: peer?.user_id ?? id,
      title,
      isDirect,
      time: lastMessage ? formatTimeOrDay(lastMessage.sent_at_ms) : "",
      preview: this.#formatPreview({ ...conversation, lastMessage: urgentMessage ?? lastMessage }),
      isUrgent: !!urgentMessage,
      unseenCount: readTracker.countUnseen(groups),
      isOpen: id === this.#openId,
    };
  }

  /** @param {Conversation} conversation */
  #formatPreview({ isMember, isDirect, lastMessage }) {
    if (!isMember) return "You are no longer a member";
    if (!lastMessage) return "No messages yet";
    const summary = summarizeMessage(lastMessage);
    if (lastMessage.author_user_id === this.#store.ownUserId) return `You: ${summary}`;
    return isDirect ? summary : `${lastMessage.author_name.split(" ")[0]}: ${summary}`;
  }
}

/** @param {Entry} entry */
function renderEntry(entry) {
  const { key, title, unseenCount } = entry;
  const count = unseenCount.toLocaleString();
  const badge = createElement("span", { className: "badge", ariaLabel: `${count} unread` }, count);
  const link = createElement(
    "a",
    { href: `#${key}`, className: "conversation-link", ariaCurrent: entry.isOpen ? "page" : null },
    createAvatar(entry.avatarId, title, !entry.isDirect),
    createText("conversation-title", title),
    createElement("span", { className: "conversation-time" }, entry.time),
    createElement(
      "span",
      { className: "conversation-preview" },
      entry.isUrgent && createIcon("alert"),
      createText("", entry.preview),
    ),
    unseenCount > 0 && badge,
  );
  link.classList.toggle("is-unread", unseenCount > 0);
  link.classList.toggle("is-urgent", entry.isUrgent);
  return createElement("li", {}, link);
}

/** @param {KeyboardEvent} event */
function moveFocus(event) {
  if (event.key !== "ArrowUp" && event.key !== "ArrowDown") return;
  event.preventDefault();
  const item = document.activeElement?.closest("li");
  const next = event.key === "ArrowUp" ? item?.previousElementSibling : item?.nextElementSibling;
  next?.querySelector("a")?.focus();
}
