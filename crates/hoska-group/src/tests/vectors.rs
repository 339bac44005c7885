//! Byte-level test vectors. A change to `vectors.json` is a change of the event format.
//!
//! `HOSKA_WRITE_VECTORS=1 cargo test -p hoska-group vectors` writes the file again.

use hoska_wire::{Envelope, codec};
use serde_json::{Value, json};

use super::Device;
use super::{create_members, promote};
use crate::author_proof::decrypt_proof;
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

/// `member` has applied the create event of the group.
fn describe_event(
    member: &Device,
    name: &str,
    envelope: &Envelope,
    key: &[u8; 32],
    secret: Option<&Secret>,
) -> Value {
    let plaintext = cipher::open(envelope, key).unwrap();
    let proof = decrypt_proof(envelope, &member.control_keys[&member.applied[0].id()]);
    let statement = proof.as_ref().and_then(|(_, bytes)| bytes.split_last_chunk::<64>());
    json!({
        "name": name,
        "id": envelope.id(),
        "envelope": hex::encode(envelope.bytes()),
        "secret": secret,
        "key": hex::encode(key),
        "body": hex::encode(&plaintext.body),
        "signature": plaintext.signature,
        "proof_statement": hex::encode(statement.map_or(&[][..], |(statement, _)| statement)),
    })
}

/// Returns the events of a second group, which has each amendment and each kind of log entry.
fn generate_amendments() -> Vec<Value> {
    let [mut dave, mut erin, frank] = create_members(["dave", "erin", "frank"]);
    promote(&mut dave, &mut erin);
    let grace = Device::new("grace");
    erin.grant(&grace, Role::Member).unwrap();
    erin.send("hello");
    dave.commit(|group, local, rng| group.demote(local, erin.user(), rng)).unwrap();
    dave.remove_unsynced(&frank);
    dave.pull(&erin);
    let phone = dave.link_sibling();
    let kept = vec![dave.secrets.public_keys(), phone.secrets.public_keys()];
    dave.log.reset(&dave.recovery_key, kept, 1_800_000_000).unwrap();
    dave.log.revoke_device(LogSigner::Device(&dave.secrets), phone.secrets.id()).unwrap();
    let recovered = DeviceSecrets::generate(&mut dave.rng).public_keys();
    dave.log.merge(&UserLog::recover(&dave.recovery_key, recovered, 1_800_000_001)).unwrap();
    dave.rotate_key();
    dave.decide(SyncProgress::Messages, &[&erin]);
    dave.commit(|group, local, rng| group.readmit(local, &[grace.to_contact()], Role::Member, rng))
        .unwrap();
    dave.commit(|group, local, rng| group.set_unsynced_sealing(local, true, rng)).unwrap();
    dave.commit(|group, local, rng| group.rename(local, "depot", rng)).unwrap();
    dave.commit(|group, local, rng| group.close(local, rng)).unwrap();
    dave.commit(|group, local, rng| group.leave_unsynced(local, None, rng)).unwrap();
    let describe = |(index, event): (usize, &Envelope)| {
        let key = dave.open_control(event).unwrap().control_key.clone();
        let secret = dave.key_secrets.get(&event.id());
        describe_event(&dave, &format!("event {index}"), event, key.as_bytes(), secret)
    };
    dave.applied.iter().enumerate().map(describe).collect()
}

fn generate_vectors() -> Value {
    let [mut alice, mut bob, carol] = ["alice", "bob", "carol"].map(Device::new);
    let devices = [&alice, &bob, &carol].map(describe_device);
    let info = GroupInfo { name: "shelter".into(), ..GroupInfo::default() };
    let Authored { group, secrets, .. } = alice.try_create_group(info, &[&bob]).unwrap();
    let notice = Notice::Invitation { group, key_id: secrets[0].0 };
    let invitation =
        seal_notice(&alice.secrets, &bob.secrets.public_keys(), &notice, &mut alice.rng).unwrap();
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
        events.push(describe_event(
            &bob,
            name,
            event,
            key.as_bytes(),
            bob.key_secrets.get(&event.id()),
        ));
    }
    for (name, event) in [("message", &message), ("reply", &reply)] {
        let key = bob.key_secrets[&event.header().key_id().unwrap()].derive_content_key();
        events.push(describe_event(&bob, name, event, key.as_bytes(), None));
    }
    let hoska_wire::Seal::Inbox { ephemeral_key } = &invitation.header().seal else {
        unreachable!()
    };
    let key = bob.secrets.agreement_pair().derive_as_recipient("hoska v1 inbox key", ephemeral_key);
    events.push(describe_event(&bob, "invitation", &invitation, &key.unwrap(), None));

    let request = Request {
        kind: RequestKind::Keys,
        requester: bob.author(),
        attempt: 1,
        ids: vec![bob.applied[1].id()],
        introduction: Vec::new(),
    };
    json!({
        "devices": devices,
        "events": events,
        "amendments": generate_amendments(),
        "first_key_invitations": Vec::from_iter(bob.applied[1].iter_invitations().map(|entry| {
            let event = entry.to_envelope();
            json!({ "id": event.id(), "envelope": hex::encode(event.bytes()) })
        })),
        "request": hex::encode(codec::encode(&request)),
    })
}

#[test]
fn encodings_match_the_committed_vectors() {
    let vectors = generate_vectors();
    if std::env::var_os("HOSKA_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(vectors, serde_json::from_slice::<Value>(&std::fs::read(PATH).unwrap()).unwrap());
}
