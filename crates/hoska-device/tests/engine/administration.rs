//! Names, roles, handovers, and the order of membership changes and drafts.

use hoska_device::Error;
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_wire::Class;

use crate::support::{Peer, build_message};

fn get_role(peer: &mut Peer, group: GroupId, user_id: UserId) -> Option<Role> {
    let members = peer.get_group(group).unwrap().members;
    members.into_iter().find(|member| member.user_id == user_id).map(|member| member.role)
}

fn is_refused(result: Result<(), Error>, expected: &str) -> bool {
    matches!(result, Err(Error::NotPermitted(reason)) if reason.contains(expected))
}

#[test]
fn grant_waits_for_earlier_drafts_and_a_removal_does_not() {
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.queue_draft(group, build_message("before"));
    alice.add_members(group, &[carol.get_contact(), dave.get_contact()], Role::Member).unwrap();
    alice.queue_draft(group, build_message("after"));
    alice.remove(group, &mut bob);
    alice.remove(group, &mut dave);
    let mut alice = alice.restart("restarted");
    let queued = alice.get_group(group).unwrap().queued_changes;
    assert_eq!(Vec::from_iter(queued.iter().map(|change| &change.name)), ["carol"]);
    [&mut bob, &mut carol, &mut dave].into_iter().for_each(|peer| peer.pull(&mut alice));
    assert_eq!(carol.get_texts(group), ["after"]);
    assert_eq!(bob.get_texts(group), [""; 0]);
    assert_eq!(dave.list_groups().unwrap(), []);
}

#[test]
fn queued_grant_that_loses_its_authority_is_reported() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (group, bob_id) = (alice.create_group_with(&mut [&mut bob]), bob.get_user_id());
    alice.set_role(group, bob_id, Role::Admin).unwrap();
    bob.pull(&mut alice);
    bob.queue_draft(group, build_message("before"));
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    alice.set_role(group, bob_id, Role::Member).unwrap();
    bob.pull(&mut alice);
    alice.pull(&mut bob);
    assert_eq!(alice.get_texts(group), ["before"]);
    assert!(bob.get_group(group).unwrap().queued_changes[0].error.is_some());
    assert_eq!(alice.get_member_names(group), ["alice", "bob"]);
}

#[test]
fn last_admin_must_name_a_successor_or_close_the_group() {
    for is_closing in [false, true] {
        let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = alice.create_group_with(&mut [&mut bob]);
        let (alice_id, bob_id) = (alice.get_user_id(), bob.get_user_id());
        assert!(is_refused(alice.remove_member(group, alice_id, None), "last admin"));
        assert!(is_refused(alice.set_role(group, alice_id, Role::Member), "last admin"));
        match is_closing {
            true => alice.close_group(group).unwrap(),
            false => alice.set_role(group, bob_id, Role::Admin).unwrap(),
        }
        alice.remove_member(group, alice_id, None).unwrap();
        bob.pull(&mut alice);
        assert_eq!(bob.get_group_summary(group).unwrap().is_closed, is_closing);
        assert_eq!(
            bob.add_members(group, &[carol.get_contact()], Role::Member).is_err(),
            is_closing
        );
        assert_eq!(bob.send_messages(group, vec![build_message("hello")]).is_err(), is_closing);
        alice.pull(&mut bob);
        assert_eq!(alice.get_texts(group), [""; 0]);
    }
}

#[test]
fn successor_can_remove_a_creator_who_has_stepped_down() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let (alice_id, bob_id) = (alice.get_user_id(), bob.get_user_id());
    alice.mark_synced(group);
    alice.set_role(group, bob_id, Role::Admin).unwrap();
    assert!(is_refused(
        alice.add_members(group, &[bob.get_contact()], Role::Member),
        "already an admin"
    ));
    bob.pull(&mut alice);
    assert!(is_refused(bob.set_role(group, alice_id, Role::Member), "not junior"));
    alice.set_role(group, alice_id, Role::Member).unwrap();
    assert!(is_refused(alice.rename_group(group, "Food"), "only an admin"));
    bob.pull(&mut alice);
    assert_eq!(get_role(&mut bob, group, alice_id), Some(Role::Member));
    bob.rename_group(group, "Shelter").unwrap();
    alice.pull(&mut bob);
    assert_eq!(alice.get_group_summary(group).unwrap().name, "Shelter");
    bob.remove(group, &mut alice);
    assert_eq!(bob.get_member_names(group), ["bob"]);
}

