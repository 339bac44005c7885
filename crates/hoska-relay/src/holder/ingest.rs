//! Stages events whose dependencies are stored. A publish that lacks one is parked for a short
//! time, because the dependency is usually on its way from another edge.
//!
//! A member cannot recompute the wraps of key events that precede its grant, and a stand-in may have
//! no other source. So a key event is stored even without all its wraps, which suffices for the
//! control events that depend on it. No receipt covers such a copy and no message is stored under
//! it, or an edge could strip the wraps and have unreadable events reported as saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::{Class, Envelope, EventId, Seal, Topic};

use super::offer::record_change;
use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::{FULL, Peer, RouterInput, get_publish_cost, parse_publish};
use crate::protocol::{PeerFrame, PeerRequestId};
use crate::store::Bucket;

/// As long as the edge waits for receipts.
const PARK_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PARKED_COST: usize = 32 << 20;
const MAX_REPORTED_DEPENDENCIES: usize = 256;
/// Members fill an empty stand-in with history that most subscribers have. So the messages of a
/// publish with this many events are not pushed there, and subscribers compare instead.
const MIN_BACKFILL_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Ingest {
    /// The topics with messages that were stored without a push in this maintenance interval.
    pub backfilled_topics: BTreeSet<Topic>,
    /// By the dependency that each waits for, and a serial number.
    parked: BTreeMap<(EventId, u64), Publish>,
    parked_cost: usize,
    park_count: u64,
    /// The dependencies that were requested in this maintenance interval.
    requested_ids: BTreeSet<EventId>,
    /// The publishes that can be staged further.
    ready: VecDeque<Publish>,
    /// The publishes that are entirely staged or stored.
    uncommitted: Vec<Publish>,
}

struct Publish {
    peer: Peer,
    request_id: PeerRequestId,
    topic: Topic,
    /// What the receipt covers.
    ids: Vec<EventId>,
    unstaged: VecDeque<Envelope>,
    is_backfill: bool,
    cost: usize,
    expires_at: Time,
}

