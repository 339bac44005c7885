//! Devices that are restored from old backups.

use hoska_device::model::OperationState;
use hoska_sim::scenario::Node::Device;
use hoska_sim::scenario::Step;

use crate::support::Run;

#[test]
fn store_from_before_thirty_rotations_recovers_its_own_messages_and_sends_and_receives() {
    let mut run = Run::start(3, 3);
    run.send(1);
    run.wait(500);
    run.apply(Step::BackUp(Device(1)));
    for _ in 0..30 {
        run.rotate(0);
        run.wait(200);
        run.send(1);
        run.wait(200);
    }
    run.apply(Step::RollBack(Device(1)));
    let last = [run.send(1), run.send(2)][1];
    run.finish();
    let shown = run.list_shown(1);
    assert_eq!((shown.len(), &shown), (last + 1, &run.list_shown(0)));
}

#[test]
fn restored_device_syncs_a_removal_before_it_seals() {
    let mut run = Run::start(3, 3);
    run.apply(Step::BackUp(Device(1)));
    run.remove(0, 2);
    run.wait(1000);
    run.apply(Step::RollBack(Device(1)));
    let message = run.send(1);
    assert_eq!(run.get_operation_state(message), OperationState::Queued);
    run.wait_until(|run| run.is_applied(0, message));
    run.transfer(0, 2);
    run.finish();
    assert!(!run.is_applied(2, message));
}

#[test]
fn draft_that_is_sent_and_then_restored_from_a_backup_shows_once() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    // The first has an idempotency key and the second has none.
    let drafts = run.send_many(1, 2);
    run.apply(Step::BackUp(Device(1)));
    run.set_offline(&[1], false);
    run.wait_until(|run| run.is_applied(0, drafts.end - 1));

    run.set_offline(&[1], true);
    run.apply(Step::RollBack(Device(1)));
    run.export_events(1).unwrap();
    run.finish();
    for device in [0, 1] {
        let mut shown = run.list_shown(device);
        shown.sort_unstable();
        assert_eq!(shown, Vec::from_iter(drafts.clone()));
    }
}

#[test]
fn retry_with_an_idempotency_key_after_a_restore_shows_once() {
    let mut run = Run::start(2, 2);
    run.apply(Step::BackUp(Device(1)));
    let message = run.send(1);
    run.wait(1000);
    run.apply(Step::RollBack(Device(1)));
    run.apply(Step::Resend(message));
    run.finish();
    assert_eq!(run.list_shown(0), [message]);
}

#[test]
fn backup_from_before_a_revocation_does_not_admit_the_revoked_device_to_a_new_group() {
    let mut run = Run::start(2, 1);
    let phone = 2;
    run.apply(Step::LinkDevice(1));
    run.apply(Step::BackUp(Device(1)));
    run.apply(Step::Revoke { device: 1, target: phone });
    run.wait(1000);
    run.apply(Step::RollBack(Device(1)));
    run.wait(1000);
    run.grant(0, 1);
    let message = run.send(0);
    run.finish();
    assert!(run.is_applied(1, message) && !run.is_applied(phone, message));
}

#[test]
fn backup_from_before_an_invitation_joins_the_group_again() {
    let mut run = Run::start(2, 1);
    run.apply(Step::BackUp(Device(1)));
    run.grant(0, 1);
    let message = run.send(0);
    run.wait(2000);
    run.apply(Step::Destroy(0));
    run.apply(Step::RollBack(Device(1)));
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
}
