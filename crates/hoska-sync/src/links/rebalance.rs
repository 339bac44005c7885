//! Returns the edge and the standby to the relays that the device ranks first, so that a new or
//! restarted relay gets its share of the fleet.
//!
//! The ranking follows from the signed directory alone, so no relay can attract a device. The new
//! connection first has to pass a trial and work as a listener, and the old one ends last.

use std::ops::Range;
use std::time::Duration;

use hoska_wire::{RelayId, Topic};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Links, MAIN_CONNECTION_COUNT};
use crate::backoff::RecentCount;
use crate::link::{Phase, Purpose};
use crate::{ConnectionId, Time};

/// Lets a relay that has just started catch up.
const MIN_MOVE_DELAY: Duration = Duration::from_secs(5);
/// A move compares every topic. So the moves of a fleet are spread over this long for each, up to a limit.
const MOVE_PERIOD_PER_TOPIC: Duration = Duration::from_secs(30);
const MAX_MOVE_PERIOD: Duration = Duration::from_secs(210);
const RETRY_DELAY: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(15);
/// Each recent move or attempt doubles the next delay, up to about an hour.
const MEMORY: Duration = Duration::from_secs(2 * 3600);
const MAX_MOVE_DOUBLING_COUNT: u32 = 4;
const MAX_RETRY_DOUBLING_COUNT: u32 = 8;
/// A backlog or an overload postpones a move by at most this long. A relay can prolong the first, and
/// the moves may be what ends the second.
const MAX_BUSY_DELAY: Duration = Duration::from_secs(60);
/// The former edge delivers for this long beside the new one, so that no event waits for a comparison.
const OVERLAP_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Rebalancer {
    /// The relays for the edge and the standby.
    pub preferred_relays: Vec<RelayId>,
    /// When the moves begin, while a preferred relay lacks its role.
    start_time: Option<Time>,
    retry_time: Time,
    /// Those since the last move.
    attempts: RecentCount,
    edge_moves: RecentCount,
    /// The connection that a move has displaced, and until when it keeps its mode.
    overlap: Option<Overlap>,
    rng: StdRng,
}

#[derive(Clone, Copy)]
struct Overlap {
    former_edge: Option<ConnectionId>,
    surplus: Option<ConnectionId>,
    end_time: Time,
}

impl Rebalancer {
    pub fn new(inbox: Topic) -> Self {
        Self {
            preferred_relays: Vec::new(),
            start_time: None,
            retry_time: Time::ZERO,
            attempts: RecentCount::new(MEMORY),
            edge_moves: RecentCount::new(MEMORY),
            overlap: None,
            rng: StdRng::from_seed(inbox.0),
        }
    }

    /// A relay that the device keeps leaving, because it is faulty or slow, gets it back ever later.
    fn get_start_time(&mut self, topic_count: usize, now: Time) -> Time {
        let period = MOVE_PERIOD_PER_TOPIC.saturating_mul(topic_count as u32).min(MAX_MOVE_PERIOD);
        let delays = MIN_MOVE_DELAY..=MIN_MOVE_DELAY + period;
        let doubling_count =
            self.edge_moves.get(now).saturating_sub(1).min(MAX_MOVE_DOUBLING_COUNT);
        *(self.start_time)
            .get_or_insert_with(|| now + self.rng.random_range(delays) * (1 << doubling_count))
    }

    fn try_start_attempt(&mut self, now: Time) -> bool {
        let is_due = now >= self.retry_time;
        if is_due {
            let doubling_count = self.attempts.get(now).min(MAX_RETRY_DOUBLING_COUNT);
            self.retry_time = now + self.rng.random_range(RETRY_DELAY) * (1 << doubling_count);
            self.attempts.increment(now);
        }
        is_due
    }
}

impl Links {
    /// Returns whether the relay of `connection` should deliver events, and not only announce them.
    pub fn is_delivering(&self, connection: ConnectionId) -> bool {
        let former_edge = self.rebalancer.overlap.and_then(|overlap| overlap.former_edge);
        [self.edge(), former_edge].contains(&Some(connection))
    }

