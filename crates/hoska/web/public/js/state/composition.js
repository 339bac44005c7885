/** @file The unsent input of one conversation, which the device stores. */

import { hasErrorCode, isOutcomeUnknown } from "../api.js";
import { reducePhoto } from "../files.js";
import { formatError, formatPosition, formatSize } from "../format.js";
import { MAX_ATTACHMENT_SIZE } from "../model.js";
import { TaskQueue, coalesceRuns, sleep } from "../tasks.js";

/** @import {Api} from "../api.js" */
/** @import {CompositionFields, StoredComposition, StoredFile} from "../model.js" */

/**
 * A file that the device does not have: it is being stored, or `error` says why it was refused.
 * `unconfirmedName` is the name under which the device may have stored it despite the error.
 * @typedef {{key: string, file: File, error?: string, unconfirmedName?: string}} Upload
 */

/**
 * Input that has left the text field, and that the device has not confirmed.
 * @typedef {object} PendingSend
 * @property {string} key Its idempotency key.
 * @property {CompositionFields} fields
 * @property {Set<string>} fileKeys The IDs of its files and the keys of its uploads.
 * @property {boolean} isSlow Whether it has lasted long enough to be shown.
 */

/** @type {CompositionFields} */
const EMPTY_FIELDS = {
  text: "",
  parent: null,
  urgent: false,
  location: null,
  excluded_user_ids: [],
};
/** A shorter send is not shown, because a card that flashes would move the timeline. */
const SLOW_SEND_MS = 300;
const RETRY_INTERVAL_MS = 1000;
const CONFLICT_TEXT = "Another window has changed or sent this input. Check it and the messages.";

export class Composition {
  /** What the user sees. */
  fields = EMPTY_FIELDS;
  /** @type {PendingSend[]} */
  pendingSends = [];
  /** @type {StoredFile[]} */
  #files = [];
  /** @type {Upload[]} */
  #uploads = [];
  /**
   * The files that the user chose in this tab, by file ID. The stored copy of a photo differs.
   * @type {Map<string, File>}
   */
  #originals = new Map();
  /** Why the latest send or save failed. */
  error = "";
  onChange = () => {};

  #api;
  #groupId;
  /** What the device has, as far as this tab knows. */
  #storedFields = EMPTY_FIELDS;
  #storedVersion = "";
  /**
   * A save whose response was lost. It is repeated, so that it is not taken for another window's.
   * @type {CompositionFields | null}
   */
  #unconfirmedFields = null;
  #saveError = "";
  #pendingRestoreCount = 0;
  /**
   * The files and uploads whose removal is in progress.
   * @type {Set<string>}
   */
  #removedKeys = new Set();
  /** A send waits for the files that were attached before it, and leaves the later ones. */
  #queue = new TaskQueue();

