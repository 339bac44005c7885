//! What idle connections cost, and how fast their failures are noticed.

use std::time::Duration;

use hoska_wire::frame::DeviceFrame;

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

/// Returns a world with a sender, and an idle member that has another edge.
fn start_world(profile: LinkProfile, idle_time: Duration) -> (World, History, [usize; 2]) {
    let (mut world, history) = (World::new(6), History::new(1, 10));
    let sender = world.add_sender(&history);
    let mut member = sender;
    while world.find_edge(member) == world.find_edge(sender) {
        member = world.add_member(profile, &history);
    }
    world.run_for(3 * PROMISE + idle_time);
    (world, history, [sender, member])
}

/// Covers a heartbeat interval.
fn iter_idle_times() -> impl Iterator<Item = Duration> {
    (0..9).map(Duration::from_secs)
}

#[test]
fn idle_device_in_fifty_groups_stays_within_its_hourly_traffic() {
    for (is_low_power, max_length) in [(false, 120_000), (true, 105_000)] {
        let mut world = World::new(3);
        let topics = Vec::from_iter((0..50).map(|seed| History::new(seed, 0).topic));
        let device = world.add_device(LinkProfile::SLOW, &topics);
        world.run_for(PROMISE);
        world.set_low_power(device, is_low_power);
        world.run_for(3 * PROMISE);
        (world.ip_length, world.traffic) = Default::default();
        world.run_for(Duration::from_mins(10));
        let length = world.ip_length;
        println!("is_low_power {is_low_power}: {} bytes per hour", 6 * length);
        assert!(6 * length <= max_length, "{:?}", world.traffic);
    }
}

#[test]
fn silent_edge_of_an_idle_device_delays_a_message_as_little_in_either_mode() {
    for is_low_power in [false, true] {
        for idle_time in iter_idle_times().step_by(3) {
            let (mut world, mut history, [sender, member]) =
                start_world(LinkProfile::REFERENCE, Duration::ZERO);
            world.set_low_power(member, is_low_power);
            world.run_for(PROMISE + idle_time);
            let edge = world.find_edge(member);
            world.relays[edge].is_silent = true;
            world.get_store(sender).queue_uploads(&history.add_messages(1));
            let latency = world.wait_for_history(member, &history, PROMISE);
            println!("is_low_power {is_low_power}: {latency:?}");
            assert!(latency < Duration::from_millis(1500), "{latency:?}");
        }
    }
}

#[test]
fn silent_loss_of_both_connections_is_repaired_within_the_promise() {
    let profiles = [LinkProfile::REFERENCE, LinkProfile::SLOW];
    for (profile, is_low_power) in profiles.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let latencies = Vec::from_iter(iter_idle_times().map(|idle_time| {
            let (mut world, mut history, [sender, member]) = start_world(profile, idle_time);
            if is_low_power {
                world.set_low_power(member, true);
                world.run_for(PROMISE + idle_time);
            }
            world.cut_connections(member);
            world.get_store(sender).queue_uploads(&history.add_messages(1));
            world.wait_for_history(member, &history, PROMISE)
        }));
        println!("{profile:?}, is_low_power {is_low_power}: {latencies:?}");
    }
}

#[test]
fn topic_is_compared_before_it_is_synced_again_after_the_loss_of_both_connections() {
    let (mut world, history, [_, member]) = start_world(LinkProfile::REFERENCE, Duration::ZERO);
    let is_synced =
        |world: &World| world.devices[member].store.synced_topics.contains(&history.topic);
    for relay in &mut world.relays {
        relay.ignore =
            |frame| matches!(frame, DeviceFrame::Query { .. } | DeviceFrame::Compare { .. });
    }
    world.cut_connections(member);
    world.run_until(PROMISE, |world| !is_synced(world));
    world.run_for(PROMISE / 2);
    assert!(world.get_connectivity(member).edge.is_some() && !is_synced(&world));
}

#[test]
fn silent_standby_beside_an_omitting_edge_is_replaced_within_the_promise() {
    let latencies = Vec::from_iter(iter_idle_times().map(|idle_time| {
        let (mut world, mut history, [sender, member]) =
            start_world(LinkProfile::REFERENCE, idle_time);
        let (edge, standby) = (world.find_edge(member), world.get_connectivity(member).standby);
        omit_live_events(&mut world.relays[edge]);
        world.cut_connection(member, world.find_relay(standby.unwrap()));
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        world.wait_for_history(member, &history, PROMISE)
    }));
    println!("{latencies:?}");
}

/// At most phases of the idle ping, that ping alone would notice the cut later.
#[test]
fn leaving_low_power_mode_checks_the_connections_at_once() {
    for idle_time in iter_idle_times() {
        let (mut world, mut history, [sender, member]) =
            start_world(LinkProfile::REFERENCE, Duration::ZERO);
        world.set_low_power(member, true);
        world.run_for(PROMISE + idle_time);
        world.cut_connections(member);
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        world.wait_until_saved(sender, PROMISE);
        assert!(!world.devices[member].store.has_events(&history.events));
        world.set_low_power(member, false);
        assert!(world.wait_for_history(member, &history, PROMISE) < Duration::from_secs(2));
    }
}

#[test]
fn device_redials_the_only_two_relays_after_a_change_of_address() {
    let (mut world, mut history) = (World::new(2), History::new(1, 10));
    let sender = world.add_sender(&history);
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    world.run_for(3 * PROMISE);
    world.cut_connections(member);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_for_history(member, &history, PROMISE);
    world.run_for(PROMISE);
    let connectivity = world.get_connectivity(member);
    assert!(connectivity.standby.is_some() && connectivity.standby != connectivity.edge);
}

#[test]
fn device_without_an_edge_is_not_caught_up() {
    let (mut world, _, [_, member]) = start_world(LinkProfile::REFERENCE, Duration::ZERO);
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_until(3 * PROMISE, |world| world.get_connectivity(member).edge.is_none());
    assert!(!world.get_connectivity(member).is_caught_up);
}

/// Expected failure: a known delay in `docs/performance.md`.
#[test]
#[should_panic(expected = "condition did not hold within 10s")]
fn event_that_both_connections_hide_arrives_within_the_promise() {
    let (mut world, mut history, [sender, member]) =
        start_world(LinkProfile::REFERENCE, Duration::ZERO);
    let connectivity = world.get_connectivity(member);
    for id in [connectivity.edge, connectivity.standby] {
        let index = world.find_relay(id.unwrap());
        omit_live_events(&mut world.relays[index]);
    }
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_until_saved(sender, PROMISE / 2);
    world.wait_for_history(member, &history, PROMISE);
}

/// Expected failure: a known delay in `docs/performance.md`.
#[test]
#[should_panic(expected = "the omitted message is late")]
fn event_that_the_only_reachable_relay_has_omitted_arrives_within_the_promise() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    let edge = world.find_edge(member);
    (0..3).for_each(|relay| world.relays[relay].is_silent = relay != edge);
    world.run_for(6 * PROMISE);
    omit_live_events(&mut world.relays[edge]);
    for _ in 0..3 {
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        let latency = world.wait_for_history(member, &history, 4 * PROMISE);
        assert!(latency <= PROMISE, "the omitted message is late: {latency:?}");
    }
}
