//! A batch: events of one topic that are published together and receipted together.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hoska_wire::fragment::{MAX_INLINE_LENGTH, Manifest};
use hoska_wire::frame::{Refusal, RequestId, StoreId};
use hoska_wire::{Class, Envelope, Epoch, EventId, RelayId, Topic};

use super::repair::Bucket;
use crate::Time;
use crate::path::Path;
use crate::store::{UploadPosition, UploadReport};
use crate::work_table::{FragmentRange, Priority, RequestKey};

/// A priority among batches, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum UploadPriority {
    Control,
    Urgent,
    /// Control events and urgent messages from files and LAN peers.
    UrgentImport,
    /// The acknowledgments that exceed their share of `Control`.
    Acknowledgment,
    Message,
    /// Other events that relays have lost or never had, except chunks.
    Repair,
    BulkRepair,
    Bulk,
}

impl UploadPriority {
    pub const ALL: [Self; 8] = [
        Self::Control,
        Self::Urgent,
        Self::UrgentImport,
        Self::Acknowledgment,
        Self::Message,
        Self::Repair,
        Self::BulkRepair,
        Self::Bulk,
    ];

    /// Returns the buckets from which the priority takes repairs, unless it takes the upload queue.
    pub fn get_repair_buckets(self) -> Option<RangeInclusive<Bucket>> {
        let (first, last) = match self {
            Self::UrgentImport => (Class::Control, Class::Urgent),
            Self::Repair => (Class::Control, Class::Message),
            Self::BulkRepair => (Class::Bulk, Class::Bulk),
            Self::Control | Self::Urgent | Self::Acknowledgment | Self::Message | Self::Bulk => {
                return None;
            }
        };
        Some((first, Topic([0; 32]), 0)..=(last, Topic([u8::MAX; 32]), Epoch::MAX))
    }

    pub fn priority(self) -> Priority {
        self as Priority
    }
}

/// Orders batches so that dependencies are sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BatchKey {
    pub priority: UploadPriority,
    /// Zero, or one less than that of the batch whose missing dependencies this one supplies.
    pub depth: i32,
    pub sequence: u64,
}

impl BatchKey {
    /// Returns whether the batch is a repair that supplies no dependency of another.
    pub fn is_optional(self) -> bool {
        self.priority.get_repair_buckets().is_some() && self.depth == 0
    }
}

/// One request of an attempt.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub key: BatchKey,
    pub request: RequestKey,
    /// The bytes of events that it carries.
    pub length: usize,
    /// `None` for the publish itself. A `ResumeUpload` ends at offset 0.
    pub fragment: Option<FragmentRange>,
}

/// One transmission of a batch: its fragments, if it needs any, and then the publish.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub path: Path,
    pub first_request_id: RequestId,
    pub phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The relay has yet to state how much of the envelope it has.
    Resuming,
    /// With the offset of the next fragment.
    Uploading(u32),
    Published,
}

#[derive(Clone, Copy)]
pub(super) enum BatchState {
    Ready,
    /// With its latest attempt.
    InFlight(Attempt),
    /// Until this time, or until another batch of the topic gets a receipt.
    Waiting(Option<Time>),
}

impl BatchState {
    pub fn get_deadline(self) -> Option<Time> {
        if let Self::Waiting(time) = self { time } else { None }
    }

    pub fn get_attempt(self) -> Option<Attempt> {
        if let Self::InFlight(attempt) = self { Some(attempt) } else { None }
    }
}

pub(super) struct Batch {
    pub topic: Topic,
    pub envelopes: Vec<Envelope>,
    /// Empty unless the events come from the upload queue.
    pub positions: Vec<UploadPosition>,
    pub length: usize,
    pub state: BatchState,
    /// The relays through which it has failed in this pass over all of them.
    pub tried_relays: Vec<RelayId>,
    pub pass_count: u32,
    /// The relay to try first.
    pub preferred_relay: Option<RelayId>,
    /// Recent requests, oldest first. Their late receipts still count.
    pub requests: Vec<RequestKey>,
    pub receipts: BTreeMap<RelayId, StoreId>,
    /// Set once its only envelope travels in fragments.
    pub manifest: Option<Manifest>,
    /// The relay that has last acknowledged a fragment, and the length that it has.
    pub upload_source: Option<(RelayId, u32)>,
    pub last_refusal: Option<Refusal>,
    pub missing_dependency_refusal_count: u32,
    /// The number of receipts that the store was last told of.
    pub reported_count: usize,
}

