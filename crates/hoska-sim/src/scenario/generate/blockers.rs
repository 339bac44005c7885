//! Draws the histories in which a device must not seal, and the calls that decide about them.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Generator;
use super::membership_faults::{MAX_DEVICE_COUNT, SETTLE_DELAY, create_send};
use crate::Simulation;
use crate::scenario::Step;

impl Generator {
    /// A creator steps down and is removed, while its offline sibling revokes the device that did.
    pub(super) fn draw_creator_return(&mut self, simulation: &Simulation) -> Option<Step> {
        let sibling = Some(simulation.records.len()).filter(|&count| count < MAX_DEVICE_COUNT)?;
        let (device, group) = self.choose_member(simulation, true)?;
        let creator = simulation.history.get_control(simulation.groups[group]).author.user;
        let (admin, _) = self
            .choose_target(simulation, device, group)
            .filter(|_| simulation.records[device].author.user == creator)?;
        let forwarder = self.choose_device(simulation)?;
        self.queue.extend([
            Step::LinkDevice(device),
            Step::SetRole { device, group, target: admin, is_admin: true },
            SETTLE_DELAY,
            Step::SetOffline { device: sibling, is_offline: true },
            Step::SetRole { device, group, target: device, is_admin: false },
            SETTLE_DELAY,
            Step::Remove { device: admin, group, target: device },
            Step::Revoke { device: sibling, target: device },
        ]);
        let reprisals = [
            Step::Wait(100),
            Step::SetRole { device: sibling, group, target: admin, is_admin: false },
            Step::Remove { device: sibling, group, target: admin },
            Step::Grant { device: sibling, group, target: sibling, is_admin: true },
        ];
        self.queue.extend(reprisals.choose(&mut self.rng).cloned());
        self.queue.extend([
            Step::Transfer { from: sibling, to: forwarder, percent: 100, is_corrupted: false },
            SETTLE_DELAY,
        ]);
        self.plan_repair(Step::SetOffline { device: sibling, is_offline: false });
        Some(create_send(admin, group, 1))
    }

    /// An offline admin removes a member, and another admin or a sibling adds a user, who then writes.
    pub(super) fn draw_concurrent_addition(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let (granter, _) = self
            .choose_member(simulation, true)
            .filter(|&(other, it)| other != device && it == group)?;
        let (target, _) = self.choose_target(simulation, device, group)?;
        let joiner = self.choose_joiner(simulation, granter, group)?;
        self.queue.extend([
            Step::SetOffline { device, is_offline: true },
            Step::Remove { device, group, target },
            Step::Grant { device: granter, group, target: joiner, is_admin: self.rng.random() },
            SETTLE_DELAY,
        ]);
        // Without the members who can open the removal, the joiner cannot learn whom it names.
        let is_permanent = self.rng.random_ratio(1, 3);
        for other in simulation.iter_running_devices().filter(|it| ![joiner, device].contains(it)) {
            if is_permanent {
                self.queue.push_back(Step::Destroy(other));
            } else if self.rng.random_ratio(2, 3) {
                self.queue.push_back(Step::SetOffline { device: other, is_offline: true });
                self.plan_repair(Step::SetOffline { device: other, is_offline: false });
            }
        }
        self.queue.extend([
            Step::Transfer { from: device, to: joiner, percent: 100, is_corrupted: false },
            match is_permanent || self.rng.random() {
                true => Step::Destroy(device),
                false => Step::SetOffline { device, is_offline: false },
            },
        ]);
        Some(create_send(joiner, group, 1))
    }

    pub(super) fn draw_sealing_setting(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        Some(Step::SetUnsyncedSealing { device, group, is_held: self.rng.random_ratio(2, 3) })
    }

    pub(super) fn draw_remedy(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, true)?;
        let remedies = [
            Step::Readmit { device, group },
            Step::RestoreGaps { device, group },
            Step::DismissKeys { device, group },
            Step::OverrideLookups { device, group },
        ];
        remedies.choose(&mut self.rng).cloned()
    }
}
