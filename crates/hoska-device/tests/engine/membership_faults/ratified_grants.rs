//! A ratification makes a user a member, and gives it no earlier key. Only an admin's call does.

use std::time::Duration;

use hoska_device::sync::store::SyncStore;

use super::*;

/// Returns a group of alice, an admin and bob, and a user who is not in it.
fn create_team(relay: &mut Relay) -> (GroupId, [Peer; 4]) {
    let mut peers = ["alice", "admin", "bob", "joiner"].map(Peer::create_user);
    let [alice, admin, bob, _] = &mut peers;
    let group = create_group(relay, alice, &mut [bob]);
    add_member(relay, group, alice, admin, Role::Admin);
    relay.connect(&mut [bob]);
    (group, peers)
}

/// Alice removes the admin and exports a message. The admin knows neither, and then adds the joiner.
fn add_after_unknown_removal(relay: &mut Relay) -> (GroupId, [Peer; 4]) {
    let (group, mut peers) = create_team(relay);
    let [alice, admin, bob, joiner] = &mut peers;
    alice.remove(group, admin);
    alice.send_text(group, "secret");
    add_member(relay, group, admin, joiner, Role::Member);
    relay.connect(&mut [alice, bob, joiner]);
    (group, peers)
}

#[test]
fn joiner_reads_nothing_from_before_its_addition_until_an_admin_restores_it() {
    let relay = &mut Relay::default();
    let (group, [mut alice, _, mut bob, mut joiner]) = add_after_unknown_removal(relay);
    save_text(relay, group, &mut alice, "welcome");
    relay.connect(&mut [&mut alice, &mut bob, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["welcome"]);
    let summaries =
        [&mut alice, &mut bob, &mut joiner].map(|it| it.get_group_summary(group).unwrap());
    assert_eq!(
        summaries.map(|it| (it.absence_count, it.has_absence)),
        [(1, false), (0, false), (0, true)]
    );
    assert!(bob.restore_absent_users(group).is_err());

    assert_eq!(alice.restore_absent_users(group).unwrap(), [joiner.get_user_id()]);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["secret", "welcome"]);
    assert!(!joiner.get_group_summary(group).unwrap().has_absence);
    assert_eq!(alice.restore_absent_users(group).unwrap(), []);
}

#[test]
fn dismissed_gap_is_restored_only_by_a_readmission() {
    let relay = &mut Relay::default();
    let (group, [mut alice, _, _, mut joiner]) = add_after_unknown_removal(relay);
    alice.dismiss_absence(group, joiner.get_user_id()).unwrap();
    assert_eq!(alice.restore_absent_users(group).unwrap(), []);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), NO_TEXTS);
    alice.readmit_users(group, &[joiner.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["secret"]);
}

#[test]
fn admin_who_reconnects_ratifies_before_it_seals_its_drafts() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, _, mut joiner]) = create_team(relay);
    add_member(relay, group, &mut admin, &mut joiner, Role::Member);
    alice.remove(group, &mut admin);
    let texts = ["one", "two", "three"];
    alice.send_messages(group, texts.map(build_message).into()).unwrap();
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut joiner]);
    assert_eq!(joiner.get_texts(group), texts);
    assert_eq!(alice.get_group(group).unwrap().members_with_absence, []);
}

#[test]
fn member_waits_five_seconds_for_a_ratification_and_then_leaves_a_gap() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, mut bob, mut joiner]) = create_team(relay);
    add_member(relay, group, &mut admin, &mut joiner, Role::Member);
    alice.remove(group, &mut admin);
    forward_export(relay, &mut alice);
    relay.connect(&mut [&mut bob]);
    bob.mark_synced(group);
    let id = bob.queue_draft(group, build_message("missed"));
    let mut find_blocker_after = |elapsed_ms| {
        bob.poll_requests(Duration::from_millis(elapsed_ms)).unwrap();
        bob.mark_synced(group);
        bob.finish_work();
        bob.get_operation(id).unwrap().blocker.map(|blocker| (blocker.kind, blocker.user_ids))
    };
    let blocker = Some((BlockerKind::UndecidedExclusion, vec![joiner.get_user_id()]));
    assert_eq!([0, 4900, 100].map(&mut find_blocker_after), [blocker.clone(), blocker, None]);

    relay.connect(&mut [&mut bob, &mut alice, &mut joiner]);
    assert_eq!(alice.restore_absent_users(group).unwrap(), [joiner.get_user_id()]);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["missed"]);
}

