//! Overload. Each test asserts that it has happened, and all times are virtual.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use hoska_device::model::MAX_TEXT_LENGTH;
use hoska_sim::scenario::Node::{Device, Relay};
use hoska_sim::scenario::{CrashKind, Direction, LinkProfile, RelayLimits, Setup, Step};

use crate::support::Run;

const RELAY_COUNT: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

/// Starts a group of all devices, and group 1 of the last two.
fn start_groups(device_count: usize) -> Run {
    let setup = Setup { relay_count: RELAY_COUNT, ..Setup::default() };
    let mut run = Run::start_with(&setup, device_count, device_count);
    let (device, targets) = (device_count - 2, vec![device_count - 1]);
    run.apply(Step::CreateGroup { device, targets, is_direct: false });
    run.wait(2000);
    run
}

/// Makes relay 0 the edge of every device.
fn share_edge(run: &mut Run, device_count: usize) {
    (1..RELAY_COUNT).for_each(|relay| run.apply(Step::Crash(Relay(relay), CrashKind::Kill)));
    run.wait_until(|run| (0..device_count).all(|device| run.find_edge(device) == Some(0)));
    (1..RELAY_COUNT).for_each(|relay| run.apply(Step::Start(Relay(relay))));
    run.wait(9000);
}

/// Returns the time from a send by `device` until `recipient` has applied the message.
fn measure_delivery(
    run: &mut Run,
    device: usize,
    recipient: usize,
    group: usize,
    is_urgent: bool,
) -> Duration {
    run.apply(Step::Send { device, group, count: 1, parent: None, is_urgent });
    let message = run.count_messages() - 1;
    run.wait_until(|run| run.is_applied(recipient, message))
}

/// Returns the time from a rotation by device 0 until `recipient` has applied it.
fn measure_rotation(run: &mut Run, recipient: usize) -> Duration {
    let sequence = run.engine(0).get_feed_sequence();
    run.rotate(0);
    let (entries, group_id) =
        (run.engine(0).read_feed(sequence, 1000).unwrap(), run.get_group_id(0));
    let id = entries.iter().find(|entry| entry.group_id == Some(group_id)).unwrap().event_id;
    run.wait_until(|run| run.engine(recipient).get_event_state(id).is_ok())
}

fn has_applied_all(run: &mut Run, device: usize, messages: &Range<usize>) -> bool {
    messages.clone().all(|message| run.is_applied(device, message))
}

fn count_failovers(run: &Run, device_count: usize) -> u64 {
    (0..device_count).map(|device| run.get_connectivity(device).failover_count).sum()
}

/// Sends 200 KB/s from device 0, and returns the messages.
fn stream_messages(run: &mut Run, second_count: usize) -> Range<usize> {
    let first = run.count_messages();
    for _ in 0..second_count * 10 {
        run.flood(0, 1, 20_000);
        run.wait(100);
    }
    first..run.count_messages()
}

/// A relay keeps 3 s of that stream for a reader.
fn assert_bounded_queue(run: &Run) {
    let length = run.get_max_queue_length();
    assert!((64 << 10..700_000).contains(&length), "{length}");
}

#[test]
fn device_over_its_quota_is_refused_visibly_and_delays_no_other() {
    const QUOTA: u32 = 20_000;
    let mut run = start_groups(3);
    let limits =
        RelayLimits { publish_bytes_per_second: NonZeroU32::new(QUOTA), max_connections: None };
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::SetRelayLimits(relay, limits)));
    share_edge(&mut run, 3);
    let (start, flood) = (run.get_time(), run.flood(0, 100, 4000));
    run.wait_until(|run| {
        let mut errors = flood.clone().filter_map(|message| run.find_operation(message)?.error);
        errors.any(|error| error.contains("overloaded"))
    });
    while !has_applied_all(&mut run, 2, &flood) {
        assert!(run.get_time() - start < SECOND * 100 * 4000 / QUOTA + 5 * SECOND);
        assert!(measure_delivery(&mut run, 1, 2, 0, false) < SECOND / 4);
        run.wait(1000);
    }
    assert!(run.count_overload_refusals(0) > 10);
    assert_eq!(run.count_overload_refusals(1), 0);
    run.finish();
}

