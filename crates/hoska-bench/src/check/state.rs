//! The checks of what a device showed when the run was over.

use std::collections::BTreeMap;

use hoska_device::model::Change;

use super::DeviceCheck;
use super::feed::TimedEntry;
use crate::record::{Entry, FinalState};
use crate::report::Promise;
use crate::schedule::{GroupIndex, Membership, UserIndex};

impl DeviceCheck<'_> {
    pub(super) fn check_final_state(&mut self, feed: &[TimedEntry]) {
        let Some(Entry::Final(state)) = self.record.last().and_then(|entries| entries.last())
        else {
            return self.add_violation(Promise::Integrity, format_args!("exited before the end"));
        };
        self.measurements.totals.received_bytes = state.received_bytes;
        self.measurements.totals.rejected_event_count = state.status.rejected;
        let snapshot_length = feed.partition_point(|(_, it)| it.sequence <= state.status.sequence);
        self.check_counts(state, &feed[..snapshot_length]);
        if self.schedule.get_device(self.device).revocation.is_none() {
            for membership in self.schedule.list_memberships(self.device) {
                self.check_group(state, membership, &feed[..snapshot_length]);
            }
        }
    }

    /// Checks that the status accounts for every event that the device has confirmed.
    fn check_counts(&mut self, FinalState { status, .. }: &FinalState, feed: &[TimedEntry]) {
        let applied_count =
            feed.iter().filter(|(_, it)| it.change == Change::Applied).count() as u64;
        if status.applied != applied_count {
            let description =
                format_args!("{status:?}, but the feed applies {applied_count} events");
            self.add_violation(Promise::Held, description);
        }
        // A restarted device imports the same orphans again.
        let imports: BTreeMap<usize, u64> = (self.iter_entries())
            .filter_map(|entry| match *entry {
                Entry::OrphansImported { timeline_index, count } => Some((timeline_index, count)),
                _ => None,
            })
            .collect();
        let orphan_count: u64 = imports.values().sum();
        if status.held + status.expired < orphan_count {
            let description = format_args!("{status:?} after importing {orphan_count} orphans");
            self.add_violation(Promise::Held, description);
        }
    }

    fn check_group(&mut self, state: &FinalState, membership: &Membership, feed: &[TimedEntry]) {
        let group = membership.group;
        let shown = state.groups.iter().find(|shown| shown.group == group);
        let expected_members = self.is_live(membership).then(|| self.list_members(group));
        if shown.map(|shown| &shown.members) != expected_members.as_ref() {
            let count = shown.map(|shown| shown.members.len());
            let expected_count = expected_members.map(|members| members.len());
            let description = format_args!(
                "shows other members of group {group} ({count:?}) than expected ({expected_count:?})"
            );
            self.add_violation(Promise::Convergence, description);
        }
        let Some(shown) = shown else { return };
        let messages =
            feed.iter().filter(|(_, it)| it.group == Some(group) && it.message.is_some());
        let set_hash = messages.fold(0_u64, |hash, (_, entry)| hash.wrapping_add(entry.event));
        if shown.set_hash != set_hash {
            let description =
                format_args!("lists other messages of group {group} than its feed has");
            self.add_violation(Promise::Convergence, description);
        }
        self.measurements.add_display_order(shown.set_hash, shown.order_hash);
    }

    fn is_live(&self, membership: &Membership) -> bool {
        let has_happened = |change| self.outcomes.has_happened(change, membership.group);
        membership.grant.is_none_or(has_happened) && !membership.removal.is_some_and(has_happened)
    }

    fn list_members(&self, group: GroupIndex) -> Vec<UserIndex> {
        let mut members = self.schedule.get_group(group).members.clone();
        members.retain(|&user| {
            self.schedule.find_membership(user, group).is_some_and(|it| self.is_live(it))
        });
        members.sort_unstable();
        members
    }
}
