//! The cutoffs that decide which messages are marked `after_removal`.

use super::{Device, create_members, promote};
use crate::*;

fn cover_last_message(device: &Device) -> Cutoff {
    Cutoff { last_seen: vec![device.last_message.unwrap()], ..Cutoff::default() }
}

#[test]
fn removal_covers_the_messages_that_its_author_had_seen() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    bob.send("seen");
    assert_eq!(alice.group().find_cutoffs(bob.author()), []);
    alice.remove(&bob).unwrap();
    assert_eq!(alice.group().find_cutoffs(bob.author()), [cover_last_message(&bob)]);
    assert_eq!(alice.group().list_former_authors(), [bob.author()]);
    assert!(alice.can_read(&bob.send("late")), "a late message still applies");
}

#[test]
fn removed_member_cannot_unmark_messages_with_its_own_leave() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    bob.send("seen");
    alice.remove(&bob).unwrap();
    let expected = cover_last_message(&bob);
    bob.send("late");
    bob.leave().unwrap();
    alice.pull(&bob);
    assert!(alice.group().find_cutoffs(bob.author()).contains(&expected));
}

#[test]
fn user_with_only_void_grants_cannot_unmark_messages_with_a_leave() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    let mut mallory = Device::new("mallory");
    promote(&mut bob, &mut mallory);
    mallory.send("void");
    mallory.leave().unwrap();
    alice.pull(&mallory);
    assert_eq!(alice.group().find_cutoffs(mallory.author()), [Cutoff::default()]);
}

#[test]
fn late_joining_admin_does_not_mark_history_that_it_cannot_read() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let (unseen_bob, mut carol) = (bob.clone(), Device::new("carol"));
    let message = bob.send("before carol");
    promote(&mut alice, &mut carol);
    carol.remove(&unseen_bob).unwrap();
    let exempt_below_epoch = message.header().epoch + 1;
    assert_eq!(
        carol.group().find_cutoffs(bob.author()),
        [Cutoff { last_seen: vec![], exempt_below_epoch, ..Cutoff::default() }]
    );
}

#[test]
fn only_removals_after_the_last_readmission_count() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    bob.send("first membership");
    alice.remove(&bob).unwrap();
    alice.grant(&bob, Role::Member).unwrap();
    assert_eq!(alice.group().find_cutoffs(bob.author()), []);
    bob.pull(&alice);
    bob.send("second membership");
    alice.remove(&bob).unwrap();
    assert_eq!(alice.group().find_cutoffs(bob.author()), [cover_last_message(&bob)]);
}

#[test]
fn revocation_covers_its_target_and_no_device_that_it_voids() {
    let [mut laptop, _] = create_members(["alice", "bob"]);
    let mut phone = laptop.link_sibling();
    phone.send("seen");
    laptop.pull(&phone);
    laptop.revoke(&phone);
    laptop.rotate_key();
    let mut accomplice = phone.link_sibling();
    accomplice.send("void");
    laptop.pull(&accomplice);
    assert_eq!(laptop.group().find_cutoffs(phone.author()), [cover_last_message(&phone)]);
    assert_eq!(laptop.group().find_cutoffs(accomplice.author()), [Cutoff::default()]);
    assert_eq!(laptop.group().list_former_authors().len(), 2);
}

#[test]
fn removals_that_end_each_others_regrants_still_cover_the_history() {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    carol.send("seen by both admins");
    for admin in [&mut alice, &mut bob] {
        admin.remove(&carol).unwrap();
        admin.grant(&carol, Role::Member).unwrap();
    }
    alice.pull(&bob);
    let expected = Cutoff { last_seen: Vec::from_iter(carol.last_message), ..Cutoff::default() };
    assert_eq!(alice.group().find_cutoffs(carol.author()), [expected.clone(), expected]);
}

#[test]
fn removed_user_gets_only_one_provisional_cutoff_replaced() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    alice.remove(&bob).unwrap();
    let decision_counts = [(); 2].map(|()| {
        let sibling = bob.link_sibling();
        bob.log.revoke_device(LogSigner::Device(&bob.secrets), sibling.secrets.id()).unwrap();
        bob.rotate_key();
        assert_eq!(bob.decide(SyncProgress::FilesOnly, &[]), 1);
        alice.pull(&bob);
        alice.decide(SyncProgress::Messages, &[])
    });
    assert_eq!(decision_counts, [1, 0]);
}
