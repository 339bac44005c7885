//! Draws faults of devices, relays and the network.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Generator;
use crate::Simulation;
use crate::scenario::{CrashKind, Direction, Misbehavior, Node, Step};

/// A network that starts with fewer relays grows to this many, and another by one.
const MAX_SMALL_RELAY_COUNT: usize = 6;

impl Generator {
    pub(super) fn draw_offline_period(&mut self, simulation: &Simulation) -> Option<Step> {
        let device = self.choose_device(simulation)?;
        self.plan_repair(Step::SetOffline { device, is_offline: false });
        Some(Step::SetOffline { device, is_offline: true })
    }

    pub(super) fn draw_device_crash(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, kind) =
            (Node::Device(self.choose_device(simulation)?), self.choose_crash_kind());
        self.plan_repair(Step::Start(node));
        Some(match self.rng.random_ratio(1, 4) {
            true => Step::Crash(node, kind),
            false => Step::CrashAfter(node, kind, self.rng.random_range(0..40)),
        })
    }

    pub(super) fn draw_device_rollback(&mut self, simulation: &Simulation) -> Option<Step> {
        let node = Node::Device(self.choose_device(simulation)?);
        self.plan_repair(Step::RollBack(node));
        Some(Step::BackUp(node))
    }

    pub(super) fn draw_full_disk(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, max_free_bytes) = match self.rng.random() {
            true => (Node::Device(self.choose_device(simulation)?), 100_000),
            false => (Node::Relay(self.choose_relay(simulation)?), 2_000),
        };
        self.plan_repair(Step::SetFreeSpace(node, None));
        Some(Step::SetFreeSpace(node, Some(self.rng.random_range(0..max_free_bytes))))
    }

    pub(super) fn draw_device_fault(&mut self, simulation: &Simulation) -> Option<Step> {
        let device = self.choose_device(simulation)?;
        Some(match self.rng.random_range(0..8) {
            0 => Step::Destroy(device),
            1 | 2 => Step::SkewClock { device, days: self.rng.random_range(-10_000..10_000) },
            3 | 4 => {
                self.plan_repair(Step::Start(Node::Device(device)));
                Step::Pause(Node::Device(device))
            }
            _ => Step::ResetConnections(Node::Device(device)),
        })
    }

    pub(super) fn draw_relay_outage(&mut self, simulation: &Simulation) -> Option<Step> {
        let node = Node::Relay(self.choose_relay(simulation)?);
        self.plan_repair(Step::Start(node));
        Some(match self.rng.random_range(0..4) {
            0 => Step::Pause(node),
            1 => Step::Crash(node, self.choose_crash_kind()),
            2 => Step::CrashAfter(node, CrashKind::PowerLoss, self.rng.random_range(0..1000)),
            _ => Step::ResetConnections(node),
        })
    }

    pub(super) fn draw_relay_data_loss(&mut self, simulation: &Simulation) -> Option<Step> {
        let relay = self.choose_relay(simulation)?;
        Some(match self.rng.random_range(0..3) {
            0 => Step::WipeRelay(relay),
            1 => Step::CorruptLog(relay),
            _ => {
                self.plan_repair(Step::RollBack(Node::Relay(relay)));
                Step::BackUp(Node::Relay(relay))
            }
        })
    }

    pub(super) fn draw_partition(&mut self, simulation: &Simulation) -> Option<Step> {
        let devices = (0..simulation.world.devices.len()).map(Node::Device);
        let nodes = devices.chain((0..simulation.world.relays.len()).map(Node::Relay));
        let side = nodes.clone().filter(|_| self.rng.random_ratio(2, 5)).collect();
        let directions =
            [Direction::Both, Direction::Both, Direction::Inbound, Direction::Outbound];
        self.plan_repair(Step::Heal);
        if self.rng.random_ratio(1, 3) {
            return Some(Step::CutLinks(nodes.choose(&mut self.rng)?, side));
        }
        Some(Step::Partition(side, *directions.choose(&mut self.rng)?))
    }

    pub(super) fn draw_misbehavior(&mut self, _: &Simulation) -> Option<Step> {
        use Misbehavior::{Corrupt, Discard, DropPublishes, Omit, Replay};
        if self.rng.random() {
            self.plan_repair(Step::SetMisbehavior(None));
        }
        let misbehaviors = [Omit, Discard, DropPublishes, Replay, Corrupt];
        Some(Step::SetMisbehavior(misbehaviors.choose(&mut self.rng).copied()))
    }

    pub(super) fn draw_directory_change(&mut self, simulation: &Simulation) -> Option<Step> {
        let max_count = MAX_SMALL_RELAY_COUNT.max(self.setup.relay_count + 1);
        if self.rng.random() && simulation.world.relays.len() < max_count {
            return Some(Step::AddRelay);
        }
        let relay = self.choose_relay(simulation)?;
        self.plan_repair(Step::RemoveRelay(relay));
        Some(Step::DrainRelay(relay))
    }
}
