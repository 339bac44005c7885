//! The committed test vectors, and a second implementation of sealing. Mutated ciphertext never
//! decrypts, so targets seal their input to reach the parsers behind the cipher.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hoska_group::{ControlEvent, ControlKey, DeviceSecrets, Group};
use hoska_wire::Envelope;
use serde_json::Value;

pub(super) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::load);

pub(super) struct Fixture {
    pub(super) json: Value,
    pub(super) devices: Vec<DeviceSecrets>,
    /// Control events in causal order, then two messages, then a notice.
    pub(super) events: Vec<Event>,
    /// The group after each control event.
    pub(super) groups: Vec<Group>,
}

pub(super) struct Event {
    pub(super) envelope: Envelope,
    pub(super) key: [u8; 32],
    pub(super) body: Vec<u8>,
    /// The signed part of the author proof, or nothing if the event has none.
    pub(super) statement: Vec<u8>,
    proof_key: [u8; 32],
    author: DeviceSecrets,
}

pub(super) fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

impl Fixture {
    fn load() -> Self {
        let json: Value =
            serde_json::from_str(include_str!("../../../../hoska-group/vectors.json")).unwrap();
        let iter_items = |field: &str| json[field].as_array().unwrap().iter();
        let devices: Vec<DeviceSecrets> = iter_items("devices")
            .map(|device| serde_json::from_value(device["seed"].clone()).unwrap())
            .collect();
        let create_key = decode_hex(&json["events"][0]["key"]);
        let events: Vec<Event> = iter_items("events")
            .map(|event| Event {
                envelope: Envelope::parse(decode_hex(&event["envelope"]).into()).unwrap(),
                key: decode_hex(&event["key"]).try_into().unwrap(),
                body: decode_hex(&event["body"]),
                statement: decode_hex(&event["proof_statement"]),
                proof_key: blake3::derive_key("hoska v1 author proof key", &create_key),
                author: devices[usize::from(event["name"] == "leave")].clone(),
            })
            .collect();
        let mut groups = Vec::<Group>::new();
        for event in &events {
            assert_eq!(event.reseal(&event.body).unwrap().id(), event.envelope.id());
            let Ok(control) =
                ControlEvent::open(&event.envelope, &ControlKey::from_bytes(event.key))
            else {
                continue;
            };
            let mut group =
                groups.last().cloned().or_else(|| Group::from_create(&control).ok()).unwrap();
            group.apply(&control).unwrap();
            groups.push(group);
        }
        Self { json, devices, events, groups }
    }
}

impl Event {
    /// Returns the event with another body, signed and encrypted by its author.
    pub(super) fn reseal(&self, body: &[u8]) -> Option<Envelope> {
        let (header, header_bytes) = (self.envelope.header(), self.envelope.header_bytes());
        let signature =
            self.author.signing_key().sign("hoska v1 event signature", &[header_bytes, body]);
        let ciphertext =
            encrypt(&self.key, &header.nonce, header_bytes, [body, &signature.0].concat());
        self.attach_proof(&ciphertext, &self.statement)
    }

    /// Returns the event with `ciphertext`, and with a proof of `statement` if its seal has one.
    pub(super) fn attach_proof(&self, ciphertext: &[u8], statement: &[u8]) -> Option<Envelope> {
        let header = self.envelope.header();
        if !header.has_proof() {
            return Envelope::assemble(header, ciphertext).ok();
        }
        let signed = [self.envelope.header_bytes(), ciphertext].concat();
        let digest = blake3::derive_key("hoska v1 author proof digest", &signed);
        let signature = self
            .author
            .signing_key()
            .sign("hoska v1 author proof signature", &[&digest, statement]);
        let proof =
            encrypt(&self.proof_key, &digest[..24], &[], [statement, &signature.0].concat());
        Envelope::assemble_with_proof(header, &proof, ciphertext).ok()
    }
}

fn encrypt(key: &[u8; 32], nonce: &[u8], associated_data: &[u8], mut buffer: Vec<u8>) -> Vec<u8> {
    let event_key = blake3::keyed_hash(key, nonce);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, event_key.as_bytes()).unwrap());
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    cipher.seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut buffer).unwrap();
    buffer
}
