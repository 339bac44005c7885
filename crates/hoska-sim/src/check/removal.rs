//! Promise 5, checked with cryptography: every device tries every key that it can get on every
//! ciphertext of the run, and must fail wherever the event's author had excluded it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use hoska_device::model::Operation;

use super::ensure;
use super::expectations::binding::check_bindings;
use super::expectations::check_secrecy;
use crate::model::{
    Adversary, Author, Body, Event, EventSet, History, Id, Log, Notice, SharedKey, View,
};
use crate::{Simulation, Violation};

const MAX_MESSAGES_PER_KEY: u32 = 500;

/// What an event's author had applied when it sealed the event.
pub struct Seal {
    pub time: Duration,
    view: Rc<View>,
    revoked_devices: BTreeSet<Id>,
    reset_logs: BTreeMap<Id, Log>,
}

/// Checks an event that `device` has just authored, and returns its circumstances.
pub fn check_seal(
    simulation: &Simulation,
    device: usize,
    event: &Event,
) -> Result<Seal, Violation> {
    let (record, history) = (&simulation.records[device], &simulation.history);
    let mut control_events = record.control_events.get(&event.topic).cloned().unwrap_or_default();
    match event.body {
        Body::Control(_) => {
            ensure!(
                history.is_authorized(event.id),
                Soundness,
                "device {device} had no right to {}",
                event.describe()
            );
            ensure!(
                history.has_true_proof(event),
                Soundness,
                "device {device} has a false author proof in {}",
                event.describe()
            );
            // A key event counts with the links and revocations that it carries.
            control_events.extend(event.key.is_none().then_some(event.id));
        }
        Body::Message { key, .. } => {
            ensure!(
                !history.evaluate_view(&control_events).is_closed,
                Soundness,
                "device {device} seals {} in a closed group",
                event.describe()
            );
            let readers = &history.get_view(key).members;
            check_readmissions(simulation, (device, event.topic), event, readers)?;
            let message_count = record.message_counts.get(&key).copied().unwrap_or(0);
            ensure!(
                message_count < MAX_MESSAGES_PER_KEY,
                Removal,
                "device {device} seals under {key:?} after {message_count} messages"
            );
        }
        Body::Notice { .. } => check_share(simulation, device, event)?,
    }
    let (time, view) = (simulation.get_time(), history.evaluate_view(&control_events));
    let (revoked_devices, reset_logs) = (record.revoked_devices.clone(), record.reset_logs.clone());
    Ok(Seal { time, view, revoked_devices, reset_logs })
}

/// Checks that the message of `operation` is sealed with evidence if its author had the setting `hold`.
pub fn check_hold(simulation: &Simulation, operation: &Operation) -> Result<(), Violation> {
    let seal = operation.event_id.and_then(|id| simulation.seals.get(&Id(id.0)));
    ensure!(
        !operation.sealed_unsynced || seal.is_none_or(|seal| !seal.view.is_held),
        Removal,
        "{operation:?} is sealed without evidence in a group that holds such drafts"
    );
    Ok(())
}

/// Checks that none of the `readers` of `event` is back after a removal that `device` has applied.
fn check_readmissions(
    simulation: &Simulation,
    (device, topic): (usize, Id),
    event: &Event,
    readers: &BTreeSet<Id>,
) -> Result<(), Violation> {
    let (record, history) = (&simulation.records[device], &simulation.history);
    let events = &record.control_events[&topic];
    for (removal, user) in history.list_reverted_removals(events) {
        let is_applied = !history.evaluate_view(events).is_void(removal)
            || record.effective_removals.get(&removal) == Some(&true);
        ensure!(
            !is_applied || !readers.contains(&user),
            NoImplicitReadmission,
            "device {device} has applied the removal {removal:?} of {user:?}, and seals {}",
            event.describe()
        );
    }
    Ok(())
}

/// Checks that `device` gives another user only the secrets to which that user is entitled,
/// and a recovery inbox none.
fn check_share(simulation: &Simulation, device: usize, event: &Event) -> Result<(), Violation> {
    let Body::Notice { recipient, notice: Notice::KeyShare { group, keys } } = &event.body else {
        return Ok(());
    };
    let record = &simulation.records[device];
    let mut authors = simulation.records.iter().map(|record| record.author);
    let user = authors.find(|author| author.device == *recipient).map(|author| author.user);
    if user == Some(record.author.user) {
        return Ok(());
    }
    for (key, _) in keys.iter().filter(|(_, key)| matches!(key, SharedKey::Secret(_))) {
        check_readmissions(simulation, (device, *group), event, &BTreeSet::from_iter(user))?;
        ensure!(
            user.is_some_and(|user| simulation.history.is_entitled(
                user,
                *key,
                &record.control_events[group]
            )),
            Removal,
            "device {device} shares the secret of {key:?} with {recipient:?}, which is not entitled to it"
        );
    }
    Ok(())
}

