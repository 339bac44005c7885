//! Concurrent and backdated changes. The final check tries every device's keys on every ciphertext.

use hoska_device::model::OperationState;
use hoska_sim::scenario::Node::{Device, Relay};
use hoska_sim::scenario::{CrashKind, Direction, Setup, Step};

use crate::support::Run;

#[test]
fn members_removed_on_two_sides_of_a_partition_read_nothing_after_it_heals() {
    let mut run = Run::start(4, 4);
    run.promote(1);
    run.apply(Step::Partition([Device(0), Device(3), Relay(0), Relay(1)].into(), Direction::Both));
    run.remove(0, 2);
    run.remove(1, 3);
    run.wait(8000);
    let during = [run.send(0), run.send(1)];
    run.wait_until(|run| run.is_applied(3, during[0]) && run.is_applied(2, during[1]));

    run.apply(Step::Heal);
    run.wait_until(|run| run.is_applied(1, during[0]) && run.is_applied(0, during[1]));
    let after = [run.send(0), run.send(1)];
    run.wait(1000);
    run.transfer(0, 2);
    run.transfer(0, 3);
    assert!(run.finish().get_count("decryptions that must fail") > 0);
    assert_eq!(run.filter_members(0, 0..4), [0, 1]);
    for device in [2, 3] {
        assert!(after.iter().all(|&message| !run.is_applied(device, message)));
    }
}

#[test]
fn joiner_catches_up_after_a_concurrent_rotation_whose_author_never_returns() {
    let mut run = Run::start(4, 3);
    run.promote(1);
    run.set_offline(&[0], true);
    run.grant(0, 3);
    run.rotate(1);
    let concurrent = run.send(1);
    run.wait(1000);
    run.apply(Step::Destroy(1));

    run.set_offline(&[0], false);
    run.wait(2000);
    let reply = run.reply(2, concurrent);
    run.finish();
    assert_eq!(run.list_shown(3), [reply]);
    assert_eq!(run.get_status(3).held, 0);
}

#[test]
fn member_and_device_that_come_and_go_while_a_sender_is_offline_read_nothing_of_it() {
    let mut run = Run::start(3, 2);
    run.set_offline(&[1], true);
    let draft = run.send(1);
    run.grant(0, 2);
    run.apply(Step::LinkDevice(0));
    let earlier = run.send(0);
    run.wait_until(|run| run.is_applied(2, earlier) && run.is_applied(3, earlier));
    run.remove(0, 2);
    run.apply(Step::Revoke { device: 0, target: 3 });
    run.wait(1000);

    run.set_offline(&[1], false);
    run.wait_until(|run| run.is_applied(0, draft));
    for device in [2, 3] {
        run.transfer(0, device);
    }
    run.finish();
    assert!(!run.is_applied(2, draft) && !run.is_applied(3, draft));
}

#[test]
fn removed_admin_cannot_admit_another_user_and_one_regrant_undoes_its_removal() {
    check_changes_by_removed_admin(1000);
}

#[test]
fn removed_admin_cannot_admit_another_user_before_the_remover_has_synced() {
    check_changes_by_removed_admin(0);
}

fn check_changes_by_removed_admin(delay_ms: u64) {
    let mut run = Run::start(4, 3);
    run.promote(1);
    run.set_offline(&[1], true);
    run.remove(0, 1);
    // Until device 0 has synced and ratified, it cannot tell a backdated grant from a saved one.
    run.wait(delay_ms);
    run.grant(1, 3);
    run.remove(1, 2);
    run.set_offline(&[1], false);
    run.wait(3000);
    assert!(run.filter_members(0, 3..4).is_empty(), "the removed admin's grantee is a member");
    assert_eq!(run.filter_members(0, 0..4), [0]);

    run.grant(0, 2);
    let message = run.send(0);
    run.finish();
    assert_eq!(run.filter_members(2, 0..4), [0, 2]);
    assert!(run.is_applied(2, message) && !run.is_applied(3, message));
}

#[test]
fn revoked_device_that_restores_a_backup_backdates_only_void_grants_and_marked_messages() {
    let mut run = Run::start(3, 2);
    let phone = 3;
    run.apply(Step::LinkDevice(0));
    run.wait(2000);
    let honest = run.send(phone);
    run.wait(1000);
    run.apply(Step::BackUp(Device(phone)));
    run.apply(Step::Revoke { device: 0, target: phone });
    run.wait(1000);

    let thief = 4;
    run.apply(Step::ForkBackup(phone));
    run.grant(thief, 2);
    let backdated = run.send(thief);
    run.transfer(thief, 1);
    run.wait(2000);
    let later = run.send(1);
    run.finish();
    for device in [0, 1] {
        assert_eq!(run.filter_members(device, 0..3), [0, 1]);
        let marks = run.list_messages(device).into_iter().map(|message| message.after_removal);
        let mut marks: Vec<_> = run.list_shown(device).into_iter().zip(marks).collect();
        marks.sort_unstable();
        assert_eq!(marks, [(honest, false), (backdated, true), (later, false)]);
    }
}

