//! Pins, mutes, announcements and forwarding.

use hoska_device::model::*;

use super::Client;
use crate::Error;
use crate::api::attention::{AnnouncementList, SentAnnouncement};
use crate::api::messages::SentMessage;

impl Client {
    /// Pins or mutes a group on this device.
    pub fn set_preferences(
        &self,
        group_id: GroupId,
        change: PreferenceChange,
    ) -> Result<GroupSummary, Error> {
        self.0.post(&format!("/v1/groups/{group_id}/preferences"), &change)
    }

    /// Sends one urgent message to each of the groups, and returns the announcement's ID.
    pub fn send_announcement(&self, announcement: &NewAnnouncement) -> Result<OperationId, Error> {
        Ok(self.0.post::<SentAnnouncement>("/v1/announcements", announcement)?.announcement_id)
    }

    /// Lists the announcements of this device, newest first.
    pub fn list_announcements(&self) -> Result<Vec<AnnouncementSummary>, Error> {
        Ok(self.0.get::<AnnouncementList>("/v1/announcements")?.announcements)
    }

    /// Returns an announcement with its combined receipts.
    pub fn get_announcement(&self, announcement_id: OperationId) -> Result<Announcement, Error> {
        self.0.get(&format!("/v1/announcements/{announcement_id}"))
    }

    /// Sends a copy of a message, whose file must be on the device.
    pub fn forward_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
        forward: &Forward,
    ) -> Result<OperationId, Error> {
        let path = format!("/v1/groups/{group_id}/messages/{event_id}/forward");
        Ok(self.0.post::<SentMessage>(&path, forward)?.operation_id)
    }
}
