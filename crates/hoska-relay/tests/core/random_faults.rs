//! Seeded sequences of faults under load. `HOSKA_RELAY_SEEDS=FIRST..END` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};

use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::frame::{Replica, SubscriptionMode};
use hoska_wire::query::Query;
use hoska_wire::{Class, Digest, Envelope, EventId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, DeviceIndex};
use crate::device::build_full_range;
use crate::support::Group;

/// Seeds that once failed; `journal/relay-replication.md` has the causes.
const REGRESSION_SEEDS: [u64; 9] = [246, 567, 1471, 2086, 2894, 3088, 4304, 5130, 6127];

struct Scenario {
    rng: StdRng,
    cluster: Cluster,
    groups: Vec<Group>,
    /// Every event that was published, by group.
    events: Vec<Vec<Envelope>>,
    /// The device at each edge, which follows every group.
    devices: BTreeMap<usize, DeviceIndex>,
    /// The only relay that loses data, so that every saved event keeps a copy.
    unreliable_relay: usize,
    backup: MemoryStorage,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let relay_count = rng.random_range(3..=6);
        let mut cluster = Cluster::start(relay_count);
        let groups: Vec<Group> =
            (0..4).map(|index| cluster.create_group(4 * seed + index)).collect();
        let events = groups.iter().map(|group| group.control_events.clone()).collect();
        let (unreliable_relay, (devices, backup)) =
            (rng.random_range(0..relay_count), Default::default());
        Self { rng, cluster, groups, events, devices, unreliable_relay, backup }
    }

    fn reconnect_devices(&mut self) {
        for edge in 0..self.cluster.nodes.len() {
            let is_connected =
                self.devices.get(&edge).is_some_and(|device| self.cluster.is_connected(*device));
            if !is_connected && self.cluster.nodes[edge].relay.is_some() {
                let device = self.cluster.connect_device(edge);
                self.groups
                    .iter()
                    .for_each(|group| self.cluster.devices[device].follow_topic(group.topic));
                self.devices.insert(edge, device);
            }
        }
    }

    /// Publishes a new event, sometimes with the group's whole history, as a retry would.
    fn publish_event(&mut self) {
        let index = self.rng.random_range(0..self.groups.len());
        let (group, events) = (&mut self.groups[index], &mut self.events[index]);
        let parent = events.iter().rfind(|event| event.header().class != Class::Control);
        events.push(match (self.rng.random_range(0..10), parent) {
            (0, _) => group.rotate_key(),
            (1, Some(parent)) => group.create_reply(Class::Urgent, parent),
            (2, Some(parent)) => group.create_reply(Class::Message, parent),
            _ => group.create_message(),
        });
        let first_index = if self.rng.random_bool(0.15) { 0 } else { events.len() - 1 };
        let device = self.devices[&self.rng.random_range(0..self.cluster.nodes.len())];
        self.cluster.devices[device].send_publish(&events[first_index..]);
    }

    fn inject_fault(&mut self) {
        let (cluster, rng, unreliable) = (&mut self.cluster, &mut self.rng, self.unreliable_relay);
        let [first, second] = [(); 2].map(|()| rng.random_range(0..cluster.nodes.len()));
        match rng.random_range(0..13) {
            0 => cluster.kill_relay(first),
            1 => cluster.nodes[first].is_paused = true,
            2 => cluster.isolate_relays(&[first, second]),
            3 => _ = cluster.cuts.insert((first, second)),
            4 => cluster.nodes[first].storage.fail_next_append(rng.random_range(0..1000)),
            5 => cluster.nodes[first].storage.set_capacity(Some(0)),
            6 => {
                cluster.kill_relay(first);
                cluster.nodes[first].storage.lose_unsynced_writes(rng.random_range(0..20));
                cluster.restart_relay(first);
            }
            7 => self.backup = (*cluster.nodes[unreliable].storage).clone(),
            8 => cluster.restart_with_storage(unreliable, self.backup.clone()),
            9 => {
                let storage = &cluster.nodes[unreliable].storage;
                storage.corrupt_log(rng.random_range(0..=storage.get_log_length()));
            }
            10 if cluster.nodes[first].relay.is_some() => {
                self.devices.remove(&first);
                self.reconnect_devices();
            }
            _ => self.clear_faults(),
        }
    }

    fn clear_faults(&mut self) {
        self.cluster.cuts.clear();
        for index in 0..self.cluster.nodes.len() {
            let node = &mut self.cluster.nodes[index];
            node.is_paused = false;
            node.storage.set_capacity(None);
            if node.relay.is_none() {
                self.cluster.restart_relay(index);
            }
        }
    }

    fn run(&mut self) {
        for _ in 0..300 {
            self.reconnect_devices();
            self.publish_event();
            if self.rng.random_bool(0.07) {
                self.inject_fault();
            }
            self.cluster.run_steps(self.rng.random_range(1..20));
        }
        // A pending fsync failure may stop a relay once more.
        for _ in 0..10 {
            self.clear_faults();
            self.reconnect_devices();
            self.cluster.run_seconds(1);
        }
    }

    fn check_saved_events(&mut self, seed: u64) {
        let outcomes = self.cluster.devices.iter().flat_map(|device| &device.outcomes);
        let saved = outcomes.filter(|outcome| outcome.is_saved());
        let saved_ids: BTreeSet<EventId> =
            saved.flat_map(|outcome| outcome.published_ids.clone()).collect();
        for (edge, device) in &self.devices {
            let missing: Vec<_> =
                saved_ids.difference(&self.cluster.devices[*device].known_ids).collect();
            assert!(
                missing.is_empty(),
                "seed {seed}: the device at relay {edge} lacks {missing:?}"
            );
        }
        for (group, events) in self.groups.iter().zip(&self.events) {
            for primary in self.cluster.rank_relays(group.topic).into_iter().take(3) {
                let stored_ids = self.cluster.read_stored_ids(primary, group.topic);
                for event in events.iter().filter(|event| saved_ids.contains(&event.id())) {
                    let mut needed_ids = event.header().iter_dependencies().chain([event.id()]);
                    let is_stored = needed_ids.all(|id| stored_ids.contains(&id));
                    assert!(
                        is_stored,
                        "seed {seed}: home {primary} lacks {} or a dependency",
                        event.id()
                    );
                }
            }
        }
    }
}

