//! Part of promise 5: a connected device admits no device whose revocation it can reach. A queued
//! grant keeps that too, and takes effect or fails visibly.

use hoska_device::model::Role;
use hoska_wire::Topic;
use hoska_wire::placement::{PRIMARY_COUNT, get_partition, rank_relays};

use super::blockers::check_blocker;
use super::ensure;
use super::reachability::{Side, list_sides};
use super::saved::contains_event;
use crate::model::{Author, Event, EventSet, Id, Log};
use crate::{Simulation, Violation};

/// An accepted addition, promotion or readmission that its device has not sealed yet.
#[derive(Clone)]
pub struct QueuedGrant {
    group: usize,
    user: Id,
    is_admin: bool,
    /// The control events that the device had applied at the call.
    earlier_events: EventSet,
    /// The result of [`list_reachable_revocations`] at the call.
    revoked: Vec<Author>,
}

/// Tracks an accepted grant of `user` if it is in the outbox of `device`, and returns whether it is.
pub fn track_queued_grant(
    simulation: &mut Simulation,
    (device, group): (usize, usize),
    user: Id,
    is_admin: bool,
    revoked: &[Author],
) -> bool {
    let topic = simulation.groups[group];
    if !simulation.list_queued_users(device, topic).contains(&user) {
        return false;
    }
    let record = &mut simulation.records[device];
    let (earlier_events, revoked) = (record.control_events[&topic].clone(), revoked.to_vec());
    record.queued_grants.push(QueuedGrant { group, user, is_admin, earlier_events, revoked });
    true
}

/// Call it before a call that replaces or cancels the queued grants of `user`.
pub fn untrack_queued_grants(
    simulation: &mut Simulation,
    (device, group): (usize, usize),
    user: Id,
) {
    if let Some(record) = simulation.records.get_mut(device) {
        record.queued_grants.retain(|grant| (grant.group, grant.user) != (group, user));
    }
}

/// Call it when the user of `device` accepts that the queued grants of `users` may admit revoked devices.
pub fn exempt_queued_grants(
    simulation: &mut Simulation,
    (device, group): (usize, usize),
    users: &[Id],
) {
    let grants = simulation.records[device].queued_grants.iter_mut();
    grants
        .filter(|it| it.group == group && users.contains(&it.user))
        .for_each(|it| it.revoked.clear());
}

/// Checks that each grant that has left the outbox of `device` has taken effect or shows an error.
pub fn check_queued_grants(simulation: &mut Simulation, device: usize) -> Result<(), Violation> {
    for grant in std::mem::take(&mut simulation.records[device].queued_grants) {
        let QueuedGrant { group, user, is_admin, .. } = grant;
        let topic = simulation.groups[group];
        let mut changes = simulation.engine(device).get_group(Topic(topic.0))?.queued_changes;
        changes.retain(|change| {
            change.user_id.0 == user.0
                && change.role.is_some_and(|it| !is_admin || it == Role::Admin)
        });
        let (record, history) = (&mut simulation.records[device], &simulation.history);
        if !changes.is_empty() {
            record
                .queued_grants
                .extend(changes.iter().any(|it| it.error.is_none()).then_some(grant));
            continue;
        }
        let has_effect = |events: &EventSet| {
            let view = history.evaluate_view(events);
            if is_admin { &view.admins } else { &view.members }.contains(&user)
        };
        // An event of the same commit can have ended the grant again.
        let events = &record.control_events[&topic];
        let mut controls =
            events.difference(&grant.earlier_events).map(|&id| history.get_control(id));
        ensure!(
            has_effect(events)
                || controls.any(|it| it.author == record.author
                    && it.grants(user)
                    && has_effect(&it.past)),
            Refusal,
            "the queued grant of {user:?} by device {device} had no effect, and shows no error"
        );
        simulation.summary.count("queued grants that took effect", 1);
        // A reset may have kept one of those devices since.
        let mut revoked = list_reachable_revocations(simulation, device, &[user]);
        revoked.retain(|author| grant.revoked.contains(author));
        check_roster(simulation, device, group, &revoked)?;
    }
    Ok(())
}

/// Checks that the connected `device` has no queued grant, unless it shows a true blocker.
pub fn check_grants_are_sealed(
    simulation: &mut Simulation,
    device: usize,
) -> Result<(), Violation> {
    check_queued_grants(simulation, device)?;
    for QueuedGrant { group, user, .. } in simulation.records[device].queued_grants.clone() {
        let topic = simulation.groups[group];
        let blocker = simulation.engine(device).find_sealing_blocker(Topic(topic.0))?;
        check_blocker(simulation, (device, topic), blocker, &format!("the grant of {user:?}"))?;
    }
    Ok(())
}

/// Lists the devices of `users` that are revoked or reset by a notice that `device` can reach now.
pub fn list_reachable_revocations(
    simulation: &mut Simulation,
    device: usize,
    users: &[Id],
) -> Vec<Author> {
    let mut sides = list_sides(simulation);
    sides.retain(|side| side.devices.contains(&device));
    let mut revoked = Vec::new();
    for &user in users {
        let notices = simulation.history.iter_revocation_notices(user);
        let notices =
            notices.filter(|it| sides.iter().any(|side| is_reachable(simulation, side, it)));
        let generations = simulation.history.list_generations(user);
        for log in notices.flat_map(Event::list_logs) {
            let count =
                generations.partition_point(|it| it.get_generation() < log.get_generation());
            let (earlier, current, later) =
                (&generations[..count], &generations[count], &generations[count + 1..]);
            let omitted = earlier.iter().flat_map(Log::list_devices);
            let omitted = omitted.filter(|&device| !current.has_link(device));
            // A later reset can keep the device.
            let devices = log.iter_revoked_devices().chain(omitted);
            let devices = devices.filter(|&device| !later.iter().any(|it| it.has_link(device)));
            revoked.extend(devices.map(|device| Author { user, device }));
        }
    }
    revoked
}

/// Checks the roster after a create or grant. `revoked` was listed when the call began.
pub fn check_roster(
    simulation: &mut Simulation,
    device: usize,
    group: usize,
    revoked: &[Author],
) -> Result<(), Violation> {
    let (Some(view), Some(_)) = (simulation.find_view(device, group), simulation.find_edge(device))
    else {
        return Ok(());
    };
    for author in revoked {
        ensure!(
            !view.roster.contains(author),
            Removal,
            "device {device} admits {author:?}, whose revocation its relays have"
        );
    }
    simulation.summary.count("revoked devices that a grant must exclude", revoked.len() as u64);
    Ok(())
}

/// Returns whether at most one relay is not working, or is a primary replica that lacks `notice`.
fn is_reachable(simulation: &Simulation, side: &Side, notice: &Event) -> bool {
    let directory = &simulation.world.operator.directory;
    let ranking = rank_relays(directory, get_partition(&Topic(notice.topic.0)));
    let is_usable = |rank: usize| {
        let mut relays = side.relays.iter().map(|&index| &simulation.world.relays[index]);
        relays.find(|relay| relay.id == ranking[rank]).is_some_and(|relay| {
            rank >= PRIMARY_COUNT
                || (!relay.damaged_ids.contains(&notice.id)
                    && contains_event(&relay.read_log(), notice))
        })
    };
    (0..ranking.len()).filter(|&rank| !is_usable(rank)).count() <= 1
}