/// Checks every pair of a device and a group event.
pub fn check_ciphertexts(simulation: &mut Simulation) -> Result<(), Violation> {
    let history = &simulation.history;
    let authors: BTreeMap<_, _> = simulation
        .records
        .iter()
        .enumerate()
        .map(|(index, record)| (record.author, index))
        .collect();
    let mut adversary = Adversary::new(history);
    for (author, device) in authors {
        let decrypted = adversary.decrypt_all(author.device);
        let check_count = check_secrecy(simulation, author, &decrypted)?;
        simulation.summary.count("decryptions that users expect to fail", check_count);
        let check_count = check_bindings(simulation, author, &decrypted)?;
        simulation.summary.count("decryptions that a binding exclusion forbids", check_count);
        let generations = history.list_generations(author.user);
        for event in history.iter_events() {
            let seal = &simulation.seals[&event.id];
            let (is_excluded, key) = match event.body {
                Body::Notice { .. } => continue,
                Body::Message { key, .. } => {
                    // `check_share` has checked that a restoration was not void for the sharer.
                    let is_restored = || {
                        let events = history.list_control_events(event.topic);
                        history.iter_restorations(author.user, key, &events).count() > 0
                            && !precedes_every_grant(history, key, author.user, &events)
                    };
                    (!seal.view.members.contains(&author.user) && !is_restored(), key)
                }
                Body::Control(_) => (
                    is_removed_for_good(history, event.topic, seal, author.user),
                    event.key.unwrap_or(event.id),
                ),
            };
            if is_excluded || is_cut_off(seal, author, &generations) {
                ensure!(
                    !decrypted.contains(&event.id),
                    Removal,
                    "device {device} can decrypt {}",
                    event.describe()
                );
                simulation.summary.count("decryptions that must fail", 1);
            } else if key != event.topic && history.get_view(key).roster.contains(&author) {
                // Without this, an adversary that can decrypt nothing would pass.
                ensure!(
                    decrypted.contains(&event.id),
                    Soundness,
                    "device {device} has no wrap for {}",
                    event.describe()
                );
                simulation.summary.count("decryptions that must succeed", 1);
            }
        }
    }
    Ok(())
}

/// Returns whether the sealer knew that the device is revoked or reset, or would have found its link
/// void. `generations` has the user's complete log for each generation.
fn is_cut_off(seal: &Seal, author: Author, generations: &[Log]) -> bool {
    let Author { user, device } = author;
    let logs = seal.view.logs.get(&user).into_iter().chain(seal.reset_logs.get(&user));
    let mut known_log = Log::from_union(user, logs);
    let count = generations.partition_point(|it| it.get_generation() <= known_log.get_generation());
    let (known, later) = generations.split_at(count);
    // A later reset can keep the device, which then gets its user's keys again.
    if later.iter().any(|log| log.has_link(device)) {
        return false;
    }
    let Some(links) = known.iter().rfind(|log| log.has_link(device)) else { return false };
    let links = links.select_links(device);
    known_log.merge(&links);
    // The sealed event itself may bring a reset, which ends the revocations before it.
    let generation = seal.reset_logs.get(&user).map_or(0, Log::get_generation);
    (seal.revoked_devices.contains(&device) && generation == known_log.get_generation())
        || (links.is_linked(device) && !known_log.is_live(device))
}

/// No restoration may expose a key from before the user's first admission, whatever its rule says.
fn precedes_every_grant(history: &History, key: Id, user: Id, events: &EventSet) -> bool {
    let controls = events.iter().map(|&id| history.get_control(id));
    controls.filter(|control| control.grants(user)).all(|control| control.past.contains(&key))
}

/// Any member gets every control key, so control events are protected only from users whose every
/// grant, also any concurrent or later one, the sealer knew to be ended.
fn is_removed_for_good(history: &History, topic: Id, seal: &Seal, user: Id) -> bool {
    history.iter_events().filter(|event| event.topic == topic).all(|event| match &event.body {
        Body::Control(control) if control.grants(user) => {
            // A concurrent revocation of the creator's device undoes the leave that it has made.
            seal.view.iter_removals(user, event.id).any(|removal| {
                let final_view = history.evaluate_view(&history.list_control_events(topic));
                final_view.iter_removals(user, event.id).any(|id| id == removal)
            })
        }
        _ => true,
    })
}
