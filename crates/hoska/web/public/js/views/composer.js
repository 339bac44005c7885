/** @file Writes and sends a message, with a parent, files, a location or the urgent flag. */

import { openLocationDialog } from "../dialogs/location.js";
import { openOriginalPhotoDialog } from "../dialogs/original-photo.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { chooseFiles } from "../files.js";
import { formatAccuracy, formatPosition, formatSize, summarizeMessage } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createIconButton, createLines } from "./widgets.js";

/** @import {Message, Operation} from "../model.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Thread} from "../state/thread.js" */
/** @import {IconName} from "./icons.js" */

/**
 * A card above the text field.
 * @typedef {object} Extra
 * @property {string} key `parent`, `location`, `order`, a file ID or the key of an upload.
 * @property {IconName} icon
 * @property {string} noun What the card's button removes.
 * @property {string} title
 * @property {string} detail
 * @property {boolean} [isFailed]
 * @property {boolean} [isPending]
 */

/** On a touch screen, Enter is the only way to start a line, and focus opens the keyboard. */
const HAS_KEYBOARD = matchMedia("(pointer: fine)");

export class Composer {
  #store;
  #thread;
  #composition;
  #onSend;
  #input = createElement("textarea", { rows: 1, ariaLabel: "Message", dir: "auto" });
  #extraList = createBox("composer-extras");
  #extras = new KeyedList(this.#extraList, (/** @type {Extra} */ extra) =>
    this.#renderExtra(extra),
  );
  #pendingList = createBox("composer-pending");
  #pendingRows = new KeyedList(this.#pendingList, renderPendingSend);
  #error = createElement("div", { className: "error", role: "alert" });
  #urgentButton = createIconButton("alert", "Urgent", () => {
    this.#composition.edit({ urgent: !this.#composition.fields.urgent });
    this.focus();
  });
  #sendButton = createIconButton("send", "Send", () => this.#send());

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {() => void} onSend
   */
  constructor(store, thread, onSend) {
    this.#store = store;
    this.#thread = thread;
    this.#onSend = onSend;
    this.#composition = store.getComposition(thread.conversation);

    this.#input.oninput = () => this.#composition.edit({ text: this.#input.value });
    this.#input.onkeydown = (event) => this.#handleKey(event);
    this.#input.onpaste = ({ clipboardData }) => {
      // A spreadsheet or word processor adds a picture of the copied text.
      const isRichText = ["text/plain", "text/html"].every((it) =>
        clipboardData?.types.includes(it),
      );
      if (!isRichText) this.attachFiles([...(clipboardData?.files ?? [])]);
    };
    this.#sendButton.classList.add("send-button");
    // Moving the focus would close the on-screen keyboard after every message.
    this.#sendButton.onmousedown = (event) => event.preventDefault();
    const attachFiles = async () => this.attachFiles(await chooseFiles({ multiple: true }));
    const attachLocation = () =>
      openLocationDialog(
        store,
        thread.conversation.id,
        this.#composition.fields.location,
        (location) => this.#composition.edit({ location }),
      );
    const controls = createBox(
      "composer-controls",
      createIconButton("attach", "Attach photos or files", attachFiles),
      createIconButton("pin", "Attach a location", attachLocation),
      createBox("composer-input", this.#input, this.#urgentButton),
      this.#sendButton,
    );
    this.element = createBox("composer", this.#error, this.#pendingList, this.#extraList, controls);
    store.changeListeners.add(this.#handleStoreChange);
    this.#handleStoreChange();
  }

  /** A direct conversation has a composition in each of its groups, and shows the one in use. */
  #handleStoreChange = () => {
    const conversation = this.#store.findConversation(this.#thread.conversation.id);
    if (conversation && !this.#composition.isInUse) {
      this.#composition.onChange = () => {};
      this.#composition = this.#store.getComposition(conversation);
    }
    this.#composition.onChange = () => this.update();
    this.#composition.synchronize();
    this.update();
  };

  close() {
    this.#store.changeListeners.delete(this.#handleStoreChange);
    this.#composition.onChange = () => {};
  }

  focus() {
    this.#fitInput();
    if (HAS_KEYBOARD.matches) this.#input.focus();
  }

  /** @param {Message} parent */
  startReply(parent) {
    this.#composition.edit({ parent: parent.event_id });
    this.#input.focus();
  }

  /** @param {File[]} files */
  attachFiles(files) {
    if (files.length === 0) return;
    files.forEach((file) => this.#composition.attachFile(file));
    this.focus();
  }

  /** @param {Operation} operation */
  async restoreOperation({ operation_id }) {
    await this.#composition.restoreOperation(operation_id);
    this.focus();
  }

  update() {
    const { fields, isEmpty, isInUse, hasUnsavedInput, pendingSends } = this.#composition;
    const { failure } = this.#store;
    const error =
      this.#composition.error ||
      (failure && hasUnsavedInput ? `Only this tab has your text. ${failure.message}` : "");
    const { canSend } = this.#thread.conversation;
    // A former member can still copy its input, and must clear it to delete the conversation.
    this.element.hidden = !canSend && !isInUse;
    if (this.#input.value !== fields.text) this.#input.value = fields.text;
    this.#input.placeholder = fields.urgent ? "Urgent message" : "Message";
    this.#fitInput();
    this.#urgentButton.ariaPressed = String(fields.urgent);
    this.element.classList.toggle("is-urgent", fields.urgent);
    this.#sendButton.disabled = isEmpty || !canSend;
    if (this.#error.textContent !== error) this.#error.textContent = error;
    this.#extras.update(this.#listExtras());
    this.#pendingRows.update(
      pendingSends.flatMap(({ key, fields, isSlow }) => (isSlow ? { key, text: fields.text } : [])),
    );
  }

  /** The composer keeps its height meanwhile, because a change would scroll the timeline. */
  #fitInput() {
    const frame = /** @type {HTMLElement} */ (this.#input.parentElement);
    frame.style.minHeight = `${frame.offsetHeight}px`;
    this.#input.style.height = "auto";
    if (this.#input.value) this.#input.style.height = `${this.#input.scrollHeight}px`;
    frame.style.minHeight = "";
  }

  /** @returns {Extra[]} */
  #listExtras() {
    const { fields, files, uploads } = this.#composition;
    /** @type {Extra[]} */
    const extras = [];
    if (fields.parent) {
      const parent = this.#thread.getParent(fields.parent);
      const title = parent ? `Reply to ${parent.author_name}` : "Reply";
      const detail = parent ? summarizeMessage(parent) : "";
      extras.push({ key: "parent", icon: "reply", noun: "the reply", title, detail });
    }
    if (fields.location) {
      const [title, detail] = [formatPosition(fields.location), formatAccuracy(fields.location)];
      extras.push({ key: "location", icon: "pin", noun: "the location", title, detail });
    }
    if (fields.excluded_user_ids.length > 0) {
      const title = "Written before a change of the members";
      const detail = "Whoever you added after it cannot read it.";
      extras.push({ key: "order", icon: "lock", noun: "the restriction", title, detail });
    }
    for (const { file_id, name, size } of files) {
      extras.push({
        key: file_id,
        icon: "file",
        noun: name,
        title: name,
        detail: formatSize(size),
      });
    }
    for (const { key, file, error } of uploads) {
      const detail = error ? `Not attached. ${error}` : "Attaching…";
      const state = { isFailed: !!error, isPending: !error };
      extras.push({ key, icon: "file", noun: file.name, title: file.name, detail, ...state });
    }
    return extras;
  }

  /** @param {Extra} extra */
  #renderExtra({ key, icon, noun, title, detail, isFailed, isPending }) {
    const composition = this.#composition;
    const remove = () => {
      if (key === "order") return composition.edit({ excluded_user_ids: [] });
      return key === "parent" || key === "location"
        ? composition.edit({ [key]: null })
        : composition.removeFile(key);
    };
    const original = composition.findOriginalPhoto(key);
    const chooseOriginal = (/** @type {File} */ photo) =>
      openOriginalPhotoDialog(this.#store, this.#thread.conversation.id, photo, (keepsMetadata) =>
        composition.attachOriginal(key, photo, keepsMetadata),
      );
    return createBox(
      isFailed ? "card is-failed" : "card",
      createIcon(icon),
      createLines(createText("", title), detail && createText("", detail)),
      original &&
        !isPending &&
        createButton("Original", () => chooseOriginal(original), { className: "link-button" }),
      !isPending && createIconButton("close", `Remove ${noun}`, remove),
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
      this.#composition.edit({ parent: null });
    }
  }

  async #send() {
    if (this.#sendButton.disabled) return;
    const findDestination = async (/** @type {string | null} */ parent) =>
      (parent && (await this.#thread.findMessage(parent))?.group_id) ||
      this.#thread.conversation.id;
    if (!(await this.#composition.send(findDestination))) return;
    this.#onSend();
    await this.#store.reload();
  }
}

/** @param {{key: string, text: string}} send */
function renderPendingSend({ text }) {
  const lines = createLines("Waiting for the device", text && createText("", text));
  return createBox("card", createIcon("clock"), lines);
}
