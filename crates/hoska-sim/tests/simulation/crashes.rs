//! Power losses, full disks and a second process on one store.

use hoska_device::Error;
use hoska_device::model::NewMessage;
use hoska_sim::scenario::Node::Device;
use hoska_sim::scenario::{CrashKind, Setup, Step};
use hoska_wire::Envelope;

use crate::support::Run;

const CASCADE_LENGTH: usize = 5000;

/// Makes device 1 hold more messages than one commit releases, and returns what they wait for.
fn prepare_cascade() -> (Run, Vec<Envelope>) {
    let mut run = Run::start(2, 2);
    run.set_offline(&[0, 1], true);
    run.rotate(0);
    run.send_many(0, CASCADE_LENGTH);
    let mut events = run.export_missing(0, 1);
    run.import(1, &events.split_off(1));
    (run, events)
}

#[test]
fn power_loss_at_every_write_of_a_rotation_and_its_publication_loses_nothing() {
    for change_count in 0.. {
        let mut run = Run::start_with(
            &Setup { seed: change_count.into(), relay_count: 3, ..Setup::default() },
            3,
            3,
        );
        run.apply(Step::CrashAfter(Device(0), CrashKind::PowerLoss, change_count));
        run.remove(0, 2);
        run.wait(500);
        if run.is_running(0) {
            return assert!(change_count > 10);
        }
        run.apply(Step::Start(Device(0)));
        let messages = [run.send(0), run.send(1)];
        run.finish();
        assert!(run.is_applied(1, messages[0]) && run.is_applied(0, messages[1]));
    }
}

#[test]
fn cascade_resumes_without_input_after_power_losses_and_kills_inside_its_commits() {
    let (mut run, key) = prepare_cascade();
    let mut crash_count = 0;
    while run.get_status(1).held > 0 {
        let kind = [CrashKind::PowerLoss, CrashKind::Kill][crash_count as usize % 2];
        run.apply(Step::CrashAfter(Device(1), kind, 40 * crash_count));
        if run.engine(1).get_event_state(key[0].id()).is_err() {
            run.import(1, &key);
        }
        run.wait(100);
        crash_count += u32::from(!run.is_running(1));
        run.apply(Step::Start(Device(1)));
    }
    assert!(crash_count >= 10);
    assert_eq!(run.list_shown(1), Vec::from_iter(0..CASCADE_LENGTH));
}

#[test]
fn live_messages_survive_a_crash_at_every_write_of_the_redo_log_and_of_its_commit() {
    for kind in [CrashKind::PowerLoss, CrashKind::Kill] {
        for change_count in 0.. {
            let setup = Setup { seed: change_count.into(), relay_count: 3, ..Setup::default() };
            let mut run = Run::start_with(&setup, 2, 2);
            run.apply(Step::CrashAfter(Device(1), kind, change_count));
            for index in 0..5 {
                // The key event makes the recipient commit, and later messages reuse the slots.
                if index == 3 {
                    run.rotate(0);
                }
                run.send(0);
                run.wait(300);
            }
            if run.is_running(1) {
                assert!(change_count > 20);
                break;
            }
            run.apply(Step::Start(Device(1)));
            run.finish();
            assert_eq!(run.list_shown(1), Vec::from_iter(0..5));
        }
    }
}

#[test]
fn power_loss_at_every_write_of_a_group_commit_keeps_a_prefix_of_its_calls() {
    const CALL_COUNT: usize = 4;
    let mut partial_count = 0;
    for change_count in 0.. {
        let setup = Setup { seed: change_count.into(), relay_count: 3, ..Setup::default() };
        let mut run = Run::start_with(&setup, 2, 2);
        // After this, the calls seal in their own transactions.
        run.send_sealed(0);
        run.wait(500);
        // The group's first transaction also commits this message, which is only in the redo log.
        run.send(1);
        run.wait(500);
        run.apply(Step::CrashAfter(Device(0), CrashKind::PowerLoss, change_count));
        run.flood(0, CALL_COUNT, 100);
        let is_confirmed = run.is_running(0);
        run.cycle_power(Device(0));
        let shown = run.list_shown(0);
        assert_eq!(shown, Vec::from_iter(0..shown.len()));
        run.finish();
        assert_eq!(run.list_shown(1), shown);
        if is_confirmed {
            assert_eq!(shown.len(), 2 + CALL_COUNT);
            return assert!(partial_count > 0);
        }
        partial_count += u32::from((3..=1 + CALL_COUNT).contains(&shown.len()));
    }
}

