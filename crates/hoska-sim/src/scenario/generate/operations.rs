//! Draws what users do.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Generator;
use crate::Simulation;
use crate::scenario::{Node, Step};

const MAX_DEVICE_COUNT: usize = 8;
const MAX_GROUP_COUNT: usize = 3;

impl Generator {
    pub(super) fn draw_send(&mut self, simulation: &Simulation) -> Option<Step> {
        if self.rng.random_ratio(1, 12) {
            return (0..simulation.sends.len()).step_by(2).choose(&mut self.rng).map(Step::Resend);
        }
        let (device, group) = self.choose_member(simulation, false)?;
        let parents = simulation.list_settled_messages(device, group);
        let parent = parents.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 3));
        let count = [1, 1, 1, 1, 2, 5][self.rng.random_range(0..6)];
        Some(Step::Send { device, group, count, parent, is_urgent: self.rng.random_ratio(1, 10) })
    }

    pub(super) fn draw_grant(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let target = self.rng.random_range(0..simulation.records.len());
        Some(Step::Grant { device, group, target, is_admin: self.rng.random() })
    }

    pub(super) fn draw_removal(&mut self, simulation: &Simulation) -> Option<Step> {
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

    pub(super) fn draw_group(&mut self, simulation: &Simulation) -> Option<Step> {
        let device =
            self.choose_device(simulation).filter(|_| simulation.groups.len() < MAX_GROUP_COUNT)?;
        let target_count = self.rng.random_range(1..=3);
        let targets = (0..simulation.records.len()).sample(&mut self.rng, target_count);
        Some(Step::CreateGroup { device, targets, is_direct: target_count == 1 })
    }

    pub(super) fn draw_link(&mut self, simulation: &Simulation) -> Option<Step> {
        let device = self
            .choose_device(simulation)
            .filter(|_| simulation.records.len() < MAX_DEVICE_COUNT)?;
        Some(if self.rng.random_ratio(1, 6) {
            Step::RecoverUser(device)
        } else {
            Step::LinkDevice(device)
        })
    }

    pub(super) fn draw_revocation(&mut self, simulation: &Simulation) -> Option<Step> {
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
    pub(super) fn plan_backdating(&mut self, simulation: &Simulation, target: usize) {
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

    pub(super) fn draw_transfer(&mut self, simulation: &Simulation) -> Option<Step> {
        let (from, to) = (self.choose_device(simulation)?, self.choose_device(simulation)?);
        let percent = [30, 70, 90, 100, 100][self.rng.random_range(0..5)];
        Some(Step::Transfer { from, to, percent, is_corrupted: self.rng.random_ratio(1, 8) })
    }
}
