//! Recovered and concurrently added devices, which cannot open the key of a saved exclusion.

use super::*;

/// Removes `target` under a key that no earlier view of the group has.
fn remove_under_new_key(relay: &mut Relay, group: GroupId, admin: &mut Peer, target: &mut Peer) {
    add_member(relay, group, admin, &mut Peer::create_user("dave"), Role::Member);
    admin.remove(group, target);
    relay.connect(&mut [admin]);
}

#[test]
fn saved_removal_binds_a_recovered_device() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone, &mut mallory]);
    remove_under_new_key(relay, group, &mut alice, &mut mallory);
    let mut recovered = Peer::recover("bob", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    let is_accepted = recovered.send_messages(group, vec![build_message("secret")]).is_ok();
    relay.connect(&mut [&mut recovered]);
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut alice, &mut recovered]);
    assert_eq!(has_text(&mut alice, group, "secret"), is_accepted);
}

#[test]
fn recovered_device_of_a_removed_user_is_no_member() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let mut alice = Peer::create_user("alice");
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    remove_under_new_key(relay, group, &mut alice, &mut phone);
    let mut recovered = Peer::recover("bob", &recovery_key);
    relay.connect(&mut [&mut recovered, &mut alice]);
    assert_ne!(get_membership(&mut recovered, group), Membership::Member);
}

#[test]
fn removal_by_a_recovered_admin_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob, &mut carol]);
    add_member(relay, group, &mut phone, &mut Peer::create_user("dave"), Role::Member);
    save_text(relay, group, &mut bob, "saved");
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    _ = recovered.remove_member(group, bob.get_user_id(), None);
    relay.connect(&mut [&mut recovered]);
    relay.connect(&mut [&mut recovered, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn saved_removal_binds_a_recovered_admin_that_adds_someone() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut mallory] = ["bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob, &mut mallory]);
    remove_under_new_key(relay, group, &mut phone, &mut mallory);
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    _ = recovered.add_members(group, &[Peer::create_user("erin").get_contact()], Role::Member);
    _ = recovered.send_messages(group, vec![build_message("secret")]);
    relay.connect(&mut [&mut recovered]);
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
}

#[test]
fn exported_leave_of_a_stale_device_binds_a_member_that_it_had_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    bob.link_sibling("laptop");
    leave_group(&mut bob, group);
    bob.export();
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut carol, "secret");
    bob.deliver(relay.envelopes.clone());
    assert_eq!(bob.get_texts(group), NO_TEXTS);
}

#[test]
fn saved_removal_binds_a_member_whose_stale_grant_a_forwarder_uploads() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    remove_under_new_key(relay, group, &mut alice, &mut mallory);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    bob.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut carol]);
    save_text(relay, group, &mut carol, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
}

#[test]
fn device_that_is_linked_concurrently_with_its_users_removal_seals_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone, &mut mallory]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    alice.add_members(group, &[Peer::create_user("erin").get_contact()], Role::Member).unwrap();
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice]);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    _ = laptop.send_messages(group, vec![build_message("secret")]);
    relay.connect(&mut [&mut laptop]);
    assert_ne!(get_membership(&mut laptop, group), Membership::Member);
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
}
