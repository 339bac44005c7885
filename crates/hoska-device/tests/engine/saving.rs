//! When receipts make an operation saved.

use std::collections::BTreeMap;

use hoska_device::DeletionCursor;
use hoska_device::model::*;
use hoska_device::sync::store::{SyncStore, Upload, UploadReport};
use hoska_group::{Notice, open_notice};
use hoska_wire::expiry::Tombstone;
use hoska_wire::frame::StoreId;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Class, Directory, Network, RelayEntry};

use crate::support::{Peer, build_message, build_network};

/// Gives `peer` a newer directory with the relays whose keys are filled with `numbers`.
pub fn set_relays(peer: &mut Peer, numbers: &[u8]) {
    let build_entry = |&number: &u8| RelayEntry {
        id: PublicKey([number; 32]),
        address: format!("relay{number}.invalid:1"),
        zone: String::new(),
        is_draining: false,
        websocket_url: None,
    };
    let directory = Directory {
        version: peer.get_network().verify_directory().unwrap().version + 1,
        relays: numbers.iter().map(build_entry).collect(),
        ..Directory::default()
    };
    let directory = directory.sign(&SigningKey::from_seed(&[1; 32]));
    peer.set_network(Network { directory, ..build_network() }).unwrap();
}

/// Reports the receipts of `relays` for the first `max_count` uploads of `class`, and returns their number.
pub fn report_receipts(peer: &mut Peer, class: Class, max_count: usize, relays: &[u8]) -> usize {
    report_signers(peer, class, max_count, build_signers(relays, 0))
}

/// Returns the relays whose keys are filled with `numbers`, each with its store of `generation`.
pub fn build_signers(numbers: &[u8], generation: u8) -> BTreeMap<RelayId, StoreId> {
    numbers.iter().map(|&number| (PublicKey([number; 32]), StoreId([generation; 8]))).collect()
}

fn report_signers(
    peer: &mut Peer,
    class: Class,
    max_count: usize,
    relays: BTreeMap<RelayId, StoreId>,
) -> usize {
    let uploads = peer.list_uploads(class, 0, max_count, usize::MAX).unwrap();
    let positions = uploads.iter().map(|upload| upload.position).collect();
    peer.record_uploads(&[UploadReport { positions, relays, refusal: None }]).unwrap();
    uploads.len()
}

/// Returns a device whose group is saved and synced.
fn create_sender() -> (Peer, GroupId) {
    let mut alice = Peer::create_user("alice");
    set_relays(&mut alice, &[1, 2, 3, 4]);
    let group = alice.create_group_with(&mut []);
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 100, &[1, 2]);
    (alice, group)
}

/// Sends a file of four chunks.
fn send_file(peer: &mut Peer, group: GroupId) -> OperationId {
    let bytes = vec![7; 64 << 10].into();
    let file = NewFile { name: "map".into(), media_type: "text/plain".into(), bytes };
    peer.send_file(group, build_message("map"), file).unwrap()
}

fn get_progress(peer: &mut Peer, id: OperationId) -> (OperationState, Vec<u8>) {
    let operation = peer.get_operation(id).unwrap();
    (operation.state, operation.relays.iter().map(|relay| relay.0[0]).collect())
}

#[test]
fn file_is_saved_only_when_the_same_two_relays_have_all_its_events() {
    let (mut alice, group) = create_sender();
    let id = send_file(&mut alice, group);
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    report_receipts(&mut alice, Class::Bulk, 1, &[1, 2, 3]);
    report_receipts(&mut alice, Class::Bulk, 1, &[1, 2]);
    report_receipts(&mut alice, Class::Bulk, 2, &[1, 3]);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Sealed, vec![]));

    let mut alice = alice.restart("restarted");
    assert_eq!(report_receipts(&mut alice, Class::Message, 100, &[1, 3]), 1);
    assert_eq!(report_receipts(&mut alice, Class::Bulk, 100, &[1, 3]), 1);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![1, 3]));
    assert_eq!(alice.get_status().unwrap().unsaved, 0);
}

#[test]
fn receipts_from_a_replaced_disk_do_not_add_up_with_those_of_its_successor() {
    let (mut alice, group) = create_sender();
    let id = send_file(&mut alice, group);
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    report_receipts(&mut alice, Class::Bulk, 3, &[1, 2]);
    let mut alice = alice.restart("both disks are lost");
    let report_new_stores =
        |peer: &mut Peer, class| report_signers(peer, class, 100, build_signers(&[1, 2], 1));
    assert_eq!(report_new_stores(&mut alice, Class::Bulk), 1);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Sealed, vec![]));

    assert_eq!(report_new_stores(&mut alice, Class::Bulk), 3);
    assert_eq!(report_new_stores(&mut alice, Class::Message), 1);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![1, 2]));
}

