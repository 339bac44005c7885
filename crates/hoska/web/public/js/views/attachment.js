/** @file Photos, voice notes and files. Only small photos and voice notes download unasked. */

import { createBox, createElement, createText } from "../dom.js";
import { createInertUrl, isAudio, isRasterImage } from "../files.js";
import { formatError, formatSize } from "../format.js";
import { sleep } from "../tasks.js";
import { openDialog } from "../dialogs/dialog.js";
import { createIcon } from "./icons.js";
import { createButton, createIconButton, createLines } from "./widgets.js";

/** @import {Api} from "../api.js" */
/** @import {Attachment, ChunkSelection, Message} from "../model.js" */

const POLL_INTERVAL_MS = 400;
/** It covers a reduced photo, and five minutes of a voice note. */
const MAX_AUTOMATIC_SIZE = 1024 * 1024;

/** @typedef {{progress: number} | {url: string} | {error: string}} Download */

/** The attachments of one conversation that are being fetched or are in memory. */
export class Downloads {
  /** @type {Map<string, Download | null>} */
  #downloads = new Map();
  #api;
  #onChange;
  #isClosed = false;

  /**
   * @param {Api} api
   * @param {() => void} onChange
   */
  constructor(api, onChange) {
    this.#api = api;
    this.#onChange = onChange;
  }

  /** The device completes the downloads that it has started. */
  close() {
    this.#isClosed = true;
    this.#downloads.forEach(
      (download) => download && "url" in download && URL.revokeObjectURL(download.url),
    );
  }

  /**
   * Returns the state of the file of a message that is on the screen or near it.
   * @param {Message} message
   */
  getDownload(message) {
    const { event_id, attachment, after_removal } = message;
    const isInline =
      attachment && (isRasterImage(attachment.media_type) || isAudio(attachment.media_type));
    if (isInline && !this.#downloads.has(event_id)) {
      const isAutomatic =
        attachment.size <= MAX_AUTOMATIC_SIZE && !after_removal && !isSavingData();
      this.#fetch(message, isAutomatic ? "undeleted" : "none");
    }
    return attachment && (this.#downloads.get(event_id) ?? null);
  }

  /** @param {Message} message */
  start(message) {
    this.#fetch(message, "all");
    this.#onChange();
  }

  /**
   * Forgets a file that the device has deleted, and does not fetch it again unasked.
   * @param {Message} message
   */
  forget({ event_id }) {
    const download = this.#downloads.get(event_id);
    if (download && "url" in download) URL.revokeObjectURL(download.url);
    this.#downloads.set(event_id, null);
    this.#onChange();
  }

  /**
   * @param {Message} message
   * @param {ChunkSelection} selection
   */
  async #fetch(message, selection) {
    const { event_id, attachment } = message;
    this.#downloads.set(event_id, { progress: 0 });
    for (;;) {
      const result = await this.#api.readAttachment(message, selection).catch(formatError);
      if (this.#isClosed) return;
      /** @type {Download | null} */
      let download = null;
      if (typeof result === "string") {
        download = { error: result };
      } else if (result instanceof ArrayBuffer) {
        download = { url: createInertUrl(result, attachment?.media_type ?? "") };
      } else if (result.is_requested) {
        download = { progress: result.received_count / result.chunk_count };
      }
      this.#downloads.set(event_id, download);
      this.#onChange();
      if (!download || !("progress" in download)) return;
      await sleep(POLL_INTERVAL_MS);
    }
  }
}

/** Returns whether the user has asked the browser to save data. */
function isSavingData() {
  return !!(/** @type {{connection?: {saveData: boolean}}} */ (navigator).connection?.saveData);
}

/**
 * @param {Attachment} attachment
 * @param {string} detail
 */
function describeFile({ name, media_type, size }, detail) {
  const icon = isRasterImage(media_type) ? "image" : isAudio(media_type) ? "microphone" : "file";
  return [
    createBox("card-icon", createIcon(icon)),
    createLines(createText("", name), `${formatSize(size)} · ${detail}`),
  ];
}

/**
 * @param {Attachment} attachment
 * @param {Download | null} download
 * @param {{start: () => void, remove: () => void}} actions
 */
export function renderAttachment(attachment, download, actions) {
  const { name, media_type } = attachment;
  if (download && "url" in download) {
    if (isRasterImage(media_type)) return renderPhoto(name, download.url, actions.remove);
    const properties = { className: "card", href: download.url, download: name };
    return createBox(
      "input-row saved-file",
      isAudio(media_type)
        ? createElement("audio", { src: download.url, controls: true, ariaLabel: name })
        : createElement("a", properties, ...describeFile(attachment, "Save")),
      createIconButton("trash", "Delete from this device", actions.remove),
    );
  }
  if (download && "progress" in download) {
    const [icon, lines] = describeFile(attachment, "Downloading");
    lines.append(createElement("progress", { value: download.progress, ariaLabel: name }));
    return createBox("card", icon, lines);
  }
  const button = createButton("", actions.start, { className: "card" });
  button.append(...describeFile(attachment, download?.error ?? "Download"), createIcon("download"));
  return button;
}

/**
 * Renders the file of a queued or failed send.
 * @param {Attachment} attachment
 * @param {() => unknown} saveCopy
 */
export function renderUnsentFile(attachment, saveCopy) {
  const button = createButton("", saveCopy, { className: "card" });
  button.append(...describeFile(attachment, "Save a copy"));
  return button;
}

/**
 * @param {string} name
 * @param {string} url
 * @param {() => void} deletePhoto
 */
function renderPhoto(name, url, deletePhoto) {
  const createImage = () => createElement("img", { src: url, alt: name });
  const showPhoto = () => {
    const properties = { className: "button", href: url, download: name };
    const link = createElement("a", properties, createIcon("download"), "Save");
    const deleteButton = createIconButton("trash", "Delete from this device", () => {
      dialog.close();
      deletePhoto();
    });
    const dialog = openDialog(name, createImage(), createBox("actions", deleteButton, link));
    dialog.classList.add("is-photo");
  };
  const button = createButton("", showPhoto, { className: "photo" });
  button.append(createImage());
  return button;
}
