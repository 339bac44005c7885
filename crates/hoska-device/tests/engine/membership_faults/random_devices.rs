//! Random histories in which devices are linked, lost, recovered and restored. An observer, who is
//! in every roster and uploads nothing, shows what relays have saved at each step.

use std::collections::BTreeSet;

use hoska_device::Engine;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::support::{build_environment, build_network};

const USER_COUNT: usize = 5;
const DEFAULT_SEED_COUNT: u64 = 8;
const STEP_COUNT: u64 = 40;

struct User {
    id: UserId,
    recovery_key: String,
    first_contact: String,
    /// No call has removed or demoted it, and its grant was saved while that held for its granter.
    is_protected: bool,
    has_exclusion_call: bool,
    has_grant_call: bool,
}

struct Device {
    peer: Peer,
    user: usize,
    is_lost: bool,
    backup: Option<TempDir>,
}

/// A message that a connected device has saved.
struct SavedText {
    text: String,
    is_protected: bool,
    /// The users who were members, and for whom no call has asked for an exclusion since.
    readers: BTreeSet<usize>,
    /// The users who were neither members nor dropped, and have not been members since.
    outsiders: BTreeSet<usize>,
    /// The users whom no call had added.
    strangers: BTreeSet<usize>,
    /// The devices whose revocation was saved.
    revoked_devices: BTreeSet<usize>,
}

struct History {
    relay: Relay,
    group: GroupId,
    observer: Peer,
    users: Vec<User>,
    devices: Vec<Device>,
    texts: Vec<SavedText>,
    revoked_devices: BTreeSet<usize>,
    trace: Vec<String>,
}

impl History {
    fn new() -> Self {
        let (mut relay, mut users, mut devices) = (Relay::default(), Vec::new(), Vec::new());
        for user in 0..USER_COUNT {
            let (mut phone, recovery_key) = Peer::create_recoverable_user(&format!("user{user}"));
            let laptop = link_device(&mut relay, &mut phone, &format!("laptop{user}"));
            let (id, first_contact) = (phone.get_user_id(), phone.get_contact());
            let (is_protected, has_grant_call) = (user < 3, user < 3);
            users.push(User {
                id,
                recovery_key,
                first_contact,
                is_protected,
                has_grant_call,
                has_exclusion_call: false,
            });
            devices.extend([phone, laptop].map(|peer| Device {
                peer,
                user,
                is_lost: false,
                backup: None,
            }));
        }
        let mut observer = Peer::create_user("observer");
        let contacts = vec![users[2].first_contact.clone(), observer.get_contact()];
        let creator = &mut devices[0].peer;
        let group = creator.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
        creator.add_members(group, &[users[1].first_contact.clone()], Role::Admin).unwrap();
        let (texts, revoked_devices, trace) = Default::default();
        let mut history =
            Self { relay, group, observer, users, devices, texts, revoked_devices, trace };
        history.connect_devices(|_| true);
        history
    }

    fn connect_devices(&mut self, is_selected: impl Fn(usize) -> bool) {
        let devices = self.devices.iter_mut().enumerate();
        let devices = devices.filter(|(index, device)| !device.is_lost && is_selected(*index));
        let (indices, mut peers): (Vec<_>, Vec<_>) =
            devices.map(|(index, device)| (index, &mut device.peer)).unzip();
        let event_count = self.relay.envelopes.len();
        self.relay.connect(&mut peers);
        self.trace.push(format!("{indices:?} connect"));
        let start = if self.observer.get_group(self.group).is_ok() { event_count } else { 0 };
        self.observer.deliver(self.relay.envelopes[start..].to_vec());
        let members = self.list_members();
        self.texts
            .iter_mut()
            .for_each(|text| text.outsiders.retain(|user| !members.contains(user)));
    }

    fn list_members(&mut self) -> BTreeSet<usize> {
        let members = self.observer.get_group(self.group).unwrap().members;
        (0..USER_COUNT)
            .filter(|&user| members.iter().any(|member| member.user_id == self.users[user].id))
            .collect()
    }

    fn add_device(&mut self, peer: Peer, user: usize) -> usize {
        self.devices.push(Device { peer, user, is_lost: false, backup: None });
        self.devices.len() - 1
    }

