//! Random cuts, restarts and directory changes, beside one dishonest relay or one lost disk. Every
//! answer with a read quorum must have the events that were binding when its query was sent, and
//! every lease those that were binding at its time.

use std::collections::{BTreeMap, BTreeSet};

use hoska_relay::storage::MemoryStorage;
use hoska_relay::{Limits, Time};
use hoska_wire::frame::Replica;
use hoska_wire::placement::{Quorums, REPLICA_COUNT};
use hoska_wire::query::Answer;
use hoska_wire::{Class, Digest, Envelope, EventId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, DeviceIndex, RelayIndex};
use crate::device::build_read;
use crate::leases::Holder;
use crate::support::Group;

const SEED_COUNT: u64 = 12;
const ACTION_COUNT: usize = 250;
const MAX_RELAY_COUNT: usize = 11;

struct Run {
    cluster: Cluster,
    group: Group,
    rng: StdRng,
    dishonest_relay: Option<RelayIndex>,
    may_lose_disk: bool,
    publishers: Vec<DeviceIndex>,
    /// Each reader with the events that were binding before its query.
    readers: Vec<(DeviceIndex, BTreeSet<EventId>)>,
    holders: Vec<Holder>,
    /// The events that were binding after each action.
    binding_history: Vec<(Time, BTreeSet<EventId>)>,
}

impl Run {
    fn start(seed: u64) -> Self {
        let mut cluster = Cluster::start_with_zones(7, 3, Limits::default());
        let group = cluster.create_group(seed);
        let dishonest_relay = seed.is_multiple_of(2).then(|| cluster.rank_relays(group.topic)[0]);
        if let Some(index) = dishonest_relay {
            cluster.nodes[index].relay.as_mut().unwrap().set_omission_filter(|_| true);
        }
        Self {
            cluster,
            group,
            rng: StdRng::seed_from_u64(seed),
            dishonest_relay,
            may_lose_disk: dishonest_relay.is_none(),
            publishers: Vec::new(),
            readers: Vec::new(),
            holders: Vec::new(),
            binding_history: Vec::new(),
        }
    }

    fn run_action(&mut self) {
        let relay_count = self.cluster.nodes.len();
        let relay = self.rng.random_range(0..relay_count);
        let is_honest = Some(relay) != self.dishonest_relay;
        match self.rng.random_range(0..100) {
            0..30 => self.publish_event(relay),
            30..70 if is_honest => self.start_read(relay),
            70..80 => {
                // Cuts that are no partition, so that some relays bridge the sides.
                let sides =
                    Vec::from_iter((0..MAX_RELAY_COUNT).map(|_| self.rng.random_range(-2..=2)));
                let pairs = (0..MAX_RELAY_COUNT)
                    .flat_map(|from| (0..MAX_RELAY_COUNT).map(move |to| (from, to)));
                self.cluster.cuts =
                    pairs.filter(|&(from, to)| sides[from] * sides[to] < 0).collect();
            }
            80..86 => self.cluster.cuts.clear(),
            86..91 if is_honest => self.cluster.restart_relay(relay),
            91..93 if std::mem::take(&mut self.may_lose_disk) => {
                self.cluster.restart_with_storage(relay, MemoryStorage::default())
            }
            93..95 if relay_count < MAX_RELAY_COUNT => {
                self.cluster.add_relays(1, Limits::default())
            }
            95..97 if self.cluster.rank_relays(self.group.topic).len() > REPLICA_COUNT => self
                .cluster
                .publish_directory(relay, |directory| directory.relays[relay].is_draining = true),
            97.. => self.cluster.run_seconds(11),
            _ => {}
        }
        let step_count = self.rng.random_range(1..12);
        self.cluster.run_steps(step_count);
        self.binding_history.push((self.cluster.now, self.list_binding_ids()));
    }

    fn publish_event(&mut self, edge: RelayIndex) {
        let device = self.cluster.connect_device(edge);
        self.cluster.devices[device].send_publish(&[self.group.create_event(Class::Control, 10)]);
        self.publishers.push(device);
    }

    fn start_read(&mut self, relay: RelayIndex) {
        let (device, id) = (self.cluster.connect_device(relay), self.cluster.get_id(relay));
        let query = build_read(Class::Control);
        self.cluster.devices[device].send_query(self.group.topic, Replica::Exactly(id), query);
        self.readers.push((device, self.list_binding_ids()));
        self.holders.push(Holder::connect(&mut self.cluster, relay, self.group.topic));
    }

