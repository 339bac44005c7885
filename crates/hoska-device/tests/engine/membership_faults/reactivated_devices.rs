//! A device that a reset reactivates seals and decides nothing from the view before its exclusion.

use super::lost_phones::check_is_excluded;
use super::*;

/// The phone revokes the laptop, alice removes mallory, and `reactivate` then brings the laptop
/// back.
fn check_removal_binds(reactivate: impl Fn(&mut Relay, &mut Peer, &str, GroupId)) {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone, &mut mallory]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone, &mut alice]);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    reactivate(relay, &mut laptop, &recovery_key, group);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::DevicePending);
    assert!(laptop.send_messages(group, vec![build_message("early")]).is_err());

    relay.connect(&mut [&mut alice, &mut laptop]);
    assert_eq!(laptop.get_member_names(group), ["alice", "bob"]);
    check_is_excluded(relay, group, &mut laptop, &mut mallory);
}

#[test]
fn revoked_device_that_resets_waits_for_its_readmission() {
    check_removal_binds(|relay, laptop, recovery_key, _| {
        relay.connect(&mut [laptop]);
        laptop.reset_devices(recovery_key, &[]).unwrap();
    });
}

#[test]
fn device_that_learns_of_its_revocation_after_its_reset_waits_for_its_readmission() {
    check_removal_binds(|_, laptop, recovery_key, _| {
        laptop.reset_devices(recovery_key, &[]).unwrap();
    });
}

#[test]
fn device_that_has_carried_its_reset_offline_waits_for_its_readmission() {
    check_removal_binds(|_, laptop, recovery_key, _| {
        laptop.reset_devices(recovery_key, &[]).unwrap();
        laptop.export();
    });
}

#[test]
fn reset_on_a_revoked_device_keeps_what_the_lost_phone_has_saved() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut joiner] = ["bob", "joiner"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone]);
    add_member(relay, group, &mut phone, &mut joiner, Role::Member);
    save_text(relay, group, &mut phone, "phone");
    save_text(relay, group, &mut joiner, "joiner");
    relay.connect(&mut [&mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut bob, &mut laptop, &mut joiner]);
    assert_eq!(bob.get_member_names(group), ["alice", "bob", "joiner"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
    assert_eq!(laptop.get_texts(group), ["phone", "joiner"]);
}

/// Returns a group of the phone and `members`, and a laptop that the phone has revoked.
fn revoke_laptop(
    relay: &mut Relay,
    phone: &mut Peer,
    members: &mut [&mut Peer],
) -> (GroupId, Peer) {
    let group = create_group(relay, phone, members);
    let mut laptop = link_device(relay, phone, "laptop");
    relay.connect(members);
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [phone]);
    (group, laptop)
}

#[test]
fn draft_of_a_reactivated_device_waits_for_its_readmission() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut bob]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    save_text(relay, group, &mut laptop, "queued");
    relay.connect(&mut [&mut bob, &mut laptop]);
    assert_eq!(bob.get_texts(group), ["queued"]);
}

#[test]
fn reactivated_device_that_opens_every_key_admits_itself_after_a_sync() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut bob]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    save_text(relay, group, &mut laptop, "queued");
    assert_eq!(get_membership(&mut laptop, group), Membership::DevicePending);
    relay.connect(&mut [&mut phone]);
    laptop.deliver(relay.envelopes.clone());
    laptop.export();
    assert_eq!(get_membership(&mut laptop, group), Membership::DevicePending);

    let mut laptop = laptop.restart("restarted");
    relay.connect(&mut [&mut laptop]);
    bob.deliver(relay.envelopes.clone());
    assert_eq!(bob.get_texts(group), ["queued"]);
    check_is_excluded(relay, group, &mut laptop, &mut phone);
}

#[test]
fn admitted_device_does_not_wait_for_a_key_that_hides_no_removal() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut copy = bob.open_snapshot("copy");
    let mut laptop = link_device(relay, &mut phone, "laptop");
    copy.link_sibling("tablet");
    let is_key = |event: &hoska_wire::Envelope| event.key_seal().is_some();
    laptop.deliver(copy.export().into_iter().filter(is_key).collect());
    phone.revoke_device(laptop.get_device_id()).unwrap();
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    laptop.deliver(phone.export().into_iter().filter(|event| event.topic() != group).collect());
    bob.deliver(relay.envelopes.clone());
    bob.add_members(group, &[laptop.get_contact()], Role::Member).unwrap();
    laptop.pull(&mut bob);
    assert!(laptop.get_status().unwrap().held > 0);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
}

#[test]
fn reactivated_device_of_the_only_member_does_not_wait() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut []);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
}

#[test]
fn key_of_a_removed_member_does_not_readmit_a_reactivated_device() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut mallory) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("mallory"));
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut mallory]);
    let mut admin = Peer::create_user("admin");
    add_member(relay, group, &mut phone, &mut admin, Role::Admin);
    admin.remove(group, &mut mallory);
    relay.connect(&mut [&mut admin, &mut phone, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop]);
    mallory.add_members(group, &[laptop.get_contact()], Role::Member).unwrap();
    mallory.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::DevicePending);
}

