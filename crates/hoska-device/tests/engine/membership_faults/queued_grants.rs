//! A grant, link or removal from all groups waits for what relays know, or is repeated after it.

use hoska_device::sync::store::SyncStore;
use hoska_device::{Admission, Error};
use hoska_wire::Class;

use super::lost_phones::check_is_excluded;
use super::*;
use crate::saving::{report_receipts, set_relays};

fn request_addition(admin: &mut Peer, group: GroupId, contact: String) -> Result<(), Error> {
    admin.admit_members(group, &Admission::parse(&[contact]).unwrap(), Role::Member)
}

#[test]
fn offline_addition_to_a_group_whose_closure_is_saved_fails() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.close_group(group).unwrap();
    relay.connect(&mut [&mut alice]);
    request_addition(&mut admin, group, carol.get_contact()).unwrap();
    relay.connect(&mut [&mut admin, &mut carol]);
    assert!(carol.list_groups().unwrap().is_empty());
    let changes = admin.get_group(group).unwrap().queued_changes;
    assert_eq!(changes[0].error.as_deref(), Some("the group is closed"));
}

#[test]
fn link_that_is_revoked_before_a_connection_reveals_no_group() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    create_group(relay, &mut bob, &mut [&mut phone]);
    let mut stranger = phone.link_sibling("stranger");
    phone.revoke_device(stranger.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone, &mut stranger]);
    stranger.deliver(relay.envelopes.clone());
    assert!(stranger.list_groups().unwrap().is_empty());
}

#[test]
fn removal_from_all_groups_reaches_those_that_the_catch_up_reveals() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let known = create_group(relay, &mut alice, &mut []);
    add_member(relay, known, &mut alice, &mut admin, Role::Admin);
    add_member(relay, known, &mut admin, &mut mallory, Role::Member);
    let unknown = create_group(relay, &mut admin, &mut [&mut mallory]);
    admin.add_members(unknown, &[alice.get_contact()], Role::Admin).unwrap();
    relay.connect(&mut [&mut admin]);
    assert!(alice.remove_user(mallory.get_user_id()).unwrap().is_empty());
    let mut alice = alice.restart("restarted");
    for group in [known, unknown] {
        check_is_excluded(relay, group, &mut alice, &mut mallory);
    }
    assert_eq!(alice.list_later_removals(mallory.get_user_id()).unwrap().len(), 2);
}

#[test]
fn queued_leave_survives_a_closure() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.close_group(group).unwrap();
    relay.connect(&mut [&mut alice]);
    bob.queue_draft(group, build_message("goodbye"));
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob]);
    assert_eq!(get_membership(&mut bob, group), Membership::Removed);
}

/// Returns a group from which `user` is dropped, because a removed admin has added it.
fn drop_user(relay: &mut Relay, alice: &mut Peer, user: &mut Peer) -> GroupId {
    let (mut admin, group) = (Peer::create_user("admin"), create_group(relay, alice, &mut []));
    add_member(relay, group, alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [alice]);
    add_member(relay, group, &mut admin, user, Role::Member);
    save_text(relay, group, alice, "missed");
    assert_eq!(alice.get_group(group).unwrap().dropped_users.len(), 1);
    group
}

#[test]
fn addition_that_would_forfeit_the_missed_messages_of_a_dropped_user_is_refused() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = drop_user(relay, &mut alice, &mut bob);
    let result = request_addition(&mut alice, group, bob.get_contact());
    assert!(matches!(result, Err(Error::NotPermitted(cause)) if cause.contains("readmit")));
    alice.readmit_users(group, &[bob.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_texts(group), ["missed"]);
}

#[test]
fn readmission_gives_no_key_to_a_device_whose_revocation_is_saved() {
    let relay = &mut Relay::default();
    let [mut alice, mut laptop] = ["alice", "bob"].map(Peer::create_user);
    let mut phone = link_device(relay, &mut laptop, "phone");
    let group = drop_user(relay, &mut alice, &mut laptop);
    let mut admin = Peer::create_user("new admin");
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    save_text(relay, group, &mut admin, "secret");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    admin.readmit_users(group, &[laptop.get_user_id()]).unwrap();
    relay.connect(&mut [&mut admin, &mut laptop]);
    assert!(has_text(&mut laptop, group, "secret"));
    check_is_excluded(relay, group, &mut admin, &mut phone);
}

#[test]
fn offline_addition_is_queued_only_on_a_device_that_has_used_a_relay() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    alice.set_relays_unreachable(true);
    request_addition(&mut alice, group, bob.get_contact()).unwrap();
    assert_eq!(alice.get_member_names(group).len(), 2);
    relay.connect(&mut [&mut alice, &mut bob]);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob, &mut alice]);
    request_addition(&mut alice, group, carol.get_contact()).unwrap();
    assert_eq!(alice.get_member_names(group), ["alice"]);
}

