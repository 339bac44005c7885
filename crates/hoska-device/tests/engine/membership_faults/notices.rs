//! Users and devices are told when they are no longer live, and senders who has their messages.

use hoska_device::DeletionCursor;
use hoska_device::sync::store::SyncStore;
use hoska_group::{Contact, DeviceSecrets, Notice, RemovalReport, seal_notice};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::support::withhold;

#[test]
fn dropped_user_is_told_by_the_file_that_also_has_its_invitation() {
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = phone.create_group_with(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    phone.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    bob.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    bob.pull(&mut laptop);
    carol.import(bob.export()).unwrap();
    carol.finish_work();
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
    assert_eq!(carol.get_group(group).unwrap().blocked_by, [bob.get_user_id()]);
}

#[test]
fn device_that_the_lost_phone_has_linked_is_told() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = link_device(relay, &mut phone, "tablet");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob, &mut tablet]);
    assert_eq!(get_membership(&mut tablet, group), Membership::DeviceRevoked);
    assert!(tablet.send_messages(group, vec![build_message("help")]).is_err());
}

#[test]
fn device_that_a_stale_reset_excludes_is_told() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    let mut tablet = link_device(relay, &mut phone, "tablet");
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob, &mut tablet]);
    assert_ne!(get_membership(&mut tablet, group), Membership::Member);
}

#[test]
fn removed_granter_tells_a_dropped_user_while_no_member_is_connected() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut dave, Role::Member);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut bob, &mut carol, Role::Member);
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
}

#[test]
fn revocation_reaches_the_group_when_two_devices_revoke_each_other() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut phone]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    phone.deliver(relay.envelopes.clone());
    assert_eq!((bob.get_texts(group).len(), phone.get_texts(group).len()), (1, 0));
}

#[test]
fn revocation_by_a_dropped_user_binds_the_group_after_the_ratification() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut phone] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut admin, &mut phone, Role::Member);
    alice.remove(group, &mut admin);
    alice.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Dropped);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    save_text(relay, group, &mut alice, "secret");
    phone.deliver(relay.envelopes.clone());
    assert_eq!(alice.get_member_names(group), ["alice", "carol"]);
    assert!(!has_text(&mut phone, group, "secret"));
}

#[test]
fn false_notice_that_a_revoked_device_has_passed_on_ends_when_a_reset_keeps_that_device() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut stolen = link_device(relay, &mut phone, "stolen");
    let contact: Contact = phone.get_contact().parse().unwrap();
    let keys = contact.log.find_device(phone.get_device_id()).unwrap().keys;
    stolen.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut stolen, &mut bob, &mut phone]);
    let (sender, rng) = (DeviceSecrets::from_seed(&[0; 32]), &mut StdRng::seed_from_u64(0));
    let notice = Notice::Dropped { group, cause: EventId([1; 32]) };
    relay.store(seal_notice(&sender, &keys, &notice, rng).unwrap());
    relay.connect(&mut [&mut phone, &mut bob]);
    assert_eq!(get_membership(&mut bob, group), Membership::Member);

    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    save_text(relay, group, &mut bob, "welcome back");
    relay.connect(&mut [&mut phone]);
    assert_eq!(phone.get_texts(group), ["welcome back"]);
}

fn send_urgent_text(sender: &mut Peer, group: GroupId) -> EventId {
    sender.send(group, NewMessage { urgent: true, ..build_message("evacuate") })
}

fn deliver_inbox(relay: &Relay, peer: &mut Peer) {
    let inbox = peer.get_inbox();
    peer.deliver(relay.envelopes.iter().filter(|event| event.topic() == inbox).cloned().collect());
}

