//! A connected device seals without a round, and only on what two relays and its own store confirm.

use std::time::Duration;

use hoska_sync::store::{MAX_SYNC_AGE, SyncStore};
use hoska_wire::Topic;
use hoska_wire::frame::{DeviceFrame, RelayFrame};
use hoska_wire::lease::Lease;

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::sealing::{add_author, can_seal, seal_draft};
use crate::world::{LinkProfile, PROMISE, World};

fn start_world(relay_count: u8, profile: LinkProfile) -> (World, History, [usize; 2]) {
    let (mut world, history) = (World::with_zones(relay_count, 3), History::new(1, 10));
    // A single relay saves nothing, so this does not wait for receipts.
    let admin = world.add_device(LinkProfile::FAST, &[history.topic]);
    world.get_store(admin).queue_uploads(&history.events);
    let author = add_author(&mut world, profile, &history, 120);
    world.run_for(3 * PROMISE);
    (world, history, [admin, author])
}

fn find_connected_relays(world: &World, device: usize) -> [usize; 2] {
    let connectivity = world.get_connectivity(device);
    [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()))
}

/// Returns for how much of `duration` the device could not have sealed at once.
fn measure_lapse(world: &mut World, device: usize, topic: Topic, duration: Duration) -> Duration {
    let (step, end_time, mut lapse) =
        (Duration::from_millis(10), world.now + duration, Duration::ZERO);
    while world.now < end_time {
        world.run_for(step);
        lapse += if can_seal(world, device, topic) { Duration::ZERO } else { step };
    }
    lapse
}

fn bind_removal(world: &mut World, admin: usize, history: &mut History) {
    history.rotate_key();
    world.get_store(admin).queue_exclusion(&history.events[history.events.len() - 1..]);
    world.run_until(PROMISE, |world| world.devices[admin].store.unbound_events.is_empty());
}

/// Asserts that no lease outlasts [`MAX_SYNC_AGE`] from now while the device lacks any of `history`.
fn assert_no_stale_lease(world: &mut World, device: usize, history: &History) {
    let (expiry_time, end_time) = (world.now + MAX_SYNC_AGE, world.now + 4 * PROMISE);
    world.run_until(5 * PROMISE, |world| {
        let is_current = world.devices[device].store.has_events(&history.events);
        assert!(world.now <= expiry_time || is_current || !can_seal(world, device, history.topic));
        world.now >= end_time
    });
}

#[test]
fn idle_device_can_always_seal_and_sends_no_query() {
    for relay_count in [1, 2, 3, 4, 5, 6, 12] {
        for profile in [LinkProfile::REFERENCE, LinkProfile::SLOW] {
            let (mut world, history, [_, author]) = start_world(relay_count, profile);
            world.traffic.clear();
            let lapse = measure_lapse(&mut world, author, history.topic, 6 * PROMISE);
            assert_eq!(lapse, Duration::ZERO, "{relay_count} relays, {profile:?}");
            world.get_store(author).groups_with_drafts.insert(history.topic);
            world.run_for(2 * PROMISE);
            assert!(!world.traffic.contains_key("Query"), "{relay_count} relays, {profile:?}");
        }
    }
}

#[test]
fn lease_continues_through_control_events() {
    let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
    for delay_ms in [50, 300, 1100, 2500, 8000, 8300, 8600, 20_000] {
        bind_removal(&mut world, admin, &mut history);
        let duration = Duration::from_millis(delay_ms);
        assert_eq!(measure_lapse(&mut world, author, history.topic, duration), Duration::ZERO);
    }
}

#[test]
fn lease_continues_while_any_two_other_replicas_are_silent() {
    for first_index in 0..4 {
        let (mut world, history, [_, author]) = start_world(12, LinkProfile::REFERENCE);
        let connected_relays = find_connected_relays(&world, author);
        let mut replicas = world.rank_replicas(history.topic);
        replicas.retain(|relay| !connected_relays.contains(relay));
        for index in [first_index, (first_index + 1) % 4] {
            world.relays[replicas[index]].is_silent = true;
        }
        assert_eq!(measure_lapse(&mut world, author, history.topic, 3 * PROMISE), Duration::ZERO);
    }
}

/// Silences the selected relays at each phase of the renewals, and returns the lapse after each.
fn measure_failovers(select_relays: fn([usize; 2]) -> Vec<usize>) -> Vec<Duration> {
    let lapses = Vec::from_iter((0..21).map(|index| {
        let (mut world, history, [_, author]) = start_world(12, LinkProfile::REFERENCE);
        world.run_for(Duration::from_millis(400 * index));
        let relays = select_relays(find_connected_relays(&world, author));
        relays.iter().for_each(|relay| world.relays[*relay].is_silent = true);
        measure_lapse(&mut world, author, history.topic, PROMISE + PROMISE / 5)
    }));
    println!("{lapses:?}");
    lapses
}

#[test]
fn lease_outlasts_a_silent_edge() {
    assert!(measure_failovers(|[edge, _]| vec![edge]).iter().all(Duration::is_zero));
}

#[test]
fn lease_outlasts_a_silent_standby() {
    assert!(measure_failovers(|[_, standby]| vec![standby]).iter().all(Duration::is_zero));
}

#[test]
fn lease_outlasts_a_silent_zone() {
    let lapses = measure_failovers(|[edge, _]| (edge % 3..12).step_by(3).collect());
    assert!(lapses.iter().all(Duration::is_zero));
}