#[test]
fn last_admin_leaves_behind_a_queued_addition_only_with_a_successor() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    request_addition(&mut alice, group, bob.get_contact()).unwrap();
    let mut options = LeaveOptions::default();
    assert!(matches!(alice.leave_group(group, &options), Err(Error::NotPermitted(_))));
    options.successor = Some(bob.get_user_id());
    alice.leave_group(group, &options).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_member_names(group), ["bob"]);
    assert!(has_admin(&mut bob, group));
}

#[test]
fn own_demotion_is_refused_while_an_addition_is_queued() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let (group, admin_id) = (create_group(relay, &mut alice, &mut []), admin.get_user_id());
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    request_addition(&mut admin, group, bob.get_contact()).unwrap();
    assert!(matches!(admin.set_role(group, admin_id, Role::Member), Err(Error::NotPermitted(_))));
    relay.connect(&mut [&mut admin, &mut bob]);
    admin.set_role(group, admin_id, Role::Member).unwrap();
    assert_eq!(get_membership(&mut bob, group), Membership::Member);
}

#[test]
fn removal_from_all_groups_spares_a_later_group_and_a_later_addition() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let old_group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, old_group, &mut alice, &mut admin, Role::Admin);
    assert_eq!(alice.remove_user(bob.get_user_id()).unwrap(), [old_group]);
    admin.pull(&mut alice);
    add_member(relay, old_group, &mut admin, &mut bob, Role::Member);
    let new_group = create_group(relay, &mut alice, &mut [&mut bob]);
    for group in [old_group, new_group] {
        assert!(alice.get_member_names(group).contains(&"bob".to_owned()));
    }
}

#[test]
fn removal_from_all_groups_ends_with_the_membership_of_its_caller() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    admin.remove_user(bob.get_user_id()).unwrap();
    relay.connect(&mut [&mut admin]);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    assert_eq!(admin.get_member_names(group).len(), 3);
}

#[test]
fn offline_link_leaves_nothing_unsaved_in_a_group_that_has_removed_its_user() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice]);
    link_device(relay, &mut phone, "laptop");
    set_relays(&mut phone, &[1, 2, 3]);
    report_receipts(&mut phone, Class::Control, usize::MAX, &[1, 2]);
    assert_eq!(phone.get_status().unwrap().unsaved, 0);
}

#[test]
fn addition_by_a_stale_sibling_of_a_former_admin_gives_no_earlier_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let (group, admin_id) = (create_group(relay, &mut alice, &mut []), phone.get_user_id());
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.set_role(group, admin_id, Role::Member).unwrap();
    save_text(relay, group, &mut phone, "secret");
    request_addition(&mut laptop, group, bob.get_contact()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    relay.connect(&mut [&mut alice, &mut phone, &mut bob]);
    assert!(bob.list_groups().unwrap().is_empty());
    assert!(laptop.get_group(group).unwrap().queued_changes[0].error.is_some());
}

#[test]
fn offline_promotion_follows_the_saved_removals() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob, mut mallory] =
        ["alice", "admin", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut mallory]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    admin.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
    assert_eq!(list_admin_names(&mut admin, group), ["admin", "alice"]);
    relay.connect(&mut [&mut admin, &mut bob]);
    assert_eq!(list_admin_names(&mut bob, group), ["admin", "alice", "bob"]);
    check_is_excluded(relay, group, &mut bob, &mut mallory);
}

#[test]
fn addition_of_a_user_whom_a_rejected_removal_has_dropped_restores_its_membership_gap() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin, &mut alice]);
    save_text(relay, group, &mut alice, "missed");
    request_addition(&mut alice, group, bob.get_contact()).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_texts(group), ["missed"]);
}

#[test]
fn demotion_changes_the_role_of_a_queued_addition() {
    let relay = &mut Relay::default();
    let mut alice = Peer::create_user("alice");
    let mut users = ["bob", "carol", "dan"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    let contacts = users.each_mut().map(|user| user.get_contact());
    for contacts in [&contacts[..1], &contacts[1..]] {
        alice.admit_members(group, &Admission::parse(contacts).unwrap(), Role::Admin).unwrap();
    }
    assert!(request_addition(&mut alice, group, contacts[0].clone()).is_err());
    for user in &mut users[..2] {
        alice.set_role(group, user.get_user_id(), Role::Member).unwrap();
    }
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_member_names(group).len(), 4);
    assert_eq!(list_admin_names(&mut alice, group), ["alice", "dan"]);
}
