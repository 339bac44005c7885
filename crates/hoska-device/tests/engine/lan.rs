//! Devices on a LAN, on a virtual clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_device::model::{AttachmentContent, NewFile, NewMessage};
use hoska_device::sync::lan::{PeerIdentity, Peers};
use hoska_device::sync::store::SyncStore;
use hoska_device::sync::{ConnectionId, Time, Transport};
use hoska_wire::Class;

use crate::support::{Peer, build_message, build_network};

/// The time from one step of both devices to the next, and so the delay in each direction.
const STEP_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Socket {
    output: Vec<u8>,
    is_closed: bool,
    dials: Vec<(ConnectionId, String)>,
}

impl Transport<str> for Socket {
    fn connect(&mut self, connection: ConnectionId, address: &str) {
        self.dials.push((connection, address.to_owned()));
    }

    fn send(&mut self, _: ConnectionId, bytes: &[u8]) {
        self.output.extend(bytes);
    }

    fn close(&mut self, _: ConnectionId) {
        self.is_closed = true;
    }
}

struct Lan {
    sides: [(Peers, Socket); 2],
    now: Time,
}

impl Lan {
    const CONNECTION: ConnectionId = ConnectionId(0);

    fn connect(devices: [&mut Peer; 2]) -> Self {
        let mut sides = [0, 1].map(|seed| (Peers::new(seed), Socket::default()));
        sides[1].0.accept_connection(Time::ZERO).unwrap();
        let (dialer, socket) = &mut sides[0];
        dialer.add_address("peer".to_owned());
        dialer.step(&mut **devices[0], socket, Time::ZERO);
        let key = build_network().credential.key.public_key();
        for ((peers, _), device) in sides.iter_mut().zip(devices) {
            let identity = PeerIdentity { key, binding: [0; 32] };
            peers.handle_connected(Self::CONNECTION, identity, &**device);
        }
        Self { sides, now: Time::ZERO }
    }

    fn step(&mut self, devices: [&mut Peer; 2]) {
        self.now += STEP_INTERVAL;
        let inputs = [1, 0].map(|index| std::mem::take(&mut self.sides[index].1.output));
        for (((peers, socket), device), input) in self.sides.iter_mut().zip(devices).zip(inputs) {
            peers.handle_bytes(Self::CONNECTION, &input, self.now);
            peers.step(&mut **device, socket, self.now);
            device.finish_work();
        }
    }
}

#[test]
fn second_hello_closes_the_connection() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut lan = Lan::connect([&mut alice, &mut bob]);
    lan.step([&mut alice, &mut bob]);
    let hello = lan.sides[0].1.output.clone();
    lan.step([&mut alice, &mut bob]);
    assert_eq!((lan.sides[1].0.count_peers(), lan.sides[1].1.is_closed), (1, false));
    lan.sides[0].1.output.extend(hello);
    lan.step([&mut alice, &mut bob]);
    assert_eq!((lan.sides[1].0.count_peers(), lan.sides[1].1.is_closed), (0, true));
}

#[test]
fn traffic_in_one_group_does_not_starve_the_others() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut groups = Vec::from_iter((0..80).map(|_| alice.create_group_with(&mut [])));
    let contact = [bob.get_contact()];
    for &group in &groups {
        alice.add_members(group, &contact, hoska_device::model::Role::Member).unwrap();
    }
    bob.pull(&mut alice);
    groups.sort();
    alice.send_text(groups[79], "quiet group");
    let mut lan = Lan::connect([&mut alice, &mut bob]);
    // The round trip is as long as the interval of `Changed` frames.
    for _ in 0..100 {
        alice.send_text(groups[0], "busy group");
        lan.now += 9 * STEP_INTERVAL;
        lan.step([&mut alice, &mut bob]);
    }
    assert_eq!(bob.get_texts(groups[79]), ["quiet group"]);
}

