//! Relays and devices on a virtual clock, joined by streams that can be cut in each direction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hoska_relay::admin::RelayStatus;
use hoska_relay::storage::MemoryStorage;
use hoska_relay::{
    Action, Connection, Limits, OmissionFilter, OutputState, Relay, RelayOptions, Time, Topology,
};
use hoska_wire::frame::{DeviceFrame, Holder, PROTOCOL_VERSION, SubscriptionMode};
use hoska_wire::placement::{get_partition, rank_relays};
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Class, Credential, Directory, Envelope, EventId, RelayEntry, RelayId, Topic};

use crate::device::{Device, Outcome, span_class};
use crate::support::Group;

/// The virtual time of one step, which is also the latency of every stream.
const STEP: Duration = Duration::from_millis(10);

pub type RelayIndex = usize;
pub type DeviceIndex = usize;

pub struct Node {
    pub options: RelayOptions,
    pub storage: Arc<MemoryStorage>,
    pub relay: Option<Relay>,
    pub is_paused: bool,
    pub is_backlog_paused: bool,
    ends: BTreeMap<Connection, End>,
    writable: BTreeSet<Connection>,
}

/// A relay's end of a stream.
struct End {
    remote: Remote,
    /// The bytes on their way to this end.
    incoming: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Remote {
    Relay(RelayIndex, Connection),
    Device(DeviceIndex),
    /// The other relay has closed the stream.
    Closed(RelayIndex),
}

pub struct Cluster {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub devices: Vec<Device>,
    pub directory: Directory,
    /// Nothing passes from the first relay to the second.
    pub cuts: BTreeSet<(RelayIndex, RelayIndex)>,
    /// The socket from the first relay to the second accepts no output.
    pub blocked_links: BTreeSet<(RelayIndex, RelayIndex)>,
    /// The bytes that relays have sent to each other.
    pub link_bytes: usize,
    operator_key: SigningKey,
}

pub fn derive_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

impl Cluster {
    /// Starts relays and waits until they are linked and past their start-up.
    pub fn start(relay_count: usize) -> Self {
        Self::start_with(relay_count, Limits::default())
    }

    pub fn start_with(relay_count: usize, limits: Limits) -> Self {
        let mut cluster = Self {
            now: Time::ZERO,
            nodes: Vec::new(),
            devices: Vec::new(),
            directory: Directory { version: 1, ..Directory::default() },
            cuts: BTreeSet::new(),
            blocked_links: BTreeSet::new(),
            link_bytes: 0,
            operator_key: derive_key(255),
        };
        cluster.add_relays(relay_count, Limits { min_free_bytes: 0, ..limits });
        cluster.run_for(6);
        assert!((0..relay_count).all(|index| cluster.get_status(index).is_ready));
        cluster
    }

    /// Starts relays with a directory that lists them, which the others do not have yet.
    pub fn add_relays(&mut self, count: usize, limits: Limits) {
        let indexes = self.nodes.len()..self.nodes.len() + count;
        self.directory.version += 1;
        self.directory.relays.extend(indexes.clone().map(|index| RelayEntry {
            id: derive_key(index as u8).public_key(),
            address: String::new(),
            zone: String::new(),
            is_draining: false,
        }));
        let signed = self.directory.clone().sign(&self.operator_key);
        let topology = Arc::new(Topology::new(self.operator_key.public_key(), signed).unwrap());
        for index in indexes {
            let (key, topology, limits) =
                (derive_key(index as u8), topology.clone(), limits.clone());
            let options = RelayOptions { key, topology, limits, omission_filter: None };
            let (storage, relay, is_paused, is_backlog_paused, ends, writable) = Default::default();
            self.nodes.push(Node {
                options,
                storage,
                relay,
                is_paused,
                is_backlog_paused,
                ends,
                writable,
            });
            self.restart(index);
        }
    }

    /// Signs a changed directory and gives it to one relay.
    pub fn publish_directory(&mut self, index: RelayIndex, change: impl FnOnce(&mut Directory)) {
        change(&mut self.directory);
        self.directory.version += 1;
        let signed = self.directory.clone().sign(&self.operator_key);
        self.nodes[index].relay.as_mut().unwrap().publish_directory(signed, self.now);
    }

    pub fn get_id(&self, index: RelayIndex) -> RelayId {
        self.nodes[index].options.key.public_key()
    }

    pub fn get_status(&self, index: RelayIndex) -> RelayStatus {
        self.nodes[index].relay.as_ref().unwrap().get_status()
    }

    /// Returns the homes of `topic`, and then its stand-ins.
    pub fn rank(&self, topic: Topic) -> Vec<RelayIndex> {
        rank_relays(&self.directory, get_partition(&topic)).iter().map(|id| self.find(id)).collect()
    }

    fn find(&self, id: &RelayId) -> RelayIndex {
        (0..self.nodes.len()).find(|index| self.get_id(*index) == *id).unwrap()
    }

