//! Write and read quorums of a partition's replica set.

use std::collections::BTreeSet;

use hoska_relay::Limits;
use hoska_relay::storage::MemoryStorage;
use hoska_wire::coverage::{Completeness, Coverage};
use hoska_wire::frame::Replica;
use hoska_wire::query::{Answer, Difference, Query};
use hoska_wire::{Class, Digest};

use crate::cluster::{Cluster, RelayIndex};
use crate::device::{build_full_range, build_read};
use crate::support::{Group, list_ids};

/// Both quorums of a set of six.
const QUORUM: usize = 4;

fn start_group(relay_count: usize) -> (Cluster, Group, Vec<RelayIndex>) {
    let mut cluster = Cluster::start_with_zones(relay_count, 3, Limits::default());
    let group = cluster.create_group(1);
    cluster.run_seconds(1);
    let ranking = cluster.rank_relays(group.topic);
    (cluster, group, ranking)
}

/// Compares all control events of `group` with `replica` at each of `step_count` steps. Checks that
/// every answer with a read quorum has them, and returns the coverage of the last answer.
#[track_caller]
fn check_reads(
    cluster: &mut Cluster,
    replica: RelayIndex,
    group: &Group,
    step_count: usize,
) -> Coverage {
    let fingerprint = list_ids(&group.control_events).into_iter().sum::<Digest>().to_fingerprint();
    let query = Query::Compare(vec![(build_full_range(Class::Control), fingerprint)]);
    let (device, id) = (cluster.connect_device(replica), cluster.get_id(replica));
    for _ in 0..step_count {
        cluster.devices[device].send_query(group.topic, Replica::Exactly(id), query.clone());
        cluster.run_steps(1);
    }
    let coverage = cluster.wait_for_outcome(device, step_count - 1).coverage;
    for outcome in &cluster.devices[device].outcomes {
        if outcome.coverage.replicas.len() >= QUORUM {
            assert_eq!(outcome.answer, Some(Answer::Compare(vec![Difference::Equal])));
        }
    }
    coverage
}

#[track_caller]
fn has_read_quorum(cluster: &mut Cluster, replica: RelayIndex, group: &Group) -> bool {
    check_reads(cluster, replica, group, 1).replicas.len() >= QUORUM
}

/// Publishes the newest control event, and lists the signers that count under the newest directory.
fn list_signers(cluster: &mut Cluster, edge: RelayIndex, group: &Group) -> BTreeSet<RelayIndex> {
    let version = cluster.directory.version;
    let event = &group.control_events[group.control_events.len() - 1..];
    let receipts = cluster.publish_events(edge, event).quorum_receipts.clone();
    let has_signed = |index: &RelayIndex| receipts.get(&cluster.get_id(*index)) == Some(&version);
    (0..cluster.nodes.len()).filter(has_signed).collect()
}

fn cut_links(cluster: &mut Cluster, relays: &[RelayIndex], others: &[RelayIndex]) {
    for &relay in relays {
        cluster.cuts.extend(others.iter().flat_map(|&other| [(relay, other), (other, relay)]));
    }
}

/// Lists two pairs of replicas, and a zone.
fn list_failures(ranking: &[RelayIndex]) -> [Vec<RelayIndex>; 3] {
    let zone = ranking.iter().copied().filter(|index| index % 3 == ranking[2] % 3);
    [ranking[1..3].to_vec(), vec![ranking[2], ranking[5]], zone.collect()]
}

#[test]
fn control_event_gets_a_receipt_from_each_replica() {
    let (mut cluster, mut group, ranking) = start_group(12);
    for edge in [ranking[0], ranking[4], ranking[11]] {
        group.rotate_key();
        assert_eq!(
            list_signers(&mut cluster, edge, &group),
            ranking[..6].iter().copied().collect()
        );
    }
    assert!(ranking[6..].iter().all(|index| cluster.get_status(*index).event_count == 0));
}

