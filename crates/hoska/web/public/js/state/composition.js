/** @file The unsent input of one conversation, which the device stores. */

import { reducePhoto } from "../files.js";
import { formatError, formatSize } from "../format.js";
import { MAX_ATTACHMENT_SIZE } from "../model.js";
import { TaskQueue, coalesceRuns } from "../tasks.js";

/** @import {Api} from "../api.js" */
/** @import {CompositionFields, StoredComposition, StoredFile} from "../model.js" */

/**
 * A file that the device does not have: it is being stored, or `error` says why it was refused.
 * @typedef {{key: string, file: File, error?: string}} Upload
 */

/** @type {CompositionFields} */
const EMPTY_FIELDS = { text: "", parent: null, urgent: false, location: null };

export class Composition {
  /** What the user sees. */
  fields = EMPTY_FIELDS;
  /** @type {StoredFile[]} */
  files = [];
  /** @type {Upload[]} */
  uploads = [];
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
  #isLoaded = false;
  #saveError = "";
  /** The last failed request. Its repetition has the same key, so that it cannot send twice. */
  #failedSend = { json: "", idempotencyKey: "" };
  /** @type {Set<{fields: CompositionFields}>} */
  #pendingSends = new Set();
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

  get isEmpty() {
    return !hasContent(this.fields) && this.files.length + this.uploads.length === 0;
  }

  get hasUnsavedInput() {
    return !isEqual(this.fields, this.#storedFields) || this.uploads.length > 0;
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
    this.uploads.push(upload);
    this.onChange();
    return this.#queue.run(async () => {
      try {
        await this.#storeFile((await reducePhoto(file)) ?? file, file, false);
        this.uploads = this.uploads.filter((other) => other !== upload);
      } catch (error) {
        upload.error = formatError(error);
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
      await this.#deleteFile(key);
    });
  }

  /** @param {string} key A file ID or the key of an upload. */
  removeFile(key) {
    return this.#queue.run(() => this.#deleteFile(key));
  }

  /**
   * Takes a queued or failed send back, with its file, location, parent and urgency.
   * @param {string} operationId
   */
  restoreOperation(operationId) {
    return this.#queue.run(async () => {
      await this.#saveFields();
      this.#adopt(await this.#api.editOperation(operationId, this.#groupId), this.#storedFields);
    });
  }

  /**
   * Sends the current input, and returns whether the device has stored a message. The input stays
   * until then, so a send that follows at once leaves out what this one has sent.
   * @param {(parent: string | null) => Promise<string>} findDestination Returns the group's ID.
   */
  send(findDestination) {
    const pending = { fields: this.fields };
    const uploadKeys = this.uploads.map(({ key }) => key);
    this.#pendingSends.add(pending);
    return this.#queue.run(async () => {
      const { fields } = pending;
      if (!this.#pendingSends.delete(pending)) return false;
      try {
        if (this.uploads.some(({ key }) => uploadKeys.includes(key))) {
          throw new Error("Remove the file that could not be attached");
        }
        if (!hasContent(fields) && this.files.length === 0) return false;
        await this.#sendFields(fields, await findDestination(fields.parent));
        for (const later of this.#pendingSends) {
          later.fields = mergeFields(fields, later.fields, EMPTY_FIELDS);
        }
        return true;
      } catch (error) {
        this.#pendingSends.clear();
        this.error = `Not sent. ${formatError(error)}`;
        this.onChange();
        return false;
      }
    });
  }

  /**
   * @param {CompositionFields} fields
   * @param {string} groupId
   */
  async #sendFields(fields, groupId) {
    const file_ids = this.files.map(({ file_id }) => file_id);
    const request = { ...fields, text: fields.text.trim(), file_ids, group_id: groupId };
    const json = JSON.stringify(request);
    if (json !== this.#failedSend.json) {
      this.#failedSend = { json, idempotencyKey: crypto.randomUUID() };
    }
    const idempotency_key = this.#failedSend.idempotencyKey;
    await this.#api.sendComposition(this.#groupId, { ...request, idempotency_key });
    this.#failedSend.json = this.error = "";
    this.#adopt({ ...EMPTY_FIELDS, files: [] }, fields);
  }

  async #synchronize() {
    try {
      if (!this.#isLoaded || isEqual(this.fields, this.#storedFields)) {
        this.#adopt(await this.#api.getComposition(this.#groupId), this.#storedFields);
        this.#isLoaded = true;
      }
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

  async #saveFields() {
    const { fields } = this;
    if (isEqual(fields, this.#storedFields)) return;
    await this.#api.saveComposition(this.#groupId, fields);
    this.#storedFields = fields;
  }

  /**
   * Takes the device's state, and keeps what the user has changed since `base`.
   * @param {StoredComposition} stored
   * @param {CompositionFields} base
   */
  #adopt({ files, text, parent, urgent, location }, base) {
    this.#storedFields = { text, parent, urgent, location };
    this.fields = mergeFields(base, this.fields, this.#storedFields);
    this.#setFiles(files);
  }

  /** @param {StoredFile[]} files */
  #setFiles(files) {
    this.files = files;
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
    this.files = [...this.files, stored];
  }

  /** @param {string} key */
  async #deleteFile(key) {
    if (this.files.some(({ file_id }) => file_id === key)) {
      await this.#api.deleteCompositionFile(this.#groupId, key);
    }
    this.uploads = this.uploads.filter((upload) => upload.key !== key);
    if (this.error !== this.#saveError) this.error = "";
    this.#setFiles(this.files.filter(({ file_id }) => file_id !== key));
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
  };
}
