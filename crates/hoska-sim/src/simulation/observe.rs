//! Reads what a device has committed, right after each time that it has run.

use hoska_device::model::{Change, EventId, FeedEntry, MAX_PAGE_LENGTH, OperationState};
use hoska_device::sync::store::SyncStore;
use hoska_device::{Engine, Error};

use super::Simulation;
use crate::check::{
    admission, at_most_once, dependencies, expectations, held, refusal, removal, saved,
};
use crate::model::{Body, Id};
use crate::scenario::CrashKind;
use crate::world::Committed;
use crate::{Promise, Violation};

/// How a call has ended.
pub(super) enum Outcome<T> {
    Accepted(T),
    /// It has returned an error, and must have had no effect.
    Refused,
    /// The process has died during the call, before or after its commit.
    Unknown,
}

impl Simulation {
    /// Calls the engine of a running device, and observes the device afterwards.
    pub(super) fn call_engine<T: Send>(
        &mut self,
        device: usize,
        call: impl FnOnce(&mut Engine) -> Result<T, Error> + Send,
    ) -> Result<Outcome<T>, Violation> {
        Ok(self.call_engine_concurrently(device, vec![call])?.remove(0))
    }

    /// Like [`Self::call_engine`], for calls that queue up and so share one fsync.
    pub(super) fn call_engine_concurrently<T: Send>(
        &mut self,
        device: usize,
        calls: Vec<impl FnOnce(&mut Engine) -> Result<T, Error> + Send>,
    ) -> Result<Vec<Outcome<T>>, Violation> {
        let indexes = 0..calls.len();
        if !self.is_running(device) {
            return Ok(indexes.map(|_| Outcome::Refused).collect());
        }
        let result = self.world.devices[device].call(&mut self.world.network, |engine| {
            calls.into_iter().map(|call| call(engine)).collect::<Vec<_>>()
        });
        let Some(results) = self.observe_commit(device, result)? else {
            return Ok(indexes.map(|_| Outcome::Unknown).collect());
        };
        let observe_result = |result| match result {
            Ok(value) => Ok(Outcome::Accepted(value)),
            Err(error) => self.observe_error(device, &error).map(|()| Outcome::Refused),
        };
        results.into_iter().map(observe_result).collect()
    }

    /// Returns the value of a group commit, or `None` if the device has crashed meanwhile.
    pub(super) fn observe_commit<T>(
        &mut self,
        device: usize,
        result: Result<Committed<T>, Error>,
    ) -> Result<Option<T>, Violation> {
        if self.world.devices[device].pending_crash.is_some() && result.is_ok() {
            // A read commits due maintenance, which the crash can hit. The next read reports other
            // errors.
            _ = self.engine(device).get_status();
        }
        let node = &self.world.devices[device];
        if let Some(kind) = node.pending_crash.filter(|_| node.disk.has_halted()) {
            self.summary.count("device crashes during a commit", 1);
            return self.crash_device(device, kind).map(|()| None);
        }
        let Committed { value, work_error } = result?;
        work_error.iter().try_for_each(|error| self.observe_error(device, error))?;
        self.observe_device(device)?;
        Ok(Some(value))
    }

    fn observe_error(&mut self, device: usize, error: &Error) -> Result<(), Violation> {
        self.world.trace.print(self.get_time(), || format!("  device {device}: {error}"));
        refusal::check_error(self, device, error)
    }

    /// Ends a device's process, and checks what its store has after recovery.
    pub(super) fn crash_device(&mut self, device: usize, kind: CrashKind) -> Result<(), Violation> {
        self.world.trace.print(self.get_time(), || format!("  device {device} crashes"));
        self.world.devices[device].crash(kind, &mut self.world.network);
        self.recover_device(device)
    }

    pub(super) fn recover_device(&mut self, device: usize) -> Result<(), Violation> {
        self.world.devices[device].open_store(&mut self.world.network.rng)?;
        let feed = read_feed(self.engine(device), 0)?;
        at_most_once::check_recovered_feed(self, device, &feed)?;
        self.observe_device(device)?;
        self.observe_operations(device)?;
        held::check_states(self, device)
    }

    pub(super) fn observe_device(&mut self, device: usize) -> Result<(), Violation> {
        let status = self.engine(device).get_status()?;
        let previous = std::mem::replace(&mut self.records[device].status, status);
        if status == previous {
            return Ok(());
        }
        let last_sequence = self.records[device].get_last_sequence();
        let entries = read_feed(self.engine(device), last_sequence)?;
        self.record_authored_events(device, &entries)?;
        for entry in entries {
            self.records[device].record_sent_report(Id(entry.event_id.0), &mut self.history);
            self.observe_entry(device, entry)?;
        }
        self.records[device].record_effective_removals(&self.history, true);
        if status.pending_exclusions > 0 || previous.pending_exclusions > 0 {
            expectations::binding::record_pending_exclusions(self, device)?;
        }
        if status.unsaved > 0 || previous.unsaved > 0 {
            self.observe_operations(device)?;
        }
        admission::check_queued_grants(self, device)
    }

