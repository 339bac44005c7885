use hoska_device::model::*;
use hoska_device::text::parse_contacts;
use hoska_device::{Error, ErrorCategory};

use crate::support::{Peer, build_message};

const LOCATION: Location =
    Location { latitude: 23.81, longitude: 90.41, accuracy_meters: Some(2500) };

fn build_file(name: &str) -> NewFile {
    NewFile { name: name.into(), media_type: "text/plain".into(), bytes: name.repeat(9).into() }
}

fn build_address(group_id: GroupId, composition_id: &str) -> CompositionAddress {
    CompositionAddress { group_id, composition_id: Some(composition_id.into()) }
}

fn build_text(text: &str) -> CompositionFields {
    CompositionFields { text: text.into(), ..CompositionFields::default() }
}

fn build_fields(parent: EventId) -> CompositionFields {
    let (parent, location) = (Some(parent), Some(LOCATION));
    CompositionFields {
        text: "bridge".into(),
        parent,
        urgent: true,
        location,
        excluded_user_ids: None,
    }
}

#[test]
fn composition_survives_a_crash_and_a_send_keeps_files_that_it_does_not_name() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let parent = alice.send_text(group, "parent");
    let version = alice.set_composition(group, &build_fields(parent)).unwrap().version;
    let files = ["a", "b", "c"]
        .map(|name| alice.add_composition_file(group, build_file(name), false).unwrap());
    let mut alice = alice.open_crash_image();
    let expected = Composition {
        fields: build_fields(parent),
        files: files.to_vec(),
        version,
        ..Composition::default()
    };
    assert_eq!(alice.get_composition(group).unwrap(), expected);

    let request = CompositionSend {
        fields: expected.fields,
        file_ids: files[..2].iter().map(|file| file.file_id.clone()).collect(),
        idempotency_key: Some("key".into()),
        ..CompositionSend::default()
    };
    let operation_ids = alice.send_composition(group, request.clone()).unwrap();
    let mut expected = Composition { files: files[2..].to_vec(), ..Composition::default() };
    assert_eq!(alice.get_composition(group).unwrap(), expected);
    expected.fields.text = "typed before the retry".into();
    expected.version = alice.set_composition(group, &expected.fields).unwrap().version;
    assert_eq!(alice.send_composition(group, request).unwrap(), operation_ids);
    assert_eq!(alice.get_composition(group).unwrap(), expected);

    bob.pull(&mut alice);
    let replies = bob.get_messages(group).into_iter().filter(|found| found.parent == Some(parent));
    let contents = replies.map(|Message { text, urgent, location, attachment, .. }| {
        (text.unwrap(), urgent, location, attachment.map(|file| file.name))
    });
    let expected = [
        ("bridge".into(), true, Some(LOCATION), None),
        (String::new(), false, None, Some("a".into())),
        (String::new(), false, None, Some("b".into())),
    ];
    assert_eq!(Vec::from_iter(contents), expected);

    alice.set_composition(group, &CompositionFields::default()).unwrap();
    assert!(alice.get_group_summary(group).unwrap().has_composition);
    alice.remove_composition_file(group, &files[2].file_id).unwrap();
    assert!(!alice.get_group_summary(group).unwrap().has_composition);
}

#[test]
fn refused_send_or_file_leaves_the_composition_unchanged() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let fields = build_fields(EventId([7; 32]));
    alice.set_composition(group, &fields).unwrap();
    let mut add_file = || alice.add_composition_file(group, build_file("a"), false);
    let file_ids = (0..MAX_COMPOSITION_FILE_COUNT).map(|_| add_file().unwrap().file_id).collect();
    assert_eq!(add_file().unwrap_err().category(), ErrorCategory::InvalidArgument);
    let expected = alice.get_composition(group).unwrap();
    let request = CompositionSend { fields, file_ids, ..CompositionSend::default() };
    let error = alice.send_composition(group, request).unwrap_err();
    assert_eq!(error.category(), ErrorCategory::NotFound, "the parent is unknown");
    assert_eq!(alice.get_composition(group).unwrap(), expected);
    assert!(alice.list_unsaved_operations(group, 100).unwrap().is_empty());
}

