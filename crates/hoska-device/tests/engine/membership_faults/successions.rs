//! Honest histories that end every admin grant.

use super::*;

/// Returns a group that alice has created with carol and dave, and in which bob is admin too.
fn create_group_with_two_admins(relay: &mut Relay) -> (GroupId, [Peer; 4]) {
    let mut peers = ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let [alice, bob, carol, dave] = &mut peers;
    let group = create_group(relay, alice, &mut [carol, dave]);
    add_member(relay, group, alice, bob, Role::Admin);
    (group, peers)
}

#[test]
fn one_of_two_admins_that_step_down_offline_stays_admin() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut carol, _]) = create_group_with_two_admins(relay);
    for admin in [&mut alice, &mut bob] {
        let user_id = admin.get_user_id();
        admin.set_role(group, user_id, Role::Member).unwrap();
    }
    relay.connect(&mut [&mut alice, &mut bob, &mut carol]);
    assert_eq!(list_admin_names(&mut carol, group), ["alice"]);
}

#[test]
fn most_senior_member_succeeds_two_admins_that_leave_by_files() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut carol, mut dave]) = create_group_with_two_admins(relay);
    for admin in [&mut alice, &mut bob] {
        leave_group(admin, group);
        dave.import(admin.export()).unwrap();
    }
    carol.import(dave.export()).unwrap();
    dave.import(carol.export()).unwrap();
    assert_eq!(dave.get_member_names(group), ["carol", "dave"]);
    assert_eq!(list_admin_names(&mut dave, group), ["carol"]);
}

#[test]
fn member_whose_leave_is_queued_lets_the_next_one_succeed() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut carol, mut dave]) = create_group_with_two_admins(relay);
    for admin in [&mut alice, &mut bob] {
        leave_group(admin, group);
        admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    }
    carol.queue_draft(group, build_message("goodbye"));
    leave_group(&mut carol, group);
    carol.deliver(relay.envelopes.clone());
    // This makes the review due while the leave is still queued.
    carol = carol.restart("restarted");
    relay.connect(&mut [&mut carol, &mut dave]);
    assert_eq!(dave.get_member_names(group), ["dave"]);
    assert_eq!(list_admin_names(&mut dave, group), ["dave"]);
}

#[test]
fn group_has_an_admin_after_a_handover_to_a_member_that_leaves_concurrently() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    leave_group(&mut bob, group);
    let options = LeaveOptions { successor: Some(bob.get_user_id()), ..LeaveOptions::default() };
    alice.leave_group(group, &options).unwrap();
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut bob, &mut carol]);
    assert_eq!(list_admin_names(&mut carol, group), ["carol"]);
}

#[test]
fn group_has_an_admin_after_its_creator_leaves_on_one_device_and_removes_the_other_admin_on_another()
 {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, mut carol, _]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone]);
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop, &mut bob, &mut carol]);
    assert_eq!(list_admin_names(&mut carol, group), ["carol"]);
}

#[test]
fn admin_that_the_stale_laptop_of_a_former_creator_removes_is_readmitted_with_its_messages() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, mut carol, _]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop, &mut carol]);
    assert_eq!(list_admin_names(&mut carol, group), ["carol"]);
    save_text(relay, group, &mut carol, "missed");
    carol.readmit_users(group, &[bob.get_user_id()]).unwrap();
    relay.connect(&mut [&mut carol, &mut bob]);
    assert!(has_text(&mut bob, group, "missed"));
}

#[test]
fn former_admin_that_revokes_a_phone_on_a_stale_laptop_and_exports_drops_nobody() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut phone, mut carol, _]) = create_group_with_two_admins(relay);
    let (mut laptop, mut erin) =
        (link_device(relay, &mut phone, "laptop"), Peer::create_user("erin"));
    leave_group(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut phone]);
    add_member(relay, group, &mut phone, &mut erin, Role::Admin);
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut erin]);
    save_text(relay, group, &mut erin, "saved");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut erin, &mut carol]);
    assert_eq!(carol.get_member_names(group), ["carol", "dave", "erin"]);
    assert!(list_admin_names(&mut carol, group).contains(&"erin".to_owned()));
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn closed_group_gets_no_admin() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.leave_group(group, &LeaveOptions { close: true, ..LeaveOptions::default() }).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_member_names(group), ["bob"]);
    assert!(!has_admin(&mut bob, group));
}

#[test]
fn user_is_told_that_a_successor_has_ratified_its_removal() {
    let relay = &mut Relay::default();
    let [mut phone, mut senior, mut dana] = ["alice", "senior", "dana"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut senior, &mut dana]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.remove(group, &mut dana);
    let options = LeaveOptions { successor: Some(dana.get_user_id()), ..LeaveOptions::default() };
    phone.leave_group(group, &options).unwrap();
    for peer in [&mut phone, &mut laptop, &mut dana, &mut senior] {
        relay.connect(&mut [peer]);
    }
    assert_eq!(senior.get_member_names(group), ["senior"]);
    assert!(senior.get_group(group).unwrap().dropped_users.is_empty());
    relay.connect(&mut [&mut dana]);
    assert_eq!(get_membership(&mut dana, group), Membership::Removed);
}
