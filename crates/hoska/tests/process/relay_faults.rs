//! Relay processes fail while devices keep sending.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use hoska::process::{DeviceProcess, Signal};
use hoska_device::model::{GroupId, OperationState, Role};
use hoska_relay::RelayConfig;
use hoska_wire::placement::{PRIMARY_COUNT, get_partition, rank_relays};
use hoska_wire::{Class, Envelope};

use crate::support::load::Load;
use crate::support::{DeviceExt, Fixture, ONLINE, TIMEOUT, copy_directory, wait_until};

const FIRST_SEGMENT: &str = "log/0000000000";
const RECORD_HEADER_LENGTH: usize = 16;

/// Waits until each of three relays stores at least `min_event_count` events, and all the same number.
#[track_caller]
fn wait_for_three_copies(fixture: &Fixture, min_event_count: usize) {
    wait_until("all relays are ready and store the same number of events", || {
        let counts = [0, 1, 2].map(|index| {
            let status = fixture.cluster.get_relay_status(index).ok();
            status.filter(|status| status.is_ready).map(|status| status.event_count)
        });
        counts.iter().all(|&count| count == counts[0] && count >= Some(min_event_count as u64))
    });
}

/// Counts the distinct messages in the first segment of a relay's log.
fn count_stored_messages(fixture: &Fixture, index: usize) -> usize {
    let log = fs::read(fixture.cluster.relays[index].files.data_dir.join(FIRST_SEGMENT));
    let (log, mut ids) = (log.unwrap_or_default(), BTreeSet::new());
    let mut remaining = &log[..];
    while let Some((header, rest)) = remaining.split_at_checked(RECORD_HEADER_LENGTH)
        && let length = u32::from_be_bytes(*header.first_chunk().unwrap())
        && let Some((bytes, rest)) = rest.split_at_checked(length as usize)
    {
        let envelope = Envelope::parse(bytes.to_vec().into()).unwrap();
        ids.extend((envelope.header().class == Class::Message).then(|| envelope.id()));
        remaining = rest;
    }
    ids.len()
}

/// Finishes `load`, and checks that the relay at index 0 has every message by wiping the others.
#[track_caller]
fn check_first_relay_has_everything(fixture: &mut Fixture, mut load: Load) {
    let histories = load.finish();
    wait_for_three_copies(fixture, histories.concat().len());
    load.stop_senders();
    fixture.wipe_relays(&[1, 2]);
    load.check_relays_have(&histories);
}

/// Returns the primary replicas of a group, and then its fallback replicas.
fn rank_relay_indexes(fixture: &Fixture, group_id: GroupId) -> Vec<usize> {
    let ranking = rank_relays(fixture.cluster.operator.directory(), get_partition(&group_id));
    ranking.into_iter().map(|id| fixture.find_relay_index(id)).collect()
}

#[test]
fn devices_fail_over_from_a_paused_edge() {
    let mut fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    for sender_index in 0..2 {
        let edge = load.senders[sender_index].wait_for_edge();
        let index = fixture.find_relay_index(edge);
        fixture.cluster.relays[index].process.send_signal(Signal::STOP).unwrap();
        // The time budget of docs/sync.md for a silent edge.
        let deadline = Instant::now() + Duration::from_millis(3800);
        let has_changed = || load.senders[sender_index].wait_for_edge() != edge;
        wait_until("the failover is due", || has_changed() || Instant::now() >= deadline);
        assert!(has_changed());
        load.wait_for_progress();
        fixture.cluster.relays[index].process.send_signal(Signal::CONT).unwrap();
        load.wait_for_progress();
    }
    let histories = load.finish();
    wait_for_three_copies(&fixture, histories.concat().len());
    load.check_relays_have(&histories);
}

#[test]
fn wiped_relay_regains_every_event() {
    let mut fixture = Fixture::start(3);
    let load = Load::start(&fixture);
    fixture.cluster.relays[0].erase_data().unwrap();
    load.wait_for_progress();
    fixture.cluster.relays[0].restart().unwrap();
    load.wait_for_progress();
    check_first_relay_has_everything(&mut fixture, load);
}

