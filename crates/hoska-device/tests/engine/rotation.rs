//! The number of key events when they reach the members later than the messages do.

use std::collections::VecDeque;

use hoska_device::model::*;
use hoska_wire::{Class, Envelope};

use crate::support::{Peer, build_message};

const BATCH_LENGTH: usize = 20;
const ROUND_COUNT: usize = 75;
/// The rounds by which key events arrive later than messages: 160 messages.
const KEY_DELAY_ROUND_COUNT: usize = 2;

/// Returns the events that `peer` has applied after `sequence`.
fn export_after(peer: &mut Peer, sequence: Sequence) -> Vec<Envelope> {
    let mut cursor = peer.start_export(sequence).unwrap();
    let pages = std::iter::repeat_with(|| peer.read_export(&mut cursor).unwrap());
    pages.take_while(|page| !page.is_empty()).flatten().collect()
}

#[test]
fn delayed_key_events_keep_the_rotation_budget_and_the_display_order() {
    let mut peers = ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let [alice, bob, carol, dave] = &mut peers;
    let group = alice.create_group_with(&mut [bob, carol, dave]);
    peers.iter_mut().for_each(|peer| peer.mark_synced(group));
    let mut delayed_keys = VecDeque::from(vec![Vec::new(); KEY_DELAY_ROUND_COUNT * peers.len()]);
    let mut key_ids = std::collections::BTreeSet::new();
    let turn_count = ROUND_COUNT * peers.len();
    for turn in 0..turn_count {
        let sequences = peers.each_ref().map(|peer| peer.get_feed_sequence());
        let sender = &mut peers[turn % sequences.len()];
        let page = sender.list_messages(group, None, Order::Descending, 1).unwrap();
        let mut messages = vec![build_message("text"); BATCH_LENGTH];
        messages[0].parent = page.messages.first().map(|message| message.event_id);
        let last_operation = *sender.send_messages(group, messages).unwrap().last().unwrap();
        let page = sender.list_messages(group, None, Order::Descending, 1).unwrap();
        let last_id = sender.get_operation(last_operation).unwrap().event_id;
        assert_eq!(Some(page.messages[0].event_id), last_id, "turn {turn}");

        let mut events = export_after(sender, sequences[turn % sequences.len()]);
        events.retain(|envelope| envelope.header().class == Class::Message);
        events.extend(delayed_keys.pop_front().unwrap());
        let mut new_keys = Vec::new();
        for (peer, sequence) in peers.iter_mut().zip(sequences) {
            peer.deliver(events.clone());
            let keys = export_after(peer, sequence).into_iter();
            new_keys.extend(keys.filter(|it| it.key_seal().is_some() && key_ids.insert(it.id())));
        }
        delayed_keys.push_back(new_keys);
    }
    // The keys of the last epoch may be unused.
    let budget = 1.3 * (turn_count * BATCH_LENGTH) as f64 / 500.0 + peers.len() as f64;
    assert!(key_ids.len() as f64 <= budget, "{} keys; the budget is {budget}", key_ids.len());
}
