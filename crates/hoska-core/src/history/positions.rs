//! The display order of one epoch's messages.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_store::decode;
use hoska_wire::{Epoch, EventId, Topic};

use crate::events::buckets::MESSAGE_CLASSES;
use crate::events::records::{Annotation, Position};
use crate::history::stored::StoredMessage;
use crate::history::{marks, stored};
use crate::transaction::Transaction;

/// Returns the position of the message `id`, if one is given. An unknown group or ID is an error.
pub fn find_position(
    transaction: &mut Transaction,
    topic: Topic,
    id: Option<EventId>,
) -> Result<Option<Position>, Error> {
    transaction.groups.get_joined_group(topic)?;
    let Some(id) = id else { return Ok(None) };
    let StoredMessage { envelope, body, .. } = stored::get_stored_message(transaction, topic, id)?;
    Ok(Some(Position { epoch: envelope.header().epoch, counter: body.counter, id }))
}

pub fn list_positions(
    transaction: &mut Transaction,
    topic: Topic,
    epoch: Epoch,
) -> Result<Vec<Position>, Error> {
    let buckets = transaction.buckets.list_buckets(topic, &MESSAGE_CLASSES, epoch)?;
    let prefixes: BTreeSet<_> = buckets
        .iter()
        .filter(|(_, bucket)| bucket.last_sequence > 0)
        .map(|(prefix, _)| prefix)
        .collect();
    let mut positions = Vec::new();
    for prefix in prefixes {
        transaction.gate.visit_applied(&prefix.0, |id, annotation| {
            if let Annotation::Message { counter, .. } = decode(annotation)? {
                positions.push(Position { epoch, counter, id });
            }
            Ok::<_, Error>(())
        })?;
    }
    positions.sort_unstable();
    Ok(positions)
}

/// Skips corrections, duplicates of a draft, and messages of another key that has the same prefix.
pub fn find_shown_message(
    transaction: &mut Transaction,
    topic: Topic,
    position: Position,
) -> Result<Option<StoredMessage>, Error> {
    find_unhidden_message(transaction, topic, position, true)
}

pub fn find_unhidden_message(
    transaction: &mut Transaction,
    topic: Topic,
    position: Position,
    may_be_marked: bool,
) -> Result<Option<StoredMessage>, Error> {
    let message = stored::find_message(transaction, topic, position.id);
    let message = stored::skip_damaged(transaction, message)?.flatten();
    let Some(message) = message
        .filter(|found| found.envelope.header().epoch == position.epoch && !found.is_correction())
    else {
        return Ok(None);
    };
    let is_hidden = may_be_marked
        && message.body.operation_id.is_some()
        && marks::is_hidden_duplicate(transaction, position.id)?;
    Ok((!is_hidden).then_some(StoredMessage { may_be_marked, ..message }))
}
