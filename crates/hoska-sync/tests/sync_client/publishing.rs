//! When an upload counts as saved, and how events reach relays that lack them.

use std::sync::Arc;
use std::time::Duration;

use hoska_sync::store::TopicMode;
use hoska_wire::Class;
use hoska_wire::frame::{DeviceFrame, Receipt, Refusal, RelayFrame};
use hoska_wire::signature::SigningKey;

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

/// Checks that the relays have `history` by downloading it to a new device.
#[track_caller]
fn wait_until_relays_have(world: &mut World, history: &History) {
    let device = world.add_device(LinkProfile::FAST, &[history.topic]);
    world.wait_for_history(device, history, PROMISE);
}

fn count_bytes(history: &History) -> u64 {
    history.events.iter().map(|event| event.bytes().len() as u64).sum()
}

fn erase_relays(world: &mut World) {
    (0..world.relays.len()).for_each(|index| world.restart_relay(index, Arc::default()));
}

#[test]
fn backlog_fills_the_uplink_and_urgent_messages_pass_it() {
    for (profile, message_count) in [(LinkProfile::REFERENCE, 10_000), (LinkProfile::SLOW, 600)] {
        let (mut world, mut history) = (World::new(3), History::new(1, 0));
        let receiver = world.add_sender(&history);
        let sender = world.add_member(profile, &history);
        let start = world.now;
        world.get_store(sender).queue_uploads(&history.add_messages(message_count));
        world.run_for(Duration::from_secs(3));
        let urgent = [history.add_message(Class::Urgent, None)];
        world.get_store(sender).queue_uploads(&urgent);
        let latency =
            world.run_until(PROMISE, |world| world.devices[receiver].store.has_events(&urgent));
        assert!(!world.devices[sender].store.unsaved.is_empty());
        world.wait_until_saved(sender, 10 * PROMISE);

        let (elapsed, sent_bytes) = (world.now - start, world.get_connectivity(sender).sent_bytes);
        let link_time = Duration::from_secs(sent_bytes) / profile.up_bytes_per_second;
        println!("{profile:?}: {elapsed:?}, link time {link_time:?}, urgent after {latency:?}");
        assert!(latency < Duration::from_secs(1));
        assert!(elapsed <= link_time * 5 / 4 + Duration::from_secs(2));
        assert!(sent_bytes < 400 * message_count as u64, "events were sent twice");
    }
}

#[test]
fn own_events_are_not_delivered_back_whichever_connection_publishes_them() {
    for is_edge_dropping in [false, true] {
        let (mut world, mut history) = (World::new(3), History::new(1, 1));
        world.add_sender(&history);
        let sender = world.add_member(LinkProfile::REFERENCE, &history);
        if is_edge_dropping {
            let edge = world.find_edge(sender);
            world.relays[edge].tamper = Box::new(|frame| match frame {
                RelayFrame::Receipt { .. } => Vec::new(),
                frame => vec![frame],
            });
        }
        let received_bytes = world.get_connectivity(sender).received_bytes;
        world.get_store(sender).queue_uploads(&history.add_messages(2000));
        world.wait_until_saved(sender, PROMISE);
        world.run_for(PROMISE);
        let received_bytes = world.get_connectivity(sender).received_bytes - received_bytes;
        assert!(received_bytes < 80 * 2000, "received {received_bytes} bytes");
    }
}

