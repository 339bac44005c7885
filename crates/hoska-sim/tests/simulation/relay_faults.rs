//! Relay faults under load. Each lasts longer than the ten seconds after which delivery is checked.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hoska_device::model::OperationState;
use hoska_sim::Summary;
use hoska_sim::scenario::Node::{Device, Relay};
use hoska_sim::scenario::{CrashKind, Direction, LinkProfile, Misbehavior, Node, Setup, Step};
use hoska_wire::placement::PRIMARY_COUNT;

use crate::support::Run;

const RELAY_COUNT: usize = 5;
const MEMBER_COUNT: usize = 6;
const SEND_INTERVAL_MS: u64 = 100;
const FAULT_DURATION_MS: u64 = 14_000;

/// Makes the members take turns at sending, with one rotation. Returns their messages.
fn apply_load(run: &mut Run, duration_ms: u64) -> Range<usize> {
    let first_message = run.count_messages();
    for index in 0..(duration_ms / SEND_INTERVAL_MS) as usize {
        run.send(index % MEMBER_COUNT);
        if index == 5 {
            run.rotate(0);
        }
        run.wait(SEND_INTERVAL_MS);
    }
    first_message..run.count_messages()
}

/// Applies load, and returns the longest time from a send until any member had applied it.
fn measure_max_latency(run: &mut Run) -> Duration {
    let messages = apply_load(run, 4000);
    apply_load(run, 4000);
    get_max_latency(run, messages)
}

fn get_max_latency(run: &Run, messages: Range<usize>) -> Duration {
    let pairs = messages.flat_map(|message| (0..MEMBER_COUNT).map(move |device| (device, message)));
    pairs.map(|(device, message)| run.find_latency(device, message).unwrap()).max().unwrap()
}

/// Runs `inject` between two periods of load, once for each relay as its argument. Every message
/// must be shown everywhere in the end.
fn test_each_relay(inject: impl Fn(&mut Run, usize)) {
    test_each_relay_and_check(inject, |_, _| {});
}

fn test_each_relay_and_check(inject: impl Fn(&mut Run, usize), check: impl Fn(&Run, &Summary)) {
    for relay in 0..RELAY_COUNT {
        let setup = Setup {
            seed: relay as u64,
            relay_count: RELAY_COUNT,
            untrusted_relay: Some(relay),
            ..Setup::default()
        };
        let mut run = Run::start_with(&setup, MEMBER_COUNT, MEMBER_COUNT);
        run.apply(Step::BackUp(Relay(relay)));
        apply_load(&mut run, 1000);
        inject(&mut run, relay);
        apply_load(&mut run, FAULT_DURATION_MS);
        let summary = run.finish();
        check(&run, &summary);
        (0..MEMBER_COUNT)
            .for_each(|device| assert_eq!(run.list_shown(device).len(), run.count_messages()));
    }
}

fn assert_three_copies(run: &Run, _: &Summary) {
    for &primary in &run.rank_relays(0)[..PRIMARY_COUNT] {
        let missing = (0..run.count_messages()).find(|&message| !run.is_stored(message, primary));
        assert_eq!(missing, None, "relay {primary}");
    }
}

fn list_primaries(run: &Run) -> BTreeSet<Node> {
    run.rank_relays(0).into_iter().take(PRIMARY_COUNT).map(Relay).collect()
}

/// Partitions off `relay_count` relays with devices 0 and 1, and returns a message of device 0
/// that device 1 has applied.
fn send_in_partition(
    run: &mut Run,
    first_relay: usize,
    relay_count: usize,
    direction: Direction,
) -> usize {
    let relays = (first_relay..first_relay + relay_count).map(|relay| Relay(relay % RELAY_COUNT));
    run.apply(Step::Partition(relays.chain([Device(0), Device(1)]).collect(), direction));
    run.wait(400);
    let message = run.send(0);
    run.wait_until(|run| run.is_applied(1, message));
    message
}

#[test]
fn paused_relay() {
    test_each_relay_and_check(
        |run, relay| run.apply(Step::Pause(Relay(relay))),
        assert_three_copies,
    );
}

#[test]
fn relay_that_loses_power_during_a_commit() {
    test_each_relay_and_check(
        |run, relay| run.apply(Step::CrashAfter(Relay(relay), CrashKind::PowerLoss, 100)),
        assert_three_copies,
    );
}

#[test]
fn power_loss_of_all_relays_at_once() {
    test_each_relay_and_check(
        |run, _| (0..RELAY_COUNT).for_each(|relay| run.cycle_power(Relay(relay))),
        assert_three_copies,
    );
}

#[test]
fn relay_that_returns_with_an_empty_disk() {
    test_each_relay_and_check(|run, relay| run.apply(Step::WipeRelay(relay)), assert_three_copies);
}

#[test]
fn relay_that_returns_with_an_old_disk() {
    test_each_relay_and_check(
        |run, relay| run.apply(Step::RollBack(Relay(relay))),
        assert_three_copies,
    );
}

