//! Malformed import lines, envelopes and frames.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use bytes::{Bytes, BytesMut};
use hoska::poll::wait_until;
use hoska_device::model::{EventState, ImportCounts};
use hoska_device::transfer::{MAX_LINE_LENGTH, decode_line, encode_line};
use hoska_net::tls;
use hoska_relay::RelayConfig;
use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION, Refusal, RelayFrame};
use hoska_wire::{Envelope, Network, codec};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustls::{ClientConnection, ServerConnection, StreamOwned};

use crate::support::device::get_line_id;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT};

/// A frame with an unknown variant, a frame that ends early, and a length past the limit.
const MALFORMED_FRAMES: [&[u8]; 3] = [&[0, 0, 1, 0x7f], &[0, 0, 1, 3], &[0xff, 0xff, 0xff]];

#[test]
fn invalid_import_lines_are_reported_and_the_others_are_imported() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "intact");
    let lines = alice.export_lines(0).unwrap();
    let id = get_line_id(&lines[0]).to_string();

    let invalid_lines = [
        b"id,envelope".to_vec(),
        b"\xff\xfe\x00".to_vec(),
        lines[0].as_bytes()[..100].to_vec(),
        format!(r#"{{"id":"{id}"}}"#).into_bytes(),
        format!(r#"{{"id":"{id}","envelope":"AAAA"}}"#).into_bytes(),
        lines[0].replace(&id, &"0".repeat(64)).into_bytes(),
        vec![b'['; MAX_LINE_LENGTH + 1],
    ];
    let mut input = invalid_lines.join(&b'\n');
    input.extend(format!("\n\u{feff}{}\r\n\r\n", lines.join("\r\n")).bytes());
    let report = bob.import_events(&input[..]).unwrap();

    let (accepted, invalid) = (lines.len() as u64, invalid_lines.len() as u64);
    assert_eq!(report.counts, ImportCounts { accepted, duplicate: 0, invalid });
    assert!(report.invalid_lines.iter().map(|it| it.line).eq(1..=invalid), "{report:?}");
    bob.wait_for_text(group_id, "intact");
}

/// An envelope with a changed byte has a valid ID of its own, unless the byte is in a wrap.
#[test]
fn corrupt_envelopes_never_apply_and_never_block_the_originals() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "intact");
    let lines = alice.export_lines(0).unwrap();

    let (mut input, mut corrupt_ids) = (Vec::new(), Vec::new());
    for original in lines.iter().map(|line| decode_line(line.as_bytes()).unwrap()) {
        for index in 0..original.bytes().len() {
            let mut bytes = original.bytes().to_vec();
            bytes[index] ^= 1;
            if let Ok(envelope) = Envelope::parse(bytes.into()) {
                encode_line(&envelope, &mut input);
                corrupt_ids.extend(Some(envelope.id()).filter(|&id| id != original.id()));
            }
        }
    }
    bob.import_events(&input[..]).unwrap();
    bob.wait_for_cascade();
    bob.import_from(&alice);

    assert_eq!(bob.get_history(group_id), alice.get_history(group_id));
    assert_eq!(bob.list_groups().unwrap().len(), 1);
    for id in corrupt_ids {
        assert_ne!(bob.get_event_state(id), Ok(EventState::Applied));
    }
}

#[test]
fn relay_refuses_malformed_frames_and_keeps_serving() {
    let mut fixture = Fixture::start(2);
    let network = fixture.cluster.operator.get_network();
    for frame in MALFORMED_FRAMES {
        let refusal = send_until_refused(&network, frame);
        assert!(matches!(refusal, Refusal::Invalid(_)), "{refusal:?}");
    }

    let envelopes = [Bytes::from("not an envelope")].into_iter().collect();
    let mut publish = Vec::new();
    codec::write_frame(
        &DeviceFrame::Publish { request_id: 1, envelopes, is_repair: false },
        &mut publish,
    );
    assert!(matches!(send_until_refused(&network, &publish), Refusal::Invalid(_)));

    let mut stream =
        TcpStream::connect(&fixture.cluster.operator.directory().relays[0].address).unwrap();
    let mut rng = StdRng::seed_from_u64(5);
    stream.write_all(&rng.random::<[u8; 32]>().repeat(32)).unwrap();

    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.wait_until_saved(alice.send_text(group_id, "still up"), TIMEOUT).unwrap();
    bob.wait_for_text(group_id, "still up");
    fixture.cluster.relays[0].process.check_running().unwrap();
}

#[test]
fn device_survives_a_relay_that_sends_malformed_frames() {
    let mut fixture = Fixture::start(2);
    fixture.kill_relays(&[0, 1]);
    let config = RelayConfig::load(&fixture.cluster.relays[0].files.config_file).unwrap();
    let key = hoska_relay::files::read_key(&config.key_file).unwrap();
    let listener = TcpListener::bind(config.listen_address).unwrap();
    listener.set_nonblocking(true).unwrap();

    let alice = fixture.start_user("alice", ONLINE);
    let operation_id = alice.send_text(alice.create_group_with("Shelter", &[]), "kept");
    for frame in MALFORMED_FRAMES {
        let (socket, _) =
            wait_until("the device connects", TIMEOUT, || Ok(listener.accept().ok())).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let tls_config = tls::build_server_config(&key, &[tls::DEVICE_PROTOCOL]);
        let mut stream = StreamOwned::new(ServerConnection::new(tls_config).unwrap(), socket);
        let mut bytes = Vec::new();
        codec::write_frame(&RelayFrame::Welcome, &mut bytes);
        stream.write_all(&[&bytes, frame].concat()).unwrap();
        // The device closes the connection, with or without a TLS alert.
        let _ = stream.read_to_end(&mut bytes);
    }
    drop(listener);
    // A child that another test is spawning shares the listener until its `exec`.
    let is_closed = || Ok(TcpStream::connect(config.listen_address).err());
    wait_until("the listener is closed", TIMEOUT, is_closed).unwrap();
    fixture.restart_relays(&[0, 1]);
    alice.wait_until_saved(operation_id, TIMEOUT).unwrap();
}

/// Sends a valid greeting and `bytes` to the first relay, and returns its first refusal.
fn send_until_refused(network: &Network, bytes: &[u8]) -> Refusal {
    let directory = network.verify_directory().unwrap();
    let config = tls::build_client_config(&network.credential.key, directory.relays[0].id);
    let socket = TcpStream::connect(&directory.relays[0].address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let connection = ClientConnection::new(config, tls::get_server_name()).unwrap();
    let mut stream = StreamOwned::new(connection, socket);
    let hello = DeviceFrame::Hello {
        protocol_version: PROTOCOL_VERSION,
        credential_signature: network.credential.signature,
        directory_version: directory.version,
    };
    let mut request = Vec::new();
    codec::write_frame(&hello, &mut request);
    stream.write_all(&[&request, bytes].concat()).unwrap();

    let (mut buffer, mut chunk) = (BytesMut::new(), [0; 4096]);
    loop {
        while let Some(payload) = codec::split_frame(&mut buffer).unwrap() {
            if let RelayFrame::Close(refusal) | RelayFrame::Refused { refusal, .. } =
                codec::decode(&payload).unwrap()
            {
                return refusal;
            }
        }
        let length = stream.read(&mut chunk).unwrap();
        assert_ne!(length, 0, "the relay closed the connection without a refusal");
        buffer.extend_from_slice(&chunk[..length]);
    }
}
