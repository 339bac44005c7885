/** @file The device's HTTP API, with one method per route. */

import { EnrollmentApi } from "./enrollment-api.js";

/** @import * as Model from "./model.js" */

/** Bounds the requests that are repeated anyway, so that a dead connection blocks no later one. */
const REQUEST_TIMEOUT_MS = 30_000;
export const MAX_MISSING_COUNT = 1000;

/** A request that the device refused, or that did not reach it. */
export class ApiError extends Error {
  /**
   * @param {string} code An error code of the API, or `unreachable` or `unresponsive`.
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/**
 * Returns whether the write that failed with `error` may have taken effect.
 * @param {unknown} error
 */
export function isOutcomeUnknown(error) {
  const codes = ["unreachable", "unresponsive", "unavailable", "internal"];
  return codes.some((code) => hasErrorCode(error, code));
}

/**
 * Returns whether `error` leaves open what the device has stored. A device that has restarted
 * refuses the token without looking at the request.
 * @param {unknown} error
 */
export function isUnanswered(error) {
  return (
    isOutcomeUnknown(error) || ["unauthorized", "locked"].some((it) => hasErrorCode(error, it))
  );
}

export function createTimeoutError() {
  return new ApiError("unresponsive", "Hoska is not responding.");
}

/**
 * Returns the token, or null if the code is invalid or used, or the device does not answer.
 * @param {string} code
 */
export function redeemLinkCode(code) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(code)}` };
  return fetch("/token", {
    method: "POST",
    headers,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  })
    .then((response) => (response.ok ? response.text() : null))
    .catch(() => null);
}

/** What `deleteStoredData` can delete. */
export const STORAGE_PATHS = {
  attachment: (/** @type {Model.MessageReference} */ { group_id, event_id }) =>
    `groups/${group_id}/messages/${event_id}/attachment`,
  files: (/** @type {string} */ groupId) => `groups/${groupId}/files`,
  group: (/** @type {string} */ groupId) => `groups/${groupId}`,
  carried: () => "storage/carried",
};

export class Api {
  #token;
  enrollment = new EnrollmentApi(this.#request.bind(this), this.#requestJson.bind(this));

  #fetch;

  /**
   * @param {string} token
   * @param {Fetch} fetchFromDevice
   */
  constructor(token, fetchFromDevice = (path, options) => fetch(path, options)) {
    this.#token = token;
    this.#fetch = fetchFromDevice;
  }

  /** Returns a value that identifies this start of the device, and does not reveal the token. */
  async digestToken() {
    const bytes = new TextEncoder().encode(this.#token);
    return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  }

  async getClientKey() {
    const { key } = await this.#requestJson("GET", "client-key");
    return Uint8Array.from(key.match(/../g), (digits) => parseInt(`${digits}`, 16));
  }

  /** @returns {Promise<Model.Identity>} */
  getIdentity() {
    return this.#requestJson("GET", "me");
  }

  /** @returns {Promise<Model.Connectivity>} */
  getConnectivity() {
    return this.#requestJson("GET", "connectivity");
  }

  /** @param {Record<string, string | undefined>} subscription */
  async registerPush(subscription) {
    await this.#request("PUT", "push-subscription", subscription);
  }

  /** @returns {Promise<Model.Status>} */
  getStatus() {
    return this.#requestJson("GET", "status");
  }

  /** @returns {Promise<Model.PendingExclusion[]>} */
  async listPendingExclusions() {
    return (await this.#requestJson("GET", "pending-exclusions")).exclusions;
  }

  /** @returns {Promise<Model.Missing[]>} */
  async listMissing() {
    return (await this.#requestJson("GET", `held?limit=${MAX_MISSING_COUNT}`)).missing;
  }

  /** @returns {Promise<number>} The expired events that the device did not merely carry. */
  async countOwnExpired() {
    return (await this.#requestJson("GET", "held/expired")).count;
  }

  /** @returns {Promise<boolean>} */
  async isStoreLocked() {
    return (await this.#requestJson("GET", "store-lock")).is_locked;
  }

  /**
   * @param {string | undefined} current
   * @param {string} passphrase
   */
  async setStoreLock(current, passphrase) {
    await this.#request("PUT", "store-lock", { current_passphrase: current, passphrase });
  }

  /** @param {string} passphrase */
  async removeStoreLock(passphrase) {
    await this.#request("DELETE", "store-lock", { passphrase });
  }

  /** @param {string} passphrase */
  async unlockStore(passphrase) {
    await this.#request("POST", "unlock", { passphrase });
  }

  /** @returns {Promise<Model.LinkedDevice[]>} */
  async listDevices() {
    return (await this.#requestJson("GET", "devices")).devices;
  }

  /**
   * @param {string} linkRequest
   * @param {string} name
   */
  async linkDevice(linkRequest, name) {
    await this.#request("POST", "devices", { link_request: linkRequest, name: name || undefined });
  }

  /**
   * @param {string} deviceId
   * @param {string} name
   */
  async renameDevice(deviceId, name) {
    await this.#request("PUT", `devices/${deviceId}/name`, { name });
  }

  /** @param {string} deviceId */
  async revokeDevice(deviceId) {
    await this.#request("DELETE", `devices/${deviceId}`);
  }

  /**
   * @param {string} recoveryKey
   * @param {string[]} keptDeviceIds
   */
  async resetDevices(recoveryKey, keptDeviceIds) {
    const body = { recovery_key: recoveryKey, kept_device_ids: keptDeviceIds };
    await this.#request("POST", "devices/reset", body);
  }

  /** @returns {Promise<Model.GroupSummary[]>} */
  async listGroups() {
    return (await this.#requestJson("GET", "groups")).groups;
  }

  /**
   * @param {Model.NewGroup} group
   * @returns {Promise<string>} The group's ID.
   */
  async createGroup(group) {
    return (await this.#requestJson("POST", "groups", group)).group_id;
  }

  /**
   * @param {string} groupId
   * @returns {Promise<Model.GroupDetails>}
   */
  getGroup(groupId) {
    return this.#requestJson("GET", `groups/${groupId}`);
  }

  /**
   * @param {string} groupId
   * @param {string[]} contacts
   * @param {Model.Member["role"]} role
   */
  async addMembers(groupId, contacts, role) {
    await this.#request("POST", `groups/${groupId}/members`, { contacts, role });
  }

  /**
   * @param {string} groupId
   * @param {string} userId
   * @param {{successor?: string, close?: boolean, recovery_key?: string}} [leaveOptions]
   */
  async removeMember(groupId, userId, leaveOptions = {}) {
    await this.#request("DELETE", `groups/${groupId}/members/${userId}`, leaveOptions);
  }

  /**
   * Fails with `not_found` if the addition is no longer queued.
   * @param {string} groupId
   * @param {string} userId
   * @param {boolean} isFailed Keeps the additions that can still be sealed.
   */
  async cancelAddition(groupId, userId, isFailed) {
    const query = formatQuery({ only_failed: isFailed });
    await this.#request("DELETE", `groups/${groupId}/queued-changes/${userId}?${query}`);
  }

  /**
   * @param {string} groupId
   * @param {string} userId
   * @param {Model.Member["role"]} role
   */
  async setRole(groupId, userId, role) {
    await this.#request("PUT", `groups/${groupId}/members/${userId}/role`, { role });
  }

  /**
   * @param {string} groupId
   * @param {string[]} userIds
   */
  async readmitUsers(groupId, userIds) {
    await this.#request("POST", `groups/${groupId}/readmit`, { user_ids: userIds });
  }

  /**
   * @param {string} groupId
   * @param {string} name
   */
  async renameGroup(groupId, name) {
    await this.#request("PUT", `groups/${groupId}/name`, { name });
  }

  /**
   * @param {string} groupId
   * @param {Model.GroupDetails["unsynced_sealing"]} setting
   */
  async setUnsyncedSealing(groupId, setting) {
    await this.#request("PUT", `groups/${groupId}/unsynced-sealing`, { unsynced_sealing: setting });
  }

  /**
   * @param {string} groupId
   * @param {string[]} userIds
   */
  async overrideLookups(groupId, userIds) {
    await this.#request("POST", `groups/${groupId}/override-lookups`, { user_ids: userIds });
  }

  /**
   * @param {string} groupId
   * @param {string} userId
   */
  async dismissAbsence(groupId, userId) {
    await this.#request("DELETE", `groups/${groupId}/absences/${userId}`);
  }

  /**
   * @param {string} groupId
   * @param {string[]} keys
   */
  async dismissKeys(groupId, keys) {
    await this.#request("POST", `groups/${groupId}/dismissed-keys`, { keys });
  }

  /** @param {string} groupId */
  async closeGroup(groupId) {
    await this.#request("POST", `groups/${groupId}/close`);
  }

  /**
   * @param {string} groupId
   * @param {{event_ids: string[]} | {before?: string, max_sequence: number}} selection
   */
  async markRead(groupId, selection) {
    await this.#requestJson("POST", `groups/${groupId}/read`, selection, { hasTimeout: true });
  }

  /**
   * @param {string} groupId
   * @param {string} [before] Counts only the messages above this event.
   * @returns {Promise<number>}
   */
  async countUnread(groupId, before) {
    const path = `groups/${groupId}/unread?${formatQuery({ before })}`;
    return (await this.#requestJson("GET", path)).count;
  }

  /**
   * @param {number} limit
   * @returns {Promise<Model.UrgentList>} The newest arrival first.
   */
  listUrgent(limit) {
    return this.#requestJson("GET", `urgent?limit=${limit}`);
  }

  /**
   * @param {string[]} eventIds
   * @param {number} maxSequence A later edit keeps its mark.
   */
  async dismissUrgentMarks(eventIds, maxSequence) {
    const body = { event_ids: eventIds, max_sequence: maxSequence };
    await this.#request("POST", "urgent/dismiss", body);
  }

  /**
   * @param {string} groupId
   * @param {Model.MessageQuery} query
   * @returns {Promise<Model.MessagePage>}
   */
  async listMessages(groupId, query) {
    const page = await this.#requestJson("GET", `groups/${groupId}/messages?${formatQuery(query)}`);
    for (const message of page.messages) message.group_id = groupId;
    return page;
  }

  /**
   * @param {string} groupId
   * @param {string} eventId
   * @returns {Promise<Model.Message>}
   */
  async getMessage(groupId, eventId) {
    const message = await this.#requestJson("GET", `groups/${groupId}/messages/${eventId}`);
    return { ...message, group_id: groupId };
  }

  /**
   * @param {string} text
   * @param {string | null} cursor
   * @param {number} limit
   * @returns {Promise<Model.SearchPage>}
   */
  searchMessages(text, cursor, limit) {
    const path = `search?limit=${limit}`;
    return this.#requestJson("POST", path, { text, cursor }, { hasTimeout: true });
  }

  /**
   * @param {Model.MessageReference} message
   * @param {string} text
   */
  editMessage({ group_id, event_id }, text) {
    return this.#request("POST", `groups/${group_id}/messages/${event_id}/edit`, { text });
  }

  /** @param {Model.MessageReference} message */
  retractMessage({ group_id, event_id }) {
    return this.#request("POST", `groups/${group_id}/messages/${event_id}/retract`);
  }

  /**
   * @param {Model.MessageReference} message
   * @param {string} groupId
   * @param {string} idempotencyKey
   */
  forwardMessage({ group_id, event_id }, groupId, idempotencyKey) {
    const body = { group_id: groupId, idempotency_key: idempotencyKey };
    return this.#request("POST", `groups/${group_id}/messages/${event_id}/forward`, body);
  }

  /**
   * @param {string} groupId
   * @returns {Promise<Model.GroupChange[]>}
   */
  async listChanges(groupId) {
    return (await this.#requestJson("GET", `groups/${groupId}/changes`)).changes;
  }

  /**
   * @param {string} groupId
   * @param {"html" | "csv"} format
   * @param {number} utcOffsetMinutes
   */
  async readLog(groupId, format, utcOffsetMinutes) {
    const query = formatQuery({ format, utc_offset_minutes: utcOffsetMinutes });
    return (await this.#request("GET", `groups/${groupId}/log?${query}`)).blob();
  }

  /**
   * @param {string} groupId
   * @param {{is_pinned?: boolean, is_muted?: boolean}} change
   */
  setPreferences(groupId, change) {
    return this.#request("POST", `groups/${groupId}/preferences`, change);
  }

  /**
   * @param {{text: string, group_ids: string[], idempotency_key: string}} announcement
   * @returns {Promise<string>}
   */
  async sendAnnouncement(announcement) {
    return (await this.#requestJson("POST", "announcements", announcement)).announcement_id;
  }

  /**
   * @param {number} limit
   * @returns {Promise<Model.AnnouncementSummary[]>}
   */
  async listAnnouncements(limit) {
    return (await this.#requestJson("GET", `announcements?limit=${limit}`)).announcements;
  }

  /**
   * @param {string} announcementId
   * @returns {Promise<Model.Announcement>}
   */
  getAnnouncement(announcementId) {
    return this.#requestJson("GET", `announcements/${announcementId}`);
  }

  /**
   * @param {Model.MessageReference} message
   * @returns {Promise<Model.Receipt[]>}
   */
  async listReceipts({ group_id, event_id }) {
    const path = `groups/${group_id}/messages/${event_id}/receipts`;
    return (await this.#requestJson("GET", path)).recipients;
  }

  /**
   * @param {string} groupId
   * @returns {Promise<Model.StoredComposition[]>}
   */
  async listCompositions(groupId) {
    return (await this.#requestJson("GET", `groups/${groupId}/compositions`)).compositions;
  }

  /**
   * @param {Model.CompositionAddress} address
   * @returns {Promise<Model.StoredComposition>}
   */
  getComposition(address) {
    return this.#requestJson("GET", formatCompositionPath(address));
  }

  /**
   * @param {Model.CompositionAddress} address
   * @param {Model.CompositionFields} fields
   * @param {string} version It fails with `conflict` unless the device has this one.
   * @returns {Promise<Model.StoredComposition>}
   */
  saveComposition(address, fields, version) {
    const path = formatCompositionPath(address, "", { expected_version: version });
    return this.#requestJson("PUT", path, fields, { hasTimeout: true });
  }

  /**
   * @param {Model.CompositionAddress} source
   * @param {string} copyId
   * @returns {Promise<Model.StoredComposition>}
   */
  copyComposition(source, copyId) {
    const path = formatCompositionPath(source, "/copy");
    return this.#requestJson("POST", path, { composition_id: copyId }, { hasTimeout: true });
  }

  /**
   * @param {Model.CompositionAddress} address
   * @param {File} file
   * @param {boolean} keepsMetadata
   * @returns {Promise<Model.StoredFile>}
   */
  addCompositionFile(address, file, keepsMetadata) {
    const { name, type } = file;
    const query = { name, media_type: type || undefined, keep_metadata: keepsMetadata };
    return this.#requestJson("POST", formatCompositionPath(address, "/files", query), file);
  }

  /**
   * @param {Model.CompositionAddress} address
   * @param {string} fileId
   */
  async deleteCompositionFile(address, fileId) {
    const path = formatCompositionPath(address, `/files/${fileId}`, { keep_exclusions: true });
    await this.#request("DELETE", path);
  }

  /**
   * @param {Model.CompositionAddress} address
   * @param {Model.CompositionFields & {file_ids: string[], group_id: string, idempotency_key: string, expected_version: string}} request
   */
  async sendComposition(address, request) {
    const path = formatCompositionPath(address, "/send");
    await this.#requestJson("POST", path, request, { hasTimeout: true });
  }

  /**
   * @param {Model.Message} message
   * @param {Model.ChunkSelection} selection
   * @returns {Promise<ArrayBuffer | Model.DownloadProgress>}
   */
  async readAttachment({ group_id, event_id }, selection) {
    const query = formatQuery({
      only_stored: selection === "none",
      skip_deleted: selection === "undeleted",
    });
    const path = `groups/${group_id}/messages/${event_id}/attachment?${query}`;
    const response = await this.#request("GET", path);
    return response.status === 202 ? response.json() : response.arrayBuffer();
  }

  /**
   * @param {string} groupId
   * @returns {Promise<Model.Operation[]>}
   */
  async listUnsavedOperations(groupId) {
    return (await this.#requestJson("GET", `groups/${groupId}/operations`)).operations;
  }

  /** @param {string} operationId */
  async discardOperation(operationId) {
    await this.#request("DELETE", `operations/${operationId}`);
  }

  /**
   * @param {string} operationId
   * @param {Model.CompositionAddress} address The empty composition that gets its content.
   * @returns {Promise<Model.StoredComposition>}
   */
  editOperation(operationId, { groupId, id }) {
    const body = { group_id: groupId, composition_id: id };
    return this.#requestJson("POST", `operations/${operationId}/edit`, body);
  }

  /** @param {string} operationId */
  async readOperationFile(operationId) {
    return (await this.#request("GET", `operations/${operationId}/attachment`)).blob();
  }

  async exportEvents() {
    const response = await this.#request("POST", "export", { checksums: true });
    return response.blob().catch(() => {
      throw new ApiError("internal", "The export was interrupted, and no file was saved.");
    });
  }

  /**
   * @param {File} file
   * @returns {Promise<Model.ImportReport>}
   */
  importEvents(file) {
    return this.#requestJson("POST", "import", file);
  }

  /** @returns {Promise<Model.StorageUsage>} */
  getStorageUsage() {
    return this.#requestJson("GET", "storage", undefined, { hasTimeout: false });
  }

  /**
   * Deletes stored data. It fails with `conflict` if this device may have the only copy.
   * @param {string} path A result of one of `STORAGE_PATHS`.
   * @param {boolean} force Deletes also the only copy.
   * @returns {Promise<number>} The freed bytes.
   */
  async deleteStoredData(path, force) {
    return (await this.#requestJson("DELETE", `${path}?${formatQuery({ force })}`)).freed_size;
  }

  /**
   * @param {File | string} source A roster or pasted text.
   * @param {string} [groupId] The group that the people would join.
   * @returns {Promise<Model.ContactList>}
   */
  parseContacts(source, groupId) {
    const query = formatQuery({ group_id: groupId });
    return typeof source === "string"
      ? this.#requestJson("POST", `contacts/parse?${query}`, { text: source })
      : this.#requestJson("POST", `rosters/parse?${query}`, source);
  }

  /**
   * @param {string} text
   * @returns {Promise<Model.Position>}
   */
  parsePosition(text) {
    return this.#requestJson("POST", "locations/parse", { text });
  }

  /**
   * @param {string} query
   * @param {string[]} names
   * @returns {Promise<number[]>} The indices of the names that match.
   */
  async matchNames(query, names) {
    return (await this.#requestJson("POST", "names/match", { query, names })).indices;
  }

  /**
   * @param {string} text
   * @returns {Promise<string[]>} Rows of `0` and `1`.
   */
  async encodeQrCode(text) {
    return (await this.#requestJson("POST", "qr-codes/encode", { text })).rows;
  }

  /**
   * @param {Blob} pixels One byte of brightness per pixel.
   * @param {number} width
   * @param {number} height
   * @returns {Promise<string[]>}
   */
  async decodeQrCodes(pixels, width, height) {
    const path = `qr-codes/decode?${formatQuery({ width, height })}`;
    return (await this.#requestJson("POST", path, pixels)).texts;
  }

  /**
   * @param {number} after
   * @returns {Promise<Model.FeedEntry[]>} Empty at the end of the feed.
   */
  async readFeed(after) {
    return (await this.#requestJson("GET", `feed?after=${after}&limit=1000`)).entries;
  }

  /**
   * Yields batches of feed entries until the device stops. It parses the stream itself because
   * `EventSource` cannot send the token in a header.
   * @param {number} after
   * @returns {AsyncGenerator<Model.FeedEntry[]>}
   */
  async *followFeed(after) {
    const headers = { Accept: "text/event-stream" };
    const controller = new AbortController();
    // The device sends a comment every 15 s, so only a dead connection is silent for longer.
    const startTimer = () => setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
    let timer = startTimer();
    const options = { headers, signal: controller.signal };
    const { body } = await this.#request("GET", `feed?after=${after}`, undefined, options);
    if (!body) return;
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop() ?? "";
      const dataLines = lines.filter((line) => line.startsWith("data:"));
      if (dataLines.length > 0) yield dataLines.map((line) => JSON.parse(line.slice(5)));
    }
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async #requestJson(method, path, body, { hasTimeout = method === "GET" } = {}) {
    const signal = hasTimeout ? AbortSignal.timeout(REQUEST_TIMEOUT_MS) : undefined;
    const response = await this.#request(method, path, body, { signal });
    return response.json().catch(() => {
      throw createConnectionError(signal);
    });
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   * @param {{headers?: Record<string, string>, signal?: AbortSignal}} options
   */
  #request(method, path, body, { headers, signal } = {}) {
    const options = { headers: { Authorization: `Bearer ${this.#token}`, ...headers }, signal };
    return sendRequest(this.#fetch, method, `/v1/${path}`, body, options);
  }
}

