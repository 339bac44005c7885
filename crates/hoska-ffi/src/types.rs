//! Declares the types of [`hoska_device::model`] to UniFFI. That module documents them.
//!
//! The compiler checks each declaration against the original, so the bindings cannot drift.

use std::fmt::Display;
use std::net::SocketAddr;
use std::str::FromStr;

use hoska_device::LanOptions;
use hoska_device::model::*;
use hoska_device::sync::Connectivity;

use crate::error::HoskaError;

/// Makes each type a string in the foreign languages. IDs are hexadecimal, as in the HTTP API.
macro_rules! declare_strings {
    ($($name:ident),*) => {$(
        uniffi::custom_type!($name, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| Ok(parse_text(stringify!($name), &text)?),
        });
    )*};
}

declare_strings!(DeviceId, EventId, GroupId, LinkId, OperationId, RelayId, SocketAddr, UserId);

// UniFFI has no `usize`.
type Count = usize;
uniffi::custom_type!(Count, u64, {
    remote,
    lower: |count| count as u64,
    try_lift: |count| Ok(count.try_into()?),
});

fn parse_text<Value: FromStr<Err: Display>>(kind: &str, text: &str) -> Result<Value, HoskaError> {
    text.parse().map_err(|error| HoskaError::InvalidArgument(format!("invalid {kind}: {error}")))
}

#[uniffi::remote(Record)]
struct Identity {
    user_id: Option<UserId>,
    device_id: DeviceId,
    name: Option<String>,
    contact: Option<String>,
    link_request: Option<String>,
    is_revoked: bool,
    warning: Option<String>,
}

#[uniffi::remote(Record)]
struct LinkedDevice {
    device_id: DeviceId,
    is_live: bool,
    name: Option<String>,
    linked_at_ms: Option<u64>,
}

#[uniffi::remote(Enum)]
enum Role {
    Member,
    Admin,
}

#[uniffi::remote(Record)]
struct NewGroup {
    name: String,
    #[uniffi(default)]
    contacts: Vec<String>,
    #[uniffi(default)]
    direct: bool,
    #[uniffi(default)]
    predecessor: Option<GroupId>,
}

#[uniffi::remote(Enum)]
enum Membership {
    Member,
    Removed,
    Dropped,
    DeviceRevoked,
    DevicePending,
}

#[uniffi::remote(Record)]
struct GroupSummary {
    group_id: GroupId,
    name: String,
    direct: bool,
    is_member: bool,
    membership: Membership,
    is_closed: bool,
    needs_upgrade: bool,
    dropped_count: u64,
    absence_count: u64,
    has_absence: bool,
    sealing_blocker: Option<SealingBlocker>,
    restored_count: u64,
    unread_count: u64,
    urgent_count: u64,
    has_composition: bool,
    outbox: OutboxCounts,
    read_sequence: Sequence,
    last_sequence: Sequence,
    is_pinned: bool,
    is_muted: bool,
}

#[uniffi::remote(Record)]
struct GroupDetails {
    summary: GroupSummary,
    predecessor: Option<GroupId>,
    peer_user_id: Option<UserId>,
    missed_count: u64,
    members: Vec<Member>,
    dropped_users: Vec<DroppedUser>,
    members_with_absence: Vec<UserId>,
    queued_changes: Vec<QueuedChange>,
    queued_rename: Option<QueuedRename>,
    unsynced_sealing: UnsyncedSealing,
    provisionally_marked_device_ids: Vec<DeviceId>,
    blocked_by: Vec<UserId>,
    unopened_keys: Vec<EventId>,
}

#[uniffi::remote(Record)]
struct DroppedUser {
    user_id: UserId,
    name: String,
    role: Role,
    added_by_user_id: UserId,
    added_by_name: String,
    added_by_device_id: DeviceId,
}

#[uniffi::remote(Record)]
struct QueuedChange {
    user_id: UserId,
    name: String,
    role: Option<Role>,
    is_removal: bool,
    error: Option<String>,
}

#[uniffi::remote(Record)]
struct QueuedRename {
    name: String,
    error: Option<String>,
}

#[uniffi::remote(Record)]
struct OutboxCounts {
    queued_count: u64,
    sealed_count: u64,
    failed_count: u64,
    failed_change_count: u64,
}

#[uniffi::remote(Record)]
struct Member {
    user_id: UserId,
    name: String,
    role: Role,
    contact: String,
    #[uniffi(default)]
    device_ids: Vec<DeviceId>,
}

#[uniffi::remote(Record)]
struct Location {
    latitude: f64,
    longitude: f64,
    #[uniffi(default)]
    accuracy_meters: Option<u32>,
}

#[uniffi::remote(Record)]
struct NewMessage {
    text: String,
    #[uniffi(default)]
    parent: Option<EventId>,
    #[uniffi(default)]
    idempotency_key: Option<String>,
    #[uniffi(default)]
    urgent: bool,
    #[uniffi(default)]
    location: Option<Location>,
}

#[uniffi::remote(Enum)]
enum OperationState {
    Queued,
    Sealed,
    Saved,
    Failed,
}

#[uniffi::remote(Record)]
struct Operation {
    operation_id: OperationId,
    group_id: GroupId,
    state: OperationState,
    event_id: Option<EventId>,
    relays: Vec<RelayId>,
    error: Option<String>,
    text: Option<String>,
    parent: Option<EventId>,
    urgent: bool,
    location: Option<Location>,
    attachment: Option<Attachment>,
    sent_at_ms: Option<u64>,
    blocker: Option<SealingBlocker>,
    sealed_unsynced: bool,
    last_sync_ms: Option<u64>,
    correction: Option<QueuedCorrection>,
}

