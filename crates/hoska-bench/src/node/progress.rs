//! Tracks how far a node's clients are, to end each phase. The checker does not rely on it.

use std::sync::{Mutex, MutexGuard, PoisonError};

use super::Layout;
use crate::clock::Micros;
use crate::device::plan::Progress;
use crate::schedule::{DeviceIndex, HISTORY_TIME, Schedule, SendIndex};

/// One entry for each device of the node, in the order of [`Tracker::list_devices`].
pub struct Tracker {
    devices: Vec<DeviceIndex>,
    sends: Vec<Vec<SendIndex>>,
    /// The messages that the device should have after the history, and at the end.
    expected_counts: Vec<(u64, u64)>,
    progress: Vec<Mutex<Progress>>,
}

impl Tracker {
    pub fn new(schedule: &Schedule, layout: &Layout) -> Self {
        let is_local =
            |&device: &DeviceIndex| layout.is_local_user(schedule.get_device(device).user);
        let devices: Vec<_> = (0..schedule.devices.len() as DeviceIndex).filter(is_local).collect();
        let mut sends = vec![Vec::new(); devices.len()];
        for (index, send) in (0..).zip(&schedule.sends) {
            if let Ok(slot) = devices.binary_search(&send.device) {
                sends[slot].push(index);
            }
        }
        let expected_counts = devices.iter().map(|&it| predict_counts(schedule, it)).collect();
        let progress = devices.iter().map(|_| Mutex::default()).collect();
        Self { devices, sends, expected_counts, progress }
    }

    pub fn list_devices(&self) -> &[DeviceIndex] {
        &self.devices
    }

    pub fn list_sends(&self, slot: usize) -> &[SendIndex] {
        &self.sends[slot]
    }

    pub fn lock_progress(&self, slot: usize) -> MutexGuard<'_, Progress> {
        self.progress[slot].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn has_history(&self, slot: usize) -> bool {
        let progress = self.lock_progress(slot);
        progress.has_sent_history && progress.message_count >= self.expected_counts[slot].0
    }

    pub fn is_complete(&self) -> bool {
        self.expected_counts.iter().enumerate().all(|(slot, &(_, expected_count))| {
            let progress = self.lock_progress(slot);
            progress.has_sent_all && progress.message_count >= expected_count
        })
    }

    pub fn count_messages(&self) -> u64 {
        (0..self.devices.len()).map(|slot| self.lock_progress(slot).message_count).sum()
    }

    pub fn describe_deliveries(&self) -> String {
        let expected_count: u64 = self.expected_counts.iter().map(|counts| counts.1).sum();
        format!("{} of about {expected_count} messages applied on this node", self.count_messages())
    }
}

fn predict_counts(schedule: &Schedule, index: DeviceIndex) -> (u64, u64) {
    let device = schedule.get_device(index);
    let get_time = |change| schedule.get_change(change).time;
    let (mut history_count, mut total_count) = (0, 0);
    for membership in schedule.list_memberships(index) {
        let sends = &schedule.get_group(membership.group).sends;
        let count_before = |time| sends.partition_point(|&it| schedule.get_send(it).time < time);
        let start = membership.grant.map_or(HISTORY_TIME, get_time);
        let end = membership.removal.into_iter().chain(device.revocation).map(get_time).min();
        total_count += count_before(end.unwrap_or(Micros::MAX)).saturating_sub(count_before(start));
        if membership.grant.is_none() && !schedule.is_absent(index) {
            let history = sends[..count_before(0)].iter();
            history_count +=
                history.filter(|&&it| !schedule.is_absent(schedule.get_send(it).device)).count();
        }
    }
    (history_count as u64, total_count as u64)
}
