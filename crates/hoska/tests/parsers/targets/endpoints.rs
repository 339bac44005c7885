//! The state machines that parse frames, each behind one connection without sockets.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use hoska_device::model::{NewGroup, NewMessage};
use hoska_device::sync::lan::{PeerIdentity, Peers};
use hoska_device::sync::{Client, ConnectionId, Transport};
use hoska_device::{Engine, Environment};
use hoska_relay::storage::{self, MemoryStorage};
use hoska_relay::{Action, Connection, Limits, OutputState, Relay, RelayOptions, Topology};
use hoska_wire::RelayEntry;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use super::wire::{NETWORK, get_relay_key};

static TOPOLOGY: LazyLock<Arc<Topology>> = LazyLock::new(|| {
    Arc::new(Topology::new(NETWORK.operator_key, NETWORK.directory.clone()).unwrap())
});

pub(super) trait Endpoint {
    /// Handles bytes from the other end, and returns those for it.
    fn exchange_bytes(&mut self, input: &[u8], now: Duration) -> Vec<u8>;

    /// Returns the number of events that it has stored or applied.
    fn count_events(&mut self) -> u64;
}

pub(super) struct RelayEndpoint {
    relay: Relay,
    connection: Connection,
}

impl RelayEndpoint {
    /// Starts relay 0 with a connection from a device.
    pub(super) fn accept_device(storage: Arc<MemoryStorage>) -> Self {
        Self::try_accept_device(TOPOLOGY.clone(), storage).unwrap()
    }

    pub(super) fn try_accept_device(
        topology: Arc<Topology>,
        storage: Arc<MemoryStorage>,
    ) -> storage::Result<Self> {
        let mut relay = start_relay(0, topology, storage)?;
        let connection = relay.open_device(NETWORK.credential.key.public_key(), Duration::ZERO);
        Ok(Self { relay, connection })
    }

    /// Starts relay `index` with a link to the other one.
    pub(super) fn open_link(index: u8, storage: Arc<MemoryStorage>) -> Self {
        let mut relay = start_relay(index, TOPOLOGY.clone(), storage).unwrap();
        let connection = relay.open_link(get_relay_key(1 - index).public_key(), Duration::ZERO);
        Self { relay, connection }
    }

    pub(super) fn try_exchange_bytes(
        &mut self,
        input: &[u8],
        now: Duration,
    ) -> storage::Result<Vec<u8>> {
        let mut output = Vec::new();
        self.relay.receive(self.connection, input, now);
        self.relay.advance(now)?;
        while let Some(action) = self.relay.poll_action(now) {
            let Action::Write(connection) = action else { continue };
            while self.relay.take_output(connection, &mut output, now) == OutputState::More {}
        }
        Ok(output)
    }
}

fn start_relay(
    index: u8,
    topology: Arc<Topology>,
    storage: Arc<MemoryStorage>,
) -> storage::Result<Relay> {
    let key = get_relay_key(index);
    let options = RelayOptions { key, topology, limits: Limits::default() };
    Relay::start(options, storage, Duration::ZERO)
}

impl Endpoint for RelayEndpoint {
    fn exchange_bytes(&mut self, input: &[u8], now: Duration) -> Vec<u8> {
        self.try_exchange_bytes(input, now).unwrap()
    }

    fn count_events(&mut self) -> u64 {
        self.relay.get_status().event_count
    }
}

/// A device with its own store.
pub(super) struct Store {
    pub(super) engine: Engine,
    _directory: TempDir,
}

impl Store {
    /// Creates a user without events.
    pub(super) fn create_recipient() -> Self {
        Self::create_user(0)
    }

