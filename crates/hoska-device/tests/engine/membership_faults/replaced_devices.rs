//! Devices that replace others, and that lack what those had.

use hoska_device::sync::store::SyncStore;
use hoska_wire::signature::SigningKey;
use hoska_wire::{Class, Directory, Envelope, Network};

use super::*;
use crate::support::build_network;

#[test]
fn link_that_is_revoked_before_a_connection_shares_no_history() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    save_text(relay, group, &mut alice, "secret");
    let mut stranger = alice.link_sibling("stranger");
    alice.revoke_device(stranger.get_device_id()).unwrap();
    relay.connect(&mut [&mut alice]);
    stranger.deliver(relay.envelopes.clone());
    assert!(stranger.get_group(group).is_err() || !has_text(&mut stranger, group, "secret"));
}

#[test]
fn new_phone_gets_a_group_that_adds_the_contact_of_the_erased_one() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![phone.get_contact()];
    let mut new_phone = link_device(relay, &mut phone, "new phone");
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut bob, &mut new_phone]);
    assert_eq!(new_phone.list_groups().unwrap().len(), 1);
    assert_eq!(new_phone.get_texts(group), ["saved"]);
}

#[test]
fn new_phone_gets_a_group_that_adds_the_contact_of_the_revoked_one_offline() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![phone.get_contact()];
    let mut new_phone = link_device(relay, &mut phone, "new phone");
    new_phone.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut new_phone]);
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut new_phone]);
    assert_eq!(new_phone.get_texts(group), ["saved"]);
}

#[test]
fn new_phone_reads_the_history_without_another_connected_device() {
    let relay = &mut Relay::default();
    let mut phone = Peer::create_user("alice");
    let group = create_group(relay, &mut phone, &mut []);
    save_text(relay, group, &mut phone, "saved");
    let mut new_phone = phone.link_sibling("new phone");
    relay.connect(&mut [&mut phone]);
    relay.connect(&mut [&mut new_phone]);
    assert_eq!(new_phone.get_texts(group), ["saved"]);
}

#[test]
fn removal_by_a_device_that_was_linked_after_relays_deleted_messages_marks_none_of_them() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut phone, &mut carol]);
    let is_message = |envelope: &mut Envelope| envelope.header().class != Class::Control;
    let expired = relay.envelopes.extract_if(.., is_message);
    let expired_counts = Vec::from_iter(expired.map(|envelope| (envelope.header().epoch, 1)));
    let mut laptop = phone.link_sibling("laptop");
    relay.connect(&mut [&mut phone]);
    relay.connect(&mut [&mut laptop]);
    let directory = Directory { version: 2, retention_seconds: Some(1), ..Directory::default() };
    let directory = directory.sign(&SigningKey::from_seed(&[1; 32]));
    laptop.set_network(Network { directory, ..build_network() }).unwrap();
    laptop.record_expired(group, &expired_counts).unwrap();
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop, &mut phone, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn leave_after_a_deletion_of_the_conversation_and_a_readmission_marks_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    save_text(relay, group, &mut bob, "first");
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut alice, &mut bob]);
    let mut next = Some(Default::default());
    while let Some(cursor) = next {
        next = bob
            .run_deletion_step(Deletion::Conversation { group_id: group }, true, cursor)
            .unwrap();
    }
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    save_text(relay, group, &mut bob, "second");
    bob.finish_sync(group);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_texts(group), ["first", "second"]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}

#[test]
fn second_revocation_of_the_old_phone_by_a_stale_tablet_keeps_the_new_phones_events() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut tablet = link_device(relay, &mut phone, "tablet");
    let mut new_phone = link_device(relay, &mut phone, "new phone");
    new_phone.revoke_device(phone.get_device_id()).unwrap();
    add_member(relay, group, &mut new_phone, &mut carol, Role::Member);
    save_text(relay, group, &mut new_phone, "saved");
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet, &mut new_phone, &mut bob, &mut carol]);
    assert_eq!(bob.get_member_names(group), ["alice", "bob", "carol"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
    // The tablet cannot tell that link from a thief's.
    assert_eq!(get_membership(&mut new_phone, group), Membership::DeviceRevoked);
}

#[test]
fn revocation_just_before_a_leave_binds_a_later_addition_by_a_stale_admin() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let contact = phone.get_contact();
    let mut laptop = link_device(relay, &mut phone, "laptop");
    save_text(relay, group, &mut phone, "saved");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    leave_group(&mut laptop, group);
    relay.connect(&mut [&mut laptop, &mut bob]);
    bob.add_members(group, &[contact], Role::Member).unwrap();
    save_text(relay, group, &mut bob, "secret");
    phone.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut phone, group, "secret"));
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn revocation_in_a_direct_conversation_of_two_stale_laptops_loses_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut laptops =
        [(&mut alice, "a"), (&mut bob, "b")].map(|(peer, name)| link_device(relay, peer, name));
    let contacts = vec![bob.get_contact()];
    let group =
        alice.create_group(&NewGroup { contacts, direct: true, ..NewGroup::default() }).unwrap();
    save_text(relay, group, &mut alice, "first");
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut bob, "second");
    for (laptop, phone) in laptops.iter_mut().zip([&mut alice, &mut bob]) {
        laptop.revoke_device(phone.get_device_id()).unwrap();
        relay.connect(&mut [laptop]);
    }
    save_text(relay, group, &mut laptops[0], "secret");
    relay.connect(&mut [&mut laptops[1]]);
    assert_eq!(laptops[1].get_texts(group), ["first", "second", "secret"]);
    assert_eq!(laptops[1].get_late_texts(group), NO_TEXTS);
    for phone in [&mut alice, &mut bob] {
        phone.deliver(relay.envelopes.clone());
        assert!(!has_text(phone, group, "secret"));
    }
}

