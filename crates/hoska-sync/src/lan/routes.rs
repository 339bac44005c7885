//! Passes notices between devices that are connected only through others.
//!
//! Each device advertises the inboxes that it reaches, as in distance-vector routing. The devices in
//! between store nothing, because they cannot authenticate a notice. Its sender repeats it until the
//! recipient confirms the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{Class, Envelope, EventId, Seal, Topic};

use super::frame::{Packet, Payload, PeerFrame};
use super::peer::Peer;
use super::responder::load_page;
use super::{ConnectionId, MAX_HOP_COUNT};
use crate::Time;
use crate::store::{PeerStore, Presence};
use hoska_base::Error;

/// The most inboxes that a device advertises, or accepts from one peer.
pub(super) const MAX_ROUTE_COUNT: usize = 1024;
const MAX_BATCH_BYTES: u32 = 64 << 10;
/// Coalesces changes of the routes and new notices.
const PASS_INTERVAL: Duration = Duration::from_millis(200);
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);

/// The authorized peers.
pub(super) type Neighbors<'a> = BTreeMap<ConnectionId, &'a mut Peer>;

/// The progress of the notices for one inbox. It ends with the route, so a new one gets them all.
#[derive(Default)]
struct Delivery {
    delivered_ids: BTreeSet<EventId>,
    batch: Option<Batch>,
}

struct Batch {
    number: u64,
    ids: Vec<EventId>,
    timeout: Time,
}

#[derive(Default)]
pub(super) struct Router {
    /// For each inbox, the number of devices in between and the first connection.
    routes: BTreeMap<Topic, (u8, ConnectionId)>,
    advertised: BTreeMap<Topic, u8>,
    /// The connections for which `routes` were computed.
    connections: BTreeSet<ConnectionId>,
    deliveries: BTreeMap<Topic, Delivery>,
    next_batch_number: u64,
    revision: u64,
    pass_time: Option<Time>,
}

impl Router {
    pub fn get_deadline(&self) -> Option<Time> {
        self.pass_time
    }

    /// Handles the packets of `peers`, and sends the routes and notices that are due.
    pub fn advance(&mut self, store: &mut impl PeerStore, mut peers: Neighbors, now: Time) {
        let has_new_routes = !self.connections.iter().eq(peers.keys())
            || peers.values().any(|peer| peer.has_new_routes);
        let revision = store.get_revision();
        let has_new_events = std::mem::replace(&mut self.revision, revision) != revision;
        if self.pass_time.take_if(|time| *time <= now).is_some() {
            if has_new_routes {
                self.update_routes(store.get_inbox(), &mut peers);
            }
            if let Err(error) = self.send_notices(store, &mut peers, now) {
                tracing::warn!(%error, "loading notices for LAN devices failed and will be retried");
                self.schedule_pass(now + RECEIPT_TIMEOUT);
            }
        } else if has_new_routes || (has_new_events && !self.deliveries.is_empty()) {
            self.schedule_pass(now + PASS_INTERVAL);
        }
        for packet in Vec::from_iter(peers.values_mut().flat_map(|peer| peer.packets.drain(..))) {
            self.handle_packet(store, &mut peers, packet, now);
        }
    }

    fn schedule_pass(&mut self, time: Time) {
        self.pass_time = Some(self.pass_time.map_or(time, |other| other.min(time)));
    }

    /// The limit of hops ends the routes to a device that has left, which peers echo to each other.
    fn update_routes(&mut self, own_inbox: Topic, peers: &mut Neighbors) {
        self.routes.clear();
        for (&connection, peer) in peers.iter() {
            let indirect = peer.routes.iter().map(|(inbox, count)| (*inbox, count + 1));
            for (inbox, count) in indirect.chain(peer.their_inbox.map(|inbox| (inbox, 0))) {
                let route = self.routes.entry(inbox).or_insert((count, connection));
                *route = (count, connection).min(*route);
            }
        }
        self.routes.remove(&own_inbox);
        let mut nearest = BTreeSet::from_iter(self.routes.iter().map(|(id, route)| (route.0, *id)));
        nearest.retain(|(count, _)| *count < MAX_HOP_COUNT);
        let nearest = nearest.into_iter().take(MAX_ROUTE_COUNT).map(|(count, id)| (id, count));
        let previous = std::mem::replace(&mut self.advertised, nearest.collect());
        let [changes, table] =
            [&previous, &BTreeMap::new()].map(|known| list_changes(known, &self.advertised));
        for (connection, peer) in peers.iter_mut() {
            let changes = if self.connections.contains(connection) { &changes } else { &table };
            if !changes.is_empty() {
                peer.send(&PeerFrame::Routes(changes.clone()));
            }
            peer.has_new_routes = false;
        }
        self.connections = peers.keys().copied().collect();
        // A direct peer downloads its inbox in rounds.
        let indirect = self.routes.iter().filter(|(_, route)| route.0 > 0).map(|(id, _)| *id);
        let deliveries = indirect.map(|id| (id, self.deliveries.remove(&id).unwrap_or_default()));
        self.deliveries = deliveries.collect();
    }

