//! Devices in a network whose relays delete old messages.

use std::ops::Range;

use hoska_sim::scenario::Node::Device;
use hoska_sim::scenario::Step;

use crate::support::Run;

const RETENTION_SECONDS: u32 = 20;
const MESSAGE_COUNT: usize = 60;

/// Lets messages under several keys expire, of which the offline device 2 lacks `MESSAGE_COUNT`.
fn expire_messages() -> (Run, Range<usize>) {
    let mut run = Run::start(4, 3);
    run.apply(Step::SetRetention(RETENTION_SECONDS));
    run.send_many(0, 5);
    run.wait(1000);
    run.set_offline(&[2], true);
    for _ in 0..3 {
        run.send_many(0, MESSAGE_COUNT / 3);
        run.rotate(0);
    }
    run.wait(u64::from(RETENTION_SECONDS) * 1300);
    let messages = 0..run.count_messages();
    assert_eq!(count_stored(&run, &messages), 0);
    (run, messages)
}

/// Lets an export of the offline device 2 seal a message under an expired key, and connects the device.
fn publish_late_message(run: &mut Run) -> Range<usize> {
    let late = run.send_many(2, 1);
    run.export_missing(2, 1);
    run.set_offline(&[2], false);
    run.wait(3000);
    assert_eq!(count_stored(run, &late), 1);
    late
}

fn count_stored(run: &Run, messages: &Range<usize>) -> usize {
    let relays = run.rank_relays(0);
    messages.clone().filter(|&message| relays.iter().any(|&it| run.is_stored(message, it))).count()
}

fn count_missed(run: &mut Run, device: usize) -> usize {
    let group_id = run.get_group_id(0);
    run.engine(device).get_group(group_id).unwrap().missed_count as usize
}

#[test]
fn devices_do_not_upload_expired_messages_even_to_an_empty_relay() {
    let (mut run, expired) = expire_messages();
    for primary in run.rank_relays(0).into_iter().take(3) {
        run.apply(Step::WipeRelay(primary));
        [0, 1].into_iter().for_each(|device| run.apply(Step::ResetConnections(Device(device))));
        run.wait(15_000);
        assert_eq!(count_stored(&run, &expired), 0);
    }
}

#[test]
fn device_that_was_away_learns_how_many_messages_it_missed_and_can_import_them() {
    let (mut run, _) = expire_messages();
    run.grant(0, 3);
    let recent = run.send(0);
    run.set_offline(&[2], false);
    run.wait(3000);
    assert!(run.is_applied(2, recent));
    assert_eq!([1, 2, 3].map(|device| count_missed(&mut run, device)), [0, MESSAGE_COUNT, 0]);
    run.set_offline(&[2], true);
    run.cycle_power(Device(2));
    assert_eq!(count_missed(&mut run, 2), MESSAGE_COUNT);
    run.transfer(1, 2);
    run.wait(100);
    assert_eq!(count_missed(&mut run, 2), 0);
}

#[test]
fn reply_brings_back_its_expired_parent() {
    let (mut run, expired) = expire_messages();
    let reply = run.reply(1, expired.end - 1);
    run.wait(3000);
    run.set_offline(&[0, 1], true);
    run.set_offline(&[2], false);
    run.wait(3000);
    assert!(run.is_applied(2, reply));
    assert_eq!((count_stored(&run, &expired), count_missed(&mut run, 2)), (1, MESSAGE_COUNT - 1));
}

/// Lets a thread of three messages expire, of which the joiner 2 may read only the last.
fn expire_thread(is_retention_set_first: bool) -> (Run, Range<usize>) {
    let mut run = Run::start(3, 2);
    if is_retention_set_first {
        run.apply(Step::SetRetention(RETENTION_SECONDS));
    }
    // Relays compact their logs only if much has expired.
    run.send_many(0, MESSAGE_COUNT);
    let first = run.send(0);
    let second = run.reply(0, first);
    run.wait(1000);
    run.grant(0, 2);
    let third = run.reply(0, second);
    // The next epoch may expire in a later sweep, which must compact the logs too.
    run.send_many(0, MESSAGE_COUNT);
    run.wait_until(|run| run.is_applied(2, third));
    if !is_retention_set_first {
        run.apply(Step::SetRetention(RETENTION_SECONDS));
    }
    run.rotate(0);
    run.wait(u64::from(RETENTION_SECONDS) * 1300);
    assert_eq!(count_stored(&run, &(first..third + 1)), 0);
    (run, first..third + 1)
}

#[test]
fn reply_of_a_joiner_that_lacks_the_top_of_an_expired_thread_is_saved_and_delivered() {
    let (mut run, thread) = expire_thread(false);
    let reply = run.reply(2, thread.end - 1);
    run.wait_until(|run| {
        run.is_applied(0, reply) && count_stored(run, &(thread.start..reply + 1)) == 4
    });
}

