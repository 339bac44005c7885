//! The space that the store takes, and deleting content to free it.

use hoska_device::model::{Deletion, EventId, GroupId, GroupUsage, Membership, StorageUsage};

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Enum)]
enum Deletion {
    File { group_id: GroupId, event_id: EventId },
    Files { group_id: GroupId },
    Conversation { group_id: GroupId },
    Carried,
}

#[uniffi::remote(Record)]
struct StorageUsage {
    store_size: u64,
    groups: Vec<GroupUsage>,
    carried_size: u64,
}

#[uniffi::remote(Record)]
struct GroupUsage {
    group_id: GroupId,
    name: String,
    is_member: bool,
    membership: Membership,
    message_size: u64,
    file_size: u64,
}

#[uniffi::export]
impl Device {
    /// Reads the whole store to measure its parts, in bytes.
    async fn measure_storage(&self) -> Result<StorageUsage, HoskaError> {
        Ok(self.0.measure_storage().await?)
    }

    /// Deletes content from this device, and returns the bytes by which the store has shrunk.
    /// Without `force`, it fails with `Conflict` if relays may lack imported events of the group.
    #[uniffi::method(default(force = false))]
    async fn delete_content(&self, deletion: Deletion, force: bool) -> Result<u64, HoskaError> {
        Ok(self.0.delete_content(deletion, force).await?)
    }
}
