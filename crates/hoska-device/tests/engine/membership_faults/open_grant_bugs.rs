//! Expected failures. Each test asserts a promise that the threat model lists as broken.

use std::time::{Duration, UNIX_EPOCH};

use hoska_device::Admission;
use hoska_group::Contact;

use super::*;
use crate::support::build_environment;

#[track_caller]
fn assert_is_unreadable(relay: &Relay, group: GroupId, excluded: &mut Peer) {
    excluded.deliver(relay.envelopes.clone());
    assert!(!has_text(excluded, group, "secret"), "the excluded device reads the message");
}

/// See `journal/bugs/revocation-misses-a-group-of-an-old-contact.md`.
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

/// See `journal/bugs/stale-revocation-cuts-off-a-new-device.md`.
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

/// See `journal/bugs/used-link-request.md`.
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

/// Returns a group, its admin, a member, and a device that an exported addition has admitted although
/// its revocation is saved.
fn export_outdated_addition(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut alice, mut bob, mut phone] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (group, contact) = (create_group(relay, &mut alice, &mut [&mut bob]), phone.get_contact());
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    alice.admit_members(group, &Admission::parse(&[contact]).unwrap(), Role::Member).unwrap();
    alice.export().into_iter().for_each(|envelope| relay.store(envelope));
    (group, [alice, bob, phone])
}

/// See `journal/bugs/grant-sealed-before-its-checks.md`.
#[test]
#[should_panic = "the excluded device reads the members"]
fn exported_addition_shows_a_revoked_device_no_membership_event() {
    let relay = &mut Relay::default();
    let (group, [_, _, mut phone]) = export_outdated_addition(relay);
    phone.deliver(relay.envelopes.clone());
    assert!(phone.get_group(group).is_err(), "the excluded device reads the members");
}

/// See `journal/bugs/grant-sealed-before-its-checks.md`.
#[test]
#[should_panic = "the excluded device reads the message"]
fn exported_addition_shows_a_revoked_device_no_exported_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, _, mut phone]) = export_outdated_addition(relay);
    alice.queue_draft(group, build_message("secret"));
    alice.export().into_iter().for_each(|envelope| relay.store(envelope));
    assert_is_unreadable(relay, group, &mut phone);
}

/// See `journal/bugs/rename-reaches-a-removed-member.md`.
#[test]
#[should_panic = "the removed member reads the name"]
fn exported_rename_is_hidden_from_a_member_whose_removal_is_saved() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    admin.request_rename(group, "Depot").unwrap();
    bob.pull(&mut admin);
    let name = bob.get_group_summary(group).unwrap().name;
    assert!(name == "Water", "the removed member reads the name");
}

/// Returns a group, a recovered device, and a removed member that has admitted it on its old view.
fn admit_by_removed_member(relay: &mut Relay) -> (GroupId, [Peer; 2]) {
    let ((mut phone, recovery_key), mut mallory) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("mallory"));
    let group = create_group(relay, &mut phone, &mut [&mut mallory]);
    let mut bob = Peer::create_user("bob");
    add_member(relay, group, &mut phone, &mut Peer::create_user("carol"), Role::Member);
    add_member(relay, group, &mut phone, &mut bob, Role::Admin);
    bob.remove(group, &mut mallory);
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut recovered]);
    mallory.add_members(group, &[recovered.get_contact()], Role::Member).unwrap();
    mallory.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut recovered]);
    (group, [recovered, mallory])
}

#[test]
fn recovered_device_seals_nothing_for_the_removed_member_that_has_admitted_it() {
    let relay = &mut Relay::default();
    let (group, [mut recovered, mut mallory]) = admit_by_removed_member(relay);
    save_text(relay, group, &mut recovered, "secret");
    assert!(recovered.find_send_warning(group).unwrap().is_some());
    assert_is_unreadable(relay, group, &mut mallory);
}

/// See `journal/bugs/revived-device-acts-on-its-old-view.md`.
#[test]
#[should_panic = "the device is admitted"]
fn removed_member_with_an_old_store_cannot_admit_a_recovered_device() {
    let (group, [mut recovered, _]) = admit_by_removed_member(&mut Relay::default());
    let membership = get_membership(&mut recovered, group);
    assert!(membership == Membership::DevicePending, "the device is admitted");
}

/// Restarts `peer` with a clock that stands at `unix_seconds`.
fn set_clock(mut peer: Peer, unix_seconds: u64) -> Peer {
    let mut environment = build_environment(&format!("{} {unix_seconds}", peer.get_device_id()));
    environment.clock = Box::new(move || UNIX_EPOCH + Duration::from_secs(unix_seconds));
    Peer::open_with_environment(peer.close(), environment)
}

/// See `journal/bugs/recovery-with-a-slow-clock.md`.
#[test]
#[should_panic = "the excluded device reads the message"]
fn offline_reset_with_a_slow_clock_excludes_the_device_of_an_earlier_reset() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = set_clock(link_device(relay, &mut phone, "laptop"), 1000);
    let mut phone = set_clock(phone, 2000);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut set_clock(laptop, 3000), &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    assert_is_unreadable(relay, group, &mut phone);
}

/// See `journal/bugs/recovery-with-a-slow-clock.md`.
#[test]
#[should_panic = "the recovered device is revoked"]
fn offline_recovery_with_a_slow_clock_follows_an_earlier_reset() {
    let relay = &mut Relay::default();
    let ((phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let mut phone = set_clock(phone, 2000);
    create_group(relay, &mut bob, &mut [&mut phone]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    assert!(!recovered.get_identity().unwrap().is_revoked, "the recovered device is revoked");
}
