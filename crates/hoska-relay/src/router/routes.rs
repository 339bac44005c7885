//! Chooses the holders of each partition.

use hoska_wire::placement::{HOME_COUNT, Partition, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{RelayId, Topic};

use super::Router;
use super::subscriptions::SubscriptionChanges;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::HolderState;
use crate::topology::iter_partitions;

#[derive(Debug, Default)]
pub(super) struct Route {
    /// The available homes, even silent or full ones, and as many stand-ins as it takes to save an event.
    /// The full stand-ins before those remain, because they may have saved events earlier.
    holders: Vec<RouteHolder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RouteHolder {
    pub peer: Peer,
    pub role: Role,
    /// Whether it is one of two homes that this edge hears and that do not hear each other.
    pub lacks_link: bool,
    is_responsive: bool,
    pub is_full: bool,
}

/// In the order in which queries prefer them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    CompleteHome,
    IncompleteHome,
    StandIn,
}

impl Route {
    pub fn holders(&self) -> &[RouteHolder] {
        &self.holders
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = Peer> {
        self.holders.iter().map(|holder| holder.peer)
    }

    fn count_responsive_holders(&self) -> usize {
        self.holders.iter().filter(|holder| holder.is_responsive).count()
    }

    pub fn count_writable_holders(&self) -> usize {
        self.holders.iter().filter(|holder| holder.is_responsive && !holder.is_full).count()
    }

    pub fn has_writable_home(&self) -> bool {
        let mut homes = self.holders.iter().filter(|holder| holder.role != Role::StandIn);
        homes.any(|home| home.is_responsive && !home.is_full)
    }

    pub fn reaches_home(&self) -> bool {
        self.holders.iter().any(|holder| holder.role != Role::StandIn && holder.is_responsive)
    }

    /// Returns true if the other holders depend on one home for each other's events. That one may
    /// be dishonest, so no answer counts as complete.
    pub fn depends_on_one_home(&self) -> bool {
        self.is_split() || self.holders.iter().any(|holder| holder.role == Role::StandIn)
    }

    fn is_split(&self) -> bool {
        self.holders.iter().any(|holder| holder.lacks_link)
    }

    pub fn contains(&self, peer: Peer) -> bool {
        self.iter_peers().any(|other| other == peer)
    }
}

impl Router {
    pub(super) fn get_route(&self, topic: &Topic) -> &Route {
        &self.routes[usize::from(get_partition(topic))]
    }

    /// Iterates over the stand-ins of `partition` that can store events, in the order that every edge uses.
    pub(super) fn iter_stand_ins(&self, partition: Partition) -> impl Iterator<Item = Peer> {
        let stand_ins = self.iter_available_stand_ins(partition);
        stand_ins.filter(|(_, state)| !state.is_full).map(|(peer, _)| peer)
    }

    fn iter_available_stand_ins(
        &self,
        partition: Partition,
    ) -> impl Iterator<Item = (Peer, &HolderState)> {
        let stand_ins = if self.is_starting { &[] } else { self.topology.get_stand_ins(partition) };
        let peers = stand_ins.iter().filter_map(|id| self.find_peer(id));
        peers.filter(|(peer, state)| state.is_available && self.is_responsive(*peer))
    }

    pub(super) fn is_reachable(&self, id: &RelayId) -> bool {
        self.find_peer(id).is_some_and(|(peer, _)| self.is_responsive(peer))
    }

    fn build_route(&self, partition: Partition) -> Route {
        let build_holder = |peer, role| RouteHolder {
            peer,
            role,
            lacks_link: false,
            is_responsive: self.is_responsive(peer),
            is_full: false,
        };
        let homes = self.topology.get_homes(partition).iter().filter_map(|id| self.find_peer(id));
        let homes = homes.filter(|(_, state)| state.is_available).map(|(peer, state)| {
            let is_complete = state.complete.contains(partition);
            let role = if is_complete { Role::CompleteHome } else { Role::IncompleteHome };
            RouteHolder {
                lacks_link: state.degraded.contains(partition),
                is_full: state.is_full,
                ..build_holder(peer, role)
            }
        });
        let mut route = Route { holders: homes.collect() };
        let responsive_count = route.count_responsive_holders();
        let degraded_count = route.holders.iter().filter(|home| home.lacks_link).count();
        // A failed link has two ends. Anything else is the failure of a home.
        if responsive_count < HOME_COUNT || degraded_count < 2 {
            route.holders.iter_mut().for_each(|home| home.lacks_link = false);
        }
        let mut stand_ins = self.iter_available_stand_ins(partition);
        while route.count_writable_holders() < SAVED_RECEIPT_COUNT
            && let Some((peer, state)) = stand_ins.next()
        {
            route
                .holders
                .push(RouteHolder { is_full: state.is_full, ..build_holder(peer, Role::StandIn) });
        }
        route
    }

    pub(super) fn update_routes(&mut self, now: Time) {
        let mut subscription_changes = SubscriptionChanges::default();
        for partition in iter_partitions() {
            let route = self.build_route(partition);
            let previous = &self.routes[usize::from(partition)];
            if route.holders == previous.holders {
                continue;
            }
            let topics: Vec<Topic> = self.deliveries.iter_partition(partition).collect();
            subscription_changes.move_topics(&topics, previous, &route);
            for &topic in &topics {
                self.ledgers.edit(topic, |ledger| ledger.set_holders(route.iter_peers(), now));
            }
            self.routes[usize::from(partition)] = route;
        }
        self.send_subscription_changes(subscription_changes);
        self.report_unreachable_relays(now);
        self.advance_publishes(now);
        self.advance_queries(now);
        self.advertise_state();
        self.report_active_stand_ins();
    }
}
