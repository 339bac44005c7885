//! Events that travel in fragments.

use std::time::Duration;

use hoska_sync::store::{Request, SyncStore};
use hoska_wire::Class;
use hoska_wire::frame::RelayFrame;

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

const LENGTH: usize = 60_000;

/// Returns a world with six relays, a member on a fast link and one on 2G.
fn start_world() -> (World, History, [usize; 2]) {
    let (mut world, history) = (World::new(6), History::new(1, 10));
    let fast = world.add_sender(&history);
    let slow = world.add_member(LinkProfile::SLOW, &history);
    (world, history, [fast, slow])
}

/// Reconnects `device` to another edge after each `uptime`, and returns the number of periods.
fn count_periods_until(
    world: &mut World,
    device: usize,
    uptime: Duration,
    condition: impl Fn(&World) -> bool,
) -> usize {
    for count in 1..20 {
        world.run_for(uptime);
        if condition(world) {
            return count;
        }
        let edge = world.find_edge(device);
        (0..6).for_each(|index| world.relays[index].is_port_closed = index == edge);
        world.cut_connections(device);
        world.set_offline(device, true);
        world.run_for(Duration::from_secs(50));
        world.set_offline(device, false);
    }
    panic!("condition did not hold within 20 periods");
}

#[test]
fn upload_resumes_at_another_relay_after_each_reconnection() {
    let (mut world, mut history, [fast, slow]) = start_world();
    let sent_length = world.get_connectivity(slow).sent_bytes;
    world.get_store(slow).queue_uploads(&[history.add_long_message(LENGTH)]);
    let has_arrived = |world: &World| world.devices[fast].store.has_events(&history.events);
    let period_count = count_periods_until(&mut world, slow, Duration::from_secs(5), has_arrived);
    let sent_length = world.get_connectivity(slow).sent_bytes - sent_length;
    println!("{period_count} periods, {sent_length} bytes");
    assert!((2..=5).contains(&period_count), "{period_count}");
    assert!(sent_length < 2 * LENGTH as u64, "{sent_length}");
}

/// An expected failure: relays keep the fragments of an upload only in memory.
#[test]
#[should_panic(expected = "the upload was repeated")]
fn upload_resumes_after_a_restart_of_the_relays() {
    let (mut world, mut history, [fast, slow]) = start_world();
    let start_length = world.get_connectivity(slow).sent_bytes;
    let count_sent =
        |world: &World| (world.get_connectivity(slow).sent_bytes - start_length) as usize;
    world.get_store(slow).queue_uploads(&[history.add_long_message(LENGTH)]);
    world.run_until(2 * PROMISE, |world| count_sent(world) > LENGTH * 9 / 10);
    (0..6).for_each(|index| world.restart_relay(index, world.relays[index].storage.clone()));
    world.wait_for_history(fast, &history, 6 * PROMISE);
    assert!(count_sent(&world) < LENGTH * 3 / 2, "the upload was repeated");
}

#[test]
fn download_resumes_at_another_relay_after_each_reconnection() {
    let (mut world, mut history, [fast, slow]) = start_world();
    world.get_store(fast).queue_uploads(&[history.add_long_message(5 * LENGTH)]);
    let has_arrived = |world: &World| world.devices[slow].store.has_events(&history.events);
    let period_count = count_periods_until(&mut world, slow, Duration::from_secs(5), has_arrived);
    let received_length = world.get_connectivity(slow).received_bytes;
    println!("{period_count} periods, {received_length} bytes");
    assert!((2..=6).contains(&period_count), "{period_count}");
    assert!(received_length < 7 * LENGTH as u64, "{received_length}");
}

#[test]
fn short_message_overtakes_a_long_one_in_both_directions() {
    for (is_upload, length) in [(true, LENGTH), (false, 5 * LENGTH)] {
        let (mut world, mut history, [fast, slow]) = start_world();
        let (sender, receiver) = if is_upload { (slow, fast) } else { (fast, slow) };
        let long = [history.add_long_message(length)];
        world.get_store(sender).queue_uploads(&long);
        world.run_for(Duration::from_secs(3));
        let short = [history.add_message(Class::Urgent, None)];
        world.get_store(sender).queue_uploads(&short);
        let latency = world.run_until(PROMISE, |it| it.devices[receiver].store.has_events(&short));
        assert!(!world.devices[receiver].store.has_events(&long));
        let remaining_time = world.wait_for_history(receiver, &history, 2 * PROMISE);
        println!(
            "is_upload {is_upload}: {latency:?}, and {remaining_time:?} more for the long one"
        );
        assert!(latency < Duration::from_millis(1500), "{latency:?}");
    }
}

