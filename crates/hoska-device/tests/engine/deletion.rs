use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_device::{DeletionCursor, Error};
use hoska_wire::Class;

use crate::support::{Peer, build_message, withhold};

/// Returns the bytes by which the store has shrunk.
fn delete_content(peer: &mut Peer, deletion: Deletion, is_forced: bool) -> Result<u64, Error> {
    let (size, mut next) = (peer.get_store_size()?, Some(DeletionCursor::default()));
    while let Some(cursor) = next {
        next = peer.run_deletion_step(deletion, is_forced, cursor)?;
    }
    while peer.run_shrinking_step()? {}
    Ok(size.saturating_sub(peer.get_store_size()?))
}

fn send_file(sender: &mut Peer, group_id: GroupId) -> EventId {
    let bytes = vec![7; 1 << 20].into();
    let file = NewFile { name: "map".into(), media_type: "text/plain".into(), bytes };
    let operation_id = sender.send_file(group_id, build_message("map"), file).unwrap();
    sender.start_export(0).unwrap();
    sender.get_operation(operation_id).unwrap().event_id.unwrap()
}

#[test]
fn deleted_conversation_keeps_its_feed_and_its_messages_never_return() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    alice.send_messages(group_id, vec![build_message(&"x".repeat(300)); 3000]).unwrap();
    let parent = alice.send(group_id, NewMessage { urgent: true, ..build_message("parent") });
    bob.pull(&mut alice);
    let unsaved = bob.send_text(group_id, "unsaved");
    let deletion = Deletion::Conversation { group_id };
    assert!(matches!(delete_content(&mut bob, deletion, true), Err(Error::NotPermitted(_))));
    alice.remove(group_id, &mut bob);
    bob.pull(&mut alice);

    let (feed, status) = (bob.read_feed(0, MAX_PAGE_LENGTH).unwrap(), bob.get_status().unwrap());
    let digests = bob.list_digests(group_id, Class::Message).unwrap();
    assert!(delete_content(&mut bob, deletion, false).unwrap() > 3000 * 300);
    let mut bob = bob.restart("restarted");
    bob.pull(&mut alice);
    assert_eq!(bob.list_groups().unwrap(), []);
    assert_eq!(bob.read_feed(0, MAX_PAGE_LENGTH).unwrap(), feed);
    assert_eq!(bob.get_status().unwrap(), status);
    assert_eq!(bob.list_digests(group_id, Class::Message).unwrap(), digests);
    assert_eq!(bob.load_envelopes(&[parent]).unwrap(), []);
    let messages = bob.export().into_iter().filter(|event| event.header().class != Class::Control);
    assert_eq!(Vec::from_iter(messages.map(|event| event.id())), [unsaved]);

    alice.add_members(group_id, &[bob.get_contact()], Role::Member).unwrap();
    alice.send(group_id, NewMessage { parent: Some(parent), ..build_message("reply") });
    bob.pull(&mut alice);
    assert_eq!(bob.list_groups().unwrap()[0].unread_count, 1);
    assert_eq!(bob.get_texts(group_id), ["unsaved", "reply"]);
}

#[test]
fn only_copy_of_a_file_is_not_deleted_and_an_import_restores_a_deleted_one() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    let event_id = send_file(&mut alice, group_id);
    let (file, files) = (Deletion::File { group_id, event_id }, Deletion::Files { group_id });
    assert!(matches!(delete_content(&mut alice, file, true), Err(Error::NotPermitted(_))));
    delete_content(&mut alice, files, true).unwrap();
    let content = alice.read_attachment(group_id, event_id).unwrap();
    assert!(matches!(content, AttachmentContent::Complete(_)));

    bob.import(alice.export()).unwrap();
    // The chunks, their message, and two control events and an announcement that the device had.
    assert!(matches!(delete_content(&mut bob, files, false), Err(Error::UnsavedImports(68))));
    bob.finish_forwarding(group_id).unwrap();
    assert!(delete_content(&mut bob, files, false).unwrap() >= 1 << 20);
    let deleted = AttachmentContent::Partial { received_count: 0, chunk_count: 64 };
    assert_eq!(bob.read_attachment(group_id, event_id).unwrap(), deleted);
    let sequence = bob.get_feed_sequence();
    bob.import(alice.export()).unwrap();
    bob.finish_work();
    assert_eq!(bob.read_attachment(group_id, event_id).unwrap(), content);
    assert_eq!((bob.get_feed_sequence(), bob.get_request_delay()), (sequence, None));
}

