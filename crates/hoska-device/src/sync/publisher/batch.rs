//! A batch: events of one topic that are published together and receipted together.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::Discriminant;
use std::time::Duration;

use hoska_wire::frame::{Refusal, RequestId};
use hoska_wire::{Envelope, EventId, RelayId, Topic};

use super::ROUTE_COUNT;
use crate::replica::{UploadPosition, UploadReport};
use crate::sync::window::Departure;
use crate::sync::{ConnectionId, Time};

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
}

/// Orders batches so that dependencies are sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BatchKey {
    pub lane: Lane,
    /// Zero, or one less than that of the batch whose missing dependencies this one supplies.
    pub depth: i32,
    pub sequence: u64,
}

#[derive(Clone, Copy)]
pub(super) enum BatchState {
    Ready,
    InFlight {
        connection: ConnectionId,
        departure: Departure,
        timeout: Time,
        transfer: Transfer,
    },
    /// Until this time, or until another batch of the topic gets a receipt.
    Waiting(Option<Time>),
}

/// Whether a publish has left the device's uplink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Transfer {
    Unknown,
    /// The answer to this query will confirm it.
    Probed(RequestId),
    Confirmed,
}

impl BatchState {
    pub fn occupies_window(self) -> bool {
        matches!(self, Self::InFlight { transfer, .. } if transfer != Transfer::Confirmed)
    }

    pub fn get_connection(self) -> Option<ConnectionId> {
        match self {
            Self::InFlight { connection, .. } => Some(connection),
            Self::Ready | Self::Waiting(_) => None,
        }
    }

    pub fn get_deadline(self) -> Option<Time> {
        match self {
            Self::Ready => None,
            Self::InFlight { timeout, .. } => Some(timeout),
            Self::Waiting(time) => time,
        }
    }
}

pub(super) struct Batch {
    pub topic: Topic,
    pub envelopes: Vec<Envelope>,
    /// Empty unless the events come from the upload queue.
    pub positions: Vec<UploadPosition>,
    pub length: usize,
    pub state: BatchState,
    /// Selects the route.
    pub attempt: u32,
    /// Recent requests, oldest first. Their late receipts still count.
    pub requests: Vec<(ConnectionId, RequestId)>,
    pub receipts: BTreeSet<RelayId>,
    /// The edge that did not save this batch and gave no reason that the standby would share.
    pub failed_edge: Option<ConnectionId>,
    /// Whether its last timeout may have been due to a slow uplink.
    pub has_timed_out: bool,
    pub first_receipt_time: Option<Time>,
    pub has_paused_for_full_home: bool,
    pub missing_dependency_refusal_count: u32,
    /// The sum of the retry delays on the current route.
    pub overload_delay: Duration,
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
            attempt: 0,
            requests: Vec::new(),
            receipts: BTreeSet::new(),
            failed_edge: None,
            has_timed_out: false,
            first_receipt_time: None,
            has_paused_for_full_home: false,
            missing_dependency_refusal_count: 0,
            overload_delay: Duration::ZERO,
            reported: (0, None),
        }
    }

    /// Returns a batch of the selected events that is ready, and keeps the receipts and the route.
    pub fn select_events(&self, is_selected: impl Fn(&EventId) -> bool) -> Self {
        let indices = (0..self.envelopes.len()).filter(|it| is_selected(&self.envelopes[*it].id()));
        let envelopes = indices.clone().map(|index| self.envelopes[index].clone()).collect();
        let positions = indices.filter_map(|index| self.positions.get(index).copied()).collect();
        Self {
            attempt: self.attempt,
            receipts: self.receipts.clone(),
            missing_dependency_refusal_count: self.missing_dependency_refusal_count,
            ..Self::new(self.topic, envelopes, positions)
        }
    }

    /// Returns whether the events are not from the upload queue, so that they may be dropped.
    pub fn is_repair(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn is_long_retry(&self) -> bool {
        self.has_timed_out && self.length > super::MIN_WINDOW
    }

    pub fn is_seeking_second_relay(&self) -> bool {
        self.attempt > 0 && !self.receipts.is_empty()
    }

    /// Returns whether it is being delivered and no route has saved it, so that it yields to others.
    pub fn is_redundant(&self) -> bool {
        self.attempt >= ROUTE_COUNT && !self.receipts.is_empty()
    }

    pub fn get_route(&self) -> u32 {
        self.attempt % ROUTE_COUNT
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

/// Splits `envelopes` into runs of about `max_length` bytes.
pub(super) fn split_envelopes(envelopes: Vec<Envelope>, max_length: usize) -> Vec<Vec<Envelope>> {
    let (mut runs, mut length) = (Vec::<Vec<Envelope>>::new(), 0);
    for envelope in envelopes {
        length += envelope.bytes().len();
        match runs.last_mut() {
            Some(run) if length <= max_length => run.push(envelope),
            _ => {
                length = envelope.bytes().len();
                runs.push(vec![envelope]);
            }
        }
    }
    runs
}
