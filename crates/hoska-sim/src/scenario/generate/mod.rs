//! Draws random steps that are possible in the current state of a simulation.

mod administration;
mod blockers;
mod faults;
mod membership_faults;
mod operations;
mod overload;
mod zones;

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::{CrashKind, Setup, Step};
use crate::Simulation;
use crate::world::ProcessState;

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

/// Like [`DRAWERS`], for the less common actions of admins and owners of devices.
const ADMINISTRATION_DRAWERS: [(Drawer, u32); 5] = [
    (Generator::draw_role_change, 4),
    (Generator::draw_group_change, 1),
    (Generator::draw_readmission, 10),
    (Generator::draw_handover, 2),
    (Generator::draw_reset, 2),
];

/// Like [`DRAWERS`], for membership changes that race with honest work.
const MEMBERSHIP_FAULT_DRAWERS: [(Drawer, u32); 4] = [
    (Generator::draw_stale_exclusion, 8),
    (Generator::draw_device_replacement, 3),
    (Generator::draw_drafts_and_grant, 3),
    (Generator::draw_reconnection, 3),
];

/// Like [`DRAWERS`], for the outages that a network with zones tolerates.
const ZONE_DRAWERS: [(Drawer, u32); 4] = [
    (Generator::draw_correlated_outage, 10),
    (Generator::draw_removal, 5),
    (Generator::draw_reconnection, 4),
    (Generator::draw_long_wait, 4),
];

/// Like [`DRAWERS`], for the histories that block drafts, and the calls that decide about those.
const BLOCKER_DRAWERS: [(Drawer, u32); 4] = [
    (Generator::draw_creator_return, 4),
    (Generator::draw_concurrent_addition, 6),
    (Generator::draw_sealing_setting, 3),
    (Generator::draw_remedy, 8),
];

/// Seeds from this one on enable every kind of relay fault, so that those overlap.
pub const FIRST_RELAY_FAULT_SEED: u64 = 1_000_000_000;

/// Seeds from this one on enable every kind of overload instead.
pub const FIRST_OVERLOAD_SEED: u64 = 2_000_000_000;

/// Seeds from this one on enable every kind of membership membership fault instead.
pub const FIRST_MEMBERSHIP_FAULT_SEED: u64 = 3_000_000_000;

/// Seeds from this one on have seven to twelve relays in zones instead, of which two or a zone fail.
pub const FIRST_ZONE_SEED: u64 = 4_000_000_000;

/// Seeds from this one on enable the membership faults, and those that block drafts.
pub const FIRST_BLOCKER_SEED: u64 = 5_000_000_000;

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
        let has_zones = (FIRST_ZONE_SEED..FIRST_BLOCKER_SEED).contains(&seed);
        let (relay_count, zone_count) = match has_zones {
            true => (rng.random_range(7..=12), rng.random_range(3..=4)),
            false => (rng.random_range(3..=5), 1),
        };
        let setup = Setup {
            seed,
            relay_count,
            zone_count: NonZeroUsize::new(zone_count).expect("zone_count is positive"),
            untrusted_relay: Some(rng.random_range(0..relay_count)),
            max_delay_ms: [2, 20, 20, 100][rng.random_range(0..4)],
            max_released_count: None,
            max_held_per_topic: rng.random_ratio(1, 10).then(|| rng.random_range(4..16)),
            orphan_lifetime_ms: None,
        };
        let mut drawers = [
            &DRAWERS[..],
            &RELAY_DRAWERS,
            &OVERLOAD_DRAWERS,
            &MEMBERSHIP_FAULT_DRAWERS.map(|(draw, weight)| (draw, weight / 3)),
            &ADMINISTRATION_DRAWERS,
        ]
        .concat();
        drawers
            .iter_mut()
            .for_each(|(_, weight)| *weight *= [0, 0, 0, 1, 1, 3][rng.random_range(0..6)]);
        drawers.push((Self::draw_send, 20));
        if has_zones {
            drawers.extend(ZONE_DRAWERS);
        } else if seed >= FIRST_MEMBERSHIP_FAULT_SEED {
            drawers.extend(MEMBERSHIP_FAULT_DRAWERS);
            drawers.extend(ADMINISTRATION_DRAWERS);
            drawers.extend(BLOCKER_DRAWERS.into_iter().filter(|_| seed >= FIRST_BLOCKER_SEED));
        } else if seed >= FIRST_OVERLOAD_SEED {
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

    /// Lets delivery deadlines pass while the current faults last, and sometimes lets backoffs grow.
    fn draw_long_wait(&mut self, _: &Simulation) -> Option<Step> {
        Some(Step::Wait(if self.rng.random_ratio(1, 5) { 45_000 } else { 10_000 }))
    }

    /// Schedules `step` for a few draws later. The scenario may end before that.
    fn plan_repair(&mut self, step: Step) {
        self.plan_repairs([step]);
    }

    /// Like [`Self::plan_repair`], for steps that are due together.
    fn plan_repairs(&mut self, steps: impl IntoIterator<Item = Step>) {
        if let Some(due) = self.remaining_count.checked_sub(self.rng.random_range(1..=10)) {
            self.repairs.extend(steps.into_iter().map(|step| (due, step)));
        }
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
