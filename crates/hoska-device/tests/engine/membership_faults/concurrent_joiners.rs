//! Devices that enter a group through a stale device, and cannot open the keys that it has missed.

use hoska_device::sync::store::{LookupOutcome, SyncStore};
use hoska_wire::Class;

use super::*;
use crate::saving::{report_receipts, set_relays};

/// Removes `target` under a key that no earlier view of the group has.
fn remove_under_new_key(relay: &mut Relay, group: GroupId, admin: &mut Peer, target: &mut Peer) {
    add_member(relay, group, admin, &mut Peer::create_user("dave"), Role::Member);
    admin.remove(group, target);
    relay.connect(&mut [admin]);
}

#[test]
fn saved_removal_binds_a_member_that_a_stale_admin_adds() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    remove_under_new_key(relay, group, &mut alice, &mut mallory);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut carol]);
    save_text(relay, group, &mut carol, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(alice.get_texts(group), ["secret"]);
}

#[test]
fn saved_removal_binds_a_laptop_that_a_stale_phone_links() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone, &mut mallory]);
    remove_under_new_key(relay, group, &mut alice, &mut mallory);
    let mut laptop = phone.link_sibling("laptop");
    relay.connect(&mut [&mut phone]);
    relay.connect(&mut [&mut laptop]);
    save_text(relay, group, &mut laptop, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut alice, &mut laptop]);
    assert_eq!(alice.get_texts(group), ["secret"]);
}

#[test]
fn laptop_that_a_stale_phone_links_is_told_of_its_users_removal() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    remove_under_new_key(relay, group, &mut alice, &mut phone);
    let mut laptop = phone.link_sibling("laptop");
    relay.connect(&mut [&mut alice, &mut phone, &mut laptop]);
    let membership = laptop.get_group_summary(group).map(|summary| summary.membership);
    assert_ne!(membership.ok(), Some(Membership::Member));
}

#[test]
fn member_that_a_stale_admin_adds_is_told_of_its_concurrent_removal() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut carol, "laptop");
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    alice.remove(group, &mut carol);
    relay.connect(&mut [&mut alice]);
    let mut tablet = link_device(relay, &mut laptop, "tablet");
    bob.add_members(group, &[tablet.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice, &mut bob, &mut carol, &mut laptop, &mut tablet]);
    let membership = tablet.get_group_summary(group).map(|summary| summary.membership);
    assert_ne!(membership.ok(), Some(Membership::Member));
}

#[test]
fn member_that_a_stale_admin_adds_is_told_that_the_group_is_closed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut Peer::create_user("dave"), Role::Member);
    alice.close_group(group).unwrap();
    relay.connect(&mut [&mut alice]);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice, &mut bob, &mut carol]);
    assert!(carol.get_group_summary(group).unwrap().is_closed);
}

#[test]
fn saved_removal_by_a_stale_admin_binds_a_member_that_it_had_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    bob.add_members(group, &[Peer::create_user("dave").get_contact()], Role::Member).unwrap();
    bob.remove(group, &mut mallory);
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut carol, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
}

#[test]
fn member_that_a_stale_admin_adds_reads_a_later_message_of_a_member_that_it_had_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    add_member(relay, group, &mut bob, &mut dave, Role::Member);
    save_text(relay, group, &mut carol, "saved");
    relay.connect(&mut [&mut alice, &mut bob, &mut carol, &mut dave]);
    assert_eq!(dave.get_texts(group), ["saved"]);
}

#[test]
fn concurrent_grants_cost_at_most_one_further_key_per_admin() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    relay.connect(&mut [&mut carol]);
    let count_keys = |peer: &mut Peer| peer.count_feed_entries(|it| it.kind == EventKind::Key);
    let previous_count = count_keys(&mut carol);
    for (admin, name) in [(&mut alice, "dave"), (&mut bob, "erin")] {
        admin.add_members(group, &[Peer::create_user(name).get_contact()], Role::Member).unwrap();
    }
    relay.connect(&mut [&mut alice, &mut bob, &mut carol]);
    save_text(relay, group, &mut carol, "text");
    let key_count = count_keys(&mut carol) - previous_count;
    assert!((3..=4).contains(&key_count), "{key_count} keys for two grants");
}

#[test]
fn saved_leave_of_a_stale_device_binds_a_member_that_it_had_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    bob.link_sibling("laptop");
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut carol, "secret");
    bob.deliver(relay.envelopes.clone());
    assert_eq!(bob.get_texts(group), NO_TEXTS);
}

