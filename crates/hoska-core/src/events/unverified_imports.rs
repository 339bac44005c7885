//! The control events from files that relays have not shown to have. See `membership/withheld_imports.rs`.

use std::collections::{BTreeMap, BTreeSet};

use hoska_gate::Tables;
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Topic};

use hoska_base::Error;
use hoska_sync::store::Changes;

/// The table `unverified_imports`.
pub struct UnverifiedImports<'a> {
    tables: Tables<'a>,
}

impl<'a> UnverifiedImports<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Hides the control event `envelope` from relays.
    pub fn withhold_event(&self, envelope: &Envelope) -> Result<(), Error> {
        debug_assert_eq!(
            envelope.header().class,
            Class::Control,
            "only control digests omit events"
        );
        let row = (envelope.id().0, envelope.topic().0, envelope.header().epoch);
        self.tables.execute("INSERT OR IGNORE INTO unverified_imports VALUES (?, ?, ?, 1)", row)?;
        Ok(())
    }

    /// Lists the withheld events that relays lacked at the sync of the group's current review.
    pub fn list_released_ids(&self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM unverified_imports WHERE topic = ? AND NOT is_withheld";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(EventId))?)
    }

    pub fn delete_event(&self, id: EventId) -> Result<(), Error> {
        Ok(self.tables.execute("DELETE FROM unverified_imports WHERE id = ?", [id.0]).map(drop)?)
    }

    /// Releases the group's events, and treats them as verified.
    pub fn delete_topic(&self, topic: Topic, changes: &mut Changes) -> Result<(), Error> {
        self.release_imports(topic, changes)?;
        Ok(self
            .tables
            .execute("DELETE FROM unverified_imports WHERE topic = ?", [topic.0])
            .map(drop)?)
    }

    /// Records that a relay has supplied `id`, and returns whether that event was withheld.
    pub fn verify_event(&self, id: EventId) -> Result<bool, Error> {
        let delete = "DELETE FROM unverified_imports WHERE id = ? AND is_withheld";
        Ok(self.tables.execute(delete, [id.0])? > 0)
    }

    pub fn is_withheld(&self, topic: Topic, id: EventId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM unverified_imports WHERE id = ? AND topic = ? AND is_withheld";
        Ok(self.tables.has_row(query, (id.0, topic.0))?)
    }

    /// Lets the group's withheld events be uploaded. They stay unverified.
    pub fn release_imports(&self, topic: Topic, changes: &mut Changes) -> Result<(), Error> {
        let update =
            "UPDATE unverified_imports SET is_withheld = 0 WHERE topic = ? AND is_withheld";
        if self.tables.execute(update, [topic.0])? > 0 {
            changes.imported_topics.insert(topic);
        }
        Ok(())
    }

    pub fn is_unverified_import(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM unverified_imports WHERE id = ?", [id.0])?)
    }

    /// Returns the withheld events of all groups.
    pub fn load_withheld_ids(&self) -> Result<BTreeSet<EventId>, Error> {
        let query = "SELECT id FROM unverified_imports WHERE is_withheld";
        Ok(self.tables.query_all(query, [], |row| row.get(0).map(EventId))?.into_iter().collect())
    }

    /// Returns the digest of each epoch's withheld events.
    pub fn sum_withheld(&self, topic: Topic) -> Result<BTreeMap<Epoch, Digest>, Error> {
        let query = "SELECT epoch, id FROM unverified_imports WHERE topic = ? AND is_withheld";
        let mut digests = BTreeMap::<Epoch, Digest>::new();
        for (epoch, id) in self.tables.query_all(query, [topic.0], |row| row.try_into())? {
            *digests.entry(epoch).or_default() += EventId(id);
        }
        Ok(digests)
    }
}
