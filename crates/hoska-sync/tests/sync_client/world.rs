//! Devices and relays on a virtual clock, with shaped links and frame-level faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use hoska_relay::admin::RelayStatus;
use hoska_relay::storage::MemoryStorage;
use hoska_relay::{Action, Connection, Limits, OutputState, Relay, RelayOptions, Topology};
use hoska_sync::store::TopicMode;
use hoska_sync::{Client, ConnectionId, Connectivity, Time, Transport};
use hoska_wire::frame::{DeviceFrame, Refusal, RelayFrame, to_relay_prefix};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::placement::{get_partition, rank_relays};
use hoska_wire::query::{Answer, Query};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId, Topic, codec};

use crate::history::History;
use crate::store::MemoryStore;

const SEGMENT_LENGTH: usize = 1400;
/// An IPv4 header and a TCP header with timestamps.
const PACKET_OVERHEAD: usize = 52;
/// A TLS record's header, content type and tag.
const RECORD_OVERHEAD: usize = 22;
const RELAY_DELAY: Duration = Duration::from_millis(1);
/// The ten-second promise.
pub const PROMISE: Duration = Duration::from_secs(10);

/// A device's access link, which all its connections share. Its queues are unbounded.
#[derive(Clone, Copy, Debug)]
pub struct LinkProfile {
    pub round_trip: Duration,
    pub down_bytes_per_second: u32,
    pub up_bytes_per_second: u32,
}

impl LinkProfile {
    pub const FAST: Self = Self::new(2, 1_000_000, 1_000_000);
    pub const REFERENCE: Self = Self::new(40, 20_000, 5_000);
    pub const SLOW: Self = Self::new(300, 250, 50);

    pub const fn new(round_trip_ms: u64, down_kbit: u32, up_kbit: u32) -> Self {
        Self {
            round_trip: Duration::from_millis(round_trip_ms),
            down_bytes_per_second: down_kbit * 125,
            up_bytes_per_second: up_kbit * 125,
        }
    }
}

pub struct TestDevice {
    pub client: Client,
    pub store: MemoryStore,
    pub profile: LinkProfile,
    /// When the downlink and the uplink finish what is queued.
    idle_times: [Time; 2],
    /// If set, each connection has a downlink queue of its own, as under fair queueing.
    pub queue_idle_times: Option<BTreeMap<ConnectionId, Time>>,
    has_input: bool,
}

pub struct TestRelay {
    /// Drops all traffic without closing any connection.
    pub is_silent: bool,
    /// Resets the devices' connection attempts.
    pub is_port_closed: bool,
    /// Only relays on the same side reach each other.
    pub side: usize,
    /// Replaces each frame that the relay sends to devices.
    pub tamper: Box<dyn FnMut(RelayFrame) -> Vec<RelayFrame>>,
    /// Selects the frames from devices that the relay ignores.
    pub ignore: fn(&DeviceFrame) -> bool,
    /// Handshakes are served one after another at this cost, even if their device has given up.
    pub handshake_cost: Duration,
    pub handshake_count: usize,
    /// What the relay sends to devices is delayed until this time.
    pub output_time: Time,
    pub storage: Arc<MemoryStorage>,
    handshake_idle_time: Time,
    key: SigningKey,
    relay: Relay,
    pipes: BTreeMap<Connection, (Endpoint, BytesMut)>,
}

