//! How a device chooses, keeps and replaces its connections.

use std::time::Duration;

use hoska_wire::frame::DeviceFrame;

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

/// Silences the edge of a new member after `delay`, and returns the latency of the next message.
fn measure_failover(profile: LinkProfile, delay: Duration) -> Duration {
    let (mut world, mut history) = (World::new(6), History::new(1, 700));
    let sender = world.add_sender(&history);
    let mut device = sender;
    while world.find_edge(device) == world.find_edge(sender) {
        device = world.add_member(profile, &history);
    }
    world.run_for(delay);
    let edge = world.find_edge(device);
    world.relays[edge].is_silent = true;
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    let latency = world.wait_for_history(device, &history, PROMISE);
    world.run_for(PROMISE);
    let connectivity = world.get_connectivity(device);
    assert_eq!(connectivity.failover_count, 1);
    assert!(connectivity.standby.is_some() && connectivity.is_caught_up, "{connectivity:?}");
    assert!(world.devices[device].store.duplicate_count <= 1);
    latency
}

#[test]
fn silent_edge_is_replaced_at_every_phase_of_its_heartbeat() {
    for (profile, limit_ms) in [(LinkProfile::REFERENCE, 1_500), (LinkProfile::SLOW, 3_000)] {
        let delays = (0..8).map(|index| Duration::from_millis(100 * index));
        let latencies: Vec<_> = delays.map(|delay| measure_failover(profile, delay)).collect();
        println!("{profile:?}: {latencies:?}");
        assert!(latencies.iter().all(|latency| *latency <= Duration::from_millis(limit_ms)));
    }
}

#[test]
fn stalls_of_the_own_link_cause_no_failover() {
    let (mut world, history) = (World::new(6), History::new(1, 1));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::SLOW, &history);
    let edge = world.find_edge(device);
    for stall_ms in [900, 1_400, 2_000, 3_100, 5_000] {
        world.stall_link(device, Duration::from_millis(stall_ms));
        world.run_for(Duration::from_secs(70));
    }
    assert_eq!(world.get_connectivity(device).failover_count, 0);
    assert_eq!(world.find_edge(device), edge);
}

#[test]
fn device_recovers_when_its_edge_and_standby_fail_together() {
    let (mut world, mut history) = (World::new(6), History::new(1, 1));
    world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let connectivity = world.get_connectivity(device);
    for id in connectivity.edge.into_iter().chain(connectivity.standby) {
        let index = world.find_relay(id);
        world.relays[index].is_silent = true;
    }
    world.get_store(device).queue_uploads(&history.add_messages(1));
    println!("saved after {:?}", world.wait_until_saved(device, PROMISE));
}

#[test]
fn both_connections_of_a_distant_device_are_replaced_together_among_three_relays() {
    let profile = LinkProfile { round_trip: Duration::from_secs(1), ..LinkProfile::SLOW };
    let (mut world, history) = (World::new(3), History::new(1, 1));
    world.add_sender(&history);
    let device = world.add_member(profile, &history);
    let count_handshakes =
        |world: &World| world.relays.iter().map(|relay| relay.handshake_count).sum::<usize>();
    let handshake_count = count_handshakes(&world);
    world.cut_connections(device);
    world.run_until(PROMISE, |world| count_handshakes(world) > handshake_count);
    world.run_until(profile.round_trip, |world| count_handshakes(world) > handshake_count + 1);
}

#[test]
fn relays_that_complete_the_handshake_and_then_hang_are_passed_over() {
    for working_index in 0..4 {
        let (mut world, history) = (World::new(4), History::new(1, 1));
        world.add_sender(&history);
        for (index, relay) in world.relays.iter_mut().enumerate() {
            relay.tamper =
                Box::new(move |frame| Vec::from_iter((index == working_index).then_some(frame)));
        }
        let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        println!(
            "relay {working_index}: {:?}",
            world.wait_for_history(device, &history, PROMISE / 2)
        );
    }
}

#[test]
fn devices_that_reach_both_sides_of_a_relay_partition_receive_from_both() {
    for seed in 0..4 {
        let (mut world, mut history) = (World::new(5), History::new(seed, 10));
        let sender = world.add_sender(&history);
        let receivers: Vec<_> =
            (0..8).map(|_| world.add_member(LinkProfile::REFERENCE, &history)).collect();
        world.relays[..2].iter_mut().for_each(|relay| relay.side = 1);
        let latency = world.measure_stream(sender, &receivers, &mut history);
        println!("seed {seed}: {latency:?}");
        assert!(latency < PROMISE);
    }
}