#[test]
fn rolled_back_relay_regains_every_event() {
    let mut fixture = Fixture::start(3);
    let load = Load::start(&fixture);
    let snapshot = fixture.get_path("snapshot");
    let relay = &mut fixture.cluster.relays[0];
    relay.process.kill().unwrap();
    copy_directory(&relay.files.data_dir, &snapshot);
    relay.restart().unwrap();
    load.wait_for_progress();
    load.wait_for_progress();

    relay.process.kill().unwrap();
    copy_directory(&snapshot, &relay.files.data_dir);
    relay.restart().unwrap();
    load.wait_for_progress();
    check_first_relay_has_everything(&mut fixture, load);
}

#[test]
fn corrupt_log_is_repaired_from_the_other_relays() {
    let mut fixture = Fixture::start(3);
    let load = Load::start(&fixture);
    let path = fixture.cluster.relays[0].files.data_dir.join(FIRST_SEGMENT);
    // The ciphertext of the first record, which occurs nowhere else.
    let original = fs::read(&path).unwrap()[150..182].to_vec();
    File::options().write(true).open(&path).unwrap().write_all_at(&[0; 32], 150).unwrap();
    wait_until("the record is replaced", || {
        fs::read(&path).unwrap().windows(original.len()).any(|bytes| bytes == original)
    });
    check_first_relay_has_everything(&mut fixture, load);
}

#[test]
fn full_relays_refuse_visibly_and_lose_nothing_across_graceful_restarts() {
    let mut fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    let mut restart_with_limit = |max_stored_bytes| {
        for relay in &mut fixture.cluster.relays {
            let mut config = RelayConfig::load(&relay.files.config_file).unwrap();
            config.limits.max_stored_bytes = max_stored_bytes;
            config.save(&relay.files.config_file).unwrap();
            assert!(relay.process.stop().unwrap().success());
            relay.restart().unwrap();
        }
        for index in 0..3 {
            wait_until("the relay responds", || fixture.cluster.get_relay_status(index).is_ok());
        }
    };
    restart_with_limit(Some(1));
    let operation_id =
        load.senders[0].send_text(load.senders[0].create_group_with("Full", &[]), "refused");
    wait_until("the operation shows the refusal", || {
        let operation = load.senders[0].get_operation(operation_id).unwrap();
        assert_eq!(operation.relays, []);
        operation.error.is_some_and(|error| error.contains("full"))
    });
    restart_with_limit(None);
    let histories = load.finish();
    load.check_relays_have(&histories);
}

#[test]
fn killing_all_relays_at_once_loses_nothing() {
    let mut fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    fixture.restart_relays(&[0, 1, 2]);
    load.wait_for_progress();
    let histories = load.finish();
    load.stop_senders();
    fixture.restart_relays(&[0, 1, 2]);
    load.check_relays_have(&histories);
}

#[test]
fn devices_upload_again_what_all_relays_lost() {
    let mut fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    fixture.wipe_relays(&[0, 1, 2]);
    load.wait_for_progress();
    let histories = load.finish();
    // A relay's event count includes control events and notices, so it can be reached too early.
    wait_until("every relay stores every message", || {
        (0..3).all(|index| count_stored_messages(&fixture, index) == histories.concat().len())
    });
    wait_for_three_copies(&fixture, histories.concat().len());
    load.check_relays_have(&histories);
}

#[test]
fn fallback_replicas_save_while_all_primaries_are_down_and_then_hand_over() {
    let mut fixture = Fixture::start(5);
    let mut load = Load::start(&fixture);
    let indexes = rank_relay_indexes(&fixture, load.group_ids[0]);
    let (primaries, fallback_replicas) = indexes.split_at(PRIMARY_COUNT);

    fixture.kill_relays(primaries);
    load.wait_for_progress();
    fixture.restart_relays(primaries);
    load.wait_for_progress();
    let histories = load.finish();
    load.stop_senders();

    wait_for_replication(&fixture, &indexes);
    fallback_replicas.iter().for_each(|&index| fixture.cluster.relays[index].erase_data().unwrap());
    load.check_relays_have(&histories);
}

