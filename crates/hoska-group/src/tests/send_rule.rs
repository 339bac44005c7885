//! Which key a device seals under, and what a rotation depends on.

use hoska_wire::envelope::MAX_DEPENDENCIES;

use super::{Device, create_members, promote};
use crate::*;

#[test]
fn members_share_one_key_until_something_changes() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let (first, second) = (alice.send("first"), bob.send("second"));
    assert_eq!(first.header().key_id(), second.header().key_id());
    assert!(bob.can_read(&first) && alice.can_read(&second));
}

#[test]
fn membership_change_costs_one_key() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    for authored in [alice.grant(&Device::new("carol"), Role::Member), alice.remove(&bob)] {
        assert_eq!(authored.unwrap().secrets.len(), 1);
    }
    assert!(alice.find_send_key().is_some());
}

#[test]
fn no_device_seals_under_a_key_with_500_messages() {
    for mut device in create_members(["alice", "bob", "carol"]) {
        let key_id = device.find_send_key().unwrap();
        device.message_counts.insert(key_id, 400);
        assert_eq!(device.find_send_key(), Some(key_id));
        device.message_counts.insert(key_id, MAX_MESSAGES_PER_KEY);
        assert_eq!(device.find_send_key(), None);
    }
}

#[test]
fn author_of_a_key_replaces_it_before_any_other_device() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    assert!(!alice.group().is_rotation_due(alice.local(), |_| 400));
    assert!(alice.group().is_rotation_due(alice.local(), |_| 430));
    assert!(!bob.group().is_rotation_due(bob.local(), |_| 430));
    bob.message_counts.insert(bob.find_send_key().unwrap(), 430);
    assert!(bob.find_send_key().is_some());
}

#[test]
fn concurrent_rotations_converge_on_one_key() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let lowest_id = alice.rotate_key().min(bob.rotate_key());
    alice.pull(&bob);
    bob.pull(&alice);
    assert_eq!((alice.find_send_key(), bob.find_send_key()), (Some(lowest_id), Some(lowest_id)));
}

#[test]
fn concurrent_keys_take_turns_and_are_replaced_when_their_mean_count_is_due() {
    let mut devices = create_members(["alice", "bob", "carol"]);
    let mut key_ids = devices.each_mut().map(Device::rotate_key);
    let author_index = (0..3).min_by_key(|&index| key_ids[index]).unwrap();
    let events = Vec::from_iter(devices.iter().flat_map(|it| it.applied.last().cloned()));
    key_ids.sort();
    for (index, device) in devices.iter_mut().enumerate() {
        device.receive(&events);
        let mut select_key = |counts: [u32; 3], parent_key| {
            device.message_counts.extend(key_ids.into_iter().zip(counts));
            let key = device.select_key(parent_key).unwrap();
            key.and_then(|key| key_ids.iter().position(|&id| id == key.id))
        };
        assert_eq!(select_key([99, 0, 0], None), Some(0));
        assert_eq!(select_key([100, 0, 0], None), Some(1));
        assert_eq!(select_key([100, 0, 0], Some(key_ids[0])), Some(0));
        assert_eq!(select_key([500, 300, 200], None), Some(2));
        assert_eq!(select_key([500, 300, 200], Some(key_ids[0])), None);
        assert_eq!(select_key([410; 3], None), (index != author_index).then_some(0));
        assert_eq!(select_key([500; 3], None), None);
    }
}

#[test]
fn neither_key_qualifies_after_removals_on_two_sides_of_a_partition() {
    let [mut alice, mut bob, xavier, yvonne] = create_members(["alice", "bob", "xavier", "yvonne"]);
    promote(&mut alice, &mut bob);
    alice.remove(&xavier).unwrap();
    bob.remove(&yvonne).unwrap();
    alice.pull(&bob);
    assert_eq!(alice.find_send_key(), None);
    alice.send("hello");
    assert_eq!(alice.select_key(None).unwrap().unwrap().view.members.len(), 2);
}

#[test]
fn two_concurrent_removals_of_one_member_do_not_cancel_out() {
    let [mut alice, mut bob, mut carol, xavier] =
        create_members(["alice", "bob", "carol", "xavier"]);
    promote(&mut alice, &mut bob);
    let removals = [alice.remove(&xavier).unwrap(), bob.remove(&xavier).unwrap()];
    carol.receive(&alice.applied[..alice.applied.len() - 1]);
    carol.receive(&removals[1].events[..1]);
    assert_eq!(carol.find_send_key(), None);
    carol.pull(&alice);
    assert!(!carol.select_key(None).unwrap().unwrap().has_member(xavier.user()));
}

#[test]
fn old_key_does_not_qualify_after_a_device_was_linked_given_keys_and_revoked() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let old_key = alice.find_send_key().unwrap();
    let tablet = bob.link_sibling();
    bob.revoke(&tablet);
    assert!(tablet.key_secrets.contains_key(&old_key));
    assert_eq!(bob.find_send_key(), None, "although the recipients are the same");
    bob.rotate_key();
    alice.pull(&bob);
    assert_ne!(alice.find_send_key(), Some(old_key));
}

