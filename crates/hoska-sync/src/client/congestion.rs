//! Clears the downlink for new messages, and for the rounds that drafts wait for.
//!
//! Live events are the only traffic that no window of the device limits. If they exceed the link's
//! rate, an answer queues behind them for longer than its round allows sealing, and their packets
//! displace those of the other connections. Closing the connection is the only way to drop that queue.
//! The same holds for the pages that were requested before the link's rate has fallen. After a burst,
//! rounds download the dropped events as a backlog, which new and urgent messages overtake.

use std::time::Duration;

use hoska_wire::fragment::MAX_INLINE_LENGTH;

use super::Client;
use crate::confirmations::get_fallback_timeout;
use crate::{ConnectionId, Time};

/// Bounds how long downloads pause for one attempt, beside the round trips of a handshake and a round.
const MAX_PAUSE: Duration = Duration::from_secs(4);
const PAUSE_ROUND_TRIP_COUNT: u32 = 4;
/// Over 2G, fewer bytes arrive before a new connection would be ready.
const MAX_SLOW_REQUEST_LENGTH: usize = 3 * MAX_INLINE_LENGTH;

impl Client {
    /// Closes the connections that queue a burst of live events, or owe pages whose length was chosen
    /// for a much faster link.
    pub(super) fn discard_long_queues(&mut self, now: Time) {
        for connection in Vec::from_iter(self.sessions.keys().copied()) {
            let Some(link) = self.links.get(connection) else { continue };
            let has_oversized_pages = link.has_slowed_down(now)
                && self.reconciler.count_requested_bytes(connection) > MAX_SLOW_REQUEST_LENGTH;
            // The rest of a shorter burst arrives sooner than a new connection and its rounds supply it.
            let has_long_burst = link.has_live_burst(now) && self.streams.lacks_most_events();
            if has_oversized_pages || has_long_burst {
                self.replace_connection(connection, now);
            }
        }
    }

    /// Closes the connections whose live streams delay drafts, and pauses the others' streams.
    pub(super) fn relieve_downlink(&mut self, now: Time) {
        let has_drafts = self.freshness.get_request_time().is_some();
        let is_lagging = self
            .links
            .iter_auditors()
            .chain(self.links.edge())
            .any(|id| self.links.get(id).is_some_and(|link| link.is_lagging(now)));
        // A buffer that delays all connections has also dropped packets of each, and TCP needs longer
        // to recover from that than a handshake takes. One whose lease lasts that long delays no draft.
        let is_buffer_full = is_lagging && !self.links.get_queue_delay().is_zero();
        for connection in Vec::from_iter(self.sessions.keys().copied()) {
            let Some(link) = self.links.get(connection) else { continue };
            let is_delayed = is_buffer_full && !link.has_lasting_lease(now);
            if has_drafts && (is_delayed || link.is_lagging(now)) {
                let round_trip = link.get_bounded_round_trip() + link.queue_delay;
                self.pause_end_time = Some(now + MAX_PAUSE + round_trip * PAUSE_ROUND_TRIP_COUNT);
                self.replace_connection(connection, now);
            }
        }
        self.pause_end_time = self.get_pause_end_time(now).filter(|time| now < *time);
        let edge = self.links.edge().and_then(|id| self.links.get(id));
        self.reconciler.is_edge_queued = edge.is_some_and(|link| link.has_live_queue(now));
        // Fetches of the announced events would put a second copy of that queue before the answers.
        // Once it is dropped, a connection with a lease downloads its events during the handshake.
        let links = || self.sessions.keys().filter_map(|id| self.links.get(*id));
        self.reconciler.is_paused = (has_drafts && links().any(|link| link.has_live_queue(now)))
            || (self.pause_end_time.is_some() && !links().any(|link| link.has_lasting_lease(now)));
    }

    /// Closes a connection whose relay is reachable, so the others do not stand in for that relay
    /// before it is redialed.
    fn replace_connection(&mut self, connection: ConnectionId, now: Time) {
        let Some(link) = self.links.get(connection) else { return };
        self.freshness.restart_fallbacks(get_fallback_timeout(link.get_bounded_round_trip()), now);
        self.links.remove_link(connection);
    }

    pub(super) fn get_pause_end_time(&self, now: Time) -> Option<Time> {
        let is_waiting = self.freshness.get_request_time().is_some() || self.outage.is_some();
        self.pause_end_time.map(|time| if is_waiting { time } else { now })
    }
}
