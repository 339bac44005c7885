//! Draws changes of roles, names and devices, and readmissions.

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Generator;
use crate::Simulation;
use crate::scenario::Step;

impl Generator {
    pub(super) fn draw_role_change(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let (target, is_admin) = self.choose_target(simulation, device, group)?;
        if is_admin {
            self.plan_backdating(simulation, target);
        }
        Some(Step::SetRole { device, group, target, is_admin: !is_admin })
    }

    pub(super) fn draw_group_change(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        Some(match self.rng.random_ratio(1, 6) {
            true => Step::Close { device, group },
            false => Step::Rename { device, group },
        })
    }

    pub(super) fn draw_readmission(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let has_dropped_user = !simulation.find_view(device, group)?.dropped_users.is_empty();
        has_dropped_user.then_some(Step::Readmit { device, group })
    }

    /// An admin, which is often the creator, promotes a successor and then leaves or steps down.
    pub(super) fn draw_handover(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let (target, _) = self.choose_target(simulation, device, group)?;
        self.queue.push_back(Step::SetRole { device, group, target, is_admin: true });
        self.plan_backdating(simulation, device);
        Some(match self.rng.random() {
            true => Step::Leave { device, group },
            false => Step::SetRole { device, group, target: device, is_admin: false },
        })
    }

    pub(super) fn draw_reset(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, records) = (self.choose_device(simulation)?, &simulation.records);
        let siblings = (0..records.len()).filter(|&index| {
            let author = records[index].author;
            author != records[device].author && records[device].own_log.has_link(author.device)
        });
        let (kept, excluded): (Vec<_>, Vec<_>) =
            siblings.partition(|_| self.rng.random_ratio(1, 3));
        if let Some(&target) = excluded.first() {
            self.plan_backdating(simulation, target);
        }
        Some(Step::ResetDevices { device, kept })
    }

    /// Chooses a device of another member, and returns whether that user is an admin.
    pub(super) fn choose_target(
        &mut self,
        simulation: &Simulation,
        device: usize,
        group: usize,
    ) -> Option<(usize, bool)> {
        let view = simulation.find_view(device, group)?;
        let users = simulation.records.iter().map(|record| record.author.user).enumerate();
        let is_target = |(_, user): &(usize, _)| {
            view.members.contains(user) && *user != simulation.records[device].author.user
        };
        let (target, user) = users.filter(is_target).choose(&mut self.rng)?;
        Some((target, view.admins.contains(&user)))
    }
}
