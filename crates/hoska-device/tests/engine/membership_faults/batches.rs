//! Bursts of changes, which share events and keys.

use std::time::Duration;

use hoska_device::Admission;
use hoska_device::sync::store::{LookupOutcome, SyncStore, UploadReport};
use hoska_group::{Author, Notice, Request, RequestKind, RevocationInbox, SharedKey, open_notice};
use hoska_wire::{Class, Envelope};

use super::*;

/// Returns a connected admin, its group and the other members.
fn start_admin() -> (Peer, GroupId, [Peer; 4]) {
    let mut alice = Peer::create_user("alice");
    let mut members = ["bob", "carol", "dave", "erin"].map(Peer::create_user);
    let group = alice.create_group_with(&mut members.each_mut());
    alice.finish_sync(group);
    (alice, group, members)
}

fn list_uploads(peer: &mut Peer) -> Vec<Envelope> {
    let list = |class| peer.list_uploads(class, 0, usize::MAX, usize::MAX).unwrap();
    Class::ALL.into_iter().flat_map(list).map(|upload| upload.envelope).collect()
}

fn answer_uploads(peer: &mut Peer) {
    let uploads = peer.list_uploads(Class::Control, 0, usize::MAX, usize::MAX).unwrap();
    let positions = uploads.iter().map(|upload| upload.position).collect();
    let report = UploadReport { positions, relays: Default::default(), refusal: None };
    peer.record_uploads(&[report]).unwrap();
}

fn count_keys(peer: &mut Peer) -> usize {
    peer.count_feed_entries(|entry| entry.kind == EventKind::Key)
}

/// Returns whether each removal is queued.
fn remove_members(admin: &mut Peer, group: GroupId, members: &mut [Peer]) -> Vec<bool> {
    let mut remove = |member: &mut Peer| admin.remove_in_batch(group, member.get_user_id());
    members.iter_mut().map(|member| remove(member).unwrap()).collect()
}

fn admit_user(admin: &mut Peer, group: GroupId, user: &mut Peer) {
    let mut admission = Admission::parse(&[user.get_contact()]).unwrap();
    admission.lookups.insert(user.get_user_id(), LookupOutcome::Complete);
    admin.admit_members(group, &admission, Role::Member).unwrap();
    admin.finish_work();
}

#[test]
fn removals_during_the_upload_of_a_key_share_the_next_key() {
    let (mut alice, group, mut members) = start_admin();
    let key_count = count_keys(&mut alice);
    assert_eq!(remove_members(&mut alice, group, &mut members[..3]), [false, true, true]);
    alice.mark_synced(group);
    alice.finish_work();
    assert_eq!(alice.get_member_names(group), ["alice", "carol", "dave", "erin"]);

    answer_uploads(&mut alice);
    assert_eq!(alice.get_member_names(group), ["alice", "erin"]);
    assert_eq!(alice.list_pending_exclusions().unwrap().len(), 3);
    alice.finish_batched_removal(group, members[1].get_user_id()).unwrap();
    alice.finish_sync(group);
    assert_eq!(count_keys(&mut alice), key_count + 2);

    alice.send_text(group, "after");
    for (index, member) in members.iter_mut().enumerate() {
        member.pull(&mut alice);
        assert_eq!(has_text(member, group, "after"), index == 3);
        assert_eq!(get_membership(member, group) == Membership::Removed, index != 3);
    }
}

#[test]
fn batched_removal_binds_a_draft_at_a_sync_at_an_export_and_after_a_restart() {
    for (is_exported, is_restarted) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let (mut alice, group, mut members) = start_admin();
        remove_members(&mut alice, group, &mut members[..2]);
        alice.mark_synced(group);
        alice.queue_draft(group, build_message("after"));
        if is_restarted {
            alice = alice.restart("restarted");
        }
        let events = if is_exported {
            alice.export()
        } else {
            alice.mark_synced(group);
            alice.finish_work();
            alice.mark_synced(group);
            alice.finish_work();
            list_uploads(&mut alice)
        };
        for (index, member) in members.iter_mut().enumerate() {
            member.deliver(events.clone());
            assert_eq!(has_text(member, group, "after"), index >= 2);
        }
    }
}

#[test]
fn batched_removal_is_sealed_after_five_seconds_without_an_answer_or_a_sync() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..2]);
    assert!(alice.get_request_delay() <= Some(Duration::from_secs(5)));
    alice.poll_requests(Duration::from_secs(5)).unwrap();
    assert_eq!(alice.get_member_names(group), ["alice", "dave", "erin"]);
}

#[test]
fn draft_that_waits_for_a_sync_does_not_end_a_batch() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..1]);
    alice.queue_draft(group, build_message("after"));
    assert_eq!(remove_members(&mut alice, group, &mut members[1..3]), [true, true]);
}

