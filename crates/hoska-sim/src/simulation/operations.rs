//! What users do: manage groups and carry events in files.

use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use hoska_device::model::{DeviceId, NewGroup, Role, UserId};
use hoska_device::sync::Precondition;
use hoska_device::sync::store::LookupOutcomes;
use hoska_device::{Admission, Engine, Error};
use hoska_wire::{Envelope, Topic};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Simulation;
use super::observe::Outcome;
use crate::Violation;
use crate::check::admission::{
    check_roster, list_reachable_revocations, track_queued_grant, untrack_queued_grants,
};
use crate::check::ensure;
use crate::check::expectations::{Exclusion, ExclusionKind, GrantCall};
use crate::model::{Author, Id};
use crate::world::corrupt_envelope;

/// A little more than the time for which a device may delay a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);

impl Simulation {
    /// Seals a device's drafts and returns all its events, or nothing if the export fails.
    pub fn export_events(&mut self, device: usize) -> Result<Vec<Envelope>, Violation> {
        self.expectations.export_time = Some(self.get_time());
        self.expectations.exporting_device = Some(device);
        let outcome = self.call_engine(device, |engine| {
            let (mut cursor, mut envelopes) = (engine.start_export(0)?, Vec::new());
            loop {
                match engine.read_export(&mut cursor)? {
                    page if page.is_empty() => return Ok::<_, Error>(envelopes),
                    page => envelopes.extend(page),
                }
            }
        })?;
        self.expectations.exporting_device = None;
        Ok(if let Outcome::Accepted(envelopes) = outcome { envelopes } else { Vec::new() })
    }

    /// Imports events in one call. Those that no device has sealed count as forged.
    pub fn import_events(
        &mut self,
        device: usize,
        envelopes: &[Envelope],
    ) -> Result<(), Violation> {
        if let Some(record) = self.records.get(device) {
            self.expectations.import_times.insert(record.author.device, self.world.network.now);
        }
        let ids = envelopes.iter().map(Envelope::id);
        self.forged_ids
            .extend(ids.clone().filter(|id| self.history.find_event(Id(id.0)).is_none()));
        if let Outcome::Accepted(_) =
            self.call_engine(device, |engine| engine.import(envelopes.to_vec()))?
        {
            self.records[device].received_ids.extend(ids.map(|id| Id(id.0)));
        }
        Ok(())
    }

    pub(super) fn transfer_events(
        &mut self,
        from: usize,
        to: usize,
        percent: u32,
        is_corrupted: bool,
    ) -> Result<(), Violation> {
        let mut envelopes = self.export_events(from)?;
        let rng = &mut self.world.network.rng;
        envelopes.retain(|_| rng.random_range(0..100) < percent);
        for copy in envelopes.sample(rng, 3).cloned().collect::<Vec<_>>() {
            envelopes.extend(match is_corrupted {
                true => {
                    Envelope::parse(corrupt_envelope(copy.bytes(), rng, &mut self.forged_ids)).ok()
                }
                false => Some(copy),
            });
        }
        envelopes.shuffle(rng);
        let batch_length = envelopes.len().div_ceil(rng.random_range(1..=4)).max(1);
        envelopes.chunks(batch_length).try_for_each(|batch| self.import_events(to, batch))
    }

