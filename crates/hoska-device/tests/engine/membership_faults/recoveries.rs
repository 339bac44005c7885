//! Recoveries and resets, with members who are connected at other times.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use hoska_device::Engine;
use hoska_device::sync::store::SyncStore;
use hoska_group::{Contact, RevocationInbox};
use tempfile::TempDir;

use super::*;
use crate::support::{build_environment, build_network};

/// Recovers a device into `directory`, with a clock that shows `seconds` since 1970.
fn recover_at(directory: &TempDir, recovery_key: &str, seconds: u64) -> Peer {
    recover_with_clock(directory, recovery_key, Arc::new(AtomicU64::new(seconds)))
}

fn recover_with_clock(directory: &TempDir, recovery_key: &str, seconds: Arc<AtomicU64>) -> Peer {
    let mut environment = build_environment(&format!("recovered at {seconds:?}"));
    environment.clock =
        Box::new(move || UNIX_EPOCH + Duration::from_secs(seconds.load(Ordering::Relaxed)));
    let (mut peer, network) = (Peer::create_unlinked("replaced"), build_network());
    let path = directory.path();
    *peer = Engine::recover_user(path, network, "alice", recovery_key, None, environment).unwrap();
    peer
}

#[test]
fn recovered_device_without_the_old_keys_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    save_text(relay, group, &mut phone, "saved");
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    recovered.revoke_device(phone.get_device_id()).unwrap();
    // The two are never connected at the same time, so no key request is answered.
    for _ in 0..2 {
        relay.connect(&mut [&mut recovered]);
        relay.connect(&mut [&mut bob]);
    }
    relay.connect(&mut [&mut recovered, &mut bob]);
    assert_eq!(recovered.get_texts(group), ["saved"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn recovered_device_that_revokes_after_its_admission_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    save_text(relay, group, &mut phone, "saved");
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut recovered]);
    recovered.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut recovered]);
    relay.connect(&mut [&mut recovered, &mut bob]);
    assert_eq!(recovered.get_texts(group), ["saved"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn reset_reaches_a_group_that_has_only_the_lost_phone() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let contacts = vec![phone.get_contact()];
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut bob]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    phone.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut phone, group, "secret"));
}

#[test]
fn recovery_reaches_a_group_whose_first_devices_are_gone() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut replacement = link_device(relay, &mut bob, "replacement");
    replacement.revoke_device(bob.get_device_id()).unwrap();
    relay.connect(&mut [&mut replacement]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    recovered.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut recovered, &mut replacement]);
    save_text(relay, group, &mut replacement, "secret");
    phone.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut phone, group, "secret"));
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
}

#[test]
fn recovery_with_a_slow_clock_after_a_reset_enters_the_group() {
    let relay = &mut Relay::default();
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let ((_, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let mut phone = recover_at(&directories[0], &recovery_key, 1_800_000_000);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    let mut recovered = recover_at(&directories[1], &recovery_key, 1_700_000_000);
    relay.connect(&mut [&mut recovered, &mut bob]);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered, &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    phone.deliver(relay.envelopes.clone());
    assert_eq!(
        (has_text(&mut phone, group, "secret"), get_membership(&mut recovered, group)),
        (false, Membership::Member)
    );
}

#[test]
fn reset_right_after_the_recovery_of_the_only_admin_loses_nothing() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol, mut dave] = ["bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    for member in [&mut bob, &mut carol, &mut dave] {
        add_member(relay, group, &mut phone, member, Role::Member);
    }
    save_text(relay, group, &mut phone, "saved");
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered]);
    relay.connect(&mut [&mut bob, &mut recovered]);
    relay.connect(&mut [&mut recovered, &mut bob, &mut carol, &mut dave]);
    assert_eq!(dave.get_member_names(group), ["alice", "bob", "carol", "dave"]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
    assert_eq!(dave.get_late_texts(group), NO_TEXTS);
    assert_eq!(recovered.get_texts(group), ["saved"]);
}

#[test]
fn recovered_creator_reaches_members_when_the_first_one_has_left() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    for member in [&mut bob, &mut carol] {
        add_member(relay, group, &mut phone, member, Role::Member);
    }
    phone.remove(group, &mut bob);
    relay.connect(&mut [&mut phone, &mut bob]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered, &mut carol]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
    assert_eq!(carol.get_member_names(group), ["alice", "carol"]);
}

#[test]
fn reset_with_a_slow_clock_excludes_a_recovered_phone_after_a_lookup() {
    let relay = &mut Relay::default();
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let ((_, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let mut phone = recover_at(&directories[0], &recovery_key, 1_800_000_000);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut recovered = recover_at(&directories[1], &recovery_key, 1_700_000_000);
    let contact: Contact = recovered.get_contact().parse().unwrap();
    relay.look_up_logs(&mut recovered, &RevocationInbox::new(&contact.log));
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered, &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    phone.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut phone, group, "secret"));
}

