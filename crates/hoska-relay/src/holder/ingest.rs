//! Stages events whose dependencies are stored, and parks the others for a short time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::{Class, Envelope, EventId, Seal, Topic};

use super::offer::record_change;
use super::pull::PullId;
use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::{FULL, Peer, RouterInput, get_publish_cost, parse_publish};
use crate::protocol::{PeerFrame, PeerRequestId};
use crate::store::Bucket;

const PARK_TIMEOUT: Duration = Duration::from_secs(5);
/// Publishes may use half of this, so that devices cannot block anti-entropy.
const MAX_PARKED_COST: usize = 32 << 20;
const MAX_REPORTED_DEPENDENCIES: usize = 256;

type BatchId = u64;

#[derive(Default)]
pub(super) struct Ingest {
    /// By the dependency that each waits for.
    parked: BTreeMap<(EventId, BatchId), ParkedBatch>,
    parked_cost: usize,
    next_batch_id: BatchId,
    /// The dependencies of publishes that were requested in this maintenance interval.
    requested_ids: BTreeSet<EventId>,
    /// The batches that are entirely staged or stored.
    uncommitted: Vec<Origin>,
}

impl Ingest {
    pub fn wait_for_commit(&mut self, origin: Origin) {
        self.uncommitted.push(origin);
    }
}

/// Events of one topic that are staged in order.
pub(super) struct Batch {
    pub topic: Topic,
    pub envelopes: VecDeque<Envelope>,
    pub origin: Origin,
    /// False for old events, which subscribers do not need as live events.
    pub is_pushed: bool,
}

struct ParkedBatch {
    batch: Batch,
    cost: usize,
    expires_at: Time,
}

/// Who learns the outcome of a batch.
pub(super) enum Origin {
    Publish { peer: Peer, request_id: PeerRequestId, ids: Vec<EventId> },
    Pull(PullId),
}

/// Why an event cannot be staged.
enum Obstacle {
    MissingDependency(EventId),
    Refused(Refusal),
}

impl Holder {
    pub(super) fn ingest_publish(
        &mut self,
        peer: Peer,
        request_id: PeerRequestId,
        topic: Topic,
        encodings: &[Bytes],
        now: Time,
    ) -> Result<()> {
        self.send_to_router(RouterInput::Ingested { topic, cost: get_publish_cost(encodings) });
        match parse_publish(encodings) {
            Ok((topic, envelopes)) => {
                let ids = envelopes.iter().map(Envelope::id).collect();
                let origin = Origin::Publish { peer, request_id, ids };
                self.ingest(
                    Batch { topic, envelopes: envelopes.into(), origin, is_pushed: true },
                    now,
                )
            }
            Err(refusal) => {
                self.send(peer, PeerFrame::Published { request_id, result: Err(refusal) });
                Ok(())
            }
        }
    }

    /// Stages `batch`, and then every parked batch that it unblocks.
    pub(super) fn ingest(&mut self, batch: Batch, now: Time) -> Result<()> {
        let mut ready = VecDeque::from([batch]);
        while let Some(mut batch) = ready.pop_front() {
            match self.stage_batch(&mut batch, &mut ready)? {
                None => self.ingest.wait_for_commit(batch.origin),
                Some(Obstacle::Refused(refusal)) => self.fail_batch(batch.origin, refusal, now)?,
                Some(Obstacle::MissingDependency(id)) => self.park_batch(batch, id, now)?,
            }
        }
        Ok(())
    }

    fn stage_batch(
        &mut self,
        batch: &mut Batch,
        ready: &mut VecDeque<Batch>,
    ) -> Result<Option<Obstacle>> {
        while let Some(envelope) = batch.envelopes.front() {
            let (topic, id) = (batch.topic, envelope.id());
            let is_stored = self.writer.find_bucket(&topic, id)?.is_some();
            if (!is_stored || self.repairs.is_damaged(topic, id))
                && !self.context.is_omitted(envelope)
            {
                if let Some(obstacle) = self.find_obstacle(envelope)? {
                    return Ok(Some(obstacle));
                }
                let position = self.writer.stage(envelope)?;
                self.repairs.note_replaced(topic, id);
                let change = (topic, Some(Bucket::of(envelope)));
                record_change(&mut self.staged_changes, change, position);
                if batch.is_pushed && envelope.header().class != Class::Bulk {
                    self.staged_pushes.push(envelope.clone());
                }
                if let Origin::Pull(_) = batch.origin {
                    self.context.metrics.repaired_events.inc();
                }
                let waiting =
                    self.ingest.parked.extract_if((id, 0)..=(id, BatchId::MAX), |_, _| true);
                for (_, parked) in waiting {
                    self.ingest.parked_cost -= parked.cost;
                    ready.push_back(parked.batch);
                }
            }
            batch.envelopes.pop_front();
        }
        Ok(None)
    }

