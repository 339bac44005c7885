use std::os::unix::fs::PermissionsExt;

use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_device::{Engine, Error, ErrorCategory};

use crate::support::{Peer, build_environment, build_message, build_network, withhold};

#[test]
fn store_is_private_and_refuses_a_second_owner() {
    let alice = Peer::create_user("alice");
    let directory = alice.directory.path();
    for entry in directory.read_dir().unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(matches!(Engine::open(directory, build_environment("")), Err(Error::StoreLocked(_))));
    let created = Engine::create_unlinked(directory, build_network(), build_environment(""));
    assert!(matches!(created, Err(Error::StoreExists(_))));
}

#[test]
fn store_of_a_later_format_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    Peer::create_user("alice").copy_store(directory.path()).unwrap();
    let connection = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    connection.pragma_update(None, "user_version", 99).unwrap();
    drop(connection);
    let opened = Engine::open(directory.path(), build_environment(""));
    assert!(matches!(opened, Err(Error::UnsupportedStoreVersion { found: 99, supported: 9 })));
}

#[test]
fn upgrade_counts_the_unread_messages_again() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let event_ids = ["read", "unread"].map(|text| alice.send_text(group, text));
    bob.pull(&mut alice);
    bob.mark_messages_read(group, &event_ids[..1]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    bob.copy_store(directory.path()).unwrap();
    // Release 0.1.0 counted unknown content types, so its totals can be too high.
    rusqlite::Connection::open(directory.path().join("device.db"))
        .unwrap()
        .execute_batch(
            "UPDATE buckets SET unread_count = 3 WHERE unread_count > 0;
             UPDATE extension_level SET level = 0;",
        )
        .unwrap();
    let mut upgraded = Engine::open(directory.path(), build_environment("")).unwrap();
    assert_eq!(upgraded.get_group_summary(group).unwrap().unread_count, 1);
}

#[test]
fn disk_that_fills_during_a_cascade_loses_and_repeats_nothing() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    let texts: Vec<_> = (0..5000).map(|number| number.to_string()).collect();
    alice.send_messages(group, texts.iter().map(|text| build_message(text)).collect()).unwrap();
    let (envelopes, create) = withhold(alice.export(), EventId(group.0));
    bob.deliver(envelopes);
    bob.receive(vec![create]).unwrap();
    let status = bob.get_status().unwrap();
    assert!(status.pending > 0 && status.held > 0);

    // Released events free their pages, so new messages are what makes the store grow.
    bob.set_storage_limit(Some(0)).unwrap();
    let large = build_message(&"x".repeat(MAX_TEXT_LENGTH));
    alice.send_messages(group, vec![large; 50]).unwrap();
    let mut messages = alice.export();
    messages.retain(|envelope| envelope.header().class == hoska_wire::Class::Message);
    assert_eq!(bob.receive(messages).unwrap_err().category(), ErrorCategory::StorageFull);
    assert_eq!(bob.get_status().unwrap(), Status { is_storage_full: true, ..status });

    bob.set_storage_limit(None).unwrap();
    bob.finish_work();
    assert_eq!(bob.get_texts(group), texts);
    assert_eq!(bob.count_feed_entries(|entry| entry.kind == EventKind::Message), texts.len());
}

#[test]
fn full_store_imports_urgent_messages_among_duplicates_without_an_error() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_text(group, "ordinary");
    bob.pull(&mut alice);
    bob.set_storage_limit(Some(0)).unwrap();
    alice.send(group, NewMessage { urgent: true, ..build_message(&"x".repeat(MAX_TEXT_LENGTH)) });
    assert_eq!(bob.import(alice.export()).unwrap().accepted, 1);
}

#[test]
fn full_store_keeps_the_parent_of_an_urgent_reply_whose_key_comes_later() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    bob.set_storage_limit(Some(0)).unwrap();
    alice.remove(group, &mut carol);
    let text = "x".repeat(MAX_TEXT_LENGTH);
    let parent = alice.send_text(group, &text);
    let reply = alice
        .send(group, NewMessage { urgent: true, parent: Some(parent), ..build_message("reply") });
    alice.send_text(group, &text);
    let (control_events, messages) = alice
        .export()
        .into_iter()
        .filter(|event| event.topic() == group)
        .partition(|event| event.header().class == hoska_wire::Class::Control);
    bob.import(messages).unwrap_err();
    bob.import(control_events).unwrap();
    while bob.has_pending_work() {
        bob.run_pending_work().unwrap();
    }
    bob.get_message(group, reply).unwrap();
}

#[test]
fn thread_of_an_urgent_reply_leaves_half_of_the_reserve_for_urgent_messages() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    bob.set_storage_limit(Some(0)).unwrap();
    let (message, mut parent) = (build_message(&"x".repeat(MAX_TEXT_LENGTH)), None);
    for index in (0..80).rev() {
        parent =
            Some(alice.send(group, NewMessage { urgent: index == 0, parent, ..message.clone() }));
    }
    // A connected device requests each ancestor after its child.
    alice.export().into_iter().rev().for_each(|event| drop(bob.import(vec![event])));
    for _ in 0..10 {
        let id = alice.send(group, NewMessage { urgent: true, ..message.clone() });
        bob.import(vec![withhold(alice.export(), id).1]).unwrap();
        bob.get_message(group, id).unwrap();
    }
    let mut ids = Vec::new();
    for urgent in [false, false, true] {
        let parent = ids.last().copied();
        ids.push(alice.send(group, NewMessage { urgent, parent, ..message.clone() }));
    }
    for &id in ids.iter().rev() {
        bob.import(vec![withhold(alice.export(), id).1]).unwrap();
    }
    while bob.has_pending_work() {
        bob.run_pending_work().unwrap();
    }
    bob.get_message(group, ids[2]).unwrap();
}
