//! Imported events: those that relays may lack, and those that the device only carries.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::RecoveryInbox;
use hoska_wire::{Envelope, Epoch, EventId, Topic};

use super::records::parse_envelope;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Records that `topic` has gained `event_count` events of which this may be the only copy.
    pub fn record_import(
        &mut self,
        topic: Topic,
        first_epoch: Epoch,
        event_count: u64,
    ) -> Result<(), Error> {
        let reset = "UPDATE saved_imports SET event_count = 0
                     WHERE event_count > 0 AND NOT EXISTS (SELECT 1 FROM carried_topics)";
        self.gate.execute(reset, [])?;
        let insert = "INSERT INTO carried_topics (topic, first_epoch) VALUES (?1, ?2)
                      ON CONFLICT DO UPDATE SET first_epoch = ?2 WHERE first_epoch > ?2";
        self.memory.changes.has_new_interests |=
            self.gate.execute(insert, (topic.0, first_epoch))? > 0;
        // Importing a file twice must not count its events twice.
        self.buckets.flush(&self.gate)?;
        let update = "UPDATE carried_topics SET event_count = min(event_count + ?1,
                      (SELECT ifnull(sum(event_count), 0) FROM buckets WHERE topic = ?2)) WHERE topic = ?2";
        self.gate.execute(update, (event_count, topic.0))?;
        self.memory.changes.imported_topics.insert(topic);
        Ok(())
    }

    /// Makes the stored copy of the imported duplicate `envelope` uploadable. Returns whether it was
    /// not: it was from a relay, which may have lost it, or the user has deleted it.
    pub fn keep_duplicate(&mut self, envelope: &Envelope) -> Result<bool, Error> {
        let was_unpinned = self.gate.pin(envelope.id())?;
        if !self.is_pruned(envelope.id())? {
            return Ok(was_unpinned);
        }
        let row = (envelope.id().0, envelope.topic().0, &envelope.bytes()[..]);
        self.gate.execute("INSERT OR IGNORE INTO carried_payloads VALUES (?, ?, ?)", row)?;
        Ok(true)
    }

    /// Returns the event `id` with its content, even if the device only carries that for relays.
    pub fn find_uploadable_envelope(&self, id: EventId) -> Result<Option<Envelope>, Error> {
        let envelope = self.find_envelope(id)?;
        if !envelope.as_ref().is_some_and(Envelope::is_pruned) {
            return Ok(envelope);
        }
        let query = "SELECT payload FROM carried_payloads WHERE id = ?";
        let payload = self.gate.query_optional(query, [id.0], |row| row.get::<_, Vec<u8>>(0))?;
        payload.map(|payload| parse_envelope(id, payload.into())).transpose()
    }

    /// Records that two relays have the imported events of `topic`.
    pub fn record_saved_imports(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE saved_imports SET event_count = event_count + ?";
        self.gate.execute(update, [self.count_unsaved_imports(Some(topic))?])?;
        self.forget_imports(topic)
    }

    /// Keeps `count` deleted events of `topic` from being counted as saved with its other imports.
    pub fn discount_imports(&mut self, topic: Topic, count: usize) -> Result<(), Error> {
        let update =
            "UPDATE carried_topics SET event_count = max(event_count - ?, 1) WHERE topic = ?";
        Ok(self.gate.execute(update, (count, topic.0)).map(drop)?)
    }

    /// Stops uploading the imported events of `topic`.
    pub fn forget_imports(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("DELETE FROM carried_topics WHERE topic = ?", [topic.0])?;
        self.gate.execute("DELETE FROM carried_payloads WHERE topic = ?", [topic.0])?;
        self.memory.changes.has_new_interests = true;
        Ok(())
    }

    /// Counts the imported events of `topic`, or of all topics, that two relays may not have.
    pub fn count_unsaved_imports(&self, topic: Option<Topic>) -> Result<u64, Error> {
        let count = match topic {
            Some(topic) => {
                let query = "SELECT event_count FROM carried_topics WHERE topic = ?";
                self.gate.query_optional(query, [topic.0], |row| row.get(0))?
            }
            None => {
                let query = "SELECT ifnull(sum(event_count), 0) FROM carried_topics";
                self.gate.query_optional(query, [], |row| row.get(0))?
            }
        };
        Ok(count.unwrap_or(0))
    }

    pub fn count_saved_imports(&self) -> Result<u64, Error> {
        let query = "SELECT event_count FROM saved_imports";
        Ok(self.gate.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    /// Lists the inboxes and the groups that the device is in, is invited to or waits for. It can
    /// obtain the keys of no other topic, so it only carries their held events.
    pub fn list_own_topics(&self) -> Result<BTreeSet<Topic>, Error> {
        let query = "SELECT topic FROM invitations
                     UNION SELECT topic FROM groups WHERE is_pending OR is_dropped";
        let invited = self.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
        let topics = self.list_live_groups()?.into_iter().chain(invited);
        let recovery_inbox = self.memory.recovery_inbox.as_ref().map(RecoveryInbox::topic);
        let inboxes = recovery_inbox.into_iter().chain(self.find_subscribed_sibling_inbox()?);
        Ok(topics.chain(inboxes).chain([self.memory.get_inbox()]).collect())
    }

    /// Returns the number of held events of each topic that the device only carries.
    pub fn list_forwarded_counts(&self) -> Result<BTreeMap<Topic, u64>, Error> {
        let mut counts = self.gate.list_held_counts()?;
        if !counts.is_empty() {
            let own_topics = self.list_own_topics()?;
            counts.retain(|topic, _| !own_topics.contains(topic));
        }
        Ok(counts)
    }
}
