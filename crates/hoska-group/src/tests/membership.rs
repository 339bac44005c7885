//! Grants, removals and leaves, concurrent and backdated.

use hoska_wire::Topic;

use super::{Device, assert_refused, create_members, promote};
use crate::*;

#[test]
fn creator_is_admin_and_initial_contacts_are_members() {
    let [alice, bob] = create_members(["alice", "bob"]);
    let get_role =
        |device: &Device| bob.group().get_current_view().find_member(device.user()).unwrap().role;
    assert_eq!((get_role(&alice), get_role(&bob)), (Role::Admin, Role::Member));
}

#[test]
fn repeated_contacts_are_merged() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Device::new);
    let (alice_copy, stale_bob, tablet) = (alice.clone(), bob.clone(), bob.link_sibling());
    let authored = alice.create_group(&[&stale_bob, &alice_copy, &bob]);
    assert_eq!(alice.list_member_names(), ["alice", "bob"]);
    assert!(alice.group().is_live(tablet.author()));
    assert_eq!(authored.events[1].iter_invitations().count(), 3);
}

#[test]
fn member_cannot_grant_or_remove() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    assert_refused(bob.grant(&Device::new("carol"), Role::Member), Rejection::NotAdmin);
    assert_refused(bob.remove(&alice), Rejection::NotAdmin);
}

#[test]
fn admin_removes_only_members_and_junior_admins() {
    let [mut alice, mut bob, mut carol, dave] = create_members(["alice", "bob", "carol", "dave"]);
    promote(&mut alice, &mut bob);
    promote(&mut alice, &mut carol);
    bob.pull(&alice);
    assert_refused(bob.remove(&alice), Rejection::Outranked(alice.user()));
    assert_refused(carol.remove(&bob), Rejection::Outranked(bob.user()));
    assert_refused(bob.remove(&bob.clone()), Rejection::Outranked(bob.user()));
    bob.remove(&carol).unwrap();
    bob.remove(&dave).unwrap();
    assert_refused(bob.remove(&dave), Rejection::NotMember(dave.user()));
    assert_eq!(bob.list_member_names(), ["alice", "bob"]);
}

#[test]
fn promoted_founding_member_does_not_outrank_its_promoter() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut carol = Device::new("carol");
    promote(&mut alice, &mut carol);
    promote(&mut carol, &mut bob);
    assert_refused(bob.remove(&carol), Rejection::Outranked(carol.user()));
    carol.remove(&bob).unwrap();
}

#[test]
fn removal_stands_although_its_author_was_concurrently_removed() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    bob.remove(&carol).unwrap();
    alice.pull(&bob);
    assert_eq!(alice.list_member_names(), ["alice"]);
}

#[test]
fn removal_ends_a_concurrent_grant_but_not_a_later_one() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.grant(&carol, Role::Admin).unwrap();
    bob.remove(&carol).unwrap();
    alice.pull(&bob);
    assert_eq!(alice.list_member_names(), ["alice", "bob"]);
    alice.grant(&carol, Role::Member).unwrap();
    assert_eq!(alice.list_member_names(), ["alice", "bob", "carol"]);
}

#[test]
fn removed_admin_cannot_backdate_a_grant_for_an_accomplice() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    promote(&mut alice, &mut bob);
    bob.grant(&Device::new("carol"), Role::Member).unwrap();
    alice.pull(&bob);
    alice.remove(&bob).unwrap();

    let mut mallory = Device::new("mallory");
    promote(&mut bob, &mut mallory);
    mallory.grant(&Device::new("oscar"), Role::Member).unwrap();
    alice.pull(&mallory);
    assert!(alice.held.is_empty(), "void events apply");
    assert_eq!(alice.list_member_names(), ["alice", "carol"]);
}

#[test]
fn one_regrant_ends_the_damage_of_a_removed_admin_and_its_accomplices() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    let mut first_attempt = bob.back_up();
    first_attempt.remove(&carol).unwrap();
    alice.pull(&first_attempt);
    alice.grant(&carol, Role::Member).unwrap();

    let (mut second_attempt, mut mallory) = (bob.back_up(), Device::new("mallory"));
    second_attempt.remove(&carol).unwrap();
    promote(&mut bob, &mut mallory);
    mallory.remove(&carol).unwrap();
    alice.pull(&second_attempt);
    alice.pull(&mallory);
    assert_eq!(alice.list_member_names(), ["alice", "carol"]);
}