#[test]
fn deleted_carried_events_are_expired_and_not_requested() {
    let [mut alice, mut carrier] = ["alice", "carrier"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut []);
    send_file(&mut alice, group_id);
    let event_count = carrier.import(alice.export()).unwrap().accepted;
    assert!(delete_content(&mut carrier, Deletion::Carried, true).unwrap() > 1_000_000);
    let Status { held, expired, unsaved_imports, saved_imports, .. } =
        carrier.get_status().unwrap();
    // The notices for Alice's two inboxes are opaque, so they stay and are still uploaded.
    assert_eq!((held, expired, unsaved_imports, saved_imports), (0, event_count - 2, 2, 0));
    assert_eq!(carrier.get_request_delay(), None);

    alice.add_members(group_id, &[carrier.get_contact()], Role::Member).unwrap();
    alice.send_text(group_id, "welcome");
    carrier.pull(&mut alice);
    assert_eq!(carrier.get_texts(group_id), ["welcome"]);
}

#[test]
fn store_that_was_created_without_auto_vacuum_shrinks() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    send_file(&mut alice, group_id);
    bob.pull(&mut alice);
    let directory = bob.close();
    let path = directory.path().join("device.db");
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute_batch("PRAGMA auto_vacuum = NONE; VACUUM").unwrap();
    drop(connection);

    let (size, mut bob) = (path.metadata().unwrap().len(), Peer::open(directory, "reopened"));
    delete_content(&mut bob, Deletion::Files { group_id }, false).unwrap();
    assert!(path.metadata().unwrap().len() < size - 1_000_000);
    assert_eq!(bob.restart("again").get_texts(group_id), ["map"]);
}

/// Returns the creator, a user whose granter was removed concurrently, and their group.
fn drop_user() -> (Peer, Peer, GroupId) {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut []);
    alice.add_members(group_id, &[bob.get_contact()], Role::Admin).unwrap();
    bob.pull(&mut alice);
    alice.remove(group_id, &mut bob);
    alice.finish_sync(group_id);
    bob.add_members(group_id, &[carol.get_contact()], Role::Member).unwrap();
    carol.pull(&mut bob);
    alice.pull(&mut bob);
    alice.finish_sync(group_id);
    carol.pull(&mut alice);
    assert_eq!(carol.get_group_summary(group_id).unwrap().membership, Membership::Dropped);
    (alice, carol, group_id)
}

/// Returns the bytes of all files in the directory of `peer`.
fn read_store_files(peer: &Peer) -> Vec<u8> {
    let paths = peer.directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| !path.ends_with("reserve"));
    paths.flat_map(|path| std::fs::read(path).unwrap()).collect()
}

fn contains_bytes(haystack: &[u8], needle: &[u8]) -> bool {
    haystack.windows(needle.len()).any(|window| window == needle)
}

#[test]
fn dropped_user_can_delete_neither_its_conversation_nor_the_messages_that_it_has_missed() {
    let (mut alice, mut carol, group_id) = drop_user();
    alice.send_text(group_id, "missed");
    carol.pull(&mut alice);
    let result = delete_content(&mut carol, Deletion::Conversation { group_id }, true);
    assert!(matches!(result, Err(Error::NotPermitted(_))));
    delete_content(&mut carol, Deletion::Carried, true).unwrap();
    assert_eq!(carol.get_status().unwrap().expired, 0);
}

