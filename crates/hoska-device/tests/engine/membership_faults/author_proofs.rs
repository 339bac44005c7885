//! What a device concludes from the author proofs of events that it cannot open, and how its wait ends.

use hoska_device::Error;
use hoska_device::sync::store::SyncStore;
use hoska_group::{
    Announcement, AnnouncementKind, ControlEvent, Group, LocalDevice, unwrap_secret,
};
use hoska_wire::{Envelope, EventId, Header, KeySeal, Seal};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::announcements::{
    check_draft_waits, create_group_with_two_admins, export_addition, upload_export,
};
use super::*;

fn list_unopened_keys(peer: &mut Peer, group: GroupId) -> Vec<EventId> {
    peer.get_group(group).unwrap().unopened_keys
}

fn count_cutoffs(peer: &mut Peer) -> usize {
    peer.count_feed_entries(|entry| {
        let mut changes = entry.membership.iter().flat_map(|membership| &membership.changes);
        changes.any(|change| change.action == MembershipAction::Cutoff)
    })
}

/// Lets `admin`, which is offline, remove `target` under a key that only it has made.
fn remove_under_own_key(admin: &mut Peer, group: GroupId, target: &mut Peer) {
    let contact = Peer::create_user(&format!("extra {}", target.get_user_id())).get_contact();
    admin.add_members(group, &[contact], Role::Member).unwrap();
    admin.remove(group, target);
}

/// Returns a group, its connected admin carol, and bob and mallory. Bob is an admin who has missed
/// carol's addition, and has removed mallory under a key that carol cannot open.
fn hide_removal_from_admin(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    add_member(relay, group, &mut alice, &mut carol, Role::Admin);
    remove_under_own_key(&mut bob, group, &mut mallory);
    upload_export(relay, &mut bob);
    relay.connect(&mut [&mut carol]);
    (group, [carol, bob, mallory])
}

#[test]
fn removal_by_a_lost_phone_binds_the_recovered_device_that_excludes_that_phone() {
    for is_reset in [false, true] {
        let relay = &mut Relay::default();
        let (mut phone, recovery_key) = Peer::create_recoverable_user("bob");
        let [mut alice, mut first, mut second] =
            ["alice", "first", "second"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut first, &mut second]);
        add_member(relay, group, &mut alice, &mut phone, Role::Admin);
        relay.connect(&mut [&mut second]);
        phone.remove(group, &mut first);
        phone.remove(group, &mut second);
        let mut recovered = Peer::recover("bob", &recovery_key);
        relay.connect(&mut [&mut recovered]);
        upload_export(relay, &mut phone);
        match is_reset {
            true => recovered.reset_devices(&recovery_key, &[]).unwrap(),
            false => recovered.revoke_device(phone.get_device_id()).unwrap(),
        }
        second.add_members(group, &[recovered.get_contact()], Role::Member).unwrap();
        upload_export(relay, &mut second);
        relay.connect(&mut [&mut recovered]);
        save_text(relay, group, &mut recovered, "secret");
        second.deliver(relay.envelopes.clone());
        assert_eq!(second.get_texts(group), NO_TEXTS);
        relay.connect(&mut [&mut alice, &mut recovered]);
        assert_eq!(alice.get_texts(group), ["secret"]);
    }
}

#[test]
fn removal_under_the_key_of_an_excluded_signer_binds_a_joiner() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [mut signer, mut joiner] = ["signer", "joiner"].map(Peer::create_user);
    add_member(relay, group, &mut alice, &mut signer, Role::Member);
    signer.link_sibling("tablet");
    bob.pull(&mut signer);
    bob.remove(group, &mut mallory);
    add_member(relay, group, &mut alice, &mut joiner, Role::Member);
    alice.remove(group, &mut signer);
    relay.connect(&mut [&mut alice]);
    assert_eq!(count_cutoffs(&mut alice), 1);
    upload_export(relay, &mut bob);
    check_draft_waits(relay, group, bob.get_user_id(), [&mut joiner, &mut alice, &mut mallory]);
}

#[test]
fn joiners_exchange_messages_beside_a_concurrent_link() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut first, mut second] =
        ["alice", "bob", "first", "second"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    link_device(relay, &mut bob, "tablet");
    alice.add_members(group, &[first.get_contact(), second.get_contact()], Role::Member).unwrap();
    upload_export(relay, &mut alice);
    relay.connect(&mut [&mut first, &mut second]);
    assert!(first.get_status().unwrap().held > 0);
    save_text(relay, group, &mut first, "help");
    relay.connect(&mut [&mut second]);
    assert_eq!(second.get_texts(group), ["help"]);
}