#[test]
fn hot_group_does_not_delay_a_quiet_group_while_every_relay_commits_slowly() {
    const FLOODER_COUNT: usize = 14;
    let mut run = start_groups(FLOODER_COUNT + 2);
    share_edge(&mut run, FLOODER_COUNT + 2);
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::SetCommitDuration(relay, 700)));
    for _ in 0..70 {
        (0..FLOODER_COUNT).for_each(|device| _ = run.send(device));
        run.wait(3);
    }
    let delay = measure_delivery(&mut run, FLOODER_COUNT, FLOODER_COUNT + 1, 1, false);
    assert!(delay < 2 * SECOND, "{delay:?}");
    assert_eq!(run.count_overload_refusals(FLOODER_COUNT), 0);
    let flood = 0..run.count_messages() - 1;
    run.wait(8000);
    assert!(has_applied_all(&mut run, FLOODER_COUNT, &flood));
    run.finish();
}

#[test]
fn hot_group_that_fills_an_edge_is_refused_and_a_quiet_group_is_not() {
    const FLOODER_COUNT: usize = 14;
    let mut run = start_groups(FLOODER_COUNT + 2);
    share_edge(&mut run, FLOODER_COUNT + 2);
    // A receipt of relay 1 frees a sender's window, while the edge keeps the publish until a second.
    [0, 2].into_iter().for_each(|relay| run.apply(Step::SetCommitDuration(relay, 700)));
    while (0..FLOODER_COUNT).all(|device| run.count_overload_refusals(device) == 0) {
        // The round before a rotation waits until a slow replica has stored any competing key, so
        // some senders only queue drafts for one commit.
        let sealed = (0..run.count_messages()).filter(|it| run.find_message_id(*it).is_some());
        assert!(sealed.count() < 3000, "the edge refuses nothing");
        assert!(run.count_messages() < 6000, "the senders seal too little");
        (0..FLOODER_COUNT).for_each(|device| _ = run.send(device));
        run.wait(3);
    }
    let delay = measure_delivery(&mut run, FLOODER_COUNT, FLOODER_COUNT + 1, 1, false);
    assert!(delay < 2 * SECOND, "{delay:?}");
    assert_eq!(run.count_overload_refusals(FLOODER_COUNT), 0);
    let flood = 0..run.count_messages() - 1;
    run.wait(8000);
    assert!(has_applied_all(&mut run, FLOODER_COUNT, &flood));
    run.finish();
}

#[test]
fn paused_reader_occupies_bounded_memory_and_delays_no_other() {
    let mut run = start_groups(3);
    share_edge(&mut run, 3);
    run.apply(Step::Pause(Device(1)));
    let messages = stream_messages(&mut run, 15);
    assert!(measure_delivery(&mut run, 0, 2, 0, false) < SECOND / 4);
    assert_bounded_queue(&run);
    run.finish();
    assert!(has_applied_all(&mut run, 1, &messages));
}

#[test]
fn stalled_reader_whose_queue_is_dropped_recovers_by_resync() {
    let mut run = start_groups(3);
    let (resync_count, failover_count) = (run.count_resyncs(1), count_failovers(&run, 3));
    run.apply(Step::Partition([Device(1)].into(), Direction::Inbound));
    let messages = stream_messages(&mut run, 5);
    assert_bounded_queue(&run);
    // The standby would announce the dropped events too.
    let others = (0..RELAY_COUNT).filter(|&relay| Some(relay) != run.find_edge(1));
    let cut = Step::CutLinks(Device(1), others.map(Relay).collect());
    run.apply(Step::Heal);
    run.apply(cut);
    run.wait_at_most(SECOND, |run| has_applied_all(run, 1, &messages));
    assert!(run.count_resyncs(1) > resync_count);
    assert_eq!(count_failovers(&run, 3), failover_count);
    run.finish();
}

#[test]
fn reader_on_2g_falls_behind_a_hot_group_and_catches_up_at_the_rate_of_its_link() {
    let mut run = start_groups(3);
    run.restart_on_2g(2);
    let (resync_count, failover_count) = (run.count_resyncs(2), count_failovers(&run, 3));
    let (start, messages) = (run.get_time(), stream_messages(&mut run, 10));
    assert!(measure_delivery(&mut run, 1, 2, 1, false) < 7 * SECOND);
    assert_bounded_queue(&run);
    assert!(run.count_resyncs(2) > resync_count);
    let link_time = SECOND * 2_000_000 / LinkProfile::MOBILE_2G.downlink_bytes_per_second.get();
    run.wait_at_most(3 * link_time, |run| has_applied_all(run, 2, &messages));
    let duration = run.get_time() - start;
    assert!(duration < link_time + 10 * SECOND, "{duration:?}");
    assert_eq!(count_failovers(&run, 3), failover_count);
    run.finish();
}

