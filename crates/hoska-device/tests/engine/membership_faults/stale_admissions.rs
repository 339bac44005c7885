//! Admissions and ratifications whose author is itself excluded meanwhile.

use super::lost_phones::check_is_excluded;
use super::*;

/// Bob's offline phone adds carol and does `act`, while alice adds dave and removes mallory.
fn check_joiner_knows_the_removal(act: impl Fn(&mut Peer, &mut Peer, GroupId)) {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol, mut dave, mut mallory] =
        ["alice", "bob", "carol", "dave", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut bob, "laptop");
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut alice, &mut dave, Role::Member);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    bob.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    act(&mut bob, &mut laptop, group);
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut carol]);
    check_is_excluded(relay, group, &mut carol, &mut mallory);
    relay.connect(&mut [&mut alice, &mut carol, &mut dave]);
    assert!(has_text(&mut dave, group, "secret"));
}

#[test]
fn joiner_knows_a_removal_although_its_stale_admin_leaves() {
    check_joiner_knows_the_removal(|phone, _, group| leave_group(phone, group));
}

#[test]
fn joiner_knows_a_removal_although_its_stale_admin_exports_a_leave() {
    check_joiner_knows_the_removal(|phone, _, group| {
        leave_group(phone, group);
        phone.export();
    });
}

#[test]
fn joiner_knows_a_removal_although_its_stale_admin_revokes_a_laptop() {
    check_joiner_knows_the_removal(|phone, laptop, _| {
        phone.revoke_device(laptop.get_device_id()).unwrap();
    });
}

#[test]
fn joiner_knows_a_removal_although_its_stale_admin_is_restored_from_a_backup() {
    check_joiner_knows_the_removal(|phone, _, _| *phone = phone.restore_backup("restored"));
}

#[test]
fn revoking_the_phone_that_has_ratified_marks_only_the_message_of_the_late_joiner() {
    for is_exported in [false, true] {
        let relay = &mut Relay::default();
        let [mut phone, mut bob, mut carol, mut erin, mut late] =
            ["alice", "bob", "carol", "erin", "late"].map(Peer::create_user);
        let group = create_group(relay, &mut phone, &mut [&mut carol]);
        add_member(relay, group, &mut phone, &mut bob, Role::Admin);
        let mut laptop = link_device(relay, &mut phone, "laptop");
        add_member(relay, group, &mut bob, &mut erin, Role::Member);
        save_text(relay, group, &mut erin, "saved");
        relay.connect(&mut [&mut carol, &mut bob]);
        phone.remove(group, &mut bob);
        relay.connect(&mut [&mut phone]);
        bob.add_members(group, &[late.get_contact()], Role::Member).unwrap();
        late.pull(&mut bob);
        late.send_text(group, "late");
        carol.import(late.export()).unwrap();
        laptop.revoke_device(phone.get_device_id()).unwrap();
        if is_exported {
            laptop.export();
        }
        relay.connect(&mut [&mut laptop, &mut carol, &mut erin]);
        assert!(has_text(&mut carol, group, "saved"));
        assert_eq!(carol.get_late_texts(group), ["late"], "is_exported: {is_exported}");
        check_is_excluded(relay, group, &mut carol, &mut late);
    }
}
