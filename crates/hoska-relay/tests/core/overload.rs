//! A slow link or uplink carries no work that has expired or is redundant.

use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, Refusal, Replica, Subscription, SubscriptionMode};
use hoska_wire::query::Query;
use hoska_wire::{Class, Digest};

use crate::cluster::{Cluster, DeviceIndex};
use crate::device::{build_comparison, build_full_range, build_read};
use crate::support::{Group, WRAP_HINT};

#[test]
fn control_events_do_not_accumulate_on_a_blocked_link() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let event = [group.create_event(Class::Control, 60_000)];
    cluster.blocked_links.insert((0, 1));
    for seed in 0..150 {
        let device = cluster.connect_with_credential(0, &cluster.issue_credential(seed));
        cluster.devices[device].send_publish(&event);
        cluster.run_steps(1);
    }
    cluster.run_steps(5);
    assert_eq!(cluster.devices.last().unwrap().outcomes[0].receipts.len(), 2);
    cluster.link_bytes = 0;
    cluster.blocked_links.clear();
    cluster.run_steps(5);
    assert!(cluster.link_bytes < 2 << 20, "{} bytes were queued", cluster.link_bytes);
}

#[test]
fn unsent_page_is_refused_as_overloaded_and_a_comparison_is_still_answered() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let (replica, device) = (Replica::Exactly(cluster.get_id(1)), cluster.connect_device(0));
    let range = build_full_range(Class::Control);
    cluster.nodes[1].is_backlog_paused = true;
    let query = Query::Read { range, skip: 0, end: None, max_bytes: u32::MAX };
    let read = cluster.devices[device].send_query(group.topic, replica, query);
    cluster.run_seconds(2);
    let query = Query::Compare(vec![(range, Digest::default().to_fingerprint())]);
    let comparison = cluster.devices[device].send_query(group.topic, replica, query);
    assert!(cluster.wait_for_outcome(device, comparison).answer.is_some());
    let refusal = &cluster.wait_for_outcome(device, read).refusal;
    assert!(matches!(refusal, Some(Refusal::Overloaded { .. })), "{refusal:?}");
}

#[test]
fn demoted_edge_refuses_the_pages_that_it_has_not_sent() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let device = cluster.connect_subscriber(0, group.topic);
    cluster.nodes[0].is_backlog_paused = true;
    let query = build_read(Class::Control);
    let read = cluster.devices[device].send_query(group.topic, Replica::Any, query);
    cluster.run_seconds(1);
    let subscriptions = vec![Subscription { handle: 0, topic: group.topic, wrap_hint: WRAP_HINT }];
    cluster.devices[device]
        .send_frame(&DeviceFrame::Subscribe { mode: SubscriptionMode::Audit, subscriptions });
    let refusal = &cluster.wait_for_outcome(device, read).refusal;
    assert!(matches!(refusal, Some(Refusal::Overloaded { .. })), "{refusal:?}");
}

#[test]
fn comparisons_wait_for_a_full_uplink_and_heartbeats_do_not() {
    let mut cluster = Cluster::start(3);
    let (group, device) = (cluster.create_group(1), cluster.connect_device(0));
    cluster.run_steps(5);
    cluster.nodes[0].relay.as_mut().unwrap().set_uplink_full(true);
    let query =
        cluster.devices[device].send_query(group.topic, Replica::Any, build_comparison(&[]));
    cluster.devices[device]
        .send_frame(&DeviceFrame::Heartbeat { interval_ms: 800, idle_interval_ms: 800 });
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[device].outcomes[query].answer, None);
    assert_eq!(cluster.devices[device].heartbeat_count, 2);
    cluster.nodes[0].relay.as_mut().unwrap().set_uplink_full(false);
    assert!(cluster.wait_for_outcome(device, query).answer.is_some());
}

#[test]
fn full_uplink_keeps_its_links_and_refuses_publishes_without_storing_them() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let observer = cluster.connect_subscriber(1, group.topic);
    cluster.nodes[0].relay.as_mut().unwrap().set_uplink_full(true);
    cluster.nodes[0].is_backlog_paused = true;
    let [queued, refused] = [100, 200].map(|length| [group.create_event(Class::Control, length)]);
    let sender = cluster.connect_device(0);
    cluster.devices[sender]
        .send_frame(&DeviceFrame::Heartbeat { interval_ms: 800, idle_interval_ms: 800 });
    cluster.devices[sender].send_publish(&queued);
    cluster.run_seconds(12);
    let request = cluster.devices[sender].send_publish(&refused);
    let outcome = cluster.wait_for_outcome(sender, request);
    assert!(outcome.is_overloaded() && outcome.receipts.is_empty());
    assert_eq!(cluster.devices[observer].get_delivered_ids(), []);
    assert_eq!(cluster.devices[observer].unreachable_relays, []);
    cluster.nodes[0].relay.as_mut().unwrap().set_uplink_full(false);
    cluster.wait_for_event(observer, &queued[0]);
}

