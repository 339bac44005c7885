//! What a device downloads after an absence, in which order and at what cost.

use std::time::Duration;

use hoska_group::{Author, DeviceId, RequestKind, UserId};
use hoska_sync::store::{Request, TopicMode};
use hoska_wire::{Class, Envelope};

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

/// Returns the time that `profile` needs for what the device has received.
fn get_link_time(world: &World, device: usize, profile: LinkProfile) -> Duration {
    Duration::from_secs(world.get_connectivity(device).received_bytes)
        / profile.down_bytes_per_second
}

#[test]
fn backlog_fills_the_link_and_is_downloaded_once() {
    for (profile, message_count) in
        [(LinkProfile::REFERENCE, 40_000), (LinkProfile::SLOW, 3_000), (LinkProfile::SLOW, 900)]
    {
        let (mut world, history) = (World::new(3), History::new(1, message_count));
        world.add_sender(&history);
        let device = world.add_device(profile, &[history.topic]);
        let elapsed = world.wait_for_history(device, &history, 10 * PROMISE);
        let link_time = get_link_time(&world, device, profile);
        println!("{profile:?}: {elapsed:?} for a link time of {link_time:?}");
        assert!(elapsed <= link_time * 5 / 4 + Duration::from_secs(2));
        world.run_for(PROMISE);
        assert_eq!(world.devices[device].store.duplicate_count, 0);
        assert!(world.get_connectivity(device).is_caught_up);
    }
}

#[test]
fn control_and_urgent_events_precede_messages_and_new_messages_precede_old_ones() {
    let (mut world, mut history) = (World::new(3), History::new(1, 100));
    let urgent = history.add_message(Class::Urgent, None);
    history.add_messages(2_899);
    world.add_sender(&history);
    let device = world.add_device(LinkProfile::SLOW, &[history.topic]);
    world.wait_for_history(device, &history, 10 * PROMISE);

    let store = &world.devices[device].store;
    let list_times = |class| -> Vec<_> {
        let events = history.events.iter().filter(|event| event.header().class == class);
        events.map(|event| store.get_arrival_time(event)).collect()
    };
    let message_times = list_times(Class::Message);
    let first_message_time = *message_times.iter().min().unwrap();
    assert!(list_times(Class::Control).iter().all(|time| *time <= first_message_time));
    assert!(store.get_arrival_time(&urgent) <= first_message_time);
    assert!(message_times.last() < message_times.first());
    assert!(message_times[message_times.len() - 1] < first_message_time + Duration::from_secs(2));
}

#[test]
fn live_message_does_not_wait_for_a_backlog_on_a_slow_link() {
    let (mut world, mut history) = (World::new(3), History::new(1, 4_100));
    let sender = world.add_sender(&history);
    let device = world.add_device(LinkProfile::SLOW, &[history.topic]);
    for _ in 0..10 {
        world.run_for(Duration::from_secs(3));
        let message = history.add_messages(1);
        world.get_store(sender).queue_uploads(&message);
        let latency =
            world.run_until(PROMISE, |world| world.devices[device].store.has_events(&message));
        println!("live latency {latency:?}");
        assert!(latency < Duration::from_secs(1));
    }
    let connectivity = world.get_connectivity(device);
    assert!(connectivity.backlog_remaining > 0 && !connectivity.is_caught_up);
    assert_eq!(connectivity.failover_count, 0);
}

#[test]
fn any_subset_is_completed_without_downloading_what_the_device_has() {
    let (mut world, history) = (World::new(3), History::new(1, 10_200));
    world.add_sender(&history);
    let selections: [fn(usize) -> bool; 5] = [
        |index| index < 7_777,
        |index| index != 1_234,
        |index| !(900..9_000).contains(&index),
        |index| index % 3 == 0,
        |index| index > 10_000,
    ];
    for is_kept in selections {
        let events = history.events.iter().enumerate();
        let kept: Vec<Envelope> =
            events.filter(|(index, _)| is_kept(*index)).map(|it| it.1.clone()).collect();
        let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        world.get_store(device).store_events(&kept);
        let elapsed = world.wait_for_history(device, &history, PROMISE);
        world.run_for(PROMISE);
        let received_bytes = world.get_connectivity(device).received_bytes;
        println!(
            "{} missing: {elapsed:?}, {received_bytes} bytes",
            history.events.len() - kept.len()
        );
        assert_eq!(world.devices[device].store.duplicate_count, 0);
    }
}

