//! Decides how often each connection proves that it is alive.
//!
//! While events flow, the edge is never quiet for long. On an idle device, the standby's first
//! announcement reveals a silent edge, so only the standby has to be checked within seconds.

use std::time::Duration;

use super::{ABANDON_TIMEOUT, Links};
use crate::link::{Link, Phase};
use crate::{ConnectionId, Time};

/// The edge's interval for a few seconds after any other frame.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(800);
/// The interval of an idle edge and of listeners. It leaves time to replace a silent edge while the
/// standby omits events.
const IDLE_INTERVAL: Duration = Duration::from_millis(8500);
/// The device pings its standby, or a lone edge, after this silence. A heartbeat would still arrive
/// once if only the device's packets are lost. It leaves time to reconnect over 2G.
pub(super) const PING_INTERVAL: Duration = Duration::from_secs(5);
/// In low-power mode the others send no heartbeats, and are pinged with the standby this often.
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
        let (edge, pinged) = (self.edge(), self.get_pinged_connection());
        for (connection, link) in self.links.iter_mut().filter(|(_, link)| link.is_established()) {
            let is_pinged = self.is_low_power || pinged == Some(*connection);
            let idle_interval = if is_pinged { 2 * LOW_POWER_INTERVAL } else { IDLE_INTERVAL };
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
        for (&connection, link) in &mut self.links {
            if is_overdue(link)
                || due == Some(connection)
                || link.get_request_ping_time().is_some_and(|time| now >= time)
                || (is_any_overdue && link.is_idle())
                || (due.is_some() && now >= link.last_progress + LOW_POWER_INTERVAL)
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

    fn get_pinged_connection(&self) -> Option<ConnectionId> {
        self.standby().or(self.edge())
    }

    fn get_keepalive_ping(&self) -> Option<(ConnectionId, Time)> {
        let connection = self.get_pinged_connection()?;
        let link = self.get(connection).filter(|link| !link.is_pinged())?;
        Some((connection, link.last_progress + PING_INTERVAL))
    }
}
