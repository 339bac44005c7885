/** @file The routes of `crates/hoska-browser/src/host.rs`. */

import { ApiError, hasErrorCode, sendRequest } from "../public/js/api.js";

/** @import {Fetch} from "../public/js/api.js" */

export class AppApi {
  #fetch;

  /** @param {Fetch} fetch */
  constructor(fetch) {
    this.#fetch = fetch;
  }

  /** @returns {Promise<boolean>} */
  async hasDevice() {
    for (;;) {
      try {
        return (await (await this.#request("GET", "device")).json()).exists;
      } catch (error) {
        // The device has moved to another tab, and the next request waits for that.
        if (!hasErrorCode(error, "unreachable")) throw error;
      }
    }
  }

  /**
   * @param {string} link
   * @returns {Promise<import("../public/js/enrollment-api.js").LinkPreview>}
   */
  async previewLink(link) {
    return (await this.#request("POST", "link-preview", { link })).json();
  }

  /**
   * @param {{mode: string} & Record<string, string | undefined>} fields
   * @returns {Promise<{device_id: string, recovery_key: string | null}>}
   */
  async stageDevice(fields) {
    return (await this.#request("PUT", "staged-device", fields)).json();
  }

  /** @param {string} deviceId */
  async commitDevice(deviceId) {
    await this.#request("PUT", "device", { device_id: deviceId });
  }

  /** @param {string} passphrase If it is empty, the recovery key opens the backup. */
  async createBackup(passphrase) {
    const response = await this.#request("POST", "backup", { secret: passphrase || undefined });
    return response.blob().catch(() => {
      throw new ApiError("conflict", "The backup was interrupted, and no file was saved.");
    });
  }

  /**
   * @param {Blob} file
   * @param {string} secret
   */
  async restoreBackup(file, secret) {
    await this.#request("PUT", "backup", file);
    await this.#request("POST", "restore", { secret });
  }

  /**
   * @param {string} network
   * @param {string} [passphrase] That of a locked store.
   */
  async setNetwork(network, passphrase) {
    await this.#request("PUT", "network", { network, passphrase });
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  #request(method, path, body) {
    return sendRequest(this.#fetch, method, `/app/${path}`, body);
  }
}
