//! A standby delivers in place of an edge that relays suspect, and a false report costs little.

use std::time::Duration;

use hoska_wire::frame::{RelayFrame, to_relay_prefix};

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

/// The relays' detection time, and two round trips of the reference link.
const MAX_TAKEOVER_LATENCY: Duration = Duration::from_millis(170);

/// Adds a sender and a receiver on the reference link, with different edges.
fn add_pair(world: &mut World, history: &History) -> [usize; 2] {
    world.add_sender(history);
    let sender = world.add_member(LinkProfile::REFERENCE, history);
    let mut receiver = sender;
    while world.find_edge(receiver) == world.find_edge(sender) {
        receiver = world.add_member(LinkProfile::REFERENCE, history);
    }
    [sender, receiver]
}

fn measure_message(world: &mut World, devices: [usize; 2], history: &mut History) -> Duration {
    world.get_store(devices[0]).queue_uploads(&history.add_messages(1));
    world.wait_for_history(devices[1], history, PROMISE)
}

/// Returns the edge and the standby.
fn list_relays(world: &World, device: usize) -> [usize; 2] {
    let connectivity = world.get_connectivity(device);
    [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()))
}

/// Returns those of the edge and the standby, in a world of three zones.
fn list_zones(world: &World, device: usize) -> [usize; 2] {
    list_relays(world, device).map(|relay| relay % 3)
}

fn count_frames(world: &World, kind: &str) -> usize {
    world.traffic.get(kind).map_or(0, |(count, _)| *count)
}

#[test]
fn message_waits_for_no_timeout_of_a_device_whichever_edge_falls_silent() {
    for (role, name) in ["sender", "receiver"].into_iter().enumerate() {
        let measure = |delay_ms: u64| {
            let (mut world, mut history) = (World::new(6), History::new(1, 1));
            let devices = add_pair(&mut world, &history);
            world.run_for(Duration::from_millis(delay_ms % 25));
            let edge = world.find_edge(devices[role]);
            world.relays[edge].is_silent = true;
            world.run_for(Duration::from_millis(delay_ms));
            measure_message(&mut world, devices, &mut history)
        };
        let latencies = [0, 3, 7, 12, 17, 22, 40, 70, 100, 200, 400, 1000, 3000].map(measure);
        println!("{name}: {latencies:?}");
        assert!(latencies.iter().all(|latency| *latency <= MAX_TAKEOVER_LATENCY));
    }
}

#[test]
fn only_an_idle_receiver_waits_for_a_lease_when_both_its_relays_fall_silent() {
    let (sender, receiver) = (0, 1);
    let cases = [
        (sender, 50, 1500),
        (sender, 21_000, 1500),
        (receiver, 50, 1500),
        (receiver, 21_000, 6000),
    ];
    for (role, idle_ms, max_latency_ms) in cases {
        let (mut world, mut history) = (World::with_zones(12, 3), History::new(1, 1));
        let mut devices = add_pair(&mut world, &history);
        world.run_for(PROMISE / 2);
        let sender_relays = list_relays(&world, devices[sender]);
        while list_relays(&world, devices[receiver]).iter().any(|it| sender_relays.contains(it)) {
            devices[receiver] = world.add_member(LinkProfile::REFERENCE, &history);
            world.run_for(PROMISE / 2);
        }
        measure_message(&mut world, devices, &mut history);
        world.run_for(Duration::from_millis(idle_ms));
        for relay in list_relays(&world, devices[role]) {
            world.relays[relay].is_silent = true;
        }
        let latency = measure_message(&mut world, devices, &mut history);
        println!("device {role}, idle for {idle_ms} ms: {latency:?}");
        assert!(latency <= Duration::from_millis(max_latency_ms));
    }
}

#[test]
fn stream_continues_while_a_zone_falls_silent_and_devices_keep_two_zones() {
    let (mut world, mut history) = (World::with_zones(12, 3), History::new(1, 1));
    world.add_sender(&history);
    let devices =
        Vec::from_iter((0..12).map(|_| world.add_member(LinkProfile::REFERENCE, &history)));
    let zone = world.find_edge(devices[0]) % 3;
    world.relays.iter_mut().skip(zone).step_by(3).for_each(|relay| relay.is_silent = true);
    let latency = world.measure_stream(devices[0], &devices[1..], &mut history);
    println!("{latency:?}");
    assert!(latency <= MAX_TAKEOVER_LATENCY);
    for device in devices {
        let zones = list_zones(&world, device);
        assert!(zones[0] != zones[1] && !zones.contains(&zone), "{zones:?}");
    }
}

#[test]
fn device_keeps_two_zones_while_the_zones_fail_in_turn() {
    let (mut world, history) = (World::with_zones(6, 3), History::new(1, 1));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    for _ in 0..6 {
        let zone = world.find_edge(device) % 3;
        for is_silent in [true, false] {
            world.relays.iter_mut().skip(zone).step_by(3).for_each(|it| it.is_silent = is_silent);
            world.run_for(2 * PROMISE);
        }
        let zones = list_zones(&world, device);
        assert_ne!(zones[0], zones[1]);
    }
}

#[test]
fn relay_that_only_its_peers_cannot_hear_for_a_moment_keeps_its_devices() {
    let (mut world, mut history) = (World::new(6), History::new(1, 1));
    let devices @ [_, receiver] = add_pair(&mut world, &history);
    let (edge, dial_count) = (world.find_edge(receiver), count_frames(&world, "Connect"));
    world.relays[edge].side = 1;
    world.run_for(Duration::from_millis(300));
    world.relays[edge].side = 0;
    world.run_for(PROMISE);
    assert_eq!((world.find_edge(receiver), count_frames(&world, "Connect")), (edge, dial_count));
    let duplicate_count = world.devices[receiver].store.duplicate_count;
    measure_message(&mut world, devices, &mut history);
    world.run_for(PROMISE);
    assert_eq!(world.devices[receiver].store.duplicate_count, duplicate_count);
}

#[test]
fn standby_that_keeps_accusing_a_working_edge_gains_no_role_and_delays_nothing() {
    for profile in [LinkProfile::REFERENCE, LinkProfile::SLOW] {
        let (mut world, mut history) = (World::new(6), History::new(1, 1));
        let receiver = world.add_sender(&history);
        let device = world.add_member(profile, &history);
        let before = world.get_connectivity(device);
        let accused = vec![to_relay_prefix(&before.edge.unwrap())];
        let standby = world.find_relay(before.standby.unwrap());
        world.relays[standby].tamper =
            Box::new(move |frame| vec![frame, RelayFrame::Suspected(accused.clone())]);
        world.relays[standby].ignore =
            |frame| matches!(frame, hoska_wire::frame::DeviceFrame::Publish { .. });
        let latency = world.measure_stream(device, &[receiver], &mut history);
        println!("{profile:?}: {latency:?}");
        assert!(latency < PROMISE / 4);
        let after = world.get_connectivity(device);
        assert_eq!((after.edge, after.failover_count), (before.edge, 0));
    }
}
