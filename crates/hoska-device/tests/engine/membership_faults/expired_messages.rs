//! Devices that lack what relays have deleted after their retention period.

use hoska_device::sync::store::SyncStore;
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Class, Digest, Directory, Envelope, Network};

use super::*;
use crate::support::build_network;

/// Gives `peer` the directory that results from setting each of `periods` in turn.
fn set_retention(peer: &mut Peer, periods: &[Option<u32>]) {
    let mut directory = Directory { version: 1, ..Directory::default() };
    for &retention_seconds in periods {
        directory = directory.build_successor(Directory { retention_seconds, ..directory.clone() });
    }
    let directory = directory.sign(&SigningKey::from_seed(&[1; 32]));
    peer.set_network(Network { directory, ..build_network() }).unwrap();
}

/// Deletes the events of `class`, which have one epoch, and reports that to `peer`.
fn expire_events(relay: &mut Relay, group: GroupId, class: Class, peer: &mut Peer) {
    let is_chunk = class == Class::Bulk;
    let expired = relay.envelopes.extract_if(.., |envelope| envelope.header().class == class);
    let to_tombstone =
        |it: Envelope| Tombstone { epoch: it.header().epoch, is_chunk, id: it.id().to_short() };
    let tombstones = Vec::from_iter(expired.map(to_tombstone));
    let message_count = if is_chunk { 0 } else { tombstones.len() as u32 };
    peer.record_expired(group, &[(tombstones[0].epoch, message_count)]).unwrap();
    peer.record_tombstones(group, &tombstones, &[]).unwrap();
}

#[test]
fn removal_after_retention_has_become_unlimited_marks_no_expired_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut carol]);
    set_retention(&mut alice, &[Some(1), None]);
    expire_events(relay, group, Class::Message, &mut alice);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn removal_by_an_admin_with_a_late_message_marks_no_expired_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut carol]);
    set_retention(&mut alice, &[Some(1)]);
    expire_events(relay, group, Class::Message, &mut alice);
    save_text(relay, group, &mut alice, "late");
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
    assert_eq!(alice.get_group(group).unwrap().missed_count, 1);
}

#[test]
fn missed_count_omits_the_messages_under_a_concurrent_key_that_the_user_may_not_read() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    set_retention(&mut carol, &[Some(1)]);
    for (admin, joiner) in [(&mut alice, &mut carol), (&mut bob, &mut dave)] {
        admin.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
        admin.send_text(group, "expired");
        admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    }
    let messages = relay.envelopes.iter().filter(|it| it.header().class == Class::Message);
    let epochs = Vec::from_iter(messages.map(|it| it.header().epoch));
    assert_eq!(epochs, [epochs[0]; 2]);
    expire_events(relay, group, Class::Message, &mut carol);
    relay.connect(&mut [&mut alice, &mut bob, &mut carol]);
    save_text(relay, group, &mut alice, "merged");
    relay.connect(&mut [&mut carol]);
    assert_eq!(carol.get_group(group).unwrap().missed_count, 1);
}

/// Returns an admin whose late message hides one that an earlier release has deleted, its author,
/// and a member who has it.
fn hide_expired_message(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut carol]);
    set_retention(&mut alice, &[Some(1)]);
    let expired = relay.envelopes.extract_if(.., |it| it.header().class == Class::Message).next();
    alice.record_expired(group, &[(expired.unwrap().header().epoch, 1)]).unwrap();
    save_text(relay, group, &mut alice, "late");
    (group, [alice, bob, carol])
}

#[test]
fn removal_marks_no_message_that_has_expired_without_a_tombstone() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut carol]) = hide_expired_message(relay);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn removal_marks_no_message_without_a_tombstone_after_a_late_one_has_expired() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut carol]) = hide_expired_message(relay);
    let late = relay.envelopes.iter().find(|it| it.header().class == Class::Message).unwrap();
    let (epoch, digest) = (late.header().epoch, [late.id()].into_iter().sum::<Digest>());
    expire_events(relay, group, Class::Message, &mut alice);
    let listed = ExpiredEpoch { epoch, message_count: 1, tombstones: digest.to_fingerprint() };
    alice.record_tombstones(group, &[Tombstone::for_unlisted_events(epoch)], &[listed]).unwrap();
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

/// Expected failure: a limit of upgraded data in `CHANGELOG.md`.
#[test]
#[should_panic(expected = "missed_count is too low")]
fn message_that_has_expired_without_a_tombstone_is_counted_beside_a_late_one() {
    let (group, [mut alice, ..]) = hide_expired_message(&mut Relay::default());
    assert_eq!(alice.get_group(group).unwrap().missed_count, 1, "missed_count is too low");
}

#[test]
fn expired_file_is_an_error_until_its_chunks_arrive() {
    check_expired_file(true);
}

#[test]
fn file_that_has_expired_without_tombstones_is_an_error_until_its_chunks_arrive() {
    check_expired_file(false);
}

fn check_expired_file(has_tombstones: bool) {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let bytes = vec![7; 40_000];
    let file =
        NewFile { name: "map".into(), media_type: "image/png".into(), bytes: bytes.clone().into() };
    alice.send_file(group, build_message("caption"), file).unwrap();
    relay.envelopes = alice.export();
    set_retention(&mut bob, &[Some(1)]);
    let is_chunk = |envelope: &Envelope| envelope.header().class == Class::Bulk;
    let chunk = relay.envelopes.iter().find(|it| is_chunk(it)).unwrap().clone();
    if has_tombstones {
        expire_events(relay, group, Class::Bulk, &mut bob);
    } else {
        relay.envelopes.retain(|it| !is_chunk(it));
        bob.record_expired(group, &[(chunk.header().epoch, 1)]).unwrap();
    }
    bob.deliver(relay.envelopes.clone());
    let id = bob.get_messages(group)[0].event_id;
    // A member may have uploaded the chunks again.
    assert!(matches!(bob.read_attachment(group, id), Ok(AttachmentContent::Partial { .. })));
    bob.record_denied_events(&[chunk.id().to_short()]);
    let error = bob.read_attachment(group, id).unwrap_err();
    assert!(error.to_string().contains("retention period"), "{error}");
    assert!(bob.get_request_delay().is_some());
    bob.import(alice.export()).unwrap();
    assert_eq!(bob.read_attachment(group, id).unwrap(), AttachmentContent::Complete(bytes));
}

#[test]
fn missed_count_omits_the_messages_of_a_membership_gap() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    set_retention(&mut bob, &[Some(1)]);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut bob]);
    save_text(relay, group, &mut alice, "absent");
    expire_events(relay, group, Class::Message, &mut bob);
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    save_text(relay, group, &mut alice, "missed");
    expire_events(relay, group, Class::Message, &mut bob);
    relay.connect(&mut [&mut bob]);
    let details = bob.get_group(group).unwrap();
    assert_eq!((details.summary.is_member, details.missed_count), (true, 1));
}
