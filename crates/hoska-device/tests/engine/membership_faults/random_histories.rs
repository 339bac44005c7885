//! Random histories of honest users whose devices are rarely connected, checked without the rules.

use std::collections::BTreeSet;

use hoska_device::model::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::relay::Relay;
use crate::support::{Peer, build_message};

const SEED_COUNT: u64 = 8;
const USER_COUNT: usize = 6;
const STEP_COUNT: usize = 60;

struct History {
    relay: Relay,
    group: GroupId,
    peers: Vec<Peer>,
    /// The users for whom some call has asked for a removal or leave.
    removed_users: BTreeSet<UserId>,
    revoked_devices: BTreeSet<DeviceId>,
    /// The users whose grant was saved before any exclusion of its author.
    added_users: BTreeSet<UserId>,
    demoted_users: BTreeSet<UserId>,
    /// The users whose removal was saved after the last call that adds them.
    expelled_users: BTreeSet<UserId>,
    recovery_keys: Vec<String>,
    /// The texts that were saved before any exclusion of their author.
    protected_texts: BTreeSet<String>,
    trace: Vec<String>,
}

impl History {
    /// Each user has the devices `2 * index` and `2 * index + 1`.
    fn new() -> Self {
        let (mut relay, mut peers) = (Relay::default(), Vec::new());
        let mut recovery_keys = Vec::new();
        for index in 0..USER_COUNT {
            let (mut phone, recovery_key) = Peer::create_recoverable_user(&format!("user{index}"));
            recovery_keys.push(recovery_key);
            let mut laptop = phone.link_sibling(&format!("laptop{index}"));
            laptop.pull(&mut phone);
            peers.extend([phone, laptop]);
        }
        let group = peers[0].create_group(&NewGroup::default()).unwrap();
        let contacts = [2, 4].map(|index| peers[index].get_contact());
        peers[0].add_members(group, &contacts, Role::Admin).unwrap();
        relay.connect(&mut Vec::from_iter(&mut peers));
        let added_users = [0, 2, 4].map(|index| peers[index].get_user_id()).into();
        let (removed_users, revoked_devices, protected_texts, trace) = Default::default();
        Self {
            relay,
            group,
            peers,
            removed_users,
            revoked_devices,
            added_users,
            demoted_users: BTreeSet::new(),
            expelled_users: BTreeSet::new(),
            recovery_keys,
            protected_texts,
            trace,
        }
    }

    /// With `has_resignations`, a user often leaves or steps down, and the creator does too.
    fn run_step(&mut self, rng: &mut StdRng, step: usize, has_resignations: bool) {
        let (group, index) = (self.group, rng.random_range(0..2 * USER_COUNT));
        let target = match has_resignations && rng.random_bool(0.6) {
            true => index & !1,
            false => 2 * rng.random_range(1..USER_COUNT),
        };
        let (contact, target_id) =
            (self.peers[target].get_contact(), self.peers[target].get_user_id());
        let sibling_id = self.peers[index ^ 1].get_device_id();
        let peer = &mut self.peers[index];
        let (user_id, device_id) = (peer.get_user_id(), peer.get_device_id());
        if self.revoked_devices.contains(&device_id) {
            return;
        }
        if rng.random_bool(0.4) {
            self.relay.connect(&mut [peer]);
            self.trace.push(format!("{index} connects"));
        }
        let role = if rng.random() { Role::Admin } else { Role::Member };
        let (mut text, mut added_user) = (None, None);
        let is_protected = self.added_users.contains(&user_id)
            && !self.removed_users.contains(&user_id)
            && !self.demoted_users.contains(&user_id);
        let (description, result) = match rng.random_range(0..24) {
            0..7 => {
                added_user = Some(target_id);
                let result = peer.add_members(group, &[contact], role);
                self.expelled_users.retain(|&user| result.is_err() || user != target_id);
                (format!("adds {target} as {role:?}"), result)
            }
            7..10 => {
                let result = peer.remove_member(group, target_id, None);
                self.removed_users.extend(result.is_ok().then_some(target_id));
                (format!("removes {target}"), result)
            }
            10..13 => {
                let result = peer.set_role(group, target_id, role);
                self.expelled_users.retain(|&user| result.is_err() || user != target_id);
                let is_demoted = result.is_ok() && role == Role::Member;
                self.demoted_users.extend(is_demoted.then_some(target_id));
                (format!("makes {target} {role:?}"), result)
            }
            13 => {
                self.revoked_devices.insert(sibling_id);
                ("revokes".to_owned(), peer.revoke_device(sibling_id))
            }
            14 => {
                self.revoked_devices.insert(sibling_id);
                ("resets".to_owned(), peer.reset_devices(&self.recovery_keys[index / 2], &[]))
            }
            15 => {
                *peer = peer.open_crash_image();
                ("crashes".to_owned(), Ok(()))
            }
            16 => {
                let dropped_users = peer.get_group(group).map(|it| it.dropped_users);
                let user_ids = Vec::from_iter(dropped_users.iter().flatten().map(|it| it.user_id));
                self.expelled_users.retain(|user| !user_ids.contains(user));
                (format!("readmits {}", user_ids.len()), peer.readmit_users(group, &user_ids))
            }
            _ => {
                let message = build_message(text.insert(format!("text{step}")));
                (format!("sends text{step}"), peer.send_messages(group, vec![message]).map(drop))
            }
        };
        if result.is_err() {
            return;
        }
        self.trace.push(format!("{index} {description}"));
        match rng.random_range(0..4) {
            0 => {}
            1 => {
                peer.export();
                self.trace.push(format!("{index} exports"));
            }
            _ => {
                self.relay.connect(&mut [peer]);
                self.trace.push(format!("{index} connects"));
                if is_protected {
                    self.protected_texts.extend(text);
                    self.added_users.extend(added_user);
                    if description.starts_with("removes") && target_id != user_id {
                        self.expelled_users.insert(target_id);
                    }
                }
            }
        }
    }

