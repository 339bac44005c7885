//! Relays that delete messages after the directory's retention period.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use hoska_relay::Limits;
use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::frame::Replica;
use hoska_wire::query::{Answer, MAX_LISTED_IDS, Query};
use hoska_wire::{Class, Envelope, Epoch};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::Cluster;
use crate::support::{Group, list_ids};

const DAY: Duration = Duration::from_hours(24);

fn enable_retention(cluster: &mut Cluster) {
    let seconds = 30 * DAY.as_secs() as u32;
    cluster.publish_directory(0, |directory| directory.retention_seconds = Some(seconds));
    cluster.run_seconds(1);
}

/// Every link times out at each jump of the clock, so the relays compare all topics every few days.
fn advance_days(cluster: &mut Cluster, day_count: u32) {
    for day in (0..day_count).step_by(4) {
        cluster.now += DAY * (day_count - day).min(4);
        cluster.run_seconds(3);
    }
}

/// Saves 100 messages, an urgent one and a chunk, and then a new key. Returns all but the key.
fn save_epoch(cluster: &mut Cluster, group: &mut Group) -> Vec<Envelope> {
    let mut events = group.create_messages(100);
    events.extend([Class::Urgent, Class::Bulk].map(|class| group.create_event(class, 300)));
    cluster.save_events(0, &[&events[..], &[group.rotate_key()]].concat());
    events
}

/// Checks that each of `relays` stores the control events and exactly `messages`.
#[track_caller]
fn check_stored(cluster: &mut Cluster, relays: &[usize], group: &Group, messages: &[Envelope]) {
    let expected = BTreeSet::from_iter(list_ids(group.control_events.iter().chain(messages)));
    for &relay in relays {
        let stored = cluster.read_stored_ids(relay, group.topic);
        assert!(stored == expected, "relay {relay} has {} of {}", stored.len(), expected.len());
        assert_eq!(cluster.get_status(relay).under_replicated_partition_count, 0);
    }
}

fn list_expired(cluster: &mut Cluster, relay: usize, group: &Group) -> (Epoch, Vec<(Epoch, u32)>) {
    let replica = Replica::Exactly(cluster.get_id(relay));
    let outcome = cluster.run_query(relay, group.topic, replica, Query::ListExpired { first: 0 });
    let Answer::ListExpired(epochs) = outcome.answer.clone().unwrap() else {
        panic!("expected Answer::ListExpired")
    };
    (
        outcome.retention_watermark,
        epochs.iter().map(|entry| (entry.epoch, entry.message_count)).collect(),
    )
}

#[test]
fn nothing_expires_until_the_operator_sets_a_period() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    let events = save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 60);
    check_stored(&mut cluster, &[0, 1, 2], &group, &events);
    enable_retention(&mut cluster);
    advance_days(&mut cluster, 1);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

fn partition_last_relay(cluster: &mut Cluster) {
    cluster.cuts.extend([(0, 2), (2, 0), (1, 2), (2, 1)]);
}

/// Extends the period to 90 days on day 31, after `disconnect` has separated relay 2 from the others.
/// Returns the cluster and the number of events that relay 2 stores.
fn extend_retention_without_relay(disconnect: fn(&mut Cluster)) -> (Cluster, u64) {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 29);
    // The messages outlive the period between two hourly sweeps.
    for interval in [DAY - Duration::from_mins(20), Duration::from_mins(40)] {
        cluster.now += interval;
        cluster.run_seconds(3);
    }
    let event_count = cluster.get_status(2).event_count;
    assert!(event_count > 100);
    disconnect(&mut cluster);
    let seconds = 90 * DAY.as_secs() as u32;
    cluster.publish_directory(0, |directory| directory.retention_seconds = Some(seconds));
    cluster.run_seconds(3);
    (cluster, event_count)
}

