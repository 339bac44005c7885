//! Names, roles, handovers, readmissions and resets.

use hoska_device::model::{DeviceId, GroupId, LeaveOptions, PendingExclusion, Role, UserId};
use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::administration::{GroupName, MemberRole, Readmission};
use crate::api::devices::DeviceReset;
use crate::api::events::PendingExclusionList;

impl Client {
    /// Renames a group.
    pub fn rename_group(&self, group_id: GroupId, name: String) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/name");
        self.0.send_json(Method::PUT, &path, &GroupName { name }).map(drop)
    }

    /// Promotes a member, or demotes a junior admin or this user.
    pub fn set_role(&self, group_id: GroupId, user_id: UserId, role: Role) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/members/{user_id}/role");
        self.0.send_json(Method::PUT, &path, &MemberRole { role }).map(drop)
    }

    /// Cancels a user's queued and failed additions, or only the failed ones. It removes no member.
    pub fn cancel_addition(
        &self,
        group_id: GroupId,
        user_id: UserId,
        only_failed: bool,
    ) -> Result<(), Error> {
        let path =
            format!("/v1/groups/{group_id}/queued-changes/{user_id}?only_failed={only_failed}");
        self.0.delete(&path).map(drop)
    }

    /// Closes a group permanently.
    pub fn close_group(&self, group_id: GroupId) -> Result<(), Error> {
        self.0.send_json(Method::POST, &format!("/v1/groups/{group_id}/close"), &()).map(drop)
    }

    /// Leaves a group, after the handover or closure in `options`.
    pub fn leave_group(&self, group_id: GroupId, options: &LeaveOptions) -> Result<(), Error> {
        let user_id = self.get_identity()?.user_id.ok_or(hoska_device::Error::NotLinked)?;
        let path = format!("/v1/groups/{group_id}/members/{user_id}");
        self.0.send_json(Method::DELETE, &path, options).map(drop)
    }

    /// Gives dropped users their former roles, and the messages that they have missed.
    pub fn readmit_users(&self, group_id: GroupId, user_ids: Vec<UserId>) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/readmit");
        self.0.send_json(Method::POST, &path, &Readmission { user_ids }).map(drop)
    }

    /// Lists this device's removals, revocations and resets that are not binding yet.
    pub fn list_pending_exclusions(&self) -> Result<Vec<PendingExclusion>, Error> {
        Ok(self.0.get::<PendingExclusionList>("/v1/pending-exclusions")?.exclusions)
    }

    /// Excludes every device of the user except this one and `kept_device_ids`.
    pub fn reset_devices(
        &self,
        recovery_key: String,
        kept_device_ids: Vec<DeviceId>,
    ) -> Result<(), Error> {
        let reset = DeviceReset { recovery_key, kept_device_ids };
        self.0.send_json(Method::POST, "/v1/devices/reset", &reset).map(drop)
    }
}
