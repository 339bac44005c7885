//! Offers a relay whose link returns the changes that it has missed, beside the scan.
//!
//! Edges leave a returning replica to replication, so an event that was saved only on its side of a
//! partition must not wait for a scan of the whole store. The scan covers these changes too, and only
//! it counts in reports. So they may be incomplete, and a restart forgets them.

use std::collections::BTreeMap;

use hoska_wire::RelayId;

use super::Replica;
use super::offer::{Change, Changes, MAX_CHANGES, merge_change};
use super::scan::MAX_OFFER_ITEMS;
use crate::protocol::ReplicationStream;
use crate::storage::Result;
use crate::topology::Topology;

#[derive(Default)]
pub(super) struct MissedChanges(BTreeMap<RelayId, Changes>);

impl MissedChanges {
    pub fn add_change(&mut self, id: RelayId, change: Change, position: u64) {
        let changes = self.0.entry(id).or_default();
        if changes.len() < MAX_CHANGES {
            merge_change(changes, change, position);
        }
    }

    pub fn remove_unlisted_relays(&mut self, topology: &Topology) {
        self.0.retain(|id, _| topology.directory().find_relay(id).is_some());
    }
}

impl Replica {
    /// Sends the next offer. Call it when the link comes up, and when the relay `id` confirms one.
    pub(super) fn offer_missed_changes(&mut self, id: RelayId) -> Result<()> {
        let (Some(offers), Some(changes)) = (self.peers.get(&id), self.missed.0.get_mut(&id))
        else {
            return Ok(());
        };
        let items = std::iter::from_fn(|| changes.pop_first())
            .filter(|(change, _)| offers.is_interested(change))
            .take(MAX_OFFER_ITEMS)
            .map(|(change, skip)| offers.build_change_item(self.writer.store(), change, skip))
            .collect::<Result<Vec<_>>>()?;
        if !items.is_empty() {
            self.send_offer(offers.peer(), ReplicationStream::Missed, items);
        }
        Ok(())
    }
}