#[test]
fn receipt_of_a_relay_outside_the_replica_set_counts_toward_no_quorum() {
    let (mut cluster, group, ranking) = start_group(8);
    cluster.isolate_relays(&ranking[5..7]);
    cluster.run_seconds(3);
    assert_eq!(
        cluster.save_events(ranking[6], &group.control_events),
        [ranking[5], ranking[6]].into()
    );
    assert_eq!(list_signers(&mut cluster, ranking[6], &group), [ranking[5]].into());
    assert!(check_reads(&mut cluster, ranking[6], &group, 1).replicas.is_empty());
}

#[test]
fn both_quorums_remain_without_two_relays_or_a_zone() {
    for failure_index in 0..3 {
        let (mut cluster, mut group, ranking) = start_group(12);
        let failed = &list_failures(&ranking)[failure_index];
        failed.iter().for_each(|index| cluster.nodes[*index].is_paused = true);
        let start_time = cluster.now;
        assert!(has_read_quorum(&mut cluster, ranking[0], &group));
        assert!((cluster.now - start_time).as_millis() <= 100, "no timeout has elapsed");
        cluster.run_seconds(12);
        group.rotate_key();
        assert_eq!(list_signers(&mut cluster, ranking[0], &group).len(), QUORUM);
        for &replica in ranking[..6].iter().filter(|index| !failed.contains(index)) {
            assert!(has_read_quorum(&mut cluster, replica, &group));
        }
        let outcome =
            cluster.run_query(ranking[0], group.topic, Replica::Any, build_read(Class::Control));
        assert_eq!(outcome.coverage.replicas.len(), QUORUM);
    }
}

#[test]
fn three_failed_replicas_leave_no_quorum() {
    let (mut cluster, group, ranking) = start_group(12);
    ranking[3..6].iter().for_each(|index| cluster.nodes[*index].is_paused = true);
    assert_eq!(check_reads(&mut cluster, ranking[0], &group, 1).replicas, (0..3).collect());
    assert_eq!(list_signers(&mut cluster, ranking[0], &group).len(), 3);
}

#[test]
fn replica_that_has_missed_a_binding_event_pulls_it_before_it_answers() {
    let (mut cluster, mut group, ranking) = start_group(7);
    cut_links(&mut cluster, &[ranking[6]], &ranking[4..6]);
    let key = [group.rotate_key()];
    let device = cluster.connect_device(ranking[6]);
    let request = cluster.devices[device].send_publish(&key);
    cluster.wait_until("it is binding", |it| {
        it.devices[device].outcomes[request].quorum_receipts.len() == QUORUM
    });
    assert_eq!(cluster.get_status(ranking[5]).event_count, 2);
    assert!(has_read_quorum(&mut cluster, ranking[5], &group));
}

/// The two stale replicas and the dishonest one are half of the set, and so are the honest signers.
#[test]
fn dishonest_signer_and_the_replicas_that_reach_only_it_have_no_read_quorum() {
    let (mut cluster, mut group, ranking) = start_group(6);
    cluster.omit_event(ranking[3], group.rotate_key().id());
    cut_links(&mut cluster, &ranking[..3], &ranking[4..]);
    assert_eq!(list_signers(&mut cluster, ranking[0], &group).len(), QUORUM);
    assert_eq!(check_reads(&mut cluster, ranking[5], &group, 300).replicas, (3..6).collect());
    cluster.cuts.clear();
    assert!(check_reads(&mut cluster, ranking[5], &group, 100).replicas.len() >= QUORUM);
}

#[test]
fn replica_counts_after_a_start_only_with_copies_from_enough_others() {
    // The number of other replicas that it reaches, and whether it counts after 5 and after 12 s.
    for (source_count, expected) in [(4, [true, true]), (3, [false, true]), (2, [false, false])] {
        let (mut cluster, group, ranking) = start_group(12);
        cut_links(&mut cluster, &ranking[..1], &ranking[1 + source_count..6]);
        cluster.restart_with_storage(ranking[0], MemoryStorage::default());
        for (seconds, is_counting) in [5, 7].into_iter().zip(expected) {
            cluster.run_seconds(seconds);
            assert_eq!(
                list_signers(&mut cluster, ranking[1], &group).contains(&ranking[0]),
                is_counting
            );
            assert_eq!(
                check_reads(&mut cluster, ranking[0], &group, 1).replicas.contains(0),
                is_counting
            );
        }
    }
}