#[test]
fn fallback_replica_does_not_deliver_the_create_event_that_it_copies() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let device = cluster.connect_subscriber(ranking[3], group.topic);
    ranking[..2].iter().for_each(|&primary| cluster.kill_relay(primary));
    let message = [group.create_message()];
    cluster.publish_events(ranking[3], &message);
    cluster.run_seconds(3);
    assert_eq!(cluster.get_status(ranking[3]).event_count, 3);
    let ids = cluster.devices[device].get_delivered_ids();
    assert!(ids.contains(&message[0].id()) && !ids.contains(&group.control_events[0].id()));
}

/// Makes 200 joining devices publish a control event each through slow, saturated relays. Returns the
/// cluster after `step_count` steps, their group, and a device that was connected before them.
fn start_join_storm(step_count: usize) -> (Cluster, Group, DeviceIndex) {
    let mut cluster = Cluster::start(3);
    let (group, established) = (cluster.create_group(1), cluster.connect_device(0));
    cluster.run_seconds(2);
    for relay in cluster.nodes.iter_mut().flat_map(|node| &mut node.relay) {
        relay.set_commit_duration(Duration::from_millis(400));
        relay.set_saturated(true);
    }
    for seed in 0..200 {
        let device = cluster.connect_with_credential(0, &cluster.issue_credential(seed));
        cluster.devices[device]
            .send_publish(&[group.create_event(Class::Control, 100 + usize::from(seed))]);
    }
    cluster.run_steps(step_count);
    (cluster, group, established)
}

#[test]
fn overloaded_relay_makes_requests_wait_says_so_and_refuses_none() {
    let (mut cluster, _, established) = start_join_storm(1);
    cluster.run_seconds(1);
    let joiners = established + 1..cluster.devices.len();
    let count_saved = |cluster: &Cluster| {
        cluster.devices[joiners.clone()].iter().filter(|it| it.outcomes[0].is_saved()).count()
    };
    assert!((1..100).contains(&count_saved(&cluster)), "{} are saved", count_saved(&cluster));
    assert!(cluster.devices.last().unwrap().overload_notice_count > 0);
    assert_eq!(cluster.devices[established].overload_notice_count, 0);
    cluster.run_seconds(15);
    assert_eq!(count_saved(&cluster), joiners.len());
    assert!(cluster.devices[joiners].iter().all(|device| device.outcomes[0].refusal.is_none()));
}

#[test]
fn overloaded_relay_passes_on_few_broadcasts_of_a_topic_until_it_recovers() {
    let (mut cluster, group, listener) = start_join_storm(1);
    let (topic, sender) = (group.topic, cluster.connect_device(1));
    cluster.devices[listener].subscribe_to_topic(topic, SubscriptionMode::Deliver);
    let mut count_broadcasts = |wait_seconds| {
        cluster.run_seconds(wait_seconds);
        for index in 0..10 {
            cluster.devices[sender]
                .send_frame(&DeviceFrame::Broadcast { topic, payload: vec![index].into() });
        }
        cluster.run_seconds(1);
        std::mem::take(&mut cluster.devices[listener].broadcasts).len()
    };
    let overloaded_count = count_broadcasts(1);
    assert!((1..=3).contains(&overloaded_count), "{overloaded_count} broadcasts");
    assert_eq!(count_broadcasts(30), 10);
}

#[test]
fn established_device_passes_the_joining_ones() {
    let (mut cluster, group, established) = start_join_storm(2);
    let removal =
        cluster.devices[established].send_publish(&[group.create_event(Class::Control, 50)]);
    assert!(cluster.wait_for_outcome(established, removal).is_saved());
    let waiting = cluster.devices[established + 1..].iter().filter(|it| !it.outcomes[0].is_saved());
    assert!(waiting.count() > 100);
}

#[test]
fn new_message_passes_the_drafts_of_another_device_and_further_drafts_are_refused() {
    let (mut cluster, group, _) = start_join_storm(2);
    let [returning, sender] = [(); 2].map(|()| cluster.connect_device(0));
    for length in 100..110 {
        cluster.devices[returning].send_publish(&[group.create_event(Class::Message, length)]);
    }
    let message = cluster.devices[sender].send_publish(&[group.create_message()]);
    assert!(cluster.wait_for_outcome(sender, message).is_saved());
    cluster.run_seconds(1);
    let draft = cluster.devices[returning].send_publish(&[group.create_event(Class::Message, 99)]);
    let refusal = &cluster.wait_for_outcome(returning, draft).refusal;
    assert!(matches!(refusal, Some(Refusal::Overloaded { retry_after_ms: 1000.. })), "{refusal:?}");
    assert!(!cluster.devices[returning].outcomes[1].is_saved());
}