#[test]
fn upload_and_download_of_two_backlogs_do_not_slow_each_other() {
    for (profile, counts) in [
        (LinkProfile::new(450, 56, 24), [100, 300]),
        (LinkProfile::SLOW, [400, 2000]),
        (LinkProfile::REFERENCE, [5000, 20_000]),
    ] {
        let (mut world, mut drafts) = (World::new(3), History::new(1, 0));
        let backlog = History::new(2, counts[1]);
        world.add_sender(&backlog);
        drafts.add_messages(counts[0]);
        let (device, start) =
            (world.add_device(profile, &[backlog.topic, drafts.topic]), world.now);
        world.get_store(device).queue_uploads(&drafts.events);
        world.wait_until_saved(device, 10 * PROMISE);
        // The queries of the download need the uplink too.
        let (upload_time, sent_bytes) =
            (world.now - start, world.get_connectivity(device).sent_bytes);
        assert!(
            sent_bytes < count_bytes(&drafts) + 25 * counts[1] as u64,
            "sent {sent_bytes} bytes"
        );
        world.wait_for_history(device, &backlog, 10 * PROMISE);
        let store = &world.devices[device].store;
        let end = backlog.events.iter().map(|event| store.get_arrival_time(event)).max().unwrap();
        for (elapsed, length, rate) in [
            (upload_time, sent_bytes, profile.up_bytes_per_second),
            (end - start, count_bytes(&backlog), profile.down_bytes_per_second),
        ] {
            let link_time = Duration::from_secs(length) / rate;
            println!("{profile:?}: {elapsed:?}, link time {link_time:?}");
            // The handshakes, a comparison, the control events and a list precede the first page.
            assert!(elapsed <= link_time * 5 / 4 + Duration::from_secs(2) + 5 * profile.round_trip);
        }
    }
}

#[test]
fn full_replicas_of_one_topic_do_not_delay_another_topic() {
    let (mut world, mut refused, mut other) =
        (World::new(3), History::new(1, 1), History::new(2, 1));
    let sender = world.add_sender(&refused);
    world.get_store(sender).queue_uploads(&other.events);
    world.wait_until_saved(sender, PROMISE);
    let accepted = other.add_messages(1);
    let accepted_id = accepted[0].id();
    for relay in &mut world.relays {
        relay.tamper = Box::new(move |frame| match frame {
            RelayFrame::Receipt { request_id, receipt }
                if receipt.verify(&[accepted_id]).is_err() =>
            {
                let refusal = Refusal::Full { retry_after_ms: 2000 };
                vec![RelayFrame::Refused { request_id, refusal }]
            }
            frame => vec![frame],
        });
    }
    world.get_store(sender).queue_uploads(&refused.add_messages(100));
    world.run_for(PROMISE);
    assert_eq!(world.devices[sender].store.refused_positions.len(), 100);

    world.get_store(sender).queue_uploads(&accepted);
    world.run_until(Duration::from_secs(1), |world| {
        world.devices[sender].store.unsaved.len() == 100
    });
    world.relays.iter_mut().for_each(|relay| relay.tamper = Box::new(|frame| vec![frame]));
    world.wait_until_saved(sender, PROMISE);
}

#[test]
fn forged_foreign_and_repeated_receipts_do_not_save() {
    let (mut world, history) = (World::new(3), History::new(1, 0));
    let root_id = history.events[0].id();
    for node in &mut world.relays {
        let (first_relay, stranger) =
            (SigningKey::from_seed(&[0; 32]), SigningKey::from_seed(&[99; 32]));
        let mut receipt_count = 0;
        node.tamper = Box::new(move |mut frame| {
            if let RelayFrame::Receipt { receipt, .. } = &mut frame {
                let sign = |key| Receipt::sign(key, receipt.store_id, None, &[root_id]);
                receipt_count += 1;
                *receipt = match receipt_count % 3 {
                    0 => Receipt { relay: receipt.relay, ..sign(&stranger) },
                    1 => sign(&stranger),
                    _ => sign(&first_relay),
                };
            }
            vec![frame]
        });
    }
    let device = world.add_device(LinkProfile::FAST, &[]);
    world.get_store(device).queue_uploads(&history.events[..1]);
    world.run_for(3 * PROMISE);
    assert_eq!(world.devices[device].store.unsaved.len(), 1);

    world.relays.iter_mut().for_each(|node| node.tamper = Box::new(|frame| vec![frame]));
    world.wait_until_saved(device, PROMISE);
}

