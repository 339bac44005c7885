//! Forwards a device's queries as its connection, the shard's memory and the uplink have room.

use std::collections::VecDeque;

use hoska_wire::frame::{Refusal, RelayFrame, Replica, to_relay_prefix};
use hoska_wire::query::{MAX_COMPARE_RANGES, MAX_LISTED_IDS, MAX_PAGE_BYTES, Query};

use super::Shard;
use super::page_queue::assign_rank;
use super::requests::to_limit_error;
use super::session::{Phase, RequestState, Session};
use super::turns::Lane;
use crate::cost::{COST_PER_READ, get_query_cost};
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{DeviceQuery, RouterInput};
use crate::refusal::OVERLOADED;

/// A connection's further queries wait while its answers may occupy this much memory.
pub(super) const QUERY_WINDOW: usize = 1 << 20;
/// The further memory for the comparisons of drafts, beyond the page that fills the window.
const DRAFT_WINDOW: usize = MAX_PAGE_BYTES as usize + 8 * COST_PER_READ;
const MAX_QUEUED_QUERIES: usize = 4096;
const MAX_QUEUED_QUERIES_LENGTH: usize = 1 << 20;
/// A shard refuses queries above this much memory, and reduces their page size above half of it.
pub(super) const MAX_QUERY_MEMORY: usize = 64 << 20;
const REDUCED_PAGE_BYTES: u32 = 16 << 10;

impl Shard {
    /// Queues or refuses a query whose frame had `length` bytes.
    pub(super) fn accept_query(&mut self, query: DeviceQuery, length: usize, now: Time) {
        let (connection, request_id) = (query.client.connection, query.request_id);
        self.context.metrics.count_query(&query);
        let Some(session) = self.sessions.get_mut(connection) else { return };
        match session.requests.queue_query(query, length) {
            Ok(()) => self.dispatch_requests(connection, now),
            Err(refusal) => self.refuse_request(connection, request_id, refusal, now),
        }
    }

    /// Passes on the next query of `connection` in `lane`, and returns false if none is ready.
    pub(super) fn dispatch_query(
        &mut self,
        connection: ConnectionKey,
        lane: Lane,
        now: Time,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(connection).filter(|it| it.has_ready_query(lane))
        else {
            return false;
        };
        let queue = &mut session.requests.queued_queries[lane as usize];
        let Some((mut query, length)) = queue.pop_front() else {
            return false;
        };
        session.requests.queued_queries_length -= length;
        let is_congested = self.page_queue.is_active();
        let is_page = !matches!(query.query, Query::Compare(_));
        if let Query::Read { max_bytes, .. } | Query::Fetch { max_bytes, .. } = &mut query.query
            && (is_congested || self.query_memory.get_total() > MAX_QUERY_MEMORY / 2)
        {
            *max_bytes = REDUCED_PAGE_BYTES.min(*max_bytes);
        }
        query.cost = get_query_cost(&query.query);
        session.requests.query_cost += query.cost;
        let rank = is_page.then(|| assign_rank(&mut session.requests.quota.lock(), &query, now));
        let rejected = match rank.filter(|_| is_congested) {
            Some(rank) => self.page_queue.push(query, length, rank, now),
            None => self.forward_query(query, now),
        };
        rejected.inspect(|query| self.refuse_query(query, now));
        true
    }

    /// Forwards or refuses the held queries that are due.
    pub(super) fn advance_page_queue(&mut self, now: Time) {
        let get_restart_time = |connection| {
            self.sessions.get(connection).map_or(Time::MAX, |it| it.requests.resubscribed_at)
        };
        let mut rejected = self.page_queue.take_expired(get_restart_time, now);
        for query in self.page_queue.take_released() {
            rejected.extend(self.forward_query(query, now));
        }
        for query in rejected {
            self.refuse_query(&query, now);
            self.dispatch_requests(query.client.connection, now);
        }
    }

    /// Returns `query` if there is no memory for its answer.
    fn forward_query(&mut self, query: DeviceQuery, now: Time) -> Option<DeviceQuery> {
        if !self.query_memory.can_admit(query.requester) {
            return Some(query);
        }
        self.query_memory.add(query.requester, query.cost);
        let replica = match &query.replica {
            Replica::Exactly(id) => Some(to_relay_prefix(id)),
            Replica::Any | Replica::Except(_) => None,
        };
        self.window.start_request((query.client.connection, query.request_id), replica, now);
        self.send_to_router(RouterInput::Query(query));
        None
    }

    fn refuse_query(&mut self, query: &DeviceQuery, now: Time) {
        if let Some(session) = self.sessions.get_mut(query.client.connection) {
            session.requests.query_cost -= query.cost;
        }
        self.refuse_request(query.client.connection, query.request_id, OVERLOADED, now);
    }

    pub(super) fn finish_query(
        &mut self,
        connection: ConnectionKey,
        mut frame: RelayFrame,
        released_cost: usize,
        now: Time,
    ) {
        self.offer_long_page(&mut frame, released_cost);
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        session.requests.query_cost -= released_cost;
        if let RelayFrame::Answer { .. } | RelayFrame::OfferAnswer { .. } = frame {
            let length = session.outbox.push_answer(&frame);
            self.query_memory.add(session.get_requester(), length);
            self.scheduler.write_now(connection, &mut session.schedule, now);
        } else {
            self.page_queue.is_replica_congested |=
                matches!(frame, RelayFrame::Refused { refusal: Refusal::Overloaded { .. }, .. });
            self.send_response(connection, &frame, now);
        }
        self.dispatch_requests(connection, now);
    }
}

impl Session {
    /// Returns true if a query is queued in `lane`, and the connection has room for its answer.
    pub(super) fn has_ready_query(&self, lane: Lane) -> bool {
        let window = QUERY_WINDOW + if lane == Lane::Draft { DRAFT_WINDOW } else { 0 };
        !self.requests.queued_queries[lane as usize].is_empty()
            && self.requests.query_cost + self.outbox.answers_length() < window
    }
}

impl RequestState {
    fn queue_query(&mut self, query: DeviceQuery, length: usize) -> Result<(), Refusal> {
        match &query.query {
            Query::Compare(ranges) if ranges.len() > MAX_COMPARE_RANGES => {
                return Err(to_limit_error("Compare", ranges.len(), MAX_COMPARE_RANGES));
            }
            Query::Fetch { ids, .. } if ids.len() > MAX_LISTED_IDS => {
                return Err(to_limit_error("Fetch", ids.len(), MAX_LISTED_IDS));
            }
            _ => {}
        }
        if self.queued_queries.iter().map(VecDeque::len).sum::<usize>() >= MAX_QUEUED_QUERIES
            || self.queued_queries_length > MAX_QUEUED_QUERIES_LENGTH
        {
            return Err(OVERLOADED);
        }
        self.queued_queries_length += length;
        let lane = if query.is_for_draft() { Lane::Draft } else { Lane::Ordinary };
        self.queued_queries[lane as usize].push_back((query, length));
        Ok(())
    }
}
