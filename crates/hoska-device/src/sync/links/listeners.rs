//! Keeps further audit connections while the relays are partitioned.
//!
//! Each side saves its own events, and one relay may be dishonest. So every relay should be reached
//! by two of the device's connections. Without a partition, the edge and the standby are those two.

use std::time::Duration;

use hoska_wire::RelayId;

use super::Links;
use crate::sync::link::Phase;
use crate::sync::{ConnectionId, Time};

/// With the edge and the standby, two connections for each of four sides.
const MAX_LISTENER_COUNT: usize = 6;
/// A listener outlasts its use by this much, so that a flapping link between relays costs one handshake.
const LISTENER_LINGER: Duration = Duration::from_secs(30);

impl Links {
    /// Iterates over the standby and then the listeners.
    pub fn iter_auditors(&self) -> impl Iterator<Item = ConnectionId> {
        self.standby.into_iter().chain(self.iter_listeners())
    }

    pub fn iter_listeners(&self) -> impl Iterator<Item = ConnectionId> {
        self.listener_expiries.keys().copied()
    }

    /// Returns whether `relay` may have events that fewer than two connections would hear of.
    pub(super) fn needs_listener(&self, relay: &RelayId, now: Time) -> bool {
        (self.cut_homes.relays.contains(relay)
            || self.is_partitioned(self.edge)
            || self.is_partitioned(self.standby))
            && self.listener_expiries.len() < MAX_LISTENER_COUNT
            && self.iter_subscribed().all(|(_, link)| link.relay != *relay)
            && self.lacks_two_routes(relay, None, now)
    }

    /// Makes a new connection a listener, or closes it if that is no longer needed.
    pub(super) fn add_listener(&mut self, connection: ConnectionId, now: Time) {
        if self.needs_listener(&self.links[&connection].relay, now) {
            self.listener_expiries.insert(connection, now + LISTENER_LINGER);
        } else {
            self.remove_link(connection);
        }
    }

    /// Closes the listeners that are redundant, and lets one replace a failed standby.
    pub(super) fn supervise_listeners(&mut self, now: Time) {
        for (connection, expiry) in self.listener_expiries.clone() {
            let link = &self.links[&connection];
            let is_working =
                link.phase == Phase::Welcomed && self.is_healthy(Some(connection), now);
            if is_working && self.edge.is_none() {
                self.listener_expiries.remove(&connection);
                self.promote_link(connection, now);
            } else if is_working && !self.has_working_standby(now) {
                self.listener_expiries.remove(&connection);
                self.replace_standby(connection, now);
            } else if self.lacks_two_routes(&link.relay, Some(connection), now) {
                self.listener_expiries.insert(connection, now + LISTENER_LINGER);
            } else if now >= expiry {
                self.remove_link(connection);
            }
        }
    }
}
