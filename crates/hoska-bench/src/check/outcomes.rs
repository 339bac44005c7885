//! What became of a device's own operations.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hoska_device::model::{Change, Membership};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use serde::{Deserialize, Serialize};

use super::DeviceCheck;
use crate::clock::{Micros, RunClock};
use crate::record::{Entry, FeedRecord, Record};
use crate::report::{MissingCause, Promise};
use crate::schedule::{
    Change as ScheduledChange, ChangeIndex, ChangeKind, DeviceIndex, GroupIndex, Schedule,
    SendIndex,
};
use crate::text::EventKey;

/// The facts that the checker of one shard needs from the records of the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    /// The event with which a change entered a group.
    change_events: BTreeMap<(ChangeIndex, GroupIndex), EventKey>,
    /// The revocations whose calls succeeded.
    revocations: BTreeSet<ChangeIndex>,
    /// The scheduled sends that were never reported as saved, and how far each got.
    unsaved: BTreeMap<SendIndex, MissingCause>,
    /// When the sends of devices with outages were first reported as saved. Those of all devices
    /// would be too many to exchange.
    save_times: BTreeMap<SendIndex, Micros>,
    /// When each send first failed with the error that its sender was removed.
    removal_error_times: BTreeMap<SendIndex, Micros>,
    /// The pairs in which the sender sealed the message before applying a change with an earlier
    /// scheduled time, or after applying one with a later time.
    reordered: BTreeSet<(SendIndex, ChangeIndex)>,
}

impl Outcomes {
    /// Collects the changes that a device made, and the results of its `sends`, which are sorted.
    pub fn collect_operations(
        schedule: &Schedule,
        clock: RunClock,
        sends: &[SendIndex],
        record: &Record,
    ) -> Self {
        let unsaved = sends.iter().map(|&send| (send, MissingCause::SendNotCalled)).collect();
        let mut outcomes = Self { unsaved, ..Self::default() };
        for entry in record.iter().flatten() {
            match *entry {
                Entry::Changed { change, group, event } => {
                    outcomes.change_events.entry((change, group)).or_insert(event);
                }
                Entry::Revoked { change } => _ = outcomes.revocations.insert(change),
                Entry::Saved { send, time, .. } => {
                    let is_first = outcomes.unsaved.remove(&send).is_some();
                    let sender = schedule.get_device(schedule.get_send(send).device);
                    if is_first && !sender.outages.is_empty() {
                        outcomes.save_times.insert(send, time - clock.origin);
                    }
                }
                Entry::Sending { send, .. } => {
                    outcomes.update_cause(send, MissingCause::SendNotSaved)
                }
                Entry::Refused { send, .. } => {
                    outcomes.update_cause(send, MissingCause::SendRefused)
                }
                Entry::Failed { send, time, ref error } => {
                    outcomes.update_cause(send, MissingCause::SendFailed);
                    if error.ends_with(Membership::Removed.describe()) {
                        outcomes.removal_error_times.entry(send).or_insert(time - clock.origin);
                    }
                }
                Entry::Feed(ref entry)
                    if entry.message.is_some_and(|it| sends.binary_search(&it.send).is_ok()) =>
                {
                    outcomes.record_revocations(schedule, entry)
                }
                _ => {}
            }
        }
        outcomes
    }

    /// Records the key of the device's own message as the event of each earlier revocation that has
    /// none, because nothing that the revoking device seals after the call may reach its target.
    fn record_revocations(&mut self, schedule: &Schedule, entry: &FeedRecord) {
        let Some(message) = entry.message else { return };
        let send = schedule.get_send(message.send);
        let Some(&key) = entry.dependencies.iter().find(|&&id| Some(id) != message.parent) else {
            return;
        };
        for &index in &schedule.get_group(send.group).changes {
            let change = schedule.get_change(index);
            if matches!(change.kind, ChangeKind::Revoke { .. })
                && change.actor == send.device
                && change.time < send.time
            {
                self.change_events.entry((index, send.group)).or_insert(key);
            }
        }
    }

    fn update_cause(&mut self, send: SendIndex, cause: MissingCause) {
        self.unsaved.entry(send).and_modify(|current| *current = cause);
    }

    /// Collects a device's reordered sends. `self` must have the operations of all devices.
    pub fn collect_reorderings(
        &self,
        schedule: &Schedule,
        device: DeviceIndex,
        record: &Record,
    ) -> Self {
        let (mut applied, mut reordered) = (HashSet::new(), BTreeSet::new());
        // A device applies its own message when it seals it, so its feed shows what it knew then.
        for entry in record.last().into_iter().flatten() {
            let Entry::Feed(entry) = entry else { continue };
            let Some(message) = entry.message else {
                applied.extend((entry.change == Change::Applied).then_some(entry.event));
                continue;
            };
            let send = schedule.sends.get(message.send as usize);
            let Some(send) = send.filter(|send| send.device == device) else { continue };
            for &change in &schedule.get_group(send.group).changes {
                // A removal binds its own device from the call on, although it may be sealed later.
                let scheduled = schedule.get_change(change);
                let is_bound = matches!(scheduled.kind, ChangeKind::Remove { .. })
                    && scheduled.actor == device
                    && scheduled.time <= send.time;
                if let Some(event) = self.change_events.get(&(change, send.group))
                    && !is_bound
                    && applied.contains(event) != (schedule.get_change(change).time <= send.time)
                {
                    reordered.insert((message.send, change));
                }
            }
        }
        Self { reordered, ..Self::default() }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.change_events.extend(other.change_events);
        self.revocations.extend(other.revocations);
        self.unsaved.extend(other.unsaved);
        self.save_times.extend(other.save_times);
        self.removal_error_times.extend(other.removal_error_times);
        self.reordered.extend(other.reordered);
        self
    }

