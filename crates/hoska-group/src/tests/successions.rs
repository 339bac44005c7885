//! Who may take the admin role in a group that has none.

use super::{Device, assert_refused, create_members, promote};
use crate::*;

#[test]
fn only_the_most_senior_member_succeeds_and_only_without_an_admin() {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    assert_refused(bob.succeed(), Rejection::NotSuccessor);
    alice.leave_unsynced();
    bob.pull(&alice);
    carol.pull(&alice);
    assert_refused(carol.succeed(), Rejection::NotSuccessor);
    bob.succeed().unwrap();
    carol.pull(&bob);
    assert!(carol.group().is_admin(bob.user()) && !carol.group().is_admin(carol.user()));
}

#[test]
fn closed_groups_and_direct_conversations_have_no_successor() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    alice.commit(|group, local, rng| group.close(local, rng)).unwrap();
    alice.leave_unsynced();
    bob.pull(&alice);
    assert_refused(bob.succeed(), Rejection::NotSuccessor);

    let [mut alice, mut bob] = ["alice", "bob"].map(Device::new);
    alice.try_create_group(GroupInfo { is_direct: true, ..GroupInfo::default() }, &[&bob]).unwrap();
    alice.leave_unsynced();
    bob.pull(&alice);
    assert!(!bob.group().is_successor(bob.user()));
    assert_refused(bob.succeed(), Rejection::DirectConversation);
}

#[test]
fn succession_after_a_disowned_leave_is_void_and_stays_so_after_a_handover() {
    let [mut laptop, mut mallory, mut bob] = create_members(["alice", "mallory", "bob"]);
    let mut phone = laptop.link_sibling();
    laptop.rotate_key();
    phone.pull(&laptop);
    laptop.revoke(&phone);
    laptop.rotate_key();
    phone.leave_unsynced();
    mallory.pull(&phone);
    mallory.succeed().unwrap();
    mallory.grant(&Device::new("accomplice"), Role::Admin).unwrap();
    laptop.pull(&mallory);
    assert_eq!(laptop.list_member_names(), ["alice", "bob", "mallory"]);

    promote(&mut laptop, &mut bob);
    laptop.leave_unsynced();
    bob.pull(&laptop);
    assert_eq!(bob.list_member_names(), ["bob", "mallory"]);
    assert!(!bob.group().is_admin(mallory.user()));
}

#[test]
fn nobody_succeeds_while_a_missing_head_can_reactivate_an_admin() {
    let [mut alice, mut mallory, mut laptop, mut carol] =
        create_members(["alice", "mallory", "bob", "carol"]);
    promote(&mut alice, &mut laptop);
    let mut phone = laptop.link_sibling();
    phone.rotate_key();
    alice.pull(&phone);
    alice.leave_unsynced();
    phone.pull(&alice);
    promote(&mut phone, &mut carol);
    let mut branch = laptop.back_up();
    branch.pull(&phone);
    phone.grant(&Device::new("dave"), Role::Member).unwrap();
    laptop.pull(&phone);
    laptop.revoke(&phone);
    branch.log = laptop.log.clone();
    branch.leave_unsynced();
    mallory.pull(&branch);
    assert!(!mallory.group().is_admin(carol.user()));
    assert!(!mallory.group().is_successor(mallory.user()));
}
