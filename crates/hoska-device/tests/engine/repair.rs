use std::time::Duration;

use hoska_device::Limits;
use hoska_device::model::*;
use hoska_device::sync::store::{Presence, Request, SyncStore};
use hoska_wire::{Class, Envelope, Seal};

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
    alice.mark_synced(group);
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
fn key_request_is_answered_only_after_a_sync_that_may_remove_the_requester() {
    for is_removed in [false, true] {
        let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
        alice.add_members(group, &[Peer::create_user("dave").get_contact()], Role::Member).unwrap();
        alice.mark_synced(group);
        alice.send_text(group, "text");
        bob.pull(&mut alice);
        carol.deliver(strip_wraps(alice.export()));
        carol.mark_synced(group);
        let inbox = carol.get_inbox();
        let count_shares = |bob: &mut Peer| {
            list_queued(bob, Class::Control).iter().filter(|it| it.topic() == inbox).count()
        };
        forward_requests(&mut carol, &mut bob);
        assert_eq!(count_shares(&mut bob), 0);

        if is_removed {
            alice.remove(group, &mut carol);
            bob.pull(&mut alice);
        }
        bob.mark_synced(group);
        bob.finish_work();
        assert_eq!(count_shares(&mut bob), usize::from(!is_removed));
    }
}

#[test]
fn expired_control_events_return_together() {
    let [mut alice, mut bob, mut forwarder] = ["alice", "bob", "courier"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    for _ in 0..20 {
        alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
        alice.finish_sync(group);
        alice.remove(group, &mut bob);
    }
    forwarder.deliver(alice.export());
    for _ in 0..100 {
        forwarder.poll_requests(Limits::default().orphan_lifetime).unwrap();
    }
    assert_eq!(forwarder.get_status().unwrap().held, 0);

    alice.add_members(group, &[forwarder.get_contact()], Role::Member).unwrap();
    alice.finish_sync(group);
    alice.send_text(group, "welcome");
    let envelopes = alice.export();
    let mut unknown = envelopes.clone();
    unknown.retain(|it| !forwarder.filter_unknown(vec![it.id().to_short()]).unwrap().is_empty());
    forwarder.deliver(unknown);
    for _ in 0..3 {
        for request in forwarder.poll_requests(Duration::from_millis(100)).unwrap() {
            if let Request::Fetch { ids, .. } = request {
                let page = envelopes.iter().filter(|envelope| ids.contains(&envelope.id()));
                forwarder.deliver(page.cloned().collect());
            }
        }
    }
    assert_eq!(forwarder.get_texts(group), ["welcome"]);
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

/// Returns a copy of `envelope` with an inverted bit in its ciphertext, and so with another ID.
fn corrupt_envelope(envelope: &Envelope) -> Envelope {
    let mut bytes = envelope.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    Envelope::parse(bytes.into()).unwrap()
}

#[test]
fn opaque_event_from_a_relay_is_uploadable_only_if_it_is_authenticated() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (old_contact, mut tablet) = (bob.get_contact(), bob.link_sibling("tablet"));
    tablet.pull(&mut bob);
    let contacts = vec![old_contact];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.finish_sync(group);
    let message = alice.send_text(group, "before the grant");
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    tablet.pull(&mut alice);
    for topic in tablet.list_topics().unwrap() {
        tablet.finish_sync(topic.topic);
    }
    let notice = list_queued(&mut tablet, Class::Control).into_iter().find(|envelope| {
        envelope.topic() == group && matches!(envelope.header().seal, Seal::Inbox { .. })
    });
    let (notice, message) = (notice.unwrap(), withhold(alice.export(), message).1);
    let [relayed_notice, relayed_message] = [&notice, &message].map(corrupt_envelope);

    carol.pull(&mut alice);
    let envelopes = vec![notice, relayed_notice, relayed_message];
    let ids = Vec::from_iter(envelopes.iter().map(Envelope::id));
    carol.deliver(envelopes.clone());
    assert!(ids.iter().all(|id| carol.get_event_state(*id).unwrap() == EventState::Opaque));
    let expected = [Presence::Settled, Presence::OpaqueFromRelay, Presence::OpaqueFromRelay];
    assert_eq!(carol.list_presences(&ids).unwrap(), expected);

    // A forwarding device can open nothing that it imports, and may have the only copy.
    let mut forwarder = Peer::create_user("courier");
    forwarder.import(envelopes).unwrap();
    assert_eq!(forwarder.list_presences(&ids[..1]).unwrap(), [Presence::Settled]);
}

#[test]
fn each_read_of_a_file_ends_the_backoff_and_its_sender_queues_no_chunk_twice() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let (name, media_type) = ("map".to_owned(), "application/octet-stream".to_owned());
    let file = NewFile { name, media_type, bytes: vec![7; 40_000].into() };
    alice.send_file(group, build_message("map"), file).unwrap();
    let is_chunk = |envelope: &Envelope| envelope.header().class == Class::Bulk;
    let (chunks, others): (Vec<_>, _) = alice.export().into_iter().partition(is_chunk);
    bob.deliver(others);
    let id = bob.get_messages(group)[0].event_id;
    bob.read_attachment(group, id).unwrap();
    forward_requests(&mut bob, &mut alice);
    assert_eq!(list_queued(&mut alice, Class::Bulk).len(), chunks.len());

    for _ in 0..30 {
        bob.poll_requests(Duration::from_hours(1)).unwrap();
    }
    bob.read_attachment(group, id).unwrap();
    let requests = bob.poll_requests(Duration::from_secs(3)).unwrap();
    assert!(
        matches!(requests.last(), Some(Request::Fetch { ids, .. }) if ids.len() == chunks.len())
    );
}