#[test]
fn watermark_of_a_replica_that_does_not_count_is_no_part_of_a_quorum() {
    let (mut cluster, group, ranking) = start_group(12);
    cut_links(&mut cluster, &[ranking[3]], &ranking[1..3]);
    ranking[4..6].iter().for_each(|index| cluster.kill_relay(*index));
    cluster.restart_with_storage(ranking[3], MemoryStorage::default());
    cluster.run_seconds(12);
    assert_eq!(check_reads(&mut cluster, ranking[0], &group, 1).replicas, (0..3).collect());
}

#[test]
fn empty_disk_counts_before_it_has_copied_the_messages() {
    let (mut cluster, group, ranking) = start_group(6);
    let chunks = (0..40).map(|_| group.create_event(Class::Bulk, 64 << 10));
    chunks.for_each(|chunk| drop(cluster.save_events(0, &[chunk])));
    cluster.link_capacity = Some(500);
    cluster.restart_with_storage(ranking[0], MemoryStorage::default());
    cluster.run_seconds(4);
    assert!(has_read_quorum(&mut cluster, ranking[0], &group));
    assert!(cluster.get_status(ranking[0]).event_count < 20);
}

#[test]
fn replica_set_recovers_from_a_restart_of_all_relays_while_unrelated_ones_stay_down() {
    let (mut cluster, group, ranking) = start_group(12);
    // Only the disks then know that no earlier set remains in force.
    cluster.publish_directory(0, |directory| directory.retention_seconds = Some(1 << 30));
    cluster.run_seconds(2);
    (0..12).for_each(|index| cluster.kill_relay(index));
    ranking[..10].iter().for_each(|index| cluster.restart_relay(*index));
    cluster.run_seconds(2);
    let coverage = check_reads(&mut cluster, ranking[0], &group, 1);
    assert_eq!((coverage.replicas.len(), coverage.completeness), (QUORUM, Completeness::Complete));
}

#[test]
fn restarted_relay_is_ready_and_caught_up_while_a_zone_is_down() {
    let (mut cluster, group, ranking) = start_group(12);
    let [.., zone] = list_failures(&ranking);
    zone.iter().for_each(|index| cluster.kill_relay(*index));
    cluster.restart_with_storage(ranking[0], MemoryStorage::default());
    cluster.wait_for_seconds_until(12, "it is ready", |it| it.get_status(ranking[0]).is_ready);
    assert_eq!(cluster.get_status(ranking[0]).awaited_relays, []);
    let coverage = check_reads(&mut cluster, ranking[0], &group, 1);
    assert_eq!((coverage.replicas.len(), coverage.completeness), (QUORUM, Completeness::CaughtUp));
}

#[test]
fn isolated_primary_replica_is_not_caught_up() {
    let (mut cluster, group, ranking) = start_group(12);
    cluster.isolate_relays(&ranking[..1]);
    cluster.run_seconds(3);
    assert_eq!(
        check_reads(&mut cluster, ranking[0], &group, 1).completeness,
        Completeness::Partial
    );
}

#[test]
fn empty_disk_is_not_ready_without_another_primary_replica() {
    let (mut cluster, _, ranking) = start_group(12);
    ranking[1..3].iter().for_each(|index| cluster.kill_relay(*index));
    cluster.restart_with_storage(ranking[0], MemoryStorage::default());
    cluster.run_seconds(15);
    let status = cluster.get_status(ranking[0]);
    assert!(!status.is_ready);
    assert_eq!(
        BTreeSet::from_iter(status.awaited_relays),
        [1, 2].map(|rank| cluster.get_id(ranking[rank])).into()
    );
}

