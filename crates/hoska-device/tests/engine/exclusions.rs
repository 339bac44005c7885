//! Removals, leaves and revocations by devices that lack some of their target's events.

use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_wire::Envelope;

use crate::support::{Peer, build_message};

/// An admin's device that has added `helper` as admin, who has added `carol`.
struct Branch {
    group: GroupId,
    author: Peer,
    helper: Peer,
    carol: Peer,
    bob: Peer,
}

impl Branch {
    fn grow(group: GroupId, mut author: Peer, mut bob: Peer) -> Self {
        let [mut helper, mut carol] = ["helper", "carol"].map(Peer::create_user);
        author.send_text(group, "saved");
        author.add_members(group, &[helper.get_contact()], Role::Admin).unwrap();
        helper.pull(&mut author);
        helper.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
        carol.pull(&mut helper);
        carol.send_text(group, "help");
        [&mut author, &mut helper, &mut bob].into_iter().for_each(|peer| peer.pull(&mut carol));
        Self { group, author, helper, carol, bob }
    }

    /// Checks that the exclusion of `author` has cost the others nothing, once `decider` has synced.
    fn check_nothing_is_lost(mut self, decider: &mut Peer, is_exported: bool) {
        let group = self.group;
        decider.pull(&mut self.bob);
        decider.finish_sync(group);
        // Only a message that was exported before the decision needs a restoration.
        let mut absent_ids = Vec::from([&mut self.helper, &mut self.carol].map(Peer::get_user_id));
        absent_ids.retain(|_| is_exported);
        absent_ids.sort_unstable();
        assert_eq!(decider.restore_absent_users(group).unwrap(), absent_ids);
        decider.send_text(group, "after");
        let expected = decider.get_texts(group);
        for peer in [&mut self.bob, &mut self.helper, &mut self.carol, &mut self.author] {
            peer.pull(decider);
        }
        for peer in [decider, &mut self.bob, &mut self.helper, &mut self.carol] {
            let details = peer.get_group(group).unwrap();
            assert_eq!(details.summary.membership, Membership::Member);
            assert_eq!(details.dropped_users, []);
            assert_eq!(peer.get_late_texts(group), [""; 0]);
        }
        let readable = expected.into_iter().filter(|text| text != "saved");
        assert_eq!(self.carol.get_texts(group), Vec::from_iter(readable));
        assert!(
            self.author.get_texts(group).iter().all(|text| ["saved", "help"].contains(&&text[..]))
        );
    }
}

fn create_with_laptop() -> (Branch, Peer) {
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = phone.create_group_with(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    (Branch::grow(group, phone, bob), laptop)
}

fn create_with_admin() -> (Branch, Peer) {
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    admin.pull(&mut alice);
    (Branch::grow(group, admin, bob), alice)
}

fn get_membership(peer: &mut Peer, group: GroupId) -> Membership {
    peer.get_group_summary(group).unwrap().membership
}

#[test]
fn offline_revocation_loses_nothing() {
    for is_exported in [false, true] {
        let (mut branch, mut laptop) = create_with_laptop();
        laptop.revoke_device(branch.author.get_device_id()).unwrap();
        if is_exported {
            laptop.send_text(branch.group, "meanwhile");
            branch.bob.pull(&mut laptop);
        }
        branch.check_nothing_is_lost(&mut laptop, is_exported);
    }
}

#[test]
fn marks_of_an_exported_removal_are_provisional_until_the_remover_has_synced() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.remove(group, &mut bob);
    alice.export();
    bob.send_text(group, "concurrent");
    alice.pull(&mut bob);
    let list_marks = |alice: &mut Peer| {
        let device_ids = alice.get_group(group).unwrap().provisionally_marked_device_ids;
        (alice.get_late_texts(group), device_ids)
    };
    assert_eq!(list_marks(&mut alice), (vec!["concurrent".into()], vec![bob.get_device_id()]));
    alice.finish_sync(group);
    bob.send_text(group, "late");
    alice.pull(&mut bob);
    assert_eq!(list_marks(&mut alice), (vec!["late".into()], vec![]));
}