#[test]
fn queued_send_shows_its_content_and_is_never_sealed_once_cancelled() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let parent = Some(alice.send_text(group, "parent"));
    let message =
        NewMessage { parent, urgent: true, location: Some(LOCATION), ..build_message("wrong") };
    let [wrong, right] =
        [message, build_message("right")].map(|message| alice.queue_draft(group, message));
    let operation = alice.get_operation(wrong).unwrap();
    assert_eq!(
        (operation.parent, operation.urgent, operation.location),
        (parent, true, Some(LOCATION))
    );
    alice.discard_operation(wrong).unwrap();
    let mut image = alice.open_crash_image();
    assert_eq!(image.get_operation(wrong).unwrap_err().category(), ErrorCategory::NotFound);
    assert_eq!(image.get_operation(right).unwrap().text.as_deref(), Some("right"));
    let mut alice = alice.restart("restarted");
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["parent", "right"]);
    assert_eq!(alice.discard_operation(right).unwrap_err().category(), ErrorCategory::NotPermitted);
    assert_eq!(alice.get_operation(right).unwrap().state, OperationState::Sealed);
}

#[test]
fn failed_file_can_be_read_and_moved_to_another_composition() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (group, other) = (alice.create_group_with(&mut [&mut bob]), bob.create_group_with(&mut []));
    let message =
        NewMessage { parent: Some(bob.send_text(group, "parent")), ..build_message("map") };
    let operation_id = bob.send_file(group, message, build_file("a")).unwrap();
    alice.remove(group, &mut bob);
    bob.pull(&mut alice);
    let Operation { state, attachment, .. } = bob.get_operation(operation_id).unwrap();
    assert_eq!(
        (state, attachment),
        (OperationState::Failed, Some(build_file("a").to_attachment()))
    );
    assert_eq!(bob.read_operation_file(operation_id).unwrap(), build_file("a"));

    let typed = CompositionFields { text: "typed".into(), ..CompositionFields::default() };
    bob.set_composition(other, &typed).unwrap();
    let error = bob.edit_operation(operation_id, Some(other)).unwrap_err();
    assert_eq!(error.category(), ErrorCategory::Conflict);
    let Composition { fields, files, .. } =
        bob.move_operation(operation_id, Some(other), Some("edit".into())).unwrap();
    assert_eq!((fields.text.as_str(), fields.parent), ("map", None));
    let file = bob.read_composition_file(build_address(other, "edit"), &files[0].file_id);
    assert_eq!(file.unwrap(), build_file("a"));
    assert_eq!(bob.get_composition(other).unwrap().fields, typed);
    assert!(bob.get_operation(operation_id).is_err());
}

fn send_stored_composition(peer: &mut Peer, group: GroupId, key: &str) -> Result<(), Error> {
    let Composition { fields, files, .. } = peer.get_composition(group)?;
    let (file_ids, idempotency_key) =
        (files.into_iter().map(|it| it.file_id).collect(), Some(key.into()));
    let request = CompositionSend { fields, file_ids, idempotency_key, ..Default::default() };
    peer.send_composition(group, request).map(drop)
}

#[test]
fn key_whose_first_message_was_cancelled_is_not_a_repetition() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    for name in ["a", "b"] {
        alice.add_composition_file(group, build_file(name), false).unwrap();
    }
    send_stored_composition(&mut alice, group, "key").unwrap();
    let first = alice.list_unsaved_operations(group, 1).unwrap()[0].operation_id;
    alice.edit_operation(first, None).unwrap();
    alice.add_composition_file(group, build_file("c"), false).unwrap();
    let error = send_stored_composition(&mut alice, group, "key").unwrap_err();
    assert_eq!(error.category(), ErrorCategory::InvalidArgument);
    send_stored_composition(&mut alice, group, "other").unwrap();
    assert_eq!(alice.list_unsaved_operations(group, 9).unwrap().len(), 3);
}

#[test]
fn edited_draft_stays_ahead_of_the_additions_that_it_preceded() {
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.queue_draft(group, build_message("first"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    let edited = alice.queue_draft(group, build_message("edited"));
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    alice.queue_draft(group, build_message("third"));
    alice.add_members(group, &[dave.get_contact()], Role::Member).unwrap();
    alice.edit_operation(edited, None).unwrap();
    alice.add_composition_file(group, build_file("a"), false).unwrap();
    alice.add_composition_file(group, build_file("b"), false).unwrap();
    let mut alice = alice.restart("restarted");
    send_stored_composition(&mut alice, group, "key").unwrap();
    alice.queue_draft(group, build_message("last"));
    let expected = ["edited", "", "third", "last"];
    for (peer, start) in [(&mut bob, 0), (&mut carol, 2), (&mut dave, 3)] {
        peer.pull(&mut alice);
        assert_eq!(peer.get_texts(group), expected[start..]);
    }
}

#[test]
fn edited_draft_is_refused_once_the_addition_behind_it_is_sealed() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let edited = alice.queue_draft(group, build_message("not for bob"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    alice.edit_operation(edited, None).unwrap();
    bob.pull(&mut alice);
    let error = send_stored_composition(&mut alice, group, "key").unwrap_err();
    assert!(error.to_string().contains("bob was added"), "{error}");
    assert_eq!(alice.get_composition(group).unwrap().fields.text, "not for bob");
}

#[test]
fn removed_user_needs_a_readmission_after_the_admin_has_left_that_group() {
    let [mut alice, mut eve] = ["alice", "eve"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut eve]);
    alice.remove(group, &mut eve);
    alice.leave_group(group, &LeaveOptions::default()).unwrap();
    alice.export();
    assert!(!alice.get_group_summary(group).unwrap().is_member);
    let review = alice.review_contacts(None, parse_contacts(&eve.get_contact()).unwrap()).unwrap();
    assert_eq!(review.people[0].status, InviteeStatus::Removed);
}

#[test]
fn edited_draft_stays_ahead_of_an_addition_queued_during_the_edit() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.queue_draft(group, build_message("first"));
    let edited = alice.queue_draft(group, build_message("not for bob"));
    let fields = alice.edit_operation(edited, None).unwrap().fields;
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    alice.send_composition(group, CompositionSend { fields, ..Default::default() }).unwrap();
    let fields = CompositionFields { text: "for bob".into(), ..Default::default() };
    alice.send_composition(group, CompositionSend { fields, ..Default::default() }).unwrap();
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["for bob"]);
}

