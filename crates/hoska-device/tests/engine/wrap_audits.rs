//! In a large group, the wraps of another device's key are recomputed between the seal and `saved`.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_group::{
    Contact, ControlEvent, ControlKey, DeviceSecrets, RecoveryKey, UserLog, unwrap_secret,
};
use hoska_wire::envelope::hash_wraps;
use hoska_wire::{Class, Envelope, Seal};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::saving::{report_receipts, set_relays};
use crate::support::{Peer, build_message};

const OTHER_MEMBER_COUNT: usize = 70;

/// Returns the author of a large group, two members that have received nothing, and the group.
fn create_large_group() -> ([Peer; 3], GroupId) {
    let [mut mallory, mut alice, mut bob] = ["mallory", "alice", "bob"].map(Peer::create_user);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut contacts = vec![alice.get_contact(), bob.get_contact()];
    contacts.extend((0..OTHER_MEMBER_COUNT).map(|index| {
        let keys = DeviceSecrets::generate(rng).public_keys();
        let log = UserLog::create(&RecoveryKey::generate(rng), keys);
        Contact { name: format!("member {index}"), log }.to_string()
    }));
    let group = mallory.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    // Its lookups end, and a second key invites the members.
    mallory.finish_sync(group);
    set_relays(&mut alice, &[1, 2, 3]);
    ([mallory, alice, bob], group)
}

fn build_cipher(key: &[u8; 32], nonce: &[u8]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(key, nonce).as_bytes()).unwrap();
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

/// Decrypts `ciphertext`, and returns it without its signature.
fn open_signed(key: &[u8; 32], nonce: &[u8], header: &[u8], ciphertext: &[u8]) -> Vec<u8> {
    let ((cipher, nonce), mut buffer) = (build_cipher(key, nonce), ciphertext.to_vec());
    let plaintext = cipher.open_in_place(nonce, Aad::from(header), &mut buffer).unwrap();
    plaintext[..plaintext.len() - 64].to_vec()
}

fn encrypt(key: &[u8; 32], nonce: &[u8], header: &[u8], mut buffer: Vec<u8>) -> Vec<u8> {
    let (cipher, nonce) = build_cipher(key, nonce);
    cipher.seal_in_place_append_tag(nonce, Aad::from(header), &mut buffer).unwrap();
    buffer
}

/// Returns `key` as its `author` could have made it, without a wrap for `victim`.
fn omit_wrap(
    key: &Envelope,
    create_key: &ControlKey,
    author: &DeviceSecrets,
    victim: DeviceId,
) -> Envelope {
    let hint = victim.derive_wrap_hint(key.topic());
    let wraps = Vec::from_iter(key.iter_wraps().filter(|wrap| wrap.hint != hint));
    let mut header = key.header().clone();
    let Seal::Key(seal) = &mut header.seal else { panic!("{header:?} is not that of a key") };
    seal.wraps_hash = hash_wraps(&wraps);

    let control_key = unwrap_secret(key, author).unwrap().derive_control_key();
    let (header_bytes, nonce, signer) = (header.encode(), &header.nonce, author.signing_key());
    let body = open_signed(control_key.as_bytes(), nonce, key.header_bytes(), key.ciphertext());
    let signature = signer.sign("hoska v1 event signature", &[&header_bytes, &body]);
    let body = [&body[..], &signature.0].concat();
    let ciphertext = encrypt(control_key.as_bytes(), nonce, &header_bytes, body);

    let proof_key = blake3::derive_key("hoska v1 author proof key", create_key.as_bytes());
    let [old_digest, digest] =
        [[key.header_bytes(), key.ciphertext()], [&header_bytes, &ciphertext]]
            .map(|parts| blake3::derive_key("hoska v1 author proof digest", &parts.concat()));
    let statement = open_signed(&proof_key, &old_digest[..24], &[], key.proof());
    let signature = signer.sign("hoska v1 author proof signature", &[&digest, &statement]);
    let proof = encrypt(&proof_key, &digest[..24], &[], [&statement[..], &signature.0].concat());
    let forged = Envelope::assemble_with_proof(&header, &proof, &ciphertext).unwrap();
    let invitations = Vec::from_iter(key.iter_invitations());
    forged.with_wraps(wraps).unwrap().with_invitations(&invitations).unwrap()
}

/// Returns the events of the group, with a key that `victim` cannot open, and that key's ID.
fn export_with_bad_key(author: &mut Peer, victim: &mut Peer) -> (Vec<Envelope>, EventId) {
    let mut events = author.export();
    let secrets = author.read_secrets();
    let mut keys = events.iter_mut().filter(|event| event.key_seal().is_some());
    let (first, key) = (keys.next().unwrap(), keys.last().unwrap());
    let first_control_key = unwrap_secret(first, &secrets).unwrap().derive_control_key();
    let create_key =
        ControlEvent::open(first, &first_control_key).unwrap().held_keys()[0].1.clone();
    *key = omit_wrap(key, &create_key, &secrets, victim.get_device_id());
    let key_id = key.id();
    (events, key_id)
}