#[test]
fn hundred_quiet_topics_are_confirmed_soon_after_the_handshakes() {
    let mut world = World::new(6);
    let histories: Vec<_> = (0..100).map(|seed| History::new(seed, 5)).collect();
    let topics: Vec<_> = histories.iter().map(|history| history.topic).collect();
    let events: Vec<_> = histories.into_iter().flat_map(|history| history.events).collect();
    let sender = world.add_device(LinkProfile::FAST, &[]);
    world.get_store(sender).queue_uploads(&events);
    world.wait_until_saved(sender, PROMISE);
    for (profile, limit_ms) in [(LinkProfile::REFERENCE, 350), (LinkProfile::SLOW, 5_000)] {
        let device = world.add_device(profile, &topics);
        world.get_store(device).store_events(&events);
        let elapsed = world
            .run_until(PROMISE, |world| world.devices[device].store.confirmed_topics.len() == 100);
        world.run_for(PROMISE);
        println!("{profile:?}: synced after {elapsed:?}; {:?}", world.get_connectivity(device));
        assert!(elapsed <= Duration::from_millis(limit_ms));
        assert_eq!(world.get_connectivity(device).failover_count, 0);
    }
}

#[test]
fn topic_is_synced_only_while_connected_and_after_its_control_events_are_stored() {
    let (mut world, history) = (World::new(3), History::new(1, 2_000));
    let unknown_topic = History::new(2, 0).topic;
    world.add_sender(&history);
    let device = world.add_device(LinkProfile::SLOW, &[history.topic, unknown_topic]);
    world.run_until(PROMISE, |world| world.devices[device].store.synced_topics.len() == 2);
    let control: Vec<_> =
        history.events.iter().filter(|it| it.header().class == Class::Control).cloned().collect();
    assert!(world.devices[device].store.has_events(&control));

    world.relays.iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_until(PROMISE, |world| world.devices[device].store.synced_topics.is_empty());
}

#[test]
fn full_disk_loses_neither_arrivals_nor_receipts() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.get_store(device).queue_uploads(&history.add_messages(5));
    world.get_store(device).is_disk_full = true;
    history.rotate_key();
    world.get_store(sender).queue_uploads(&history.events[history.events.len() - 1..]);
    world.get_store(sender).queue_uploads(&history.add_messages(700));
    world.run_for(PROMISE);
    assert!(world.get_connectivity(device).last_error.is_some());
    assert!(world.devices[device].store.synced_topics.is_empty());

    world.get_store(device).is_disk_full = false;
    world.wait_for_history(device, &history, PROMISE);
    world.wait_until_saved(device, PROMISE);
    assert!(world.devices[device].store.synced_topics.contains(&history.topic));
}

#[test]
fn full_store_stays_synced_and_retries_its_messages_with_backoff() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.get_store(device).is_disk_full = true;
    world.get_store(sender).queue_uploads(&history.add_messages(400));
    world.run_for(2 * PROMISE);
    let received_bytes = world.get_connectivity(device).received_bytes;
    world.run_for(6 * PROMISE);
    let length = world.get_connectivity(device).received_bytes - received_bytes;
    assert!(length < 60 * 20_000, "{length}");
    assert!(world.devices[device].store.synced_topics.contains(&history.topic));

    world.get_store(device).is_disk_full = false;
    world.wait_for_history(device, &history, PROMISE);
    world.run_until(PROMISE, |world| {
        world.devices[device].store.confirmed_topics.contains(&history.topic)
    });
}

