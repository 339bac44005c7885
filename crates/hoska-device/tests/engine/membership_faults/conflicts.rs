//! Concurrent changes whose outcome a device repairs or reports.

use hoska_device::sync::store::{PeerStore, SyncStore};
use hoska_wire::Class;

use super::*;

#[test]
fn addition_that_a_concurrent_removal_ends_is_shown_as_failed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    bob.remove(group, &mut carol);
    alice.remove(group, &mut carol);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    relay.connect(&mut [&mut alice, &mut bob]);
    let changes = alice.get_group(group).unwrap().queued_changes;
    assert_eq!(Vec::from_iter(changes.iter().map(|it| it.user_id)), [carol.get_user_id()]);
    assert!(changes[0].error.as_ref().unwrap().contains("concurrent removal"));

    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_member_names(group), ["alice", "bob", "carol"]);
    bob.remove(group, &mut carol);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_group(group).unwrap().queued_changes, []);
}

/// Returns a group, its creator's phone and laptop, and a second admin.
fn create_group_of_linked_creator(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    add_member(relay, group, &mut phone, &mut bob, Role::Admin);
    let laptop = link_device(relay, &mut phone, "laptop");
    (group, [phone, laptop, bob])
}

#[test]
fn removed_creator_does_not_stay_by_an_exported_revocation() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    phone.set_role(group, laptop.get_user_id(), Role::Member).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    bob.remove(group, &mut phone);
    relay.connect(&mut [&mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Removed);
    lost_phones::check_is_excluded(relay, group, &mut bob, &mut laptop);
}

#[test]
fn removed_creator_does_not_stay_after_its_remover_has_left() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    let mut carol = Peer::create_user("carol");
    add_member(relay, group, &mut phone, &mut carol, Role::Admin);
    relay.connect(&mut [&mut laptop]);
    save_handover(relay, group, &mut phone, &mut bob);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob, &mut carol]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Removed);
    lost_phones::check_is_excluded(relay, group, &mut carol, &mut laptop);
}

#[test]
fn creator_who_has_left_does_not_return_by_replacing_its_phone() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    create_group(relay, &mut bob, &mut [&mut laptop]);
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut laptop, &mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    add_member(relay, group, &mut bob, &mut Peer::create_user("carol"), Role::Member);
    lost_phones::check_is_excluded(relay, group, &mut bob, &mut laptop);
}

/// Demotes the user of `phone` on that device, and lets `admin` remove it.
fn save_handover(relay: &mut Relay, group: GroupId, phone: &mut Peer, admin: &mut Peer) {
    let user_id = phone.get_user_id();
    phone.set_role(group, user_id, Role::Member).unwrap();
    admin.pull(phone);
    admin.remove(group, phone);
    admin.export().into_iter().for_each(|envelope| relay.store(envelope));
}

#[test]
fn creator_stays_if_a_forwarder_has_saved_its_revocation() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    save_handover(relay, group, &mut phone, &mut bob);
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(list_admin_names(&mut bob, group), ["alice", "bob"]);
}

#[test]
fn lan_peer_does_not_release_the_revocation_of_a_removed_creator() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    save_handover(relay, group, &mut phone, &mut bob);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.set_relays_unreachable(true);
    let times = [group, laptop.get_inbox()].map(|topic| (topic, laptop.read_clock()));
    laptop.set_peer_synced_topics(times.into());
    laptop.finish_work();
    // A device uploads before its first round.
    for upload in laptop.list_uploads(Class::Control, 0, usize::MAX, usize::MAX).unwrap() {
        relay.store(upload.envelope);
    }
    laptop.set_relays_unreachable(false);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Removed);
    lost_phones::check_is_excluded(relay, group, &mut bob, &mut laptop);
}

#[test]
fn creator_stays_if_its_removal_arrives_during_a_postponed_review() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut dave] = ["alice", "bob", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut dave]);
    add_member(relay, group, &mut phone, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    // The review waits for this key, which has no wrap for the laptop.
    dave.link_sibling("tablet");
    dave.export().into_iter().for_each(|envelope| relay.store(envelope));
    laptop.revoke_device(phone.get_device_id()).unwrap();
    let envelopes = laptop.export();
    laptop.deliver(relay.envelopes.clone());
    laptop.mark_synced(group);
    laptop.finish_work();
    envelopes.into_iter().for_each(|envelope| relay.store(envelope));
    laptop.set_control_synced(group, false);
    save_handover(relay, group, &mut phone, &mut bob);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(list_admin_names(&mut laptop, group), ["alice", "bob"]);
}

#[test]
fn creator_stays_after_an_exported_reset() {
    let relay = &mut Relay::default();
    let ((mut laptop, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut laptop, &mut []);
    add_member(relay, group, &mut laptop, &mut bob, Role::Admin);
    let mut phone = link_device(relay, &mut laptop, "phone");
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    laptop.export();
    save_handover(relay, group, &mut phone, &mut bob);
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(list_admin_names(&mut bob, group), ["alice", "bob"]);
}

#[test]
fn creator_stays_if_it_has_removed_its_remover() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.remove(group, &mut bob);
    save_handover(relay, group, &mut phone, &mut bob);
    relay.connect(&mut [&mut laptop]);
    assert_eq!(list_admin_names(&mut laptop, group), ["alice"]);
}

#[test]
fn creator_stays_although_its_revoked_device_backdates_a_handover() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    phone.set_role(group, laptop.get_user_id(), Role::Member).unwrap();
    bob.pull(&mut phone);
    bob.remove(group, &mut phone);
    bob.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(list_admin_names(&mut laptop, group), ["alice", "bob"]);
}

