//! A batch: events of one topic that are published together and receipted together.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::Discriminant;

use hoska_wire::fragment::MAX_INLINE_LENGTH;
use hoska_wire::frame::Refusal;
use hoska_wire::{Envelope, EventId, RelayId, Topic};

use crate::replica::{UploadPosition, UploadReport};
use crate::sync::Time;
use crate::sync::path::Path;
use crate::sync::work_table::{Priority, RequestKey};

/// A priority among batches, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Control,
    Urgent,
    Message,
    /// Events that relays have lost or never had.
    Repair,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 5] =
        [Self::Control, Self::Urgent, Self::Message, Self::Repair, Self::Bulk];

    pub fn priority(self) -> Priority {
        self as Priority
    }
}

/// Orders batches so that dependencies are sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BatchKey {
    pub lane: Lane,
    /// Zero, or one less than that of the batch whose missing dependencies this one supplies.
    pub depth: i32,
    pub sequence: u64,
}

/// One transmission of a batch.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub key: BatchKey,
    pub request: RequestKey,
}

#[derive(Clone, Copy)]
pub(super) enum BatchState {
    Ready,
    /// With the path of its latest request.
    InFlight(Path),
    /// Until this time, or until another batch of the topic gets a receipt.
    Waiting(Option<Time>),
}

impl BatchState {
    pub fn get_deadline(self) -> Option<Time> {
        if let Self::Waiting(time) = self { time } else { None }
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
    pub receipts: BTreeSet<RelayId>,
    pub has_paused_for_full_home: bool,
    pub has_met_overload: bool,
    pub missing_dependency_refusal_count: u32,
    /// What the replica was last told, because each report costs a commit.
    pub reported: (usize, Option<Discriminant<Refusal>>),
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
            receipts: BTreeSet::new(),
            has_paused_for_full_home: false,
            has_met_overload: false,
            missing_dependency_refusal_count: 0,
            reported: (0, None),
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

    /// Returns what the replica should learn, if anything is new.
    pub fn take_report(&mut self, refusal: Option<Refusal>) -> Option<UploadReport> {
        let (old_receipt_count, old_kind) = self.reported;
        let kind = refusal.as_ref().map(std::mem::discriminant).or(old_kind);
        self.reported = (self.receipts.len(), kind);
        (!self.is_repair() && self.reported != (old_receipt_count, old_kind)).then(|| {
            let relays = self.receipts.iter().copied().collect();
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
                if length <= max_length
                    && is_short(&envelope)
                    && run.last().is_some_and(is_short) =>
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
