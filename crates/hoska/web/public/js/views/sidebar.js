/** @file The list of conversations, with the state of the device below it. */

import { openAccountDialog, openOwnContactDialog } from "../dialogs/account.js";
import { openAnnouncementsDialog } from "../dialogs/announcements.js";
import { openNetworkDialog } from "../dialogs/network.js";
import { openNewConversationDialog } from "../dialogs/new-conversation.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { formatTimeOrDay, summarizeMessage } from "../format.js";
import {
  MEMBERSHIP_TEXTS,
  describeConnection,
  describeEmptyConversation,
  describeExpired,
  describeHeld,
  describeIdentity,
  describeImports,
  describeStorage,
  findSendRefusal,
} from "../state/notices.js";
import { createIcon } from "./icons.js";
import { NameFilter } from "./name-filter.js";
import { SearchResults } from "./search-results.js";
import { createAvatar, createButton, createIconButton, createNotice } from "./widgets.js";

/** @import {MessageReference} from "../model.js" */
/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */

/**
 * @typedef {object} Entry
 * @property {string} key The conversation's ID.
 * @property {string} avatarId
 * @property {string} title
 * @property {boolean} isDirect
 * @property {string} time
 * @property {{author?: string, text: string}} preview
 * @property {{label: string, count: number}[]} outbox The sends that are not saved, by state.
 * @property {number} urgentCount
 * @property {number} unreadCount
 * @property {boolean} isOpen
 * @property {boolean} isPinned
 * @property {boolean} isMuted
 */