#[test]
fn revocation_that_lists_heads_that_never_arrive_takes_effect() {
    let mut run = Run::start(3, 2);
    let phone = 3;
    run.apply(Step::LinkDevice(0));
    run.wait(2000);
    let tablet = 4;
    run.apply(Step::LinkDevice(0));
    run.wait(2000);
    run.set_offline(&[phone, tablet], true);
    run.grant(phone, 2);
    run.transfer(phone, tablet);
    run.apply(Step::Revoke { device: tablet, target: phone });
    // Only the log leaves the two devices, and not the grant that it lists.
    let mut notices = run.export_events(tablet).unwrap();
    notices.retain(|envelope| envelope.topic() != run.get_group_id(0));
    run.import(0, &notices);
    run.apply(Step::Destroy(phone));
    run.apply(Step::Destroy(tablet));

    let message = run.send(0);
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
    assert_eq!((run.filter_members(1, 0..3), run.get_status(1).held), (vec![0, 1], 0));
}

#[test]
fn readmitted_member_reads_nothing_from_its_absence() {
    let mut run = Run::start(2, 2);
    let before = run.send(0);
    run.wait(1000);
    run.remove(0, 1);
    let during = run.send(0);
    run.wait(1000);
    run.grant(0, 1);
    let after = run.reply(0, during);
    run.finish();
    assert_eq!(run.list_shown(1), [before, after]);
}

#[test]
fn draft_of_a_member_that_was_removed_meanwhile_fails_with_its_text() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    let draft = run.send(1);
    run.remove(0, 1);
    run.wait(1000);
    run.finish();
    assert_eq!(run.get_operation_state(draft), OperationState::Failed);
}

#[test]
fn removal_in_a_partition_marks_only_what_its_other_side_has_not_saved() {
    for seed in 0..8 {
        let mut run = Run::start_with(&Setup { seed, relay_count: 4, ..Setup::default() }, 2, 2);
        let side = [Relay(0), Relay(1), Device(0)];
        run.apply(Step::Partition(side.into(), Direction::Both));
        run.wait(10_000);
        let saved = run.send(1);
        run.wait_until(|run| run.get_operation_state(saved) == OperationState::Saved);
        run.set_offline(&[1], true);
        run.remove(0, 1);
        run.wait(5000);
        run.apply(Step::Heal);
        run.wait(30_000);
        run.send(1);
        run.transfer(1, 0);
        let marks = Vec::from_iter(run.list_messages(0).iter().map(|it| it.after_removal));
        assert_eq!(marks, [false, true], "seed {seed}");
        run.finish();
    }
}

#[test]
fn removal_marks_later_messages_while_two_relays_are_down() {
    let mut run = Run::start_with(&Setup { relay_count: 6, ..Setup::default() }, 3, 3);
    run.set_offline(&[1], true);
    (0..2).for_each(|relay| run.apply(Step::Crash(Relay(relay), CrashKind::Kill)));
    run.wait(8000);
    run.send(1);
    run.remove(0, 1);
    run.wait(20_000);
    run.send(1);
    let envelopes = run.export_events(1).unwrap();
    run.import(2, &envelopes);
    let marks = Vec::from_iter(run.list_messages(2).iter().map(|it| it.after_removal));
    assert_eq!(marks, [false, true]);
    run.finish();
}

#[test]
fn listed_joiner_joins_although_its_admin_is_destroyed_at_once() {
    use hoska_sim::scenario::{LinkProfile, Node};

    for seed in 0..6 {
        let mut run = Run::start_with(&Setup { seed, ..Setup::default() }, 3, 2);
        let uplink_bytes_per_second = 1000.try_into().unwrap();
        let link = LinkProfile { uplink_bytes_per_second, ..LinkProfile::MOBILE_2G };
        run.apply(Step::SetLink(Node::Device(0), Some(link)));
        run.apply(Step::Grant { device: 0, group: 0, target: 2, is_admin: false });
        run.wait_until(|run| run.is_in_roster(1, 0, 2));
        run.apply(Step::Destroy(0));
        // Before any member's turn or message, so only the admin's own upload can have invited it.
        run.wait(2000);
        assert!(run.is_in_roster(2, 0, 2), "seed {seed}: the joiner has not joined");
        let message = run.send(1);
        run.finish();
        assert_eq!(run.list_shown(2), [message]);
    }
}

/// An expected failure: a lookup reads the whole inbox, and drafts wait for it.
#[test]
#[should_panic(expected = "late for the draft of message 0")]
fn filled_revocation_inbox_delays_no_addition() {
    let mut run = Run::start(4, 2);
    run.apply(Step::LinkDevice(2));
    run.wait(3000);
    run.fill_revocation_inbox(2, 3, 64);
    run.restart_on_2g(0);
    run.wait(10_000);
    run.grant(0, 2);
    run.send(0);
    run.wait(15_000);
}
