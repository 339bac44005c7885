//! Decides how often each connection proves that it is alive.
//!
//! While events flow, the edge is never quiet for long. On an idle device, the standby's first
//! announcement reveals a silent edge, so heartbeats only have to reveal the loss of both.

use std::time::Duration;

use super::{ABANDON_TIMEOUT, Links};
use crate::sync::link::Link;
use crate::sync::{ConnectionId, Time};

/// The edge's interval for a few seconds after any other frame.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(800);
/// Two connections cost 110 KB per hour at this interval. It leaves time to replace one that is
/// silent while the other omits events.
const IDLE_INTERVAL: Duration = Duration::from_millis(8500);
/// The longest time without a frame on any connection. The device interleaves their heartbeats to
/// keep it, which leaves time to reconnect over 2G after a NAT timeout.
const MAX_IDLE_SILENCE: Duration = Duration::from_millis(5500);
/// In low-power mode the device pings all connections together, so that its radio wakes once.
const LOW_POWER_INTERVAL: Duration = Duration::from_secs(60);

impl Links {
    /// Returns whether no subscribed connection is responsive.
    pub fn is_silent(&self, now: Time) -> bool {
        self.iter_subscribed().all(|(_, link)| !link.is_responsive(now))
    }

    /// Returns whether the silence has lasted long enough to show the device as offline.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.is_silent(now.saturating_sub(ABANDON_TIMEOUT))
    }

    /// Follows the roles and the power mode. Each change also checks that connection at once.
    pub(super) fn update_intervals(&mut self, now: Time) {
        let idle_interval = match (self.is_low_power, self.directory.relays.len()) {
            (true, _) => 2 * LOW_POWER_INTERVAL,
            (false, 1) => IDLE_INTERVAL / 2,
            (false, _) => IDLE_INTERVAL,
        };
        let edge = self.edge();
        for (connection, link) in self.links.iter_mut().filter(|(_, link)| link.is_established()) {
            let interval = if edge == Some(*connection) { ACTIVE_INTERVAL } else { idle_interval };
            if link.intervals != [interval, idle_interval] {
                link.request_heartbeats([interval, idle_interval], now);
            }
        }
    }

    pub(super) fn send_pings(&mut self, now: Time) {
        let is_overdue = |link: &Link| !link.is_pinged() && now >= link.get_silence_time();
        // The cause of one silence may be the device's own link.
        let is_any_overdue = self.iter_subscribed().any(|(_, link)| is_overdue(link));
        let due = self.get_keepalive_ping().filter(|(_, time)| now >= *time).map(|(id, _)| id);
        let pings_all = is_any_overdue || (self.is_low_power && due.is_some());
        for (&connection, link) in &mut self.links {
            if is_overdue(link)
                || due == Some(connection)
                || link.get_request_ping_time().is_some_and(|time| now >= time)
                || (pings_all && link.is_idle())
            {
                link.send_ping(now);
            }
        }
    }

    /// Returns the next ping of an idle connection, and its time.
    pub(super) fn get_idle_ping(&self) -> Option<(ConnectionId, Time)> {
        let links = self.iter_subscribed();
        let pings = links.filter_map(|(id, link)| Some((id, link.get_request_ping_time()?)));
        pings.chain(self.get_keepalive_ping()).min_by_key(|(_, time)| *time)
    }

    /// Returns the connection that has been quiet the longest, and when to ping it.
    fn get_keepalive_ping(&self) -> Option<(ConnectionId, Time)> {
        let links = || self.iter_subscribed().filter(|(_, link)| !link.is_pinged());
        let (connection, quietest) = links().min_by_key(|(_, link)| link.last_progress)?;
        if self.is_low_power {
            return Some((connection, quietest.last_progress + LOW_POWER_INTERVAL));
        }
        let last_progress = self.iter_subscribed().map(|(_, link)| link.last_progress).max()?;
        let next_time = self.iter_subscribed().map(|(_, link)| link.get_heartbeat_time()).min()?;
        // The response shifts that connection's heartbeats to the middle of the other's.
        (next_time > last_progress + MAX_IDLE_SILENCE)
            .then_some((connection, last_progress + IDLE_INTERVAL / 2))
    }
}
