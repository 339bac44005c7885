//! Direct synchronization between devices, for a LAN without a relay.
//!
//! Each side treats the other as a replica and downloads with the queries that it sends to relays.
//! A peer is trusted no more than a relay is.

mod frame;
mod peer;
mod requests;
mod responder;
mod routes;

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::signature::PublicKey;
use hoska_wire::{ShortId, Topic};
use rand::rngs::StdRng;
use rand::seq::IndexedMutRandom;
use rand::{RngExt, SeedableRng};

use self::frame::{MissingEvents, PeerFrame};
use self::peer::{HEARTBEAT_INTERVAL, Peer};
use self::routes::Router;
use crate::backoff::Backoff;
use crate::store::{PeerStore, SyncStore, TopicInterest, TopicMode};
use crate::{ConnectionId, Time, Transport};

/// The ALPN name of the protocol between devices.
pub const LAN_PROTOCOL: &[u8] = b"hoska-lan/4";

/// The most dialed, and the most accepted, connections that have not shown a credential.
const MAX_HANDSHAKE_COUNT: usize = 64;
/// A further peer displaces the oldest connection, whose peer returns in the same way.
const MAX_PEER_COUNT: usize = 256;
/// The most devices that fetch events for one request of a peer, or forward one packet.
const MAX_HOP_COUNT: u8 = 4;
/// Ends a silent connection, and one that has not shown a credential.
const TIMEOUT: Duration = Duration::from_secs(10);
const REDIAL_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(5) };

/// What the handshake of a connection has established.
#[derive(Clone, Copy)]
pub struct PeerIdentity {
    /// The key that the other side has proven to hold.
    pub key: PublicKey,
    /// A secret that both ends of this connection, and only they, can derive.
    pub binding: [u8; 32],
}

struct Connection {
    /// The address that was dialed, unless the connection was accepted.
    address: Option<String>,
    timeout: Time,
    peer: Option<Peer>,
}

impl Connection {
    fn is_authorized(&self) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.is_authorized)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestSource {
    Own,
    Peer(ConnectionId),
    /// A member that has asked through relays.
    Member,
}

struct Dial {
    /// `None` while there is a connection.
    time: Option<Time>,
    failure_count: u32,
}

/// The connections to other devices. It is driven like [`crate::Client`].
pub struct Peers {
    connections: BTreeMap<ConnectionId, Connection>,
    dials: BTreeMap<String, Dial>,
    router: Router,
    /// What peers have requested in the last step, and this device lacks too.
    peer_requests: Vec<(Topic, Vec<ShortId>)>,
    interests: Vec<TopicInterest>,
    /// The revision for which `interests` were listed.
    revision: Option<u64>,
    /// When a peer with a credential last sent bytes.
    input_time: Option<Time>,
    /// Whether such bytes have ended a silence of all peers since the last step.
    has_lan_returned: bool,
    next_id: u64,
    rng: StdRng,
}

