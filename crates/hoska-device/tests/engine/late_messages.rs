use hoska_device::model::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::support::{Peer, build_message, withhold};

fn get_unread_count(peer: &mut Peer) -> u64 {
    peer.list_groups().unwrap()[0].unread_count
}

#[test]
fn unseen_and_forked_messages_are_marked_in_every_order() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let mut restored_bob = bob.restore_backup("restored");
    for text in ["seen 1", "seen 2", "seen 3"] {
        bob.send_text(group, text);
    }
    alice.pull(&mut bob);
    alice.remove(group, &mut bob);
    bob.send_text(group, "unseen");
    restored_bob.send_text(group, "fork");
    let mut envelopes = [alice.export(), bob.export(), restored_bob.export()].concat();
    for seed in 0..12 {
        let mut receiver = carol.restore_backup("receiver");
        envelopes.shuffle(&mut StdRng::seed_from_u64(seed));
        envelopes.iter().for_each(|envelope| receiver.deliver(vec![envelope.clone()]));
        assert_eq!(receiver.get_late_texts(group), ["fork", "unseen"], "seed {seed}");
        assert_eq!(get_unread_count(&mut receiver), 3, "seed {seed}");
    }
}

#[test]
fn history_is_not_marked_while_the_last_covered_message_is_in_transit() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let [_, last] = ["old", "last"].map(|text| bob.send_text(group, text));
    alice.pull(&mut bob);
    alice.remove(group, &mut bob);
    let (envelopes, last_envelope) = withhold(alice.export(), last);
    carol.deliver(envelopes);
    carol.deliver(vec![last_envelope]);
    assert_eq!(carol.get_texts(group), ["old", "last"]);
    assert_eq!(carol.count_feed_entries(|entry| entry.change == Change::Flagged), 0);
}

#[test]
fn history_is_not_marked_while_the_last_message_below_a_gap_of_the_remover_is_in_transit() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let [_, second, third, _] = ["1", "2", "3", "4"].map(|text| bob.send_text(group, text));
    alice.deliver(withhold(bob.export(), third).0);
    alice.remove(group, &mut bob);
    alice.finish_sync(group);
    carol.deliver(withhold(alice.export(), second).0);
    let (envelopes, second_envelope) = withhold(bob.export(), second);
    carol.deliver(envelopes);
    assert_eq!(carol.get_texts(group), ["1", "3", "4"]);
    carol.deliver(vec![second_envelope]);
    assert_eq!(carol.count_feed_entries(|entry| entry.change == Change::Flagged), 0);
}

#[test]
fn gap_that_the_remover_had_hides_nothing_below_it() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let mut restored_bob = bob.restore_backup("restored");
    let [first, second, _] = ["1", "2", "3"].map(|text| bob.send_text(group, text));
    alice.deliver(withhold(withhold(bob.export(), first).0, second).0);
    alice.remove(group, &mut bob);
    alice.finish_sync(group);
    restored_bob.send_text(group, "backdated");
    alice.pull(&mut restored_bob);
    assert_eq!(alice.get_late_texts(group), ["backdated"]);
}

#[test]
fn readmission_clears_the_marks() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.remove(group, &mut bob);
    alice.finish_sync(group);
    bob.send_text(group, "late");
    alice.pull(&mut bob);
    assert_eq!(alice.get_late_texts(group), ["late"]);
    assert_eq!(get_unread_count(&mut alice), 0);
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    assert!(alice.get_late_texts(group).is_empty());
    assert_eq!(alice.count_feed_entries(|entry| entry.change == Change::Flagged), 2);
    assert_eq!(get_unread_count(&mut alice), 1);
}

#[test]
fn unread_count_equals_the_unmarked_messages_above_the_read_marker_after_every_arrival() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    for text in ["1", "2", "3", "4"] {
        bob.queue_draft(group, build_message(text));
    }
    // The removal covers one copy of each draft.
    let mut restored_bob = bob.restore_backup("restored");
    alice.pull(&mut bob);
    alice.remove(group, &mut bob);
    let mut envelopes = [alice.export(), restored_bob.export()].concat();
    for seed in 0..30 {
        let mut receiver = carol.restore_backup("receiver");
        envelopes.shuffle(&mut StdRng::seed_from_u64(seed));
        // A draft that was read stays so, whichever of its copies is shown later.
        let mut read_texts = Vec::new();
        for (index, envelope) in (0..).zip(&envelopes) {
            receiver.deliver(vec![envelope.clone()]);
            if index == seed / 2 {
                receiver.mark_read(group).unwrap();
                read_texts.extend(receiver.get_messages(group).into_iter().map(|it| it.text));
            }
            let messages = receiver.get_messages(group).into_iter();
            let unread = messages.filter(|it| !it.after_removal && !read_texts.contains(&it.text));
            assert_eq!(get_unread_count(&mut receiver), unread.count() as u64, "seed {seed}");
        }
    }
}

#[test]
fn admin_who_joined_later_does_not_mark_a_history_it_could_not_read() {
    let [mut alice, mut bob, mut dave] = ["alice", "bob", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    bob.send_text(group, "before dave");
    alice.pull(&mut bob);
    alice.add_members(group, &[dave.get_contact()], Role::Admin).unwrap();
    dave.pull(&mut alice);
    dave.remove(group, &mut bob);
    alice.pull(&mut dave);
    assert_eq!(alice.get_group(group).unwrap().members.len(), 2);
    assert!(alice.get_late_texts(group).is_empty());
}

#[test]
fn marks_do_not_depend_on_the_arrival_order_of_a_long_chain() {
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol, &mut dave]);
    let covered = bob.send_text(group, "covered");
    alice.pull(&mut bob);
    alice.remove(group, &mut bob);
    for _ in 0..3 {
        bob.send_messages(group, vec![build_message("late"); 7000]).unwrap();
    }
    let (late_envelopes, covered_envelope) = withhold(bob.export(), covered);

    carol.deliver(withhold(alice.export(), covered).0);
    late_envelopes.chunks(100).for_each(|envelopes| carol.deliver(envelopes.to_vec()));
    carol.deliver(vec![covered_envelope]);
    dave.pull(&mut alice);
    dave.deliver(late_envelopes);
    for peer in [&mut carol, &mut dave] {
        assert_eq!(peer.get_status().unwrap().held, 0);
        assert_eq!(get_unread_count(peer), 1);
        assert!(!peer.get_message(group, covered).unwrap().after_removal);
    }
}
