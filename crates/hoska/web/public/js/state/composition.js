/**
 * @file One unsent message, which the device stores under its own ID. Its content is never combined
 * with other content: if another client has changed the stored version too, this one gets a new ID.
 */

import { hasErrorCode, isOutcomeUnknown, isUnanswered } from "../api.js";
import { reducePhoto } from "../files.js";
import { formatError, formatSize } from "../format.js";
import { MAX_ATTACHMENT_SIZE } from "../model.js";
import { TaskQueue, coalesceRuns } from "../tasks.js";

/** @import {Api} from "../api.js" */
/** @import {CompositionFields, StoredComposition, StoredFile} from "../model.js" */

/**
 * A file that the device does not have: it is being stored, or `error` says why it was refused.
 * `unconfirmedName` is the name under which the device may have stored it despite the error.
 * @typedef {{key: string, file: File, error?: string, unconfirmedName?: string}} Upload
 */

/**
 * A press of Send that the device has not answered. `memberIds` are the members at that moment.
 * @typedef {{key: string, memberIds: string[]}} PendingSend
 */

/**
 * What another tab needs in order to continue a composition.
 * @typedef {object} CompositionState
 * @property {string} groupId
 * @property {string} id
 * @property {CompositionFields} fields What the user sees.
 * @property {CompositionFields} storedFields What the device has, as far as this tab knows.
 * @property {string} storedVersion
 * @property {CompositionFields | null} unconfirmedFields A save whose response has not arrived.
 * @property {string | null} sourceId The composition of which this one is to become a copy.
 * @property {StoredFile[]} files
 * @property {PendingSend | null} pendingSend
 */

/** @typedef {CompositionState & {uploadNames: string[]}} CompositionSnapshot */

/** @type {CompositionFields} */
const EMPTY_FIELDS = {
  text: "",
  parent: null,
  urgent: false,
  location: null,
  excluded_user_ids: [],
};
/** The device looks at the idempotency key before the version. */
const IMPOSSIBLE_VERSION = "none";
const FAILED_UPLOAD_TEXT = "Remove the file that could not be attached";

export class Composition {
  /** Why the latest send was refused. The next edit or send clears it. */
  refusal = "";
  /** Why the device lacks the latest edit. */
  saveError = "";

  /** @type {CompositionState} */
  #state;
  /** @type {Upload[]} */
  #uploads;
  /**
   * The files that the user chose in this tab, by file ID. The stored copy of a photo differs.
   * @type {Map<string, File>}
   */
  #originals = new Map();
  /**
   * The files and uploads whose removal is in progress.
   * @type {Set<string>}
   */
  #removedKeys = new Set();
  #api;
  #onChange;
  /** A send waits for the files that were attached or removed before it. */
  #queue = new TaskQueue();