#[test]
fn single_relay_delivers_without_saving_and_retries_stay_bounded() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let sender = world.add_sender(&history);
    let receiver = world.add_member(LinkProfile::REFERENCE, &history);
    world.relays[1..].iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_for(PROMISE);
    for _ in 0..50 {
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        world.wait_for_history(receiver, &history, PROMISE);
    }
    world.run_for(3 * PROMISE);
    let sent_bytes = world.get_connectivity(sender).sent_bytes;
    world.run_for(PROMISE);
    assert!(world.get_connectivity(sender).sent_bytes - sent_bytes < 5_000);
    assert_eq!(world.devices[sender].store.unsaved.len(), 50);

    for index in 1..3 {
        world.restart_relay(index, world.relays[index].storage.clone());
    }
    world.wait_until_saved(sender, PROMISE);
}

#[test]
fn any_single_relay_delivers_a_steady_stream_from_the_start_of_a_partition() {
    for remaining_index in 0..5 {
        let (mut world, mut history) = (World::new(5), History::new(1, 2_200));
        let sender = world.add_sender(&history);
        let receiver = world.add_member(LinkProfile::REFERENCE, &history);
        for (index, relay) in world.relays.iter_mut().enumerate() {
            relay.is_silent = index != remaining_index;
        }
        let latency = world.measure_stream(sender, &[receiver], &mut history);
        println!("relay {remaining_index}: {latency:?}");
        assert!(latency < PROMISE / 2);
    }
}

#[test]
fn relays_that_cannot_reach_each_other_save_through_separate_connections() {
    let (mut world, mut history) = (World::new(8), History::new(1, 1));
    let sender = world.add_sender(&history);
    world.relays.iter_mut().enumerate().for_each(|(index, relay)| relay.side = index);
    world.run_for(PROMISE);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_until_saved(sender, PROMISE);
}

#[test]
fn full_relays_refuse_visibly_and_the_upload_is_saved_later() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let sender = world.add_sender(&history);
    world.relays.iter().for_each(|relay| relay.storage.set_capacity(Some(0)));
    world.get_store(sender).queue_uploads(&history.add_messages(3));
    world.run_for(2 * PROMISE);
    let store = &world.devices[sender].store;
    assert!(matches!(store.last_refusal, Some(Refusal::Full { .. })));
    assert_eq!(store.unsaved.len(), 3);

    world.relays.iter().for_each(|relay| relay.storage.set_capacity(None));
    world.wait_until_saved(sender, PROMISE);
}

#[test]
fn message_behind_a_refused_control_event_is_refused_visibly_too() {
    let (mut world, history) = (World::new(3), History::new(1, 1));
    world.relays.iter().for_each(|relay| relay.storage.set_capacity(Some(0)));
    let sender = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.get_store(sender).queue_uploads(&history.events);
    world.run_until(PROMISE, |world| {
        world.devices[sender].store.refused_positions.len() == history.events.len()
    });
}

#[test]
fn missing_dependencies_are_supplied_to_any_depth() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    (0..300).for_each(|_| history.rotate_key());
    let parent = history.add_message(Class::Message, None);
    let sender = world.add_device(LinkProfile::REFERENCE, &[]);
    world.get_store(sender).store_events(&history.events);
    let reply = history.add_message(Class::Urgent, Some(parent.id()));
    world.get_store(sender).queue_uploads(&[reply]);
    println!("saved after {:?}", world.wait_until_saved(sender, PROMISE));
    wait_until_relays_have(&mut world, &history);
}

#[test]
fn refusal_that_takes_longer_than_a_hedge_is_acted_on() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let sender = world.add_sender(&history);
    world.relay_delay = Duration::from_millis(200);
    for _ in 0..20 {
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        world.wait_until_saved(sender, PROMISE);
    }
    let parent = history.add_message(Class::Message, None);
    let reply = history.add_message(Class::Message, Some(parent.id()));
    world.get_store(sender).store_events(&[parent]);
    world.get_store(sender).queue_uploads(&[reply]);
    world.wait_until_saved(sender, PROMISE / 3);
}