#[test]
fn invitation_of_a_stale_admin_is_uploaded_in_the_key_that_merges_its_branch() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    remove_under_new_key(relay, group, &mut alice, &mut mallory);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    let outcomes = [(carol.get_user_id(), LookupOutcome::Complete)];
    bob.finish_lookups(&outcomes.into()).unwrap();
    (0..2).for_each(|_| _ = bob.export());
    let mut bob = bob.restart("restarted");
    bob.deliver(relay.envelopes.iter().filter(|event| event.topic() == group).cloned().collect());
    let list_uploads = |bob: &mut Peer| {
        let uploads = bob.list_uploads(Class::Control, 0, usize::MAX, usize::MAX).unwrap();
        Vec::from_iter(uploads.into_iter().map(|upload| upload.envelope))
    };
    let uploads = list_uploads(&mut bob);
    assert!(uploads.iter().all(|event| ![carol.get_inbox(), group].contains(&event.topic())));
    // The grant, its key and the invitation.
    assert_eq!(bob.get_status().unwrap().unsaved, uploads.len() as u64 + 3);

    bob.mark_synced(group);
    bob.finish_work();
    let new_uploads = list_uploads(&mut bob).split_off(uploads.len());
    let is_merge = |event: &&hoska_wire::Envelope| event.header().dependencies.len() > 1;
    let is_invitation = |event: &&hoska_wire::Envelope| {
        event.topic() == carol.get_inbox()
            || event.iter_invitations().any(|it| it.get_inbox() == carol.get_inbox())
    };
    let merge = new_uploads.iter().find(is_merge).unwrap();
    assert_eq!(Vec::from_iter(new_uploads.iter().filter(is_invitation)), [merge]);
}

#[test]
fn burst_of_concurrent_changes_causes_one_repeated_merge() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let mut targets = ["a", "b", "c", "d", "e", "f"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut targets.each_mut());
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    bob.export();
    alice.remove(group, &mut targets[0]);
    bob.pull(&mut alice);
    bob.mark_synced(group);
    bob.finish_work();

    let count_keys =
        |peer: &mut Peer| peer.count_feed_entries(|entry| entry.kind == EventKind::Key);
    let own_key_count = count_keys(&mut bob) - count_keys(&mut alice);
    for target in &mut targets[1..] {
        alice.remove(group, target);
        bob.pull(&mut alice);
    }
    assert_eq!(count_keys(&mut bob) - count_keys(&mut alice), own_key_count);
    bob.finish_sync(group);
    assert_eq!(count_keys(&mut bob) - count_keys(&mut alice), own_key_count + 1);
    carol.pull(&mut bob);
    assert_eq!(carol.get_member_names(group), ["alice", "bob", "carol"]);
}

#[test]
fn further_changes_do_not_shorten_the_merge_delay_of_a_member() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut members = ["a", "b", "c", "d", "e", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut members.each_mut());
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    let [members @ .., mallory] = &mut members;
    remove_under_new_key(relay, group, &mut alice, mallory);
    bob.add_members(group, &[Peer::create_user("carol").get_contact()], Role::Member).unwrap();
    let mut deliver_branches = |bob: &mut Peer| {
        members.each_mut().map(|member| {
            member.deliver([relay.envelopes.clone(), bob.export()].concat());
            member.get_request_delay().unwrap()
        })
    };
    let expected_delays = deliver_branches(&mut bob);
    for index in 0..8 {
        bob.rename_group(group, &format!("name {index}")).unwrap();
        assert_eq!(deliver_branches(&mut bob), expected_delays);
    }
}

#[test]
fn exported_revocation_binds_a_member_that_the_revoking_device_does_not_know() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    lost_phones::check_is_excluded(relay, group, &mut carol, &mut phone);
}

#[test]
fn offline_removals_count_as_unsaved_until_a_newer_member_can_open_them() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut other, mut mallory] =
        ["alice", "bob", "carol", "other", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut other, &mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut bob, &mut carol, Role::Member);
    alice.remove(group, &mut other);
    alice.remove(group, &mut mallory);
    alice.export();
    set_relays(&mut alice, &[1, 2, 3]);
    // The receipts of invitations queue a confirmation.
    let save_uploads =
        |peer: &mut Peer| while report_receipts(peer, Class::Control, usize::MAX, &[1, 2]) > 0 {};
    save_uploads(&mut alice);
    assert_eq!(alice.get_status().unwrap().unsaved, 1);
    alice.deliver(relay.envelopes.iter().filter(|event| event.topic() == group).cloned().collect());
    alice.finish_sync(group);
    save_uploads(&mut alice);
    assert_eq!(alice.get_status().unwrap().unsaved, 0);
    carol.pull(&mut alice);
    assert_eq!(carol.get_member_names(group), ["alice", "bob", "carol"]);
}