#[test]
fn relay_that_was_down_during_an_extension_deletes_nothing_at_its_start() {
    let (mut cluster, event_count) = extend_retention_without_relay(|it| it.kill_relay(2));
    // The first links take a second, as between distant relays.
    partition_last_relay(&mut cluster);
    cluster.restart_relay(2);
    cluster.run_seconds(1);
    cluster.cuts.clear();
    cluster.run_seconds(5);
    assert_eq!(cluster.get_status(2).event_count, event_count);
    advance_days(&mut cluster, 61);
    assert_eq!(cluster.get_status(2).event_count, event_count - 102);
}

#[test]
fn relay_that_is_partitioned_during_an_extension_deletes_nothing() {
    let (mut cluster, event_count) = extend_retention_without_relay(partition_last_relay);
    advance_days(&mut cluster, 1);
    let remaining_count = cluster.get_status(2).event_count;
    assert_eq!(remaining_count, event_count, "the relay has deleted by the outdated period");
}

#[test]
fn majority_that_was_down_during_an_extension_deletes_nothing() {
    let (mut cluster, event_count) = extend_retention_without_relay(|cluster| {
        (1..3).for_each(|relay| cluster.kill_relay(relay))
    });
    cluster.kill_relay(0);
    (1..3).for_each(|relay| cluster.restart_relay(relay));
    advance_days(&mut cluster, 1);
    assert_eq!(cluster.get_status(2).event_count, event_count);
    cluster.restart_relay(0);
    advance_days(&mut cluster, 1);
    assert_eq!(cluster.get_status(2).event_count, event_count);
}

#[test]
fn relay_that_was_paused_during_an_extension_deletes_nothing() {
    let (mut cluster, event_count) = extend_retention_without_relay(|cluster| {
        // Its sockets buffer some heartbeats, and not the directory.
        cluster.nodes[2].is_paused = true;
        cluster.run_seconds(1);
        cluster.blocked_links.extend([(0, 2), (1, 2)]);
    });
    (0..3).for_each(|relay| cluster.nodes[relay].is_paused = relay < 2);
    advance_days(&mut cluster, 1);
    assert_eq!(cluster.get_status(2).event_count, event_count);
}

#[test]
fn retention_continues_after_the_removal_of_a_lost_relay() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    save_epoch(&mut cluster, &mut group);
    cluster.kill_relay(2);
    advance_days(&mut cluster, 31);
    assert!(cluster.get_status(0).event_count > 100);
    cluster.publish_directory(0, |directory| directory.relays.truncate(2));
    cluster.run_seconds(3);
    check_stored(&mut cluster, &[0, 1], &group, &[]);
}

#[test]
fn primaries_that_were_away_copy_an_expired_file_that_was_uploaded_again() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let chunks = save_epoch(&mut cluster, &mut group).split_off(101);
    advance_days(&mut cluster, 31);
    cluster.kill_relay(2);
    cluster.save_events(0, &chunks);
    advance_days(&mut cluster, 20);
    cluster.restart_relay(2);
    cluster.run_seconds(3);
    advance_days(&mut cluster, 9);
    check_stored(&mut cluster, &[0, 1, 2], &group, &chunks);
    advance_days(&mut cluster, 2);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn repeated_publish_is_kept_for_the_period_unless_it_is_a_repair() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let events = save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 29);
    cluster.save_events(0, &events[..1]);
    let device = cluster.connect_device(0);
    cluster.devices[device].is_repairing = true;
    let request = cluster.devices[device].send_publish(&events[1..2]);
    assert!(cluster.wait_for_outcome(device, request).is_saved());
    advance_days(&mut cluster, 29);
    check_stored(&mut cluster, &[0, 1, 2], &group, &events[..1]);
    advance_days(&mut cluster, 2);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

