//! A device that runs from a backup, beside what its original has sent since.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use hoska_device::Environment;
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_wire::{Class, Envelope};

use crate::support::{Peer, build_environment, build_message};

fn build_file(byte: u8) -> NewFile {
    NewFile {
        name: "map".into(),
        media_type: "text/plain".into(),
        bytes: vec![byte; 40_000].into(),
    }
}

fn build_keyed_message(text: &str) -> NewMessage {
    NewMessage { idempotency_key: Some("key".into()), ..build_message(text) }
}

/// Returns what a device has uploaded if it is lost before its chunks.
fn export_without_chunks(peer: &mut Peer) -> Vec<Envelope> {
    peer.export().into_iter().filter(|event| event.header().class != Class::Bulk).collect()
}

fn list_uploads(peer: &mut Peer) -> Vec<Envelope> {
    let uploads = Class::ALL.map(|class| peer.list_uploads(class, 0, 1000, usize::MAX).unwrap());
    uploads.into_iter().flatten().map(|upload| upload.envelope).collect()
}

fn read_files(peer: &mut Peer, group: GroupId) -> Vec<AttachmentContent> {
    let messages = peer.get_messages(group).into_iter().filter(|it| it.attachment.is_some());
    messages.map(|message| peer.read_attachment(group, message.event_id).unwrap()).collect()
}

fn to_content(file: NewFile) -> AttachmentContent {
    AttachmentContent::Complete(file.bytes.to_vec())
}

#[test]
fn restored_device_uploads_the_chunks_that_the_message_of_its_original_names() {
    for is_in_backup in [true, false] {
        let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob]);
        let send =
            |peer: &mut Peer| peer.send_file(group, build_keyed_message("map"), build_file(1));
        if is_in_backup {
            send(&mut bob).unwrap();
        }
        let mut restored = bob.restore_backup("restored");
        send(&mut bob).unwrap();
        alice.deliver(export_without_chunks(&mut bob));
        alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();

        restored.pull(&mut alice);
        restored.finish_sync(group);
        send(&mut restored).unwrap();
        alice.deliver(list_uploads(&mut restored));
        assert_eq!(read_files(&mut alice, group), [to_content(build_file(1))]);
        carol.pull(&mut alice);
        assert_eq!(carol.get_messages(group), []);
    }
}

#[test]
fn file_is_read_from_a_hidden_copy_if_the_shown_one_has_no_chunks() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    bob.send_file(group, build_message("map"), build_file(1)).unwrap();
    let mut restored = bob.open_snapshot("restored");
    alice.remove(group, &mut carol);
    restored.pull(&mut alice);
    alice.deliver(export_without_chunks(&mut bob));
    alice.pull(&mut restored);
    assert_eq!(read_files(&mut alice, group), [to_content(build_file(1))]);
}

#[test]
fn cancelled_draft_does_not_hide_the_message_that_has_reused_its_key() {
    for has_file in [false, true] {
        let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob]);
        let send = |peer: &mut Peer, number: u8| match has_file {
            true => peer.send_file(group, build_keyed_message("map"), build_file(number)).unwrap(),
            false => peer.queue_draft(group, build_keyed_message(&number.to_string())),
        };
        let cancelled = send(&mut bob, 1);
        let mut restored = bob.open_snapshot("restored");
        bob.discard_operation(cancelled).unwrap();
        send(&mut bob, 2);
        alice.pull(&mut bob);
        alice.pull(&mut restored);
        assert_eq!(alice.get_messages(group).len(), 2);
        assert_eq!(alice.count_feed_entries(|entry| entry.is_duplicate), 0);
    }
}

#[test]
fn copy_that_comes_first_in_display_order_keeps_the_read_state_and_the_dismissal() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    bob.queue_draft(group, NewMessage { urgent: true, ..build_message("evacuate") });
    let mut restored = bob.open_snapshot("restored");
    alice.send_text(group, "status");
    bob.pull(&mut alice);
    alice.pull(&mut bob);
    let first = alice.get_messages(group)[1].event_id;
    alice.mark_messages_read(group, &[first]).unwrap();
    alice.dismiss_urgent_marks(&[first]).unwrap();

    alice.pull(&mut restored);
    assert!(alice.get_messages(group).iter().all(|message| message.event_id != first));
    let summary = alice.get_group_summary(group).unwrap();
    assert_eq!((summary.unread_count, summary.urgent_count), (0, 0));
}

