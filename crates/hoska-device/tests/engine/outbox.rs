use hoska_device::model::*;
use hoska_device::sync::store::{SyncStore, UploadReport};
use hoska_wire::Class;
use hoska_wire::frame::Refusal;

use crate::saving::{build_signers, report_receipts, set_relays};
use crate::support::{Peer, build_message};

#[test]
fn draft_is_sealed_only_after_sync_and_excludes_a_member_removed_meanwhile() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let operation_id = bob.queue_draft(group, build_message("secret"));
    let mut bob = bob.restart("restarted");
    alice.remove(group, &mut carol);
    bob.pull(&mut alice);
    assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Queued);
    bob.mark_synced(group);
    bob.finish_work();
    assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Sealed);
    alice.pull(&mut bob);
    carol.pull(&mut bob);
    assert_eq!(alice.get_texts(group), ["secret"]);
    assert!(carol.get_texts(group).is_empty());
}

#[test]
fn draft_of_a_removed_sender_fails_and_keeps_its_text() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let operation_id = bob.queue_draft(group, build_message("unsent"));
    alice.remove(group, &mut bob);
    bob.pull(&mut alice);
    let operation = bob.get_operation(operation_id).unwrap();
    assert_eq!(
        (operation.state, operation.text.as_deref()),
        (OperationState::Failed, Some("unsent"))
    );
    assert_eq!(bob.get_status().unwrap().unsaved, 0);
    bob.discard_operation(operation_id).unwrap();
    assert!(bob.list_unsaved_operations(group, 10).unwrap().is_empty());
}

#[test]
fn send_that_a_restored_device_repeats_shows_once() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    bob.queue_draft(group, build_message("queued"));
    let mut restored_bob = bob.open_snapshot("restored");
    for peer in [&mut bob, &mut restored_bob] {
        peer.finish_sync(group);
        let keyed = NewMessage { idempotency_key: Some("key".into()), ..build_message("keyed") };
        assert_eq!(peer.queue_draft(group, keyed.clone()), peer.queue_draft(group, keyed));
    }
    let (original, restored) = (bob.export(), restored_bob.export());
    bob.deliver(restored.clone());
    alice.deliver(restored);
    alice.deliver(original);
    assert_eq!(alice.get_texts(group), ["queued", "keyed"]);
    assert_eq!(alice.list_groups().unwrap()[0].unread_count, 2);
    let get_ids = |peer: &mut Peer| {
        Vec::from_iter(peer.get_messages(group).iter().map(|message| message.event_id))
    };
    assert_eq!(get_ids(&mut alice), get_ids(&mut bob));
}

#[test]
fn operation_is_saved_by_two_distinct_relays_across_a_restart() {
    let mut alice = Peer::create_user("alice");
    set_relays(&mut alice, &[1, 2, 3]);
    let group = alice.create_group_with(&mut []);
    alice.mark_synced(group);
    report_receipts(&mut alice, Class::Control, 100, &[1, 2]);
    let operation_id = alice.queue_draft(group, build_message("text"));
    let report = |peer: &mut Peer, relay, refusal| {
        let positions = vec![peer.list_uploads(Class::Message, 0, 10, 1).unwrap()[0].position];
        peer.record_uploads(&[UploadReport {
            positions,
            relays: build_signers(&[relay], 0),
            refusal,
        }])
        .unwrap();
        peer.get_operation(operation_id).unwrap()
    };
    report(&mut alice, 1, Some(Refusal::Full { retry_after_ms: 5 }));
    let operation = report(&mut alice, 1, None);
    assert_eq!(operation.state, OperationState::Sealed);
    assert!(operation.error.unwrap().contains("full"));
    let mut alice = alice.restart("restarted");
    let operation = report(&mut alice, 2, None);
    assert_eq!(
        (operation.state, operation.relays.len(), operation.error),
        (OperationState::Saved, 2, None)
    );
    assert!(alice.list_uploads(Class::Message, 0, 10, 1).unwrap().is_empty());
}

