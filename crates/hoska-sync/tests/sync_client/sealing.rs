//! When a device may seal: never while it lacks a control event that was saved before a gap, or more
//! than ten seconds ago.

use std::time::Duration;

use hoska_sync::ConnectionId;
use hoska_sync::store::{MAX_SYNC_AGE, SyncStore, TopicMode};
use hoska_wire::Topic;
use hoska_wire::frame::{DeviceFrame, Refusal, RelayFrame};

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::world::{LinkProfile, PROMISE, TestRelay, World};

/// Applies the engine's rule.
pub fn can_seal(world: &World, device: usize, topic: Topic) -> bool {
    let store = &world.devices[device].store;
    [topic, store.get_inbox()].iter().all(|topic| {
        store.synced_topics.contains(topic)
            && store.sync_times.get(topic).is_some_and(|time| {
                (store.resume_time..).contains(time) && world.now <= *time + MAX_SYNC_AGE
            })
    })
}

/// Adds a draft, and returns the time until it is sealed.
pub fn seal_draft(world: &mut World, device: usize, topic: Topic, timeout: Duration) -> Duration {
    world.get_store(device).groups_with_drafts.insert(topic);
    let elapsed = world.run_until(timeout, |world| can_seal(world, device, topic));
    world.get_store(device).groups_with_drafts.remove(&topic);
    elapsed
}

/// Adds a device that follows its inbox, has `history`, and is in `group_count` other groups.
pub fn add_author(
    world: &mut World,
    profile: LinkProfile,
    history: &History,
    group_count: u64,
) -> usize {
    let mut topics = Vec::from_iter((0..group_count).map(|seed| History::new(100 + seed, 0).topic));
    topics.push(history.topic);
    let device = world.add_device(profile, &topics);
    let store = world.get_store(device);
    store.set_topic(store.get_inbox(), TopicMode::Subscribed);
    store.store_events(&history.events);
    device
}

/// Saves a new control event.
fn save_removal(world: &mut World, admin: usize, history: &mut History) {
    history.rotate_key();
    world.get_store(admin).queue_uploads(&history.events[history.events.len() - 1..]);
    world.wait_until_saved(admin, PROMISE);
}

fn start_world(profile: LinkProfile, group_count: u64) -> (World, History, [usize; 2]) {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    let admin = world.add_sender(&history);
    let author = add_author(&mut world, profile, &history, group_count);
    world.run_for(6 * PROMISE);
    (world, history, [admin, author])
}

#[test]
fn connection_that_resumes_is_compared_before_a_draft_is_sealed() {
    for stall_seconds in 3..20 {
        let (mut world, mut history, [admin, author]) = start_world(LinkProfile::SLOW, 0);
        seal_draft(&mut world, author, history.topic, PROMISE);
        world.get_store(author).queue_uploads(&history.add_messages(1));
        world.wait_until_saved(author, PROMISE);
        let stall = Duration::from_secs(stall_seconds);
        let end_time = world.now + stall;
        world.stall_link(author, stall);
        world.get_store(admin).queue_uploads(&history.add_messages(20));
        world.run_for(Duration::from_secs(2));
        save_removal(&mut world, admin, &mut history);
        world.run_for(end_time - world.now);
        let elapsed = seal_draft(&mut world, author, history.topic, PROMISE);
        println!("{stall:?}: {elapsed:?}");
        let removal = &history.events[history.events.len() - 1..];
        assert!(world.devices[author].store.has_events(removal), "{stall:?}");
    }
}

#[test]
fn idle_device_seals_without_a_removal_only_within_ten_seconds_of_it() {
    for stall_seconds in 3..20 {
        let (mut world, mut history, [admin, author]) = start_world(LinkProfile::SLOW, 0);
        seal_draft(&mut world, author, history.topic, PROMISE);
        let stall = Duration::from_secs(stall_seconds);
        let end_time = world.now + stall;
        world.stall_link(author, stall);
        world.get_store(admin).queue_uploads(&history.add_messages(20));
        world.run_for(Duration::from_secs(2));
        save_removal(&mut world, admin, &mut history);
        let deadline = world.now + PROMISE;
        world.run_for(end_time - world.now);
        seal_draft(&mut world, author, history.topic, PROMISE);
        let removal = &history.events[history.events.len() - 1..];
        let has_removal = world.devices[author].store.has_events(removal);
        assert!(has_removal || world.now <= deadline, "{stall:?}");
    }
}

