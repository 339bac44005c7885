//! Opens the connections that the device lacks, and gives each its first role.

use hoska_wire::{RelayEntry, RelayId};

use super::{ABANDON_TIMEOUT, Links, MAIN_CONNECTION_COUNT};
use crate::dialer::{MAX_ATTEMPT_COUNT, Need};
use crate::link::{Link, Phase, Purpose};
use crate::{ConnectionId, Time};

impl Links {
    /// Returns a connection to `relay` for one request, unless it is the edge or the standby.
    pub fn connect_directly(&mut self, relay: RelayId, now: Time) -> Option<ConnectionId> {
        if let Some(connection) = self.find_subscribed(relay) {
            return self.iter_listeners().find(|listener| *listener == connection);
        }
        let mut links = self.links.iter_mut().filter(|(_, link)| link.relay == relay);
        match links
            .find(|(_, link)| link.purpose == Purpose::Direct || link.phase == Phase::Accepted)
        {
            Some((connection, link)) => {
                link.last_use_time = now;
                Some(*connection)
            }
            None => {
                let entry = self.directory.find_relay(&relay)?.clone();
                Some(self.open_link(entry, Purpose::Direct, now))
            }
        }
    }

    /// Replaces a lost standby without the usual delay, because drafts wait for its confirmation.
    pub fn expedite_standby(&mut self) {
        self.dialer.cancel_replacement_delay();
    }

    /// Ends the backoffs of failed attempts, because a draft waits for the outcome of new ones.
    pub fn expedite_attempts(&mut self) {
        self.dialer.cancel_backoffs();
        self.awaited_relays = Some(Vec::new());
    }

    /// Also replaces the unanswered attempts, which the kernel may not repeat for seconds.
    pub fn restart_attempts(&mut self) {
        self.list_attempts(Phase::Connecting).into_iter().for_each(|id| self.remove_link(id));
        self.dialer.forget_failures();
        self.unreachable.restart_probes();
    }