/// Checks that `lost` cannot read a message that `sender` saves now.
#[track_caller]
fn check_cannot_read(relay: &mut Relay, group: GroupId, sender: &mut Peer, lost: &mut Peer) {
    save_text(relay, group, sender, "secret");
    lost.deliver(relay.envelopes.clone());
    assert_eq!((has_text(sender, group, "secret"), has_text(lost, group, "secret")), (true, false));
}

#[test]
fn offline_reset_with_a_slow_clock_is_repeated_after_the_lookup() {
    for has_earlier_reset in [false, true] {
        let relay = &mut Relay::default();
        let directories = [(); 2].map(|()| TempDir::new().unwrap());
        let ((_, recovery_key), mut bob) =
            (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
        let mut phone = recover_at(&directories[0], &recovery_key, 1_800_000_000);
        let group = create_group(relay, &mut bob, &mut [&mut phone]);
        if has_earlier_reset {
            phone.reset_devices(&recovery_key, &[]).unwrap();
            relay.connect(&mut [&mut phone, &mut bob]);
        }
        let mut recovered = recover_at(&directories[1], &recovery_key, 1_700_000_000);
        recovered.reset_devices(&recovery_key, &[]).unwrap();
        relay.connect(&mut [&mut recovered, &mut bob]);
        check_cannot_read(relay, group, &mut bob, &mut phone);
        assert_eq!(get_membership(&mut recovered, group), Membership::Member);
        assert!(recovered.list_unchecked_users().unwrap().is_empty());
    }
}

#[test]
fn device_stolen_after_an_offline_reset_does_not_undo_the_owners_later_reset() {
    let relay = &mut Relay::default();
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let ((_, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let seconds = Arc::new(AtomicU64::new(1_700_000_000));
    let mut stolen = recover_with_clock(&directories[0], &recovery_key, seconds.clone());
    let group = create_group(relay, &mut bob, &mut [&mut stolen]);
    stolen.reset_devices(&recovery_key, &[]).unwrap();
    let mut recovered = recover_at(&directories[1], &recovery_key, 1_700_001_000);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered, &mut bob]);
    seconds.store(1_700_002_000, Ordering::Relaxed);
    relay.connect(&mut [&mut stolen, &mut bob]);
    check_cannot_read(relay, group, &mut bob, &mut stolen);
}

#[test]
fn recovery_reaches_a_replaced_device_that_is_never_connected_at_the_same_time() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut replacement = link_device(relay, &mut bob, "replacement");
    replacement.revoke_device(bob.get_device_id()).unwrap();
    relay.connect(&mut [&mut replacement]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered]);
    check_cannot_read(relay, group, &mut replacement, &mut phone);
}

#[test]
fn recovery_reaches_later_members_through_one_that_has_left() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    add_member(relay, group, &mut bob, &mut carol, Role::Admin);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob, &mut carol]);
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered]);
    relay.connect(&mut [&mut bob]);
    check_cannot_read(relay, group, &mut carol, &mut phone);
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
    check_cannot_read(relay, group, &mut bob, &mut phone);
}

#[test]
fn pending_device_reuses_the_direct_conversation_that_it_lists() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let direct =
        NewGroup { contacts: vec![bob.get_contact()], direct: true, ..NewGroup::default() };
    let group = phone.create_group(&direct).unwrap();
    relay.connect(&mut [&mut phone]);
    let mut laptop = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::DevicePending);
    let admission = laptop.prepare_group(&direct).unwrap();
    assert_eq!(laptop.reuse_direct_group(&direct, &admission).unwrap(), Some(group));
}

#[test]
fn recovered_device_of_a_dropped_user_is_told_of_the_drop() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("carol");
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    admin.add_members(group, &[phone.get_contact()], Role::Member).unwrap();
    admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    let mut recovered = Peer::recover("carol", &recovery_key);
    relay.connect(&mut [&mut alice, &mut recovered]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Dropped);

    save_text(relay, group, &mut recovered, "queued");
    alice.readmit_users(group, &[phone.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice, &mut recovered]);
    assert_eq!(alice.get_texts(group), ["queued"]);
}

#[test]
fn earlier_logs_in_a_lookup_of_the_own_user_cause_no_notices() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let logs = ["laptop", "tablet", "desktop"].map(|name| {
        let device_id = phone.link_sibling(name).get_device_id();
        phone.revoke_device(device_id).unwrap();
        phone.get_contact().parse::<hoska_group::Contact>().unwrap().log
    });
    let [count, expected_count] = [&logs[..], &logs[2..]].map(|logs| {
        let mut recovered = Peer::recover("alice", &recovery_key);
        hoska_device::sync::store::SyncStore::record_revocations(&mut *recovered, logs).unwrap();
        recovered.get_status().unwrap().unsaved
    });
    assert_eq!(count, expected_count);
}
