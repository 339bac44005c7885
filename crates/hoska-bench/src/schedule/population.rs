//! Generates users, devices and the initial members of groups.

use std::collections::HashSet;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{
    Device, Group, GroupIndex, Membership, Schedule, User, UserIndex, Weights, derive_rng,
    iter_zipf_weights,
};
use crate::scenario::Scenario;

pub fn generate_users(scenario: &Scenario) -> (Vec<User>, Vec<Device>) {
    let mut rng = derive_rng(scenario.seed, "users", 0);
    let mut link_rng = derive_rng(scenario.seed, "links", 0);
    let device_counts = Weights::new(scenario.population.device_count_weights.iter().copied());
    let link_classes = Weights::new(scenario.links.iter().map(|link| link.share));
    let mut fixed_classes = (scenario.links.iter().enumerate())
        .flat_map(|(index, link)| std::iter::repeat_n(index, link.device_count));
    let (mut users, mut devices) = (Vec::new(), Vec::new());
    for user in 0..scenario.population.users {
        let first_device = devices.len() as u32;
        for _ in 0..=device_counts.draw(&mut rng) {
            let link_class = match fixed_classes.next() {
                Some(link_class) => link_class,
                None if scenario.links.is_empty() => 0,
                None => link_classes.draw(&mut link_rng),
            };
            let max_offset = scenario.links.get(link_class).map_or(0.0, |link| link.clock_offset_s);
            devices.push(Device {
                user,
                link_class,
                clock_offset_s: link_rng.random_range(-max_offset..=max_offset),
                outages: Vec::new(),
                injections: Vec::new(),
                link: None,
                revocation: None,
            });
        }
        users.push(User { devices: first_device..devices.len() as u32, memberships: Vec::new() });
    }
    (users, devices)
}

impl Schedule {
    pub(super) fn generate_groups(&mut self) {
        let scenario = &self.scenario;
        let mut rng = derive_rng(scenario.seed, "groups", 0);
        let total_share: f64 = scenario.groups.iter().map(|class| class.traffic_share).sum();
        for class in &scenario.groups {
            let weights = iter_zipf_weights(class.count as usize, scenario.traffic.group_skew);
            let scale = class.traffic_share / total_share / weights.clone().sum::<f64>();
            for weight in weights {
                let member_count = rng.random_range(class.members[0]..=class.members[1]) as usize;
                self.groups.push(Group {
                    members: draw_members(scenario, member_count, &mut rng),
                    admin_count: class.admins as usize,
                    initial_member_count: member_count,
                    traffic_share: weight * scale,
                    sends: Vec::new(),
                    changes: Vec::new(),
                });
            }
        }
        self.insert_hubs(&mut rng);
        for (group, Group { members, .. }) in (0..).zip(&self.groups) {
            for &user in members {
                let membership = Membership { group, grant: None, removal: None };
                self.users[user as usize].memberships.push(membership);
            }
        }
    }

    /// Substitutes hub users for other members, which keeps the groups' sizes.
    fn insert_hubs(&mut self, rng: &mut StdRng) {
        let population = &self.scenario.population;
        let hub_count = (f64::from(population.users) * population.hub_share).ceil() as UserIndex;
        let all_groups: Vec<GroupIndex> = (0..self.groups.len() as GroupIndex).collect();
        for hub in 0..hub_count {
            for &group in all_groups.sample(rng, population.hub_group_count as usize) {
                let members = &mut self.groups[group as usize].members;
                let index = rng.random_range(0..members.len());
                if members[index] >= hub_count && !members.contains(&hub) {
                    members[index] = hub;
                }
            }
        }
    }
}

fn draw_members(scenario: &Scenario, member_count: usize, rng: &mut StdRng) -> Vec<UserIndex> {
    let population = &scenario.population;
    let creator = rng.random_range(0..population.users);
    let (mut members, mut chosen) = (vec![creator], HashSet::from([creator]));
    while members.len() < member_count {
        let mut user = rng.random_range(0..population.users);
        if rng.random_bool(population.locality) {
            user = user - scenario.get_region(user) + scenario.get_region(creator);
        }
        if user < population.users && chosen.insert(user) {
            members.push(user);
        }
    }
    members
}
