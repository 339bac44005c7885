//! Faults, their repair, and changes of the relay directory.

use std::sync::Arc;
use std::time::Duration;

use hoska_relay::storage::{MemoryStorage, Storage};
use rand::RngExt;

use super::Simulation;
use crate::Violation;
use crate::check::{expectations, held, saved};
use crate::scenario::{CrashKind, Misbehavior, Node, RelayLimits, Step};
use crate::world::{Link, ProcessState};

/// The operator keeps at least this many relays in service.
const MIN_RELAY_COUNT: usize = 3;

impl Simulation {
    pub(super) fn inject_fault(&mut self, step: Step) -> Result<(), Violation> {
        let node = match step {
            Step::SetOffline { device, .. }
            | Step::SkewClock { device, .. }
            | Step::ForkBackup(device)
            | Step::Destroy(device) => Some(Node::Device(device)),
            Step::WipeRelay(relay)
            | Step::CorruptLog(relay)
            | Step::SetRelayLimits(relay, _)
            | Step::SetCommitDuration(relay, _)
            | Step::DrainRelay(relay)
            | Step::RemoveRelay(relay) => Some(Node::Relay(relay)),
            Step::BackUp(node)
            | Step::RollBack(node)
            | Step::Crash(node, _)
            | Step::CrashAfter(node, ..)
            | Step::Pause(node)
            | Step::Start(node)
            | Step::SetFreeSpace(node, _)
            | Step::ResetConnections(node) => Some(node),
            _ => None,
        };
        if let Some(node) = node.filter(|&node| self.is_instant_fault(node, &step)) {
            self.deadlines.record_instant_fault(node, &step, self.world.network.now);
        }
        match node {
            Some(Node::Device(device)) if self.is_usable(device) => {
                self.inject_device_fault(device, step)?
            }
            Some(Node::Relay(relay)) if self.is_listed(relay) => {
                self.inject_relay_fault(relay, step)
            }
            Some(_) => {}
            None => self.change_network(step),
        }
        self.world.network.retransmit();
        Ok(())
    }

    /// Lists the steps that end the current faults, and cancels the crashes that have not happened.
    pub(super) fn list_repairs(&mut self) -> Vec<Step> {
        let mut steps = vec![Step::Heal];
        steps.extend(self.world.network.links.keys().map(|&node| Step::SetLink(node, None)));
        for (device, node) in self.world.devices.iter_mut().enumerate() {
            node.disk.halt_after(None);
            node.pending_crash = None;
            let index = Node::Device(device);
            steps.extend(node.disk.is_limited().then_some(Step::SetFreeSpace(index, None)));
            steps.extend((node.state != ProcessState::Running).then_some(Step::Start(index)));
            steps.extend(node.is_offline.then_some(Step::SetOffline { device, is_offline: false }));
        }
        for (relay, node) in self.world.relays.iter().enumerate() {
            let index = Node::Relay(relay);
            let (is_slow, limits) = (!node.commit_duration.is_zero(), RelayLimits::default());
            steps.extend(is_slow.then_some(Step::SetCommitDuration(relay, 0)));
            steps.extend((node.limits != limits).then_some(Step::SetRelayLimits(relay, limits)));
            steps.extend(node.is_full.then_some(Step::SetFreeSpace(index, None)));
            steps.extend((node.state != ProcessState::Running).then_some(Step::Start(index)));
        }
        steps
    }

    fn change_network(&mut self, step: Step) {
        match step {
            Step::Partition(side, direction) => {
                self.world.network.partition = Some((side, direction))
            }
            Step::CutLinks(node, peers) => self.world.network.cut = Some((node, peers)),
            Step::Heal => (self.world.network.partition, self.world.network.cut) = (None, None),
            Step::SetLink(node, Some(profile)) => {
                self.world.network.links.insert(node, Link::new(profile));
            }
            Step::SetLink(node, None) => _ = self.world.network.links.remove(&node),
            Step::SetRetention(seconds) => {
                self.world.operator.directory.retention_seconds = Some(seconds);
                self.publish_directory();
            }
            Step::AddRelay => {
                // Only the new relay has the directory that lists it.
                self.world.add_relays(1);
            }
            Step::SetMisbehavior(misbehavior) => {
                let now = self.get_time();
                for relay in self.world.relays.iter_mut().filter(|relay| relay.is_untrusted) {
                    if relay.misbehavior == Some(Misbehavior::Discard) {
                        self.discard_end_time = now;
                    }
                    relay.set_misbehavior(misbehavior);
                }
            }
            _ => unreachable!("{step:?} concerns one node"),
        }
    }

    fn inject_device_fault(&mut self, device: usize, step: Step) -> Result<(), Violation> {
        let node = &self.world.devices[device];
        let is_reconnecting = match step {
            Step::SetOffline { is_offline: false, .. } => {
                node.is_offline && self.find_edge(device).is_none()
            }
            Step::Start(_) => matches!(node.state, ProcessState::Stopped(_)),
            _ => false,
        };
        if is_reconnecting {
            expectations::record_reconnection(self, device);
        }
        let (node, network) = (&mut self.world.devices[device], &mut self.world.network);
        match step {
            Step::SetOffline { is_offline, .. } => {
                node.is_offline = is_offline || self.forks.contains(&device);
                network.schedule_run(Node::Device(device), network.now);
            }
            Step::SkewClock { days, .. } => node.settings.clock_offset_days = days,
            Step::ForkBackup(_) => self.fork_backup(device)?,
            Step::Destroy(_) => {
                self.destroyed_devices.insert(device);
                self.crash_device(device, CrashKind::PowerLoss)?;
            }
            Step::BackUp(_) => self.back_up_device(device)?,
            Step::RollBack(_) => self.restore_device(device)?,
            Step::Crash(_, kind) => {
                held::check_states(self, device)?;
                self.crash_device(device, kind)?;
            }
            Step::CrashAfter(_, kind, change_count) => {
                node.pending_crash = Some(kind);
                node.disk.halt_after(Some(change_count));
                held::check_states(self, device)?;
            }
            Step::Pause(_) if node.state == ProcessState::Running => node.pause(network.now),
            Step::Start(_) => node.start(network),
            Step::SetFreeSpace(_, free_bytes) => node.disk.set_free_space(free_bytes),
            Step::ResetConnections(index) => network.reset_streams(index),
            _ => {}
        }
        Ok(())
    }