#[test]
fn acknowledgment_counts_if_it_precedes_the_admission_of_its_device() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (mut phone, recovery_key) = Peer::create_recoverable_user("carol");
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut phone]);
    let id = send_urgent_text(&mut alice, group);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut Peer::recover("carol", &recovery_key), &mut bob]);
    deliver_inbox(relay, &mut alice);
    assert_eq!(alice.get_message(group, id).unwrap().acknowledged_by, [bob.get_user_id()]);
    let mut alice = alice.restart("restarted");
    relay.connect(&mut [&mut alice]);
    assert!(alice.get_message(group, id).unwrap().acknowledged_by.contains(&phone.get_user_id()));
}

#[test]
fn acknowledgment_counts_if_it_precedes_its_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut restored = alice.restore_backup("restored");
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let id = send_urgent_text(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut bob]);
    deliver_inbox(relay, &mut restored);
    restored.deliver(withhold(relay.envelopes.clone(), id).0);
    relay.connect(&mut [&mut restored]);
    assert_eq!(restored.get_message(group, id).unwrap().acknowledged_by, [bob.get_user_id()]);
}

#[test]
fn acknowledgment_counts_if_it_follows_the_removal_of_its_user() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let id = send_urgent_text(&mut alice, group);
    bob.pull(&mut alice);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_message(group, id).unwrap().acknowledged_by, [bob.get_user_id()]);
}

#[test]
fn acknowledgment_is_sent_to_an_author_who_has_left() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let id = send_urgent_text(&mut bob, group);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_message(group, id).unwrap().acknowledged_by, [alice.get_user_id()]);
}

#[test]
fn acknowledgment_is_not_sent_for_a_marked_message_or_counted_from_a_stranger() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    let id = send_urgent_text(&mut bob, group);
    let contact: Contact = bob.get_contact().parse().unwrap();
    let (stranger, rng) = (DeviceSecrets::from_seed(&[0; 32]), &mut StdRng::seed_from_u64(0));
    let notice = Notice::Acknowledgment { group, ids: vec![id] };
    relay.store(seal_notice(&stranger, &contact.log.devices()[0].keys, &notice, rng).unwrap());
    relay.connect(&mut [&mut bob, &mut alice]);
    assert_eq!(alice.get_late_texts(group), ["evacuate"]);
    assert_eq!(bob.get_message(group, id).unwrap().acknowledged_by, []);
}

#[test]
fn acknowledgment_is_sent_when_a_readmission_lifts_the_mark() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    let id = send_urgent_text(&mut bob, group);
    relay.connect(&mut [&mut bob, &mut alice]);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
    assert_eq!(bob.get_message(group, id).unwrap().acknowledged_by, [alice.get_user_id()]);
}

#[test]
fn user_is_told_that_the_removal_which_it_has_applied_is_void() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    for name in ["dave", "erin", "frank"] {
        add_member(relay, group, &mut alice, &mut Peer::create_user(name), Role::Member);
    }
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    admin.remove(group, &mut carol);
    carol.import(admin.export()).unwrap();
    assert_eq!(get_membership(&mut carol, group), Membership::Removed);
    admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice]);
    // The group's events would show it too.
    let inbox = carol.get_inbox();
    carol.deliver(relay.envelopes.iter().filter(|it| it.topic() == inbox).cloned().collect());
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
    relay.connect(&mut [&mut carol]);
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
    assert_eq!(list_admin_names(&mut carol, group), ["alice"]);
}

#[test]
fn dropped_user_is_told_of_its_removal_and_can_be_added_again() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    admin.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    admin.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
    let draft = carol.queue_draft(group, build_message("draft"));

    alice.remove(group, &mut carol);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut carol]);
    assert_eq!(get_membership(&mut carol, group), Membership::Removed);
    assert_eq!(carol.get_operation(draft).unwrap().state, OperationState::Failed);

    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    save_text(relay, group, &mut carol, "back");
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group), ["back"]);
}

