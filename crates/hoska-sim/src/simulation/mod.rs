//! Performs steps in the world, and runs the checkers on what devices report.

mod administration;
mod blockers;
mod devices;
mod faults;
mod observe;
mod operations;
mod queries;
mod record;
mod sends;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_device::Limits;
use hoska_wire::EventId;
pub(crate) use record::{Record, SendCall};
pub use summary::Summary;

use crate::check::delivery_deadline::{Deadlines, has_open_deadlines, update_deadlines};
use crate::check::expectations::{self, Expectations};
use crate::check::{self, Seal};
use crate::model::{History, Id};
use crate::scenario::{Setup, Step};
use crate::world::{Disk, World};
use crate::{LateDeliveries, Promise, Verbosity, Violation};

/// After the last repair, a run waits this much longer than the deadline for late deliveries.
const MAX_FINAL_DELAY: Duration = Duration::from_secs(90);

/// A world in which every promise is checked after every step and every commit of a device.
pub struct Simulation {
    pub(crate) world: World,
    pub(crate) history: History,
    /// What each device has reported.
    pub(crate) records: Vec<Record>,
    pub(crate) groups: Vec<Id>,
    pub(crate) sends: Vec<SendCall>,
    /// Each authored event, with what its author had applied.
    pub(crate) seals: BTreeMap<Id, Seal>,
    /// The events that a device has reported as saved.
    pub(crate) saved_ids: BTreeSet<Id>,
    /// The events whose last copy on an honest relay a fault has destroyed.
    pub(crate) destroyed_ids: BTreeSet<Id>,
    /// Imported envelopes that no device has sealed.
    pub(crate) forged_ids: BTreeSet<EventId>,
    pub(crate) deadlines: Deadlines,
    pub(crate) expectations: Expectations,
    /// When the untrusted relay last stopped discarding events.
    pub(crate) discard_end_time: Duration,
    pub(crate) summary: Summary,
    pub(crate) limits: Limits,
    backups: BTreeMap<usize, (Disk, Record)>,
    recovery_keys: BTreeMap<Id, String>,
    forks: BTreeSet<usize>,
    destroyed_devices: BTreeSet<usize>,
}

impl Simulation {
    /// Starts the relays.
    pub fn new(setup: &Setup, verbosity: Verbosity) -> Self {
        let mut limits = Limits::default();
        limits.max_held_per_topic = setup.max_held_per_topic.unwrap_or(limits.max_held_per_topic);
        limits.max_released_count = setup.max_released_count.unwrap_or(limits.max_released_count);
        limits.orphan_lifetime =
            setup.orphan_lifetime_ms.map_or(limits.orphan_lifetime, Duration::from_millis);
        Self {
            world: World::new(setup, verbosity),
            history: History::default(),
            records: Vec::new(),
            groups: Vec::new(),
            sends: Vec::new(),
            seals: BTreeMap::new(),
            saved_ids: BTreeSet::new(),
            destroyed_ids: BTreeSet::new(),
            forged_ids: BTreeSet::new(),
            deadlines: Deadlines::default(),
            expectations: Expectations::default(),
            discard_end_time: Duration::ZERO,
            summary: Summary::default(),
            limits,
            backups: BTreeMap::new(),
            recovery_keys: BTreeMap::new(),
            forks: BTreeSet::new(),
            destroyed_devices: BTreeSet::new(),
        }
    }

    /// Performs one step. A late delivery is not an error here; see [`Self::check_deadlines`].
    pub fn perform(&mut self, step: Step) -> Result<(), Violation> {
        self.world.trace.print(self.get_time(), || format!("{step:?}"));
        expectations::record_step(self, &step);
        if let Step::Wait(_) = step {
            return self.dispatch_step(step);
        }
        update_deadlines(self);
        self.dispatch_step(step)?;
        self.deadlines.mark_stale();
        update_deadlines(self);
        Ok(())
    }

    /// Returns the deliveries that have been late so far.
    pub fn find_late_deliveries(&self) -> Option<LateDeliveries> {
        self.deadlines.find_late_deliveries()
    }

    /// Returns an error if any delivery has been late so far.
    pub fn check_deadlines(&self) -> Result<(), Violation> {
        let Some(deliveries) = self.find_late_deliveries() else { return Ok(()) };
        let violation = Promise::DeliveryDeadline.report(deliveries.to_string());
        Err(Violation { late_deliveries: Some(Box::new(deliveries)), ..violation })
    }

