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
