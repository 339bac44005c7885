//! Chooses the holders of each partition, and decides when a change may have skipped events.
//!
//! A complete home eventually obtains every saved event and pushes each one that is new to it. So
//! subscribers miss nothing for as long as the edge stays linked to one complete home.

use std::time::Duration;

use hoska_wire::placement::{HOME_COUNT, Partition, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{RelayId, Topic};

use super::Router;
use super::subscriptions::SubscriptionChanges;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::topology::iter_partitions;

/// After this long, the earlier sources have obtained and pushed whatever a new source had when it
/// was subscribed to, so it can take over from them. Several rounds of anti-entropy.
const HANDOVER_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Route {
    /// The available homes, even silent ones, and as many stand-ins as it takes to save an event.
    holders: Vec<RouteHolder>,
    resynced_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RouteHolder {
    pub peer: Peer,
    pub role: Role,
    /// Whether it is one of two homes that this edge hears and that do not hear each other.
    pub lacks_link: bool,
    is_responsive: bool,
    /// When the holder joined the route in this role.
    since: Time,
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

    pub fn count_responsive_holders(&self) -> usize {
        self.holders.iter().filter(|holder| holder.is_responsive).count()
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

    fn find_holder(&self, peer: Peer, role: Role) -> Option<&RouteHolder> {
        self.holders.iter().find(|holder| (holder.peer, holder.role) == (peer, role))
    }

    /// Lists the holders of `previous` that may have missed events just before this route replaced
    /// it, each with the age up to which comparisons with it must be repeated.
    fn list_outdated_comparisons(&self, previous: &Self) -> Vec<(Peer, Duration)> {
        let has_split = self.is_split() && !previous.is_split();
        let get_max_age = |old: &RouteHolder| match self.find_holder(old.peer, old.role) {
            None => Some(Duration::MAX),
            Some(new) if has_split || (old.is_responsive && !new.is_responsive) => {
                Some(HANDOVER_TIME)
            }
            Some(_) => None,
        };
        previous.holders.iter().filter_map(|old| Some((old.peer, get_max_age(old)?))).collect()
    }

    /// Returns true if a complete home of this route has pushed everything since the last resync.
    fn is_continuous(&self, now: Time) -> bool {
        self.holders.iter().any(|holder| {
            holder.role == Role::CompleteHome
                && holder.is_responsive
                && holder.since < now
                && (holder.since <= self.resynced_at || holder.since + HANDOVER_TIME <= now)
        })
    }
}

impl Router {
    pub(super) fn get_route(&self, topic: &Topic) -> &Route {
        &self.routes[usize::from(get_partition(topic))]
    }

    /// Iterates over the available stand-ins of `partition`, in the order that every edge uses.
    pub(super) fn iter_stand_ins(&self, partition: Partition) -> impl Iterator<Item = Peer> {
        let stand_ins = if self.is_starting { &[] } else { self.topology.get_stand_ins(partition) };
        let peers = stand_ins.iter().filter_map(|id| self.find_peer(id));
        peers
            .filter(|(peer, state)| state.is_available && self.is_responsive(*peer))
            .map(|(peer, _)| peer)
    }

    pub(super) fn is_reachable(&self, id: &RelayId) -> bool {
        self.find_peer(id).is_some_and(|(peer, _)| self.is_responsive(peer))
    }

    /// Returns true if this relay has caught up on `partition` and hears from another home.
    pub(super) fn is_complete(&self, partition: Partition) -> bool {
        let homes = self.topology.get_homes(partition);
        self.state.is_available
            && self.state.complete.contains(partition)
            && homes.iter().filter(|id| self.is_reachable(id)).count() >= homes.len().min(2)
    }

    fn build_route(&self, partition: Partition, now: Time) -> Route {
        let previous = &self.routes[usize::from(partition)];
        let build_holder = |peer, role| RouteHolder {
            peer,
            role,
            lacks_link: false,
            is_responsive: self.is_responsive(peer),
            since: previous.find_holder(peer, role).map_or(now, |holder| holder.since),
        };
        let homes = self.topology.get_homes(partition).iter().filter_map(|id| self.find_peer(id));
        let homes = homes.filter(|(_, state)| state.is_available).map(|(peer, state)| {
            let is_complete = state.complete.contains(partition);
            let role = if is_complete { Role::CompleteHome } else { Role::IncompleteHome };
            RouteHolder {
                lacks_link: state.degraded.contains(partition),
                ..build_holder(peer, role)
            }
        });
        let mut route = Route { holders: homes.collect(), resynced_at: previous.resynced_at };
        let responsive_count = route.count_responsive_holders();
        let degraded_count = route.holders.iter().filter(|home| home.lacks_link).count();
        // A failed link has two ends. Anything else is the failure of a home.
        if responsive_count < HOME_COUNT || degraded_count < 2 {
            route.holders.iter_mut().for_each(|home| home.lacks_link = false);
        }
        let stand_in_count = SAVED_RECEIPT_COUNT.saturating_sub(responsive_count);
        let stand_ins = self.iter_stand_ins(partition).take(stand_in_count);
        route.holders.extend(stand_ins.map(|peer| build_holder(peer, Role::StandIn)));
        route
    }

    pub(super) fn update_routes(&mut self, now: Time) {
        let mut subscription_changes = SubscriptionChanges::default();
        let mut resynced_topics = self.take_under_replicated_topics();
        for partition in iter_partitions() {
            let mut route = self.build_route(partition, now);
            let previous = &self.routes[usize::from(partition)];
            if route.holders == previous.holders {
                continue;
            }
            let topics: Vec<Topic> = self.deliveries.iter_partition(partition).collect();
            subscription_changes.move_topics(&topics, previous, &route);
            for &topic in &topics {
                self.ledgers.edit(topic, |ledger| ledger.set_holders(route.iter_peers(), now));
            }
            if route.is_continuous(now) {
                for (holder, max_age) in route.list_outdated_comparisons(previous) {
                    self.resync_comparers(&topics, holder, max_age, now);
                }
            } else {
                route.resynced_at = now;
                resynced_topics.extend(topics);
            }
            self.routes[usize::from(partition)] = route;
        }
        self.send_subscription_changes(subscription_changes);
        // Devices choose the holders for a `Resync` by this report.
        self.report_unreachable_relays(now);
        self.resync_topics(resynced_topics);
        self.advance_publishes(now);
        self.advance_queries(now);
        self.advertise_state();
        self.report_readiness();
        self.report_active_stand_ins();
    }
}
