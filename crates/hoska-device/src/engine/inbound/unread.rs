//! The unread count of a group: other users' messages above its read marker that are neither marked
//! `after_removal` nor hidden as duplicates.
//!
//! Each such message is counted when it is applied. This corrects the count when a mark changes or a
//! duplicate is hidden, so the result does not depend on arrival order.

use hoska_wire::{EventId, Topic};

use crate::Error;
use crate::engine::transaction::Transaction;

impl Transaction<'_> {
    /// Adds `delta` to the unread count if the message `id` is another user's and has not been read.
    pub fn adjust_unread_count(
        &mut self,
        topic: Topic,
        id: EventId,
        delta: i64,
    ) -> Result<(), Error> {
        let Some(message) = self.find_message(topic, id)? else { return Ok(()) };
        let query = "SELECT read_sequence FROM groups WHERE topic = ?";
        let read_sequence = self.gate.query_optional(query, [topic.0], |row| row.get(0))?;
        if message.sequence > read_sequence.unwrap_or(0)
            && message.author.author.user != self.get_user_id()?
        {
            let bucket = self.edit_bucket(&message.envelope)?;
            bucket.incoming_count = bucket.incoming_count.saturating_add_signed(delta);
        }
        Ok(())
    }
}
