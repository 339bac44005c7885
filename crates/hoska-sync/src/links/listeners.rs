//! Keeps further subscribed connections while the edge and the standby are not enough.
//!
//! They are not enough for a relay that fewer than two connections reach, because it may save events
//! and one relay may be dishonest. Nor are they while work waits on every path, because both may be
//! slow, throttled or dishonest. A trial then tests another relay. If its handshake or its answer
//! is delayed, the queue is on the device's own link or at all relays, and a further connection would only add to it.

use std::time::Duration;

use hoska_wire::query::Query;
use hoska_wire::{RelayEntry, RelayId, Topic, WrapHint};

use super::{LINGER_TIMEOUT, Links, MAIN_CONNECTION_COUNT};
use crate::backoff::RecentCount;
use crate::dialer::Need;
use crate::link::{MIN_SLACK, MIN_TIMEOUT, Purpose};
use crate::path::Path;
use crate::{ConnectionId, Time};

/// With the edge and the standby, two connections for each of four sides of a partition.
const MAX_LISTENER_COUNT: usize = 6;
/// No trial starts while the device has this many listeners.
const MAX_TRIAL_LISTENER_COUNT: usize = 2;
/// Work must first wait for this many times the latest handshake, which is long on a slow link and at
/// busy relays. A trial that does not help therefore costs a small share of the backlog's time.
const HANDSHAKE_WAIT_RATIO: u32 = 4;

/// The reasons for listeners that do not follow from the connections alone.
pub(super) struct Demand {
    /// Since when work has been waiting without a new listener, and when it last did.
    wait_period: Option<(Time, Time)>,
    pub is_work_waiting: bool,
    /// Each doubles the wait for the next.
    trials: RecentCount,
}

impl Demand {
    pub fn new() -> Self {
        Self { wait_period: None, is_work_waiting: false, trials: RecentCount::new(LINGER_TIMEOUT) }
    }

    /// A pause below [`MIN_TIMEOUT`], such as between two rounds, does not end a wait.
    fn record_work(&mut self, is_waiting: bool, now: Time) {
        let was_waiting = std::mem::replace(&mut self.is_work_waiting, is_waiting);
        let period = self.wait_period.filter(|(_, end)| was_waiting || now < *end + MIN_TIMEOUT);
        if is_waiting || was_waiting {
            self.wait_period = Some((period.map_or(now, |(start, _)| start), now));
        }
    }

    /// Gives a new connection time to take the waiting work.
    pub fn restart_wait(&mut self, now: Time) {
        self.wait_period = self.is_work_waiting.then_some((now, now));
    }
}

impl Links {
    pub fn iter_listeners(&self) -> impl Iterator<Item = ConnectionId> {
        self.subscribed.iter().skip(MAIN_CONNECTION_COUNT).copied()
    }

    /// Records the subscribed `topics`, and whether a request is late or has found no path with room.
    pub fn update_demand(
        &mut self,
        topics: impl Iterator<Item = Topic>,
        is_work_waiting: bool,
        now: Time,
    ) {
        // Live events that queue at a slow edge are known to no request if the standby omits them.
        let is_receiving = self.iter_subscribed().next().is_some_and(|(_, edge)| edge.is_receiving);
        self.demand.record_work(is_work_waiting || is_receiving, now);
        self.update_unreachable_relays(topics, now);
    }

    /// Returns the relay for the next trial, and its time.
    pub(super) fn select_trial(&self, now: Time) -> Option<(&RelayEntry, Time)> {
        let (start, _) = self.demand.wait_period.filter(|_| self.demand.is_work_waiting)?;
        if !self.has_working_standby(now)
            || self.iter_listeners().count() >= MAX_TRIAL_LISTENER_COUNT
        {
            return None;
        }
        let start = start.max(self.get_overload_end_time());
        let delay = 2 * MIN_TIMEOUT + self.dialer.get_handshake_duration() * HANDSHAKE_WAIT_RATIO;
        let time = start + delay * (1 << self.demand.trials.get(now).min(5));
        let is_usable = |entry: &RelayEntry| {
            let mut links = self.links.values().filter(|link| link.purpose != Purpose::Direct);
            !entry.is_draining && links.all(|link| link.relay != entry.id)
        };
        let is_reported =
            |entry: &RelayEntry| self.iter_reported_relays().any(|id| *id == entry.id);
        self.dialer.select_relay(
            Need::Relaxed,
            0,
            is_usable,
            |entry| (is_reported(entry), false),
            time.max(now),
        )
    }

    pub(super) fn start_trial(&mut self, now: Time) {
        if let Some((entry, _)) = self.select_trial(now).filter(|(_, time)| now >= *time) {
            self.open_link(entry.clone(), Purpose::Trial, now);
            self.demand.trials.increment(now);
            self.demand.restart_wait(now);
        }
    }

    /// A relay whose uplink is full delays pages, but neither handshakes nor comparisons.
    pub(super) fn send_trial_query(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.last_use_time = now;
        let path = Path { connection, relay: link.relay, replica: link.relay };
        let query = Query::Fetch { ids: Vec::new(), ancestor_count: 0, max_bytes: 0 };
        self.send_query(path, Topic([0; 32]), WrapHint([0; 4]), query);
    }

    /// Returns how long `round_trip_count` round trips of a trial may take. The windows keep a queue
    /// of more than [`MIN_SLACK`] at the bottleneck.
    pub(super) fn get_trial_timeout(&self, round_trip_count: u32) -> Duration {
        let round_trips = self.iter_subscribed().map(|(_, link)| link.get_bounded_round_trip());
        round_trips.max().unwrap_or_default() * round_trip_count + MIN_SLACK
    }

    /// Returns whether `relay` may have events that fewer than two connections would hear of.
    pub(super) fn needs_listener(&self, relay: &RelayId, now: Time) -> bool {
        self.unreachable.contains(relay)
            && self.iter_listeners().count() < MAX_LISTENER_COUNT
            && self.iter_subscribed().all(|(_, link)| link.relay != *relay)
            && self.lacks_two_routes(relay, None, now)
    }

    /// Closes the listeners that have been redundant for [`LINGER_TIMEOUT`].
    pub(super) fn supervise_listeners(&mut self, now: Time) {
        for connection in Vec::from_iter(self.iter_listeners()) {
            let is_needed = self.demand.is_work_waiting
                || self.lacks_two_routes(&self.links[&connection].relay, Some(connection), now);
            match self.links.get_mut(&connection) {
                Some(link) if is_needed => link.last_use_time = now,
                Some(link) if now < link.last_use_time + LINGER_TIMEOUT => {}
                _ => self.remove_link(connection),
            }
        }
    }

    fn lacks_two_routes(&self, relay: &RelayId, excluded: Option<ConnectionId>, now: Time) -> bool {
        let links = self.iter_subscribed().filter(|(id, _)| Some(*id) != excluded);
        links.filter(|(_, link)| link.is_responsive(now) && link.reaches_relay(relay)).count() < 2
    }
}