#[test]
fn archived_topic_is_downloaded_but_not_followed() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.get_store(device).set_topic(history.topic, TopicMode::Archived);
    world.run_for(PROMISE);
    let message = history.add_messages(1);
    world.get_store(sender).queue_uploads(&message);
    world.run_for(PROMISE);
    assert!(!world.devices[device].store.has_events(&message));
    assert!(world.devices[device].store.synced_topics.is_empty());
}

#[test]
fn bulk_events_arrive_only_on_request_and_broadcasts_reach_subscribers() {
    let (mut world, mut history) = (World::new(5), History::new(1, 10));
    let chunk = [history.add_message(Class::Bulk, None)];
    let sender = world.add_sender(&history);
    let (device, topic) =
        (world.add_device(LinkProfile::REFERENCE, &[history.topic]), history.topic);
    world.run_for(PROMISE);
    assert!(!world.devices[device].store.has_events(&chunk));

    world.get_store(device).requests = vec![
        Request::Fetch { topic, ids: vec![chunk[0].id()], attempt: 1 },
        Request::Broadcast { topic, payload: "request".into() },
    ];
    world.wait_for_history(device, &history, PROMISE);
    // One copy comes through the edge and one through the standby.
    world.run_until(PROMISE, |world| world.devices[sender].store.broadcasts == [b"request"; 2]);
}

#[test]
fn short_connections_count_toward_a_backoff_and_each_expedites_the_requests() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.get_store(device).backoff = Some(Duration::from_secs(100));
    for connection_count in 1..=4 {
        assert!(world.get_store(device).backoff.is_some());
        world.run_for(Duration::from_secs(30));
        assert_eq!(world.get_store(device).expedite_count, connection_count);
        world.set_offline(device, true);
        world.run_for(Duration::from_secs(200));
        world.set_offline(device, false);
    }
    assert_eq!(world.get_store(device).backoff, None);
}

#[test]
fn members_are_asked_only_for_events_that_a_relay_has_denied() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let chunks = Vec::from_iter((0..200).map(|_| history.add_message(Class::Bulk, None)));
    let (sender, topic) = (world.add_sender(&history), history.topic);
    let device = world.add_device(LinkProfile::new(300, 20, 50), &[topic]);
    world.run_for(3 * PROMISE);
    let (queued_id, lost_id) = (chunks[199].id(), history.add_messages(1)[0].id());
    let build_request = |ids| {
        let requester = Author { user: UserId([1; 32]), device: DeviceId([2; 32]) };
        let (kind, introduction) = (RequestKind::LostEvents, Vec::new());
        hoska_group::Request { kind, requester, attempt: 0, ids, introduction }.encode()
    };
    for ids in [vec![lost_id], chunks.iter().map(Envelope::id).collect()] {
        world.get_store(device).requests = vec![Request::Fetch { topic, ids, attempt: 0 }];
        world.run_for(Duration::from_secs(2));
    }
    assert!(!world.get_store(device).has_events(&chunks[199..]));
    let payload = build_request(vec![queued_id, lost_id]).into();
    world.get_store(device).requests = vec![Request::Broadcast { topic, payload }];
    world.run_until(PROMISE, |world| !world.devices[sender].store.broadcasts.is_empty());
    assert_eq!(world.devices[sender].store.broadcasts[0], build_request(vec![lost_id]));
}

#[test]
fn joiner_reads_control_events_without_an_idle_round_trip_per_page() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    (0..400).for_each(|_| history.rotate_key());
    world.add_sender(&history);
    let device = world.add_device(LinkProfile::new(400, 240, 60), &[]);
    world.run_for(PROMISE);
    let received_bytes = world.get_connectivity(device).received_bytes;
    world.get_store(device).set_topic(history.topic, TopicMode::Subscribed);
    let elapsed = world.wait_for_history(device, &history, 2 * PROMISE);
    let link_time = (world.get_connectivity(device).received_bytes - received_bytes) as f64 / 30e3;
    println!("{elapsed:?}, of which the link needs {link_time} s");
    assert!(elapsed.as_secs_f64() < link_time + 4.0 * 0.4);
}
