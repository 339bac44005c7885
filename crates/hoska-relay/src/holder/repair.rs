//! Replaces records that fail their checksums or lack wraps with copies from other homes or
//! from members.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{EventId, Topic};

use super::Holder;
use super::pull::Purpose;
use crate::message::{Message, ReadJob};
use crate::storage::Result;
use crate::store::ScrubCursor;

#[derive(Default)]
pub(super) struct Repairs {
    /// Key events to request once. Complete copies may not exist, and the first message under such
    /// a key requests it again.
    missing_wraps: BTreeMap<Topic, BTreeSet<EventId>>,
    /// True while a reader runs a step of the scrub.
    is_scrubbing: bool,
}

impl Repairs {
    pub fn record_missing_wraps(&mut self, topic: Topic, id: EventId) {
        self.missing_wraps.entry(topic).or_default().insert(id);
    }
}

impl Holder {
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
            self.requested_digests.insert(topic);
        }
    }

    pub(super) fn request_repairs(&mut self) -> Result<()> {
        let damaged = &self.writer.store().damaged;
        let mut requested_ids = std::mem::take(&mut self.repairs.missing_wraps);
        let mut damaged_count = 0;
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
            self.pull_events(topic, &Vec::from_iter(ids), Purpose::Repair)?;
        }
        Ok(())
    }

    pub(super) fn start_scrub(&mut self) {
        if !std::mem::replace(&mut self.repairs.is_scrubbing, true) {
            self.messages.push(Message::Reader(ReadJob::Scrub));
        }
    }

    pub(super) fn finish_scrub(&mut self, next_cursor: Option<ScrubCursor>) -> Result<()> {
        self.repairs.is_scrubbing = false;
        self.writer.set_scrub_cursor(next_cursor)
    }
}
