//! A lost phone reads nothing after its owner has taken a documented step to exclude it.

use hoska_device::Engine;
use tempfile::TempDir;

use super::*;

/// Restores a backup of `peer` as `hoska restore` does.
fn restore_copy(peer: &mut Peer) -> Peer {
    let [backup, directory] = [(); 2].map(|()| TempDir::new().unwrap());
    peer.copy_store(backup.path()).unwrap();
    Engine::restore_backup(backup.path(), directory.path(), |_| unreachable!()).unwrap();
    Peer::open(directory, "restored")
}

#[track_caller]
pub fn check_is_excluded(
    relay: &mut Relay,
    group: GroupId,
    sender: &mut Peer,
    excluded: &mut Peer,
) {
    save_text(relay, group, sender, "secret");
    assert!(has_text(sender, group, "secret"));
    excluded.deliver(relay.envelopes.clone());
    assert!(excluded.get_group(group).is_err() || !has_text(excluded, group, "secret"));
}

#[test]
fn revocation_by_a_tablet_that_has_missed_a_reset_excludes_the_phone() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut tablet = link_device(relay, &mut phone, "tablet");
    phone.reset_devices(&recovery_key, &[tablet.get_device_id()]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn restored_backup_does_not_seal_a_cancelled_addition() {
    let relay = &mut Relay::default();
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    alice.queue_draft(group, build_message("offline"));
    alice.add_members(group, &[mallory.get_contact()], Role::Member).unwrap();
    let mut restored = restore_copy(&mut alice);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut restored]);
    check_is_excluded(relay, group, &mut restored, &mut mallory);
}

#[test]
fn revocation_reaches_a_group_that_has_only_the_lost_phone() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![phone.get_contact()];
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn revocation_by_a_laptop_that_the_group_has_not_admitted_excludes_the_phone() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![phone.get_contact()];
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut bob, &mut phone]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn replacement_that_a_stale_laptop_revokes_through_its_linker_loses_no_saved_message() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = link_device(relay, &mut phone, "tablet");
    save_text(relay, group, &mut tablet, "saved");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob, &mut tablet]);
    assert_eq!(bob.get_texts(group), ["saved"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn revocation_of_a_stale_laptop_reaches_a_group_that_its_user_has_rejoined() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut bob, &mut phone, Role::Member);
    save_text(relay, group, &mut phone, "saved");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn recovered_device_that_a_reset_has_discarded_is_told() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob, &mut recovered]);
    let is_live = phone.list_devices().unwrap().iter().filter(|device| device.is_live).count() > 1;
    assert!(!is_live);
    assert_eq!(get_membership(&mut recovered, group), Membership::DeviceRevoked);
}

#[test]
fn reset_that_reactivates_a_found_phone_is_not_undone_by_the_tablet_that_had_revoked_it() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut tablet = link_device(relay, &mut phone, "tablet");
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet, &mut bob, &mut phone]);
    phone.reset_devices(&recovery_key, &[tablet.get_device_id()]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob, &mut tablet]);
    assert_eq!(get_membership(&mut phone, group), Membership::Member);
}

#[test]
fn device_that_the_lost_phone_has_linked_is_told_without_a_common_group() {
    let relay = &mut Relay::default();
    let mut phone = Peer::create_user("alice");
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = link_device(relay, &mut phone, "tablet");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut tablet]);
    assert!(tablet.get_identity().unwrap().is_revoked);
}

#[test]
fn revocation_reaches_a_group_that_has_added_the_phone_before_the_laptops_link() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![phone.get_contact()];
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn restored_backup_refuses_a_reset_and_a_recovered_device_excludes_the_lost_original() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    save_text(relay, group, &mut phone, "saved");
    let mut restored = restore_copy(&mut phone);
    // It would keep the keys of the lost phone.
    let error = restored.reset_devices(&recovery_key, &[]).unwrap_err().to_string();
    assert!(error.contains("init --recover"), "{error}");
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered, &mut restored, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
    relay.connect(&mut [&mut recovered]);
    assert_eq!(recovered.get_texts(group), ["saved", "secret"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}
