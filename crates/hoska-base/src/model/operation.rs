//! The progress of sends.

use serde::{Deserialize, Serialize};

use super::{Attachment, EventId, GroupId, Location, OperationId, RelayId, SealingBlocker};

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
    /// The last refusal, the cause of the failure, or why a queued draft cannot be sealed.
    pub error: Option<String>,
    /// The text of a queued or failed draft.
    pub text: Option<String>,
    /// The message to which a queued or failed draft replies.
    pub parent: Option<EventId>,
    /// Whether it is a queued or failed draft that is urgent.
    pub urgent: bool,
    /// The location of a queued or failed draft.
    pub location: Option<Location>,
    /// The file of a queued or failed draft.
    pub attachment: Option<Attachment>,
    /// When a queued or failed draft was written, in milliseconds since 1970.
    pub sent_at_ms: Option<u64>,
    /// What a queued draft waits for. A restored one, which waits for the user, has only `error`.
    #[serde(default)]
    pub blocker: Option<SealingBlocker>,
    /// Whether it was sealed although relays had not confirmed the group's members, so that someone
    /// whose removal had not arrived can read it.
    #[serde(default)]
    pub sealed_unsynced: bool,
    /// With `sealed_unsynced`, the last confirmation before that, in milliseconds since 1970.
    #[serde(default)]
    pub last_sync_ms: Option<u64>,
    /// Set if a queued or failed draft is an edit or a retraction.
    #[serde(default)]
    pub correction: Option<QueuedCorrection>,
}

/// An edit or retraction that is not sealed. The message is unchanged until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QueuedCorrection {
    /// The message.
    pub target_event_id: EventId,
    /// False for an edit.
    pub is_retraction: bool,
}