#[test]
fn offline_removal_of_an_admin_loses_nothing() {
    for is_exported in [false, true] {
        let (mut branch, mut alice) = create_with_admin();
        alice.remove(branch.group, &mut branch.author);
        if is_exported {
            alice.send_text(branch.group, "meanwhile");
            branch.bob.pull(&mut alice);
        }
        branch.check_nothing_is_lost(&mut alice, is_exported);
    }
}

#[test]
fn leave_from_a_stale_sibling_loses_nothing() {
    let [mut alice, mut phone, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let mut laptop = phone.link_sibling("laptop");
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.add_members(group, &[phone.get_contact()], Role::Admin).unwrap();
    phone.pull(&mut alice);
    laptop.pull(&mut phone);
    let branch = Branch::grow(group, phone, bob);
    let user_id = laptop.get_user_id();
    laptop.remove_member(group, user_id, None).unwrap();
    alice.pull(&mut laptop);
    branch.check_nothing_is_lost(&mut alice, false);
}

#[test]
fn suspended_user_is_told_and_its_drafts_wait() {
    let (mut branch, mut laptop) = create_with_laptop();
    let group = branch.group;
    laptop.revoke_device(branch.author.get_device_id()).unwrap();
    branch.bob.pull(&mut laptop);
    assert_eq!(branch.bob.get_group(group).unwrap().dropped_users.len(), 2);
    branch.carol.pull(&mut branch.bob);
    assert_eq!(get_membership(&mut branch.carol, group), Membership::Dropped);
    let operation_id = branch.carol.queue_draft(group, build_message("still there?"));
    branch.author.pull(&mut branch.carol);
    let operation = branch.carol.get_operation(operation_id).unwrap();
    assert!(operation.state == OperationState::Queued && operation.error.is_some());

    laptop.pull(&mut branch.bob);
    laptop.finish_sync(group);
    branch.carol.pull(&mut laptop);
    laptop.pull(&mut branch.carol);
    branch.author.pull(&mut laptop);
    assert_eq!(laptop.get_texts(group), ["saved", "help", "still there?"]);
    assert_eq!(branch.author.get_texts(group), ["saved", "help"]);
}

#[test]
fn backdated_grant_gets_no_key_before_or_after_the_decision() {
    for is_decided_first in [false, true] {
        let (mut branch, mut laptop) = create_with_laptop();
        let (group, mut mallory) = (branch.group, Peer::create_user("mallory"));
        laptop.pull(&mut branch.bob);
        laptop.revoke_device(branch.author.get_device_id()).unwrap();
        if is_decided_first {
            laptop.finish_sync(group);
        }
        branch.author.add_members(group, &[mallory.get_contact()], Role::Admin).unwrap();
        branch.author.send_text(group, "late");
        laptop.import(branch.author.export()).unwrap();
        for text in ["before the sync", "after the sync"] {
            branch.bob.pull(&mut laptop);
            branch.bob.send_text(group, text);
            mallory.pull(&mut branch.bob);
            laptop.finish_sync(group);
        }
        assert!(mallory.get_texts(group).iter().all(|text| text == "late"));
        let dropped_users = laptop.get_group(group).unwrap().dropped_users;
        assert_eq!(dropped_users[0].added_by_device_id, branch.author.get_device_id());
        laptop.remove(group, &mut mallory);
        assert_eq!(laptop.get_group(group).unwrap().dropped_users, []);
    }
}

#[test]
fn member_that_carries_a_revocation_from_another_group_does_not_cover_a_later_grant() {
    let [mut phone, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let [first, second] = [(); 2].map(|()| phone.create_group_with(&mut [&mut bob]));
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    bob.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    let is_first = |envelope: &Envelope| envelope.topic() == first;
    bob.deliver(laptop.export().into_iter().filter(is_first).collect());
    phone.add_members(second, &[mallory.get_contact()], Role::Member).unwrap();
    bob.pull(&mut phone);
    bob.send_text(second, "secret");
    mallory.pull(&mut bob);
    assert_eq!(mallory.get_texts(second), [""; 0]);
}

#[test]
fn admin_who_leaves_replaces_its_phone_and_rejoins_ejects_nobody() {
    let (mut branch, mut alice) = create_with_admin();
    let (group, user_id) = (branch.group, branch.author.get_user_id());
    branch.author.remove_member(group, user_id, None).unwrap();
    alice.pull(&mut branch.author);
    let mut replacement = branch.author.link_sibling("replacement");
    let inbox = replacement.get_inbox();
    replacement.deliver(
        branch.author.export().into_iter().filter(|event| event.topic() == inbox).collect(),
    );
    replacement.revoke_device(branch.author.get_device_id()).unwrap();
    alice.add_members(group, &[replacement.get_contact()], Role::Admin).unwrap();
    assert_eq!(alice.get_member_names(group), ["admin", "alice", "bob", "carol", "helper"]);
    branch.check_nothing_is_lost(&mut alice, false);
}

#[test]
fn only_a_user_that_a_backdated_removal_has_ejected_gets_its_membership_gap() {
    for is_backdated in [false, true] {
        let (mut branch, mut alice) = create_with_admin();
        let (group, bob) = (branch.group, &mut branch.bob);
        alice.pull(bob);
        if !is_backdated {
            branch.author.remove(group, bob);
            alice.pull(&mut branch.author);
        }
        alice.remove(group, &mut branch.author);
        alice.finish_sync(group);
        if is_backdated {
            branch.author.remove(group, bob);
            alice.pull(&mut branch.author);
        }
        assert_eq!(alice.get_group(group).unwrap().dropped_users.len(), usize::from(is_backdated));
        alice.send_text(group, "between");
        bob.pull(&mut alice);
        assert_eq!(bob.get_texts(group), ["saved", "help"]);
        alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
        bob.pull(&mut alice);
        assert_eq!(bob.get_texts(group).contains(&"between".to_owned()), is_backdated);
        assert_eq!(get_membership(bob, group), Membership::Member);
    }
}

#[test]
fn opaque_message_is_applied_once_when_a_restoration_arrives_later() {
    let (mut branch, mut alice) = create_with_admin();
    let (group, bob) = (branch.group, &mut branch.bob);
    alice.pull(bob);
    alice.remove(group, &mut branch.author);
    alice.finish_sync(group);
    branch.author.remove(group, bob);
    alice.pull(&mut branch.author);
    let between = alice.send_text(group, "between");
    alice.readmit_users(group, &[bob.get_user_id()]).unwrap();
    alice.export();
    let feed = alice.read_feed(0, MAX_PAGE_LENGTH).unwrap();
    let restoration =
        feed.iter().rfind(|entry| entry.kind == EventKind::Membership).unwrap().event_id;
    let (envelopes, restoration) = crate::support::withhold(alice.export(), restoration);
    bob.deliver(envelopes);
    assert_eq!(bob.get_event_state(between).unwrap(), EventState::Opaque);
    bob.deliver(vec![restoration]);
    let feed = bob.read_feed(0, MAX_PAGE_LENGTH).unwrap().into_iter();
    let changes =
        Vec::from_iter(feed.filter(|entry| entry.event_id == between).map(|entry| entry.change));
    assert_eq!(changes, [Change::Opaque, Change::Applied]);
    let applied_count = bob.count_feed_entries(|entry| entry.change == Change::Applied);
    assert_eq!(bob.get_status().unwrap().applied, applied_count as u64);
}

#[test]
fn reset_excludes_a_thief_that_fills_the_log_links_a_device_and_revokes_back() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let mut bob = Peer::create_user("bob");
    let group = phone.create_group_with(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    let mut accomplice = phone.link_sibling("accomplice");
    let inbox = accomplice.get_inbox();
    let link = Vec::from_iter(phone.export().into_iter().filter(|event| event.topic() == inbox));
    for index in 0.. {
        let link_request =
            Peer::create_unlinked(&format!("{index}")).get_identity().unwrap().link_request;
        let Ok(device_id) = phone.link_device(&link_request.unwrap()) else { break };
        if phone.revoke_device(device_id).is_err() {
            break;
        }
    }
    let mut backup = accomplice.restore_backup("backup");
    [&mut laptop, &mut bob, &mut accomplice].into_iter().for_each(|peer| peer.pull(&mut phone));
    assert!(laptop.revoke_device(phone.get_device_id()).is_err());

    laptop.reset_devices(&recovery_key, &[]).unwrap();
    laptop.finish_sync(group);
    let mut contact: hoska_group::Contact = laptop.get_contact().parse().unwrap();
    assert_eq!(contact.log.list_sibling_keys().len(), 1);
    contact.log = contact.log.without_sibling_keys();
    assert!(contact.to_string().len() < 400);
    // One entry of 166 bytes.
    assert!(laptop.get_contact().len() <= contact.to_string().len() + 222);
    backup.deliver(link);
    backup.revoke_device(laptop.get_device_id()).unwrap();
    bob.pull(&mut laptop);
    bob.pull(&mut backup);
    bob.send_text(group, "secret");
    for (peer, expected) in [(&mut laptop, 1), (&mut phone, 0), (&mut accomplice, 0)] {
        peer.pull(&mut bob);
        assert_eq!(peer.get_texts(group).len(), expected);
    }
}

#[test]
fn contact_after_a_revocation_names_no_group_and_does_not_grow_with_them() {
    let lengths = [1, 25].map(|group_count| {
        let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
        let mut laptop = phone.link_sibling("laptop");
        for _ in 0..group_count {
            let group = phone.create_group_with(&mut []);
            phone.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
            phone.send_text(group, "hello");
        }
        laptop.pull(&mut phone);
        laptop.revoke_device(phone.get_device_id()).unwrap();
        laptop.export();
        laptop.get_contact().len()
    });
    assert_eq!(lengths[0], lengths[1]);
}

#[test]
fn messages_stay_readable_when_their_restoration_becomes_void() {
    let (mut branch, mut alice) = create_with_admin();
    let (group, bob, helper) = (branch.group, &mut branch.bob, &mut branch.helper);
    alice.pull(bob);
    alice.remove(group, &mut branch.author);
    alice.finish_sync(group);
    branch.author.remove(group, bob);
    alice.pull(&mut branch.author);
    alice.send_text(group, "between");
    helper.pull(&mut alice);
    alice.remove(group, helper);
    alice.finish_sync(group);
    helper.readmit_users(group, &[bob.get_user_id()]).unwrap();
    bob.pull(helper);
    bob.pull(&mut alice);
    assert_eq!(get_membership(bob, group), Membership::Dropped);
    assert_eq!(bob.open_crash_image().get_texts(group), ["saved", "help", "between"]);
}

#[test]
fn reset_outranks_a_recovery_from_a_later_clock_that_a_lookup_has_found() {
    let (mut laptop, recovery_key) = Peer::create_recoverable_user("alice");
    let lost = hoska_group::DeviceSecrets::from_seed(&[7; 32]).public_keys();
    let mut log = hoska_group::UserLog::recover(&recovery_key.parse().unwrap(), lost, 1 << 40);
    laptop.record_revocations(std::slice::from_ref(&log)).unwrap();
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    log.merge(&laptop.get_contact().parse::<hoska_group::Contact>().unwrap().log).unwrap();
    assert!(log.is_live(laptop.get_device_id()) && !log.is_live(lost.derive_id()));
}
