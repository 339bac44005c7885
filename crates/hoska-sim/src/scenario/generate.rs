//! Draws random steps that are possible in the current state of a simulation.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::{CrashKind, Direction, LinkProfile, Misbehavior, Node, RelayLimits, Setup, Step};
use crate::Simulation;
use crate::world::ProcessState;

const MAX_DEVICE_COUNT: usize = 8;
const MAX_RELAY_COUNT: usize = 6;
const MAX_GROUP_COUNT: usize = 3;

/// Draws one kind of step, or returns `None` if the state allows none.
type Drawer = fn(&mut Generator, &Simulation) -> Option<Step>;

/// The kinds of step with their weights. Each seed disables about half of them and boosts some, so
/// that runs differ in character: a mix of everything rarely repeats any fault often enough.
const DRAWERS: [(Drawer, u32); 11] = [
    (Generator::draw_grant, 10),
    (Generator::draw_removal, 8),
    (Generator::draw_group, 1),
    (Generator::draw_link, 3),
    (Generator::draw_revocation, 3),
    (Generator::draw_transfer, 6),
    (Generator::draw_offline_period, 6),
    (Generator::draw_device_crash, 5),
    (Generator::draw_device_rollback, 4),
    (Generator::draw_full_disk, 3),
    (Generator::draw_device_fault, 3),
];

/// Like [`DRAWERS`], for the faults that threaten delivery deadlines.
const RELAY_DRAWERS: [(Drawer, u32); 6] = [
    (Generator::draw_relay_outage, 4),
    (Generator::draw_relay_data_loss, 3),
    (Generator::draw_partition, 4),
    (Generator::draw_misbehavior, 3),
    (Generator::draw_directory_change, 2),
    (Generator::draw_long_wait, 2),
];

/// Like [`DRAWERS`], for overload.
const OVERLOAD_DRAWERS: [(Drawer, u32); 4] = [
    (Generator::draw_slow_link, 1),
    (Generator::draw_slow_commits, 1),
    (Generator::draw_relay_limits, 1),
    (Generator::draw_reconnect_storm, 1),
];

/// Seeds from this one on enable every kind of relay fault, so that those overlap.
pub const FIRST_RELAY_FAULT_SEED: u64 = 1_000_000_000;

/// Seeds from this one on enable every kind of overload instead.
pub const FIRST_OVERLOAD_SEED: u64 = 2_000_000_000;

pub struct Generator {
    pub setup: Setup,
    rng: StdRng,
    drawers: Vec<(Drawer, u32)>,
    remaining_count: usize,
    /// Steps that come before the next draw.
    queue: VecDeque<Step>,
    /// Steps that end a fault, each with the value of `remaining_count` at which it is due.
    repairs: Vec<(usize, Step)>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        // The world has its own generator, so that a replay of the steps makes the same draws.
        let mut rng = StdRng::seed_from_u64(!seed);
        let relay_count = rng.random_range(3..=5);
        let setup = Setup {
            seed,
            relay_count,
            untrusted_relay: Some(rng.random_range(0..relay_count)),
            max_delay_ms: [2, 20, 20, 100][rng.random_range(0..4)],
            max_held_per_topic: rng.random_ratio(1, 10).then(|| rng.random_range(4..16)),
            orphan_lifetime_ms: None,
        };
        let mut drawers = [&DRAWERS[..], &RELAY_DRAWERS, &OVERLOAD_DRAWERS].concat();
        drawers
            .iter_mut()
            .for_each(|(_, weight)| *weight *= [0, 0, 0, 1, 1, 3][rng.random_range(0..6)]);
        drawers.push((Self::draw_send, 20));
        if seed >= FIRST_OVERLOAD_SEED {
            drawers.extend(OVERLOAD_DRAWERS.map(|(draw, _)| (draw, 3)));
            drawers.push((Self::draw_long_wait, 3));
        } else if seed >= FIRST_RELAY_FAULT_SEED {
            drawers.extend(RELAY_DRAWERS.map(|(draw, _)| (draw, 8)));
        }