#[test]
fn members_upload_what_every_relay_lost_except_orphans() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1_100));
    let mut parent = None;
    for _ in 0..50 {
        parent = Some(history.add_message(Class::Message, parent).id());
    }
    history.add_message(Class::Bulk, None);
    let member = world.add_sender(&history);
    let chunk = history.events.pop().unwrap();
    history.add_message(Class::Message, Some(History::new(2, 1).events[2].id()));
    world.get_store(member).store_events(&[history.events.pop().unwrap()]);
    erase_relays(&mut world);
    wait_until_relays_have(&mut world, &history);

    world.run_for(PROMISE);
    let (topic, ids, device) = (history.topic, vec![chunk.id()], world.devices.len() - 1);
    world.get_store(device).requests.push(hoska_sync::store::Request::Fetch {
        topic,
        ids,
        attempt: 0,
    });
    world.run_until(PROMISE, |world| world.devices[device].store.events.contains_key(&chunk.id()));
}

#[test]
fn forwarded_topic_is_uploaded_and_released_without_a_download() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    history.add_messages(600);
    let carrier = world.add_device(LinkProfile::REFERENCE, &[]);
    world.get_store(carrier).store_events(&history.events[5..]);
    world.get_store(carrier).set_topic(history.topic, TopicMode::Forwarded);
    world.wait_for_history(sender, &history, PROMISE);
    world.run_until(PROMISE, |world| world.devices[carrier].store.topics.is_empty());
    assert_eq!(world.devices[carrier].store.events.len(), history.events.len() - 5);
}

#[test]
fn forwarded_topic_is_released_by_two_relays_and_not_by_one() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    world.relays[1..].iter_mut().for_each(|relay| relay.is_silent = true);
    let carrier = world.add_device(LinkProfile::REFERENCE, &[]);
    world.get_store(carrier).store_events(&history.events);
    world.get_store(carrier).set_topic(history.topic, TopicMode::Forwarded);
    world.run_for(3 * PROMISE);
    assert!(!world.devices[carrier].store.topics.is_empty());

    world.restart_relay(1, world.relays[1].storage.clone());
    world.run_until(6 * PROMISE, |world| world.devices[carrier].store.topics.is_empty());
}

#[test]
fn dependencies_that_alternate_between_two_batches_are_supplied() {
    // The order within a batch depends on the IDs.
    for seed in 0..8 {
        let (mut world, mut history) = (World::new(3), History::new(seed, 0));
        let sender = world.add_sender(&history);
        let mut thread = Vec::new();
        for _ in 0..5 {
            thread.push(history.add_message(Class::Message, thread.last().copied()).id());
        }
        world.get_store(sender).store_events(&history.events);
        let replies = [0, 2, 4].map(|it| history.add_message(Class::Message, Some(thread[it])));
        world.get_store(sender).queue_uploads(&replies);
        world.wait_until_saved(sender, Duration::from_secs(1));
    }
}

#[test]
fn imported_orphans_are_offered_slowly_and_starve_no_other_import() {
    const ORPHAN_COUNT: usize = 30_000;
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    let messages = history.add_messages(10);
    history.rotate_key();
    let orphans =
        Vec::from_iter((0..ORPHAN_COUNT).map(|_| history.add_message(Class::Urgent, None)));
    let carrier = world.add_device(LinkProfile::REFERENCE, &[]);
    world.get_store(carrier).store_events(&[orphans, messages.clone()].concat());
    world.get_store(carrier).set_topic(history.topic, TopicMode::Forwarded);
    world.run_for(Duration::from_secs(300));
    let sent_bytes = world.get_connectivity(carrier).sent_bytes;
    println!("sent {sent_bytes} bytes");
    assert!(world.devices[member].store.has_events(&messages));
    assert!(sent_bytes < 300 * 20_000);
}

