//! A device on a file system that is really full: a small tmpfs in a private mount namespace.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::process::Command;

use hoska::ErrorCode;
use hoska::api::files::FileParameters;
use hoska::client::Client;
use hoska::process::DeviceProcess;
use hoska_device::model::*;

use crate::support::command::{run_command, run_json};
use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, wait_until};

const NAMESPACE_VARIABLE: &str = "HOSKA_TEST_IN_NAMESPACE";
const FILE_SIZE: usize = 2 << 20;

/// Runs the current test again in a new user and mount namespace, where it calls `test`.
fn run_in_namespace(test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return test();
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
    command
        .args(["--ignored", "--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1");
    let output = command.output().unwrap();
    let log = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && log.contains("1 passed"), "{log}");
}

/// Starts the user `name` on a file system of its own with 16 MiB.
fn start_on_small_disk(fixture: &Fixture, name: &str) -> DeviceProcess {
    let directory = fixture.get_path(name);
    fs::create_dir(&directory).unwrap();
    let mut mount = Command::new("mount");
    assert!(
        mount
            .args(["-t", "tmpfs", "-o", "size=16m", name])
            .arg(directory)
            .status()
            .unwrap()
            .success()
    );
    fixture.start_user(name, ONLINE)
}

fn unmount_disk(mut device: DeviceProcess) {
    device.process.kill().unwrap();
    assert!(Command::new("umount").arg(&device.data_directory).status().unwrap().success());
}

/// Takes every free byte, as another program would.
fn fill_disk(directory: &Path) {
    let mut file =
        File::options().create(true).append(true).open(directory.join("filler")).unwrap();
    let error = io::copy(&mut io::repeat(0).take(32 << 20), &mut file).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
}

fn send_urgent(sender: &Client, group_id: GroupId, text: &str, parent: Option<EventId>) {
    let message = NewMessage { urgent: true, parent, ..build_message(text) };
    sender.wait_until_saved(sender.send_message(group_id, &message).unwrap(), TIMEOUT).unwrap();
}

fn send_backlog(sender: &Client, group_id: GroupId, count: usize) {
    sender.send_batch(group_id, vec![build_message("x".repeat(4000)); count]).unwrap();
    sender.wait_until_all_saved();
}

fn download_file(device: &Client, group_id: GroupId, event_id: EventId) {
    let expected = AttachmentContent::Complete(vec![7; FILE_SIZE]);
    wait_until("the file has arrived", || {
        device.read_attachment(group_id, event_id).unwrap() == expected
    });
}

#[test]
#[ignore = "needs the right to create a user namespace"]
fn device_on_a_disk_that_another_program_fills_receives_urgent_messages_and_frees_space() {
    run_in_namespace(|| {
        let fixture = Fixture::start(2);
        let (alice, mut bob) =
            (fixture.start_user("alice", ONLINE), start_on_small_disk(&fixture, "bob"));
        let store = bob.data_directory.clone();
        let [water, old] = ["Water", "Old"].map(|name| alice.create_group_with(name, &[&bob]));
        send_backlog(&alice, old, 500);
        alice.send_text(old, "last");
        let file = FileParameters { name: "map".into(), text: "map".into(), ..Default::default() };
        let operation_id = alice.send_file(water, &file, &vec![7; FILE_SIZE]).unwrap();
        let file_id = alice.wait_until_saved(operation_id, TIMEOUT).unwrap().event_id.unwrap();
        bob.wait_for_text(old, "last");
        bob.wait_for_text(water, "map");
        download_file(&bob, water, file_id);

        fill_disk(&store);
        // The first commit on a full disk frees the space of the WAL.
        send_urgent(&alice, water, "first", None);
        bob.wait_for_text(water, "first");
        fill_disk(&store);
        send_backlog(&alice, water, 100);
        wait_until("the device is full", || bob.get_status().unwrap().is_storage_full);
        let parent = alice.list_all_messages(water).unwrap().pop().unwrap().event_id;
        send_urgent(&alice, water, "EVACUATE NOW", Some(parent));
        bob.wait_for_text(water, "EVACUATE NOW");
        let refusal = bob.send_file(water, &file, &vec![7; FILE_SIZE]).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::StorageFull);

        bob.process.kill().unwrap();
        fill_disk(&store);
        let text = run_command(&store, &["read", "Water", "--mark-read"]).expect_success();
        assert!(text.contains("EVACUATE NOW"));
        run_command(&store, &["storage", "delete-conversation", "Old"]).expect_failure(4, "leave");
        run_json(&store, &["group", "leave", "Old"]);
        send_urgent(&alice, water, "while stopped", None);
        fill_disk(&store);
        bob.restart(ONLINE).unwrap();
        bob.wait_for_text(water, "while stopped");
        fill_disk(&store);
        send_urgent(&bob, water, "need help", None);
        bob.create_backup(&fixture.get_path("backup"), None).unwrap();

        let get_file_size = || store.join("device.db").metadata().unwrap().len();
        let (feed, size) = (bob.read_checked_feed(), get_file_size());
        fill_disk(&store);
        let freed =
            run_json(&store, &["storage", "delete-conversation", "Old"])["freed_size"].clone();
        assert!(freed.as_u64().unwrap() > 1 << 20 && get_file_size() < size, "{freed}");
        let deletion = Deletion::File { group_id: water, event_id: file_id };
        assert!(bob.delete_content(deletion, false).unwrap() > 1 << 20);
        wait_until("the backlog has arrived", || {
            bob.get_history(water) == alice.get_history(water)
        });
        assert!(!bob.get_status().unwrap().is_storage_full);
        assert!(bob.read_checked_feed().starts_with(&feed));

        bob.restart(ONLINE).unwrap();
        wait_until("the device has caught up", || bob.get_connectivity().unwrap().is_caught_up);
        let received_bytes = bob.get_connectivity().unwrap().received_bytes;
        assert!(received_bytes < 100_000, "{received_bytes} bytes were downloaded again");
        let usage = bob.measure_storage().unwrap();
        assert_eq!(
            Vec::from_iter(usage.groups.iter().map(|group| (&*group.name, group.file_size))),
            [("Water", 0)]
        );
        let status = bob.get_status().unwrap();
        download_file(&bob, water, file_id);
        assert_eq!(bob.get_status().unwrap().applied, status.applied);
        unmount_disk(bob);
    });
}

