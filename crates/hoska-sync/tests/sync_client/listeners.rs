//! When a device connects to relays beyond its edge and its standby.

use std::time::Duration;

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

fn count_open_connections(world: &World) -> usize {
    let get_count = |kind| world.traffic.get(kind).map_or(0, |(count, _)| *count);
    get_count("Connect") - get_count("Disconnect")
}

#[test]
fn steady_traffic_opens_no_further_connection() {
    for profile in [LinkProfile::REFERENCE, LinkProfile::SLOW] {
        let (mut world, mut history) = (World::new(6), History::new(1, 10));
        world.add_sender(&history);
        let members = [(); 2].map(|()| world.add_member(profile, &history));
        world.traffic.clear();
        for _ in 0..200 {
            world.get_store(members[0]).queue_uploads(&history.add_messages(1));
            world.run_for(Duration::from_millis(150));
        }
        world.wait_for_history(members[1], &history, PROMISE);
        assert_eq!(world.traffic.get("Connect"), None);
    }
}

#[test]
fn trials_are_dropped_while_a_backlog_fills_the_own_link() {
    for (profile, message_count) in [(LinkProfile::SLOW, 1000), (LinkProfile::REFERENCE, 20_000)] {
        let (mut world, mut history) = (World::new(8), History::new(1, 10));
        world.add_sender(&history);
        let device = world.add_member(profile, &history);
        world.traffic.clear();
        world.get_store(device).queue_uploads(&history.add_messages(message_count));
        world.wait_until_saved(device, 10 * PROMISE);
        world.run_for(Duration::from_secs(1));
        assert!(world.traffic.contains_key("Connect"));
        assert_eq!(count_open_connections(&world), 0);
    }
}

#[test]
fn device_that_reaches_the_other_side_again_discards_one_probe_and_listens_there() {
    for (seed, is_silent) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, history) = (World::with_zones(9, 3), History::new(seed, 1));
        for relay in world.relays.iter_mut().skip(2).step_by(3) {
            (relay.side, relay.is_port_closed) = (1, true);
        }
        world.relays[2].is_silent = is_silent;
        world.add_member(LinkProfile::REFERENCE, &history);
        world.run_for(2 * PROMISE + Duration::from_millis(1700 * seed));
        world.relays[5].is_port_closed = false;
        world.run_until(2 * PROMISE, |world| world.relays[5].handshake_count == 1);
        world.run_for(Duration::from_secs(5));
        world.relays[8].is_port_closed = false;
        world.run_for(3 * PROMISE);
        assert_eq!([5, 8].map(|relay| world.relays[relay].handshake_count), [2, 1]);
    }
}
