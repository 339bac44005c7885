//! Opens the connections that the device lacks, and gives each its first role.

use hoska_wire::{RelayEntry, RelayId};

use super::{ABANDON_TIMEOUT, Links};
use crate::sync::dialer::{Need, URGENT_QUEUED_COUNT};
use crate::sync::link::{Link, Phase};
use crate::sync::{ConnectionId, Time};

/// When a link returns, all unanswered attempts of all its devices reach the relays together.
const MAX_UNANSWERED_ATTEMPTS: usize = 4;

impl Links {
    /// Returns a connection to `relay` for one request, unless it is the edge or the standby.
    pub fn connect_directly(&mut self, relay: RelayId, now: Time) -> Option<ConnectionId> {
        let is_usable = |connection: &&ConnectionId| self.links[connection].relay == relay;
        if self.edge.iter().chain(&self.standby).any(|connection| is_usable(&connection)) {
            return None;
        }
        if let Some(listener) = self.listener_expiries.keys().find(is_usable) {
            return Some(*listener);
        }
        let connection = match self.direct_expiries.keys().find(is_usable) {
            Some(connection) => *connection,
            None => self.open_link(self.directory.find_relay(&relay)?.clone(), now),
        };
        self.direct_expiries.insert(connection, now + 2 * ABANDON_TIMEOUT);
        Some(connection)
    }

    /// Replaces a lost standby without the usual delay, because drafts wait for its confirmation.
    pub fn expedite_standby(&mut self) {
        self.dialer.cancel_replacement_delay();
    }