#[test]
#[ignore = "needs the right to create a user namespace"]
fn device_that_fills_its_own_disk_takes_urgent_messages_from_relays_and_files() {
    run_in_namespace(|| {
        let fixture = Fixture::start(2);
        let (alice, mut bob) =
            (fixture.start_user("alice", ONLINE), start_on_small_disk(&fixture, "bob"));
        let group_id = alice.create_group_with("Water", &[&bob]);
        send_backlog(&alice, group_id, 4000);
        wait_until("the device is full", || bob.get_status().unwrap().is_storage_full);
        for number in 0..20 {
            send_urgent(&alice, group_id, &format!("urgent {number}"), None);
        }
        bob.wait_for_text(group_id, "urgent 19");

        bob.restart(OFFLINE).unwrap();
        send_urgent(&alice, group_id, "in a file", None);
        let refusal = bob.import_events(alice.export_file(0).unwrap().reader).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::StorageFull);
        bob.wait_for_text(group_id, "in a file");
        unmount_disk(bob);
    });
}

#[test]
#[ignore = "needs the right to create a user namespace"]
fn disk_that_fills_after_a_large_import_can_still_be_read() {
    run_in_namespace(|| {
        let fixture = Fixture::start(2);
        let (alice, mut bob) =
            (fixture.start_user("alice", OFFLINE), start_on_small_disk(&fixture, "bob"));
        bob.restart(OFFLINE).unwrap();
        let group_id = alice.create_group_with("Water", &[&bob]);
        // This many events switch the store from its WAL to a rollback journal.
        alice.send_batch(group_id, vec![build_message("x"); 3500]).unwrap();
        bob.import_from(&alice);
        fill_disk(&bob.data_directory);
        run_command(&bob.data_directory, &["read", "Water", "--mark-read"]).expect_success();
        run_json(&bob.data_directory, &["group", "leave", "Water"]);
        unmount_disk(bob);
    });
}

#[test]
#[ignore = "needs the right to create a user namespace"]
fn queued_file_does_not_block_an_urgent_message_or_leaving_on_a_full_disk() {
    run_in_namespace(|| {
        let fixture = Fixture::start(2);
        let (alice, mut bob) =
            (fixture.start_user("alice", ONLINE), start_on_small_disk(&fixture, "bob"));
        let water = alice.create_group_with("Water", &[&bob]);
        alice.send_text(water, "first");
        bob.wait_for_text(water, "first");
        bob.process.kill().unwrap();
        bob.restart(OFFLINE).unwrap();
        let file = FileParameters { name: "map".into(), text: "map".into(), ..Default::default() };
        // The disk has room for this draft, but not for its events too.
        let refusal = bob.send_file(water, &file, &vec![7; 2 * FILE_SIZE]).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::StorageFull);
        bob.send_file(water, &file, &vec![7; FILE_SIZE]).unwrap();

        bob.process.kill().unwrap();
        fill_disk(&bob.data_directory);
        run_json(&bob.data_directory, &["send", "Water", "need help", "--urgent"]);
        fill_disk(&bob.data_directory);
        bob.restart(ONLINE).unwrap();
        alice.wait_for_text(water, "need help");
        download_file(&alice, water, alice.get_history(water)[1].0);
        run_json(&bob.data_directory, &["group", "leave", "Water"]);
        wait_until("bob has left", || alice.get_group(water).unwrap().members.len() == 1);
        unmount_disk(bob);
    });
}