/// Leaves the index as an earlier release has written it.
fn remove_tombstones(storage: &MemoryStorage) {
    let mut rows = Vec::new();
    let mut collect_key = |key: &[u8], _: &[u8]| {
        rows.push((key.to_vec(), None));
        ControlFlow::Continue(())
    };
    storage.scan_index(b"y", b"{", &mut collect_key).unwrap();
    assert!(!rows.is_empty());
    storage.write_index(rows).unwrap();
}

#[test]
fn epoch_that_some_primaries_have_deleted_before_an_upgrade_expires_with_the_last_copy() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let late = [group.create_event(Class::Urgent, 300)];
    let events = save_epoch(&mut cluster, &mut group);
    cluster.kill_relay(2);
    advance_days(&mut cluster, 2);
    cluster.restart_relay(2);
    advance_days(&mut cluster, 29);
    cluster.kill_relay(0);
    cluster.save_events(1, &late);
    (1..3).for_each(|relay| cluster.kill_relay(relay));
    (0..2).for_each(|relay| remove_tombstones(&cluster.nodes[relay].storage));
    (0..3).for_each(|relay| cluster.restart_relay(relay));
    cluster.run_seconds(3);
    advance_days(&mut cluster, 20);
    for relay in 0..3 {
        let stored_ids = cluster.read_stored_ids(relay, group.topic);
        assert!(stored_ids.contains(&late[0].id()) && !stored_ids.contains(&events[0].id()));
    }
}

#[test]
fn replaced_epochs_expire_after_the_period_and_their_space_is_freed() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let (old, current) = (save_epoch(&mut cluster, &mut group), group.create_messages(3));
    cluster.save_events(0, &current);
    let initial_bytes = cluster.get_status(0).stored_bytes;
    advance_days(&mut cluster, 29);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[&old[..], &current].concat());
    cluster.kill_relay(0);
    cluster.nodes[0].storage.lose_unsynced_writes(usize::MAX);
    cluster.restart_relay(0);

    advance_days(&mut cluster, 2);
    cluster.kill_relay(1);
    cluster.nodes[1].storage.lose_unsynced_writes(usize::MAX);
    cluster.restart_relay(1);
    cluster.run_seconds(3);
    check_stored(&mut cluster, &[0, 1, 2], &group, &current);
    assert_eq!(list_expired(&mut cluster, 0, &group), (2, vec![(1, 101)]));
    let storage = &cluster.nodes[0].storage;
    assert!(storage.get_log_length() - storage.get_log_start() < initial_bytes / 10);
}

#[test]
fn deeper_keys_of_another_branch_do_not_expire_the_current_epoch() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let (mut group, mut fork) = (cluster.create_group(1), Group::new(1));
    save_epoch(&mut cluster, &mut group);
    let current = group.create_messages(3);
    let fork_keys = [(); 3].map(|()| fork.rotate_key());
    cluster.save_events(0, &[&current[..], &fork_keys].concat());
    advance_days(&mut cluster, 31);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[&current[..], &fork_keys].concat());
    assert_eq!(list_expired(&mut cluster, 0, &group).0, 2);
    // The fork's key of that epoch has no messages, so it needs no replacement.
    cluster.save_events(0, &[group.rotate_key()]);
    advance_days(&mut cluster, 31);
    check_stored(&mut cluster, &[0, 1, 2], &group, &fork_keys);
}

