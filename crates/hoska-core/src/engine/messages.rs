//! The calls that send, list and mark messages.

use hoska_base::Error;
use hoska_base::model::{
    AttachmentContent, GroupId, MAX_PAGE_LENGTH, Message, MessagePage, MessageQuery, NewMessage,
    OperationId, Order, Recipient, Sequence, UnreadMessages, UrgentMessages,
};
use hoska_input::NewFile;
use hoska_wire::EventId;

use crate::arguments::{check_length, check_limit};
use crate::engine::Engine;
use crate::history::{attachments, marks, stored, urgent_marks};
use crate::messages::{pages, receipts, sends, unread, urgent};

impl Engine {
    /// Returns the file of a message. If chunks are missing, it requests them durably instead.
    /// It also requests those that relays have deleted, which a member may supply, but then fails.
    pub fn read_attachment(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        let content = self.transact(|transaction| {
            attachments::read_attachment(transaction, group_id, event_id, true)
        })?;
        if matches!(content, AttachmentContent::Partial { .. })
            && self.transact(|transaction| {
                attachments::is_attachment_expired(transaction, group_id, event_id)
            })?
        {
            let reason = format!(
                "relays have deleted the file of message {event_id} after their retention period; \
                 import an export from a member that has it"
            );
            return Err(Error::from_argument("attachment", reason));
        }
        Ok(content)
    }

    /// Returns a message's file if the device has all of its chunks. It requests nothing.
    pub fn read_stored_attachment(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        self.transact(|transaction| {
            attachments::read_attachment(transaction, group_id, event_id, false)
        })
    }