    pub(super) fn create_group(
        &mut self,
        device: usize,
        targets: &[usize],
        direct: bool,
    ) -> Result<(), Violation> {
        let contacts: Result<Vec<_>, _> =
            targets.iter().map(|&target| self.find_contact(target)).collect();
        let contacts = targets.iter().zip(contacts?);
        let (mut users, contacts): (Vec<_>, _) = contacts
            .filter_map(|(&target, contact)| {
                contact.map(|it| (self.records[target].author.user, it))
            })
            .unzip();
        users.extend(self.records.get(device).map(|record| record.author.user));
        let group = NewGroup { name: "group".into(), contacts, direct, predecessor: None };
        let Outcome::Accepted(mut admission) =
            self.call_engine(device, |engine| engine.prepare_group(&group))?
        else {
            return Ok(());
        };
        let (revoked, index) =
            (list_reachable_revocations(self, device, &users), self.groups.len());
        admission.lookups = self.wait_for_precondition(device, admission.to_precondition())?;
        self.call_engine(device, |engine| engine.create_prepared_group(&group, &admission))?;
        // A call that a crash has interrupted may have created the group too.
        for topic in self.records.get(device).iter().flat_map(|record| record.control_events.keys())
        {
            if !self.groups.contains(topic) {
                self.groups.push(*topic);
            }
        }
        check_roster(self, device, index, &revoked)
    }

    pub(super) fn grant(
        &mut self,
        device: usize,
        group: usize,
        target: usize,
        is_admin: bool,
    ) -> Result<(), Violation> {
        let (Some(contact), Some(&topic)) = (self.find_contact(target)?, self.groups.get(group))
        else {
            return Ok(());
        };
        let role = if is_admin { Role::Admin } else { Role::Member };
        let (user, mut admission) =
            (self.records[target].author.user, Admission::parse(&[contact])?);
        let revoked = list_reachable_revocations(self, device, &[user]);
        admission.lookups = self.wait_for_precondition(device, admission.to_precondition())?;
        if self.is_running(device) && !self.engine(device).is_caught_up(Topic(topic.0))? {
            self.wait_for_precondition(device, Precondition::CatchUp)?;
        }
        self.wait_for_round(device, topic)?;
        let outcome = self
            .call_engine(device, |engine| engine.admit_members(Topic(topic.0), &admission, role))?;
        // The device keeps a contact of its own user even if the call fails afterwards.
        if self.records.get(device).is_some_and(|record| record.author.user == user)
            && self.engine(device).get_identity()?.is_revoked
        {
            let contact_log = self.records[target].own_log.clone();
            self.records[device].own_log.merge(&contact_log);
        }
        if !matches!(outcome, Outcome::Refused) {
            let record = &mut self.records[device];
            let message_indexes = record.operations.keys().copied().collect();
            let call = GrantCall { device, group: topic, user, message_indexes };
            record.grant_calls.push(call.clone());
            self.expectations.grant_calls.push(call);
        }
        if let (Outcome::Accepted(()), Some(view)) = (outcome, self.find_view(device, group)) {
            if track_queued_grant(self, (device, group), user, is_admin, &revoked) {
                self.summary.count("grants queued behind drafts", 1);
                return Ok(());
            }
            let users = if is_admin { &view.admins } else { &view.members };
            let changes = self.engine(device).get_group(Topic(topic.0))?.queued_changes;
            let is_reported = changes.iter().filter(|it| it.user_id.0 == user.0).any(|it| {
                it.error.as_ref().is_some_and(|error| error.contains("concurrent removal or leave"))
            });
            let (record, history) = (&self.records[device], &self.history);
            let controls =
                || record.control_events[&topic].iter().map(|&id| (id, history.get_control(id)));
            let has_unknown_removal = || {
                controls().filter(|(_, it)| it.removes(user)).any(|(id, _)| {
                    let mut grants =
                        controls().filter(|(_, it)| it.author == record.author && it.grants(user));
                    grants.all(|(_, grant)| !grant.past.contains(&id))
                })
            };
            ensure!(
                users.contains(&user) || (is_reported && has_unknown_removal()),
                Soundness,
                "the grant of {user:?} by device {device} had no effect, and shows no error"
            );
            check_roster(self, device, group, &revoked)?;
        }
        Ok(())
    }

