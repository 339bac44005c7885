//! The calls that correct, forward, announce, and describe or arrange conversations.

use hoska_base::Error;
use hoska_base::model::{
    Announcement, AnnouncementSummary, Forward, GroupChange, GroupId, GroupSummary,
    NewAnnouncement, OperationId, PreferenceChange,
};
use hoska_wire::EventId;

use crate::arguments::check_limit;
use crate::engine::Engine;
use crate::messages::{announcements, corrections, forwarding, preferences};
use crate::queries::{changes, operations, summaries};

impl Engine {
    /// Replaces the text, caption or label of one of the user's messages. Only those who can read
    /// both that message and new ones can read the edit. An urgent message gets its mark again.
    pub fn edit_message(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
        text: String,
    ) -> Result<OperationId, Error> {
        self.transact_with_retry(|it| corrections::edit_message(it, group_id, event_id, &text))
    }

    /// Hides the text, location and file of a message from all readers, whose devices then erase
    /// them. It needs the author or, except in a direct conversation, an admin.
    pub fn retract_message(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<OperationId, Error> {
        self.transact_with_retry(|it| corrections::retract_message(it, group_id, event_id))
    }

    /// Sends a copy of a message, after a line that names its author. The device must have its file.
    pub fn forward_message(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
        forward: Forward,
    ) -> Result<OperationId, Error> {
        self.transact(|it| forwarding::forward_message(it, group_id, event_id, forward))
    }

    /// Sends one urgent message to each of the groups, or to none. Returns the announcement's ID.
    pub fn send_announcement(
        &mut self,
        announcement: &NewAnnouncement,
    ) -> Result<OperationId, Error> {
        self.transact_with_retry(|it| announcements::send_announcement(it, announcement))
    }

    /// Lists up to `limit` of the announcements that this device has sent, newest first.
    pub fn list_announcements(&mut self, limit: usize) -> Result<Vec<AnnouncementSummary>, Error> {
        check_limit(limit)?;
        self.transact(|transaction| announcements::list_announcements(transaction, limit))
    }

    /// Returns the sends of an announcement, and one receipt for each of its recipients.
    pub fn get_announcement(
        &mut self,
        announcement_id: OperationId,
    ) -> Result<Announcement, Error> {
        self.transact(|transaction| {
            let mut announcement = announcements::get_announcement(transaction, announcement_id)?;
            for operation in std::mem::take(&mut announcement.operations) {
                let explained = operations::explain_operations(transaction, vec![operation])?;
                announcement.operations.extend(explained);
            }
            Ok(announcement)
        })
    }

    /// Pins or mutes a group on this device, and returns its new list entry.
    pub fn set_preferences(
        &mut self,
        group_id: GroupId,
        change: PreferenceChange,
    ) -> Result<GroupSummary, Error> {
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            preferences::set_preferences(&transaction.gate, group_id, change)?;
            summaries::get_summary(transaction, group_id)
        })
    }

    /// Lists the changes of a group in display order, from the user's own addition on.
    pub fn list_changes(&mut self, group_id: GroupId) -> Result<Vec<GroupChange>, Error> {
        self.transact(|transaction| changes::list_changes(transaction, group_id))
    }
}
