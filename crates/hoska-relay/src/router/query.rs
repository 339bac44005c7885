//! Forwards a device's query to one holder, and to another if that fails or is slow.

use std::time::Duration;

use hoska_wire::frame::{Holder, Refusal, RelayFrame};
use hoska_wire::query::Query;

use super::Router;
use super::routes::RouteHolder;
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer, ShardInput};
use crate::protocol::{HolderAnswer, PeerFrame, PeerRequestId};
use crate::refusal::UNAVAILABLE;

/// After this long, another holder is asked as well. A silent link is bypassed sooner.
const RETRY_TIMEOUT: Duration = Duration::from_millis(1500);
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct PendingQuery {
    request: DeviceQuery,
    started_at: Time,
    forwarded_at: Time,
    tried_holders: Vec<Peer>,
    /// Those of them that may still answer.
    pending_holders: Vec<Peer>,
    last_refusal: Option<Refusal>,
}

impl Router {
    pub(super) fn start_query(&mut self, request: DeviceQuery, now: Time) {
        let request_id = self.allocate_request_id();
        let query = PendingQuery {
            request,
            started_at: now,
            forwarded_at: now,
            tried_holders: Vec::new(),
            pending_holders: Vec::new(),
            last_refusal: None,
        };
        self.advance_query(request_id, query, now);
    }

    pub(super) fn handle_answer(
        &mut self,
        peer: Peer,
        request_id: PeerRequestId,
        result: Result<HolderAnswer, Refusal>,
        now: Time,
    ) {
        let Some(mut query) = self.queries.remove(&request_id) else { return };
        match result {
            _ if !query.pending_holders.contains(&peer) => {}
            Ok(mut answer) => {
                self.ledgers.record_answer(query.request.topic, peer);
                self.root_cache.record_response(&query.request, peer, Some(&answer.answer), now);
                answer.is_complete &= !self.get_route(&query.request.topic).depends_on_one_home();
                return self.respond_to_query(&query.request, Ok((peer, answer)));
            }
            Err(refusal) => {
                self.root_cache.record_response(&query.request, peer, None, now);
                query.pending_holders.retain(|holder| *holder != peer);
                query.last_refusal = Some(refusal);
            }
        }
        self.advance_query(request_id, query, now);
    }

    pub(super) fn advance_queries(&mut self, now: Time) {
        self.root_cache.remove_idle(now);
        for (request_id, query) in std::mem::take(&mut self.queries) {
            self.advance_query(request_id, query, now);
        }
    }

    fn advance_query(&mut self, request_id: PeerRequestId, mut query: PendingQuery, now: Time) {
        query.pending_holders.retain(|peer| self.is_responsive(*peer));
        let is_expired = now >= query.started_at + QUERY_TIMEOUT;
        // A slow page suggests congestion, which a second copy would add to.
        let is_page = matches!(query.request.query, Query::Read { .. } | Query::Fetch { .. });
        let is_slow = query.pending_holders.iter().all(|peer| self.is_suspect(*peer, now))
            || now >= query.forwarded_at + RETRY_TIMEOUT;
        let needs_holder = query.pending_holders.is_empty() || (is_slow && !is_page);
        if !is_expired
            && needs_holder
            && let Some(peer) = self.choose_holder(&query, now)
        {
            if let Some(answer) = self.root_cache.find_answer(&query.request, now) {
                // The next page comes from the holder, and tells whether that is complete.
                let answer = HolderAnswer { is_complete: true, horizon: 0, answer };
                return self.respond_to_query(&query.request, Ok((peer, answer)));
            }
            if self.root_cache.is_loading(&query.request, peer, query.started_at) {
                // The next tick looks again.
                self.queries.insert(request_id, query);
                return;
            }
            self.forward_query(request_id, &mut query, peer, now);
        }
        if is_expired || (query.pending_holders.is_empty() && !self.is_starting) {
            self.respond_to_query(&query.request, Err(query.last_refusal.unwrap_or(UNAVAILABLE)));
        } else {
            self.queries.insert(request_id, query);
        }
    }

    fn forward_query(
        &mut self,
        request_id: PeerRequestId,
        query: &mut PendingQuery,
        holder: Peer,
        now: Time,
    ) {
        let DeviceQuery { topic, wrap_hint, requester, .. } = query.request;
        if let Query::Compare(_) = query.request.query {
            self.complete_comparison(&query.request, holder);
        }
        self.root_cache.record_query(&query.request, holder, now);
        query.tried_holders.push(holder);
        query.pending_holders.push(holder);
        query.forwarded_at = now;
        let query = query.request.query.clone();
        self.send_frame(
            holder,
            PeerFrame::Query { request_id, topic, wrap_hint, query, requester },
        );
    }

    fn choose_holder(&self, query: &PendingQuery, now: Time) -> Option<Peer> {
        let DeviceQuery { client, topic, holder, .. } = query.request;
        let excluded = match holder {
            Holder::Any => None,
            Holder::Except(id) => Some(id),
            Holder::Exactly(id) => {
                let (peer, _) = self.find_peer(&id)?;
                return (query.tried_holders.is_empty() && self.is_responsive(peer))
                    .then_some(peer);
            }
        };
        let holders = self.get_route(&topic).holders();
        let is_candidate = |(_, holder): &(usize, &RouteHolder)| {
            Some(holder.peer.id) != excluded
                && self.is_responsive(holder.peer)
                && !query.tried_holders.contains(&holder.peer)
        };
        // Reading locally saves a hop. Otherwise connections are spread over the homes.
        let to_preference = |(index, holder): &(usize, &RouteHolder)| {
            let rotation = (index + client.connection.index as usize) % holders.len();
            let is_remote = holder.peer.link.is_some();
            let is_suspect = self.is_suspect(holder.peer, now);
            (is_suspect, holder.role, !holder.lacks_link, is_remote, rotation)
        };
        let best = holders.iter().enumerate().filter(is_candidate).min_by_key(to_preference);
        best.map(|(_, holder)| holder.peer)
    }

    fn respond_to_query(
        &mut self,
        request: &DeviceQuery,
        result: Result<(Peer, HolderAnswer), Refusal>,
    ) {
        let request_id = request.request_id;
        let frame = match result {
            Ok((peer, HolderAnswer { is_complete, horizon, answer })) => {
                let holder = Some(peer.id).filter(|id| request.holder != Holder::Exactly(*id));
                RelayFrame::Answer { request_id, holder, is_complete, horizon, answer }
            }
            Err(refusal) => RelayFrame::Refused { request_id, refusal },
        };
        let (connection, released_cost) = (request.client.connection, request.cost);
        let input = ShardInput::QueryResponse {
            connection,
            requester: request.requester,
            frame,
            released_cost,
        };
        self.send_to_shard(request.client.shard, input);
    }
}
