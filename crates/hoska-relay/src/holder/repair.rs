//! Replaces records that fail their checksums or lack wraps with copies from other homes.

use std::collections::BTreeSet;

use hoska_wire::{EventId, Topic};

use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::{Message, ReadJob};
use crate::store::EventCursor;

/// Further damaged events are found again after these have been replaced.
const MAX_DAMAGED_EVENTS: usize = 16_384;

pub(super) struct Repairs {
    damaged: BTreeSet<(Topic, EventId)>,
    /// Key events to request once. Complete copies may not exist, and the first message under such
    /// a key requests it again.
    missing_wraps: BTreeSet<(Topic, EventId)>,
    /// Where the next scrub starts, or `None` while one is running.
    scrub_cursor: Option<EventCursor>,
}

impl Default for Repairs {
    fn default() -> Self {
        Self {
            damaged: BTreeSet::new(),
            missing_wraps: BTreeSet::new(),
            scrub_cursor: Some(EventCursor::FIRST),
        }
    }
}

impl Repairs {
    pub fn is_damaged(&self, topic: Topic, id: EventId) -> bool {
        self.damaged.contains(&(topic, id))
    }

    pub fn note_replaced(&mut self, topic: Topic, id: EventId) {
        self.damaged.remove(&(topic, id));
    }

    pub fn note_missing_wraps(&mut self, topic: Topic, id: EventId) {
        self.missing_wraps.insert((topic, id));
    }

    pub fn finish_scrub(&mut self, cursor: EventCursor) {
        self.scrub_cursor = Some(cursor);
    }
}

impl Holder {
    pub(super) fn note_damaged(&mut self, events: Vec<(Topic, EventId)>) {
        for (topic, id) in events {
            if self.repairs.damaged.len() < MAX_DAMAGED_EVENTS
                && self.repairs.damaged.insert((topic, id))
            {
                tracing::warn!(%topic, event = %id, "stored event fails its checksum");
            }
        }
    }

    pub(super) fn repair_and_scrub(&mut self, now: Time) -> Result<()> {
        for (topic, id) in self.repairs.damaged.clone() {
            let has_expired = self.writer.find_entry(&topic, id)?.is_none();
            if has_expired {
                self.repairs.damaged.remove(&(topic, id));
            }
        }
        self.context.metrics.damaged_events.set(self.repairs.damaged.len() as i64);
        let missing_wraps = std::mem::take(&mut self.repairs.missing_wraps);
        let defective: Vec<_> = self.repairs.damaged.union(&missing_wraps).copied().collect();
        for events in defective.chunk_by(|left, right| left.0 == right.0) {
            let (topic, ids): (_, Vec<_>) =
                (events[0].0, events.iter().map(|event| event.1).collect());
            self.pull_events(topic, &ids, now)?;
        }
        let job = self.repairs.scrub_cursor.take().map(ReadJob::Scrub);
        self.messages.extend(job.map(Message::Reader));
        Ok(())
    }
}
