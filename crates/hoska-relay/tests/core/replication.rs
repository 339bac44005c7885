//! Relays that lack events, or have damaged copies.

use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::Class;
use hoska_wire::frame::Replica;
use hoska_wire::query::{Answer, Difference, Query};

use crate::cluster::Cluster;
use crate::device::{build_comparison, build_read};
use crate::support::Group;

#[test]
fn relay_with_an_old_or_empty_disk_is_incomplete_until_it_has_caught_up() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::start(3);
        let mut group = cluster.create_group(1);
        let backup =
            if is_empty { MemoryStorage::default() } else { (*cluster.nodes[0].storage).clone() };
        let mut messages = Vec::new();
        for _ in 0..5 {
            let batch = [vec![group.rotate_key()], group.create_messages(900)].concat();
            cluster.save_events(1, &batch);
            messages.extend_from_slice(&batch[1..]);
        }
        let subscriber = cluster.connect_subscriber(1, group.topic);
        cluster.restart_with_storage(0, backup);
        let (device, replica) = (cluster.connect_device(0), Replica::Exactly(cluster.get_id(0)));
        for _ in 0..200 {
            cluster.devices[device].send_query(group.topic, replica, build_comparison(&messages));
            cluster.run_steps(1);
        }
        let answered =
            cluster.devices[device].outcomes.iter().filter(|outcome| outcome.answer.is_some());
        let (complete, incomplete): (Vec<_>, Vec<_>) =
            answered.partition(|outcome| outcome.is_complete);
        assert!(!complete.is_empty() && !incomplete.is_empty());
        let expected = Some(Answer::Compare(vec![Difference::Equal]));
        assert!(complete.iter().all(|outcome| outcome.answer == expected));
        let subscriber = &cluster.devices[subscriber];
        assert!(subscriber.delivered.is_empty() && subscriber.resync_count == 0);
    }
}

#[test]
fn catch_up_handles_many_topics_and_replies_across_classes() {
    let mut cluster = Cluster::start(3);
    cluster.kill_relay(2);
    for seed in 0..2500 {
        let sender = cluster.connect_device(seed as usize % 2);
        cluster.devices[sender].send_publish(&Group::new(seed).control_events[..1]);
    }
    let group = cluster.create_group(1);
    let mut chain = vec![group.create_message()];
    for class in [Class::Urgent, Class::Message].repeat(10) {
        chain.push(group.create_reply(class, chain.last().unwrap()));
    }
    cluster.save_events(0, &chain);
    cluster.restart_relay(2);
    cluster.wait_until("the relay is ready", |cluster| cluster.get_status(2).is_ready);
    assert_eq!(cluster.get_status(2).event_count, 2500 + 1 + 21);
}

#[test]
fn idle_topics_cause_no_traffic() {
    let measure_idle_bytes = |group_count| {
        let mut cluster = Cluster::start(3);
        let sender = cluster.connect_device(0);
        for seed in 0..group_count {
            cluster.devices[sender].send_publish(&Group::new(seed).control_events);
        }
        cluster.run_seconds(3);
        cluster.link_bytes = 0;
        cluster.run_seconds(10);
        cluster.link_bytes
    };
    assert!(measure_idle_bytes(500).abs_diff(measure_idle_bytes(0)) <= 24);
}

#[test]
fn corrupt_records_are_replaced_from_peers_whether_or_not_they_are_read() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save_events(0, &group.create_messages(10));
    let (expected_ids, log_length) =
        (cluster.read_stored_ids(0, group.topic), cluster.nodes[0].storage.get_log_length());
    [0, 1].into_iter().for_each(|index| cluster.nodes[index].storage.corrupt_log(log_length - 1));
    let query = build_read(Class::Message);
    let outcome = cluster.run_query(0, group.topic, Replica::Any, query);
    let Some(Answer::Read { envelopes, .. }) = &outcome.answer else { panic!("{outcome:?}") };
    assert_eq!((envelopes.expand().unwrap().len(), outcome.is_complete), (9, false));
    cluster.run_seconds(5);
    cluster.kill_relay(2);
    for index in [0, 1] {
        assert_eq!(cluster.read_stored_ids(index, group.topic), expected_ids);
        assert_eq!(cluster.get_status(index).event_count, 12);
    }
}

#[test]
fn readiness_follows_damage_while_no_link_changes() {
    let mut cluster = Cluster::start(1);
    cluster.publish_events(0, &Group::new(1).control_events);
    let storage = cluster.nodes[0].storage.clone();
    storage.fail_reads_at(storage.get_log_length() - 1);
    cluster.wait_until("the scrub finds the damage", |it| !it.get_status(0).is_ready);
    storage.fail_reads_at(u64::MAX);
    cluster.wait_until("the record is readable", |it| it.get_status(0).is_ready);
}

#[test]
fn scrub_returns_to_old_records_while_the_last_topic_grows() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    for second in 0..8 {
        cluster.save_events(0, &[group.create_message()]);
        if second == 3 {
            cluster.nodes[0].storage.corrupt_log(20);
        }
        cluster.run_seconds(1);
    }
    let lengths = [0, 1].map(|index| cluster.nodes[index].storage.get_log_length());
    assert!(lengths[0] > lengths[1], "the damaged record was not appended again");
}