#[test]
fn reply_is_saved_although_no_connected_member_has_the_top_of_its_expired_thread() {
    check_reply_without_members(true);
}

#[test]
fn reply_is_saved_although_its_thread_arrived_before_retention_was_set() {
    check_reply_without_members(false);
}

fn check_reply_without_members(is_retention_set_first: bool) {
    let (mut run, thread) = expire_thread(is_retention_set_first);
    run.set_offline(&[0, 1], true);
    let reply = run.reply(2, thread.end - 1);
    run.wait(10_000);
    assert_eq!(count_stored(&run, &(reply..reply + 1)), 1, "the reply is not saved");
}

#[test]
fn imported_message_under_an_expired_key_is_uploaded() {
    let (mut run, _) = expire_messages();
    let late = run.send(2);
    run.transfer(2, 1);
    run.wait_until(|run| run.is_applied(0, late));
}

#[test]
fn import_of_a_recent_message_uploads_no_expired_one() {
    let (mut run, expired) = expire_messages();
    run.set_offline(&[0], true);
    let recent = run.send(0);
    run.transfer(0, 1);
    run.wait(9000);
    assert_eq!([expired, recent..recent + 1].map(|messages| count_stored(&run, &messages)), [0, 1]);
}

#[test]
fn removal_by_an_admin_that_has_missed_expired_messages_marks_only_later_ones() {
    let mut run = Run::start(3, 3);
    run.apply(Step::SetRetention(RETENTION_SECONDS));
    run.promote(2);
    run.send(1);
    run.wait(1000);
    run.set_offline(&[0], true);
    run.send_many(1, 5);
    run.wait(1000);
    run.rotate(2);
    run.wait(u64::from(RETENTION_SECONDS) * 1300);
    run.set_offline(&[1], true);
    run.set_offline(&[0], false);
    run.remove(0, 1);
    run.wait(5000);
    assert_eq!(count_missed(&mut run, 0), 5);
    run.send(1);
    run.transfer(1, 2);
    run.wait(1000);
    let marks = Vec::from_iter(run.list_messages(2).iter().map(|message| message.after_removal));
    assert_eq!(marks.iter().filter(|&&is_marked| is_marked).count(), 1, "{marks:?}");
    assert_eq!(marks.len(), 7);
}

#[test]
fn own_late_message_does_not_reduce_the_missed_count() {
    let (mut run, _) = expire_messages();
    publish_late_message(&mut run);
    assert_eq!(count_missed(&mut run, 2), MESSAGE_COUNT);
}

#[test]
fn late_message_that_expires_after_its_epoch_is_counted() {
    let (mut run, _) = expire_messages();
    run.set_offline(&[1], true);
    let late = publish_late_message(&mut run);
    run.wait(u64::from(RETENTION_SECONDS) * 1300);
    run.set_offline(&[1], false);
    run.wait(3000);
    // Device 1 would get the message if its connected author uploaded it again.
    assert!(!run.is_applied(1, late.start));
    assert_eq!([1, 2].map(|device| count_missed(&mut run, device)), [1, MESSAGE_COUNT]);
}

#[test]
fn missed_count_survives_the_replacement_of_every_disk() {
    let (mut run, _) = expire_messages();
    for primary in run.rank_relays(0).into_iter().take(3) {
        run.apply(Step::WipeRelay(primary));
        run.wait(15_000);
    }
    run.set_offline(&[2], false);
    run.wait(3000);
    assert_eq!(count_missed(&mut run, 2), MESSAGE_COUNT);
}

#[test]
fn import_uploads_a_late_message_that_the_device_has_and_no_relay_has_stored() {
    let (mut run, expired) = expire_messages();
    let reply = run.reply(2, 0);
    let (late, envelopes) = (reply..reply + 1, run.export_missing(2, 1));
    // Relays deliver the forwarding device's reply, and cannot store it without its parent.
    run.import(3, &envelopes);
    run.wait(5000);
    assert!(run.is_applied(1, reply) && count_stored(&run, &late) == 0);
    run.import(1, &envelopes);
    run.wait_until(|run| run.get_status(1).unsaved_imports == 0);
    assert_eq!(count_stored(&run, &late), 1);
    assert_eq!(count_stored(&run, &(expired.end - 20..expired.end)), 0);
}

#[test]
fn carried_reply_to_an_expired_message_is_saved_through_a_member_that_has_the_parent() {
    let (mut run, expired) = expire_messages();
    run.set_offline(&[1], true);
    let reply = run.reply(1, expired.end - 1);
    let envelopes = run.export_missing(1, 0);
    run.import(3, &envelopes);
    run.wait_until(|run| run.is_applied(0, reply) && count_stored(run, &(reply..reply + 1)) == 1);
}