#[test]
fn member_whose_readmission_is_ratified_blocks_nobody() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, mut bob, mut target]) = create_team(relay);
    add_member(relay, group, &mut alice, &mut target, Role::Member);
    alice.remove(group, &mut target);
    save_text(relay, group, &mut alice, "secret");
    relay.connect(&mut [&mut admin, &mut bob]);
    add_member(relay, group, &mut admin, &mut target, Role::Member);
    alice.remove(group, &mut admin);
    bob.pull(&mut alice);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut alice]);
    save_text(relay, group, &mut bob, "welcome");
    relay.connect(&mut [&mut alice, &mut target]);
    assert_eq!(target.get_texts(group), ["welcome"]);
    assert_eq!(alice.get_group(group).unwrap().members_with_absence, []);
}

#[test]
fn ratified_admin_restores_neither_itself_nor_through_an_admin_that_it_adds() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, mut bob, mut accomplice]) = create_team(relay);
    let mut second = Peer::create_user("second");
    alice.remove(group, &mut admin);
    alice.send_text(group, "secret");
    add_member(relay, group, &mut admin, &mut accomplice, Role::Admin);
    relay.connect(&mut [&mut alice, &mut bob, &mut accomplice]);
    add_member(relay, group, &mut accomplice, &mut second, Role::Admin);
    let user_id = accomplice.get_user_id();
    for restorer in [&mut accomplice, &mut second] {
        restorer.finish_sync(group);
        let error = restorer.readmit_users(group, &[user_id]).unwrap_err();
        assert!(error.to_string().contains("has missed those messages too"), "{error}");
    }
    relay.connect(&mut [&mut alice, &mut bob, &mut accomplice, &mut second]);
    assert_eq!(accomplice.get_texts(group), NO_TEXTS);

    assert_eq!(alice.restore_absent_users(group).unwrap(), [user_id]);
    relay.connect(&mut [&mut alice, &mut accomplice]);
    assert_eq!(accomplice.get_texts(group), ["secret"]);
}

#[test]
fn ratified_readmission_by_a_removed_admin_gives_no_message_from_after_that_removal() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, mut bob, mut joiner]) = create_team(relay);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    bob.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    forward_export(relay, &mut bob);
    relay.connect(&mut [&mut alice, &mut admin, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Dropped);

    alice.remove(group, &mut admin);
    alice.send_text(group, "secret");
    admin.readmit_users(group, &[joiner.get_user_id()]).unwrap();
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
    assert_eq!(joiner.get_texts(group), NO_TEXTS);

    assert_eq!(alice.restore_absent_users(group).unwrap(), [joiner.get_user_id()]);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["secret"]);
}

#[test]
fn ratified_readmission_by_a_removed_admin_gives_no_message_from_before_that_admin_joined() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut first_admin, mut bob, mut joiner]) = create_team(relay);
    alice.remove(group, &mut first_admin);
    relay.connect(&mut [&mut alice]);
    first_admin.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    forward_export(relay, &mut first_admin);
    relay.connect(&mut [&mut alice, &mut bob, &mut joiner]);
    save_text(relay, group, &mut alice, "secret");
    let mut admin = Peer::create_user("second admin");
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    assert_eq!(admin.get_texts(group), NO_TEXTS);

    alice.remove(group, &mut admin);
    admin.readmit_users(group, &[joiner.get_user_id()]).unwrap();
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut alice, &mut bob, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
    assert_eq!(joiner.get_texts(group), NO_TEXTS);

    assert_eq!(alice.restore_absent_users(group).unwrap(), [joiner.get_user_id()]);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(joiner.get_texts(group), ["secret"]);
}
