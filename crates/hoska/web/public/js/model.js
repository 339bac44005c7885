/** @file The JSON types of the HTTP API, as far as the client uses them. See docs/api.md. */

/**
 * @typedef {object} Identity
 * @property {string | null} user_id
 * @property {string} device_id
 * @property {string | null} name
 * @property {string | null} contact
 * @property {string | null} link_request
 * @property {boolean} is_revoked
 * @property {string} [warning]
 */

/**
 * Why a group's messages stay queued.
 * @typedef {object} SealingBlocker
 * @property {"unsynced" | "incomplete_lookup" | "unopened_key" | "reverted_exclusion" | "undecided_exclusion" | "pending" | "dropped" | "upgrade_required"} kind
 * @property {string[]} user_ids
 * @property {string[]} device_ids
 * @property {boolean} is_held Whether only the group's setting keeps it.
 * @property {string} message
 */

/**
 * @typedef {object} GroupSummary
 * @property {string} group_id
 * @property {string} name
 * @property {boolean} direct
 * @property {boolean} is_member
 * @property {"member" | "removed" | "dropped" | "device_revoked" | "device_pending"} membership
 * @property {boolean} is_closed
 * @property {boolean} needs_upgrade
 * @property {number} dropped_count Zero unless the user is an admin.
 * @property {number} absence_count Zero unless the user is an admin.
 * @property {boolean} has_absence
 * @property {SealingBlocker | null} sealing_blocker
 * @property {number} restored_count
 * @property {number} unread_count
 * @property {number} last_sequence
 * @property {number} urgent_count
 * @property {boolean} has_composition
 * @property {boolean} is_pinned
 * @property {boolean} is_muted
 * @property {number} queued_count
 * @property {number} sealed_count
 * @property {number} failed_count
 * @property {number} failed_change_count
 */

/** @typedef {{user_id: string, name: string, role: "member" | "admin", contact: string, device_ids: string[]}} Member */
/** @typedef {Omit<Member, "contact" | "device_ids"> & {added_by_user_id: string, added_by_name: string, added_by_device_id: string}} DroppedUser */
/** @typedef {{user_id: string, name: string, role: Member["role"] | null, is_removal: boolean, error: string | null}} QueuedChange */
/** @typedef {{name: string, error: string | null}} QueuedRename */
/** @typedef {{name: string, contacts: string[], direct: boolean, predecessor?: string}} NewGroup */
/** @typedef {GroupSummary & {provisionally_marked_device_ids: string[], unopened_keys: string[], unsynced_sealing: "allow" | "hold", predecessor: string | null, members: Member[], missed_count: number, dropped_users: DroppedUser[], members_with_absence: string[], queued_changes: QueuedChange[], queued_rename: QueuedRename | null}} GroupDetails */
/** @typedef {{device_id: string, is_live: boolean, name: string | null, linked_at_ms: number | null}} LinkedDevice */
/** @typedef {{latitude: number, longitude: number, accuracy_meters?: number | null}} Position */
/** @typedef {{name: string, media_type: string, size: number}} Attachment */
/** @typedef {{received_count: number, chunk_count: number, is_requested: boolean}} DownloadProgress */
/** @typedef {"all" | "undeleted" | "none"} ChunkSelection The missing chunks that a read requests. */

/**
 * @typedef {object} CompositionFields
 * @property {string} text
 * @property {string | null} parent
 * @property {boolean} urgent
 * @property {Position | null} location
 * @property {string[]} excluded_user_ids Those whose queued additions an edited draft preceded.
 */

/** @typedef {Attachment & {file_id: string}} StoredFile */
/** @typedef {CompositionFields & {composition_id: string, files: StoredFile[], version: string}} StoredComposition */
/** @typedef {{groupId: string, id: string}} CompositionAddress */

/**
 * @typedef {object} Message
 * @property {string} group_id Added by the client.
 * @property {string} event_id
 * @property {number} sequence
 * @property {number} epoch
 * @property {string} author_user_id
 * @property {string} author_device_id
 * @property {string} author_name
 * @property {string | null} text
 * @property {string | null} parent
 * @property {boolean} after_removal
 * @property {boolean} sealed_unsynced
 * @property {boolean} follows_gap
 * @property {number} sent_at_ms
 * @property {boolean} urgent
 * @property {Position | null} location
 * @property {Attachment | null} attachment
 * @property {string | null} operation_id Set if this device has its send.
 * @property {string[]} acknowledged_by
 * @property {number | null} recipient_count Set if this device sent it and collects receipts.
 * @property {boolean} is_unread
 * @property {boolean} has_urgent_mark
 * @property {Correction | null} edit
 * @property {Correction | null} retraction
 * @property {boolean} is_content_missing It was erased for a retraction that no longer counts.
 */

