//! Names, roles, handovers, readmissions and resets.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::export]
impl Device {
    /// Renames a group.
    async fn rename_group(&self, group_id: GroupId, name: String) -> Result<(), HoskaError> {
        Ok(self.0.rename_group(group_id, name).await?)
    }

    /// Promotes a member, or demotes a junior admin or this user.
    async fn set_role(
        &self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<(), HoskaError> {
        Ok(self.0.set_role(group_id, user_id, role).await?)
    }

    /// Cancels a user's queued and failed additions, or only the failed ones. It removes no member.
    #[uniffi::method(default(only_failed = false))]
    async fn cancel_addition(
        &self,
        group_id: GroupId,
        user_id: UserId,
        only_failed: bool,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.cancel_addition(group_id, user_id, only_failed)).await
    }

    /// Closes a group permanently. Its messages stay readable, and nobody can send or be added.
    async fn close_group(&self, group_id: GroupId) -> Result<(), HoskaError> {
        Ok(self.0.close_group(group_id).await?)
    }

    /// Lets members send although they cannot open `keys`, which are the group's `unopened_keys`. A
    /// removal may be under one, and its target can then read new messages.
    async fn dismiss_keys(&self, group_id: GroupId, keys: Vec<EventId>) -> Result<(), HoskaError> {
        Ok(self.0.dismiss_keys(group_id, keys).await?)
    }

    /// Leaves a group. Its last admin must promote a `successor` or `close` it. With `recovery_key`,
    /// a creator's leave cannot be undone.
    #[uniffi::method(default(successor = None, close = false, recovery_key = None))]
    async fn leave_group(
        &self,
        group_id: GroupId,
        successor: Option<UserId>,
        close: bool,
        recovery_key: Option<String>,
    ) -> Result<(), HoskaError> {
        let options = LeaveOptions { successor, close, recovery_key };
        Ok(self.0.leave_group(group_id, options).await?)
    }

    /// Gives dropped users their former roles, and the messages that they have missed.
    async fn readmit_users(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<(), HoskaError> {
        Ok(self.0.readmit_users(group_id, user_ids).await?)
    }

    /// Excludes every device of the user except this one and `kept_device_ids`, whatever a stolen
    /// one does.
    #[uniffi::method(default(kept_device_ids = []))]
    async fn reset_devices(
        &self,
        recovery_key: String,
        kept_device_ids: Vec<DeviceId>,
    ) -> Result<(), HoskaError> {
        Ok(self.0.reset_devices(recovery_key, kept_device_ids).await?)
    }
}