#[test]
fn removed_member_forces_no_rotation_and_no_dependency() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    let key_id = alice.find_send_key().unwrap();
    for name in ["mallory", "oscar"] {
        let mut backup = bob.back_up();
        backup.grant(&Device::new(name), Role::Admin).unwrap();
        backup.link_sibling().rotate_key();
        backup.leave().unwrap();
        alice.pull(&backup);
        assert_eq!(alice.find_send_key(), Some(key_id));
    }
    alice.remove(&carol).unwrap();
    assert_eq!(alice.applied.last().unwrap().header().dependencies.len(), 1);
}

#[test]
fn rotation_depends_on_a_removed_author_only_as_the_state_needs() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    let mut backdated_ids = Vec::new();
    for _ in 0..5 {
        let authored = bob.back_up().remove(&carol).unwrap();
        backdated_ids.extend(authored.events.iter().map(|event| event.id()));
        alice.receive(&authored.events);
    }
    let key_id = alice.rotate_key();
    assert_eq!(backdated_ids.iter().filter(|&&id| alice.group().follows(key_id, id)).count(), 1);
    assert_eq!(alice.group().get_key_view(key_id).unwrap().view.members.len(), 1);
}

#[test]
fn reply_to_a_message_under_a_concurrent_key_rotates_first() {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    bob.rotate_key();
    carol.pull(&bob);
    let parent = carol.send("parent");
    alice.remove(&bob).unwrap();
    alice.pull(&carol);
    let (current_key, parent_key) = (alice.find_send_key().unwrap(), parent.header().key_id());
    assert_eq!(
        alice.group().check_parent(current_key, &parent),
        Err(Rejection::InvalidParent(parent.id()))
    );
    assert_eq!(alice.select_key(parent_key), Ok(None));

    let reply = alice.try_send("reply", Some(&parent)).unwrap();
    let mut dave = Device::new("dave");
    alice.grant(&dave, Role::Member).unwrap();
    dave.receive(&alice.applied);
    assert_eq!(dave.group().check_parent(reply.header().key_id().unwrap(), &parent), Ok(()));
}

#[test]
fn device_restored_from_before_30_rotations_sends_and_receives() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut restored = bob.back_up();
    bob.send("lost with the store");
    (0..30).for_each(|_| _ = alice.rotate_key());
    let (stale, recent) = (restored.send("before syncing"), alice.send("recent"));
    restored.receive(&alice.applied);
    assert!(restored.can_read(&recent) && alice.can_read(&stale));
    assert_eq!(restored.find_send_key(), recent.header().key_id());
}

#[test]
fn rotation_over_more_heads_than_a_header_holds_excludes_removed_members() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    let mut rotate = || {
        bob.group().clone().rotate_key(
            LocalDevice { secrets: &bob.secrets, log: &bob.log, defers_invitations: false },
            KeyOptions::default(),
            &mut bob.rng,
        )
    };
    let concurrent: Vec<_> =
        (0..MAX_DEPENDENCIES + 9).flat_map(|_| rotate().unwrap().events).collect();
    alice.receive(&concurrent);
    for parent_key in [concurrent.first(), concurrent.last()].map(|key| key.unwrap().id()) {
        let mut copy = alice.back_up();
        let authored = copy.commit(|group, local, rng| {
            group.rotate_key(
                local,
                KeyOptions { required: &[parent_key], ..KeyOptions::default() },
                rng,
            )
        });
        assert!(copy.group().follows(authored.unwrap().secrets[0].0, parent_key));
    }
    let authored = alice.remove(&carol).unwrap();
    assert_eq!(authored.events.last().unwrap().header().dependencies.len(), MAX_DEPENDENCIES);
    assert!(!alice.select_key(None).unwrap().unwrap().has_member(carol.user()));
    alice.rotate_key();
    assert_eq!(alice.group().list_heads().len(), 1);
}

#[test]
fn rotation_keeps_the_necessary_change_among_more_changes_than_a_header_holds() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    let mut events = bob.back_up().remove(&carol).unwrap().events;
    let mut dave = Device::new("dave");
    alice.grant(&dave, Role::Member).unwrap();
    dave.pull(&alice);
    // Each of these keys is a distinct change, and any one of them gives the same state.
    dave.link_sibling();
    events.extend((0..MAX_DEPENDENCIES + 9).flat_map(|_| {
        let local =
            LocalDevice { secrets: &dave.secrets, log: &dave.log, defers_invitations: false };
        dave.group().clone().rotate_key(local, KeyOptions::default(), &mut dave.rng).unwrap().events
    }));
    alice.receive(&events);
    let key_id = alice.rotate_key();
    assert_eq!(alice.find_send_key(), Some(key_id));
    assert!(!alice.group().get_key_view(key_id).unwrap().has_member(carol.user()));
}

#[test]
fn key_of_a_live_author_stays_in_the_frontier_behind_an_event_of_a_removed_one() {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    alice.remove(&bob).unwrap();
    let live_key = carol.rotate_key();
    bob.pull(&carol);
    let removed_key = bob.rotate_key();
    alice.pull(&bob);
    let key_id = alice.rotate_key();
    assert!(alice.group().follows(key_id, live_key) && !alice.group().follows(key_id, removed_key));
}