#[test]
fn message_stays_for_as_long_as_a_stored_reply_depends_on_it() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let mut thread = vec![save_epoch(&mut cluster, &mut group).swap_remove(50)];
    thread.push(group.create_reply(Class::Urgent, &thread[0]));
    cluster.save_events(0, &thread[1..]);
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 20);
    thread.push(group.create_reply(Class::Message, &thread[1]));
    cluster.save_events(0, &[thread[2].clone(), group.rotate_key()]);

    advance_days(&mut cluster, 20);
    check_stored(&mut cluster, &[0, 1, 2], &group, &thread);
    advance_days(&mut cluster, 11);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn late_message_of_an_expired_epoch_is_replicated_and_kept_for_the_period() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let late = [group.create_message()];
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 31);
    cluster.kill_relay(2);
    cluster.save_events(0, &late);
    advance_days(&mut cluster, 4);
    cluster.restart_relay(2);
    cluster.run_seconds(3);
    advance_days(&mut cluster, 25);
    check_stored(&mut cluster, &[0, 1, 2], &group, &late);
    advance_days(&mut cluster, 8);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn primary_that_was_down_for_most_of_the_period_copies_a_late_message() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let late = [group.create_message()];
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 31);
    cluster.kill_relay(2);
    cluster.save_events(0, &late);
    advance_days(&mut cluster, 20);
    cluster.restart_relay(2);
    cluster.run_seconds(3);
    check_stored(&mut cluster, &[0, 1, 2], &group, &late);
    advance_days(&mut cluster, 32);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn primaries_do_not_copy_expired_events_back_from_one_that_deletes_later() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let events = save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 16);
    cluster.restart_with_storage(2, MemoryStorage::default());
    cluster.run_seconds(3);
    advance_days(&mut cluster, 24);
    check_stored(&mut cluster, &[0, 1], &group, &[]);
    check_stored(&mut cluster, &[2], &group, &events);
    advance_days(&mut cluster, 8);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn empty_disk_adopts_the_retention_watermark_of_two_primaries_but_not_of_one() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 31);
    cluster.kill_relay(1);
    cluster.restart_with_storage(2, MemoryStorage::default());
    cluster.run_seconds(3);
    assert_eq!(list_expired(&mut cluster, 2, &group).0, 0);
    cluster.restart_relay(1);
    cluster.run_seconds(3);
    assert_eq!(list_expired(&mut cluster, 2, &group).0, 2);
}

#[test]
fn empty_disk_copies_several_pages_of_tombstones_and_counts_no_message_twice() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let late = group.create_message();
    let messages = Vec::from_iter((0..MAX_LISTED_IDS + 100).map(|_| group.create_message()));
    for batch in messages.chunks(200) {
        cluster.save_events(0, batch);
        cluster.run_seconds(1);
    }
    cluster.save_events(0, &[group.rotate_key()]);
    advance_days(&mut cluster, 32);
    for relay in 0..3 {
        cluster.restart_with_storage(relay, MemoryStorage::default());
        cluster.run_seconds(3);
    }
    cluster.save_events(0, &[&messages[..100], &[late]].concat());
    advance_days(&mut cluster, 32);
    assert_eq!(list_expired(&mut cluster, 0, &group), (2, vec![(1, messages.len() as u32 + 1)]));
}

#[test]
fn tombstones_survive_compactions_and_the_loss_of_every_index() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    for _ in 0..2 {
        save_epoch(&mut cluster, &mut group);
        advance_days(&mut cluster, 32);
    }
    let query = Query::ListExpired { first: 0 };
    let expected = cluster.run_query(0, group.topic, Replica::Any, query.clone()).answer.clone();
    for is_copied in [false, true] {
        for relay in (0..3).filter(|_| is_copied) {
            cluster.restart_with_storage(relay, MemoryStorage::default());
            cluster.run_seconds(3);
        }
        (0..3).for_each(|relay| cluster.kill_relay(relay));
        cluster.nodes.iter().for_each(|node| node.storage.clear_index().unwrap());
        (0..3).for_each(|relay| cluster.restart_relay(relay));
        cluster.run_seconds(3);
        assert_eq!(list_expired(&mut cluster, 0, &group), (3, vec![(1, 101), (2, 101)]));
        assert_eq!(cluster.run_query(0, group.topic, Replica::Any, query.clone()).answer, expected);
    }
}

