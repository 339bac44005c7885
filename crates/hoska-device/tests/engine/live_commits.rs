//! Live messages are durable through the redo log until the store commits them.

use hoska_device::driver::{Command, CoreOptions, DeviceCore, Output};
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_device::{Engine, ErrorCategory};
use hoska_wire::{Class, Envelope};

use crate::support::{Peer, build_environment, build_message, build_network, withhold};

/// Returns a member, its group, and the envelopes of `messages`, which it has not received.
fn prepare_messages(messages: Vec<NewMessage>) -> (Peer, GroupId, Vec<Envelope>) {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_messages(group, messages).unwrap();
    let mut envelopes = alice.export();
    envelopes.retain(|envelope| envelope.header().class != Class::Control);
    (bob, group, envelopes)
}

fn build_messages(count: usize) -> Vec<NewMessage> {
    (0..count).map(|number| build_message(&number.to_string())).collect()
}

fn assert_crash_preserves_state(peer: &mut Peer, group: GroupId) {
    let mut image = peer.open_crash_image();
    assert_eq!(
        image.read_feed(0, MAX_PAGE_LENGTH).unwrap(),
        peer.read_feed(0, MAX_PAGE_LENGTH).unwrap()
    );
    assert_eq!(image.get_status().unwrap(), peer.get_status().unwrap());
    assert_eq!(image.list_groups().unwrap(), peer.list_groups().unwrap());
    assert_eq!(image.get_messages(group), peer.get_messages(group));
}

#[test]
fn live_messages_do_not_write_the_main_database_until_the_log_is_full() {
    let (mut bob, group, envelopes) = prepare_messages(build_messages(300));
    let wal_path = bob.directory.path().join("device.db-wal");
    let mut commit_indices = Vec::new();
    for (index, envelope) in envelopes.into_iter().rev().enumerate() {
        let wal = std::fs::read(&wal_path).unwrap();
        bob.receive(vec![envelope]).unwrap();
        if std::fs::read(&wal_path).unwrap() != wal {
            commit_indices.push(index);
        }
        if [0, 255, 256, 257, 299].contains(&index) {
            assert_crash_preserves_state(&mut bob, group);
        }
    }
    assert_eq!(commit_indices, [256]);
}

#[test]
fn checkpoint_follows_the_reply_to_a_send() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let Peer { engine, directory } = alice;
    let mut core = DeviceCore::new(engine, CoreOptions { is_offline: true, ..Default::default() });
    let read_file = |name| std::fs::read(directory.path().join(name)).unwrap();
    let (mut reply_count, mut checkpoint_count) = (0, 0);
    for message in build_messages(300) {
        let database = read_file("device.db");
        core.handle_command(Command::Call(Box::new(move |engine| {
            engine.send_messages(group, vec![message]).unwrap();
            Some(Box::new(|| {}))
        })));
        core.handle_timeout();
        while let Some(output) = core.poll_output().unwrap() {
            if matches!(output, Output::Reply(_)) {
                assert!(read_file("device.db") == database, "send {reply_count} had a checkpoint");
                reply_count += 1;
            }
        }
        checkpoint_count += usize::from(read_file("device.db") != database);
    }
    assert_eq!(reply_count, 300);
    assert!(checkpoint_count >= 3, "only {checkpoint_count} checkpoints");
    assert!(read_file("device.db-wal").len() <= 1 << 20);
}

#[test]
fn large_batch_replaces_the_wal_until_live_messages_resume() {
    let (mut bob, group, envelopes) = prepare_messages(build_messages(3104));
    let mut envelopes = envelopes.into_iter();
    for (count, has_wal) in [(1, true), (3100, false), (1, false), (1, false), (1, true)] {
        bob.receive(envelopes.by_ref().take(count).collect()).unwrap();
        assert_eq!(bob.directory.path().join("device.db-wal").exists(), has_wal);
        assert_crash_preserves_state(&mut bob, group);
    }
}

#[test]
fn acknowledgment_keeps_its_id_after_a_crash() {
    let mut messages = build_messages(3);
    messages[1].urgent = true;
    let (mut bob, group, envelopes) = prepare_messages(messages);
    for envelope in envelopes {
        bob.receive(vec![envelope]).unwrap();
        assert_crash_preserves_state(&mut bob, group);
    }
    assert_eq!(bob.get_status().unwrap().unsaved, 1);
}

