//! Groups and their members.

use serde::{Deserialize, Serialize};

use super::{GroupId, Sequence, UserId};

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
