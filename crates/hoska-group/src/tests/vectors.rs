//! Byte-level test vectors. A change to `vectors.json` is a change of the event format.
//!
//! `HOSKA_WRITE_VECTORS=1 cargo test -p hoska-group vectors` writes the file again.

use hoska_wire::{Envelope, codec};
use serde_json::{Value, json};

use super::Device;
use crate::crypto::cipher;
use crate::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/vectors.json");

fn describe_device(device: &Device) -> Value {
    json!({
        "seed": device.secrets,
        "public_keys": device.secrets.public_keys(),
        "device_id": device.secrets.id(),
        "inbox_topic": device.secrets.id().derive_inbox_topic(),
        "link_request": device.secrets.to_link_request().to_string(),
        "recovery_key": device.recovery_key.to_text(),
        "user_id": device.user(),
        "revocation_inbox_topic": RevocationInbox::new(&device.log).topic(),
        "contact": device.to_contact().to_string(),
    })
}

fn describe_event(
    name: &str,
    envelope: &Envelope,
    key: &[u8; 32],
    secret: Option<&Secret>,
) -> Value {
    let plaintext = cipher::open(envelope, key).unwrap();
    json!({
        "name": name,
        "id": envelope.id(),
        "envelope": hex::encode(envelope.bytes()),
        "secret": secret,
        "key": hex::encode(key),
        "body": hex::encode(&plaintext.body),
        "signature": plaintext.signature,
    })
}

fn generate_vectors() -> Value {
    let [mut alice, mut bob, carol] = ["alice", "bob", "carol"].map(Device::new);
    let devices = [&alice, &bob, &carol].map(describe_device);
    let info = GroupInfo { name: "shelter".into(), ..GroupInfo::default() };
    let invitation = alice.try_create_group(info, &[&bob]).unwrap().invitations.remove(0);
    let message = alice.send("hello");
    alice.grant(&carol, Role::Admin).unwrap();
    let reply = alice.try_send("reply", Some(&message)).unwrap();
    let phone = alice.link_sibling();
    alice.revoke(&phone);
    alice.remove(&carol).unwrap();
    bob.pull(&alice);
    bob.leave().unwrap();

    let names =
        ["create", "first key", "grant", "key", "key with a log", "removal", "key", "leave"];
    let mut events = Vec::new();
    for (name, event) in names.into_iter().zip(&bob.applied) {
        let key = bob.open_control(event).unwrap().control_key.clone();
        events.push(describe_event(name, event, key.as_bytes(), bob.key_secrets.get(&event.id())));
    }
    for (name, event) in [("message", &message), ("reply", &reply)] {
        let key = bob.key_secrets[&event.header().key_id().unwrap()].derive_content_key();
        events.push(describe_event(name, event, key.as_bytes(), None));
    }
    let hoska_wire::Seal::Inbox { ephemeral_key } = &invitation.header().seal else {
        unreachable!()
    };
    let key = bob.secrets.agreement_pair().derive_as_recipient("hoska v1 inbox key", ephemeral_key);
    events.push(describe_event("invitation", &invitation, &key.unwrap(), None));

    let request = Request {
        kind: RequestKind::Keys,
        requester: bob.author(),
        attempt: 1,
        ids: vec![bob.applied[1].id()],
    };
    json!({ "devices": devices, "events": events, "request": hex::encode(codec::encode(&request)) })
}

#[test]
fn encodings_match_the_committed_vectors() {
    let vectors = generate_vectors();
    if std::env::var_os("HOSKA_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(vectors, serde_json::from_slice::<Value>(&std::fs::read(PATH).unwrap()).unwrap());
}
