//! Pins, mutes, announcements and forwarding.

use serde::{Deserialize, Serialize};

use super::{GroupId, Operation, OperationId, Recipient};

/// The preferences of a group to change on this device. `None` keeps a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct PreferenceChange {
    /// See [`super::GroupSummary::is_pinned`].
    pub is_pinned: Option<bool>,
    /// See [`super::GroupSummary::is_muted`].
    pub is_muted: Option<bool>,
}

/// One urgent message for several groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NewAnnouncement {
    /// It must not be blank.
    pub text: String,
    /// From 1 to 256 groups.
    pub group_ids: Vec<GroupId>,
    /// A repeated key returns the first announcement and sends nothing.
    #[serde(default)]
    pub idempotency_key: Option<String>,
}

/// An announcement that this device has sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AnnouncementSummary {
    /// The announcement.
    pub announcement_id: OperationId,
    /// The current text in the first of its groups that has one. `None` if all are retracted.
    pub text: Option<String>,
    /// In milliseconds since 1970.
    pub sent_at_ms: u64,
    /// The groups that it was sent to.
    pub group_count: u64,
}

/// An announcement with its combined receipts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Announcement {
    /// The fields of its list entry.
    #[serde(flatten)]
    pub summary: AnnouncementSummary,
    /// Its send in each group, unless that is cancelled.
    pub operations: Vec<Operation>,
    /// Each addressed user once, by ID. A receipt in any group counts. The members of a group whose
    /// send is queued or has failed are listed too.
    pub recipients: Vec<Recipient>,
}

/// Where to send a copy of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Forward {
    /// The destination.
    pub group_id: GroupId,
    /// A repeated key returns the first operation and sends nothing.
    #[serde(default)]
    pub idempotency_key: Option<String>,
    /// Whether a photo or video keeps any location and other metadata that it was sent with.
    #[serde(default)]
    pub keep_metadata: bool,
}