/** @typedef {{event_id: string, sequence: number, user_id: string, name: string, sent_at_ms: number, operation_id: string | null}} Correction */
/** @typedef {Message & {excerpt: {before: string, matched: string, after: string}}} SearchHit */
/** @typedef {{messages: SearchHit[], next_cursor: string | null, unavailable_count: number}} SearchPage */
/** @typedef {{messages: Message[], next_cursor: string | null}} MessagePage */
/** @typedef {Pick<Message, "group_id" | "event_id">} MessageReference */
/** @typedef {{count: number, messages: Message[]}} UrgentList */
/** @typedef {{user_id: string, name: string, is_acknowledged: boolean, is_member: boolean}} Receipt */

/** @typedef {{announcement_id: string, text: string | null, sent_at_ms: number, group_count: number}} AnnouncementSummary */
/** @typedef {AnnouncementSummary & {operations: Operation[], recipients: Receipt[]}} Announcement */

/**
 * A change of a group or its members, which follows the messages of its epoch.
 * @typedef {object} GroupChange
 * @property {string} event_id
 * @property {number} epoch
 * @property {"create" | "add" | "promote" | "demote" | "remove" | "leave" | "rename" | "close"} action
 * @property {{user_id: string, name: string}} actor
 * @property {{user_id: string, name: string}[]} users
 * @property {string | null} name
 * @property {boolean} is_void
 */

/**
 * @typedef {object} MessageQuery
 * @property {"ascending" | "descending"} order
 * @property {string} [from] The event ID of the first message.
 * @property {string} [cursor]
 * @property {boolean} [unread]
 * @property {number} [limit]
 */

/**
 * @typedef {object} Operation
 * @property {string} operation_id
 * @property {string} group_id
 * @property {"queued" | "sealed" | "saved" | "failed"} state
 * @property {string | null} event_id
 * @property {string[]} relays
 * @property {string | null} error
 * @property {string | null} text
 * @property {string | null} parent
 * @property {boolean} urgent
 * @property {Position | null} location
 * @property {Attachment | null} attachment
 * @property {number | null} sent_at_ms
 * @property {{target_event_id: string, is_retraction: boolean} | null} correction
 */

/**
 * @typedef {object} FeedEntry
 * @property {number} sequence
 * @property {"applied" | "opaque" | "rejected" | "expired" | "flagged"} change
 * @property {string} event_id
 * @property {"create" | "membership" | "key" | "message" | "correction" | "chunk" | "notice"} kind
 * @property {object} [membership] Set if the event changes the group or its members.
 * @property {string} [target_event_id] The message that a correction changes.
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
 * @property {number} pending_exclusions
 * @property {number} unsaved_imports
 * @property {number} saved_imports
 * @property {number} carried The part of `held` that belongs to groups that the user is not in.
 * @property {boolean} is_storage_full
 * @property {number} sequence
 */

/**
 * A removal, revocation or reset of this device that too few relays have confirmed.
 * @typedef {object} PendingExclusion
 * @property {"removal" | "revocation" | "reset"} kind
 * @property {string | null} group_id
 * @property {string} user_id
 * @property {string} name
 * @property {string | null} device_id
 */

/**
 * @typedef {object} Missing
 * @property {string} group_id
 * @property {"event" | "key" | "link" | "upgrade"} reason
 * @property {number} waiting_count
 * @property {number} request_count
 * @property {boolean} is_carried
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
 * @property {boolean} is_credential_refused
 * @property {number} push_relay_count
 * @property {string | null} push_error
 * @property {string | null} last_error
 */

/**
 * Someone in a roster or in pasted text.
 * @typedef {object} Person
 * @property {string} user_id
 * @property {string} name
 * @property {string} contact
 * @property {"new" | "unchanged" | "updated" | "duplicate" | "removed"} status
 * @property {number | null} row The spreadsheet's row.
 * @property {string | null} label The name in that row.
 */

/** @typedef {{people: Person[], skipped_rows: {row: number, text: string}[]}} ContactList */

/**
 * @typedef {object} ImportReport
 * @property {number} accepted
 * @property {number} duplicate
 * @property {number} invalid
 * @property {boolean} is_verified
 * @property {{message: string}} [defect]
 */

/** @typedef {{group_id: string, message_size: number, file_size: number}} GroupUsage */
/** @typedef {{store_size: number, carried_size: number, groups: GroupUsage[]}} StorageUsage */

export const MAX_ATTACHMENT_SIZE = 16 * 1024 * 1024;
export const MAX_LIST_LENGTH = 10_000;
