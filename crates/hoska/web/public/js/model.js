/** @file The JSON types of the HTTP API, as far as the client uses them. See docs/api.md. */

/**
 * @typedef {object} Identity
 * @property {string | null} user_id
 * @property {string} device_id
 * @property {string | null} name
 * @property {string | null} contact
 * @property {string | null} link_request
 */

/**
 * @typedef {object} GroupSummary
 * @property {string} group_id
 * @property {string} name
 * @property {boolean} direct
 * @property {boolean} is_member
 * @property {number} unread_count
 * @property {number} last_sequence
 * @property {number} read_sequence
 */

/** @typedef {{user_id: string, name: string, role: "member" | "admin", contact: string}} Member */
/** @typedef {{device_id: string, is_live: boolean}} LinkedDevice */
/** @typedef {{latitude: number, longitude: number}} Position */
/** @typedef {{name: string, media_type: string, size: number}} Attachment */
/** @typedef {{received_count: number, chunk_count: number}} DownloadProgress */

/**
 * @typedef {object} NewMessage
 * @property {string} text
 * @property {string} idempotency_key
 * @property {boolean} urgent
 * @property {string} [parent]
 * @property {Position} [location]
 */

/**
 * @typedef {object} Message
 * @property {string} group_id Added by the client.
 * @property {string} event_id
 * @property {number} sequence
 * @property {string} author_user_id
 * @property {string} author_device_id
 * @property {string} author_name
 * @property {string | null} text
 * @property {string | null} parent
 * @property {boolean} after_removal
 * @property {boolean} follows_gap
 * @property {number} sent_at_ms
 * @property {boolean} urgent
 * @property {Position | null} location
 * @property {Attachment | null} attachment
 * @property {string[]} acknowledged_by
 */

/** @typedef {{messages: Message[], next_cursor: string | null}} MessagePage */

/**
 * @typedef {object} Operation
 * @property {string} operation_id
 * @property {"queued" | "sealed" | "saved" | "failed"} state
 * @property {string | null} event_id
 * @property {string[]} relays
 * @property {string | null} error
 * @property {string | null} text
 */

/**
 * @typedef {object} FeedEntry
 * @property {number} sequence
 * @property {"applied" | "opaque" | "rejected" | "expired" | "flagged"} change
 * @property {string} event_id
 * @property {"create" | "membership" | "key" | "message" | "chunk" | "notice"} kind
 * @property {string | null} group_id
 */

/**
 * @typedef {object} Status
 * @property {number} applied
 * @property {number} held
 * @property {number} rejected
 * @property {number} expired
 * @property {number} pending
 * @property {number} unsaved
 * @property {number} sequence
 */

/**
 * @typedef {object} Missing
 * @property {string} group_id
 * @property {"event" | "key" | "link" | "quota"} reason
 * @property {number} waiting_count
 * @property {number} request_count
 */

/**
 * @typedef {object} Connectivity
 * @property {string | null} edge
 * @property {string | null} standby
 * @property {number | null} round_trip_ms
 * @property {boolean} is_caught_up
 * @property {number} backlog_remaining
 * @property {number} backlog_downloaded
 * @property {number} received_bytes
 * @property {number} sent_bytes
 * @property {string | null} lan_address
 * @property {number} lan_peer_count
 * @property {string | null} last_error
 */

export const MAX_ATTACHMENT_SIZE = 16 * 1024 * 1024;
export const MAX_LIST_LENGTH = 10_000;
