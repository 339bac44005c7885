//! Sends a device's publish to the replicas of its topic, and returns their receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::{Receipt, Refusal, RelayFrame};
use hoska_wire::placement::{PRIMARY_COUNT, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{Class, EventId};

use super::Coordinator;
use super::routes::{Role, iter_fallback_replicas};
use crate::admission::{Admission, EDGE_CAPACITY};
use crate::endpoint::Time;
use crate::message::{DevicePublish, Peer, ShardInput};
use crate::peers::Peers;
use crate::protocol::{PeerFrame, PeerRequestId};
use crate::refusal::{FULL, OVERLOADED, UNAVAILABLE};
use crate::workers::Io;

/// After this long, fallback replicas are asked in place of live replicas that have not answered.
const FALLBACK_REPLICA_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this long, a publish is refused if it has no outcome, and forgotten.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Publishes {
    pending: BTreeMap<PeerRequestId, PendingPublish>,
    admission: Admission<EDGE_CAPACITY>,
}

struct PendingPublish {
    /// Its envelopes are dropped once it has an outcome.
    request: DevicePublish,
    started_at: Time,
    attempts: Vec<Attempt>,
    /// See [`PeerFrame::Publish`].
    has_fallback_replica: bool,
    /// True once the device has enough receipts or a refusal. Later receipts are still forwarded.
    has_outcome: bool,
}

struct Attempt {
    peer: Peer,
    started_at: Time,
    result: Option<Result<(), Refusal>>,
    /// The events of a repair that the replica stores, although it is too full for the others.
    stored_ids: BTreeSet<EventId>,
}

impl Publishes {
    pub fn is_idle(&self) -> bool {
        self.admission.is_empty()
    }
}

impl Attempt {
    fn has_receipt(&self) -> bool {
        self.result == Some(Ok(()))
    }
}

impl PendingPublish {
    /// Sends the events to `replicas`, and records an attempt for each that has none.
    fn send(
        &mut self,
        peers: &mut Peers,
        request_id: PeerRequestId,
        mut replicas: Vec<Peer>,
        now: Time,
    ) {
        // A copy would expire in the queue of a full link, and its retries would follow it.
        replicas.retain(|&peer| {
            let is_full = peers.is_link_full(peer, now);
            if !self.has_tried(peer) {
                let (result, stored_ids) = (is_full.then_some(Err(OVERLOADED)), BTreeSet::new());
                self.attempts.push(Attempt { peer, started_at: now, result, stored_ids });
            }
            !is_full
        });
        if !replicas.is_empty() {
            let DevicePublish { topic, class, is_repair, .. } = self.request;
            let frame = PeerFrame::Publish {
                request_id,
                topic,
                class,
                envelopes: self.request.envelopes.clone(),
                has_fallback_replica: self.has_fallback_replica,
                is_repair,
            };
            peers.send_to_all(replicas, frame);
        }
    }

    fn count_receipts(&self) -> usize {
        self.attempts.iter().filter(|attempt| attempt.has_receipt()).count()
    }

    fn has_tried(&self, peer: Peer) -> bool {
        // A relay that has reconnected is asked again, unless it has answered.
        self.attempts.iter().any(|attempt| {
            attempt.peer == peer || (attempt.peer.id == peer.id && attempt.result.is_some())
        })
    }

    /// A full replica must not hide that another could deliver the events if it had their
    /// dependencies.
    fn select_refusal(&self) -> Option<&Refusal> {
        self.iter_refusals().min_by_key(|refusal| matches!(refusal, Refusal::Full { .. }))
    }

    /// Lists the events that have enough copies, although the whole publish has too few receipts.
    fn list_stored_ids(&self) -> Vec<EventId> {
        let count_copies = |id: &EventId| {
            self.attempts.iter().filter(|it| it.has_receipt() || it.stored_ids.contains(id)).count()
        };
        let ids = BTreeSet::from_iter(self.attempts.iter().flat_map(|it| &it.stored_ids));
        ids.into_iter().copied().filter(|id| count_copies(id) >= SAVED_RECEIPT_COUNT).collect()
    }

    fn iter_refusals(&self) -> impl Iterator<Item = &Refusal> {
        self.attempts.iter().filter_map(|attempt| attempt.result.as_ref()?.as_ref().err())
    }
}

impl Coordinator {
    pub fn start_publish(&mut self, io: &mut Io, request: DevicePublish, now: Time) {
        let is_shed = (request.class >= Class::Message && io.workers.is_fan_out_behind(now))
            || self.is_route_behind(io, &request, now);
        if is_shed
            || !self.publishes.admission.try_admit(request.topic, request.class, request.cost)
        {
            let frame = RelayFrame::Refused { request_id: request.request_id, refusal: OVERLOADED };
            return self.respond_to_publish(io, &request, frame, request.cost);
        }
        let request_id = self.allocate_request_id();
        let attempts = Vec::with_capacity(PRIMARY_COUNT);
        let publish = PendingPublish {
            request,
            started_at: now,
            attempts,
            has_fallback_replica: false,
            has_outcome: false,
        };
        self.advance_publish(io, request_id, publish, now);
    }

    /// Returns true if saving `request` needs a link that is behind. The publish would time out
    /// there and be repeated, until the link carries nothing but expired copies.
    fn is_route_behind(&self, io: &Io, request: &DevicePublish, now: Time) -> bool {
        let replicas = self.get_route(&request.topic).replicas();
        let is_behind = if request.class >= Class::Message {
            Peers::is_link_behind
        } else {
            Peers::is_link_full
        };
        let behind_count = replicas.iter().filter(|it| is_behind(&io.peers, it.peer, now)).count();
        behind_count > replicas.len().saturating_sub(SAVED_RECEIPT_COUNT)
    }

    pub fn handle_publish_result(
        &mut self,
        io: &mut Io,
        peer: Peer,
        request_id: PeerRequestId,
        mut result: Result<Receipt, Refusal>,
        now: Time,
    ) {
        let Some(mut publish) = self.publishes.pending.remove(&request_id) else { return };
        let is_open = |attempt: &&mut Attempt| attempt.peer == peer && !attempt.has_receipt();
        if let Some(attempt) = publish.attempts.iter_mut().find(is_open) {
            if let Err(Refusal::AlreadyStored(ids)) = result {
                let DevicePublish { is_repair, cost, .. } = publish.request;
                let max_count = if is_repair { cost / size_of::<EventId>() } else { 0 };
                attempt.stored_ids = ids.into_iter().take(max_count).collect();
                result = Err(FULL);
            }
            attempt.result = Some(result.clone().map(drop));
            if let Ok(receipt) = result {
                self.forward_receipt(io, request_id, &mut publish, receipt, now);
            }
        }
        self.advance_publish(io, request_id, publish, now);
    }

    fn forward_receipt(
        &mut self,
        io: &mut Io,
        request_id: PeerRequestId,
        publish: &mut PendingPublish,
        receipt: Receipt,
        now: Time,
    ) {
        let mut released_cost = 0;
        if !publish.has_outcome && publish.count_receipts() >= SAVED_RECEIPT_COUNT {
            let latency = now - publish.started_at;
            self.context.metrics.acknowledgment_seconds.observe(latency.as_secs_f64());
            if publish.request.class == Class::Control {
                send_to_replica_set(&mut io.peers, request_id, publish, now);
            }
            released_cost = self.record_outcome(publish);
        }
        let frame = RelayFrame::Receipt { request_id: publish.request.request_id, receipt };
        self.respond_to_publish(io, &publish.request, frame, released_cost);
    }

    pub(super) fn advance_publishes(&mut self, io: &mut Io, now: Time) {
        for (request_id, publish) in std::mem::take(&mut self.publishes.pending) {
            self.advance_publish(io, request_id, publish, now);
        }
    }

    /// Asks further replicas or refuses, and keeps `publish` for as long as receipts may follow.
    fn advance_publish(
        &mut self,
        io: &mut Io,
        request_id: PeerRequestId,
        mut publish: PendingPublish,
        now: Time,
    ) {
        let is_expired = now
            >= publish.started_at + PUBLISH_TIMEOUT + self.context.load.get_timeout_allowance(now);
        if !publish.has_outcome {
            let stored_ids = publish.list_stored_ids();
            if !is_expired && stored_ids.is_empty() {
                self.forward_publish(io, request_id, &mut publish, now);
            }
            if is_expired || !stored_ids.is_empty() || self.cannot_be_saved(io, &publish, now) {
                let refusal = if stored_ids.is_empty() {
                    publish.select_refusal().cloned().unwrap_or(UNAVAILABLE)
                } else {
                    Refusal::AlreadyStored(stored_ids)
                };
                let released_cost = self.record_outcome(&mut publish);
                let frame = RelayFrame::Refused { request_id: publish.request.request_id, refusal };
                self.respond_to_publish(io, &publish.request, frame, released_cost);
            }
        }
        let may_follow = |attempt: &Attempt| {
            matches!(attempt.result, None | Some(Err(Refusal::MissingDependencies(_))))
        };
        if !is_expired && (!publish.has_outcome || publish.attempts.iter().any(may_follow)) {
            self.publishes.pending.insert(request_id, publish);
        }
    }

    fn forward_publish(
        &mut self,
        io: &mut Io,
        request_id: PeerRequestId,
        publish: &mut PendingPublish,
        now: Time,
    ) {
        let partition = get_partition(&publish.request.topic);
        let replicas = self.routes[usize::from(partition)].replicas();
        // A full replica lacks what fallback replicas have saved for it, so members keep repairing
        // it. Those events must not be copied to each next fallback replica.
        let is_deferred =
            publish.request.is_repair && replicas.iter().any(|replica| replica.is_full);
        let replicas = replicas
            .iter()
            .filter(|it| !is_deferred || it.role != Role::FallbackReplica || it.is_full);
        let replicas = replicas.map(|replica| replica.peer);
        let mut peers: Vec<Peer> = replicas.filter(|peer| !publish.has_tried(*peer)).collect();
        // Fallback replicas replace a full replica, but must not spread an overload.
        // A suspicion can be false, so it counts only once no primary's answer is expected.
        let primaries = io.peers.topology().get_primaries(partition);
        let unanswered = publish.attempts.iter().filter(|it| it.result.is_none()).map(|it| it.peer);
        let is_stalled = unanswered
            .chain(peers.iter().copied())
            .all(|peer| !primaries.contains(&peer.id) || io.peers.is_bypassed(&peer.id));
        let is_live = |peer: Peer| {
            io.peers.is_responsive(peer) && !(is_stalled && io.peers.is_bypassed(&peer.id))
        };
        let timeout = FALLBACK_REPLICA_TIMEOUT + self.context.load.get_timeout_allowance(now);
        let is_responsive = |attempt: &&Attempt| match &attempt.result {
            Some(result) => !matches!(result, Err(Refusal::Full { .. })),
            None => is_live(attempt.peer) && now < attempt.started_at + timeout,
        };
        let responsive_count = peers.iter().filter(|peer| is_live(**peer)).count()
            + publish.attempts.iter().filter(is_responsive).count();
        let awaits_replica = is_deferred
            && (peers.iter().any(|peer| is_live(*peer))
                || publish.attempts.iter().filter(is_responsive).any(|it| it.result.is_none()));
        if responsive_count < SAVED_RECEIPT_COUNT && !awaits_replica {
            let is_new = |peer: &Peer| !publish.has_tried(*peer) && !peers.contains(peer);
            let fallback_replicas = iter_fallback_replicas(&io.peers, partition)
                .filter_map(|(peer, state)| (!state.is_full && is_live(peer)).then_some(peer))
                .filter(is_new);
            let fallback_replicas: Vec<Peer> =
                fallback_replicas.take(SAVED_RECEIPT_COUNT - responsive_count).collect();
            peers.extend(fallback_replicas);
        }
        let has_fallback_replica =
            publish.has_fallback_replica || peers.iter().any(|it| !primaries.contains(&it.id));
        if std::mem::replace(&mut publish.has_fallback_replica, has_fallback_replica)
            != has_fallback_replica
        {
            // A primary replica that has signed already must now report to the others too.
            peers.extend(publish.attempts.iter().filter(|it| it.has_receipt()).map(|it| it.peer));
        }
        publish.send(&mut io.peers, request_id, peers, now);
    }

    /// Returns true if the replicas that may still answer cannot make the publish saved.
    fn cannot_be_saved(&self, io: &Io, publish: &PendingPublish, now: Time) -> bool {
        let is_waiting =
            |attempt: &&Attempt| attempt.result.is_none() && io.peers.is_responsive(attempt.peer);
        let waiting_count = publish.attempts.iter().filter(is_waiting).count();
        let (receipt_count, refusal_count) =
            (publish.count_receipts(), publish.iter_refusals().count());
        if refusal_count == 0 {
            return waiting_count == 0 && !io.peers.is_starting();
        }
        let may_wait = now < publish.started_at + FALLBACK_REPLICA_TIMEOUT;
        if may_wait && matches!(publish.select_refusal(), Some(Refusal::Full { .. })) {
            return waiting_count == 0;
        }
        // A replica that lacks a dependency fetches it from one that has not refused. A single
        // silent replica must not delay the refusal, which the device can act on.
        let can_fetch = (receipt_count > 0 || refusal_count <= waiting_count) && may_wait;
        let is_fetching =
            |refusal: &&Refusal| can_fetch && matches!(refusal, Refusal::MissingDependencies(_));
        let fetching_count = publish.iter_refusals().filter(is_fetching).count();
        receipt_count + waiting_count + fetching_count < SAVED_RECEIPT_COUNT
    }

    /// Releases what `publish` holds, and returns its cost.
    fn record_outcome(&mut self, publish: &mut PendingPublish) -> usize {
        publish.has_outcome = true;
        publish.request.envelopes = Default::default();
        self.publishes.admission.release(&publish.request.topic, publish.request.cost);
        publish.request.cost
    }

    fn respond_to_publish(
        &mut self,
        io: &mut Io,
        request: &DevicePublish,
        frame: RelayFrame,
        released_cost: usize,
    ) {
        let connection = request.client.connection;
        let input = ShardInput::PublishResponse { connection, frame, released_cost };
        io.workers.send_to_shard(request.client.shard, input);
    }
}

/// Sends saved control events to the rest of their replica set, whose receipts make them binding.
///
/// Any two receipts make an event saved, and [`hoska_wire::coverage::Completeness`] relies on those
/// being of primary replicas or announced fallbacks. So the other replicas are asked only afterwards.
fn send_to_replica_set(
    peers: &mut Peers,
    request_id: PeerRequestId,
    publish: &mut PendingPublish,
    now: Time,
) {
    let placement = peers.topology().get_placement(get_partition(&publish.request.topic));
    let replicas = placement.replicas().iter().filter_map(|id| peers.find_peer(id));
    let replicas = replicas.filter(|(peer, state)| {
        state.is_available && peers.is_responsive(*peer) && !publish.has_tried(*peer)
    });
    let replicas = replicas.map(|(peer, _)| peer).collect();
    publish.has_fallback_replica = false;
    publish.send(peers, request_id, replicas, now);
}
