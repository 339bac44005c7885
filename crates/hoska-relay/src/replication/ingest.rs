//! Takes each publish from its arrival to its receipt. One that lacks a dependency is parked for a
//! short time, because the dependency is usually in transit from another edge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::{Class, Envelope, EventId, Topic};

use super::Replica;
use super::pull::Purpose;
use super::staging::Staging;
use crate::cost::get_publish_cost;
use crate::endpoint::Time;
use crate::message::{PeerRequest, RouterInput};
use crate::protocol::{PeerFrame, parse_publish};
use crate::refusal::FULL;
use crate::storage::Result;

/// As long as the edge waits for receipts.
const PARK_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the interval at which a device retries a refused publish.
const MISSING_WRAPS_MEMORY: Duration = Duration::from_secs(15);
const MAX_PARKED_COST: usize = 32 << 20;
const MAX_REPORTED_DEPENDENCIES: usize = 256;
/// Members fill an empty fallback replica with history that most subscribers have. So the messages
/// of a publish with this many events are not pushed there, and a checkpoint follows instead.
const MIN_BACKFILL_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Ingest {
    /// By the dependency that each waits for, and a serial number.
    parked: BTreeMap<(EventId, u64), Publish>,
    parked_cost: usize,
    park_count: u64,
    /// The dependencies that were requested in this maintenance interval.
    requested_ids: BTreeSet<EventId>,
    /// When a publish of each topic last waited for the wraps of a stored key event.
    missing_wraps_times: BTreeMap<Topic, Time>,
    /// The publishes that can be staged further.
    ready: VecDeque<Publish>,
    /// The publishes that are entirely staged or stored.
    uncommitted: Vec<Publish>,
}

struct Publish {
    request: PeerRequest,
    /// What the receipt covers.
    ids: Vec<EventId>,
    unstaged: VecDeque<Envelope>,
    is_backfill: bool,
    has_fallback_replica: bool,
    is_repair: bool,
    cost: usize,
    expires_at: Time,
}

impl Ingest {
    /// Resumes the publishes that wait for `dependency`.
    pub fn release_parked(&mut self, dependency: EventId) {
        for (_, publish) in
            self.parked.extract_if((dependency, 0)..=(dependency, u64::MAX), |_, _| true)
        {
            self.parked_cost -= publish.cost;
            self.ready.push_back(publish);
        }
    }
}

impl Replica {
    pub(super) fn ingest_publish(
        &mut self,
        request: PeerRequest,
        encodings: &[Bytes],
        has_fallback_replica: bool,
        is_repair: bool,
        is_behind: bool,
        now: Time,
    ) {
        let cost = get_publish_cost(encodings);
        self.send_to_router(RouterInput::Ingested { topic: request.topic, cost });
        let (topic, envelopes) = match parse_publish(encodings) {
            Ok(parsed) => parsed,
            Err(refusal) => return self.respond_to_publish(request, Err(refusal)),
        };
        let partitions = self.active_fallback_replicas.get(&self.context.id);
        let is_active_fallback_replica =
            partitions.is_some_and(|set| set.contains(get_partition(&topic)));
        // Members upload what the scan has yet to copy. Like the scan's events, those messages may be
        // too old for edges to discard as duplicates.
        let precedes_scan = is_repair
            && is_behind
            && self.topology.is_primary(&self.context.id, get_partition(&topic))
            && !self.list_linked_primaries(&topic).is_empty();
        self.ingest.ready.push_back(Publish {
            // The edge may have named another topic than that of the events.
            request: PeerRequest { topic, ..request },
            ids: Receipt::list_covered_ids(&envelopes),
            is_backfill: precedes_scan
                || (is_active_fallback_replica && envelopes.len() >= MIN_BACKFILL_COUNT),
            has_fallback_replica,
            is_repair,
            unstaged: envelopes.into(),
            cost,
            expires_at: now + PARK_TIMEOUT,
        });
    }

    /// Stages the new publishes, and the parked ones whose dependency has been staged.
    pub(super) fn stage_publishes(&mut self, now: Time) -> Result<()> {
        while let Some(publish) = self.ingest.ready.pop_front() {
            self.stage_publish(publish, now)?;
        }
        Ok(())
    }

    fn stage_publish(&mut self, mut publish: Publish, now: Time) -> Result<()> {
        // A forwarding device cannot tell that an imported event is invalid, and repeats the same
        // publish. So the other events are stored, although no receipt covers them.
        let mut first_refusal = None;
        while let Some(envelope) = publish.unstaged.front() {
            let is_live = !publish.is_backfill || envelope.header().class != Class::Message;
            match self.stage_event(envelope, is_live)? {
                Staging::New => {}
                Staging::Known => self.writer.renew_event(envelope, publish.is_repair)?,
                _ if first_refusal.is_some() => {}
                Staging::MissingDependency(id) => return self.park_publish(publish, id, now),
                Staging::Refused(refusal @ Refusal::Invalid(_)) => first_refusal = Some(refusal),
                Staging::Refused(_) => {
                    first_refusal = Some(self.build_full_refusal(&publish)?);
                    break;
                }
            }
            publish.unstaged.pop_front();
        }
        match first_refusal {
            Some(refusal) => self.respond_to_publish(publish.request, Err(refusal)),
            None => self.ingest.uncommitted.push(publish),
        }
        Ok(())
    }

