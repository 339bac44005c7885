//! What was saved before its author's exclusion stands: a message is not marked, and a grant admits.

use hoska_device::ErrorCategory;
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
            _ => screen.is_admin && (is_leave || screen.device == exclusion.device),
        })
    };
    let must_stand = |event: &&Event| {
        list_later_exclusions(simulation, event).is_some_and(|list| list.iter().all(has_decider))
    };
    for Screen { user, .. } in screens {
        for grant in iter_grants(&simulation.history, topic, *user).filter(must_stand) {
            for observer in screens {
                ensure!(
                    observer.members.contains(user)
                        || !observer.is_member
                        || !simulation.records[observer.device].is_applied(grant.id),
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