    pub(super) fn remove(
        &mut self,
        device: usize,
        group: usize,
        target: usize,
        has_recovery_key: bool,
    ) -> Result<(), Violation> {
        let Some((user, topic)) = self.find_user_and_topic(target, group) else { return Ok(()) };
        untrack_queued_grants(self, (device, group), user);
        let recovery_key = has_recovery_key.then(|| self.recovery_keys[&user].clone());
        let exclusion = Exclusion::new(self, ExclusionKind::Group(topic), device, user);
        let outcome = self.call_exclusion(exclusion, |engine| {
            engine.remove_member(Topic(topic.0), UserId(user.0), recovery_key.as_deref())
        })?;
        if let (Outcome::Accepted(()), Some(view)) = (outcome, self.find_view(device, group)) {
            self.summary.count("removals", 1);
            ensure!(
                !view.members.contains(&user)
                    || (user == self.records[device].author.user
                        && self.list_queued_users(device, topic).contains(&user)),
                Removal,
                "the removal of {user:?} by device {device} had no effect"
            );
        }
        Ok(())
    }

    pub(super) fn revoke_device(&mut self, device: usize, target: usize) -> Result<(), Violation> {
        let Some(Author { user, device: target }) =
            self.records.get(target).map(|record| record.author)
        else {
            return Ok(());
        };
        let exclusion = Exclusion::new(self, ExclusionKind::Devices, device, user);
        self.wait_for_precondition(device, Precondition::CatchUp)?;
        if let Outcome::Accepted(()) =
            self.call_exclusion(exclusion, |engine| engine.revoke_device(DeviceId(target.0)))?
        {
            self.summary.count("revocations", 1);
            self.records[device].revoked_devices.insert(target);
        }
        Ok(())
    }

    /// Makes the call that `exclusion` describes, and keeps `exclusion` unless the call is refused.
    pub(super) fn call_exclusion(
        &mut self,
        exclusion: Exclusion,
        call: impl FnOnce(&mut Engine) -> Result<(), Error> + Send,
    ) -> Result<Outcome<()>, Violation> {
        let device = exclusion.device;
        self.expectations.exclusions.push(exclusion);
        let outcome = self.call_engine(device, call)?;
        if let Outcome::Refused = outcome {
            self.expectations.exclusions.pop();
        }
        Ok(outcome)
    }

    /// Lets time pass until the device's client ends the wait, or the device is not running.
    fn wait_for_precondition(
        &mut self,
        device: usize,
        precondition: Precondition,
    ) -> Result<LookupOutcomes, Violation> {
        if !self.is_running(device) {
            return Ok(LookupOutcomes::new());
        }
        let ((sender, receiver), deadline) = (mpsc::channel(), self.get_time() + CALL_TIMEOUT);
        let callback = Box::new(move |outcomes| drop(sender.send(outcomes)));
        self.world.devices[device].start_wait(precondition, callback, &mut self.world.network);
        loop {
            let result = receiver.try_recv();
            if result != Err(TryRecvError::Empty) {
                return Ok(result.unwrap_or_default());
            }
            let has_run = self.advance(deadline)?;
            ensure!(has_run, Soundness, "device {device} delays a call past its timeout");
        }
    }

    /// Lets a device that has caught up compare the group before a grant, as the runtime does.
    pub(super) fn wait_for_round(&mut self, device: usize, topic: Id) -> Result<(), Violation> {
        const TIMEOUT: Duration = Duration::from_secs(5);
        const POLL_INTERVAL: Duration = Duration::from_millis(20);
        let (topic, deadline) = (Topic(topic.0), self.get_time() + TIMEOUT);
        // The grant itself reports an error.
        while self.get_time() < deadline
            && self.is_running(device)
            && matches!(self.engine(device).is_caught_up(topic), Ok(true))
            && matches!(self.engine(device).prepare_change(topic), Ok(false))
        {
            self.wait_for_precondition(device, Precondition::Delay(POLL_INTERVAL))?;
        }
        Ok(())
    }

    fn find_contact(&mut self, device: usize) -> Result<Option<String>, Violation> {
        let Some(node) = self.world.devices.get_mut(device) else { return Ok(None) };
        Ok(node.engine().get_identity()?.contact)
    }
}