#[test]
fn key_that_may_lack_the_wrap_satisfies_no_lease() {
    let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
    history.rotate_key();
    let key = &history.events[history.events.len() - 1..];
    world.get_store(author).unopened_keys.push(key[0].id());
    world.get_store(admin).queue_uploads(key);
    world.run_for(PROMISE);
    assert!(world.devices[author].store.has_events(key));
    assert_eq!(measure_lapse(&mut world, author, history.topic, PROMISE), PROMISE);
    world.get_store(author).unopened_keys.clear();
    world.run_until(PROMISE, |world| can_seal(world, author, history.topic));
}

#[test]
fn new_connection_is_leased_without_a_round() {
    let (mut world, history, [_, author]) = start_world(6, LinkProfile::REFERENCE);
    for relay in &mut world.relays {
        relay.ignore = |frame| matches!(frame, DeviceFrame::Compare { .. });
    }
    let [edge, _] = find_connected_relays(&world, author);
    world.relays[edge].is_port_closed = true;
    world.reset_connection(author, edge);
    world.run_for(3 * PROMISE);
    let store = &world.devices[author].store;
    for topic in [history.topic, store.get_inbox()] {
        assert!(world.now <= store.sync_times[&topic] + MAX_SYNC_AGE);
    }
}

#[test]
fn low_power_mode_holds_a_lease_only_after_a_draft_or_typing() {
    let (mut world, history, [_, author]) = start_world(6, LinkProfile::REFERENCE);
    world.set_low_power(author, true);
    world.run_for(PROMISE);
    assert!(!can_seal(&world, author, history.topic));
    let elapsed = seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(elapsed < 2 * LinkProfile::REFERENCE.round_trip, "{elapsed:?}");
    assert_eq!(measure_lapse(&mut world, author, history.topic, 5 * PROMISE), Duration::ZERO);
    world.run_for(3 * PROMISE);
    assert!(!can_seal(&world, author, history.topic));
    world.get_store(author).record_user_activity();
    world.run_until(Duration::from_millis(100), |world| can_seal(world, author, history.topic));
}

#[test]
fn device_with_an_event_that_replicas_lack_is_leased_after_one_round() {
    let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
    let mut fork = History::new(1, 10);
    fork.rotate_key();
    fork.rotate_key();
    fork.rotate_key();
    world.get_store(author).store_events(&fork.events[fork.events.len() - 1..]);
    bind_removal(&mut world, admin, &mut history);
    world.run_for(2 * PROMISE);
    assert!(!can_seal(&world, author, history.topic));
    seal_draft(&mut world, author, history.topic, Duration::from_secs(1));
    assert_eq!(measure_lapse(&mut world, author, history.topic, 3 * PROMISE), Duration::ZERO);
}

#[test]
fn lease_needs_the_events_that_no_stream_has_named() {
    let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
    world.relays.iter_mut().for_each(omit_live_events);
    bind_removal(&mut world, admin, &mut history);
    assert_no_stale_lease(&mut world, author, &history);
}

#[test]
fn one_relay_that_renews_old_terms_leases_nothing() {
    for index in 0..2 {
        let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
        world.relays.iter_mut().for_each(omit_live_events);
        let relay = find_connected_relays(&world, author)[index];
        world.relays[relay].tamper = Box::new(|frame| match frame {
            RelayFrame::LeaseTerms(_) | RelayFrame::Deliver { .. } | RelayFrame::Announce(_) => {
                Vec::new()
            }
            frame => vec![frame],
        });
        bind_removal(&mut world, admin, &mut history);
        assert_no_stale_lease(&mut world, author, &history);
    }
}

#[test]
fn buffered_leases_do_not_look_new() {
    let (mut world, mut history, [admin, author]) = start_world(6, LinkProfile::REFERENCE);
    for relay in find_connected_relays(&world, author) {
        // Each lease is replaced by the one before it, and the terms stay behind with the events.
        let mut first_lease: Option<Lease> = None;
        world.relays[relay].tamper = Box::new(move |frame| match frame {
            RelayFrame::Lease(lease) => vec![RelayFrame::Lease(*first_lease.get_or_insert(lease))],
            RelayFrame::LeaseTerms(_) | RelayFrame::Deliver { .. } | RelayFrame::Announce(_) => {
                Vec::new()
            }
            frame => vec![frame],
        });
    }
    world.run_for(PROMISE);
    bind_removal(&mut world, admin, &mut history);
    assert_no_stale_lease(&mut world, author, &history);
}

#[test]
fn minority_leases_nothing() {
    let (mut world, history, [_, author]) = start_world(6, LinkProfile::REFERENCE);
    let minority = find_connected_relays(&world, author);
    for relay in 0..6 {
        let is_inside = minority.contains(&relay);
        (world.relays[relay].side, world.relays[relay].is_port_closed) =
            (is_inside.into(), !is_inside);
    }
    world.run_for(MAX_SYNC_AGE);
    assert_eq!(measure_lapse(&mut world, author, history.topic, PROMISE), PROMISE);
    world.relays.iter_mut().for_each(|relay| relay.side = 0);
    world.run_until(Duration::from_secs(4), |world| can_seal(world, author, history.topic));
}

#[test]
fn lease_is_renewed_soon_after_a_suspension_or_a_new_directory() {
    let (mut world, history, [_, author]) = start_world(6, LinkProfile::REFERENCE);
    world.get_store(author).resume_time = world.now;
    assert!(!can_seal(&world, author, history.topic));
    world.run_until(Duration::from_millis(1200), |world| can_seal(world, author, history.topic));
    world.change_directory(|directory| directory.relays[0].is_draining = true);
    world.run_for(PROMISE);
    assert_eq!(measure_lapse(&mut world, author, history.topic, 2 * PROMISE), Duration::ZERO);
}
