//! A user who is added while its removal or leave is void and undecided can still get what it missed.

use hoska_device::sync::store::SyncStore;
use hoska_group::{Author, Request, RequestKind};

use super::*;

/// Returns a group, alice and bob. Alice has added him after a leave that a stale revocation voids.
fn add_after_void_leave(relay: &mut Relay) -> (GroupId, Peer, Peer) {
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut alice]);
    save_text(relay, group, &mut alice, "missed");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut alice]);
    add_member(relay, group, &mut alice, &mut laptop, Role::Member);
    assert_eq!(laptop.get_texts(group), NO_TEXTS);
    (group, alice, laptop)
}

#[test]
fn readmission_after_an_addition_restores_the_membership_gap() {
    let relay = &mut Relay::default();
    let (group, mut alice, mut bob) = add_after_void_leave(relay);
    alice.readmit_users(group, &[bob.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["missed"]);
    assert!(alice.readmit_users(group, &[bob.get_user_id()]).is_err());
}

#[test]
fn member_is_not_readmitted_across_a_valid_removal() {
    let relay = &mut Relay::default();
    let (group, mut alice, mut bob) = add_after_void_leave(relay);
    alice.remove(group, &mut bob);
    save_text(relay, group, &mut alice, "secret");
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    assert!(alice.readmit_users(group, &[bob.get_user_id()]).is_err());
    assert_eq!(bob.get_texts(group), NO_TEXTS);
}

#[test]
fn decision_after_an_addition_leaves_a_membership_gap_only_if_it_rejects_the_removal() {
    for is_removal_saved in [false, true] {
        let relay = &mut Relay::default();
        let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut bob]);
        add_member(relay, group, &mut alice, &mut admin, Role::Admin);
        admin.remove(group, &mut bob);
        if is_removal_saved {
            relay.connect(&mut [&mut admin]);
        }
        alice.remove(group, &mut admin);
        alice.import(admin.export()).unwrap();
        alice.finish_work();
        alice.send_text(group, "missed");
        add_member(relay, group, &mut alice, &mut bob, Role::Member);
        assert!(!has_text(&mut bob, group, "missed"));
        assert_eq!(alice.restore_absent_users(group).unwrap().is_empty(), is_removal_saved);
        relay.connect(&mut [&mut alice, &mut bob]);
        assert_eq!(has_text(&mut bob, group, "missed"), !is_removal_saved);
    }
}

#[test]
fn key_request_is_answered_again_after_a_restoration() {
    let relay = &mut Relay::default();
    let (group, mut alice, mut bob) = add_after_void_leave(relay);
    let id = alice.get_messages(group)[0].event_id;
    let ids = Vec::from_iter(alice.load_envelopes(&[id]).unwrap()[0].header().key_id());
    let requester = Author { user: bob.get_user_id(), device: bob.get_device_id() };
    let request =
        Request { kind: RequestKind::Keys, requester, attempt: 12, ids, introduction: Vec::new() };
    let is_answered = |alice: &mut Peer| {
        alice.finish_sync(group);
        let sequence = alice.get_feed_sequence();
        alice.handle_broadcast(group, &request.encode()).unwrap();
        alice.get_feed_sequence() > sequence
    };
    assert!(is_answered(&mut alice) && !is_answered(&mut alice));
    alice.readmit_users(group, &[requester.user]).unwrap();
    assert!(is_answered(&mut alice));
}
