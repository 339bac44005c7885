//! Replaces records that fail their checksums or lack wraps with copies from other homes or
//! from members.

use std::collections::BTreeSet;

use hoska_wire::{EventId, Topic};

use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::{Message, ReadJob, RouterInput};
use crate::store::EventCursor;

pub(super) struct Repairs {
    /// The topics in which damage was found since the last maintenance.
    damaged_topics: BTreeSet<Topic>,
    /// Key events to request once. Complete copies may not exist, and the first message under such
    /// a key requests it again.
    missing_wraps: BTreeSet<(Topic, EventId)>,
    /// Where the next scrub starts, or `None` while one is running.
    scrub_cursor: Option<EventCursor>,
}

impl Default for Repairs {
    fn default() -> Self {
        Self {
            damaged_topics: BTreeSet::new(),
            missing_wraps: BTreeSet::new(),
            scrub_cursor: Some(EventCursor::FIRST),
        }
    }
}

impl Repairs {
    pub fn note_missing_wraps(&mut self, topic: Topic, id: EventId) {
        self.missing_wraps.insert((topic, id));
    }

    pub fn finish_scrub(&mut self, cursor: EventCursor) {
        self.scrub_cursor = Some(cursor);
    }
}

impl Holder {
    pub(super) fn note_damaged(&mut self, events: Vec<(Topic, EventId)>) -> Result<()> {
        for (topic, id) in events {
            if let Some(entry) = self.writer.find_entry(&topic, id)?
                && self.writer.store().damaged.insert(topic, id, entry.bucket)
            {
                tracing::warn!(%topic, event = %id, "stored event fails its checksum");
                self.repairs.damaged_topics.insert(topic);
            }
        }
        Ok(())
    }

    /// Subscribers compare again after a repair, because edges drop a second push as a duplicate.
    pub(super) fn note_replaced(&mut self, topic: Topic, id: EventId) {
        if self.writer.store().damaged.remove(topic, id) && !self.changed_topics.contains(&topic) {
            self.changed_topics.push(topic);
        }
    }

    pub(super) fn repair_and_scrub(&mut self, now: Time) -> Result<()> {
        // Members compare again and upload the event, which no reachable home may have.
        for topic in std::mem::take(&mut self.repairs.damaged_topics) {
            self.send_to_router(RouterInput::Changed(topic));
        }
        let damaged = &self.writer.store().damaged;
        let mut defective = BTreeSet::new();
        for (topic, id) in damaged.list_events() {
            let has_expired = self.writer.find_entry(&topic, id)?.is_none();
            if has_expired {
                damaged.remove(topic, id);
            } else {
                defective.insert((topic, id));
            }
        }
        self.context.metrics.damaged_events.set(defective.len() as i64);
        defective.append(&mut self.repairs.missing_wraps);
        let defective = Vec::from_iter(defective);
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
