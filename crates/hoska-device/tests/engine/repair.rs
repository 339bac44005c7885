use std::time::Duration;

use hoska_device::Limits;
use hoska_device::model::*;
use hoska_device::replica::{Replica, Request};
use hoska_wire::{Class, Envelope};

use crate::support::{Peer, build_message, withhold};

/// Hands the broadcasts that `requester` makes in three seconds to `holder`.
fn forward_requests(requester: &mut Peer, holder: &mut Peer) {
    for _ in 0..6 {
        for request in requester.poll_requests(Duration::from_millis(500)).unwrap() {
            if let Request::Broadcast { topic, payload } = request {
                holder.handle_broadcast(topic, &payload).unwrap();
            }
        }
    }
}

fn list_queued(peer: &mut Peer, class: Class) -> Vec<Envelope> {
    peer.list_uploads(class, 0, 1000, usize::MAX)
        .unwrap()
        .into_iter()
        .map(|upload| upload.envelope)
        .collect()
}

fn strip_wraps(envelopes: Vec<Envelope>) -> Vec<Envelope> {
    envelopes.iter().map(|envelope| envelope.with_wraps([]).unwrap()).collect()
}

#[test]
fn member_answers_a_key_request_once_and_a_removed_one_gets_nothing() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    alice.remove(group, &mut carol);
    alice.send_text(group, "after the removal");
    let envelopes = strip_wraps(alice.export());
    let is_control = |envelope: &Envelope| {
        envelope.header().key_id().is_some() && envelope.header().class == Class::Control
    };
    bob.deliver(envelopes.clone());
    // Without the removal, Carol still believes that she is a member, and asks.
    carol.deliver(envelopes.into_iter().filter(|envelope| !is_control(envelope)).collect());
    let queued_count = list_queued(&mut alice, Class::Control).len();
    for peer in [&mut bob, &mut carol] {
        assert_eq!(peer.list_missing(10).unwrap()[0].reason, MissingReason::Key);
        peer.mark_synced(group);
        forward_requests(peer, &mut alice);
        assert!(peer.list_missing(10).unwrap()[0].request_count > 1);
    }
    let answers = list_queued(&mut alice, Class::Control).split_off(queued_count);
    assert_eq!(Vec::from_iter(answers.iter().map(Envelope::topic)), [bob.get_inbox()]);
    bob.deliver(answers);
    assert_eq!(bob.get_texts(group), ["after the removal"]);
}

#[test]
fn later_copy_of_a_key_event_supplies_the_wrap() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "text");
    bob.deliver(strip_wraps(alice.export()));
    assert_eq!(bob.get_status().unwrap().held, 3);
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["text"]);
}

#[test]
fn device_that_received_only_its_own_wrap_exports_all() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![bob.get_contact(), carol.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "text");
    let hint = bob.get_device_id().derive_wrap_hint(group);
    bob.deliver(
        alice
            .export()
            .iter()
            .map(|envelope| Envelope::parse(envelope.trim_wraps(hint)).unwrap())
            .collect(),
    );
    carol.pull(&mut bob);
    assert_eq!(carol.get_texts(group), ["text"]);
}

#[test]
fn member_uploads_a_parent_that_relays_lost() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let parent = alice.send_text(group, "parent");
    alice.send(group, NewMessage { parent: Some(parent), ..build_message("reply") });
    bob.pull(&mut alice);
    carol.deliver(withhold(alice.export(), parent).0);
    forward_requests(&mut carol, &mut bob);
    forward_requests(&mut carol, &mut bob);
    let uploads = list_queued(&mut bob, Class::Message);
    assert_eq!(Vec::from_iter(uploads.iter().map(Envelope::id)), [parent]);
    assert_eq!(bob.get_status().unwrap().unsaved, 0);
}

#[test]
fn received_orphan_expires_and_returns_but_an_imported_one_is_kept() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let parent = alice.send_text(group, "parent");
    let replies = ["received", "imported"]
        .map(|text| alice.send(group, NewMessage { parent: Some(parent), ..build_message(text) }));
    let [received, imported, parent] =
        [replies[0], replies[1], parent].map(|id| withhold(alice.export(), id).1);
    bob.deliver(vec![received.clone()]);
    bob.import(vec![imported]).unwrap();
    let digests = bob.list_digests(group, Class::Message).unwrap();
    bob.poll_requests(Limits::default().orphan_lifetime).unwrap();
    assert_eq!(
        replies.map(|id| bob.get_event_state(id).unwrap()),
        [EventState::Expired, EventState::Held]
    );
    assert_eq!(
        bob.count_feed_entries(
            |entry| entry.change == Change::Expired && entry.group_id == Some(group)
        ),
        1
    );
    assert_eq!(bob.list_digests(group, Class::Message).unwrap(), digests);
    assert_eq!(bob.list_ids(group, Class::Message, 1).unwrap().len(), 2);

    bob.deliver(vec![parent]);
    let requests = bob.poll_requests(Duration::from_secs(1)).unwrap();
    assert_eq!(requests, [Request::Fetch { topic: group, ids: vec![received.id()], attempt: 0 }]);
    bob.deliver(vec![received]);
    assert_eq!(bob.get_texts(group), ["parent", "received", "imported"]);
    assert_eq!(
        bob.list_digests(group, Class::Message).unwrap(),
        alice.list_digests(group, Class::Message).unwrap()
    );
}
