/** @file Chooses the screen, and opens the conversation that the URL fragment names. */

import { openNewConversationDialog } from "../dialogs/new-conversation.js";
import { openOwnContactDialog } from "../dialogs/account.js";
import { closeUnprotectedDialogs } from "../dialogs/dialog.js";
import { describeOwnRequest, openJoinDialog } from "../dialogs/join.js";
import { createUnlockForm } from "../dialogs/store-lock.js";
import { createBox, createElement, createParagraph, createText } from "../dom.js";
import { describeUnconfirmedInput } from "../state/notices.js";
import { ConversationView } from "./conversation.js";
import { suspendClicks } from "./double-clicks.js";
import { EnrollmentBar } from "./enrollment-bar.js";
import { MembershipBar } from "./membership-bar.js";
import { OffboardingBar } from "./offboarding-bar.js";
import { PendingExclusions } from "./pending-exclusions.js";
import { createQrCard } from "./qr-code.js";
import { readScrollPosition } from "./scroll-position.js";
import { Sidebar } from "./sidebar.js";
import { showToast } from "./toast.js";
import { UrgentBar } from "./urgent-bar.js";
import { createButton } from "./widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {MessageReference} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Destination} from "../state/thread.js" */

export class App {
  #store;
  #root;
  #sidebar;
  #urgentBar;
  #membershipBar;
  #pendingExclusions;
  #enrollmentBar;
  #offboardingBar;
  #main = createElement("main");
  #welcome;
  #screenName = "";
  /** @type {ConversationView | null} */
  #view = null;
  /**
   * Where the next conversation opens, if it has this message.
   * @type {Destination | null}
   */
  #destination = { message: readScrollPosition() };