/// The result of [`Holder::stage_event`].
pub(super) enum Staging {
    /// The event is part of the next commit.
    New,
    /// The event was staged or stored before.
    Known,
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
    ) {
        let cost = get_publish_cost(encodings);
        self.send_to_router(RouterInput::Ingested { topic, cost });
        match parse_publish(encodings) {
            Ok((topic, envelopes)) => {
                let partitions = self.substitutes.get(&self.context.id);
                let is_backfill = envelopes.len() >= MIN_BACKFILL_COUNT
                    && partitions.is_some_and(|it| it.contains(get_partition(&topic)));
                let (ids, unstaged) = (Receipt::list_covered_ids(&envelopes), envelopes.into());
                let expires_at = now + PARK_TIMEOUT;
                let publish = Publish {
                    peer,
                    request_id,
                    topic,
                    ids,
                    unstaged,
                    is_backfill,
                    cost,
                    expires_at,
                };
                self.ingest.ready.push_back(publish);
            }
            Err(refusal) => {
                self.send(peer, PeerFrame::Published { request_id, result: Err(refusal) })
            }
        }
    }

    /// Stages the new publishes, and the parked ones whose dependency has been staged.
    pub(super) fn stage_publishes(&mut self, now: Time) -> Result<()> {
        while let Some(mut publish) = self.ingest.ready.pop_front() {
            loop {
                let Some(envelope) = publish.unstaged.front() else {
                    self.ingest.uncommitted.push(publish);
                    break;
                };
                let is_live = !publish.is_backfill || envelope.header().class != Class::Message;
                let staging = self.stage_event(envelope, is_live)?;
                if !is_live && matches!(staging, Staging::New) {
                    self.ingest.backfilled_topics.insert(publish.topic);
                }
                match staging {
                    Staging::New | Staging::Known => drop(publish.unstaged.pop_front()),
                    Staging::MissingDependency(id) => break self.park_publish(publish, id, now)?,
                    Staging::Refused(refusal) => break self.respond(&publish, Err(refusal)),
                }
            }
        }
        Ok(())
    }

    /// Adds an event to the next commit. With `is_live`, subscribers receive it after that.
    pub(super) fn stage_event(&mut self, envelope: &Envelope, is_live: bool) -> Result<Staging> {
        let (topic, id) = (envelope.topic(), envelope.id());
        let is_complete = envelope.is_complete();
        let is_redundant = self.writer.find_entry(&topic, id)?.is_some_and(|stored| {
            match stored.is_complete == is_complete {
                true => !self.writer.store().damaged.contains(topic, id),
                false => stored.is_complete,
            }
        });
        if is_redundant || self.context.is_omitted(envelope) {
            return Ok(Staging::Known);
        }
        if let Some(obstacle) = self.find_obstacle(envelope)? {
            return Ok(obstacle);
        }
        let position = self.writer.stage(envelope)?;
        record_change(&mut self.staged_changes, (topic, Some(Bucket::of(envelope))), position);
        self.note_replaced(topic, id);
        if !is_complete {
            self.repairs.note_missing_wraps(topic, id);
        } else if is_live && envelope.header().class != Class::Bulk {
            self.staged_pushes.push(envelope.clone());
        }
        for (_, publish) in self.ingest.parked.extract_if((id, 0)..=(id, u64::MAX), |_, _| true) {
            self.ingest.parked_cost -= publish.cost;
            self.ingest.ready.push_back(publish);
        }
        Ok(Staging::New)
    }

    /// Checks only what every device also requires, or devices could hold an event that no relay
    /// accepts. The epoch matters because it decides which devices download the event.
    fn find_obstacle(&self, envelope: &Envelope) -> Result<Option<Staging>> {
        if self.is_full() {
            return Ok(Some(Staging::Refused(FULL)));
        }
        let header = envelope.header();
        let mut epochs = Vec::new();
        for id in header.iter_dependencies() {
            match self.find_dependency(envelope, id)? {
                // Retention keeps a message only for the replies to it.
                Some(bucket)
                    if bucket.class != Class::Control
                        && (header.class == Class::Control || header.key_id() == Some(id)) =>
                {
                    let reason = format!(
                        "dependency {id} of event {} is not a control event",
                        envelope.id()
                    );
                    return Ok(Some(Staging::Refused(Refusal::Invalid(reason))));
                }
                Some(bucket) => epochs.push(u64::from(bucket.epoch)),
                None => return Ok(Some(Staging::MissingDependency(id))),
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
            Staging::Refused(Refusal::Invalid(reason))
        }))
    }

    /// Returns the bucket of the event `id`, if the stored copy satisfies `dependent`.
    fn find_dependency(&self, dependent: &Envelope, id: EventId) -> Result<Option<Bucket>> {
        let needs_wraps = dependent.header().class != Class::Control;
        let entry = self.writer.find_entry(&dependent.topic(), id)?;
        Ok(entry.filter(|entry| entry.is_complete || !needs_wraps).map(|entry| entry.bucket))
    }

    fn park_publish(&mut self, publish: Publish, dependency: EventId, now: Time) -> Result<()> {
        let missing = self.list_missing_dependencies(&publish)?;
        let is_home = self.topology.is_home(&self.context.id, get_partition(&publish.topic));
        if !is_home {
            // A stand-in starts without the group's keys, and copying them takes time or is
            // impossible. Connected members have them, so it delivers what it cannot save yet.
            let live = publish.unstaged.iter().filter(|event| event.header().class != Class::Bulk);
            self.staged_pushes.extend(live.cloned());
            self.pull_control_history(publish.topic, now)?;
        }
        if self.ingest.requested_ids.insert(dependency) {
            self.pull_events(publish.topic, &missing, now)?;
        }
        self.respond(&publish, Err(Refusal::MissingDependencies(missing)));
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

    pub(super) fn acknowledge_publishes(&mut self) {
        for publish in std::mem::take(&mut self.ingest.uncommitted) {
            self.respond(&publish, Ok(Receipt::sign(&self.context.key, &publish.ids)));
        }
    }

    /// Refuses every publish that may have lost staged events to a full disk. That includes the
    /// parked ones, whose receipts would cover the events before the one that waits.
    pub(super) fn refuse_uncommitted_publishes(&mut self) {
        let Ingest { parked, ready, uncommitted, .. } = std::mem::take(&mut self.ingest);
        for publish in uncommitted.into_iter().chain(ready).chain(parked.into_values()) {
            self.respond(&publish, Err(FULL));
        }
    }

    /// Forgets the parked publishes that have timed out. They have been refused already.
    pub(super) fn expire_parked(&mut self, now: Time) {
        self.ingest.requested_ids.clear();
        let expired = self.ingest.parked.extract_if(.., |_, publish| publish.expires_at <= now);
        self.ingest.parked_cost -= expired.map(|(_, publish)| publish.cost).sum::<usize>();
    }

    fn respond(&mut self, publish: &Publish, result: std::result::Result<Receipt, Refusal>) {
        self.send(publish.peer, PeerFrame::Published { request_id: publish.request_id, result });
    }
}