#[test]
fn rebuilt_index_signs_for_no_reply_whose_thread_was_in_a_discarded_part_of_the_log() {
    for is_expired in [true, false] {
        let mut cluster = Cluster::start(3);
        let mut group = cluster.create_group(1);
        let question = group.create_message();
        cluster.save_events(0, std::slice::from_ref(&question));
        let question_end = cluster.nodes[0].storage.get_log_length();
        let answer = group.create_reply(Class::Message, &question);
        let thread = [question, answer.clone(), group.create_reply(Class::Message, &answer)];
        cluster.save_events(0, &[&thread[1..], &[group.rotate_key()]].concat());
        // A large live part keeps the deleted events from being compacted.
        cluster.save_events(0, &group.create_messages(100));
        if is_expired {
            enable_retention(&mut cluster);
            advance_days(&mut cluster, 32);
        }
        (0..3).for_each(|relay| cluster.kill_relay(relay));
        for node in &cluster.nodes {
            node.storage.corrupt_log(question_end - 1);
            node.storage.clear_index().unwrap();
        }
        (0..3).for_each(|relay| cluster.restart_relay(relay));
        cluster.run_seconds(3);
        let stored_ids = cluster.read_stored_ids(0, group.topic);
        assert_eq!(stored_ids.contains(&answer.id()), !is_expired);
        let reply = [group.create_reply(Class::Message, &thread[2])];
        assert!(cluster.publish_events(0, &reply).receipts.is_empty(), "is_expired {is_expired}");
        cluster.save_events(0, &[&thread[..], &reply].concat());
    }
}

#[test]
fn rebuilt_index_signs_for_a_thread_whose_parent_follows_its_reply_in_the_log() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let question = [group.create_message()];
    cluster.save_events(0, &question);
    let question_end = cluster.nodes[0].storage.get_log_length();
    let answer = [group.create_reply(Class::Message, &question[0])];
    cluster.save_events(0, &answer);
    cluster.nodes.iter().for_each(|node| node.storage.corrupt_log(question_end - 1));
    cluster.run_seconds(3);
    cluster.save_events(0, &question);
    (0..3).for_each(|relay| cluster.kill_relay(relay));
    cluster.nodes.iter().for_each(|node| node.storage.clear_index().unwrap());
    (0..3).for_each(|relay| cluster.restart_relay(relay));
    cluster.run_seconds(3);
    cluster.save_events(0, &[group.create_reply(Class::Message, &answer[0])]);
}

#[test]
fn late_message_that_a_sweep_moves_is_offered_to_the_primary_that_lacks_it() {
    let mut cluster = Cluster::start(4);
    let mut group = cluster.create_group(1);
    let (ranking, late) = (cluster.rank_relays(group.topic), [group.create_message()]);
    for _ in 0..15 {
        cluster.save_events(ranking[0], &group.create_messages(200));
        cluster.run_seconds(1);
    }
    cluster.save_events(ranking[0], &[group.rotate_key()]);
    cluster.cuts.extend([(ranking[2], ranking[3]), (ranking[3], ranking[2])]);
    cluster.run_seconds(42);
    let device = cluster.connect_device(ranking[3]);
    cluster.publish_directory(ranking[0], |directory| directory.retention_seconds = Some(40));
    cluster.wait_until("the sweep has started", |it| it.get_status(ranking[0]).event_count < 3000);
    let request = cluster.devices[device].send_publish(&late);
    assert!(cluster.wait_for_outcome(device, request).is_saved());
    cluster.run_seconds(5);
    assert!(cluster.read_stored_ids(ranking[2], group.topic).contains(&late[0].id()));
}

#[test]
fn fallback_replica_deletes_its_copies_although_it_never_sees_the_next_key() {
    let mut cluster = Cluster::start(7);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let failed = [&ranking[..2], &ranking[3..6]].concat();
    failed.iter().for_each(|&replica| cluster.kill_relay(replica));
    cluster.save_events(
        ranking[6],
        &[group.control_events.clone(), group.create_messages(10)].concat(),
    );
    assert_eq!(cluster.get_status(ranking[6]).event_count, 12);
    failed.iter().for_each(|&replica| cluster.restart_relay(replica));
    cluster.run_seconds(3);
    save_epoch(&mut cluster, &mut group);
    advance_days(&mut cluster, 36);
    check_stored(&mut cluster, &ranking[..3], &group, &[]);
    assert_eq!(cluster.get_status(ranking[6]).event_count, 2);
}