    /// Returns whether the user has deleted the file of a message from this device.
    pub fn is_attachment_deleted(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<bool, Error> {
        self.transact(|it| attachments::is_attachment_deleted(it, group_id, event_id))
    }

    /// Lists up to `limit` messages that follow `cursor` in the given direction.
    pub fn list_messages(
        &mut self,
        group_id: GroupId,
        cursor: Option<&str>,
        order: Order,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        let cursor = cursor.map(str::to_owned);
        let query = MessageQuery { cursor, order, ..MessageQuery::default() };
        self.query_messages(group_id, &query, limit)
    }

    /// Lists up to `limit` messages that `query` selects.
    pub fn query_messages(
        &mut self,
        group_id: GroupId,
        query: &MessageQuery,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        check_limit(limit)?;
        self.transact(|transaction| pages::list_messages(transaction, group_id, query, limit))
    }

    /// Returns one applied message.
    pub fn get_message(&mut self, group_id: GroupId, event_id: EventId) -> Result<Message, Error> {
        self.transact(|transaction| {
            let message = stored::get_stored_message(transaction, group_id, event_id)?;
            pages::build_message(transaction, message)
        })
    }

    /// Like [`Self::get_message`] for each of `ids`, with `None` for one that is unknown, deleted or
    /// damaged. The result ends early after the message with which the lengths exceed `max_bytes`.
    pub fn find_messages(
        &mut self,
        ids: &[(GroupId, EventId)],
        max_bytes: usize,
    ) -> Result<Vec<Option<Message>>, Error> {
        self.transact(|transaction| pages::find_messages(transaction, ids, max_bytes))
    }

    /// Returns whether an exclusion marks the event `event_id`. A message that was sealed twice is
    /// `after_removal` only if both of its events are marked.
    pub fn is_event_marked(&mut self, event_id: EventId) -> Result<bool, Error> {
        self.transact(|transaction| marks::is_marked_late(transaction, event_id))
    }

    /// Lists the other users who may read a message, by ID. It must be urgent or direct, and from
    /// this device, because only the sending device gets the acknowledgments.
    pub fn list_recipients(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Vec<Recipient>, Error> {
        self.transact(|transaction| receipts::list_recipients(transaction, group_id, event_id))
    }

    /// Counts the unread messages that precede the message `before` in display order, or all.
    pub fn count_unread(
        &mut self,
        group_id: GroupId,
        before: Option<EventId>,
    ) -> Result<UnreadMessages, Error> {
        self.transact(|transaction| unread::count_unread(transaction, group_id, before))
    }

    /// Marks all messages of a group as read.
    pub fn mark_read(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.mark_range_read(group_id, None, None)
    }

    /// Marks as read the messages that precede the message `before` in display order and whose
    /// sequence is at most `max_sequence`. `None` sets no bound.
    pub fn mark_range_read(
        &mut self,
        group_id: GroupId,
        before: Option<EventId>,
        max_sequence: Option<Sequence>,
    ) -> Result<(), Error> {
        let max_sequence = max_sequence.unwrap_or(Sequence::MAX);
        self.memory.changes.has_user_activity = true;
        self.transact(|transaction| {
            unread::mark_range_read(transaction, group_id, before, max_sequence)
        })
    }

    /// Marks exactly these messages as read.
    pub fn mark_messages_read(
        &mut self,
        group_id: GroupId,
        event_ids: &[EventId],
    ) -> Result<(), Error> {
        check_length("event_ids", event_ids.len(), MAX_PAGE_LENGTH)?;
        self.transact(|transaction| unread::mark_messages_read(transaction, group_id, event_ids))
    }

    /// Lists up to `limit` messages with an urgent mark in one group or in all, latest arrival first.
    pub fn list_urgent_messages(
        &mut self,
        group_id: Option<GroupId>,
        limit: usize,
    ) -> Result<UrgentMessages, Error> {
        check_limit(limit)?;
        self.transact(|transaction| urgent::list_urgent_messages(transaction, group_id, limit))
    }

    /// Removes the urgent marks of these messages. A message without one is ignored.
    pub fn dismiss_urgent_marks(&mut self, event_ids: &[EventId]) -> Result<(), Error> {
        self.dismiss_seen_urgent_marks(event_ids, None)
    }

    /// Like [`Self::dismiss_urgent_marks`]. An edit above `max_sequence` keeps its mark, because the
    /// user has not seen it.
    pub fn dismiss_seen_urgent_marks(
        &mut self,
        event_ids: &[EventId],
        max_sequence: Option<Sequence>,
    ) -> Result<(), Error> {
        check_length("event_ids", event_ids.len(), MAX_PAGE_LENGTH)?;
        let max_sequence = max_sequence.unwrap_or(Sequence::MAX);
        self.transact(|transaction| {
            event_ids
                .iter()
                .try_for_each(|&id| urgent_marks::dismiss_message(transaction, id, max_sequence))
        })
    }

    /// Stores messages durably, in order, and returns an operation for each. A synced device
    /// seals them in the same transaction, unless it expects another device's key.
    pub fn send_messages(
        &mut self,
        group_id: GroupId,
        messages: Vec<NewMessage>,
    ) -> Result<Vec<OperationId>, Error> {
        check_length("messages", messages.len(), MAX_PAGE_LENGTH)?;
        self.tune_store(messages.len())?;
        let sends = Vec::from_iter(messages.into_iter().map(|message| (message, None)));
        if sends.iter().all(|(message, _)| message.urgent) {
            return self.transact_with_retry(|transaction| {
                sends::send(transaction, group_id, sends.clone(), false)
            });
        }
        self.transact(|transaction| sends::send(transaction, group_id, sends, false))
    }

    /// Sends a file with `message` as its caption. Recipients download it on demand.
    /// A photo or video loses its metadata, as in [`NewFile::strip_metadata`].
    pub fn send_file(
        &mut self,
        group_id: GroupId,
        message: NewMessage,
        file: NewFile,
    ) -> Result<OperationId, Error> {
        self.send_original_file(group_id, message, file.strip_metadata()?)
    }

    /// Like [`Self::send_file`], but a photo keeps its location and other metadata.
    pub fn send_original_file(
        &mut self,
        group_id: GroupId,
        message: NewMessage,
        file: NewFile,
    ) -> Result<OperationId, Error> {
        let sends = vec![(message, Some(file))];
        Ok(self.transact(|transaction| sends::send(transaction, group_id, sends, false))?[0])
    }
}