#[test]
fn reactivated_device_returns_to_a_group_whose_other_members_were_removed() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut bob]);
    phone.remove(group, &mut bob);
    relay.connect(&mut [&mut phone, &mut bob, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
    check_is_excluded(relay, group, &mut laptop, &mut bob);
}

#[test]
fn removal_by_a_lost_phone_binds_a_reactivated_device_that_its_target_admits() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut bob]);
    phone.remove(group, &mut bob);
    relay.connect(&mut [&mut phone, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    bob.add_members(group, &[laptop.get_contact()], Role::Member).unwrap();
    bob.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut laptop, &mut bob);
}

#[test]
fn removal_by_a_lost_phone_binds_the_device_that_is_recovered() {
    check_removal_binds_recovered_device(false);
}

#[test]
fn removal_by_a_lost_phone_binds_the_device_that_is_recovered_and_resets() {
    check_removal_binds_recovered_device(true);
}

fn check_removal_binds_recovered_device(is_reset: bool) {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut mallory) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("mallory"));
    let group = create_group(relay, &mut phone, &mut [&mut mallory]);
    let mut bob = Peer::create_user("bob");
    add_member(relay, group, &mut phone, &mut bob, Role::Member);
    phone.remove(group, &mut mallory);
    relay.connect(&mut [&mut phone]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    if is_reset {
        recovered.reset_devices(&recovery_key, &[]).unwrap();
    }
    relay.connect(&mut [&mut recovered]);
    mallory.add_members(group, &[recovered.get_contact()], Role::Member).unwrap();
    mallory.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut recovered]);
    save_text(relay, group, &mut recovered, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut bob, &mut recovered]);
    assert_eq!(bob.get_texts(group), ["secret"]);
}

#[test]
fn member_rotates_after_a_reset_has_kept_the_author_of_a_distrusted_change() {
    let relay = &mut Relay::default();
    let (mut laptop, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut laptop, &mut [&mut bob]);
    let mut phone = link_device(relay, &mut laptop, "phone");
    phone.rename_group(group, "renamed").unwrap();
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    relay.connect(&mut [&mut phone, &mut bob, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[phone.get_device_id()]).unwrap();
    relay.connect(&mut [&mut laptop, &mut phone]);
    add_member(relay, group, &mut laptop, &mut carol, Role::Member);
    relay.connect(&mut [&mut bob]);
    link_device(relay, &mut bob, "tablet");
    save_text(relay, group, &mut bob, "sent");
    relay.connect(&mut [&mut carol]);
    assert_eq!(carol.get_texts(group), ["sent"]);
}

#[test]
fn device_that_a_reset_excludes_opens_its_keys_to_the_reactivated_device() {
    for is_member_removed in [false, true] {
        let relay = &mut Relay::default();
        let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
        let mut mallory = Peer::create_user("mallory");
        let members = &mut [&mut mallory][..usize::from(is_member_removed)];
        let (group, mut laptop) = revoke_laptop(relay, &mut phone, members);
        if is_member_removed {
            phone.remove(group, &mut mallory);
        }
        relay.connect(&mut [&mut phone, &mut laptop]);
        laptop.reset_devices(&recovery_key, &[]).unwrap();
        relay.connect(&mut [&mut laptop, &mut phone]);
        assert_eq!(get_membership(&mut laptop, group), Membership::Member);
        assert_eq!(laptop.get_member_names(group), ["alice"]);
        let excluded = if is_member_removed { &mut mallory } else { &mut phone };
        check_is_excluded(relay, group, &mut laptop, excluded);
    }
}

#[test]
fn device_that_finds_its_revocation_in_a_contact_shows_that_it_is_revoked() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (group, mut laptop) = revoke_laptop(relay, &mut phone, &mut [&mut bob]);
    assert!(laptop.add_members(group, &[phone.get_contact()], Role::Admin).is_err());
    assert_eq!(get_membership(&mut laptop, group), Membership::DeviceRevoked);
}

#[test]
fn reactivated_device_that_is_told_of_its_removal_authors_nothing() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let [mut alice, mut carol] = ["alice", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone, &mut alice, &mut laptop]);
    alice.remove(group, &mut phone);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut alice, &mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Removed);
    assert!(laptop.remove_member(group, carol.get_user_id(), None).is_err());
}

#[test]
fn damaged_copy_of_a_key_does_not_keep_a_reactivated_device_pending() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let key = relay.envelopes.iter().find(|it| it.key_seal().is_some()).unwrap().clone();
    // The ephemeral key, the control commitment and the ciphertext.
    for offset in [40, 80, key.header_bytes().len() + 8] {
        let mut bytes = key.bytes().to_vec();
        bytes[offset] ^= 1;
        relay.store(hoska_wire::Envelope::parse(bytes.into()).unwrap());
    }
    phone.revoke_device(laptop.get_device_id()).unwrap();
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob, &mut phone]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
}