#[test]
fn recovered_device_is_told_that_its_user_has_left_and_can_be_added_again() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (mut phone, recovery_key) = Peer::create_recoverable_user("carol");
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    relay.connect(&mut [&mut phone]);
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut alice]);
    let mut recovered = Peer::recover("carol", &recovery_key);
    relay.connect(&mut [&mut recovered, &mut alice]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Removed);
    assert!(!recovered.get_member_names(group).contains(&"carol".to_owned()));

    add_member(relay, group, &mut alice, &mut phone, Role::Member);
    relay.connect(&mut [&mut recovered, &mut alice]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
}

/// Returns a report that the user, whom the create event has granted, is removed.
fn build_false_removal(group: GroupId) -> Notice {
    let (head, grants) = (EventId([1; 32]), vec![EventId(group.0)]);
    Notice::Removal(RemovalReport { group, head, change_count: u64::MAX, grants, is_void: false })
}

fn delete_conversation(peer: &mut Peer, group_id: GroupId) -> Result<(), hoska_device::Error> {
    let mut next = Some(DeletionCursor::default());
    while let Some(cursor) = next {
        next = peer.run_deletion_step(Deletion::Conversation { group_id }, false, cursor)?;
    }
    Ok(())
}

#[test]
fn false_removal_report_of_a_member_fails_no_draft() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut mallory]);
    let draft = bob.queue_draft(group, build_message("draft"));
    let notice = mallory.seal_notice(&mut bob, &build_false_removal(group));
    bob.deliver(vec![notice]);
    assert_ne!(get_membership(&mut bob, group), Membership::Removed);
    assert_eq!(bob.get_group(group).unwrap().blocked_by, [mallory.get_user_id()]);
    assert_eq!(bob.get_operation(draft).unwrap().state, OperationState::Queued);
    assert!(delete_conversation(&mut bob, group).is_err());

    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_texts(group), ["draft"]);
}

#[test]
fn reported_removal_of_a_live_device_allows_deletion_only_after_a_leave() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let notice = alice.seal_notice(&mut bob, &build_false_removal(group));
    bob.deliver(vec![notice]);
    assert_eq!(get_membership(&mut bob, group), Membership::Removed);
    assert!(delete_conversation(&mut bob, group).is_err());
    leave_group(&mut bob, group);
    delete_conversation(&mut bob, group).unwrap();
}

#[test]
fn drafts_that_a_false_report_of_an_admin_has_failed_are_sent_after_its_removal() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    relay.connect(&mut [&mut bob]);
    bob.queue_draft(group, build_message("draft"));
    let notice = admin.seal_notice(&mut bob, &build_false_removal(group));
    bob.deliver(vec![notice]);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_texts(group), ["draft"]);
}

#[test]
fn drafts_that_a_void_removal_has_failed_are_sent_after_the_readmission() {
    for is_told_first in [true, false] {
        let relay = &mut Relay::default();
        let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut carol]);
        add_member(relay, group, &mut alice, &mut admin, Role::Admin);
        alice.remove(group, &mut admin);
        relay.connect(&mut [&mut alice]);
        let draft = carol.queue_draft(group, build_message("draft"));
        admin.remove(group, &mut carol);
        carol.pull(&mut admin);
        assert_eq!(carol.get_operation(draft).unwrap().state, OperationState::Failed);
        alice.pull(&mut admin);
        if is_told_first {
            relay.connect(&mut [&mut alice, &mut carol]);
            assert_eq!(carol.get_operation(draft).unwrap().state, OperationState::Queued);
        }
        alice.readmit_users(group, &[carol.get_user_id()]).unwrap();
        relay.connect(&mut [&mut alice]);
        carol.deliver(relay.envelopes.iter().filter(|it| it.topic() == group).cloned().collect());
        relay.connect(&mut [&mut carol, &mut alice]);
        assert_eq!(alice.get_texts(group), ["draft"], "is_told_first = {is_told_first}");
    }
}

