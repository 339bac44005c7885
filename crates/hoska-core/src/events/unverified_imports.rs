//! Control events that arrive in a file after this device has excluded someone.
//!
//! A grant among them stands only if relays had it. So until the group is synced, the device acts
//! towards relays as if it lacked these events: it downloads those that they have, and uploads none.
//! A creator learns in the same way whether a forwarding device has saved its exported revocation.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Topic};

use crate::Engine;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Engine {
    /// Runs `operation` with the events that are withheld from relays visible, as LAN peers need.
    pub fn serve_peers<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> T {
        self.memory.is_serving_peers = true;
        let result = operation(self);
        self.memory.is_serving_peers = false;
        result
    }
}

impl Transaction<'_> {
    /// Records the new control events among `envelopes` whose group has a review of an exclusion by
    /// this device. Call it before they are admitted.
    pub fn withhold_imports(&mut self, envelopes: &[Envelope]) -> Result<(), Error> {
        let query = "SELECT topic FROM reviews WHERE is_local";
        let topics =
            BTreeSet::from_iter(self.gate.query_all(query, [], |row| row.get(0).map(Topic))?);
        for envelope in envelopes.iter().filter(|envelope| is_control_event(envelope)) {
            let (id, topic) = (envelope.id(), envelope.topic());
            if topics.contains(&topic) && self.gate.get_state(id)?.is_none() {
                self.withhold_event(envelope)?;
            }
        }
        Ok(())
    }

    /// Hides the control event `envelope` from relays until its group's review has had a sync.
    pub fn withhold_event(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let row = (envelope.id().0, envelope.topic().0, envelope.header().epoch);
        self.gate.execute("INSERT OR IGNORE INTO unverified_imports VALUES (?, ?, ?, 1)", row)?;
        self.memory.groups_with_work.insert(envelope.topic());
        Ok(())
    }

    /// Lists the withheld events that relays lacked at the sync of the group's current review.
    pub fn list_released_ids(&self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM unverified_imports WHERE topic = ? AND NOT is_withheld";
        Ok(self.gate.query_all(query, [topic.0], |row| row.get(0).map(EventId))?)
    }

    /// Call it at a removal of this user. Relays may have had the released events before that removal.
    pub fn forget_released_events(&mut self, topic: Topic) -> Result<(), Error> {
        let Some(group) = self.find_group(topic)? else { return Ok(()) };
        for id in self.list_released_ids(topic)?.into_iter().filter(|&id| group.contains(id)) {
            self.gate.execute("DELETE FROM unverified_imports WHERE id = ?", [id.0])?;
        }
        Ok(())
    }

    /// Trusts the withheld events among `envelopes`, which relays have supplied.
    pub fn verify_imports(&mut self, envelopes: &[Envelope]) -> Result<(), Error> {
        for envelope in envelopes.iter().filter(|envelope| is_control_event(envelope)) {
            let delete = "DELETE FROM unverified_imports WHERE id = ? AND is_withheld";
            if self.gate.execute(delete, [envelope.id().0])? > 0 {
                let update =
                    "UPDATE distrusted_changes SET is_imported = 0 WHERE topic = ? AND id = ?";
                self.gate.execute(update, (envelope.topic().0, envelope.id().0))?;
            }
        }
        Ok(())
    }

    /// Lets the group's withheld events be uploaded. They stay unverified.
    pub fn release_imports(&mut self, topic: Topic) -> Result<(), Error> {
        let update =
            "UPDATE unverified_imports SET is_withheld = 0 WHERE topic = ? AND is_withheld";
        if self.gate.execute(update, [topic.0])? > 0 {
            self.memory.changes.imported_topics.insert(topic);
        }
        Ok(())
    }

    pub fn is_unverified_import(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM unverified_imports WHERE id = ?", [id.0])?)
    }

    /// Returns the withheld events of all groups.
    pub fn load_withheld_ids(&self) -> Result<BTreeSet<EventId>, Error> {
        let query = "SELECT id FROM unverified_imports WHERE is_withheld AND NOT ?";
        let parameters = [self.memory.is_serving_peers];
        Ok(self
            .gate
            .query_all(query, parameters, |row| row.get(0).map(EventId))?
            .into_iter()
            .collect())
    }

    /// Returns the digest of each epoch's withheld events.
    pub fn sum_withheld(&self, topic: Topic) -> Result<BTreeMap<Epoch, Digest>, Error> {
        let query =
            "SELECT epoch, id FROM unverified_imports WHERE topic = ? AND is_withheld AND NOT ?";
        let parameters = (topic.0, self.memory.is_serving_peers);
        let mut digests = BTreeMap::<Epoch, Digest>::new();
        for (epoch, id) in self.gate.query_all(query, parameters, |row| row.try_into())? {
            *digests.entry(epoch).or_default() += EventId(id);
        }
        Ok(digests)
    }
}

fn is_control_event(envelope: &Envelope) -> bool {
    envelope.header().class == Class::Control
}
