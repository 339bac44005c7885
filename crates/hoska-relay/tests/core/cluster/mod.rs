//! Relays and devices on a virtual clock, joined by streams that can be cut in each direction.

mod network;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hoska_relay::admin::RelayStatus;
use hoska_relay::storage::MemoryStorage;
use hoska_relay::{Connection, Limits, Relay, RelayOptions, Time, Topology};
use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION};
use hoska_wire::placement::{get_partition, rank_relays};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Credential, Directory, EventId, RelayEntry, RelayId, SignedDirectory, Topic};

use crate::device::Device;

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
    /// What the next directory descends from. Tests edit `directory` before they add relays.
    pub last_signed: Directory,
    /// Nothing passes from the first relay to the second.
    pub cuts: BTreeSet<(RelayIndex, RelayIndex)>,
    /// The socket from the first relay to the second accepts no output.
    pub blocked_links: BTreeSet<(RelayIndex, RelayIndex)>,
    /// The bytes that each link carries in one step and direction, if that is limited.
    pub link_capacity: Option<usize>,
    /// The bytes that relays have sent to each other.
    pub link_bytes: usize,
    zone_count: usize,
    operator_key: SigningKey,
}

pub const OPERATOR_SEED: u8 = 255;

pub fn derive_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

impl Cluster {
    /// Starts relays and waits until they are linked and past their start-up.
    pub fn start(relay_count: usize) -> Self {
        Self::start_with_limits(relay_count, Limits::default())
    }

    pub fn start_with_limits(relay_count: usize, limits: Limits) -> Self {
        Self::start_with_zones(relay_count, 1, limits)
    }

    /// Relay `i` is in zone `i % zone_count`.
    pub fn start_with_zones(relay_count: usize, zone_count: usize, limits: Limits) -> Self {
        let mut cluster = Self::new(zone_count);
        cluster.add_relays(relay_count, Limits { min_free_bytes: 0, ..limits });
        cluster.run_seconds(6);
        assert!((0..relay_count).all(|index| cluster.get_status(index).is_ready));
        cluster
    }

    /// Returns a cluster without relays.
    pub fn new(zone_count: usize) -> Self {
        Self {
            now: Time::ZERO,
            nodes: Vec::new(),
            devices: Vec::new(),
            directory: Directory::default(),
            last_signed: Directory::default(),
            cuts: BTreeSet::new(),
            blocked_links: BTreeSet::new(),
            link_capacity: None,
            link_bytes: 0,
            zone_count,
            operator_key: derive_key(OPERATOR_SEED),
        }
    }

    /// Starts relays with a directory that lists them, which the others do not have yet.
    pub fn add_relays(&mut self, count: usize, limits: Limits) {
        let indexes = self.nodes.len()..self.nodes.len() + count;
        let stores = indexes.map(|index| (derive_key(index as u8), MemoryStorage::default()));
        self.add_relays_with_stores(stores.collect(), limits);
    }

    pub fn add_relays_with_stores(
        &mut self,
        stores: Vec<(SigningKey, MemoryStorage)>,
        limits: Limits,
    ) {
        let keys = (self.nodes.len()..).zip(&stores);
        self.directory.relays.extend(keys.map(|(index, (key, _))| RelayEntry {
            id: key.public_key(),
            address: String::new(),
            zone: (index % self.zone_count).to_string(),
            is_draining: false,
            websocket_url: None,
        }));
        let signed = self.sign_directory();
        let topology = Arc::new(Topology::new(self.operator_key.public_key(), signed).unwrap());
        for (key, storage) in stores {
            let options = RelayOptions { key, topology: topology.clone(), limits: limits.clone() };
            self.nodes.push(Node {
                options,
                storage: Arc::new(storage),
                relay: None,
                is_paused: false,
                is_backlog_paused: false,
                ends: BTreeMap::new(),
                writable: BTreeSet::new(),
            });
            self.restart_relay(self.nodes.len() - 1);
        }
    }

    /// Signs a changed directory and gives it to one relay.
    pub fn publish_directory(&mut self, index: RelayIndex, change: impl FnOnce(&mut Directory)) {
        change(&mut self.directory);
        let signed = self.sign_directory();
        self.nodes[index].relay.as_mut().unwrap().publish_directory(signed, self.now);
    }

    /// Gives the last signed directory to one relay.
    pub fn repeat_directory(&mut self, index: RelayIndex) {
        let signed = self.last_signed.clone().sign(&self.operator_key);
        self.nodes[index].relay.as_mut().unwrap().publish_directory(signed, self.now);
    }

    fn sign_directory(&mut self) -> SignedDirectory {
        self.directory = self.last_signed.build_successor(self.directory.clone());
        self.last_signed = self.directory.clone();
        self.directory.clone().sign(&self.operator_key)
    }

    pub fn get_id(&self, index: RelayIndex) -> RelayId {
        self.nodes[index].options.key.public_key()
    }

    pub fn get_status(&self, index: RelayIndex) -> RelayStatus {
        self.nodes[index].relay.as_ref().unwrap().get_status()
    }

    /// Returns the primary replicas of `topic`, and then its fallback replicas.
    pub fn rank_relays(&self, topic: Topic) -> Vec<RelayIndex> {
        rank_relays(&self.directory, get_partition(&topic))
            .iter()
            .map(|id| self.find_relay(id))
            .collect()
    }

    fn find_relay(&self, id: &RelayId) -> RelayIndex {
        (0..self.nodes.len()).find(|index| self.get_id(*index) == *id).unwrap()
    }

    pub fn kill_relay(&mut self, index: RelayIndex) {
        let node = &mut self.nodes[index];
        if let Some(relay) = node.relay.take() {
            node.options.topology = relay.topology().clone();
        }
        for connection in node.ends.keys().copied().collect::<Vec<_>>() {
            self.remove_end(index, connection);
        }
    }

    pub fn restart_relay(&mut self, index: RelayIndex) {
        self.kill_relay(index);
        let node = &mut self.nodes[index];
        node.relay =
            Some(Relay::start(node.options.clone(), node.storage.clone(), self.now).unwrap());
    }

    pub fn restart_with_storage(&mut self, index: RelayIndex, storage: MemoryStorage) {
        self.nodes[index].storage = Arc::new(storage);
        self.restart_relay(index);
    }

    pub fn omit_event(&mut self, index: RelayIndex, id: EventId) {
        self.restart_relay(index);
        let relay = self.nodes[index].relay.as_mut().unwrap();
        relay.set_omission_filter(move |envelope| envelope.id() == id);
        self.run_seconds(6);
    }

    /// Cuts the links between `side` and every other relay, in both directions.
    pub fn isolate_relays(&mut self, side: &[RelayIndex]) {
        for outside in (0..self.nodes.len()).filter(|index| !side.contains(index)) {
            self.cuts
                .extend(side.iter().flat_map(|&inside| [(inside, outside), (outside, inside)]));
        }
    }

    pub fn issue_credential(&self, seed: u8) -> Credential {
        Credential::issue(&self.operator_key, derive_key(seed))
    }

    pub fn connect_device(&mut self, edge: RelayIndex) -> DeviceIndex {
        // Tests leave their connections open, and one credential may have only so many.
        self.connect_with_credential(
            edge,
            &self.issue_credential(200 + (self.devices.len() / 1000) as u8),
        )
    }

    pub fn connect_with_credential(
        &mut self,
        edge: RelayIndex,
        credential: &Credential,
    ) -> DeviceIndex {
        let (mut device, node) = (Device::default(), &mut self.nodes[edge]);
        device.directory = self.directory.clone();
        device.send_frame(&DeviceFrame::Hello {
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
}
