//! Holds back queries for pages while the uplink is the bottleneck.
//!
//! A query is far smaller than its answer, so it is the cheaper one to queue and to refuse. The
//! edge then also pulls from other relays only what it can pass on.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::Class;
use hoska_wire::query::Query;

use super::quota::Quota;
use crate::endpoint::{ConnectionKey, Time};
use crate::message::DeviceQuery;

/// Queries are held back while answers wait this long for the uplink.
const TARGET_BACKLOG_DELAY: Duration = Duration::from_millis(150);
/// Shorter than a device's query timeout.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most memory of held queries.
const MAX_LENGTH: usize = 8 << 20;
const ENTRY_OVERHEAD: usize = 256;
/// A credential's rank is the time at which its queries would be served at this cost per second.
/// Lower ranks go first, so a device that needs one event passes those that download a backlog.
const RANK_COST_PER_SECOND: u32 = 16 << 10;
/// Bounds how long a finished download counts against its credential.
const MAX_RANK_LEAD: Duration = Duration::from_secs(2);
/// A device sends nothing to a group until it has the control events.
const MAX_CONTROL_RANK_LEAD: Duration = Duration::from_millis(250);
/// Added to the completions of a tick, so that releases can start.
const BASE_COMPLETION_COUNT: f64 = 0.5;

#[derive(Default)]
pub(super) struct PageQueue {
    /// By rank and order of arrival.
    entries: BTreeMap<(Time, u64), Entry>,
    length: usize,
    next_sequence: u64,
    /// How long the oldest answer has waited for the uplink.
    pub backlog_delay: Duration,
    /// The page queries whose responses have left the shard's queues since the last release.
    pub completion_count: usize,
    /// A replica has refused a query for overload since the last release.
    pub is_replica_congested: bool,
    /// The fraction of a query that the last release has left over.
    release_budget: f64,
}

struct Entry {
    query: DeviceQuery,
    length: usize,
    expires_at: Time,
}

/// Charges `query` to `quota`, and returns its rank.
pub(super) fn assign_rank(quota: &mut Quota, query: &DeviceQuery, now: Time) -> Time {
    let rank = quota.page_rank.max(now);
    let charge = Duration::from_secs(query.cost as u64) / RANK_COST_PER_SECOND;
    quota.page_rank = (rank + charge).min(now + MAX_RANK_LEAD);
    match query.query {
        Query::Read { range, .. } if range.class == Class::Control => {
            rank.min(now + MAX_CONTROL_RANK_LEAD)
        }
        _ => rank,
    }
}

impl PageQueue {
    pub fn is_active(&self) -> bool {
        !self.entries.is_empty()
            || self.is_replica_congested
            || self.backlog_delay > TARGET_BACKLOG_DELAY
    }

    /// Queues a query whose frame had `length` bytes. Returns it if the queue is full.
    pub fn push(
        &mut self,
        query: DeviceQuery,
        length: usize,
        rank: Time,
        now: Time,
    ) -> Option<DeviceQuery> {
        // Credentials without recent queries have room of their own.
        if self.length > if rank <= now { MAX_LENGTH } else { MAX_LENGTH / 2 } {
            return Some(query);
        }
        let (length, expires_at) = (length + ENTRY_OVERHEAD, now + QUEUE_TIMEOUT);
        self.length += length;
        self.next_sequence += 1;
        self.entries.insert((rank, self.next_sequence), Entry { query, length, expires_at });
        None
    }

    /// Removes the queries to forward in this tick: twice what the uplink took in the last if no
    /// answer waits, and as many at the target delay. Stopping there would leave the uplink idle
    /// until the replicas have answered the next ones.
    pub fn take_released(&mut self) -> Vec<DeviceQuery> {
        let count = BASE_COMPLETION_COUNT + std::mem::take(&mut self.completion_count) as f64;
        let factor = 2.0 - self.backlog_delay.div_duration_f64(TARGET_BACKLOG_DELAY).min(2.0);
        let budget = self.release_budget + factor * count;
        (self.release_budget, self.is_replica_congested) = (budget.fract(), false);
        self.take_matching(budget as usize, |_| true)
    }

    /// Removes the queries that have timed out, or that were queued before the time that
    /// `get_restart_time` returns for their connection.
    pub fn take_expired(
        &mut self,
        get_restart_time: impl Fn(ConnectionKey) -> Time,
        now: Time,
    ) -> Vec<DeviceQuery> {
        self.take_matching(usize::MAX, |Entry { query, expires_at, .. }| {
            now >= *expires_at
                || *expires_at - QUEUE_TIMEOUT < get_restart_time(query.client.connection)
        })
    }

    fn take_matching(
        &mut self,
        count: usize,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Vec<DeviceQuery> {
        let entries = self.entries.extract_if(.., |_, entry| is_match(entry)).take(count);
        entries
            .inspect(|(_, entry)| self.length -= entry.length)
            .map(|(_, entry)| entry.query)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::frame::{Replica, RequestId};
    use hoska_wire::{Topic, WrapHint};

    use super::*;
    use crate::endpoint::ConnectionTable;
    use crate::message::Client;

    fn list_ids(queries: Vec<DeviceQuery>) -> Vec<RequestId> {
        queries.iter().map(|query| query.request_id).collect()
    }

    #[test]
    fn quiet_credential_goes_first_and_release_follows_the_uplink() {
        let (mut queue, mut quotas) = (PageQueue::default(), [Quota::default(), Quota::default()]);
        let client = Client { shard: 0, connection: ConnectionTable::default().insert(()) };
        for (request_id, credential) in (0..).zip([0, 0, 0, 0, 0, 1]) {
            let query = DeviceQuery {
                requester: (&hoska_wire::signature::PublicKey([0; 32])).into(),
                known_version: 0,
                purpose: hoska_wire::frame::ComparisonPurpose::CatchUp,
                client,
                request_id,
                topic: Topic([0; 32]),
                wrap_hint: WrapHint([0; 4]),
                replica: Replica::Any,
                query: Query::Fetch { ids: Vec::new(), ancestor_count: 0, max_bytes: 0 },
                cost: 16 << 10,
            };
            let rank = assign_rank(&mut quotas[credential], &query, Time::ZERO);
            assert!(queue.push(query, 100, rank, Time::ZERO).is_none());
        }
        queue.backlog_delay = 2 * TARGET_BACKLOG_DELAY;
        assert!(queue.take_released().is_empty());
        (queue.backlog_delay, queue.completion_count) = (TARGET_BACKLOG_DELAY, 2);
        assert_eq!(list_ids(queue.take_released()), [0, 5]);
        queue.backlog_delay = Duration::ZERO;
        assert_eq!(list_ids(queue.take_released()), [1]);
        assert!(queue.take_expired(|_| Time::ZERO, QUEUE_TIMEOUT / 2).is_empty());
        assert_eq!(list_ids(queue.take_expired(|_| Time::ZERO, QUEUE_TIMEOUT)), [2, 3, 4]);
        assert_eq!((queue.is_active(), queue.length), (false, 0));
    }
}
