//! Takes each publish from its arrival to its receipt. One that lacks a dependency is parked for a
//! short time, because the dependency is usually in transit from another edge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Class, Envelope, EventId, RelayId, Seal, Topic};

use super::Replica;
use super::pull::Purpose;
use super::staging::Staging;
use crate::cost::get_publish_cost;
use crate::endpoint::Time;
use crate::invitation_archive::{build_entry, get_archive_topic, is_archive_topic};
use crate::message::{ArchiveSource, Peer, PeerRequest, RouterInput};
use crate::protocol::{PeerFrame, PeerRequestId, parse_publish};
use crate::refusal::{FULL, OVERLOADED};
use crate::storage::Result;
use crate::topology::PartitionSet;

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
    /// The stored publishes whose receipts wait for the archive of a partition, by a serial number.
    unsigned: BTreeMap<(Partition, u64), Publish>,
    /// The archives that were copied from each peer during a catch-up. See [`ArchiveSource`].
    copied_archives: BTreeMap<RelayId, (PeerRequestId, PartitionSet)>,
}

struct Publish {
    request: PeerRequest,
    /// What the receipt covers.
    ids: Vec<EventId>,
    unstaged: VecDeque<Envelope>,
    is_backfill: bool,
    has_fallback_replica: bool,
    is_repair: bool,
    archive_sources: Vec<ArchiveSource>,
    cost: usize,
    expires_at: Time,
}

impl Ingest {
    pub fn remove_peer(&mut self, id: RelayId) {
        self.copied_archives.remove(&id);
    }

    fn list_uncopied_sources(&mut self, publish: &Publish) -> Vec<Peer> {
        let mut peers = Vec::new();
        for source in &publish.archive_sources {
            let copied = self.copied_archives.entry(source.peer.id).or_default();
            if copied.0 < source.request_id {
                *copied = (source.request_id, PartitionSet::default());
            }
            if !copied.1.contains(get_partition(&publish.request.topic)) {
                peers.push(source.peer);
            } else if source.is_complete {
                return Vec::new();
            }
        }
        peers
    }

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
        archive_sources: Vec<ArchiveSource>,
        now: Time,
    ) {
        let cost = get_publish_cost(encodings);
        self.send_to_router(RouterInput::Ingested { topic: request.topic, cost });
        let (topic, envelopes) = match parse_publish(encodings) {
            Ok(parsed) => parsed,
            Err(refusal) => return self.respond_to_publish(request, Err(refusal)),
        };
        let invitations = envelopes.iter().filter(|_| is_archive_topic(&request.topic));
        let entries = invitations.map(|invitation| build_entry(request.topic, invitation));
        let entries: Vec<Envelope> = match entries.collect() {
            Ok(entries) => entries,
            Err(refusal) => return self.respond_to_publish(request, Err(refusal)),
        };
        let partitions = self.active_fallback_replicas.get(&self.context.id);
        let is_active_fallback_replica =
            partitions.is_some_and(|set| set.contains(get_partition(&topic)));
        // The events of an inbox need no invitation.
        let is_for_inbox = matches!(envelopes[0].header().seal, Seal::Inbox { .. });
        let archive_sources = if is_for_inbox { Vec::new() } else { archive_sources };
        self.ingest.ready.push_back(Publish {
            // The edge may have named another topic than that of the events.
            request: PeerRequest { topic, ..request },
            ids: Receipt::list_covered_ids(&envelopes),
            is_backfill: is_active_fallback_replica && envelopes.len() >= MIN_BACKFILL_COUNT,
            has_fallback_replica,
            is_repair,
            archive_sources,
            unstaged: envelopes.into_iter().chain(entries).collect(),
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
                Staging::New if publish.is_repair => self.archive_notice(envelope)?,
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

    /// Archives `envelope` if it is an inbox event. A forwarding device cannot tell which are
    /// invitations or links.
    fn archive_notice(&mut self, envelope: &Envelope) -> Result<()> {
        let topic = envelope.topic();
        if matches!(envelope.header().seal, Seal::Inbox { .. })
            && let Ok(entry) = build_entry(get_archive_topic(get_partition(&topic)), envelope)
            && !self.is_redundant(&entry)?
        {
            self.stage_valid_event(&entry, false)?;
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
        self.request_archive(&publish)?;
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
        for publish in std::mem::take(&mut self.ingest.uncommitted) {
            if !self.request_archive(&publish)? {
                self.sign_receipt(&publish)?;
                continue;
            }
            let partition = get_partition(&publish.request.topic);
            if self.ingest.parked_cost < MAX_PARKED_COST {
                self.ingest.parked_cost += publish.cost;
                self.ingest.park_count += 1;
                self.ingest.unsigned.insert((partition, self.ingest.park_count), publish);
            } else {
                self.respond_to_publish(publish.request, Err(OVERLOADED));
            }
        }
        Ok(())
    }

    /// Pulls the invitations that the receipt for `publish` waits for, and returns whether it waits.
    /// Without its invitation, a new member would never find the events.
    fn request_archive(&mut self, publish: &Publish) -> Result<bool> {
        let peers = self.ingest.list_uncopied_sources(publish);
        let is_waiting = !peers.is_empty();
        self.pull_archive(peers, get_partition(&publish.request.topic)).map(|()| is_waiting)
    }

    /// Signs the receipts that have waited for the archive of `partition`.
    pub(super) fn finish_archive_copy(
        &mut self,
        source: RelayId,
        partition: Partition,
    ) -> Result<()> {
        self.ingest.copied_archives.entry(source).and_modify(|copied| copied.1.insert(partition));
        let keys = (partition, 0)..=(partition, u64::MAX);
        for (key, publish) in Vec::from_iter(self.ingest.unsigned.extract_if(keys, |_, _| true)) {
            if self.ingest.list_uncopied_sources(&publish).is_empty() {
                self.ingest.parked_cost -= publish.cost;
                self.sign_receipt(&publish)?;
            } else {
                self.ingest.unsigned.insert(key, publish);
            }
        }
        Ok(())
    }

    fn sign_receipt(&mut self, publish: &Publish) -> Result<()> {
        let receipt = Receipt::sign(&self.context.key, self.writer.store().id, None, &publish.ids);
        let request @ PeerRequest { topic, .. } = publish.request;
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
        let Ingest { parked, ready, uncommitted, unsigned, .. } = std::mem::take(&mut self.ingest);
        for publish in uncommitted
            .into_iter()
            .chain(ready)
            .chain(parked.into_values())
            .chain(unsigned.into_values())
        {
            self.respond_to_publish(publish.request, Err(FULL));
        }
    }

    /// Forgets the parked publishes that have timed out. They have been refused already.
    pub(super) fn expire_parked_publishes(&mut self, now: Time) {
        self.ingest.requested_ids.clear();
        self.ingest.missing_wraps_times.retain(|_, time| now < *time + MISSING_WRAPS_MEMORY);
        let expired = self.ingest.parked.extract_if(.., |_, publish| publish.expires_at <= now);
        self.ingest.parked_cost -= expired.map(|(_, publish)| publish.cost).sum::<usize>();
        let expired = self.ingest.unsigned.extract_if(.., |_, publish| publish.expires_at <= now);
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