#[test]
fn members_catch_up_save_and_invite_while_all_primaries_are_paused() {
    let mut fixture = Fixture::start(5);
    let [mut alice, mut bob, carol, dave] =
        ["alice", "bob", "carol", "dave"].map(|name| fixture.start_user(name, ONLINE));
    let list_contact =
        |device: &DeviceProcess| vec![device.get_identity().unwrap().contact.unwrap()];
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    bob.process.stop().unwrap();
    // Carol cannot recompute the wraps of the first key.
    alice.add_members(group_id, list_contact(&carol), Role::Admin).unwrap();
    alice.wait_until_saved(alice.send_text(group_id, "before"), TIMEOUT).unwrap();
    carol.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    carol.wait_for_text(group_id, "before");
    alice.process.stop().unwrap();
    for &primary in &rank_relay_indexes(&fixture, group_id)[..PRIMARY_COUNT] {
        fixture.cluster.relays[primary].process.send_signal(Signal::STOP).unwrap();
    }

    carol.wait_until_saved(carol.send_text(group_id, "during"), TIMEOUT).unwrap();
    let bob = fixture.start_device("bob", ONLINE);
    bob.wait_for_text(group_id, "before");
    bob.wait_for_text(group_id, "during");
    carol.add_members(group_id, list_contact(&dave), Role::Member).unwrap();
    dave.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    dave.wait_until_saved(dave.send_text(group_id, "invited"), TIMEOUT).unwrap();
    bob.wait_for_text(group_id, "invited");
}

#[test]
fn relays_are_replaced_under_load() {
    let mut fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    for old_index in 0..2 {
        let new_index = fixture.cluster.add_relay().unwrap();
        fixture.cluster.wait_until_ready(new_index).unwrap();
        load.wait_for_progress();

        let old_id = fixture.cluster.relays[old_index].files.id;
        fixture.cluster.operator.drain_relay(old_id).unwrap();
        load.wait_for_progress();
        wait_for_replication(&fixture, &[old_index]);
        fixture.cluster.operator.remove_relay(old_id).unwrap();
        fixture.cluster.relays[old_index].erase_data().unwrap();
        load.wait_for_progress();
    }
    let histories = load.finish();
    load.stop_senders();

    // The absent member knows only the first directory. Its last relay is now empty.
    wait_for_replication(&fixture, &[2, 3, 4]);
    fixture.wipe_relays(&[2]);
    load.check_relays_have(&histories);
}

#[test]
fn removal_that_only_fallback_replicas_have_saved_is_pending_until_a_write_quorum_returns() {
    let mut fixture = Fixture::start(6);
    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    let primaries = &rank_relay_indexes(&fixture, group_id)[..PRIMARY_COUNT];
    fixture.kill_relays(primaries);

    alice.remove_member(group_id, bob.get_user_id(), None).unwrap();
    alice.wait_until_all_saved();
    bob.wait_for_membership(group_id, false, TIMEOUT).unwrap();
    assert_eq!(alice.get_status().unwrap().pending_exclusions, 1);
    fixture.restart_relays(&primaries[..2]);
    wait_until("the removal is binding", || alice.get_status().unwrap().pending_exclusions == 0);
}

#[test]
fn revocation_and_reset_become_binding() {
    let fixture = Fixture::start(6);
    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let [phone, _laptop] = ["phone", "laptop"].map(|name| fixture.link_sibling(&alice, name));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    let is_binding = || alice.get_status().unwrap().pending_exclusions == 0;
    alice.revoke_device(phone.get_device_id()).unwrap();
    wait_until("the revocation is binding", is_binding);
    alice.reset_devices(fixture.get_recovery_key("alice"), Vec::new()).unwrap();
    wait_until("the reset is binding", is_binding);
}

#[test]
fn single_relay_delivers_without_reporting_saved() {
    let mut fixture = Fixture::start(3);
    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    fixture.kill_relays(&[0, 1]);

    let operation_id = alice.send_text(group_id, "one copy");
    bob.wait_for_text(group_id, "one copy");
    assert_eq!(alice.get_operation(operation_id).unwrap().state, OperationState::Sealed);
    fixture.cluster.relays[0].restart().unwrap();
    alice.wait_until_saved(operation_id, TIMEOUT).unwrap();
}

/// Waits until the relays at `indexes` use the newest directory and have nothing left to copy.
#[track_caller]
fn wait_for_replication(fixture: &Fixture, indexes: &[usize]) {
    let version = fixture.cluster.operator.directory().version;
    wait_until("no partition is under-replicated", || {
        indexes.iter().all(|&index| {
            fixture.cluster.get_relay_status(index).is_ok_and(|status| {
                status.directory_version == version
                    && status.under_replicated_partition_count == 0
                    && status.catching_up_partition_count == 0
            })
        })
    });
}
