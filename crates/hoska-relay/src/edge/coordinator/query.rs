//! Forwards a device's query to one replica, and to another if that fails or is slow.

use std::time::Duration;

use hoska_wire::coverage::{Completeness, Coverage};
use hoska_wire::frame::{ComparisonPurpose, Refusal, RelayFrame, Replica};
use hoska_wire::placement::get_partition;
use hoska_wire::query::Query;

use super::Coordinator;
use super::routes::RouteReplica;
use crate::edge::merger::{Comparison, MergerInput};
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer, ShardInput};
use crate::protocol::{PeerFrame, PeerRequestId, ReplicaAnswer};
use crate::refusal::UNAVAILABLE;
use crate::workers::Io;

/// After this long, another replica is asked as well. A silent link is bypassed sooner.
const RETRY_TIMEOUT: Duration = Duration::from_millis(1500);
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct PendingQuery {
    request: DeviceQuery,
    started_at: Time,
    forwarded_at: Time,
    tried_replicas: Vec<Peer>,
    /// Those of them that may still answer.
    pending_replicas: Vec<Peer>,
    last_refusal: Option<Refusal>,
}

impl Coordinator {
    pub fn start_query(&mut self, io: &mut Io, request: DeviceQuery, now: Time) {
        let request_id = self.allocate_request_id();
        let query = PendingQuery {
            request,
            started_at: now,
            forwarded_at: now,
            tried_replicas: Vec::new(),
            pending_replicas: Vec::new(),
            last_refusal: None,
        };
        self.advance_query(io, request_id, query, now);
    }

    pub fn handle_answer(
        &mut self,
        io: &mut Io,
        peer: Peer,
        request_id: PeerRequestId,
        result: Result<ReplicaAnswer, Refusal>,
        now: Time,
    ) {
        let Some(mut query) = self.queries.remove(&request_id) else { return };
        match result {
            _ if !query.pending_replicas.contains(&peer) => {}
            Ok(mut answer) => {
                self.root_cache.record_response(&query.request, peer, Some(&answer.answer), now);
                if self.get_route(&query.request.topic).depends_on_one_primary() {
                    answer.coverage.completeness = Completeness::Partial;
                }
                return respond_to_query(io, &query.request, Ok((peer, answer)), Some(peer), now);
            }
            Err(refusal) => {
                self.root_cache.record_response(&query.request, peer, None, now);
                query.pending_replicas.retain(|replica| *replica != peer);
                query.last_refusal = Some(refusal);
            }
        }
        self.advance_query(io, request_id, query, now);
    }

    pub(super) fn advance_queries(&mut self, io: &mut Io, now: Time) {
        self.root_cache.remove_idle(now);
        for (request_id, query) in std::mem::take(&mut self.queries) {
            self.advance_query(io, request_id, query, now);
        }
    }

    fn advance_query(
        &mut self,
        io: &mut Io,
        request_id: PeerRequestId,
        mut query: PendingQuery,
        now: Time,
    ) {
        query.pending_replicas.retain(|peer| io.peers.is_responsive(*peer));
        let allowance = io.peers.get_timeout_allowance(now);
        let is_expired = now >= query.started_at + QUERY_TIMEOUT + allowance;
        // A slow page suggests congestion, which a second copy would add to.
        let is_page = matches!(query.request.query, Query::Read { .. } | Query::Fetch { .. });
        let is_slow = query.pending_replicas.iter().all(|peer| io.peers.is_suspected(&peer.id))
            || now >= query.forwarded_at + RETRY_TIMEOUT + allowance;
        let needs_replica = query.pending_replicas.is_empty() || (is_slow && !is_page);
        if !is_expired
            && needs_replica
            && let Some(peer) = self.choose_replica(io, &query)
        {
            if let Some(answer) = self.root_cache.find_answer(&query.request, now) {
                // The next page comes from the replica, and tells whether that is complete.
                let coverage =
                    Coverage { completeness: Completeness::Complete, ..Coverage::default() };
                let answer = ReplicaAnswer { coverage, retention_watermark: 0, answer };
                return respond_to_query(io, &query.request, Ok((peer, answer)), None, now);
            }
            if self.root_cache.is_loading(&query.request, peer, query.started_at) {
                // The next tick looks again.
                self.queries.insert(request_id, query);
                return;
            }
            self.forward_query(io, request_id, &mut query, peer, now);
        }
        if is_expired || (query.pending_replicas.is_empty() && !io.peers.is_starting()) {
            let refusal = query.last_refusal.unwrap_or(UNAVAILABLE);
            respond_to_query(io, &query.request, Err(refusal), None, now);
        } else {
            self.queries.insert(request_id, query);
        }
    }

