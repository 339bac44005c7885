//! What a device seals without evidence from relays, and how it says so.

use std::time::{Duration, UNIX_EPOCH};

use hoska_device::Admission;
use hoska_device::Environment;
use hoska_device::model::*;
use hoska_device::sync::store::{LookupOutcome, SyncStore, SyncTime};

use hoska_group::{Author, Notice, Request, RequestKind, SharedKey, open_notice};

use crate::support::{Peer, build_environment, build_message};

/// Returns a group, its admin and a member.
fn create_pair(setting: UnsyncedSealing) -> (GroupId, Peer, Peer) {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.set_unsynced_sealing(group, setting).unwrap();
    alice.finish_sync(group);
    bob.pull(&mut alice);
    bob.finish_sync(group);
    (group, alice, bob)
}

fn disconnect(peer: &mut Peer, group: GroupId) {
    [peer.get_inbox(), group].into_iter().for_each(|topic| peer.set_control_synced(topic, false));
}

/// The reachable relays have answered, and no quorum has.
fn sync_by_timeout(peer: &mut Peer, group: GroupId) {
    disconnect(peer, group);
    for topic in [peer.get_inbox(), group] {
        SyncStore::set_control_synced(&mut **peer, topic, true);
        peer.set_sync_time(topic, Some(SyncTime::MAX));
    }
    peer.finish_work();
}

fn find_blocker(peer: &mut Peer, group: GroupId) -> Option<(BlockerKind, bool)> {
    let blocker = peer.get_group_summary(group).unwrap().sealing_blocker;
    blocker.map(|blocker| (blocker.kind, blocker.is_held))
}

fn queue_addition(admin: &mut Peer, group: GroupId, joiner: &mut Peer) {
    let admission = Admission::parse(&[joiner.get_contact()]).unwrap();
    admin.admit_members(group, &admission, Role::Member).unwrap();
    admin.finish_work();
}

fn finish_lookup(peer: &mut Peer, user: &mut Peer, outcome: LookupOutcome) {
    peer.finish_lookups(&[(user.get_user_id(), outcome)].into()).unwrap();
    peer.finish_work();
}

#[test]
fn only_a_message_without_evidence_is_marked_and_has_the_time_of_the_last_sync() {
    let (group, _, bob) = create_pair(UnsyncedSealing::Allow);
    let open_at = |peer: Peer, seconds| {
        let clock = Box::new(move || UNIX_EPOCH + Duration::from_secs(seconds));
        let environment = Environment { clock, ..build_environment(&format!("at {seconds}")) };
        Peer::open_with_environment(peer.close(), environment)
    };
    let mut bob = open_at(bob, 100);
    bob.mark_synced(group);
    let confirmed = bob.queue_draft(group, build_message("confirmed"));
    let mut bob = open_at(bob, 200);
    let exported = bob.queue_draft(group, build_message("exported"));
    assert_eq!(find_blocker(&mut bob, group), Some((BlockerKind::Unsynced, false)));
    assert_eq!(bob.get_operation(exported).unwrap().error, None);
    bob.export();
    let timed_out = bob.queue_draft(group, build_message("timed out"));
    sync_by_timeout(&mut bob, group);

    let operations = [confirmed, exported, timed_out].map(|id| bob.get_operation(id).unwrap());
    let marks = operations.map(|it| (it.sealed_unsynced, it.last_sync_ms));
    assert_eq!(marks, [(false, None), (true, Some(100_000)), (true, Some(100_000))]);
    let marks = Vec::from_iter(bob.get_messages(group).iter().map(|it| it.sealed_unsynced));
    assert_eq!(marks, [false, true, true]);
}

