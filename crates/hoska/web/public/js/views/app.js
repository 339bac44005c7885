/** @file Chooses the screen, and opens the conversation that the URL fragment names. */

import { openNewConversationDialog } from "../dialogs/new-conversation.js";
import { openOwnContactDialog } from "../dialogs/account.js";
import { createBox, createElement } from "../dom.js";
import { ConversationView } from "./conversation.js";
import { createQrCard } from "./qr-code.js";
import { Sidebar } from "./sidebar.js";
import { createButton } from "./widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Draft} from "./composer.js" */

export class App {
  #store;
  #root;
  #sidebar;
  #main = createElement("main");
  #welcome;
  #screenName = "";
  /** @type {ConversationView | null} */
  #view = null;
  /**
   * What the user has typed and not sent, by conversation.
   * @type {Map<string, Draft>}
   */
  #drafts = new Map();

  /**
   * @param {Store} store
   * @param {HTMLElement} root
   */
  constructor(store, root) {
    this.#store = store;
    this.#root = root;
    this.#sidebar = new Sidebar(store);
    this.#welcome = createWelcome(store);
    this.#main.append(this.#welcome);
    store.changeListeners.add(() => this.#update());
    addEventListener("hashchange", () => this.#update());
  }

  #update() {
    const { api, failure, identity } = this.#store;
    if (failure?.code === "unauthorized") {
      const command = createElement("code", {}, "hoska web --data-dir DIRECTORY");
      const text = "Every start of the device has a new link. This command prints it:";
      this.#showScreen("expired", () => [createPanel("Open the current link", text, command)]);
    } else if (!identity) {
      const text = failure?.message ?? "";
      if (failure) this.#showScreen("failed", () => [createPanel("Hoska cannot start", text)]);
    } else if (identity.link_request) {
      const request = identity.link_request;
      const text = "On a device that you already use, open your account and choose Link a device.";
      this.#showScreen("link", () => [
        createPanel("Link this device", text, createQrCard(api, request, "link request")),
      ]);
    } else {
      this.#showScreen("conversations", () => [this.#sidebar.element, this.#main]);
      this.#updateConversations();
    }
  }

  /**
   * @param {string} name
   * @param {() => Node[]} createChildren
   */
  #showScreen(name, createChildren) {
    if (name !== this.#screenName) this.#root.replaceChildren(...createChildren());
    this.#screenName = name;
  }

  #updateConversations() {
    const { conversations, readTracker } = this.#store;
    const conversation = this.#store.findConversation(location.hash.slice(1));
    // The ID of a direct conversation changes when another group of the pair arrives.
    const isOpen = conversation?.groups.some((group) => group.group_id === this.#view?.groupId);
    if (!isOpen && (conversation || this.#view)) {
      this.#view?.close();
      this.#view = conversation
        ? new ConversationView(this.#store, conversation, this.#drafts)
        : null;
      this.#main.replaceChildren(this.#view?.element ?? this.#welcome);
      this.#root.classList.toggle("has-conversation", !!conversation);
      this.#view?.focus();
    }
    this.#sidebar.update(conversation?.id);
    const unseenCount = readTracker.countUnseen(conversations.flatMap(({ groups }) => groups));
    document.title = unseenCount > 0 ? `(${unseenCount}) Hoska` : "Hoska";
  }
}

/**
 * @param {string} title
 * @param {string} text
 * @param {Child[]} children
 */
function createPanel(title, text, ...children) {
  return createBox(
    "panel",
    createElement("img", { src: "icon.svg", alt: "", width: 56, height: 56 }),
    createElement("h2", {}, title),
    createElement("p", {}, text),
    ...children,
  );
}

/** @param {Store} store */
function createWelcome(store) {
  const text = "Messages are encrypted end to end, and wait on this device while it is offline.";
  const actions = createBox(
    "actions",
    createButton("Show my contact", () => openOwnContactDialog(store), { icon: "qr" }),
    createButton("Start a conversation", () => openNewConversationDialog(store), {
      icon: "plus",
      className: "button is-primary",
    }),
  );
  return createPanel("Choose a conversation", text, actions);
}
