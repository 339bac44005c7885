//! Draws sequences of ordinary actions in which membership changes race with honest work.

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Generator;
use crate::Simulation;
use crate::scenario::{CrashKind, LinkProfile, Misbehavior, Node, Step};

pub(super) const MAX_DEVICE_COUNT: usize = 10;
const SLOW_LINK: LinkProfile = LinkProfile::from_kilobits(30, 30, 150);
/// Enough for an event to be saved and delivered while nothing fails.
pub(super) const SETTLE_DELAY: Step = Step::Wait(1500);

impl Generator {
    /// A device misses the messages and grants of another, and then revokes it, removes it or leaves.
    pub(super) fn draw_stale_exclusion(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, false)?;
        let (view, author) =
            (simulation.find_view(device, group)?, simulation.records[device].author);
        let is_target = |&target: &usize| {
            let other = simulation.records[target].author;
            other != author
                && view.roster.contains(&other)
                && (other.user == author.user || view.admins.contains(&author.user))
        };
        let target = simulation.iter_running_devices().filter(is_target).choose(&mut self.rng)?;
        let is_sibling = simulation.records[target].author.user == author.user;
        let exclusion = match is_sibling && self.rng.random_ratio(3, 4) {
            true => Step::Revoke { device, target },
            false => Step::Remove { device, group, target },
        };
        let (node, mode) = (Node::Device(device), self.rng.random_range(0..3));
        self.queue.push_back(match mode {
            0 => Step::SetOffline { device, is_offline: true },
            _ => Step::Crash(node, CrashKind::Kill),
        });
        self.queue.extend([create_send(target, group, 2), Step::Wait(100)]);
        if let Some(joiner) = self.choose_joiner(simulation, device, group) {
            let is_admin = self.rng.random();
            self.queue.push_back(Step::Grant { device: target, group, target: joiner, is_admin });
            self.queue.extend([SETTLE_DELAY, create_send(joiner, group, 1)]);
        }
        self.queue.extend([create_send(target, group, 1), SETTLE_DELAY]);
        match mode {
            0 => self.plan_repair(Step::SetOffline { device, is_offline: false }),
            1 => self.queue.push_back(Step::Start(node)),
            _ => {
                self.queue.extend([Step::SetLink(node, Some(SLOW_LINK)), Step::Start(node)]);
                self.plan_repair(Step::SetLink(node, None));
            }
        }
        Some(exclusion)
    }

    /// A member links a new device, which revokes the old one. It may leave before, and rejoin.
    pub(super) fn draw_device_replacement(&mut self, simulation: &Simulation) -> Option<Step> {
        let replacement =
            Some(simulation.records.len()).filter(|&count| count < MAX_DEVICE_COUNT)?;
        let (device, group) = self.choose_member(simulation, false)?;
        let (admin, admin_group) = self.choose_member(simulation, true)?;
        let is_leaving = admin_group == group && admin != device && self.rng.random();
        if is_leaving {
            self.queue.extend([Step::Remove { device, group, target: device }, SETTLE_DELAY]);
        }
        self.queue.extend([Step::LinkDevice(device), SETTLE_DELAY]);
        self.queue.extend([Step::Revoke { device: replacement, target: device }, SETTLE_DELAY]);
        let is_destroyed = self.rng.random::<bool>();
        self.queue.extend(is_destroyed.then_some(Step::Destroy(device)));
        if is_leaving {
            let is_admin = self.rng.random();
            let grant = Step::Grant { device: admin, group, target: replacement, is_admin };
            self.queue.extend([grant, SETTLE_DELAY]);
        }
        Some(create_send(replacement, group, 1))
    }

    /// An offline admin writes messages, and then adds a user.
    pub(super) fn draw_drafts_and_grant(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let target = self.choose_joiner(simulation, device, group)?;
        self.queue.extend([Step::SetOffline { device, is_offline: true }, Step::Wait(10)]);
        self.queue.push_back(create_send(device, group, 2));
        self.plan_repair(Step::SetOffline { device, is_offline: false });
        Some(Step::Grant { device, group, target, is_admin: false })
    }

    /// A sender with drafts reconnects after a removal, while one relay lacks or hides it.
    pub(super) fn draw_reconnection(&mut self, simulation: &Simulation) -> Option<Step> {
        let (admin, group) = self.choose_member(simulation, true)?;
        let view = simulation.find_view(admin, group)?;
        let members = simulation.iter_running_devices().filter(|&device| {
            device != admin && view.roster.contains(&simulation.records[device].author)
        });
        let [device, target] = members.sample(&mut self.rng, 2).try_into().ok()?;
        let relay = Node::Relay(self.choose_relay(simulation)?);
        let is_dishonest = self.rng.random_ratio(1, 3);
        self.queue.push_back(Step::SetOffline { device, is_offline: true });
        self.queue.extend((!is_dishonest).then_some(Step::Crash(relay, CrashKind::Kill)));
        self.queue.extend([Step::Remove { device: admin, group, target }, Step::Wait(4000)]);
        self.queue.push_back(create_send(device, group, 1));
        if is_dishonest {
            self.queue.push_back(Step::SetMisbehavior(Some(Misbehavior::Omit)));
            self.plan_repair(Step::SetMisbehavior(None));
        } else {
            self.queue.push_back(Step::Start(relay));
        }
        self.queue.push_back(Step::SetOffline { device, is_offline: false });
        Some(SETTLE_DELAY)
    }

    /// Chooses a user that `device` has never seen in `group`, or queues the creation of one.
    pub(super) fn choose_joiner(
        &mut self,
        simulation: &Simulation,
        device: usize,
        group: usize,
    ) -> Option<usize> {
        let (view, records) = (simulation.find_view(device, group)?, &simulation.records);
        let is_unknown = |&index: &usize| !view.logs.contains_key(&records[index].author.user);
        let joiner = simulation.iter_running_devices().filter(is_unknown).choose(&mut self.rng);
        joiner.or_else(|| {
            let index = Some(records.len()).filter(|&count| count < MAX_DEVICE_COUNT)?;
            self.queue.push_back(Step::CreateUser);
            Some(index)
        })
    }
}

pub(super) fn create_send(device: usize, group: usize, count: usize) -> Step {
    Step::Send { device, group, count, parent: None, is_urgent: false }
}
