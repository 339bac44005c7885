//! Drafts, grants and leaves that are sealed long after their calls.

use hoska_device::Engine;
use hoska_wire::Class;
use tempfile::TempDir;

use super::*;

#[test]
fn grant_queued_before_a_removal_does_not_undo_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    bob.queue_draft(group, build_message("offline"));
    bob.add_members(group, &[mallory.get_contact()], Role::Member).unwrap();
    add_member(relay, group, &mut alice, &mut mallory, Role::Member);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut alice, "secret");
    relay.connect(&mut [&mut mallory]);
    assert!(!has_text(&mut mallory, group, "secret"));
}

#[test]
fn restored_backup_does_not_repeat_a_queued_grant_after_a_removal() {
    let relay = &mut Relay::default();
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    alice.queue_draft(group, build_message("offline"));
    alice.add_members(group, &[mallory.get_contact()], Role::Member).unwrap();
    let mut restored = alice.restore_backup("restored");
    relay.connect(&mut [&mut alice, &mut mallory]);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut restored]);
    save_text(relay, group, &mut restored, "secret");
    relay.connect(&mut [&mut mallory]);
    assert!(!has_text(&mut mallory, group, "secret"));
}

#[test]
fn draft_after_a_queued_grant_follows_it_when_an_earlier_draft_is_discarded() {
    let relay = &mut Relay::default();
    let [mut alice, mut carol] = ["alice", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    let draft = alice.queue_draft(group, build_message("typo"));
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    alice.discard_operation(draft).unwrap();
    alice.queue_draft(group, build_message("welcome"));
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_texts(group), ["welcome"]);
}

#[test]
fn queued_grant_still_adds_the_users_that_nobody_has_removed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    bob.queue_draft(group, build_message("offline"));
    bob.add_members(group, &[carol.get_contact(), mallory.get_contact()], Role::Member).unwrap();
    add_member(relay, group, &mut alice, &mut mallory, Role::Member);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.get_member_names(group), ["alice", "bob", "carol"]);
    let [failed] = &bob.get_group(group).unwrap().queued_changes[..] else { panic!("not one row") };
    assert!(failed.name == "mallory" && failed.error.is_some());

    bob.queue_draft(group, build_message("offline again"));
    add_member(relay, group, &mut bob, &mut mallory, Role::Member);
    assert_eq!(get_membership(&mut mallory, group), Membership::Member);
}

#[test]
fn restored_backup_does_not_repeat_a_queued_leave_after_a_readmission() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    bob.queue_draft(group, build_message("goodbye"));
    leave_group(&mut bob, group);
    let mut restored = bob.open_snapshot("restored");
    relay.connect(&mut [&mut bob, &mut alice]);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    relay.connect(&mut [&mut restored, &mut alice]);
    assert_eq!(alice.get_member_names(group), ["alice", "bob"]);
    assert_eq!(restored.get_group(group).unwrap().queued_changes, []);
}

#[test]
fn restored_backup_does_not_send_an_old_draft_to_a_later_joiner() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    let operation_id = alice.queue_draft(group, build_message("before the grant"));
    let [backup, directory] = [(); 2].map(|()| TempDir::new().unwrap());
    alice.copy_store(backup.path()).unwrap();
    add_member(relay, group, &mut alice, &mut bob, Role::Member);

    Engine::restore_backup(backup.path(), directory.path(), |_| unreachable!()).unwrap();
    let mut restored = Peer::open(directory, "restored");
    restored.queue_draft(group, build_message("after the restore"));
    let control = relay.envelopes.iter().filter(|event| event.header().class == Class::Control);
    restored.deliver(control.cloned().collect());
    restored.mark_synced(group);
    restored.finish_work();
    relay.connect(&mut [&mut restored, &mut bob]);
    assert_eq!(bob.get_texts(group), ["after the restore"]);
    let expected = alice.get_operation(operation_id).unwrap().event_id;
    assert_eq!(restored.get_operation(operation_id).unwrap().event_id, expected);
}

#[test]
fn draft_between_a_removal_and_a_regrant_is_not_read_by_their_target() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.remove(group, &mut bob);
    alice.queue_draft(group, build_message("about bob"));
    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(get_membership(&mut bob, group), Membership::Member);
    assert!(!has_text(&mut bob, group, "about bob"));
}