#[test]
fn other_admin_makes_no_cutoff_until_a_burst_pauses() {
    let (mut alice, group, [mut bob, targets @ ..]) = start_admin();
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    bob.pull(&mut alice);
    bob.finish_sync(group);
    let upload_count = list_uploads(&mut bob).len();
    let wait = |bob: &mut Peer, seconds| {
        bob.poll_requests(Duration::from_secs(seconds)).unwrap();
        bob.mark_synced(group);
        bob.set_history_confirmed(group, true);
        bob.finish_work();
    };
    for mut target in targets {
        alice.remove(group, &mut target);
        bob.deliver(list_uploads(&mut alice));
        wait(&mut bob, 2);
        assert_eq!(list_uploads(&mut bob).len(), upload_count);
    }
    wait(&mut bob, 2);
    assert!(list_uploads(&mut bob).len() > upload_count);
}

#[test]
fn call_that_needs_a_member_does_not_undo_its_batched_removal() {
    for is_leave in [false, true] {
        let (mut alice, group, mut members) = start_admin();
        remove_members(&mut alice, group, &mut members[..2]);
        let user_id = members[1].get_user_id();
        let options = LeaveOptions { successor: Some(user_id), ..LeaveOptions::default() };
        let result = match is_leave {
            true => alice.leave_group(group, &options),
            false => alice.set_role(group, user_id, Role::Admin),
        };
        assert!(result.is_err());
        alice.finish_batched_removal(group, user_id).unwrap();
        alice.finish_sync(group);
        assert_eq!(alice.get_member_names(group), ["alice", "dave", "erin"]);
    }
}

#[test]
fn addition_after_a_restart_gives_no_earlier_draft_to_a_user_with_a_batched_removal() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..2]);
    alice.queue_draft(group, build_message("between"));
    alice = alice.restart("restarted");
    alice.add_members(group, &[members[1].get_contact()], Role::Member).unwrap();
    members[1].pull(&mut alice);
    assert!(!has_text(&mut members[1], group, "between"));
}

#[test]
fn concurrent_promotion_does_not_suspend_a_batched_removal() {
    for is_rename in [false, true] {
        let (mut alice, group, mut members) = start_admin();
        alice.set_role(group, members[2].get_user_id(), Role::Admin).unwrap();
        alice.finish_sync(group);
        let [_, carol, dave, _] = &mut members;
        dave.pull(&mut alice);
        dave.set_role(group, carol.get_user_id(), Role::Admin).unwrap();
        assert!(remove_members(&mut alice, group, &mut members[..2])[1]);
        let [_, carol, dave, _] = &mut members;
        alice.queue_draft(group, build_message("between"));
        alice.receive(dave.export()).unwrap();
        match is_rename {
            true => alice.rename_group(group, "Secret").unwrap(),
            false => alice.add_members(group, &[carol.get_contact()], Role::Admin).unwrap(),
        }
        carol.pull(&mut alice);
        assert!(!has_text(carol, group, "between"));
        assert_eq!(carol.get_group_summary(group).unwrap().name, "Water");
    }
}

#[test]
fn immediate_rename_and_addition_are_hidden_from_a_user_with_a_batched_removal() {
    for is_rename in [false, true] {
        let (mut alice, group, mut members) = start_admin();
        remove_members(&mut alice, group, &mut members[..2]);
        let contacts = [Peer::create_user("frank").get_contact()];
        match is_rename {
            true => alice.rename_group(group, "Secret").unwrap(),
            false => alice.add_members(group, &contacts, Role::Member).unwrap(),
        }
        members[1].pull(&mut alice);
        assert_eq!(members[1].get_group_summary(group).unwrap().name, "Water");
        assert!(!members[1].get_member_names(group).contains(&"frank".to_owned()));
    }
}

#[test]
fn key_request_of_a_user_with_a_batched_removal_gets_no_secret() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..2]);
    alice.mark_synced(group);
    let feed = alice.read_feed(0, MAX_PAGE_LENGTH).unwrap();
    let ids = feed.iter().filter(|it| it.kind == EventKind::Key).map(|it| it.event_id).collect();
    let carol = &mut members[1];
    let requester = Author { user: carol.get_user_id(), device: carol.get_device_id() };
    let (kind, introduction) = (RequestKind::Keys, Vec::new());
    let request = Request { kind, requester, attempt: 12, ids, introduction };
    alice.handle_broadcast(group, &request.encode()).unwrap();
    let (secrets, mut keys) = (carol.read_secrets(), Vec::new());
    for envelope in list_uploads(&mut alice) {
        if let Ok(Notice::KeyShare { keys: shared, .. }) =
            open_notice(&envelope, &secrets).map(|it| it.notice)
        {
            keys.extend(shared);
        }
    }
    assert!(!keys.is_empty() && keys.iter().all(|(_, key)| matches!(key, SharedKey::Control(_))));
}

