//! Measures what the user can delete.

use std::collections::BTreeMap;

use hoska_base::Error;
use hoska_base::model::{GroupUsage, Sequence, StorageUsage};
use hoska_gate::Change;
use hoska_wire::{Class, EventId, Topic};

use crate::engine::Engine;
use crate::engine::storage::MAX_SCANNED_BYTES;
use crate::events::records::parse_envelope;
use crate::ingest::topics;

const MAX_SCANNED_COUNT: usize = 4096;
/// Held events are listed by count, and each can be as large as an envelope.
const MAX_SCANNED_HELD_COUNT: usize = 64;

/// The progress of a measurement, which reads the whole store.
#[derive(Debug, Default)]
pub struct UsageScan {
    after: Sequence,
    last_held_id: Option<EventId>,
    /// The bytes of ciphertext by topic, indexed by class.
    sizes: BTreeMap<Topic, [u64; Class::ALL.len()]>,
    held_sizes: BTreeMap<Topic, u64>,
}

impl Engine {
    /// Runs one bounded step of `scan`, and returns the result after the last.
    pub fn run_usage_step(&mut self, scan: &mut UsageScan) -> Result<Option<StorageUsage>, Error> {
        let own_topics = self.transact(|transaction| {
            let gate = &transaction.gate;
            let events = gate.list_held(scan.last_held_id, MAX_SCANNED_HELD_COUNT)?;
            for event in &events {
                scan.last_held_id = Some(event.id);
                *scan.held_sizes.entry(event.topic).or_default() += event.payload.len() as u64;
            }
            let entries = gate.read_feed(scan.after, MAX_SCANNED_COUNT, MAX_SCANNED_BYTES)?;
            // Live events would keep a scan that waits for an empty page from ending.
            let is_finished = events.is_empty()
                && entries
                    .last()
                    .is_none_or(|last| last.sequence == gate.get_counts().last_sequence);
            for entry in entries {
                scan.after = entry.sequence;
                if !matches!(entry.change, Change::Expired | Change::Flagged) {
                    let envelope = parse_envelope(entry.id, entry.payload)?;
                    let sizes = scan.sizes.entry(envelope.topic()).or_default();
                    sizes[envelope.header().class as usize] += envelope.ciphertext().len() as u64;
                }
            }
            is_finished.then(|| topics::list_own_topics(transaction)).transpose()
        })?;
        let Some(own_topics) = own_topics else { return Ok(None) };
        let groups = self.list_groups()?.into_iter().map(|group| {
            let [_, urgent_size, message_size, file_size] =
                scan.sizes.get(&group.group_id).copied().unwrap_or_default();
            GroupUsage {
                group_id: group.group_id,
                name: group.name,
                is_member: group.is_member,
                membership: group.membership,
                message_size: urgent_size + message_size,
                file_size,
            }
        });
        let carried = scan.held_sizes.iter().filter(|(topic, _)| !own_topics.contains(topic));
        Ok(Some(StorageUsage {
            groups: groups.collect(),
            carried_size: carried.map(|(_, size)| size).sum(),
            store_size: self.get_store_size()?,
        }))
    }
}
