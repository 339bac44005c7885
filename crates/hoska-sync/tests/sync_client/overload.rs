//! Failures and overload must not make devices ask more of the remaining relays.

use std::time::Duration;

use hoska_sync::store::Request;
use hoska_wire::frame::{DeviceFrame, Refusal, RelayFrame};
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Envelope, EventId, Topic};

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

#[test]
fn outage_of_all_primaries_adds_little_traffic() {
    const MEMBER_COUNT: usize = 20;
    let (mut world, mut history) = (World::new(8), History::new(1, 1100));
    let sender = world.add_sender(&history);
    let mut members = Vec::new();
    for _ in 1..MEMBER_COUNT {
        let member = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        world.get_store(member).store_events(&history.events);
        members.push(member);
    }
    world.run_for(PROMISE);
    let replicas = world.rank_replicas(history.topic);
    // Three periods of 20 s. Four relays stop after the first.
    let [healthy, failover, outage] = std::array::from_fn(|_| {
        world.traffic.clear();
        assert!(world.measure_stream(sender, &members, &mut history) < PROMISE);
        println!("{:?}", world.traffic);
        [0, 1, 2, 5].iter().for_each(|rank| world.relays[replicas[*rank]].is_silent = true);
        world.traffic.clone()
    });
    assert!(failover["Deliver"].1 < healthy["Deliver"].1 * 3 / 2, "history was delivered again");
    assert!(outage["Query"].0 < 3 * 20 * MEMBER_COUNT, "a member sent 3 queries per second");
    assert!(outage["Request"].0 < 2 * 20, "the group sent 2 history requests per second");
    assert_eq!(outage.get("Refused"), None);
}

#[test]
fn comparisons_with_a_lone_primary_back_off() {
    let (mut world, history) = (World::new(6), History::new(1, 10));
    world.add_sender(&history);
    for _ in 0..9 {
        world.add_member(LinkProfile::REFERENCE, &history);
    }
    let replicas = world.rank_replicas(history.topic);
    replicas[..2].iter().for_each(|primary| world.relays[*primary].is_silent = true);
    let late_member = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.wait_for_history(late_member, &history, PROMISE);
    world.run_for(2 * PROMISE);
    world.traffic.clear();
    world.run_for(6 * PROMISE);
    assert!(world.traffic["Query"].0 < 100, "{:?}", world.traffic);
}

#[test]
fn history_that_an_overloaded_fallback_replica_refuses_is_not_retried() {
    let (mut world, mut history) = (World::new(5), History::new(1, 10));
    let sender = world.add_sender(&history);
    let replicas = world.rank_replicas(history.topic);
    replicas[..3].iter().for_each(|primary| world.relays[*primary].is_silent = true);
    for relay in &mut world.relays {
        relay.tamper = Box::new(|frame| match frame {
            RelayFrame::Receipt { request_id, .. } => {
                let refusal = Refusal::Overloaded { retry_after_ms: 250 };
                vec![RelayFrame::Refused { request_id, refusal }]
            }
            _ => vec![frame],
        });
    }
    world.run_for(PROMISE);
    let member = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.wait_for_history(member, &history, PROMISE);
    world.run_for(PROMISE);
    world.traffic.clear();
    world.run_for(PROMISE);
    assert_eq!(world.traffic.get("Publish"), None);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.run_for(PROMISE);
    assert!(world.traffic["Publish"].0 > 10, "the device's own message was not retried");
}

#[test]
fn relay_that_refuses_connections_is_dialed_every_six_seconds() {
    // With a read quorum, the failed relays share that rate.
    for (failed_count, expected_count) in [(2, 10), (3, 3 * 10)] {
        let (mut world, history) = (World::new(5), History::new(1, 10));
        world.add_sender(&history);
        for relay in &mut world.relays[..failed_count] {
            (relay.is_silent, relay.is_port_closed) = (true, true);
        }
        world.run_for(2 * PROMISE);
        world.traffic.clear();
        world.run_for(Duration::from_secs(60));
        assert_eq!(world.traffic["Connect"].0, expected_count);
    }
}

