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
        self.unverified_imports.withhold_event(envelope)?;
        self.memory.groups_with_work.insert(envelope.topic());
        Ok(())
    }

    /// Call it at a removal of this user. Relays may have had the released events before that removal.
    pub fn forget_released_events(&mut self, topic: Topic) -> Result<(), Error> {
        let Some(group) = self.groups.find_group(topic)? else { return Ok(()) };
        for id in self
            .unverified_imports
            .list_released_ids(topic)?
            .into_iter()
            .filter(|&id| group.contains(id))
        {
            self.unverified_imports.delete_event(id)?;
        }
        Ok(())
    }

    /// Trusts the withheld events among `envelopes`, which relays have supplied.
    pub fn verify_imports(&mut self, envelopes: &[Envelope]) -> Result<(), Error> {
        for envelope in envelopes.iter().filter(|envelope| is_control_event(envelope)) {
            if self.unverified_imports.verify_event(envelope.id())? {
                let update =
                    "UPDATE distrusted_changes SET is_imported = 0 WHERE topic = ? AND id = ?";
                self.gate.execute(update, (envelope.topic().0, envelope.id().0))?;
            }
        }
        Ok(())
    }

    /// Returns the withheld events of all groups, unless the caller is the LAN protocol.
    pub fn load_withheld_ids(&self) -> Result<BTreeSet<EventId>, Error> {
        if self.memory.is_serving_peers {
            Ok(BTreeSet::new())
        } else {
            self.unverified_imports.load_withheld_ids()
        }
    }

    /// Returns the digest of each epoch's withheld events, likewise.
    pub fn sum_withheld(&self, topic: Topic) -> Result<BTreeMap<Epoch, Digest>, Error> {
        if self.memory.is_serving_peers {
            Ok(BTreeMap::new())
        } else {
            self.unverified_imports.sum_withheld(topic)
        }
    }
}

fn is_control_event(envelope: &Envelope) -> bool {
    envelope.header().class == Class::Control
}
