//! The parsers of `hoska-wire`.

use std::sync::LazyLock;

use bytes::{Bytes, BytesMut};
use hoska_wire::frame::{
    ComparisonPurpose, DeviceFrame, EnvelopeBatch, FrontCoded, Refusal, RelayFrame, Replica,
};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::signature::SigningKey;
use hoska_wire::{
    Class, Credential, Digest, Directory, Envelope, Network, RelayEntry, Topic, WrapHint, codec,
};

use super::fixture::FIXTURE;

pub(super) fn list_envelopes() -> Vec<Vec<u8>> {
    FIXTURE.events.iter().map(|event| event.envelope.bytes().to_vec()).collect()
}

pub(super) fn parse_envelope(input: &[u8]) -> Option<()> {
    let envelope = Envelope::parse(Bytes::copy_from_slice(input)).ok()?;
    let rebuilt =
        Envelope::assemble_with_proof(envelope.header(), envelope.proof(), envelope.ciphertext());
    let rebuilt =
        rebuilt.unwrap().with_invitations(&Vec::from_iter(envelope.iter_invitations())).unwrap();
    assert_eq!(rebuilt.with_wraps(envelope.iter_wraps()).as_ref(), Ok(&envelope), "one encoding");
    let trimmed = Envelope::parse(envelope.trim_wraps(WrapHint([0; 4]))).unwrap();
    assert_eq!(trimmed.id(), envelope.id());
    hoska_group::unwrap_secret(&envelope, &FIXTURE.devices[0]);
    Some(())
}

/// A network of two relays.
pub(super) static NETWORK: LazyLock<Network> = LazyLock::new(build_network);

pub(super) fn get_relay_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

pub(super) fn get_operator_key() -> SigningKey {
    SigningKey::from_seed(&[2; 32])
}

fn build_network() -> Network {
    let operator = get_operator_key();
    let [client, revoked] = [3, 4].map(|seed| SigningKey::from_seed(&[seed; 32]));
    let relays = Vec::from([0, 1].map(|index| RelayEntry {
        id: get_relay_key(index).public_key(),
        address: format!("127.0.0.1:400{index}"),
        zone: "north".into(),
        is_draining: false,
        websocket_url: None,
    }));
    let revoked_credentials = vec![revoked.public_key()];
    Network {
        format_version: NETWORK_FORMAT_VERSION,
        operator_key: operator.public_key(),
        directory: Directory {
            version: 1,
            relays,
            revoked_credentials,
            retention_seconds: Some(1),
            history: Vec::new(),
        }
        .sign(&operator),
        credential: Credential::issue(&operator, client),
    }
}

pub(super) fn list_networks() -> Vec<Vec<u8>> {
    vec![serde_json::to_vec(&build_network()).unwrap()]
}

pub(super) fn parse_network(input: &[u8]) -> Option<()> {
    Network::from_json(input).ok().map(drop)
}

pub(super) fn list_frames() -> Vec<Vec<u8>> {
    let envelopes: EnvelopeBatch = list_envelopes().into_iter().skip(7).map(Bytes::from).collect();
    let (network, range) = (build_network(), Range { class: Class::Message, first: 1, last: 9 });
    let relay = network.operator_key;
    let device_frames = [
        DeviceFrame::Publish { request_id: 1, envelopes: envelopes.clone(), is_repair: false },
        DeviceFrame::Query {
            request_id: 2,
            topic: Topic([1; 32]),
            wrap_hint: WrapHint([2; 4]),
            replica: Replica::Except(relay),
            query: Query::Compare(vec![(range, Digest::default().to_fingerprint())]),
        },
        DeviceFrame::Compare {
            request_id: 3,
            handle: 0,
            replica: [3; 8],
            known_version: 0,
            purpose: ComparisonPurpose::Draft,
            ranges: vec![(range, None)],
        },
    ];
    let answer = Answer::Read { envelopes, next: Some((1, 2)) };
    let relay_frames = [
        RelayFrame::Directory(network.directory.build_announcement()),
        RelayFrame::Deliver { handle: 1, envelope: FrontCoded::compress(b"ab", &"abc".into()) },
        RelayFrame::Answer {
            request_id: 1,
            replica: None,
            coverage: Default::default(),
            retention_watermark: 1,
            answer,
        },
        RelayFrame::Close(Refusal::Invalid("reason".into())),
    ];
    device_frames.iter().map(encode_frame).chain(relay_frames.iter().map(encode_frame)).collect()
}

fn encode_frame(frame: &impl serde::Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    codec::write_frame(frame, &mut buffer);
    buffer
}

/// Parses a stream of frames, and also `input` as one payload, whose length need not match.
pub(super) fn parse_frames(input: &[u8]) -> Option<()> {
    let mut accepted = parse_frame(input.get(3..)?);
    let mut stream = BytesMut::from(input);
    while let Ok(Some(payload)) = codec::split_frame(&mut stream) {
        accepted = accepted.or(parse_frame(&payload));
    }
    accepted
}

fn parse_frame(payload: &[u8]) -> Option<()> {
    let expand = |batch: &EnvelopeBatch| {
        batch.expand().iter().flatten().for_each(|bytes| _ = Envelope::parse(bytes.clone()));
    };
    let (device_frame, relay_frame) = (codec::decode(payload), codec::decode(payload));
    if let Ok(DeviceFrame::Publish { envelopes, .. }) = &device_frame {
        expand(envelopes);
    }
    match &relay_frame {
        Ok(RelayFrame::Deliver { envelope, .. }) => _ = envelope.expand(payload),
        Ok(RelayFrame::Answer {
            answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
            ..
        }) => expand(envelopes),
        _ => {}
    }
    (device_frame.is_ok() || relay_frame.is_ok()).then_some(())
}