#[uniffi::remote(Record)]
struct Attachment {
    name: String,
    media_type: String,
    size: u64,
}

/// How much of an attachment a device has.
#[derive(uniffi::Record)]
pub struct Download {
    /// The file, once it is complete.
    content: Option<Vec<u8>>,
    /// The fraction of the chunks that have arrived, from 0 to 1.
    progress: f64,
}

impl From<AttachmentContent> for Download {
    fn from(content: AttachmentContent) -> Self {
        match content {
            AttachmentContent::Complete(bytes) => Self { content: Some(bytes), progress: 1.0 },
            AttachmentContent::Partial { received_count, chunk_count } => {
                Self { content: None, progress: received_count as f64 / chunk_count as f64 }
            }
        }
    }
}

#[uniffi::remote(Record)]
struct Message {
    event_id: EventId,
    sequence: Sequence,
    epoch: u32,
    author_user_id: UserId,
    author_name: String,
    author_device_id: DeviceId,
    text: Option<String>,
    parent: Option<EventId>,
    after_removal: bool,
    sealed_unsynced: bool,
    follows_gap: bool,
    sent_at_ms: u64,
    urgent: bool,
    location: Option<Location>,
    attachment: Option<Attachment>,
    operation_id: Option<OperationId>,
    acknowledged_by: Vec<UserId>,
    recipient_count: Option<u32>,
    is_unread: bool,
    has_urgent_mark: bool,
    edit: Option<Correction>,
    retraction: Option<Correction>,
    is_content_missing: bool,
}

#[uniffi::remote(Enum)]
enum Order {
    Ascending,
    Descending,
}

#[uniffi::remote(Record)]
struct MessagePage {
    messages: Vec<Message>,
    next_cursor: Option<String>,
}

#[uniffi::remote(Enum)]
enum Change {
    Applied,
    Opaque,
    Rejected,
    Expired,
    Flagged,
}

#[uniffi::remote(Enum)]
enum EventKind {
    Create,
    Membership,
    Key,
    Message,
    Correction,
    Chunk,
    Notice,
}

#[uniffi::remote(Record)]
struct FeedEntry {
    sequence: Sequence,
    change: Change,
    event_id: EventId,
    kind: EventKind,
    group_id: Option<GroupId>,
    dependencies: Vec<EventId>,
    reason: Option<String>,
    is_duplicate: bool,
    membership: Option<MembershipEvent>,
    target_event_id: Option<EventId>,
}

#[uniffi::remote(Record)]
struct MembershipEvent {
    actor_user_id: UserId,
    actor_device_id: DeviceId,
    changes: Vec<MembershipChange>,
}

#[uniffi::remote(Record)]
struct MembershipChange {
    action: MembershipAction,
    user_id: Option<UserId>,
    name: Option<String>,
    role: Option<Role>,
}

#[uniffi::remote(Enum)]
enum MembershipAction {
    Grant,
    Remove,
    Leave,
    Demote,
    Ratify,
    Cutoff,
    Restore,
    UpdateDevices,
    Rename,
    Close,
    DismissKeys,
    HoldUnsyncedSealing,
    AllowUnsyncedSealing,
}

#[uniffi::remote(Enum)]
enum EventState {
    Held,
    Applied,
    Opaque,
    Rejected,
    Expired,
}

#[uniffi::remote(Record)]
struct Status {
    applied: u64,
    opaque: u64,
    held: u64,
    rejected: u64,
    expired: u64,
    pending: u64,
    unsaved: u64,
    sequence: Sequence,
    carried: u64,
    unsaved_imports: u64,
    saved_imports: u64,
    is_storage_full: bool,
    #[uniffi(default = 0)]
    pending_exclusions: u64,
}

#[uniffi::remote(Enum)]
enum ExclusionKind {
    Removal,
    Revocation,
    Reset,
}

#[uniffi::remote(Record)]
struct PendingExclusion {
    kind: ExclusionKind,
    group_id: Option<GroupId>,
    user_id: UserId,
    name: String,
    device_id: Option<DeviceId>,
}

#[uniffi::remote(Enum)]
enum MissingReason {
    Event,
    Key,
    Link,
    Upgrade,
}

#[uniffi::remote(Record)]
struct Missing {
    event_id: EventId,
    group_id: GroupId,
    reason: MissingReason,
    waiting_count: u64,
    request_count: u32,
    is_carried: bool,
}

#[uniffi::remote(Record)]
struct ImportCounts {
    accepted: u64,
    duplicate: u64,
    invalid: u64,
}

#[uniffi::remote(Record)]
struct Connectivity {
    edge: Option<RelayId>,
    standby: Option<RelayId>,
    round_trip_ms: Option<u64>,
    is_caught_up: bool,
    is_low_power: bool,
    backlog_remaining: u64,
    backlog_downloaded: u64,
    failover_count: u64,
    received_bytes: u64,
    sent_bytes: u64,
    lan_address: Option<String>,
    lan_peer_count: Count,
    last_error: Option<String>,
    #[uniffi(default)]
    is_credential_refused: bool,
    #[uniffi(default)]
    push_relay_count: Count,
    #[uniffi(default)]
    push_error: Option<String>,
}

#[uniffi::remote(Record)]
struct LanOptions {
    #[uniffi(default)]
    listen_address: Option<SocketAddr>,
    #[uniffi(default)]
    peer_addresses: Vec<String>,
    #[uniffi(default)]
    discover: bool,
}
