//! The choices that decide when a device seals, and who gets missed messages.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Enum)]
enum UnsyncedSealing {
    Allow,
    Hold,
}

#[uniffi::remote(Enum)]
enum BlockerKind {
    Unsynced,
    IncompleteLookup,
    UnopenedKey,
    RevertedExclusion,
    UndecidedExclusion,
    Pending,
    Dropped,
    UpgradeRequired,
}

#[uniffi::remote(Record)]
struct SealingBlocker {
    kind: BlockerKind,
    user_ids: Vec<UserId>,
    device_ids: Vec<DeviceId>,
    is_held: bool,
    message: String,
}

#[uniffi::export]
impl Device {
    /// Sets whether the group's devices seal drafts while relays cannot confirm the members.
    async fn set_unsynced_sealing(
        &self,
        group_id: GroupId,
        setting: UnsyncedSealing,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.set_unsynced_sealing(group_id, setting)).await
    }

    /// Stops waiting for users' revocation lookups. A lost device of theirs may then read new messages.
    async fn override_lookups(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.override_lookups(group_id, &user_ids)).await
    }

    /// Gives all of `members_with_absence` the messages that they have missed, and returns them.
    async fn restore_absent_users(&self, group_id: GroupId) -> Result<Vec<UserId>, HoskaError> {
        Ok(self.0.restore_absent_users(group_id).await?)
    }

    /// Takes a user out of this device's `members_with_absence`, without restoring anything.
    async fn dismiss_absence(&self, group_id: GroupId, user_id: UserId) -> Result<(), HoskaError> {
        self.call(move |engine| engine.dismiss_absence(group_id, user_id)).await
    }
}