export class Sidebar {
  #store;
  /** @type {string | undefined} */
  #openId;
  #filter;
  #results;
  #newButton;
  #announceButton;
  #showsOnlyUnread = false;
  #unreadButton = createButton("Unread", () => {
    this.#showsOnlyUnread = !this.#showsOnlyUnread;
    this.update(this.#openId);
  });
  #allReadNote = createBox("empty-state", "No conversation needs your attention.");
  #list = createElement("ul", { className: "conversations" });
  #entries = new KeyedList(this.#list, renderEntry);
  #emptyState;
  #account;
  #notices;

  /**
   * @param {Store} store
   * @param {(message: MessageReference) => void} showMessage
   */
  constructor(store, showMessage) {
    this.#store = store;
    this.#filter = new NameFilter(store.api, () => this.update(this.#openId));
    this.#filter.element.ariaLabel = "Search";
    this.#results = new SearchResults(store, showMessage);
    this.#filter.element.addEventListener("input", () =>
      this.#results.setText(this.#filter.element.value.trim()),
    );
    this.#newButton = createIconButton("plus", "New conversation", () =>
      openNewConversationDialog(store),
    );
    this.#announceButton = createIconButton("announce", "Announcements", () =>
      openAnnouncementsDialog(store),
    );
    this.#list.onkeydown = moveFocus;
    preserveClicks(this.#list);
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
      this.#announceButton,
      this.#newButton,
      account,
    );
    this.element = createElement(
      "nav",
      { className: "sidebar", ariaLabel: "Conversations" },
      header,
      createBox("search input-row", this.#filter.element, this.#unreadButton),
      createBox(
        "sidebar-list",
        this.#list,
        this.#emptyState,
        this.#allReadNote,
        this.#results.element,
      ),
      status,
    );
  }

  /** @param {string | undefined} openId */
  update(openId) {
    const { conversations, health, identity, isRevoked } = this.#store;
    this.#openId = openId;
    this.#filter.setNames(conversations.map(({ title }) => title));
    // The open conversation must not vanish while the user reads it.
    const listed = conversations.filter(
      (it) => !this.#showsOnlyUnread || needsAttention(it) || it.id === openId,
    );
    const matches = listed.filter(({ title }) => this.#filter.isMatch(title));
    this.#unreadButton.ariaPressed = String(this.#showsOnlyUnread);
    this.#allReadNote.hidden = listed.length > 0 || conversations.length === 0;
    this.#announceButton.hidden = conversations.length === 0;
    this.#entries.update(matches.map((conversation) => this.#buildEntry(conversation)));
    this.#results.update();
    this.#emptyState.hidden = conversations.length > 0 || isRevoked;
    this.#newButton.hidden = isRevoked;
    this.#account.update([{ key: identity?.user_id ?? "", name: identity?.name ?? "" }]);
    this.#notices.update([
      ...describeIdentity(identity),
      ...describeStorage(health),
      ...describeImports(health).filter(({ tone }) => tone !== "good"),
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
    const { id, title, peer, isDirect, lastMessage, urgentCount, unreadCount } = conversation;
    return {
      key: id,
      avatarId: peer?.user_id ?? id,
      title,
      isDirect,
      time: lastMessage ? formatTimeOrDay(lastMessage.sent_at_ms) : "",
      preview: this.#buildPreview(conversation),
      outbox: countUnsavedSends(conversation),
      urgentCount,
      unreadCount,
      isOpen: id === this.#openId,
      isPinned: conversation.isPinned,
      isMuted: conversation.isMuted,
    };
  }

  /** @param {Conversation} conversation */
  #buildPreview(conversation) {
    const { isDirect, lastMessage, groups, id } = conversation;
    const refusal = findSendRefusal(conversation);
    if (refusal) return { text: MEMBERSHIP_TEXTS[refusal][0] };
    const compositions = this.#store.compositions.list(conversation);
    const hasComposition =
      groups.some((group) => group.has_composition) || compositions.some((it) => it.isUnconfirmed);
    if (hasComposition && id !== this.#openId) return { text: "You have an unsent message" };
    if (!lastMessage) return { text: describeEmptyConversation(this.#store, conversation) };
    const text = summarizeMessage(lastMessage);
    if (lastMessage.author_user_id === this.#store.ownUserId) return { author: "You", text };
    return isDirect ? { text } : { author: lastMessage.author_name.split(" ")[0], text };
  }
}

/** @param {Conversation} conversation */
function needsAttention({ unreadCount, urgentCount, isMuted }) {
  return urgentCount > 0 || (unreadCount > 0 && !isMuted);
}

/**
 * @param {"pinned" | "muted"} icon
 * @param {string} label
 */
function createFlag(icon, label) {
  return createElement("span", { role: "img", ariaLabel: label, title: label }, createIcon(icon));
}

/** @param {Conversation} conversation */
function countUnsavedSends({ groups }) {
  /** @type {(name: "failed_count" | "queued_count" | "sealed_count") => number} */
  const sumCounts = (name) => groups.reduce((sum, group) => sum + group[name], 0);
  return [
    { label: "failed", count: sumCounts("failed_count") },
    { label: "queued", count: sumCounts("queued_count") },
    { label: "sending", count: sumCounts("sealed_count") },
  ].filter(({ count }) => count > 0);
}

/** @param {Entry} entry */
function renderEntry(entry) {
  const { key, title, unreadCount, urgentCount, preview } = entry;
  const count = unreadCount.toLocaleString();
  const badge = createElement("span", { className: "badge", ariaLabel: `${count} unread` }, count);
  const link = createElement(
    "a",
    { href: `#${key}`, className: "conversation-link", ariaCurrent: entry.isOpen ? "page" : null },
    createAvatar(entry.avatarId, title, !entry.isDirect),
    createText("conversation-title", title),
    createElement(
      "span",
      { className: "conversation-time" },
      entry.isMuted && createFlag("muted", "Muted"),
      entry.isPinned && createFlag("pinned", "Pinned"),
      entry.time,
    ),
    createElement(
      "span",
      { className: "conversation-preview" },
      urgentCount > 0 &&
        createBox("tag", createIcon("alert"), `${urgentCount.toLocaleString()} urgent`),
      ...entry.outbox.map(({ label, count }) =>
        createBox(
          label === "failed" ? "tag" : "tag is-pending",
          `${count.toLocaleString()} ${label}`,
        ),
      ),
      preview.author && createElement("span", {}, createText("", preview.author), ":"),
      createText("", preview.text),
    ),
    unreadCount > 0 && badge,
  );
  link.classList.toggle("is-unread", unreadCount > 0 && !entry.isMuted);
  link.classList.toggle("is-muted", entry.isMuted && urgentCount === 0);
  link.classList.toggle("is-urgent", urgentCount > 0);
  return createElement("li", {}, link);
}

/**
 * Browsers fire no click if an update replaces a link between the press and the release.
 * @param {HTMLElement} list
 */
function preserveClicks(list) {
  /** @type {HTMLAnchorElement | null} */
  let pressedLink = null;
  const findLink = (/** @type {PointerEvent} */ { target, button }) =>
    button === 0 && target instanceof Element ? target.closest("a") : null;
  list.addEventListener("pointerdown", (event) => (pressedLink = findLink(event)));
  list.addEventListener("pointerup", (event) => {
    const link = findLink(event);
    if (link && link !== pressedLink && link.href === pressedLink?.href) link.click();
    pressedLink = null;
  });
}

/** @param {KeyboardEvent} event */
function moveFocus(event) {
  if (event.key !== "ArrowUp" && event.key !== "ArrowDown") return;
  event.preventDefault();
  const item = document.activeElement?.closest("li");
  const next = event.key === "ArrowUp" ? item?.previousElementSibling : item?.nextElementSibling;
  next?.querySelector("a")?.focus();
}