#[test]
fn overload_shows_on_every_send_of_its_class_until_a_receipt_and_full_holders_on_their_own() {
    for refusal in [Refusal::Full { retry_after_ms: 5 }, Refusal::Overloaded { retry_after_ms: 5 }]
    {
        let mut alice = Peer::create_user("alice");
        let groups = [(); 2].map(|()| alice.create_group_with(&mut []));
        groups.iter().for_each(|&group| alice.mark_synced(group));
        let refused_id = alice.queue_draft(groups[0], build_message("refused"));
        let positions = vec![alice.list_uploads(Class::Message, 0, 10, 1).unwrap()[0].position];
        let report = UploadReport {
            positions,
            relays: build_signers(&[], 0),
            refusal: Some(refusal.clone()),
        };
        alice.record_uploads(std::slice::from_ref(&report)).unwrap();

        let waiting_id = alice.queue_draft(groups[1], build_message("waiting"));
        assert_eq!(alice.get_operation(refused_id).unwrap().error, Some(refusal.to_string()));
        // Another group has other holders, so only an overloaded connection delays it.
        let expected = matches!(refusal, Refusal::Overloaded { .. }).then(|| refusal.to_string());
        assert_eq!(alice.get_operation(waiting_id).unwrap().error, expected);
        let urgent = NewMessage { urgent: true, ..build_message("another class") };
        let urgent_id = alice.queue_draft(groups[1], urgent);
        let operation = alice.get_operation(urgent_id).unwrap();
        assert_eq!((operation.state, operation.error), (OperationState::Sealed, None));

        let relays = build_signers(&[1], 0);
        alice.record_uploads(&[UploadReport { relays, refusal: None, ..report }]).unwrap();
        assert_eq!(alice.get_operation(waiting_id).unwrap().error, None);
    }
}

#[test]
fn batch_with_one_invalid_message_sends_nothing() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    alice.mark_synced(group);
    let mut messages = vec![build_message("valid"); 600];
    messages.push(build_message(&"x".repeat(MAX_TEXT_LENGTH + 1)));
    let error = alice.send_messages(group, messages).unwrap_err();
    assert_eq!(error.to_string(), "invalid text: length 65537 exceeds the limit of 65536");
    alice.send_text(group, "only");
    let mut alice = alice.restart("restarted");
    assert_eq!(alice.get_texts(group), ["only"]);
}

#[test]
fn copies_of_a_device_with_the_same_random_numbers_do_not_hide_each_others_drafts() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    for text in ["first copy", "other copy"] {
        let mut copy = alice.restore_backup("same seed");
        copy.send_text(group, text);
        bob.pull(&mut copy);
    }
    assert_eq!(bob.get_texts(group).len(), 2);
}

#[test]
fn backlog_of_one_group_does_not_delay_the_draft_of_another() {
    let mut alice = Peer::create_user("alice");
    let mut groups = [0, 1].map(|_| alice.create_group_with(&mut []));
    groups.sort();
    let mut alice = alice.restart("restarted");
    let backlog =
        Vec::from_iter((0..4100).map(|_| alice.queue_draft(groups[0], build_message("backlog"))));
    let other_id = alice.queue_draft(groups[1], build_message("other"));
    groups.into_iter().for_each(|group| alice.mark_synced(group));
    for _ in 0..2 {
        alice.run_pending_work().unwrap();
    }
    let states = [other_id, backlog[4099]].map(|id| alice.get_operation(id).unwrap().state);
    assert_eq!(states, [OperationState::Sealed, OperationState::Queued]);
}

#[test]
fn idempotency_key_covers_both_groups_of_a_direct_conversation() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let create = |creator: &mut Peer, peer: &mut Peer| {
        let group =
            NewGroup { contacts: vec![peer.get_contact()], direct: true, ..NewGroup::default() };
        creator.create_group(&group).unwrap()
    };
    let groups = [
        create(&mut alice, &mut bob),
        create(&mut bob, &mut alice),
        create(&mut alice, &mut carol),
    ];
    alice.pull(&mut bob);
    let message = NewMessage { idempotency_key: Some("key".into()), ..build_message("once") };
    let ids = groups.map(|group| alice.queue_draft(group, message.clone()));
    assert!(ids[0] == ids[1] && ids[0] != ids[2], "{ids:?}");
}

#[test]
fn export_that_ends_after_its_preparation_keeps_the_work_for_a_sync() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    alice.queue_draft(group, build_message("welcome"));
    while alice.prepare_export().unwrap() {}
    assert_eq!(alice.get_texts(group), ["welcome"]);
    assert!(alice.get_groups_with_drafts().contains(&group), "the invitation is never released");
}