#[test]
fn copy_that_is_marked_after_a_removal_does_not_hide_the_saved_one() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    bob.queue_draft(group, NewMessage { urgent: true, ..build_message("evacuate") });
    let mut restored = bob.open_snapshot("restored");
    alice.send_text(group, "status");
    bob.pull(&mut alice);
    alice.pull(&mut bob);
    alice.remove(group, &mut bob);
    alice.finish_sync(group);
    carol.pull(&mut restored);
    alice.pull(&mut restored);
    carol.pull(&mut alice);
    for peer in [&mut alice, &mut carol] {
        assert_eq!(peer.get_texts(group), ["status", "evacuate"]);
        assert!(peer.get_late_texts(group).is_empty());
        assert_eq!(list_commands(peer, group, 0).len(), 1);
        assert_eq!(peer.get_group_summary(group).unwrap().urgent_count, 1);
    }
}

/// Returns the urgent messages on which the steps of `docs/embedding.md` act, from `after` on.
fn list_commands(peer: &mut Peer, group: GroupId, after: Sequence) -> BTreeSet<EventId> {
    let entries = peer.read_feed(after, MAX_PAGE_LENGTH).unwrap().into_iter();
    let entries = entries.filter(|it| it.kind == EventKind::Message && !it.is_duplicate);
    let messages = entries.map(|entry| peer.get_message(group, entry.event_id).unwrap());
    messages.filter(|it| it.urgent && !it.after_removal).map(|it| it.event_id).collect()
}

#[test]
fn marks_of_copies_rewrite_no_feed_entry_and_every_reader_acts_once() {
    for is_removal_last in [false, true] {
        let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
        bob.queue_draft(group, NewMessage { urgent: true, ..build_message("evacuate") });
        let mut restored = bob.open_snapshot("restored");
        alice.send_text(group, "status");
        bob.pull(&mut alice);
        alice.pull(&mut bob);
        let saved_id = alice.get_messages(group)[1].event_id;
        let earlier = alice.export();
        alice.remove(group, &mut bob);
        alice.finish_sync(group);
        let without_copy = alice.export().into_iter().filter(|it| it.id() != saved_id).collect();
        let second_batch = if is_removal_last { earlier } else { without_copy };

        let (mut feed, mut commands) = (Vec::<FeedEntry>::new(), BTreeSet::new());
        for batch in [restored.export(), second_batch, alice.export()] {
            carol.deliver(batch);
            let after = feed.last().map_or(0, |entry| entry.sequence);
            commands.extend(list_commands(&mut carol, group, after));
            feed.extend(carol.read_feed(after, MAX_PAGE_LENGTH).unwrap());
            assert_eq!(carol.read_feed(0, MAX_PAGE_LENGTH).unwrap(), feed);
        }
        assert_eq!(commands.len(), 1);
        assert!(carol.is_event_marked(*commands.first().unwrap()).unwrap());
        assert_eq!(list_commands(&mut carol, group, 0), commands);
    }
}

/// Returns an admin, a member with a draft, a copy of the member's store, the group and the draft.
fn copy_with_draft() -> ([Peer; 3], GroupId, OperationId) {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let id = bob.queue_draft(group, build_message("draft"));
    let restored = bob.restore_backup("restored");
    ([alice, bob, restored], group, id)
}

fn get_state(peer: &mut Peer, id: OperationId) -> OperationState {
    peer.get_operation(id).unwrap().state
}

#[test]
fn restored_draft_is_never_sealed_and_blocks_no_later_send() {
    let ([_, _, mut restored], group, id) = copy_with_draft();
    restored.export();
    assert!(restored.get_operation(id).unwrap().error.unwrap().contains("send it again"));
    restored.mark_synced(group);
    restored.finish_work();
    let later_id = restored.queue_draft(group, build_message("in a partition"));
    assert_eq!(get_state(&mut restored, later_id), OperationState::Sealed);
    assert_eq!(get_state(&mut restored, id), OperationState::Queued);

    let mut restored = restored.restart("restarted");
    restored.finish_sync(group);
    assert_eq!(restored.get_texts(group), ["in a partition"]);
    assert_eq!(get_state(&mut restored, id), OperationState::Failed);
    assert_eq!(restored.edit_operation(id, None).unwrap().fields.text, "draft");
}

