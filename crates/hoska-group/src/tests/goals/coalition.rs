//! Authors random valid events and log entries on any causal past, and withholds them.

use hoska_wire::EventId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::history::*;
use crate::amendment::{Amendment, ExclusionId};
use crate::control::Operation;
use crate::tests::device::SeededRng;
use crate::*;

/// The ID of a message that only the coalition's cutoffs list.
pub(super) const LATE_MESSAGE_ID: EventId = EventId([1; 32]);

/// Each history draws its own parameters, because few users and devices make long attacks likely.
pub(super) struct Coalition {
    /// The users whose logs it extends.
    users: Vec<&'static User>,
    device_count: usize,
    log_entry_probability: f64,
    removal_probability: f64,
    /// The share of amendments among its membership events, and of their kinds of log entries.
    amendment_probability: Option<f64>,
}

impl Coalition {
    pub(super) fn new(
        users: Vec<&'static User>,
        has_amendments: bool,
        rng: &mut SeededRng,
    ) -> Self {
        Self {
            users,
            device_count: rng.random_range(2..=COALITION_DEVICE_COUNT),
            log_entry_probability: rng.random_range(0.1..0.5),
            removal_probability: rng.random_range(0.0..0.6),
            amendment_probability: has_amendments.then(|| rng.random_range(0.1..0.7)),
        }
    }

    pub(super) fn run_step(&self, history: &mut History) {
        let user = *self.users.choose(&mut history.rng).unwrap();
        if history.rng.random_bool(self.log_entry_probability) {
            if let Some(log) = self.extend_log(history, user) {
                history.logs[user.index].push(log.clone());
                append_key(history, vec![log]);
            }
        } else {
            let log = choose_recent(&history.logs[user.index], &mut history.rng).clone();
            let logs = Vec::from_iter(history.rng.random_bool(0.3).then_some(log));
            if let Some((entry, key_id)) = append_key(history, logs) {
                let mut members = history.key_views[&key_id].members.iter();
                if self.amendment_probability.is_some() && members.all(|it| it.role != Role::Admin)
                {
                    let succession = Amendment::Succeed { name: String::new() };
                    if history.try_append_amendment(entry, key_id, &[succession]).is_ok() {
                        return;
                    }
                }
                if self.choose_amendment(&mut history.rng) {
                    let items = [(); 2].map(|()| generate_amendment(history, entry));
                    let item_count = history.rng.random_range(1..=items.len());
                    let mut items = items[..item_count].to_vec();
                    if let Amendment::Ratify { user, .. } = items[0] {
                        items.push(Amendment::RatifyMessages { user });
                    }
                    if let Amendment::Cutoff { user, .. } = items[0] {
                        items.push(Amendment::CutoffTime { user, unix_seconds: u64::MAX });
                    }
                    _ = history.try_append_amendment(entry, key_id, &items);
                    return;
                }
                if let Some(operation) = self.generate_operation(history, entry, key_id) {
                    history.append_membership(entry.author, key_id, operation);
                }
            }
        }
    }

    fn choose_amendment(&self, rng: &mut SeededRng) -> bool {
        self.amendment_probability.is_some_and(|probability| rng.random_bool(probability))
    }

    /// Adds an entry to any version of the log of `user`, or to the union of two.
    fn extend_log(&self, history: &mut History, user: &User) -> Option<UserLog> {
        let History { rng, logs, events, complete, .. } = history;
        let mut log = choose_recent(&logs[user.index], rng).clone();
        let other = choose_recent(&logs[user.index], rng);
        if rng.random_bool(0.3) {
            log = log.to_union(other);
        }
        let devices = &user.devices[..self.device_count];
        let signers = devices.iter().filter(|it| log.is_live(it.id())).map(LogSigner::Device);
        let recovery = (!user.is_honest()).then_some(LogSigner::Recovery(&user.recovery_key));
        let signer = signers.chain(recovery).choose(rng)?;
        let known_keys = other.devices().iter().map(|device| device.keys);
        let keys = devices.iter().map(DeviceSecrets::public_keys).chain(known_keys).choose(rng)?;
        let is_open = self.choose_amendment(rng);
        if is_open && !user.is_honest() && rng.random_bool(0.4) {
            let generation = rng.random_range(1..4);
            if rng.random() {
                return Some(log.to_union(&UserLog::recover(&user.recovery_key, keys, generation)));
            }
            let kept =
                devices.iter().filter(|_| rng.random()).map(DeviceSecrets::public_keys).collect();
            log.reset(&user.recovery_key, kept, generation).ok()?;
        } else if is_open && log.is_live(keys.derive_id()) {
            log.revoke_device(signer, keys.derive_id()).ok()?;
        } else if log.is_live(keys.derive_id()) {
            let heads = (0..rng.random_range(0..3)).map(|_| choose_recent(events, rng).0.id());
            let (heads, last_seen) = (heads.collect(), list_late_messages(user));
            let cutoff = GroupCutoff { group: complete.id(), heads, last_seen };
            log.revoke_with_cutoffs(signer, keys.derive_id(), vec![cutoff]).ok()?;
        } else {
            log.link_device(signer, keys).ok()?;
        }
        Some(log)
    }

