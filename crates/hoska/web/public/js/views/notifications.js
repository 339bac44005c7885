/**
 * @file System notifications for new messages, and a sound for urgent ones. A notification has no
 * text of a message, because the system stores it and shows it on the lock screen.
 */

import { formatCount } from "../format.js";
import { sleep } from "../tasks.js";
import { showToast } from "./toast.js";
import { createButton } from "./widgets.js";

/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */

/** Every tab sees a message within this time, and only the first announces it. */
const CLAIM_DURATION_MS = 5000;
const TONE_FREQUENCIES = [880, 660, 880, 660];
const TONE_DURATION_S = 0.18;

/** @type {AudioContext | null} */
let audio = null;

export function createNotificationsButton() {
  const enableNotifications = async () => {
    const isGranted = (await Notification.requestPermission()) === "granted";
    button.hidden = isGranted;
    showToast(isGranted ? "Notifications are on." : "Allow them in the browser's site settings.");
  };
  const button = createButton("Turn on notifications", enableNotifications, { icon: "alert" });
  button.hidden = !globalThis.Notification || Notification.permission === "granted";
  return button;
}

/** @param {Store} store */
export function startNotifications(store) {
  /** @type {Store["conversations"] | null} */
  let previous = null;
  let urgentSequence = 0;
  store.changeListeners.add(() => {
    if (store.failure) return;
    const [urgent] = store.urgent.messages;
    // An edit raises the mark again.
    const sequence = Math.max(urgent?.sequence ?? 0, urgent?.edit?.sequence ?? 0);
    const hasNewUrgent = sequence > urgentSequence;
    const earlier = new Map(previous?.map((it) => [it.id, it]));
    for (const conversation of previous ? store.conversations : []) {
      const { id, unreadCount, urgentCount, lastSequence, isMuted } = conversation;
      const isUrgent =
        urgentCount > (earlier.get(id)?.urgentCount ?? 0) ||
        (hasNewUrgent && store.findConversation(urgent.group_id) === conversation);
      if (isUrgent || (!isMuted && unreadCount > (earlier.get(id)?.unreadCount ?? 0))) {
        announceOnce(`notify ${id} ${lastSequence} ${isUrgent}`, conversation, isUrgent);
      }
    }
    previous = store.conversations;
    urgentSequence = Math.max(urgentSequence, sequence);
  });
  // A browser plays sound only after the user has used the page.
  for (const type of ["pointerup", "keydown"]) {
    addEventListener(type, () => audio?.state === "suspended" && audio.resume());
  }
}

/**
 * @param {string} lockName
 * @param {Conversation} conversation
 * @param {boolean} isUrgent
 */
function announceOnce(lockName, conversation, isUrgent) {
  navigator.locks.request(lockName, { ifAvailable: true }, async (lock) => {
    if (!lock) return;
    if (isUrgent) playUrgentSound();
    if (document.hidden || !document.hasFocus()) await showNotification(conversation, isUrgent);
    await sleep(CLAIM_DURATION_MS);
  });
}

/**
 * @param {Conversation} conversation
 * @param {boolean} isUrgent
 */
async function showNotification({ id, title, unreadCount }, isUrgent) {
  if (globalThis.Notification?.permission !== "granted") return;
  const options = {
    body: isUrgent ? "Urgent message" : formatCount(unreadCount, "unread message"),
    tag: `${id} ${isUrgent}`,
    data: { groupId: id },
    icon: "icon.svg",
    silent: !isUrgent,
    renotify: isUrgent,
    requireInteraction: isUrgent,
  };
  // Android allows only the notifications of a service worker.
  const registration = await navigator.serviceWorker?.getRegistration();
  if (registration?.active) return registration.showNotification(title, options);
  new Notification(title, options).onclick = () => {
    focus();
    location.hash = id;
  };
}

function playUrgentSound() {
  if (!navigator.userActivation?.hasBeenActive) return;
  audio ??= new AudioContext();
  const oscillator = new OscillatorNode(audio);
  oscillator.connect(new GainNode(audio, { gain: 0.3 })).connect(audio.destination);
  const startTime = audio.currentTime;
  TONE_FREQUENCIES.forEach((frequency, index) =>
    oscillator.frequency.setValueAtTime(frequency, startTime + index * TONE_DURATION_S),
  );
  oscillator.start(startTime);
  oscillator.stop(startTime + TONE_FREQUENCIES.length * TONE_DURATION_S);
}