#[test]
fn restored_draft_fails_although_relays_never_confirm_the_history() {
    let ([_, _, restored], group, id) = copy_with_draft();
    let (directory, seconds) = (restored.close(), Arc::new(AtomicU64::new(0)));
    let clock_seconds = Arc::clone(&seconds);
    let clock = move || UNIX_EPOCH + Duration::from_secs(clock_seconds.load(Ordering::Relaxed));
    let environment = Environment { clock: Box::new(clock), ..build_environment("restarted") };
    let mut restored = Peer::open_with_environment(directory, environment);
    restored.mark_synced(group);
    restored.finish_work();
    assert_eq!(get_state(&mut restored, id), OperationState::Queued);
    let delay = restored.get_request_delay().unwrap();
    seconds.store(3, Ordering::Relaxed);
    restored.poll_requests(delay).unwrap();
    restored.finish_work();
    assert_eq!(get_state(&mut restored, id), OperationState::Failed);
}

#[test]
fn leave_does_not_overtake_a_restored_draft() {
    let ([_, mut bob, mut restored], group, id) = copy_with_draft();
    let user_id = bob.get_user_id();
    let error = restored.remove_member(group, user_id, None).unwrap_err();
    assert!(error.to_string().contains("from a backup"), "{error}");
    restored.discard_operation(id).unwrap();
    restored.remove_member(group, user_id, None).unwrap();

    bob.remove_member(group, user_id, None).unwrap();
    let mut restored = bob.restore_backup("with a queued leave");
    restored.finish_sync(group);
    assert!(restored.get_group(group).unwrap().queued_changes[0].error.is_some());
    assert_eq!(restored.get_member_names(group), ["alice", "bob"]);
}

#[test]
fn store_that_is_rolled_back_in_place_does_not_seal_a_cancelled_draft() {
    for is_edited in [false, true] {
        let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob]);
        let mut earlier = bob.open_snapshot("before the draft");
        let id = bob.queue_draft(group, build_keyed_message("cancelled"));
        bob.queue_draft(group, build_message("kept"));
        let mut snapshot = bob.open_snapshot("snapshot");
        match is_edited {
            true => drop(bob.edit_operation(id, None).unwrap()),
            false => bob.discard_operation(id).unwrap(),
        }
        earlier.queue_draft(group, build_keyed_message("same key"));
        for (peer, expected_text) in [(&mut snapshot, "kept"), (&mut earlier, "same key")] {
            peer.deliver(list_uploads(&mut bob));
            peer.finish_sync(group);
            assert_eq!(peer.get_texts(group), [expected_text]);
        }
        assert_eq!(get_state(&mut snapshot, id), OperationState::Failed);
    }
}

#[test]
fn store_that_is_rolled_back_in_place_warns_once_a_later_message_of_its_own_arrives() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let [mut snapshot, mut restored] =
        [alice.open_snapshot("snapshot"), alice.restore_backup("restored")];
    assert_eq!(snapshot.get_identity().unwrap().warning, None);
    alice.send_text(group, "later");
    [&mut snapshot, &mut restored].into_iter().for_each(|peer| peer.pull(&mut alice));
    alice.pull(&mut snapshot);
    let mut snapshot = snapshot.restart("restarted");
    assert!(snapshot.get_identity().unwrap().warning.is_some_and(|it| it.contains("rolled back")));
    for peer in [&mut alice, &mut restored] {
        assert_eq!(peer.get_identity().unwrap().warning, None);
    }
}

#[test]
fn restored_draft_is_not_sealed_for_a_later_member() {
    let ([mut alice, _, mut restored], group, id) = copy_with_draft();
    alice.add_members(group, &[Peer::create_user("carol").get_contact()], Role::Member).unwrap();
    restored.pull(&mut alice);
    restored.finish_sync(group);
    assert_eq!(get_state(&mut restored, id), OperationState::Failed);
}

#[test]
fn restored_draft_that_has_failed_is_completed_by_its_message() {
    let ([mut alice, mut bob, mut restored], group, id) = copy_with_draft();
    alice.remove(group, &mut bob);
    restored.pull(&mut alice);
    assert_eq!(get_state(&mut restored, id), OperationState::Failed);
    restored.pull(&mut bob);
    // Only the device that has sealed a message knows its evidence.
    let expected = Operation { sealed_unsynced: false, ..bob.get_operation(id).unwrap() };
    assert_eq!(restored.get_operation(id).unwrap(), expected);
}