#[test]
fn held_draft_survives_an_export_and_a_timeout_and_excludes_the_removed_member() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Hold);
    let mut target = Peer::create_user("target");
    queue_addition(&mut alice, group, &mut target);
    alice.finish_sync(group);
    [&mut bob, &mut target].into_iter().for_each(|peer| peer.pull(&mut alice));
    [&mut alice, &mut bob].into_iter().for_each(|peer| disconnect(peer, group));
    alice.remove(group, &mut target);
    assert_eq!(alice.get_member_names(group), ["alice", "bob"]);

    let id = bob.queue_draft(group, build_message("secret"));
    bob.export();
    sync_by_timeout(&mut bob, group);
    assert_eq!(find_blocker(&mut bob, group), Some((BlockerKind::Unsynced, true)));
    assert!(bob.get_operation(id).unwrap().error.is_some());

    bob.pull(&mut alice);
    bob.finish_sync(group);
    let operation = bob.get_operation(id).unwrap();
    assert_eq!((operation.state, operation.sealed_unsynced), (OperationState::Sealed, false));
    target.pull(&mut bob);
    assert!(target.get_texts(group).is_empty());
}

#[test]
fn member_accepts_an_admins_release_without_relays() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Hold);
    [&mut alice, &mut bob].into_iter().for_each(|peer| disconnect(peer, group));
    bob.queue_draft(group, build_message("help"));
    assert!(bob.set_unsynced_sealing(group, UnsyncedSealing::Allow).is_err());
    alice.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    alice.queue_draft(group, build_message("switched"));
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["switched"]);
    assert_eq!(get_setting(&mut bob, group), UnsyncedSealing::Allow);
    assert_eq!(find_blocker(&mut bob, group), Some((BlockerKind::Unsynced, true)));
    bob.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    alice.pull(&mut bob);
    assert_eq!(alice.get_texts(group), ["switched", "help"]);
}

#[test]
fn release_counts_after_a_later_sync_with_a_quorum() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Hold);
    alice.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    let is_held = |bob: &mut Peer| {
        disconnect(bob, group);
        let id = bob.queue_draft(group, build_message("help"));
        bob.export();
        bob.get_operation(id).unwrap().state == OperationState::Queued
    };
    // The round that is current when the release arrives may precede the removal of its author.
    bob.pull(&mut alice);
    bob.finish_work();
    assert!(is_held(&mut bob));
    sync_by_timeout(&mut bob, group);
    let mut bob = Peer::open_with_environment(bob.close(), build_environment("restarted"));
    assert!(is_held(&mut bob));
    bob.finish_sync(group);
    assert!(!is_held(&mut bob));
}

#[test]
fn hold_wins_over_a_concurrent_setting() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Allow);
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    bob.pull(&mut alice);
    bob.set_unsynced_sealing(group, UnsyncedSealing::Hold).unwrap();
    // The second setting is deeper than bob's.
    (0..2).for_each(|_| alice.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap());
    alice.pull(&mut bob);
    assert_eq!(get_setting(&mut alice, group), UnsyncedSealing::Hold);
}

#[test]
fn held_group_exports_no_addition_rename_or_history() {
    let (group, mut alice, _) = create_pair(UnsyncedSealing::Hold);
    alice.send_text(group, "history");
    disconnect(&mut alice, group);
    let mut joiner = Peer::create_user("joiner");
    alice.request_rename(group, "Fuel").unwrap();
    alice.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    let mut sibling = alice.link_sibling("sibling");
    sibling.pull(&mut alice);
    assert_eq!(alice.get_member_names(group), ["alice", "bob"]);
    assert_eq!(alice.get_group_summary(group).unwrap().name, "Water");
    assert!(sibling.get_texts(group).is_empty());

    alice.finish_sync(group);
    sibling.pull(&mut alice);
    assert_eq!(sibling.get_member_names(group), ["alice", "bob", "joiner"]);
    assert_eq!(sibling.get_group_summary(group).unwrap().name, "Fuel");
    assert_eq!(sibling.get_texts(group), ["history"]);
}