#[test]
fn recent_round_is_repeated_after_a_short_suspension() {
    let (mut world, mut history, [admin, author]) = start_world(LinkProfile::REFERENCE, 0);
    world.relays.iter_mut().for_each(omit_live_events);
    seal_draft(&mut world, author, history.topic, PROMISE);
    save_removal(&mut world, admin, &mut history);
    world.get_store(author).resume_time = world.now;
    seal_draft(&mut world, author, history.topic, Duration::from_secs(1));
    assert!(world.devices[author].store.has_events(&history.events));
}

#[test]
fn failover_with_2500_groups_on_2g_delivers_in_both_directions() {
    let (mut world, mut history, [sender, author]) = start_world(LinkProfile::SLOW, 2500);
    world.run_for(6 * PROMISE);
    let edge = world.find_edge(author);
    world.relays[edge].is_silent = true;
    world.run_for(Duration::from_secs(1));
    let start_time = world.now;
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    seal_draft(&mut world, author, history.topic, PROMISE);
    world.get_store(author).queue_uploads(&history.add_messages(1));
    for device in [author, sender] {
        world.wait_for_history(device, &history, PROMISE);
    }
    println!("{:?}", world.now - start_time);
    assert!(world.now < start_time + PROMISE);

    // The new standby has subscribed to every topic once it has compared them all.
    world.run_for(9 * PROMISE);
    let edge = world.find_edge(author);
    omit_live_events(&mut world.relays[edge]);
    for other in (100..2600).step_by(500).map(|seed| History::new(seed, 1)) {
        world.get_store(sender).queue_uploads(&other.events);
        world.wait_for_history(author, &other, PROMISE);
    }
}

/// An expected failure: the subscriptions take 15 s of the uplink.
#[test]
#[should_panic(expected = "the message is late")]
fn reconnection_with_2500_groups_on_2g_delivers_within_the_promise() {
    let (mut world, mut history, [member, author]) = start_world(LinkProfile::SLOW, 2500);
    world.run_for(6 * PROMISE);
    (0..3).for_each(|relay| world.reset_connection(author, relay));
    let start_time = world.now;
    seal_draft(&mut world, author, history.topic, 4 * PROMISE);
    world.get_store(author).queue_uploads(&history.add_messages(1));
    world.wait_for_history(member, &history, 4 * PROMISE);
    assert!(world.now < start_time + PROMISE, "the message is late: {:?}", world.now - start_time);
}

#[test]
fn removal_that_no_live_stream_has_named_binds_after_ten_seconds() {
    for is_low_power in [false, true] {
        let (mut world, mut history, [admin, author]) = start_world(LinkProfile::REFERENCE, 0);
        world.set_low_power(author, is_low_power);
        world.relays.iter_mut().for_each(omit_live_events);
        seal_draft(&mut world, author, history.topic, PROMISE);
        save_removal(&mut world, admin, &mut history);
        world.run_for(PROMISE);
        seal_draft(&mut world, author, history.topic, PROMISE);
        assert!(world.devices[author].store.has_events(&history.events));
    }
}

#[test]
fn relay_that_answers_only_heartbeats_is_waited_for_until_its_timeout() {
    let (mut world, history) = (World::new(2), History::new(1, 10));
    world.add_sender(&history);
    world.relays[1].ignore = |frame| {
        use DeviceFrame::{Compare, Query, RequestLeases};
        matches!(frame, Query { .. } | Compare { .. } | RequestLeases(_))
    };
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
    let elapsed = seal_draft(&mut world, author, history.topic, 4 * PROMISE);
    assert!(elapsed >= 3 * PROMISE, "{elapsed:?}");
    world.run_for(2 * PROMISE);
    seal_draft(&mut world, author, history.topic, Duration::from_secs(1));
}