    /// Abandons a trial that is late, or else the other attempts to the same relay. Once enough are
    /// accepted, that includes all that an outage has accumulated.
    pub(super) fn handle_accepted(&mut self, connection: ConnectionId, now: Time) {
        let Link { purpose, started_at, .. } = self.links[&connection];
        if purpose == Purpose::Trial && now > started_at + self.get_trial_timeout(1) {
            return self.abandon_attempt(connection);
        }
        let mut abandoned = self.list_attempts(Phase::Connecting);
        if self.is_silent(now)
            && abandoned.len() >= 2
            && self.list_attempts(Phase::Accepted).len() >= self.dialer.count_parallel_handshakes()
        {
            self.dialer.record_attempt(now);
        } else {
            let get_target = |id| (self.links[&id].relay, self.links[&id].purpose);
            abandoned.retain(|other| get_target(*other) == get_target(connection));
        }
        abandoned.into_iter().for_each(|other| self.abandon_attempt(other));
    }

    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.handle_connected(now);
        let &mut Link { started_at, round_trip, purpose, .. } = link;
        let handshake_delay = round_trip - link.get_bounded_round_trip();
        match purpose {
            Purpose::Direct => return,
            Purpose::Trial => return self.send_trial_query(connection, now),
            Purpose::Probe => {
                let is_needed = self.unreachable.record_answered_probe(now);
                return match is_needed || !self.has_working_standby(now) {
                    true => self.assign_role(connection, now),
                    false => self.remove_link(connection),
                };
            }
            Purpose::Subscription => self.dialer.record_handshake(round_trip, now),
        }
        // An attempt that a much later one has overtaken has probably reached no relay.
        for other in self.list_attempts(Phase::Accepted) {
            if self.links[&other].started_at + ABANDON_TIMEOUT.max(4 * round_trip) < started_at {
                self.remove_link(other);
            }
        }
        let queue_delay =
            if self.is_silent(now) { handshake_delay } else { self.get_queue_delay() };
        self.assign_role(connection, now);
        self.set_queue_delay(queue_delay, now);
    }

    /// Puts a new connection before the first one that does not work. A silent edge needs no probe
    /// then, because the handshake has crossed the device's link.
    pub(super) fn assign_role(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let (relay, purpose) =
            (link.relay, std::mem::replace(&mut link.purpose, Purpose::Subscription));
        if let Some(previous) = self.find_subscribed(relay) {
            if self.links[&previous].is_responsive(now) {
                return self.remove_link(connection);
            }
            self.remove_link(previous);
        }
        self.demand.restart_wait(now);
        if !self.has_working_standby(now) {
            self.close_standby(now);
            let index = usize::from(self.is_healthy(self.edge(), now));
            self.failover_count += u64::from(index < self.subscribed.len().min(1));
            self.subscribed.insert(index, connection);
        } else if purpose == Purpose::Trial || self.needs_listener(&relay, now) {
            self.subscribed.push(connection);
        } else {
            self.remove_link(connection);
        }
    }

    /// Returns the attempt that makes way for a new one, and when. A captive portal accepts every
    /// connection and answers none, even after it has ended. The older attempts keep their positions
    /// at relays that are only busy, and an abandoned one costs those nothing.
    pub(super) fn find_recycled_attempt(&self, now: Time) -> Option<(ConnectionId, Time)> {
        let attempts = self.list_attempts(Phase::Accepted);
        let newest = *attempts.last()?;
        let max_count = (MAX_ATTEMPT_COUNT + 1).min(self.directory.relays.len());
        (attempts.len() >= max_count && self.is_silent(now))
            .then(|| (newest, self.links[&newest].started_at + ABANDON_TIMEOUT / 2))
    }

    /// Returns the attempt that outlasts [`ABANDON_TIMEOUT`], because a round trip may be longer.
    pub(super) fn find_extended_attempt(&self, now: Time) -> Option<ConnectionId> {
        self.list_attempts(Phase::Connecting).first().copied().filter(|_| self.is_silent(now))
    }

    /// Starts an attempt that is due, or abandons all if none is needed.
    pub(super) fn supervise_attempts(&mut self, now: Time) {
        if let Some((connection, time)) = self.find_recycled_attempt(now)
            && now >= time
        {
            self.abandon_attempt(connection);
        }
        if self.find_need(now).is_none() {
            let attempts =
                [Phase::Connecting, Phase::Accepted].map(|phase| self.list_attempts(phase));
            attempts.into_iter().flatten().for_each(|connection| self.remove_link(connection));
        } else if let Some((entry, time)) = self.select_attempt(now)
            && time <= now
        {
            let entry = entry.clone();
            let is_shared = |link: &&mut Link| {
                (link.relay, link.purpose) == (entry.id, Purpose::Direct) && !link.is_established()
            };
            match self.links.values_mut().find(is_shared) {
                Some(direct) => direct.purpose = Purpose::Subscription,
                None => _ = self.open_link(entry, Purpose::Subscription, now),
            }
            self.dialer.record_attempt(now);
            let mut unanswered = self.list_attempts(Phase::Connecting);
            unanswered.retain(|id| {
                !self.links[id].is_awaited && now < self.links[id].started_at + ABANDON_TIMEOUT
            });
            if unanswered.len() > MAX_ATTEMPT_COUNT {
                // The oldest is kept, because a slow link may need all of its time.
                self.abandon_attempt(unanswered[1]);
            }
        }
    }

    pub(super) fn select_attempt(&self, now: Time) -> Option<(&RelayEntry, Time)> {
        let need = self.find_need(now)?;
        let has_edge = self.edge().is_some_and(|edge| self.links[&edge].is_responsive(now));
        let iter_links = |relay: RelayId| {
            self.links
                .values()
                .filter(move |link| link.relay == relay && link.purpose != Purpose::Direct)
        };
        // After a change of address, a new connection reaches a relay where the old one is silent.
        // When a link returns, a new attempt is answered before the kernel repeats an old one.
        let is_replaceable = |link: &Link| match link.phase {
            _ if link.purpose == Purpose::Probe => true,
            Phase::Connecting => !has_edge,
            Phase::Accepted => false,
            _ => !link.is_responsive(now),
        };
        let is_usable = |entry: &RelayEntry| {
            iter_links(entry.id).all(is_replaceable)
                && (!entry.is_draining || !has_edge)
                && (need != Need::Listener || self.needs_listener(&entry.id, now))
        };
        // Other relays go first, because a stalled connection loses what it has in flight, and a
        // handshake with a failed relay delays the next attempt.
        let is_last_resort = |entry: &RelayEntry| {
            entry.is_draining
                || iter_links(entry.id).next().is_some()
                || (has_edge && !self.unreachable.lacks_quorum && self.is_reported(&entry.id, now))
                || self.is_suspected(&entry.id, now)
        };
        let shares_zone = |entry: &RelayEntry| {
            let links = self.links.values().filter(|link| {
                link.purpose == Purpose::Subscription
                    && (!link.is_established() || link.is_responsive(now))
            });
            let mut entries = links.filter_map(|link| self.directory.find_relay(&link.relay));
            entries.any(|other| other.zone == entry.zone)
        };
        let queued_count = self.list_attempts(Phase::Accepted).len();
        self.dialer.select_relay(
            need,
            queued_count,
            is_usable,
            |entry| (is_last_resort(entry), shares_zone(entry)),
            now,
        )
    }

    fn find_need(&self, now: Time) -> Option<Need> {
        if !self.has_working_standby(now) {
            let has_edge = self.is_healthy(self.edge(), now) && !self.is_partitioned(self.edge());
            return Some(if has_edge { Need::Relaxed } else { Need::Urgent });
        }
        let mut relays = self.directory.relays.iter();
        (self.unreachable.lacks_quorum && relays.any(|entry| self.needs_listener(&entry.id, now)))
            .then_some(Need::Listener)
    }

    pub(super) fn find_subscribed(&self, relay: RelayId) -> Option<ConnectionId> {
        self.iter_subscribed().find(|(_, link)| link.relay == relay).map(|(id, _)| id)
    }

    /// Lists the attempts in `phase` that are for a subscribed connection, oldest first.
    fn list_attempts(&self, phase: Phase) -> Vec<ConnectionId> {
        let links = self
            .links
            .iter()
            .filter(|(_, link)| link.phase == phase && link.purpose == Purpose::Subscription);
        links.map(|(id, _)| *id).collect()
    }

    pub(super) fn abandon_attempt(&mut self, connection: ConnectionId) {
        let link = &self.links[&connection];
        self.dialer.postpone_relay(link.relay, link.started_at);
        self.remove_link(connection);
    }

    pub(super) fn open_link(
        &mut self,
        entry: RelayEntry,
        purpose: Purpose,
        now: Time,
    ) -> ConnectionId {
        let connection = ConnectionId(self.next_id);
        self.next_id += 1;
        let mut link = Link::new(&entry, purpose, now);
        link.queue_delay = self.get_queue_delay();
        if let Some(relays) = &mut self.awaited_relays
            && purpose == Purpose::Subscription
            && relays.len() < MAIN_CONNECTION_COUNT
            && !relays.contains(&entry.id)
        {
            relays.push(entry.id);
            link.is_awaited = true;
        }
        self.links.insert(connection, link);
        self.opened.push((connection, entry));
        connection
    }
}