#[test]
fn copied_directory_refuses_a_reset_and_fails_its_queued_additions() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let group = phone.create_group_with(&mut []);
    phone.queue_draft(group, build_message("draft"));
    phone.add_members(group, &[Peer::create_user("carol").get_contact()], Role::Member).unwrap();
    let mut copy = phone.restore_backup("copy");
    assert!(copy.get_group(group).unwrap().queued_changes[0].error.is_some());
    copy.reset_devices(&recovery_key, &[]).unwrap_err();
    phone.restart("restarted").reset_devices(&recovery_key, &[]).unwrap();
}

#[test]
fn sequence_of_the_original_skips_no_event_of_a_restored_store() {
    let ([_, mut bob, restored], group, _) = copy_with_draft();
    bob.send_messages(group, vec![build_message("lost"); 20]).unwrap();
    bob.export();
    let mut restored = restored.restart("restarted");
    let applied_count = restored.get_status().unwrap().applied;
    restored.send_messages(group, vec![build_message("new"); 30]).unwrap();
    let mut cursor = restored.start_export(bob.get_feed_sequence()).unwrap();
    assert_eq!(restored.read_export(&mut cursor).unwrap().len(), 30);
    assert_eq!(restored.read_feed(bob.get_feed_sequence(), 100).unwrap().len(), 30);
    assert_eq!(restored.restart("again").get_status().unwrap().applied, applied_count + 30);
}

#[test]
fn sequence_of_another_restored_store_is_refused() {
    let ([_, mut bob, mut first], group, _) = copy_with_draft();
    let mut second = bob.restore_backup("second");
    let sequences = [&mut first, &mut second].map(|peer| {
        peer.send_text(group, "new");
        peer.get_feed_sequence()
    });
    let mut third = first.restore_backup("third");
    third.send_text(group, "newest");
    assert_eq!(third.read_feed(sequences[0], 100).unwrap().len(), 1);
    for (peer, index) in [(&mut first, 1), (&mut second, 0), (&mut third, 1), (&mut bob, 0)] {
        peer.start_export(sequences[index]).unwrap_err();
        peer.read_feed(sequences[index], 100).unwrap_err();
    }
}

#[test]
fn void_removal_does_not_reactivate_a_draft_of_a_copy() {
    for is_snapshot in [false, true] {
        let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut carol]);
        alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
        admin.pull(&mut alice);
        alice.remove(group, &mut admin);
        alice.finish_sync(group);
        let id = carol.queue_draft(group, build_message("cancelled"));
        admin.remove(group, &mut carol);
        carol.pull(&mut admin);
        let mut copy =
            if is_snapshot { carol.open_snapshot("copy") } else { carol.restore_backup("copy") };
        if is_snapshot {
            carol.discard_operation(id).unwrap();
            copy.deliver(list_uploads(&mut carol));
        }
        alice.pull(&mut admin);
        alice.finish_sync(group);
        alice.readmit_users(group, &[carol.get_user_id()]).unwrap();
        copy.pull(&mut alice);
        copy.finish_sync(group);
        assert!(copy.get_group_summary(group).unwrap().is_member);
        assert_eq!(get_state(&mut copy, id), OperationState::Failed);
    }
}

#[test]
fn store_that_is_rolled_back_in_place_does_not_seal_a_cancelled_addition() {
    let [mut alice, mut carol] = ["alice", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.queue_draft(group, build_message("draft"));
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    let mut snapshot = alice.open_snapshot("snapshot");
    alice.cancel_addition(group, carol.get_user_id(), false).unwrap();
    snapshot.deliver(list_uploads(&mut alice));
    snapshot.finish_sync(group);
    assert_eq!(snapshot.get_member_names(group), ["alice"]);
    assert!(snapshot.get_group(group).unwrap().queued_changes[0].error.is_some());
}

#[test]
fn cancellation_fails_only_its_own_user_and_call() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let clock = Box::new(|| UNIX_EPOCH + Duration::from_secs(1));
    let environment = Environment { clock, ..build_environment("later") };
    let mut restored =
        Peer::open_with_environment(alice.restore_backup("restored").close(), environment);
    for peer in [&mut alice, &mut restored] {
        peer.queue_draft(group, build_message("draft"));
        peer.add_members(group, &[bob.get_contact(), carol.get_contact()], Role::Member).unwrap();
    }
    let mut snapshot = alice.open_snapshot("snapshot");
    alice.cancel_addition(group, carol.get_user_id(), false).unwrap();
    for peer in [&mut snapshot, &mut restored] {
        peer.deliver(list_uploads(&mut alice));
        peer.export();
    }
    assert_eq!(snapshot.get_member_names(group), ["alice", "bob"]);
    assert_eq!(restored.get_member_names(group), ["alice", "bob", "carol"]);
}

