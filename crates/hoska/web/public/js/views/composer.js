/** @file Writes and sends a message, with a parent, files, a location or the urgent flag. */

import { openLocationDialog } from "../dialogs/location.js";
import { openOriginalPhotoDialog } from "../dialogs/original-photo.js";
import { openVoiceNoteDialog } from "../dialogs/voice-note.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { chooseFiles } from "../files.js";
import { formatAccuracy, formatPosition, formatSize, summarizeMessage } from "../format.js";
import { coalesceRuns } from "../tasks.js";
import { createIcon } from "./icons.js";
import { OtherCompositions } from "./other-compositions.js";
import { createButton, createIconButton, createLines } from "./widgets.js";

/** @import {Message, Operation} from "../model.js" */
/** @import {Composition} from "../state/composition.js" */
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
  #compositions;
  #isClosed = false;
  #onSend;
  #input = createElement("textarea", { rows: 1, ariaLabel: "Message", dir: "auto" });
  #extraList = createBox("composer-extras");
  #extras = new KeyedList(this.#extraList, (/** @type {Extra} */ extra) =>
    this.#renderExtra(extra),
  );
  #others = new OtherCompositions((composition) => this.#open(composition));
  #error = createElement("div", { className: "error", role: "alert" });
  #urgentButton = createIconButton("alert", "Urgent", () => {
    this.#composition.edit({ urgent: !this.#composition.fields.urgent });
    this.focus();
  });
  #sendButton = createIconButton("send", "Send", () => this.#send());
  #refresh = coalesceRuns(() => this.#compositions.refresh(this.#conversation), 0);

  /**
   * @param {Store} store
   * @param {Thread} thread
   * @param {() => void} onSend
   */
  constructor(store, thread, onSend) {
    this.#store = store;
    this.#thread = thread;
    this.#onSend = onSend;
    this.#compositions = store.compositions;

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
    // A dialog can outlast the conversation, so it keeps the composition for which it was opened.
    const attachFiles = async () => {
      const composition = this.#composition;
      this.attachFiles(await chooseFiles({ multiple: true }), composition);
    };
    const attachLocation = () => {
      const composition = this.#composition;
      openLocationDialog(store, thread.conversation.id, composition.fields.location, (location) =>
        composition.edit({ location }),
      );
    };
    const recordVoiceNote = () => {
      const composition = this.#composition;
      return openVoiceNoteDialog(store, thread.conversation.id, (file) =>
        this.attachFiles([file], composition),
      );
    };
    const controls = createBox(
      "composer-controls",
      createIconButton("attach", "Attach photos or files", attachFiles),
      createIconButton("pin", "Attach a location", attachLocation),
      createIconButton("microphone", "Record a voice note", recordVoiceNote),
      createBox("composer-input", this.#input, this.#urgentButton),
      this.#sendButton,
    );
    const children = [this.#others.element, this.#error, this.#extraList, controls];
    this.element = createBox("composer", ...children);
    store.changeListeners.add(this.#handleStoreChange);
    this.#compositions.changeListeners.add(this.update);
    this.#openLatest();
    this.#refresh().then(() => this.#openLatest());
  }

  /** The thread's copy of it is older while the thread reads its messages. */
  get #conversation() {
    const { conversation } = this.#thread;
    return this.#store.findConversation(conversation.id) ?? conversation;
  }

  get #composition() {
    return this.#compositions.current ?? this.#compositions.open(this.#conversation);
  }

  /**
   * Only an opening conversation shows a stored composition unasked. Later, the user's next keys
   * could be meant for another message.
   */
  #openLatest() {
    if (this.#isClosed || this.#composition.isInUse) return;
    const compositions = this.#compositions.list(this.#conversation);
    const latest = compositions.findLast(({ pendingSend, refusal }) => !pendingSend && !refusal);
    if (latest) this.#compositions.open(this.#conversation, latest);
    this.update();
  }

  /** @param {Composition} composition */
  #open(composition) {
    if (this.#isClosed) return;
    this.#compositions.open(this.#conversation, composition);
    this.update();
    this.focus();
  }

  #handleStoreChange = () => {
    if (!this.#store.failure) this.#refresh();
    this.update();
  };

  close() {
    this.#isClosed = true;
    this.#compositions.current = null;
    this.#store.changeListeners.delete(this.#handleStoreChange);
    this.#compositions.changeListeners.delete(this.update);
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
  attachFiles(files, composition = this.#composition) {
    if (files.length === 0) return;
    files.forEach((file) => composition.attachFile(file));
    this.focus();
  }

  /** @param {Operation} operation */
  async restoreOperation({ operation_id }) {
    this.#open(await this.#compositions.restoreOperation(operation_id, this.#conversation));
  }

  update = () => {
    if (this.#isClosed) return;
    const composition = this.#composition;
    const { fields, hasContent, refusal } = composition;
    const all = this.#compositions.list(this.#conversation);
    const failure = composition.isUnconfirmed && this.#store.failure;
    const saveError = composition.saveError || (failure ? failure.message : "");
    const error = refusal
      ? `Not sent. ${refusal}`
      : saveError && `Only this tab has your text. ${saveError}`;
    const { canSend } = this.#thread.conversation;
    // A former member can still copy its input, and must clear it to delete the conversation.
    this.element.hidden = !canSend && all.length === 0;
    if (this.#input.value !== fields.text) this.#input.value = fields.text;
    this.#input.placeholder = fields.urgent ? "Urgent message" : "Message";
    this.#fitInput();
    this.#urgentButton.ariaPressed = String(fields.urgent);
    this.element.classList.toggle("is-urgent", fields.urgent);
    this.#sendButton.disabled = !hasContent || !canSend;
    if (this.#error.textContent !== error) this.#error.textContent = error;
    this.#extras.update(this.#listExtras());
    this.#others.update(all.filter((other) => other !== composition));
  };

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
    const remove = () => {
      // Equal cards of two compositions share their element.
      const current = this.#composition;
      if (key === "order") return current.edit({ excluded_user_ids: [] });
      return key === "parent" || key === "location"
        ? current.edit({ [key]: null })
        : current.removeFile(key);
    };
    const composition = this.#composition;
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
    if (!(await this.#compositions.send(this.#composition, this.#conversation))) return;
    this.#onSend();
    await this.#store.reload();
  }
}