/// Repeats the requests for a missing event as the engine does.
fn request_event(world: &mut World, device: usize, topic: Topic, id: EventId) {
    for attempt in 0..6 {
        world.get_store(device).requests.push(Request::Fetch { topic, ids: vec![id], attempt });
        world.run_for(Duration::from_millis(600));
    }
}

#[test]
fn unanswered_fetch_is_sent_once_on_each_connection_and_starts_at_most_one_trial() {
    for (relay_count, trial_count) in [(2, 0), (3, 1)] {
        let (mut world, mut history) = (World::new(relay_count), History::new(1, 10));
        world.add_sender(&history);
        let member = world.add_member(LinkProfile::REFERENCE, &history);
        world.run_for(PROMISE);
        for relay in &mut world.relays {
            relay.ignore =
                |frame| matches!(frame, DeviceFrame::Query { .. } | DeviceFrame::Compare { .. });
        }
        world.traffic.clear();
        request_event(&mut world, member, history.topic, history.add_messages(1)[0].id());
        assert_eq!(world.traffic.get("Connect").map_or(0, |(count, _)| *count), trial_count);
        assert_eq!(world.traffic["Query"].0, 2 + trial_count);
    }
}

#[test]
fn control_event_is_not_fetched_while_a_round_reads_it() {
    let count_queries = |relay_count, is_requested| {
        let (mut world, history) = (World::new(relay_count), History::new(1, 10));
        world.add_sender(&history);
        world.run_for(PROMISE);
        for relay in &mut world.relays {
            relay.ignore =
                |frame| matches!(frame, DeviceFrame::Query { query: Query::Read { .. }, .. });
        }
        let joiner = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        world.run_for(Duration::from_secs(1));
        world.traffic.clear();
        if is_requested {
            request_event(&mut world, joiner, history.topic, history.events[0].id());
        } else {
            world.run_for(Duration::from_millis(3600));
        }
        world.traffic.get("Query").copied()
    };
    assert_eq!(count_queries(2, true), None);
    // A third relay is dialed for the overdue read, and gets a round of its own.
    assert_eq!(count_queries(3, true), count_queries(3, false));
}

#[test]
fn roles_are_not_swapped_while_every_relay_stalls() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    for relay in &mut world.relays {
        relay.ignore =
            |frame| matches!(frame, DeviceFrame::Query { .. } | DeviceFrame::Compare { .. });
    }
    let joiner = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.run_for(4 * PROMISE);
    assert_eq!(world.get_connectivity(joiner).failover_count, 0);
}

/// Saves 120 groups with the events that `extend_history` adds, and returns their topics and events.
fn publish_groups(
    world: &mut World,
    extend_history: fn(&mut History),
) -> (Vec<Topic>, Vec<Envelope>) {
    let mut histories: Vec<_> = (0..120).map(|seed| History::new(seed, 0)).collect();
    histories.iter_mut().for_each(extend_history);
    let topics: Vec<_> = histories.iter().map(|history| history.topic).collect();
    let events: Vec<_> = histories.into_iter().flat_map(|history| history.events).collect();
    let sender = world.add_device(LinkProfile::FAST, &[]);
    world.get_store(sender).queue_uploads(&events);
    world.wait_until_saved(sender, PROMISE);
    (topics, events)
}

#[test]
fn device_in_many_groups_catches_up_through_relays_that_queue_pages() {
    let mut world = World::new(3);
    let (topics, events) = publish_groups(&mut world, |history| drop(history.add_messages(10)));
    for relay in &mut world.relays {
        // A page waits for the next heartbeat, which takes 0.8 s.
        let mut pages = Vec::new();
        relay.tamper = Box::new(move |frame| match frame {
            RelayFrame::Answer { answer: Answer::Read { .. }, .. } => {
                pages.push(frame);
                Vec::new()
            }
            RelayFrame::Heartbeat => pages.drain(..).chain([frame]).collect(),
            _ => vec![frame],
        });
    }
    let member = world.add_device(LinkProfile::REFERENCE, &topics);
    let duration =
        world.run_until(10 * PROMISE, |world| world.devices[member].store.has_events(&events));
    println!("catch-up: {duration:?}");
    assert!(duration < PROMISE);
}