    /// An applied event that the model does not know yet is the device's own.
    fn record_authored_events(
        &mut self,
        device: usize,
        entries: &[FeedEntry],
    ) -> Result<(), Violation> {
        let applied = entries.iter().filter(|entry| entry.change == Change::Applied);
        let mut ids: Vec<_> = applied.map(|entry| entry.event_id).collect();
        ids.retain(|id| self.history.find_event(Id(id.0)).is_none() && !self.is_forged(*id));
        if ids.is_empty() {
            return Ok(());
        }
        let envelopes = self.engine(device).serve_peers(|engine| engine.load_envelopes(&ids))?;
        let encodings = envelopes.iter().map(|envelope| &envelope.bytes()[..]);
        let result = self.history.add_events(self.records[device].author.device, encodings);
        result.map_err(|cause| Promise::Soundness.report(format!("device {device}: {cause}")))
    }

    fn observe_entry(&mut self, device: usize, entry: FeedEntry) -> Result<(), Violation> {
        let (id, now) = (Id(entry.event_id.0), self.get_time());
        self.world.trace.add_bytes(now, &id.0);
        if let Some(event) = self.history.find_event(id).filter(|_| !self.seals.contains_key(&id)) {
            self.world.trace.print(now, || format!("  device {device} seals {}", event.describe()));
            let seal = removal::check_seal(self, device, event)?;
            let mut call_index = None;
            if let Body::Message { .. } = event.body {
                let index = at_most_once::find_send_call(self, device, event)?;
                self.sends[index].events.push(id);
                // A fork can seal a draft that another device has accepted.
                call_index = (self.sends[index].device == device).then_some(index);
            }
            self.deadlines.add_event(event, call_index);
            self.seals.insert(id, seal);
            if call_index.is_some() {
                expectations::record_message(self, device, id);
                expectations::binding::record_seal(self, device, id);
            }
            self.summary.count("events authored", 1);
        } else {
            let reason = entry.reason.as_deref().unwrap_or_default();
            self.world
                .trace
                .print(now, || format!("  device {device}: {:?} {id:?} {reason}", entry.change));
        }
        at_most_once::check_entry(self, device, &entry)?;
        dependencies::check_entry(self, device, &entry)?;
        let name = match entry.change {
            Change::Applied => "feed entries: applied",
            Change::Opaque => "feed entries: opaque",
            Change::Rejected => "feed entries: rejected",
            Change::Expired => "feed entries: expired",
            Change::Flagged => "feed entries: flagged",
        };
        self.summary.count(name, 1);
        self.deadlines.mark_stale();
        self.records[device].add_entry(entry, &self.history, now);
        expectations::check_mark(self, device, id)
    }

    pub(crate) fn observe_operations(&mut self, device: usize) -> Result<(), Violation> {
        let operations = self.records[device].operations.iter();
        let is_open = |state| matches!(state, OperationState::Queued | OperationState::Sealed);
        let open = operations
            .filter(|(_, (_, state))| is_open(*state))
            .map(|(index, entry)| (*index, *entry));
        for (index, (operation_id, state)) in open.collect::<Vec<_>>() {
            let operation = self.engine(device).get_operation(operation_id).map_err(|error| {
                Promise::Refusal
                    .report(format!("device {device} has lost message {index}: {error}"))
            })?;
            refusal::check_operation(self, device, index, state, &operation)?;
            removal::check_hold(self, &operation)?;
            expectations::binding::record_operation(self, &operation);
            if operation.state == OperationState::Saved {
                self.world.trace.print(self.get_time(), || {
                    format!("  device {device}: message {index} is saved")
                });
                saved::check_receipts(self, &operation)?;
            }
            self.records[device].operations.insert(index, (operation_id, operation.state));
        }
        Ok(())
    }

    pub(crate) fn is_forged(&self, id: EventId) -> bool {
        self.forged_ids.contains(&id)
            || self.world.relays.iter().any(|relay| relay.forged_ids.contains(&id))
    }
}

fn read_feed(engine: &mut Engine, mut after: u64) -> Result<Vec<FeedEntry>, Error> {
    let mut entries = Vec::new();
    while after < engine.get_feed_sequence() {
        let page = engine.read_feed(after, MAX_PAGE_LENGTH)?;
        after = page.last().map_or(u64::MAX, |entry| entry.sequence);
        entries.extend(page);
    }
    Ok(entries)
}
