//! Key repair and the history of joiners.

use hoska_device::model::EventState;
use hoska_sim::scenario::Step;

use crate::support::Run;

/// Links device 3 to the user of device 1, concurrently with a key of device 0. Returns a saved
/// message under that key, which device 3 may read and has no wrap for. Only device 3 is online.
pub fn withhold_key(run: &mut Run) -> usize {
    run.set_offline(&[1], true);
    run.apply(Step::LinkDevice(1));
    run.rotate(0);
    let message = run.send(0);
    run.wait(1000);
    run.set_offline(&[0, 2], true);
    run.transfer(1, 3);
    run.wait_until(|run| run.find_state(3, message) == Some(EventState::Held));
    message
}

#[test]
fn key_request_is_answered_within_ten_seconds_of_a_holder_returning_after_minutes() {
    let mut run = Run::start(3, 3);
    let message = withhold_key(&mut run);
    run.apply(Step::Destroy(0));
    run.apply(Step::Destroy(1));
    run.wait(300_000);
    assert_eq!(run.find_state(3, message), Some(EventState::Held));
    run.finish();
    assert_eq!(run.list_shown(3), [message]);
}

#[test]
fn linked_device_reads_what_its_user_may_and_nothing_from_before_the_grant() {
    let mut run = Run::start(2, 1);
    let before = run.send(0);
    run.grant(0, 1);
    let mut messages = vec![run.reply(0, before)];
    for _ in 0..5 {
        run.rotate(0);
        messages.push(run.send(0));
    }
    run.wait(2000);
    run.apply(Step::Destroy(0));
    run.apply(Step::LinkDevice(1));
    run.wait(500);
    run.apply(Step::Destroy(1));
    run.finish();
    assert_eq!(run.list_shown(2), messages);
    assert_eq!(run.find_state(2, before), Some(EventState::Opaque));
}

#[test]
fn joiner_downloads_no_old_message() {
    let mut run = Run::start(2, 1);
    for _ in 0..20 {
        run.send(0);
        run.rotate(0);
    }
    run.grant(0, 1);
    let message = run.send(0);
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
    assert!((0..message).all(|old| run.find_state(1, old).is_none()));
}

#[test]
fn key_event_with_a_bad_wrap_is_repaired_and_not_rejected() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    run.rotate(0);
    let message = run.send(0);
    let mut events = run.export_missing(0, 1);
    let bad_wraps =
        events[1].iter_wraps().map(|wrap| hoska_wire::Wrap { ciphertext: [0; 32], ..wrap });
    events[1] = events[1].with_wraps(bad_wraps.collect::<Vec<_>>()).unwrap();
    run.import(1, &events);
    assert_eq!(run.find_state(1, message), Some(EventState::Held));
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn recovered_user_reads_its_history_after_an_admin_adds_it_again() {
    let mut run = Run::start(2, 2);
    let message = run.send(1);
    run.wait(1000);
    run.apply(Step::Destroy(1));
    run.apply(Step::RecoverUser(1));
    run.grant(0, 2);
    run.finish();
    assert_eq!(run.list_shown(2), [message]);
}

#[test]
fn recovered_admin_returns_with_the_help_of_a_member_that_cannot_grant() {
    let mut run = Run::start(3, 2);
    let message = run.send(0);
    run.wait(1000);
    run.apply(Step::Destroy(0));
    run.apply(Step::RecoverUser(0));
    run.grant(1, 2);
    run.grant(1, 3);
    run.wait_until(|run| run.is_applied(3, message));
    assert_eq!(run.filter_members(3, 0..3), [0, 1]);
    run.grant(3, 2);
    run.finish();
    assert_eq!(run.filter_members(1, 0..3), [0, 1, 2]);
}
