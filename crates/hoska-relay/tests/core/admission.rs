//! Who may use a relay, and how much.

use std::num::NonZeroU32;

use hoska_relay::Limits;
use hoska_wire::frame::{Refusal, Replica, SubscriptionMode};
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Credential, Topic};

use crate::cluster::{Cluster, derive_key};
use crate::device::{build_full_range, build_read};
use crate::support::{Group, assemble};

#[test]
fn credential_of_another_operator_cannot_publish() {
    let mut cluster = Cluster::start(3);
    let stranger =
        cluster.connect_with_credential(0, &Credential::issue(&derive_key(99), derive_key(98)));
    cluster.devices[stranger].send_publish(&Group::new(1).control_events);
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[stranger].close_reason, Some(Refusal::Unauthorized));
    assert_eq!(cluster.get_status(0).event_count, 0);
}

#[test]
fn revocation_closes_connections_at_every_relay_and_survives_a_restart() {
    let mut cluster = Cluster::start(3);
    let credential = cluster.issue_credential(100);
    let (revoked, other) =
        (cluster.connect_with_credential(2, &credential), cluster.connect_device(2));
    cluster.run_steps(2);
    cluster.publish_directory(0, |directory| {
        directory.revoked_credentials.push(credential.key.public_key())
    });
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[revoked].close_reason, Some(Refusal::Unauthorized));
    assert!(cluster.is_connected(other));
    assert_eq!(cluster.devices[other].directory, cluster.directory);
    cluster.restart_relay(2);
    let again = cluster.connect_with_credential(2, &credential);
    cluster.run_steps(2);
    assert_eq!(cluster.devices[again].close_reason, Some(Refusal::Unauthorized));
}

#[test]
fn relay_that_is_not_in_the_directory_gets_no_link() {
    let mut cluster = Cluster::start(4);
    cluster.publish_directory(0, |directory| directory.relays.truncate(3));
    cluster.run_seconds(1);
    cluster.open_link(3, 0);
    cluster.run_steps(3);
    let link_counts = [0, 3].map(|index| cluster.get_status(index).connected_relay_count);
    assert_eq!(link_counts, [2, 0]);
}

#[test]
fn malformed_frames_close_only_their_connection() {
    let mut cluster = Cluster::start(3);
    for bytes in [&[0, 0, 1, 0xee][..], &[0xff, 0xff, 0xff], &[0, 0, 2, 3, 0]] {
        let device = cluster.connect_device(0);
        cluster.devices[device].output.extend_from_slice(bytes);
        cluster.run_steps(2);
        assert!(matches!(cluster.devices[device].close_reason, Some(Refusal::Invalid(_))));
    }
    cluster.create_group(1);
}

#[test]
fn credential_over_its_rate_is_refused_on_any_connection_until_the_stated_delay_has_passed() {
    let publish_events_per_second = NonZeroU32::new(10).unwrap();
    let mut cluster =
        Cluster::start_with_limits(3, Limits { publish_events_per_second, ..Limits::default() });
    let group = cluster.create_group(1);
    cluster.run_seconds(1);
    let (device, message) = (cluster.connect_device(0), [group.create_message()]);
    cluster.devices[device].send_publish(&group.create_messages(50));
    let request = cluster.devices[device].send_publish(&message);
    let refusal = cluster.wait_for_outcome(device, request).refusal.clone();
    assert_eq!(refusal, Some(Refusal::Overloaded { retry_after_ms: 3001 }));
    let credential = cluster.issue_credential(100);
    let (same, other) =
        (cluster.connect_device(0), cluster.connect_with_credential(0, &credential));
    let receipt_counts = [same, other].map(|device| {
        let request = cluster.devices[device].send_publish(&[group.create_message()]);
        cluster.wait_for_outcome(device, request).receipts.len()
    });
    assert_eq!(receipt_counts, [0, 3]);
    cluster.run_seconds(3);
    let request = cluster.devices[device].send_publish(&message);
    assert_eq!(cluster.wait_for_outcome(device, request).receipts.len(), 3);
}

