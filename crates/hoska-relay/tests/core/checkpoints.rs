//! When an edge tells its subscribers to compare, and with whom.

use std::collections::BTreeSet;

use hoska_relay::storage::MemoryStorage;
use hoska_wire::{Class, RelayId};

use crate::cluster::{Cluster, DeviceIndex};

/// Returns the replicas of each version that `device` has been told of.
fn list_versions(cluster: &Cluster, device: DeviceIndex) -> Vec<BTreeSet<RelayId>> {
    let versions = cluster.devices[device].versions.values();
    versions.map(|replicas| replicas.iter().copied().collect()).collect()
}

#[test]
fn hot_group_with_joining_edges_and_attachments_causes_no_checkpoint() {
    let mut cluster = Cluster::start(6);
    let mut group = cluster.create_group(1);
    let mut followers = Vec::new();
    for index in 0..600 {
        if index % 100 == 0 {
            followers.push(cluster.connect_follower(index / 100, group.topic));
        }
        let event = match index % 50 {
            0 => group.rotate_key(),
            1 => group.create_event(Class::Bulk, 100),
            _ => group.create_message(),
        };
        cluster.save_events(index % 6, &[event]);
    }
    cluster.run_seconds(5);
    for device in followers {
        assert_eq!(list_versions(&cluster, device), []);
    }
}

#[test]
fn primary_that_differs_from_two_others_is_left_to_replication() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [omitter, _, _, edge] = cluster.rank_relays(group.topic)[..] else { unreachable!() };
    let (device, messages) =
        (cluster.connect_follower(edge, group.topic), group.create_messages(2));
    cluster.omit_event(omitter, messages[0].id());
    cluster.save_events(edge, &messages);
    cluster.run_seconds(10);
    assert_eq!(list_versions(&cluster, device), []);
}

#[test]
fn primaries_that_all_lose_their_disks_are_reported_once() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let (primaries, edge) = (&ranking[..3], ranking[3]);
    let device = cluster.connect_follower(edge, group.topic);
    cluster.save_events(edge, &group.create_messages(2));
    primaries.iter().for_each(|primary| cluster.kill_relay(*primary));
    primaries
        .iter()
        .for_each(|primary| cluster.restart_with_storage(*primary, MemoryStorage::default()));
    cluster.run_seconds(20);
    let [replicas] = &list_versions(&cluster, device)[..] else { panic!("expected one version") };
    assert!(primaries.iter().any(|primary| replicas.contains(&cluster.get_id(*primary))));
}

#[test]
fn heal_is_reported_only_for_the_topic_that_has_changed() {
    let mut cluster = Cluster::start(3);
    let [changed, quiet] = [1, 2].map(|seed| cluster.create_group(seed));
    let devices = [changed.topic, quiet.topic].map(|topic| cluster.connect_follower(0, topic));
    cluster.isolate_relays(&[0]);
    // The links close, so no push is waiting in them.
    cluster.run_seconds(12);
    let messages = changed.create_messages(10);
    cluster.save_events(1, &messages);
    cluster.cuts.clear();
    cluster.wait_for_event(devices[0], &messages[9]);
    cluster.run_seconds(10);
    assert_eq!(devices.map(|device| list_versions(&cluster, device).len()), [1, 0]);
    assert_eq!(cluster.devices[devices[0]].delivered, []);
}

#[test]
fn repair_of_a_returning_primary_is_not_delivered_again() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [returning, second, third, edge] = cluster.rank_relays(group.topic)[..] else {
        unreachable!()
    };
    let (follower, messages) =
        (cluster.connect_follower(edge, group.topic), group.create_messages(3));
    cluster.isolate_relays(&[returning]);
    cluster.run_seconds(12);
    cluster.save_events(edge, &messages);
    // The edge forgets what it has delivered.
    cluster.run_seconds(30);
    [second, third].into_iter().for_each(|it| cluster.nodes[it].is_backlog_paused = true);
    cluster.cuts.clear();
    cluster.run_seconds(3);
    let member = cluster.connect_device(edge);
    cluster.devices[member].is_repairing = true;
    let request = cluster.devices[member].send_publish(&messages);
    cluster.wait_for_outcome(member, request);
    cluster.run_seconds(3);
    assert_eq!(cluster.devices[follower].delivered, messages);
    let stored_ids = cluster.read_stored_ids(returning, group.topic);
    assert!(messages.iter().all(|message| stored_ids.contains(&message.id())));
}

#[test]
fn closing_the_links_of_unreachable_primaries_causes_no_further_checkpoint() {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let [primary, .., fallback_replica] = cluster.rank_relays(group.topic)[..] else {
        unreachable!()
    };
    let device = cluster.connect_follower(primary, group.topic);
    cluster.isolate_relays(&[primary, fallback_replica]);
    cluster.run_seconds(7);
    let versions = list_versions(&cluster, device);
    assert!(versions.contains(&[cluster.get_id(fallback_replica)].into()));
    cluster.run_seconds(10);
    assert_eq!(list_versions(&cluster, device), versions);
}

#[test]
fn new_subscriber_learns_of_replicas_that_have_differed_for_a_while() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let message = [group.create_message()];
    cluster.omit_event(0, message[0].id());
    cluster.save_events(1, &message);
    cluster.kill_relay(2);
    cluster.connect_follower(0, group.topic);
    cluster.run_seconds(10);
    let device = cluster.connect_follower(0, group.topic);
    cluster.wait_for_event(device, &message[0]);
    let versions = BTreeSet::from_iter(list_versions(&cluster, device));
    assert_eq!(versions, [0, 1].map(|index| [cluster.get_id(index)].into()).into());
}
