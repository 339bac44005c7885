use hoska_device::model::*;
use hoska_device::sync::store::{FIRST_DEMOTED_POSITION, Request, SyncStore};
use hoska_wire::{Class, Envelope};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::support::{Peer, build_message, withhold};

#[test]
fn history_is_the_same_for_every_arrival_order() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![bob.get_contact(), carol.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    let mut parent = None;
    for round in 0..4 {
        bob.pull(&mut alice);
        alice
            .add_members(
                group,
                &[Peer::create_user(&round.to_string()).get_contact()],
                Role::Member,
            )
            .unwrap();
        alice.send(group, NewMessage { parent, ..build_message("from alice") });
        parent = Some(bob.send_text(group, "concurrent, from bob"));
        alice.pull(&mut bob);
    }
    let get_ids = |peer: &mut Peer| -> Vec<_> {
        peer.get_messages(group).iter().map(|message| message.event_id).collect()
    };
    let (mut envelopes, expected) = (alice.export(), get_ids(&mut alice));
    assert_eq!(expected.len(), 8);
    envelopes.extend(envelopes.clone());
    for seed in 0..8 {
        let mut receiver = carol.restore_backup("receiver");
        envelopes.shuffle(&mut StdRng::seed_from_u64(seed));
        envelopes.chunks(3).for_each(|chunk| receiver.deliver(chunk.to_vec()));
        assert_eq!(get_ids(&mut receiver), expected, "seed {seed}");
        assert_eq!(receiver.get_status().unwrap().held, 0);
        for class in Class::ALL {
            assert_eq!(
                receiver.list_digests(group, class).unwrap(),
                alice.list_digests(group, class).unwrap()
            );
        }
    }
}

#[test]
fn pages_cross_rotations_in_both_directions() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let texts: Vec<_> = (0..1300).map(|number| number.to_string()).collect();
    alice.mark_synced(group);
    alice.send_messages(group, texts.iter().map(|text| build_message(text)).collect()).unwrap();
    assert_eq!(alice.count_feed_entries(|entry| entry.kind == EventKind::Key), 4);
    for order in [Order::Ascending, Order::Descending] {
        let (mut listed, mut cursor) = (Vec::new(), None::<String>);
        loop {
            let page = alice.list_messages(group, cursor.as_deref(), order, 130).unwrap();
            assert_eq!(page.messages.len(), 130);
            listed.extend(page.messages.into_iter().filter_map(|message| message.text));
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        if order == Order::Descending {
            listed.reverse();
        }
        assert_eq!(listed, texts);
    }
}

#[test]
fn joiner_applies_a_reply_to_an_opaque_parent_without_its_thread() {
    let [mut alice, mut dave] = ["alice", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let root = alice.send_text(group, "root");
    let parent = alice.send(group, NewMessage { parent: Some(root), ..build_message("parent") });
    alice.add_members(group, &[dave.get_contact()], Role::Member).unwrap();
    alice.send(group, NewMessage { parent: Some(parent), ..build_message("reply") });
    let (envelopes, parent_envelope) = withhold(withhold(alice.export(), root).0, parent);
    dave.deliver(envelopes);
    assert!(dave.get_texts(group).is_empty());
    assert_eq!(dave.list_missing(10).unwrap()[0].event_id, parent);
    dave.deliver(vec![parent_envelope]);
    assert_eq!(dave.get_texts(group), ["reply"]);
    assert_eq!(dave.get_event_state(parent).unwrap(), EventState::Opaque);
    assert!(dave.get_message(group, parent).is_err());
}

#[test]
fn tampered_copy_is_rejected_and_does_not_block_the_original() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let id = alice.send_text(group, "original");
    let original = withhold(alice.export(), id).1;
    let mut bytes = original.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let tampered = Envelope::parse(bytes.into()).unwrap();
    bob.deliver(vec![tampered.clone(), original]);
    assert_eq!(bob.get_texts(group), ["original"]);
    assert_eq!(bob.get_event_state(tampered.id()).unwrap(), EventState::Rejected);
    assert!(bob.load_envelopes(&[tampered.id()]).unwrap().is_empty());
}

#[test]
fn missing_previous_message_shows_as_a_gap_and_blocks_nothing() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let [first, second] = ["first", "second"].map(|text| alice.send_text(group, text));
    let (envelopes, first_envelope) = withhold(alice.export(), first);
    bob.deliver(envelopes);
    assert!(bob.get_message(group, second).unwrap().follows_gap);
    let delay = bob.get_request_delay().unwrap();
    assert_eq!(
        bob.poll_requests(delay).unwrap(),
        [Request::Fetch { topic: group, ids: vec![first], attempt: 0 }]
    );
    bob.deliver(vec![first_envelope]);
    assert!(!bob.get_message(group, second).unwrap().follows_gap);
    assert_eq!(bob.get_request_delay(), None);
}

#[test]
fn unread_count_excludes_own_and_held_messages() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let get_unread_count = |peer: &mut Peer| peer.list_groups().unwrap()[0].unread_count;
    let parent = alice.send_text(group, "parent");
    alice.send(group, NewMessage { parent: Some(parent), ..build_message("reply") });
    let (envelopes, parent_envelope) = withhold(alice.export(), parent);
    bob.deliver(envelopes);
    assert_eq!((get_unread_count(&mut alice), get_unread_count(&mut bob)), (0, 0));
    bob.deliver(vec![parent_envelope]);
    assert_eq!(get_unread_count(&mut bob), 2);
    bob.mark_read(group).unwrap();
    assert_eq!(get_unread_count(&mut bob), 0);
}

#[test]
fn only_an_urgent_group_message_is_acknowledged() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_text(group, "routine");
    alice.send(group, NewMessage { urgent: true, ..build_message("evacuate") });
    bob.pull(&mut alice);
    alice.pull(&mut bob);
    let acknowledgments: Vec<_> =
        alice.get_messages(group).into_iter().map(|message| message.acknowledged_by).collect();
    assert_eq!(acknowledgments, [vec![], vec![bob.get_user_id()]]);
}

#[test]
fn attachment_chunks_are_requested_only_when_it_is_read() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let bytes: Vec<u8> = (0..40_000u32).map(|number| number as u8).collect();
    let file =
        NewFile { name: "map".into(), media_type: "image/png".into(), bytes: bytes.clone().into() };
    alice.send_file(group, build_message("caption"), file).unwrap();
    let (chunks, others): (Vec<_>, _) =
        alice.export().into_iter().partition(|envelope| envelope.header().class == Class::Bulk);
    bob.deliver(others);
    assert_eq!(bob.get_request_delay(), None);
    let id = bob.get_messages(group)[0].event_id;
    assert_eq!(
        bob.read_attachment(group, id).unwrap(),
        AttachmentContent::Partial { received_count: 0, chunk_count: 3 }
    );
    assert!(bob.get_request_delay().is_some());
    bob.deliver(chunks);
    assert_eq!(bob.read_attachment(group, id).unwrap(), AttachmentContent::Complete(bytes));
    assert_eq!(bob.get_texts(group), ["caption"]);
}

#[test]
fn bounded_number_of_acknowledgments_precedes_an_urgent_message() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    for _ in 0..100 {
        alice.queue_draft(group, NewMessage { urgent: true, ..build_message("Evacuate") });
    }
    alice.export().into_iter().for_each(|envelope| bob.deliver(vec![envelope]));
    let counts = [0, FIRST_DEMOTED_POSITION]
        .map(|after| bob.list_uploads(Class::Control, after, 1000, usize::MAX).unwrap().len());
    assert_eq!([counts[0] - counts[1], counts[1]], [32, 68]);
}
