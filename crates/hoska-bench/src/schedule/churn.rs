//! Generates grants, removals, device links and revocations.

use rand::RngExt;
use rand::rngs::StdRng;

use super::{
    Change, ChangeIndex, ChangeKind, DeviceIndex, GroupIndex, HISTORY_TIME, Membership, OutageKind,
    Schedule, UserIndex, Weights, derive_rng, draw_arrivals,
};
use crate::clock::Micros;
use crate::scenario::Action;

/// A change is omitted if this many draws find no eligible target.
const MAX_DRAW_COUNT: usize = 100;

impl Schedule {
    pub(super) fn generate_changes(&mut self) {
        let scenario = self.scenario.clone();
        let rng = &mut derive_rng(scenario.seed, "churn", 0);
        let (churn, duration_s) = (&scenario.churn, scenario.duration_s);
        let times = draw_arrivals(rng, churn.member_changes_per_second, duration_s);
        let mut requests: Vec<_> = times.into_iter().map(|time| (time, None)).collect();
        for entry in &scenario.timeline {
            if let Action::ChangeMembers { count, region } = entry.action {
                requests.extend((0..count).map(|_| (entry.get_interval().start, region)));
            }
        }
        let groups = Weights::new(self.groups.iter().map(|group| group.members.len() as f64));
        for (time, region) in requests {
            (0..MAX_DRAW_COUNT).find_map(|_| {
                let group = groups.draw(rng) as GroupIndex;
                self.add_member_change(time, group, region, rng)
            });
        }
        for time in draw_arrivals(rng, churn.device_changes_per_second, duration_s) {
            (0..MAX_DRAW_COUNT).find_map(|_| self.add_device_change(time, rng));
        }
    }

    /// Returns the device that acts for `user`. A crash would make it repeat or skip a change.
    fn find_actor(&self, user: UserIndex) -> Option<DeviceIndex> {
        let device = self.get_user(user).devices.start;
        (!self.get_device(device).has_crash()).then_some(device)
    }

    fn add_member_change(
        &mut self,
        time: Micros,
        group_index: GroupIndex,
        region: Option<u32>,
        rng: &mut StdRng,
    ) -> Option<()> {
        let group = self.get_group(group_index);
        let admin = group.members[rng.random_range(0..group.admin_count)];
        let actor = self.find_actor(admin)?;
        if group.is_direct() || region.is_some_and(|it| it != self.scenario.get_region(admin)) {
            return None;
        }
        let change = self.changes.len() as ChangeIndex;
        let kind = if rng.random() {
            let user = rng.random_range(0..self.users.len() as UserIndex);
            if group.members.contains(&user) {
                return None;
            }
            self.groups[group_index as usize].members.push(user);
            let membership = Membership { group: group_index, grant: Some(change), removal: None };
            self.users[user as usize].memberships.push(membership);
            ChangeKind::Grant { group: group_index, user }
        } else {
            let user =
                group.members[rng.random_range(group.admin_count..group.initial_member_count)];
            let mut memberships = self.users[user as usize].memberships.iter_mut();
            let membership =
                memberships.find(|it| it.group == group_index && it.removal.is_none())?;
            membership.removal = Some(change);
            ChangeKind::Remove { group: group_index, user }
        };
        self.groups[group_index as usize].changes.push(change);
        self.changes.push(Change { time, actor, kind });
        Some(())
    }

    fn add_device_change(&mut self, time: Micros, rng: &mut StdRng) -> Option<()> {
        let index = rng.random_range(0..self.devices.len() as DeviceIndex);
        let user = self.get_device(index).user;
        let actor = self.find_actor(user).filter(|&actor| actor != index)?;
        let change = self.changes.len() as ChangeIndex;
        // The checker dates a link by its schedule, so its actor must be connected then.
        let is_actor_connected = self.get_device(actor).outages.is_empty();
        let device = &mut self.devices[index as usize];
        if device.revocation.is_some() || !device.outages.is_empty() || !is_actor_connected {
            return None;
        }
        let kind = if rng.random() {
            device.link = Some(change);
            device.add_outage(HISTORY_TIME..time, OutageKind::Unlinked);
            device.injections.clear();
            ChangeKind::Link { device: index }
        } else {
            device.revocation = Some(change);
            for membership in &self.users[user as usize].memberships {
                self.groups[membership.group as usize].changes.push(change);
            }
            ChangeKind::Revoke { device: index }
        };
        self.changes.push(Change { time, actor, kind });
        Some(())
    }
}
