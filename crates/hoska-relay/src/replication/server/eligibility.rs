//! Decides in which partitions this replica counts toward quorums.
//!
//! It counts once both of these hold, until it stops or the directory's settings change:
//!
//! - It has **recovered**. A replica cannot tell that its disk is old, so it copies the control events
//!   of a read quorum of the others. Those need not count themselves, or three overlapping restarts
//!   would disable the set for good.
//! - The set has been **transferred** to it. It has every event that became binding under earlier
//!   settings, and too few relays still use those for a further write or read.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::directory::SettingsId;
use hoska_wire::placement::{PRIMARY_COUNT, Quorums, REPLICA_COUNT};

use crate::endpoint::Time;
use crate::message::Eligibility;
use crate::partition_set::{PartitionCounts, PartitionSet};
use crate::protocol::{Transfer, TransferredSets};
use crate::topology::Topology;

/// A full read quorum of sources tolerates a dishonest relay together with an old disk. After this
/// long one source fewer suffices, which tolerates either.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Of this many relays, one is honest.
pub(super) const MIN_WITNESS_COUNT: usize = 2;
/// The size of an earlier set is only a claim of its members, and a smaller size would let one
/// dishonest relay form its quorum.
const MIN_PREVIOUS_MEMBER_COUNT: usize = 3;

pub(super) struct EligibilityTracker {
    id: RelayId,
    eligibility: Eligibility,
    /// The relays that have reported under the current settings.
    sources: BTreeMap<RelayId, Source>,
    full_quorum_required_until: Time,
}

/// What this relay has copied from one other, after that one has adopted the current settings.
#[derive(Clone, Copy, Default)]
struct Source {
    copied: PartitionSet,
    /// The other relay's claims, each for the partitions that were copied after it.
    transfer: Transfer,
}

impl EligibilityTracker {
    /// `transfer` is the one that the store has recorded.
    pub fn new(id: RelayId, topology: &Topology, transfer: Transfer, now: Time) -> Self {
        let mut tracker = Self {
            id,
            eligibility: Eligibility { transfer, ..Eligibility::default() },
            sources: BTreeMap::new(),
            full_quorum_required_until: now + RECOVERY_TIMEOUT,
        };
        tracker.set_topology(topology);
        tracker
    }

    pub fn eligibility(&self) -> Eligibility {
        self.eligibility
    }

    /// Adds `partitions` to [`Transfer::saved`].
    pub fn record_saved_transfer(&mut self, partitions: PartitionSet) {
        self.eligibility.transfer.saved = self.eligibility.transfer.saved | partitions;
    }

    /// Restarts the wait for a full quorum, which a relay without links could not have collected.
    pub fn record_first_link(&mut self, now: Time) {
        self.full_quorum_required_until = now + RECOVERY_TIMEOUT;
    }

    pub fn set_topology(&mut self, topology: &Topology) {
        let previous = self.eligibility.transfer.current;
        if previous.settings_id == topology.settings_id() {
            return;
        }
        let is_first = topology.directory().history.is_empty();
        let current = TransferredSets {
            settings_id: topology.settings_id(),
            replica_count: topology.get_replica_count() as u8,
            partitions: if is_first {
                topology.get_roles(&self.id).replica
            } else {
                PartitionSet::default()
            },
        };
        let saved = current.partitions & topology.get_roles(&self.id).primary;
        let transfer = Transfer { current, previous, saved };
        self.eligibility = Eligibility { counting: PartitionSet::default(), transfer };
        self.sources.clear();
    }

    /// Records that this relay has the control events of `copied` that the relay `id` stored when it
    /// claimed `transfer`.
    pub fn record_copy(&mut self, id: RelayId, copied: PartitionSet, transfer: &Transfer) {
        if transfer.current.settings_id != self.eligibility.transfer.current.settings_id {
            return;
        }
        let source = self.sources.entry(id).or_default();
        source.copied = source.copied | copied;
        merge_claim(&mut source.transfer.current, transfer.current, copied);
        merge_claim(&mut source.transfer.previous, transfer.previous, copied);
    }

