//! Read state, urgent marks and receipts.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct MessageQuery {
    #[uniffi(default)]
    cursor: Option<String>,
    #[uniffi(default)]
    from: Option<EventId>,
    order: Order,
    #[uniffi(default)]
    unread: bool,
}

#[uniffi::remote(Record)]
struct UnreadMessages {
    count: u64,
    first_event_id: Option<EventId>,
}

#[uniffi::remote(Record)]
struct GroupMessage {
    group_id: GroupId,
    message: Message,
}

#[uniffi::remote(Record)]
struct UrgentMessages {
    count: u64,
    messages: Vec<GroupMessage>,
}

#[uniffi::remote(Record)]
struct Recipient {
    user_id: UserId,
    name: String,
    is_acknowledged: bool,
    is_member: bool,
}

#[uniffi::export]
impl Device {
    /// Like `list_messages`, and can start at a given message or list only unread ones.
    #[uniffi::method(default(limit = 1000))]
    async fn query_messages(
        &self,
        group_id: GroupId,
        query: MessageQuery,
        limit: u32,
    ) -> Result<MessagePage, HoskaError> {
        self.call(move |engine| engine.query_messages(group_id, &query, limit as usize)).await
    }

    /// Counts the unread messages that precede the message `before` in display order, or all.
    #[uniffi::method(default(before = None))]
    async fn count_unread(
        &self,
        group_id: GroupId,
        before: Option<EventId>,
    ) -> Result<UnreadMessages, HoskaError> {
        self.call(move |engine| engine.count_unread(group_id, before)).await
    }

    /// Marks as read the messages that precede the message `before` in display order and whose
    /// sequence is at most `max_sequence`. The default is all.
    #[uniffi::method(default(before = None, max_sequence = None))]
    async fn mark_read(
        &self,
        group_id: GroupId,
        before: Option<EventId>,
        max_sequence: Option<Sequence>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.mark_range_read(group_id, before, max_sequence)).await
    }

    /// Marks exactly these messages as read.
    async fn mark_messages_read(
        &self,
        group_id: GroupId,
        event_ids: Vec<EventId>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.mark_messages_read(group_id, &event_ids)).await
    }

    /// Lists the messages with an urgent mark in one group or in all, latest arrival first.
    #[uniffi::method(default(group_id = None, limit = 1000))]
    async fn list_urgent_messages(
        &self,
        group_id: Option<GroupId>,
        limit: u32,
    ) -> Result<UrgentMessages, HoskaError> {
        self.call(move |engine| engine.list_urgent_messages(group_id, limit as usize)).await
    }

    /// Removes the urgent marks of these messages. An edit above `max_sequence` keeps its mark.
    #[uniffi::method(default(max_sequence = None))]
    async fn dismiss_urgent_marks(
        &self,
        event_ids: Vec<EventId>,
        max_sequence: Option<Sequence>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.dismiss_seen_urgent_marks(&event_ids, max_sequence)).await
    }

    /// Lists the users to whom this device addressed an urgent or direct message.
    async fn list_recipients(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Vec<Recipient>, HoskaError> {
        self.call(move |engine| engine.list_recipients(group_id, event_id)).await
    }
}