#[test]
fn edge_with_a_full_queue_refuses_the_hot_group_but_not_other_groups_or_rotations() {
    let mut cluster = Cluster::start(3);
    let (mut hot_group, quiet_group) = (cluster.create_group(1), cluster.create_group(2));
    let senders = [1, 2, 3]
        .map(|seed| cluster.connect_with_credential(0, &cluster.issue_credential(100 + seed)));
    for _ in 0..1000 {
        for sender in &senders {
            cluster.devices[*sender].send_publish(&[hot_group.create_message()]);
        }
    }
    let device = cluster.connect_device(0);
    cluster.devices[device].send_publish(&[quiet_group.create_message()]);
    cluster.devices[device].send_publish(&[hot_group.rotate_key()]);
    cluster.run_seconds(1);
    assert!(cluster.devices[device].outcomes.iter().all(|outcome| outcome.receipts.len() == 3));
    let outcomes = senders.iter().flat_map(|sender| &cluster.devices[*sender].outcomes);
    let (saved, refused): (Vec<_>, Vec<_>) =
        outcomes.partition(|outcome| outcome.receipts.len() == 3);
    assert!(!refused.is_empty());
    assert!(refused.iter().all(|outcome| outcome.is_overloaded()));
    assert_eq!(cluster.get_status(1).event_count, 6 + saved.len() as u64);
}

#[test]
fn connections_and_subscriptions_are_limited() {
    let limits = Limits { max_connections: 2, max_subscriptions: 1, ..Limits::default() };
    let mut cluster = Cluster::start_with_limits(3, limits);
    let [over_limit, within_limit, excess] = [0; 3].map(|edge| cluster.connect_device(edge));
    (0..2).for_each(|byte| {
        cluster.devices[over_limit].subscribe_to_topic(Topic([byte; 32]), SubscriptionMode::Audit)
    });
    cluster.run_steps(2);
    assert!(matches!(cluster.devices[over_limit].close_reason, Some(Refusal::Invalid(_))));
    assert!(matches!(cluster.devices[excess].close_reason, Some(Refusal::Overloaded { .. })));
    assert!(cluster.is_connected(within_limit));
    assert_eq!(cluster.get_status(0).device_connection_count, 1);
}

#[test]
fn one_credential_cannot_take_all_connections() {
    let limits = Limits { max_connections_per_credential: 2, ..Limits::default() };
    let mut cluster = Cluster::start_with_limits(3, limits);
    let devices = [100, 100, 100, 101]
        .map(|seed| cluster.connect_with_credential(0, &cluster.issue_credential(seed)));
    cluster.run_steps(2);
    assert_eq!(devices.map(|device| cluster.is_connected(device)), [true, true, false, true]);
}

#[test]
fn edge_answers_repeated_reads_of_a_large_create_event_without_its_replica() {
    let mut cluster = Cluster::start(3);
    let header = Group::new(1).control_events[0].header().clone();
    let create = assemble(&header, &[7; 150_000]);
    cluster.save_events(0, std::slice::from_ref(&create));
    let (device, replica) = (cluster.connect_device(0), Replica::Exactly(cluster.get_id(1)));
    let query = Query::Read {
        range: build_full_range(Class::Control),
        skip: 0,
        end: None,
        max_bytes: 1000,
    };
    for next in [None, Some((0, 1))] {
        let request = cluster.devices[device].send_query(create.topic(), replica, query.clone());
        let envelopes = [create.bytes().clone()].into_iter().collect();
        let answer = cluster.wait_for_outcome(device, request).answer.clone();
        assert_eq!(answer, Some(Answer::Read { envelopes, next }));
        cluster.nodes[1].is_paused = true;
    }
}