#[test]
fn dependencies_are_supplied_after_any_number_of_failed_attempts() {
    let (mut world, mut history) = (World::new(3), History::new(1, 0));
    (0..5).for_each(|_| history.rotate_key());
    let sender = world.add_device(LinkProfile::REFERENCE, &[]);
    world.get_store(sender).store_events(&history.events);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    for relay in &mut world.relays {
        relay.ignore = |frame| matches!(frame, DeviceFrame::Publish { .. });
    }
    world.run_for(10 * PROMISE);
    world.relays.iter_mut().for_each(|relay| relay.ignore = |_| false);
    world.wait_until_saved(sender, PROMISE);
}

const SATELLITE: LinkProfile = LinkProfile::new(600, 2_000, 500);

#[test]
fn steady_imports_do_not_keep_a_group_unconfirmed() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    world.add_sender(&history);
    let gateway = world.add_device(SATELLITE, &[history.topic]);
    world.get_store(gateway).store_events(&history.events);
    for _ in 0..40 {
        world.get_store(gateway).import_events(&history.add_messages(1));
        world.run_for(PROMISE / 40);
    }
    assert!(world.get_store(gateway).confirmed_topics.contains(&history.topic));
    assert!(world.get_connectivity(gateway).is_caught_up);
}

#[test]
fn long_import_ends_while_the_primaries_and_two_fallback_replicas_are_full() {
    let (mut world, mut history) = (World::new(7), History::new(1, 0));
    let ranking = world.rank_replicas(history.topic);
    for indexes in [&ranking[..3], &ranking[3..5]] {
        history.add_messages(1);
        let sender = world.add_sender(&history);
        world.set_offline(sender, true);
        indexes.iter().for_each(|&index| world.relays[index].storage.set_capacity(Some(0)));
        world.run_for(Duration::from_secs(2));
    }
    history.add_messages(70_000);
    let forwarder = world.add_device(LinkProfile::FAST, &[]);
    world.get_store(forwarder).store_events(&history.events);
    world.get_store(forwarder).set_topic(history.topic, TopicMode::Forwarded);
    world.run_until(12 * PROMISE, |world| {
        !world.devices[forwarder].store.topics.contains_key(&history.topic)
    });
}

#[test]
fn import_is_uploaded_during_steady_own_sends() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    let gateway = world.add_member(SATELLITE, &history);
    let imported = [history.add_message(Class::Urgent, None)];
    for index in 0..50 {
        world.get_store(gateway).queue_uploads(&history.add_messages(1));
        if index == 10 {
            world.get_store(gateway).import_events(&imported);
        }
        world.run_for(PROMISE / 40);
    }
    assert!(world.get_store(member).has_events(&imported));
}

#[test]
fn import_overtakes_every_backlog_of_a_lower_class() {
    for (backlog_class, is_own, class) in [
        (Class::Message, true, Class::Urgent),
        (Class::Message, false, Class::Urgent),
        (Class::Bulk, false, Class::Urgent),
        (Class::Bulk, false, Class::Message),
    ] {
        let (mut world, mut history) = (World::new(3), History::new(1, 10));
        let member = world.add_sender(&history);
        let gateway = world.add_member(LinkProfile::SLOW, &history);
        let backlog = Vec::from_iter((0..1000).map(|_| history.add_message(backlog_class, None)));
        match is_own {
            true => world.get_store(gateway).queue_uploads(&backlog),
            false => world.get_store(gateway).import_events(&backlog),
        }
        world.run_for(Duration::from_secs(5));
        let imported = [history.add_message(class, None)];
        world.get_store(gateway).import_events(&imported);
        world.run_until(PROMISE, |world| world.devices[member].store.has_events(&imported));
    }
}

