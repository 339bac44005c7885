//! Imports whose dependencies neither the forwarding device nor the relays have.

use std::time::Duration;

use hoska_sync::store::{Request, SyncStore, TopicMode};
use hoska_wire::{Class, Envelope};

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

fn carry_events(world: &mut World, forwarder: usize, envelopes: &[Envelope]) {
    world.get_store(forwarder).set_topic(envelopes[0].topic(), TopicMode::Forwarded);
    world.get_store(forwarder).import_events(envelopes);
}

/// Returns a member, a forwarding device with `count` messages under an unpublished key, and that
/// key event.
fn start_forwarder(count: usize) -> (World, History, [usize; 2], Envelope) {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    history.rotate_key();
    let key = history.events.last().unwrap().clone();
    let orphans = Vec::from_iter((0..count).map(|_| history.add_message(Class::Message, None)));
    let forwarder = world.add_device(LinkProfile::FAST, &[]);
    carry_events(&mut world, forwarder, &orphans);
    (world, history, [member, forwarder], key)
}

#[test]
fn refused_orphans_delay_no_import_of_another_topic() {
    let (mut world, _, [_, forwarder], _) = start_forwarder(10_000);
    let other = History::new(2, 10);
    let member = world.add_device(LinkProfile::FAST, &[other.topic]);
    world.run_for(PROMISE);
    carry_events(&mut world, forwarder, &other.events);
    world.wait_for_history(member, &other, PROMISE);
}

#[test]
fn refused_orphans_follow_the_import_of_their_dependency() {
    let (mut world, history, [member, forwarder], key) = start_forwarder(5_000);
    world.run_for(PROMISE);
    carry_events(&mut world, forwarder, &[key]);
    world.wait_for_history(member, &history, PROMISE);
}

#[test]
fn orphans_follow_a_dependency_that_another_forwarder_uploads() {
    let (mut world, history, [member, forwarder], key) = start_forwarder(20);
    world.run_for(Duration::from_secs(1000));
    assert!(world.get_connectivity(forwarder).sent_bytes < 1000 * 500);
    let other_forwarder = world.add_device(LinkProfile::FAST, &[]);
    carry_events(&mut world, other_forwarder, &[key]);
    world.wait_for_history(member, &history, PROMISE);
    world.run_until(3 * PROMISE, |world| world.devices[forwarder].store.imported_topics.is_empty());
}

#[test]
fn thread_above_a_missing_parent_arrives_at_the_rate_of_the_link() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    let keys = history.events.clone();
    let parent =
        (0..200).fold(None, |parent, _| Some(history.add_message(Class::Message, parent).id()));
    world.add_sender(&history);
    // Without a subscription, no round supplies the thread.
    let device = world.add_device(LinkProfile::SLOW, &[]);
    world.get_store(device).store_events(&keys);
    world.run_for(PROMISE);
    world.get_store(device).request_events(history.topic, &[parent.unwrap()]).unwrap();
    let elapsed = world.wait_for_history(device, &history, PROMISE);
    println!("{elapsed:?}");
    assert_eq!(world.devices[device].store.duplicate_count, 0);
}

#[test]
fn connected_time_is_reported_before_an_arrival_can_start_a_delay() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    world.get_store(member).backoff = Some(Duration::from_secs(1000));
    world.run_for(Duration::from_secs(100));
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_for_history(member, &history, PROMISE);
    assert!(world.devices[member].store.backoff < Some(Duration::from_secs(901)));
}

/// Makes `device` forward 100 groups, each with 200 messages under an unpublished key. Returns a fetch
/// and a broadcast for each key.
fn carry_many_orphans(world: &mut World, device: usize) -> Vec<Request> {
    let mut requests = Vec::new();
    for seed in 100..200 {
        let mut history = History::new(seed, 0);
        history.rotate_key();
        let (topic, ids) = (history.topic, vec![history.events.last().unwrap().id()]);
        carry_events(world, device, &history.add_messages(200));
        requests.push(Request::Fetch { topic, ids, attempt: 0 });
        requests.push(Request::Broadcast { topic, payload: vec![0; 700].into() });
    }
    requests
}

#[test]
fn orphans_of_many_forwarded_groups_take_a_small_share_of_the_uplink() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::new(120, 700, 240), &history);
    let usual_latency = world.measure_stream(device, &[sender], &mut history);
    let requests = carry_many_orphans(&mut world, device);
    let mut sent_bytes = Vec::new();
    for _ in 0..120 {
        sent_bytes.push(world.get_connectivity(device).sent_bytes);
        world.get_store(device).requests = requests.clone();
        world.run_for(Duration::from_secs(1));
    }
    let rate = (sent_bytes[119] - sent_bytes[59]) / 60;
    let latency = world.measure_stream(device, &[sender], &mut history);
    println!("{rate} B/s; at most {latency:?} instead of {usual_latency:?}");
    assert!(rate < 30_000 / 8);

    let other = History::new(2, 1000);
    let member = world.add_device(LinkProfile::FAST, &[other.topic]);
    carry_events(&mut world, device, &other.events);
    println!("{:?}", world.wait_for_history(member, &other, 2 * PROMISE));
}

#[test]
fn removed_device_gets_a_message_that_is_saved_after_its_last_round() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.get_store(device).set_topic(history.topic, TopicMode::Archived);
    world.run_for(Duration::from_secs(3));
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_for_history(device, &history, PROMISE);
}
