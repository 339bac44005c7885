//! Pins, mutes, announcements and forwarding.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct PreferenceChange {
    #[uniffi(default)]
    is_pinned: Option<bool>,
    #[uniffi(default)]
    is_muted: Option<bool>,
}

#[uniffi::remote(Record)]
struct NewAnnouncement {
    text: String,
    group_ids: Vec<GroupId>,
    #[uniffi(default)]
    idempotency_key: Option<String>,
}

#[uniffi::remote(Record)]
struct AnnouncementSummary {
    announcement_id: OperationId,
    text: Option<String>,
    sent_at_ms: u64,
    group_count: u64,
}

#[uniffi::remote(Record)]
struct Announcement {
    summary: AnnouncementSummary,
    operations: Vec<Operation>,
    recipients: Vec<Recipient>,
}

#[uniffi::remote(Record)]
struct Forward {
    group_id: GroupId,
    #[uniffi(default)]
    idempotency_key: Option<String>,
    #[uniffi(default)]
    keep_metadata: bool,
}

#[uniffi::export]
impl Device {
    /// Pins or mutes a group on this device, and returns its new list entry.
    async fn set_preferences(
        &self,
        group_id: GroupId,
        change: PreferenceChange,
    ) -> Result<GroupSummary, HoskaError> {
        self.call(move |engine| engine.set_preferences(group_id, change)).await
    }

    /// Sends one urgent message to each of the groups, or to none.
    async fn send_announcement(
        &self,
        announcement: NewAnnouncement,
    ) -> Result<OperationId, HoskaError> {
        self.call(move |engine| engine.send_announcement(&announcement)).await
    }

    /// Lists the announcements that this device has sent, newest first.
    #[uniffi::method(default(limit = 50))]
    async fn list_announcements(&self, limit: u32) -> Result<Vec<AnnouncementSummary>, HoskaError> {
        self.call(move |engine| engine.list_announcements(limit as usize)).await
    }

    /// Returns the sends of an announcement, and one receipt for each of its recipients.
    async fn get_announcement(
        &self,
        announcement_id: OperationId,
    ) -> Result<Announcement, HoskaError> {
        self.call(move |engine| engine.get_announcement(announcement_id)).await
    }

    /// Sends a copy of a message to a group. Download its file first, if it has one.
    async fn forward_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
        forward: Forward,
    ) -> Result<OperationId, HoskaError> {
        self.call(move |engine| engine.forward_message(group_id, event_id, forward)).await
    }
}
