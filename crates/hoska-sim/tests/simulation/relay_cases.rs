//! Single events at the moment of a relay's fault.

use std::time::Duration;

use hoska_device::model::OperationState;
use hoska_sim::scenario::Node::{Device, Relay};
use hoska_sim::scenario::{CrashKind, Direction, Misbehavior, Setup, Step};

use crate::support::Run;

const RELAY_COUNT: usize = 4;

/// Starts three members, with the relay that `select` returns as the untrusted one.
fn start_with_untrusted(select: impl Fn(&Run) -> usize) -> Run {
    let start =
        |relay| Run::start_with(&Setup { untrusted_relay: Some(relay), ..Setup::default() }, 3, 3);
    let mut runs = (0..RELAY_COUNT).map(|relay| (relay, start(relay)));
    runs.find(|(relay, run)| select(run) == *relay).unwrap().1
}

#[test]
fn relays_that_roll_back_behind_the_devices_hide_nothing_old_or_new() {
    let mut run = Run::start(3, 3);
    run.set_offline(&[2], true);
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::BackUp(Relay(relay))));
    run.send_many(0, 5);
    run.wait(1000);
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::RollBack(Relay(relay))));
    // As many new events as lost ones, so that a counter would not tell them apart.
    run.send_many(1, 5);
    run.finish();
    (0..3).for_each(|device| assert_eq!(run.list_shown(device).len(), 10));
}

#[test]
fn event_that_is_pushed_before_its_predecessor_on_a_dropped_connection_hides_nothing() {
    let mut run = start_with_untrusted(|run| run.find_edge(1).unwrap());
    run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit)));
    let first = run.send(0);
    run.wait(150);
    run.apply(Step::SetMisbehavior(None));
    let second = run.send(0);
    run.wait_until(|run| run.is_applied(1, second));
    assert!(!run.is_applied(1, first));
    run.apply(Step::ResetConnections(Device(1)));
    run.finish();
    assert_eq!(run.list_shown(1), [first, second]);
}

#[test]
fn sender_that_gets_no_receipt_retries_across_a_restart_and_the_message_shows_once() {
    let mut run = Run::start(2, 2);
    run.apply(Step::Partition([Device(0)].into(), Direction::Inbound));
    let message = run.send(0);
    run.wait_until(|run| run.is_applied(1, message));
    assert_eq!(run.get_operation_state(message), OperationState::Sealed);
    run.cycle_power(Device(0));
    run.apply(Step::Resend(message));
    run.finish();
    assert_eq!(run.get_operation_state(message), OperationState::Saved);
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn edge_that_answers_heartbeats_and_drops_publishes_is_bypassed() {
    let mut run = start_with_untrusted(|run| run.find_edge(0).unwrap());
    run.apply(Step::SetMisbehavior(Some(Misbehavior::DropPublishes)));
    let message = run.send(0);
    run.wait_until(|run| {
        run.get_operation_state(message) == OperationState::Saved && run.is_applied(1, message)
    });
    run.finish();
}

#[test]
fn publisher_that_alone_cannot_reach_the_primaries_is_saved_and_delivered() {
    let mut run = Run::start(2, 2);
    let primaries = run.rank_relays(0)[..3].iter().map(|&relay| Relay(relay)).collect();
    run.apply(Step::CutLinks(Device(0), primaries));
    let message = run.send(0);
    run.wait_until(|run| {
        run.get_operation_state(message) == OperationState::Saved && run.is_applied(1, message)
    });
    run.finish();
}

#[test]
fn event_that_one_primary_omits_and_only_one_other_has_is_delivered() {
    let mut run = start_with_untrusted(|run| run.rank_relays(0)[0]);
    let primaries = run.rank_relays(0);
    run.set_offline(&[1], true);
    run.apply(Step::SetMisbehavior(Some(Misbehavior::Discard)));
    run.apply(Step::Crash(Relay(primaries[1]), CrashKind::Kill));
    run.apply(Step::Crash(Relay(primaries[3]), CrashKind::Kill));
    let message = run.send(0);
    run.wait_until(|run| run.get_operation_state(message) == OperationState::Saved);
    run.apply(Step::Destroy(0));
    run.apply(Step::Destroy(2));
    assert_eq!(primaries.iter().filter(|&&relay| run.is_stored(message, relay)).count(), 1);

    run.set_offline(&[1], false);
    run.wait_until(|run| run.is_applied(1, message));
    run.finish();
}

#[test]
fn last_event_arrives_although_the_edge_omits_it() {
    let mut run = start_with_untrusted(|run| run.find_edge(1).unwrap());
    run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit)));
    let message = run.send(0);
    run.wait_until(|run| run.is_applied(1, message));
    run.finish();
}

#[test]
fn ping_of_an_idle_standby_delays_no_announcement() {
    for wait_ms in (0..5000).step_by(500) {
        let mut run = Run::start(2, 2);
        run.wait(wait_ms);
        run.apply(Step::Pause(Relay(run.find_edge(1).unwrap())));
        let message = run.send(0);
        let delay = run.wait_until(|run| run.is_applied(1, message));
        assert!(delay < Duration::from_secs(2), "{delay:?} after {wait_ms} ms");
    }
}

#[test]
fn silent_edge_is_replaced_within_two_seconds() {
    let mut run = Run::start(2, 2);
    run.apply(Step::Pause(Relay(run.find_edge(1).unwrap())));
    let message = run.send(0);
    let delay = run.wait_until(|run| run.is_applied(1, message));
    assert!(delay < Duration::from_secs(2), "{delay:?}");
    run.finish();
}