#[test]
fn live_and_control_events_pass_a_backlog_that_a_device_downloads() {
    let mut run = start_groups(3);
    run.set_offline(&[2], true);
    let backlog = run.flood(0, 400, 2000);
    run.wait(2000);
    run.apply(Step::SetLink(Device(2), Some(LinkProfile::MOBILE_2G)));
    run.set_offline(&[2], false);
    for _ in 0..5 {
        run.wait(3000);
        assert!(measure_delivery(&mut run, 1, 2, 0, false) < 2 * SECOND);
        assert!(measure_rotation(&mut run, 2) < SECOND);
    }
    assert!(!has_applied_all(&mut run, 2, &backlog));
    run.wait_at_most(20 * SECOND, |run| has_applied_all(run, 2, &backlog));
    run.finish();
}

#[test]
fn urgent_and_control_events_pass_a_backlog_that_a_device_uploads() {
    let mut run = start_groups(3);
    run.restart_on_2g(0);
    let backlog = run.flood(0, 240, 500);
    for _ in 0..4 {
        run.wait(3000);
        assert!(measure_delivery(&mut run, 0, 1, 0, true) < 2 * SECOND);
        assert!(measure_rotation(&mut run, 1) < 2 * SECOND);
    }
    assert!(!has_applied_all(&mut run, 1, &backlog));
    run.wait_at_most(20 * SECOND, |run| has_applied_all(run, 1, &backlog));
    run.finish();
}

#[test]
fn uplink_that_slows_to_2g_is_not_filled_with_retries() {
    for (count, text_length) in
        [(1, MAX_TEXT_LENGTH), (4, MAX_TEXT_LENGTH), (6, 16_000), (300, 500)]
    {
        let mut run = start_groups(3);
        run.apply(Step::SetLink(Device(0), Some(LinkProfile::MOBILE_2G)));
        let (sent_bytes, failover_count) =
            (run.get_connectivity(0).sent_bytes, count_failovers(&run, 3));
        let messages = run.flood(0, count, text_length);
        run.wait_at_most(100 * SECOND, |run| has_applied_all(run, 1, &messages));
        // Only the first window is repeated. An envelope adds about 200 bytes to its text.
        let length = (run.get_connectivity(0).sent_bytes - sent_bytes) as usize;
        assert!(length < count * (text_length + 200) + 70_000, "{length}");
        assert_eq!(count_failovers(&run, 3), failover_count);
        run.finish();
    }
}

#[test]
fn query_that_waits_behind_the_longest_message_on_2g_causes_no_failover() {
    let mut run = start_groups(3);
    run.restart_on_2g(0);
    let failover_count = count_failovers(&run, 3);
    let messages = run.flood(0, 1, MAX_TEXT_LENGTH);
    run.apply(Step::CreateGroup { device: 1, targets: vec![0], is_direct: false });
    run.wait_at_most(13 * SECOND, |run| has_applied_all(run, 1, &messages));
    assert_eq!(count_failovers(&run, 3), failover_count);
    run.finish();
}

#[test]
fn devices_that_all_reconnect_at_once_are_refused_by_a_full_edge_and_catch_up_elsewhere() {
    const DEVICE_COUNT: usize = 24;
    let mut run = start_groups(DEVICE_COUNT);
    let devices = Vec::from_iter(0..DEVICE_COUNT);
    run.set_offline(&devices[1..], true);
    run.send_many(0, 50);
    let limits = RelayLimits { max_connections: Some(DEVICE_COUNT / 6), ..RelayLimits::default() };
    (1..RELAY_COUNT).for_each(|relay| run.apply(Step::SetRelayLimits(relay, limits)));
    run.wait(5000);
    devices.iter().for_each(|&device| _ = run.send_many(device, 2));
    run.set_offline(&devices, false);
    let messages = 0..run.count_messages();
    run.wait_until(|run| devices.iter().all(|&device| has_applied_all(run, device, &messages)));
    assert!(devices.iter().any(|&device| run.count_overload_refusals(device) > 0));
    run.finish();
}
