//! Admins who act on stale views.

use super::*;

#[test]
fn concurrent_leaves_of_both_admins_leave_an_admin() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    leave_group(&mut alice, group);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut alice, &mut bob, &mut carol]);
    assert!(has_admin(&mut carol, group));
}

#[test]
fn second_leave_from_a_stale_sibling_does_not_drop_the_successor() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut successor, mut carol] =
        ["alice", "bob", "successor", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut phone]);
    add_member(relay, group, &mut phone, &mut successor, Role::Admin);
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut successor]);
    leave_group(&mut laptop, group);
    relay.connect(&mut [&mut laptop, &mut successor, &mut carol]);
    assert_eq!(carol.get_member_names(group), ["carol", "successor"]);
}

#[test]
fn handover_from_a_stale_sibling_drops_nobody() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut phone, &mut carol, Role::Admin);
    add_member(relay, group, &mut phone, &mut dave, Role::Member);
    laptop.rename_group(group, "Food").unwrap();
    laptop.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
    leave_group(&mut laptop, group);
    relay.connect(&mut [&mut laptop, &mut bob, &mut carol, &mut dave]);
    assert_eq!(bob.get_member_names(group), ["bob", "carol", "dave"]);
}

#[test]
fn concurrent_grant_with_a_newer_contact_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut phone] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut alice, &mut phone, Role::Member);
    save_text(relay, group, &mut phone, "saved");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    bob.add_members(group, &[laptop.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut laptop, &mut alice, &mut bob]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}