    fn inject_relay_fault(&mut self, relay: usize, step: Step) {
        let (node, network) = (&mut self.world.relays[relay], &mut self.world.network);
        match step {
            Step::BackUp(_) => node.backup = Some(MemoryStorage::clone(&node.storage)),
            Step::RollBack(_) => {
                if let Some(backup) = node.backup.clone() {
                    self.replace_storage(relay, backup);
                }
            }
            Step::WipeRelay(_) => self.replace_storage(relay, MemoryStorage::default()),
            Step::CorruptLog(_) => {
                let log = node.read_log();
                node.storage
                    .corrupt_log(network.rng.random_range(0..=node.storage.get_log_length()));
                saved::record_damage(self, relay, &log);
            }
            Step::Crash(_, kind) => node.crash(kind, network),
            Step::CrashAfter(_, _, byte_count) => {
                node.storage.fail_next_append(byte_count as usize)
            }
            Step::Pause(_) if node.state == ProcessState::Running => {
                node.state = ProcessState::Paused
            }
            Step::Start(_) => node.start(network),
            Step::SetFreeSpace(_, free_bytes) => {
                node.set_free_space(free_bytes.map(|bytes| bytes as u64))
            }
            Step::ResetConnections(index) => network.reset_streams(index),
            Step::SetRelayLimits(_, limits) => node.set_limits(limits, network),
            Step::SetCommitDuration(_, duration_ms) => {
                node.commit_duration = Duration::from_millis(duration_ms)
            }
            Step::DrainRelay(_) => self.drain_relay(relay),
            Step::RemoveRelay(_) => self.remove_relay(relay),
            _ => {}
        }
    }

    fn replace_storage(&mut self, relay: usize, storage: MemoryStorage) {
        let node = &mut self.world.relays[relay];
        let log = node.read_log();
        node.crash(CrashKind::Kill, &mut self.world.network);
        node.storage = Arc::new(storage);
        node.set_free_space(None);
        node.start(&mut self.world.network);
        saved::record_damage(self, relay, &log);
    }

    fn drain_relay(&mut self, relay: usize) {
        if self.world.operator.count_relays_in_service() > MIN_RELAY_COUNT {
            let (id, entries) =
                (self.world.relays[relay].id, &mut self.world.operator.directory.relays);
            entries.iter_mut().for_each(|entry| entry.is_draining |= entry.id == id);
            self.publish_directory();
        }
    }

    /// Follows the runbook, so no loss is exempt because the relay's disk is removed.
    fn remove_relay(&mut self, relay: usize) {
        let node = &mut self.world.relays[relay];
        let status = node
            .get_core()
            .filter(|_| node.state == ProcessState::Running)
            .map(|core| core.get_status());
        if status.is_some_and(|status| {
            status.is_draining && status.under_replicated_partition_count == 0
        }) {
            node.crash(CrashKind::PowerLoss, &mut self.world.network);
            node.storage = Arc::default();
            self.world.operator.directory.relays.retain(|entry| entry.id != node.id);
            self.summary.count("relays drained and removed", 1);
            self.publish_directory();
        }
    }

    /// Gives the new directory to one running relay, from which the others learn it.
    fn publish_directory(&mut self) {
        let topology = self.world.operator.sign_directory();
        let relays = self
            .world
            .relays
            .iter_mut()
            .filter(|relay| self.world.operator.is_in_service(relay.id));
        if let Some(relay) = relays.min_by_key(|relay| relay.state != ProcessState::Running) {
            relay.set_topology(&topology, self.world.network.now);
        }
    }

    /// Returns whether `step` affects `node` without leaving a state that shows the fault.
    fn is_instant_fault(&self, node: Node, step: &Step) -> bool {
        match (step, node) {
            (_, Node::Device(device)) if !self.is_usable(device) => false,
            (_, Node::Relay(relay)) if !self.is_listed(relay) => false,
            (Step::RollBack(_), Node::Device(device)) => self.backups.contains_key(&device),
            (Step::RollBack(_), Node::Relay(relay)) => self.world.relays[relay].backup.is_some(),
            _ => matches!(
                step,
                Step::ResetConnections(_)
                    | Step::WipeRelay(_)
                    | Step::CorruptLog(_)
                    | Step::SetRelayLimits(..)
            ),
        }
    }

    fn is_usable(&self, device: usize) -> bool {
        device < self.records.len() && !self.destroyed_devices.contains(&device)
    }

    fn is_listed(&self, relay: usize) -> bool {
        let directory = &self.world.operator.directory;
        self.world.relays.get(relay).is_some_and(|node| directory.find_relay(&node.id).is_some())
    }
}