#[test]
fn failed_operation_does_not_undo_earlier_live_messages() {
    let (mut bob, group, mut envelopes) = prepare_messages(build_messages(3));
    let last = envelopes.split_off(2);
    bob.receive(envelopes).unwrap();
    bob.set_storage_limit(Some(0)).unwrap();
    let refusal = bob.send_messages(group, vec![build_message(&"x".repeat(MAX_TEXT_LENGTH))]);
    assert_eq!(refusal.unwrap_err().category(), ErrorCategory::StorageFull);
    assert_eq!(bob.get_texts(group), ["0", "1"]);

    bob.set_storage_limit(None).unwrap();
    bob.receive(last).unwrap();
    assert_crash_preserves_state(&mut bob, group);
    assert_eq!(bob.restore_backup("backup").get_texts(group), ["0", "1", "2"]);
}

#[test]
fn refused_live_batch_is_undone_and_earlier_live_messages_remain() {
    let (bob, group, envelopes) = prepare_messages(build_messages(3));
    let mut stranger = Peer::create_user("stranger");
    let other_group = stranger.create_group_with(&mut []);
    let orphan_id = stranger.send_text(other_group, "orphan");
    let (_, orphan) = withhold(stranger.export(), orphan_id);
    let mut environment = build_environment("no held events");
    environment.limits.max_held = 0;
    let mut bob = Peer::open_with_environment(bob.close(), environment);
    bob.receive(envelopes[..1].to_vec()).unwrap();
    let feed = bob.read_feed(0, MAX_PAGE_LENGTH).unwrap();

    bob.receive(vec![envelopes[1].clone(), orphan]).unwrap_err();
    assert_eq!(bob.get_feed_sequence(), feed.last().unwrap().sequence);
    assert_eq!(bob.read_feed(0, MAX_PAGE_LENGTH).unwrap(), feed);
    assert_crash_preserves_state(&mut bob, group);

    bob.receive(envelopes[1..].to_vec()).unwrap();
    assert_eq!(bob.get_texts(group), ["0", "1", "2"]);
    assert_crash_preserves_state(&mut bob, group);
}

#[test]
fn closed_store_does_not_need_its_log_and_a_new_store_ignores_it() {
    let (mut bob, group, envelopes) = prepare_messages(build_messages(1));
    bob.receive(envelopes).unwrap();
    let (directory, new_directory) = (bob.close(), tempfile::tempdir().unwrap());
    std::fs::rename(
        directory.path().join("device.db-redo"),
        new_directory.path().join("device.db-redo"),
    )
    .unwrap();

    let mut reopened = Engine::open(directory.path(), build_environment("")).unwrap();
    assert_eq!(reopened.get_group(group).unwrap().summary.unread_count, 1);
    let created =
        Engine::create_unlinked(new_directory.path(), build_network(), build_environment(""));
    assert_eq!(created.unwrap().get_status().unwrap().held, 0);
}

#[test]
fn backup_opens_beside_a_newer_redo_log_of_its_device() {
    let mut messages = build_messages(3);
    messages[..2].iter_mut().for_each(|message| message.urgent = true);
    let (mut bob, group, envelopes) = prepare_messages(messages);
    let backup = tempfile::tempdir().unwrap();
    bob.receive(envelopes[..1].to_vec()).unwrap();
    bob.copy_store(backup.path()).unwrap();
    bob.receive(envelopes[1..2].to_vec()).unwrap();
    // This record has an urgent duplicate, which is new to the backup and so is acknowledged there.
    bob.receive(envelopes[1..].to_vec()).unwrap();
    std::fs::rename(
        bob.close().path().join("device.db-redo"),
        backup.path().join("device.db-redo"),
    )
    .unwrap();

    let mut restored = Engine::open(backup.path(), build_environment("restored")).unwrap();
    assert_eq!(restored.get_group(group).unwrap().summary.unread_count, 3);
    assert_eq!(restored.get_status().unwrap().unsaved, 2);
}
