//! The feed and the states of events.

use serde::{Deserialize, Serialize};

use super::{EventId, GroupId, Sequence};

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