    fn forward_query(
        &mut self,
        io: &mut Io,
        request_id: PeerRequestId,
        query: &mut PendingQuery,
        replica: Peer,
        now: Time,
    ) {
        let DeviceQuery { client, topic, wrap_hint, requester, known_version, .. } = query.request;
        if matches!(query.request.query, Query::Compare(_))
            && query.request.purpose != ComparisonPurpose::Repetition
        {
            let input =
                MergerInput::Comparison(Comparison { client, topic, replica, known_version });
            io.workers.send_to_merger(get_partition(&topic), input, now);
        }
        self.root_cache.record_query(&query.request, replica, now);
        query.tried_replicas.push(replica);
        query.pending_replicas.push(replica);
        query.forwarded_at = now;
        let (is_for_draft, query) = (query.request.is_for_draft(), query.request.query.clone());
        io.peers.send_frame(
            replica,
            PeerFrame::Query { request_id, topic, wrap_hint, query, requester, is_for_draft },
        );
    }

    fn choose_replica(&self, io: &Io, query: &PendingQuery) -> Option<Peer> {
        let DeviceQuery { client, topic, replica, .. } = query.request;
        let excluded = match replica {
            Replica::Any => None,
            Replica::Except(id) => Some(id),
            Replica::Exactly(id) => {
                let (peer, _) = io.peers.find_peer(&id)?;
                return (query.tried_replicas.is_empty() && io.peers.is_responsive(peer))
                    .then_some(peer);
            }
        };
        let replicas = self.get_route(&topic).replicas();
        let is_candidate = |(_, replica): &(usize, &RouteReplica)| {
            Some(replica.peer.id) != excluded
                && io.peers.is_responsive(replica.peer)
                && !query.tried_replicas.contains(&replica.peer)
        };
        // Reading locally saves a hop. Otherwise connections are spread over the primary replicas.
        let to_preference = |(index, replica): &(usize, &RouteReplica)| {
            let rotation = (index + client.connection.index as usize) % replicas.len();
            let is_remote = replica.peer.link.is_some();
            let is_suspect = io.peers.is_suspected(&replica.peer.id);
            (is_suspect, replica.role, !replica.lacks_link, is_remote, rotation)
        };
        let best = replicas.iter().enumerate().filter(is_candidate).min_by_key(to_preference);
        best.map(|(_, replica)| replica.peer)
    }
}

/// `source` is the replica whose answer has just arrived.
fn respond_to_query(
    io: &mut Io,
    request: &DeviceQuery,
    result: Result<(Peer, ReplicaAnswer), Refusal>,
    source: Option<Peer>,
    now: Time,
) {
    let request_id = request.request_id;
    let frame = match result {
        Ok((peer, ReplicaAnswer { coverage, retention_watermark, answer })) => {
            let replica = Some(peer.id).filter(|id| request.replica != Replica::Exactly(*id));
            RelayFrame::Answer { request_id, replica, coverage, retention_watermark, answer }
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
    let (topic, shard) = (request.topic, request.client.shard);
    let input = MergerInput::Response { topic, replica: source, shard, input: input.into() };
    io.workers.send_to_merger(get_partition(&topic), input, now);
}
