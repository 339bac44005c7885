//! Imports and downloads on a device whose store is full.

use std::time::Duration;

use hoska_sync::store::TopicMode;

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

#[test]
fn import_without_messages_is_released_although_rounds_of_messages_were_suspended() {
    let (mut world, mut history, import) = (World::new(3), History::new(1, 10), History::new(2, 0));
    let sender = world.add_sender(&history);
    world.add_sender(&import);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.wait_for_history(device, &history, PROMISE);
    // Each refused message suspends the rounds of messages, in all topics.
    let mut refuse_messages = |world: &mut World| {
        for _ in 0..20 {
            world.get_store(sender).queue_uploads(&history.add_messages(1));
            world.run_for(Duration::from_millis(200));
        }
    };
    world.get_store(device).is_disk_full = true;
    refuse_messages(&mut world);
    world.get_store(device).store_events(&import.events);
    world.get_store(device).set_topic(import.topic, TopicMode::Forwarded);
    refuse_messages(&mut world);

    world.get_store(device).is_disk_full = false;
    world.run_until(PROMISE, |world| {
        !world.devices[device].store.topics.contains_key(&import.topic)
    });
}

#[test]
fn backlog_arrives_although_the_store_refuses_a_whole_batch() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    (0..200).for_each(|_| _ = history.add_long_message(4000));
    world.add_sender(&history);
    let device = world.add_device(LinkProfile::new(2, 1_000_000, 1_000_000), &[history.topic]);
    world.get_store(device).max_commit_length = 80 << 10;
    world.wait_for_history(device, &history, PROMISE);
}
