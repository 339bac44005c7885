//! Promise 5, checked with cryptography: every device tries every key that it can get on every
//! ciphertext of the run, and must fail wherever the event's author had excluded it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use super::ensure;
use super::expectations::check_secrecy;
use crate::model::{Adversary, Author, Body, Event, EventSet, History, Id, Log, View};
use crate::{Simulation, Violation};

const MAX_MESSAGES_PER_KEY: u32 = 500;

/// What an event's author had applied when it sealed the event.
pub struct Seal {
    pub time: Duration,
    control_events: EventSet,
    view: Rc<View>,
    revoked_devices: BTreeSet<Id>,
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
            // A key event counts with the links and revocations that it carries.
            control_events.extend(event.key.is_none().then_some(event.id));
        }
        Body::Message { key, .. } => {
            let message_count = record.message_counts.get(&key).copied().unwrap_or(0);
            ensure!(
                message_count < MAX_MESSAGES_PER_KEY,
                Removal,
                "device {device} seals under {key:?} after {message_count} messages"
            );
        }
        Body::Notice { .. } => {}
    }
    let (time, view) = (simulation.get_time(), history.evaluate_view(&control_events));
    Ok(Seal { time, control_events, view, revoked_devices: record.revoked_devices.clone() })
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
        let links = history.merge_all_logs(author.user).select_links(author.device);
        for event in history.iter_events() {
            let seal = &simulation.seals[&event.id];
            let (is_excluded, key) = match event.body {
                Body::Notice { .. } => continue,
                Body::Message { key, .. } => (!seal.view.members.contains(&author.user), key),
                Body::Control(_) => (
                    is_removed_for_good(history, event.topic, seal, author.user),
                    event.key.unwrap_or(event.id),
                ),
            };
            if is_excluded || is_cut_off(seal, author, &links) {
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

/// Returns whether the sealer knew that the device is revoked, or would have found its link void.
fn is_cut_off(seal: &Seal, author: Author, links: &Log) -> bool {
    let mut log = links.clone();
    seal.view.logs.get(&author.user).into_iter().for_each(|known| log.merge(known));
    seal.revoked_devices.contains(&author.device)
        || (links.is_linked(author.device) && !log.is_live(author.device))
}

/// Any member gets every control key, so control events are protected only from users whose every
/// grant, also any concurrent or later one, the sealer knew to be ended.
fn is_removed_for_good(history: &History, topic: Id, seal: &Seal, user: Id) -> bool {
    history.iter_events().filter(|event| event.topic == topic).all(|event| match &event.body {
        Body::Control(control)
            if control.list_grants().iter().any(|(target, _)| *target == user) =>
        {
            seal.control_events.contains(&event.id)
                && history.is_grant_ended(user, event.id, &seal.control_events)
        }
        _ => true,
    })
}