#[test]
fn power_loss_right_after_pending_work_does_not_undo_its_seal() {
    let mut run = Run::start(2, 2);
    for _ in 0..10 {
        run.set_offline(&[0], true);
        let draft = run.send(0);
        run.set_offline(&[0], false);
        run.wait_until(|run| run.is_applied(0, draft));
        run.cycle_power(Device(0));
        run.wait(1000);
    }
    run.finish();
    assert_eq!(run.list_shown(1), Vec::from_iter(0..10));
}

#[test]
fn live_messages_stay_visible_when_a_full_disk_fails_their_commit() {
    let mut run = Run::start(2, 2);
    let message = run.send(0);
    run.wait(1000);
    run.set_offline(&[1], true);
    run.apply(Step::SetFreeSpace(Device(1), Some(0)));
    let refused = run.send(1);
    assert!(run.find_operation(refused).is_none());
    assert_eq!(run.list_shown(1), [message]);
    run.cycle_power(Device(1));
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn large_import_is_atomic_and_durable_through_both_changes_of_the_journal() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[0, 1], true);
    let messages = run.send_many(0, 3100);
    let events = run.export_missing(0, 1);
    let initial_count = run.get_status(1).applied;
    let final_count = initial_count + events.len() as u64;
    // Crashes hit every write while the journal changes, and some of the commit's.
    for (batches, change_counts) in [
        (vec![&events[..]], Vec::from_iter((0..60).chain((60..2000).step_by(37)))),
        (vec![&events[..], &[], &[], &[]], Vec::from_iter(0..60)),
    ] {
        let crash_count = change_counts.into_iter().position(|change_count| {
            let previous_count = run.get_status(1).applied;
            run.apply(Step::CrashAfter(Device(1), CrashKind::PowerLoss, change_count));
            let is_confirmed = batches.iter().all(|batch| {
                run.import(1, batch);
                run.is_running(1)
            });
            run.cycle_power(Device(1));
            let count = run.get_status(1).applied;
            assert!(count == final_count || (count == previous_count && !is_confirmed));
            is_confirmed
        });
        assert!(crash_count.unwrap() > 10);
    }
    assert_eq!(run.list_shown(1), Vec::from_iter(messages));
}

#[test]
fn cascade_that_fills_the_disk_resumes_when_there_is_space() {
    let (mut run, key) = prepare_cascade();
    run.import(1, &key);
    // A copy has no write-ahead log whose space the next commit could reuse.
    run.apply(Step::BackUp(Device(1)));
    run.apply(Step::RollBack(Device(1)));
    run.apply(Step::SetFreeSpace(Device(1), Some(100_000)));
    run.wait(3000);
    let status = run.get_status(1);
    assert!(status.pending > 0 && status.applied > 0, "{status:?}");

    run.apply(Step::SetFreeSpace(Device(1), None));
    run.wait(2000);
    assert_eq!(run.list_shown(1), Vec::from_iter(0..CASCADE_LENGTH));
}

#[test]
fn full_device_refuses_sends_and_downloads_everything_once_it_has_space() {
    let mut run = Run::start(2, 2);
    run.apply(Step::SetFreeSpace(Device(1), Some(0)));
    let refused = run.send(1);
    let messages = run.send_many(0, 20);
    run.wait(5000);
    assert!(run.find_operation(refused).is_none());
    run.finish();
    assert_eq!(run.list_shown(1), Vec::from_iter(messages));
}

#[test]
fn second_engine_on_one_store_is_refused_and_disturbs_nothing() {
    let mut run = Run::start(2, 2);
    let second = run.open_second_engine(0);
    assert!(matches!(second, Err(Error::StoreLocked(_))));
    let message = run.send(0);
    run.cycle_power(Device(0));
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn send_that_fails_has_no_effect_unless_its_fsync_failed_and_stopped_the_engine() {
    let mut surviving_count = 0;
    for change_count in 0.. {
        let mut run = Run::start(1, 1);
        run.set_offline(&[0], true);
        run.apply(Step::CrashAfter(Device(0), CrashKind::Kill, change_count));
        let group_id = run.get_group_id(0);
        let result = run.engine(0).send_messages(group_id, vec![NewMessage::default()]);
        let Err(error) = result else { return assert!(surviving_count > 0) };
        let has_stopped = matches!(run.engine(0).list_groups(), Err(Error::SyncFailed));
        assert_eq!(has_stopped, matches!(error, Error::SyncFailed), "{error}");
        // The simulation kills and recovers the device at its next call.
        run.export_events(0).unwrap();
        let unsaved_count = run.get_status(0).unsaved;
        assert!(has_stopped || unsaved_count == 0, "{error}");
        surviving_count += unsaved_count;
    }
}
