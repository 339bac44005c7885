//! The choices that decide when a device seals, and who gets missed messages.

use hoska_device::model::{EventId, GroupId, UnsyncedSealing, UserId};
use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::administration::KeyDismissal;
use crate::api::sealing::{LookupOverride, Restoration, SealingSetting};

impl Client {
    /// Sets whether the group's devices seal drafts while relays cannot confirm the members.
    pub fn set_unsynced_sealing(
        &self,
        group_id: GroupId,
        unsynced_sealing: UnsyncedSealing,
    ) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/unsynced-sealing");
        self.0.send_json(Method::PUT, &path, &SealingSetting { unsynced_sealing }).map(drop)
    }

    /// Stops waiting for the revocation lookups of `user_ids`.
    pub fn override_lookups(&self, group_id: GroupId, user_ids: Vec<UserId>) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/override-lookups");
        self.0.send_json(Method::POST, &path, &LookupOverride { user_ids }).map(drop)
    }

    /// Lets members send although they cannot open `keys`, which may hide a removal.
    pub fn dismiss_keys(&self, group_id: GroupId, keys: Vec<EventId>) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/dismissed-keys");
        self.0.send_json(Method::POST, &path, &KeyDismissal { keys }).map(drop)
    }

    /// Gives all of `members_with_absence` the messages that they have missed, and returns them.
    pub fn restore_absent_users(&self, group_id: GroupId) -> Result<Vec<UserId>, Error> {
        let path = format!("/v1/groups/{group_id}/restore");
        Ok(self.0.post::<Restoration>(&path, &serde_json::json!({}))?.user_ids)
    }

    /// Takes a user out of this device's `members_with_absence`, without restoring anything.
    pub fn dismiss_absence(&self, group_id: GroupId, user_id: UserId) -> Result<(), Error> {
        self.0.delete(&format!("/v1/groups/{group_id}/absences/{user_id}")).map(drop)
    }
}