#[test]
fn reset_reaches_a_group_that_a_stale_admin_has_readmitted_the_old_contact_to() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let contacts = vec![phone.get_contact()];
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered]);
    save_text(relay, group, &mut bob, "secret");
    relay.connect(&mut [&mut recovered]);
    phone.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut phone, group, "secret"));
    assert_eq!(recovered.get_texts(group), ["secret"]);
}

/// An expected failure. See `journal/bugs/reset-misses-an-unknown-device.md`.
#[test]
#[should_panic(expected = "the excluded device is not told")]
fn reset_reaches_a_device_that_only_a_lost_sibling_knows() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = phone.link_sibling("tablet");
    tablet.pull(&mut phone);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut laptop, &mut tablet]);
    assert!(tablet.get_identity().unwrap().is_revoked, "the excluded device is not told");
}

#[test]
fn reset_reaches_a_device_that_only_an_excluded_sibling_knows() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = phone.link_sibling("tablet");
    tablet.pull(&mut phone);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut phone, &mut laptop, &mut tablet]);
    assert!(tablet.get_identity().unwrap().is_revoked);
}

#[test]
fn recovered_device_that_a_stale_sibling_admits_learns_of_its_removal() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
    let mut alice = Peer::create_user("alice");
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    add_member(relay, group, &mut alice, &mut Peer::create_user("dave"), Role::Member);
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice]);
    let mut recovered = Peer::recover("bob", &recovery_key);
    phone.add_members(group, &[recovered.get_contact()], Role::Member).unwrap();
    phone.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut recovered, &mut alice, &mut phone]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Removed);
}

#[test]
fn concurrently_linked_devices_with_long_logs_read_each_other() {
    use rand::SeedableRng;
    let (relay, rng) = (&mut Relay::default(), &mut rand::rngs::StdRng::seed_from_u64(0));
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    for peer in [&mut alice, &mut bob] {
        for _ in 0..30 {
            let request = hoska_group::DeviceSecrets::generate(rng).to_link_request().to_string();
            let device_id = peer.link_device(&request).unwrap();
            peer.revoke_device(device_id).unwrap();
        }
    }
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let [mut laptop, mut tablet] = [(alice, "laptop"), (bob, "tablet")].map(|(mut peer, name)| {
        let sibling = peer.link_sibling(name);
        peer.export().into_iter().for_each(|envelope| relay.store(envelope));
        sibling
    });
    relay.connect(&mut [&mut laptop, &mut tablet]);
    save_text(relay, group, &mut laptop, "hello");
    relay.connect(&mut [&mut laptop, &mut tablet]);
    assert_eq!(tablet.get_texts(group), ["hello"]);
}

#[test]
fn reset_is_unsaved_until_the_device_has_found_the_groups_of_its_user() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut carol) =
        (Peer::create_recoverable_user("bob"), Peer::create_user("carol"));
    let group = create_group(relay, &mut carol, &mut [&mut phone]);
    let mut laptop = Peer::recover("bob", &recovery_key);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    crate::saving::set_relays(&mut laptop, &[1, 2, 3]);
    let count_unsaved = |laptop: &mut Peer| {
        crate::saving::report_receipts(laptop, hoska_wire::Class::Control, usize::MAX, &[1, 2]);
        laptop.get_status().unwrap().unsaved
    };
    assert_eq!(count_unsaved(&mut laptop), 1);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(count_unsaved(&mut laptop), 0);
    super::lost_phones::check_is_excluded(relay, group, &mut carol, &mut phone);
}

#[test]
fn device_that_belongs_to_another_user_refuses_a_link_and_is_revoked() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut carol, &mut [&mut bob]);
    let mut laptop = Peer::create_unlinked("laptop");
    let request = laptop.get_identity().unwrap().link_request.unwrap();
    for user in [&mut alice, &mut bob] {
        user.link_device(&request).unwrap();
        relay.connect(&mut [user, &mut laptop, &mut carol]);
    }
    let id = laptop.get_device_id();
    let has_laptop =
        |contact: &str| contact.parse::<hoska_group::Contact>().unwrap().log.is_live(id);
    assert!(has_laptop(&alice.get_contact()) && has_laptop(&laptop.get_contact()));
    assert!(!carol.get_group(group).unwrap().members.iter().any(|it| has_laptop(&it.contact)));
}
