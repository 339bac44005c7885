//! Devices return to the relays that they rank first.

use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::frame::RelayFrame;

use crate::history::History;
use crate::world::{LinkProfile, World};

/// The longest delay of a device with one group, and the move itself.
const MOVE_TIME: Duration = Duration::from_secs(80);

fn get_relays(world: &World, device: usize) -> [Option<RelayId>; 2] {
    let connectivity = world.get_connectivity(device);
    [connectivity.edge, connectivity.standby]
}

fn count_frames(world: &World, kind: &str) -> usize {
    world.traffic.get(kind).map_or(0, |(count, _)| *count)
}

fn restart_relay(world: &mut World, index: usize) {
    world.restart_relay(index, world.relays[index].storage.clone());
    world.run_for(Duration::from_secs(4));
}

#[test]
fn devices_return_after_a_rolling_restart_and_no_delivery_waits() {
    let (mut world, mut history) = (World::with_zones(6, 3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let devices = [(); 8].map(|()| world.add_member(LinkProfile::REFERENCE, &history));
    let expected = devices.map(|device| get_relays(&world, device));
    let usual_latency = world.measure_stream(sender, &devices, &mut history);
    (0..6).for_each(|index| restart_relay(&mut world, index));
    assert_ne!(devices.map(|device| get_relays(&world, device)), expected);
    world.traffic.clear();
    for _ in 0..MOVE_TIME.as_secs() / 20 {
        let latency = world.measure_stream(sender, &devices, &mut history);
        assert!(
            latency <= usual_latency + Duration::from_millis(10),
            "{latency:?}, from {usual_latency:?}"
        );
    }
    assert_eq!(devices.map(|device| get_relays(&world, device)), expected);
    assert!(count_frames(&world, "Connect") <= 2 * (devices.len() + 1));
    world.traffic.clear();
    world.run_for(MOVE_TIME);
    assert_eq!(count_frames(&world, "Connect"), 0);
}

#[test]
fn relay_that_leaves_the_directory_and_returns_gets_its_devices_back() {
    let (mut world, history) = (World::with_zones(6, 3), History::new(1, 10));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let (expected, edge) = (get_relays(&world, device), world.find_edge(device));
    for is_draining in [true, false] {
        world.change_directory(|directory| directory.relays[edge].is_draining = is_draining);
        world.run_for(MOVE_TIME);
        assert_eq!(get_relays(&world, device) == expected, !is_draining);
    }
}

#[test]
fn edge_cannot_keep_a_device_by_reporting_its_preferred_relay_as_unreachable() {
    let (mut world, history) = (World::with_zones(6, 3), History::new(1, 10));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let (preferred, standby) = (world.find_edge(device), get_relays(&world, device)[1].unwrap());
    let (id, liar) = (world.get_relay_id(preferred), world.find_relay(standby));
    world.relays[liar].tamper = Box::new(move |frame| match frame {
        RelayFrame::Unreachable(_) | RelayFrame::Lease(_) => {
            vec![frame, RelayFrame::Unreachable(vec![id])]
        }
        _ => vec![frame],
    });
    restart_relay(&mut world, preferred);
    assert_eq!(world.find_edge(device), liar);
    world.run_until(MOVE_TIME, |world| world.find_edge(device) == preferred);
}

#[test]
fn preferred_relay_that_issues_no_lease_gets_no_role_and_few_handshakes() {
    let (mut world, history) = (World::with_zones(6, 3), History::new(1, 10));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let preferred = world.find_edge(device);
    restart_relay(&mut world, preferred);
    world.relays[preferred].tamper =
        Box::new(|frame| Vec::from_iter((!matches!(frame, RelayFrame::Lease(_))).then_some(frame)));
    world.relays[preferred].handshake_count = 0;
    for _ in 0..60 {
        world.run_for(Duration::from_secs(10));
        assert_ne!(world.find_edge(device), preferred);
    }
    assert!((1..=14).contains(&world.relays[preferred].handshake_count));
}
