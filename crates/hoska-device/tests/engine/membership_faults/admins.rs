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

#[test]
fn readmitted_admin_marks_no_message_from_its_membership_gap() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    save_text(relay, group, &mut bob, "before the absence");
    relay.connect(&mut [&mut admin]);
    leave_group(&mut admin, group);
    relay.connect(&mut [&mut admin, &mut alice]);
    save_text(relay, group, &mut bob, "during the absence");
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}

#[test]
fn new_member_reads_nothing_earlier_because_of_a_backdated_grant() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    save_text(relay, group, &mut alice, "secret");
    admin.add_members(group, &[mallory.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut admin, &mut alice]);
    add_dropped_user(relay, group, &mut alice, &mut mallory);
    assert!(!has_text(&mut mallory, group, "secret"));
}

#[test]
fn creator_who_has_left_stays_out_when_its_stale_laptop_revokes_the_phone() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    add_member(relay, group, &mut phone, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(bob.get_member_names(group), ["bob"]);
}

#[test]
fn suspended_member_loses_nothing_while_the_remover_is_offline() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob, mut carol] =
        ["alice", "admin", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut admin, &mut carol, Role::Member);
    alice.remove(group, &mut admin);
    for envelope in alice.export() {
        relay.store(envelope);
    }
    save_text(relay, group, &mut carol, "help");
    save_text(relay, group, &mut bob, "between");
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.restore_absent_users(group).unwrap(), [carol.get_user_id()]);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut carol]);
    relay.connect(&mut [&mut bob]);
    assert!(has_text(&mut bob, group, "help"));
    assert!(has_text(&mut carol, group, "between"));
    admin.deliver(relay.envelopes.clone());
    assert_eq!(admin.get_texts(group), NO_TEXTS);
}

/// The group is left without an admin, which the threat model lists as a limit.
#[test]
fn backdated_leave_of_the_only_admin_is_reported_and_leaks_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut phone, &mut laptop]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    phone.add_members(group, &[mallory.get_contact()], Role::Admin).unwrap();
    leave_group(&mut phone, group);
    phone.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop, &mut carol]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Dropped);
    save_text(relay, group, &mut carol, "secret");
    assert_eq!(carol.get_texts(group), ["secret"]);
    for peer in [&mut phone, &mut mallory] {
        peer.deliver(relay.envelopes.clone());
        assert_eq!(peer.get_texts(group), NO_TEXTS);
    }
}

#[test]
fn admin_whose_grant_is_concurrent_with_a_key_marks_no_message_under_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut admin] = ["alice", "bob", "admin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    link_device(relay, &mut bob, "laptop");
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut alice, &mut admin]);
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}

#[test]
fn exported_handover_from_a_stale_sibling_drops_nobody() {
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
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut bob, &mut carol, &mut dave]);
    assert_eq!(bob.get_member_names(group), ["bob", "carol", "dave"]);
}
