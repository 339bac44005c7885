//! Messages and their files.

use serde::{Deserialize, Serialize};

use super::{DeviceId, EventId, Sequence, UserId};

/// A position on Earth, in WGS 84 degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Location {
    /// From -90 to 90.
    pub latitude: f64,
    /// From -180 to 180.
    pub longitude: f64,
    /// The radius of uncertainty, if it is known.
    #[serde(default)]
    pub accuracy_meters: Option<u32>,
}

/// A message to send.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NewMessage {
    /// Up to [`super::MAX_TEXT_LENGTH`] bytes.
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
    /// The epoch of its key, which orders it among the group's changes.
    #[serde(default)]
    pub epoch: u32,
    /// The author.
    pub author_user_id: UserId,
    /// The author's display name when the message was sent.
    pub author_name: String,
    /// The author's device.
    pub author_device_id: DeviceId,
    /// The text after any `edit`. `None` after a `retraction`, with `is_content_missing`, and for a
    /// type of content that this release does not know.
    pub text: Option<String>,
    /// The message that this one replies to.
    pub parent: Option<EventId>,
    /// The author is no longer live, and the removal did not cover this message.
    pub after_removal: bool,
    /// Whether this device has sealed it although relays had not confirmed the group's members.
    #[serde(default)]
    pub sealed_unsynced: bool,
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
    /// The send that this device has for the message. Without one, the device knows of no receipts.
    pub operation_id: Option<super::OperationId>,
    /// Those of the `recipient_count` users who have this urgent or direct message. Only the sending
    /// device knows them.
    pub acknowledged_by: Vec<UserId>,
    /// The number of other users who were members when the message was sealed. `None` unless this
    /// device collects its acknowledgments.
    pub recipient_count: Option<u32>,
    /// Whether the message counts toward its group's `unread_count` on this device.
    pub is_unread: bool,
    /// Whether it is another user's urgent message that has not been dismissed on this device.
    pub has_urgent_mark: bool,
    /// The edit that has supplied `text`. The receipts are then those of that edit.
    #[serde(default)]
    pub edit: Option<Correction>,
    /// The retraction that has removed `text`, `location` and `attachment`.
    #[serde(default)]
    pub retraction: Option<Correction>,
    /// The device has erased `text`, `location` and `attachment` for a retraction that no longer
    /// counts. It has requested them, and the feed has a `flagged` entry when they arrive.
    #[serde(default)]
    pub is_content_missing: bool,
}

/// An edit or retraction that counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Correction {
    /// Its own event.
    pub event_id: EventId,
    /// Its `applied` entry in the feed.
    pub sequence: Sequence,
    /// The message's author or, for a retraction, an admin.
    pub user_id: UserId,
    /// That user's display name at the time.
    pub name: String,
    /// That user's clock, in milliseconds since 1970.
    pub sent_at_ms: u64,
    /// The send that this device has for it.
    pub operation_id: Option<super::OperationId>,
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

/// Selects a page of messages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct MessageQuery {
    /// The `next_cursor` of the previous page. Absent for the first page; in a URL it may be empty.
    pub cursor: Option<String>,
    /// The message with which the first page starts. The default is the oldest or the newest.
    pub from: Option<EventId>,
    /// The direction. The default is `ascending`.
    #[serde(default)]
    pub order: Order,
    /// Lists only unread messages.
    #[serde(default)]
    pub unread: bool,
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