#[test]
fn peers_beyond_the_limits_are_dialed_and_accepted_in_turn() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut lan = Lan::connect([&mut alice, &mut bob]);
    lan.step([&mut alice, &mut bob]);
    let hello = &lan.sides[1].1.output;
    let identity =
        PeerIdentity { key: build_network().credential.key.public_key(), binding: [0; 32] };
    let (mut peers, mut socket) = (Peers::new(0), Socket::default());
    (0..300).for_each(|index| peers.add_address(index.to_string()));
    peers.step(&mut *alice, &mut socket, Time::ZERO);
    assert_eq!(socket.dials.len(), 64);
    assert!(peers.get_deadline() > Some(Time::ZERO));

    for index in 0..300 {
        let accepted = peers.accept_connection(Time::ZERO).unwrap();
        for connection in [socket.dials[index].0, accepted] {
            peers.handle_connected(connection, identity, &*alice);
            peers.handle_bytes(connection, hello, Time::ZERO);
        }
        peers.step(&mut *alice, &mut socket, Time::ZERO);
    }
    let addresses = BTreeSet::from_iter(socket.dials.into_iter().map(|(_, address)| address));
    assert_eq!((addresses.len(), peers.count_peers()), (300, 256));
}

/// The output of a device in a chain, by connection: 0 leads to its predecessor, and 1 to its successor.
#[derive(Default)]
struct ChainSockets(BTreeMap<u64, Vec<u8>>);

impl Transport<str> for ChainSockets {
    fn connect(&mut self, _: ConnectionId, _: &str) {}

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        self.0.entry(connection.0).or_default().extend(bytes);
    }

    fn close(&mut self, _: ConnectionId) {}
}

fn connect_chain<const N: usize>(devices: &mut [Peer; N]) -> [Peers; N] {
    let identity =
        PeerIdentity { key: build_network().credential.key.public_key(), binding: [0; 32] };
    devices.each_mut().map(|device| {
        let mut peers = Peers::new(0);
        peers.accept_connection(Time::ZERO).unwrap();
        peers.add_address("successor".to_owned());
        peers.step(&mut **device, &mut ChainSockets::default(), Time::ZERO);
        (0..2).for_each(|id| peers.handle_connected(ConnectionId(id), identity, &**device));
        peers
    })
}

fn step_chain(chain: &mut [Peers], devices: &mut [Peer], now: Time) {
    for (index, device) in devices.iter_mut().enumerate() {
        let mut sockets = ChainSockets::default();
        chain[index].step(&mut **device, &mut sockets, now);
        device.finish_work();
        for (id, bytes) in sockets.0 {
            let neighbor_index = if id == 0 { index.wrapping_sub(1) } else { index + 1 };
            if let Some(neighbor) = chain.get_mut(neighbor_index) {
                neighbor.handle_bytes(ConnectionId(1 - id), &bytes, now);
            }
        }
    }
}

#[test]
fn file_crosses_members_that_have_not_opened_it() {
    let mut devices = ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let [alice, bob, carol, dave] = &mut devices;
    let group = alice.create_group_with(&mut [bob, carol, dave]);
    let bytes = bytes::Bytes::from(vec![7; 40_000]);
    let file =
        NewFile { name: "map".into(), media_type: "text/plain".into(), bytes: bytes.clone() };
    alice.send_file(group, build_message("map"), file).unwrap();
    alice.mark_synced(group);
    alice.finish_work();
    let mut chain = connect_chain(&mut devices);
    let mut content = None;
    for step_index in 0..900 {
        let now = Time::ZERO + step_index * STEP_INTERVAL;
        step_chain(&mut chain, &mut devices, now);
        let message = devices[3].get_messages(group).pop();
        content = message.map(|it| devices[3].read_attachment(group, it.event_id).unwrap());
    }
    assert_eq!(content, Some(AttachmentContent::Complete(bytes.into())));
}

#[test]
fn acknowledgments_cross_four_devices_which_store_none() {
    let mut devices = ["alice", "bob", "carol", "dave", "erin", "frank"].map(Peer::create_user);
    let [alice, others @ ..] = &mut devices;
    let group = alice.create_group_with(&mut others.each_mut());
    let id = alice.send(group, NewMessage { urgent: true, ..build_message("evacuate") });
    let mut chain = connect_chain(&mut devices);
    for step_index in 0..900 {
        step_chain(&mut chain, &mut devices, Time::ZERO + step_index * STEP_INTERVAL);
    }
    assert_eq!(devices[0].get_message(group, id).unwrap().acknowledged_by.len(), 5);
    let inbox = devices[0].get_inbox();
    let counts = devices.each_mut().map(|it| it.list_ids(inbox, Class::Control, 0).unwrap().len());
    // Each has only its own acknowledgment, and the creator's invitation of itself from the export.
    assert_eq!(counts[1..], [2; 5]);
}
