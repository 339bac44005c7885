/** @file Writes and sends a message, with a parent, a file, a location or the urgent flag. */

import { openLocationDialog } from "../dialogs/location.js";
import { createBox, createElement, createText, setChildren } from "../dom.js";
import { chooseFiles, reducePhoto } from "../files.js";
import { formatError, formatPosition, formatSize, summarizeMessage } from "../format.js";
import { MAX_ATTACHMENT_SIZE } from "../model.js";
import { createIcon } from "./icons.js";
import { createButton, createIconButton, createLines } from "./widgets.js";

/** @import {Child} from "../dom.js" */
/** @import {Message, Position} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Thread} from "../state/thread.js" */
/** @import {IconName} from "./icons.js" */

/**
 * A message that has not been handed to the device.
 * @typedef {object} Draft
 * @property {string} text
 * @property {string} idempotencyKey Changes with the content, so that a retry cannot send twice.
 * @property {boolean} [isUrgent]
 * @property {Message} [parent]
 * @property {Position} [location]
 * @property {File} [file]
 * @property {File} [originalFile] Set while `file` is a reduced copy of a photo.
 */

/** On a touch screen, Enter is the only way to start a line, and focus opens the keyboard. */
const HAS_KEYBOARD = matchMedia("(pointer: fine)");

export class Composer {
  #store;
  #thread;
  #drafts;
  #draftKey;
  #onSend;
  #isSending = false;
  #input = createElement("textarea", { rows: 1, ariaLabel: "Message", dir: "auto" });
  #extras = createBox("composer-extras");
  #error = createElement("div", { className: "error", role: "alert" });
  #urgentButton = createIconButton("alert", "Urgent", () => {
    this.#edit({ isUrgent: !this.#draft.isUrgent });
    this.focus();
  });
  #sendButton = createIconButton("send", "Send", () => this.#send());

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {Map<string, Draft>} drafts Outlives this composer.
   * @param {() => void} onSend
   */
  constructor(store, thread, drafts, onSend) {
    this.#store = store;
    this.#thread = thread;
    this.#drafts = drafts;
    this.#draftKey = thread.conversation.peer?.user_id ?? thread.conversation.id;
    this.#onSend = onSend;

    this.#input.oninput = () => this.#edit({ text: this.#input.value });
    this.#input.onkeydown = (event) => this.#handleKey(event);
    this.#input.onpaste = (event) => this.attach(event.clipboardData?.files[0]);
    this.#sendButton.classList.add("send-button");
    // Moving the focus would close the on-screen keyboard after every message.
    this.#sendButton.onmousedown = (event) => event.preventDefault();
    const attachFile = async () => this.attach((await chooseFiles())[0]);
    const attachLocation = () =>
      openLocationDialog((location) => this.#edit({ location, file: undefined }));
    const controls = createBox(
      "composer-controls",
      createIconButton("attach", "Attach a photo or file", attachFile),
      createIconButton("pin", "Attach a location", attachLocation),
      createBox("composer-input", this.#input, this.#urgentButton),
      this.#sendButton,
    );
    this.element = createBox("composer", this.#error, this.#extras, controls);
    this.#edit({});
  }

  focus() {
    this.#fitInput();
    if (HAS_KEYBOARD.matches) this.#input.focus();
  }

  /** @param {Message} parent */
  startReply(parent) {
    this.#edit({ parent });
    this.#input.focus();
  }

  /** @param {File | undefined} original */
  async attach(original) {
    if (!original) return;
    const reduced = await reducePhoto(original);
    const file = reduced ?? original;
    if (file.size > MAX_ATTACHMENT_SIZE) {
      const limit = formatSize(MAX_ATTACHMENT_SIZE);
      this.#error.textContent = `The file has ${formatSize(file.size)}. The limit is ${limit}.`;
      return;
    }
    const canSendOriginal = reduced && original.size <= MAX_ATTACHMENT_SIZE;
    this.#edit({ file, originalFile: canSendOriginal ? original : undefined, location: undefined });
    this.focus();
  }

  /** @returns {Draft} */
  get #draft() {
    return this.#drafts.get(this.#draftKey) ?? { text: "", idempotencyKey: "" };
  }

  /** @param {Partial<Draft>} changes */
  #edit(changes) {
    const draft = { ...this.#draft, ...changes, idempotencyKey: crypto.randomUUID() };
    this.#drafts.set(this.#draftKey, draft);
    if (this.#input.value !== draft.text) this.#input.value = draft.text;
    this.#input.placeholder = draft.isUrgent ? "Urgent message" : "Message";
    this.#fitInput();
    this.#urgentButton.ariaPressed = String(!!draft.isUrgent);
    this.element.classList.toggle("is-urgent", !!draft.isUrgent);
    this.#sendButton.disabled = !draft.text.trim() && !draft.file && !draft.location;
    this.#error.textContent = "";
    this.#renderExtras(draft);
  }

  #fitInput() {
    this.#input.style.height = "auto";
    if (this.#input.value) this.#input.style.height = `${this.#input.scrollHeight}px`;
  }

  /** @param {Draft} draft */
  #renderExtras({ parent, file, originalFile, location }) {
    /** @type {(icon: IconName, title: string, detail: string, field: keyof Draft, action?: Child) => Node} */
    const createExtra = (icon, title, detail, field, action) =>
      createBox(
        "card",
        createIcon(icon),
        createLines(createText("", title), createText("", detail)),
        action,
        createIconButton("close", `Remove the ${field}`, () => this.#edit({ [field]: undefined })),
      );
    const originalButton =
      originalFile &&
      createButton(
        `Original (${formatSize(originalFile.size)})`,
        () => this.#edit({ file: originalFile, originalFile: undefined }),
        { className: "link-button" },
      );
    setChildren(
      this.#extras,
      parent &&
        createExtra("reply", `Reply to ${parent.author_name}`, summarizeMessage(parent), "parent"),
      file && createExtra("file", file.name, formatSize(file.size), "file", originalButton),
      location && createExtra("pin", "Location", formatPosition(location), "location"),
    );
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.isComposing) return;
    const hasModifier = event.ctrlKey || event.metaKey;
    if (event.key === "Enter" && !event.shiftKey && (HAS_KEYBOARD.matches || hasModifier)) {
      event.preventDefault();
      this.#send();
    } else if (event.key === "Escape") {
      this.#edit({ parent: undefined });
    }
  }

  /** The draft stays until the device has stored the message. */
  async #send() {
    if (this.#isSending || this.#sendButton.disabled) return;
    const { text, idempotencyKey, isUrgent, parent, location, file } = this.#draft;
    const groupId = parent?.group_id ?? this.#thread.conversation.id;
    const message = {
      text: text.trim(),
      idempotency_key: idempotencyKey,
      urgent: !!isUrgent,
      parent: parent?.event_id,
      location,
    };
    const { api } = this.#store;
    this.#isSending = true;
    try {
      await (file ? api.sendFile(groupId, message, file) : api.sendMessage(groupId, message));
    } catch (error) {
      this.#error.textContent = `Not sent. ${formatError(error)}`;
      return;
    } finally {
      this.#isSending = false;
    }
    // The user may have started the next message meanwhile.
    const typed = this.#draft.text;
    this.#drafts.delete(this.#draftKey);
    this.#edit({ text: typed.startsWith(text) ? typed.slice(text.length) : typed });
    this.#onSend();
    await this.#store.reload();
  }
}
