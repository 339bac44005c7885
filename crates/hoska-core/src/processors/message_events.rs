//! The processor of messages and attachment chunks.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_gate::{Candidate, Condition, Event, Ready};
use hoska_group::{Author, Group, Message, Rejection};
use hoska_wire::{Class, Envelope, EventId, Header, Seal, codec};

use crate::events::ConditionKind;
use crate::events::records::{Annotation, parse_intact};
use crate::groups::keyring::{KeyAccess, ReadKey};
use crate::groups::verifier::Unverified;
use crate::history::correction_table::Corrections;
use crate::history::early_marks::{self, EarlyMark};
use crate::history::erased::ErasedMessages;
use crate::history::{
    acknowledgments, chains, corrections, duplicates, late, stored, unread_counts,
};
use crate::transaction::Transaction;

/// Holds or settles the message, or queues it for verification.
pub fn process_message(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: Envelope,
    key_id: EventId,
) -> Result<(), Error> {
    let Some(ready) = transaction.gate.check(candidate, [key_id])? else { return Ok(()) };
    let header = envelope.header();
    let rejection = match stored::get_key_access(transaction, envelope.topic(), key_id)? {
        KeyAccess::Invalid => Rejection::InvalidDependency(key_id),
        KeyAccess::Unentitled(expected) if expected != header.epoch => {
            Rejection::WrongEpoch { actual: header.epoch, expected }
        }
        // It does not wait for its parent, or a reply would wait for a whole unreadable thread.
        KeyAccess::Unentitled(_) => {
            request_opaque_parent(transaction, &envelope)?;
            return Ok(transaction.gate.settle_opaque(ready)?);
        }
        KeyAccess::Missing => {
            return Ok(transaction
                .gate
                .hold(ready, Condition { id: key_id, condition_kind: ConditionKind::SECRET })?);
        }
        KeyAccess::Readable(key) => {
            // A parent that is in this batch is checked when this message's turn comes.
            let parent =
                header.dependencies.first().filter(|&&id| !transaction.gate.is_unresolved(id));
            if let Some(ready) = transaction.gate.check(ready.into(), parent.copied())? {
                let candidate = ready.into();
                transaction.verifier.push(Unverified {
                    candidate,
                    envelope,
                    key,
                    is_id_checked: true,
                });
            }
            return Ok(());
        }
    };
    Ok(transaction.gate.reject(ready, &rejection.to_string())?)
}

/// Queues a released event for verification if it is a message without a parent, under a readable key.
/// The verifier then also compares it with its ID, off the writer. Returns the candidate otherwise.
pub fn try_queue_released(
    transaction: &mut Transaction,
    candidate: Candidate,
) -> Result<Option<Candidate>, Error> {
    let Event { id, payload, .. } = candidate.event();
    if let Ok(envelope) = Envelope::parse_stored(*id, payload.clone())
        && let &Header { seal: Seal::Member { key_id }, class, .. } = envelope.header()
        && class != Class::Control
        && envelope.header().dependencies.is_empty()
        && let KeyAccess::Readable(key) =
            stored::get_key_access(transaction, envelope.topic(), key_id)?
    {
        transaction.verifier.push(Unverified { candidate, envelope, key, is_id_checked: false });
        return Ok(None);
    }
    Ok(Some(candidate))
}

/// The author of a further reply must upload the whole thread to a fallback replica, or after
/// it has expired.
fn request_opaque_parent(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    let Some(&parent) = envelope.header().dependencies.first() else { return Ok(()) };
    Ok(transaction.gate.request(parent, envelope.topic(), Duration::ZERO)?)
}

/// Requests the threads above the opaque messages that an earlier version has stored.
pub fn request_migrated_threads(transaction: &mut Transaction) -> Result<(), Error> {
    let mut prefixes = Vec::new();
    for topic in transaction.groups.list_live_groups()? {
        prefixes.extend(transaction.buckets.list_unapplied_prefixes(topic)?);
    }
    for prefix in prefixes {
        for id in transaction.gate.list_opaque(&prefix.0)? {
            // A damaged event must not keep the store from opening.
            if let Some(payload) = transaction.gate.find_payload(id)?
                && let Some(envelope) = parse_intact(id, payload)
                && envelope.header().class != Class::Control
            {
                request_opaque_parent(transaction, &envelope)?;
            }
        }
    }
    Ok(())
}