    /// Runs one action, which depends on `seed` alone, so that a history can omit steps.
    fn run_step(&mut self, seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (user, target) =
            (rng.random_range(0..USER_COUNT + 2) % USER_COUNT, rng.random_range(0..USER_COUNT));
        let list_devices =
            |user| {
                Vec::from_iter((0..self.devices.len()).filter(|&index| {
                    self.devices[index].user == user && !self.devices[index].is_lost
                }))
            };
        let (own, others) = (list_devices(user), list_devices(target));
        let [index, sibling, other] = [&own, &own, &others]
            .map(|devices| devices[rng.random::<u32>() as usize % devices.len()]);
        let (action, is_fresh, is_saved) =
            (rng.random_range(0..32), rng.random_bool(0.5), rng.random_bool(0.7));
        let role = if rng.random() { Role::Admin } else { Role::Member };
        if is_fresh {
            self.connect_devices(|device| device == index);
        }
        let (group, target_id, members) = (self.group, self.users[target].id, self.list_members());
        let is_protected = self.users[user].is_protected;
        let current_contact = self.devices[other].peer.get_identity().unwrap().contact;
        let contact = current_contact
            .filter(|_| rng.random_bool(0.7))
            .unwrap_or(self.users[target].first_contact.clone());
        let (sibling_id, text) =
            (self.devices[sibling].peer.get_device_id(), format!("text{seed}"));
        let device = &mut self.devices[index];
        let peer = &mut device.peer;
        let is_live = peer.get_identity().is_ok_and(|it| it.user_id.is_some() && !it.is_revoked);
        let mut lost_devices = Vec::new();
        let description = match action {
            0..10 if peer.send_messages(group, vec![build_message(&text)]).is_ok() => {
                format!("sends {text}")
            }
            10..14 if peer.add_members(group, &[contact], role).is_ok() => {
                self.users[target].has_grant_call = true;
                format!("adds user{target} as {role:?}")
            }
            14..17 if peer.remove_member(group, target_id, None).is_ok() => {
                self.users[target].has_exclusion_call = true;
                self.users[target].is_protected = false;
                self.texts.iter_mut().for_each(|text| _ = text.readers.remove(&target));
                format!("removes user{target}")
            }
            17..19 if peer.set_role(group, target_id, role).is_ok() => {
                self.users[target].has_exclusion_call |= role == Role::Member;
                self.users[target].is_protected &= role == Role::Admin;
                format!("makes user{target} {role:?}")
            }
            19..22 if is_live && own.len() < 4 => {
                let new = peer.link_sibling(&text);
                format!("links {}", self.add_device(new, user))
            }
            22..24 if is_live && sibling != index && peer.revoke_device(sibling_id).is_ok() => {
                lost_devices.push(sibling);
                format!("revokes {sibling}")
            }
            24 if is_live
                && is_fresh
                && peer.reset_devices(&self.users[user].recovery_key, &[]).is_ok() =>
            {
                lost_devices.extend(own.iter().filter(|&&device| device != index));
                "resets".to_owned()
            }
            // All clocks show the same time, so a recovery would not outrank an earlier reset.
            25 if is_live
                && !self
                    .trace
                    .iter()
                    .any(|line| line.contains(&format!("(user{user}) resets"))) =>
            {
                let (directory, mut new) =
                    (TempDir::new().unwrap(), Peer::create_unlinked("replaced"));
                *new = Engine::recover_user(
                    directory.path(),
                    build_network(),
                    "recovered",
                    &self.users[user].recovery_key,
                    None,
                    build_environment(&text),
                )
                .unwrap();
                new.directory = directory;
                format!("recovers {}", self.add_device(new, user))
            }
            26 => {
                let backup = device.backup.insert(TempDir::new().unwrap());
                peer.copy_store(backup.path()).unwrap();
                "backs up".to_owned()
            }
            27 if let Some(backup) = device.backup.take() => {
                let directory = TempDir::new().unwrap();
                self.connect_devices(|device| device == index);
                Engine::restore_backup(backup.path(), directory.path(), |_| unreachable!())
                    .unwrap();
                self.devices[index].peer = Peer::open(directory, &text);
                "restores".to_owned()
            }
            28 if other != index => {
                let envelopes = self.devices[other].peer.export();
                self.devices[index].peer.import(envelopes).unwrap();
                self.devices[index].peer.finish_work();
                format!("imports from {other}")
            }
            29..31 => {
                return self.connect_devices(|device| [index, sibling, other].contains(&device));
            }
            31 => return self.connect_devices(|_| true),
            _ => return,
        };
        self.trace.push(format!("{index} (user{user}) {description}"));
        lost_devices.iter().for_each(|&device| self.devices[device].is_lost = true);
        if !is_saved {
            return;
        }
        self.connect_devices(|device| device == index);
        let peer = &mut self.devices[index].peer;
        if !peer.get_identity().unwrap().is_revoked
            && peer.get_group_summary(group).is_ok_and(|it| it.is_member)
        {
            self.revoked_devices.extend(lost_devices);
        }
        let members_after = self.list_members();
        if (10..14).contains(&action)
            && is_protected
            && members_after.contains(&target)
            && !members.contains(&target)
        {
            self.users[target].is_protected = !self.users[target].has_exclusion_call;
        }
        if has_text(&mut self.observer, group, &text) {
            let select_users = |is_selected: &dyn Fn(usize) -> bool| {
                (0..USER_COUNT).filter(|&user| is_selected(user)).collect()
            };
            let dropped = self.observer.get_group(group).unwrap().dropped_users;
            self.texts.push(SavedText {
                text,
                is_protected,
                readers: select_users(&|user| {
                    members.contains(&user) && !self.users[user].has_exclusion_call
                }),
                outsiders: select_users(&|user| {
                    !members.contains(&user)
                        && !members_after.contains(&user)
                        && !dropped.iter().any(|it| it.user_id == self.users[user].id)
                }),
                strangers: select_users(&|user| !self.users[user].has_grant_call),
                revoked_devices: self.revoked_devices.clone(),
            });
        }
    }

