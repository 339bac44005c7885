//! Creates the stores of a node's devices and the groups that they create, without a network, and
//! builds each device's plan.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hoska_device::model::{Identity, NewGroup, Role};
use hoska_device::{Engine, Environment};
use hoska_wire::Network;
use rayon::prelude::*;

use crate::clock::Micros;
use crate::device::plan::{ChangeRequest, DevicePlan, Operation, format_name, get_store_directory};
use crate::device::{LinkProfile, Separation};
use crate::node::{NetworkAccess, Node, Tracker};
use crate::provision::{export_events, import_events};
use crate::scenario::{Action, TimelineEntry};
use crate::schedule::{
    Change, ChangeKind, DeviceIndex, GroupIndex, OutageKind, Schedule, SendIndex, UserIndex,
};

/// What the plans need to know of real users and devices.
struct Population<'a> {
    schedule: &'a Schedule,
    directory: &'a Path,
    relay_addresses: &'a [String],
    /// The devices of this node.
    identities: BTreeMap<DeviceIndex, Identity>,
    /// The users that this node's admins add to groups.
    contacts: BTreeMap<UserIndex, String>,
}

/// Returns the plans in the order of [`Tracker::list_devices`].
pub async fn provision_devices(
    node: &mut Node<'_>,
    access: &NetworkAccess,
    tracker: &Tracker,
) -> Result<Vec<DevicePlan>> {
    let Node { schedule, layout, directory, hub, packets, .. } = node;
    let users: Vec<_> =
        (0..schedule.users.len() as UserIndex).filter(|&user| layout.is_local_user(user)).collect();
    let (identities, contacts) = (BTreeMap::new(), BTreeMap::new());
    let mut population = Population {
        schedule,
        directory,
        relay_addresses: &access.addresses,
        identities,
        contacts,
    };

    let create = |&user: &UserIndex| {
        population.create_user(user, &access.issue_network(schedule.scenario.get_region(user)))
    };
    let identities: Result<Vec<_>> =
        tokio::task::block_in_place(|| users.par_iter().map(create).collect());
    population.identities = identities?.into_iter().flatten().collect();

    let mut outgoing = Vec::new();
    for &user in &users {
        let contact = population.identities[&schedule.get_user(user).devices.start].contact.clone();
        let contact = contact.context("a new user has no contact")?;
        let destinations: BTreeSet<_> =
            iter_inviters(schedule, user).map(|it| layout.get_user_node(it)).collect();
        outgoing.extend(destinations.into_iter().map(|node| (Some(node), (user, contact.clone()))));
    }
    population.contacts = hub.exchange(outgoing).await?.into_iter().collect();

    tokio::task::block_in_place(|| {
        users.par_iter().try_for_each(|&it| population.create_groups(it))
    })?;
    let devices = tracker.list_devices().iter().enumerate();
    let build_plan = |(slot, &device)| {
        let namespace = packets.as_ref().map(|packets| packets.get_device_namespace(device));
        population.build_plan(device, tracker.list_sends(slot), namespace)
    };
    devices.map(build_plan).collect()
}

/// Iterates over the users that add `user` to a group.
fn iter_inviters(schedule: &Schedule, user: UserIndex) -> impl Iterator<Item = UserIndex> {
    schedule.get_user(user).memberships.iter().map(|membership| match membership.grant {
        Some(grant) => schedule.get_device(schedule.get_change(grant).actor).user,
        None => schedule.get_group(membership.group).members[0],
    })
}

