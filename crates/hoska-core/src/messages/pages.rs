//! Messages in display order: by epoch, then counter, then ID.
//!
//! There is no display index. A key has a few hundred messages, and their IDs are adjacent in the
//! ID index, so a page sorts one epoch at a time.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

use foldhash::HashSet;
use hoska_base::Error;
use hoska_base::model::{Attachment, Location, Message, MessagePage, MessageQuery, Order};
use hoska_gate::State;
use hoska_group::Content;
use hoska_wire::{Class, Epoch, EventId, Topic};

use crate::events::records::Position;
use crate::history::correction_table::Corrections;
use crate::history::corrections::{self, Effect};
use crate::history::read_state::ReadMarks;
use crate::history::stored::{self, StoredMessage};
use crate::history::{acknowledgments, duplicates, marks, positions, read_state, urgent_marks};
use crate::messages::receipts;
use crate::transaction::Transaction;

/// A page ends early at this much text, which bounds its memory.
pub(crate) const MAX_PAGE_BYTES: usize = 16 << 20;

pub fn list_messages(
    transaction: &mut Transaction,
    topic: Topic,
    query: &MessageQuery,
    limit: usize,
) -> Result<MessagePage, Error> {
    let start = find_page_start(transaction, topic, query)?;
    let is_ascending = query.order == Order::Ascending;
    let range = if is_ascending { (start, Bound::Unbounded) } else { (Bound::Unbounded, start) };
    let mut page = MessagePage { messages: Vec::new(), next_cursor: None };
    let mut last_position = None;
    let mut builder = PageBuilder::default();
    let mut bound = match start {
        Bound::Included(start) | Bound::Excluded(start) => start.epoch.into(),
        Bound::Unbounded if is_ascending => 0,
        Bound::Unbounded => Epoch::MAX.into(),
    };
    while let Some(epoch) =
        transaction.buckets.find_next_epoch(topic, bound, query.order, query.unread)?
    {
        let mut positions = positions::list_positions(transaction, topic, epoch)?;
        positions.retain(|position| range.contains(position));
        if !is_ascending {
            positions.reverse();
        }
        let marked_ids = marks::list_marked_ids(transaction, positions.iter().map(|it| it.id))?;
        for position in positions {
            let may_be_marked = marked_ids.contains(&position.id);
            let Some(stored) =
                positions::find_unhidden_message(transaction, topic, position, may_be_marked)?
            else {
                continue;
            };
            if query.unread && !builder.read_marks.is_unread(transaction, &stored)? {
                continue;
            }
            if page.messages.len() == limit || builder.byte_count > MAX_PAGE_BYTES {
                page.next_cursor = last_position.map(Position::to_cursor);
                return Ok(page);
            }
            let Some(message) = builder.build_message(transaction, stored)? else { continue };
            page.messages.push(message);
            last_position = Some(position);
        }
        bound = i64::from(epoch) + if is_ascending { 1 } else { -1 };
    }
    Ok(page)
}

/// Returns the message for each of `ids`, and stops after the one that exceeds `max_bytes` in all. One
/// that is unknown, deleted or damaged is `None`.
pub fn find_messages(
    transaction: &mut Transaction,
    ids: &[(Topic, EventId)],
    max_bytes: usize,
) -> Result<Vec<Option<Message>>, Error> {
    let marked_ids = marks::list_marked_ids(transaction, ids.iter().map(|&(_, id)| id))?;
    let (mut builder, mut messages) = (PageBuilder::default(), Vec::with_capacity(ids.len()));
    let mut joined_topics = HashSet::default();
    for topic in BTreeSet::from_iter(ids.iter().map(|&(topic, _)| topic)) {
        match transaction.groups.get_joined_group(topic) {
            Err(Error::NotFound { .. }) => {}
            result => _ = joined_topics.insert(result?.id()),
        }
    }
    for &(topic, id) in ids {
        let stored = match joined_topics.contains(&topic) {
            true => stored::find_message(transaction, topic, id),
            false => Ok(None),
        };
        let stored = (stored::skip_damaged(transaction, stored)?.flatten())
            .filter(StoredMessage::is_listed)
            .map(|it| StoredMessage { may_be_marked: marked_ids.contains(&id), ..it });
        messages.push(stored.map_or(Ok(None), |it| builder.build_message(transaction, it))?);
        if builder.byte_count > max_bytes {
            break;
        }
    }
    Ok(messages)
}

/// Builds many messages, and saves the lookups that they share.
#[derive(Default)]
struct PageBuilder {
    read_marks: ReadMarks,
    shown_ids: HashSet<EventId>,
    /// The length of the envelopes that have supplied the texts.
    byte_count: usize,
}

impl PageBuilder {
    /// Returns `None` if a correction is damaged. Without it, the message could show a replaced text.
    fn build_message(
        &mut self,
        transaction: &mut Transaction,
        stored: StoredMessage,
    ) -> Result<Option<Message>, Error> {
        let effect = corrections::find_effect(transaction, &stored);
        let Some(effect) = stored::skip_damaged(transaction, effect)? else { return Ok(None) };
        self.byte_count += receipts::get_source(&stored, effect.as_ref()).envelope.bytes().len();
        let follows_shown = stored.body.previous.is_some_and(|id| self.shown_ids.contains(&id));
        let follows_gap = !follows_shown && follows_gap(transaction, &stored)?;
        let is_unread = self.read_marks.is_unread(transaction, &stored)?;
        self.shown_ids.insert(stored.envelope.id());
        assemble_message(transaction, stored, effect, follows_gap, is_unread).map(Some)
    }
}

