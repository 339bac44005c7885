//! A member whom nobody has removed stays a member, or is told.

use std::collections::BTreeSet;

use hoska_device::ErrorCategory;
use hoska_device::model::{Membership, Role};
use hoska_wire::Topic;

use super::calls::iter_grants;
use crate::check::ensure;
use crate::model::Id;
use crate::{Simulation, Violation};

/// What a connected device that nobody has excluded shows of one group.
pub struct Screen {
    pub device: usize,
    pub user: Id,
    /// Whether it shows that it takes part.
    pub is_member: bool,
    pub membership: Membership,
    pub members: BTreeSet<Id>,
    pub admins: BTreeSet<Id>,
    pub dropped_users: BTreeSet<Id>,
}

impl Screen {
    pub fn is_admin(&self) -> bool {
        self.admins.contains(&self.user)
    }
}

/// Reads `topic` on those of `devices` that show it and that nobody has excluded.
pub fn read_screens(
    simulation: &mut Simulation,
    topic: Id,
    devices: &[usize],
) -> Result<Vec<Screen>, Violation> {
    let mut screens = Vec::new();
    for &device in devices {
        let author = simulation.records[device].author;
        let mut exclusions = simulation.expectations.exclusions.iter();
        if exclusions.any(|exclusion| exclusion.affects(&simulation.history, topic, author)) {
            continue;
        }
        let details = match simulation.engine(device).get_group(Topic(topic.0)) {
            Err(error) if error.category() == ErrorCategory::NotFound => continue,
            result => result?,
        };
        let members = details.members.iter();
        let admins = members.clone().filter(|member| member.role == Role::Admin);
        screens.push(Screen {
            device,
            user: author.user,
            is_member: details.summary.is_member,
            membership: details.summary.membership,
            members: members.map(|member| Id(member.user_id.0)).collect(),
            admins: admins.map(|member| Id(member.user_id.0)).collect(),
            dropped_users: details.dropped_users.iter().map(|user| Id(user.user_id.0)).collect(),
        });
    }
    Ok(screens)
}

/// Checks that no device shows that it takes part while another member has dropped its user.
pub fn check_members(
    simulation: &Simulation,
    topic: Id,
    screens: &[Screen],
) -> Result<(), Violation> {
    for Screen { device, membership, .. } in screens {
        ensure!(
            *membership != Membership::Removed,
            StaysOrIsTold,
            "nobody has removed device {device} from {topic:?}, and it shows `removed`"
        );
    }
    let screens = screens.iter().filter(|screen| screen.is_member);
    for Screen { device, user, .. } in screens.clone() {
        for observer in screens.clone() {
            let record = &simulation.records[observer.device];
            let mut grants = iter_grants(&simulation.history, topic, *user);
            ensure!(
                observer.members.contains(user) || !grants.any(|grant| record.is_applied(grant.id)),
                StaysOrIsTold,
                "nobody has removed device {device} from {topic:?}, and it shows that it is a \
                 member, but device {} has dropped its user",
                observer.device
            );
        }
    }
    Ok(())
}
