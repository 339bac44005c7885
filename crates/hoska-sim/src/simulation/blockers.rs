//! The calls by which users decide about blocked drafts and missed messages.

use hoska_device::model::{BlockerKind, SealingBlocker, UnsyncedSealing};
use hoska_wire::Topic;

use super::Simulation;
use super::observe::Outcome;
use crate::Violation;
use crate::check::admission::exempt_queued_grants;
use crate::model::Id;

impl Simulation {
    /// Returns the blocker that `device` shows for `group`, if it has this `kind`.
    pub(crate) fn find_blocker(
        &mut self,
        device: usize,
        group: usize,
        kind: BlockerKind,
    ) -> Option<SealingBlocker> {
        let topic = Topic(self.groups.get(group).filter(|_| self.is_running(device))?.0);
        self.engine(device).find_sealing_blocker(topic).ok()?.filter(|blocker| blocker.kind == kind)
    }

    pub(super) fn restore_gaps(&mut self, device: usize, group: usize) -> Result<(), Violation> {
        let Some(&topic) = self.groups.get(group) else { return Ok(()) };
        let outcome =
            self.call_engine(device, |engine| engine.restore_absent_users(Topic(topic.0)))?;
        let users = match outcome {
            Outcome::Accepted(users) => {
                self.summary.count("members restored", users.len() as u64);
                Vec::from_iter(users.iter().map(|user| Id(user.0)))
            }
            Outcome::Refused => Vec::new(),
            Outcome::Unknown => self.records.iter().map(|record| record.author.user).collect(),
        };
        users.into_iter().for_each(|user| self.record_regrant(device, topic, user));
        Ok(())
    }

    pub(super) fn set_unsynced_sealing(
        &mut self,
        device: usize,
        group: usize,
        is_held: bool,
    ) -> Result<(), Violation> {
        let Some(&topic) = self.groups.get(group) else { return Ok(()) };
        let setting = if is_held { UnsyncedSealing::Hold } else { UnsyncedSealing::Allow };
        let outcome = self
            .call_engine(device, |engine| engine.set_unsynced_sealing(Topic(topic.0), setting))?;
        self.check_effect("changes of unsynced_sealing", (device, group), outcome, |view| {
            view.is_held == is_held
        })
    }

    pub(super) fn dismiss_keys(&mut self, device: usize, group: usize) -> Result<(), Violation> {
        if self.find_blocker(device, group, BlockerKind::UnopenedKey).is_none() {
            return Ok(());
        }
        let topic = self.get_group_id(group);
        let outcome = self.call_engine(device, |engine| {
            let keys = engine.get_group(topic)?.unopened_keys;
            engine.dismiss_keys(topic, &keys)
        })?;
        self.summary.count("dismissals of keys", matches!(outcome, Outcome::Accepted(())).into());
        Ok(())
    }

    pub(super) fn override_lookups(
        &mut self,
        device: usize,
        group: usize,
    ) -> Result<(), Violation> {
        let Some(blocker) = self.find_blocker(device, group, BlockerKind::IncompleteLookup) else {
            return Ok(());
        };
        let (topic, users) = (self.get_group_id(group), &blocker.user_ids);
        exempt_queued_grants(
            self,
            (device, group),
            &Vec::from_iter(users.iter().map(|it| Id(it.0))),
        );
        let outcome = self.call_engine(device, |engine| engine.override_lookups(topic, users))?;
        self.summary.count("lookups overridden", matches!(outcome, Outcome::Accepted(())).into());
        Ok(())
    }
}