#[test]
fn backdated_leave_does_not_end_a_readmission() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut backup = bob.back_up();
    bob.leave().unwrap();
    alice.pull(&bob);
    alice.grant(&bob, Role::Member).unwrap();
    backup.leave().unwrap();
    alice.pull(&backup);
    assert_eq!(alice.list_member_names(), ["alice", "bob"]);
}

#[test]
fn leave_ends_a_concurrent_promotion() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    alice.grant(&bob, Role::Admin).unwrap();
    bob.leave().unwrap();
    alice.pull(&bob);
    assert_eq!(alice.list_member_names(), ["alice"]);
}

#[test]
fn readmitted_admin_does_not_reactivate_its_void_grants() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    bob.grant(&Device::new("mallory"), Role::Member).unwrap();
    alice.grant(&bob, Role::Admin).unwrap();
    alice.pull(&bob);
    assert_eq!(alice.list_member_names(), ["alice", "bob"]);
}

#[test]
fn removed_member_cannot_author_once_it_knows() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let authored = alice.remove(&bob).unwrap();
    bob.receive(&authored.events);
    assert_eq!(bob.list_member_names(), ["alice"], "the removal is under the old key");
    assert_refused(bob.try_send("hello", None), Rejection::NotLive);
    assert_refused(bob.leave(), Rejection::NotLive);
}

#[test]
fn creator_needs_the_recovery_key_to_leave() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let leave_with = |device: &mut Device, key: RecoveryKey| {
        device.commit(|group, local, rng| group.leave(local, Vec::new(), Some(&key), rng))
    };
    assert_refused(alice.leave(), Rejection::RecoveryKeyRequired);
    assert_refused(
        leave_with(&mut alice, bob.recovery_key.clone()),
        Rejection::RecoveryKeyRequired,
    );
    let recovery_key = alice.recovery_key.clone();
    leave_with(&mut alice, recovery_key).unwrap();
    bob.pull(&alice);
    assert_eq!(bob.list_member_names(), ["bob"]);
}

#[test]
fn direct_conversation_has_two_fixed_users() {
    let [mut alice, mut bob, carol] = ["alice", "bob", "carol"].map(Device::new);
    let info = GroupInfo { is_direct: true, ..GroupInfo::default() };
    assert_refused(
        alice.try_create_group(info.clone(), &[&bob, &carol]),
        Rejection::DirectConversation,
    );
    alice.try_create_group(info, &[&bob]).unwrap();
    assert_refused(alice.grant(&carol, Role::Member), Rejection::DirectConversation);
    assert_refused(alice.remove(&bob), Rejection::DirectConversation);
    bob.pull(&alice);
    bob.leave().unwrap();
    alice.pull(&bob);
    alice.grant(&bob, Role::Member).unwrap();
    assert_eq!(alice.list_member_names(), ["alice", "bob"]);
}

#[test]
fn successor_group_names_its_predecessor() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Device::new);
    let info =
        GroupInfo { name: "shelter".into(), is_direct: false, predecessor: Some(Topic([7; 32])) };
    alice.try_create_group(info.clone(), &[&bob]).unwrap();
    bob.pull(&alice);
    assert_eq!(bob.group().info(), &info);
}

#[test]
fn oversized_names_and_empty_operations_are_refused() {
    let [mut alice] = create_members(["alice"]);
    let name = "x".repeat(MAX_NAME_LENGTH + 1);
    assert_refused(
        alice.grant(&Device::new(&name), Role::Member),
        Rejection::NameTooLong(name.len()),
    );
    assert_refused(
        alice.commit(|group, local, rng| group.grant(local, &[], Role::Member, rng)),
        Rejection::UserCount(0),
    );
}

#[test]
fn grant_beyond_the_member_limit_is_refused() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let contacts: Vec<_> =
        (2..MAX_MEMBERS).map(|index| Device::new(&index.to_string()).to_contact()).collect();
    alice.commit(|group, local, rng| group.grant(local, &contacts, Role::Member, rng)).unwrap();
    let result = alice.grant(&Device::new("carol"), Role::Member);
    assert_eq!(result.unwrap_err(), AuthorError::GroupFull(MAX_MEMBERS + 1));
    alice.grant(&bob, Role::Admin).expect("a promotion adds nobody");
}