/// An expected failure: a snapshot has the ID of its store. See `journal/accepted-limits.md`.
#[test]
#[should_panic(expected = "the file is saved without its first chunks")]
fn file_is_not_saved_on_two_relays_that_are_rolled_back_during_its_upload() {
    let (mut alice, group) = create_sender();
    let id = send_file(&mut alice, group);
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    report_receipts(&mut alice, Class::Bulk, 3, &[1, 2]);
    // Both relays now return to snapshots without chunks.
    let stored_count = report_receipts(&mut alice, Class::Bulk, 100, &[1, 2]);
    let is_saved = get_progress(&mut alice, id).0 == OperationState::Saved;
    assert!(!is_saved || stored_count == 4, "the file is saved without its first chunks");
}

#[test]
fn relay_whose_disk_is_replaced_costs_no_upload_while_two_others_have_the_file() {
    let (mut alice, group) = create_sender();
    let id = send_file(&mut alice, group);
    report_receipts(&mut alice, Class::Message, 1, &[1, 2, 3]);
    report_receipts(&mut alice, Class::Bulk, 2, &[1, 2, 3]);
    let signers = build_signers(&[1], 1).into_iter().chain(build_signers(&[2, 3], 0)).collect();
    report_signers(&mut alice, Class::Bulk, 2, signers);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![2, 3]));
}

#[test]
fn receipt_of_a_relay_that_has_left_the_directory_does_not_count() {
    // The receipt is in the store, or also in the publisher, which then stops at the second.
    for later_receipts in [&[2][..], &[1, 2]] {
        let (mut alice, group) = create_sender();
        let id = alice.queue_draft(group, build_message("text"));
        let position = alice.list_uploads(Class::Message, 0, 1, 1).unwrap()[0].position;
        report_receipts(&mut alice, Class::Message, 1, &[1]);
        set_relays(&mut alice, &[2, 3, 4]);
        report_receipts(&mut alice, Class::Message, 1, later_receipts);
        assert_eq!(get_progress(&mut alice, id), (OperationState::Sealed, vec![2]));
        let repeated = alice.list_uploads(Class::Message, position, 1, 1).unwrap();
        assert_eq!(repeated.len(), later_receipts.len() - 1);
        report_receipts(&mut alice, Class::Message, 1, &[3]);
        assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![2, 3]));
    }
}

#[test]
fn message_is_saved_only_after_the_invitations_of_its_group() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    set_relays(&mut alice, &[1, 2, 3]);
    let group = alice.create_group_with(&mut [&mut bob]);
    let id = alice.queue_draft(group, build_message("text"));
    alice.export();
    for class in Class::ALL {
        report_receipts(&mut alice, class, 100, &[1, 2]);
    }
    assert_eq!(get_progress(&mut alice, id).0, OperationState::Sealed);
    assert!(alice.get_operation(id).unwrap().error.unwrap().contains("invitations"));

    let mut alice = alice.restart("restarted");
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 100, &[1]);
    assert_eq!(get_progress(&mut alice, id).0, OperationState::Sealed);
    report_receipts(&mut alice, Class::Control, 100, &[3]);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![1, 2]));
}

#[test]
fn control_event_in_flight_is_no_error_of_a_later_message_until_a_relay_leaves_it_unsaved() {
    let (mut alice, group) = create_sender();
    alice.rename_group(group, "renamed").unwrap();
    let id = alice.queue_draft(group, build_message("text"));
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    let operation = alice.get_operation(id).unwrap();
    assert_eq!((operation.state, operation.error), (OperationState::Sealed, None));

    report_receipts(&mut alice, Class::Control, 100, &[1]);
    assert!(alice.get_operation(id).unwrap().error.unwrap().contains("not on two relays"));
    report_receipts(&mut alice, Class::Control, 100, &[2]);
    let operation = alice.get_operation(id).unwrap();
    assert_eq!((operation.state, operation.error), (OperationState::Saved, None));
}

#[test]
fn partly_uploaded_file_is_not_deleted() {
    let (mut alice, group_id) = create_sender();
    let id = send_file(&mut alice, group_id);
    report_receipts(&mut alice, Class::Bulk, 2, &[1, 2]);
    let mut next = Some(DeletionCursor::default());
    while let Some(cursor) = next {
        next = alice.run_deletion_step(Deletion::Files { group_id }, true, cursor).unwrap();
    }
    let event_id = alice.get_operation(id).unwrap().event_id.unwrap();
    let content = alice.read_attachment(group_id, event_id).unwrap();
    assert!(matches!(content, AttachmentContent::Complete(_)));
}