#[test]
fn side_of_a_partition_seals_once_every_path_has_answered() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::REFERENCE, 0);
    let edge = world.find_edge(author);
    (0..3).for_each(|relay| world.relays[relay].is_silent = relay != edge);
    let first = seal_draft(&mut world, author, history.topic, PROMISE);
    world.run_for(3 * PROMISE);
    let later = seal_draft(&mut world, author, history.topic, Duration::from_secs(1));
    println!("first draft: {first:?}, later ones: {later:?}");
}

#[test]
fn confirmation_from_before_a_partition_does_not_postpone_the_fallback() {
    for partition_seconds in 4..12 {
        let (mut world, history) = (World::new(6), History::new(1, 10));
        let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 12);
        for seed in 100..112 {
            world.get_store(author).queue_uploads(&History::new(seed, 1).events);
        }
        world.run_for(PROMISE);
        let connectivity = world.get_connectivity(author);
        let near =
            [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()));
        // The listeners from a first partition confirm the topics after it.
        for side in [1, 0] {
            near.iter().for_each(|relay| world.relays[*relay].side = side);
            world.run_for(PROMISE);
        }
        let topics = Vec::from_iter((100..112).map(|seed| History::new(seed, 0).topic));
        topics.iter().for_each(|topic| world.get_store(author).mark_stale(*topic));
        world.run_for(Duration::from_secs(1));
        for relay in (0..6).filter(|relay| !near.contains(relay)) {
            (world.relays[relay].side, world.relays[relay].is_port_closed) = (1, true);
            world.cut_connection(author, relay);
        }
        world.run_for(Duration::from_secs(partition_seconds));
        world.get_store(author).groups_with_drafts.extend(&topics);
        world.run_until(Duration::from_secs(4), |world| {
            topics.iter().all(|topic| can_seal(world, author, *topic))
        });
    }
}

/// Leaves the author with its edge, while the other relays save a removal.
fn start_partition() -> (World, History, usize) {
    let (mut world, mut history, [admin, author]) = start_world(LinkProfile::SLOW, 0);
    let edge = world.find_edge(author);
    world.set_offline(author, true);
    (world.relays[edge].side, world.relays[edge].is_silent) = (1, true);
    world.run_for(PROMISE);
    save_removal(&mut world, admin, &mut history);
    world.set_offline(admin, true);
    world.run_for(PROMISE);
    world.relays[edge].is_silent = false;
    (0..3).for_each(|relay| world.relays[relay].is_port_closed = relay != edge);
    world.set_offline(author, false);
    world.run_for(2 * PROMISE);
    seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(!world.devices[author].store.has_events(&history.events));
    (world, history, author)
}

#[test]
fn other_relays_are_dialed_again_after_a_short_suspension_in_a_partition() {
    let (mut world, history, author) = start_partition();
    world.relays.iter_mut().for_each(|relay| relay.is_port_closed = false);
    world.get_store(author).resume_time = world.now;
    seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(world.devices[author].store.has_events(&history.events));
}

#[test]
fn new_connection_ends_the_sealing_without_a_confirmation() {
    let (mut world, history, author) = start_partition();
    world.relays.iter_mut().for_each(|relay| relay.is_port_closed = false);
    world.run_until(PROMISE, |world| world.get_connectivity(author).standby.is_some());
    seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(world.devices[author].store.has_events(&history.events));
}

#[test]
fn relay_whose_connection_has_closed_is_redialed_before_a_draft_is_sealed() {
    let (mut world, mut history, author) = start_partition();
    let (admin, replica) = (0, (world.find_edge(author) + 1) % 3);
    world.relays[replica].is_port_closed = false;
    omit_live_events(&mut world.relays[replica]);
    world.set_offline(admin, false);
    world.run_for(2 * PROMISE);
    seal_draft(&mut world, author, history.topic, PROMISE);
    world.run_for(PROMISE);
    save_removal(&mut world, admin, &mut history);
    assert!(!world.devices[author].store.has_events(&history.events));

    world.reset_connection(author, replica);
    seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(world.devices[author].store.has_events(&history.events));
}