    /// Sends one batch to each inbox that awaits no receipt.
    fn send_notices(
        &mut self,
        store: &mut impl PeerStore,
        peers: &mut Neighbors,
        now: Time,
    ) -> Result<(), Error> {
        let (source, mut packets) = (store.get_inbox(), Vec::new());
        for (&destination, Delivery { delivered_ids, batch }) in &mut self.deliveries {
            if batch.as_ref().is_some_and(|batch| now < batch.timeout) {
                continue;
            }
            let mut ids = store.list_ids(destination, Class::Control, 0)?;
            ids.retain(|id| !delivered_ids.contains(id));
            *batch = None;
            if !ids.is_empty() {
                let (envelopes, count) = load_page(store, destination, &ids, MAX_BATCH_BYTES)?;
                ids.truncate(count);
                let number = self.next_batch_number;
                self.next_batch_number += 1;
                *batch = Some(Batch { number, ids, timeout: now + RECEIPT_TIMEOUT });
                let payload = Payload::Notices { number, envelopes };
                packets.push(Packet { source, destination, hop_count: 0, payload });
            }
        }
        packets.into_iter().for_each(|packet| self.send_packet(peers, packet));
        let timeouts = self.deliveries.values().filter_map(|it| Some(it.batch.as_ref()?.timeout));
        self.pass_time = timeouts.min();
        Ok(())
    }

    fn send_packet(&self, peers: &mut Neighbors, packet: Packet) {
        let route = self.routes.get(&packet.destination);
        if let Some(peer) = route.and_then(|(_, connection)| peers.get_mut(connection)) {
            peer.send(&PeerFrame::Packet(packet));
        }
    }

    fn handle_packet(
        &mut self,
        store: &mut impl PeerStore,
        peers: &mut Neighbors,
        packet: Packet,
        now: Time,
    ) {
        let (Packet { source, destination, hop_count, .. }, inbox) = (&packet, store.get_inbox());
        if *destination != inbox {
            if *hop_count < MAX_HOP_COUNT {
                self.send_packet(peers, Packet { hop_count: hop_count + 1, ..packet });
            }
            return;
        }
        match packet.payload {
            Payload::Notices { number, ref envelopes } => {
                let notices = envelopes.iter().filter_map(|it| Envelope::parse(it.clone()).ok());
                let notices = notices.filter(|envelope| {
                    envelope.topic() == inbox
                        && matches!(envelope.header().seal, Seal::Inbox { .. })
                });
                if let Err(error) = commit_notices(store, notices.collect()) {
                    return tracing::warn!(%error, "committing notices of a LAN device failed");
                }
                let (destination, payload) = (*source, Payload::Receipt { number });
                self.send_packet(
                    peers,
                    Packet { source: inbox, destination, hop_count: 0, payload },
                );
            }
            Payload::Receipt { number } => {
                if let Some(delivery) = self.deliveries.get_mut(source)
                    && let Some(batch) = delivery.batch.take_if(|batch| batch.number == number)
                {
                    delivery.delivered_ids.extend(batch.ids);
                    self.schedule_pass(now + PASS_INTERVAL);
                }
            }
        }
    }
}

/// Lists the withdrawals first, so that the receiver's table never exceeds [`MAX_ROUTE_COUNT`].
fn list_changes(old: &BTreeMap<Topic, u8>, new: &BTreeMap<Topic, u8>) -> Vec<(Topic, Option<u8>)> {
    let withdrawn = old.keys().filter(|inbox| !new.contains_key(inbox)).map(|id| (*id, None));
    let updated = new.iter().filter(|(inbox, count)| old.get(inbox) != Some(count));
    withdrawn.chain(updated.map(|(inbox, count)| (*inbox, Some(*count)))).collect()
}

/// An import of a known notice would make the device offer its inbox to relays again.
fn commit_notices(store: &mut impl PeerStore, mut notices: Vec<Envelope>) -> Result<(), Error> {
    let ids = Vec::from_iter(notices.iter().map(Envelope::id));
    let mut presences = store.list_presences(&ids)?.into_iter();
    notices.retain(|_| presences.next() == Some(Presence::Absent));
    if notices.is_empty() { Ok(()) } else { store.receive_from_peer(notices) }
}
