//! Changes of roles, names and devices, leaves without the recovery key, and readmissions.

use std::collections::BTreeSet;

use hoska_device::model::{BlockerKind, DeviceId, Role, UserId};
use hoska_wire::Topic;

use super::Simulation;
use super::observe::Outcome;
use crate::Violation;
use crate::check::admission::{track_queued_grant, untrack_queued_grants};
use crate::check::ensure;
use crate::check::expectations::{Exclusion, ExclusionKind, GrantCall};
use crate::model::{Id, View};

impl Simulation {
    /// Returns whether the events that `device` has applied make `target` a live device of `group`.
    pub fn is_in_roster(&mut self, device: usize, group: usize, target: usize) -> bool {
        let author = self.records[target].author;
        self.find_view(device, group).is_some_and(|view| view.roster.contains(&author))
    }

    pub(super) fn set_role(
        &mut self,
        device: usize,
        group: usize,
        target: usize,
        is_admin: bool,
    ) -> Result<(), Violation> {
        let Some((user, topic)) = self.find_user_and_topic(target, group) else { return Ok(()) };
        let role = if is_admin { Role::Admin } else { Role::Member };
        let call = |engine: &mut hoska_device::Engine| {
            engine.set_role(Topic(topic.0), UserId(user.0), role)
        };
        if is_admin {
            self.wait_for_round(device, topic)?;
        }
        untrack_queued_grants(self, (device, group), user);
        let outcome = if is_admin {
            self.record_regrant(device, topic, user);
            self.call_engine(device, call)?
        } else {
            let exclusion = Exclusion::new(self, ExclusionKind::Group(topic), device, user);
            self.call_exclusion(exclusion, call)?
        };
        let is_queued = is_admin
            && matches!(outcome, Outcome::Accepted(()))
            && track_queued_grant(self, (device, group), user, true, &[]);
        self.check_effect("role changes", (device, group), outcome, |view| {
            is_queued || view.admins.contains(&user) == is_admin
        })
    }

    pub(super) fn rename_group(&mut self, device: usize, group: usize) -> Result<(), Violation> {
        let Some(&topic) = self.groups.get(group) else { return Ok(()) };
        let name = format!("{device} at {:?}", self.get_time());
        let outcome =
            self.call_engine(device, |engine| engine.rename_group(Topic(topic.0), &name))?;
        self.check_effect("renames", (device, group), outcome, |view| view.name == name)
    }

    pub(super) fn close_group(&mut self, device: usize, group: usize) -> Result<(), Violation> {
        let Some(&topic) = self.groups.get(group) else { return Ok(()) };
        let outcome = self.call_engine(device, |engine| engine.close_group(Topic(topic.0)))?;
        self.check_effect("groups closed", (device, group), outcome, |view| view.is_closed)
    }

    pub(super) fn readmit_users(&mut self, device: usize, group: usize) -> Result<(), Violation> {
        let Some(view) = self.find_view(device, group) else { return Ok(()) };
        let topic = self.groups[group];
        let mut users = view.dropped_users.clone();
        if let Some(blocker) = self.find_blocker(device, group, BlockerKind::RevertedExclusion) {
            // Until that is decided, the device grants nobody else.
            users = blocker.user_ids.iter().map(|user| Id(user.0)).collect();
        }
        if users.is_empty() {
            return Ok(());
        }
        users.iter().for_each(|&user| self.record_regrant(device, topic, user));
        let ids = Vec::from_iter(users.iter().map(|user| UserId(user.0)));
        let outcome =
            self.call_engine(device, |engine| engine.readmit_users(Topic(topic.0), &ids))?;
        let mut queued_users = users.clone();
        queued_users.retain(|&user| {
            matches!(outcome, Outcome::Accepted(()))
                && track_queued_grant(self, (device, group), user, false, &[])
        });
        self.check_effect("readmissions", (device, group), outcome, |view| {
            users.is_subset(&(&view.members | &queued_users))
        })
    }

    pub(super) fn reset_devices(&mut self, device: usize, kept: &[usize]) -> Result<(), Violation> {
        let Some(user) = self.records.get(device).map(|record| record.author.user) else {
            return Ok(());
        };
        let records = kept.iter().filter_map(|&index| self.records.get(index));
        let kept = Vec::from_iter(records.map(|record| DeviceId(record.author.device.0)));
        let recovery_key = self.recovery_keys[&user].clone();
        let exclusion = Exclusion::new(self, ExclusionKind::Devices, device, user);
        let outcome =
            self.call_exclusion(exclusion, |engine| engine.reset_devices(&recovery_key, &kept))?;
        self.summary.count("resets", matches!(outcome, Outcome::Accepted(())).into());
        Ok(())
    }

    /// Lists the users whose grant or leave waits in the outbox of `device`.
    pub(crate) fn list_queued_users(&mut self, device: usize, topic: Id) -> BTreeSet<Id> {
        let node = self.world.devices.get_mut(device);
        let details = node.and_then(|node| node.engine().get_group(Topic(topic.0)).ok());
        let changes = details.into_iter().flat_map(|details| details.queued_changes);
        changes.filter(|change| change.error.is_none()).map(|change| Id(change.user_id.0)).collect()
    }

    pub(super) fn find_user_and_topic(&self, device: usize, group: usize) -> Option<(Id, Id)> {
        Some((self.records.get(device)?.author.user, *self.groups.get(group)?))
    }

    /// Records a grant of a former member, which may read the drafts from before it.
    pub(super) fn record_regrant(&mut self, device: usize, group: Id, user: Id) {
        let call = GrantCall { device, group, user, message_indexes: BTreeSet::new() };
        self.expectations.grant_calls.push(call);
    }

    /// Counts an accepted call as `name`, and checks the view of its device afterwards.
    pub(super) fn check_effect(
        &mut self,
        name: &'static str,
        (device, group): (usize, usize),
        outcome: Outcome<()>,
        has_effect: impl FnOnce(&View) -> bool,
    ) -> Result<(), Violation> {
        if let (Outcome::Accepted(()), Some(view)) = (outcome, self.find_view(device, group)) {
            self.summary.count(name, 1);
            ensure!(
                has_effect(&view),
                Soundness,
                "one of the {name} by device {device} had no effect"
            );
        }
        Ok(())
    }
}