#[test]
fn silent_edge_delays_a_draft_by_seconds_with_many_groups_on_2g() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 400);
    let edge = world.find_edge(author);
    world.relays[edge].is_silent = true;
    let elapsed = seal_draft(&mut world, author, history.topic, 3 * PROMISE);
    println!("{elapsed:?}");
    assert!(elapsed < Duration::from_secs(5), "{elapsed:?}");
}

#[test]
fn peers_replace_relays_only_after_relays_were_unreachable_for_a_while() {
    let (mut world, _, [_, author]) = start_world(LinkProfile::SLOW, 300);
    let is_unreachable = |world: &World| world.devices[author].store.are_relays_unreachable;
    assert!(!is_unreachable(&world));
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_until(PROMISE, |world| world.devices[author].store.synced_topics.is_empty());
    assert_eq!(world.run_until(PROMISE, is_unreachable).as_secs_f64().round(), 6.0);
    world.relays.iter_mut().for_each(|relay| relay.is_silent = false);
    world.run_until(PROMISE, |world| !is_unreachable(world));
}

#[test]
fn peers_stop_replacing_relays_after_a_short_suspension() {
    let (mut world, _, [_, author]) = start_world(LinkProfile::REFERENCE, 0);
    let is_unreachable = |world: &World| world.devices[author].store.are_relays_unreachable;
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_until(2 * PROMISE, is_unreachable);
    world.run_for(Duration::from_millis(1));
    world.get_store(author).resume_time = world.now;
    world.run_for(Duration::from_secs(2));
    assert!(!is_unreachable(&world));
    world.run_until(PROMISE, is_unreachable);
}

#[test]
fn peers_do_not_replace_relays_while_a_late_handshake_advances() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    for relay in &mut world.relays {
        (relay.is_silent, relay.handshake_cost) = (true, Duration::from_secs(3));
    }
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
    world.run_for(Duration::from_secs(4));
    world.relays.iter_mut().for_each(|relay| relay.is_silent = false);
    world.run_until(PROMISE, |world| {
        assert!(!world.devices[author].store.are_relays_unreachable);
        world.get_connectivity(author).edge.is_some()
    });
}

/// Applies the engine's rule.
fn can_fall_back_to_peers(world: &World, device: usize, topic: Topic) -> bool {
    let store = &world.devices[device].store;
    store.are_relays_unreachable
        && store.redialed_groups.as_ref().is_none_or(|groups| groups.contains(&topic))
}

/// Raises the round trip by a second per second, as a transfer that fills a deep buffer does.
fn fill_buffer(world: &mut World, device: usize, round_trip: Duration) {
    let step = Duration::from_millis(100);
    while world.devices[device].profile.round_trip < round_trip {
        world.devices[device].profile.round_trip += step;
        world.run_for(step);
    }
}

#[test]
fn peers_do_not_replace_relays_behind_a_full_buffer() {
    for round_trip in [6, 8, 10, 14].map(Duration::from_secs) {
        let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
        fill_buffer(&mut world, author, round_trip);
        world.get_store(author).groups_with_drafts.insert(history.topic);
        let end_time = world.now + 12 * PROMISE;
        world.run_until(13 * PROMISE, |world| {
            assert!(!can_fall_back_to_peers(world, author, history.topic), "{round_trip:?}");
            world.now >= end_time
        });
    }
}

/// An expected failure. Until the first response, the device has the
/// same input as in an outage, during which a LAN must deliver within ten seconds.
#[test]
#[should_panic(expected = "peers stand in for relays that are only slow")]
fn peers_do_not_replace_relays_after_a_sudden_delay() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    // With a lease, the draft would wait for neither.
    world.set_low_power(author, true);
    world.run_for(PROMISE);
    world.devices[author].profile.round_trip = 2 * PROMISE;
    world.get_store(author).groups_with_drafts.insert(history.topic);
    world.run_for(MAX_SYNC_AGE);
    let can_fall_back = can_fall_back_to_peers(&world, author, history.topic);
    assert!(!can_fall_back, "peers stand in for relays that are only slow");
}