    fn dispatch_step(&mut self, step: Step) -> Result<(), Violation> {
        match step {
            Step::Wait(delay_ms) => self.wait(Duration::from_millis(delay_ms)),
            Step::CreateUser => self.create_user(),
            Step::LinkDevice(device) => self.link_device(device),
            Step::RecoverUser(device) => self.recover_user(device),
            Step::Revoke { device, target } => self.revoke_device(device, target),
            Step::CreateGroup { device, targets, is_direct } => {
                self.create_group(device, &targets, is_direct)
            }
            Step::Grant { device, group, target, is_admin } => {
                self.grant(device, group, target, is_admin)
            }
            Step::Remove { device, group, target } => self.remove(device, group, target, true),
            Step::Leave { device, group } => self.remove(device, group, device, false),
            Step::SetRole { device, group, target, is_admin } => {
                self.set_role(device, group, target, is_admin)
            }
            Step::Rename { device, group } => self.rename_group(device, group),
            Step::Close { device, group } => self.close_group(device, group),
            Step::Readmit { device, group } => self.readmit_users(device, group),
            Step::RestoreGaps { device, group } => self.restore_gaps(device, group),
            Step::SetUnsyncedSealing { device, group, is_held } => {
                self.set_unsynced_sealing(device, group, is_held)
            }
            Step::DismissKeys { device, group } => self.dismiss_keys(device, group),
            Step::OverrideLookups { device, group } => self.override_lookups(device, group),
            Step::ResetDevices { device, kept } => self.reset_devices(device, &kept),
            Step::Send { device, group, count, parent, is_urgent } => {
                self.send_messages(device, group, count, parent, is_urgent)
            }
            Step::Flood { device, group, count, text_length } => {
                self.flood_group(device, group, count, text_length)
            }
            Step::Resend(message) => self.resend_message(message),
            Step::Transfer { from, to, percent, is_corrupted } => {
                self.transfer_events(from, to, percent, is_corrupted)
            }
            fault => self.inject_fault(fault),
        }
    }

    /// Repairs every fault but the untrusted relay, waits ten seconds and makes the final checks.
    /// It reports late deliveries only if no other promise is violated.
    pub fn finish(&mut self) -> Result<Summary, Violation> {
        loop {
            for step in self.list_repairs() {
                self.perform(step)?;
            }
            let repair_time = self.get_time();
            self.perform(Step::Wait(check::DELIVERY_TIMEOUT.as_millis() as u64))?;
            // A relay may only now have made the commit during which its power fails.
            if self
                .world
                .relays
                .iter()
                .all(|relay| relay.failure_time.is_none_or(|time| time < repair_time))
            {
                break;
            }
        }
        self.wait_for_final_state()?;
        self.check_deadlines()?;
        self.summary.count("simulated seconds", self.get_time().as_secs());
        for log in self.world.relays.iter().map(|relay| &relay.overload_log) {
            self.summary.count("refusals for overload", log.refusal_counts.values().sum());
            self.summary.count("checkpoints", log.checkpoint_count);
            self.summary.count("relays that filled a socket", (log.max_queue_length > 0).into());
        }
        self.summary.trace_hash = self.world.trace.get_hash();
        Ok(self.summary.clone())
    }

    /// Waits until nothing is due, and makes the final checks.
    pub(crate) fn wait_for_final_state(&mut self) -> Result<(), Violation> {
        update_deadlines(self);
        let end_time = self.get_time() + MAX_FINAL_DELAY;
        while self.get_time() < end_time
            && (has_open_deadlines(self) || expectations::check_synced_state(self).is_err())
        {
            self.perform(Step::Wait(1000))?;
        }
        check::check_final_state(self)
    }

    fn wait(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.get_time() + duration;
        while self.advance(end_time)? {}
        Ok(())
    }

    /// Runs until a device has run and returns true, or until `limit` and returns false.
    pub(crate) fn advance(&mut self, limit: Duration) -> Result<bool, Violation> {
        loop {
            let update_time = self.deadlines.get_next_update_time();
            if let Some((device, result)) = self.world.advance(limit.min(update_time)) {
                return self.observe_commit(device, result).map(|_| true);
            }
            if update_time > limit {
                return Ok(false);
            }
            update_deadlines(self);
        }
    }
}