#[test]
fn withdrawal_counts_if_it_precedes_its_drop_notice() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let mut stolen = link_device(relay, &mut phone, "stolen");
    stolen.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut stolen, &mut bob, &mut phone]);
    let mut late_bob = bob.restore_backup("late");
    let notice =
        stolen.seal_notice(&mut phone, &Notice::Dropped { group, cause: EventId([1; 32]) });
    phone.deliver(vec![notice]);
    relay.connect(&mut [&mut phone]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    assert_eq!(get_membership(&mut phone, group), Membership::Member);

    relay.envelopes.iter().rev().for_each(|envelope| late_bob.deliver(vec![envelope.clone()]));
    assert_eq!(get_membership(&mut late_bob, group), Membership::Member);
}

#[test]
fn false_notices_to_a_revoked_device_do_not_keep_its_reset_from_the_group() {
    for (is_removal, is_from_thief) in [(false, true), (true, true), (false, false)] {
        let relay = &mut Relay::default();
        let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
        let [mut bob, mut mallory] = ["bob", "mallory"].map(Peer::create_user);
        let group = create_group(relay, &mut bob, &mut [&mut phone, &mut mallory]);
        let mut stolen = link_device(relay, &mut phone, "stolen");
        stolen.revoke_device(phone.get_device_id()).unwrap();
        relay.connect(&mut [&mut stolen, &mut bob, &mut phone]);
        let notice = match is_removal {
            true => build_false_removal(group),
            false => Notice::Dropped { group, cause: EventId([1; 32]) },
        };
        let sender = if is_from_thief { &mut stolen } else { &mut mallory };
        let envelope = sender.seal_notice(&mut phone, &notice);
        phone.deliver(vec![envelope]);
        phone.reset_devices(&recovery_key, &[]).unwrap();
        relay.connect(&mut [&mut phone, &mut bob]);
        save_text(relay, group, &mut bob, "secret");
        stolen.deliver(relay.envelopes.clone());
        let texts = [&mut bob, &mut stolen].map(|peer| peer.get_texts(group).len());
        assert_eq!(texts, [1, 0], "is_removal = {is_removal}, is_from_thief = {is_from_thief}");
    }
}

#[test]
fn acknowledgment_is_sent_to_a_revoked_author_that_a_reset_reactivates() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut stolen = link_device(relay, &mut phone, "stolen");
    let id = send_urgent_text(&mut phone, group);
    relay.connect(&mut [&mut phone]);
    stolen.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut stolen, &mut phone]);
    bob.deliver(withhold(relay.envelopes.clone(), id).0);
    relay.connect(&mut [&mut bob]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    assert_eq!(phone.get_message(group, id).unwrap().acknowledged_by, [bob.get_user_id()]);
}

/// An expected failure: a report does not name the removal that it judges.
/// See `journal/bugs/former-member-is-shown-as-dropped.md`.
#[test]
#[should_panic(expected = "the removed user is shown as dropped")]
fn report_from_a_stale_branch_does_not_outweigh_a_valid_removal() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut admin, mut carol] =
        ["alice", "bob", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    relay.connect(&mut [&mut bob, &mut carol]);
    let stale_relay = &mut Relay::default();
    relay.envelopes.iter().for_each(|envelope| stale_relay.store(envelope.clone()));
    alice.remove(group, &mut carol);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(get_membership(&mut carol, group), Membership::Removed);

    // On the other side of a partition, only a removed admin has removed carol.
    bob.remove(group, &mut admin);
    stale_relay.connect(&mut [&mut bob]);
    for name in ["Fuel", "Food", "Tents"] {
        bob.rename_group(group, name).unwrap();
    }
    admin.remove(group, &mut carol);
    forward_export(stale_relay, &mut admin);
    stale_relay.connect(&mut [&mut bob]);
    let inbox = carol.get_inbox();
    carol.deliver(stale_relay.envelopes.iter().filter(|it| it.topic() == inbox).cloned().collect());
    let membership = get_membership(&mut carol, group);
    assert_eq!(membership, Membership::Removed, "the removed user is shown as dropped");
}