#[test]
fn draft_costs_one_round_trip_behind_a_full_buffer() {
    for round_trip in [2, 3, 4, 6, 8].map(Duration::from_secs) {
        let (mut world, history, [_, author]) = start_world(LinkProfile::REFERENCE, 0);
        fill_buffer(&mut world, author, round_trip);
        for idle_seconds in 15..20 {
            world.run_for(Duration::from_secs(idle_seconds));
            let elapsed = seal_draft(&mut world, author, history.topic, 6 * PROMISE);
            assert!(elapsed < round_trip * 5 / 4, "{round_trip:?}: {elapsed:?}");
        }
    }
}

/// The late frames are also those of a full buffer, so the device waits for one such round trip.
#[test]
fn peers_replace_relays_one_presumed_round_trip_after_a_brief_return_of_the_uplink() {
    measure_wait_after_a_brief_return();
}

/// Expected failure: a known delay in `docs/performance.md`.
#[test]
#[should_panic(expected = "a LAN delivery takes over ten seconds")]
fn peers_replace_relays_within_ten_seconds_after_a_brief_return_of_the_uplink() {
    assert!(
        measure_wait_after_a_brief_return() <= PROMISE,
        "a LAN delivery takes over ten seconds"
    );
}

fn measure_wait_after_a_brief_return() -> Duration {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    world.stall_link(author, Duration::from_secs(12));
    world.run_for(Duration::from_millis(12_200));
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.cut_connections(author);
    world.get_store(author).groups_with_drafts.insert(history.topic);
    world.run_until(PROMISE * 3 / 2, |world| can_fall_back_to_peers(world, author, history.topic))
}

#[test]
fn earlier_stalls_do_not_hide_a_gap() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::REFERENCE, 0);
    for _ in 0..4 {
        seal_draft(&mut world, author, history.topic, PROMISE);
        world.stall_link(author, Duration::from_secs(12));
        world.run_until(MAX_SYNC_AGE, |world| world.devices[author].store.sync_times.is_empty());
        world.run_for(Duration::from_secs(12));
    }
}

#[test]
fn peers_do_not_replace_relays_for_a_draft_that_follows_the_return_of_relays() {
    let cases = [false, true].map(|is_refused| (20..28).map(move |seconds| (is_refused, seconds)));
    for (is_refused, outage_seconds) in cases.into_iter().flatten() {
        let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
        let set_outage = |world: &mut World, is_down: bool| {
            for relay in &mut world.relays {
                relay.is_port_closed = is_down && is_refused;
                relay.is_silent = is_down && !is_refused;
            }
        };
        set_outage(&mut world, true);
        world.cut_connections(author);
        world.run_for(Duration::from_secs(outage_seconds));
        world.get_store(author).groups_with_drafts.insert(history.topic);
        let timeout = Duration::from_secs(7);
        world.run_until(timeout, |world| can_fall_back_to_peers(world, author, history.topic));
        world.get_store(author).groups_with_drafts.clear();
        world.run_for(Duration::from_millis(100));

        set_outage(&mut world, false);
        // The first response follows two round trips, so it takes up to 4.8 s.
        world.devices[author].profile.round_trip *= outage_seconds as u32 - 19;
        world.get_store(author).groups_with_drafts.insert(history.topic);
        world.run_until(2 * PROMISE, |world| {
            assert!(!can_fall_back_to_peers(world, author, history.topic), "{outage_seconds} s");
            can_seal(world, author, history.topic)
        });
    }
}

#[test]
fn first_draft_does_not_share_the_redial_of_earlier_work() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.cut_connections(author);
    world.run_for(2 * PROMISE);
    world.get_store(author).groups_with_drafts.insert(history.topic);
    world.run_for(Duration::from_secs(7));
    assert!(can_fall_back_to_peers(&world, author, history.topic));

    world.relays.iter_mut().for_each(|relay| relay.is_silent = false);
    world.get_store(author).groups_to_redial.insert(history.topic);
    world.run_for(Duration::from_micros(1));
    world.run_until(PROMISE, |world| {
        assert!(!can_fall_back_to_peers(world, author, history.topic));
        can_seal(world, author, history.topic)
    });
}

