//! The time that limited links and quotas have spent on a backlog, by which promise 6 is extended.

use std::cmp::Reverse;
use std::time::Duration;

use crate::Simulation;
use crate::check::reachability::Side;
use crate::scenario::Node;
use crate::world::Bottleneck;

/// Moves `cutoff` back, so that as much time without a backlog on `side` lies between it and now.
///
/// Retransmissions also keep a link busy. The extension is therefore at most the time in which the
/// bottlenecks with a backlog carry every event once, which a relay does for each other node.
pub fn extend_cutoff(simulation: &Simulation, side: &Side, cutoff: Duration) -> Duration {
    let peer_count = side.relays.len() + side.unreliable_relays.len() + side.devices.len() - 1;
    // A device with a full disk has no deadlines, but still uploads the events that it has sealed.
    let devices = &simulation.world.devices;
    let full_devices = (0..devices.len()).filter(|&it| devices[it].disk.is_limited());
    let of_devices = side
        .devices
        .iter()
        .copied()
        .chain(full_devices)
        .flat_map(|it| iter_device_bottlenecks(simulation, it));
    let of_relays = iter_relay_bottlenecks(simulation, side, &side.devices);
    let (mut bottlenecks, mut max_extension) = (Vec::new(), Duration::ZERO);
    for (bottleneck, copy_count) in
        of_devices.map(|it| (it, 1)).chain(of_relays.map(|it| (it, peer_count)))
    {
        if is_busy_after(bottleneck, simulation.last_change_time) {
            let lengths = simulation.history.iter_events().map(|it| it.get_length() * copy_count);
            max_extension += lengths.map(|length| bottleneck.get_transfer_time(length)).sum();
            bottlenecks.push(bottleneck);
        }
    }
    skip_backlog_periods(&bottlenecks, cutoff, simulation.get_time())
        .max(cutoff.saturating_sub(max_extension))
}

/// Returns whether a bottleneck between `sender` and `recipient` has had a backlog after `time`.
pub fn has_backlog_after(
    simulation: &Simulation,
    side: &Side,
    [sender, recipient]: [usize; 2],
    time: Duration,
) -> bool {
    iter_device_bottlenecks(simulation, sender)
        .chain(iter_device_bottlenecks(simulation, recipient))
        .chain(iter_relay_bottlenecks(simulation, side, &[sender]))
        .any(|bottleneck| is_busy_after(bottleneck, time))
}

fn iter_device_bottlenecks(
    simulation: &Simulation,
    device: usize,
) -> impl Iterator<Item = &Bottleneck> {
    let relays = simulation.world.relays.iter();
    let quotas = relays.filter_map(move |relay| relay.overload_log.quotas.get(&device));
    iter_link_directions(simulation, Node::Device(device)).chain(quotas)
}

/// A relay's link counts only if it is the edge of one of `devices`, or a topic may lack two working homes.
fn iter_relay_bottlenecks<'a>(
    simulation: &'a Simulation,
    side: &Side,
    devices: &[usize],
) -> impl Iterator<Item = &'a Bottleneck> {
    let has_spare_home =
        side.relays.len() + 1 >= simulation.world.operator.count_relays_in_service();
    let is_needed = move |relay: &&usize| {
        !has_spare_home
            || devices.iter().any(|&device| simulation.find_edge(device) == Some(**relay))
    };
    let relays = side.unreliable_relays.iter().filter(is_needed);
    relays.flat_map(|&relay| iter_link_directions(simulation, Node::Relay(relay)))
}

fn iter_link_directions(simulation: &Simulation, node: Node) -> impl Iterator<Item = &Bottleneck> {
    let link = simulation.world.network.links.get(&node);
    link.into_iter().flat_map(|link| [&link.uplink, &link.downlink])
}

fn is_busy_after(bottleneck: &Bottleneck, time: Duration) -> bool {
    bottleneck.iter_backlog_periods().next().is_some_and(|period| period.end > time)
}

fn skip_backlog_periods(
    bottlenecks: &[&Bottleneck],
    mut cutoff: Duration,
    now: Duration,
) -> Duration {
    let mut periods: Vec<_> = bottlenecks.iter().flat_map(|it| it.iter_backlog_periods()).collect();
    periods.sort_unstable_by_key(|period| Reverse(period.end));
    let mut uncounted_end = now;
    for period in periods {
        let end = period.end.min(uncounted_end);
        if end > cutoff {
            cutoff = cutoff.saturating_sub(end.saturating_sub(period.start));
            uncounted_end = uncounted_end.min(period.start);
        }
    }
    cutoff
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;

    #[test]
    fn overlapping_periods_count_once_and_old_or_future_ones_do_not_count() {
        let [first, second] =
            [[10..20, 82..86, 92..95], [30..40, 91..96, 99..120]].map(|periods| {
                let mut bottleneck = Bottleneck::new(NonZeroU32::MAX);
                for period in periods {
                    let [start, end] = [period.start, period.end].map(Duration::from_secs);
                    bottleneck.add_busy_period(start..end);
                }
                bottleneck
            });
        let [cutoff, now] = [90, 100].map(Duration::from_secs);
        assert_eq!(skip_backlog_periods(&[&first, &second], cutoff, now).as_secs(), 90 - 1 - 5 - 4);
    }
}
