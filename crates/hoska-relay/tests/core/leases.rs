//! What an edge states in its leases, and what that costs.

use std::time::Duration;

use hoska_relay::Time;
use hoska_wire::frame::{DeviceFrame, SubscriptionMode};
use hoska_wire::{Class, Digest, Envelope, Fingerprint, Topic};

use crate::cluster::{Cluster, DeviceIndex, RelayIndex};
use crate::support::{Group, list_ids};

/// A connection whose first subscription is leased.
#[derive(Clone, Copy)]
pub struct Holder {
    pub device: DeviceIndex,
    request_time: Time,
}

impl Holder {
    pub fn connect(cluster: &mut Cluster, edge: RelayIndex, topic: Topic) -> Self {
        let (device, version) = (cluster.connect_device(edge), cluster.directory.version);
        cluster.devices[device].request_leases(1, version, 1);
        cluster.devices[device].subscribe_to_topic(topic, SubscriptionMode::Audit);
        Self { device, request_time: cluster.now }
    }

    /// Lists the time and the fingerprint of each lease that has covered the topic.
    pub fn list_leases(self, cluster: &Cluster) -> Vec<(Time, Fingerprint)> {
        let leases = cluster.devices[self.device].leases.iter();
        leases.filter_map(|&(lease, it)| Some((lease.get_time(self.request_time)?, it?))).collect()
    }

    /// Lists the fingerprints that were stated for times after `time`, without repetitions.
    fn list_fingerprints(self, cluster: &Cluster, time: Time) -> Vec<Fingerprint> {
        let leases = self.list_leases(cluster).into_iter().filter(|lease| lease.0 > time);
        let mut fingerprints = Vec::from_iter(leases.map(|(_, fingerprint)| fingerprint));
        fingerprints.dedup();
        fingerprints
    }
}

fn compute_fingerprint(events: &[Envelope]) -> Fingerprint {
    list_ids(events).into_iter().sum::<Digest>().to_fingerprint()
}

/// Returns seven relays, a group, and their ranks. The last one is no replica.
fn start_cluster() -> (Cluster, Group, Vec<RelayIndex>) {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    (cluster, group, ranking)
}

fn cut_links(cluster: &mut Cluster, relay: RelayIndex, others: &[RelayIndex]) {
    cluster.cuts.extend(others.iter().flat_map(|&other| [(relay, other), (other, relay)]));
}

#[test]
fn subscription_is_leased_at_once_and_follows_control_events_only() {
    let (mut cluster, mut group, ranking) = start_cluster();
    let holder = Holder::connect(&mut cluster, ranking[6], group.topic);
    cluster.run_steps(15);
    let first = compute_fingerprint(&group.control_events);
    assert_eq!(holder.list_fingerprints(&cluster, Time::ZERO), [first]);
    cluster.save_events(ranking[0], &[group.create_message()]);
    cluster.run_seconds(2);
    cluster.save_events(ranking[0], &[group.rotate_key()]);
    cluster.run_seconds(2);
    let second = compute_fingerprint(&group.control_events);
    assert_eq!(holder.list_fingerprints(&cluster, Time::ZERO), [first, second]);
}

#[test]
fn omitting_replica_and_two_that_lack_an_event_are_no_quorum() {
    let (mut cluster, mut group, ranking) = start_cluster();
    let key = group.rotate_key();
    cluster.omit_event(ranking[3], key.id());
    let holder = Holder::connect(&mut cluster, ranking[6], group.topic);
    for &relay in &ranking[4..6] {
        cut_links(&mut cluster, relay, &ranking[..4]);
    }
    cut_links(&mut cluster, ranking[6], &ranking[..2]);
    cluster.run_seconds(3);
    assert_eq!(cluster.publish_events(ranking[0], &[key]).quorum_receipts.len(), 4);
    let binding_time = cluster.now;
    cluster.run_seconds(5);
    assert_eq!(holder.list_fingerprints(&cluster, binding_time), []);
    cluster.cuts.clear();
    cluster.run_seconds(5);
    let expected = compute_fingerprint(&group.control_events);
    assert_eq!(holder.list_fingerprints(&cluster, binding_time), [expected]);
}

#[test]
fn buffered_watermarks_do_not_look_new() {
    let (mut cluster, mut group, ranking) = start_cluster();
    let holder = Holder::connect(&mut cluster, ranking[6], group.topic);
    cluster.run_seconds(2);
    // The old watermarks then arrive one by one, before the new fingerprints.
    cluster.cuts.extend(ranking[..6].iter().map(|&replica| (replica, ranking[6])));
    cluster.run_seconds(6);
    cluster.save_events(ranking[0], &[group.rotate_key()]);
    let binding_time = cluster.now;
    (cluster.link_capacity, cluster.cuts) = (Some(1), Default::default());
    cluster.run_seconds(3);
    assert_eq!(holder.list_fingerprints(&cluster, binding_time), []);
}

#[test]
fn event_that_replicas_had_before_the_subscription_is_included() {
    let (mut cluster, mut group, ranking) = start_cluster();
    let (key, edge) = (group.rotate_key(), ranking[6]);
    cluster.isolate_relays(&ranking[..2]);
    cluster.run_seconds(3);
    cluster.save_events(ranking[0], &[key]);
    cluster.cuts.retain(|&(from, to)| from != edge && to != edge);
    let holder = Holder::connect(&mut cluster, edge, group.topic);
    cluster.run_seconds(3);
    cluster.cuts.clear();
    cluster.run_seconds(5);
    let expected = [&group.control_events[..2], &group.control_events].map(compute_fingerprint);
    assert_eq!(holder.list_fingerprints(&cluster, Time::ZERO), expected);
}

#[test]
fn ended_subscription_is_withdrawn() {
    let (mut cluster, group, ranking) = start_cluster();
    let holder = Holder::connect(&mut cluster, ranking[6], group.topic);
    cluster.devices[holder.device].subscribe_to_topic(Topic([1; 32]), SubscriptionMode::Audit);
    cluster.run_seconds(2);
    let end_time = cluster.now;
    cluster.devices[holder.device].send_frame(&DeviceFrame::Unsubscribe(vec![0]));
    cluster.save_events(ranking[0], &[group.create_event(Class::Control, 10)]);
    cluster.run_seconds(3);
    assert_eq!(holder.list_fingerprints(&cluster, end_time), []);
}

#[test]
fn idle_traffic_does_not_grow_with_subscriptions() {
    let lengths = [1, 200].map(|topic_count| {
        let mut cluster = Cluster::start(7);
        let (device, version) = (cluster.connect_device(0), cluster.directory.version);
        cluster.devices[device].request_leases(1, version, 8500);
        for index in 0..topic_count {
            cluster.devices[device].subscribe_to_topic(Topic([index; 32]), SubscriptionMode::Audit);
        }
        cluster.run_seconds(20);
        let (duration, lease_count) =
            (Duration::from_secs(84), cluster.devices[device].leases.len());
        (cluster.link_bytes, cluster.devices[device].received_length) = (0, 0);
        cluster.run_seconds(duration.as_secs());
        assert_eq!(cluster.devices[device].leases.len(), lease_count + 10);
        (cluster.link_bytes, cluster.devices[device].received_length)
    });
    assert_eq!(lengths[0], lengths[1]);
}