#[test]
fn slow_lookup_delays_only_its_grant_and_later_drafts_until_an_override() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Hold);
    let mut joiner = Peer::create_user("joiner");
    disconnect(&mut alice, group);
    alice.queue_draft(group, build_message("before"));
    queue_addition(&mut alice, group, &mut joiner);
    let id = alice.queue_draft(group, build_message("after"));
    [alice.get_inbox(), group].into_iter().for_each(|topic| alice.set_control_synced(topic, true));
    alice.finish_work();
    // The outage has outdated the lookups for the unsaved creation.
    let creation = [alice.get_user_id(), bob.get_user_id()].map(|it| (it, LookupOutcome::Complete));
    alice.finish_lookups(&creation.into()).unwrap();
    alice.finish_work();
    assert_eq!(alice.get_texts(group), ["before"]);
    let blocker = alice.get_operation(id).unwrap().blocker.unwrap();
    assert_eq!(
        (blocker.kind, &blocker.user_ids[..]),
        (BlockerKind::IncompleteLookup, &[joiner.get_user_id()][..])
    );

    alice.override_lookups(group, &blocker.user_ids).unwrap();
    alice.finish_work();
    assert_eq!(alice.get_texts(group), ["before", "after"]);
    joiner.pull(&mut alice);
    assert_eq!(joiner.get_texts(group), ["after"]);
    assert_eq!(alice.list_unchecked_users().unwrap().len(), 1, "the lookup must continue");
}

#[test]
fn lookup_that_relays_cannot_complete_marks_messages_or_holds_the_grant() {
    for setting in [UnsyncedSealing::Allow, UnsyncedSealing::Hold] {
        let ((group, mut alice, _), mut joiner) =
            (create_pair(setting), Peer::create_user("joiner"));
        queue_addition(&mut alice, group, &mut joiner);
        let id = alice.queue_draft(group, build_message("welcome"));
        finish_lookup(&mut alice, &mut joiner, LookupOutcome::Partial);
        let is_held = setting == UnsyncedSealing::Hold;
        assert_eq!(
            find_blocker(&mut alice, group),
            is_held.then_some((BlockerKind::IncompleteLookup, true))
        );
        finish_lookup(&mut alice, &mut joiner, LookupOutcome::Complete);
        let operation = alice.get_operation(id).unwrap();
        assert_eq!(
            (operation.state, operation.sealed_unsynced),
            (OperationState::Sealed, !is_held)
        );
    }
}

#[test]
fn further_removal_lets_the_round_for_the_outbox_finish_and_is_reviewed_after_a_new_one() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    alice.finish_sync(group);
    let restarts_round = |alice: &mut Peer| alice.take_changes().stale_topics.contains(&group);
    let count_cutoffs = |alice: &mut Peer| {
        alice.count_feed_entries(|entry| {
            let mut changes = entry.membership.iter().flat_map(|event| &event.changes);
            changes.any(|change| change.action == MembershipAction::Cutoff)
        })
    };
    alice.remove(group, &mut bob);
    assert!(restarts_round(&mut alice));
    alice.queue_draft(group, build_message("waiting"));
    alice.remove(group, &mut carol);
    assert!(!restarts_round(&mut alice));

    alice.mark_synced(group);
    alice.set_history_confirmed(group, true);
    alice.finish_work();
    assert_eq!(alice.get_texts(group), ["waiting"]);
    assert_eq!((restarts_round(&mut alice), count_cutoffs(&mut alice)), (true, 0));
    alice.finish_sync(group);
    assert_eq!(count_cutoffs(&mut alice), 1);
}

/// Returns a group and its admin, which has removed a member while a grant waits for its lookup.
fn remove_during_a_lookup() -> (GroupId, Peer) {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Allow);
    let admission = Admission::parse(&[Peer::create_user("carol").get_contact()]).unwrap();
    alice.admit_members(group, &admission, Role::Member).unwrap();
    alice.take_changes();
    alice.remove(group, &mut bob);
    alice.finish_work();
    assert_eq!(alice.get_member_names(group), ["alice"]);
    assert!(!alice.take_changes().stale_topics.contains(&group));
    (group, alice)
}