impl Population<'_> {
    fn get_directory(&self, device: DeviceIndex) -> PathBuf {
        self.directory.join(format!("device-{device}"))
    }

    fn create_store_directory(&self, device: DeviceIndex) -> Result<PathBuf> {
        let directory = get_store_directory(&self.get_directory(device));
        std::fs::create_dir_all(&directory)?;
        Ok(directory)
    }

    fn create_user(
        &self,
        user: UserIndex,
        network: &Network,
    ) -> Result<Vec<(DeviceIndex, Identity)>> {
        let devices = self.schedule.get_user(user).devices.clone();
        let (directory, name) = (self.create_store_directory(devices.start)?, format_name(user));
        let (mut first, _) =
            Engine::create_user(&directory, network.clone(), &name, Environment::default())?;
        let (mut identities, mut linked) = (Vec::new(), Vec::new());
        for device in devices.clone().skip(1) {
            let directory = self.create_store_directory(device)?;
            let mut sibling =
                Engine::create_unlinked(&directory, network.clone(), Environment::default())?;
            let identity = sibling.get_identity()?;
            if self.schedule.get_device(device).link.is_none() {
                first.link_device(identity.link_request.as_deref().context("no link request")?)?;
                linked.push(sibling);
            }
            identities.push((device, identity));
        }
        let notices = export_events(&mut first, 0)?;
        linked.iter_mut().try_for_each(|sibling| import_events(sibling, notices.clone()))?;
        identities.push((devices.start, first.get_identity()?));
        Ok(identities)
    }

    /// Creates the groups of the creator `user`. Its device uploads the invitations when it starts.
    fn create_groups(&self, user: UserIndex) -> Result<()> {
        let groups = self.schedule.get_user(user).memberships.iter().map(|it| it.group);
        let groups: Vec<_> =
            groups.filter(|&it| self.schedule.get_group(it).members[0] == user).collect();
        if groups.is_empty() {
            return Ok(());
        }
        let directory = self.get_directory(self.schedule.get_user(user).devices.start);
        let mut engine = Engine::open(&get_store_directory(&directory), Environment::default())?;
        for index in groups {
            let group = self.schedule.get_group(index);
            let others = &group.members[1..group.initial_member_count];
            let mut admins =
                others.iter().map(|&it| self.get_contact(it)).collect::<Result<Vec<_>>>()?;
            let contacts = admins.split_off(group.admin_count - 1);
            let (name, direct) = (format_name(index), group.is_direct());
            let id =
                engine.create_group(&NewGroup { name, contacts, direct, predecessor: None })?;
            if !admins.is_empty() {
                engine.add_members(id, &admins, Role::Admin)?;
            }
        }
        Ok(())
    }

    fn get_contact(&self, user: UserIndex) -> Result<String> {
        self.contacts.get(&user).cloned().with_context(|| format!("user {user} sent no contact"))
    }

    fn build_plan(
        &self,
        index: DeviceIndex,
        sends: &[SendIndex],
        namespace: Option<RawFd>,
    ) -> Result<DevicePlan> {
        let (schedule, scenario) = (self.schedule, &self.schedule.scenario);
        let device = schedule.get_device(index);
        let sends = sends.iter().map(|&send| (send, *schedule.get_send(send)));
        let mut operations: Vec<(Micros, Operation)> =
            sends.map(|(index, send)| (send.time, Operation::Send(index, send))).collect();
        for (change_index, change) in
            (0..).zip(&schedule.changes).filter(|(_, it)| it.actor == index)
        {
            operations
                .push((change.time, Operation::Change(change_index, self.build_request(change)?)));
        }
        for &timeline_index in &device.injections {
            let entry = &scenario.timeline[timeline_index];
            let operation = match entry.action {
                Action::InjectOrphans { count, .. } => {
                    Operation::InjectOrphans { timeline_index, count }
                }
                Action::InjectInvalidEvents { count, .. } => {
                    Operation::InjectInvalidEvents { count }
                }
                _ => Operation::ReplayEvents,
            };
            operations.push((entry.get_interval().start, operation));
        }
        operations.sort_by_key(|&(time, _)| time);
        let get_size = |group: GroupIndex| (group, schedule.get_group(group).initial_member_count);
        Ok(DevicePlan {
            directory: self.get_directory(index),
            seed: scenario.seed,
            link: LinkProfile::get(scenario, device.link_class),
            namespace,
            relay_addresses: self.relay_addresses.to_vec(),
            clock_offset_s: device.clock_offset_s,
            low_power: scenario.low_power,
            initial_groups: (schedule.list_memberships(index).iter())
                .filter(|membership| membership.grant.is_none() && device.link.is_none())
                .map(|membership| get_size(membership.group))
                .collect(),
            will_crash: device.has_crash(),
            disconnections: (device.outages.iter())
                .filter(|outage| outage.kind == OutageKind::Disconnect)
                .map(|outage| outage.interval.clone())
                .collect(),
            separations: self.list_separations(device.user),
            operations,
        })
    }

    /// Lists the partitions that the user's devices must emulate together with the relays' proxies.
    fn list_separations(&self, user: UserIndex) -> Vec<Separation> {
        let scenario = &self.schedule.scenario;
        let entries = scenario.timeline.iter();
        let entries = entries.filter(|entry| entry.action.needs_proxy(scenario.packets.is_some()));
        let list_relays = |entry: &TimelineEntry| -> Vec<_> {
            ((0..).zip(self.relay_addresses))
                .filter(|&(relay, _)| {
                    entry.action.separates([user, relay].map(|it| scenario.get_region(it)))
                })
                .map(|(_, address)| (address.clone(), entry.get_interval()))
                .collect()
        };
        entries.flat_map(list_relays).collect()
    }

    fn build_request(&self, change: &Change) -> Result<ChangeRequest> {
        Ok(match change.kind {
            ChangeKind::Grant { group, user } => {
                ChangeRequest::Grant { group, contact: self.get_contact(user)? }
            }
            ChangeKind::Remove { group, user } => ChangeRequest::Remove { group, user },
            ChangeKind::Link { device } => {
                let link_request = self.identities[&device].link_request.clone();
                ChangeRequest::Link { link_request: link_request.context("no link request")? }
            }
            ChangeKind::Revoke { device } => {
                ChangeRequest::Revoke { device_id: self.identities[&device].device_id }
            }
        })
    }
}