    /// Names the events of `publish` that are stored, so that the edge copies no repair of them.
    fn build_full_refusal(&self, publish: &Publish) -> Result<Refusal> {
        let (topic, mut stored_ids) = (publish.request.topic, Vec::new());
        for &id in &publish.ids {
            if self.writer.find_entry(&topic, id)?.is_some_and(|entry| entry.is_complete)
                && !self.writer.store().damaged.contains(topic, id)
            {
                stored_ids.push(id);
            }
        }
        Ok(if stored_ids.is_empty() { FULL } else { Refusal::AlreadyStored(stored_ids) })
    }

    fn park_publish(&mut self, publish: Publish, dependency: EventId, now: Time) -> Result<()> {
        let missing = self.list_missing_dependencies(&publish)?;
        let topic = publish.request.topic;
        if self.writer.find_entry(&topic, dependency)?.is_some() {
            self.ingest.missing_wraps_times.insert(topic, now);
        }
        let is_primary = self.topology.is_primary(&self.context.id, get_partition(&topic));
        if !is_primary
            || self.ingest.missing_wraps_times.contains_key(&topic)
            || self.writer.store().is_below_retention_watermark(&topic, dependency)?
        {
            // Copying the keys to a fallback replica takes time, complete ones may be unreachable,
            // and only members have an expired parent. Connected members have what they need, so
            // they get what cannot be saved yet.
            let live = publish.unstaged.iter().filter(|event| event.header().class != Class::Bulk);
            self.staged_pushes.extend(live.cloned());
        }
        if publish.has_fallback_replica {
            // The primary replicas acknowledge this during the pulls, so the receipt need not wait
            // for them.
            self.report_fallback(topic, false)?;
        }
        if !is_primary {
            self.pull_control_history(topic)?;
        }
        if self.ingest.requested_ids.insert(dependency) {
            self.pull_events(
                self.list_linked_primaries(&topic),
                topic,
                &missing,
                Purpose::Dependencies,
            )?;
        }
        self.respond_to_publish(publish.request, Err(Refusal::MissingDependencies(missing)));
        if self.ingest.parked_cost < MAX_PARKED_COST {
            self.ingest.parked_cost += publish.cost;
            self.ingest.park_count += 1;
            self.ingest.parked.insert((dependency, self.ingest.park_count), publish);
        }
        Ok(())
    }

    /// Lists the dependencies that are neither stored nor earlier in `publish`.
    fn list_missing_dependencies(&self, publish: &Publish) -> Result<Vec<EventId>> {
        let (mut seen, mut missing) = (BTreeSet::new(), Vec::new());
        for envelope in &publish.unstaged {
            for id in envelope.header().iter_dependencies().filter(|id| seen.insert(*id)) {
                if self.find_dependency(envelope, id)?.is_none() {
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

    pub(super) fn acknowledge_publishes(&mut self) -> Result<()> {
        std::mem::take(&mut self.ingest.uncommitted).iter().try_for_each(|it| self.sign_receipt(it))
    }

    fn sign_receipt(&mut self, publish: &Publish) -> Result<()> {
        let request @ PeerRequest { topic, .. } = publish.request;
        let (store_id, version) = (self.writer.store().id, self.find_quorum_version(&topic));
        let receipt = Receipt::sign(&self.context.key, store_id, version, &publish.ids);
        if publish.has_fallback_replica {
            let primaries = self.report_fallback(topic, true)?;
            self.send_to_router(RouterInput::FallbackReplicaReceipt {
                request,
                receipt,
                primaries,
            });
        } else {
            self.respond_to_publish(request, Ok(receipt));
        }
        Ok(())
    }

    /// Refuses every publish that may have lost staged events to a full disk. That includes the
    /// parked ones, whose receipts would cover the events before the one that waits.
    pub(super) fn refuse_uncommitted_publishes(&mut self) {
        let Ingest { parked, ready, uncommitted, .. } = std::mem::take(&mut self.ingest);
        for publish in uncommitted.into_iter().chain(ready).chain(parked.into_values()) {
            self.respond_to_publish(publish.request, Err(FULL));
        }
    }

    /// Forgets the parked publishes that have timed out. They have been refused already.
    pub(super) fn expire_parked_publishes(&mut self, now: Time) {
        self.ingest.requested_ids.clear();
        self.ingest.missing_wraps_times.retain(|_, time| now < *time + MISSING_WRAPS_MEMORY);
        let expired = self.ingest.parked.extract_if(.., |_, publish| publish.expires_at <= now);
        self.ingest.parked_cost -= expired.map(|(_, publish)| publish.cost).sum::<usize>();
    }

    fn respond_to_publish(
        &mut self,
        PeerRequest { peer, request_id, .. }: PeerRequest,
        result: std::result::Result<Receipt, Refusal>,
    ) {
        self.send_frame(peer, PeerFrame::Published { request_id, result });
    }
}