#[test]
fn devices_receive_from_three_sides_of_a_relay_partition_although_one_relay_omits() {
    for seed in 0..6 {
        let (mut world, mut history) = (World::new(6), History::new(seed, 10));
        let sender = world.add_sender(&history);
        let receivers: Vec<_> =
            (0..4).map(|_| world.add_member(LinkProfile::REFERENCE, &history)).collect();
        for (index, relay) in world.relays.iter_mut().enumerate() {
            relay.side = index / 2;
        }
        // Receivers would otherwise carry the messages to the other sides.
        let sender_side = world.relays[world.find_edge(sender)].side;
        for relay in world.relays.iter_mut().filter(|relay| relay.side != sender_side) {
            relay.ignore = |frame| matches!(frame, DeviceFrame::Publish { .. });
        }
        omit_live_events(&mut world.relays[seed as usize]);
        let latency = world.measure_stream(sender, &receivers, &mut history);
        println!("seed {seed}: {latency:?}");
        assert!(latency < PROMISE);
    }
}

#[test]
fn side_without_a_primary_shares_what_one_member_has_after_links_have_flapped() {
    for seed in 0..4 {
        let (mut world, mut history) = (World::new(5), History::new(seed, 10));
        let source = world.add_sender(&history);
        let receiver = world.add_member(LinkProfile::REFERENCE, &history);
        let replicas = world.rank_replicas(history.topic);
        for side in [1, 0, 1, 0] {
            world.relays[replicas[0]].side = side;
            world.run_for(Duration::from_secs(4));
        }
        world.get_store(source).store_events(&history.add_messages(1));
        replicas[..4].iter().for_each(|index| world.relays[*index].is_silent = true);
        println!("seed {seed}: {:?}", world.wait_for_history(receiver, &history, PROMISE * 7 / 10));
    }
}

/// An expected failure: history requests share a quota of broadcasts.
#[test]
#[should_panic(expected = "the last group's history is late")]
fn side_without_a_primary_shares_the_histories_of_300_groups_within_the_promise() {
    let mut world = World::new(4);
    let histories = (0..).map(|seed| History::new(seed, 1));
    let mut histories =
        Vec::from_iter(histories.filter(|it| world.rank_replicas(it.topic)[3] == 0).take(300));
    let topics = Vec::from_iter(histories.iter().map(|history| history.topic));
    let [source, receiver] = [(); 2].map(|()| world.add_device(LinkProfile::REFERENCE, &topics));
    histories.iter().for_each(|history| world.get_store(source).queue_uploads(&history.events));
    world.run_for(2 * PROMISE);
    for history in &mut histories {
        world.get_store(source).store_events(&history.add_messages(1));
    }
    world.relays[1..].iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_for(PROMISE);
    histories.retain(|history| !world.devices[receiver].store.has_events(&history.events));
    assert!(histories.len() < topics.len(), "no history has arrived");
    assert!(histories.is_empty(), "the last group's history is late");
}

#[test]
fn edge_that_omits_after_a_stall_is_demoted_at_the_first_omission() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.stall_link(device, Duration::from_secs(3));
    world.run_for(PROMISE);
    let edge = world.find_edge(device);
    omit_live_events(&mut world.relays[edge]);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_for_history(device, &history, PROMISE / 2);
    assert_ne!(world.find_edge(device), edge);
}

#[test]
fn device_reconnects_after_a_long_outage_of_every_relay() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let device = world.add_sender(&history);
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.get_store(device).queue_uploads(&history.add_messages(1));
    world.run_for(Duration::from_secs(600));
    assert_eq!(world.get_connectivity(device).edge, None);
    for index in 0..3 {
        world.restart_relay(index, world.relays[index].storage.clone());
    }
    println!("saved after {:?}", world.wait_until_saved(device, PROMISE));
}

#[test]
fn only_working_relay_is_found_among_paused_ones_that_accept_connections() {
    for working_index in 0..5 {
        let (mut world, history) = (World::new(5), History::new(1, 1));
        world.add_sender(&history);
        world.relays.iter_mut().for_each(|relay| relay.handshake_cost = 100 * PROMISE);
        world.relays[working_index].handshake_cost = Duration::ZERO;
        let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        world.wait_for_history(device, &history, PROMISE / 2);
    }
}

