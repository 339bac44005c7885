//! A relay claims to be complete or ready only when it has copied what the others store.

use hoska_relay::Limits;
use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::frame::{Refusal, Replica};
use hoska_wire::query::{Answer, Difference};
use hoska_wire::{Class, Envelope};

use crate::cluster::{Cluster, RelayIndex};
use crate::device::build_comparison;
use crate::support::Group;

/// 400 kbit/s, at which one page takes over ten seconds.
const SLOW_LINK_CAPACITY: usize = 500;

/// Saves 3 MB in six groups, and returns the number of events.
fn save_files(cluster: &mut Cluster) -> u64 {
    for seed in 0..6 {
        let group = cluster.create_group(seed);
        let chunks = (0..8).map(|_| group.create_event(Class::Bulk, 64 << 10));
        cluster.save_events(0, &Vec::from_iter(chunks));
    }
    6 * 10
}

/// Compares with `primary` at every step, and checks that only answers with all `messages` are
/// complete. Returns whether the last one was.
#[track_caller]
fn check_answers(
    cluster: &mut Cluster,
    primary: RelayIndex,
    (group, messages): (&Group, &[Envelope]),
    step_count: usize,
) -> bool {
    let (device, replica) =
        (cluster.connect_device(primary), Replica::Exactly(cluster.get_id(primary)));
    for _ in 0..step_count {
        cluster.devices[device].send_query(group.topic, replica, build_comparison(messages));
        cluster.run_steps(1);
    }
    let outcomes = &cluster.devices[device].outcomes;
    for outcome in outcomes.iter().filter(|outcome| outcome.is_complete) {
        assert_eq!(outcome.answer, Some(Answer::Compare(vec![Difference::Equal])));
    }
    outcomes.iter().rfind(|outcome| outcome.answer.is_some()).unwrap().is_complete
}

fn fill_disks(cluster: &mut Cluster, relays: &[RelayIndex]) {
    for storage in relays.iter().map(|index| &cluster.nodes[*index].storage) {
        storage.set_capacity(Some(storage.get_log_length()));
    }
}

#[test]
fn empty_disk_behind_slow_links_is_ready_only_with_every_event() {
    let mut cluster = Cluster::start(3);
    let event_count = save_files(&mut cluster);
    cluster.link_capacity = Some(SLOW_LINK_CAPACITY);
    cluster.restart_with_storage(0, MemoryStorage::default());
    cluster.wait_for_seconds_until(120, "it is ready", |cluster| cluster.get_status(0).is_ready);
    assert_eq!(cluster.get_status(0).event_count, event_count);
}

#[test]
fn empty_disk_behind_a_slow_link_signs_during_its_copy() {
    let mut cluster = Cluster::start(2);
    save_files(&mut cluster);
    let group = cluster.create_group(1000);
    cluster.link_capacity = Some(5 * SLOW_LINK_CAPACITY);
    cluster.restart_with_storage(0, MemoryStorage::default());
    cluster.run_seconds(2);
    cluster.save_events(1, &group.control_events);
    for _ in 0..10 {
        cluster.save_events(1, &[group.create_event(Class::Urgent, 100)]);
    }
    assert!(!cluster.get_status(0).is_ready);
}

#[test]
fn empty_disks_wait_for_the_relay_whose_copying_was_interrupted() {
    let mut cluster = Cluster::start(3);
    let event_count = save_files(&mut cluster);
    cluster.link_capacity = Some(SLOW_LINK_CAPACITY);
    (0..2).for_each(|index| cluster.restart_with_storage(index, MemoryStorage::default()));
    cluster.run_seconds(5);
    cluster.kill_relay(2);
    cluster.run_seconds(40);
    assert!(!cluster.get_status(0).is_ready);
    assert!(cluster.get_status(0).awaited_relays.contains(&cluster.get_id(2)));
    cluster.link_capacity = None;
    cluster.restart_relay(2);
    cluster.wait_until("it is ready", |cluster| cluster.get_status(0).is_ready);
    let status = cluster.get_status(0);
    assert_eq!((status.event_count, status.awaited_relays), (event_count, Vec::new()));
}

#[test]
fn added_relays_do_not_become_complete_from_each_other() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let messages = group.create_messages(10);
    cluster.save_events(0, &messages);
    cluster.directory.relays.iter_mut().for_each(|relay| relay.is_draining = true);
    cluster.add_relays(3, Limits::default());
    cluster.isolate_relays(&[3, 4, 5]);
    cluster.run_seconds(15);
    assert!(!cluster.get_status(3).is_ready);
    assert!(!check_answers(&mut cluster, 3, (&group, &messages), 10));
    cluster.cuts.clear();
    assert!(check_answers(&mut cluster, 3, (&group, &messages), 300));
}

