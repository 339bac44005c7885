//! Every blocker has an exit, and an admin can restore what a member has missed.
//!
//! After the final checks, connected admins make the calls that the model gives them. A draft whose
//! remedy has been applied must then be sealed, have failed, or show another blocker.

use std::collections::BTreeSet;

use hoska_device::model::{BlockerKind, GroupDetails, Role};
use hoska_wire::Topic;

use super::blockers::list_hidden_exclusions;
use super::membership_gaps::{count_missed_messages, is_dropped_under, list_standing_grants};
use super::reachability::list_sides;
use super::{DELIVERY_TIMEOUT, ensure};
use crate::model::{EventSet, Id};
use crate::scenario::Step;
use crate::{Simulation, Summary, Violation};

/// Checks the exits, and adds their counts to the `summary` of the finished run.
pub fn check_exits(
    simulation: &mut Simulation,
    mut summary: Summary,
) -> Result<Summary, Violation> {
    let devices =
        BTreeSet::from_iter(list_sides(simulation).into_iter().flat_map(|side| side.devices));
    for group in 0..simulation.groups.len() {
        for &device in &devices {
            for index in Vec::from_iter(simulation.records[device].iter_drafts()) {
                if simulation.sends[index].group == simulation.groups[group] {
                    check_draft(simulation, &devices, (device, group), index, &mut summary)?;
                }
            }
        }
        check_restoration(simulation, &devices, group, &mut summary)?;
    }
    simulation.check_deadlines()?;
    Ok(summary)
}

fn check_draft(
    simulation: &mut Simulation,
    devices: &BTreeSet<usize>,
    (device, group): (usize, usize),
    index: usize,
    summary: &mut Summary,
) -> Result<(), Violation> {
    let (id, _) = simulation.records[device].operations[&index];
    let Some(blocker) = simulation.engine(device).get_operation(id)?.blocker else { return Ok(()) };
    let topic = simulation.groups[group];
    let admins = list_admins(simulation, devices, topic);
    let (history, record) = (&simulation.history, &simulation.records[device]);
    // The model decides who has a remedy. The product only says that another blocker comes first.
    let find_remedy = |(device, details): (usize, GroupDetails)| {
        details.summary.sealing_blocker.is_none_or(|it| it.kind == blocker.kind).then_some(())?;
        let admin = &simulation.records[device];
        let has_remedy = match blocker.kind {
            BlockerKind::Dropped => {
                let (user, events) = (record.author.user, &admin.control_events[&topic]);
                history.evaluate_view(events).dropped_users.contains(&user)
                    && can_restore_user(simulation, admin.author.user, user, events)
            }
            BlockerKind::RevertedExclusion => {
                !admin.list_reverted_users(history, topic).is_empty()
                    && history.can_readmit(admin.author.user, &admin.control_events[&topic])
            }
            BlockerKind::UnopenedKey => {
                let [own, other] =
                    [record, admin].map(|it| list_hidden_exclusions(history, it, topic));
                return own.is_subset(&other).then_some(Step::DismissKeys { device, group });
            }
            _ => false,
        };
        has_remedy.then_some(Step::Readmit { device, group })
    };
    let Some(remedy) = admins.into_iter().find_map(find_remedy) else {
        summary.count(
            &format!("drafts that await an absent member or a successor group: {:?}", blocker.kind),
            1,
        );
        return Ok(());
    };
    apply_remedy(simulation, remedy.clone())?;
    let operation = simulation.engine(device).get_operation(id)?;
    ensure!(
        operation.blocker.as_ref().is_none_or(|it| it.kind != blocker.kind),
        BlockerHasExit,
        "after {remedy:?}, message {index} on device {device} is still {operation:?}"
    );
    summary.count(&format!("blockers that a call has ended: {:?}", blocker.kind), 1);
    Ok(())
}

/// Checks that no connected member has a gap once an admin that can read its messages has restored all.
fn check_restoration(
    simulation: &mut Simulation,
    devices: &BTreeSet<usize>,
    group: usize,
    summary: &mut Summary,
) -> Result<(), Violation> {
    let topic = simulation.groups[group];
    for (device, details) in list_admins(simulation, devices, topic) {
        if details.summary.sealing_blocker.is_some()
            || list_gaps(simulation, device, topic).is_empty()
        {
            continue;
        }
        let control_count = simulation.records[device].control_events[&topic].len();
        apply_remedy(simulation, Step::RestoreGaps { device, group })?;
        let gaps = list_gaps(simulation, device, topic);
        // A restoration that would not be independent is refused.
        let record = &simulation.records[device];
        let events = &record.control_events[&topic];
        let is_dependent =
            |&user: &Id| !can_restore_user(simulation, record.author.user, user, events);
        if events.len() == control_count && !gaps.is_empty() && gaps.iter().all(is_dependent) {
            summary.count("restorations refused as not independent", 1);
            continue;
        }
        ensure!(
            gaps.is_empty(),
            GapIsRestored,
            "device {device} has restored all members, and these still lack messages: {gaps:?}"
        );
        summary.count("restorations that have closed every gap", 1);
    }
    Ok(())
}

/// Returns whether `admin` can independently restore each key that `user` has missed while dropped.
fn can_restore_user(simulation: &Simulation, admin: Id, user: Id, events: &EventSet) -> bool {
    let (history, mut grants) =
        (&simulation.history, list_standing_grants(simulation, user, events));
    // A readmission also restores a user whose only grants are void.
    if grants.is_empty() {
        grants.extend(events.iter().filter(|&&id| history.get_control(id).grants(user)));
    }
    let is_missed = |&key: &Id| {
        history.get_control(key).get_authority().is_none()
            && !history.is_entitled(user, key, events)
            && grants.iter().any(|&grant| is_dropped_under(history, user, grant, key))
    };
    events.iter().copied().filter(is_missed).all(|key| history.can_restore(admin, key, events))
}

/// Lists the members that have missed a message which `device` has applied.
fn list_gaps(simulation: &Simulation, device: usize, topic: Id) -> Vec<Id> {
    let record = &simulation.records[device];
    let counts = count_missed_messages(simulation, topic, &record.control_events[&topic], |id| {
        record.is_applied(id)
    });
    counts.into_keys().collect()
}

fn apply_remedy(simulation: &mut Simulation, remedy: Step) -> Result<(), Violation> {
    simulation.perform(remedy)?;
    simulation.perform(Step::Wait(DELIVERY_TIMEOUT.as_millis() as u64))?;
    simulation.wait_for_final_state()
}

/// Lists those of `devices` that show themselves as admins of the open group `topic`.
fn list_admins(
    simulation: &mut Simulation,
    devices: &BTreeSet<usize>,
    topic: Id,
) -> Vec<(usize, GroupDetails)> {
    let find_details = |&device: &usize| {
        let user = simulation.records[device].author.user;
        let details = simulation.engine(device).get_group(Topic(topic.0)).ok()?;
        let is_admin =
            details.members.iter().any(|it| it.user_id.0 == user.0 && it.role == Role::Admin);
        // An admin has to cancel its queued leave first.
        let is_leaving =
            details.queued_changes.iter().any(|it| it.user_id.0 == user.0 && it.role.is_none());
        (is_admin && !is_leaving && details.summary.is_member && !details.summary.is_closed)
            .then_some((device, details))
    };
    devices.iter().filter_map(find_details).collect()
}
