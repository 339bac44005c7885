//! Nobody can remove a user whose grant is void, so an expelled author must not reactivate that
//! grant.

use super::{Device, create_members};
use crate::*;

/// Returns the creator, a junior admin's laptop, and that admin's phone, which has granted mallory.
fn grant_from_junior_phone() -> [Device; 3] {
    let [mut alice] = create_members(["alice"]);
    let mut laptop = Device::new("bob").link_sibling();
    alice.grant(&laptop, Role::Admin).unwrap();
    laptop.pull(&alice);
    let mut phone = laptop.back_up().link_sibling();
    phone.grant(&Device::new("mallory"), Role::Member).unwrap();
    [alice, laptop, phone]
}

/// Returns the creator's laptop, its phone, and a device linked by that, which has granted mallory.
fn grant_from_accomplice_device() -> [Device; 3] {
    let [mut laptop] = create_members(["alice"]);
    let mut phone = laptop.link_sibling();
    let mut accomplice = phone.link_sibling();
    accomplice.grant(&Device::new("mallory"), Role::Member).unwrap();
    [laptop, phone, accomplice]
}

/// Revokes `target` with a head that only `target` has applied.
fn revoke_with_withheld_head(signer: &mut Device, target: &mut Device) {
    signer.pull(target);
    target.grant(&Device::new("oscar"), Role::Member).unwrap();
    let cutoffs = vec![target.group().build_cutoff(target.author(), Vec::new())];
    signer.log = target.log.clone();
    let log_signer = LogSigner::Device(&signer.secrets);
    signer.log.revoke_with_cutoffs(log_signer, target.secrets.id(), cutoffs).unwrap();
    signer.rotate_key();
}

/// Gives `recipient` a leave from a copy of `author`, which can then backdate further events.
fn receive_leave(recipient: &mut Device, author: &mut Device) {
    let mut copy = author.back_up();
    copy.leave().unwrap();
    recipient.pull(&copy);
}

#[test]
fn removed_admin_cannot_reactivate_a_grant_with_a_withheld_head() {
    let [mut alice, mut laptop, mut phone] = grant_from_junior_phone();
    revoke_with_withheld_head(&mut laptop, &mut phone);
    alice.pull(&laptop);
    alice.remove(&laptop).unwrap();
    assert_eq!(alice.list_member_names(), ["alice"]);

    alice.pull(&phone);
    assert_eq!(alice.list_member_names(), ["alice"]);
}

#[test]
fn removed_admin_cannot_reactivate_a_grant_by_linking_its_void_device_again() {
    let [mut alice, mut laptop, phone] = grant_from_junior_phone();
    laptop.pull(&phone);
    let mut tablet = laptop.link_sibling();
    tablet.revoke(&laptop);
    tablet.rotate_key();
    alice.pull(&tablet);
    alice.remove(&tablet).unwrap();
    assert_eq!(alice.list_member_names(), ["alice"]);

    let keys = phone.secrets.public_keys();
    tablet.log.link_device(LogSigner::Device(&tablet.secrets), keys).unwrap();
    tablet.rotate_key();
    alice.pull(&tablet);
    assert_eq!(alice.list_member_names(), ["alice"]);
}

#[test]
fn admin_that_left_cannot_void_a_grant_and_reactivate_it_with_a_withheld_head() {
    let [mut alice, mut laptop, mut phone] = grant_from_junior_phone();
    receive_leave(&mut alice, &mut phone);
    revoke_with_withheld_head(&mut laptop, &mut phone);
    alice.pull(&laptop);
    assert_eq!(alice.list_member_names(), ["alice"]);

    alice.pull(&phone);
    assert_eq!(alice.list_member_names(), ["alice"]);
}

#[test]
fn admin_that_left_cannot_void_a_grant_and_reactivate_it_with_a_recovery_link() {
    let [mut alice, mut laptop, mut phone] = grant_from_junior_phone();
    receive_leave(&mut alice, &mut phone);
    let mut tablet = laptop.link_sibling();
    tablet.revoke(&laptop);
    tablet.rotate_key();
    alice.pull(&tablet);
    assert_eq!(alice.list_member_names(), ["alice"]);

    // The first link replaces the phone's void one, and the second cancels the revocation.
    for device in [phone, laptop] {
        let log = UserLog::create(&tablet.recovery_key, device.secrets.public_keys());
        tablet.log = tablet.log.to_union(&log);
        tablet.rotate_key();
        alice.pull(&tablet);
        assert_eq!(alice.list_member_names(), ["alice"]);
    }
}

#[test]
fn stolen_device_cannot_reactivate_a_grant_with_a_withheld_head() {
    let [mut laptop, mut phone, mut accomplice] = grant_from_accomplice_device();
    revoke_with_withheld_head(&mut phone, &mut accomplice);
    // The laptop's revocation lists this grant as a head, and so has mallory's in its past.
    phone.grant(&Device::new("carol"), Role::Member).unwrap();
    laptop.pull(&phone);
    laptop.log = phone.log.clone();
    laptop.revoke(&phone);
    laptop.rotate_key();
    assert_eq!(laptop.list_member_names(), ["alice", "carol"]);

    laptop.pull(&accomplice);
    assert_eq!(laptop.list_member_names(), ["alice", "carol"]);
}

#[test]
fn stolen_devices_that_revoke_each_other_admit_nobody() {
    let [mut laptop, mut phone, mut accomplice] = grant_from_accomplice_device();
    phone.pull(&accomplice);
    phone.revoke(&accomplice);
    accomplice.revoke(&phone);
    laptop.log = phone.log.to_union(&accomplice.log);
    laptop.rotate_key();
    assert_eq!(laptop.log.iter_live_devices().count(), 1, "no device is left to revoke");

    laptop.pull(&accomplice);
    assert_eq!(laptop.list_member_names(), ["alice"]);
}

#[test]
fn grants_survive_a_regrant_of_their_author_and_successive_device_replacements() {
    let [mut alice, _, mut phone] = grant_from_junior_phone();
    alice.pull(&phone);
    alice.remove(&phone).unwrap();
    alice.grant(&phone, Role::Admin).unwrap();
    phone.pull(&alice);
    phone.grant(&Device::new("carol"), Role::Member).unwrap();
    for _ in 0..3 {
        let mut replacement = phone.link_sibling();
        replacement.revoke(&phone);
        replacement.rotate_key();
        assert_eq!(replacement.list_member_names(), ["alice", "bob", "carol", "mallory"]);
        phone = replacement;
    }
}

#[test]
fn head_that_arrives_after_a_reset_reactivates_no_grant() {
    let [mut laptop] = create_members(["alice"]);
    let mut phone = laptop.link_sibling();
    let mut tablet = phone.link_sibling();
    phone.rotate_key();
    phone.grant(&Device::new("mallory"), Role::Admin).unwrap();
    revoke_with_withheld_head(&mut tablet, &mut phone);
    laptop.pull(&tablet);
    assert_eq!(laptop.list_member_names(), ["alice"]);
    laptop.log.reset(&laptop.recovery_key, vec![laptop.secrets.public_keys()], 1).unwrap();
    laptop.rotate_key();
    laptop.pull(&phone);
    assert_eq!(laptop.list_member_names(), ["alice"]);
}
