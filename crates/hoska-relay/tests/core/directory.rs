//! Adding, draining and replacing relays while devices publish.

use hoska_relay::Limits;
use hoska_wire::signature::PublicKey;
use hoska_wire::{Directory, EventId};

use crate::cluster::{Cluster, DeviceIndex, derive_key};
use crate::support::Group;

/// A device at relay 0 that publishes to, and follows, many groups.
struct Load {
    device: DeviceIndex,
    groups: Vec<Group>,
    expected_ids: Vec<Vec<EventId>>,
}

impl Load {
    fn start(cluster: &mut Cluster) -> Self {
        let groups: Vec<Group> = (0..12).map(|seed| cluster.create_group(seed)).collect();
        let device = cluster.connect_device(0);
        groups.iter().for_each(|group| cluster.devices[device].follow_topic(group.topic));
        let mut load = Self { device, expected_ids: vec![Vec::new(); groups.len()], groups };
        load.publish_rounds(cluster, 10);
        load
    }

    fn publish_rounds(&mut self, cluster: &mut Cluster, round_count: usize) {
        for _ in 0..round_count {
            for (group, ids) in self.groups.iter().zip(&mut self.expected_ids) {
                let message = group.create_message();
                ids.push(message.id());
                cluster.devices[self.device].send_publish(&[message]);
            }
            cluster.run_steps(10);
        }
    }

    fn check_delivery(&self, cluster: &mut Cluster) {
        cluster.run_seconds(4);
        let device = &cluster.devices[self.device];
        let mut publishes =
            device.outcomes.iter().filter(|outcome| !outcome.published_ids.is_empty());
        assert!(publishes.all(|outcome| outcome.is_saved()));
        assert!(self.expected_ids.iter().flatten().all(|id| device.known_ids.contains(id)));
        for (group, ids) in self.groups.iter().zip(&self.expected_ids) {
            for primary in cluster.rank_relays(group.topic).into_iter().take(3) {
                let stored_ids = cluster.read_stored_ids(primary, group.topic);
                assert!(ids.iter().all(|id| stored_ids.contains(id)));
            }
        }
    }
}

#[test]
fn added_relays_copy_their_partitions() {
    let mut cluster = Cluster::start(3);
    let mut load = Load::start(&mut cluster);
    cluster.add_relays(4, Limits::default());
    cluster.publish_directory(1, |_| {});
    load.publish_rounds(&mut cluster, 30);
    load.check_delivery(&mut cluster);
    assert_eq!(cluster.devices[load.device].directory_count, 1);
    assert!((0..7).all(|index| cluster.get_status(index).is_ready));
}

#[test]
fn added_relay_that_alone_has_the_directory_introduces_itself() {
    let mut cluster = Cluster::start(2);
    // The relay with the highest ID is the one that every other normally dials.
    let has_highest_id = |cluster: &Cluster, added| {
        (0..added).all(|index| cluster.get_id(index) < cluster.get_id(added))
    };
    for added in 2.. {
        cluster.add_relays(1, Limits::default());
        cluster.wait_until("every relay is linked and ready", |cluster| {
            let mut statuses = (0..=added).map(|index| cluster.get_status(index));
            statuses.all(|status| status.is_ready && status.connected_relay_count == added as u64)
        });
        if has_highest_id(&cluster, added) {
            break;
        }
    }
}

#[test]
fn drained_relays_can_be_removed_once_they_report_no_unconfirmed_partition() {
    let mut cluster = Cluster::start(6);
    let mut load = Load::start(&mut cluster);
    cluster.publish_directory(4, |directory| {
        directory.relays[3..].iter_mut().for_each(|relay| relay.is_draining = true);
    });
    let is_drained = |cluster: &Cluster, index| {
        let status = cluster.get_status(index);
        status.directory_version == cluster.directory.version
            && status.under_replicated_partition_count == 0
    };
    cluster.wait_until("the relays are drained", |cluster| {
        (3..6).all(|index| is_drained(cluster, index))
    });
    (3..6).for_each(|index| cluster.kill_relay(index));
    cluster.publish_directory(0, |directory| directory.relays.truncate(3));
    load.publish_rounds(&mut cluster, 10);
    load.check_delivery(&mut cluster);
}

#[test]
fn destroyed_relay_is_replaced_and_one_that_was_down_learns_the_directory() {
    let mut cluster = Cluster::start(5);
    let mut load = Load::start(&mut cluster);
    cluster.kill_relay(4);
    load.publish_rounds(&mut cluster, 10);
    cluster.kill_relay(3);
    cluster.directory.relays.truncate(4);
    cluster.add_relays(1, Limits::default());
    cluster.publish_directory(0, |_| {});
    load.publish_rounds(&mut cluster, 30);
    cluster.restart_relay(3);
    load.publish_rounds(&mut cluster, 10);
    load.check_delivery(&mut cluster);
    assert_eq!(cluster.get_status(3).directory_version, cluster.directory.version);
}

fn add_revocations(directory: &mut Directory, count: u32) {
    let start = directory.revoked_credentials.len() as u32;
    let to_key = |index: u32| PublicKey(*blake3::hash(&index.to_be_bytes()).as_bytes());
    directory.revoked_credentials.extend((start..start + count).map(to_key));
}

