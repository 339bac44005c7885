//! Part of promise 5: a connected device admits no device whose revocation it can reach.

use hoska_wire::Topic;
use hoska_wire::placement::{HOME_COUNT, get_partition, rank_relays};

use super::ensure;
use super::reachability::{Side, list_sides};
use super::saved::contains_event;
use crate::model::{Author, Event, Id, Log};
use crate::{Simulation, Violation};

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

/// Returns whether at most one relay is not working, or is a home that lacks `notice`.
fn is_reachable(simulation: &Simulation, side: &Side, notice: &Event) -> bool {
    let directory = &simulation.world.operator.directory;
    let ranking = rank_relays(directory, get_partition(&Topic(notice.topic.0)));
    let is_usable = |rank: usize| {
        let mut relays = side.relays.iter().map(|&index| &simulation.world.relays[index]);
        relays.find(|relay| relay.id == ranking[rank]).is_some_and(|relay| {
            rank >= HOME_COUNT
                || (!relay.damaged_ids.contains(&notice.id)
                    && contains_event(&relay.read_log(), notice))
        })
    };
    (0..ranking.len()).filter(|&rank| !is_usable(rank)).count() <= 1
}
