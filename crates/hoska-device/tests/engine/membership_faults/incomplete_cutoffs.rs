//! An exclusion by a device that lacks part of the history neither marks nor reorders that part.

use hoska_device::sync::store::SyncStore;
use hoska_wire::Class;

use super::*;
use crate::support::withhold;

#[test]
fn gap_in_the_chain_marks_nothing_from_before_the_admission_of_the_remover() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut admin] = ["alice", "bob", "admin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    save_text(relay, group, &mut bob, "history");
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    relay.connect(&mut [&mut bob]);
    let [lost, _] = ["lost", "after the gap"].map(|text| bob.send_text(group, text));
    admin.import(withhold(bob.export(), lost).0).unwrap();
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin, &mut alice]);
    assert!(has_text(&mut alice, group, "history"));
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);

    let late = bob.send_text(group, "late");
    alice.deliver(vec![withhold(bob.export(), late).1]);
    assert_eq!(alice.get_late_texts(group), ["late"]);
}

#[test]
fn more_gaps_than_a_cutoff_lists_mark_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    let ids = Vec::from_iter((0..81).map(|index| bob.send_text(group, &index.to_string())));
    let lost_ids = Vec::from_iter(ids.into_iter().skip(1).step_by(2));
    alice.deliver(bob.export().into_iter().filter(|it| !lost_ids.contains(&it.id())).collect());
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group).len(), 41);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);

    let late = bob.send_text(group, "late");
    alice.deliver(vec![withhold(bob.export(), late).1]);
    assert_eq!(alice.get_late_texts(group), ["late"]);
}

/// Returns a group whose admin was added concurrently with 260 keys, and that admin. Carol reads
/// "history", which bob has sent under the first of those keys.
fn add_admin_beside_many_keys(
    relay: &mut Relay,
    [alice, bob, carol]: [&mut Peer; 3],
) -> (GroupId, Peer) {
    let group = create_group(relay, alice, &mut [bob, carol]);
    add_member(relay, group, alice, carol, Role::Admin);
    let visitor = &mut Peer::create_user("visitor");
    for index in 0..130 {
        carol.add_members(group, &[visitor.get_contact()], Role::Member).unwrap();
        carol.export();
        carol.remove(group, visitor);
        if index == 1 {
            relay.connect(&mut [carol]);
            save_text(relay, group, bob, "history");
        }
    }
    relay.connect(&mut [carol]);
    let mut admin = Peer::create_user("admin");
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    alice.export();
    relay.connect(&mut [alice, &mut admin]);
    (group, admin)
}

#[test]
fn more_concurrent_keys_than_a_cutoff_lists_mark_nothing() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (group, mut admin) = add_admin_beside_many_keys(relay, [&mut alice, &mut bob, &mut carol]);
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut carol]);
    assert!(has_text(&mut carol, group, "history"));
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn cutoffs_that_exceed_one_event_are_all_authored() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (group, mut admin) = add_admin_beside_many_keys(relay, [&mut alice, &mut bob, &mut carol]);
    let mut users = Vec::from_iter((0..130).map(|index| Peer::create_user(&index.to_string())));
    let contacts = Vec::from_iter(users.iter_mut().map(Peer::get_contact));
    admin.add_members(group, &contacts, Role::Member).unwrap();
    relay.connect(&mut [&mut admin, &mut bob]);
    users.iter_mut().chain([&mut bob]).for_each(|user| admin.remove(group, user));
    relay.connect(&mut [&mut admin]);
    let late = bob.send_text(group, "late");
    admin.deliver(vec![withhold(bob.export(), late).1]);
    assert_eq!(admin.get_late_texts(group), ["late"]);
    assert!(relay.envelopes.iter().all(|envelope| envelope.bytes().len() < 100 << 10));
}

/// Returns a group in which bob has authored several keys while alice was offline.
fn rotate_without_admin(relay: &mut Relay, [alice, bob, carol]: [&mut Peer; 3]) -> GroupId {
    let group = create_group(relay, alice, &mut [bob, carol]);
    for _ in 0..3 {
        bob.send_messages(group, vec![build_message("old"); 500]).unwrap();
    }
    relay.connect(&mut [bob, carol]);
    group
}

fn get_last_text(peer: &mut Peer, group: GroupId) -> Option<String> {
    peer.list_messages(group, None, Order::Descending, 1).unwrap().messages.pop()?.text
}

#[test]
fn message_after_an_offline_removal_sorts_last_although_its_sender_lacks_the_history() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = rotate_without_admin(relay, [&mut alice, &mut bob, &mut carol]);
    alice.remove(group, &mut bob);
    let mut dave = Peer::create_user("dave");
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut alice, &mut dave, Role::Member);
    save_text(relay, group, &mut dave, "new");
    relay.connect(&mut [&mut carol]);
    assert_eq!(get_last_text(&mut carol, group).as_deref(), Some("new"));
}

#[test]
fn message_sorts_last_while_an_offline_removal_has_no_final_cutoff() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = rotate_without_admin(relay, [&mut alice, &mut bob, &mut carol]);
    alice.remove(group, &mut bob);
    let uploads = alice.list_uploads(Class::Control, 0, usize::MAX, usize::MAX).unwrap();
    uploads.into_iter().for_each(|upload| relay.store(upload.envelope));
    save_text(relay, group, &mut carol, "new");
    assert_eq!(carol.get_member_names(group), ["alice", "carol"]);
    assert_eq!(get_last_text(&mut carol, group).as_deref(), Some("new"));
}

#[test]
fn recovered_admin_cuts_off_although_nobody_has_an_old_secret() {
    let relay = &mut Relay::default();
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut bob, mut carol] = ["bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    save_text(relay, group, &mut phone, "alone");
    add_member(relay, group, &mut phone, &mut bob, Role::Member);
    add_member(relay, group, &mut phone, &mut carol, Role::Member);
    let mut laptop = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut laptop, &mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "saved");
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop, &mut carol]);
    bob.send_text(group, "late");
    carol.pull(&mut bob);
    assert_eq!(carol.get_late_texts(group), ["late"]);
}
