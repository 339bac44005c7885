//! The values that applications pass to and get from a device. They serialize as the HTTP API.

pub use hoska_group::{DeviceId, OperationId, UserId};
pub use hoska_wire::{EventId, RelayId};
use serde::{Deserialize, Serialize};

/// The longest message text, in bytes of UTF-8.
pub const MAX_TEXT_LENGTH: usize = 64 << 10;
/// The largest attachment, in bytes.
pub const MAX_ATTACHMENT_SIZE: usize = 16 << 20;
/// The most items in one page or batch.
pub const MAX_PAGE_LENGTH: usize = 10_000;

/// A group is identified by the ID of its create event, which is also its topic.
pub type GroupId = hoska_wire::Topic;
/// A position in the feed. The first entry has a sequence above 0.
pub type Sequence = u64;

/// Who a device is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Identity {
    /// `None` until the device is linked.
    pub user_id: Option<UserId>,
    /// The device.
    pub device_id: DeviceId,
    /// The user's display name.
    pub name: Option<String>,
    /// What others need to add the user to a group.
    pub contact: Option<String>,
    /// What a sibling needs to link this device. `None` once it is linked.
    pub link_request: Option<String>,
}

/// One of the user's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LinkedDevice {
    /// The device.
    pub device_id: DeviceId,
    /// False once the device is revoked.
    pub is_live: bool,
}

/// What a member may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Sends and reads.
    #[default]
    Member,
    /// Also adds members, and removes members and junior admins.
    Admin,
}

/// A group to create.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NewGroup {
    /// The name.
    pub name: String,
    /// The initial members besides the creator.
    #[serde(default)]
    pub contacts: Vec<String>,
    /// A direct conversation has exactly one contact and never admits another.
    #[serde(default)]
    pub direct: bool,
    /// The group that this one replaces.
    #[serde(default)]
    pub predecessor: Option<GroupId>,
}

/// An entry of the list of groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupSummary {
    /// The group.
    pub group_id: GroupId,
    /// The name.
    pub name: String,
    /// Whether it is a direct conversation.
    pub direct: bool,
    /// False once the user has left or was removed, or this device was revoked.
    pub is_member: bool,
    /// The messages of other users that were applied since the group was marked as read, without
    /// those that are marked `after_removal`.
    pub unread_count: u64,
    /// The `last_sequence` when the group was marked as read. Messages above it are unread.
    pub read_sequence: Sequence,
    /// The feed sequence of the group's latest event, by which groups sort by activity.
    pub last_sequence: Sequence,
}

/// A group in its current state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupDetails {
    /// The fields of its list entry.
    #[serde(flatten)]
    pub summary: GroupSummary,
    /// The group that this one replaces.
    pub predecessor: Option<GroupId>,
    /// The messages that relays deleted after their retention period before this device had them.
    /// It decreases when a file or another device supplies them.
    pub missed_count: u64,
    /// The live members, by ascending ID.
    pub members: Vec<Member>,
}

/// A live member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Member {
    /// The user.
    pub user_id: UserId,
    /// The name that the user chose.
    pub name: String,
    /// The role.
    pub role: Role,
    /// What is needed to add the user to another group.
    pub contact: String,
}

/// A position on Earth, in WGS 84 degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Location {
    /// From -90 to 90.
    pub latitude: f64,
    /// From -180 to 180.
    pub longitude: f64,
}

/// A message to send.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NewMessage {
    /// Up to [`MAX_TEXT_LENGTH`] bytes.
    pub text: String,
    /// The message that this one replies to.
    #[serde(default)]
    pub parent: Option<EventId>,
    /// A repeated key returns the first operation and sends nothing.
    #[serde(default)]
    pub idempotency_key: Option<String>,
    /// An urgent message goes ahead of any backlog and asks for acknowledgments.
    #[serde(default)]
    pub urgent: bool,
    /// A location that the text describes.
    #[serde(default)]
    pub location: Option<Location>,
}

/// The progress of a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum OperationState {
    /// A durable draft that waits for the group's control events to be synchronized.
    Queued,
    /// An event that fewer than two relays have acknowledged.
    Sealed,
    /// An event that two relays store.
    Saved,
    /// A draft that can never be sealed.
    Failed,
}

/// A send.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Operation {
    /// The operation.
    pub operation_id: OperationId,
    /// The group.
    pub group_id: GroupId,
    /// The progress.
    pub state: OperationState,
    /// Set once the draft is sealed.
    pub event_id: Option<EventId>,
    /// The relays that have acknowledged the event.
    pub relays: Vec<RelayId>,
    /// The last refusal, or the cause of the failure.
    pub error: Option<String>,
    /// The text of a queued or failed draft.
    pub text: Option<String>,
}

/// A file that a message refers to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Attachment {
    /// The file name that the sender chose. It is not a safe path.
    pub name: String,
    /// The media type that the sender chose.
    pub media_type: String,
    /// The size in bytes.
    pub size: u64,
}