/// Returns three relays of which only the first, which is stopped, stores a group of 300 messages.
fn start_with_one_copy() -> (Cluster, Group) {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save_events(0, &group.create_messages(300));
    (0..3).for_each(|index| cluster.kill_relay(index));
    (1..3).for_each(|index| cluster.restart_with_storage(index, MemoryStorage::default()));
    (cluster, group)
}

#[test]
fn part_of_the_log_that_recovery_cannot_read_is_indexed_later() {
    for is_restarted in [false, true] {
        let (mut cluster, _) = start_with_one_copy();
        let storage = cluster.nodes[0].storage.clone();
        storage.clear_index().unwrap();
        storage.fail_reads_at(0);
        cluster.restart_relay(0);
        cluster.run_seconds(3);
        assert_eq!(cluster.get_status(1).event_count, 0);
        let status = cluster.get_status(0);
        assert!(!status.is_ready && status.under_replicated_partition_count > 0);
        storage.fail_reads_at(u64::MAX);
        if is_restarted {
            cluster.restart_relay(0);
        }
        cluster.wait_until("every relay has every event", |cluster| {
            (0..3).all(|index| cluster.get_status(index).event_count == 302)
        });
    }
}

#[test]
fn empty_disk_is_not_complete_until_it_has_copied_what_a_peer_could_not_read() {
    let (mut cluster, group) = start_with_one_copy();
    let storage = cluster.nodes[0].storage.clone();
    storage.clear_index().unwrap();
    storage.fail_reads_at(storage.get_log_length() / 2);
    cluster.restart_relay(0);
    cluster.run_seconds(3);
    let is_complete = |cluster: &mut Cluster| {
        let replica = Replica::Exactly(cluster.get_id(1));
        cluster.run_query(1, group.topic, replica, Query::Compare(Vec::new())).is_complete
    };
    assert!(cluster.get_status(1).is_ready, "the operator could not replace the failing disk");
    storage.fail_reads_at(u64::MAX);
    while cluster.get_status(1).event_count < 302 {
        assert!(!is_complete(&mut cluster) || cluster.get_status(1).event_count == 302);
    }
    cluster.run_seconds(2);
    assert!(is_complete(&mut cluster));
}

#[test]
fn full_relay_reads_a_part_of_the_log_again() {
    let (mut cluster, _) = start_with_one_copy();
    let storage = cluster.nodes[0].storage.clone();
    storage.clear_index().unwrap();
    storage.fail_reads_at(0);
    cluster.nodes[0].options.limits.max_stored_bytes = Some(1);
    cluster.restart_relay(0);
    cluster.run_seconds(3);
    storage.fail_reads_at(u64::MAX);
    cluster.wait_until("a peer has every event", |it| it.get_status(1).event_count == 302);
}

#[test]
fn damaged_event_is_replaced_from_a_fallback_replica() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let (ranking, message) = (cluster.rank_relays(group.topic), [group.create_message()]);
    ranking[1..3].iter().for_each(|&primary| cluster.kill_relay(primary));
    cluster.run_seconds(2);
    cluster.save_events(ranking[0], &[&group.control_events[..], &message].concat());
    cluster.run_seconds(3);
    let storage = cluster.nodes[ranking[0]].storage.clone();
    storage.corrupt_log(storage.get_log_length() - 1);
    cluster.run_seconds(5);
    assert!(cluster.read_stored_ids(ranking[0], group.topic).contains(&message[0].id()));
}

#[test]
fn unreadable_record_hides_no_other_and_returns_when_it_is_readable() {
    let (mut cluster, group) = start_with_one_copy();
    let storage = cluster.nodes[0].storage.clone();
    storage.fail_reads_at(storage.get_log_length() / 2);
    cluster.restart_relay(0);
    cluster.run_seconds(3);
    assert_eq!(cluster.get_status(1).event_count, 301);
    assert!((0..3).all(|index| !cluster.get_status(index).is_ready));
    (1..3).for_each(|index| cluster.kill_relay(index));
    let list_ids = |cluster: &mut Cluster| {
        let query = Query::List { class: Class::Message, epoch: 1, skip: 0 };
        cluster.run_query(0, group.topic, Replica::Any, query).answer.clone()
    };
    let ids_with_placeholder = list_ids(&mut cluster);
    storage.fail_reads_at(u64::MAX);
    cluster.run_seconds(2);
    assert_ne!(list_ids(&mut cluster), ids_with_placeholder);
}

#[test]
fn no_receipt_covers_a_message_whose_key_is_damaged() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster
        .nodes
        .iter()
        .for_each(|node| node.storage.corrupt_log(node.storage.get_log_length() - 1));
    cluster.run_seconds(3);
    let events = [group.control_events[1].clone(), group.create_message()];
    assert!(cluster.publish_events(0, &events[1..]).receipts.is_empty());
    cluster.save_events(0, &events);
}
