//! The number of key events: when they arrive late, and when a stranger has revoked a device.

use std::collections::VecDeque;

use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_group::Contact;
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

/// Returns the number of key events that `action` makes `peer` apply.
fn count_new_keys(peer: &mut Peer, action: impl FnOnce(&mut Peer)) -> usize {
    let count_keys = |peer: &mut Peer| peer.count_feed_entries(|it| it.kind == EventKind::Key);
    let previous_count = count_keys(peer);
    action(peer);
    count_keys(peer) - previous_count
}

/// Returns a synced member who has `action`'s events but not its last key, and that key.
fn withhold_last_key(
    action: impl FnOnce(&mut Peer, GroupId, &mut Peer),
) -> (Peer, GroupId, Envelope) {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    [&mut alice, &mut bob].into_iter().for_each(|peer| peer.mark_synced(group));
    // The sync causes the key that invites the members.
    alice.finish_work();
    [&mut bob, &mut carol].into_iter().for_each(|peer| peer.pull(&mut alice));
    let sequence = alice.get_feed_sequence();
    action(&mut alice, group, &mut carol);
    let mut events = export_after(&mut alice, sequence);
    let key = events.remove(events.iter().rposition(|it| it.key_seal().is_some()).unwrap());
    bob.deliver(events);
    (bob, group, key)
}

/// Sends 500 messages under the first key, which its author then replaces.
fn exhaust_key(alice: &mut Peer, group: GroupId, carol: &mut Peer) {
    alice.send_messages(group, vec![build_message("text"); 400]).unwrap();
    carol.mark_synced(group);
    carol.send_messages(group, vec![build_message("text"); 100]).unwrap();
    alice.pull(carol);
}

fn remove_member(alice: &mut Peer, group: GroupId, carol: &mut Peer) {
    alice.remove(group, carol);
}

#[test]
fn send_waits_for_one_comparison_and_rotates_only_if_that_finds_no_key() {
    for action in [exhaust_key, remove_member] {
        for is_found in [true, false] {
            let (mut bob, group, key) = withhold_last_key(action);
            let operation_id = bob.queue_draft(group, build_message("text"));
            bob.finish_work();
            assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Queued);
            bob.deliver(Vec::from_iter(is_found.then_some(key)));
            bob.mark_synced(group);
            assert_eq!(count_new_keys(&mut bob, Peer::finish_work), usize::from(!is_found));
            assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Sealed);
        }
    }
}

#[test]
fn urgent_send_does_not_wait_for_a_key() {
    let (mut bob, group, _) = withhold_last_key(exhaust_key);
    let operation_id = bob.queue_draft(group, NewMessage { urgent: true, ..build_message("help") });
    assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Sealed);
}

#[test]
fn revocation_by_a_stranger_costs_a_synced_admin_one_key() {
    let [mut admin, mut bob, mut stranger] = ["admin", "bob", "stranger"].map(Peer::create_user);
    let group = admin.create_group_with(&mut [&mut bob]);
    let add_member = |admin: &mut Peer, name: &str| {
        let contacts = [Peer::create_user(name).get_contact()];
        count_new_keys(admin, |admin| admin.add_members(group, &contacts, Role::Member).unwrap())
    };
    let mut revoke_device = |admin: &mut Peer, name: &str| {
        let device_id = stranger.link_sibling(name).get_device_id();
        stranger.revoke_device(device_id).unwrap();
        let log = stranger.get_contact().parse::<Contact>().unwrap().log;
        admin.record_revocations(&[log]).unwrap();
    };
    admin.mark_synced(group);
    assert_eq!(add_member(&mut admin, "carol"), 1);
    for name in ["phone", "tablet"] {
        revoke_device(&mut admin, name);
        for expected_count in [2, 1] {
            admin.mark_synced(group);
            let key_count = add_member(&mut admin, &format!("{name} {expected_count}"));
            assert_eq!(key_count, expected_count, "after revoking the {name}");
        }
    }

    // An offline device cannot see a saved grant, and a restarted one has forgotten its keys' order.
    admin.mark_synced(group);
    admin.set_control_synced(group, false);
    assert_eq!(add_member(&mut admin, "dave"), 2);
    let mut admin = admin.restart("restarted");
    admin.mark_synced(group);
    assert_eq!(add_member(&mut admin, "erin"), 2);
}

#[test]
fn deeper_key_of_a_member_does_not_replace_the_key_after_a_strangers_revocation() {
    let [mut admin, mut bob, mut stranger] = ["admin", "bob", "stranger"].map(Peer::create_user);
    let group = admin.create_group_with(&mut [&mut bob]);
    let device_id = stranger.link_sibling("phone").get_device_id();
    stranger.revoke_device(device_id).unwrap();
    admin.record_revocations(&[stranger.get_contact().parse::<Contact>().unwrap().log]).unwrap();
    [&mut admin, &mut bob].into_iter().for_each(|peer| peer.mark_synced(group));
    // This key follows the revocation, and no change depends on it.
    assert!(count_new_keys(&mut admin, |admin| fill_keys(admin, group, 450)) > 0);
    assert!(count_new_keys(&mut bob, |bob| fill_keys(bob, group, 1000)) > 1);
    admin.pull(&mut bob);
    // Each rename is followed by a key. Only the first needs one before it too.
    for (name, key_count) in [("first", 2), ("second", 1)] {
        let rename = |admin: &mut Peer| admin.rename_group(group, name).unwrap();
        assert_eq!(count_new_keys(&mut admin, rename), key_count);
    }
}

fn fill_keys(peer: &mut Peer, group: GroupId, message_count: usize) {
    peer.send_messages(group, vec![build_message("text"); message_count]).unwrap();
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
        // A comparison finds no key, because relays delay it too.
        sender.mark_synced(group);
        sender.finish_work();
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
