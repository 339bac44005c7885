/** @file Records a voice note, which becomes a file of the message. */

import { createElement } from "../dom.js";
import { createGroupLabel, dispatchInput, openFormDialog } from "./dialog.js";

/** @import {Store} from "../state/store.js" */

/** The device cannot check WebM for metadata, so it is the last choice. */
const FORMATS = [
  { mimeType: "audio/mp4", extension: "m4a" },
  { mimeType: "audio/ogg", extension: "ogg" },
  { mimeType: "audio/webm", extension: "webm" },
];
/** Enough for speech, and a minute takes 180 kB. */
const BITS_PER_SECOND = 24_000;
const MAX_DURATION_MS = 10 * 60_000;
const CLOCK_INTERVAL_MS = 250;

/**
 * @param {Store} store
 * @param {string} groupId
 * @param {(file: File) => void} onRecord
 */
export async function openVoiceNoteDialog(store, groupId, onRecord) {
  const format = FORMATS.find(({ mimeType }) => window.MediaRecorder?.isTypeSupported(mimeType));
  if (!format) throw new Error("This browser cannot record sound");
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => {
    throw new Error("The browser has no microphone, or may not use it");
  });
  const { mimeType, extension } = format;
  const recorder = new MediaRecorder(stream, { mimeType, audioBitsPerSecond: BITS_PER_SECOND });
  /** @type {Blob[]} */
  const parts = [];
  recorder.ondataavailable = ({ data }) => parts.push(data);
  const clock = createElement("div", { className: "recording-time", role: "timer" }, "0:00");
  const status = createElement("div", { className: "hint", role: "status" }, "Recording…");
  const startTime = performance.now();
  const timer = setInterval(() => {
    const duration = performance.now() - startTime;
    clock.textContent = formatDuration(duration);
    if (duration >= MAX_DURATION_MS) recorder.stop();
  }, CLOCK_INTERVAL_MS);
  const end = new Promise((resolve) => (recorder.onstop = resolve)).then(() => {
    clearInterval(timer);
    stream.getTracks().forEach((track) => track.stop());
    status.textContent = "The recording has ended.";
  });
  recorder.start();
  const submit = async () => {
    recorder.stop();
    await end;
    const file = new File(parts, `Voice note.${extension}`, { type: mimeType });
    if (file.size === 0) throw new Error("Nothing was recorded");
    onRecord(file);
  };
  const dialog = openFormDialog(
    { title: "Voice note", submitLabel: "Stop and attach", submit },
    createGroupLabel(store, groupId),
    clock,
    status,
  );
  // Only Cancel and Close may discard the recording.
  dispatchInput(clock);
  dialog.addEventListener("close", () => recorder.stop());
}

/** @param {number} durationMs */
function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