#[test]
fn reply_does_not_overtake_its_long_parent() {
    let (mut world, mut history, [fast, _]) = start_world();
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    let parent = history.add_long_message(LENGTH);
    let reply = history.add_message(Class::Message, Some(parent.id()));
    world.traffic.clear();
    world.get_store(member).queue_uploads(&[parent, reply]);
    println!("{:?}", world.wait_for_history(fast, &history, PROMISE));
    assert_eq!(world.traffic.get("Refused"), None);
}

#[test]
fn corrupt_or_withheld_fragments_of_the_edge_do_not_block_the_event() {
    for is_corrupt in [true, false] {
        let (mut world, mut history, [fast, _]) = start_world();
        let member = world.add_member(LinkProfile::REFERENCE, &history);
        let edge = world.find_edge(member);
        world.relays[edge].tamper = Box::new(move |frame| match frame {
            RelayFrame::Fragment(fragment) if !is_corrupt && fragment.offset > 0 => Vec::new(),
            RelayFrame::Fragment(mut fragment) => {
                fragment.bytes = vec![0xff; fragment.bytes.len()].into();
                vec![RelayFrame::Fragment(fragment)]
            }
            frame => vec![frame],
        });
        world.get_store(fast).queue_uploads(&[history.add_long_message(LENGTH)]);
        world.wait_for_history(member, &history, PROMISE);
    }
}

#[test]
fn front_coding_continues_across_a_long_event() {
    let (mut world, mut history, [fast, slow]) = start_world();
    world.run_for(PROMISE);
    world.traffic.clear();
    for events in [history.add_messages(2), vec![history.add_long_message(25_000)]] {
        world.get_store(fast).queue_uploads(&events);
        world.run_for(Duration::from_secs(3));
    }
    world.get_store(fast).queue_uploads(&history.add_messages(2));
    assert!(world.wait_for_history(slow, &history, PROMISE) < Duration::from_millis(500));
}

#[test]
fn download_of_chunks_leaves_a_slow_link_to_live_messages() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let mut file_history = History::new(2, 0);
    let chunks =
        Vec::from_iter((0..16).map(|_| file_history.add_long_event(Class::Bulk, 16 << 10).id()));
    let sender = world.add_sender(&history);
    world.add_sender(&file_history);
    let member = world.add_member(LinkProfile::new(100, 50, 50), &history);
    world.get_store(member).request_events(file_history.topic, &chunks).unwrap();
    for _ in 0..10 {
        world.run_for(Duration::from_secs(1));
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        let latency = world.wait_for_history(member, &history, PROMISE);
        assert!(latency < PROMISE / 3, "{latency:?}");
    }
    let has_chunks =
        |world: &World| chunks.iter().all(|id| world.devices[member].store.events.contains_key(id));
    world.run_until(3 * PROMISE, has_chunks);
}

#[test]
fn download_of_chunks_fills_a_fast_link_with_a_long_round_trip() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    let chunks =
        Vec::from_iter((0..128).map(|_| history.add_long_event(Class::Bulk, 16 << 10).id()));
    world.add_sender(&history);
    let member = world.add_device(LinkProfile::new(300, 10_000, 1000), &[]);
    world.run_for(PROMISE);
    world.get_store(member).request_events(history.topic, &chunks).unwrap();
    world.run_until(PROMISE, |world| world.devices[member].store.events.len() == chunks.len());
}

#[test]
fn omitted_urgent_message_overtakes_the_download_of_a_file() {
    for download_seconds in 3..12 {
        let (mut world, mut history) = (World::new(3), History::new(1, 10));
        let ids =
            Vec::from_iter((0..100).map(|_| history.add_long_event(Class::Bulk, 16 << 10).id()));
        let (sender, topic) = (world.add_sender(&history), history.topic);
        let device = world.add_device(LinkProfile::SLOW, &[topic]);
        world.run_for(PROMISE);
        world.get_store(device).requests = vec![Request::Fetch { topic, ids, attempt: 0 }];
        world.run_for(Duration::from_secs(download_seconds));
        let edge = world.find_edge(device);
        omit_live_events(&mut world.relays[edge]);
        let urgent = [history.add_message(Class::Urgent, None)];
        world.get_store(sender).queue_uploads(&urgent);
        // The edge has 2 s to deliver it, and the fetch waits for one window of chunks.
        let timeout = Duration::from_millis(3500);
        world.run_until(timeout, |world| world.devices[device].store.has_events(&urgent));
    }
}
