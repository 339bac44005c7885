//! Wraps, joiners, entitlement and key requests.

use super::{Device, create_members, promote};
use crate::*;

#[test]
fn joiner_validates_the_control_dag_from_one_wrap_and_reads_no_old_message() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let mut carol = Device::new("carol");
    alice.remove(&bob).unwrap();
    (0..50).for_each(|_| _ = alice.rotate_key());
    let old = alice.send("old");
    alice.grant(&carol, Role::Member).unwrap();
    let new = alice.send("new");

    let hint = carol.secrets.id().derive_wrap_hint(alice.group().id());
    let trim =
        |event: &hoska_wire::Envelope| hoska_wire::Envelope::parse(event.trim_wraps(hint)).unwrap();
    carol.receive(&alice.applied.iter().map(trim).collect::<Vec<_>>());
    assert_eq!(carol.list_member_names(), ["alice", "carol"]);
    assert!(carol.can_read(&new) && !carol.can_read(&old));
    assert_eq!(carol.group().find_first_epoch(carol.user()), Some(new.header().epoch));
    assert_eq!(carol.group().find_first_epoch(alice.user()), Some(1));
    assert_eq!(carol.group().get_epoch(old.header().key_id().unwrap()), Some(52));
}

#[test]
fn joiner_learns_of_a_removal_in_a_branch_concurrent_with_its_grant() {
    let [mut alice, mut bob, xavier] = create_members(["alice", "bob", "xavier"]);
    let mut carol = Device::new("carol");
    promote(&mut alice, &mut bob);
    alice.grant(&carol, Role::Member).unwrap();
    bob.rotate_key();
    bob.remove(&xavier).unwrap();
    alice.receive(&bob.applied);
    carol.receive(&alice.applied);
    assert_eq!(carol.held.len(), 3, "the joiner lacks the control keys of that branch");

    alice.rotate_key();
    carol.receive(&alice.applied);
    assert_eq!(carol.list_member_names(), ["alice", "bob", "carol"]);
}

#[test]
fn joiner_opens_the_key_of_a_rotator_that_never_returns() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut carol = Device::new("carol");
    alice.grant(&carol, Role::Member).unwrap();
    let concurrent_key = bob.rotate_key();
    alice.receive(&bob.applied);
    carol.receive(&alice.applied);
    assert!(alice.can_read(&carol.send("sent with a branch held")));

    carol.request_keys(&alice);
    assert!(carol.held.is_empty() && !carol.key_secrets.contains_key(&concurrent_key));
    assert!(!carol.group().get_key_view(concurrent_key).unwrap().has_member(carol.user()));
}

#[test]
fn key_requests_of_removed_users_and_revoked_devices_are_not_answered() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut phone = alice.link_sibling();
    alice.revoke(&phone);
    alice.remove(&bob).unwrap();
    assert_eq!(bob.request_keys(&alice), []);
    assert_eq!(phone.request_keys(&alice), []);
    assert_eq!(Device::new("stranger").request_keys(&alice), []);
}

#[test]
fn holder_of_the_secret_rebuilds_the_complete_wraps() {
    let [alice, bob] = create_members(["alice", "bob"]);
    let complete = alice.applied.last().unwrap();
    let trimmed = complete.with_wraps([]).unwrap();
    assert_eq!(unwrap_secret(&trimmed, &bob.secrets), None);
    let key = bob.group().get_key_view(complete.id()).unwrap();
    assert_eq!(rebuild_wraps(&trimmed, &key, &bob.key_secrets[&key.id]).as_ref(), Ok(complete));
}

#[test]
fn corrupt_wrap_does_not_hide_the_correct_one() {
    let [alice, bob] = create_members(["alice", "bob"]);
    let event = alice.applied.last().unwrap();
    let corrupt = event.iter_wraps().map(|wrap| hoska_wire::Wrap { ciphertext: [0; 32], ..wrap });
    let mixed = event.with_wraps(corrupt.chain(event.iter_wraps())).unwrap();
    assert_eq!(unwrap_secret(&mixed, &bob.secrets).as_ref(), Some(&alice.key_secrets[&event.id()]));
}

#[test]
fn each_other_device_answers_exactly_one_attempt_per_cycle() {
    let devices = create_members(["a", "b", "c", "d", "e", "f", "g", "h", "i"]);
    let list_responders = |attempt| {
        let request = Request {
            kind: RequestKind::Keys,
            requester: devices[0].author(),
            attempt,
            ids: vec![],
            introduction: vec![],
        };
        assert_eq!(Request::decode(&request.encode()).as_ref(), Ok(&request));
        let answers = |device: &&Device| device.group().is_responder(device.author(), &request);
        devices.iter().filter(answers).map(Device::author).collect::<Vec<_>>()
    };
    assert_eq!([0, 1, 2, 3].map(|attempt| list_responders(attempt).len()), [1, 2, 4, 1]);
    let all: std::collections::BTreeSet<_> = (0..4).flat_map(list_responders).collect();
    assert!(all.len() == 8 && !all.contains(&devices[0].author()));
    assert_eq!(list_responders(4), list_responders(0));
    assert_eq!(list_responders(12).len(), 8);

    let requester = Device::new("stranger").author();
    let request = Request {
        kind: RequestKind::LostEvents,
        requester,
        attempt: 12,
        ids: vec![],
        introduction: vec![],
    };
    assert!(!devices[0].group().is_responder(devices[0].author(), &request));
}

#[test]
fn largest_request_fits_in_a_broadcast() {
    let ids = vec![hoska_wire::EventId([0; 32]); MAX_REQUESTED_IDS];
    let requester = Device::new("alice").author();
    let mut request = Request {
        kind: RequestKind::LostEvents,
        requester,
        attempt: u32::MAX,
        ids,
        introduction: vec![],
    };
    assert!(request.encode().len() <= hoska_wire::frame::MAX_BROADCAST_LENGTH);
    request.ids.push(request.ids[0]);
    assert!(Request::decode(&request.encode()).is_err());
}