impl TestRelay {
    pub fn get_status(&self) -> RelayStatus {
        self.relay.get_status()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Endpoint {
    Device(usize, ConnectionId),
    Relay(usize, Connection),
}

enum Event {
    Handshake { device: usize, connection: ConnectionId, relay: usize },
    Bytes(Endpoint, Vec<u8>),
    Closed(Endpoint),
}

#[derive(Default)]
struct RecordedCalls {
    connects: Vec<(ConnectionId, RelayId)>,
    sends: Vec<(ConnectionId, Vec<u8>)>,
    closes: Vec<ConnectionId>,
}

impl Transport for RecordedCalls {
    fn connect(&mut self, connection: ConnectionId, relay: &RelayEntry) {
        self.connects.push((connection, relay.id));
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        self.sends.push((connection, bytes.to_vec()));
    }

    fn close(&mut self, connection: ConnectionId) {
        self.closes.push(connection);
    }
}

type Traffic = BTreeMap<&'static str, (usize, usize)>;

pub struct World {
    pub now: Time,
    pub devices: Vec<TestDevice>,
    pub relays: Vec<TestRelay>,
    /// The number and the bytes of the devices' frames by kind, and of their attempts as `Connect`.
    pub traffic: Traffic,
    /// The IP bytes of the devices' connections, if each write is one packet.
    pub ip_length: usize,
    /// How long busy edges hold back each query that is not a comparison.
    pub page_delay: Duration,
    /// The one-way delay between relays.
    pub relay_delay: Duration,
    /// Until this time, links between relays carry no anti-entropy and no long answer.
    pub backlog_time: Time,
    /// Pairs of relays, in either order, that cannot link before a time.
    pub late_links: BTreeMap<[usize; 2], Time>,
    /// Refuses every comparison that another relay forwards, for five seconds.
    pub overloaded_replica: Option<usize>,
    /// What new devices start with.
    network: Network,
    limits: Limits,
    operator_key: SigningKey,
    directory: Directory,
    /// The relay's end of each device connection.
    routes: BTreeMap<(usize, ConnectionId), (usize, Connection)>,
    events: BTreeMap<(Time, u64), Event>,
    next_sequence: u64,
}

impl World {
    pub fn new(relay_count: u8) -> Self {
        Self::with_limits(relay_count, Limits::default())
    }

    pub fn with_limits(relay_count: u8, limits: Limits) -> Self {
        Self::start(relay_count, 1, limits)
    }

    /// Relay `i` is in zone `i % zone_count`.
    pub fn with_zones(relay_count: u8, zone_count: usize) -> Self {
        Self::start(relay_count, zone_count, Limits::default())
    }

    fn start(relay_count: u8, zone_count: usize, limits: Limits) -> Self {
        let operator_key = SigningKey::from_seed(&[200; 32]);
        let keys: Vec<_> =
            (0..relay_count).map(|index| SigningKey::from_seed(&[index; 32])).collect();
        let to_entry = |(index, key): (usize, &SigningKey)| RelayEntry {
            id: key.public_key(),
            address: String::new(),
            zone: (index % zone_count).to_string(),
            is_draining: false,
            websocket_url: None,
        };
        let relays = keys.iter().enumerate().map(to_entry).collect();
        let directory = Directory { version: 1, relays, ..Directory::default() };
        let network = Network {
            format_version: NETWORK_FORMAT_VERSION,
            operator_key: operator_key.public_key(),
            directory: directory.clone().sign(&operator_key),
            credential: Credential::issue(&operator_key, SigningKey::from_seed(&[201; 32])),
        };
        let mut world = Self {
            now: Time::ZERO,
            devices: Vec::new(),
            relays: Vec::new(),
            traffic: BTreeMap::new(),
            ip_length: 0,
            page_delay: Duration::ZERO,
            relay_delay: RELAY_DELAY,
            backlog_time: Time::ZERO,
            late_links: BTreeMap::new(),
            overloaded_replica: None,
            network,
            limits,
            operator_key,
            directory,
            routes: BTreeMap::new(),
            events: BTreeMap::new(),
            next_sequence: 0,
        };
        world.relays = keys.into_iter().map(|key| world.start_relay(key, Arc::default())).collect();
        world.run_for(Duration::from_secs(2));
        world
    }

    /// Adds a device that subscribes to `topics`, and returns its index.
    pub fn add_device(&mut self, profile: LinkProfile, topics: &[Topic]) -> usize {
        let index = self.devices.len();
        let inbox = Topic(*blake3::hash(&index.to_be_bytes()).as_bytes());
        let mut store = MemoryStore::new(self.network.clone(), inbox);
        topics.iter().for_each(|topic| store.set_topic(*topic, TopicMode::Subscribed));
        let client = Client::new(&store, index as u64);
        let idle_times = [self.now; 2];
        self.devices.push(TestDevice {
            client,
            store,
            profile,
            idle_times,
            queue_idle_times: None,
            has_input: true,
        });
        index
    }

    /// Adds a device that has `history` and waits until it has both connections and is idle.
    pub fn add_member(&mut self, profile: LinkProfile, history: &History) -> usize {
        let index = self.add_device(profile, &[history.topic]);
        self.get_store(index).store_events(&history.events);
        self.run_until(PROMISE, |world| world.get_connectivity(index).standby.is_some());
        self.run_for(Duration::from_secs(2));
        index
    }

    /// Adds a device that publishes `history`, and waits until that is saved.
    pub fn add_sender(&mut self, history: &History) -> usize {
        let index = self.add_device(LinkProfile::FAST, &[history.topic]);
        self.get_store(index).queue_uploads(&history.events);
        self.wait_until_saved(index, 10 * PROMISE);
        self.run_for(Duration::from_secs(1));
        index
    }

    pub fn wait_until_saved(&mut self, device: usize, timeout: Duration) -> Duration {
        self.run_until(timeout, |world| world.devices[device].store.unsaved.is_empty())
    }

    pub fn wait_for_history(
        &mut self,
        device: usize,
        history: &History,
        timeout: Duration,
    ) -> Duration {
        self.run_until(timeout, |world| world.devices[device].store.has_events(&history.events))
    }

    /// Sends ten messages per second for 20 s, and returns the highest latency at any of `receivers`.
    pub fn measure_stream(
        &mut self,
        sender: usize,
        receivers: &[usize],
        history: &mut History,
    ) -> Duration {
        let mut sends = Vec::new();
        for _ in 0..200 {
            let events = history.add_messages(1);
            self.get_store(sender).queue_uploads(&events);
            sends.extend(events.into_iter().map(|event| (event, self.now)));
            self.run_for(Duration::from_millis(100));
        }
        let mut max_latency = Duration::ZERO;
        for &receiver in receivers {
            self.wait_for_history(receiver, history, PROMISE);
            let store = &self.devices[receiver].store;
            let latencies = sends.iter().map(|(event, time)| store.get_arrival_time(event) - *time);
            max_latency = latencies.fold(max_latency, Duration::max);
        }
        max_latency
    }

    /// Returns the store for a change, after which the client gets a step.
    pub fn get_store(&mut self, device: usize) -> &mut MemoryStore {
        let device = &mut self.devices[device];
        (device.has_input, device.store.now) = (true, self.now);
        &mut device.store
    }

    pub fn get_connectivity(&self, device: usize) -> Connectivity {
        self.devices[device].client.get_connectivity()
    }

    pub fn find_edge(&self, device: usize) -> usize {
        self.find_relay(self.get_connectivity(device).edge.unwrap())
    }

    pub fn get_relay_id(&self, index: usize) -> RelayId {
        self.relays[index].key.public_key()
    }

    pub fn find_relay(&self, id: RelayId) -> usize {
        self.relays.iter().position(|relay| relay.key.public_key() == id).unwrap()
    }

    /// Returns the indices of the primary replicas of `topic`, then those of its fallback replicas.
    pub fn rank_replicas(&self, topic: Topic) -> Vec<usize> {
        let ids = rank_relays(&self.directory, get_partition(&topic));
        ids.into_iter().map(|id| self.find_relay(id)).collect()
    }

    pub fn set_offline(&mut self, device: usize, is_offline: bool) {
        self.devices[device].client.set_offline(is_offline);
        self.devices[device].has_input = true;
    }

    pub fn set_low_power(&mut self, device: usize, is_low_power: bool) {
        self.devices[device].client.set_low_power(is_low_power);
        self.devices[device].has_input = true;
    }

    /// Drops the traffic of the device's current connections to `relay`, without telling either end.
    pub fn cut_connection(&mut self, device: usize, relay: usize) {
        let is_selected =
            |key: &(usize, _), end: &mut (usize, _)| (key.0, end.0) == (device, relay);
        for ((_, connection), (_, accepted)) in self.routes.extract_if(.., is_selected) {
            self.relays[relay].pipes.remove(&accepted);
            let ends = [Endpoint::Device(device, connection), Endpoint::Relay(relay, accepted)];
            self.events
                .retain(|_, event| !matches!(event, Event::Bytes(end, _) if ends.contains(end)));
        }
    }

    /// Closes the device's current connections to `relay` at both ends.
    pub fn reset_connection(&mut self, device: usize, relay: usize) {
        for ((index, connection), (end, accepted)) in self.routes.clone() {
            if (index, end) == (device, relay) {
                self.handle_event(Event::Closed(Endpoint::Device(device, connection)));
                self.handle_event(Event::Closed(Endpoint::Relay(relay, accepted)));
            }
        }
        self.cut_connection(device, relay);
    }

    /// Cuts all connections of the device, as a NAT timeout does.
    pub fn cut_connections(&mut self, device: usize) {
        (0..self.relays.len()).for_each(|relay| self.cut_connection(device, relay));
    }

    /// Delays everything on the device's link by `duration`.
    pub fn stall_link(&mut self, device: usize, duration: Duration) {
        self.devices[device].idle_times = [self.now + duration; 2];
    }

    /// Crashes a relay and starts it on `storage`.
    pub fn restart_relay(&mut self, index: usize, storage: Arc<MemoryStorage>) {
        let relay = self.start_relay(self.relays[index].key.clone(), storage);
        let old_pipes = std::mem::replace(&mut self.relays[index], relay).pipes;
        self.routes.retain(|_, (relay, _)| *relay != index);
        self.events.retain(|_, event| {
            !matches!(event, Event::Bytes(Endpoint::Relay(relay, _), _) | Event::Closed(Endpoint::Relay(relay, _)) if *relay == index)
        });
        for (endpoint, _) in old_pipes.into_values() {
            if let Endpoint::Relay(peer, connection) = endpoint {
                self.relays[peer].pipes.remove(&connection);
            }
            self.schedule(self.now + self.relay_delay, Event::Closed(endpoint));
        }
    }

    /// Publishes the next version of the directory to the relays only.
    pub fn change_directory(&mut self, change: impl FnOnce(&mut Directory)) {
        let mut next = self.directory.clone();
        change(&mut next);
        self.directory = self.directory.build_successor(next);
        let signed = self.directory.clone().sign(&self.operator_key);
        self.relays
            .iter_mut()
            .for_each(|node| node.relay.publish_directory(signed.clone(), self.now));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_instant(end);
        }
    }

    /// Returns how long it took until `condition` held.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now < start + timeout, "condition did not hold within {timeout:?}");
            self.run_instant(start + timeout);
        }
        self.now - start
    }

    fn start_relay(&self, key: SigningKey, storage: Arc<MemoryStorage>) -> TestRelay {
        let signed = self.directory.clone().sign(&self.operator_key);
        let topology = Arc::new(Topology::new(self.network.operator_key, signed).unwrap());
        let limits = self.limits.clone();
        let options = RelayOptions { key: key.clone(), topology, limits };
        TestRelay {
            is_silent: false,
            is_port_closed: false,
            side: 0,
            tamper: Box::new(|frame| vec![frame]),
            ignore: |_| false,
            handshake_cost: Duration::ZERO,
            handshake_count: 0,
            output_time: Time::ZERO,
            handshake_idle_time: Time::ZERO,
            relay: Relay::start(options, storage.clone(), self.now).unwrap(),
            storage,
            key,
            pipes: BTreeMap::new(),
        }
    }

    /// Moves to the next time at which anything happens, but not past `limit`, and runs it.
    fn run_instant(&mut self, limit: Time) {
        let get_step_time = |device: &TestDevice| {
            if device.has_input { Some(Time::ZERO) } else { device.client.get_deadline() }
        };
        let running_relays = self.relays.iter().filter(|node| !node.is_silent);
        let next_time = (self.events.keys().next().map(|(time, _)| *time).into_iter())
            .chain(self.devices.iter().filter_map(get_step_time))
            .chain(running_relays.map(|node| node.relay.get_deadline()))
            .fold(limit, Time::min);
        self.now = next_time.max(self.now + Duration::from_micros(1));
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let event = entry.remove();
            self.handle_event(event);
        }
        (0..self.relays.len()).for_each(|index| self.run_relay(index));
        for index in 0..self.devices.len() {
            if get_step_time(&self.devices[index]).is_some_and(|time| time <= self.now) {
                self.run_device(index);
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Handshake { device, connection, relay } if self.relays[relay].is_port_closed => {
                self.handle_event(Event::Closed(Endpoint::Device(device, connection)));
            }
            Event::Handshake { device, connection, relay } if !self.relays[relay].is_silent => {
                let node = &mut self.relays[relay];
                node.handshake_count += 1;
                let accepted =
                    node.relay.open_device(self.network.credential.key.public_key(), now);
                node.pipes
                    .insert(accepted, (Endpoint::Device(device, connection), BytesMut::new()));
                self.routes.insert((device, connection), (relay, accepted));
                self.devices[device].client.handle_connected(connection, now);
                self.devices[device].has_input = true;
            }
            Event::Bytes(Endpoint::Device(device, connection), bytes) => {
                self.devices[device].client.handle_bytes(connection, &bytes, now);
                self.devices[device].has_input = true;
            }
            Event::Closed(Endpoint::Device(device, connection)) => {
                self.devices[device].client.handle_closed(connection, "reset", now);
                self.devices[device].has_input = true;
            }
            Event::Bytes(Endpoint::Relay(relay, connection), bytes)
                if !self.relays[relay].is_silent =>
            {
                self.relays[relay].relay.receive(connection, &bytes, now);
            }
            Event::Closed(Endpoint::Relay(relay, connection)) => {
                self.relays[relay].relay.close(connection, now);
                self.relays[relay].pipes.remove(&connection);
            }
            Event::Handshake { .. } | Event::Bytes(..) => {}
        }
    }

    fn run_device(&mut self, index: usize) {
        let (device, mut calls) = (&mut self.devices[index], RecordedCalls::default());
        (device.has_input, device.store.now) = (false, self.now);
        device.client.step(&mut device.store, &mut calls, self.now);
        let handshake_time = self.now.max(device.idle_times[1]) + 2 * device.profile.round_trip;
        for (connection, relay) in calls.connects {
            count_traffic(&mut self.traffic, "Connect", 0);
            let relay = self.find_relay(relay);
            let (node, mut time) = (&mut self.relays[relay], handshake_time);
            if !node.is_silent && !node.handshake_cost.is_zero() {
                time = time.max(node.handshake_idle_time) + node.handshake_cost;
                node.handshake_idle_time = time;
                self.schedule(
                    handshake_time,
                    Event::Bytes(Endpoint::Device(index, connection), Vec::new()),
                );
            }
            self.schedule(time, Event::Handshake { device: index, connection, relay });
        }
        for (connection, bytes) in calls.sends {
            let Some(&(relay, accepted)) = self.routes.get(&(index, connection)) else { continue };
            let (mut input, mut output) = (BytesMut::from(&bytes[..]), Vec::new());
            while let Some(payload) = codec::split_frame(&mut input).unwrap() {
                let frame = codec::decode(&payload).unwrap();
                let kind = match frame {
                    DeviceFrame::Query { .. } | DeviceFrame::Compare { .. } => "Query",
                    DeviceFrame::Publish { .. } => "Publish",
                    DeviceFrame::Broadcast { .. } => "Request",
                    _ => "Other",
                };
                count_traffic(&mut self.traffic, kind, payload.len());
                if matches!(frame, DeviceFrame::Publish { is_repair: true, .. }) {
                    count_traffic(&mut self.traffic, "Repair", payload.len());
                }
                if let DeviceFrame::Query { query, .. } = &frame
                    && !matches!(query, Query::Compare(_))
                    && !self.page_delay.is_zero()
                {
                    let mut bytes = Vec::new();
                    codec::write_frame(&frame, &mut bytes);
                    let event = Event::Bytes(Endpoint::Relay(relay, accepted), bytes);
                    self.schedule(self.now + self.page_delay, event);
                } else if let DeviceFrame::Compare { request_id, replica, .. } = frame
                    && let Some(overloaded) = self.overloaded_replica.filter(|it| *it != relay)
                    && replica == to_relay_prefix(&self.relays[overloaded].key.public_key())
                {
                    let refusal = Refusal::Overloaded { retry_after_ms: 5000 };
                    let mut bytes = Vec::new();
                    codec::write_frame(&RelayFrame::Refused { request_id, refusal }, &mut bytes);
                    count_traffic(&mut self.traffic, "Overloaded", bytes.len());
                    self.transmit(index, Endpoint::Device(index, connection), &bytes, self.now);
                } else if !(self.relays[relay].ignore)(&frame) {
                    codec::write_frame(&frame, &mut output);
                }
            }
            self.transmit(index, Endpoint::Relay(relay, accepted), &output, self.now);
        }
        for connection in calls.closes {
            count_traffic(&mut self.traffic, "Disconnect", 0);
            if let Some((relay, accepted)) = self.routes.remove(&(index, connection)) {
                self.schedule(handshake_time, Event::Closed(Endpoint::Relay(relay, accepted)));
            }
        }
    }

    fn run_relay(&mut self, index: usize) {
        if self.relays[index].is_silent {
            return;
        }
        self.relays[index].relay.advance(self.now).unwrap();
        while let Some(action) = self.relays[index].relay.poll_action(self.now) {
            match action {
                Action::Dial(id) => self.link_relays(index, self.find_relay(id)),
                Action::Write(connection) => self.write_output(index, connection),
            }
        }
    }

    fn can_reach(&self, relays: [usize; 2]) -> bool {
        let [left, right] = relays.map(|index| &self.relays[index]);
        !left.is_silent && !right.is_silent && left.side == right.side
    }

    fn link_relays(&mut self, left: usize, right: usize) {
        let is_late = |pair| self.late_links.get(&pair).is_some_and(|time| self.now < *time);
        if !self.can_reach([left, right]) || is_late([left, right]) || is_late([right, left]) {
            return;
        }
        let [left_end, right_end] = [(left, right), (right, left)].map(|(index, peer)| {
            let peer_id = self.relays[peer].key.public_key();
            self.relays[index].relay.open_link(peer_id, self.now)
        });
        self.relays[left]
            .pipes
            .insert(left_end, (Endpoint::Relay(right, right_end), BytesMut::new()));
        self.relays[right]
            .pipes
            .insert(right_end, (Endpoint::Relay(left, left_end), BytesMut::new()));
    }

    fn write_output(&mut self, index: usize, connection: Connection) {
        let (node, mut bytes) = (&mut self.relays[index], Vec::new());
        let mut state = OutputState::More;
        while state == OutputState::More {
            state = match connection {
                Connection::Relay(_) if self.now < self.backlog_time => {
                    node.relay.take_live_output(connection, &mut bytes, self.now)
                }
                _ => node.relay.take_output(connection, &mut bytes, self.now),
            };
        }
        let Some((endpoint, input)) = node.pipes.get_mut(&connection) else { return };
        let endpoint = *endpoint;
        let arrival_time = match endpoint {
            Endpoint::Device(device, _) => {
                input.extend_from_slice(&std::mem::take(&mut bytes));
                while let Some(payload) = codec::split_frame(input).unwrap() {
                    for frame in (node.tamper)(codec::decode(&payload).unwrap()) {
                        let kind = match frame {
                            RelayFrame::Deliver { .. } => "Deliver",
                            RelayFrame::Announce(_) => "Announce",
                            RelayFrame::Answer { answer: Answer::Compare(_), .. } => "Compare",
                            RelayFrame::Answer { answer: Answer::List { .. }, .. } => "List",
                            RelayFrame::Answer { .. } => "Page",
                            RelayFrame::Refused { .. } => "Refused",
                            RelayFrame::Broadcast { .. } => "Broadcast",
                            RelayFrame::Idle => "Idle",
                            RelayFrame::Lease(_) => "Lease",
                            RelayFrame::DigestChanged { .. } => "DigestChanged",
                            RelayFrame::Skipped(_) => "Skipped",
                            _ => "Other",
                        };
                        count_traffic(&mut self.traffic, kind, payload.len());
                        codec::write_frame(&frame, &mut bytes);
                    }
                }
                let output_time = node.output_time;
                self.transmit(device, endpoint, &bytes, output_time)
            }
            Endpoint::Relay(peer, _) => {
                if self.can_reach([index, peer]) {
                    self.schedule(self.now + self.relay_delay, Event::Bytes(endpoint, bytes));
                }
                self.now + self.relay_delay
            }
        };
        if state == OutputState::Closed {
            self.schedule(arrival_time, Event::Closed(endpoint));
        }
    }

    /// Sends `bytes` over the link of `device` and returns when the last of them arrives, which is
    /// not before `min_time`.
    fn transmit(
        &mut self,
        device: usize,
        destination: Endpoint,
        bytes: &[u8],
        min_time: Time,
    ) -> Time {
        let profile = self.devices[device].profile;
        let (direction, rate) = match destination {
            Endpoint::Device(..) => (0, profile.down_bytes_per_second),
            Endpoint::Relay(..) => (1, profile.up_bytes_per_second),
        };
        // A device acknowledges a relay's packet by another, and a relay by its response.
        let overhead = RECORD_OVERHEAD + (2 - direction) * PACKET_OVERHEAD;
        self.ip_length += if bytes.is_empty() { 0 } else { bytes.len() + overhead };
        let TestDevice { idle_times, queue_idle_times, .. } = &mut self.devices[device];
        let idle_time = match (destination, queue_idle_times) {
            (Endpoint::Device(_, connection), Some(times)) => times.entry(connection).or_default(),
            _ => &mut idle_times[direction],
        };
        let (mut time, mut arrivals) = (self.now.max(*idle_time), Vec::new());
        for segment in bytes.chunks(SEGMENT_LENGTH.max(rate as usize / 1000)) {
            time += Duration::from_secs(segment.len() as u64) / rate;
            arrivals.push((min_time.max(time + profile.round_trip / 2), segment.to_vec()));
        }
        *idle_time = time;
        for (arrival_time, segment) in arrivals {
            self.schedule(arrival_time, Event::Bytes(destination, segment));
        }
        min_time.max(time + profile.round_trip / 2)
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.events.insert((time, self.next_sequence), event);
        self.next_sequence += 1;
    }
}

fn count_traffic(traffic: &mut Traffic, kind: &'static str, length: usize) {
    let (count, total_length) = traffic.entry(kind).or_default();
    (*count, *total_length) = (*count + 1, *total_length + length);
}
