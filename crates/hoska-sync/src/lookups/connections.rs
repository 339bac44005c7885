//! Selects the connections of lookups. Waiting for a standby or a listener could take seconds, so
//! missing ones are dialed at once.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::placement::REPLICA_COUNT;
use hoska_wire::{RelayId, Topic};

use crate::links::Links;
use crate::{ConnectionId, Time};

const MAX_DIRECT_CONNECTIONS: usize = 4;

/// The connections that have been dialed since no lookup was running.
#[derive(Default)]
pub(super) struct DirectConnections {
    connections: Vec<ConnectionId>,
    /// Each relay is tried once.
    dialed_relays: BTreeSet<RelayId>,
}

impl DirectConnections {
    /// Returns one connection per relay, responsive or just dialed, to `relay_count` relays if it can.
    /// `topics` are those of the running lookups.
    /// `inbox` orders the relays.
    pub fn select_connections(
        &mut self,
        links: &mut Links,
        inbox: Topic,
        relay_count: usize,
        topics: impl Iterator<Item = Topic>,
        now: Time,
    ) -> BTreeMap<RelayId, ConnectionId> {
        self.connections.retain(|id| links.get(*id).is_some());
        let mut connections: BTreeMap<_, _> = (links.edge().into_iter())
            .chain(links.iter_auditors())
            .chain(self.connections.iter().copied())
            .filter_map(|id| {
                Some((links.get(id).filter(|link| link.is_responsive(now))?.relay, id))
            })
            .collect();
        if !connections.is_empty() {
            self.dial_relays(&connections, links, inbox, relay_count, topics, now);
        }
        for (id, link) in self.connections.iter().filter_map(|&id| Some((id, links.get(id)?))) {
            connections.entry(link.relay).or_insert(id);
        }
        connections
    }

    /// Dials relays up to `relay_count`, and the missing replicas of the `topics` of which
    /// `responsive` reaches no read quorum.
    fn dial_relays(
        &mut self,
        responsive: &BTreeMap<RelayId, ConnectionId>,
        links: &mut Links,
        inbox: Topic,
        relay_count: usize,
        topics: impl Iterator<Item = Topic>,
        now: Time,
    ) {
        let is_reached = |relay: &RelayId| {
            let mut routes = responsive.values().filter_map(|id| links.get(*id));
            routes.any(|link| !link.unreachable_relays.contains(relay))
        };
        let (reached, mut unreached): (Vec<_>, Vec<_>) =
            links.rank_replicas(inbox).into_iter().partition(is_reached);
        let mut needed_relays = BTreeSet::new();
        for topic in topics.take_while(|_| !unreached.is_empty()) {
            if !links.reaches_quorum(topic, is_reached) {
                needed_relays.extend(links.rank_replicas(topic).into_iter().take(REPLICA_COUNT));
            }
        }
        unreached.retain(|relay| needed_relays.contains(relay));
        let own_count = responsive.values().filter(|id| self.connections.contains(id)).count();
        let missing_count = (relay_count + own_count).saturating_sub(responsive.len());
        for (relays, max_count) in [(reached, missing_count), (unreached, MAX_DIRECT_CONNECTIONS)] {
            for relay in relays {
                if self.connections.len() < max_count
                    && !responsive.contains_key(&relay)
                    && self.dialed_relays.insert(relay)
                {
                    self.connections.extend(links.connect_directly(relay, now));
                }
            }
        }
    }
}