#[test]
fn attempt_that_follows_a_draft_is_kept_until_peers_replace_relays() {
    for outage_seconds in 20..40 {
        let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
        world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
        world.cut_connections(author);
        world.run_for(Duration::from_secs(outage_seconds));
        // No earlier attempt is answered.
        world.devices[author].profile.round_trip = 100 * PROMISE;
        world.run_for(Duration::from_secs(1));

        world.relays.iter_mut().for_each(|relay| relay.is_silent = false);
        // The first response follows two round trips.
        world.devices[author].profile.round_trip = Duration::from_millis(2700);
        world.get_store(author).groups_with_drafts.insert(history.topic);
        world.run_until(PROMISE, |world| {
            assert!(!can_fall_back_to_peers(world, author, history.topic), "{outage_seconds} s");
            world.get_connectivity(author).edge.is_some()
        });
    }
}

/// An expected failure. Any of the handshakes may be with a relay that has
/// just restarted, as in the next test.
#[test]
#[should_panic(expected = "the wait leaves a LAN less than a second")]
fn peers_replace_relays_within_ten_seconds_while_distant_relays_stay_hung() {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    // A relay accepts a connection after two round trips.
    world.devices[author].profile.round_trip = Duration::from_millis(1200);
    world.relays.iter_mut().for_each(|relay| relay.handshake_cost = 1000 * PROMISE);
    world.cut_connections(author);
    world.run_for(2 * PROMISE);
    let (timeout, mut max_wait) = (Duration::from_secs(11), Duration::ZERO);
    for _ in 0..20 {
        world.get_store(author).groups_with_drafts.insert(history.topic);
        let is_ready = |world: &World| can_fall_back_to_peers(world, author, history.topic);
        max_wait = max_wait.max(world.run_until(timeout, is_ready));
        world.get_store(author).groups_with_drafts.clear();
        world.run_for(Duration::from_millis(700));
    }
    assert!(max_wait <= MAX_SYNC_AGE, "the wait leaves a LAN less than a second");
}

#[test]
fn peers_do_not_replace_hung_relays_that_have_restarted() {
    check_wait_for_restarted_relays(3);
}

#[test]
fn peers_do_not_replace_a_relay_that_returns_beside_a_hung_one() {
    check_wait_for_restarted_relays(2);
}

fn check_wait_for_restarted_relays(restarted_count: usize) {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    for (index, relay) in world.relays.iter_mut().enumerate() {
        match restarted_count < 3 && index < restarted_count {
            true => relay.is_port_closed = true,
            false => relay.handshake_cost = 1000 * PROMISE,
        }
    }
    world.cut_connections(author);
    world.run_for(2 * PROMISE);
    world.set_offline(0, true);
    // No earlier attempt is answered.
    world.devices[author].profile.round_trip = 100 * PROMISE;
    world.run_for(Duration::from_secs(1));
    for relay in 0..restarted_count {
        world.restart_relay(relay, world.relays[relay].storage.clone());
        world.relays[relay].handshake_cost = Duration::from_secs(5);
        world.relays[relay].is_port_closed = false;
    }
    if restarted_count == 3 {
        // The restarts reset every pending handshake.
        for connection in (0..100).map(ConnectionId) {
            world.devices[author].client.handle_closed(connection, "reset", world.now);
        }
    }
    // A relay accepts a connection after two round trips.
    world.devices[author].profile.round_trip = Duration::from_secs(2);
    world.get_store(author).groups_with_drafts.insert(history.topic);
    world.run_until(2 * PROMISE, |world| {
        assert!(!can_fall_back_to_peers(world, author, history.topic));
        world.get_connectivity(author).edge.is_some()
    });
}

fn refuse_devices(relay: &mut TestRelay, refusal: Refusal) {
    relay.tamper = Box::new(move |frame| match frame {
        RelayFrame::Welcome => vec![RelayFrame::Close(refusal.clone())],
        frame => vec![frame],
    });
}

/// Returns an author with a draft, whose `Hello` every relay refuses.
fn start_refusals() -> (World, Topic, usize) {
    let (mut world, history, [_, author]) = start_world(LinkProfile::SLOW, 0);
    for index in 0..3 {
        refuse_devices(&mut world.relays[index], Refusal::Unavailable { retry_after_ms: 1000 });
        world.reset_connection(author, index);
    }
    world.run_for(2 * PROMISE);
    world.get_store(author).groups_with_drafts.insert(history.topic);
    (world, history.topic, author)
}