#[test]
fn removal_is_reviewed_after_the_grant_that_waits_for_its_lookup() {
    let (group, mut alice) = remove_during_a_lookup();
    let user = alice.list_unchecked_users().unwrap()[0].user_id();
    alice.finish_lookups(&[(user, LookupOutcome::Partial)].into()).unwrap();
    alice.finish_work();
    // The grant now waits for the upload of the removal's key, until its batch ends.
    assert!(!alice.take_changes().stale_topics.contains(&group));
    alice.poll_requests(Duration::from_secs(5)).unwrap();
    alice.finish_work();
    assert_eq!(alice.get_member_names(group), ["alice", "carol"]);
    assert!(alice.take_changes().stale_topics.contains(&group));
}

#[test]
fn lookup_that_never_ends_postpones_a_review_for_a_bounded_time() {
    let (group, mut alice) = remove_during_a_lookup();
    alice.poll_requests(Duration::from_secs(8)).unwrap();
    assert!(alice.take_changes().stale_topics.contains(&group));
}

#[test]
fn key_request_gets_the_secret_once_the_holder_has_a_permit() {
    let (group, mut alice, mut bob) = create_pair(UnsyncedSealing::Hold);
    let id = alice.send_text(group, "text");
    let ids = Vec::from_iter(alice.load_envelopes(&[id]).unwrap()[0].header().key_id());
    let requester = Author { user: bob.get_user_id(), device: bob.get_device_id() };
    let request =
        Request { kind: RequestKind::Keys, requester, attempt: 12, ids, introduction: Vec::new() };
    let secrets = bob.read_secrets();
    let answers_with_secret = |alice: &mut Peer| {
        let sequence = alice.get_feed_sequence();
        alice.handle_broadcast(group, &request.encode()).unwrap();
        let entry = alice.read_feed(sequence, 1).unwrap().pop()?;
        let envelope = alice.load_envelopes(&[entry.event_id]).unwrap().pop()?;
        let Notice::KeyShare { keys, .. } = open_notice(&envelope, &secrets).ok()?.notice else {
            return None;
        };
        Some(matches!(keys[0].1, SharedKey::Secret(_)))
    };
    sync_by_timeout(&mut alice, group);
    assert_eq!(answers_with_secret(&mut alice), Some(false));
    alice.mark_synced(group);
    assert_eq!(answers_with_secret(&mut alice), Some(true));
}

/// Returns a group with the setting `allow`, its creator, a second admin and a member.
fn create_group_with_two_admins() -> (GroupId, [Peer; 3]) {
    let (group, mut alice, mut member) = create_pair(UnsyncedSealing::Allow);
    let mut admin = Peer::create_user("admin");
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    alice.finish_sync(group);
    [&mut admin, &mut member].into_iter().for_each(|peer| peer.pull(&mut alice));
    [&mut alice, &mut member].into_iter().for_each(|peer| disconnect(peer, group));
    (group, [alice, admin, member])
}

fn get_setting(peer: &mut Peer, group: GroupId) -> UnsyncedSealing {
    peer.get_group(group).unwrap().unsynced_sealing
}

#[test]
fn hold_outlasts_a_stale_removal_of_its_author_until_an_admin_ends_it() {
    let (group, [mut alice, mut admin, mut member]) = create_group_with_two_admins();
    admin.set_unsynced_sealing(group, UnsyncedSealing::Hold).unwrap();
    member.pull(&mut admin);
    member.queue_draft(group, build_message("held"));
    alice.remove(group, &mut admin);
    member.pull(&mut alice);
    alice.pull(&mut member);
    assert!(alice.get_texts(group).is_empty());

    alice.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    member.pull(&mut alice);
    assert_eq!(get_setting(&mut member, group), UnsyncedSealing::Allow);
    member.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    alice.pull(&mut member);
    assert_eq!(alice.get_texts(group), ["held"]);
}