#[test]
fn directory_from_an_outdated_copy_is_not_adopted_from_the_operator_or_a_relay() {
    let changes: [fn(&mut Directory); 2] = [
        |directory| add_revocations(directory, 1),
        |directory| directory.retention_seconds = Some(1 << 30),
    ];
    for change in changes {
        let mut cluster = Cluster::start(3);
        let outdated_copy = cluster.directory.clone();
        cluster.kill_relay(2);
        cluster.publish_directory(0, change);
        cluster.run_seconds(1);
        let version = std::mem::replace(&mut cluster.directory, outdated_copy).version;
        cluster.last_signed = cluster.directory.clone();
        cluster.restart_relay(2);
        for relay in [2, 2, 0] {
            cluster.publish_directory(relay, |_| {});
        }
        cluster.run_seconds(3);
        assert_eq!([0, 1].map(|index| cluster.get_status(index).directory_version), [version; 2]);
    }
}

#[test]
fn relay_that_has_lost_the_directory_with_its_disk_is_dialed_by_those_that_it_does_not_know() {
    let mut cluster = Cluster::start(2);
    let survivor = usize::from(cluster.get_id(1) < cluster.get_id(0));
    let first_topology = cluster.nodes[survivor].options.topology.clone();
    cluster.add_relays(5, Limits::default());
    cluster.run_seconds(3);
    let (id, retired_id) = (cluster.get_id(survivor), cluster.get_id(1 - survivor));
    cluster.publish_directory(survivor, |directory| {
        directory.relays.retain(|relay| relay.id >= id && relay.id != retired_id)
    });
    cluster.run_seconds(1);
    for index in 0..7 {
        if index == survivor || cluster.directory.find_relay(&cluster.get_id(index)).is_none() {
            cluster.kill_relay(index);
        }
    }
    cluster.nodes[survivor].options.topology = first_topology;
    cluster.restart_relay(survivor);
    cluster.wait_until("it is ready", |cluster| cluster.get_status(survivor).is_ready);
    assert_eq!(cluster.get_status(survivor).directory_version, cluster.directory.version);
}

#[test]
fn removed_relays_that_return_learn_of_their_removal_and_save_nothing() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    (3..5).for_each(|index| cluster.kill_relay(index));
    cluster.publish_directory(0, |directory| {
        directory.relays.truncate(3);
        add_revocations(directory, 1000);
    });
    cluster.run_seconds(1);
    (3..5).for_each(|index| cluster.restart_relay(index));
    cluster.run_seconds(3);
    for status in [3, 4].map(|index| cluster.get_status(index)) {
        assert_eq!((status.directory_version, status.is_ready), (cluster.directory.version, false));
    }
    assert!(cluster.publish_events(3, &group.control_events).receipts.is_empty());
}

#[test]
fn long_directory_delays_no_link_and_reaches_relays_over_slow_ones() {
    let mut cluster = Cluster::start(3);
    cluster.publish_directory(0, |directory| add_revocations(directory, 29_000));
    cluster.run_seconds(6);
    // 400 kbit/s
    cluster.link_capacity = Some(500);
    cluster.kill_relay(2);
    cluster.publish_directory(0, |directory| add_revocations(directory, 1000));
    cluster.restart_relay(2);
    cluster.add_relays(1, Limits::default());
    cluster.wait_until("every relay is linked and ready", |cluster| {
        let mut statuses = (0..4).map(|index| cluster.get_status(index));
        statuses.all(|status| status.is_ready && status.connected_relay_count == 3)
    });
}

#[test]
fn device_gets_only_the_revocations_that_it_lacks() {
    let mut cluster = Cluster::start(3);
    cluster.publish_directory(0, |directory| add_revocations(directory, 29_000));
    let device = cluster.connect_device(0);
    cluster.publish_directory(0, |directory| {
        directory.retention_seconds = Some(1 << 30);
        add_revocations(directory, 200);
    });
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[device].directory, cluster.directory);
    assert!(cluster.devices[device].received_length < 10_000);
}

#[test]
fn link_passes_directories_after_a_publish_has_overtaken_its_transfer() {
    for step_count in 0..6 {
        let mut cluster = Cluster::start(2);
        cluster.publish_directory(0, |directory| {
            directory.revoked_credentials.extend((1..=9).map(|byte| PublicKey([byte; 32])));
        });
        cluster.run_steps(step_count);
        cluster.repeat_directory(1);
        cluster.run_seconds(1);
        cluster.publish_directory(0, |it| it.revoked_credentials.push(PublicKey([10; 32])));
        cluster.run_seconds(1);
        let versions = [0, 1].map(|index| cluster.get_status(index).directory_version);
        assert_eq!(versions[0], versions[1], "step_count {step_count}");
    }
}

#[test]
fn idle_strangers_do_not_keep_a_new_relay_from_introducing_itself() {
    let mut cluster = Cluster::start(1);
    for step in 0..320 {
        if step == 20 {
            cluster.add_relays(1, Limits::default());
        }
        let relay = cluster.nodes[0].relay.as_mut().unwrap();
        relay.open_link(derive_key(100).public_key(), cluster.now);
        cluster.run_steps(1);
    }
    assert_eq!(cluster.get_status(0).directory_version, cluster.directory.version);
}