#[test]
fn peers_replace_relays_for_relays_until_those_admit_the_device() {
    for round_trip in [300, 1200, 2000].map(Duration::from_millis) {
        let (mut world, topic, author) = start_refusals();
        world.run_until(MAX_SYNC_AGE, |world| can_fall_back_to_peers(world, author, topic));
        world.get_store(author).groups_with_drafts.clear();
        world.run_for(Duration::from_millis(100));

        world.relays.iter_mut().for_each(|relay| relay.tamper = Box::new(|frame| vec![frame]));
        world.devices[author].profile.round_trip = round_trip;
        world.get_store(author).groups_with_drafts.insert(topic);
        world.run_until(3 * PROMISE, |world| {
            assert!(!can_fall_back_to_peers(world, author, topic), "{round_trip:?}");
            can_seal(world, author, topic)
        });
    }
}

#[test]
fn peers_do_not_replace_relays_before_overloaded_relays_are_dialed_again() {
    for seed in 1..10 {
        let (mut world, history) = (World::new(2), History::new(seed, 10));
        // Each further device changes the author's jitter.
        (0..seed).for_each(|_| _ = world.add_sender(&history));
        for relay in &mut world.relays {
            refuse_devices(relay, Refusal::Overloaded { retry_after_ms: 5000 });
        }
        let author = add_author(&mut world, LinkProfile::SLOW, &history, 0);
        world.get_store(author).groups_with_drafts.insert(history.topic);
        world.run_for(Duration::from_secs(3));
        world.relays.iter_mut().for_each(|relay| relay.tamper = Box::new(|frame| vec![frame]));
        world.run_until(2 * PROMISE, |world| {
            assert!(!can_fall_back_to_peers(world, author, history.topic), "seed {seed}");
            can_seal(world, author, history.topic)
        });
    }
}

#[test]
fn handshake_ends_an_outage_although_another_relay_has_refused() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    refuse_devices(&mut world.relays[0], Refusal::Overloaded { retry_after_ms: 5000 });
    world.relays[1..].iter_mut().for_each(|relay| relay.is_port_closed = true);
    let author = add_author(&mut world, LinkProfile::SLOW, &history, 0);
    world.run_for(4 * PROMISE);
    assert!(world.devices[author].store.are_relays_unreachable);
    world.relays[1].is_port_closed = false;
    world.run_until(PROMISE, |world| {
        world.get_connectivity(author).edge.is_some_and(|id| world.find_relay(id) == 1)
    });
    world.run_for(Duration::from_millis(1));
    assert!(!world.devices[author].store.are_relays_unreachable);
}

#[test]
fn device_connects_if_a_relay_takes_eight_seconds_to_respond() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    world.add_sender(&history);
    // The first response follows two round trips.
    let author = add_author(&mut world, LinkProfile::new(4000, 250, 50), &history, 0);
    world.run_until(PROMISE, |world| world.get_connectivity(author).edge.is_some());
    seal_draft(&mut world, author, history.topic, 3 * PROMISE);
}

#[test]
fn overloaded_replica_pauses_no_other_path() {
    let mut world = World::new(8);
    let histories = Vec::from_iter((1..=20).map(|seed| History::new(seed, 20)));
    histories.iter().for_each(|history| _ = world.add_sender(history));
    let topics = Vec::from_iter(histories.iter().map(|history| history.topic));
    let device = world.add_device(LinkProfile::REFERENCE, &topics);
    world.overloaded_replica = Some(world.rank_replicas(topics[0])[0]);
    world.traffic.clear();
    let elapsed = world.run_until(3 * PROMISE, |world| {
        let store = &world.devices[device].store;
        topics.iter().all(|topic| store.confirmed_topics.contains(topic))
    });
    assert!(world.traffic.contains_key("Overloaded"));
    assert!(elapsed < Duration::from_secs(4), "{elapsed:?}");
}