#[test]
fn primaries_that_regain_space_are_complete_only_with_what_fallback_replicas_have_saved() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    fill_disks(&mut cluster, &ranking[..3]);
    cluster.run_seconds(2);
    let messages = group.create_messages(100);
    cluster.save_events(ranking[3], &[&group.control_events[..], &messages].concat());
    cluster.run_seconds(12);
    cluster.link_capacity = Some(SLOW_LINK_CAPACITY);
    cluster.nodes.iter().for_each(|node| node.storage.set_capacity(None));
    assert!(check_answers(&mut cluster, ranking[0], (&group, &messages), 600));
}

#[test]
fn primaries_on_one_side_of_a_partition_are_complete_only_with_what_the_other_has_saved() {
    // Links are closed in the longer partition.
    for seconds in [0, 4, 15] {
        let mut cluster = Cluster::start(5);
        let group = cluster.create_group(1);
        let ranking = cluster.rank_relays(group.topic);
        cluster.isolate_relays(&ranking[..2]);
        let messages = group.create_messages(3);
        cluster.save_events(ranking[2], &messages);
        cluster.run_seconds(seconds);
        assert!(!check_answers(&mut cluster, ranking[0], (&group, &messages), 5));
        cluster.cuts.clear();
        assert!(check_answers(&mut cluster, ranking[0], (&group, &messages), 300));
    }
}

#[test]
fn paused_primary_is_complete_only_with_what_was_saved_meanwhile() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.nodes[0].is_paused = true;
    let messages = group.create_messages(100);
    cluster.save_events(1, &messages);
    cluster.run_seconds(3);
    cluster.link_capacity = Some(SLOW_LINK_CAPACITY);
    cluster.nodes[0].is_paused = false;
    assert!(check_answers(&mut cluster, 0, (&group, &messages), 600));
}

#[test]
fn primary_whose_copying_is_overdue_is_not_ready() {
    let mut cluster = Cluster::start(3);
    cluster.create_group(1);
    cluster.run_seconds(2);
    cluster.nodes.iter_mut().for_each(|node| node.is_backlog_paused = true);
    cluster.create_group(2);
    cluster.run_seconds(12);
    assert!(!cluster.get_status(0).is_ready);
    cluster.nodes.iter_mut().for_each(|node| node.is_backlog_paused = false);
    // The harness takes paused backlog with the next write.
    cluster.wait_until("it is ready", |cluster| cluster.get_status(0).is_ready);
}

#[test]
fn relay_is_not_ready_while_too_few_relays_have_space() {
    let mut cluster = Cluster::start(3);
    for (full_count, is_ready) in [(1, true), (2, false)] {
        fill_disks(&mut cluster, &[0, 1][..full_count]);
        cluster.run_seconds(2);
        assert_eq!(cluster.get_status(2).is_ready, is_ready);
    }
}

#[test]
fn fallback_replica_saves_a_reply_to_a_thread_that_exceeds_the_memory_of_a_pull() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let mut parent = group.create_message();
    cluster.save_events(0, std::slice::from_ref(&parent));
    for _ in 0..60 {
        let header = group.build_header(Class::Message, vec![parent.id()]);
        parent = crate::support::assemble(&header, &[0; 50_000]);
        cluster.save_events(0, std::slice::from_ref(&parent));
    }
    let ranking = cluster.rank_relays(group.topic);
    fill_disks(&mut cluster, &ranking[..2]);
    cluster.run_seconds(2);
    let reply = [group.create_reply(Class::Message, &parent)];
    cluster.publish_events(ranking[2], &reply);
    cluster.run_seconds(3);
    assert_eq!(cluster.save_events(ranking[2], &reply), [ranking[2], ranking[3]].into());
}

#[test]
fn event_on_distant_fallback_replicas_reaches_those_in_use_while_the_primaries_are_full() {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    fill_disks(&mut cluster, &ranking[..3]);
    ranking[3..5].iter().for_each(|index| cluster.kill_relay(*index));
    cluster.run_seconds(2);
    let message = [group.create_message()];
    cluster.save_events(ranking[0], &[&group.control_events[..], &message].concat());
    ranking[3..5].iter().for_each(|index| cluster.restart_relay(*index));
    cluster.run_seconds(3);
    let device = cluster.connect_device(ranking[0]);
    cluster.devices[device].follow_topic(group.topic);
    cluster.wait_for_event(device, &message[0]);
}

