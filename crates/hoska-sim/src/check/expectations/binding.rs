//! An exclusion that its device reports as binding binds every message that is sealed with evidence,
//! however many relays are stopped or unreachable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_device::model::{ExclusionKind, Operation, PendingExclusion};

use super::secrecy::excludes;
use crate::check::{DELIVERY_TIMEOUT, ensure};
use crate::model::{Author, Id};
use crate::simulation::Record;
use crate::{Simulation, Violation};

#[derive(Default)]
pub struct Bindings {
    /// When the exclusion in each control event was reported as binding.
    report_times: BTreeMap<Id, Duration>,
    /// By message, the control events that bind it if it is sealed with evidence.
    control_ids: BTreeMap<Id, Vec<Id>>,
    /// The messages whose operations do not report `sealed_unsynced`.
    synced_ids: BTreeSet<Id>,
}

/// Records the exclusions that `device` no longer lists as pending.
pub fn record_pending_exclusions(
    simulation: &mut Simulation,
    device: usize,
) -> Result<(), Violation> {
    let pending = simulation.engine(device).list_pending_exclusions()?;
    let previous =
        std::mem::replace(&mut simulation.records[device].pending_exclusions, pending.clone());
    let (now, record) = (simulation.get_time(), &simulation.records[device]);
    // An excluded device cannot complete an exclusion.
    for exclusion in previous.iter().filter(|it| !pending.contains(it) && !record.is_cut_off()) {
        for id in list_events(simulation, record, exclusion) {
            simulation.expectations.bindings.report_times.entry(id).or_insert(now);
        }
        simulation.summary.count("exclusions reported as binding", 1);
    }
    Ok(())
}

/// Lists the control events in which the device of `record` has made `exclusion`.
fn list_events(simulation: &Simulation, record: &Record, exclusion: &PendingExclusion) -> Vec<Id> {
    let user = Id(exclusion.user_id.0);
    let groups = record
        .control_events
        .iter()
        .filter(|(topic, _)| exclusion.group_id.is_none_or(|it| it.0 == topic.0));
    let has_exclusion = |id: &Id| {
        let control = simulation.history.get_control(*id);
        let mut logs = control.operation.list_logs().into_iter().filter(|log| log.user == user);
        control.author == record.author
            && match exclusion.kind {
                ExclusionKind::Removal => control.removes(user),
                ExclusionKind::Revocation => {
                    logs.any(|log| exclusion.device_id.is_some_and(|it| log.is_revoked(Id(it.0))))
                }
                ExclusionKind::Reset => {
                    logs.any(|log| log.get_generation() == record.own_log.get_generation())
                }
            }
    };
    // A later carrier repeats what the first has made binding.
    let first = groups.filter_map(|(_, events)| {
        events.iter().copied().filter(has_exclusion).min_by_key(|id| simulation.seals[id].time)
    });
    first.collect()
}

/// Records which exclusions bind the message `id`, which `device` has just sealed.
pub fn record_seal(simulation: &mut Simulation, device: usize, id: Id) {
    let Simulation { expectations, world, seals, .. } = simulation;
    let gap_time = expectations.reconnections.find_time(device);
    let is_binding = |&(control, &time): &(&Id, &Duration)| {
        (time + DELIVERY_TIMEOUT < world.network.now || gap_time >= Some(time))
            && expectations.relay_faults.has_quorums_since(world, seals[control].time)
    };
    let ids =
        expectations.bindings.report_times.iter().filter(is_binding).map(|(id, _)| *id).collect();
    expectations.bindings.control_ids.insert(id, ids);
}

/// Records whether the message of `operation`, if it has one, is sealed with evidence.
pub fn record_operation(simulation: &mut Simulation, operation: &Operation) {
    let id = operation.event_id.filter(|_| !operation.sealed_unsynced);
    simulation.expectations.bindings.synced_ids.extend(id.map(|id| Id(id.0)));
}

/// Checks the messages among `decrypted`, which are all that `reader` can decrypt.
pub fn check_bindings(
    simulation: &Simulation,
    reader: Author,
    decrypted: &BTreeSet<Id>,
) -> Result<u64, Violation> {
    let (history, bindings) = (&simulation.history, &simulation.expectations.bindings);
    let mut check_count = 0;
    for message in bindings.synced_ids.iter().filter_map(|&id| history.find_event(id)) {
        let ids = bindings.control_ids.get(&message.id).into_iter().flatten();
        for control in ids
            .filter_map(|&id| history.find_event(id))
            .filter(|it| excludes(simulation, it, message, reader))
        {
            ensure!(
                !decrypted.contains(&message.id),
                BindingRemovalBinds,
                "{reader:?} can decrypt {}, which is not marked sealed_unsynced, after this was binding: {}",
                message.describe(),
                control.describe()
            );
            check_count += 1;
        }
    }
    Ok(check_count)
}
