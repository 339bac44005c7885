//! Damaged files, failed reads and what a killed process leaves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use hoska_device::model::*;
use hoska_device::sync::store::{Request, SyncStore};
use hoska_wire::{Class, Envelope};

use crate::support::{Peer, build_message, withhold};

const PAGE_SIZE: usize = 4096;

/// Returns the offset of the ciphertext of `envelope` in the database in `directory`.
fn find_ciphertext(directory: &Path, envelope: &Envelope) -> usize {
    let (bytes, needle) = (fs::read(directory.join("device.db")).unwrap(), envelope.ciphertext());
    bytes.windows(needle.len()).position(|window| window == needle).unwrap()
}

fn overwrite_bytes(directory: &Path, offset: usize, bytes: &[u8]) {
    let file = File::options().write(true).open(directory.join("device.db")).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
}

#[test]
fn failed_read_after_a_live_message_blocks_no_later_write() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_messages(group, vec![build_message("old"); 200]).unwrap();
    bob.pull(&mut alice);
    let live_id = alice.send_text(group, "live");
    let envelopes = alice.export();
    let directory = bob.close();
    let offset = find_ciphertext(directory.path(), &envelopes[100]) / PAGE_SIZE * PAGE_SIZE;
    let page =
        fs::read(directory.path().join("device.db")).unwrap()[offset..][..PAGE_SIZE].to_vec();
    overwrite_bytes(directory.path(), offset, &[0; PAGE_SIZE]);

    let mut bob = Peer::open(directory, "reopened");
    bob.receive(alice.load_envelopes(&[live_id]).unwrap()).unwrap();
    bob.read_feed(0, MAX_PAGE_LENGTH).unwrap_err();
    overwrite_bytes(bob.directory.path(), offset, &page);
    bob.queue_draft(group, build_message("reply"));
    assert_eq!(bob.get_message(group, live_id).unwrap().text.unwrap(), "live");
}

#[test]
fn copy_of_an_interrupted_rewrite_is_removed_at_the_next_start() {
    let directory = Peer::create_user("alice").close();
    let path = directory.path().join("device.db-rewrite");
    fs::copy(directory.path().join("device.db"), &path).unwrap();
    let _alice = Peer::open(directory, "reopened");
    assert!(!path.exists());
}

/// Restarts `peer` with one bit flipped in its copy of `envelope`, `distance` bytes before the ciphertext.
fn flip_bit(peer: Peer, envelope: &Envelope, distance: usize) -> Peer {
    let directory = peer.close();
    let offset = find_ciphertext(directory.path(), envelope) - distance;
    let byte = fs::read(directory.path().join("device.db")).unwrap()[offset];
    overwrite_bytes(directory.path(), offset, &[byte ^ 2]);
    Peer::open(directory, "damaged")
}

/// Gives `peer` the events that it requests from relays, which `source` has.
fn answer_requests(peer: &mut Peer, source: &mut Peer) {
    for request in peer.poll_requests(Duration::from_secs(1)).unwrap() {
        if let Request::Fetch { ids, .. } = request {
            peer.deliver(source.load_envelopes(&ids).unwrap());
        }
    }
}

#[test]
fn event_with_a_flipped_bit_is_fetched_again() {
    for is_held in [true, false] {
        // The ciphertext, the topic and the version.
        for header_offset in [None, Some(10), Some(0)] {
            let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
            let group = alice.create_group_with(&mut [&mut bob]);
            let first = alice.send_text(group, "first");
            let second =
                alice.send(group, NewMessage { parent: Some(first), ..build_message("second") });
            alice.send(group, NewMessage { parent: Some(second), ..build_message("third") });
            bob.deliver(if is_held { withhold(alice.export(), first).0 } else { alice.export() });

            let (_, damaged) = withhold(alice.export(), second);
            let distance = header_offset.map_or(0, |offset| damaged.header_bytes().len() - offset);
            let mut bob = flip_bit(bob, &damaged, distance);
            bob.deliver(alice.load_envelopes(&[first]).unwrap());
            assert_eq!(bob.get_texts(group)[0], "first");
            answer_requests(&mut bob, &mut alice);
            assert_eq!(bob.get_texts(group), ["first", "second", "third"], "{header_offset:?}");
        }
    }
}

#[test]
fn message_with_a_flipped_bit_is_fetched_again_when_its_key_arrives() {
    // The ciphertext, the topic, the epoch and the key.
    for header_offset in [None, Some(10), Some(38), Some(50)] {
        let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
        alice.remove(group, &mut carol);
        let [_, second] = ["first", "second"].map(|text| alice.send_text(group, text));
        let (_, damaged) = withhold(alice.export(), second);
        let (others, key) = withhold(alice.export(), damaged.header().key_id().unwrap());
        bob.deliver(others);
        assert_eq!(bob.get_event_state(second).unwrap(), EventState::Held);

        let distance = header_offset.map_or(0, |offset| damaged.header_bytes().len() - offset);
        let mut bob = flip_bit(bob, &damaged, distance);
        bob.deliver(vec![key]);
        assert_eq!(bob.get_texts(group), ["first"]);
        answer_requests(&mut bob, &mut alice);
        assert_eq!(bob.get_texts(group), ["first", "second"], "{header_offset:?}");
    }
}

#[test]
fn control_event_with_a_flipped_bit_is_fetched_again() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_text(group, "text");
    bob.pull(&mut alice);
    let mut bob = flip_bit(bob, &withhold(alice.export(), EventId(group.0)).1, 0);
    bob.get_group(group).unwrap_err();
    answer_requests(&mut bob, &mut alice);
    assert_eq!(bob.get_texts(group), ["text"]);
}

#[test]
fn damaged_upload_shows_an_error_and_is_published_after_its_repair() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let operation_id = alice.queue_draft(group, build_message("damaged"));
    let later_id = alice.send_text(group, "later");
    let event_id = alice.get_operation(operation_id).unwrap().event_id.unwrap();
    let (_, intact) = withhold(alice.export(), event_id);
    let mut alice = flip_bit(alice, &intact, 0);
    let upload = alice.list_uploads(Class::Message, 0, 1, 1).unwrap().remove(0);
    assert_eq!(upload.envelope.id(), later_id);
    assert!(alice.get_operation(operation_id).unwrap().error.unwrap().contains("damaged"));

    alice.deliver(vec![intact.clone()]);
    assert_eq!(
        alice.list_uploads(Class::Message, upload.position, 1, 1).unwrap()[0].envelope,
        intact
    );
    assert_eq!(alice.count_feed_entries(|entry| entry.change == Change::Flagged), 1);
}
