//! Expected failures. Each test asserts a promise that the README lists as broken.

use hoska_group::Contact;

use super::*;

#[track_caller]
fn assert_is_unreadable(relay: &Relay, group: GroupId, excluded: &mut Peer) {
    excluded.deliver(relay.envelopes.clone());
    assert!(!has_text(excluded, group, "secret"), "the excluded device reads the message");
}

/// K7 and K8; see `journal/bug-joiner-by-file-misses-a-removal.md`.
#[test]
#[should_panic = "the excluded device reads the message"]
fn saved_removal_binds_the_joiner_of_an_exported_grant_before_any_member_connects() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob, mut mallory] =
        ["alice", "admin", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    admin.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut bob, "secret");
    assert_is_unreadable(relay, group, &mut mallory);
}

/// K10; see `journal/bug-revocation-misses-a-group-of-an-old-contact.md`.
#[test]
#[should_panic = "the excluded device reads the message"]
fn revocation_reaches_a_group_that_has_added_a_contact_without_a_sibling_key() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut contact: Contact = phone.get_contact().parse().unwrap();
    contact.log = contact.log.without_sibling_keys();
    let new_group = NewGroup { contacts: vec![contact.to_string()], ..NewGroup::default() };
    let group = bob.create_group(&new_group).unwrap();
    relay.connect(&mut [&mut bob]);
    crate::saving::set_relays(&mut bob, &[1, 2, 3]);
    crate::saving::report_receipts(&mut bob, hoska_wire::Class::Control, usize::MAX, &[1, 2]);
    relay.connect(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    save_text(relay, group, &mut bob, "secret");
    assert_is_unreadable(relay, group, &mut phone);
}

/// K12; see `journal/bug-stale-addition-reads-earlier-messages.md`.
#[test]
#[should_panic = "the excluded device reads the message"]
fn exported_addition_by_a_stale_sibling_of_a_former_admin_gives_no_earlier_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let (group, admin_id) = (create_group(relay, &mut alice, &mut []), phone.get_user_id());
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.set_role(group, admin_id, Role::Member).unwrap();
    save_text(relay, group, &mut phone, "secret");
    laptop.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice, &mut phone, &mut bob]);
    assert_is_unreadable(relay, group, &mut bob);
}

/// K28; see `journal/bug-stale-revocation-cuts-off-a-new-device.md`.
#[test]
#[should_panic = "the new phone is cut off"]
fn stale_revocation_spares_the_device_that_the_owner_has_linked() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut tablet = link_device(relay, &mut phone, "tablet");
    let mut new_phone = link_device(relay, &mut phone, "new phone");
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet, &mut bob, &mut new_phone]);
    assert!(
        get_membership(&mut new_phone, group) == Membership::Member,
        "the new phone is cut off"
    );
}

/// N118; see `journal/bug-used-link-request.md`.
#[test]
#[should_panic = "the second link succeeds"]
fn link_request_that_a_stranger_has_used_is_refused() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let request = Peer::create_unlinked("laptop").get_identity().unwrap().link_request.unwrap();
    alice.link_device(&request).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert!(bob.link_device(&request).is_err(), "the second link succeeds");
}

/// See `journal/bug-revived-device-acts-on-its-old-view.md`.
#[test]
#[should_panic = "the revived device stays pending"]
fn revived_device_returns_to_a_group_whose_other_members_were_removed() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    phone.remove(group, &mut bob);
    relay.connect(&mut [&mut phone, &mut bob, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    let membership = get_membership(&mut laptop, group);
    assert!(membership != Membership::DevicePending, "the revived device stays pending");
}