    /// Keeps only the first accepted one of the attempts that an outage has accumulated.
    pub fn handle_accepted(&mut self, connection: ConnectionId, now: Time) {
        let mut others = self.list_unanswered_attempts();
        others.retain(|other| *other != connection);
        if others.len() >= 2 {
            others.into_iter().for_each(|other| self.abandon_attempt(other, now));
            self.dialer.record_attempt(now);
        }
    }

    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.handle_connected(now);
        if self.direct_expiries.contains_key(&connection) {
            return self.request_heartbeats(connection, now);
        }
        self.dialer.record_handshake(link.round_trip, now);
        let (relay, stale_time) =
            (link.relay, link.started_at.saturating_sub(ABANDON_TIMEOUT.max(4 * link.round_trip)));
        // An attempt that a much later one has overtaken has probably reached no relay.
        let stale = self
            .links
            .iter()
            .filter(|(_, other)| other.phase == Phase::Accepted && other.started_at < stale_time);
        Vec::from_iter(stale.map(|(id, _)| *id)).into_iter().for_each(|id| self.remove_link(id));
        let previous = self.iter_subscribed().find(|(_, link)| link.relay == relay);
        match previous.map(|(id, link)| (id, link.is_responsive(now))) {
            Some((_, true)) => return self.remove_link(connection),
            Some((previous, false)) => self.remove_link(previous),
            None => {}
        }
        self.edge.get_or_insert(connection);
        self.request_heartbeats(connection, now);
        if self.edge == Some(connection) {
            return;
        }
        if self.has_working_standby(now) {
            self.add_listener(connection, now);
        } else {
            self.replace_standby(connection, now);
        }
    }

    /// Returns the attempt that makes way for a new one, and when. A captive portal accepts every
    /// connection and answers none, even after it has ended. The older attempts keep their positions
    /// at relays that are only busy, and an abandoned one costs those nothing.
    pub(super) fn find_recycled_attempt(&self, now: Time) -> Option<(ConnectionId, Time)> {
        let max_count = (URGENT_QUEUED_COUNT + 1).min(self.directory.relays.len());
        let mut attempts = self.links.iter().filter(|(_, link)| link.phase == Phase::Accepted);
        let (connection, link) = attempts.next_back()?;
        (self.count_queued_handshakes() >= max_count && self.is_silent(now))
            .then_some((*connection, link.started_at + ABANDON_TIMEOUT / 2))
    }

    fn count_queued_handshakes(&self) -> usize {
        self.links.values().filter(|link| link.phase == Phase::Accepted).count()
    }

    /// Starts an attempt that is due, or abandons all if none is needed.
    pub(super) fn supervise_attempts(&mut self, now: Time) {
        if let Some((connection, _)) =
            self.find_recycled_attempt(now).filter(|attempt| now >= attempt.1)
        {
            self.abandon_attempt(connection, now);
        }
        if self.find_need(now).is_none() {
            while let Some(connection) = self.find_attempt() {
                self.remove_link(connection);
            }
        } else if let Some((entry, time)) = self.select_attempt(now)
            && time <= now
        {
            self.open_link(entry.clone(), now);
            self.dialer.record_attempt(now);
            let attempts = self.list_unanswered_attempts();
            if attempts.len() > MAX_UNANSWERED_ATTEMPTS {
                // The oldest is kept, because a slow link may need all of its time.
                self.abandon_attempt(attempts[1], now);
            }
        }
    }

    /// Lists the attempts for an edge that no relay has accepted, oldest first.
    fn list_unanswered_attempts(&self) -> Vec<ConnectionId> {
        let links = self.links.iter().filter(|(_, link)| link.phase == Phase::Connecting);
        let is_for_edge = |id: &_| self.edge.is_none() && !self.direct_expiries.contains_key(id);
        links.map(|(id, _)| *id).filter(is_for_edge).collect()
    }

    fn abandon_attempt(&mut self, connection: ConnectionId, now: Time) {
        self.dialer.postpone_relay(self.links[&connection].relay, now + ABANDON_TIMEOUT);
        self.remove_link(connection);
    }

    pub(super) fn select_attempt(&self, now: Time) -> Option<(&RelayEntry, Time)> {
        let need = self.find_need(now)?;
        let has_edge = self.edge.is_some_and(|edge| self.links[&edge].is_responsive(now));
        // After a change of address, a new connection reaches a relay where the old one is silent.
        // That is the last resort, because it discards what a stalled connection has in flight.
        let has_spare_relay = self.directory.relays.len() > self.iter_subscribed().count();
        let may_redial = !has_edge && (!has_spare_relay || self.is_stalled(now));
        let is_replaceable =
            |link: &Link| may_redial && link.is_established() && !link.is_responsive(now);
        let is_usable = |entry: &RelayEntry| {
            let mut links = self.links.iter().filter(|(_, link)| link.relay == entry.id);
            links.all(|(id, link)| self.direct_expiries.contains_key(id) || is_replaceable(link))
                && (!entry.is_draining || !has_edge)
                && (need != Need::Listener || self.needs_listener(&entry.id, now))
        };
        let queued_count = self.count_queued_handshakes();
        self.dialer.select_relay(need, queued_count, is_usable, now)
    }

    pub(super) fn replace_standby(&mut self, connection: ConnectionId, now: Time) {
        self.probe = None;
        if let Some(replaced) = self.standby.replace(connection) {
            self.dialer.exclude_relay(self.links[&replaced].relay, None, now);
            self.remove_link(replaced);
        }
    }

    /// A new connection becomes the standby unless there is no edge, so a silent edge without a
    /// standby is replaced in two steps.
    fn find_need(&self, now: Time) -> Option<Need> {
        if self.has_working_standby(now) {
            let has_reports = self.iter_reported_relays().next().is_some();
            let mut relays = self.directory.relays.iter();
            (has_reports && relays.any(|entry| self.needs_listener(&entry.id, now)))
                .then_some(Need::Listener)
        } else if self.is_healthy(self.edge, now) && !self.is_partitioned(self.edge) {
            Some(Need::Relaxed)
        } else {
            Some(Need::Urgent)
        }
    }

    fn find_attempt(&self) -> Option<ConnectionId> {
        let mut links = self.links.iter().filter(|(id, _)| !self.direct_expiries.contains_key(id));
        links.find(|(_, link)| !link.is_established()).map(|(id, _)| *id)
    }

    fn open_link(&mut self, entry: RelayEntry, now: Time) -> ConnectionId {
        let connection = ConnectionId(self.next_id);
        self.next_id += 1;
        self.links.insert(connection, Link::new(&entry, now));
        self.opened.push((connection, entry));
        connection
    }
}