    /// Connects every device that is not revoked. Returns the expectations that fail, and the trace.
    fn list_violations(mut self, has_resignations: bool) -> (Vec<String>, Vec<String>) {
        let group = self.group;
        let mut peers = Vec::from_iter(self.peers.iter_mut().enumerate());
        peers.retain_mut(|(_, peer)| !self.revoked_devices.contains(&peer.get_device_id()));
        let (indices, mut peers): (Vec<_>, Vec<_>) = peers.into_iter().unzip();
        self.relay.connect(&mut peers);
        let mut violations = Vec::new();
        let is_member = |peer: &mut &mut Peer| {
            peer.get_group_summary(group).is_ok_and(|it| it.membership == Membership::Member)
        };
        let Some(sender) = peers.iter_mut().position(is_member) else {
            if !has_resignations || !self.added_users.is_subset(&self.removed_users) {
                violations.push("every member is ejected".to_owned());
            }
            return (violations, self.trace);
        };
        peers[sender].queue_draft(group, build_message("last"));
        self.relay.connect(&mut peers);
        let event_count = self.relay.envelopes.len();
        self.relay.connect(&mut peers);
        if self.relay.envelopes.len() != event_count {
            violations.push("idle devices author events".to_owned());
        }
        let expected = peers[sender].get_group(group).unwrap();
        let expected_late = BTreeSet::from_iter(peers[sender].get_late_texts(group));
        if expected.members.iter().all(|member| member.role != Role::Admin) {
            violations.push("no admin".to_owned());
        }
        for text in expected_late.intersection(&self.protected_texts) {
            violations.push(format!("marked: {text}"));
        }
        for member in &expected.members {
            if self.expelled_users.contains(&member.user_id) {
                violations.push(format!("readmitted: {}", member.name));
            }
        }
        for (index, peer) in indices.into_iter().zip(peers) {
            let user_id = peer.get_user_id();
            let is_member = expected.members.iter().any(|member| member.user_id == user_id);
            let details = peer.get_group(group).ok();
            let membership = details.as_ref().map(|details| details.summary.membership);
            if is_member != (membership == Some(Membership::Member)) {
                violations.push(format!("membership: {index} shows {membership:?}"));
            } else if let Some(details) = details.filter(|_| is_member) {
                let (texts, late) = (peer.get_texts(group), peer.get_late_texts(group));
                if details.members != expected.members {
                    violations.push(format!("members: {index}"));
                } else if !texts.iter().any(|text| text == "last") {
                    violations.push(format!("missed: {index}"));
                } else if late.iter().any(|text| self.protected_texts.contains(text)) {
                    violations.push(format!("marks: {index} {late:?}"));
                }
            } else if self.added_users.contains(&user_id) && !self.removed_users.contains(&user_id)
            {
                violations.push(format!("ejected: {index}"));
            }
        }
        (violations, self.trace)
    }
}

fn run_history(seed: u64, has_resignations: bool) -> (Vec<String>, Vec<String>) {
    let (mut rng, mut history) = (StdRng::seed_from_u64(seed), History::new());
    (0..STEP_COUNT).for_each(|step| history.run_step(&mut rng, step, has_resignations));
    history.list_violations(has_resignations)
}

#[test]
fn random_histories_eject_nobody_mark_nothing_and_converge() {
    for seed in 0..SEED_COUNT {
        let (violations, trace) = run_history(seed, false);
        assert!(violations.is_empty(), "seed {seed}: {violations:?} after {trace:#?}");
    }
}

#[test]
fn random_histories_with_resignations_keep_an_admin() {
    // The last two have a leave under a key that no remaining member has.
    for seed in (0..SEED_COUNT).chain([549, 757]) {
        let (violations, trace) = run_history(seed, true);
        assert!(violations.is_empty(), "seed {seed}: {violations:?} after {trace:#?}");
    }
}
