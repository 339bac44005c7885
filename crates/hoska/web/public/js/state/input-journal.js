/**
 * @file Keeps input in the browser until the device has confirmed it, so that it outlasts the tab.
 *
 * Each tab writes one entry of local storage, and holds a lock that is named after the entry and
 * the token. Another tab therefore gets that lock once the owner is closed or its token has expired.
 * Any later program on the same port can read the storage, so the device's client key encrypts it.
 */

import { coalesceRuns } from "../tasks.js";

/** @import {Api} from "../api.js" */

const NONCE_SIZE = 12;
const EMPTY_JSON = "[]";

/** @template Record */
export class InputJournal {
  #api;
  #listRecords;
  /** @type {{key: CryptoKey, prefix: string, entryName: string, tokenDigest: string} | null} */
  #session = null;
  #writtenJson = EMPTY_JSON;

  /** Whether the latest write has failed, because the storage is full or disabled. */
  hasFailed = false;

  /** Stores the current records. */
  write = coalesceRuns(() => this.#write(), 0);

  /**
   * @param {Api} api
   * @param {() => Record[]} listRecords
   */
  constructor(api, listRecords) {
    this.#api = api;
    this.#listRecords = listRecords;
  }

  /** Whether another tab has recovered this tab's entry. */
  get isTakenOver() {
    const entryName = this.#writtenJson !== EMPTY_JSON && this.#session?.entryName;
    return !!entryName && !this.hasFailed && localStorage.getItem(entryName) === null;
  }

  /**
   * Moves the entries of closed and expired tabs into this tab's.
   * @param {string} deviceId
   * @param {(records: Record[]) => void} addRecords Adds them to the result of `listRecords`.
   */
  async recover(deviceId, addRecords) {
    const { key, prefix, tokenDigest } = (this.#session ??= await this.#openSession(deviceId));
    for (const name of listEntryNames().filter((it) => it.startsWith(prefix))) {
      await navigator.locks.request(name + tokenDigest, { ifAvailable: true }, async (lock) => {
        const entry = lock && localStorage.getItem(name);
        // An entry that does not decrypt is not this device's, and stays.
        const json = entry && (await decrypt(key, entry).catch(() => null));
        if (!json) return;
        addRecords(JSON.parse(json));
        await this.write();
        localStorage.removeItem(name);
      });
    }
  }

  /** @param {string} deviceId */
  async #openSession(deviceId) {
    const keyBytes = await this.#api.getClientKey();
    const usages = /** @type {KeyUsage[]} */ (["encrypt", "decrypt"]);
    const key = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, usages);
    const prefix = `input ${deviceId} `;
    const entryName = prefix + crypto.randomUUID();
    const tokenDigest = encodeBase64(await this.#api.digestToken());
    await new Promise((resolve) =>
      navigator.locks.request(entryName + tokenDigest, (lock) => {
        resolve(lock);
        return new Promise(() => {});
      }),
    );
    return { key, prefix, entryName, tokenDigest };
  }

  async #write() {
    const json = JSON.stringify(this.#listRecords());
    if (!this.#session || (json === this.#writtenJson && !this.hasFailed)) return;
    const { key, entryName } = this.#session;
    try {
      const entry = json === EMPTY_JSON ? null : await encrypt(key, json);
      // If the new entry exceeds the quota, the outdated one must not be recovered.
      localStorage.removeItem(entryName);
      if (entry) localStorage.setItem(entryName, entry);
      this.#writtenJson = json;
      this.hasFailed = false;
    } catch {
      this.hasFailed = true;
    }
  }
}

function listEntryNames() {
  try {
    return Object.keys(localStorage);
  } catch {
    // The browser has disabled the storage, which `hasFailed` reports at the first write.
    return [];
  }
}

/**
 * @param {CryptoKey} key
 * @param {string} text
 */
async function encrypt(key, text) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_SIZE));
  const plaintext = new TextEncoder().encode(text);
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, plaintext);
  return encodeBase64(iv) + encodeBase64(new Uint8Array(ciphertext));
}

/**
 * @param {CryptoKey} key
 * @param {string} entry
 */
async function decrypt(key, entry) {
  const bytes = Uint8Array.from(atob(entry), (character) => character.charCodeAt(0));
  const algorithm = { name: "AES-GCM", iv: bytes.slice(0, NONCE_SIZE) };
  const plaintext = await crypto.subtle.decrypt(algorithm, key, bytes.slice(NONCE_SIZE));
  return new TextDecoder().decode(plaintext);
}

/** @param {Uint8Array} bytes */
function encodeBase64(bytes) {
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}