    /// Returns each expectation that fails, as a kind and its details.
    fn list_violations(&mut self) -> Vec<(&'static str, String)> {
        (0..2).for_each(|_| self.connect_devices(|_| true));
        let (group, members, mut violations) = (self.group, self.list_members(), Vec::new());
        if !members.is_empty() && !has_admin(&mut self.observer, group) {
            violations.push(("no admin", String::new()));
        }
        let late_texts = self.observer.get_late_texts(group);
        for text in
            self.texts.iter().filter(|text| text.is_protected && late_texts.contains(&text.text))
        {
            violations.push(("marked", text.text.clone()));
        }
        for user in
            (0..USER_COUNT).filter(|user| self.users[*user].is_protected && !members.contains(user))
        {
            violations.push(("ejected", format!("user{user}")));
        }
        for (index, Device { peer, user, is_lost, .. }) in self.devices.iter_mut().enumerate() {
            let membership = peer.get_group_summary(group).ok().map(|summary| summary.membership);
            let is_active = !*is_lost
                && peer.get_identity().is_ok_and(|it| it.user_id.is_some() && !it.is_revoked);
            // A contact of a recovered device need not have its user's other devices.
            let is_unknown = membership.is_none()
                && self.trace.iter().any(|line| line.contains(&format!("(user{user}) recovers")));
            if is_active
                && !is_unknown
                && members.contains(user) != (membership == Some(Membership::Member))
            {
                let kind = if members.contains(user) { "cut off" } else { "not told" };
                violations.push((kind, format!("{index} shows {membership:?}")));
            }
            let list_texts = |peer: &mut Peer| {
                if peer.get_group(group).is_ok() { peer.get_texts(group) } else { Vec::new() }
            };
            if is_active && members.contains(user) && membership == Some(Membership::Member) {
                let texts = list_texts(peer);
                let missed = self
                    .texts
                    .iter()
                    .filter(|text| text.readers.contains(user) && !texts.contains(&text.text));
                violations
                    .extend(missed.map(|text| ("missed", format!("{index} lacks {}", text.text))));
                let late = peer.get_late_texts(group);
                let marked = self.texts.iter().filter(|text| {
                    text.is_protected
                        && late.contains(&text.text)
                        && !late_texts.contains(&text.text)
                });
                violations
                    .extend(marked.map(|text| {
                        ("marked on a device", format!("{index} marks {}", text.text))
                    }));
            }
            peer.deliver(self.relay.envelopes.clone());
            let texts = list_texts(peer);
            for text in self.texts.iter().filter(|text| texts.contains(&text.text)) {
                let kinds = [
                    ("removed user reads", text.outsiders.contains(user)),
                    ("joiner reads", text.strangers.contains(user)),
                    ("revoked device reads", text.revoked_devices.contains(&index)),
                ];
                let kinds = kinds.into_iter().filter(|(_, is_violated)| *is_violated);
                violations
                    .extend(kinds.map(|(kind, _)| (kind, format!("{index} reads {}", text.text))));
            }
        }
        violations
    }
}

fn run_history(steps: &[u64]) -> (Vec<(&'static str, String)>, Vec<String>) {
    let mut history = History::new();
    steps.iter().for_each(|&step| history.run_step(step));
    (history.list_violations(), history.trace)
}

/// Omits each step without which the history still has a violation of `kind`.
fn shrink_steps(mut steps: Vec<u64>, kind: &str) -> Vec<u64> {
    for index in (0..steps.len()).rev() {
        let shorter = [&steps[..index], &steps[index + 1..]].concat();
        if run_history(&shorter).0.iter().any(|violation| violation.0 == kind) {
            steps = shorter;
        }
    }
    steps
}

#[test]
fn random_histories_with_new_and_lost_devices_leak_and_lose_nothing() {
    let read_variable = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    let first_seed: u64 = read_variable("HOSKA_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("HOSKA_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    for seed in first_seed..first_seed + seed_count {
        let steps = Vec::from_iter(seed * STEP_COUNT..(seed + 1) * STEP_COUNT);
        if let Some((kind, _)) = run_history(&steps).0.first() {
            panic!("seed {seed}: {:#?}", run_history(&shrink_steps(steps, kind)));
        }
    }
}
