//! Decides how often each connection proves that it is alive.
//!
//! While events flow, the edge is never quiet for long. On an idle device, the standby's first
//! announcement reveals a silent edge, so heartbeats only have to reveal the loss of both. The leases
//! of the two connections serve for that in turn. See `journal/idle-connections.md`.

use std::time::Duration;

use super::{ABANDON_TIMEOUT, Links};
use crate::link::{Link, Phase};
use crate::{ConnectionId, Time};

/// The edge's interval for a few seconds after any other frame.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(800);
/// The interval of an idle connection, which its leases precede. It leaves time to replace a silent
/// one while the other omits events.
const IDLE_INTERVAL: Duration = Duration::from_millis(8600);
/// The longest time without a frame on any connection. It leaves time to reconnect over 2G.
pub(super) const MAX_IDLE_SILENCE: Duration = Duration::from_secs(5);
/// The interval of all connections but the standby in low-power mode.
const LOW_POWER_INTERVAL: Duration = Duration::from_secs(60);

impl Links {
    /// Returns whether no subscribed connection is responsive.
    pub fn is_silent(&self, now: Time) -> bool {
        self.iter_subscribed().all(|(_, link)| !link.is_responsive(now))
    }

    /// Like [`Self::is_silent`]. A relay that refuses the device completes every handshake, so after its
    /// first refusal only its `Welcome` ends the outage.
    pub fn has_outage(&self, now: Time) -> bool {
        self.iter_subscribed().all(|(_, link)| !link.is_responsive(now) || self.has_refused(link))
    }

    pub(super) fn has_refused(&self, link: &Link) -> bool {
        self.refusing_relays.contains_key(&link.relay)
    }

    /// Returns when each relay that has refused the device may have been dialed a second time.
    pub fn find_refusal_retry_time(&self) -> Option<Time> {
        self.refusing_relays.values().copied().max()
    }

    pub(super) fn is_admitted(&self, now: Time) -> bool {
        self.iter_subscribed()
            .any(|(_, link)| link.phase == Phase::Welcomed && link.is_responsive(now))
    }

    /// Returns whether the silence has lasted long enough to show the device as offline.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.is_silent(now.saturating_sub(ABANDON_TIMEOUT))
    }

    /// Follows the roles and the power mode. Each change also checks that connection at once.
    pub(super) fn update_intervals(&mut self, now: Time) {
        let (edge, standby) = (self.edge(), self.standby());
        for (connection, link) in self.links.iter_mut().filter(|(_, link)| link.is_established()) {
            let is_last = standby.or(edge) == Some(*connection);
            let idle_interval = match self.is_low_power {
                _ if is_last && standby.is_none() => MAX_IDLE_SILENCE,
                true if is_last => MAX_IDLE_SILENCE,
                true => LOW_POWER_INTERVAL,
                false => IDLE_INTERVAL,
            };
            let interval = if edge == Some(*connection) { ACTIVE_INTERVAL } else { idle_interval };
            if link.intervals != [interval, idle_interval] {
                link.request_heartbeats([interval, idle_interval], now);
            }
        }
    }

    pub(super) fn send_pings(&mut self, now: Time) {
        let is_overdue = |link: &Link| get_overdue_time(link).is_some_and(|time| now >= time);
        // The cause of one silence may be the device's own link.
        let is_any_overdue = self.iter_subscribed().any(|(_, link)| is_overdue(link));
        let due = self.get_interleaving_ping().filter(|(_, time)| now >= *time).map(|(id, _)| id);
        for (&connection, link) in &mut self.links {
            if is_overdue(link)
                || due == Some(connection)
                || link.get_request_ping_time().is_some_and(|time| now >= time)
                || (is_any_overdue && link.is_idle())
            {
                link.send_ping(now);
            }
        }
    }

    /// Returns the next ping of a subscribed connection, and its time.
    pub(super) fn get_idle_ping(&self) -> Option<(ConnectionId, Time)> {
        let pings = self.iter_subscribed().flat_map(|(id, link)| {
            let times = [link.get_request_ping_time(), get_overdue_time(link)];
            times.into_iter().flatten().map(move |time| (id, time))
        });
        pings.chain(self.get_interleaving_ping()).min_by_key(|(_, time)| *time)
    }

    /// Returns the connection that has been quiet the longest, and when to ping it, if no frame is
    /// promised soon enough. The response moves its leases to the middle of the other's interval.
    fn get_interleaving_ping(&self) -> Option<(ConnectionId, Time)> {
        let links = || self.iter_subscribed();
        let unpinged_links = links().filter(|(_, link)| !link.is_pinged());
        let (connection, _) = unpinged_links.min_by_key(|(_, link)| link.last_progress)?;
        let last_progress = links().map(|(_, link)| link.last_progress).max()?;
        let next_time =
            links().map(|(_, link)| link.get_heartbeat_time() - link.queue_delay).min()?;
        (next_time > last_progress + MAX_IDLE_SILENCE)
            .then_some((connection, last_progress + IDLE_INTERVAL / 2))
    }
}

/// Returns when a late heartbeat causes pings. Earlier lateness extends the wait for their responses only.
fn get_overdue_time(link: &Link) -> Option<Time> {
    let is_awaited = !link.is_pinged() && link.has_heartbeats();
    is_awaited.then(|| link.get_heartbeat_time() + link.get_base_timeout())
}