#[test]
fn removal_is_not_batched_without_a_connection() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..1]);
    let inbox = alice.get_inbox();
    alice.set_control_synced(inbox, false);
    assert_eq!(remove_members(&mut alice, group, &mut members[1..3]), [false, false]);
}

#[test]
fn addition_after_a_batched_removal_of_its_user_follows_that_removal() {
    let (mut alice, group, mut members) = start_admin();
    remove_members(&mut alice, group, &mut members[..2]);
    admit_user(&mut alice, group, &mut members[1]);
    alice.finish_sync(group);
    alice.finish_batched_removal(group, members[1].get_user_id()).unwrap();
    assert_eq!(alice.get_member_names(group), ["alice", "carol", "dave", "erin"]);
    let removal_count = alice.count_feed_entries(|entry| {
        let mut changes = entry.membership.iter().flat_map(|it| &it.changes);
        changes.any(|change| change.action == MembershipAction::Remove)
    });
    assert_eq!(removal_count, 2);
}

#[test]
fn batched_removal_fails_if_its_admin_is_removed_meanwhile() {
    let (mut alice, group, [mut bob, carol, dave, _]) = start_admin();
    alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
    bob.pull(&mut alice);
    bob.finish_sync(group);
    let mut targets = [carol, dave];
    assert_eq!(remove_members(&mut bob, group, &mut targets), [false, true]);
    alice.remove(group, &mut bob);
    bob.pull(&mut alice);
    assert!(bob.finish_batched_removal(group, targets[1].get_user_id()).is_err());
}

#[test]
fn additions_during_the_upload_of_a_key_share_the_next_key_and_overtake_no_draft() {
    let (mut alice, group, _) = start_admin();
    let mut joiners = ["frank", "grace", "heidi", "ivan"].map(Peer::create_user);
    let key_count = count_keys(&mut alice);
    joiners[..3].iter_mut().for_each(|joiner| admit_user(&mut alice, group, joiner));
    assert_eq!(alice.get_group(group).unwrap().queued_changes.len(), 2);
    alice.queue_draft(group, build_message("between"));
    admit_user(&mut alice, group, &mut joiners[3]);
    answer_uploads(&mut alice);
    alice.finish_work();
    assert_eq!(alice.get_member_names(group).len(), 9);
    assert_eq!(count_keys(&mut alice), key_count + 3);
    for (index, joiner) in joiners.iter_mut().enumerate() {
        joiner.deliver(list_uploads(&mut alice));
        assert_eq!(get_membership(joiner, group), Membership::Member);
        assert_eq!(has_text(joiner, group, "between"), index < 3);
    }
}

#[test]
fn addition_of_a_user_whose_lookup_finds_only_links_takes_one_key() {
    let (mut alice, group, _) = start_admin();
    let mut frank = Peer::create_user("frank");
    frank.link_sibling("laptop");
    let contact: hoska_group::Contact = frank.get_contact().parse().unwrap();
    let mut relay = Relay::default();
    relay.connect(&mut [&mut frank]);
    relay.look_up_logs(&mut alice, &RevocationInbox::new(&contact.log));
    let key_count = count_keys(&mut alice);
    admit_user(&mut alice, group, &mut frank);
    assert_eq!(count_keys(&mut alice), key_count + 1);
}

#[test]
fn concurrent_removals_by_connected_admins_take_one_merging_key() {
    let (mut alice, group, [mut bob, mut carol, dave, erin]) = start_admin();
    let mut frank = Peer::create_user("frank");
    alice.add_members(group, &[frank.get_contact()], Role::Member).unwrap();
    alice.add_members(group, &[bob.get_contact(), carol.get_contact()], Role::Admin).unwrap();
    alice.finish_sync(group);
    let events = alice.export();
    let mut admins = [alice, bob, carol];
    for admin in &mut admins {
        admin.deliver(events.clone());
        admin.mark_synced(group);
    }
    let key_count = count_keys(&mut admins[0]);
    for (admin, mut target) in admins.iter_mut().zip([dave, erin, frank]) {
        admin.remove(group, &mut target);
    }
    for _ in 0..3 {
        let events = admins.each_mut().map(list_uploads).concat();
        for admin in &mut admins {
            admin.deliver(events.clone());
            admin.mark_synced(group);
            admin.set_history_confirmed(group, true);
            admin.finish_work();
        }
    }
    for admin in &mut admins {
        assert_eq!(count_keys(admin), key_count + 4);
        let has_cutoff = |entry: &FeedEntry| {
            let mut changes = entry.membership.iter().flat_map(|it| &it.changes);
            changes.any(|change| change.action == MembershipAction::Cutoff)
        };
        assert!(admin.count_feed_entries(has_cutoff) > 0);
    }
}
