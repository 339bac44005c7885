use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_group::{DeviceSecrets, MAX_LOG_ENTRIES};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::{Peer, build_message};

#[test]
fn linked_device_reads_history_even_if_its_link_arrives_last() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    alice.send_text(group, "before the link");
    let mut laptop = alice.link_sibling("laptop");
    alice.send_text(group, "after the link");
    let (notices, events): (Vec<_>, _) =
        alice.export().into_iter().partition(|envelope| envelope.topic() != group);
    laptop.deliver(events);
    assert!(laptop.list_groups().unwrap().is_empty());
    laptop.deliver(notices);
    assert_eq!(laptop.get_texts(group), ["before the link", "after the link"]);
}

#[test]
fn sibling_shares_a_key_that_is_concurrent_with_the_link() {
    let [mut alice, mut bob, mut dave] = ["alice", "bob", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let mut laptop = bob.link_sibling("laptop");
    alice.add_members(group, &[dave.get_contact()], Role::Member).unwrap();
    alice.send_text(group, "concurrent");
    bob.pull(&mut alice);
    laptop.pull(&mut bob);
    assert_eq!(laptop.get_texts(group), ["concurrent"]);
}

#[test]
fn device_that_an_old_contact_omits_is_brought_in_by_its_sibling() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let mut laptop = bob.link_sibling("laptop");
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "welcome");
    bob.pull(&mut alice);
    laptop.pull(&mut bob);
    assert_eq!(laptop.get_texts(group), ["welcome"]);
}

#[test]
fn revocation_seen_in_one_group_binds_sends_in_another() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut phone = bob.link_sibling("phone");
    let [first, second] = [(); 2].map(|()| alice.create_group_with(&mut [&mut bob]));
    phone.pull(&mut bob);
    alice.send_text(second, "before");
    bob.revoke_device(phone.get_device_id()).unwrap();
    alice.deliver(bob.export().into_iter().filter(|envelope| envelope.topic() == first).collect());
    alice.send_text(second, "after");
    phone.pull(&mut alice);
    bob.pull(&mut alice);
    assert_eq!(phone.get_texts(second), ["before"]);
    assert_eq!(bob.get_texts(second), ["before", "after"]);
}

#[test]
fn revocation_from_a_device_that_lacks_the_group_keeps_its_user_in_it() {
    for is_notice_first in [false, true] {
        let [mut alice, mut bob, mut carol, mut mallory] =
            ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
        let [mut phone, mut tablet] = ["phone", "tablet"].map(|name| bob.link_sibling(name));
        phone.pull(&mut bob);
        tablet.pull(&mut bob);
        let group = alice.create_group_with(&mut [&mut carol]);
        alice.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();

        // The stolen phone makes bob's membership depend on its own grant.
        phone.pull(&mut alice);
        phone.add_members(group, &[mallory.get_contact()], Role::Admin).unwrap();
        phone.remove(group, &mut bob);
        mallory.pull(&mut phone);
        carol.pull(&mut phone);
        mallory.add_members(group, &[bob.get_contact()], Role::Admin).unwrap();
        mallory.send_text(group, "before");
        phone.pull(&mut mallory);
        bob.pull(&mut mallory);
        if !is_notice_first {
            carol.pull(&mut mallory);
        }

        // The tablet has not synced the group, so its sibling carries the revocation.
        tablet.revoke_device(phone.get_device_id()).unwrap();
        bob.pull(&mut tablet);
        let operation_id = bob.queue_draft(group, build_message("sent"));
        phone.pull(&mut bob);
        assert_eq!(bob.get_operation(operation_id).unwrap().state, OperationState::Sealed);

        carol.pull(&mut bob);
        carol.pull(&mut mallory);
        alice.deliver(carol.export().into_iter().filter(|it| it.topic() == group).collect());
        alice.send_text(group, "after");
        for peer in [&mut phone, &mut mallory, &mut carol] {
            peer.pull(&mut alice);
        }
        assert_eq!(carol.get_texts(group), ["before", "sent", "after"]);
        assert_eq!(phone.get_texts(group), ["before"]);
        assert!(alice.get_member_names(group).contains(&"bob".to_owned()));
        bob.revoke_device(tablet.get_device_id()).expect("the group must not block a revocation");
    }
}

#[test]
fn revoked_device_learns_of_it_and_refuses_sends() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let mut phone = alice.link_sibling("phone");
    phone.pull(&mut alice);
    let operation_id = phone.queue_draft(group, build_message("draft"));
    alice.revoke_device(phone.get_device_id()).unwrap();
    phone.pull(&mut alice);
    assert!(!phone.list_groups().unwrap()[0].is_member);
    assert_eq!(phone.get_operation(operation_id).unwrap().state, OperationState::Failed);
    assert!(phone.send_messages(group, vec![build_message("refused")]).is_err());
}

#[test]
fn removed_device_stops_following_the_group_until_it_is_invited_again() {
    use hoska_device::sync::store::TopicMode::{Archived, Subscribed};
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let get_mode = |peer: &mut Peer| {
        peer.list_topics().unwrap().iter().find(|interest| interest.topic == group).unwrap().mode
    };
    alice.remove(group, &mut bob);
    alice.send_text(group, "absent");
    bob.pull(&mut alice);
    assert_eq!(get_mode(&mut bob), Archived);
    assert!(bob.send_messages(group, vec![build_message("refused")]).is_err());

    alice.add_members(group, &[bob.get_contact()], Role::Member).unwrap();
    alice.send_text(group, "readmitted");
    bob.deliver(alice.export().into_iter().filter(|envelope| envelope.topic() != group).collect());
    assert_eq!(get_mode(&mut bob), Subscribed);
    bob.pull(&mut alice);
    assert_eq!(bob.get_texts(group), ["readmitted"]);
}

#[test]
fn user_is_removed_from_every_group_that_the_caller_administers() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let administered = alice.create_group_with(&mut [&mut bob]);
    carol.create_group_with(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.remove_user(bob.get_user_id()).unwrap(), [administered]);
}

#[test]
fn forks_of_a_log_that_exceed_its_limit_together_do_not_block_a_removal() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let mut envelopes = Vec::new();
    for seed in 0..2 {
        let (mut fork, mut rng) = (bob.restore_backup("fork"), StdRng::seed_from_u64(seed));
        for _ in 0..=MAX_LOG_ENTRIES / 4 {
            let request = DeviceSecrets::generate(&mut rng).to_link_request().to_string();
            let device_id = fork.link_device(&request).unwrap();
            fork.revoke_device(device_id).unwrap();
        }
        envelopes.extend(fork.export().into_iter().filter(|envelope| envelope.topic() == group));
    }
    alice.deliver(envelopes);
    alice.remove(group, &mut bob);
    assert_eq!(alice.get_group(group).unwrap().members.len(), 1);
}

#[test]
fn link_request_that_another_user_has_used_is_refused() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    alice.create_group_with(&mut [&mut bob]);
    let link_request =
        Peer::create_unlinked("laptop").get_identity().unwrap().link_request.unwrap();
    alice.link_device(&link_request).unwrap();
    bob.pull(&mut alice);
    assert!(matches!(bob.link_device(&link_request), Err(hoska_device::Error::NotPermitted(_))));
    assert_eq!(bob.list_devices().unwrap().len(), 1);
}