    pub fn kill(&mut self, index: RelayIndex) {
        let node = &mut self.nodes[index];
        if let Some(relay) = node.relay.take() {
            node.options.topology = relay.topology().clone();
        }
        for connection in node.ends.keys().copied().collect::<Vec<_>>() {
            self.remove_end(index, connection);
        }
    }

    pub fn restart(&mut self, index: RelayIndex) {
        self.kill(index);
        let node = &mut self.nodes[index];
        node.relay =
            Some(Relay::start(node.options.clone(), node.storage.clone(), self.now).unwrap());
    }

    pub fn restart_from(&mut self, index: RelayIndex, storage: MemoryStorage) {
        self.nodes[index].storage = Arc::new(storage);
        self.restart(index);
    }

    pub fn make_omit(&mut self, index: RelayIndex, id: EventId) {
        let filter: OmissionFilter = Arc::new(move |envelope| envelope.id() == id);
        self.nodes[index].options.omission_filter = Some(filter);
        self.restart(index);
        self.run_for(6);
    }

    /// Cuts the links between `side` and every other relay, in both directions.
    pub fn isolate(&mut self, side: &[RelayIndex]) {
        for outside in (0..self.nodes.len()).filter(|index| !side.contains(index)) {
            self.cuts
                .extend(side.iter().flat_map(|&inside| [(inside, outside), (outside, inside)]));
        }
    }

    pub fn issue_credential(&self, seed: u8) -> Credential {
        Credential::issue(&self.operator_key, derive_key(seed))
    }

    pub fn connect(&mut self, edge: RelayIndex) -> DeviceIndex {
        // Tests leave their connections open, and one credential may have only so many.
        self.connect_with(edge, &self.issue_credential(200 + (self.devices.len() / 1000) as u8))
    }

    pub fn connect_with(&mut self, edge: RelayIndex, credential: &Credential) -> DeviceIndex {
        let (mut device, node) = (Device::default(), &mut self.nodes[edge]);
        device.send(&DeviceFrame::Hello {
            protocol_version: PROTOCOL_VERSION,
            credential_signature: credential.signature,
            directory_version: self.directory.version,
        });
        let connection =
            node.relay.as_mut().unwrap().open_device(credential.key.public_key(), self.now);
        let remote = Remote::Device(self.devices.len());
        node.ends.insert(connection, End { remote, incoming: Vec::new() });
        self.devices.push(device);
        self.devices.len() - 1
    }

    pub fn is_connected(&self, device: DeviceIndex) -> bool {
        let mut ends = self.nodes.iter().flat_map(|node| node.ends.values());
        ends.any(|end| matches!(end.remote, Remote::Device(index) if index == device))
    }

    pub fn connect_subscriber(&mut self, edge: RelayIndex, topic: Topic) -> DeviceIndex {
        let device = self.connect(edge);
        self.devices[device].subscribe(topic, SubscriptionMode::Deliver);
        self.run_steps(4);
        device
    }

    /// Saves the first events of a new group.
    pub fn create_group(&mut self, seed: u64) -> Group {
        let group = Group::new(seed);
        self.save(0, &group.control_events);
        group
    }

    /// Publishes through `edge`, and waits for two receipts or a refusal and then briefly for more.
    pub fn publish(&mut self, edge: RelayIndex, envelopes: &[Envelope]) -> &Outcome {
        let device = self.connect(edge);
        let request = self.devices[device].publish(envelopes);
        self.wait_for_outcome(device, request)
    }

    #[track_caller]
    pub fn save(&mut self, edge: RelayIndex, envelopes: &[Envelope]) -> BTreeSet<RelayIndex> {
        let outcome = self.publish(edge, envelopes);
        assert!(outcome.receipts.len() >= 2, "{outcome:?}");
        outcome.receipts.clone().iter().map(|id| self.find(id)).collect()
    }

    pub fn query(
        &mut self,
        edge: RelayIndex,
        topic: Topic,
        holder: Holder,
        query: Query,
    ) -> &Outcome {
        let device = self.connect(edge);
        let request = self.devices[device].query(topic, holder, query);
        self.wait_for_outcome(device, request)
    }

    pub fn wait_for_outcome(&mut self, device: DeviceIndex, request: usize) -> &Outcome {
        self.wait_until("the request has an outcome", |cluster| {
            let outcome = &cluster.devices[device].outcomes[request];
            outcome.receipts.len() >= 2 || outcome.refusal.is_some() || outcome.answer.is_some()
        });
        self.run_steps(5);
        &self.devices[device].outcomes[request]
    }

    /// Reads what one relay stores of `topic`, in pages of `max_bytes`.
    pub fn read_stored(
        &mut self,
        index: RelayIndex,
        topic: Topic,
        max_bytes: u32,
    ) -> Vec<Envelope> {
        let (holder, mut stored) = (Holder::Exactly(self.get_id(index)), Vec::new());
        for class in Class::ALL {
            let mut position = Some((0, 0));
            while let Some((first, skip)) = position {
                let query =
                    Query::Read { range: Range { first, ..span_class(class) }, skip, max_bytes };
                let outcome = self.query(index, topic, holder, query);
                let Some((_, _, Answer::Read { envelopes, next })) = &outcome.answer else {
                    panic!("expected a page: {outcome:?}");
                };
                stored.extend(
                    envelopes
                        .expand()
                        .unwrap()
                        .into_iter()
                        .map(|bytes| Envelope::parse(bytes).unwrap()),
                );
                position = *next;
            }
        }
        stored
    }

