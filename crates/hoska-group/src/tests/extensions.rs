//! Items, operations and log entries of a later release.

use hoska_wire::{Class, Envelope, Header, Seal, codec};

use super::create_members;
use super::device::Device;
use crate::amendment::Amendment;
use crate::control::Operation;
use crate::crypto::cipher;
use crate::*;

/// Seals a membership event with the encoded `operation`, and returns it with its control key.
fn seal_operation(device: &Device, operation: &[u8]) -> (Envelope, ControlKey) {
    let key = device.select_key(None).unwrap().unwrap();
    let control_key = device.group().get_control_key(key.id).unwrap().clone();
    let header = Header {
        topic: key.group,
        class: Class::Control,
        epoch: key.epoch,
        seal: Seal::Member { key_id: key.id },
        dependencies: Vec::new(),
        nonce: [0; 24],
    };
    let body = [&codec::encode(&device.author()), operation].concat();
    let envelope =
        cipher::seal(&header, control_key.as_bytes(), device.secrets.signing_key(), &body);
    (envelope.unwrap(), control_key)
}

fn encode_items(device: &Device, items: Vec<Extension>) -> Vec<u8> {
    let authority = device.group().get_current_view().find_member(device.user()).unwrap().grant;
    codec::encode(&Operation::Amend { authority, items })
}

fn build_unknown(is_critical: bool) -> Extension {
    Extension { is_critical, payload: vec![99, 1, 2, 3] }
}

#[test]
fn optional_items_that_are_unknown_or_invalid_are_ignored() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let rename = |name: &str| Amendment::Rename { name: name.to_owned() }.to_extension();
    let by_member = seal_operation(&bob, &encode_items(&bob, vec![rename("bob's")])).0;
    let items =
        vec![build_unknown(false), rename("depot"), rename(&"x".repeat(MAX_NAME_LENGTH + 1))];
    let by_admin = seal_operation(&alice, &encode_items(&alice, items)).0;
    alice.receive([&by_member]);
    assert!(alice.is_applied(by_member.id()));
    assert_eq!(alice.group().get_name(), "");
    alice.receive([&by_admin]);
    assert_eq!(alice.group().get_name(), "depot");
}

#[test]
fn critical_items_and_operations_are_unsupported_and_name_their_signer() {
    let [alice, bob] = create_members(["alice", "bob"]);
    for operation in [encode_items(&alice, vec![build_unknown(true)]), vec![6, 1, 2, 3]] {
        let (envelope, key) = seal_operation(&alice, &operation);
        assert_eq!(ControlEvent::open(&envelope, &key).unwrap_err(), Rejection::Unsupported);
        let authenticate = |device: &Device| {
            authenticate_unsupported(&envelope, &key, |_| Some(device.secrets.public_keys()))
        };
        assert_eq!((authenticate(&alice), authenticate(&bob)), (Some(alice.author()), None));
    }
    let (envelope, key) = seal_operation(&alice, &[2, 0]);
    assert_eq!(ControlEvent::open(&envelope, &key).unwrap_err(), Rejection::Malformed);
}

#[test]
fn log_entries_are_ignored_or_refused_as_their_author_marks_them() {
    for is_critical in [false, true] {
        let mut alice = Device::new("alice");
        alice.log.append_extension(LogSigner::Device(&alice.secrets), build_unknown(is_critical));
        let expected = if is_critical {
            Err(ParseTextError::UnsupportedEntry)
        } else {
            Ok(alice.to_contact())
        };
        assert_eq!(alice.to_contact().to_string().parse(), expected);
    }
}