    /// Takes the next step of a move. The frames of an idle connection cause steps often enough.
    pub fn rebalance(&mut self, topic_count: usize, is_caught_up: bool, now: Time) {
        if let Some(overlap) = self.rebalancer.overlap.take_if(|it| now >= it.end_time) {
            let surplus = self.iter_listeners().find(|id| Some(*id) == overlap.surplus);
            if let Some(surplus) = surplus.filter(|_| self.is_stable(now)) {
                self.remove_link(surplus);
            }
        }
        let Some((index, relay)) = self.find_vacant_role() else {
            self.rebalancer.start_time = None;
            return;
        };
        let start_time = self.rebalancer.get_start_time(topic_count, now);
        let is_busy = !is_caught_up || self.demand.is_work_waiting || self.is_overloaded(now);
        if now < start_time + if is_busy { MAX_BUSY_DELAY } else { Duration::ZERO }
            || self.rebalancer.overlap.is_some()
            || !self.is_stable(now)
        {
            return;
        }
        if let Some(connection) = self.find_subscribed(relay) {
            if self.can_take_role(connection, now) {
                self.move_role(connection, index, now);
            }
        } else if self.links.values().all(|link| link.relay != relay)
            && let Some(entry) = self.directory.find_relay(&relay)
            && self.rebalancer.try_start_attempt(now)
        {
            self.open_link(entry.clone(), Purpose::Trial, now);
        }
    }

    /// Returns the first role that its preferred relay lacks, unless that is down. One connection's
    /// report does not show that, because its relay may want to keep the device.
    fn find_vacant_role(&self) -> Option<(usize, RelayId)> {
        let links = || self.iter_subscribed().take(MAIN_CONNECTION_COUNT).map(|(_, link)| link);
        let mut roles = self.rebalancer.preferred_relays.iter().copied().zip(links()).enumerate();
        let (index, (relay, _)) = roles.find(|(_, (relay, link))| link.relay != *relay)?;
        links().any(|link| link.reaches_relay(&relay)).then_some((index, relay))
    }

    /// Returns false during a failover, which decides the roles itself.
    fn is_stable(&self, now: Time) -> bool {
        self.is_healthy(self.edge(), now) && self.has_working_standby(now)
    }

    fn can_take_role(&self, connection: ConnectionId, now: Time) -> bool {
        let link = &self.links[&connection];
        link.phase == Phase::Welcomed
            && link.has_overlapped_edge
            && link.suspicion_time.is_none()
            && (self.is_low_power || link.lease_expiry_time.is_some_and(|time| now < time))
            && self.is_healthy(Some(connection), now)
            && !self.is_partitioned(Some(connection))
    }

    /// Makes `connection` the edge or, with an `index` of 1, the standby.
    fn move_role(&mut self, connection: ConnectionId, index: usize, now: Time) {
        let Some(position) = self.subscribed.iter().position(|id| *id == connection) else {
            return;
        };
        tracing::debug!(relay = %self.links[&connection].relay, index, "moving to a preferred relay");
        let former_edge = self.edge().filter(|_| index == 0);
        self.subscribed[index..=position].rotate_right(1);
        let is_new = position >= MAIN_CONNECTION_COUNT;
        if is_new && index == 0 && self.rate_standby(2) > self.rate_standby(1) {
            self.subscribed.swap(1, 2);
        }
        let surplus = is_new.then(|| self.subscribed[MAIN_CONNECTION_COUNT]);
        let end_time = now + OVERLAP_DURATION + self.links[&connection].get_bounded_round_trip();
        let rebalancer = &mut self.rebalancer;
        rebalancer.overlap = Some(Overlap { former_edge, surplus, end_time });
        (rebalancer.retry_time, rebalancer.attempts) = (now, RecentCount::new(MEMORY));
        if index == 0 {
            rebalancer.edge_moves.increment(now);
        }
    }

    /// Returns whether the connection at `index` has the preferred relay for the standby, and whether
    /// it is in another zone than the edge.
    fn rate_standby(&self, index: usize) -> (bool, bool) {
        let [edge, standby] = [0, index].map(|index| self.links[&self.subscribed[index]].relay);
        let find_zone = |relay| self.directory.find_relay(&relay).map(|entry| &entry.zone);
        let is_preferred = self.rebalancer.preferred_relays.get(1) == Some(&standby);
        (is_preferred, find_zone(edge) != find_zone(standby))
    }
}