#[test]
fn revocation_interrupts_no_quorum() {
    let (mut cluster, group, ranking) = start_group(12);
    let [.., zone] = list_failures(&ranking);
    zone.iter().for_each(|index| cluster.kill_relay(*index));
    let revoked = cluster.issue_credential(100).key.public_key();
    cluster.publish_directory(ranking[0], |directory| directory.revoked_credentials.push(revoked));
    for _ in 0..5 {
        cluster.run_steps(1);
        assert!(cluster.get_status(ranking[0]).is_ready);
    }
    assert_eq!(list_signers(&mut cluster, ranking[0], &group).len(), QUORUM);
    assert_eq!(check_reads(&mut cluster, ranking[0], &group, 1).directory_version, 2);
}

#[test]
fn new_replica_set_counts_only_with_a_quorum_of_the_old_one() {
    let (mut cluster, mut group, old) = start_group(6);
    // Half of the old set keeps the old directory, with the only copies of a saved event.
    cluster.isolate_relays(&old[..3]);
    cluster.save_events(old[0], &[group.rotate_key()]);
    cut_links(&mut cluster, &old[..3], &[6, 7, 8, 9, 10, 11]);
    cluster.directory.relays.iter_mut().for_each(|relay| relay.is_draining = true);
    cluster.add_relays(6, Limits::default());
    cluster.run_seconds(15);
    assert_eq!(cluster.get_status(old[3]).directory_version, 2);
    assert!(check_reads(&mut cluster, 6, &group, 1).replicas.is_empty());
    // The fourth member suffices, although two relays of the directory remain unreachable.
    old[..2].iter().for_each(|index| cluster.kill_relay(*index));
    cluster.cuts.clear();
    assert_eq!(check_reads(&mut cluster, 6, &group, 500).replicas.len(), QUORUM);
    assert_eq!(list_signers(&mut cluster, 6, &group), (6..12).collect());
    let outcome = cluster.publish_events(old[2], &group.control_events);
    assert!(outcome.quorum_receipts.values().all(|version| *version == 2));
}

#[test]
fn second_change_does_not_skip_the_transfer_of_the_first() {
    let (mut cluster, group, old) = start_group(6);
    cut_links(&mut cluster, &old, &Vec::from_iter(6..18));
    for _ in 0..2 {
        cluster.directory.relays.iter_mut().for_each(|relay| relay.is_draining = true);
        cluster.add_relays(6, Limits::default());
        cluster.run_seconds(12);
    }
    assert!(check_reads(&mut cluster, 12, &group, 1).replicas.is_empty());
    cluster.cuts.clear();
    assert_eq!(check_reads(&mut cluster, 12, &group, 700).replicas.len(), QUORUM);
}

#[test]
fn empty_disk_takes_a_finished_transfer_from_the_other_replicas() {
    let (mut cluster, group, _) = start_group(11);
    cluster.add_relays(1, Limits::default());
    cluster.run_seconds(3);
    let ranking = cluster.rank_relays(group.topic);
    // The last disks are replaced when no member of the earlier set remembers it.
    ranking[10..].iter().for_each(|index| cluster.kill_relay(*index));
    for &replica in &ranking[..6] {
        cluster.restart_with_storage(replica, MemoryStorage::default());
        cluster.run_seconds(2);
        assert!(has_read_quorum(&mut cluster, replica, &group));
        assert_eq!(
            check_reads(&mut cluster, ranking[0], &group, 1).completeness,
            Completeness::Complete
        );
    }
}

#[test]
fn every_smaller_network_can_grow() {
    let mut cluster = Cluster::start(1);
    let group = Group::new(1);
    cluster.publish_events(0, &group.control_events);
    for relay_count in 2..=7 {
        cluster.add_relays(1, Limits::default());
        cluster.wait_until("all are ready", |it| {
            (0..relay_count).all(|index| {
                let status = it.get_status(index);
                status.is_ready && status.directory_version == it.directory.version
            })
        });
        assert_eq!(list_signers(&mut cluster, 0, &group).len(), relay_count.min(6));
    }
}

