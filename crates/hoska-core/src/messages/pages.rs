//! Messages in display order: by epoch, then counter, then ID.
//!
//! There is no display index. A key has a few hundred messages, and their IDs are adjacent in the
//! ID index, so a page sorts one epoch at a time.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

use foldhash::HashSet;
use hoska_gate::State;
use hoska_group::Content;
use hoska_wire::{Class, Epoch, EventId, Topic};

use crate::Engine;
use crate::events::buckets::MESSAGE_CLASSES;
use crate::events::records::{Annotation, Position};
use crate::messages::stored::StoredMessage;
use crate::paging::check_limit;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{Attachment, GroupId, Location, Message, MessagePage, MessageQuery, Order};
use hoska_store::decode;

/// A page ends early at this much text, which bounds its memory.
pub(crate) const MAX_PAGE_BYTES: usize = 16 << 20;

impl Position {
    fn to_cursor(self) -> String {
        format!("{}.{}.{}", self.epoch, self.counter, self.id)
    }

    fn parse_cursor(cursor: &str) -> Option<Self> {
        let (epoch, rest) = cursor.split_once('.')?;
        let (counter, id) = rest.split_once('.')?;
        Some(Self {
            epoch: epoch.parse().ok()?,
            counter: counter.parse().ok()?,
            id: id.parse().ok()?,
        })
    }
}

impl Engine {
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
        self.transact(|transaction| transaction.list_messages(group_id, query, limit))
    }

    /// Returns one applied message.
    pub fn get_message(&mut self, group_id: GroupId, event_id: EventId) -> Result<Message, Error> {
        self.transact(|transaction| {
            let message = transaction.get_stored_message(group_id, event_id)?;
            transaction.build_message(message)
        })
    }

    /// Returns whether an exclusion marks the event `event_id`. A message that was sealed twice is
    /// `after_removal` only if both of its events are marked.
    pub fn is_event_marked(&mut self, event_id: EventId) -> Result<bool, Error> {
        self.transact(|transaction| transaction.is_marked_late(event_id))
    }
}