  /**
   * @param {Store} store
   * @param {HTMLElement} root
   */
  constructor(store, root) {
    this.#store = store;
    this.#root = root;
    this.#sidebar = new Sidebar(store, (message) => this.#showMessage(message));
    this.#urgentBar = new UrgentBar(store, (message) => this.#showMessage(message));
    this.#membershipBar = new MembershipBar(store);
    this.#pendingExclusions = new PendingExclusions(store);
    this.#enrollmentBar = new EnrollmentBar(store);
    this.#offboardingBar = new OffboardingBar(store);
    this.#welcome = createWelcome(store);
    this.#main.append(this.#welcome);
    store.changeListeners.add(() => this.#update());
    addEventListener("hashchange", () => {
      suspendClicks();
      this.#update();
    });
    addEventListener("dragover", (event) => hasFiles(event) && event.preventDefault());
    addEventListener("drop", (event) => this.#handleDrop(event));
  }

  /** @param {DragEvent} event */
  #handleDrop(event) {
    if (!hasFiles(event)) return;
    // The browser would replace the client with the file.
    event.preventDefault();
    if (this.#view && !document.querySelector("dialog")) {
      this.#view.attachFiles([...(event.dataTransfer?.files ?? [])]);
    } else {
      showToast("Drop files into an open conversation.");
    }
  }

  /** @param {MessageReference} message */
  #showMessage(message) {
    const previousView = this.#view;
    this.#destination = { message, isHighlighted: true };
    location.hash = message.group_id;
    this.#update();
    if (this.#view === previousView) this.#view?.showMessage(message);
  }

  #update() {
    const { api, conversations, enrollment, failure, identity } = this.#store;
    if (failure?.code === "unauthorized") {
      const command = createElement("code", {}, "hoska web --data-dir DIRECTORY");
      const text = "Every start of the device has a new link. This command prints it:";
      const { compositions } = this.#store;
      const { isTakenOver } = compositions.journal;
      const hint = isTakenOver
        ? "Another tab has taken over the text below. Check it there."
        : describeUnconfirmedInput(compositions);
      this.#showScreen(`expired ${hint}`, () => {
        const texts = compositions.listUnconfirmed().map((it) => createParagraph(it.fields.text));
        const className = isTakenOver ? "" : "error";
        const heading = texts.length > 0 && createElement("p", { className }, hint);
        return [createPanel("Open the current link", text, command, heading, ...texts)];
      });
    } else if (failure?.code === "locked") {
      const text = "It receives no messages until you enter its passphrase.";
      this.#showScreen("locked", () => [
        createPanel("Hoska is locked", text, createUnlockForm(this.#store)),
      ]);
    } else if (!identity) {
      const text = failure?.message ?? "";
      if (failure) this.#showScreen("failed", () => [createPanel("Hoska cannot start", text)]);
    } else if (
      enrollment?.own_request &&
      (identity.link_request || (enrollment.is_applicant && conversations.length === 0))
    ) {
      const request = enrollment.own_request;
      this.#showScreen(`request ${JSON.stringify(request)}`, () => [
        createRequestPanel(this.#store, request),
      ]);
    } else if (identity.link_request) {
      const request = identity.link_request;
      const text = "On a device that you already use, open your account and choose Link a device.";
      this.#showScreen("link", () => [
        createPanel("Link this device", text, createQrCard(api, request, "link request")),
      ]);
    } else {
      this.#showScreen("conversations", () => [
        this.#urgentBar.element,
        ...this.#store.extraBars,
        this.#membershipBar.element,
        this.#pendingExclusions.element,
        this.#offboardingBar.element,
        this.#enrollmentBar.element,
        createBox("panes", this.#sidebar.element, this.#main),
      ]);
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
    const { conversations, urgent, isRevoked } = this.#store;
    const conversation = this.#store.findConversation(location.hash.slice(1));
    // The ID of a direct conversation changes when another group of the pair arrives.
    const hasGroup = (/** @type {string | undefined} */ groupId) =>
      conversation?.groups.some((group) => group.group_id === groupId);
    const destination = hasGroup(this.#destination?.message?.group_id) ? this.#destination : null;
    this.#destination = null;
    if (!hasGroup(this.#view?.groupId) && (conversation || this.#view)) {
      // They belong to the conversation that is no longer shown, as after the browser's Back.
      if (this.#view) closeUnprotectedDialogs();
      this.#view?.close();
      this.#view = conversation
        ? new ConversationView(this.#store, conversation, destination)
        : null;
      this.#main.replaceChildren(this.#view?.element ?? this.#welcome);
      this.#root.classList.toggle("has-conversation", !!conversation);
      this.#view?.focus();
    }
    this.#sidebar.update(conversation?.id);
    this.#urgentBar.update();
    this.#membershipBar.update();
    this.#enrollmentBar.update();
    this.#offboardingBar.update();
    this.#pendingExclusions.update(() => true, 1);
    this.#welcome.querySelector(".actions")?.toggleAttribute("hidden", isRevoked);
    const unmuted = conversations.filter(({ isMuted }) => !isMuted);
    const unreadCount = unmuted.reduce((sum, { unreadCount }) => sum + unreadCount, 0);
    const prefixes = [urgent.count > 0 && "URGENT", unreadCount > 0 && `(${unreadCount})`];
    document.title = [...prefixes.filter(Boolean), "Hoska"].join(" ");
  }
}

/** @param {DragEvent} event */
function hasFiles({ dataTransfer }) {
  return !!dataTransfer?.types.includes("Files");
}

/**
 * @param {string} title
 * @param {string} text
 * @param {Child[]} children
 */
export function createPanel(title, text, ...children) {
  return createBox(
    "panel",
    createElement("img", { src: "icon.svg", alt: "", width: 56, height: 56 }),
    createElement("h2", {}, title),
    createElement("p", {}, text),
    ...children,
  );
}

/**
 * @param {Store} store
 * @param {import("../enrollment-api.js").OwnRequest} request
 */
function createRequestPanel(store, request) {
  const { title, text, isOpen } = describeOwnRequest(request);
  const issuer = createText("", request.link.issuer_name);
  const code = createElement("code", {}, request.verification_code);
  return createPanel(
    title,
    text,
    isOpen && createElement("p", {}, issuer, " sees your request with the code ", code),
    createButton("Use another link", () => openJoinDialog(store)),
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