fn find_page_start(
    transaction: &mut Transaction,
    topic: Topic,
    query: &MessageQuery,
) -> Result<Bound<Position>, Error> {
    let first = positions::find_position(transaction, topic, query.from)?;
    match query.cursor.as_deref() {
        None => Ok(first.map_or(Bound::Unbounded, Bound::Included)),
        Some(cursor) => Position::parse_cursor(cursor)
            .map(Bound::Excluded)
            .ok_or_else(|| Error::from_argument("cursor", "expected the next_cursor of a page")),
    }
}

/// Returns whether the author's previous message is missing, although this device could read it.
fn follows_gap(transaction: &Transaction, stored: &StoredMessage) -> Result<bool, Error> {
    let Some(previous) = stored.body.previous else { return Ok(false) };
    // Members have erased such a message, so it may never arrive.
    let is_retracted = || {
        let (topic, author) = (stored.envelope.topic(), stored.author.author.user);
        let candidates =
            Corrections::new(*transaction.gate).list_candidates(topic, previous, author)?;
        Ok::<_, Error>(candidates.first().is_some_and(|it| it.is_retraction))
    };
    Ok(!matches!(transaction.gate.get_state(previous)?, Some(State::Settled(_)))
        && transaction.keyring.has_secret_for(previous)?
        && !is_retracted()?)
}

pub fn build_message(
    transaction: &mut Transaction,
    stored: StoredMessage,
) -> Result<Message, Error> {
    let follows_gap = follows_gap(transaction, &stored)?;
    let effect = corrections::find_effect(transaction, &stored)?;
    let is_unread = read_state::is_unread(transaction, &stored)?;
    assemble_message(transaction, stored, effect, follows_gap, is_unread)
}

fn assemble_message(
    transaction: &mut Transaction,
    stored: StoredMessage,
    effect: Option<Effect>,
    follows_gap: bool,
    is_unread: bool,
) -> Result<Message, Error> {
    let missing_id = corrections::find_missing_event(&stored, effect.as_ref());
    transaction.damaged_ids.extend(missing_id);
    let is_content_missing = missing_id.is_some();
    let (id, own) = (stored.envelope.id(), transaction.profile.get_author());
    let source = receipts::get_source(&stored, effect.as_ref());
    let (source_id, is_source_own) = (source.envelope.id(), Some(source.author.author) == own);
    let (mut acknowledged_by, mut recipient_count) = (Vec::new(), None);
    if acknowledgments::expects_acknowledgments(transaction, source)? {
        // A user who was added or readmitted since can acknowledge it too, and is no recipient.
        acknowledged_by = acknowledgments::list_acknowledging_users(transaction, source_id)?;
        acknowledged_by
            .retain(|&it| stored.key.view.has_member(it) && source.key.view.has_member(it));
        recipient_count = Some(receipts::iter_readers(&stored, source).count() as u32);
    }
    let find_operation = |id, is_own: bool| {
        if is_own { transaction.operations.find_event_operation(id) } else { Ok(None) }
    };
    let sealed_unsynced =
        is_source_own && transaction.operations.find_unsynced_mark(source_id)?.is_some();
    let (correction, replacement) = match effect {
        Some(it) => (Some(it.describe(find_operation(source_id, is_source_own)?)), it.text),
        None => (None, None),
    };
    let (edit, retraction) =
        if replacement.is_some() { (correction, None) } else { (None, correction) };
    let urgent = stored.envelope.header().class == Class::Urgent;
    let has_urgent_mark = urgent
        && retraction.is_none()
        && (urgent_marks::has_urgent_mark(transaction, id)?
            || (edit.is_some()
                && urgent_marks::has_urgent_mark(transaction, source_id)?
                && !marks::is_marked_late(transaction, id)?));
    let StoredMessage { sequence, envelope, key, author, body, may_be_marked, .. } = stored;
    let member = key.view.view.find_member(author.author.user);
    let (text, location, attachment) = match body.content {
        _ if retraction.is_some() || is_content_missing => (None, None, None),
        Content::Text(text) => (Some(text), None, None),
        Content::Location(location) => {
            let (latitude, longitude) =
                (f64::from(location.latitude_e7) / 1e7, f64::from(location.longitude_e7) / 1e7);
            let accuracy_meters = location.accuracy_meters;
            (Some(location.label), Some(Location { latitude, longitude, accuracy_meters }), None)
        }
        Content::Attachment(hoska_group::Attachment {
            name, media_type, size, caption, ..
        }) => (Some(caption), None, Some(Attachment { name, media_type, size })),
        _ => (None, None, None),
    };
    Ok(Message {
        event_id: id,
        sequence,
        epoch: envelope.header().epoch,
        author_user_id: author.author.user,
        author_name: member.map(|member| member.name.to_string()).unwrap_or_default(),
        author_device_id: author.author.device,
        text: replacement.filter(|_| !is_content_missing).or(text),
        parent: envelope.header().dependencies.first().copied(),
        after_removal: may_be_marked && duplicates::is_after_removal(transaction, id)?,
        sealed_unsynced,
        follows_gap,
        sent_at_ms: body.sent_at_seconds.saturating_mul(1000),
        urgent,
        location,
        attachment,
        operation_id: find_operation(id, Some(author.author) == own)?,
        acknowledged_by,
        recipient_count,
        is_unread,
        has_urgent_mark,
        edit,
        retraction,
        is_content_missing,
    })
}