#[test]
fn full_relays_refuse_keep_serving_and_recover() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let replicas = cluster.rank_relays(group.topic);
    let primaries = &replicas[..3];
    replicas[1..].iter().for_each(|relay| cluster.nodes[*relay].storage.set_capacity(Some(0)));
    // The first publish meets the full disk in its append, and the second before it.
    for _ in 0..2 {
        let outcome = cluster.publish_events(primaries[1], &[group.create_message()]);
        assert!(
            matches!(outcome.refusal, Some(Refusal::Full { .. })) && outcome.receipts.len() == 1
        );
        cluster.run_seconds(2);
    }
    assert!(cluster.get_status(primaries[1]).is_full);
    assert_eq!(cluster.read_stored_ids(primaries[1], group.topic).len(), 2);
    assert_eq!(
        cluster.save_events(0, &group.control_events).len(),
        4,
        "stored events need no space"
    );
    primaries.iter().for_each(|primary| cluster.nodes[*primary].storage.set_capacity(None));
    cluster.wait_until("every home has every event", |cluster| {
        primaries.iter().all(|primary| cluster.get_status(*primary).event_count == 4)
    });
}

#[test]
fn fallback_replicas_save_what_full_primaries_refuse() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let primaries = cluster.rank_relays(group.topic)[..3].to_vec();
    primaries.iter().for_each(|primary| cluster.nodes[*primary].storage.set_capacity(Some(0)));
    // The edge learns of the full disks from the first refusals, and then from the primary
    // replicas' states.
    for _ in 0..2 {
        let outcome = cluster.publish_events(primaries[0], &[group.create_message()]);
        assert_eq!(outcome.receipts.len(), 2, "{:?}", outcome.refusal);
        cluster.run_seconds(2);
    }
    primaries.iter().for_each(|primary| cluster.nodes[*primary].storage.set_capacity(None));
    cluster.wait_until("every home has every event", |cluster| {
        primaries.iter().all(|primary| cluster.get_status(*primary).event_count == 4)
    });
}

#[test]
fn many_pipelined_queries_wait_for_the_reader_and_are_all_answered() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save_events(0, &group.create_messages(500));
    let device = cluster.connect_device(0);
    cluster.devices[device].is_reading_paused = true;
    let query = build_read(Class::Message);
    for _ in 0..100 {
        cluster.devices[device].send_query(group.topic, Replica::Any, query.clone());
    }
    cluster.run_seconds(5);
    cluster.devices[device].is_reading_paused = false;
    cluster.run_steps(1);
    assert!(cluster.devices[device].received_length < 2 << 20, "the relay buffered one window");
    cluster.wait_until("every query is answered", |cluster| {
        cluster.devices[device].outcomes.iter().all(|outcome| outcome.answer.is_some())
    });
}

#[test]
fn replica_refuses_pages_beyond_what_its_link_has_queued() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save_events(0, &group.create_messages(1000));
    let (replica, devices) =
        (Replica::Exactly(cluster.get_id(1)), [0; 20].map(|edge| cluster.connect_device(edge)));
    let query = build_read(Class::Message);
    for device in &devices {
        cluster.devices[*device].send_query(group.topic, replica, query.clone());
    }
    cluster.run_steps(5);
    let outcomes = devices.iter().map(|device| &cluster.devices[*device].outcomes[0]);
    let (answered, refused): (Vec<_>, Vec<_>) =
        outcomes.partition(|outcome| outcome.answer.is_some());
    assert_eq!(answered.len(), 7);
    assert!(refused.iter().all(|outcome| outcome.is_overloaded()));
}

#[test]
fn chunks_that_exhaust_a_shared_quota_do_not_get_urgent_events_refused() {
    let limits =
        Limits { publish_bytes_per_second: 20_000.try_into().unwrap(), ..Limits::default() };
    let mut cluster = Cluster::start_with_limits(3, limits);
    let group = cluster.create_group(1);
    let [uploader, sender] = [0; 2].map(|edge| cluster.connect_device(edge));
    for _ in 0..10 {
        cluster.devices[uploader].send_publish(&[group.create_event(Class::Bulk, 10_000)]);
    }
    cluster.run_steps(2);
    let request = cluster.devices[sender].send_publish(&[group.create_event(Class::Urgent, 100)]);
    assert!(cluster.wait_for_outcome(sender, request).is_saved());
    assert!(cluster.devices[uploader].outcomes[9].is_overloaded());
}