#[test]
fn event_on_full_fallback_replicas_is_found_and_is_not_copied_to_the_next_ones() {
    let mut cluster = Cluster::start(9);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    fill_disks(&mut cluster, &ranking[..5]);
    cluster.run_seconds(2);
    let message = [group.create_message()];
    cluster.save_events(ranking[0], &[&group.control_events[..], &message].concat());
    fill_disks(&mut cluster, &ranking[5..7]);
    cluster.run_seconds(3);
    assert_eq!(cluster.get_status(ranking[7]).event_count, 0);
    fill_disks(&mut cluster, &ranking[7..]);
    let device = cluster.connect_device(ranking[0]);
    cluster.devices[device].follow_topic(group.topic);
    cluster.wait_for_event(device, &message[0]);
}

#[test]
fn repair_copies_to_further_fallback_replicas_only_the_events_that_full_ones_lack() {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let messages = group.create_messages(2);
    fill_disks(&mut cluster, &ranking[..3]);
    cluster.run_seconds(2);
    cluster.save_events(ranking[0], &[&group.control_events[..], &messages[..1]].concat());
    fill_disks(&mut cluster, &ranking[3..5]);
    cluster.run_seconds(2);
    let device = cluster.connect_device(ranking[0]);
    cluster.devices[device].is_repairing = true;
    let request = cluster.devices[device].send_publish(&messages[..1]);
    assert!(cluster.wait_for_outcome(device, request).is_saved());
    let request = cluster.devices[device].send_publish(&messages);
    let refusal = cluster.wait_for_outcome(device, request).refusal.clone();
    assert_eq!(refusal, Some(Refusal::AlreadyStored(vec![messages[0].id()])));
    let request = cluster.devices[device].send_publish(&messages[1..]);
    cluster.run_seconds(3);
    assert!(cluster.devices[device].outcomes[request].is_saved());
    let stored_ids = cluster.read_stored_ids(ranking[5], group.topic);
    assert_eq!([0, 1].map(|index| stored_ids.contains(&messages[index].id())), [false, true]);
}

#[test]
fn full_fallback_replicas_copy_nothing_to_the_next_ones_while_no_primary_is_reachable() {
    let mut cluster = Cluster::start(7);
    let group = cluster.create_group(1);
    let (ranking, message) = (cluster.rank_relays(group.topic), [group.create_message()]);
    ranking[..3].iter().for_each(|&primary| cluster.kill_relay(primary));
    cluster.run_seconds(2);
    cluster.save_events(ranking[3], &[&group.control_events[..], &message].concat());
    fill_disks(&mut cluster, &ranking[3..5]);
    cluster.run_seconds(3);
    for &index in &ranking[5..] {
        assert_eq!(cluster.get_status(index).event_count, group.control_events.len() as u64);
    }
    let device = cluster.connect_device(ranking[6]);
    cluster.devices[device].follow_topic(group.topic);
    cluster.wait_for_event(device, &message[0]);
}

#[test]
fn no_primary_is_complete_without_an_event_that_a_fallback_replica_has_just_saved() {
    for edge_rank in [0, 3, 4] {
        let mut cluster = Cluster::start(5);
        let group = cluster.create_group(1);
        let ranking = cluster.rank_relays(group.topic);
        let (edge, primaries) = (ranking[edge_rank], [ranking[1], ranking[2]]);
        cluster
            .cuts
            .extend(primaries.into_iter().flat_map(|primary| [(edge, primary), (primary, edge)]));
        cluster.run_seconds(4);
        let [sender, readers @ ..] =
            [edge, primaries[0], primaries[1]].map(|it| cluster.connect_device(it));
        let mut messages = Vec::new();
        for _ in 0..4 {
            messages.push(group.create_message());
            let request = cluster.devices[sender].send_publish(&messages[messages.len() - 1..]);
            cluster.wait_until("it is saved", |it| it.devices[sender].outcomes[request].is_saved());
            for delay_steps in [0, 170] {
                cluster.run_steps(delay_steps);
                let requests = [0, 1].map(|index| {
                    let replica = Replica::Exactly(cluster.get_id(primaries[index]));
                    cluster.devices[readers[index]].send_query(
                        group.topic,
                        replica,
                        build_comparison(&messages),
                    )
                });
                for (reader, request) in readers.into_iter().zip(requests) {
                    let outcome = cluster.wait_for_outcome(reader, request);
                    let is_equal = outcome.answer == Some(Answer::Compare(vec![Difference::Equal]));
                    assert!(is_equal || !outcome.is_complete, "edge_rank {edge_rank}");
                    assert!(delay_steps == 0 || edge_rank == 0 || outcome.is_complete);
                }
            }
        }
    }
}