#[test]
fn saved_message_outlives_its_sender_and_all_but_one_of_its_relays() {
    for survivor_index in 0..2 {
        let mut run = Run::start(2, 2);
        run.set_offline(&[1], true);
        run.rotate(0);
        let message = run.send(0);
        run.wait_until(|run| run.get_operation_state(message) == OperationState::Saved);
        run.apply(Step::Destroy(0));
        let survivor =
            (0..RELAY_COUNT).filter(|&relay| run.is_stored(message, relay)).nth(survivor_index);
        for relay in 0..RELAY_COUNT {
            match survivor == Some(relay) {
                true => run.cycle_power(Relay(relay)),
                false => run.apply(Step::WipeRelay(relay)),
            }
        }
        run.finish();
        assert_eq!(run.list_shown(1), [message]);
        assert!(run.rank_relays(0)[..3].iter().all(|&primary| run.is_stored(message, primary)));
    }
}

#[test]
fn devices_upload_again_what_every_relay_has_lost() {
    let mut run = Run::start(3, 3);
    run.set_offline(&[2], true);
    run.rotate(0);
    let messages = run.send_many(0, 10);
    run.wait(1000);
    run.apply(Step::Destroy(0));
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::WipeRelay(relay)));
    run.finish();
    assert_eq!(run.list_shown(2), Vec::from_iter(messages));
}

#[test]
fn full_relays_refuse_visibly_and_save_once_they_have_space() {
    let mut run = Run::start(2, 2);
    (0..RELAY_COUNT).for_each(|relay| run.apply(Step::SetFreeSpace(Relay(relay), Some(0))));
    let message = run.send(0);
    run.wait(5000);
    let operation = run.find_operation(message).unwrap();
    assert_eq!(operation.state, OperationState::Sealed);
    assert!(operation.error.as_ref().is_some_and(|error| error.contains("full")), "{operation:?}");
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn device_that_was_offline_through_the_replacement_of_all_but_one_relay_finds_its_way_back() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    for relay in 1..RELAY_COUNT {
        run.send(0);
        run.apply(Step::AddRelay);
        run.apply(Step::DrainRelay(relay));
        run.wait(10_000);
        run.apply(Step::RemoveRelay(relay));
    }
    run.apply(Step::Destroy(0));
    assert_eq!(run.finish().get_count("relays drained and removed"), 3);
    assert_eq!(run.list_shown(1), [0, 1, 2]);
}

#[test]
fn member_uploads_a_message_before_the_only_primary_that_has_it_fails() {
    for seed in 0..8 {
        let mut setup = Setup { seed, relay_count: 6, ..Setup::default() };
        let primaries = Run::start_with(&setup, 2, 2).rank_relays(0);
        setup.untrusted_relay = Some(primaries[1]);
        let mut run = Run::start_with(&setup, 2, 2);
        run.set_offline(&[1], true);
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Discard)));
        run.apply(Step::CutLinks(Relay(primaries[2]), (0..6).map(Relay).collect()));
        let message = run.send(0);
        run.wait(1000);
        run.apply(Step::ResetConnections(Relay(primaries[2])));
        run.apply(Step::CutLinks(Relay(primaries[2]), [Relay(primaries[0])].into()));
        run.wait(60_000);
        assert!(run.is_stored(message, primaries[2]));
        run.apply(Step::Pause(Relay(primaries[0])));
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));
        run.finish();
    }
}

#[test]
fn only_primary_delivers_a_reply_although_no_member_can_restore_the_key_of_its_parent() {
    let mut run = Run::start(3, 1);
    let parent = run.send(0);
    (1..3).for_each(|target| run.grant(0, target));
    let first_reply = run.reply(0, parent);
    run.wait_until(|run| run.is_applied(1, first_reply) && run.is_applied(2, first_reply));
    run.set_offline(&[0], true);
    let relays = run.rank_relays(0);
    relays[1..].iter().for_each(|&relay| run.apply(Step::Pause(Relay(relay))));
    run.apply(Step::WipeRelay(relays[0]));
    run.wait(10_000);
    let reply = run.reply(1, first_reply);
    run.wait_until(|run| run.is_applied(2, reply));
    run.finish();
}

#[test]
fn fallback_replicas_save_a_joiners_reply_if_a_connected_member_has_its_thread() {
    check_joiners_reply_without_primaries(&[], 3);
    check_joiners_reply_without_primaries(&[], 6);
}

#[test]
fn control_replicas_save_a_joiners_reply_although_no_other_member_is_connected() {
    check_joiners_reply_without_primaries(&[0, 1], 3);
}

/// Expected failure: a known delay in `docs/performance.md`.
#[test]
#[should_panic(expected = "the reply is not saved")]
fn fallback_replicas_save_a_joiners_reply_although_no_other_member_is_connected() {
    check_joiners_reply_without_primaries(&[0, 1], 6);
}

/// Pauses the first `paused_count` relays by rank, which leaves two.
fn check_joiners_reply_without_primaries(offline_devices: &[usize], paused_count: usize) {
    let setup = hoska_sim::scenario::Setup { relay_count: paused_count + 2, ..Default::default() };
    let mut run = Run::start_with(&setup, 3, 2);
    let first = run.send(0);
    let second = run.reply(0, first);
    run.wait(1000);
    run.grant(0, 2);
    let third = run.reply(0, second);
    run.wait_until(|run| run.is_applied(2, third));
    if !offline_devices.is_empty() {
        run.set_offline(offline_devices, true);
        run.wait(1000);
    }
    for replica in run.rank_relays(0).into_iter().take(paused_count) {
        run.apply(Step::Pause(Relay(replica)));
    }
    run.wait(10_000);
    let reply = run.reply(2, third);
    run.wait(10_000);
    assert_eq!(run.get_operation_state(reply), OperationState::Saved, "the reply is not saved");
    run.finish();
}