impl Peers {
    /// Creates a set without connections. `seed` determines all jitter.
    pub fn new(seed: u64) -> Self {
        Self {
            connections: BTreeMap::new(),
            dials: BTreeMap::new(),
            router: Router::default(),
            peer_requests: Vec::new(),
            interests: Vec::new(),
            revision: None,
            input_time: None,
            has_lan_returned: false,
            next_id: 0,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Keeps a connection to `address` from now on.
    pub fn add_address(&mut self, address: String) {
        self.dials.entry(address).or_insert(Dial { time: Some(Time::ZERO), failure_count: 0 });
    }

    /// Stops dialing `address`. An established connection lasts until it fails.
    pub fn remove_address(&mut self, address: &str) {
        self.dials.remove(address);
    }

    /// Registers an incoming connection, unless too many handshakes are running.
    pub fn accept_connection(&mut self, now: Time) -> Option<ConnectionId> {
        (self.count_free_handshakes(false) > 0).then(|| self.insert_connection(None, now))
    }

    /// Reports that the handshake of a dialed or accepted connection has completed.
    pub fn handle_connected(
        &mut self,
        connection: ConnectionId,
        identity: PeerIdentity,
        store: &impl SyncStore,
    ) {
        if let Some(Connection { address, peer, .. }) = self.connections.get_mut(&connection) {
            let rng = StdRng::from_rng(&mut self.rng);
            *peer = Some(Peer::new(identity, address.is_some(), store.get_network(), rng));
        }
    }

    /// Reports bytes from a connection. The caller bounds what it reads between steps.
    pub fn handle_bytes(&mut self, connection: ConnectionId, bytes: &[u8], now: Time) {
        if let Some(Connection { peer: Some(peer), timeout, .. }) =
            self.connections.get_mut(&connection)
        {
            peer.receive(bytes);
            if peer.is_authorized {
                *timeout = now + TIMEOUT;
                let previous_time = self.input_time.replace(now);
                self.has_lan_returned |=
                    previous_time.is_none_or(|time| now >= time + 2 * HEARTBEAT_INTERVAL);
            }
        }
    }

    /// Reports that a connection or an attempt has failed.
    pub fn handle_closed(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        let Some(Connection { address, peer, .. }) = self.connections.remove(&connection) else {
            return;
        };
        tracing::debug!(address, reason, "closing a LAN connection");
        if let Some(dial) = address.and_then(|address| self.dials.get_mut(&address)) {
            if peer.is_some_and(|peer| !peer.synced_topics.is_empty()) {
                dial.failure_count = 0;
            }
            dial.time = Some(now + REDIAL_BACKOFF.draw_delay(dial.failure_count, &mut self.rng));
            dial.failure_count = dial.failure_count.saturating_add(1);
        }
    }

    /// Returns the number of connections whose credential has been verified.
    pub fn count_peers(&self) -> usize {
        self.iter_peers().filter(|peer| peer.is_authorized).count()
    }

    /// Returns what peers have requested in the last step, for [`crate::Client::fetch_for_peer`].
    pub fn take_peer_requests(&mut self) -> Vec<(Topic, Vec<ShortId>)> {
        std::mem::take(&mut self.peer_requests)
    }

    /// Fetches those of `ids` that this device lacks from its peers, because a member has requested
    /// them through relays. Returns whether that needs a step.
    pub fn fetch_for_member(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        ids: Vec<ShortId>,
    ) -> bool {
        if !self.iter_peers().any(|peer| peer.shares_topic(topic)) {
            return false;
        }
        // The member repeats its request after a store error.
        let ids = store.filter_unknown(ids).unwrap_or_default();
        let has_ids = !ids.is_empty();
        if has_ids {
            self.forward_request(RequestSource::Member, MissingEvents { topic, ids, hop_count: 0 });
        }
        has_ids
    }

    /// Returns the latest time for the next [`Peers::step`], or `None` if only input needs one.
    pub fn get_deadline(&self) -> Option<Time> {
        let can_dial = self.count_free_handshakes(true) > 0;
        (self.dials.values().filter_map(|dial| dial.time.filter(|_| can_dial)))
            .chain(self.connections.values().map(|connection| connection.timeout))
            .chain(self.iter_peers().map(Peer::get_deadline))
            .chain(self.router.get_deadline())
            .min()
    }

    /// Commits what has arrived, answers queries, runs the timers and sends what follows.
    pub fn step(
        &mut self,
        store: &mut impl PeerStore,
        transport: &mut impl Transport<str>,
        now: Time,
    ) {
        // A device that joins a network usually gains its peers and its uplink together.
        if std::mem::take(&mut self.has_lan_returned) {
            store.restart_all_redials();
        }
        self.start_dials(transport, now);
        self.follow_revision(store);
        self.step_peers(store, transport, now);
        self.route_notices(store, now);
        // What this step has committed may concern the other peers, or add a group.
        if self.forward_requests() | self.follow_revision(store) {
            self.step_peers(store, transport, now);
        }
        // Any peer may have a removal, so a topic is as current as with the slowest.
        let mut sync_times = BTreeMap::new();
        for (topic, time) in self.iter_peers().flat_map(|peer| peer.iter_sync_times(now)) {
            let earliest = sync_times.entry(topic).or_insert(time);
            *earliest = time.min(*earliest);
        }
        // A peer that a queued grant or link admits has none of the group's events to compare.
        let inbox_time = sync_times.get(&store.get_inbox()).copied().flatten();
        for (&topic, inboxes) in store.get_invitee_inboxes() {
            if self.iter_peers().filter_map(|peer| peer.their_inbox).any(|it| inboxes.contains(&it))
            {
                sync_times.entry(topic).or_insert(inbox_time);
            }
        }
        let sync_times = sync_times.into_iter().filter_map(|(topic, time)| Some((topic, time?)));
        store.set_peer_synced_topics(sync_times.collect());
    }

    fn route_notices(&mut self, store: &mut impl PeerStore, now: Time) {
        let connections = self.connections.iter_mut().filter(|(_, it)| it.is_authorized());
        let peers = connections.filter_map(|(id, it)| Some((*id, it.peer.as_mut()?)));
        self.router.advance(store, peers.collect(), now);
    }

    /// Sends each request for missing events on a random walk through the peers of its topic, so
    /// that it reaches devices without a direct connection and does not flood a mesh. Returns whether
    /// there was any.
    fn forward_requests(&mut self) -> bool {
        let mut requests = Vec::new();
        self.peer_requests.clear();
        for (&id, connection) in &mut self.connections {
            let Some(peer) = &mut connection.peer else { continue };
            requests.extend(peer.own_requests.drain(..).map(|it| (RequestSource::Own, it)));
            for request in peer.peer_requests.drain(..) {
                self.peer_requests.push((request.topic, request.ids.clone()));
                requests.push((RequestSource::Peer(id), request));
            }
        }
        let has_requests = !requests.is_empty();
        requests.into_iter().for_each(|(source, request)| self.forward_request(source, request));
        has_requests
    }

    fn forward_request(&mut self, source: RequestSource, request: MissingEvents) {
        let others =
            self.connections.iter_mut().filter(|(id, _)| RequestSource::Peer(**id) != source);
        let peers = others.filter_map(|(_, connection)| connection.peer.as_mut());
        let mut peers = Vec::from_iter(peers.filter(|peer| peer.shares_topic(request.topic)));
        let is_foreign = source != RequestSource::Own;
        if is_foreign {
            peers.iter_mut().for_each(|peer| peer.fetch_events(&request));
        } else if peers.is_empty() || self.rng.random_range(0..peers.len()) > 0 {
            // Every peer's pass yields the same request.
            return;
        }
        let hop_count = request.hop_count.saturating_add(is_foreign.into());
        if let Some(peer) = peers.choose_mut(&mut self.rng).filter(|_| hop_count < MAX_HOP_COUNT) {
            peer.send(&PeerFrame::Missing(MissingEvents { hop_count, ..request }));
        }
    }

    fn count_free_handshakes(&self, is_dialer: bool) -> usize {
        let handshakes = self.connections.values().filter(|connection| {
            connection.address.is_some() == is_dialer && !connection.is_authorized()
        });
        MAX_HANDSHAKE_COUNT.saturating_sub(handshakes.count())
    }

    /// Addresses that have failed least go first, so dead ones do not delay a new peer.
    fn start_dials(&mut self, transport: &mut impl Transport<str>, now: Time) {
        let free_count = self.count_free_handshakes(true);
        let mut due = Vec::from_iter(
            self.dials.iter_mut().filter(|(_, dial)| dial.time.is_some_and(|time| time <= now)),
        );
        due.sort_by_key(|(_, dial)| (dial.failure_count, dial.time));
        let addresses = due.into_iter().take(free_count).map(|(address, dial)| {
            dial.time = None;
            address.clone()
        });
        for address in Vec::from_iter(addresses) {
            transport.connect(self.insert_connection(Some(address.clone()), now), &address);
        }
    }

    fn step_peers(
        &mut self,
        store: &mut impl PeerStore,
        transport: &mut impl Transport<str>,
        now: Time,
    ) {
        let mut failures = Vec::new();
        for (&id, Connection { timeout, peer, .. }) in &mut self.connections {
            match peer.as_mut().map(|peer| peer.step(store, &self.interests, now)) {
                _ if now >= *timeout => failures.push((id, "timed out".to_owned())),
                Some(Err(error)) => failures.push((id, error.to_string())),
                Some(Ok(output)) if !output.is_empty() => transport.send(id, &output),
                _ => {}
            }
        }
        let peers = self.connections.iter().rev().filter(|(_, it)| it.is_authorized());
        failures.extend(peers.skip(MAX_PEER_COUNT).map(|(&id, _)| (id, "displaced".to_owned())));
        for (connection, reason) in failures {
            transport.close(connection);
            self.handle_closed(connection, &reason, now);
        }
    }

    /// Returns whether the store has changed in a way that peers must learn of.
    fn follow_revision(&mut self, store: &mut impl PeerStore) -> bool {
        if self.iter_peers().next().is_none() || self.revision == Some(store.get_revision()) {
            return false;
        }
        let Ok(mut interests) = store.list_topics() else { return false };
        // A group that the user has left is included, so that the others learn of the leave.
        interests.retain(|interest| interest.mode != TopicMode::Forwarded);
        interests.iter_mut().for_each(|interest| interest.has_imports = false);
        for peer in self.connections.values_mut().filter_map(|connection| connection.peer.as_mut())
        {
            peer.has_new_events = true;
            peer.has_new_topics |= interests != self.interests;
        }
        (self.interests, self.revision) = (interests, Some(store.get_revision()));
        true
    }

    fn iter_peers(&self) -> impl Iterator<Item = &Peer> {
        self.connections.values().filter_map(|connection| connection.peer.as_ref())
    }

    fn insert_connection(&mut self, address: Option<String>, now: Time) -> ConnectionId {
        let id = ConnectionId(self.next_id);
        self.next_id += 1;
        self.connections.insert(id, Connection { address, timeout: now + TIMEOUT, peer: None });
        id
    }
}