#[test]
fn edited_draft_needs_consent_for_a_user_who_joined_during_the_edit() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let edited = alice.queue_draft(group, build_message("edited"));
    let fields = alice.edit_operation(edited, None).unwrap().fields;
    let fields = CompositionFields { excluded_user_ids: Some(Vec::new()), ..fields };
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    bob.pull(&mut alice);
    let error = send_stored_composition(&mut alice, group, "key").unwrap_err();
    assert!(error.to_string().contains("bob was added"), "{error}");
    // `fields` is from before the addition, so only a version shows that the caller has seen it.
    let stored = alice.set_composition(group, &fields).unwrap();
    send_stored_composition(&mut alice, group, "key").unwrap_err();
    alice.update_composition(group, &fields, Some(&stored.version)).unwrap();
    send_stored_composition(&mut alice, group, "key").unwrap();
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["edited"]);
}

#[test]
fn edited_file_keeps_its_exclusions_when_the_caption_is_sent_first() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let edited = alice.send_file(group, build_message("caption"), build_file("a")).unwrap();
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    let fields = alice.edit_operation(edited, None).unwrap().fields;
    alice.send_composition(group, CompositionSend { fields, ..Default::default() }).unwrap();
    send_stored_composition(&mut alice, group, "key").unwrap();
    assert!(!alice.get_group_summary(group).unwrap().has_composition);
    alice.queue_draft(group, build_message("for bob"));
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["for bob"]);
}

#[test]
fn direct_conversation_without_its_peer_refuses_sends_and_fails_drafts() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let request = NewGroup { name: "bob".into(), contacts, direct: true, ..Default::default() };
    let group = alice.create_group(&request).unwrap();
    bob.pull(&mut alice);
    bob.leave_group(group, &LeaveOptions::default()).unwrap();
    let queued = alice.queue_draft(group, build_message("queued"));
    alice.pull(&mut bob);
    let fields = CompositionFields { text: "later".into(), ..Default::default() };
    let result = alice.send_composition(group, CompositionSend { fields, ..Default::default() });
    assert!(matches!(result, Err(Error::NotPermitted(_))), "{result:?}");
    alice.export();
    assert!(alice.get_texts(group).is_empty());
    assert!(alice.get_operation(queued).unwrap().error.unwrap().contains("has left"));
}

#[test]
fn edited_draft_stays_behind_an_addition_that_is_repeated_after_it() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.queue_draft(group, build_message("first"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    let id = alice.queue_draft(group, build_message("for bob"));
    alice.add_members(group, &[bob.get_contact(), carol.get_contact()], Role::Member).unwrap();
    let fields = alice.edit_operation(id, None).unwrap().fields;
    alice.send_composition(group, CompositionSend { fields, ..Default::default() }).unwrap();
    bob.pull(&mut alice);
    carol.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["for bob"]);
    assert!(carol.get_texts(group).is_empty());
}