#[test]
fn all_relays_that_return_with_empty_disks() {
    test_each_relay_and_check(
        |run, _| (0..RELAY_COUNT).for_each(|relay| run.apply(Step::WipeRelay(relay))),
        assert_three_copies,
    );
}

#[test]
fn all_relays_that_return_with_old_disks() {
    test_each_relay_and_check(
        |run, _| {
            (0..RELAY_COUNT).for_each(|relay| run.apply(Step::BackUp(Relay(relay))));
            apply_load(run, 2000);
            (0..RELAY_COUNT).for_each(|relay| run.apply(Step::RollBack(Relay(relay))));
        },
        assert_three_copies,
    );
}

#[test]
fn all_relays_with_full_disks() {
    test_each_relay(|run, _| {
        (0..RELAY_COUNT).for_each(|relay| run.apply(Step::SetFreeSpace(Relay(relay), Some(5000))));
    });
}

#[test]
fn all_primaries_that_pause_while_a_device_is_behind() {
    test_each_relay_and_check(
        |run, _| {
            run.set_offline(&[1], true);
            apply_load(run, 2000);
            list_primaries(run).into_iter().for_each(|primary| run.apply(Step::Pause(primary)));
            run.set_offline(&[1], false);
        },
        assert_three_copies,
    );
}

#[test]
fn publisher_that_alone_cannot_reach_the_primaries() {
    test_each_relay(|run, _| run.apply(Step::CutLinks(Device(0), list_primaries(run))));
}

#[test]
fn sender_that_loses_its_receipts_and_restarts() {
    test_each_relay(|run, _| {
        run.apply(Step::Partition([Device(0)].into(), Direction::Inbound));
        apply_load(run, 1000);
        run.cycle_power(Device(0));
        run.apply(Step::Heal);
    });
}

#[test]
fn relay_that_discards_what_only_one_other_has() {
    test_each_relay(|run, relay| {
        let others = run.rank_relays(0).into_iter().filter(|&other| other != relay);
        others.skip(1).for_each(|other| run.apply(Step::Crash(Relay(other), CrashKind::Kill)));
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Discard)));
    });
}

#[test]
fn relay_that_has_stopped_discarding_and_is_the_only_one_that_a_device_reaches() {
    test_each_relay(|run, relay| {
        run.set_offline(&[1], true);
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Discard)));
        apply_load(run, 2000);
        let others = (0..RELAY_COUNT).filter(|&other| other != relay).map(Relay);
        run.apply(Step::CutLinks(Device(1), others.collect()));
        run.apply(Step::SetMisbehavior(None));
        run.set_offline(&[1], false);
    });
}

#[test]
fn device_that_is_offline_while_relays_are_replaced() {
    test_each_relay_and_check(
        |run, relay| {
            let replaced = [relay, (relay + 1) % RELAY_COUNT];
            run.set_offline(&[1], true);
            for relay in replaced {
                run.apply(Step::AddRelay);
                run.apply(Step::DrainRelay(relay));
                apply_load(run, 5000);
                run.apply(Step::RemoveRelay(relay));
            }
            run.set_offline(&[1], false);
        },
        |run, summary| {
            assert_eq!(summary.get_count("relays drained and removed"), 2);
            assert_three_copies(run, summary);
        },
    );
}

#[test]
fn relay_with_a_corrupt_log() {
    test_each_relay_and_check(
        |run, relay| (0..5).for_each(|_| run.apply(Step::CorruptLog(relay))),
        assert_three_copies,
    );
}

#[test]
fn relay_with_a_full_disk() {
    test_each_relay_and_check(
        |run, relay| run.apply(Step::SetFreeSpace(Relay(relay), Some(500))),
        assert_three_copies,
    );
}

#[test]
fn relay_that_reaches_devices_and_no_other_relay() {
    test_each_relay(|run, relay| {
        run.apply(Step::CutLinks(Relay(relay), (0..RELAY_COUNT).map(Relay).collect()))
    });
}

#[test]
fn partition_side_with_two_relays_saves_and_delivers() {
    test_each_relay_and_check(
        |run, relay| {
            let direction = [Direction::Both, Direction::Inbound, Direction::Outbound][relay % 3];
            let message = send_in_partition(run, relay, 2, direction);
            run.wait_until(|run| run.get_operation_state(message) == OperationState::Saved);
        },
        assert_three_copies,
    );
}

#[test]
fn partition_side_with_one_relay_delivers_without_reporting_saved() {
    test_each_relay_and_check(
        |run, relay| {
            let message = send_in_partition(run, relay, 1, Direction::Both);
            run.wait(5000);
            assert_eq!(run.get_operation_state(message), OperationState::Sealed);
        },
        assert_three_copies,
    );
}