    /// Checks only what every device also requires, or devices could hold an event that no relay
    /// accepts. The epoch matters because it decides which devices download the event.
    fn find_obstacle(&self, envelope: &Envelope) -> Result<Option<Obstacle>> {
        if self.is_full() {
            return Ok(Some(Obstacle::Refused(FULL)));
        }
        let (topic, header) = (envelope.topic(), envelope.header());
        let mut epochs = Vec::new();
        for id in header.iter_dependencies() {
            match self.writer.find_bucket(&topic, id)? {
                Some(bucket) => epochs.push(u64::from(bucket.epoch)),
                None => return Ok(Some(Obstacle::MissingDependency(id))),
            }
        }
        let expected_epoch = match header.seal {
            Seal::Root { .. } | Seal::Inbox { .. } => 0,
            Seal::Key(_) => epochs.iter().max().map_or(0, |deepest| deepest + 1),
            Seal::Member { .. } => epochs[0],
        };
        Ok((u64::from(header.epoch) != expected_epoch).then(|| {
            let (id, epoch) = (envelope.id(), header.epoch);
            let reason = format!("event {id} has epoch {epoch}; expected {expected_epoch}");
            Obstacle::Refused(Refusal::Invalid(reason))
        }))
    }

    fn park_batch(&mut self, batch: Batch, dependency: EventId, now: Time) -> Result<()> {
        let missing = self.list_missing_dependencies(&batch)?;
        // Many publishes may wait for one key. A pull asks its own peer, which must have the event.
        if matches!(batch.origin, Origin::Pull(_)) || self.ingest.requested_ids.insert(dependency) {
            self.request_dependencies(&batch, &missing, now)?;
        }
        let mut max_cost = MAX_PARKED_COST;
        if let Origin::Publish { peer, request_id, .. } = batch.origin {
            max_cost /= 2;
            let result = Err(Refusal::MissingDependencies(missing));
            self.send(peer, PeerFrame::Published { request_id, result });
            self.push_unsaved(&batch);
        }
        if self.ingest.parked_cost >= max_cost {
            return self.abandon_batch(batch.origin, now);
        }
        let cost = batch.envelopes.iter().map(|envelope| 512 + envelope.bytes().len()).sum();
        self.ingest.parked_cost += cost;
        self.ingest.next_batch_id += 1;
        let parked = ParkedBatch { batch, cost, expires_at: now + PARK_TIMEOUT };
        self.ingest.parked.insert((dependency, self.ingest.next_batch_id), parked);
        Ok(())
    }

    /// A stand-in starts without the group's keys, and copying them takes time or is impossible.
    /// Connected members have them, so it delivers what it cannot save yet.
    fn push_unsaved(&mut self, batch: &Batch) {
        if !self.topology.is_home(&self.context.id, get_partition(&batch.topic)) {
            let live = batch.envelopes.iter().filter(|event| event.header().class != Class::Bulk);
            self.staged_pushes.extend(live.cloned());
        }
    }

    /// Lists the dependencies that are neither stored nor earlier in `batch`.
    fn list_missing_dependencies(&self, batch: &Batch) -> Result<Vec<EventId>> {
        let (mut seen, mut missing) = (BTreeSet::new(), Vec::new());
        for envelope in &batch.envelopes {
            for id in envelope.header().iter_dependencies().filter(|id| seen.insert(*id)) {
                if self.writer.find_bucket(&batch.topic, id)?.is_none() {
                    missing.push(id);
                }
                if missing.len() == MAX_REPORTED_DEPENDENCIES {
                    return Ok(missing);
                }
            }
            seen.insert(envelope.id());
        }
        Ok(missing)
    }

    pub(super) fn acknowledge_committed(&mut self, now: Time) -> Result<()> {
        for origin in std::mem::take(&mut self.ingest.uncommitted) {
            match origin {
                Origin::Publish { peer, request_id, ids } => {
                    let result = Ok(Receipt::sign(&self.context.key, &ids));
                    self.send(peer, PeerFrame::Published { request_id, result });
                }
                Origin::Pull(pull_id) => self.continue_pull(pull_id, now)?,
            }
        }
        Ok(())
    }

    /// Fails every batch that may have lost staged events to a full disk. That includes the parked
    /// ones, whose receipts would cover the events before the one that waits.
    pub(super) fn refuse_uncommitted(&mut self, now: Time) -> Result<()> {
        self.ingest.parked_cost = 0;
        let parked = std::mem::take(&mut self.ingest.parked).into_values();
        let uncommitted = std::mem::take(&mut self.ingest.uncommitted);
        let mut origins = uncommitted.into_iter().chain(parked.map(|parked| parked.batch.origin));
        origins.try_for_each(|origin| self.fail_batch(origin, FULL, now))
    }

    pub(super) fn expire_parked(&mut self, now: Time) -> Result<()> {
        self.ingest.requested_ids.clear();
        let expired = self.ingest.parked.extract_if(.., |_, parked| parked.expires_at <= now);
        for (_, parked) in expired.collect::<Vec<_>>() {
            self.ingest.parked_cost -= parked.cost;
            self.abandon_batch(parked.batch.origin, now)?;
        }
        Ok(())
    }

    /// Stops waiting for dependencies. A publish has been refused already.
    fn abandon_batch(&mut self, origin: Origin, now: Time) -> Result<()> {
        match origin {
            Origin::Publish { .. } => Ok(()),
            Origin::Pull(pull_id) => self.fail_pull(pull_id, now),
        }
    }

    fn fail_batch(&mut self, origin: Origin, refusal: Refusal, now: Time) -> Result<()> {
        if let Origin::Publish { peer, request_id, .. } = origin {
            self.send(peer, PeerFrame::Published { request_id, result: Err(refusal) });
        }
        self.abandon_batch(origin, now)
    }
}