fn get_state(peer: &mut Peer, id: OperationId) -> OperationState {
    peer.get_operation(id).unwrap().state
}

fn list_upload_envelopes(peer: &mut Peer, class: Class) -> Vec<Envelope> {
    let uploads = peer.list_uploads(class, 0, usize::MAX, usize::MAX).unwrap();
    uploads.into_iter().map(|upload| upload.envelope).collect()
}

#[test]
fn first_message_is_sealed_at_once_and_saved_after_the_audit_even_across_a_restart() {
    let ([mut mallory, mut alice, _], group) = create_large_group();
    alice.pull(&mut mallory);
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 1000, &[1, 2]);
    for is_first in [true, false] {
        let id = alice.queue_draft(group, build_message("water"));
        assert_eq!(report_receipts(&mut alice, Class::Message, 1, &[1, 2]), 1);
        assert_eq!(alice.get_operation(id).unwrap().error, None);
        if is_first {
            assert_eq!(get_state(&mut alice, id), OperationState::Sealed);
            alice = alice.restart("alice again");
            assert_eq!(get_state(&mut alice, id), OperationState::Sealed);
            alice.finish_sync(group);
        }
        assert_eq!(get_state(&mut alice, id), OperationState::Saved);
    }
    assert!(list_upload_envelopes(&mut alice, Class::Control).is_empty());
}

#[test]
fn message_under_a_bad_key_is_saved_only_with_a_share_for_the_device_without_a_wrap() {
    let ([mut mallory, mut alice, mut bob], group) = create_large_group();
    let (events, bad_key_id) = export_with_bad_key(&mut mallory, &mut bob);
    alice.deliver(events.clone());
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 1000, &[1, 2]);
    let id = alice.queue_draft(group, build_message("water"));
    let messages = list_upload_envelopes(&mut alice, Class::Message);
    assert_eq!(messages[0].header().key_id(), Some(bad_key_id));
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);
    alice.finish_work();
    assert_eq!(get_state(&mut alice, id), OperationState::Sealed);

    // Bob gets only what relays have, as if Alice had gone.
    let repairs = list_upload_envelopes(&mut alice, Class::Control);
    assert_eq!(repairs.len(), 1 + OTHER_MEMBER_COUNT + 2, "a key, and a share per other device");
    report_receipts(&mut alice, Class::Control, repairs.len() - 1, &[1, 2]);
    assert_eq!(get_state(&mut alice, id), OperationState::Sealed);
    report_receipts(&mut alice, Class::Control, 1, &[1, 2]);
    assert_eq!(get_state(&mut alice, id), OperationState::Saved);
    bob.deliver([events, messages, repairs].concat());
    assert_eq!(bob.get_texts(group), ["water"]);

    alice.queue_draft(group, build_message("later"));
    let later = list_upload_envelopes(&mut alice, Class::Message);
    assert_ne!(later[0].header().key_id(), Some(bad_key_id));
}

#[test]
fn message_that_is_sealed_for_an_export_avoids_a_bad_key() {
    let ([mut mallory, mut alice, mut bob], group) = create_large_group();
    let (events, bad_key_id) = export_with_bad_key(&mut mallory, &mut bob);
    alice.deliver(events);
    let id = alice.send_text(group, "water");
    assert_ne!(id.key_prefix(), bad_key_id.key_prefix());
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["water"]);
}

#[test]
fn repair_after_a_restart_waits_for_a_sync_and_omits_a_member_removed_meanwhile() {
    let ([mut mallory, mut alice, mut bob], group) = create_large_group();
    let (events, bad_key_id) = export_with_bad_key(&mut mallory, &mut bob);
    alice.deliver(events.clone());
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 1000, &[1, 2]);
    let id = alice.queue_draft(group, build_message("water"));
    let messages = list_upload_envelopes(&mut alice, Class::Message);
    assert_eq!(messages[0].header().key_id(), Some(bad_key_id));
    report_receipts(&mut alice, Class::Message, 1, &[1, 2]);

    alice = alice.restart("alice again");
    alice.finish_work();
    assert_eq!(list_upload_envelopes(&mut alice, Class::Control).len(), 0);
    assert_eq!(get_state(&mut alice, id), OperationState::Sealed);

    let bob_id = bob.get_user_id();
    mallory.remove_member(group, bob_id, None).unwrap();
    mallory.finish_sync(group);
    alice.pull(&mut mallory);
    alice.finish_sync(group);
    let repairs = list_upload_envelopes(&mut alice, Class::Control);
    assert!(repairs.len() > OTHER_MEMBER_COUNT, "expected a share per remaining device");
    report_receipts(&mut alice, Class::Control, 1000, &[1, 2]);
    assert_eq!(get_state(&mut alice, id), OperationState::Saved);
    bob.deliver([events, messages, repairs].concat());
    assert_eq!(bob.get_texts(group), [""; 0]);
}
