//! Whether the keys of an epoch are out of use.
//!
//! A higher epoch does not show that. Members build on no key of an excluded author, whose branch
//! can be deeper than theirs. Only a key that descends from another one replaces it.

use std::collections::BTreeSet;

use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};

use super::Replica;
use crate::storage::Result;
use crate::store::{Bucket, EventCursor, StoreTime};

/// The most control events of later epochs that are searched. Beyond them the messages are kept.
const MAX_SEARCHED_COUNT: usize = 1024;

impl Replica {
    /// Returns true if each key of `epoch` that has messages or chunks is an ancestor of a key that
    /// was stored before `cutoff`.
    pub(super) fn is_epoch_replaced(
        &self,
        topic: Topic,
        epoch: Epoch,
        cutoff: StoreTime,
    ) -> Result<bool> {
        let store = self.writer.store();
        // For each key that is not replaced so far, its ID and those of its descendants.
        let mut branches: Vec<BTreeSet<EventId>> = Vec::new();
        let mut searched_count = 0;
        for next_epoch in epoch..Epoch::MAX {
            let bucket = Bucket { class: Class::Control, epoch: next_epoch };
            let bounds =
                [EventCursor { topic, bucket, position: 0 }, EventCursor::at_end(topic, bucket)];
            let rows = store.list_events(bounds, |count, _| {
                next_epoch == epoch || searched_count + count < MAX_SEARCHED_COUNT
            })?;
            if rows.is_empty() {
                break;
            }
            searched_count += if next_epoch == epoch { 0 } else { rows.len() };
            for (_, row) in rows {
                let bytes = store.read_envelopes(&[row]).pop().flatten();
                let Some(envelope) = bytes.and_then(|it| Envelope::parse_stored(row.id, it).ok())
                else {
                    return Ok(false);
                };
                let is_key = envelope.key_seal().is_some();
                if is_key && next_epoch == epoch && store.has_messages(&topic, row.id)? {
                    branches.push(BTreeSet::from([row.id]));
                }
                branches.retain_mut(|branch| {
                    let is_descendant = depends_on_any(&envelope, branch);
                    branch.extend(is_descendant.then_some(row.id));
                    !(is_descendant && is_key && row.stored_at < cutoff)
                });
            }
            if branches.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn depends_on_any(envelope: &Envelope, ids: &BTreeSet<EventId>) -> bool {
    let header = envelope.header();
    header.key_id().is_some_and(|key_id| ids.contains(&key_id))
        || header.dependencies.iter().any(|id| ids.contains(id))
}
