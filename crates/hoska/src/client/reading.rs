//! Read state, urgent marks and receipts.

use hoska_device::model::*;
use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::messages::Receipts;
use crate::api::push::NewPushSubscription;
use crate::api::read_markers::ReadMarker;
use crate::api::urgent::Dismissal;

impl Client {
    /// Marks a group as read, unless it has more than `max_unread_count` unread messages.
    pub fn mark_read(
        &self,
        group_id: GroupId,
        max_unread_count: Option<u64>,
    ) -> Result<GroupSummary, Error> {
        self.mark_selection_read(
            group_id,
            &ReadMarker { max_unread_count, ..ReadMarker::default() },
        )
    }

    /// Marks the messages that `marker` selects as read.
    pub fn mark_selection_read(
        &self,
        group_id: GroupId,
        marker: &ReadMarker,
    ) -> Result<GroupSummary, Error> {
        self.0.post(&format!("/v1/groups/{group_id}/read"), marker)
    }

    /// Counts the unread messages that precede the message `before` in display order, or all.
    pub fn count_unread(
        &self,
        group_id: GroupId,
        before: Option<EventId>,
    ) -> Result<UnreadMessages, Error> {
        let query = before.map(|id| format!("?before={id}")).unwrap_or_default();
        self.0.get(&format!("/v1/groups/{group_id}/unread{query}"))
    }

    /// Lists the messages with an urgent mark in one group or in all, latest arrival first.
    pub fn list_urgent_messages(
        &self,
        group_id: Option<GroupId>,
        limit: usize,
    ) -> Result<UrgentMessages, Error> {
        let filter = group_id.map(|id| format!("&group_id={id}")).unwrap_or_default();
        self.0.get(&format!("/v1/urgent?limit={limit}{filter}"))
    }

    /// Asks the device's relays for Web Push. The connectivity has the result.
    pub fn register_push(&self, subscription: &NewPushSubscription) -> Result<(), Error> {
        self.0.send_json(Method::PUT, "/v1/push-subscription", subscription).map(drop)
    }

    /// Removes the urgent marks of these messages.
    pub fn dismiss_urgent_marks(&self, event_ids: Vec<EventId>) -> Result<(), Error> {
        self.dismiss_seen_urgent_marks(&Dismissal { event_ids, max_sequence: None })
    }

    /// Removes the urgent marks that `dismissal` selects.
    pub fn dismiss_seen_urgent_marks(&self, dismissal: &Dismissal) -> Result<(), Error> {
        self.0.send_json(Method::POST, "/v1/urgent/dismiss", dismissal).map(drop)
    }

    /// Lists the users to whom this device addressed an urgent or direct message.
    pub fn list_recipients(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Vec<Recipient>, Error> {
        let path = format!("/v1/groups/{group_id}/messages/{event_id}/receipts");
        Ok(self.0.get::<Receipts>(&path)?.recipients)
    }
}