/**
 * @typedef {{method: string, headers: Record<string, string>, body?: string | Blob, signal?: AbortSignal}} FetchOptions
 * @typedef {(path: string, options: FetchOptions) => Promise<Response>} Fetch
 */

/**
 * Returns a successful response, and otherwise throws an `ApiError`.
 * @param {Fetch} fetchFromDevice
 * @param {string} method
 * @param {string} path
 * @param {object} [body] A `Blob` is sent as it is, and any other value as JSON.
 * @param {{headers?: Record<string, string>, signal?: AbortSignal}} options
 */
export async function sendRequest(
  fetchFromDevice,
  method,
  path,
  body,
  { headers = {}, signal } = {},
) {
  const response = await fetchFromDevice(path, {
    method,
    signal,
    headers,
    body: body instanceof Blob ? body : JSON.stringify(body),
  }).catch(async () => {
    if (body instanceof File && !(await isReadable(body))) {
      const message = "The file cannot be read. It is a directory, or has changed or moved.";
      throw new ApiError("invalid_argument", message);
    }
    throw createConnectionError(signal);
  });
  if (response.ok) return response;
  // The HTTP library refuses an oversized request head with an empty body.
  const message = "The request is too large for the device.";
  const { error } = await response.json().catch(() => ({ error: { code: "internal", message } }));
  throw new ApiError(error.code, error.message);
}

/** @param {AbortSignal | undefined} signal That of the request which got no whole response. */
function createConnectionError(signal) {
  return signal?.aborted
    ? createTimeoutError()
    : new ApiError("unreachable", "Hoska is not running on this device.");
}

/** @param {File} file */
function isReadable(file) {
  const reader = file.stream().getReader();
  return reader.read().then(
    () => reader.cancel().then(() => true),
    () => false,
  );
}

/**
 * @param {Model.CompositionAddress} address
 * @param {Record<string, unknown>} parameters
 */
function formatCompositionPath({ groupId, id }, suffix = "", parameters = {}) {
  const query = formatQuery({ composition_id: id, ...parameters });
  return `groups/${groupId}/composition${suffix}?${query}`;
}

/** @param {Record<string, unknown>} parameters Those that are `undefined` are omitted. */
function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
}
