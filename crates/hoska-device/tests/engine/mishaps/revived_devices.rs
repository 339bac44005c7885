//! A device that a reset revives seals and decides nothing from the view before its exclusion.

use super::lost_phones::check_is_excluded;
use super::*;

/// The phone revokes the laptop, alice removes mallory, and `revive` then brings the laptop back.
fn check_removal_binds(revive: impl Fn(&mut Relay, &mut Peer, &str, GroupId)) {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone, &mut mallory]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone, &mut alice]);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    revive(relay, &mut laptop, &recovery_key, group);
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