#[test]
fn parents_of_urgent_replies_overtake_an_imported_backlog() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    let gateway = world.add_member(LinkProfile::SLOW, &history);
    let backlog = history.add_messages(400);
    world.get_store(gateway).import_events(&backlog);
    world.run_for(Duration::from_secs(2));
    let parents = backlog[395..].iter().map(|parent| Some(parent.id()));
    let replies = Vec::from_iter(parents.map(|id| history.add_message(Class::Urgent, id)));
    world.get_store(gateway).queue_uploads(&replies);
    world.run_until(PROMISE, |world| world.devices[member].store.has_events(&replies));
}

#[test]
fn imported_urgent_message_overtakes_the_imported_control_events_of_other_groups() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    let gateway = world.add_member(LinkProfile::SLOW, &history);
    for mut other in (2..10).map(|seed| History::new(seed, 0)) {
        while count_bytes(&other) < 30_000 {
            other.rotate_key();
        }
        world.get_store(gateway).set_topic(other.topic, TopicMode::Subscribed);
        world.get_store(gateway).import_events(&other.events);
    }
    world.run_for(Duration::from_secs(5));
    let imported = [history.add_message(Class::Urgent, None)];
    world.get_store(gateway).import_events(&imported);
    world.run_until(PROMISE, |world| world.devices[member].store.has_events(&imported));
}

#[test]
fn import_overtakes_an_own_file_which_is_uploaded_once() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let member = world.add_sender(&history);
    let forwarder = world.add_member(LinkProfile::SLOW, &history);
    let chunks = Vec::from_iter((0..1000).map(|_| history.add_message(Class::Bulk, None)));
    world.get_store(forwarder).queue_uploads(&chunks);
    world.run_for(Duration::from_secs(2));
    let imported = [history.add_message(Class::Urgent, None)];
    world.get_store(forwarder).import_events(&imported);
    world.run_until(PROMISE, |world| world.devices[member].store.has_events(&imported));
    assert!(world.get_store(forwarder).unsaved.len() > 500);

    world.wait_until_saved(forwarder, 10 * PROMISE);
    let length: usize = chunks.iter().map(|chunk| chunk.bytes().len()).sum();
    assert!(world.get_connectivity(forwarder).sent_bytes < length as u64 * 5 / 4);
}

#[test]
fn import_is_delivered_and_confirmed_soon_after_full_relays_have_space() {
    for full_seconds in [9, 60, 200] {
        let (mut world, mut history) = (World::new(5), History::new(1, 10));
        let member = world.add_sender(&history);
        let forwarder = world.add_member(LinkProfile::REFERENCE, &history);
        world.relays.iter().for_each(|relay| relay.storage.set_capacity(Some(0)));
        world.get_store(forwarder).import_events(&history.add_messages(100));
        world.run_for(Duration::from_secs(full_seconds));
        world.relays.iter().for_each(|relay| relay.storage.set_capacity(None));
        world.wait_for_history(member, &history, PROMISE);
        world.run_until(PROMISE, |world| world.devices[forwarder].store.imported_topics.is_empty());
    }
}

#[test]
fn each_import_is_confirmed_as_soon_as_the_first() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    world.add_sender(&history);
    let forwarder = world.add_member(LinkProfile::REFERENCE, &history);
    for _ in 0..6 {
        world.get_store(forwarder).import_events(&history.add_messages(1));
        world.run_until(3 * PROMISE, |world| {
            world.devices[forwarder].store.imported_topics.is_empty()
        });
        world.run_until(PROMISE, |world| world.get_connectivity(forwarder).is_caught_up);
    }
}

#[test]
fn every_receipt_of_a_chunk_is_reported() {
    let (mut world, mut history) = (World::new(3), History::new(1, 1));
    let sender = world.add_sender(&history);
    world.get_store(sender).receipt_counts.clear();
    let chunks = Vec::from_iter((0..200).map(|_| history.add_message(Class::Bulk, None)));
    world.get_store(sender).queue_uploads(&chunks);
    world.run_for(PROMISE);
    let counts = Vec::from_iter(world.devices[sender].store.receipt_counts.values().copied());
    assert_eq!(counts, [3; 200]);
}