    /// Creates a user that has invited the recipient to a group and sent three messages.
    pub(super) fn create_sender() -> Self {
        static CONTACT: LazyLock<String> = LazyLock::new(|| {
            Store::create_recipient().engine.get_identity().unwrap().contact.unwrap()
        });
        let mut store = Self::create_user(1);
        let group = NewGroup { contacts: vec![CONTACT.clone()], ..NewGroup::default() };
        let group_id = store.engine.create_group(&group).unwrap();
        let message = NewMessage { text: "text".to_owned(), ..NewMessage::default() };
        store.engine.send_messages(group_id, vec![message; 3]).unwrap();
        store.engine.start_export(0).unwrap();
        store
    }

    fn create_user(seed: u64) -> Self {
        let (rng, directory) = (StdRng::seed_from_u64(seed), TempDir::new().unwrap());
        let environment = Environment { rng, clock: Box::new(|| UNIX_EPOCH), ..Default::default() };
        let created = Engine::create_user(directory.path(), NETWORK.clone(), "user", environment);
        Self { engine: created.unwrap().0, _directory: directory }
    }
}

/// Collects what a device sends. Only its first attempt to reach relay 0 or a peer succeeds.
#[derive(Default)]
struct Socket {
    connection: Option<ConnectionId>,
    output: Vec<u8>,
}

macro_rules! implement_transport {
    ($target:ty, $is_reachable:expr) => {
        impl Transport<$target> for Socket {
            fn connect(&mut self, connection: ConnectionId, target: &$target) {
                self.connection = self.connection.or($is_reachable(target).then_some(connection));
            }

            fn send(&mut self, _: ConnectionId, bytes: &[u8]) {
                self.output.extend_from_slice(bytes);
            }

            fn close(&mut self, _: ConnectionId) {}
        }
    };
}

implement_transport!(RelayEntry, |relay: &RelayEntry| relay.id == get_relay_key(0).public_key());
implement_transport!(str, |_| true);

pub(super) struct ClientEndpoint {
    store: Store,
    client: Client,
    socket: Socket,
}

impl ClientEndpoint {
    pub(super) fn connect(store: Store) -> Self {
        Self { client: Client::new(&store.engine, 0), store, socket: Socket::default() }
    }
}

impl Endpoint for ClientEndpoint {
    fn exchange_bytes(&mut self, input: &[u8], now: Duration) -> Vec<u8> {
        let established = self.socket.connection;
        established.inspect(|&connection| self.client.handle_bytes(connection, input, now));
        if self.store.engine.has_pending_work() {
            // A mutated frame may make the work fail, which a driver retries.
            _ = self.store.engine.run_pending_work();
        }
        self.client.step(&mut self.store.engine, &mut self.socket, now);
        if let (None, Some(connection)) = (established, self.socket.connection) {
            self.client.handle_connected(connection, now);
        }
        std::mem::take(&mut self.socket.output)
    }

    fn count_events(&mut self) -> u64 {
        self.store.engine.get_feed_sequence()
    }
}

pub(super) struct LanEndpoint {
    store: Store,
    peers: Peers,
    connection: ConnectionId,
}

impl LanEndpoint {
    pub(super) fn connect(mut store: Store, is_dialer: bool) -> Self {
        let (mut peers, mut socket) = (Peers::new(0), Socket::default());
        let connection = if is_dialer {
            peers.add_address("peer".to_owned());
            peers.step(&mut store.engine, &mut socket, Duration::ZERO);
            socket.connection.unwrap()
        } else {
            peers.accept_connection(Duration::ZERO).unwrap()
        };
        let identity = PeerIdentity { key: NETWORK.credential.key.public_key(), binding: [0; 32] };
        peers.handle_connected(connection, identity, &store.engine);
        Self { store, peers, connection }
    }
}

impl Endpoint for LanEndpoint {
    fn exchange_bytes(&mut self, input: &[u8], now: Duration) -> Vec<u8> {
        let mut socket = Socket::default();
        self.peers.handle_bytes(self.connection, input, now);
        self.peers.step(&mut self.store.engine, &mut socket, now);
        socket.output
    }

    fn count_events(&mut self) -> u64 {
        self.store.engine.get_feed_sequence()
    }
}