#[test]
fn final_cutoff_ends_the_block_by_a_former_admin_in_either_order_of_arrival() {
    for is_cutoff_first in [false, true] {
        let relay = &mut Relay::default();
        let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
        let mut carol = Peer::create_user("carol");
        add_member(relay, group, &mut alice, &mut carol, Role::Member);
        alice.remove(group, &mut bob);
        relay.connect(&mut [&mut alice]);
        remove_under_own_key(&mut bob, group, &mut mallory);
        if !is_cutoff_first {
            carol.pull(&mut bob);
            assert_eq!(carol.get_group(group).unwrap().blocked_by, [bob.get_user_id()]);
        }
        relay.connect(&mut [&mut carol]);
        carol.pull(&mut bob);
        assert_eq!(list_unopened_keys(&mut carol, group), []);
        save_text(relay, group, &mut carol, "help");
        assert_eq!(carol.get_texts(group), ["help"]);
    }
}

/// Returns a group, an admin's laptop that has removed bob, bob, the creator, and the user whom bob has
/// removed before under a key that the laptop cannot open.
fn remove_blocking_signer(relay: &mut Relay) -> (GroupId, [Peer; 4]) {
    let [mut alice, mut bob, mut phone, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    remove_under_own_key(&mut bob, group, &mut mallory);
    upload_export(relay, &mut bob);
    relay.connect(&mut [&mut laptop]);
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop]);
    (group, [laptop, bob, alice, mallory])
}

#[test]
fn blocked_admin_authors_no_final_cutoff_for_the_signer_that_it_removes() {
    let relay = &mut Relay::default();
    let (group, [mut laptop, mut bob, mut alice, mut mallory]) = remove_blocking_signer(relay);
    assert_eq!(count_cutoffs(&mut laptop), 0);
    check_draft_waits(relay, group, bob.get_user_id(), [&mut laptop, &mut alice, &mut mallory]);
    assert!(count_cutoffs(&mut laptop) > 0);
}

#[test]
fn dismissal_by_an_admin_ends_the_wait_of_every_member() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [mut carol, mut dave] = ["carol", "dave"].map(Peer::create_user);
    add_member(relay, group, &mut alice, &mut carol, Role::Admin);
    add_member(relay, group, &mut alice, &mut dave, Role::Member);
    remove_under_own_key(&mut bob, group, &mut mallory);
    upload_export(relay, &mut bob);
    relay.connect(&mut [&mut carol, &mut dave]);
    save_text(relay, group, &mut dave, "help");
    let keys = list_unopened_keys(&mut dave, group);
    assert!(matches!(dave.dismiss_keys(group, &keys), Err(Error::NotPermitted(_))));
    assert_eq!(dave.get_texts(group), NO_TEXTS);

    assert_eq!(list_unopened_keys(&mut carol, group), keys);
    carol.dismiss_keys(group, &keys).unwrap();
    relay.connect(&mut [&mut carol, &mut dave]);
    assert_eq!(carol.get_texts(group), ["help"]);
    assert_eq!(list_unopened_keys(&mut dave.restart("restarted"), group), []);
    assert!(matches!(carol.dismiss_keys(group, &keys), Err(Error::InvalidArgument { .. })));
}

#[test]
fn dismissal_spares_a_removal_that_arrives_after_the_warning() {
    let relay = &mut Relay::default();
    let (group, [mut carol, mut bob, _]) = hide_removal_from_admin(relay);
    let shown_keys = list_unopened_keys(&mut carol, group);
    let mut erin = Peer::create_user("erin");
    bob.add_members(group, &[erin.get_contact()], Role::Member).unwrap();
    bob.remove(group, &mut erin);
    carol.pull(&mut bob);
    carol.dismiss_keys(group, &shown_keys).unwrap();
    let keys = list_unopened_keys(&mut carol, group);
    assert!(!keys.is_empty() && keys.iter().all(|key| !shown_keys.contains(key)));
}

#[test]
fn removed_signer_cannot_postpone_its_final_cutoff_with_further_keys() {
    let relay = &mut Relay::default();
    let (group, [mut laptop, mut bob, ..]) = remove_blocking_signer(relay);
    let mut hide_removal = |relay: &mut Relay, name: &str| {
        let mut target = Peer::create_user(name);
        bob.add_members(group, &[target.get_contact()], Role::Member).unwrap();
        bob.remove(group, &mut target);
        upload_export(relay, &mut bob);
    };
    // The first dismissal lets the cutoff follow. The others cover the keys that it lists as unread.
    for name in ["first", "second", "third"] {
        let shown_keys = list_unopened_keys(&mut laptop, group);
        hide_removal(relay, name);
        laptop.deliver(relay.envelopes.clone());
        laptop.dismiss_keys(group, &shown_keys).unwrap();
        relay.connect(&mut [&mut laptop]);
    }
    hide_removal(relay, "fourth");
    save_text(relay, group, &mut laptop, "help");
    assert_eq!(laptop.get_texts(group), ["help"]);
}