    fn generate_operation(
        &self,
        history: &mut History,
        RosterEntry { author, grant: authority, .. }: RosterEntry,
        key_id: EventId,
    ) -> Option<Operation> {
        let History { rng, logs, key_views, complete, .. } = history;
        let (view, user) = (&key_views[&key_id], get_user(author.user));
        let is_admin = view.find_member(user.id).unwrap().role == Role::Admin;
        let get_rank = |grant| (complete.get_epoch(grant), grant);
        let is_removable = |member: &&Member| match member.role {
            _ if member.user == user.id => user.index != 0,
            Role::Member => is_admin,
            Role::Admin => is_admin && get_rank(member.grant) > get_rank(authority),
        };
        let target = view.members.iter().filter(is_removable).choose(rng);
        let target = target.filter(|_| !is_admin || rng.random_bool(self.removal_probability));
        let Some(target) = target else {
            let contact = to_contact(choose_recent(logs.choose(rng).unwrap(), rng));
            let grants = vec![(contact, choose_role(rng))];
            return is_admin.then_some(Operation::Grant { authority, grants });
        };
        let last_seen = list_late_messages(get_user(target.user));
        Some(if target.user == user.id {
            Operation::Leave { authority, last_seen, recovery_signature: None }
        } else {
            Operation::Remove {
                authority,
                removals: vec![Removal { user: target.user, last_seen }],
            }
        })
    }
}

/// Returns any amendment, which names every exclusion and change that the history has.
fn generate_amendment(history: &mut History, entry: RosterEntry) -> Amendment {
    let History { rng, events, logs, .. } = history;
    let target =
        if rng.random() { get_user(entry.author.user) } else { USERS.choose(rng).unwrap() };
    let (user, ids) = (target.id, Vec::from_iter(events.iter().map(|(envelope, _)| envelope.id())));
    let entries = logs[target.index]
        .iter()
        .flat_map(|log| log.iter_open_exclusions().map(|index| log.get_exclusion_id(index)));
    let exclusions = entries.chain(ids.iter().map(|id| ExclusionId(id.0))).collect();
    match rng.random_range(0..8) {
        0 => Amendment::Remove { user },
        1 => Amendment::Leave { recovery_signature: None },
        2 => Amendment::Demote { user },
        3 => Amendment::Cutoff {
            user,
            exclusions,
            last_seen: list_late_messages(target),
            is_final: rng.random(),
            unread_keys: Vec::new(),
        },
        4 => Amendment::Restore { user, since: ids },
        _ => Amendment::Ratify { user, exclusions, rejected: Vec::new() },
    }
}

/// Appends a key event to a random past in which a device of the coalition is live, if it finds one.
pub(super) fn append_key(
    history: &mut History,
    logs: Vec<UserLog>,
) -> Option<(RosterEntry, EventId)> {
    let History { rng, events, complete, .. } = history;
    let (dependencies, view, entry) = (0..4).find_map(|_| {
        let dependencies = (0..rng.random_range(1..4)).map(|_| choose_recent(events, rng).0.id());
        let mut dependencies = Vec::from_iter(dependencies);
        dependencies.sort_unstable();
        dependencies.dedup();
        let has_grant = |log: &UserLog| {
            events.iter().any(|(envelope, body)| {
                let granted = match &body.operation {
                    Operation::Create { .. } => body.author.user,
                    Operation::Grant { grants, .. } => grants[0].0.log.user_id(),
                    _ => return false,
                };
                granted == log.user_id()
                    && dependencies.iter().any(|&id| complete.follows(id, envelope.id()))
            })
        };
        let view =
            logs.iter().all(has_grant).then(|| complete.evaluate_past(&dependencies, &logs))?;
        let entry = view.iter_roster().filter(|it| is_coalition_device(it.author)).choose(rng)?;
        Some((dependencies, view, entry))
    })?;
    Some((entry, history.append_key(entry.author, dependencies, logs, view)))
}

fn list_late_messages(user: &User) -> Vec<LastSeen> {
    let devices = user.devices[..COALITION_DEVICE_COUNT].iter();
    devices.map(|it| LastSeen { device: it.id(), sequence: 0, id: LATE_MESSAGE_ID }).collect()
}

pub(super) fn choose_role(rng: &mut SeededRng) -> Role {
    if rng.random_bool(0.7) { Role::Admin } else { Role::Member }
}

/// Chooses any of `items`, and one of the last three at least half of the time.
pub(super) fn choose_recent<'a, T>(items: &'a [T], rng: &mut SeededRng) -> &'a T {
    let start = if rng.random() { items.len().saturating_sub(3) } else { 0 };
    items[start..].choose(rng).unwrap()
}