#[test]
fn removed_user_is_told_although_it_opens_only_a_late_objection_to_its_removal() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    let mut carol = Peer::create_user("carol");
    add_member(relay, group, &mut phone, &mut carol, Role::Member);
    relay.connect(&mut [&mut bob]);
    phone.remove(group, &mut carol);
    relay.connect(&mut [&mut phone, &mut laptop]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    bob.create_group_with(&mut [&mut laptop]);
    bob.send_text(group, "text");
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut carol]);
    assert_eq!(get_membership(&mut carol, group), Membership::Removed);
}

#[test]
fn ratification_of_a_grant_follows_the_leave_that_ends_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob, mut carol] =
        ["alice", "admin", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut admin, &mut carol, Role::Member);
    let start_index = relay.envelopes.len();
    leave_group(&mut carol, group);
    relay.connect(&mut [&mut carol]);
    let leave_indices = start_index..relay.envelopes.len();
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);

    let mut envelopes = relay.envelopes.clone();
    envelopes.drain(leave_indices);
    bob.deliver(envelopes);
    assert_eq!(bob.get_member_names(group), ["alice", "bob"]);
}

/// Returns a group, its creator, an offline admin, a removed admin, and the user whom that one has added.
fn drop_user(relay: &mut Relay) -> (GroupId, [Peer; 4]) {
    let [mut alice, mut bob, mut granter, mut carol] =
        ["alice", "bob", "granter", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut granter, Role::Admin);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    save_text(relay, group, &mut granter, "before");
    alice.remove(group, &mut granter);
    relay.connect(&mut [&mut alice]);
    granter.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    granter.export().into_iter().for_each(|envelope| relay.store(envelope));
    save_text(relay, group, &mut alice, "missed");
    (group, [alice, bob, granter, carol])
}

#[test]
fn readmission_after_a_void_one_restores_both_membership_gaps() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _, mut carol]) = drop_user(relay);
    relay.connect(&mut [&mut bob]);
    bob.readmit_users(group, &[carol.get_user_id()]).unwrap();
    alice.set_role(group, bob.get_user_id(), Role::Member).unwrap();
    save_text(relay, group, &mut alice, "missed again");
    bob.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice]);
    alice.readmit_users(group, &[carol.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_texts(group), ["missed", "missed again"]);
}

/// Returns a group, its creator, and a dropped user whom a stale admin has promoted.
fn promote_dropped_user(relay: &mut Relay) -> (GroupId, [Peer; 2]) {
    let (group, [mut alice, mut bob, mut granter, mut carol]) = drop_user(relay);
    bob.pull(&mut granter);
    bob.set_role(group, carol.get_user_id(), Role::Admin).unwrap();
    bob.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut alice, &mut carol]);
    (group, [alice, carol])
}

#[test]
fn readmission_after_a_stale_promotion_restores_the_membership_gap() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut carol]) = promote_dropped_user(relay);
    assert_eq!(carol.get_texts(group), NO_TEXTS);
    let user_ids = [carol.get_user_id()];
    for peer in [&mut alice, &mut carol] {
        assert_eq!(peer.get_group(group).unwrap().members_with_absence, user_ids);
    }
    alice.readmit_users(group, &user_ids).unwrap();
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_texts(group), ["missed"]);
    assert_eq!(carol.get_group(group).unwrap().members_with_absence, []);
}

#[test]
#[should_panic(expected = "the absence is not restored")]
fn stale_promotion_of_a_dropped_user_restores_its_membership_gap() {
    let (group, [_, mut carol]) = promote_dropped_user(&mut Relay::default());
    assert_eq!(carol.get_texts(group), ["missed"], "the absence is not restored");
}

#[test]
fn junior_admin_leaves_a_suspended_admin_and_its_removal_to_the_senior_one() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut suspended, mut junior, mut mallory] =
        ["alice", "bob", "suspended", "junior", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut junior, &mut mallory]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut phone, &mut suspended, Role::Admin);
    suspended.remove(group, &mut mallory);
    relay.connect(&mut [&mut suspended, &mut alice]);
    add_member(relay, group, &mut alice, &mut junior, Role::Admin);
    leave_group(&mut laptop, group);
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut junior]);
    relay.connect(&mut [&mut alice]);
    assert_eq!(list_admin_names(&mut alice, group), ["alice", "junior", "suspended"]);
    assert_eq!(alice.get_group(group).unwrap().dropped_users, []);
}

#[test]
fn delayed_removal_by_a_former_admin_keeps_its_target_from_reading() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    admin.remove(group, &mut mallory);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut admin, &mut alice]);
    lost_phones::check_is_excluded(relay, group, &mut alice, &mut mallory);
}

#[test]
fn saved_removal_of_the_creator_binds_before_its_revoking_device_connects() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut laptop, mut bob]) = create_group_of_linked_creator(relay);
    phone.set_role(group, laptop.get_user_id(), Role::Member).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    bob.remove(group, &mut phone);
    relay.connect(&mut [&mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    save_text(relay, group, &mut bob, "secret");
    laptop.deliver(relay.envelopes.clone());
    assert_eq!(laptop.get_texts(group), NO_TEXTS);
    let draft = bob.list_unsaved_operations(group, 10).unwrap().pop().unwrap();
    assert_eq!(draft.blocker.unwrap().kind, BlockerKind::RevertedExclusion);
}
