//! What a receipt promises, and what queries return.

use std::collections::BTreeSet;

use hoska_wire::frame::{Refusal, Replica};
use hoska_wire::query::{Answer, Difference, Query, Range};
use hoska_wire::{Class, Digest, Envelope, Header, ShortId, WrapHint};

use crate::cluster::Cluster;
use crate::device::build_full_range;
use crate::support::{Group, WRAP_HINT, assemble, list_ids};

#[test]
fn publish_through_any_edge_gets_a_receipt_from_each_primary() {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let primaries: BTreeSet<usize> =
        cluster.rank_relays(group.topic)[..3].iter().copied().collect();
    for edge in 0..7 {
        assert_eq!(cluster.save_events(edge, &[group.create_message()]), primaries);
    }
    cluster.run_seconds(3);
    let counts = cluster
        .rank_relays(group.topic)
        .into_iter()
        .map(|index| cluster.get_status(index).event_count);
    assert_eq!(Vec::from_iter(counts), [9, 9, 9, 2, 2, 2, 0]);
}

#[test]
fn event_is_refused_until_its_dependencies_are_stored() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    let (key, parent) = (group.rotate_key(), group.create_message());
    let reply = [group.create_reply(Class::Message, &parent)];
    let outcome = cluster.publish_events(0, &reply);
    assert_eq!(outcome.refusal, Some(Refusal::MissingDependencies(list_ids([&key, &parent]))));
    assert!(outcome.receipts.is_empty());
    cluster.run_seconds(7);
    assert_eq!(cluster.get_status(0).event_count, 2);
    cluster.save_events(1, &[key, parent]);
    cluster.save_events(0, &reply);
}

#[test]
fn event_that_arrives_just_before_its_key_is_acknowledged_without_a_retry() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    let (key, message) = (group.rotate_key(), group.create_message());
    let (sender, subscriber) =
        (cluster.connect_device(0), cluster.connect_subscriber(2, group.topic));
    let request = cluster.devices[sender].send_publish(std::slice::from_ref(&message));
    cluster.run_steps(10);
    let expected_ids = list_ids([&key, &message]);
    cluster.save_events(1, &[key]);
    assert_eq!(cluster.devices[sender].outcomes[request].receipts.len(), 3);
    assert_eq!(cluster.devices[subscriber].get_delivered_ids(), expected_ids);
}

#[test]
fn key_without_all_wraps_gets_no_receipt_and_admits_no_message_until_it_is_completed() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    let (key, message) = ([group.rotate_key()], [group.create_message()]);
    let device = cluster.connect_device(0);
    // The device verifies these receipts against an empty list of IDs.
    let request = cluster.devices[device].send_raw_publish([key[0].trim_wraps(WrapHint([9; 4]))]);
    assert_eq!(cluster.wait_for_outcome(device, request).receipts.len(), 3);
    cluster.save_events(0, &[group.rotate_key()]);
    let outcome = cluster.publish_events(0, &message);
    let expected = Some(Refusal::MissingDependencies(list_ids(&key)));
    assert_eq!((outcome.receipts.len(), &outcome.refusal), (0, &expected));

    cluster.kill_relay(2);
    cluster.save_events(0, &[key, message].concat());
    cluster.restart_relay(2);
    cluster.wait_until("the relay is ready", |cluster| cluster.get_status(2).is_ready);
    for index in 0..3 {
        let stored = cluster.read_stored_events(index, group.topic, u32::MAX);
        assert_eq!((stored.len(), stored.iter().flat_map(Envelope::iter_wraps).count()), (5, 3));
    }
}

#[test]
fn invalid_publishes_are_refused_with_their_cause_and_store_nothing() {
    let mut cluster = Cluster::start(3);
    let (group, other_group) = (cluster.create_group(1), Group::new(2));
    let header = Header { epoch: 7, ..group.build_header(Class::Message, Vec::new()) };
    let cases = [
        (vec![assemble(&header, b"text").bytes().clone()], "epoch 7; expected 1"),
        (vec![group.create_message().bytes().slice(..50)], "truncated"),
        (
            [&group, &other_group].map(|group| group.create_message().bytes().clone()).into(),
            "one topic",
        ),
        (Vec::new(), "one or more events"),
    ];
    let device = cluster.connect_device(0);
    for (envelopes, cause) in cases {
        let request = cluster.devices[device].send_raw_publish(envelopes);
        let refusal = &cluster.wait_for_outcome(device, request).refusal;
        assert!(
            matches!(refusal, Some(Refusal::Invalid(text)) if text.contains(cause)),
            "{refusal:?}"
        );
    }
    assert!((0..3).all(|index| cluster.get_status(index).event_count == 2));
}

#[test]
fn retry_after_a_lost_acknowledgment_and_a_restart_stores_one_copy() {
    let mut cluster = Cluster::start(3);
    let message = [cluster.create_group(1).create_message()];
    let sender = cluster.connect_device(0);
    cluster.devices[sender].is_reading_paused = true;
    cluster.devices[sender].send_publish(&message);
    cluster.run_steps(5);
    (0..3).for_each(|index| cluster.restart_relay(index));
    cluster.run_seconds(1);
    assert_eq!(cluster.save_events(1, &message).len(), 3);
    assert!((0..3).all(|index| cluster.get_status(index).event_count == 3));
}

