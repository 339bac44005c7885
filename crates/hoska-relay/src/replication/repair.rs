//! Replaces records that fail their checksums or lack wraps with copies from other primary replicas
//! or from members, and repeats the reads that have failed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{EventId, Topic};

use super::Replica;
use super::offer::Offers;
use super::pull::Purpose;
use crate::endpoint::Time;
use crate::message::{Message, ReadJob};
use crate::partition_set::PartitionSet;
use crate::storage::Result;
use crate::store::ScrubCursor;

/// The damaged events that each step of the scrub reads again.
const REREAD_COUNT: usize = 64;
/// A read of a bad sector can take seconds, so the delay between attempts doubles up to this.
const MAX_REREAD_DELAY: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Repairs {
    /// Key events to request once. Complete copies may not exist, and the first message under such
    /// a key requests it again.
    missing_wraps: BTreeMap<Topic, BTreeSet<EventId>>,
    /// True while a reader runs a step of the scrub.
    is_scrubbing: bool,
    /// The index of the next damaged event to read again.
    reread_index: usize,
    /// The damaged events whose replacements are not committed yet.
    pub staged_replacements: Vec<(Topic, EventId)>,
    /// The offset from which the current pass over the unread parts of the log continues.
    next_unread_offset: u64,
    next_unread_time: Time,
    unread_delay: Duration,
}

impl Repairs {
    pub fn record_missing_wraps(&mut self, topic: Topic, id: EventId) {
        self.missing_wraps.entry(topic).or_default().insert(id);
    }
}

impl Replica {
    pub(super) fn record_damage(&mut self, events: Vec<(Topic, EventId)>) -> Result<()> {
        for (topic, id) in events {
            if let Some(entry) = self.writer.find_entry(&topic, id)?
                && self.writer.store().damaged.insert(topic, id, entry.bucket)
            {
                tracing::warn!(%topic, event = %id, "stored event fails its checksum");
                self.requested_digests.insert(topic);
            }
        }
        Ok(())
    }

    pub(super) fn record_replacement(&mut self, topic: Topic, id: EventId) {
        if self.writer.store().damaged.remove(topic, id) {
            self.repairs.staged_replacements.push((topic, id));
            self.requested_digests.insert(topic);
        }
    }

    /// Reads the next part of the log that recovery could not, and stages what the index lacks of it.
    pub(super) fn recover_unread_range(&mut self, now: Time) -> Result<()> {
        // A full relay takes the space from its reserve, because compaction stops at that part.
        if now < self.repairs.next_unread_time || !self.writer.has_index_space()? {
            return Ok(());
        }
        let (ranges, repairs) = (self.writer.list_unread_ranges()?, &mut self.repairs);
        let next_range = ranges.into_iter().find(|range| range.start >= repairs.next_unread_offset);
        let Some(range) = next_range else {
            let delay = (2 * repairs.unread_delay).clamp(Duration::from_secs(1), MAX_REREAD_DELAY);
            (repairs.unread_delay, repairs.next_unread_time) = (delay, now + delay);
            repairs.next_unread_offset = 0;
            return Ok(());
        };
        repairs.next_unread_offset = range.end;
        // They were validated when they were stored, and their dependencies may be in another range.
        for envelope in self.writer.read_range_again(range)? {
            if !self.is_redundant(&envelope)? {
                self.stage_valid_event(&envelope, false)?;
            }
        }
        Ok(())
    }

    pub(super) fn request_repairs(&mut self) -> Result<()> {
        let damaged = &self.writer.store().damaged;
        let mut requested_ids = std::mem::take(&mut self.repairs.missing_wraps);
        // An unread part of the log may have any number of events.
        let mut damaged_count = self.writer.list_unread_ranges()?.len() as i64;
        let has_unread_range = damaged_count > 0;
        for (topic, id) in damaged.list_events() {
            let has_expired = self.writer.find_entry(&topic, id)?.is_none();
            if has_expired {
                damaged.remove(topic, id);
                self.requested_digests.insert(topic);
            } else {
                requested_ids.entry(topic).or_default().insert(id);
                damaged_count += 1;
            }
        }
        self.context.metrics.damaged_events.set(damaged_count);
        for (topic, ids) in requested_ids {
            // The other copy of a saved event may be on any fallback replica or former primary
            // replica.
            let peers = if self.writer.store().damaged.contains_topic(topic) {
                self.peers.values().map(Offers::peer).collect()
            } else {
                self.list_linked_replicas(&topic)
            };
            self.pull_events(peers, topic, &Vec::from_iter(ids), Purpose::Repair)?;
        }
        if std::mem::replace(&mut self.progress.has_unread_range, has_unread_range)
            != has_unread_range
        {
            self.await_changes(PartitionSet::ALL)?;
        }
        Ok(())
    }

    pub(super) fn start_scrub(&mut self) {
        if !std::mem::replace(&mut self.repairs.is_scrubbing, true) {
            let events = self.writer.store().damaged.list_events();
            let start = Some(self.repairs.reread_index).filter(|index| *index < events.len());
            let start = start.unwrap_or(0);
            self.repairs.reread_index = start + REREAD_COUNT;
            let events = events.into_iter().skip(start).take(REREAD_COUNT).collect();
            self.messages.push(Message::Reader(ReadJob::Scrub(events)));
        }
    }

    pub(super) fn finish_scrub(
        &mut self,
        next_cursor: Option<ScrubCursor>,
        intact_events: Vec<(Topic, EventId)>,
    ) -> Result<()> {
        self.repairs.is_scrubbing = false;
        for (topic, id) in intact_events {
            self.writer.store().damaged.remove(topic, id);
            self.requested_digests.insert(topic);
        }
        self.writer.set_scrub_cursor(next_cursor)
    }
}