impl Transaction<'_> {
    fn list_messages(
        &mut self,
        topic: Topic,
        query: &MessageQuery,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        let start = self.find_page_start(topic, query)?;
        let is_ascending = query.order == Order::Ascending;
        let range =
            if is_ascending { (start, Bound::Unbounded) } else { (Bound::Unbounded, start) };
        let mut page = MessagePage { messages: Vec::new(), next_cursor: None };
        let (mut last_position, mut byte_count) = (None, 0);
        let mut shown_ids = HashSet::default();
        let mut bound = match start {
            Bound::Included(start) | Bound::Excluded(start) => start.epoch.into(),
            Bound::Unbounded if is_ascending => 0,
            Bound::Unbounded => Epoch::MAX.into(),
        };
        while let Some(epoch) =
            self.buckets.find_next_epoch(topic, bound, query.order, query.unread)?
        {
            let mut positions = self.list_positions(topic, epoch)?;
            positions.retain(|position| range.contains(position));
            if !is_ascending {
                positions.reverse();
            }
            let marked_ids = self.list_marked_ids(&positions)?;
            for position in positions {
                let may_be_marked = marked_ids.contains(&position.id);
                let Some(stored) = self.find_unhidden_message(topic, position, may_be_marked)?
                else {
                    continue;
                };
                if query.unread && !self.is_unread(&stored)? {
                    continue;
                }
                if page.messages.len() == limit || byte_count > MAX_PAGE_BYTES {
                    page.next_cursor = last_position.map(Position::to_cursor);
                    return Ok(page);
                }
                byte_count += stored.envelope.bytes().len();
                let follows_shown = stored.body.previous.is_some_and(|id| shown_ids.contains(&id));
                let follows_gap = !follows_shown && self.follows_gap(&stored)?;
                page.messages.push(self.build_message_with_gap(stored, follows_gap)?);
                shown_ids.insert(position.id);
                last_position = Some(position);
            }
            bound = i64::from(epoch) + if is_ascending { 1 } else { -1 };
        }
        Ok(page)
    }

    fn find_page_start(
        &mut self,
        topic: Topic,
        query: &MessageQuery,
    ) -> Result<Bound<Position>, Error> {
        let first = self.find_position(topic, query.from)?;
        match query.cursor.as_deref() {
            None => Ok(first.map_or(Bound::Unbounded, Bound::Included)),
            Some(cursor) => Position::parse_cursor(cursor).map(Bound::Excluded).ok_or_else(|| {
                Error::from_argument("cursor", "expected the next_cursor of a page")
            }),
        }
    }

    /// Returns the position of the message `id`, if one is given. An unknown group or ID is an error.
    pub(crate) fn find_position(
        &mut self,
        topic: Topic,
        id: Option<EventId>,
    ) -> Result<Option<Position>, Error> {
        self.groups.get_joined_group(topic)?;
        let Some(id) = id else { return Ok(None) };
        let StoredMessage { envelope, body, .. } = self.get_stored_message(topic, id)?;
        Ok(Some(Position { epoch: envelope.header().epoch, counter: body.counter, id }))
    }

    pub fn list_positions(&mut self, topic: Topic, epoch: Epoch) -> Result<Vec<Position>, Error> {
        let buckets = self.buckets.list_buckets(topic, &MESSAGE_CLASSES, epoch)?;
        let prefixes: BTreeSet<_> = buckets
            .iter()
            .filter(|(_, bucket)| bucket.last_sequence > 0)
            .map(|(prefix, _)| prefix)
            .collect();
        let mut positions = Vec::new();
        for prefix in prefixes {
            self.gate.visit_applied(&prefix.0, |id, annotation| {
                if let Annotation::Message { counter, .. } = decode(annotation)? {
                    positions.push(Position { epoch, counter, id });
                }
                Ok::<_, Error>(())
            })?;
        }
        positions.sort_unstable();
        Ok(positions)
    }

    /// Lists the late messages and hidden duplicates under the keys of `positions`.
    fn list_marked_ids(&self, positions: &[Position]) -> Result<HashSet<EventId>, Error> {
        let query = "SELECT id FROM late_messages WHERE id BETWEEN ?1 AND ?2
                     UNION ALL SELECT id FROM hidden_duplicates WHERE id BETWEEN ?1 AND ?2";
        let mut ids = HashSet::default();
        for prefix in BTreeSet::from_iter(positions.iter().map(|it| it.id.key_prefix())) {
            let (first, last) = EventId::bound_prefix(&prefix.0);
            ids.extend(
                self.gate.query_all(query, (first.0, last.0), |row| row.get(0).map(EventId))?,
            );
        }
        Ok(ids)
    }

    /// Skips duplicates of a draft, and messages of another key that has the same prefix.
    pub fn find_shown_message(
        &mut self,
        topic: Topic,
        position: Position,
    ) -> Result<Option<StoredMessage>, Error> {
        self.find_unhidden_message(topic, position, true)
    }

    fn find_unhidden_message(
        &mut self,
        topic: Topic,
        position: Position,
        may_be_marked: bool,
    ) -> Result<Option<StoredMessage>, Error> {
        let message = self.find_message(topic, position.id);
        let message = self.skip_damaged(message)?.flatten();
        let Some(message) = message.filter(|found| found.envelope.header().epoch == position.epoch)
        else {
            return Ok(None);
        };
        let is_hidden = may_be_marked
            && message.body.operation_id.is_some()
            && self.is_hidden_duplicate(position.id)?;
        Ok((!is_hidden).then_some(StoredMessage { may_be_marked, ..message }))
    }

    pub(crate) fn get_stored_message(
        &mut self,
        topic: Topic,
        id: EventId,
    ) -> Result<StoredMessage, Error> {
        self.groups.get_joined_group(topic)?;
        let message = self
            .find_message(topic, id)?
            .filter(|found| found.envelope.header().class != Class::Bulk);
        message.ok_or_else(|| Error::from_unknown_id("message", id))
    }

    /// Returns whether the author's previous message is missing, although this device could read it.
    fn follows_gap(&self, stored: &StoredMessage) -> Result<bool, Error> {
        let Some(previous) = stored.body.previous else { return Ok(false) };
        Ok(!matches!(self.gate.get_state(previous)?, Some(State::Settled(_)))
            && self.keyring.has_secret_for(previous)?)
    }

    pub(crate) fn build_message(&self, stored: StoredMessage) -> Result<Message, Error> {
        let follows_gap = self.follows_gap(&stored)?;
        self.build_message_with_gap(stored, follows_gap)
    }

    fn build_message_with_gap(
        &self,
        stored: StoredMessage,
        follows_gap: bool,
    ) -> Result<Message, Error> {
        let (is_unread, expects_acknowledgments) =
            (self.is_unread(&stored)?, self.expects_acknowledgments(&stored)?);
        let StoredMessage { sequence, envelope, key, author, body, may_be_marked } = stored;
        let member = key.view.view.find_member(author.author.user);
        let id = envelope.id();
        let (text, location, attachment) = match body.content {
            Content::Text(text) => (Some(text), None, None),
            Content::Location(location) => {
                let (latitude, longitude) =
                    (f64::from(location.latitude_e7) / 1e7, f64::from(location.longitude_e7) / 1e7);
                let accuracy_meters = location.accuracy_meters;
                (
                    Some(location.label),
                    Some(Location { latitude, longitude, accuracy_meters }),
                    None,
                )
            }
            Content::Attachment(hoska_group::Attachment {
                name,
                media_type,
                size,
                caption,
                ..
            }) => (Some(caption), None, Some(Attachment { name, media_type, size })),
            _ => (None, None, None),
        };
        let urgent = envelope.header().class == Class::Urgent;
        // A readmitted user can acknowledge the message too, and must not count for a recipient.
        let mut acknowledged_by = self.list_acknowledging_users(id)?;
        acknowledged_by.retain(|&user| key.view.view.find_member(user).is_some());
        let is_own = Some(author.author) == self.get_author();
        Ok(Message {
            event_id: id,
            sequence,
            author_user_id: author.author.user,
            author_name: member.map(|member| member.name.to_string()).unwrap_or_default(),
            author_device_id: author.author.device,
            text,
            parent: envelope.header().dependencies.first().copied(),
            after_removal: may_be_marked && self.is_after_removal(id)?,
            sealed_unsynced: is_own && self.operations.find_unsynced_mark(id)?.is_some(),
            follows_gap,
            sent_at_ms: body.sent_at_seconds.saturating_mul(1000),
            urgent,
            location,
            attachment,
            operation_id: if is_own { self.operations.find_event_operation(id)? } else { None },
            acknowledged_by,
            recipient_count: expects_acknowledgments
                .then(|| key.view.view.members.len() as u32 - 1),
            is_unread,
            has_urgent_mark: urgent && self.has_urgent_mark(id)?,
        })
    }
}
