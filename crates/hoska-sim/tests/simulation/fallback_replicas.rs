//! A group whose three primary replicas are all unreachable.

use hoska_device::model::OperationState;
use hoska_sim::scenario::Node::Relay;
use hoska_sim::scenario::{Setup, Step};
use hoska_wire::placement::PRIMARY_COUNT;

use crate::support::Run;

const SEED_COUNT: u64 = 4;

/// Runs `test` with the primary replicas and the fallback replicas of a group of devices 0 to 2.
/// Device 3 is no member.
fn test_each_seed(relay_count: usize, test: impl Fn(&mut Run, &[usize], &[usize])) {
    for seed in 0..SEED_COUNT {
        let mut run = Run::start_with(&Setup { seed, relay_count, ..Setup::default() }, 4, 3);
        let ranking = run.rank_relays(0);
        test(&mut run, &ranking[..PRIMARY_COUNT], &ranking[PRIMARY_COUNT..]);
        run.finish();
    }
}

fn pause_relays(run: &mut Run, relays: &[usize]) {
    relays.iter().for_each(|&relay| run.apply(Step::Pause(Relay(relay))));
}

fn save_message(run: &mut Run, device: usize) -> usize {
    let message = run.send(device);
    run.wait_until(|run| run.get_operation_state(message) == OperationState::Saved);
    message
}

#[test]
fn returning_device_catches_up_from_the_fallback_replicas() {
    test_each_seed(5, |run, primaries, _| {
        run.set_offline(&[1, 2], true);
        pause_relays(run, primaries);
        let message = save_message(run, 0);
        run.apply(Step::Destroy(0));
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));
    });
}

#[test]
fn returning_device_gets_what_only_the_primaries_and_another_member_have() {
    test_each_seed(5, |run, primaries, fallback_replicas| {
        let old = run.send(0);
        let send_in_new_epoch = |run: &mut Run| {
            run.rotate(0);
            let message = run.send(0);
            run.wait(500);
            message
        };
        (0..3).for_each(|_| _ = send_in_new_epoch(run));
        run.set_offline(&[1], true);
        let missed: Vec<usize> = (0..10).map(|_| send_in_new_epoch(run)).collect();
        run.apply(Step::Destroy(0));
        pause_relays(run, primaries);
        run.set_offline(&[1], false);
        run.wait_until(|run| missed.iter().all(|&message| run.is_applied(1, message)));
        assert!(!fallback_replicas.iter().any(|&relay| run.is_stored(old, relay)));
    });
}

#[test]
fn members_that_lack_nothing_upload_nothing() {
    test_each_seed(5, |run, primaries, fallback_replicas| {
        let message = save_message(run, 0);
        run.wait(1000);
        pause_relays(run, primaries);
        run.wait(15_000);
        assert!(!fallback_replicas.iter().any(|&relay| run.is_stored(message, relay)));
    });
}

#[test]
fn member_that_lacks_the_early_wraps_saves_at_the_fallback_replicas() {
    test_each_seed(5, |run, primaries, _| {
        run.set_offline(&[1, 2], true);
        run.rotate(0);
        let early = run.send(0);
        run.grant(0, 3);
        run.wait(2000);
        run.set_offline(&[0], true);
        pause_relays(run, primaries);
        let message = save_message(run, 3);
        run.apply(Step::Destroy(3));
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));

        // Device 1 now has the key event of `early` without its wrap, and no member is connected.
        primaries.iter().for_each(|&primary| run.apply(Step::Start(Relay(primary))));
        run.wait_until(|run| run.is_applied(1, early));
    });
}

#[test]
fn single_relay_delivers_to_a_device_that_connects_later() {
    test_each_seed(4, |run, primaries, _| {
        run.grant(0, 3);
        run.wait(2000);
        run.set_offline(&[0, 1, 2], true);
        pause_relays(run, primaries);
        let message = run.send(3);
        run.wait(10_000);
        assert_eq!(run.get_operation_state(message), OperationState::Sealed);
        run.set_offline(&[3], true);
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));
    });
}

#[test]
fn invited_device_joins_through_the_fallback_replicas() {
    test_each_seed(5, |run, primaries, _| {
        run.set_offline(&[1, 2, 3], true);
        pause_relays(run, primaries);
        run.grant(0, 3);
        let message = save_message(run, 0);
        run.wait(2000);
        run.set_offline(&[0], true);
        run.set_offline(&[3], false);
        run.wait_until(|run| run.is_applied(3, message));
    });
}

#[test]
fn fallback_replicas_that_return_obtain_what_later_ones_saved() {
    test_each_seed(7, |run, primaries, fallback_replicas| {
        run.set_offline(&[1, 2], true);
        pause_relays(run, &[primaries, &fallback_replicas[..2]].concat());
        let message = save_message(run, 0);
        run.apply(Step::Destroy(0));
        fallback_replicas[..2].iter().for_each(|&relay| run.apply(Step::Start(Relay(relay))));
        run.wait(1000);
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));
    });
}

#[test]
fn device_with_imports_finds_what_full_primaries_cannot_copy() {
    test_each_seed(5, |run, primaries, _| {
        run.set_offline(&[1, 2], true);
        pause_relays(run, primaries);
        let message = save_message(run, 0);
        run.send(2);
        run.transfer(2, 1);
        for &primary in primaries {
            run.apply(Step::SetFreeSpace(Relay(primary), Some(0)));
            run.apply(Step::Start(Relay(primary)));
        }
        run.wait(10_000);
        run.set_offline(&[1], false);
        run.wait_until(|run| run.is_applied(1, message));
    });
}
