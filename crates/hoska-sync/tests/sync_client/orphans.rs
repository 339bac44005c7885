//! Imports whose dependencies neither the forwarding device nor the relays have.

use std::time::Duration;

use hoska_sync::store::{SyncStore, TopicMode};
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
