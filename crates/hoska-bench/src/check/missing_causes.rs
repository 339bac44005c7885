//! Why a device has not applied one saved message.
//!
//! Only its sender's record has the event of a send, and those of all sends would be too many to
//! exchange. So recipients first list the sends that they lack, and senders then describe those.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hoska_device::model::Change;
use serde::{Deserialize, Serialize};

use super::Outcomes;
use super::feed::TimedEntry;
use crate::record::{Entry, FeedRecord, FinalState, Record};
use crate::report::MissingCause;
use crate::schedule::{DeviceIndex, Schedule, SendIndex};
use crate::text::EventKey;

/// Every node gets the events of this many. The causes of further ones stay unknown.
const MAX_SEND_COUNT: usize = 10_000;

/// The sends that some device of their group has not applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MissingSends {
    indexes: BTreeSet<SendIndex>,
    /// The event of each, and its dependencies.
    events: BTreeMap<SendIndex, (EventKey, Vec<EventKey>)>,
}

impl MissingSends {
    /// Collects the saved sends that are sealed for `device`, and that its `record` lacks.
    pub fn collect_indexes(
        schedule: &Schedule,
        outcomes: &Outcomes,
        device: DeviceIndex,
        record: &Record,
    ) -> Self {
        let applied: HashSet<_> = iter_messages(record).map(|(send, _)| send).collect();
        let (mut indexes, revocation) = (BTreeSet::new(), schedule.get_device(device).revocation);
        for membership in schedule.list_memberships(device) {
            indexes.extend(schedule.get_group(membership.group).sends.iter().filter(|&&send| {
                let is_before_send = |change| outcomes.is_sealed_after(schedule, send, change);
                !applied.contains(&send)
                    && outcomes.get_unsaved_cause(send).is_none()
                    && membership.has_access(revocation, &is_before_send)
            }));
        }
        Self { indexes, ..Self::default() }
    }

    /// Collects the events of those missing sends that `device` has made.
    pub fn collect_events(
        &self,
        schedule: &Schedule,
        device: DeviceIndex,
        record: &Record,
    ) -> Self {
        let events = iter_messages(record)
            .filter(|(send, _)| {
                self.indexes.contains(send) && schedule.get_send(*send).device == device
            })
            .map(|(send, entry)| (send, (entry.event, entry.dependencies.clone())));
        Self { events: events.collect(), ..Self::default() }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.indexes.extend(other.indexes);
        while self.indexes.len() > MAX_SEND_COUNT {
            self.indexes.pop_last();
        }
        self.events.extend(other.events);
        self
    }

    /// Returns why a device that ended with `changes` and `state` has not applied `send`.
    pub(super) fn find_cause(
        &self,
        send: SendIndex,
        changes: &HashMap<EventKey, Change>,
        state: &FinalState,
    ) -> MissingCause {
        let Some((event, dependencies)) = self.events.get(&send) else {
            return MissingCause::EventNotRecorded;
        };
        let is_applied = |id| matches!(changes.get(id), Some(Change::Applied | Change::Opaque));
        match changes.get(event) {
            Some(Change::Expired) => MissingCause::RecipientExpiredEvent,
            Some(_) => MissingCause::RecipientCannotReadEvent,
            None if !dependencies.iter().all(is_applied) => {
                MissingCause::RecipientLacksDependencies
            }
            None if dependencies.iter().any(|id| state.missing_keys.contains(id)) => {
                MissingCause::RecipientLacksKey
            }
            None => MissingCause::NotReceived,
        }
    }
}

/// Returns the last outcome of each event in `feed`.
pub(super) fn index_changes(feed: &[TimedEntry]) -> HashMap<EventKey, Change> {
    let entries = feed.iter().filter(|(_, entry)| entry.change != Change::Flagged);
    entries.map(|(_, entry)| (entry.event, entry.change)).collect()
}

fn iter_messages(record: &Record) -> impl Iterator<Item = (SendIndex, &FeedRecord)> {
    record.iter().flatten().filter_map(|entry| match entry {
        Entry::Feed(entry) => Some((entry.message?.send, entry)),
        _ => None,
    })
}