#[test]
fn saved_rotation_survives_a_power_loss_of_every_relay() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    cluster.save_events(0, &[group.rotate_key(), group.create_message()]);
    let expected_ids = cluster.read_stored_ids(0, group.topic);
    (0..3).for_each(|index| cluster.kill_relay(index));
    for index in 0..3 {
        cluster.nodes[index].storage.lose_unsynced_writes(index + 1);
        cluster.restart_relay(index);
        assert_eq!(cluster.read_stored_ids(index, group.topic), expected_ids);
        cluster.kill_relay(index);
    }
}

#[test]
fn failed_fsync_stops_the_relay_without_a_receipt() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.nodes[2].storage.fail_next_append(500);
    assert_eq!(cluster.save_events(0, &group.create_messages(2)), [0, 1].into());
    assert!(cluster.nodes[2].relay.is_none());
    cluster.restart_relay(2);
    assert_eq!(cluster.get_status(2).event_count, 3, "the torn record is skipped");
    cluster.wait_until("the relay has caught up", |cluster| cluster.get_status(2).event_count == 4);
    cluster.kill_relay(2);
    cluster.nodes[2].storage.lose_unsynced_writes(usize::MAX);
    cluster.restart_relay(2);
    assert_eq!(cluster.get_status(2).event_count, 4, "records after the torn one are found");
}

#[test]
fn pages_of_any_size_cover_a_range_once_with_trimmed_wraps() {
    let mut cluster = Cluster::start(3);
    let (mut group, mut messages) = (cluster.create_group(1), Vec::new());
    for _ in 0..3 {
        let batch = [vec![group.rotate_key()], group.create_messages(5)].concat();
        cluster.save_events(0, &batch);
        messages.extend_from_slice(&batch[1..]);
    }
    for max_bytes in [0, 1000, u32::MAX] {
        let stored = cluster.read_stored_events(1, group.topic, max_bytes);
        assert_eq!(list_ids(&stored), list_ids(group.control_events.iter().chain(&messages)));
        let hints: Vec<_> =
            stored.iter().flat_map(Envelope::iter_wraps).map(|wrap| wrap.hint).collect();
        assert_eq!(hints, [WRAP_HINT; 4]);
    }
}

#[test]
fn compare_list_and_fetch_describe_the_same_events() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let messages = group.create_messages(10);
    cluster.save_events(0, &messages);
    let mut run_query =
        |query| cluster.run_query(0, group.topic, Replica::Any, query).answer.clone().unwrap();

    let fingerprint = list_ids(&messages[..4]).into_iter().sum::<Digest>().to_fingerprint();
    let ranges = vec![(build_full_range(Class::Message), fingerprint)];
    let fingerprint = list_ids(&messages).into_iter().sum::<Digest>().to_fingerprint();
    let behind =
        Difference::Behind { epoch: 1, skip: 4, last_epoch: 1, last_count: 10, fingerprint };
    assert_eq!(run_query(Query::Compare(ranges)), Answer::Compare(vec![behind]));

    let range = Range { class: Class::Message, first: 1, last: 1 };
    let envelopes = messages[4..6].iter().map(|message| message.bytes().clone()).collect();
    let query = Query::Read { range, skip: 4, end: Some(6), max_bytes: u32::MAX };
    assert_eq!(run_query(query), Answer::Read { envelopes, next: None });

    let skipped = list_ids(&messages).into_iter().sum::<Digest>().to_fingerprint();
    let query = Query::List { class: Class::Message, epoch: 1, skip: u64::MAX };
    assert_eq!(run_query(query), Answer::List { skipped, ids: Vec::new() });

    let skipped = list_ids(&messages[..7]).into_iter().sum::<Digest>().to_fingerprint();
    let ids: Vec<ShortId> = messages[7..].iter().map(|message| message.id().to_short()).collect();
    assert_eq!(
        run_query(Query::List { class: Class::Message, epoch: 1, skip: 7 }),
        Answer::List { skipped, ids: ids.clone() }
    );

    let envelopes = messages[7..9].iter().map(|message| message.bytes().clone()).collect();
    let query = Query::Fetch {
        ids: [&[ShortId([9; 12])], &ids[..]].concat(),
        ancestor_count: 0,
        max_bytes: 1000,
    };
    assert_eq!(run_query(query), Answer::Fetch { envelopes, searched_count: 3 });
}

#[test]
fn query_that_excludes_a_replica_is_answered_by_another() {
    let mut cluster = Cluster::start(3);
    let (topic, first_replica) = (cluster.create_group(1).topic, cluster.get_id(0));
    let outcome =
        cluster.run_query(0, topic, Replica::Except(first_replica), Query::Compare(Vec::new()));
    assert!(outcome.is_complete && outcome.replica != Some(first_replica));
}

#[test]
fn invalid_event_does_not_keep_the_rest_of_its_publish_from_being_stored() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let mut header = group.build_header(Class::Message, Vec::new());
    header.epoch += 1;
    let (invalid, valid) = (assemble(&header, &[1; 100]), group.create_message());
    let reply = group.create_reply(Class::Message, &invalid);
    assert!(cluster.publish_events(0, &[invalid, reply, valid.clone()]).receipts.is_empty());
    let expected = list_ids(group.control_events.iter().chain([&valid]));
    assert_eq!(cluster.read_stored_ids(0, group.topic), expected.into_iter().collect());
}
