//! Groups and their members.

use serde::{Deserialize, Serialize};

use super::{DeviceId, EventId, GroupId, SealingBlocker, Sequence, UnsyncedSealing, UserId};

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

impl From<Role> for hoska_group::Role {
    fn from(role: Role) -> Self {
        match role {
            Role::Member => Self::Member,
            Role::Admin => Self::Admin,
        }
    }
}

impl From<hoska_group::Role> for Role {
    fn from(role: hoska_group::Role) -> Self {
        match role {
            hoska_group::Role::Member => Self::Member,
            hoska_group::Role::Admin => Self::Admin,
        }
    }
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

/// How to leave a group. Its last admin must set `successor` or `close`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LeaveOptions {
    /// A member who becomes an admin first.
    pub successor: Option<UserId>,
    /// Closes the group first.
    #[serde(default)]
    pub close: bool,
    /// With it, no stale or stolen device can undo a creator's leave.
    pub recovery_key: Option<String>,
}

/// Whether this device takes part in a group, or why it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// The user is a member and this device is live.
    Member,
    /// The user has left or was removed.
    Removed,
    /// The user has lost its membership without being removed by anyone entitled to: whoever added
    /// it was excluded first, or its removal was backdated. Its drafts wait for a readmission.
    Dropped,
    /// This device was revoked while the user was a member.
    DeviceRevoked,
    /// The user is a member, and the group has not admitted this device yet.
    DevicePending,
}

impl Membership {
    /// Describes the state in a sentence without a final period.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Member => "the user is a member of the group",
            Self::Removed => "the user has left the group or was removed from it",
            Self::Dropped => "the user's membership is suspended until an admin confirms it",
            Self::DeviceRevoked => "this device was revoked",
            Self::DevicePending => "the group has not admitted this device yet",
        }
    }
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
    /// Whether `membership` is `member`.
    pub is_member: bool,
    /// Whether this device takes part, or why it does not.
    pub membership: Membership,
    /// Whether an admin has closed the group, so that nobody can send.
    pub is_closed: bool,
    /// Whether the group has an event that only a later release understands. Drafts wait until then.
    pub needs_upgrade: bool,
    /// The dropped users about whom this user can decide. It is 0 unless it is an admin of an open group.
    pub dropped_count: u64,
    /// The length of `members_with_absence` for an admin of an open group, and otherwise 0.
    #[serde(default)]
    pub absence_count: u64,
    /// Whether this user is in `members_with_absence`.
    #[serde(default)]
    pub has_absence: bool,
    /// What keeps this device's first queued draft or change waiting. Without one, what would keep a
    /// draft waiting even with a connection.
    #[serde(default)]
    pub sealing_blocker: Option<SealingBlocker>,
    /// The sends, additions and removals from a backup or a copy that the user must repeat or discard.
    #[serde(default)]
    pub restored_count: u64,
    /// The messages of other users that have not been marked as read, without those that are marked
    /// `after_removal`.
    pub unread_count: u64,
    /// The messages that have an urgent mark.
    pub urgent_count: u64,
    /// Whether the group has a composition that is not empty.
    pub has_composition: bool,
    /// What this device has not delivered to the group.
    #[serde(flatten)]
    pub outbox: OutboxCounts,
    /// No message up to this sequence is unread. Later ones may have been marked individually.
    pub read_sequence: Sequence,
    /// The feed sequence of the group's latest event, by which groups sort by activity.
    pub last_sequence: Sequence,
    /// Whether this device lists it before the others.
    #[serde(default)]
    pub is_pinned: bool,
    /// Whether only its urgent messages may alert the user of this device.
    #[serde(default)]
    pub is_muted: bool,
}

impl GroupSummary {
    /// Returns whether it has an urgent mark, or an unread message and is not muted.
    pub fn needs_attention(&self) -> bool {
        self.urgent_count > 0 || (self.unread_count > 0 && !self.is_muted)
    }
}

/// The sends of a group that are not saved, by state, and its failed membership changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct OutboxCounts {
    /// The sends that are `queued`.
    pub queued_count: u64,
    /// The sends that are `sealed`.
    pub sealed_count: u64,
    /// The sends that have failed, and are not discarded.
    pub failed_count: u64,
    /// The additions, removals and leaves that have failed, and are not discarded.
    pub failed_change_count: u64,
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
    /// The other user of a direct conversation, also after either has left.
    pub peer_user_id: Option<UserId>,
    /// The messages that relays deleted after their retention period before this device had them.
    /// It decreases when a file or another device supplies them.
    pub missed_count: u64,
    /// The live members, by ascending ID.
    pub members: Vec<Member>,
    /// The users whose `membership` is `dropped`, by ascending ID.
    pub dropped_users: Vec<DroppedUser>,
    /// The members who have missed messages while they were dropped, by ascending ID. An admin can
    /// restore those, which may include messages from before their addition.
    #[serde(default)]
    pub members_with_absence: Vec<UserId>,
    /// This device's additions and leaves that wait for earlier drafts or a sync, or have failed,
    /// oldest first.
    pub queued_changes: Vec<QueuedChange>,
    /// This device's rename that waits for a sync or an export, or has failed.
    pub queued_rename: Option<QueuedRename>,
    /// What devices do with a draft when relays cannot confirm the members.
    #[serde(default)]
    pub unsynced_sealing: UnsyncedSealing,
    /// The devices whose messages are `after_removal` by a decision that was made without relays, by
    /// ascending ID. Those marks rely on clocks, and may be lifted once an admin has synced.
    #[serde(default)]
    pub provisionally_marked_device_ids: Vec<DeviceId>,
    /// The members because of whose notice or event this device shows `dropped` or `needs_upgrade`,
    /// by ascending ID. If that is false, removing them ends it.
    pub blocked_by: Vec<UserId>,
    /// The keys that cause the blocker `unopened_key`, by ascending ID. An admin can dismiss them.
    #[serde(default)]
    pub unopened_keys: Vec<EventId>,
}

/// A user who has lost its membership without being removed by anyone entitled to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DroppedUser {
    /// The user.
    pub user_id: UserId,
    /// The name that the user chose.
    pub name: String,
    /// The role that it had.
    pub role: Role,
    /// Who added it. Check this before readmitting: a stolen device's accomplice is dropped too.
    pub added_by_user_id: UserId,
    /// The name of that user, who may no longer be a member.
    pub added_by_name: String,
    /// The device that added it.
    pub added_by_device_id: DeviceId,
}

/// One user's part of a membership change that is not sealed yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QueuedChange {
    /// The user who is added or removed, or the own user for a leave.
    pub user_id: UserId,
    /// That user's name.
    pub name: String,
    /// The role of an added user. `None` for a leave or a removal.
    pub role: Option<Role>,
    /// Whether it removes another user. Only a restore leaves such a change, which has failed.
    #[serde(default)]
    pub is_removal: bool,
    /// Why the change can never be sealed.
    pub error: Option<String>,
}

/// A rename that is not sealed yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QueuedRename {
    /// The group's new name.
    pub name: String,
    /// Why the rename can never be sealed.
    pub error: Option<String>,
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
    /// The user's live devices in this group.
    #[serde(default)]
    pub device_ids: Vec<DeviceId>,
}
