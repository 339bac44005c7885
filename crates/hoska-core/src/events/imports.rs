//! Imported events: those that relays may lack, and those that the device only carries.

use std::collections::{BTreeMap, BTreeSet};

use hoska_gate::Tables;
use hoska_gate::{Batch, State};
use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};

use super::buckets::Buckets;
use super::records::{Records, parse_envelope};
use hoska_base::Error;
use hoska_sync::store::Changes;

/// The tables `carried_topics`, `carried_payloads` and `saved_imports`.
pub struct Imports<'a> {
    tables: Tables<'a>,
}

impl<'a> Imports<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Records that `topic` has gained `event_count` events of which this may be the only copy.
    pub fn record_import(
        &self,
        topic: Topic,
        first_epoch: Epoch,
        event_count: u64,
        buckets: &mut Buckets,
        changes: &mut Changes,
    ) -> Result<(), Error> {
        let reset = "UPDATE saved_imports SET event_count = 0
                     WHERE event_count > 0 AND NOT EXISTS (SELECT 1 FROM carried_topics)";
        self.tables.execute(reset, [])?;
        let insert = "INSERT INTO carried_topics (topic, first_epoch) VALUES (?1, ?2)
                      ON CONFLICT DO UPDATE SET first_epoch = ?2 WHERE first_epoch > ?2";
        changes.has_new_interests |= self.tables.execute(insert, (topic.0, first_epoch))? > 0;
        // Importing a file twice must not count its events twice.
        let update =
            "UPDATE carried_topics SET event_count = min(event_count + ?, ?) WHERE topic = ?";
        self.tables.execute(update, (event_count, buckets.count_events(topic)?, topic.0))?;
        changes.imported_topics.insert(topic);
        Ok(())
    }

    /// Makes the stored copy of the imported duplicate `envelope` uploadable. Returns whether it was
    /// not: it was from a relay, which may have lost it, or the user has deleted it.
    pub fn keep_duplicate(&self, gate: &mut Batch, envelope: &Envelope) -> Result<bool, Error> {
        let was_unpinned = gate.pin(envelope.id())?;
        if !Records::new(self.tables).is_pruned(envelope.id())? {
            return Ok(was_unpinned);
        }
        let row = (envelope.id().0, envelope.topic().0, &envelope.bytes()[..]);
        self.tables.execute("INSERT OR IGNORE INTO carried_payloads VALUES (?, ?, ?)", row)?;
        Ok(true)
    }

    /// Returns the event `id` with its content, even if the device only carries that for relays.
    pub fn find_uploadable_envelope(&self, id: EventId) -> Result<Option<Envelope>, Error> {
        let envelope = Records::new(self.tables).find_envelope(id)?;
        if !envelope.as_ref().is_some_and(Envelope::is_pruned) {
            return Ok(envelope);
        }
        let query = "SELECT payload FROM carried_payloads WHERE id = ?";
        let payload = self.tables.query_optional(query, [id.0], |row| row.get::<_, Vec<u8>>(0))?;
        payload.map(|payload| parse_envelope(id, payload.into())).transpose()
    }

    /// Records that two relays have the imported events of `topic`.
    pub fn record_saved_imports(&self, topic: Topic, changes: &mut Changes) -> Result<(), Error> {
        let update = "UPDATE saved_imports SET event_count = event_count + ?";
        self.tables.execute(update, [self.count_unsaved_imports(Some(topic))?])?;
        self.forget_imports(topic, changes)
    }

    /// Keeps `count` deleted events of `topic` from being counted as saved with its other imports.
    pub fn discount_imports(&self, topic: Topic, count: usize) -> Result<(), Error> {
        let update =
            "UPDATE carried_topics SET event_count = max(event_count - ?, 1) WHERE topic = ?";
        Ok(self.tables.execute(update, (count, topic.0)).map(drop)?)
    }

    /// Stops uploading the imported events of `topic`.
    pub fn forget_imports(&self, topic: Topic, changes: &mut Changes) -> Result<(), Error> {
        self.tables.execute("DELETE FROM carried_topics WHERE topic = ?", [topic.0])?;
        self.tables.execute("DELETE FROM carried_payloads WHERE topic = ?", [topic.0])?;
        changes.has_new_interests = true;
        Ok(())
    }

    /// Counts the imported events of `topic`, or of all topics, that two relays may not have.
    pub fn count_unsaved_imports(&self, topic: Option<Topic>) -> Result<u64, Error> {
        let count = match topic {
            Some(topic) => {
                let query = "SELECT event_count FROM carried_topics WHERE topic = ?";
                self.tables.query_optional(query, [topic.0], |row| row.get(0))?
            }
            None => {
                let query = "SELECT ifnull(sum(event_count), 0) FROM carried_topics";
                self.tables.query_optional(query, [], |row| row.get(0))?
            }
        };
        Ok(count.unwrap_or(0))
    }

    pub fn count_saved_imports(&self) -> Result<u64, Error> {
        let query = "SELECT event_count FROM saved_imports";
        Ok(self.tables.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    /// Records the epochs of the imported `envelopes` for [`super::retention::Retention::has_unexpired_import`].
    pub fn record_imported_epochs(&self, envelopes: &[Envelope]) -> Result<(), Error> {
        let events = envelopes.iter().filter(|event| event.header().class != Class::Control);
        let update = "UPDATE carried_topics SET first_duplicate_epoch = ?2
                      WHERE topic = ?1 AND ifnull(first_duplicate_epoch > ?2, 1)";
        for (topic, epoch) in BTreeSet::from_iter(events.map(|it| (it.topic(), it.header().epoch)))
        {
            self.tables.execute(update, (topic.0, epoch))?;
        }
        Ok(())
    }

    /// Lists the topics with imported events that two relays may not have.
    pub fn list_topics(&self) -> Result<BTreeSet<Topic>, Error> {
        let topics = self
            .tables
            .query_all("SELECT topic FROM carried_topics", [], |row| row.get(0).map(Topic))?;
        Ok(BTreeSet::from_iter(topics))
    }

    /// Returns the lowest epoch of `topic` with such a message or chunk.
    pub fn find_first_epoch(&self, topic: Topic) -> Result<Option<Epoch>, Error> {
        let query = "SELECT first_epoch FROM carried_topics WHERE topic = ?";
        Ok(self.tables.query_optional(query, [topic.0], |row| row.get(0))?)
    }
}

/// Returns the lowest epoch of each topic in which `envelopes` has a message or chunk that is
/// new, held or deleted.
pub fn find_first_new_epochs(
    gate: &Batch,
    envelopes: &[Envelope],
) -> Result<BTreeMap<Topic, Epoch>, Error> {
    let mut first_epochs = BTreeMap::new();
    for envelope in envelopes {
        let (header, first_epoch) =
            (envelope.header(), first_epochs.entry(envelope.topic()).or_insert(Epoch::MAX));
        if header.class != Class::Control
            && header.epoch < *first_epoch
            && (!matches!(gate.get_state(envelope.id())?, Some(State::Settled(_)))
                || Records::new(**gate).is_pruned(envelope.id())?)
        {
            *first_epoch = header.epoch;
        }
    }
    Ok(first_epochs)
}
