//! Devices that a group does not know yet: recovered ones, and concurrently linked ones.

use std::time::Duration;

use hoska_device::model::*;
use hoska_device::sync::store::{Request, SyncStore, TopicMode};

use crate::support::Peer;

/// Delivers only the topics to which `recipient` subscribes, until that yields no new topic.
fn pull_subscribed(recipient: &mut Peer, source: &mut Peer) {
    for _ in 0..3 {
        let mut interests = recipient.list_topics().unwrap();
        interests.retain(|interest| interest.mode != TopicMode::Forwarded);
        let mut envelopes = source.export();
        envelopes
            .retain(|envelope| interests.iter().any(|interest| interest.topic == envelope.topic()));
        recipient.deliver(envelopes);
    }
}

#[test]
fn revocation_by_a_recovered_device_reaches_every_group() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let mut creators = ["bob", "carol"].map(Peer::create_user);
    let groups = creators.each_mut().map(|creator| creator.create_group_with(&mut [&mut phone]));
    let mut recovered = Peer::recover("alice", &recovery_key);
    creators.iter_mut().for_each(|creator| pull_subscribed(&mut recovered, creator));
    let memberships = recovered.list_groups().unwrap().into_iter().map(|group| group.membership);
    assert_eq!(Vec::from_iter(memberships), [Membership::DevicePending; 2]);

    recovered.revoke_device(phone.get_device_id()).unwrap();
    for (creator, group) in creators.iter_mut().zip(groups) {
        pull_subscribed(creator, &mut recovered);
        creator.send_text(group, "after");
        phone.pull(creator);
        pull_subscribed(&mut recovered, creator);
        assert_eq!(phone.get_texts(group), [""; 0]);
        assert_eq!(recovered.get_texts(group), ["after"]);
    }
}

#[test]
fn recovered_device_keeps_the_secret_of_the_recovery_inbox_only_until_it_has_synced() {
    let (_, recovery_key) = Peer::create_recoverable_user("alice");
    let secret = recovery_key.parse::<hoska_group::RecoveryKey>().unwrap().to_agreement_secret();
    let has_secret = |directory: &std::path::Path| {
        directory.read_dir().unwrap().any(|entry| {
            std::fs::read(entry.unwrap().path())
                .unwrap()
                .windows(32)
                .any(|window| window == *secret)
        })
    };
    let directory = Peer::recover("alice", &recovery_key).close();
    assert!(has_secret(directory.path()));
    let mut recovered = Peer::open(directory, "opened");
    for interest in recovered.list_topics().unwrap() {
        recovered.mark_synced(interest.topic);
    }
    recovered.finish_work();
    let interests = recovered.list_topics().unwrap();
    assert_eq!(interests.len(), 2);
    interests.iter().for_each(|interest| recovered.set_history_confirmed(interest.topic, true));
    recovered.finish_work();
    assert_eq!(recovered.list_topics().unwrap().len(), 1);
    assert!(!has_secret(recovered.close().path()));
}

#[test]
fn concurrently_linked_devices_read_each_other_without_an_older_device() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let mut phones = [("first", &mut alice), ("second", &mut bob)].map(|(name, old)| {
        let mut phone = old.link_sibling(name);
        phone.pull(old);
        phone.send_text(group, name);
        phone
    });
    for _ in 0..32 {
        let [requester, holder] = &mut phones;
        requester.pull(holder);
        [&mut *requester, &mut *holder].into_iter().for_each(|peer| peer.mark_synced(group));
        for request in requester.poll_requests(Duration::from_secs(5)).unwrap() {
            if let Request::Broadcast { topic, payload } = request {
                assert!(payload.len() <= hoska_wire::frame::MAX_BROADCAST_LENGTH);
                holder.handle_broadcast(topic, &payload).unwrap();
            }
        }
        phones.swap(0, 1);
    }
    for phone in &mut phones {
        let mut texts = phone.get_texts(group);
        texts.sort();
        assert_eq!(texts, ["first", "second"]);
    }
}

#[test]
fn migrated_admin_records_the_group_for_a_member_that_has_never_joined() {
    let (mut phone, recovery_key) = Peer::create_recoverable_user("alice");
    let mut admin = Peer::create_user("bob");
    let group = admin.create_group_with(&mut [&mut phone]);
    // Release 0.1.0 wrote to no recovery inbox.
    let mut notices = admin.export();
    notices.retain(|envelope| envelope.topic() != group);
    let directory = admin.close();
    let connection = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    connection.execute("UPDATE groups SET needs_recovery_entry = 1", []).unwrap();
    drop(connection);
    let mut admin = Peer::open(directory, "migrated");
    admin.finish_sync(group);
    let mut envelopes = admin.export();
    envelopes.retain(|envelope| notices.iter().all(|notice| notice.id() != envelope.id()));
    let mut recovered = Peer::recover("alice", &recovery_key);
    recovered.deliver(envelopes);
    assert_eq!(recovered.list_groups().unwrap().len(), 1);
}
