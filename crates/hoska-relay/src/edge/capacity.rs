//! Decides which connection gives way at `max_connections`.
//!
//! One that has shown no credential must not keep out a device, and neither must the standby of a
//! device that has an edge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::{Refusal, SubscriptionMode};

use super::{Shard, TOO_MANY_CONNECTIONS};
use crate::endpoint::{ConnectionKey, Time};

/// A device sends `Hello` and its subscriptions with the end of its handshake.
const FIRST_FRAME_TIMEOUT: Duration = Duration::from_secs(2);
/// Below the descriptors that are reserved for handshakes.
const MAX_EXCESS_COUNT: usize = 32;

/// The connections that may have to give way.
#[derive(Default)]
pub(super) struct Candidates {
    /// When each connection without `Hello` was opened.
    open_times: BTreeMap<ConnectionKey, Time>,
    /// The same connections, oldest first.
    strangers: BTreeSet<(Time, ConnectionKey)>,
    standbys: BTreeSet<ConnectionKey>,
    /// The connections beyond the limit, each with the time by which it must become an edge.
    excess: BTreeMap<ConnectionKey, Time>,
}

impl Candidates {
    pub fn record_hello(&mut self, connection: ConnectionKey) {
        if let Some(time) = self.open_times.remove(&connection) {
            self.strangers.remove(&(time, connection));
        }
    }

    pub fn remove(&mut self, connection: ConnectionKey) {
        self.record_hello(connection);
        self.standbys.remove(&connection);
        self.excess.remove(&connection);
    }
}

impl Shard {
    pub(super) fn admit_connection(&mut self, connection: ConnectionKey, now: Time) {
        let count = self.context.metrics.device_connections.inc() as usize;
        let (candidates, limit) = (&mut self.candidates, self.context.limits.max_connections);
        candidates.open_times.insert(connection, now);
        candidates.strangers.insert((now, connection));
        let Some(excess_count) = count.checked_sub(limit) else { return };
        match candidates.strangers.first() {
            _ if excess_count >= MAX_EXCESS_COUNT => {
                self.begin_close(connection, TOO_MANY_CONNECTIONS, now)
            }
            Some(&(time, stranger)) if now >= time + FIRST_FRAME_TIMEOUT => {
                self.begin_close(stranger, TOO_MANY_CONNECTIONS, now)
            }
            _ if candidates.excess.len() < candidates.standbys.len() => {
                candidates.excess.insert(connection, now + FIRST_FRAME_TIMEOUT);
            }
            _ => self.begin_close(connection, TOO_MANY_CONNECTIONS, now),
        }
    }

    /// Lets a connection beyond the limit replace a standby if it subscribes as an edge.
    pub(super) fn record_role(
        &mut self,
        connection: ConnectionKey,
        mode: SubscriptionMode,
        now: Time,
    ) -> Result<(), Refusal> {
        let is_excess = self.candidates.excess.remove(&connection).is_some();
        match (mode, is_excess) {
            (SubscriptionMode::Audit, true) => return Err(TOO_MANY_CONNECTIONS),
            (SubscriptionMode::Audit, false) => _ = self.candidates.standbys.insert(connection),
            (SubscriptionMode::Deliver, false) => _ = self.candidates.standbys.remove(&connection),
            (SubscriptionMode::Deliver, true) => {
                let standby = self.candidates.standbys.pop_first().ok_or(TOO_MANY_CONNECTIONS)?;
                self.begin_close(standby, TOO_MANY_CONNECTIONS, now);
            }
        }
        Ok(())
    }

    pub(super) fn close_excess_connections(&mut self, now: Time) {
        let expired = self.candidates.excess.extract_if(.., |_, deadline| now >= *deadline);
        for (connection, _) in Vec::from_iter(expired) {
            self.begin_close(connection, TOO_MANY_CONNECTIONS, now);
        }
    }
}
