//! Chooses the holders of each partition, and decides when a change may have skipped events.
//!
//! A complete home eventually obtains every saved event and pushes each one that is new to it. So
//! subscribers miss nothing for as long as the edge stays linked to one complete home.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::placement::{HOME_COUNT, Partition, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{RelayId, Topic};

use super::Router;
use crate::endpoint::Time;
use crate::message::{HolderInput, Peer, ShardInput};
use crate::protocol::{HolderState, PeerFrame};
use crate::topology::{Substitutes, iter_partitions};

/// After this long, the earlier sources have obtained and pushed whatever a new source had when it
/// was subscribed to, so it can take over from them. Several rounds of anti-entropy.
const HANDOVER_TIME: Duration = Duration::from_secs(5);
/// Edges notice a failed home within this time of each other, so none takes it for a broken link.
const DEGRADATION_DELAY: Duration = Duration::from_millis(500);
const MAX_TOPICS_PER_FRAME: usize = 8192;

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

pub(super) fn create_routes() -> Vec<Route> {
    iter_partitions().map(|_| Route::default()).collect()
}

fn count_responsive(holders: &[RouteHolder]) -> usize {
    holders.iter().filter(|holder| holder.is_responsive).count()
}

impl Route {
    pub fn holders(&self) -> &[RouteHolder] {
        &self.holders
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

    fn contains(&self, peer: Peer) -> bool {
        self.holders.iter().any(|holder| holder.peer == peer)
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

    pub(super) fn get_holders(&self, topic: &Topic) -> Vec<Peer> {
        self.get_route(topic).holders.iter().map(|holder| holder.peer).collect()
    }

    /// Iterates over the available stand-ins of `partition`, in the order that every edge uses.
    pub(super) fn iter_stand_ins(&self, partition: Partition) -> impl Iterator<Item = Peer> {
        let stand_ins = if self.is_starting { &[] } else { self.topology.get_stand_ins(partition) };
        let peers = stand_ins.iter().filter_map(|id| self.find_peer(id));
        peers
            .filter(|(peer, state)| state.is_available && self.is_responsive(*peer))
            .map(|(peer, _)| peer)
    }

    fn is_reachable(&self, id: &RelayId) -> bool {
        self.find_peer(id).is_some_and(|(peer, _)| self.is_responsive(peer))
    }

    /// Returns true if this relay has caught up on `partition` and hears from another home.
    pub(super) fn is_complete(&self, partition: Partition) -> bool {
        let homes = self.topology.get_homes(partition);
        self.state.complete.contains(partition)
            && homes.iter().filter(|id| self.is_reachable(id)).count() >= homes.len().min(2)
    }

    fn choose_holders(&self, partition: Partition, now: Time, holders: &mut Vec<RouteHolder>) {
        let homes = self.topology.get_homes(partition).iter().filter_map(|id| self.find_peer(id));
        let previous = &self.routes[usize::from(partition)].holders;
        let keep_or_create = |peer, role| {
            let kept = previous.iter().find(|holder| (holder.peer, holder.role) == (peer, role));
            let since = kept.map_or(now, |holder| holder.since);
            RouteHolder {
                peer,
                role,
                lacks_link: false,
                is_responsive: self.is_responsive(peer),
                since,
            }
        };
        holders.clear();
        holders.extend(homes.filter(|(_, state)| state.is_available).map(|(peer, state)| {
            let is_complete = state.complete.contains(partition);
            keep_or_create(
                peer,
                if is_complete { Role::CompleteHome } else { Role::IncompleteHome },
            )
        }));
        let is_degraded = |holder: &RouteHolder| {
            self.find_peer(&holder.peer.id).is_some_and(|(_, it)| it.degraded.contains(partition))
        };
        if count_responsive(holders) == HOME_COUNT
            && holders.iter().filter(|it| is_degraded(it)).count() > 1
        {
            holders.iter_mut().for_each(|holder| holder.lacks_link = is_degraded(holder));
        }
        let stand_in_count = SAVED_RECEIPT_COUNT.saturating_sub(count_responsive(holders));
        let stand_ins = self.iter_stand_ins(partition).take(stand_in_count);
        holders.extend(stand_ins.map(|peer| keep_or_create(peer, Role::StandIn)));
    }

    pub(super) fn update_routes(&mut self, now: Time) {
        let (mut added, mut removed) = (TopicsByPeer::default(), TopicsByPeer::default());
        let (mut resynced_topics, mut old_route) =
            (self.take_under_replicated_topics(), Route::default());
        for partition in iter_partitions() {
            self.choose_holders(partition, now, &mut old_route.holders);
            let route = &mut self.routes[usize::from(partition)];
            if route.holders == old_route.holders {
                continue;
            }
            std::mem::swap(&mut route.holders, &mut old_route.holders);
            let topics: Vec<Topic> = self.deliveries.iter_partition(partition).collect();
            added.add_difference(route, &old_route, &topics);
            removed.add_difference(&old_route, route, &topics);
            if !route.is_continuous(now) {
                route.resynced_at = now;
                resynced_topics.extend(topics);
                continue;
            }
            // A home that stops being complete or becomes silent may have missed events just before.
            let has_split = route.is_split() && !old_route.is_split();
            let to_max_age = |old: &RouteHolder| match route
                .holders
                .iter()
                .find(|new| (new.peer, new.role) == (old.peer, old.role))
            {
                None => Some((old.peer, Duration::MAX)),
                Some(new) => (has_split || (old.is_responsive && !new.is_responsive))
                    .then_some((old.peer, HANDOVER_TIME)),
            };
            for (peer, max_age) in Vec::from_iter(old_route.holders.iter().filter_map(to_max_age)) {
                self.resync_comparers(&topics, peer, max_age, now);
            }
        }
        self.send_topics(added, PeerFrame::Subscribe);
        self.send_topics(removed, PeerFrame::Unsubscribe);
        // Devices choose the holders for a `Resync` by this report.
        self.report_unreachable_relays(now);
        self.resync_topics(resynced_topics);
        self.advance_publishes(now);
        self.advance_queries(now);
        self.advertise_state();
        self.report_readiness();
        self.report_substitutes();
    }

    /// A holder that is catching up mostly obtains what the complete homes have pushed long ago,
    /// and they will obtain the rest too.
    pub(super) fn handle_change(&mut self, peer: Peer, topic: Topic) {
        let holders = self.get_route(&topic).holders.iter();
        let mut complete_homes =
            holders.filter(|holder| holder.role == Role::CompleteHome).peekable();
        if complete_homes.peek().is_none() || complete_homes.any(|home| home.peer == peer) {
            self.resync_topics([topic]);
        }
    }

    /// Sends `to_frame` of each topic to the holders of that topic.
    pub(super) fn send_to_holders(
        &mut self,
        topics: &[Topic],
        to_frame: fn(Vec<Topic>) -> PeerFrame,
    ) {
        let mut topics_by_peer = TopicsByPeer::default();
        for topic in topics {
            topics_by_peer.add_difference(self.get_route(topic), &Route::default(), &[*topic]);
        }
        self.send_topics(topics_by_peer, to_frame);
    }

    fn send_topics(&mut self, topics_by_peer: TopicsByPeer, to_frame: fn(Vec<Topic>) -> PeerFrame) {
        for (peer, topics) in topics_by_peer.0 {
            for topics in topics.chunks(MAX_TOPICS_PER_FRAME) {
                self.send(peer, to_frame(topics.to_vec()));
            }
        }
    }

    /// Names the relays that do not respond, which may save events that this edge would never see.
    /// A device that reaches one of them can listen there too.
    pub(super) fn report_unreachable_relays(&mut self, now: Time) {
        let relays = self.topology.directory().relays.iter().map(|relay| relay.id);
        let relays = relays.filter(|id| !self.is_starting && !self.is_reachable(id)).collect();
        let relays = self.outages.select_reported(relays, now);
        if relays != self.unreachable_relays {
            for shard in 0..self.context.shard_count {
                self.send_to_shard(shard, ShardInput::Unreachable(relays.clone()));
            }
            self.unreachable_relays = relays;
            self.degradation_time.get_or_insert(now + DEGRADATION_DELAY);
        }
    }

    pub(super) fn update_degradation(&mut self, now: Time) {
        if self.degradation_time.take_if(|time| *time <= now).is_some() {
            let is_degraded = |partition: &Partition| {
                let homes = self.topology.get_homes(*partition);
                homes.contains(&self.context.id)
                    && homes.iter().any(|id| self.unreachable_relays.contains(id))
            };
            let degraded = iter_partitions().filter(is_degraded).collect();
            self.set_state(HolderState { degraded, ..self.state });
        }
    }

    fn report_substitutes(&mut self) {
        let mut substitutes = Substitutes::new();
        for (partition, route) in iter_partitions().zip(&self.routes) {
            if !route.reaches_home() {
                for holder in route.holders.iter().filter(|holder| holder.role == Role::StandIn) {
                    substitutes.entry(holder.peer.id).or_default().insert(partition);
                }
            }
        }
        if substitutes != self.substitutes {
            self.send_to_holder(HolderInput::Substitutes(substitutes.clone()));
            self.substitutes = substitutes;
        }
    }

    fn report_readiness(&self) {
        let (id, metrics) = (&self.context.id, &self.context.metrics);
        let is_ready = |partition: Partition| {
            let route = &self.routes[usize::from(partition)];
            route.reaches_home()
                && count_responsive(&route.holders)
                    >= SAVED_RECEIPT_COUNT.min(self.topology.get_homes(0).len())
                && (self.is_complete(partition) || !self.topology.is_home(id, partition))
        };
        let directory = self.topology.directory();
        metrics.ready.set((self.state.is_available && iter_partitions().all(is_ready)).into());
        metrics.draining.set(directory.find_relay(id).is_none_or(|relay| relay.is_draining).into());
    }
}

#[derive(Default)]
struct TopicsByPeer(BTreeMap<Peer, Vec<Topic>>);

impl TopicsByPeer {
    /// Adds `topics` for each holder of `route` that `other` does not have.
    fn add_difference(&mut self, route: &Route, other: &Route, topics: &[Topic]) {
        for holder in route.holders.iter().filter(|holder| !other.contains(holder.peer)) {
            self.0.entry(holder.peer).or_default().extend_from_slice(topics);
        }
    }
}