  /** Stores the user's edits, or else reads those of other clients. */
  synchronize = coalesceRuns(() => this.#queue.run(() => this.#synchronize()), 0);

  /**
   * @param {Api} api
   * @param {Partial<CompositionSnapshot> & {groupId: string}} snapshot
   * @param {() => void} onChange
   */
  constructor(api, { uploadNames = [], ...state }, onChange) {
    this.#api = api;
    this.#onChange = onChange;
    this.#state = {
      id: crypto.randomUUID(),
      fields: EMPTY_FIELDS,
      storedFields: EMPTY_FIELDS,
      storedVersion: "",
      unconfirmedFields: null,
      sourceId: null,
      files: [],
      pendingSend: null,
      ...state,
    };
    this.#uploads = uploadNames.map((name) => ({
      key: crypto.randomUUID(),
      file: new File([], name),
      error: "Only an earlier tab had this file. Attach it again.",
      unconfirmedName: name,
    }));
  }

  get id() {
    return this.#state.id;
  }

  get groupId() {
    return this.#state.groupId;
  }

  get fields() {
    return this.#state.fields;
  }

  get pendingSend() {
    return this.#state.pendingSend;
  }

  get files() {
    return this.#state.files.filter(({ file_id }) => !this.#removedKeys.has(file_id));
  }

  get uploads() {
    return this.#uploads.filter(({ key }) => !this.#removedKeys.has(key));
  }

  get hasContent() {
    const { text, location } = this.fields;
    return !!text.trim() || !!location || this.files.length + this.uploads.length > 0;
  }

  /** Whether the user has entered anything, if only a parent or the urgency. */
  get isInUse() {
    return this.hasContent || !isEqual(this.fields, EMPTY_FIELDS);
  }

  /** Whether the device has yet to confirm any part of it. */
  get isUnconfirmed() {
    return this.#hasUnsavedFields() || this.#uploads.length > 0 || !!this.pendingSend;
  }

  /** @returns {CompositionSnapshot} */
  toSnapshot() {
    const uploadNames = this.uploads.map(({ file }) => file.name);
    return { ...this.#state, files: this.files, uploadNames };
  }

  /** @param {StoredComposition | undefined} stored What the device has listed under this ID. */
  differsFrom(stored) {
    const listIds = (/** @type {StoredFile[]} */ files) => files.map((it) => it.file_id).sort();
    return (
      this.#state.storedVersion !== (stored?.version ?? "") ||
      !isEqual(listIds(this.#state.files), listIds(stored?.files ?? []))
    );
  }

  /** @param {Partial<CompositionFields>} changes */
  edit(changes) {
    this.#state.fields = { ...this.fields, ...changes };
    this.refusal = "";
    this.#onChange();
    this.synchronize();
  }

  async discard() {
    const keys = [...this.files.map((it) => it.file_id), ...this.uploads.map((it) => it.key)];
    await Promise.all(keys.map((key) => this.removeFile(key)));
    this.edit(EMPTY_FIELDS);
  }

  /** @param {File} file */
  attachFile(file) {
    /** @type {Upload} */
    const upload = { key: crypto.randomUUID(), file };
    this.#uploads.push(upload);
    this.#onChange();
    return this.#queue.run(async () => {
      let sentFile = file;
      try {
        sentFile = (await reducePhoto(file)) ?? file;
        await this.#storeFile(sentFile, file, false);
        this.#uploads = this.#uploads.filter((other) => other !== upload);
      } catch (error) {
        upload.error = formatError(error);
        if (isOutcomeUnknown(error)) upload.unconfirmedName = sentFile.name;
      }
      this.#onChange();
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
    return file?.size && isOffered && file.size <= MAX_ATTACHMENT_SIZE ? file : null;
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
      const { files } = this.#state;
      const index = files.findIndex(({ file_id }) => file_id === key);
      if (index >= 0) files.splice(index, 0, ...files.splice(-1));
      await this.#deleteFile(key);
    });
  }

  /** @param {string} key A file ID or the key of an upload. */
  async removeFile(key) {
    // A send that follows at once must not take the file.
    this.#removedKeys.add(key);
    this.#onChange();
    try {
      await this.#queue.run(() => this.#deleteFile(key));
    } catch (error) {
      if (this.pendingSend) this.#state.files = this.files;
      throw error;
    } finally {
      this.#removedKeys.delete(key);
      this.#onChange();
    }
  }

  /**
   * Freezes the content for a send. It returns false if that would certainly be refused.
   * @param {string[]} memberIds
   */
  beginSend(memberIds) {
    if (this.uploads.some(({ error }) => error)) {
      this.refuseSend(FAILED_UPLOAD_TEXT);
      return false;
    }
    this.#state.pendingSend = { key: crypto.randomUUID(), memberIds };
    this.refusal = "";
    return true;
  }

  /**
   * Makes one request for the pending send, which the device answers equally each time.
   * @param {string} destinationId The group to send to.
   * @param {string[]} joinerIds The users who were not members when the user pressed Send.
   * @param {string | null} refusal If set, it only asks whether an earlier request has succeeded,
   *   and otherwise fails with this text.
   */
  requestSend(destinationId, joinerIds, refusal) {
    return this.#queue.run(async () => {
      const state = this.#state;
      if (this.uploads.length > 0) throw new Error(FAILED_UPLOAD_TEXT);
      await this.#completeCopy();
      for (;;) {
        const { text, excluded_user_ids } = this.fields;
        try {
          return await this.#api.sendComposition(this, {
            ...this.fields,
            text: text.trim() ? text : "",
            excluded_user_ids: [...excluded_user_ids, ...joinerIds],
            file_ids: this.files.map(({ file_id }) => file_id),
            group_id: destinationId,
            idempotency_key: state.pendingSend?.key ?? "",
            expected_version: refusal ? IMPOSSIBLE_VERSION : state.storedVersion,
          });
        } catch (error) {
          if (!hasErrorCode(error, "conflict")) throw error;
          if (refusal) throw new Error(refusal, { cause: error });
          if (this.#resolveConflict(await this.#api.getComposition(this))) continue;
          const message = "Another window has changed or sent it. Check the messages.";
          throw new Error(message, { cause: error });
        }
      }
    });
  }

  /** @param {unknown} cause */
  refuseSend(cause) {
    this.#state.pendingSend = null;
    this.refusal = formatError(cause);
    this.#onChange();
    this.synchronize();
  }

  /**
   * Takes the device's version, unless the user has changed or sent this one.
   * @param {StoredComposition} stored
   */
  adopt(stored) {
    if (this.pendingSend || this.#hasUnsavedFields()) return;
    this.#setStoredFields(stored);
    this.#state.fields = this.#state.storedFields;
    const known = this.#state.files.map(({ file_id }) => file_id);
    for (const { file_id, name } of stored.files) {
      const upload = this.#uploads.find(({ unconfirmedName }) => unconfirmedName === name);
      if (!upload || known.includes(file_id)) continue;
      this.#uploads = this.#uploads.filter((other) => other !== upload);
      this.#originals.set(file_id, upload.file);
    }
    const ids = [...known, ...stored.files.map(({ file_id }) => file_id)];
    this.#setFiles(
      stored.files.toSorted((a, b) => ids.indexOf(a.file_id) - ids.indexOf(b.file_id)),
    );
  }

  #hasUnsavedFields() {
    const { fields, storedFields, unconfirmedFields, sourceId } = this.#state;
    return !isEqual(fields, storedFields) || unconfirmedFields !== null || sourceId !== null;
  }

  async #synchronize() {
    // After a send whose response was lost, a save would store the sent content again.
    if (this.pendingSend) return;
    try {
      if (!this.#hasUnsavedFields()) this.adopt(await this.#api.getComposition(this));
      while (!this.pendingSend && this.#hasUnsavedFields()) await this.#saveFields();
      this.saveError = "";
    } catch (error) {
      this.saveError = this.#hasUnsavedFields() ? formatError(error) : "";
    }
    this.#onChange();
  }

  /** A save whose response was lost is repeated first, so that at most one is in doubt. */
  async #saveFields() {
    const state = this.#state;
    await this.#completeCopy();
    const fields = (state.unconfirmedFields ??= state.fields);
    this.#onChange();
    try {
      const { version } = await this.#api.saveComposition(this, fields, state.storedVersion);
      this.#setStoredFields({ ...fields, version });
    } catch (error) {
      if (hasErrorCode(error, "conflict")) {
        this.#resolveConflict(await this.#api.getComposition(this));
        return;
      }
      if (!isUnanswered(error)) state.unconfirmedFields = null;
      throw error;
    }
  }

  /**
   * Returns true if `stored` has content that this tab knows. Otherwise another client has changed
   * it, and this tab's content continues as a separate composition.
   * @param {StoredComposition} stored
   */
  #resolveConflict(stored) {
    const state = this.#state;
    const known = [state.storedFields, state.unconfirmedFields].find(
      (fields) => fields && hasEqualContent(fields, stored),
    );
    if (known) {
      this.#addExclusions(stored, known);
      this.#setStoredFields(stored);
    } else if (this.isInUse) {
      Object.assign(state, { sourceId: state.id, id: crypto.randomUUID() });
      this.#setStoredFields({ ...EMPTY_FIELDS, version: "" });
    } else {
      this.#setStoredFields(stored);
      state.fields = state.storedFields;
    }
    return !!known;
  }

  /** The copy has the files, and keeps an edited draft from the users who are added later. */
  async #completeCopy() {
    const state = this.#state;
    if (state.sourceId === null) return;
    const source = { groupId: state.groupId, id: state.sourceId };
    const copy = await this.#api.copyComposition(source, state.id);
    state.sourceId = null;
    this.#addExclusions(copy, EMPTY_FIELDS);
    this.#setStoredFields(copy);
    this.#setFiles(copy.files);
  }

  /**
   * The device itself extends `excluded_user_ids` when a user is added during an edit.
   * @param {CompositionFields} stored
   * @param {CompositionFields} known
   */
  #addExclusions(stored, known) {
    const addedIds = stored.excluded_user_ids.filter((id) => !known.excluded_user_ids.includes(id));
    const excluded_user_ids = [...new Set([...this.fields.excluded_user_ids, ...addedIds])];
    this.#state.fields = { ...this.fields, excluded_user_ids };
  }

  /** @param {CompositionFields & {version: string}} stored */
  #setStoredFields({ text, parent, urgent, location, excluded_user_ids, version }) {
    const storedFields = { text, parent, urgent, location, excluded_user_ids };
    Object.assign(this.#state, { storedFields, storedVersion: version, unconfirmedFields: null });
  }

  /** @param {StoredFile[]} files */
  #setFiles(files) {
    this.#state.files = files;
    const isStored = (/** @type {string} */ id) => files.some(({ file_id }) => file_id === id);
    this.#originals = new Map([...this.#originals].filter(([fileId]) => isStored(fileId)));
    this.#onChange();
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
    await this.#completeCopy();
    const stored = await this.#api.addCompositionFile(this, file, keepsMetadata);
    this.#originals.set(stored.file_id, original);
    this.#state.files = [...this.#state.files, stored];
  }

  /** @param {string} key */
  async #deleteFile(key) {
    if (this.#state.files.some(({ file_id }) => file_id === key)) {
      await this.#api.deleteCompositionFile(this, key);
    }
    this.#uploads = this.#uploads.filter((upload) => upload.key !== key);
    this.refusal = "";
    this.#setFiles(this.#state.files.filter(({ file_id }) => file_id !== key));
  }
}

/**
 * @param {CompositionFields} first
 * @param {CompositionFields} second
 */
function hasEqualContent(first, second) {
  return isEqual(listContent(first), listContent(second));
}

/** @param {CompositionFields} fields */
function listContent({ text, parent, urgent, location }) {
  const { latitude, longitude, accuracy_meters } = location ?? {};
  return [text, parent, urgent, latitude, longitude, accuracy_meters];
}

/**
 * @param {unknown} first
 * @param {unknown} second
 */
function isEqual(first, second) {
  return JSON.stringify(first) === JSON.stringify(second);
}