#[test]
fn restored_removal_from_all_groups_fails_visibly() {
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    admin.pull(&mut alice);
    assert_eq!(alice.remove_user(bob.get_user_id()).unwrap(), []);
    admin.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    for is_repeated in [false, true] {
        let mut restored = alice.restore_backup("restored");
        restored.pull(&mut admin);
        restored.finish_sync(group);
        let details = restored.get_group(group).unwrap();
        assert_eq!((details.members.len(), details.summary.restored_count), (3, 1));
        let change = &details.queued_changes[0];
        assert!(change.is_removal && change.name == "bob" && change.error.is_some());
        match is_repeated {
            true => assert_eq!(restored.remove_user(bob.get_user_id()).unwrap(), [group]),
            false => restored.cancel_addition(group, bob.get_user_id(), true).unwrap(),
        }
        assert_eq!(restored.get_group(group).unwrap().queued_changes, []);
    }
}

#[test]
fn restored_requests_are_counted_until_the_events_of_the_original_arrive() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.queue_draft(group, build_message("draft"));
    let cancelled = alice.queue_draft(group, build_message("cancelled"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    alice.rename_group(group, "North").unwrap();
    let mut restored = alice.restore_backup("restored");
    assert_eq!(restored.get_group_summary(group).unwrap().restored_count, 3);
    restored.finish_sync(group);
    assert_eq!(restored.get_group_summary(group).unwrap().restored_count, 3);
    for peer in [&mut alice, &mut restored] {
        peer.discard_operation(cancelled).unwrap();
    }
    restored.pull(&mut alice);
    let details = restored.get_group(group).unwrap();
    assert_eq!(details.summary.restored_count, 0);
    assert_eq!((details.queued_changes, details.queued_rename), (vec![], None));
}

#[test]
fn send_behind_a_queued_leave_is_refused() {
    let ([_, mut bob, _], group, _) = copy_with_draft();
    let user_id = bob.get_user_id();
    bob.remove_member(group, user_id, None).unwrap();
    let error = bob.send_messages(group, vec![build_message("late")]).unwrap_err();
    assert!(error.to_string().contains("leave"), "{error}");
}

#[test]
fn copy_over_the_own_files_does_not_seal_a_draft_that_was_cancelled_offline() {
    let ([_, bob, _], group, id) = copy_with_draft();
    let directory = bob.close();
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let files = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    let mut bob = Peer::open(directory, "restarted");
    assert_eq!(bob.get_operation(id).unwrap().error, None);
    bob.discard_operation(id).unwrap();
    let directory = bob.close();
    files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    let mut bob = Peer::open(directory, "overwritten");
    bob.queue_draft(group, build_message("later"));
    let mut bob = bob.restart("restarted again");
    bob.finish_sync(group);
    assert_eq!(bob.get_texts(group), ["later"]);
    assert_eq!(get_state(&mut bob, id), OperationState::Failed);
}

#[test]
fn copy_from_the_last_run_does_not_seal_a_cancelled_draft_even_if_later_files_are_deleted() {
    for deletes_later_files in [false, true] {
        let ([_, bob, _], group, id) = copy_with_draft();
        let directory = bob.close();
        let path = directory.path().to_owned();
        let list_paths = || Vec::from_iter(path.read_dir().unwrap().map(|it| it.unwrap().path()));
        let mut bob = Peer::open(directory, "restarted");
        let read_file = |path| (std::fs::read(&path).unwrap(), path);
        let files = Vec::from_iter(list_paths().into_iter().map(read_file));
        bob.discard_operation(id).unwrap();
        let directory = bob.close();
        for path in list_paths() {
            if deletes_later_files && files.iter().all(|file| file.1 != path) {
                std::fs::remove_file(path).unwrap();
            }
        }
        files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        let mut bob = Peer::open(directory, "overwritten");
        bob.finish_sync(group);
        assert_eq!(get_state(&mut bob, id), OperationState::Failed, "{deletes_later_files}");
    }
}

#[test]
fn disk_image_refuses_a_reset_once_it_has_a_message_of_its_original() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let group = phone.create_group_with(&mut []);
    let mut image = phone.open_snapshot("image");
    phone.send_text(group, "after the image");
    image.pull(&mut phone);
    phone.pull(&mut image);
    image.reset_devices(&recovery_key, &[]).unwrap_err();
    phone.reset_devices(&recovery_key, &[]).unwrap();
}
