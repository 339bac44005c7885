//! Unread messages, urgent marks and receipts.

use serde::{Deserialize, Serialize};

use super::{EventId, GroupId, Message, UserId};

/// The unread messages in a part of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnreadMessages {
    /// Their number.
    pub count: u64,
    /// The first of them in display order.
    pub first_event_id: Option<EventId>,
}

/// A message with its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupMessage {
    /// The group.
    pub group_id: GroupId,
    /// The message.
    #[serde(flatten)]
    pub message: Message,
}

/// Messages that have an urgent mark.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UrgentMessages {
    /// Their number, including those past the limit of the list.
    pub count: u64,
    /// The messages, latest arrival first.
    pub messages: Vec<GroupMessage>,
}

/// A user to whom a message was addressed: a member when it was sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Recipient {
    /// The user.
    pub user_id: UserId,
    /// The user's display name when the message was sealed.
    pub name: String,
    /// Whether a device of the user has the message.
    pub is_acknowledged: bool,
    /// False if the user has left or was removed since.
    pub is_member: bool,
}