#[test]
fn link_is_saved_before_a_later_message() {
    let (mut alice, group) = create_sender();
    let mut laptop = alice.link_sibling("laptop");
    let id = alice.queue_draft(group, build_message("text"));
    alice.finish_sync(group);
    let uploads = alice.list_uploads(Class::Control, 0, 100, usize::MAX).unwrap().into_iter();
    let (links, others): (Vec<_>, Vec<_>) = uploads.partition(|upload| {
        let received = open_notice(&upload.envelope, &laptop.read_secrets());
        received.is_ok_and(|it| matches!(it.notice, Notice::Link { .. }))
    });
    assert_eq!(links.len(), 1);
    laptop.deliver(vec![links[0].envelope.clone()]);
    assert_eq!(laptop.get_user_id(), alice.get_user_id());

    let positions = others.iter().map(|upload| upload.position).collect();
    let relays = build_signers(&[1, 2], 0);
    alice.record_uploads(&[UploadReport { positions, relays, refusal: None }]).unwrap();
    report_receipts(&mut alice, Class::Message, 100, &[1, 2]);
    assert_eq!(alice.get_operation(id).unwrap().state, OperationState::Sealed);
    report_receipts(&mut alice, Class::Control, 100, &[1, 2]);
    assert_eq!(alice.get_operation(id).unwrap().state, OperationState::Saved);
}

/// Returns a sender with a file of which relays with retention have signed for half of the chunks.
fn start_upload_with_retention() -> (Peer, GroupId, OperationId, Vec<Upload>) {
    let (mut alice, group) = create_sender();
    let directory = alice.get_network().verify_directory().unwrap().clone();
    let directory = Directory { version: 9, retention_seconds: Some(30 * 86_400), ..directory };
    let directory = directory.sign(&SigningKey::from_seed(&[1; 32]));
    alice.set_network(Network { directory, ..build_network() }).unwrap();
    let id = send_file(&mut alice, group);
    let chunks = alice.list_uploads(Class::Bulk, 0, 2, usize::MAX).unwrap();
    report_receipts(&mut alice, Class::Bulk, 2, &[1, 2]);
    (alice, group, id, chunks)
}

#[test]
fn chunk_that_relays_have_deleted_is_uploaded_again_before_its_file_is_saved() {
    let (alice, group, id, chunks) = start_upload_with_retention();
    let mut alice = alice.restart("a month later");
    let (epoch, short_id) = (chunks[0].envelope.header().epoch, chunks[0].envelope.id().to_short());
    let tombstone = Tombstone { epoch, is_chunk: true, id: short_id };
    alice.record_tombstones(group, &[tombstone], &[]).unwrap();
    alice.set_history_confirmed(group, true);
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    assert_eq!(report_receipts(&mut alice, Class::Bulk, 100, &[1, 2]), 3);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![1, 2]));
}

#[test]
fn receipts_from_before_a_restart_do_not_count_without_the_tombstones() {
    let (alice, _, id, _) = start_upload_with_retention();
    let mut alice = alice.restart("a month later");
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    assert_eq!(report_receipts(&mut alice, Class::Bulk, 100, &[1, 2]), 2);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Sealed, vec![]));
    assert_eq!(report_receipts(&mut alice, Class::Bulk, 100, &[1, 2]), 2);
    assert_eq!(get_progress(&mut alice, id), (OperationState::Saved, vec![1, 2]));
}

#[test]
fn download_does_not_use_the_reserve_of_a_full_device() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let bytes = vec![7; 8 << 20].into();
    let file = NewFile { name: "map".into(), media_type: "text/plain".into(), bytes };
    alice.send_file(group, build_message("map"), file).unwrap();
    bob.deliver(alice.export().into_iter().filter(|it| it.header().class != Class::Bulk).collect());
    let event_id = bob.get_messages(group)[0].event_id;
    bob.set_storage_limit(Some(0)).unwrap();
    let error = bob.read_attachment(group, event_id).unwrap_err();
    assert_eq!(error.category(), hoska_device::ErrorCategory::StorageFull);
}

#[test]
fn migrated_file_uploads_the_chunks_whose_receipts_were_not_kept() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let file = NewFile {
        name: "map".into(),
        media_type: "text/plain".into(),
        bytes: vec![1; 40_000].into(),
    };
    alice.send_file(group, NewMessage::default(), file).unwrap();
    alice.export();
    let directory = alice.close();
    // The state that the migration leaves if the first two chunks had their receipts.
    let statements = "INSERT INTO migrated_operations SELECT position FROM operations;
        DELETE FROM uploads WHERE position IN (SELECT position FROM uploads ORDER BY position DESC LIMIT 2 OFFSET 1)";
    rusqlite::Connection::open(directory.path().join("device.db"))
        .unwrap()
        .execute_batch(statements)
        .unwrap();
    let mut alice = Peer::open(directory, "upgraded").restart("restarted");
    let counts = [Class::Message, Class::Bulk]
        .map(|class| alice.list_uploads(class, 0, 10, usize::MAX).unwrap().len());
    assert_eq!(counts, [1, 3]);
}