/// A file to send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// The file name.
    pub name: String,
    /// The media type.
    pub media_type: String,
    /// Up to [`MAX_ATTACHMENT_SIZE`] bytes.
    pub bytes: bytes::Bytes,
}

/// How much of an attachment a device has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AttachmentContent {
    /// The whole file.
    Complete(Vec<u8>),
    /// The missing chunks have been requested.
    Partial {
        /// The chunks that have arrived.
        received_count: usize,
        /// All chunks.
        chunk_count: usize,
    },
}

/// An applied message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Message {
    /// The event.
    pub event_id: EventId,
    /// Its `applied` entry in the feed.
    pub sequence: Sequence,
    /// The author.
    pub author_user_id: UserId,
    /// The author's display name when the message was sent.
    pub author_name: String,
    /// The author's device.
    pub author_device_id: DeviceId,
    /// `None` for a type of content that this release does not know.
    pub text: Option<String>,
    /// The message that this one replies to.
    pub parent: Option<EventId>,
    /// The author is no longer live, and the removal did not cover this message.
    pub after_removal: bool,
    /// The previous message of the author's device has not arrived.
    pub follows_gap: bool,
    /// The author's clock, in milliseconds since 1970. It does not affect the order.
    pub sent_at_ms: u64,
    /// Whether the message is urgent.
    pub urgent: bool,
    /// The location that the text describes.
    pub location: Option<Location>,
    /// The file that the text describes.
    pub attachment: Option<Attachment>,
    /// The users who have this urgent or direct message. Only the sending device knows them.
    pub acknowledged_by: Vec<UserId>,
}

/// The direction of paging through the display order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// From the oldest message.
    #[default]
    Ascending,
    /// From the newest message.
    Descending,
}

/// Consecutive messages of a group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MessagePage {
    /// The messages, in the requested order.
    pub messages: Vec<Message>,
    /// Continues after the last message. `None` at the end.
    pub next_cursor: Option<String>,
}

/// What a feed entry records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The event is valid and has taken effect.
    Applied,
    /// The device is not entitled to read the event, which still satisfies its dependents.
    Opaque,
    /// The event or one of its dependencies is invalid.
    Rejected,
    /// The event was discarded while held. It is fetched again if its dependency arrives.
    Expired,
    /// The message's `after_removal` has changed.
    Flagged,
}

/// The type of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// Creates a group and admits its first members.
    Create,
    /// Grants and removals.
    Membership,
    /// A key rotation.
    Key,
    /// A message.
    Message,
    /// A part of an attachment.
    Chunk,
    /// An invitation, device link, user log, key share or acknowledgment for one device.
    Notice,
}

/// One entry of the durable, append-only feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedEntry {
    /// The position.
    pub sequence: Sequence,
    /// What happened.
    pub change: Change,
    /// The event.
    pub event_id: EventId,
    /// Its type.
    pub kind: EventKind,
    /// `None` for a notice.
    pub group_id: Option<GroupId>,
    /// The direct dependencies of an applied or opaque event, each earlier in the feed.
    pub dependencies: Vec<EventId>,
    /// Why the event was rejected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// Whether an earlier entry has applied the same message, which a restored device sent again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_duplicate: bool,
}

/// The state of a received event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum EventState {
    /// Waiting for a dependency or a key.
    Held,
    /// See [`Change::Applied`].
    Applied,
    /// See [`Change::Opaque`].
    Opaque,
    /// See [`Change::Rejected`].
    Rejected,
    /// See [`Change::Expired`].
    Expired,
}

/// Counts of events by state, and of outstanding work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// Applied events.
    pub applied: u64,
    /// Opaque events.
    pub opaque: u64,
    /// Held events, including those that cannot be decrypted yet.
    pub held: u64,
    /// Rejected events.
    pub rejected: u64,
    /// Expired events.
    pub expired: u64,
    /// Nonzero exactly while the gate has events to release.
    pub pending: u64,
    /// Queued drafts, and own events that fewer than two relays have acknowledged.
    pub unsaved: u64,
    /// The sequence of the last feed entry, or 0.
    pub sequence: Sequence,
}

/// Why held events wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MissingReason {
    /// The event has not arrived.
    Event,
    /// The key event has arrived, but without a usable secret for this device.
    Key,
    /// The notice is for a user, and this device has not been linked yet.
    Link,
    /// The author is no longer live and has exhausted its quota of late messages.
    Quota,
}

/// A root cause of held events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Missing {
    /// The missing event, or the key event whose secret is missing.
    pub event_id: EventId,
    /// Its group.
    pub group_id: GroupId,
    /// What is missing.
    pub reason: MissingReason,
    /// The number of held events that wait for it directly.
    pub waiting_count: u64,
    /// How often it has been requested.
    pub request_count: u32,
}

/// The outcome of an import. Each input is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ImportCounts {
    /// New events, now durable.
    pub accepted: u64,
    /// Events that the device already had.
    pub duplicate: u64,
    /// Inputs that are not an envelope with the stated ID.
    pub invalid: u64,
}