#[test]
fn conversation_with_a_failed_send_or_a_composition_is_not_deleted() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    let operation_id = bob.queue_draft(group_id, build_message("unsent"));
    alice.remove(group_id, &mut bob);
    bob.pull(&mut alice);
    let deletion = Deletion::Conversation { group_id };
    assert!(matches!(delete_content(&mut bob, deletion, true), Err(Error::NotPermitted(_))));
    bob.edit_operation(operation_id, None).unwrap();
    assert!(matches!(delete_content(&mut bob, deletion, false), Err(Error::NotPermitted(_))));
    assert_eq!(bob.get_composition(group_id).unwrap().fields.text, "unsent");
    delete_content(&mut bob, deletion, true).unwrap();
}

#[test]
fn deleted_conversation_returns_with_a_message_that_arrives_later() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    alice.send_text(group_id, "deleted");
    let late_id = alice.send(group_id, NewMessage { urgent: true, ..build_message("late") });
    alice.remove(group_id, &mut bob);
    let (envelopes, late) = withhold(alice.export(), late_id);
    bob.deliver(envelopes);
    delete_content(&mut bob, Deletion::Conversation { group_id }, false).unwrap();
    bob.import(vec![late]).unwrap();
    assert_eq!(bob.get_group_summary(group_id).unwrap().urgent_count, 1);
    assert_eq!(bob.get_texts(group_id), ["late"]);
}

#[test]
fn deleted_conversation_is_downloaded_after_a_grant_and_a_removal_in_one_batch() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    alice.remove(group_id, &mut bob);
    bob.pull(&mut alice);
    delete_content(&mut bob, Deletion::Conversation { group_id }, false).unwrap();
    alice.add_members(group_id, &[bob.get_contact()], Role::Member).unwrap();
    alice.remove(group_id, &mut bob);
    bob.pull(&mut alice);
    let interests = bob.list_topics().unwrap();
    assert!(interests.iter().any(|it| it.topic == group_id && it.message_epochs.is_some()));
}

#[test]
fn conversation_is_deleted_after_a_readmission_has_restored_a_message() {
    let (mut alice, mut carol, group_id) = drop_user();
    alice.send_text(group_id, "missed");
    carol.pull(&mut alice);
    alice.readmit_users(group_id, &[carol.get_user_id()]).unwrap();
    // The key of the readmission opens the earlier keys, and its message the restoration.
    alice.export().into_iter().for_each(|envelope| carol.deliver(vec![envelope]));
    assert_eq!(carol.get_texts(group_id), ["missed"]);
    assert_eq!(
        carol.count_feed_entries(
            |entry| entry.change == Change::Opaque && entry.kind == EventKind::Message
        ),
        1
    );
    alice.remove(group_id, &mut carol);
    carol.pull(&mut alice);
    delete_content(&mut carol, Deletion::Conversation { group_id }, true).unwrap();
    assert_eq!(carol.list_groups().unwrap(), []);
}

#[test]
fn sealed_drafts_and_deleted_messages_stay_in_no_file() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    let texts = [1, 2000].map(|count| "plaintext of a draft".repeat(count));
    texts
        .iter()
        .cycle()
        .take(50)
        .for_each(|text| _ = alice.queue_draft(group_id, build_message(text)));
    let message = alice.export().into_iter().find(|event| event.header().class == Class::Message);
    let message = message.unwrap();
    let mut alice = alice.restart("restarted");
    assert!(!contains_bytes(&read_store_files(&alice), texts[0].as_bytes()));

    bob.deliver(vec![message.clone()]);
    alice.remove(group_id, &mut bob);
    bob.pull(&mut alice);
    delete_content(&mut bob, Deletion::Conversation { group_id }, false).unwrap();
    assert!(!contains_bytes(&read_store_files(&bob), message.ciphertext()));
}