#[test]
fn full_relays_save_again_once_messages_have_expired() {
    let limits = Limits { max_stored_bytes: Some(60_000), ..Limits::default() };
    let mut cluster = Cluster::start_with_limits(3, limits);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    save_epoch(&mut cluster, &mut group);
    let messages = group.create_messages(100);
    assert!(cluster.publish_events(0, &messages).receipts.is_empty());
    advance_days(&mut cluster, 31);
    cluster.save_events(0, &messages);
}

#[test]
fn former_primaries_keep_the_current_epoch_until_the_new_ones_have_it() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    let group = cluster.create_group(1);
    let messages = group.create_messages(20);
    cluster.save_events(0, &messages);
    advance_days(&mut cluster, 31);
    cluster.add_relays(3, Limits::default());
    (3..6).for_each(|index| cluster.kill_relay(index));
    cluster.publish_directory(0, |directory| {
        directory.relays[..3].iter_mut().for_each(|relay| relay.is_draining = true);
    });
    cluster.run_seconds(1);
    advance_days(&mut cluster, 1);
    (3..6).for_each(|index| cluster.restart_relay(index));
    cluster.run_seconds(5);
    check_stored(&mut cluster, &[3, 4, 5], &group, &messages);
    check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
}

#[test]
fn late_message_survives_the_replacement_of_every_disk() {
    let mut cluster = Cluster::start(3);
    enable_retention(&mut cluster);
    // More groups than a scan pulls at once, so that both claims of a retention watermark precede
    // most pulls.
    let mut groups = Vec::from_iter((0..40).map(|seed| cluster.create_group(seed)));
    let late_messages = Vec::from_iter(groups.iter().map(|group| [group.create_message()]));
    for group in &mut groups {
        cluster.save_events(0, &[group.create_message(), group.rotate_key()]);
    }
    advance_days(&mut cluster, 31);
    late_messages.iter().for_each(|late| drop(cluster.save_events(0, late)));
    advance_days(&mut cluster, 12);
    for relay in 0..3 {
        cluster.restart_with_storage(relay, MemoryStorage::default());
        cluster.run_seconds(3);
        assert_eq!(cluster.get_status(relay).event_count, 40 * 4);
    }
}

#[test]
fn compaction_keeps_an_unreadable_record_until_it_is_readable_or_replaced() {
    for is_transient in [false, true] {
        let mut cluster = Cluster::start(3);
        enable_retention(&mut cluster);
        let mut group = cluster.create_group(1);
        save_epoch(&mut cluster, &mut group);
        let storage = cluster.nodes[0].storage.clone();
        storage.fail_reads_at(20);
        if is_transient {
            (1..3).for_each(|index| cluster.nodes[index].storage.fail_reads_at(20));
            advance_days(&mut cluster, 44);
            assert_eq!(cluster.get_status(0).event_count, group.control_events.len() as u64);
            assert_eq!(storage.get_log_start(), 0);
            storage.fail_reads_at(u64::MAX);
        }
        advance_days(&mut cluster, 32);
        assert!(storage.get_log_start() > 0);
        assert_eq!(cluster.read_stored_ids(0, group.topic).len(), group.control_events.len());
    }
}

#[test]
fn sweep_waits_for_space_for_the_index_without_stopping_the_relay() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    save_epoch(&mut cluster, &mut group);
    cluster.nodes[0].storage.set_index_full(true);
    enable_retention(&mut cluster);
    advance_days(&mut cluster, 31);
    assert!(cluster.nodes[0].relay.is_some());
    cluster.nodes[0].storage.set_index_full(false);
    cluster.run_seconds(3);
    check_stored(&mut cluster, &[0], &group, &[]);
}