    /// Applies the copies so far.
    ///
    /// Copies from all relays of the directory need no knowledge of earlier sets, so they serve small
    /// sets, overlapping changes and rebuilt indexes. With `may_skip_relay`, one relay may be missing,
    /// except in the partitions `interrupted`. In the partitions `lagging`, a reachable relay is not copied.
    pub fn update(
        &mut self,
        topology: &Topology,
        may_skip_relay: bool,
        interrupted: PartitionSet,
        lagging: PartitionSet,
        now: Time,
    ) {
        let own_partitions = topology.get_roles(&self.id).replica;
        let Eligibility { counting, transfer } = &mut self.eligibility;
        if *counting == own_partitions {
            return;
        }
        let [mut copies, mut transferred_copies, mut absences] = [PartitionCounts::default(); 3];
        let mut previous_sets = PreviousSets::default();
        previous_sets.add(transfer.previous);
        for (id, roles) in topology.iter_other_relays(self.id) {
            let source = self.sources.get(id).copied().unwrap_or_default();
            copies.add(source.copied & roles.replica);
            transferred_copies.add(source.transfer.current.partitions & roles.replica);
            absences.add(own_partitions - source.copied);
            previous_sets.add(source.transfer.previous);
        }
        let from_all = own_partitions - absences.select_at_least(1);
        let from_all_but_one = match may_skip_relay {
            true => own_partitions - absences.select_at_least(2) - interrupted,
            false => from_all,
        };
        let mut transferred = transfer.current.partitions
            | transferred_copies.select_at_least(MIN_WITNESS_COUNT)
            | previous_sets.list_transferred_partitions()
            | if previous_sets.need_every_relay() { from_all } else { from_all_but_one };
        let source_count =
            topology.get_quorums().read - usize::from(now >= self.full_quorum_required_until);
        let recovered = copies.select_at_least(source_count) | from_all_but_one;
        // A handover of the earlier release may be unfinished, so every reachable relay is a source.
        if transfer.is_upgrade() && may_skip_relay {
            transferred = transferred | (recovered - lagging - interrupted);
        }
        transfer.current.partitions = transferred & own_partitions;
        *counting = *counting | (transfer.current.partitions & recovered);
    }
}

/// Adds the partitions of `claim` that are in `copied` to `known`.
fn merge_claim(known: &mut TransferredSets, claim: TransferredSets, copied: PartitionSet) {
    let is_same =
        (known.settings_id, known.replica_count) == (claim.settings_id, claim.replica_count);
    let earlier = if is_same { known.partitions } else { PartitionSet::default() };
    *known = TransferredSets { partitions: earlier | (claim.partitions & copied), ..claim };
}

/// Counts the members of earlier replica sets that have gone from those directly to the current
/// settings, by the settings and size that they claim.
#[derive(Default)]
struct PreviousSets(BTreeMap<(SettingsId, usize), PartitionCounts>);

impl PreviousSets {
    fn add(&mut self, claim: TransferredSets) {
        let key = (claim.settings_id, usize::from(claim.replica_count));
        self.0.entry(key).or_default().add(claim.partitions);
    }

    /// Lists the partitions with so many members of one set that an honest one has each binding
    /// event, and that the rest is no quorum. No settings in between can then have had a quorum.
    fn list_transferred_partitions(&self) -> PartitionSet {
        self.0.iter().fold(PartitionSet::default(), |partitions, ((_, replica_count), members)| {
            let Quorums { write, read } = Quorums::for_set_size(*replica_count);
            partitions | members.select_at_least(write.max(read).max(MIN_PREVIOUS_MEMBER_COUNT))
        })
    }

    /// Returns true for a set of four or five, in which a removed member, a skipped one and a
    /// dishonest one would still be a read quorum.
    fn need_every_relay(&self) -> bool {
        self.0
            .keys()
            .any(|(_, replica_count)| (PRIMARY_COUNT + 1..REPLICA_COUNT).contains(replica_count))
    }
}
