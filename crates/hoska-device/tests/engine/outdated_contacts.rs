use hoska_device::Error;
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_group::{Contact, DeviceSecrets, MAX_LOG_ENTRIES, UserLog};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::{Peer, build_message};

/// Returns an admin, a laptop, the phone that it has revoked, and a group with the older contact.
fn revoke_phone() -> (Peer, Peer, Peer, NewGroup) {
    let [admin, mut laptop] = ["admin", "laptop"].map(Peer::create_user);
    let mut phone = laptop.link_sibling("phone");
    phone.pull(&mut laptop);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    let group = NewGroup { contacts: vec![phone.get_contact()], ..NewGroup::default() };
    (admin, laptop, phone, group)
}

fn get_log(peer: &mut Peer) -> UserLog {
    peer.get_contact().parse::<Contact>().unwrap().log
}

fn append_entries(peer: &mut Peer, entry_count: usize) {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..entry_count / 2 {
        let request = DeviceSecrets::generate(&mut rng).to_link_request().to_string();
        let device_id = peer.link_device(&request).unwrap();
        peer.revoke_device(device_id).unwrap();
    }
}

#[test]
fn imported_revocation_of_a_stranger_updates_its_contact() {
    let (mut admin, mut laptop, mut phone, group) = revoke_phone();
    admin.import(laptop.export()).unwrap();
    admin.create_group(&group).unwrap();
    for (peer, expected_count) in [(&mut laptop, 1), (&mut phone, 0)] {
        peer.pull(&mut admin);
        assert_eq!(peer.list_groups().unwrap().len(), expected_count);
    }
}

#[test]
fn drafts_and_invitations_wait_for_the_lookup_across_a_restart() {
    let (mut admin, mut laptop, mut phone, group) = revoke_phone();
    let group = admin.create_group(&group).unwrap();
    let mut admin = admin.restart("restarted");
    let inbox = admin.get_inbox();
    [inbox, group].into_iter().for_each(|topic| admin.set_control_synced(topic, true));
    let operation_id = admin.queue_draft(group, build_message("secret"));
    let inboxes = [laptop.get_inbox(), phone.get_inbox()];
    let get_progress = |admin: &mut Peer| {
        admin.finish_work();
        let invited = inboxes.map(|topic| admin.list_notified_inboxes().contains(&topic));
        (admin.get_operation(operation_id).unwrap().state, invited)
    };
    assert_eq!(get_progress(&mut admin), (OperationState::Queued, [false, false]));
    // Two control events, two invitations, two entries of recovery inboxes and the draft.
    assert_eq!(admin.get_status().unwrap().unsaved, 7);

    admin.record_revocations(&[get_log(&mut laptop)]).unwrap();
    admin.mark_synced(group);
    assert_eq!(get_progress(&mut admin), (OperationState::Sealed, [true, false]));
    phone.pull(&mut admin);
    assert!(phone.get_texts(group).is_empty());
}

#[test]
fn device_that_fills_the_log_to_displace_its_revocation_is_not_admitted() {
    let (mut admin, mut laptop, mut phone, group) = revoke_phone();
    append_entries(&mut phone, MAX_LOG_ENTRIES - 2);
    admin.record_revocations(&[get_log(&mut phone), get_log(&mut laptop)]).unwrap();
    let result = admin.create_group(&group);
    assert!(matches!(result, Err(Error::NotPermitted(cause)) if cause.contains("is revoked")));
    assert!(admin.list_groups().unwrap().is_empty());

    let group = admin.create_group_with(&mut [&mut laptop]);
    admin.send_text(group, "current contact");
    laptop.pull(&mut admin);
    assert_eq!(laptop.get_texts(group), ["current contact"]);
}

#[test]
fn device_whose_link_a_displaced_revocation_voids_is_not_admitted() {
    let (mut admin, mut laptop, mut phone, group) = revoke_phone();
    let mut accomplice = phone.link_sibling("accomplice");
    accomplice.pull(&mut phone);
    accomplice.revoke_device(phone.get_device_id()).unwrap();
    append_entries(&mut accomplice, MAX_LOG_ENTRIES - 4);
    admin.record_revocations(&[get_log(&mut accomplice), get_log(&mut laptop)]).unwrap();
    let result = admin.create_group(&group);
    assert!(matches!(result, Err(Error::NotPermitted(cause)) if cause.contains("is revoked")));
}

#[test]
fn sibling_publishes_a_revocation_whose_author_reaches_no_relay() {
    let (mut admin, mut laptop, _, _) = revoke_phone();
    let [mut tablet, mut watch] = ["tablet", "watch"].map(|name| laptop.link_sibling(name));
    [&mut tablet, &mut watch].into_iter().for_each(|peer| peer.pull(&mut laptop));
    laptop.revoke_device(watch.get_device_id()).unwrap();
    let inbox = tablet.get_inbox();
    tablet.deliver(laptop.export().into_iter().filter(|it| it.topic() == inbox).collect());
    admin.import(tablet.export()).unwrap();
    admin.create_group_with(&mut [&mut watch]);
    assert!(watch.list_groups().unwrap().is_empty());
}

#[test]
fn regrant_with_a_revocation_keeps_the_earlier_grants_of_the_revoked_device() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut laptop = alice.link_sibling("laptop");
    laptop.pull(&mut alice);
    let mut creator = Peer::create_user("creator");
    let group = creator.create_group_with(&mut [&mut bob]);
    creator.add_members(group, &[alice.get_contact()], Role::Admin).unwrap();
    alice.pull(&mut creator);
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    alice.remove(group, &mut laptop);
    bob.pull(&mut alice);
    bob.add_members(group, &[laptop.get_contact()], Role::Member).unwrap();

    // The laptop has never seen the group.
    laptop.revoke_device(alice.get_device_id()).unwrap();
    bob.add_members(group, &[laptop.get_contact()], Role::Admin).unwrap();
    assert!(bob.get_group(group).unwrap().members.iter().all(|member| member.role == Role::Admin));
    bob.send_text(group, "secret");
    alice.pull(&mut bob);
    assert!(alice.get_texts(group).is_empty());
}

#[test]
fn member_updates_the_devices_of_another_although_a_lookup_has_found_the_same_log() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut phone = alice.link_sibling("phone");
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.revoke_device(phone.get_device_id()).unwrap();
    bob.record_revocations(&[get_log(&mut alice)]).unwrap();
    bob.add_members(group, &[alice.get_contact()], Role::Member).unwrap();
    let members = bob.get_group(group).unwrap().members;
    assert!(members.iter().any(|member| member.contact == alice.get_contact()));
}
