//! Damaged files, failed reads and what a killed process leaves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use hoska_device::model::*;
use hoska_device::replica::Replica;
use hoska_wire::Envelope;

use crate::support::{Peer, build_message};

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