    /// Returns `None` if `send` was saved.
    pub fn get_unsaved_cause(&self, send: SendIndex) -> Option<MissingCause> {
        self.unsaved.get(&send).copied()
    }

    /// Returns when `send` failed because of its sender's removal. Returns `None` if it was saved,
    /// if it had another error, or if no event removed the sender.
    pub fn find_removal_error_time(&self, schedule: &Schedule, send: SendIndex) -> Option<Micros> {
        let scheduled = schedule.get_send(send);
        let user = schedule.get_device(scheduled.device).user;
        let removal = schedule.find_membership(user, scheduled.group)?.removal?;
        let time = *self.removal_error_times.get(&send)?;
        (self.unsaved.contains_key(&send) && self.has_happened(removal, scheduled.group))
            .then_some(time)
    }

    /// Returns the time from which `send` is known to be reachable without its sender.
    pub fn get_save_time(&self, send: SendIndex) -> Micros {
        self.save_times.get(&send).copied().unwrap_or(Micros::MAX)
    }

    pub fn find_change_event(&self, change: ChangeIndex, group: GroupIndex) -> Option<EventKey> {
        self.change_events.get(&(change, group)).copied()
    }

    pub fn has_revocation(&self, change: ChangeIndex) -> bool {
        self.revocations.contains(&change)
    }

    pub fn has_happened(&self, change: ChangeIndex, group: GroupIndex) -> bool {
        self.change_events.contains_key(&(change, group))
    }

    /// Returns true if the sender had applied `change` when it sealed `send`.
    pub fn is_sealed_after(
        &self,
        schedule: &Schedule,
        send: SendIndex,
        change: ChangeIndex,
    ) -> bool {
        let scheduled = schedule.get_send(send);
        let is_scheduled_after = schedule.get_change(change).time <= scheduled.time;
        self.has_happened(change, scheduled.group)
            && is_scheduled_after != self.reordered.contains(&(send, change))
    }
}

impl DeviceCheck<'_> {
    /// Checks that each send was saved on enough relays or got an explicit error.
    pub(super) fn check_sends(&mut self) {
        let (mut started, mut answered) = (BTreeSet::new(), BTreeSet::new());
        let [mut saved, mut refused, mut unsynced] = [(); 3].map(|()| HashSet::new());
        let (schedule, origin, device) = (self.schedule, self.clock.origin, self.device);
        for entry in self.iter_entries() {
            match *entry {
                Entry::Sending { send, time } if started.insert(send) => {
                    let scheduled_time = schedule.get_send(send).time;
                    if scheduled_time >= 0 && schedule.get_device(device).outages.is_empty() {
                        self.measurements.send_lag.record(time - origin - scheduled_time);
                    }
                }
                Entry::Saved { send, time, relay_count } if saved.insert(send) => {
                    answered.insert(send);
                    if time >= origin {
                        let window = schedule.get_window(time - origin);
                        self.measurements.get_window(window).saved_count += 1;
                    }
                    if relay_count < SAVED_RECEIPT_COUNT {
                        let description =
                            format_args!("send {send} is saved on {relay_count} relays");
                        self.add_violation(Promise::Saved, description);
                    }
                }
                Entry::Refused { send, time, ref error } if refused.insert(send) => {
                    answered.insert(send);
                    if time >= origin {
                        let window = schedule.get_window(time - origin);
                        self.measurements.get_window(window).add_refusal(error);
                    }
                }
                Entry::SealedUnsynced { send } if unsynced.insert(send) => {
                    let window = schedule.get_window(schedule.get_send(send).time);
                    self.measurements.get_window(window).sealed_unsynced_count += 1;
                }
                Entry::Failed { send, ref error, .. } => {
                    answered.insert(send);
                    self.measurements
                        .failures
                        .add(|| format!("device {device}, send {send}: {error}"));
                }
                Entry::OperationFailed { ref error, .. } => {
                    self.measurements.failures.add(|| format!("device {device}: {error}"));
                }
                _ => {}
            }
        }
        for send in started.difference(&answered) {
            let description = format_args!("send {send} is neither saved nor refused");
            self.add_violation(Promise::RefuseNeverLose, description);
        }
    }

    /// Checks that each of the device's grants and removals has an event or an explicit error. One
    /// without an event entitles and excludes nobody in the other checks.
    pub(super) fn check_changes(&mut self) {
        let changes = (0..).zip(&self.schedule.changes).filter(|(_, it)| it.actor == self.device);
        let lacks_event = |&(index, change): &(ChangeIndex, &ScheduledChange)| match change.kind {
            ChangeKind::Grant { group, .. } | ChangeKind::Remove { group, .. } => {
                !self.outcomes.has_happened(index, group)
            }
            ChangeKind::Link { .. } | ChangeKind::Revoke { .. } => false,
        };
        for (index, _) in changes.filter(lacks_event).collect::<Vec<_>>() {
            let is_error = |entry: &Entry| matches!(*entry, Entry::OperationFailed { change, .. } if change == Some(index));
            if !self.iter_entries().any(is_error) {
                let description = format_args!("change {index} has neither an event nor an error");
                self.add_violation(Promise::RefuseNeverLose, description);
            }
        }
    }
}