#[test]
fn group_with_drafts_is_synced_before_the_others() {
    for (profile, timeout_ms) in [(LinkProfile::REFERENCE, 300), (LinkProfile::SLOW, 5000)] {
        let mut world = World::new(3);
        let (topics, _) =
            publish_groups(&mut world, |history| (0..20).for_each(|_| history.rotate_key()));
        let (member, topic) = (world.add_device(profile, &topics), *topics.iter().max().unwrap());
        world.get_store(member).groups_with_drafts.insert(topic);
        let duration = world.run_until(10 * PROMISE, |world| {
            world.devices[member].store.synced_topics.contains(&topic)
        });
        println!("{profile:?}: {duration:?}");
        assert!(duration < Duration::from_millis(timeout_ms));
    }
}

#[test]
fn device_has_one_handshake_after_an_outage_however_many_relays_it_has_dialed() {
    let mut world = World::new(12);
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = Duration::from_millis(800));
    let device = world.add_device(LinkProfile::REFERENCE, &[]);
    let count_connections =
        |world: &World| world.traffic["Connect"].0 - world.traffic["Disconnect"].0;
    world.stall_link(device, Duration::from_secs(5));
    world.run_for(Duration::from_secs(5));
    assert_eq!(count_connections(&world), 4);
    world.run_for(Duration::from_millis(500));
    assert_eq!(count_connections(&world), 1);
    world.run_until(Duration::from_secs(1), |world| world.get_connectivity(device).edge.is_some());
}

#[test]
fn members_that_reach_both_sides_of_a_partition_add_bounded_traffic() {
    const MEMBER_COUNT: usize = 20;
    let (mut world, mut history) = (World::new(6), History::new(1, 100));
    let sender = world.add_sender(&history);
    let members = Vec::from_iter(
        (1..MEMBER_COUNT).map(|_| world.add_member(LinkProfile::REFERENCE, &history)),
    );
    let replicas = world.rank_replicas(history.topic);
    [0, 3, 4].iter().for_each(|rank| world.relays[replicas[*rank]].side = 1);
    world.run_for(PROMISE);
    world.traffic.clear();
    assert!(world.measure_stream(sender, &members, &mut history) < PROMISE);
    println!("{:?}", world.traffic);
    assert!(
        world.traffic["Query"].0 < 15 * 20 * MEMBER_COUNT,
        "a member sent 15 queries per second"
    );
    assert!(
        world.traffic["Publish"].1 < world.traffic["Deliver"].1 / 2,
        "many members uploaded the same events"
    );
}

/// Returns the dials and queries of a device whose pages take 3 s, while `stating_count` of its two
/// relays state an overload.
fn count_added_load(stating_count: usize) -> (usize, usize) {
    let (mut world, mut history) = (World::new(6), History::new(1, 10));
    world.add_sender(&history);
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    let connectivity = world.get_connectivity(member);
    for id in [connectivity.edge, connectivity.standby].into_iter().flatten().take(stating_count) {
        let relay = world.find_relay(id);
        world.relays[relay].tamper =
            Box::new(|frame| vec![RelayFrame::Overloaded { duration_ms: 5000 }, frame]);
    }
    world.set_offline(0, true);
    // The change of the mode makes both relays send a frame.
    world.set_low_power(member, true);
    world.run_for(Duration::from_secs(1));
    world.page_delay = Duration::from_secs(3);
    world.traffic.clear();
    request_event(&mut world, member, history.topic, history.add_messages(1)[0].id());
    (world.traffic.get("Connect").map_or(0, |(count, _)| *count), world.traffic["Query"].0)
}

#[test]
fn device_neither_hedges_nor_dials_while_two_relays_state_an_overload() {
    let (dial_count, query_count) = count_added_load(2);
    assert!(dial_count == 0 && query_count < count_added_load(0).1);
}

#[test]
fn one_relay_cannot_stop_hedges_and_trials_by_stating_an_overload() {
    assert!(count_added_load(0).0 > 0);
    assert_eq!(count_added_load(1), count_added_load(0));
}
