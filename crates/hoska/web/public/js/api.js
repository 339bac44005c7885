/** @file The device's HTTP API, with one method per route. */

/** @import * as Model from "./model.js" */

/** A request that the device refused, or that did not reach it. */
export class ApiError extends Error {
  /**
   * @param {string} code An error code of the API, or `unreachable`.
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

export class Api {
  #token;

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /** @returns {Promise<Model.Identity>} */
  getIdentity() {
    return this.#requestJson("GET", "me");
  }

  /** @returns {Promise<Model.Connectivity>} */
  getConnectivity() {
    return this.#requestJson("GET", "connectivity");
  }

  /** @returns {Promise<Model.Status>} */
  getStatus() {
    return this.#requestJson("GET", "status");
  }

  /** @returns {Promise<Model.Missing[]>} */
  async listMissing() {
    return (await this.#requestJson("GET", "held?limit=1000")).missing;
  }

  /** @returns {Promise<Model.LinkedDevice[]>} */
  async listDevices() {
    return (await this.#requestJson("GET", "devices")).devices;
  }

  /** @param {string} linkRequest */
  async linkDevice(linkRequest) {
    await this.#request("POST", "devices", { link_request: linkRequest });
  }

  /** @param {string} deviceId */
  async revokeDevice(deviceId) {
    await this.#request("DELETE", `devices/${deviceId}`);
  }

  /** @returns {Promise<Model.GroupSummary[]>} */
  async listGroups() {
    return (await this.#requestJson("GET", "groups")).groups;
  }

  /**
   * @param {{name: string, contacts: string[], direct: boolean}} group
   * @returns {Promise<string>} The group's ID.
   */
  async createGroup(group) {
    return (await this.#requestJson("POST", "groups", group)).group_id;
  }

  /**
   * @param {string} groupId
   * @returns {Promise<{members: Model.Member[], missed_count: number}>}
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
   * @param {string} [recoveryKey]
   */
  async removeMember(groupId, userId, recoveryKey) {
    const body = { recovery_key: recoveryKey };
    await this.#request("DELETE", `groups/${groupId}/members/${userId}`, body);
  }

  /**
   * @param {string} groupId
   * @param {number} maxUnreadCount
   */
  async markRead(groupId, maxUnreadCount) {
    await this.#request("POST", `groups/${groupId}/read`, { max_unread_count: maxUnreadCount });
  }

  /**
   * Lists messages from the newest.
   * @param {string} groupId
   * @param {string} cursor Empty for the first page.
   * @param {number} limit
   * @returns {Promise<Model.MessagePage>}
   */
  async listMessages(groupId, cursor, limit) {
    const query = formatQuery({ order: "descending", cursor, limit });
    const page = await this.#requestJson("GET", `groups/${groupId}/messages?${query}`);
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
   * @param {string} groupId
   * @param {Model.NewMessage} message
   */
  async sendMessage(groupId, message) {
    await this.#request("POST", `groups/${groupId}/messages`, message);
  }

  /**
   * @param {string} groupId
   * @param {Model.NewMessage} message
   * @param {File} file
   */
  async sendFile(groupId, message, file) {
    const query = formatQuery({ ...message, name: file.name, media_type: file.type || undefined });
    await this.#request("POST", `groups/${groupId}/files?${query}`, file);
  }

  /**
   * @param {Model.Message} message
   * @returns {Promise<ArrayBuffer | Model.DownloadProgress>}
   */
  async readAttachment({ group_id, event_id }) {
    const path = `groups/${group_id}/messages/${event_id}/attachment`;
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

  async exportEvents() {
    return (await this.#request("POST", "export", {})).blob();
  }

  /**
   * @param {File} file
   * @returns {Promise<{accepted: number, duplicate: number, invalid: number}>}
   */
  importEvents(file) {
    return this.#requestJson("POST", "import", file);
  }

  /**
   * @param {File} file
   * @returns {Promise<string[]>}
   */
  async parseRoster(file) {
    return (await this.#requestJson("POST", "rosters/parse", file)).contacts;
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
   * Yields batches of feed entries until the device stops. It parses the stream itself because
   * `EventSource` cannot send the token in a header.
   * @param {number} after
   * @returns {AsyncGenerator<Model.FeedEntry[]>}
   */
  async *followFeed(after) {
    const headers = { Accept: "text/event-stream" };
    const { body } = await this.#request("GET", `feed?after=${after}`, undefined, headers);
    if (!body) return;
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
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
  async #requestJson(method, path, body) {
    return (await this.#request(method, path, body)).json();
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body] A `Blob` is sent as it is, and any other value as JSON.
   * @param {Record<string, string>} [headers]
   */
  async #request(method, path, body, headers) {
    const response = await fetch(`/v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${this.#token}`, ...headers },
      body: body instanceof Blob ? body : JSON.stringify(body),
    }).catch(() => {
      throw new ApiError("unreachable", "Hoska is not running on this device.");
    });
    if (response.ok) return response;
    // The HTTP library refuses an oversized request head with an empty body.
    const message = `The device refused the request: ${response.statusText}.`;
    const { error } = await response.json().catch(() => ({ error: { code: "internal", message } }));
    throw new ApiError(error.code, error.message);
  }
}

/** @param {Record<string, unknown>} parameters Those that are `undefined` are omitted. */
function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
}
