//! Acts on a relay's report that the device's other relay has fallen silent.
//!
//! Relays notice that within tens of milliseconds, but a report can be false or a lie. So it only
//! moves publishes and starts a check, and the connection is replaced if it fails that check.

use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::frame::{DeviceFrame, Partner, RelayPrefix, SubscriptionMode, to_relay_prefix};

use super::{Links, MAIN_CONNECTION_COUNT};
use crate::{ConnectionId, Time};

/// The number of the `Echo` that checks a suspected connection. Earlier bytes may still be in
/// transit when the report arrives, so only its response refutes the report.
pub(super) const CHECK_ECHO_NUMBER: u32 = u32::MAX;
/// By then the reporter names a failed relay as unreachable.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

impl Links {
    pub fn handle_suspected(&mut self, reporter: ConnectionId, relays: &[RelayPrefix], now: Time) {
        let relays = relays.iter().take(self.directory.relays.len());
        let relays = Vec::from_iter(relays.filter_map(|it| self.directory.resolve_prefix(it)));
        // Two relays that accuse each other are both alive.
        self.end_suspicion(reporter, now);
        for (_, link) in self.links.iter_mut().filter(|(id, _)| **id != reporter) {
            if link.is_established()
                && link.suspicion_time.is_none()
                && relays.contains(&link.relay)
            {
                link.suspicion_time = Some(now);
                link.send(&DeviceFrame::Echo(CHECK_ECHO_NUMBER));
                self.dialer.delay_replacement(link.get_replacement_deadline(), now);
            }
        }
        if let Some(link) = self.links.get_mut(&reporter) {
            link.suspected_relays = (relays, now + REPORT_LIFETIME);
        }
    }

    /// Records that the relay of `connection` is alive, and ends a takeover from it.
    pub(super) fn end_suspicion(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        if link.suspicion_time.take().is_none() {
            return;
        }
        link.refutation_time = Some(now);
        if self.edge() == Some(connection)
            && let Some(standby) = self.standby().and_then(|id| self.links.get_mut(&id))
        {
            standby.partner = None;
        }
    }

    /// Sets the mode of all subscriptions, after which the relay must be told its partner again.
    pub fn send_mode(&mut self, connection: ConnectionId, mode: SubscriptionMode) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.send(&DeviceFrame::SetMode(mode));
            link.partner = None;
        }
    }

    /// Names to the edge and the standby each other's relay. With `is_paused`, the device takes no
    /// deliveries. Call it after the modes have been sent.
    pub fn send_partners(&mut self, is_paused: bool) {
        let Some((edge, standby)) = self.edge().zip(self.standby()) else { return };
        for (connection, other) in [(edge, standby), (standby, edge)] {
            let relay = to_relay_prefix(&self.links[&other].relay);
            let partner = Partner { relay, is_edge: other == edge && !is_paused };
            if let Some(link) = self.links.get_mut(&connection)
                && link.partner.replace(partner) != Some(partner)
            {
                link.send(&DeviceFrame::SetPartner(partner));
            }
        }
        // A former standby would otherwise go on delivering in place of the edge.
        for connection in &self.subscribed[MAIN_CONNECTION_COUNT..] {
            if let Some(link) = self.links.get_mut(connection)
                && let Some(partner) = link.partner.take().filter(|partner| partner.is_edge)
            {
                link.send(&DeviceFrame::SetPartner(Partner { is_edge: false, ..partner }));
            }
        }
    }

    /// Returns whether a connection has recently reported `relay` as suspected.
    pub(super) fn is_suspected(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed().any(|(_, link)| link.get_suspected_relays(now).contains(relay))
    }
}
