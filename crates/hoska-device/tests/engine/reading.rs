use std::collections::BTreeSet;

use hoska_device::model::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::support::{Peer, build_message};

fn build_urgent(text: &str) -> NewMessage {
    NewMessage { urgent: true, ..build_message(text) }
}

fn queue_messages(sender: &mut Peer, group: GroupId, count: usize) {
    let messages = (0..count).map(|index| build_message(&index.to_string()));
    sender.send_messages(group, messages.collect()).unwrap();
}

fn list_ids(messages: &[Message]) -> Vec<EventId> {
    messages.iter().map(|message| message.event_id).collect()
}

fn list_urgent_texts(peer: &mut Peer) -> Vec<String> {
    let list = peer.list_urgent_messages(None, MAX_PAGE_LENGTH).unwrap();
    let group_total: u64 = peer.list_groups().unwrap().iter().map(|group| group.urgent_count).sum();
    assert_eq!([list.count, group_total], [list.messages.len() as u64; 2]);
    assert!(list.messages.iter().all(|entry| entry.message.has_urgent_mark));
    list.messages.into_iter().filter_map(|entry| entry.message.text).collect()
}

#[test]
fn partial_read_state_survives_a_crash_and_a_reply() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    queue_messages(&mut alice, group, 1201);
    bob.pull(&mut alice);
    let ids = list_ids(&bob.get_messages(group));
    bob.mark_messages_read(group, &ids[..597]).unwrap();
    bob.send_text(group, "reply");
    let mut bob = bob.open_crash_image();
    let expected = UnreadMessages { count: 604, first_event_id: Some(ids[597]) };
    assert_eq!(bob.count_unread(group, None).unwrap(), expected);
    for (order, expected) in [(Order::Ascending, [597, 598]), (Order::Descending, [597, 596])] {
        let mut query = MessageQuery { from: Some(ids[597]), order, ..MessageQuery::default() };
        for index in expected {
            let page = bob.query_messages(group, &query, 1).unwrap();
            assert_eq!(list_ids(&page.messages), [ids[index]]);
            query.cursor = page.next_cursor;
        }
    }

    assert_eq!(bob.count_unread(group, Some(ids[603])).unwrap().count, 6);
    bob.mark_range_read(group, Some(ids[603]), None).unwrap();
    let expected = UnreadMessages { count: 598, first_event_id: Some(ids[603]) };
    assert_eq!(bob.count_unread(group, None).unwrap(), expected);
}

#[test]
fn read_state_equals_a_set_of_ids_for_any_arrivals_and_marks() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let own_id = bob.get_user_id();
    // Each removal starts an epoch. Carol's messages are marked after_removal by the last one.
    for name in ["dave", "erin", "frank"] {
        let mut guest = Peer::create_user(name);
        alice.add_members(group, &[guest.get_contact()], Role::Member).unwrap();
        queue_messages(&mut alice, group, 12);
        alice.export();
        alice.remove(group, &mut guest);
    }
    queue_messages(&mut carol, group, 4);
    alice.remove(group, &mut carol);
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut reader = bob.restore_backup("reader");
        reader.send_text(group, "own");
        let mut envelopes = [alice.export(), carol.export()].concat();
        envelopes.shuffle(rng);
        let mut read_ids = BTreeSet::new();
        for envelopes in envelopes.chunks(3) {
            reader.deliver(envelopes.to_vec());
            let messages = reader.get_messages(group);
            let end = rng.random_range(0..messages.len());
            let before = Some(messages[end].event_id);
            if rng.random_ratio(1, 6) {
                let max_sequence = messages.choose(rng).unwrap().sequence;
                reader.mark_range_read(group, before, Some(max_sequence)).unwrap();
                let marked = messages[..end].iter().filter(|found| found.sequence <= max_sequence);
                read_ids.extend(marked.map(|message| message.event_id));
            } else {
                let ids = Vec::from_iter(messages.sample(rng, 3).map(|message| message.event_id));
                reader.mark_messages_read(group, &ids).unwrap();
                read_ids.extend(ids);
            }

            let is_unread = |message: &&Message| {
                message.author_user_id != own_id
                    && !message.after_removal
                    && !read_ids.contains(&message.event_id)
            };
            let expected =
                Vec::from_iter(messages.iter().filter(is_unread).map(|found| found.event_id));
            let mut flagged = reader.get_messages(group);
            flagged.retain(|message| message.is_unread);
            assert_eq!(list_ids(&flagged), expected, "seed {seed}");
            let query = MessageQuery { unread: true, ..MessageQuery::default() };
            assert_eq!(reader.query_messages(group, &query, 100).unwrap().messages, flagged);
            let unread = reader.count_unread(group, None).unwrap();
            assert_eq!(unread.first_event_id, expected.first().copied(), "seed {seed}");
            let summary_count = reader.get_group_summary(group).unwrap().unread_count;
            assert_eq!([unread.count, summary_count], [expected.len() as u64; 2], "seed {seed}");
            let preceding_count = messages[..end].iter().filter(is_unread).count() as u64;
            assert_eq!(reader.count_unread(group, before).unwrap().count, preceding_count);
        }
    }
}