impl Batch {
    pub fn new(topic: Topic, envelopes: Vec<Envelope>, positions: Vec<UploadPosition>) -> Self {
        Self {
            topic,
            length: envelopes.iter().map(|envelope| envelope.bytes().len()).sum(),
            envelopes,
            positions,
            state: BatchState::Ready,
            tried_relays: Vec::new(),
            pass_count: 0,
            preferred_relay: None,
            requests: Vec::new(),
            receipts: BTreeMap::new(),
            manifest: None,
            upload_source: None,
            last_refusal: None,
            missing_dependency_refusal_count: 0,
            reported_count: 0,
        }
    }

    /// Returns a batch of the selected events that is ready, and keeps the receipts and the route.
    pub fn select_events(&self, is_selected: impl Fn(&EventId) -> bool) -> Self {
        let indices =
            (0..self.envelopes.len()).filter(|index| is_selected(&self.envelopes[*index].id()));
        let envelopes = indices.clone().map(|index| self.envelopes[index].clone()).collect();
        let positions = indices.filter_map(|index| self.positions.get(index).copied()).collect();
        Self {
            tried_relays: self.tried_relays.clone(),
            pass_count: self.pass_count,
            preferred_relay: self.preferred_relay,
            receipts: self.receipts.clone(),
            missing_dependency_refusal_count: self.missing_dependency_refusal_count,
            ..Self::new(self.topic, envelopes, positions)
        }
    }

    /// Returns whether the events are not from the upload queue, so that they may be dropped.
    pub fn is_repair(&self) -> bool {
        self.positions.is_empty()
    }

    /// Returns whether it is being delivered and no route has saved it, so that it yields to others.
    pub fn is_redundant(&self) -> bool {
        self.pass_count > 0 && !self.receipts.is_empty()
    }

    /// Returns whether no replica has stored it, and the last one was full.
    pub fn is_refused_as_full(&self) -> bool {
        self.receipts.is_empty() && matches!(self.last_refusal, Some(Refusal::Full { .. }))
    }

    /// Records `refusal`, and returns a report only if anything is new, because each costs a commit.
    pub fn take_report(&mut self, refusal: Option<Refusal>) -> Option<UploadReport> {
        let get_kind = |refusal: &Option<Refusal>| refusal.as_ref().map(std::mem::discriminant);
        let is_new = self.reported_count != self.receipts.len()
            || (refusal.is_some() && get_kind(&refusal) != get_kind(&self.last_refusal));
        self.reported_count = self.receipts.len();
        self.last_refusal = refusal.clone().or(self.last_refusal.take());
        (is_new && !self.is_repair()).then(|| {
            let relays = self.receipts.clone();
            UploadReport { positions: self.positions.clone(), relays, refusal }
        })
    }

    pub fn list_ids(&self) -> Vec<EventId> {
        self.envelopes.iter().map(Envelope::id).collect()
    }
}

/// Orders `envelopes` so that each follows those of its dependencies that are among them.
pub(super) fn sort_topologically(envelopes: Vec<Envelope>) -> Vec<Envelope> {
    let mut remaining: BTreeMap<EventId, Envelope> =
        envelopes.into_iter().map(|envelope| (envelope.id(), envelope)).collect();
    let (mut sorted, mut stack) = (Vec::with_capacity(remaining.len()), Vec::new());
    while let Some(envelope) = stack.pop().or_else(|| remaining.pop_first().map(|entry| entry.1)) {
        let dependency = envelope.header().iter_dependencies().find_map(|id| remaining.remove(&id));
        match dependency {
            Some(dependency) => stack.extend([envelope, dependency]),
            None => sorted.push(envelope),
        }
    }
    sorted
}

/// Splits `envelopes` into runs of about `max_length` bytes. One that needs fragments is alone.
pub(super) fn split_envelopes(envelopes: Vec<Envelope>, max_length: usize) -> Vec<Vec<Envelope>> {
    let is_short = |envelope: &Envelope| envelope.bytes().len() <= MAX_INLINE_LENGTH;
    let (mut runs, mut length) = (Vec::<Vec<Envelope>>::new(), 0);
    for envelope in envelopes {
        length += envelope.bytes().len();
        match runs.last_mut() {
            Some(run)
                if is_short(&envelope)
                    && run.last().is_some_and(|last| {
                        is_short(last) && (length <= max_length || envelope.is_key_after(last))
                    }) =>
            {
                run.push(envelope)
            }
            _ => {
                length = envelope.bytes().len();
                runs.push(vec![envelope]);
            }
        }
    }
    runs
}