#[test]
fn edited_draft_stays_ahead_of_an_addition_if_the_caller_omits_the_excluded_users() {
    let [mut alice, mut dana] = ["alice", "dana"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let operation_id = alice.queue_draft(group, build_message("secrte"));
    alice.add_members(group, &[dana.get_contact()], Role::Member).unwrap();
    alice.edit_operation(operation_id, None).unwrap();
    let fields = CompositionFields { text: "secret".into(), ..CompositionFields::default() };
    alice.set_composition(group, &fields).unwrap();
    alice
        .send_composition(group, CompositionSend { fields, ..CompositionSend::default() })
        .unwrap();
    alice.send_text(group, "welcome");
    dana.pull(&mut alice);
    assert_eq!(dana.get_texts(group), ["welcome"]);
}

#[test]
fn compositions_of_one_group_share_nothing_and_the_oldest_is_the_default() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let [first, second] = ["z", "a"].map(|id| build_address(group, id));
    let file = alice.add_composition_file(first.clone(), build_file("a"), false).unwrap();
    alice.set_composition(second.clone(), &build_text("second")).unwrap();
    alice.set_composition(first, &build_text("first")).unwrap();
    let mut alice = alice.restart("restarted");
    let compositions = alice.list_compositions(group).unwrap();
    let contents = compositions.iter().map(|it| (it.fields.text.as_str(), it.files.len()));
    assert_eq!(Vec::from_iter(contents), [("first", 1), ("second", 0)]);

    let request = CompositionSend { file_ids: vec![file.file_id], ..Default::default() };
    let error = alice.send_composition(second, request).unwrap_err();
    assert_eq!(error.category(), ErrorCategory::NotFound, "the file is another composition's");
    send_stored_composition(&mut alice, group, "key").unwrap();
    assert_eq!(alice.list_compositions(group).unwrap(), compositions[1..]);
    assert_eq!(alice.get_composition(group).unwrap(), compositions[1]);
}

#[test]
fn composition_above_the_limit_is_refused_and_the_others_stay_writable() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let mut set_text = |index: usize, text| {
        alice.set_composition(build_address(group, &index.to_string()), &build_text(text))
    };
    (0..MAX_COMPOSITION_COUNT).for_each(|index| drop(set_text(index, "a").unwrap()));
    let error = set_text(MAX_COMPOSITION_COUNT, "a").unwrap_err();
    assert_eq!(error.category(), ErrorCategory::InvalidArgument);
    assert_eq!(set_text(0, "b").unwrap().fields.text, "b");
}

#[test]
fn copy_of_an_edited_draft_has_its_file_and_excludes_a_later_member() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let edited = alice.send_file(group, build_message("not for bob"), build_file("a")).unwrap();
    alice.edit_operation(edited, None).unwrap();
    let copy = alice.copy_composition(group, "copy".into()).unwrap();
    assert_eq!(alice.copy_composition(group, "copy".into()).unwrap(), copy);
    let address = build_address(group, "copy");
    let file = alice.read_composition_file(address.clone(), &copy.files[0].file_id);
    assert_eq!(file.unwrap(), build_file("a"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    bob.pull(&mut alice);
    let request = CompositionSend { fields: copy.fields, ..Default::default() };
    let error = alice.send_composition(address, request).unwrap_err();
    assert!(error.to_string().contains("bob was added"), "{error}");
}

#[test]
fn repeated_composition_is_recognized_in_the_successor_of_a_direct_conversation() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let mut direct = NewGroup { name: "bob".into(), contacts, direct: true, ..Default::default() };
    let group = alice.create_group(&direct).unwrap();
    let file = alice.add_composition_file(group, build_file("a"), false).unwrap();
    let requests = [("file", vec![file.file_id]), ("text", Vec::new())].map(|(key, file_ids)| {
        let (fields, idempotency_key) = (build_text(key), Some(key.into()));
        let request = CompositionSend { fields, file_ids, idempotency_key, ..Default::default() };
        (alice.send_composition(group, request.clone()).unwrap(), request)
    });
    direct.predecessor = Some(group);
    let successor = alice.create_group(&direct).unwrap();
    let typed = alice.set_composition(successor, &build_text("typed since")).unwrap();
    for (operation_ids, request) in &requests {
        assert_eq!(&alice.send_composition(successor, request.clone()).unwrap(), operation_ids);
    }
    assert_eq!(alice.get_composition(successor).unwrap(), typed);

    let request = CompositionSend { fields: typed.fields, ..requests[1].1.clone() };
    alice.send_composition(successor, request).unwrap();
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(successor), ["typed since"]);
}

#[test]
fn summary_counts_the_sends_that_are_not_saved() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    bob.send_text(group, "sealed");
    for text in ["first", "second"] {
        bob.queue_draft(group, build_message(text));
    }
    let expected = OutboxCounts { queued_count: 2, sealed_count: 1, ..Default::default() };
    assert_eq!(bob.get_group_summary(group).unwrap().outbox, expected);
    alice.remove(group, &mut bob);
    bob.pull(&mut alice);
    let expected = OutboxCounts { failed_count: 2, sealed_count: 1, ..Default::default() };
    assert_eq!(bob.get_group_summary(group).unwrap().outbox, expected);
}