#[test]
fn unknown_id_fails_the_whole_request_to_mark() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let id = alice.send_text(group, "first");
    bob.pull(&mut alice);
    assert!(bob.mark_messages_read(group, &[id, EventId([7; 32])]).is_err());
    assert_eq!(bob.count_unread(group, None).unwrap().count, 1);
}

#[test]
fn each_urgent_message_keeps_its_mark_until_it_is_dismissed() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let offline_id = carol.send(group, build_urgent("written offline"));
    alice.send(group, build_urgent("evacuate"));
    queue_messages(&mut alice, group, 210);
    bob.send(group, build_urgent("own"));
    bob.pull(&mut alice);
    bob.mark_read(group).unwrap();
    bob.pull(&mut carol);
    let mut bob = bob.open_crash_image();
    assert_eq!(list_urgent_texts(&mut bob), ["written offline", "evacuate"]);
    assert_eq!(bob.list_urgent_messages(Some(group), 1).unwrap().count, 2);

    bob.dismiss_urgent_marks(&[offline_id, offline_id]).unwrap();
    bob.pull(&mut carol);
    let mut bob = bob.open_crash_image();
    assert_eq!(list_urgent_texts(&mut bob), ["evacuate"]);
    assert!(!bob.get_message(group, offline_id).unwrap().has_urgent_mark);
}

#[test]
fn linked_device_marks_only_what_the_user_has_not_dismissed_in_any_arrival_order() {
    for seed in 0..8 {
        let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob]);
        let dismissed_id = alice.send(group, build_urgent("dismissed"));
        alice.send(group, build_urgent("marked"));
        bob.pull(&mut alice);
        bob.dismiss_urgent_marks(&[dismissed_id]).unwrap();
        alice.send(group, build_urgent("unseen"));
        let (mut linker, rng) = (bob, &mut StdRng::seed_from_u64(seed));
        for name in ["phone", "tablet"] {
            let mut device = Peer::create_unlinked(name);
            linker.link_device(&device.get_identity().unwrap().link_request.unwrap()).unwrap();
            let mut envelopes = [linker.export(), alice.export()].concat();
            envelopes.shuffle(rng);
            envelopes.into_iter().for_each(|envelope| device.deliver(vec![envelope]));
            let mut texts = list_urgent_texts(&mut device);
            texts.sort();
            assert_eq!(texts, ["marked", "unseen"], "{name} with seed {seed}");
            linker = device;
        }
    }
}

#[test]
fn duplicate_or_message_after_removal_has_no_urgent_mark() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    alice.queue_draft(group, build_urgent("sealed twice"));
    bob.pull(&mut alice.open_snapshot("copy"));
    alice.remove(group, &mut carol);
    carol.send(group, build_urgent("late"));
    bob.pull(&mut carol);
    bob.pull(&mut alice);
    assert_eq!(bob.count_feed_entries(|entry| entry.is_duplicate), 1);
    assert_eq!(list_urgent_texts(&mut bob), ["sealed twice"]);
}
