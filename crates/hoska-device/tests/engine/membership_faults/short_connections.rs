//! A device uploads its queue, and is lost before it has synced the group.

use hoska_device::sync::store::{LookupOutcome, SyncStore};
use hoska_wire::Class;

use super::lost_phones::check_is_excluded;
use super::*;

/// Completes the lookups and uploads of `peer`, but syncs no group.
fn upload_without_sync(relay: &mut Relay, peer: &mut Peer) {
    let users = peer.list_unchecked_users().unwrap().into_iter().map(|inbox| inbox.user_id());
    peer.finish_lookups(&users.map(|user| (user, LookupOutcome::Complete)).collect()).unwrap();
    peer.finish_work();
    for class in Class::ALL {
        let uploads = peer.list_uploads(class, 0, usize::MAX, usize::MAX).unwrap();
        uploads.into_iter().for_each(|upload| relay.store(upload.envelope));
    }
}

#[test]
fn user_whose_grant_is_saved_gets_messages_although_its_admin_never_syncs() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    upload_without_sync(relay, &mut alice);
    relay.connect(&mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut bob, &mut carol]);
    let is_listed = bob.get_member_names(group).contains(&"carol".to_owned());
    assert_eq!(is_listed, carol.get_group(group).is_ok() && has_text(&mut carol, group, "saved"));
}

#[test]
fn laptop_enters_the_group_although_its_linker_never_syncs() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    save_text(relay, group, &mut bob, "before");
    let mut laptop = phone.link_sibling("laptop");
    upload_without_sync(relay, &mut phone);
    relay.connect(&mut [&mut laptop, &mut bob]);
    save_text(relay, group, &mut bob, "after");
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(laptop.list_groups().unwrap().len(), 1);
    assert_eq!(laptop.get_texts(group), ["before", "after"]);
}

#[test]
fn laptop_revokes_a_linker_that_never_syncs() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = phone.link_sibling("laptop");
    upload_without_sync(relay, &mut phone);
    relay.connect(&mut [&mut laptop]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn laptop_revokes_a_linker_that_never_syncs_its_own_group() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    upload_without_sync(relay, &mut phone);
    relay.connect(&mut [&mut laptop]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn laptop_revokes_the_only_device_that_an_invitation_by_an_outdated_contact_has_reached() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut []);
    let contact = phone.get_contact();
    let mut laptop = link_device(relay, &mut phone, "laptop");
    bob.add_members(group, &[contact], Role::Member).unwrap();
    relay.connect(&mut [&mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn invitation_that_is_queued_before_an_exported_leave_arrives() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    let options = LeaveOptions { successor: Some(bob.get_user_id()), ..LeaveOptions::default() };
    alice.leave_group(group, &options).unwrap();
    alice.export();
    let mut alice = alice.restart("restarted");
    relay.connect(&mut [&mut alice]);
    save_text(relay, group, &mut bob, "saved");
    relay.connect(&mut [&mut carol]);
    assert!(has_text(&mut carol, group, "saved"));
}

#[test]
fn revocation_reaches_a_group_that_a_lost_sibling_has_joined_by_its_newest_contact() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut old = link_device(relay, &mut phone, "old");
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(old.get_device_id()).unwrap();
    let contacts = vec![phone.get_contact()];
    let group = bob.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut laptop]);
    let mut tablet = laptop.link_sibling("tablet");
    relay.connect(&mut [&mut laptop, &mut tablet]);
    tablet.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn revocation_reaches_a_group_whose_queued_invitations_went_only_into_a_file() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut carol]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    bob.add_members(group, &[phone.get_contact()], Role::Member).unwrap();
    upload_without_sync(relay, &mut bob);
    phone.import(bob.export()).unwrap();
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    check_is_excluded(relay, group, &mut carol, &mut phone);
}

#[test]
fn uploaded_removal_that_follows_a_stale_grant_binds_the_members() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut mallory]);
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    alice.remove(group, &mut mallory);
    let event_count = relay.envelopes.len();
    upload_without_sync(relay, &mut alice);
    if relay.envelopes[event_count..].iter().any(|event| event.topic() == group) {
        check_is_excluded(relay, group, &mut bob, &mut mallory);
    }
    relay.connect(&mut [&mut alice]);
    check_is_excluded(relay, group, &mut bob, &mut mallory);
    relay.connect(&mut [&mut carol]);
    assert!(has_text(&mut carol, group, "secret"));
}
