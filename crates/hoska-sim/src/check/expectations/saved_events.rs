//! What was saved before its author's exclusion stands: a message is not marked, and a grant admits.

use std::collections::BTreeSet;

use hoska_device::ErrorCategory;
use hoska_device::model::Membership;
use hoska_wire::{EventId, Topic};

use super::calls::{Exclusion, ExclusionKind, get_author, iter_grants};
use super::membership::Screen;
use crate::check::ensure;
use crate::model::{Body, Event, Id};
use crate::{Simulation, Violation};

/// Checks a message that `device` has just applied or flagged. An export, or an import by the
/// excluding device, forces a decision without a sync. Only [`check_synced_devices`] applies then.
pub fn check_mark(simulation: &mut Simulation, device: usize, id: Id) -> Result<(), Violation> {
    let Simulation { history, expectations, records, .. } = &*simulation;
    let Some(event @ Event { body: Body::Message { .. }, .. }) = history.find_event(id) else {
        return Ok(());
    };
    let is_provisional = |exclusion: &&Exclusion| {
        let import_time = expectations.import_times.get(&records[exclusion.device].author.device);
        import_time.copied().max(expectations.export_time) >= Some(exclusion.time)
    };
    match list_later_exclusions(simulation, event) {
        Some(exclusions) if !exclusions.iter().any(is_provisional) => {
            check_not_marked(simulation, device, event.topic, id)
        }
        _ => Ok(()),
    }
}

/// Checks the events of `topic` for whose exclusions someone entitled is among `screens`.
pub fn check_synced_devices(
    simulation: &mut Simulation,
    topic: Id,
    screens: &[Screen],
) -> Result<(), Violation> {
    let members = || screens.iter().filter(|screen| screen.is_member);
    let has_decider = |exclusion: &&Exclusion| {
        let is_leave = simulation.records[exclusion.device].author.user == exclusion.user;
        members().any(|screen| match exclusion.kind {
            ExclusionKind::Devices => screen.device == exclusion.device,
            _ => screen.is_admin() && (is_leave || screen.device == exclusion.device),
        })
    };
    let must_stand = |event: &&Event| {
        list_later_exclusions(simulation, event).is_some_and(|list| list.iter().all(has_decider))
    };
    for screen @ Screen { user, .. } in screens {
        for grant in iter_grants(&simulation.history, topic, *user).filter(must_stand) {
            for observer in members() {
                let is_told = || {
                    observer.dropped_users.contains(user)
                        && screen.membership == Membership::Dropped
                };
                ensure!(
                    observer.members.contains(user)
                        || !simulation.records[observer.device].is_applied(grant.id)
                        || is_told() && may_be_dropped(simulation, grant, observer, screens),
                    SavedStands,
                    "device {} has dropped {user:?}, whose grant was saved before the exclusion: {}",
                    observer.device,
                    grant.describe()
                );
            }
        }
    }
    let events = simulation.history.iter_events();
    let messages =
        events.filter(|event| event.topic == topic && matches!(event.body, Body::Message { .. }));
    for id in Vec::from_iter(messages.filter(must_stand).map(|event| event.id)) {
        members().try_for_each(|screen| check_not_marked(simulation, screen.device, topic, id))?;
    }
    Ok(())
}

/// Returns whether no admin can tell the saved `grant` from that of an accomplice: a partition has
/// hidden it from the excluding device, or it promotes its user and every earlier admin is away.
fn may_be_dropped(
    simulation: &Simulation,
    grant: &Event,
    observer: &Screen,
    screens: &[Screen],
) -> bool {
    let Simulation { history, expectations, world, deadlines, .. } = simulation;
    let was_hidden = |exclusion: &Exclusion| {
        let faults = &expectations.relay_faults;
        let is_source = |relay: usize| {
            deadlines.find_store_time(relay, grant.id).is_some_and(|time| time <= exclusion.time)
                && !faults.was_faulty_since(world, relay, exclusion.time)
                && faults.was_reachable_since(world, (exclusion.device, relay), exclusion.time)
        };
        faults.was_partitioned_since(world, exclusion.time)
            && !(0..world.relays.len()).any(is_source)
    };
    let is_senior = |user: &&Id| {
        iter_grants(history, grant.topic, **user).any(|earlier| {
            history.get_control(earlier.id).grants_admin(**user)
                && (earlier.epoch, earlier.id) < (grant.epoch, grant.id)
        })
    };
    let senior_admins = BTreeSet::from_iter(observer.admins.iter().filter(is_senior));
    let control = history.get_control(grant.id);
    let lacks_ratifier = control.list_grants().iter().any(|(user, _)| control.grants_admin(*user))
        && !senior_admins.is_empty()
        && !screens.iter().any(|screen| senior_admins.contains(&screen.user));
    lacks_ratifier || list_later_exclusions(simulation, grant).into_iter().flatten().any(was_hidden)
}

/// Returns whether `event` was saved before each exclusion that affects it, of which there is one.
pub fn was_saved_first(simulation: &Simulation, event: &Event) -> bool {
    list_later_exclusions(simulation, event).is_some()
}

/// Lists the exclusions that affect the author of `event` or of a grant before it. Returns `None`
/// unless there is one, each began after that event or grant was saved, and since then at most one
/// relay has been faulty.
fn list_later_exclusions<'a>(
    simulation: &'a Simulation,
    event: &Event,
) -> Option<Vec<&'a Exclusion>> {
    let Simulation { history, expectations, world, .. } = simulation;
    if expectations.exclusions.is_empty() {
        return None;
    }
    let past = history.get_control(event.key.unwrap_or(event.id)).past.iter();
    let grants = past.filter(|&&id| !history.get_control(id).list_grants().is_empty());
    let mut exclusions = Vec::new();
    for event in grants.filter_map(|&id| history.find_event(id)).chain([event]) {
        let author = get_author(simulation, event);
        for exclusion in &expectations.exclusions {
            if exclusion.affects(history, event.topic, author) {
                let seal_time = simulation.seals.get(&event.id)?.time;
                let is_saved = exclusion.saved_ids.contains(&event.id)
                    && expectations.relay_faults.is_tolerated_since(world, seal_time);
                exclusions.push(is_saved.then_some(exclusion)?);
            }
        }
    }
    (!exclusions.is_empty()).then_some(exclusions)
}

fn check_not_marked(
    simulation: &mut Simulation,
    device: usize,
    topic: Id,
    id: Id,
) -> Result<(), Violation> {
    let message = match simulation.engine(device).get_message(Topic(topic.0), EventId(id.0)) {
        Err(error) if error.category() == ErrorCategory::NotFound => return Ok(()),
        result => result?,
    };
    ensure!(
        !message.after_removal && !simulation.engine(device).is_event_marked(EventId(id.0))?,
        SavedStands,
        "device {device} marks the message {id:?}, which was saved before its author's exclusion"
    );
    simulation.summary.count("marks checked on messages saved before an exclusion", 1);
    Ok(())
}