    fn list_binding_ids(&self) -> BTreeSet<EventId> {
        let outcomes =
            self.publishers.iter().map(|device| &self.cluster.devices[*device].outcomes[0]);
        let binding = outcomes.filter(|outcome| {
            let mut counts = BTreeMap::new();
            for version in outcome.quorum_receipts.values() {
                *counts.entry(version).or_insert(0) += 1;
            }
            counts.into_values().any(|count| count >= Quorums::for_set_size(REPLICA_COUNT).write)
        });
        binding.map(|outcome| outcome.published_ids[0]).collect()
    }

    /// Checks the read `index`, and returns whether its answer has a read quorum.
    fn check_read(&self, index: usize, seed: u64) -> bool {
        let (device, binding_ids) = &self.readers[index];
        let outcome = &self.cluster.devices[*device].outcomes[0];
        let has_quorum =
            outcome.coverage.replicas.len() >= Quorums::for_set_size(REPLICA_COUNT).read;
        if let Some(ids) = self.list_read_ids(*device).filter(|_| has_quorum) {
            assert!(
                binding_ids.is_subset(&ids),
                "seed {seed}: read {index} misses a binding event"
            );
        }
        has_quorum
    }

    fn list_read_ids(&self, device: DeviceIndex) -> Option<BTreeSet<EventId>> {
        let Some(Answer::Read { envelopes, .. }) = &self.cluster.devices[device].outcomes[0].answer
        else {
            return None;
        };
        let envelopes = envelopes.expand().unwrap().into_iter();
        Some(envelopes.map(|bytes| Envelope::parse(bytes).unwrap().id()).collect())
    }

    /// Checks each lease by its count, and by its events if a read has had the same fingerprint.
    /// Returns the number of the latter.
    fn check_leases(&self, seed: u64) -> usize {
        let sets = self.readers.iter().filter_map(|(device, _)| self.list_read_ids(*device));
        let sets = sets.map(|ids| (ids.iter().copied().sum::<Digest>().to_fingerprint().hash, ids));
        let (sets, mut checked_count) = (BTreeMap::from_iter(sets), 0);
        for (time, fingerprint) in self.holders.iter().flat_map(|it| it.list_leases(&self.cluster))
        {
            let Some((_, binding_ids)) = self.binding_history.iter().rfind(|it| it.0 <= time)
            else {
                continue;
            };
            let ids = sets.get(&fingerprint.hash);
            assert!(
                fingerprint.count as usize >= binding_ids.len() + self.group.control_events.len()
                    && ids.is_none_or(|ids| binding_ids.is_subset(ids)),
                "seed {seed}: the lease of {time:?} misses a binding event"
            );
            checked_count += usize::from(ids.is_some());
        }
        checked_count
    }
}

#[test]
fn read_quorum_has_every_binding_event_and_returns_after_healing() {
    let (mut quorum_count, mut binding_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut run = Run::start(seed);
        (0..ACTION_COUNT).for_each(|_| run.run_action());
        run.cluster.cuts.clear();
        run.cluster.run_seconds(15);
        let first_healed_index = run.readers.len();
        for replica in run.cluster.rank_relays(run.group.topic).into_iter().take(REPLICA_COUNT) {
            if Some(replica) != run.dishonest_relay {
                run.start_read(replica);
            }
        }
        run.cluster.run_seconds(2);
        for index in 0..run.readers.len() {
            let has_quorum = run.check_read(index, seed);
            assert!(
                has_quorum || index < first_healed_index,
                "seed {seed}: no quorum after healing"
            );
            quorum_count += usize::from(has_quorum);
        }
        let lease_count = run.check_leases(seed);
        assert!(lease_count > 10, "seed {seed}: {lease_count} leases");
        for holder in &run.holders[first_healed_index..] {
            assert_ne!(holder.list_leases(&run.cluster), [], "seed {seed}: no lease after healing");
        }
        binding_count += run.list_binding_ids().len();
    }
    assert!(
        quorum_count.min(binding_count) > 10 * SEED_COUNT as usize,
        "{quorum_count} reads with a quorum, {binding_count} binding events"
    );
}
