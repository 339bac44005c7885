//! Selects the connections of lookups. Waiting for a standby or a listener could take seconds, so
//! missing ones are dialed at once.

use std::collections::{BTreeMap, BTreeSet};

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
    /// `inbox` orders the relays.
    pub fn select_connections(
        &mut self,
        links: &mut Links,
        inbox: Topic,
        relay_count: usize,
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
            self.dial_relays(&connections, links, inbox, relay_count, now);
        }
        for (id, link) in self.connections.iter().filter_map(|&id| Some((id, links.get(id)?))) {
            connections.entry(link.relay).or_insert(id);
        }
        connections
    }

    /// Dials relays up to `relay_count`, and the relays that none of `responsive` reaches.
    fn dial_relays(
        &mut self,
        responsive: &BTreeMap<RelayId, ConnectionId>,
        links: &mut Links,
        inbox: Topic,
        relay_count: usize,
        now: Time,
    ) {
        let is_reached = |relay: &RelayId| {
            let mut routes = responsive.values().filter_map(|id| links.get(*id));
            routes.any(|link| !link.unreachable_relays.contains(relay))
        };
        let (reached, unreached): (Vec<_>, _) =
            links.rank_replicas(inbox).into_iter().partition(is_reached);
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
