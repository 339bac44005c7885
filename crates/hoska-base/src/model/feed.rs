//! The feed and the states of events.

use serde::{Deserialize, Serialize};

use super::{DeviceId, EventId, GroupId, Role, Sequence, UserId};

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
    /// Grants, removals, role changes, and the group's name and closure.
    Membership,
    /// A key rotation.
    Key,
    /// A message.
    Message,
    /// An applied edit or retraction. Read its `target_event_id` again after each of its entries.
    Correction,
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
    /// What an applied create, membership or key event changes, unless it only rotates the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub membership: Option<MembershipEvent>,
    /// The message that a correction names. It may arrive later, or be unreadable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target_event_id: Option<EventId>,
}

/// The author and the content of a control event. The rules can void it, also later, so only the
/// group's details have the result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MembershipEvent {
    /// The user who made the changes.
    pub actor_user_id: UserId,
    /// The device that signed them.
    pub actor_device_id: DeviceId,
    /// The changes, in the event's order.
    pub changes: Vec<MembershipChange>,
}

/// One change to one user, or to the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MembershipChange {
    /// The kind of change.
    pub action: MembershipAction,
    /// The target. `None` for `rename` and `close`.
    pub user_id: Option<UserId>,
    /// The target's name for `grant`, and the group's new name for `rename`.
    pub name: Option<String>,
    /// The target's new role for `grant` and `demote`.
    pub role: Option<Role>,
}

/// The kind of a [`MembershipChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MembershipAction {
    /// Adds the user, promotes it or updates its devices.
    Grant,
    /// Removes another user.
    Remove,
    /// Removes the actor.
    Leave,
    /// Makes an admin a member.
    Demote,
    /// Accepts membership changes that the user made before its own or its device's exclusion.
    Ratify,
    /// Decides which of the user's messages are `after_removal`.
    Cutoff,
    /// Gives a dropped user the messages that it has missed.
    Restore,
    /// Links or revokes devices of the user.
    UpdateDevices,
    /// Renames the group.
    Rename,
    /// Closes the group.
    Close,
    /// Lets members send although they cannot open some keys, which may hide a removal.
    DismissKeys,
    /// Sets the group's `unsynced_sealing` to `hold`.
    HoldUnsyncedSealing,
    /// Sets it to `allow`.
    AllowUnsyncedSealing,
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
