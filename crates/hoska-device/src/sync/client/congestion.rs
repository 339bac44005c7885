//! Clears the downlink for the rounds that drafts wait for.
//!
//! Live events are the only traffic that no window of the device limits. If they exceed the link's
//! rate, an answer queues behind them for longer than its round allows sealing, and their packets
//! displace those of the other connections. Closing the connection is the only way to drop that queue.

use std::time::Duration;

use super::Client;
use crate::sync::Time;
use crate::sync::confirmations::get_fallback_timeout;

/// Bounds how long downloads pause for one attempt, which takes a handshake and a round.
const MAX_PAUSE: Duration = Duration::from_secs(4);

impl Client {
    /// Closes the connections whose live streams delay drafts, and pauses the others' streams.
    pub(super) fn relieve_downlink(&mut self, now: Time) {
        let is_delayed = self.freshness.is_delayed(now);
        for connection in Vec::from_iter(self.sessions.keys().copied()) {
            let Some(link) = self.links.get_mut(connection) else { continue };
            if link.measure_lag(is_delayed, now) {
                // Its relay is reachable, so the others do not stand in for it before it is redialed.
                let timeout = get_fallback_timeout(link.get_bounded_round_trip());
                self.freshness.restart_fallbacks(timeout, now);
                self.links.remove_link(connection);
                self.pause_end_time = Some(now + MAX_PAUSE);
            }
        }
        self.pause_end_time = self.get_pause_end_time(now).filter(|time| now < *time);
        self.reconciler.is_paused = self.pause_end_time.is_some();
    }

    pub(super) fn get_pause_end_time(&self, now: Time) -> Option<Time> {
        let is_waiting = self.freshness.get_request_time().is_some() || self.outage.is_some();
        self.pause_end_time.map(|time| if is_waiting { time } else { now })
    }
}
