//! Which events a removal, revocation or reset waits for before it counts as binding.

use std::collections::BTreeSet;

use hoska_device::model::*;
use hoska_device::sync::binding::BindingStore;
use hoska_device::sync::store::SyncStore;
use hoska_wire::{Class, Topic};

use crate::saving::{report_receipts, set_relays};
use crate::support::Peer;

fn list_kinds(peer: &mut Peer) -> Vec<ExclusionKind> {
    let exclusions = peer.list_pending_exclusions().unwrap();
    assert_eq!(peer.get_status().unwrap().pending_exclusions, exclusions.len() as u64);
    exclusions.iter().map(|exclusion| exclusion.kind).collect()
}

/// Reports a write quorum for the awaited events of the selected topics.
fn record_quorums(peer: &mut Peer, is_selected: impl Fn(Topic) -> bool) {
    let events = peer.list_unbound_events().unwrap().into_iter();
    let ids = Vec::from_iter(events.filter(|it| is_selected(it.topic)).map(|it| it.id));
    peer.record_binding_events(&ids).unwrap();
}

fn sync_all_topics(peer: &mut Peer, group: GroupId) {
    for interest in peer.list_topics().unwrap() {
        peer.set_control_synced(interest.topic, true);
    }
    peer.finish_sync(group);
}

#[test]
fn removal_is_pending_after_an_export_a_restart_and_two_receipts() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    set_relays(&mut alice, &[1, 2, 3, 4]);
    let group = alice.create_group_with(&mut [&mut bob]);
    assert_eq!(list_kinds(&mut alice), []);
    alice.remove(group, &mut bob);
    let expected = PendingExclusion {
        kind: ExclusionKind::Removal,
        group_id: Some(group),
        user_id: bob.get_user_id(),
        name: "bob".into(),
        device_id: None,
    };
    assert!(alice.list_unbound_events().unwrap().iter().all(|event| !event.may_publish));
    alice.export();
    let mut alice = alice.restart("restarted");
    alice.finish_sync(group);
    report_receipts(&mut alice, Class::Control, 100, &[1, 2]);
    assert_eq!(alice.get_status().unwrap().unsaved, 0);
    assert_eq!(alice.list_pending_exclusions().unwrap(), [expected]);
    assert!(alice.list_unbound_events().unwrap().iter().all(|event| event.may_publish));

    record_quorums(&mut alice, |topic| topic == group);
    assert_eq!(list_kinds(&mut alice), []);
}

#[test]
fn revocation_is_pending_until_the_inboxes_and_every_group_have_a_quorum() {
    for is_group_last in [false, true] {
        let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
        set_relays(&mut alice, &[1, 2, 3, 4]);
        let mut phone = alice.link_sibling("phone");
        let group = alice.create_group_with(&mut [&mut bob]);
        alice.revoke_device(phone.get_device_id()).unwrap();
        let device_id = alice.list_pending_exclusions().unwrap()[0].device_id;
        assert_eq!(device_id, Some(phone.get_device_id()));
        let events = alice.list_unbound_events().unwrap();
        let inboxes = BTreeSet::from_iter(events.iter().map(|event| event.topic));
        // The revocation inbox, and those of the two devices.
        assert_eq!((inboxes.len(), inboxes.contains(&group)), (3, false));

        if is_group_last {
            record_quorums(&mut alice, |_| true);
            assert_eq!(list_kinds(&mut alice), [ExclusionKind::Revocation]);
        }
        sync_all_topics(&mut alice, group);
        record_quorums(&mut alice, |topic| (topic == group) != is_group_last);
        assert_eq!(list_kinds(&mut alice), [ExclusionKind::Revocation]);
        record_quorums(&mut alice, |_| true);
        assert_eq!(list_kinds(&mut alice), []);
    }
}

#[test]
fn reset_replaces_the_pending_revocations() {
    let (mut alice, recovery_key) = Peer::create_recoverable_user("alice");
    let [mut phone, _] = ["phone", "laptop"].map(|name| alice.link_sibling(name));
    alice.revoke_device(phone.get_device_id()).unwrap();
    alice.reset_devices(&recovery_key, &[]).unwrap();
    record_quorums(&mut alice, |_| true);
    assert_eq!(list_kinds(&mut alice), [ExclusionKind::Reset]);
}