  /** Stores the user's edits, or else reads those of other clients. */
  synchronize = coalesceRuns(() => this.#queue.run(() => this.#synchronize()), 0);

  /**
   * @param {Api} api
   * @param {string} groupId
   */
  constructor(api, groupId) {
    this.#api = api;
    this.#groupId = groupId;
  }

  get files() {
    return this.#files.filter(({ file_id }) => !this.#isLeaving(file_id));
  }

  get uploads() {
    return this.#uploads.filter(({ key }) => !this.#isLeaving(key));
  }

  get isEmpty() {
    return !hasContent(this.fields) && this.files.length + this.uploads.length === 0;
  }

  get hasUnsavedInput() {
    return (
      !isEqual(this.fields, this.#storedFields) ||
      this.#unconfirmedFields !== null ||
      this.#uploads.length + this.pendingSends.length > 0
    );
  }

  /** Whether the user has entered anything, if only a parent or the urgency. */
  get isInUse() {
    return this.hasUnsavedInput || !this.isEmpty || !isEqual(this.fields, EMPTY_FIELDS);
  }

  /** Lists the texts that this tab may have the only copy of. */
  listUnsavedTexts() {
    const all = [...this.pendingSends.map(({ fields }) => fields), this.fields];
    return this.hasUnsavedInput ? all.map(({ text }) => text).filter(Boolean) : [];
  }

  /** @param {Partial<CompositionFields>} changes */
  edit(changes) {
    this.fields = { ...this.fields, ...changes };
    if (this.error !== this.#saveError) this.error = "";
    this.onChange();
    this.synchronize();
  }

  /** @param {File} file */
  attachFile(file) {
    /** @type {Upload} */
    const upload = { key: crypto.randomUUID(), file };
    this.#uploads.push(upload);
    this.onChange();
    return this.#queue.run(async () => {
      let sentFile = file;
      try {
        sentFile = (await reducePhoto(file)) ?? file;
        const fileId = await this.#storeFile(sentFile, file, false);
        this.pendingSends.find(({ fileKeys }) => fileKeys.has(upload.key))?.fileKeys.add(fileId);
        this.#uploads = this.#uploads.filter((other) => other !== upload);
      } catch (error) {
        upload.error = formatError(error);
        if (isOutcomeUnknown(error)) upload.unconfirmedName = sentFile.name;
      }
      this.onChange();
    });
  }

  /**
   * Returns what the user chose, if it is a photo or a video that can be sent as it is.
   * @param {string} key A file ID or the key of an upload.
   */
  findOriginalPhoto(key) {
    const upload = this.uploads.find((item) => item.key === key);
    const file = this.#originals.get(key) ?? upload?.file;
    // The browser knows no media type for some formats that the device refuses, such as raw photos.
    const isOffered = upload?.error || /^(image|video)\//.test(file?.type ?? "");
    return file && isOffered && file.size <= MAX_ATTACHMENT_SIZE ? file : null;
  }

  /**
   * Replaces the reduced copy of a photo, or one that the device refused, with the original.
   * @param {string} key A file ID or the key of an upload.
   * @param {File} original
   * @param {boolean} keepsMetadata
   */
  attachOriginal(key, original, keepsMetadata) {
    return this.#queue.run(async () => {
      await this.#storeFile(original, original, keepsMetadata);
      // The first file has the caption, so the original takes the position of its copy.
      const index = this.#files.findIndex(({ file_id }) => file_id === key);
      if (index >= 0) this.#files.splice(index, 0, ...this.#files.splice(-1));
      await this.#deleteFile(key);
    });
  }

  /** @param {string} key A file ID or the key of an upload. */
  async removeFile(key) {
    // A send that follows at once must not take the file.
    this.#removedKeys.add(key);
    this.onChange();
    try {
      await this.#queue.run(() => this.#deleteFile(key));
    } finally {
      this.#removedKeys.delete(key);
      this.onChange();
    }
  }

  /**
   * Takes a queued or failed send back, with its file, location, parent and urgency.
   * @param {string} operationId
   */
  async restoreOperation(operationId) {
    this.#pendingRestoreCount += 1;
    try {
      await this.#queue.run(async () => {
        await this.#saveFields();
        this.#adopt(await this.#api.editOperation(operationId, this.#groupId));
      });
    } finally {
      this.#pendingRestoreCount -= 1;
    }
  }

  /**
   * Sends the current input, and returns whether the device has stored it. The input leaves the
   * composer at once, so later keystrokes start a new message. It returns if the device refuses it.
   * @param {(parent: string | null) => Promise<string>} findDestination Returns the group's ID.
   */
  async send(findDestination) {
    // The device is about to append a draft to the input.
    if (this.isEmpty || this.#pendingRestoreCount > 0) return false;
    const keys = [...this.files.map(({ file_id }) => file_id), ...this.uploads.map((it) => it.key)];
    /** @type {PendingSend} */
    const pending = {
      key: crypto.randomUUID(),
      fields: this.fields,
      fileKeys: new Set(keys),
      isSlow: false,
    };
    this.pendingSends.push(pending);
    this.fields = EMPTY_FIELDS;
    this.error = "";
    this.onChange();
    const timer = setTimeout(() => {
      pending.isSlow = true;
      this.onChange();
    }, SLOW_SEND_MS);
    try {
      return await this.#queue.run(() => this.#runSend(pending, findDestination));
    } finally {
      clearTimeout(timer);
      this.onChange();
      this.synchronize();
    }
  }

  /** @param {string} key A file ID or the key of an upload. */
  #isLeaving(key) {
    return (
      this.#removedKeys.has(key) || this.pendingSends.some(({ fileKeys }) => fileKeys.has(key))
    );
  }

  /**
   * @param {PendingSend} pending
   * @param {(parent: string | null) => Promise<string>} findDestination
   */
  async #runSend(pending, findDestination) {
    // The refusal of an earlier send has returned this one to the composer.
    if (!this.pendingSends.includes(pending)) return false;
    const { key, fields, fileKeys } = pending;
    try {
      if (this.#uploads.some((upload) => fileKeys.has(upload.key))) {
        throw new Error("Remove the file that could not be attached");
      }
      await this.#repeatUntilSaved();
      await this.#repeatUntilAnswered({
        ...fields,
        text: fields.text.trim() ? fields.text : "",
        file_ids: this.#files.map(({ file_id }) => file_id).filter((id) => fileKeys.has(id)),
        group_id: await findDestination(fields.parent),
        idempotency_key: key,
        expected_version: this.#storedVersion,
      });
    } catch (error) {
      // Later sends return too, because they must not overtake this one.
      const returned = this.pendingSends.splice(0).map((send) => send.fields);
      this.fields = [...returned, this.fields].reduce(joinFields);
      const cause = hasErrorCode(error, "conflict") ? CONFLICT_TEXT : formatError(error);
      this.error = `Not sent. ${cause}`;
      return false;
    }
    this.pendingSends.shift();
    this.error = this.#storedVersion = "";
    this.#storedFields = EMPTY_FIELDS;
    this.#setFiles(this.#files.filter(({ file_id }) => !fileKeys.has(file_id)));
    return true;
  }

  /** A send waits for an unreachable device, because returned text would join the next keys. */
  async #repeatUntilSaved() {
    for (;;) {
      try {
        return await this.#confirmSave();
      } catch (error) {
        if (!isOutcomeUnknown(error)) throw error;
        await sleep(RETRY_INTERVAL_MS);
      }
    }
  }

  /**
   * Only the device's answer to the same idempotency key tells whether a lost request has arrived.
   * @param {Parameters<Api["sendComposition"]>[1]} request
   */
  async #repeatUntilAnswered(request) {
    for (let isRepetition = false; ; isRepetition = true) {
      try {
        return await this.#api.sendComposition(this.#groupId, request);
      } catch (error) {
        // A device that has restarted refuses the token before it looks at the key.
        const isUnanswered = isRepetition && hasErrorCode(error, "unauthorized");
        if (!isOutcomeUnknown(error) && !isUnanswered) throw error;
        this.error = `Not confirmed; it may have been sent. This tab keeps trying. ${formatError(error)}`;
        this.onChange();
        await sleep(RETRY_INTERVAL_MS);
      }
    }
  }

  async #synchronize() {
    // The device keeps the input of a pending send until it has stored the message.
    if (this.pendingSends.length > 0) return;
    try {
      if (isEqual(this.fields, this.#storedFields)) await this.#readStored();
      await this.#saveFields();
      if (this.error === this.#saveError) this.error = "";
    } catch (error) {
      if (isEqual(this.fields, this.#storedFields)) return;
      const isOnlyError = !this.error || this.error === this.#saveError;
      this.#saveError = `Only this tab has your text. ${formatError(error)}`;
      if (isOnlyError) this.error = this.#saveError;
    }
    this.onChange();
  }

  async #readStored() {
    await this.#confirmSave();
    const stored = await this.#api.getComposition(this.#groupId);
    // A send that began meanwhile must meet the version that its user saw.
    if (this.pendingSends.length === 0) this.#adopt(stored);
  }

  /** Stores the user's edits, merged with those of other clients. */
  async #saveFields() {
    await this.#confirmSave();
    while (this.pendingSends.length === 0 && !isEqual(this.fields, this.#storedFields)) {
      this.#unconfirmedFields = this.fields;
      if (await this.#confirmSave()) return;
      await this.#readStored();
    }
  }

  /** Sends the unconfirmed save, and returns false if another client has changed the composition. */
  async #confirmSave() {
    const fields = this.#unconfirmedFields;
    if (!fields) return true;
    try {
      const stored = await this.#api.saveComposition(this.#groupId, fields, this.#storedVersion);
      this.#storedFields = fields;
      this.#storedVersion = stored.version;
      this.#unconfirmedFields = null;
      return true;
    } catch (error) {
      if (isOutcomeUnknown(error) || hasErrorCode(error, "unauthorized")) throw error;
      this.#unconfirmedFields = null;
      if (hasErrorCode(error, "conflict")) return false;
      throw error;
    }
  }

  /**
   * Takes the device's state, and keeps what the user has changed since the last one.
   * @param {StoredComposition} stored
   */
  #adopt({ files, version, text, parent, urgent, location, excluded_user_ids }) {
    const storedFields = { text, parent, urgent, location, excluded_user_ids };
    this.fields = mergeFields(this.#storedFields, this.fields, storedFields);
    this.#storedFields = storedFields;
    this.#storedVersion = version;
    for (const { file_id, name } of files) {
      const upload = this.#uploads.find(({ unconfirmedName }) => unconfirmedName === name);
      if (!upload || this.#files.some((known) => known.file_id === file_id)) continue;
      this.#uploads = this.#uploads.filter((other) => other !== upload);
      this.#originals.set(file_id, upload.file);
    }
    const ids = [...this.#files, ...files].map(({ file_id }) => file_id);
    this.#setFiles(files.toSorted((a, b) => ids.indexOf(a.file_id) - ids.indexOf(b.file_id)));
  }

  /** @param {StoredFile[]} files */
  #setFiles(files) {
    this.#files = files;
    const isStored = (/** @type {string} */ id) => files.some(({ file_id }) => file_id === id);
    this.#originals = new Map([...this.#originals].filter(([fileId]) => isStored(fileId)));
    this.onChange();
  }

  /**
   * @param {File} file
   * @param {File} original
   * @param {boolean} keepsMetadata
   */
  async #storeFile(file, original, keepsMetadata) {
    if (file.size > MAX_ATTACHMENT_SIZE) {
      const [size, limit] = [file.size, MAX_ATTACHMENT_SIZE].map(formatSize);
      throw new Error(`The file has ${size}. The limit is ${limit}.`);
    }
    const stored = await this.#api.addCompositionFile(this.#groupId, file, keepsMetadata);
    this.#originals.set(stored.file_id, original);
    this.#files = [...this.#files, stored];
    return stored.file_id;
  }

  /** @param {string} key */
  async #deleteFile(key) {
    if (this.#files.some(({ file_id }) => file_id === key)) {
      await this.#api.deleteCompositionFile(this.#groupId, key);
    }
    this.#uploads = this.#uploads.filter((upload) => upload.key !== key);
    if (this.error !== this.#saveError) this.error = "";
    this.#setFiles(this.#files.filter(({ file_id }) => file_id !== key));
  }
}

/** @param {CompositionFields} fields */
function hasContent({ text, location }) {
  return !!text.trim() || !!location;
}

/**
 * @param {unknown} first
 * @param {unknown} second
 */
function isEqual(first, second) {
  return JSON.stringify(first) === JSON.stringify(second);
}

/**
 * Joins two inputs into one. A second location becomes text, because a message has at most one.
 * @param {CompositionFields} first
 * @param {CompositionFields} second
 * @returns {CompositionFields}
 */
function joinFields(first, second) {
  const position = first.location && second.location && formatPosition(second.location);
  return {
    text: [first.text, second.text, position].filter(Boolean).join("\n"),
    parent: first.parent ?? second.parent,
    urgent: first.urgent || second.urgent,
    location: first.location ?? second.location,
    excluded_user_ids: [...new Set([...first.excluded_user_ids, ...second.excluded_user_ids])],
  };
}

/**
 * Merges the user's and the device's changes to `base`. If both changed the text, both texts stay.
 * @param {CompositionFields} base
 * @param {CompositionFields} local
 * @param {CompositionFields} stored
 * @returns {CompositionFields}
 */
export function mergeFields(base, local, stored) {
  /** @type {<Name extends keyof CompositionFields>(name: Name) => CompositionFields[Name]} */
  const pickValue = (name) => (isEqual(local[name], base[name]) ? stored : local)[name];
  let text = local.text;
  if (stored.text !== base.text && stored.text !== local.text) {
    const typed = text.startsWith(base.text) ? text.slice(base.text.length) : text;
    text = [stored.text, typed].filter(Boolean).join("\n");
  }
  return {
    text,
    parent: pickValue("parent"),
    urgent: pickValue("urgent"),
    location: pickValue("location"),
    excluded_user_ids: pickValue("excluded_user_ids"),
  };
}