#[test]
fn set_of_three_waits_only_once_for_a_replica_behind_a_long_queue() {
    let (mut cluster, group, ranking) = start_group(3);
    assert_eq!(check_reads(&mut cluster, ranking[0], &group, 1).replicas.len(), 3);
    // The link to the third replica carries nothing, while its own heartbeats still arrive.
    cluster.blocked_links.insert((ranking[0], ranking[2]));
    for max_delay_ms in [700, 100] {
        let start_time = cluster.now;
        assert_eq!(check_reads(&mut cluster, ranking[0], &group, 1).replicas, (0..2).collect());
        assert!((cluster.now - start_time).as_millis() <= max_delay_ms);
    }
}

#[test]
fn added_relays_do_not_make_answers_complete_without_an_event_that_two_failed_ones_have_saved() {
    let mut cluster = Cluster::start(6);
    let groups = Vec::from_iter((0..8).map(|seed| cluster.create_group(seed)));
    cluster.isolate_relays(&[4, 5]);
    cluster.run_seconds(3);
    for group in &groups {
        cluster.save_events(4, &[group.create_message()]);
    }
    [4, 5].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.cuts.clear();
    cluster.add_relays(8, Limits::default());
    let list_levels = |cluster: &mut Cluster| {
        cluster.run_seconds(12);
        BTreeSet::from_iter(groups.iter().map(|group| {
            cluster
                .run_query(0, group.topic, Replica::Any, build_read(Class::Message))
                .coverage
                .completeness
        }))
    };
    assert_eq!(list_levels(&mut cluster).last(), Some(&Completeness::CaughtUp));
    [4, 5].into_iter().for_each(|index| cluster.restart_relay(index));
    assert_eq!(list_levels(&mut cluster), [Completeness::Complete].into());
}

/// An expected failure: completeness does not count unreachable relays beyond the ninth rank.
#[test]
#[should_panic(expected = "the answer is complete without a saved message")]
fn answer_is_not_complete_without_a_message_that_the_last_two_relays_have_saved() {
    let (mut cluster, group, ranking) = start_group(12);
    cluster.isolate_relays(&ranking[10..]);
    cluster.run_seconds(3);
    cluster
        .save_events(ranking[10], &[&group.control_events[..], &[group.create_message()]].concat());
    let completeness = check_reads(&mut cluster, ranking[0], &group, 1).completeness;
    assert!(
        completeness < Completeness::Complete,
        "the answer is complete without a saved message"
    );
}

/// An expected failure: the quorums tolerate one old disk. See `journal/accepted-limits.md`.
#[test]
#[should_panic(expected = "a read quorum lacks the binding event")]
fn two_old_disks_in_one_replica_set_hide_no_binding_event() {
    let (mut cluster, mut group, ranking) = start_group(6);
    let snapshots =
        [0, 1].map(|rank| (ranking[rank], (*cluster.nodes[ranking[rank]].storage).clone()));
    ranking[4..].iter().for_each(|&relay| cluster.kill_relay(relay));
    cluster.run_seconds(3);
    let key = group.rotate_key();
    assert_eq!(list_signers(&mut cluster, ranking[0], &group).len(), QUORUM);

    ranking[..4].iter().for_each(|&relay| cluster.kill_relay(relay));
    snapshots.into_iter().for_each(|(relay, storage)| cluster.restart_with_storage(relay, storage));
    ranking[4..].iter().for_each(|&relay| cluster.restart_relay(relay));
    cluster.run_seconds(15);
    let query = build_read(Class::Control);
    let coverage = cluster.run_query(ranking[0], group.topic, Replica::Any, query).coverage;
    let has_key = cluster.read_stored_ids(ranking[0], group.topic).contains(&key.id());
    assert!(has_key || coverage.replicas.len() < QUORUM, "a read quorum lacks the binding event");
}
