/** @file The routes under `/v1/enrollment` and `/v1/offboardings`, and their types. */

/**
 * @typedef {"sending" | "pending" | "approved" | "declined" | "link_revoked" | "link_used_up"
 *   | "link_expired"} RequestState
 */

/**
 * @typedef {object} NewLink
 * @property {"person" | "device"} kind
 * @property {string} [label]
 * @property {string[]} [group_ids]
 * @property {number} [max_uses]
 * @property {number} [lifetime_seconds]
 * @property {boolean} [approves_automatically]
 * @property {string} [app_url]
 */

/**
 * @typedef {object} Link
 * @property {string} link_id
 * @property {string} link
 * @property {NewLink["kind"]} kind
 * @property {string} label
 * @property {string[]} group_ids
 * @property {"active" | "expired" | "used_up" | "revoked" | "flooded"} state
 * @property {number} expires_at_ms
 * @property {number} max_uses
 * @property {number} approved_count
 * @property {number} pending_count
 * @property {boolean} approves_automatically
 * @property {string | null} error
 */

/**
 * @typedef {object} EnrollmentRequest
 * @property {string} device_id
 * @property {string} name
 * @property {string} verification_code
 * @property {RequestState} state
 * @property {string | null} warning
 */

/** @typedef {{kind: NewLink["kind"], label: string, issuer_name: string, expires_at_ms: number}} LinkPreview */
/** @typedef {{link: LinkPreview, state: RequestState, verification_code: string}} OwnRequest */

/**
 * @typedef {object} EnrollmentStatus
 * @property {boolean} is_coordinator
 * @property {boolean} is_applicant
 * @property {number} pending_count
 * @property {OwnRequest | null} own_request
 */

/** @typedef {{user_id: string, name: string, group_id: string, state: string}} Offboarding */

export const LINK_PREFIX = "hoska-enroll-";

export class EnrollmentApi {
  #request;
  #requestJson;

  /**
   * @param {(method: string, path: string, body?: object) => Promise<unknown>} request
   * @param {(method: string, path: string, body?: object) => Promise<any>} requestJson
   */
  constructor(request, requestJson) {
    this.#request = request;
    this.#requestJson = requestJson;
  }

  /** @returns {Promise<EnrollmentStatus>} */
  getStatus() {
    return this.#requestJson("GET", "enrollment");
  }

  /** @returns {Promise<Offboarding[]>} */
  async listOffboardings() {
    return (await this.#requestJson("GET", "offboardings")).offboardings;
  }

  /** @param {string} link */
  async sendRequest(link) {
    await this.#request("POST", "enrollment/request", { link });
  }

  /** @returns {Promise<Link[]>} The newest first. */
  async listLinks() {
    return (await this.#requestJson("GET", "enrollment/links")).links;
  }

  /**
   * @param {NewLink} settings
   * @returns {Promise<Link>}
   */
  createLink(settings) {
    return this.#requestJson("POST", "enrollment/links", settings);
  }

  /** @param {string} linkId */
  async revokeLink(linkId) {
    await this.#request("DELETE", `enrollment/links/${linkId}`);
  }

  /**
   * @param {string} linkId
   * @returns {Promise<EnrollmentRequest[]>}
   */
  async listRequests(linkId) {
    return (await this.#requestJson("GET", `enrollment/links/${linkId}/requests`)).requests;
  }

  /**
   * @param {string} linkId
   * @param {"approve" | "decline"} decision
   * @param {string[]} deviceIds
   */
  async decideRequests(linkId, decision, deviceIds) {
    await this.#request("POST", `enrollment/links/${linkId}/${decision}`, {
      device_ids: deviceIds,
    });
  }
}