#[test]
fn device_connects_soon_after_a_captive_portal_that_accepts_every_connection() {
    let (mut world, history) = (World::new(3), History::new(1, 1));
    world.add_sender(&history);
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = 100 * PROMISE);
    let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.run_for(2 * PROMISE);
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = Duration::ZERO);
    world.wait_for_history(device, &history, PROMISE / 2);
    world.run_until(PROMISE / 2, |world| world.get_connectivity(device).standby.is_some());
}

#[test]
fn handshakes_that_queue_for_long_are_not_repeated() {
    const DEVICE_COUNT: usize = 100;
    let mut world = World::new(3);
    world.relays[0].is_silent = true;
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = Duration::from_millis(250));
    let devices: Vec<_> =
        (0..DEVICE_COUNT).map(|_| world.add_device(LinkProfile::REFERENCE, &[])).collect();
    let elapsed = world.run_until(6 * PROMISE, |world| {
        devices.iter().all(|device| world.get_connectivity(*device).standby.is_some())
    });
    let handshake_count: usize = world.relays.iter().map(|relay| relay.handshake_count).sum();
    println!("{handshake_count} handshakes in {elapsed:?}");
    assert_eq!(handshake_count, 2 * DEVICE_COUNT);
}

#[test]
fn failover_from_a_relay_that_is_only_slow_needs_no_handshake() {
    let (mut world, mut history) = (World::new(2), History::new(1, 1));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let count_handshakes =
        |world: &World| world.relays[0].handshake_count + world.relays[1].handshake_count;
    let handshake_count = count_handshakes(&world);
    for _ in 0..10 {
        let edge = world.find_edge(device);
        world.relays[edge].output_time = world.now + Duration::from_secs(2);
        world.get_store(sender).queue_uploads(&history.add_messages(2));
        world.run_for(Duration::from_secs(6));
    }
    world.wait_for_history(device, &history, PROMISE);
    assert_eq!(count_handshakes(&world), handshake_count);
    assert!((1..10).contains(&world.get_connectivity(device).failover_count));
}

#[test]
fn sends_continue_while_the_new_edge_is_slow_and_the_old_one_is_paused() {
    let (mut world, mut history) = (World::new(6), History::new(1, 1));
    let sender = world.add_sender(&history);
    let connectivity = world.get_connectivity(sender);
    let [edge, standby] =
        [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()));
    let mut receiver = sender;
    while [edge, standby].contains(&world.find_edge(receiver)) {
        receiver = world.add_member(LinkProfile::REFERENCE, &history);
    }
    // The failovers of a whole fleet make queries and handshakes slow everywhere.
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = PROMISE);
    world.relays[standby].ignore =
        |frame| matches!(frame, DeviceFrame::Query { .. } | DeviceFrame::Compare { .. });
    world.relays[edge].is_silent = true;
    let latency = world.measure_stream(sender, &[receiver], &mut history);
    println!("{latency:?}");
    assert!(latency < PROMISE / 2);
}

#[test]
fn devices_spread_evenly_over_the_relays() {
    let mut world = World::new(4);
    let devices: Vec<_> = (0..200).map(|_| world.add_device(LinkProfile::FAST, &[])).collect();
    world.run_for(Duration::from_millis(100));
    let mut counts = [0; 4];
    devices.into_iter().for_each(|device| counts[world.find_edge(device)] += 1);
    assert!(counts.iter().all(|count| (30..=70).contains(count)), "{counts:?}");
}

#[test]
fn device_that_missed_several_directories_moves_to_the_remaining_relays() {
    let (mut world, mut history) = (World::new(6), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    let connectivity = world.get_connectivity(device);
    let (edge, standby) = (connectivity.edge.unwrap(), connectivity.standby.unwrap());
    world.set_offline(device, true);
    for id in [edge, standby] {
        world.change_directory(|directory| {
            directory.relays.iter_mut().for_each(|relay| relay.is_draining |= relay.id == id);
        });
        world.run_for(PROMISE);
    }
    world.change_directory(|directory| directory.relays.retain(|relay| relay.id != edge));
    let removed = world.find_relay(edge);
    world.relays[removed].is_silent = true;
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_until_saved(sender, PROMISE);

    world.set_offline(device, false);
    world.wait_for_history(device, &history, PROMISE);
    world.run_for(PROMISE);
    let connectivity = world.get_connectivity(device);
    for relay in [connectivity.edge.unwrap(), connectivity.standby.unwrap()] {
        assert!(relay != edge && relay != standby);
    }
}