        let user_count = rng.random_range(3..=5);
        let mut queue = VecDeque::from(vec![Step::CreateUser; user_count]);
        queue.extend(rng.random::<bool>().then(|| Step::LinkDevice(rng.random_range(0..2))));
        let targets = (1..rng.random_range(2..=user_count)).collect();
        queue.push_back(Step::CreateGroup { device: 0, targets, is_direct: false });
        let promotion = Step::Grant { device: 0, group: 0, target: 1, is_admin: true };
        queue.extend(rng.random_ratio(2, 3).then_some(promotion));
        queue.push_back(Step::Wait([0, 1000, 2000, 2000][rng.random_range(0..4)]));
        let remaining_count = rng.random_range(10..=40);
        Self { setup, rng, drawers, remaining_count, queue, repairs: Vec::new() }
    }

    /// Returns the next step, or `None` at the end of the scenario.
    pub fn draw_step(&mut self, simulation: &Simulation) -> Option<Step> {
        while self.queue.is_empty() {
            self.remaining_count = self.remaining_count.checked_sub(1)?;
            let due = self.repairs.extract_if(.., |(due, _)| *due >= self.remaining_count);
            self.queue.extend(due.map(|(_, step)| step));
            let (draw, _) =
                *self.drawers.choose_weighted(&mut self.rng, |(_, weight)| *weight).ok()?;
            if let Some(step) = draw(self, simulation) {
                let max_delay_ms = [0, 10, 100, 300, 1500][self.rng.random_range(0..5)];
                let delay_ms = self.rng.random_range(0..=max_delay_ms);
                self.queue.push_back(step);
                self.queue.extend((delay_ms > 0).then_some(Step::Wait(delay_ms)));
            }
        }
        self.queue.pop_front()
    }

    fn draw_send(&mut self, simulation: &Simulation) -> Option<Step> {
        if self.rng.random_ratio(1, 12) {
            return (0..simulation.sends.len()).step_by(2).choose(&mut self.rng).map(Step::Resend);
        }
        let (device, group) = self.choose_member(simulation, false)?;
        let parents = simulation.list_settled_messages(device, group);
        let parent = parents.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 3));
        let count = [1, 1, 1, 1, 2, 5][self.rng.random_range(0..6)];
        Some(Step::Send { device, group, count, parent, is_urgent: self.rng.random_ratio(1, 10) })
    }

    fn draw_grant(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let target = self.rng.random_range(0..simulation.records.len());
        Some(Step::Grant { device, group, target, is_admin: self.rng.random() })
    }

    fn draw_removal(&mut self, simulation: &Simulation) -> Option<Step> {
        let is_leave = self.rng.random_ratio(1, 5);
        let (device, group) = self.choose_member(simulation, !is_leave)?;
        let (view, records) = (simulation.find_view(device, group)?, &simulation.records);
        let targets = (0..records.len()).filter(|&index| {
            let user = records[index].author.user;
            view.members.contains(&user) && (user == records[device].author.user) == is_leave
        });
        let target = targets.choose(&mut self.rng)?;
        self.plan_backdating(simulation, target);
        Some(Step::Remove { device, group, target })
    }

    fn draw_group(&mut self, simulation: &Simulation) -> Option<Step> {
        let device =
            self.choose_device(simulation).filter(|_| simulation.groups.len() < MAX_GROUP_COUNT)?;
        let target_count = self.rng.random_range(1..=3);
        let targets = (0..simulation.records.len()).sample(&mut self.rng, target_count);
        Some(Step::CreateGroup { device, targets, is_direct: target_count == 1 })
    }

    fn draw_link(&mut self, simulation: &Simulation) -> Option<Step> {
        let device = self
            .choose_device(simulation)
            .filter(|_| simulation.records.len() < MAX_DEVICE_COUNT)?;
        Some(if self.rng.random_ratio(1, 6) {
            Step::RecoverUser(device)
        } else {
            Step::LinkDevice(device)
        })
    }

    fn draw_revocation(&mut self, simulation: &Simulation) -> Option<Step> {
        let records = &simulation.records;
        let pairs = simulation.iter_running_devices().flat_map(|device| {
            let (own, log) = (records[device].author, &records[device].own_log);
            let is_sibling = move |&target: &usize| {
                let author = records[target].author;
                author != own && log.is_linked(own.device) && log.is_live(author.device)
            };
            (0..records.len()).filter(is_sibling).map(move |target| (device, target))
        });
        let (device, target) = pairs.choose(&mut self.rng)?;
        self.plan_backdating(simulation, target);
        Some(Step::Revoke { device, target })
    }

    /// Often keeps `target` from learning of its removal, so that it goes on authoring events.
    fn plan_backdating(&mut self, simulation: &Simulation, target: usize) {
        match self.rng.random_range(0..3) {
            0 if simulation.records.len() < MAX_DEVICE_COUNT => {
                let fork = simulation.records.len();
                self.queue.extend([Step::BackUp(Node::Device(target)), Step::ForkBackup(target)]);
                let to = self.rng.random_range(0..fork);
                self.plan_repair(Step::Transfer {
                    from: fork,
                    to,
                    percent: 100,
                    is_corrupted: false,
                });
            }
            1 => {
                self.queue.push_back(Step::SetOffline { device: target, is_offline: true });
                self.plan_repair(Step::SetOffline { device: target, is_offline: false });
            }
            _ => {}
        }
    }

    fn draw_transfer(&mut self, simulation: &Simulation) -> Option<Step> {
        let (from, to) = (self.choose_device(simulation)?, self.choose_device(simulation)?);
        let percent = [30, 70, 90, 100, 100][self.rng.random_range(0..5)];
        Some(Step::Transfer { from, to, percent, is_corrupted: self.rng.random_ratio(1, 8) })
    }

    fn draw_offline_period(&mut self, simulation: &Simulation) -> Option<Step> {
        let device = self.choose_device(simulation)?;
        self.plan_repair(Step::SetOffline { device, is_offline: false });
        Some(Step::SetOffline { device, is_offline: true })
    }

    fn draw_device_crash(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, kind) =
            (Node::Device(self.choose_device(simulation)?), self.choose_crash_kind());
        self.plan_repair(Step::Start(node));
        Some(match self.rng.random_ratio(1, 4) {
            true => Step::Crash(node, kind),
            false => Step::CrashAfter(node, kind, self.rng.random_range(0..40)),
        })
    }

    fn draw_device_rollback(&mut self, simulation: &Simulation) -> Option<Step> {
        let node = Node::Device(self.choose_device(simulation)?);
        self.plan_repair(Step::RollBack(node));
        Some(Step::BackUp(node))
    }

    fn draw_full_disk(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, max_free_bytes) = match self.rng.random() {
            true => (Node::Device(self.choose_device(simulation)?), 100_000),
            false => (Node::Relay(self.choose_relay(simulation)?), 2_000),
        };
        self.plan_repair(Step::SetFreeSpace(node, None));
        Some(Step::SetFreeSpace(node, Some(self.rng.random_range(0..max_free_bytes))))
    }

    fn draw_device_fault(&mut self, simulation: &Simulation) -> Option<Step> {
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

    fn draw_relay_outage(&mut self, simulation: &Simulation) -> Option<Step> {
        let node = Node::Relay(self.choose_relay(simulation)?);
        self.plan_repair(Step::Start(node));
        Some(match self.rng.random_range(0..4) {
            0 => Step::Pause(node),
            1 => Step::Crash(node, self.choose_crash_kind()),
            2 => Step::CrashAfter(node, CrashKind::PowerLoss, self.rng.random_range(0..1000)),
            _ => Step::ResetConnections(node),
        })
    }

    fn draw_relay_data_loss(&mut self, simulation: &Simulation) -> Option<Step> {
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

    fn draw_partition(&mut self, simulation: &Simulation) -> Option<Step> {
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

    fn draw_misbehavior(&mut self, _: &Simulation) -> Option<Step> {
        use Misbehavior::{Corrupt, Discard, DropPublishes, Omit, Replay};
        if self.rng.random() {
            self.plan_repair(Step::SetMisbehavior(None));
        }
        let misbehaviors = [Omit, Discard, DropPublishes, Replay, Corrupt];
        Some(Step::SetMisbehavior(misbehaviors.choose(&mut self.rng).copied()))
    }

    fn draw_directory_change(&mut self, simulation: &Simulation) -> Option<Step> {
        if self.rng.random() && simulation.world.relays.len() < MAX_RELAY_COUNT {
            return Some(Step::AddRelay);
        }
        let relay = self.choose_relay(simulation)?;
        self.plan_repair(Step::RemoveRelay(relay));
        Some(Step::DrainRelay(relay))
    }

    fn draw_slow_link(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, profile) = match self.rng.random_ratio(2, 3) {
            true => (Node::Device(self.choose_device(simulation)?), LinkProfile::MOBILE_2G),
            false => {
                let rate = self.rng.random_range(200..2000);
                (
                    Node::Relay(self.choose_relay(simulation)?),
                    LinkProfile::from_kilobits(rate, rate, 5),
                )
            }
        };
        self.plan_repair(Step::SetLink(node, None));
        self.queue.push_back(Step::SetLink(node, Some(profile)));
        self.draw_flood(simulation)
    }

    fn draw_slow_commits(&mut self, simulation: &Simulation) -> Option<Step> {
        let relay = self.choose_relay(simulation)?;
        self.plan_repair(Step::SetCommitDuration(relay, 0));
        Some(Step::SetCommitDuration(relay, *[50, 200, 1000, 2500, 8000].choose(&mut self.rng)?))
    }

    fn draw_relay_limits(&mut self, simulation: &Simulation) -> Option<Step> {
        let (relay, mut limits) = (self.choose_relay(simulation)?, RelayLimits::default());
        if self.rng.random_ratio(1, 3) {
            self.plan_repair(Step::SetRelayLimits(relay, limits));
            limits.max_connections = Some(self.rng.random_range(0..3));
            return Some(Step::SetRelayLimits(relay, limits));
        }
        limits.publish_bytes_per_second = NonZeroU32::new(self.rng.random_range(5000..20_000));
        let relays =
            if self.rng.random() { 0..simulation.world.relays.len() } else { relay..relay + 1 };
        self.queue.extend(relays.map(|relay| Step::SetRelayLimits(relay, limits)));
        self.draw_flood(simulation)
    }

    fn draw_reconnect_storm(&mut self, simulation: &Simulation) -> Option<Step> {
        let devices = simulation.iter_running_devices().map(Node::Device);
        self.queue.extend(devices.map(Step::ResetConnections));
        self.draw_send(simulation)
    }

    /// Sends enough to fill a socket or to exhaust a quota, and sometimes lets its deadline pass.
    fn draw_flood(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, false)?;
        let (count, text_length) =
            (self.rng.random_range(4..=16), *[1000, 4000, 16_000].choose(&mut self.rng)?);
        self.queue.push_back(Step::Flood { device, group, count, text_length });
        self.rng.random_ratio(1, 3).then(|| Step::Wait(self.rng.random_range(10_000..30_000)))
    }

    /// Lets delivery deadlines pass while the current faults last, and sometimes lets backoffs grow.
    fn draw_long_wait(&mut self, _: &Simulation) -> Option<Step> {
        Some(Step::Wait(if self.rng.random_ratio(1, 5) { 45_000 } else { 10_000 }))
    }

    /// Schedules `step` for a few draws later. The scenario may end before that.
    fn plan_repair(&mut self, step: Step) {
        let due = self.remaining_count.checked_sub(self.rng.random_range(1..=10));
        self.repairs.extend(due.map(|due| (due, step)));
    }

    /// Chooses a device and a group in which the device considers itself live, rightly or not.
    fn choose_member(&mut self, simulation: &Simulation, is_admin: bool) -> Option<(usize, usize)> {
        let groups = 0..simulation.groups.len();
        let pairs = simulation
            .iter_running_devices()
            .flat_map(|device| groups.clone().map(move |group| (device, group)));
        let is_eligible = |&(device, group): &(usize, usize)| {
            let author = simulation.records[device].author;
            simulation.find_view(device, group).is_some_and(|view| {
                view.roster.contains(&author) && (!is_admin || view.admins.contains(&author.user))
            })
        };
        pairs.filter(is_eligible).choose(&mut self.rng)
    }

    fn choose_device(&mut self, simulation: &Simulation) -> Option<usize> {
        simulation.iter_running_devices().choose(&mut self.rng)
    }

    fn choose_relay(&mut self, simulation: &Simulation) -> Option<usize> {
        let relays = &simulation.world.relays;
        (0..relays.len())
            .filter(|&index| relays[index].state == ProcessState::Running)
            .choose(&mut self.rng)
    }

    fn choose_crash_kind(&mut self) -> CrashKind {
        if self.rng.random_ratio(1, 3) { CrashKind::Kill } else { CrashKind::PowerLoss }
    }
}