#[test]
fn ratified_setting_of_a_removed_admin_ends_no_hold() {
    let (group, [mut alice, mut admin, _]) = create_group_with_two_admins();
    alice.set_unsynced_sealing(group, UnsyncedSealing::Hold).unwrap();
    admin.pull(&mut alice);
    alice.remove(group, &mut admin);
    admin.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    admin.rename_group(group, "Ratified").unwrap();
    alice.pull(&mut admin);
    alice.finish_sync(group);
    assert_eq!(alice.get_group_summary(group).unwrap().name, "Ratified");
    assert_eq!(get_setting(&mut alice, group), UnsyncedSealing::Hold);
}

#[test]
fn successor_group_has_the_setting_of_its_predecessor() {
    for setting in [UnsyncedSealing::Allow, UnsyncedSealing::Hold] {
        let (group, mut alice, mut bob) = create_pair(setting);
        let contacts = vec![alice.get_contact()];
        let successor = NewGroup { contacts, predecessor: Some(group), ..NewGroup::default() };
        let successor = bob.create_group(&successor).unwrap();
        alice.pull(&mut bob);
        assert_eq!(get_setting(&mut alice, successor), setting);
    }
}

#[test]
fn removed_admin_does_not_release_the_draft_of_a_member_who_lacks_the_removal() {
    let (group, [mut alice, mut admin, mut member]) = create_group_with_two_admins();
    alice.set_unsynced_sealing(group, UnsyncedSealing::Hold).unwrap();
    [&mut admin, &mut member].into_iter().for_each(|peer| peer.pull(&mut alice));
    alice.remove(group, &mut admin);
    member.queue_draft(group, build_message("held"));
    admin.set_unsynced_sealing(group, UnsyncedSealing::Allow).unwrap();
    member.pull(&mut admin);
    admin.pull(&mut member);
    assert!(admin.get_texts(group).is_empty(), "the removed admin reads the held draft");
}

#[test]
fn removed_admin_does_not_end_a_hold_by_making_it_void() {
    let (group, [mut alice, mut senior, mut member]) = create_group_with_two_admins();
    let mut junior = Peer::create_user("junior");
    alice.add_members(group, &[junior.get_contact()], Role::Admin).unwrap();
    alice.finish_sync(group);
    [&mut senior, &mut junior].into_iter().for_each(|peer| peer.pull(&mut alice));
    junior.set_unsynced_sealing(group, UnsyncedSealing::Hold).unwrap();
    [&mut alice, &mut member].into_iter().for_each(|peer| peer.pull(&mut junior));
    alice.remove(group, &mut senior);
    // Its cutoff is final without the setting, so nobody ratifies that.
    senior.remove(group, &mut junior);
    senior.finish_sync(group);
    member.queue_draft(group, build_message("held"));
    member.pull(&mut senior);
    assert_eq!(get_setting(&mut member, group), UnsyncedSealing::Allow);
    senior.pull(&mut member);
    assert!(senior.get_texts(group).is_empty(), "the removed admin reads the held draft");
}

/// An expected failure: the lookup for a sealed grant delays all work of its group.
#[test]
#[should_panic(expected = "the revocation waits for the lookup")]
fn revocation_enters_a_group_during_the_slow_lookup_for_an_exported_addition() {
    let (group, mut alice, _) = create_pair(UnsyncedSealing::Allow);
    let phone_id = alice.link_sibling("phone").get_device_id();
    alice.finish_sync(group);
    disconnect(&mut alice, group);
    alice.add_members(group, &[Peer::create_user("joiner").get_contact()], Role::Member).unwrap();
    alice.export();
    let sequence = alice.get_feed_sequence();
    alice.revoke_device(phone_id).unwrap();
    [alice.get_inbox(), group].into_iter().for_each(|topic| alice.set_control_synced(topic, true));
    alice.finish_work();
    let has_key = |entry: &FeedEntry| entry.sequence > sequence && entry.kind == EventKind::Key;
    assert!(alice.count_feed_entries(has_key) > 0, "the revocation waits for the lookup");
}