#[test]
fn revoked_phone_of_the_creator_cannot_backdate_a_handover_a_rename_or_a_closure() {
    let [mut phone, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let (group, alice_id) = (phone.create_group_with(&mut []), phone.get_user_id());
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    laptop.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.finish_sync(group);

    phone.add_members(group, &[mallory.get_contact()], Role::Admin).unwrap();
    phone.rename_group(group, "Stolen").unwrap();
    phone.set_role(group, alice_id, Role::Member).unwrap();
    mallory.pull(&mut phone);
    mallory.remove(group, &mut phone);
    mallory.close_group(group).unwrap();
    laptop.pull(&mut mallory);
    laptop.finish_sync(group);
    let summary = laptop.get_group_summary(group).unwrap();
    assert_eq!((&summary.name[..], summary.is_closed), ("Water", false));
    assert_eq!(laptop.get_member_names(group), ["alice", "bob"]);
    assert_eq!(get_role(&mut laptop, group, alice_id), Some(Role::Admin));
}

#[test]
fn promotion_waits_for_a_current_round() {
    check_change_is_hidden(|bob, group, member| bob.set_role(group, member, Role::Admin).unwrap());
}

#[test]
fn link_waits_for_a_current_round() {
    check_change_is_hidden(|bob, _, _| drop(bob.link_sibling("laptop")));
}

/// An expected failure: a documented limit. A removal never waits.
#[test]
#[should_panic(expected = "the removed member has read the change")]
fn removal_is_hidden_from_a_concurrently_removed_member() {
    check_change_is_hidden(|bob, group, member| bob.remove_member(group, member, None).unwrap());
}

#[test]
fn first_outbox_entry_restarts_the_redial() {
    let mut alice = Peer::create_user("Alice");
    let groups = [(); 2].map(|()| alice.create_group_with(&mut []));
    alice.set_redialed_groups(Some(groups.into()));
    alice.queue_draft(groups[0], build_message("first"));
    alice.request_rename(groups[1], "Depot").unwrap();
    assert_eq!(alice.take_groups_to_redial(), groups.into());
    alice.queue_draft(groups[0], build_message("second"));
    assert!(alice.take_groups_to_redial().is_empty());
}

/// Bob has caught up, has no current round, and lacks a removal, as after a short suspension.
fn check_change_is_hidden(make_change: impl FnOnce(&mut Peer, GroupId, UserId)) {
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["Alice", "Bob", "Carol", "Mallory"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut carol, &mut mallory]);
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    [&mut bob, &mut mallory].into_iter().for_each(|member| member.pull(&mut alice));
    bob.finish_sync(group);
    bob.set_sync_time(group, None);
    alice.remove(group, &mut mallory);
    let expected_members = mallory.get_group(group).unwrap().members;

    make_change(&mut bob, group, carol.get_user_id());
    bob.pull(&mut alice);
    bob.finish_sync(group);
    let previous_members = alice.get_group(group).unwrap().members;
    assert!(bob.get_group(group).unwrap().members != previous_members, "the change is lost");
    let uploads = bob.list_uploads(Class::Control, 0, 1000, usize::MAX).unwrap();
    mallory.deliver(uploads.into_iter().map(|upload| upload.envelope).collect());
    let members = mallory.get_group(group).unwrap().members;
    assert!(members == expected_members, "the removed member has read the change");
}

#[test]
fn refused_call_leaves_no_group_waiting_for_a_lookup() {
    let [mut alice, mut bob] = ["Alice", "Bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.mark_synced(group);
    // An outage makes the lookup for Bob's unsaved grant outdated.
    let inbox = alice.get_inbox();
    alice.set_control_synced(inbox, false);
    alice.read_clock();
    alice.set_control_synced(inbox, true);
    alice.request_rename(group, &"x".repeat(10_000)).unwrap_err();

    let operation_id = alice.queue_draft(group, build_message("Water is rising"));
    assert!(!alice.list_unchecked_users().unwrap().is_empty(), "expected a new lookup");
    alice.finish_sync(group);
    assert!(alice.get_operation(operation_id).unwrap().event_id.is_some());
}
