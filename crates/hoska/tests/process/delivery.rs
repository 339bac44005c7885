//! The path of a message from its sender to other devices.

use std::fs;

use hoska::verify::find_file_containing;
use hoska_device::model::{OperationState, Role};
use hoska_device::transfer::decode_line;

use crate::support::command::run_command;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT};

#[test]
fn demo_passes_its_own_checks() {
    let output = run_command("".as_ref(), &["demo"]).expect_success();
    assert!(output.contains("6. "), "{output}");
}

#[test]
fn saved_message_outlives_its_sender_and_either_relay() {
    for destroyed_index in 0..2 {
        let mut fixture = Fixture::start(3);
        // With the third relay down, only the two that sign receipts have anything.
        fixture.cluster.relays[2].process.kill().unwrap();
        let mut alice = fixture.start_user("alice", ONLINE);
        let mut bob = fixture.start_user("bob", OFFLINE);
        let group_id = alice.create_group_with("Shelter", &[&bob]);
        alice.wait_until_saved(alice.send_text(group_id, "saved"), TIMEOUT).unwrap();

        alice.process.kill().unwrap();
        fs::remove_dir_all(&alice.data_directory).unwrap();
        fixture.cluster.relays[destroyed_index].erase_data().unwrap();
        fixture.cluster.relays[2].restart().unwrap();

        bob.restart(ONLINE).unwrap();
        bob.wait_for_text(group_id, "saved");
        bob.read_checked_feed();
    }
}

#[test]
fn draft_survives_sigkill_and_is_sent_once() {
    let fixture = Fixture::start(3);
    let (mut alice, bob) =
        (fixture.start_user("alice", OFFLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    let operation_id = alice.send_text(group_id, "draft");
    assert_eq!(alice.get_operation(operation_id).unwrap().state, OperationState::Queued);

    alice.restart(ONLINE).unwrap();
    alice.restart(ONLINE).unwrap();
    alice.wait_until_saved(operation_id, TIMEOUT).unwrap();
    alice.send_text(group_id, "last");
    // A live message may be shown before an older one that is still being downloaded.
    bob.wait_for_text(group_id, "draft");
    bob.wait_for_text(group_id, "last");
    assert_eq!(bob.list_texts(group_id), ["draft", "last"]);
}

#[test]
fn relays_store_no_text_group_name_or_user_name() {
    let secrets = ["Kitengela clinic", "insulin is in the blue cooler", "wanjiru", "oluwaseun"];
    let mut fixture = Fixture::start(3);
    let (sender, receiver) =
        (fixture.start_user(secrets[2], ONLINE), fixture.start_user(secrets[3], ONLINE));
    let group_id = sender.create_group_with(secrets[0], &[&receiver]);
    let operation =
        sender.wait_until_saved(sender.send_text(group_id, secrets[1]), TIMEOUT).unwrap();
    receiver.wait_for_text(group_id, secrets[1]);
    fixture.cluster.stop().unwrap();

    let root = fixture.get_path("network");
    let search = |needle: &[u8]| find_file_containing(&root, needle).unwrap();
    let identity = sender.get_identity().unwrap();
    for needle in secrets.map(str::as_bytes) {
        assert_eq!(search(needle), None);
    }
    assert_eq!(search(&identity.user_id.unwrap().0), None);
    assert_eq!(search(&identity.device_id.0), None);

    // The search does see what relays store.
    let lines = sender.export_lines(0).unwrap();
    let mut envelopes = lines.iter().map(|line| decode_line(line.as_bytes()).unwrap());
    let message = envelopes.find(|envelope| Some(envelope.id()) == operation.event_id).unwrap();
    assert!(search(message.ciphertext()).is_some());
}

#[test]
fn removed_member_and_new_member_read_only_their_own_interval() {
    let fixture = Fixture::start(3);
    let [alice, bob, carol] =
        ["alice", "bob", "carol"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.wait_until_saved(alice.send_text(group_id, "before"), TIMEOUT).unwrap();
    bob.wait_for_text(group_id, "before");
    alice.remove_member(group_id, bob.get_user_id(), None).unwrap();
    alice.add_members(group_id, vec![carol.get_contact()], Role::Member).unwrap();
    alice.send_text(group_id, "after");
    carol.wait_for_text(group_id, "after");
    bob.wait_for_membership(group_id, false, TIMEOUT).unwrap();

    for (device, expected) in [(&bob, "before"), (&carol, "after")] {
        device.import_from(&alice);
        assert_eq!(device.list_texts(group_id), [expected]);
    }
}

#[test]
fn member_carries_a_message_from_a_device_that_never_connects() {
    check_carried_message(true);
}

#[test]
fn stranger_carries_a_group_that_it_cannot_read() {
    check_carried_message(false);
}

/// The author and the forwarding device exchange files only, and the forwarding device never meets
/// the recipient.
fn check_carried_message(is_forwarder_member: bool) {
    let fixture = Fixture::start(3);
    let (author, mut forwarder) =
        (fixture.start_user("author", OFFLINE), fixture.start_user("courier", OFFLINE));
    let recipient = fixture.start_user("recipient", ONLINE);
    let group_id = author.create_group_with("Upriver", &[&recipient]);
    if is_forwarder_member {
        author.add_members(group_id, vec![forwarder.get_contact()], Role::Member).unwrap();
    }
    author.send_text(group_id, "we need a boat");
    forwarder.import_from(&author);

    forwarder.restart(ONLINE).unwrap();
    recipient.wait_for_text(group_id, "we need a boat");
    assert_eq!(recipient.get_history(group_id), author.get_history(group_id));
    assert_eq!(forwarder.list_groups().unwrap().len(), usize::from(is_forwarder_member));
    assert_eq!(author.get_connectivity().unwrap().sent_bytes, 0);
}

#[test]
fn device_in_low_power_mode_receives_messages_and_switches_at_run_time() {
    let fixture = Fixture::start(3);
    let author = fixture.start_user("author", ONLINE);
    let recipient = fixture.start_user("recipient", ONLINE);
    recipient.set_low_power(true).unwrap();
    let group_id = author.create_group_with("Night shift", &[&recipient]);
    for (is_low_power, text) in [(true, "asleep"), (false, "awake")] {
        assert_eq!(recipient.get_connectivity().unwrap().is_low_power, is_low_power);
        author.send_text(group_id, text);
        recipient.wait_for_text(group_id, text);
        recipient.set_low_power(false).unwrap();
    }
}