/// Checks the dependencies and the parent of an authentic message, and applies it.
pub fn apply_message(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: &Envelope,
    key: &ReadKey,
    message: &Message,
) -> Result<(), Error> {
    let Some(ready) = transaction.gate.check(candidate, envelope.header().iter_dependencies())?
    else {
        return Ok(());
    };
    let (Some(group), Some(author)) = (
        transaction.groups.find_group(envelope.topic())?,
        key.view.get_author(message.author_index),
    ) else {
        return Ok(transaction.gate.reject(ready, &Rejection::NotLive.to_string())?);
    };
    for &parent_id in &envelope.header().dependencies {
        let parent = transaction
            .records
            .find_envelope(parent_id)?
            .ok_or(Rejection::InvalidParent(parent_id));
        let is_pruned = parent.as_ref().is_ok_and(Envelope::is_pruned);
        if let Err(rejection) = parent.and_then(|parent| group.check_parent(key.view.id, &parent)) {
            return Ok(transaction.gate.reject(ready, &rejection.to_string())?);
        }
        // No relay or device takes this reply without its parent.
        if is_pruned && ErasedMessages::new(*transaction.gate).record_reply(parent_id)? {
            transaction.gate.request_payload(parent_id, group.id())?;
        }
    }
    if envelope.header().class == Class::Bulk {
        let annotation = Annotation::Chunk { grant: author.grant };
        return Ok(transaction.gate.settle(ready, &codec::encode(&annotation))?);
    }
    let is_live = group.is_live(author.author);
    let is_marked = !is_live
        && late::extends_marked_message(
            transaction,
            &group,
            author.author,
            envelope.id(),
            message,
        )?;
    let is_incoming =
        transaction.profile.get_author().is_some_and(|own| own.user != author.author.user);
    let sequence = record_message(
        transaction,
        ready,
        &group,
        envelope,
        (author.author, author.grant),
        message,
        is_incoming,
    )?;
    corrections::record_correction(transaction, (envelope, sequence), &key.view, message)?;
    if is_marked {
        late::set_late_mark(transaction, group.id(), author.author, envelope.id(), true)?;
    } else if !is_live {
        transaction.late_authors.insert((group.id(), author.author));
    }
    acknowledgments::update_acknowledgments(transaction, &group, author, envelope)
}

/// Returns the sequence of its feed entry.
fn record_message(
    transaction: &mut Transaction,
    ready: Ready,
    group: &Group,
    envelope: &Envelope,
    (author, grant): (Author, EventId),
    message: &Message,
    is_incoming: bool,
) -> Result<Sequence, Error> {
    let counter = message.counter;
    transaction.gate.settle(ready, &codec::encode(&Annotation::Message { counter, grant }))?;
    chains::extend_chain(transaction, group.id(), author, envelope.id(), message)?;
    let sequence = transaction.gate.get_counts().last_sequence;
    let bucket = transaction.buckets.edit_bucket(envelope)?;
    bucket.next_counter = bucket.next_counter.max(counter.saturating_add(1));
    bucket.last_sequence = sequence;
    let marks = early_marks::take_early_marks(transaction, envelope.id().to_short())?;
    if marks.contains(&EarlyMark::Retracted) {
        Corrections::new(*transaction.gate).queue_erasure(group.id(), envelope.id())?;
    }
    let is_read = marks.contains(&EarlyMark::Read);
    if is_incoming {
        unread_counts::record_incoming_message(
            transaction,
            envelope,
            &message.content,
            sequence,
            is_read,
        )?;
    }
    transaction.active_groups.insert(group.id());
    if let Some(operation_id) = message.operation_id {
        duplicates::deduplicate_draft(transaction, group.id(), author, operation_id, sequence)?;
    }
    Ok(sequence)
}
