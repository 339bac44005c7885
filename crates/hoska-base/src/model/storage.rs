//! What takes space in the store, and what the user can delete.

use serde::{Deserialize, Serialize};

use super::{EventId, GroupId, Membership};

/// Content to delete from this device. Other devices and relays keep theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// The file of one message. The message remains, and the file can be downloaded again.
    File {
        /// The group.
        group_id: GroupId,
        /// The message.
        event_id: EventId,
    },
    /// Every file of a group, except own files that are not on two relays yet.
    Files {
        /// The group.
        group_id: GroupId,
    },
    /// The messages and files of a group that the user has left. Own unsaved ones are still sent.
    Conversation {
        /// The group.
        group_id: GroupId,
    },
    /// The held events of the groups that the user is not in.
    Carried,
}

/// The size of the store and of its parts, in bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StorageUsage {
    /// The database, without its journals and its reserve.
    pub store_size: u64,
    /// The groups in which the user is or was a member.
    pub groups: Vec<GroupUsage>,
    /// The held events of the groups that the user is not in.
    pub carried_size: u64,
}

/// The bytes of one group's content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupUsage {
    /// The group.
    pub group_id: GroupId,
    /// Its name.
    pub name: String,
    /// Whether this device is in the group.
    pub is_member: bool,
    /// The conversation can be deleted if this is [`Membership::Removed`].
    pub membership: Membership,
    /// Its messages.
    pub message_size: u64,
    /// Its files that are on this device.
    pub file_size: u64,
}
