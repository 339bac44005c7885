//! The limits of a user's log discard no revocation and mark no message.

use hoska_device::Engine;
use hoska_group::{Contact, DeviceSecrets, MAX_LIVE_DEVICES, MAX_LOG_ENTRIES};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use super::lost_phones::check_is_excluded;
use super::*;
use crate::support::{build_environment, build_network};

#[test]
fn revocation_whose_union_with_the_known_log_is_too_long_binds() {
    let relay = &mut Relay::default();
    let (mut alice, (mut phone, recovery_key)) =
        (Peer::create_user("alice"), Peer::create_recoverable_user("bob"));
    let (old_contact, rng) = (phone.get_contact(), &mut StdRng::seed_from_u64(0));
    for _ in 1..MAX_LOG_ENTRIES / 2 {
        let request = DeviceSecrets::generate(rng).to_link_request().to_string();
        let device_id = phone.link_device(&request).unwrap();
        phone.revoke_device(device_id).unwrap();
    }
    let group = alice.create_group_with(&mut [&mut phone]);
    relay.connect(&mut [&mut alice]);
    let (directory, environment) = (TempDir::new().unwrap(), build_environment("laptop"));
    let (path, contact) = (directory.path(), Some(old_contact.as_str()));
    Engine::recover_user(path, build_network(), "bob", &recovery_key, contact, environment)
        .unwrap();
    let mut laptop = Peer::open(directory, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut alice]);
    check_is_excluded(relay, group, &mut alice, &mut phone);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
    for member in alice.get_group(group).unwrap().members {
        member.contact.parse::<Contact>().unwrap();
    }
}

#[test]
fn device_beyond_the_limit_of_live_devices_keeps_its_messages() {
    let relay = &mut Relay::default();
    let (mut alice, (mut phone, recovery_key)) =
        (Peer::create_user("alice"), Peer::create_recoverable_user("bob"));
    let names = (1..MAX_LIVE_DEVICES).map(|index| format!("sibling {index}"));
    let mut devices = Vec::from_iter(names.map(|name| phone.link_sibling(&name)));
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    devices.push(phone);
    let devices = devices.iter_mut().map(|device| (device.get_device_id(), device));
    let (_, last) = devices.max_by_key(|(id, _)| *id).unwrap();
    relay.connect(&mut [last]);
    save_text(relay, group, last, "saved");
    let mut recovered = Peer::recover("bob", &recovery_key);
    assert!(recovered.get_device_id() < last.get_device_id());
    relay.connect(&mut [&mut recovered, &mut alice]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
    assert_eq!(alice.get_texts(group), ["saved"]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}

#[test]
fn user_whose_log_is_full_recovers() {
    let relay = &mut Relay::default();
    let (mut alice, (mut phone, recovery_key)) =
        (Peer::create_user("alice"), Peer::create_recoverable_user("bob"));
    let (group, rng) = (alice.create_group_with(&mut [&mut phone]), &mut StdRng::seed_from_u64(0));
    for index in 1..=MAX_LOG_ENTRIES / 2 {
        let request = DeviceSecrets::generate(rng).to_link_request().to_string();
        let device_id = phone.link_device(&request).unwrap();
        if index < MAX_LOG_ENTRIES / 2 {
            phone.revoke_device(device_id).unwrap();
        }
    }
    alice.add_members(group, &[phone.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice]);
    let mut laptop = Peer::recover("bob", &recovery_key);
    relay.connect(&mut [&mut laptop, &mut alice]);
    save_text(relay, group, &mut laptop, "recovered");
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group), ["recovered"]);
}

/// Returns a group, alice, bob's 24 devices by ascending ID, and his recovery key.
fn fill_devices(relay: &mut Relay) -> (GroupId, Peer, Vec<Peer>, String) {
    let (mut alice, (mut phone, recovery_key)) =
        (Peer::create_user("alice"), Peer::create_recoverable_user("bob"));
    let names = (1..MAX_LIVE_DEVICES).map(|index| format!("sibling {index}"));
    let mut devices = Vec::from_iter(names.map(|name| phone.link_sibling(&name)));
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    devices.push(phone);
    let devices = devices.into_iter().map(|mut device| (device.get_device_id(), device));
    let devices = std::collections::BTreeMap::from_iter(devices).into_values().collect();
    (group, alice, devices, recovery_key)
}

#[test]
fn recovery_after_a_lookup_displaces_no_device_and_joins_after_a_revocation_or_reset() {
    for is_reset in [false, true] {
        let relay = &mut Relay::default();
        let (group, mut alice, mut devices, recovery_key) = fill_devices(relay);
        let mut last = devices.pop().unwrap();
        relay.connect(&mut [&mut last]);
        let Contact { log, .. } = last.get_contact().parse().unwrap();
        let (directory, mut recovered) =
            (tempfile::tempdir().unwrap(), Peer::create_unlinked("replaced"));
        let (path, environment) = (directory.path(), build_environment("recovered"));
        let (network, key) = (build_network(), &recovery_key);
        *recovered =
            Engine::recover_checked_user(path, network, "bob", key, None, Some(&log), environment)
                .unwrap();
        assert!(recovered.get_identity().unwrap().warning.unwrap().contains("24 devices"));
        let device_id = recovered.get_device_id();
        recovered.rename_device(device_id, "laptop").unwrap();
        relay.connect(&mut [&mut recovered, &mut alice, &mut last]);
        save_text(relay, group, &mut last, "kept");
        match is_reset {
            true => recovered.reset_devices(&recovery_key, &[]).unwrap(),
            false => last.revoke_device(devices[0].get_device_id()).unwrap(),
        }
        relay.connect(&mut [&mut recovered, &mut alice, &mut last]);
        assert_eq!(get_membership(&mut recovered, group), Membership::Member);
        assert_eq!(recovered.get_texts(group), ["kept"]);
        assert_eq!(recovered.get_identity().unwrap().warning, None);
    }
}

/// See `journal/bugs/twenty-fifth-device.md`.
#[test]
#[should_panic = "the recovery displaces a device"]
fn recovery_without_a_lookup_displaces_no_device() {
    let relay = &mut Relay::default();
    let (group, mut alice, mut devices, recovery_key) = fill_devices(relay);
    let mut last = devices.pop().unwrap();
    save_text(relay, group, &mut last, "saved");
    relay.connect(&mut [&mut Peer::recover("bob", &recovery_key), &mut alice, &mut last]);
    assert!(has_text(&mut alice, group, "saved"));
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
    let is_member = get_membership(&mut last, group) == Membership::Member;
    assert!(is_member || last.get_identity().unwrap().warning.is_some());
    assert!(is_member, "the recovery displaces a device");
}

/// See `journal/bugs/twenty-fifth-device.md`.
#[test]
#[should_panic = "the links displace a device"]
fn concurrent_links_at_the_limit_displace_no_earlier_device() {
    let relay = &mut Relay::default();
    let (group, mut alice, mut devices, _) = fill_devices(relay);
    let [first, second, revoked, .., last] = &mut devices[..] else { unreachable!() };
    relay.connect(&mut [first]);
    first.revoke_device(revoked.get_device_id()).unwrap();
    relay.connect(&mut [first, second]);
    first.link_sibling("laptop");
    second.link_sibling("tablet");
    relay.connect(&mut [first, second, &mut alice, last]);
    assert!(last.get_identity().unwrap().warning.is_some());
    assert!(get_membership(last, group) == Membership::Member, "the links displace a device");
}
