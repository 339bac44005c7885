//! Stored envelopes, and what their feed entries store beside them.

use bytes::Bytes;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_gate::{Batch, Change, Entry, Tables};
use hoska_group::ControlKey;
use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};
use serde::{Deserialize, Serialize};

/// What the feed entry of an applied event stores beside the envelope.
#[derive(Debug, Serialize, Deserialize)]
pub enum Annotation {
    Notice,
    Control { control_key: ControlKey },
    Message { counter: u32, grant: EventId },
    Chunk { grant: EventId },
}

/// The position of a message in display order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub epoch: Epoch,
    pub counter: u32,
    pub id: EventId,
}

/// Returns `entry` with only its header, if it has content of `topic` from `first_class` on.
pub fn prune_entry(entry: Entry, topic: Topic, first_class: Class) -> Result<Option<Entry>, Error> {
    if matches!(entry.change, Change::Expired | Change::Flagged) {
        return Ok(None);
    }
    let envelope = parse_envelope(entry.id, entry.payload.clone())?;
    let is_selected = envelope.topic() == topic
        && envelope.header().class >= first_class
        && !envelope.is_pruned();
    let payload = entry.payload.slice(..envelope.header_bytes().len());
    Ok(is_selected.then_some(Entry { payload, ..entry }))
}

/// Reads stored events, and owns the table `completed_events`.
pub struct Records<'a> {
    tables: Tables<'a>,
}

impl<'a> Records<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Returns a settled or held event, which may be [pruned](Envelope::is_pruned).
    pub fn find_envelope(&self, id: EventId) -> Result<Option<Envelope>, Error> {
        self.tables.find_payload(id)?.map(|payload| parse_envelope(id, payload)).transpose()
    }

    /// Returns whether the content of the settled event `id` is deleted, without loading a chunk.
    pub fn is_pruned(&self, id: EventId) -> Result<bool, Error> {
        const MAX_HEADER_LENGTH: usize = 256;
        Ok(self.tables.find_payload_length(id)?.is_some_and(|length| length <= MAX_HEADER_LENGTH)
            && self.find_envelope(id)?.is_some_and(|envelope| envelope.is_pruned()))
    }

    /// Returns the error for the stored event `id`, whose use has failed with `error`.
    pub fn diagnose_event(&self, id: EventId, error: Error) -> Error {
        match self.tables.find_payload(id).map(|payload| payload.map(|it| is_damaged(id, it))) {
            Ok(Some(true)) => Error::DamagedEvent(id),
            _ => error,
        }
    }

    /// Records that the stored event `id` has content which earlier exports may have lacked.
    pub fn record_completion(&self, gate: &Batch, id: EventId) -> Result<(), Error> {
        let row = (id.0, gate.get_counts().last_sequence);
        Ok(self.tables.execute("REPLACE INTO completed_events VALUES (?, ?)", row).map(drop)?)
    }

    /// Lists a page of the events up to `sequence` that have been completed since, by ascending ID.
    pub fn list_completed_events(
        &self,
        gate: &Batch,
        sequence: Sequence,
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM completed_events WHERE id > ifnull(?2, x'') AND sequence >= ?1
                     AND (SELECT sequence FROM gate_log WHERE id = completed_events.id AND change < 3) <= ?1
                     ORDER BY id LIMIT ?3";
        let sequence = sequence.min(gate.get_counts().last_sequence);
        let parameters = (sequence, after.map(|id| id.0), max_count);
        Ok(self.tables.query_all(query, parameters, |row| row.get(0).map(EventId))?)
    }
}

impl Position {
    pub fn to_cursor(self) -> String {
        format!("{}.{}.{}", self.epoch, self.counter, self.id)
    }

    pub fn parse_cursor(cursor: &str) -> Option<Self> {
        let (epoch, rest) = cursor.split_once('.')?;
        let (counter, id) = rest.split_once('.')?;
        Some(Self {
            epoch: epoch.parse().ok()?,
            counter: counter.parse().ok()?,
            id: id.parse().ok()?,
        })
    }
}

pub fn parse_envelope(id: EventId, payload: Bytes) -> Result<Envelope, Error> {
    Envelope::parse_stored(id, payload).map_err(|_| Error::DamagedEvent(id))
}

/// Returns the event `id` if the stored `payload` still is that event.
pub fn parse_intact(id: EventId, payload: Bytes) -> Option<Envelope> {
    Envelope::parse(payload).ok().filter(|envelope| envelope.id() == id)
}

/// Returns whether the stored `payload` is neither the event `id` nor the header of a deleted one.
pub fn is_damaged(id: EventId, payload: Bytes) -> bool {
    !Envelope::parse(payload).is_ok_and(|envelope| envelope.id() == id || envelope.is_pruned())
}
