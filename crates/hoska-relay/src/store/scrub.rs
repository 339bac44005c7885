//! Verifies the checksum of every record in turn, so that damage is found while other copies exist.
//!
//! A pass covers only the events that were stored when it began, so it ends however fast the store
//! grows. Its position is in the index, so a restart continues it.

use hoska_wire::{EventId, Topic};
use serde::{Deserialize, Serialize};

use super::schema::SCRUB_KEY;
use super::{EventCursor, EventRow, Store, StoreTime, StoreWriter};
use crate::storage::Result;

/// One step ends at the first of these limits.
const MAX_VERIFIED_COUNT: usize = 256;
const MAX_VERIFIED_BYTES: usize = 8 << 20;
/// Includes the rows of newer events, which cost no read of the log.
const MAX_ROW_COUNT: usize = 65_536;

/// The progress of a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ScrubCursor {
    next_event: EventCursor,
    started_at: StoreTime,
}

/// The result of one step.
pub(crate) struct ScrubStep {
    pub damaged_events: Vec<(Topic, EventId)>,
    /// `None` at the end of the pass.
    pub next_cursor: Option<ScrubCursor>,
}

impl Store {
    /// Verifies the next records of the current pass, or the first of a new one.
    pub fn scrub_events(&self) -> Result<ScrubStep> {
        let new_pass = ScrubCursor { next_event: EventCursor::FIRST, started_at: self.get_time()? };
        let ScrubCursor { next_event, started_at } = self.find_row(SCRUB_KEY)?.unwrap_or(new_pass);
        let is_in_pass = |row: &EventRow| row.stored_at <= started_at;
        let (mut count, mut length, mut has_more) = (0, 0, false);
        let events = self.list_events([next_event, EventCursor::LAST], |row_count, row| {
            has_more = count == MAX_VERIFIED_COUNT
                || length >= MAX_VERIFIED_BYTES
                || row_count == MAX_ROW_COUNT;
            if is_in_pass(row) {
                count += 1;
                length += row.location.get_record_length();
            }
            !has_more
        })?;
        let next_event = events.last().filter(|_| has_more).map(|(cursor, _)| cursor.to_next());

        let (cursors, rows): (Vec<_>, Vec<_>) =
            events.into_iter().filter(|(_, row)| is_in_pass(row)).unzip();
        let envelopes = self.read_envelopes(&rows);
        let damaged_indexes = (0..rows.len()).filter(|&index| envelopes[index].is_none());
        Ok(ScrubStep {
            damaged_events: damaged_indexes
                .map(|index| (cursors[index].topic, rows[index].id))
                .collect(),
            next_cursor: next_event.map(|next_event| ScrubCursor { next_event, started_at }),
        })
    }

    /// Returns those of `events` whose records can be read and pass their checksums.
    pub fn find_intact_events(
        &self,
        events: Vec<(Topic, EventId)>,
    ) -> Result<Vec<(Topic, EventId)>> {
        let mut intact_events = Vec::new();
        for (topic, id) in events {
            let mut rows = self.find_events(&topic, id.to_short())?;
            rows.retain(|row| row.id == id);
            if let [Some(_)] = self.read_envelopes(&rows)[..] {
                intact_events.push((topic, id));
            }
        }
        Ok(intact_events)
    }
}

impl StoreWriter {
    pub fn set_scrub_cursor(&mut self, cursor: Option<ScrubCursor>) -> Result<()> {
        // A store that takes one step needs no write.
        if self.find_row(SCRUB_KEY)? != cursor {
            self.replace_row(SCRUB_KEY.to_vec(), cursor.as_ref());
        }
        Ok(())
    }
}