#[test]
fn saved_events_reach_every_primary_and_subscriber_within_ten_seconds_of_healing() {
    let seeds = std::env::var("HOSKA_RELAY_SEEDS").unwrap_or("0..10".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain(REGRESSION_SEEDS) {
        let mut scenario = Scenario::new(seed);
        scenario.run();
        scenario.check_saved_events(seed);
    }
}

#[test]
fn equal_seeds_give_equal_runs() {
    let [first, second] = [7, 7].map(|seed| {
        let mut scenario = Scenario::new(seed);
        scenario.run();
        let deliveries: Vec<_> =
            scenario.cluster.devices.iter().map(|device| device.get_delivered_ids()).collect();
        (scenario.cluster.link_bytes, deliveries)
    });
    assert_eq!(first, second);
}

#[test]
fn mutated_requests_never_stop_a_relay() {
    let (mut rng, mut cluster) = (StdRng::seed_from_u64(1), Cluster::start(3));
    let mut group = cluster.create_group(1);
    for _ in 0..3000 {
        let index = cluster.connect_device(0);
        let device = &mut cluster.devices[index];
        // The device cannot match the responses to its requests.
        device.is_reading_paused = true;
        let (start, range) = (device.output.len(), build_full_range(Class::Control));
        let queries = [
            Query::Compare(vec![(range, Digest::from(group.get_key_id()).to_fingerprint())]),
            Query::Read {
                range,
                skip: u64::MAX >> rng.random_range(0..64),
                end: None,
                max_bytes: 100,
            },
            Query::List {
                class: Class::Control,
                epoch: 1,
                skip: u64::MAX >> rng.random_range(0..64),
            },
            Query::Fetch {
                ids: vec![group.get_key_id().to_short(); 3],
                ancestor_count: 2,
                max_bytes: 0,
            },
        ];
        match rng.random_range(0..7) {
            0 => _ = device.send_publish(&[group.rotate_key()]),
            1 => _ = device.send_publish(&group.create_messages(2)),
            2 => device.subscribe_to_topic(group.topic, SubscriptionMode::Audit),
            choice => _ = device.send_query(group.topic, Replica::Any, queries[choice - 3].clone()),
        }
        let mutated_index = rng.random_range(start..device.output.len().min(start + 120));
        device.output[mutated_index] = rng.random();
        cluster.run_steps(rng.random_bool(0.05).into());
    }
    cluster.create_group(2);
}
