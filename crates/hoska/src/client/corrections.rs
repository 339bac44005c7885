//! Edits, retractions and searches.

use hoska_device::model::*;

use super::Client;
use crate::Error;
use crate::api::corrections::Edit;
use crate::api::messages::SentMessage;

impl Client {
    /// Replaces the text of one of the user's messages.
    pub fn edit_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
        text: String,
    ) -> Result<OperationId, Error> {
        let path = format!("/v1/groups/{group_id}/messages/{event_id}/edit");
        Ok(self.0.post::<SentMessage>(&path, &Edit { text })?.operation_id)
    }

    /// Removes the text, location and file of a message.
    pub fn retract_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<OperationId, Error> {
        let path = format!("/v1/groups/{group_id}/messages/{event_id}/retract");
        Ok(self.0.post::<SentMessage>(&path, &())?.operation_id)
    }

    /// Returns a page of the messages that match `query`.
    pub fn search_messages(&self, query: &SearchQuery, limit: usize) -> Result<SearchPage, Error> {
        self.0.post(&format!("/v1/search?limit={limit}"), query)
    }
}