#[test]
fn cancelled_draft_and_removed_input_stay_in_no_file_of_a_running_device() {
    let mut alice = Peer::create_user("alice");
    let group_id = alice.create_group_with(&mut []);
    let is_stored = |peer: &Peer| contains_bytes(&read_store_files(peer), b"secret address");
    for text in [1, 2000].map(|count| "secret address".repeat(count)) {
        let operation_id = alice.queue_draft(group_id, build_message(&text));
        assert!(is_stored(&alice));
        alice.discard_operation(operation_id).unwrap();
        assert!(!is_stored(&alice));

        let operation_id = alice.queue_draft(group_id, build_message(&text));
        let snapshot = alice.take_snapshot().unwrap();
        alice.discard_operation(operation_id).unwrap();
        drop(snapshot);
        alice.run_pending_work().unwrap();
        alice.send_text(group_id, "after the backup");
        assert!(!is_stored(&alice));

        for remaining_text in ["", "secret"] {
            for text in [&text, remaining_text] {
                let fields = CompositionFields { text: text.into(), ..Default::default() };
                alice.set_composition(group_id, &fields).unwrap();
                assert_eq!(is_stored(&alice), text != remaining_text);
            }
        }

        let file =
            NewFile { name: "a".into(), media_type: "text/plain".into(), bytes: text.into() };
        let file_id = alice.add_composition_file(group_id, file, false).unwrap().file_id;
        assert!(is_stored(&alice));
        alice.remove_composition_file(group_id, &file_id).unwrap();
        assert!(!is_stored(&alice));
    }
}

#[test]
fn incremental_export_has_a_file_that_was_deleted_and_downloaded_again() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let event_id = send_file(&mut alice, group_id);
    bob.pull(&mut alice);
    delete_content(&mut bob, Deletion::Files { group_id }, false).unwrap();
    carol.pull(&mut bob);
    let sequence = bob.get_feed_sequence();
    bob.pull(&mut alice);
    let mut cursor = bob.start_export(sequence).unwrap();
    while let page = bob.read_export(&mut cursor).unwrap()
        && !page.is_empty()
    {
        carol.deliver(page);
    }
    let content = carol.read_attachment(group_id, event_id).unwrap();
    assert!(matches!(content, AttachmentContent::Complete(_)));
}

#[test]
fn file_whose_opaque_chunks_were_deleted_is_downloaded_after_a_readmission() {
    let (mut alice, mut carol, group_id) = drop_user();
    let id = send_file(&mut alice, group_id);
    carol.pull(&mut alice);
    alice.readmit_users(group_id, &[carol.get_user_id()]).unwrap();
    let (chunks, others): (Vec<_>, Vec<_>) =
        alice.export().into_iter().partition(|event| event.header().class == Class::Bulk);
    for envelope in others {
        carol.deliver(vec![envelope]);
        if carol.get_event_state(chunks[0].id()).unwrap() == EventState::Opaque {
            delete_content(&mut carol, Deletion::Files { group_id }, true).unwrap();
        }
    }
    let content = carol.read_attachment(group_id, id).unwrap();
    assert!(matches!(content, AttachmentContent::Partial { received_count: 0, .. }));
    carol.deliver(chunks);
    let content = carol.read_attachment(group_id, id).unwrap();
    assert!(matches!(content, AttachmentContent::Complete(bytes) if bytes == vec![7; 1 << 20]));
}

#[test]
fn interrupted_deletion_leaves_no_urgent_mark_without_its_message() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    let late_id = alice.send(group_id, NewMessage { urgent: true, ..build_message("late") });
    alice.remove(group_id, &mut bob);
    let (envelopes, late) = withhold(alice.export(), late_id);
    bob.deliver(envelopes);
    let deletion = Deletion::Conversation { group_id };
    let cursor = bob.run_deletion_step(deletion, true, DeletionCursor::default()).unwrap();
    bob.deliver(vec![late]);
    assert!(bob.run_deletion_step(deletion, true, cursor.unwrap()).unwrap().is_some());
    assert_eq!(bob.list_urgent_messages(None, 1).unwrap().count, 0);
}