#[test]
fn block_outlasts_the_expiry_of_its_events() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut carol = Peer::create_user("carol");
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    remove_under_own_key(&mut bob, group, &mut mallory);
    upload_export(relay, &mut bob);
    relay.connect(&mut [&mut carol]);
    // Each poll expires the events that wait for those of the previous one.
    for _ in 0..4 {
        carol.poll_requests(std::time::Duration::from_hours(24 * 365)).unwrap();
    }
    assert_eq!(carol.get_status().unwrap().held, 0);
    carol.queue_draft(group, build_message("secret"));
    mallory.pull(&mut carol);
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
    assert_eq!(carol.get_group(group).unwrap().blocked_by, [bob.get_user_id()]);
}

#[test]
fn revocation_in_the_proof_of_an_unopened_key_binds_without_any_notice() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, _]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    let is_group_event = |event: &Envelope| event.topic() == group && event.header().epoch > 0;
    laptop.export().into_iter().filter(is_group_event).for_each(|event| relay.store(event));
    let mut joiner = export_addition(relay, group, &mut bob);
    relay.connect(&mut [&mut joiner]);
    lost_phones::check_is_excluded(relay, group, &mut joiner, &mut phone);
}

/// Returns the state of `group` after its create event, and its first key, which has a wrap for `member`.
pub(super) fn open_first_events<'a>(
    relay: &'a Relay,
    group: GroupId,
    member: &mut Peer,
) -> (Group, &'a Envelope, ControlEvent) {
    let mut events = relay.envelopes.iter().filter(|it| it.topic() == group);
    let create = events.clone().find(|it| it.id().0 == group.0).unwrap();
    let first_key = events.find(|it| it.header().epoch == 1 && it.key_seal().is_some()).unwrap();
    let control_key =
        unwrap_secret(first_key, &member.read_secrets()).unwrap().derive_control_key();
    let key_event = ControlEvent::open(first_key, &control_key).unwrap();
    let create_event = ControlEvent::open(create, &key_event.held_keys()[0].1).unwrap();
    (Group::from_create(&create_event).unwrap(), first_key, key_event)
}

/// Returns a key without an author proof that nobody can open, and the announcement of an exclusion
/// under it by `alice`, which is in the group's first key.
fn build_announced_key(relay: &Relay, group: GroupId, alice: &mut Peer) -> [Envelope; 2] {
    let (secrets, rng) = (alice.read_secrets(), &mut StdRng::seed_from_u64(0));
    let (state, first_key, _) = open_first_events(relay, group, alice);
    let seal = KeySeal { invitations_hash: None, ..first_key.key_seal().unwrap().clone() };
    let header = Header { seal: Seal::Key(Box::new(seal)), ..first_key.header().clone() };
    let key = Envelope::assemble(&header, &[0; 200]).unwrap();
    let hoska_group::Contact { log, .. } = alice.get_contact().parse().unwrap();
    let local = LocalDevice { secrets: &secrets, log: &log, defers_invitations: false };
    let announcement = Announcement::new(local, key.id(), AnnouncementKind::Exclusion);
    [key, state.seal_announcement(&secrets, announcement, rng).unwrap()]
}

/// See `journal/author-proofs.md`.
#[test]
#[should_panic = "the draft is sealed"]
fn announced_key_of_an_earlier_release_blocks_after_the_revocation_of_its_announcer() {
    let relay = &mut Relay::default();
    let (group, [mut phone, ..]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    build_announced_key(relay, group, &mut phone).into_iter().for_each(|event| relay.store(event));
    laptop.revoke_device(phone.get_device_id()).unwrap();
    save_text(relay, group, &mut laptop, "secret");
    assert!(laptop.get_texts(group).is_empty(), "the draft is sealed");
}

#[test]
fn announced_key_of_an_earlier_release_blocks_until_it_is_dismissed() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _]) = create_group_with_two_admins(relay);
    let [key, announcement] = build_announced_key(relay, group, &mut alice);
    relay.store(key.clone());
    relay.connect(&mut [&mut bob]);
    assert_eq!(list_unopened_keys(&mut bob, group), []);

    relay.store(announcement);
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut bob, "help");
    assert_eq!(bob.get_texts(group), NO_TEXTS);
    bob.dismiss_keys(group, &[key.id()]).unwrap();
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["help"]);
}

#[test]
fn announced_key_of_an_earlier_release_blocks_after_a_flood_of_announcements() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [key, announcement] = build_announced_key(relay, group, &mut alice);
    bob.deliver(vec![key.clone(), announcement]);
    let (secrets, rng) = (mallory.read_secrets(), &mut StdRng::seed_from_u64(0));
    let (state, ..) = open_first_events(relay, group, &mut mallory);
    let hoska_group::Contact { log, .. } = mallory.get_contact().parse().unwrap();
    let local = LocalDevice { secrets: &secrets, log: &log, defers_invitations: false };
    let announce_key = |index: u32| {
        let id = EventId([index.to_be_bytes(); 8].concat().try_into().unwrap());
        let announcement = Announcement::new(local, id, AnnouncementKind::Exclusion);
        state.seal_announcement(&secrets, announcement, rng).unwrap()
    };
    bob.deliver((0..4096).map(announce_key).collect());
    assert_eq!(list_unopened_keys(&mut bob, group), [key.id()]);
}
