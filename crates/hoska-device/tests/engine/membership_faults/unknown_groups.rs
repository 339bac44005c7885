//! A device reaches the groups that invited only a sibling that never connects again.

use hoska_group::{Contact, SiblingInbox};
use hoska_wire::Topic;

use super::lost_phones::check_is_excluded;
use super::*;

fn create_group_with_contact(relay: &mut Relay, creator: &mut Peer, contact: String) -> GroupId {
    let group = NewGroup { contacts: vec![contact], ..NewGroup::default() };
    let group_id = creator.create_group(&group).unwrap();
    relay.connect(&mut [creator]);
    group_id
}

fn link_by_file(peer: &mut Peer, name: &str) -> Peer {
    let mut sibling = peer.link_sibling(name);
    sibling.pull(peer);
    sibling
}

fn count_notices(relay: &Relay, topic: Topic) -> usize {
    let is_notice = |seal: &_| matches!(seal, hoska_wire::Seal::Inbox { .. });
    let envelopes = relay.envelopes.iter();
    envelopes.filter(|event| event.topic() == topic && is_notice(&event.header().seal)).count()
}

#[test]
fn laptop_enters_a_group_that_has_added_the_phone_before_its_link() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group_with_contact(relay, &mut bob, phone.get_contact());
    save_text(relay, group, &mut bob, "before");
    let mut laptop = link_by_file(&mut phone, "laptop");
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
    assert_eq!(laptop.get_texts(group), ["before"]);
}

#[test]
fn revocation_binds_a_later_joiner_after_the_granter_is_gone() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group_with_contact(relay, &mut bob, phone.get_contact());
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut bob]);
    let mut laptop = link_by_file(&mut phone, "laptop");
    let mut tablet = link_by_file(&mut laptop, "tablet");
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet]);
    relay.connect(&mut [&mut carol]);
    check_is_excluded(relay, group, &mut carol, &mut phone);
}

#[test]
fn revocation_reaches_a_group_that_has_copied_the_contact_from_another() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let first = create_group_with_contact(relay, &mut bob, phone.get_contact());
    add_member(relay, first, &mut bob, &mut carol, Role::Member);
    let members = carol.get_group(first).unwrap().members;
    let contact = members.into_iter().find(|member| member.name == "alice").unwrap().contact;
    let second = create_group_with_contact(relay, &mut carol, contact);
    let mut laptop = link_by_file(&mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, second, &mut carol, &mut phone);
}

#[test]
fn revocation_reaches_a_grant_that_is_published_after_it() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut late_relay = Relay::default();
    let group = create_group_with_contact(&mut late_relay, &mut bob, phone.get_contact());
    let mut laptop = link_by_file(&mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    late_relay.envelopes.into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn second_revocation_reaches_a_group_that_an_outdated_contact_has_joined_after_the_first() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contact = phone.get_contact();
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let group = create_group_with_contact(relay, &mut bob, contact.clone());

    // The first phone has not learned of its revocation, and cannot open the entry.
    let inbox = SiblingInbox::new(&contact.parse::<Contact>().unwrap().log).topic();
    assert_eq!(count_notices(relay, inbox), 1);
    let mut accomplice = link_by_file(&mut phone, "accomplice");
    let entries = relay.envelopes.iter().filter(|event| event.topic() == inbox);
    accomplice.deliver(entries.cloned().collect());
    accomplice.revoke_device(phone.get_device_id()).unwrap();
    assert!(accomplice.export().iter().all(|event| event.topic() != group));

    let mut tablet = link_by_file(&mut laptop, "tablet");
    tablet.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet]);
    check_is_excluded(relay, group, &mut bob, &mut laptop);
}

#[test]
fn recovered_device_reaches_a_group_whose_known_members_never_connect() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    add_member(relay, group, &mut bob, &mut carol, Role::Member);
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut recovered]);
    check_is_excluded(relay, group, &mut carol, &mut phone);
}

#[test]
fn ordinary_link_writes_to_no_group_inbox_and_leaves_no_subscription() {
    use hoska_device::sync::store::SyncStore;

    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    assert_eq!(count_notices(relay, group), 0);
    assert_eq!(laptop.list_topics().unwrap().len(), 2);
}

#[test]
fn upgraded_admin_finds_a_revocation_that_has_missed_its_group() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut contact: Contact = phone.get_contact().parse().unwrap();
    contact.log = contact.log.without_sibling_keys();
    let group = create_group_with_contact(relay, &mut bob, contact.to_string());
    let mut laptop = link_by_file(&mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let directory = bob.close();
    let connection = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    let migration = "UPDATE groups SET needs_recovery_entry = 1; DELETE FROM unsaved_grants";
    connection.execute_batch(migration).unwrap();
    drop(connection);
    let mut bob = Peer::open(directory, "migrated");
    relay.connect(&mut [&mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn revocation_reaches_a_group_that_adds_an_old_contact_after_the_upgrade_of_its_user() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut contact: Contact = phone.get_contact().parse().unwrap();
    contact.log = contact.log.without_sibling_keys();
    let directory = phone.close();
    let connection = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    connection.execute_batch("INSERT INTO unpublished_log VALUES (1)").unwrap();
    drop(connection);
    let mut phone = Peer::open(directory, "migrated");
    relay.connect(&mut [&mut phone]);

    let group = create_group_with_contact(relay, &mut bob, contact.to_string());
    crate::saving::set_relays(&mut bob, &[1, 2, 3]);
    crate::saving::report_receipts(&mut bob, hoska_wire::Class::Control, usize::MAX, &[1, 2]);
    relay.connect(&mut [&mut bob]);
    let mut laptop = link_by_file(&mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}