#[test]
fn relay_that_is_drained_and_replaced() {
    test_each_relay_and_check(
        |run, relay| {
            run.apply(Step::AddRelay);
            run.apply(Step::DrainRelay(relay));
            apply_load(run, 11_000);
            run.apply(Step::RemoveRelay(relay));
        },
        |run, summary| {
            assert_eq!(summary.get_count("relays drained and removed"), 1);
            assert_three_copies(run, summary);
        },
    );
}

#[test]
fn relay_that_omits() {
    test_each_relay(|run, _| run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit))));
}

#[test]
fn relay_that_acknowledges_and_discards() {
    test_each_relay(|run, _| run.apply(Step::SetMisbehavior(Some(Misbehavior::Discard))));
}

#[test]
fn relay_that_drops_publishes() {
    test_each_relay(|run, _| run.apply(Step::SetMisbehavior(Some(Misbehavior::DropPublishes))));
}

#[test]
fn relay_that_replays_and_reorders() {
    test_each_relay(|run, _| run.apply(Step::SetMisbehavior(Some(Misbehavior::Replay))));
}

#[test]
fn relay_that_corrupts() {
    test_each_relay(|run, _| run.apply(Step::SetMisbehavior(Some(Misbehavior::Corrupt))));
}

#[test]
fn silent_edge_costs_one_failover_and_no_second_download() {
    test_each_relay(|run, device| {
        let get_received_bytes = |run: &Run| -> u64 {
            (0..MEMBER_COUNT).map(|device| run.get_connectivity(device).received_bytes).sum()
        };
        let initial_bytes = get_received_bytes(run);
        let usual_latency = measure_max_latency(run);
        let bytes_at_fault = get_received_bytes(run);
        run.apply(Step::Pause(Relay(run.find_edge(device).unwrap())));
        let delay = measure_max_latency(run).saturating_sub(usual_latency);
        assert!(delay < Duration::from_millis(1750), "{delay:?}");
        // Downloading the history again would double the bytes of a device that fails over.
        assert!(
            get_received_bytes(run) - bytes_at_fault < (bytes_at_fault - initial_bytes) * 11 / 10
        );
    });
}

#[test]
fn silent_primary_that_is_no_edge_barely_adds_latency() {
    test_each_relay(|run, index| {
        let primary = run.rank_relays(0)[index % PRIMARY_COUNT];
        run.apply(Step::Crash(Relay(primary), CrashKind::Kill));
        run.apply(Step::Start(Relay(primary)));
        apply_load(run, 5000);
        assert!((0..MEMBER_COUNT).all(|device| run.find_edge(device) != Some(primary)));
        let usual_latency = measure_max_latency(run);
        run.apply(Step::Pause(Relay(primary)));
        let delay = measure_max_latency(run).saturating_sub(usual_latency);
        assert!(delay < Duration::from_millis(50), "{delay:?}");
    });
}

#[test]
fn device_on_2g_keeps_a_working_edge_and_replaces_a_silent_one_once() {
    test_each_relay(|run, _| {
        run.restart_on_2g(1);
        apply_load(run, FAULT_DURATION_MS);
        assert_eq!(run.get_connectivity(1).failover_count, 0);
        run.apply(Step::Pause(Relay(run.find_edge(1).unwrap())));
        apply_load(run, FAULT_DURATION_MS);
        assert_eq!(run.get_connectivity(1).failover_count, 1);
    });
}

#[test]
fn edge_that_pushes_events_before_their_predecessors_and_drops_its_connections() {
    test_each_relay(|run, relay| {
        for misbehavior in [Some(Misbehavior::Omit), None] {
            run.apply(Step::SetMisbehavior(misbehavior));
            apply_load(run, 300);
        }
        run.apply(Step::ResetConnections(Relay(relay)));
    });
}

#[test]
fn device_that_is_behind_and_reaches_only_a_relay_with_an_empty_disk() {
    test_each_relay(|run, relay| {
        run.set_offline(&[1], true);
        apply_load(run, 2000);
        let others = (0..RELAY_COUNT).filter(|&other| other != relay).map(Relay);
        run.apply(Step::CutLinks(Device(1), others.collect()));
        // The relay is still copying when the device compares.
        run.apply(Step::SetCommitDuration(relay, 200));
        run.apply(Step::WipeRelay(relay));
        run.set_offline(&[1], false);
    });
}

#[test]
fn relay_whose_commits_take_seconds() {
    test_each_relay(|run, relay| {
        run.apply(Step::SetCommitDuration(relay, [2500, 8000][relay % 2]))
    });
}

#[test]
fn relay_whose_link_is_too_slow_for_the_load() {
    let profile = LinkProfile::from_kilobits(50, 50, 5);
    test_each_relay(|run, relay| {
        run.apply(Step::SetLink(Relay(relay), Some(profile)));
        let messages = apply_load(run, FAULT_DURATION_MS);
        apply_load(run, 10_000);
        assert!(get_max_latency(run, messages) < Duration::from_secs(10));
    });
}