    pub fn read_stored_ids(&mut self, index: RelayIndex, topic: Topic) -> BTreeSet<EventId> {
        self.read_stored(index, topic, u32::MAX).iter().map(Envelope::id).collect()
    }

    /// Runs until `condition` holds, for at most the ten seconds that delivery may take.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(10);
        while !condition(self) {
            assert!(self.now < deadline, "timeout until {description}");
            self.run_steps(1);
        }
    }

    pub fn run_for(&mut self, seconds: u64) {
        self.run_steps(Duration::from_secs(seconds).div_duration_f64(STEP) as usize);
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.now += STEP;
            self.devices.iter_mut().for_each(Device::compare_stale_topics);
            (0..self.nodes.len()).for_each(|index| self.receive_and_advance(index));
            (0..self.nodes.len()).for_each(|index| self.perform_actions(index));
        }
    }

    fn receive_and_advance(&mut self, index: RelayIndex) {
        let Node { relay: Some(relay), is_paused: false, ends, .. } = &mut self.nodes[index] else {
            return;
        };
        ends.retain(|&connection, end| {
            let bytes = match end.remote {
                Remote::Relay(sender, _) | Remote::Closed(sender)
                    if self.cuts.contains(&(sender, index)) =>
                {
                    return true;
                }
                Remote::Device(device) => std::mem::take(&mut self.devices[device].output),
                _ => std::mem::take(&mut end.incoming),
            };
            if !bytes.is_empty() {
                relay.receive(connection, &bytes, self.now);
            }
            let is_closed = matches!(end.remote, Remote::Closed(_));
            if is_closed {
                relay.close(connection, self.now);
            }
            !is_closed
        });
        if relay.advance(self.now).is_err() {
            self.kill(index);
        }
    }

    fn perform_actions(&mut self, index: RelayIndex) {
        while let Node { relay: Some(relay), is_paused: false, writable, .. } =
            &mut self.nodes[index]
        {
            match relay.poll_action(self.now) {
                Some(Action::Write(connection)) => drop(writable.insert(connection)),
                Some(Action::Dial(id)) => self.link(index, self.find(&id)),
                None => {
                    let connections = std::mem::take(writable).into_iter();
                    return connections.for_each(|connection| self.write(index, connection));
                }
            }
        }
    }

    pub fn link(&mut self, dialer: RelayIndex, target: RelayIndex) {
        let is_cut = self.cuts.contains(&(dialer, target)) || self.cuts.contains(&(target, dialer));
        if is_cut || self.nodes[target].relay.is_none() || self.nodes[target].is_paused {
            return;
        }
        let connections = [(dialer, target), (target, dialer)].map(|(index, other)| {
            let id = self.get_id(other);
            (index, self.nodes[index].relay.as_mut().unwrap().open_link(id, self.now))
        });
        for [(index, connection), remote] in [connections, [connections[1], connections[0]]] {
            let end = End { remote: Remote::Relay(remote.0, remote.1), incoming: Vec::new() };
            self.nodes[index].ends.insert(connection, end);
        }
    }

    fn write(&mut self, index: RelayIndex, connection: Connection) {
        let node = &mut self.nodes[index];
        let (Some(relay), Some(end)) = (&mut node.relay, node.ends.get(&connection)) else {
            return;
        };
        if matches!(end.remote, Remote::Device(device) if self.devices[device].is_reading_paused)
            || matches!(end.remote, Remote::Relay(other, _) if self.blocked_links.contains(&(index, other)))
        {
            node.writable.insert(connection);
            return;
        }
        let (mut bytes, mut state) = (Vec::new(), OutputState::More);
        while state == OutputState::More {
            state = match node.is_backlog_paused {
                true => relay.take_live_output(connection, &mut bytes, self.now),
                false => relay.take_output(connection, &mut bytes, self.now),
            };
        }
        match end.remote {
            Remote::Device(device) => self.devices[device].receive(&bytes),
            Remote::Relay(other, connection) => {
                self.link_bytes += bytes.len();
                self.nodes[other].ends.get_mut(&connection).unwrap().incoming.extend(bytes);
            }
            Remote::Closed(_) => {}
        }
        if state == OutputState::Closed {
            self.remove_end(index, connection);
        }
    }

    fn remove_end(&mut self, index: RelayIndex, connection: Connection) {
        self.nodes[index].writable.remove(&connection);
        if let Some(End { remote: Remote::Relay(other, connection), .. }) =
            self.nodes[index].ends.remove(&connection)
        {
            self.nodes[other].ends.get_mut(&connection).unwrap().remote = Remote::Closed(index);
        }
    }
}