/// Restarts a random relay with a backup, an empty disk, no index, or an index that lost writes.
fn damage_relay(cluster: &mut Cluster, backups: &mut [MemoryStorage], rng: &mut StdRng) {
    let relay = rng.random_range(0..backups.len());
    cluster.kill_relay(relay);
    let mut storage = MemoryStorage::clone(&cluster.nodes[relay].storage);
    match rng.random_range(0..4) {
        0 => std::mem::swap(&mut storage, &mut backups[relay]),
        1 => storage = MemoryStorage::default(),
        2 => storage.clear_index().unwrap(),
        _ => storage.lose_unsynced_writes(rng.random_range(0..8)),
    }
    cluster.restart_with_storage(relay, storage);
}

#[test]
fn random_faults_delete_nothing_early_and_keep_nothing_forever() {
    for seed in 0..3 {
        let (mut cluster, mut rng) = (Cluster::start(3), StdRng::seed_from_u64(seed));
        enable_retention(&mut cluster);
        let (mut group, mut backups) = (cluster.create_group(seed), <[_; 3]>::default());
        // The messages of each period of four days, with the threads above them.
        let (mut periods, mut thread) = (Vec::new(), Vec::new());
        for _ in 0..20 {
            let messages = save_epoch(&mut cluster, &mut group);
            match thread.last().filter(|_| rng.random_bool(0.9)) {
                Some(parent) => thread.push(group.create_reply(Class::Message, parent)),
                None => thread = vec![messages[0].clone()],
            }
            cluster.save_events(0, &thread[thread.len() - 1..]);
            periods.push(list_ids(messages.iter().chain(&thread)));
            cluster.now += 4 * DAY;
            // The fault interrupts a sweep.
            cluster.run_steps(rng.random_range(0..50));
            damage_relay(&mut cluster, &mut backups, &mut rng);
            cluster.run_seconds(4);
            for relay in 0..3 {
                let stored = cluster.read_stored_ids(relay, group.topic);
                let mut expected = periods.iter().rev().take(7).flatten();
                assert!(expected.all(|id| stored.contains(id)), "seed {seed}, relay {relay}");
            }
        }
        cluster.save_events(0, &[group.rotate_key()]);
        advance_days(&mut cluster, 80);
        check_stored(&mut cluster, &[0, 1, 2], &group, &[]);
    }
}

#[test]
fn messages_expire_while_relays_outside_their_replica_set_are_down() {
    let mut cluster = Cluster::start(8);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let events = save_epoch(&mut cluster, &mut group);
    let ranking = cluster.rank_relays(group.topic);
    ranking[5..].iter().for_each(|&relay| cluster.kill_relay(relay));
    advance_days(&mut cluster, 36);
    assert_eq!(cluster.get_status(ranking[0]).event_count, 3 + events.len() as u64);
    cluster.restart_relay(ranking[5]);
    cluster.run_seconds(4);
    check_stored(&mut cluster, &ranking[..3], &group, &[]);
}

/// An expected failure: a sweep does not wait for relays outside the replica set.
#[test]
#[should_panic(expected = "messages have expired")]
fn longer_period_that_only_an_isolated_relay_has_keeps_the_messages() {
    let mut cluster = Cluster::start(7);
    enable_retention(&mut cluster);
    let mut group = cluster.create_group(1);
    let events = save_epoch(&mut cluster, &mut group);
    let ranking = cluster.rank_relays(group.topic);
    cluster.isolate_relays(&ranking[6..]);
    cluster.publish_directory(ranking[6], |directory| directory.retention_seconds = Some(u32::MAX));
    advance_days(&mut cluster, 36);
    let event_count = cluster.get_status(ranking[0]).event_count;
    assert_eq!(event_count, 3 + events.len() as u64, "messages have expired");
}
