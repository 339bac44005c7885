//! The Windows build under Wine, against Linux relays and devices. `.ci/check-platforms` builds it,
//! and sets `HOSKA_WINDOWS_BINARY`.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use hoska::client::Client;
use hoska::endpoint::{ENDPOINT_FILE, Endpoint};
use hoska::process::{ChildProcess, Signal};
use hoska_device::model::OperationState;
use hoska_relay::files::read_json;
use serde_json::Value;

use crate::support::command::{Outcome, format_path, run_command};
use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, ONLINE, copy_directory, wait_until};

/// A data directory. Paths in arguments are relative to its parent.
struct WindowsDevice(PathBuf);

impl WindowsDevice {
    /// Returns the device and its recovery key.
    fn create(fixture: &Fixture, name: &str) -> (Self, String) {
        let device = Self(fixture.get_path(name));
        let init = ["init", "--json", "--name", name, "--network", r"network\network.json"];
        let identity: Value =
            serde_json::from_str(&device.run(&init, "").expect_success()).unwrap();
        (device, identity["recovery_key"].as_str().unwrap().to_owned())
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("wine");
        command.arg(std::env::var_os("HOSKA_WINDOWS_BINARY").unwrap()).args(arguments);
        command.env("HOSKA_DATA_DIR", self.0.file_name().unwrap()).env("LC_ALL", "C.UTF-8");
        command.current_dir(self.0.parent().unwrap());
        command
    }

    /// Uses files, because Wine's server would keep pipes open.
    fn run(&self, arguments: &[&str], input: &str) -> Outcome {
        let mut files = [(); 3].map(|()| tempfile::tempfile().unwrap());
        files[0].write_all(input.as_bytes()).and_then(|()| files[0].rewind()).unwrap();
        let [stdin, stdout, stderr] = files.each_ref().map(|file| file.try_clone().unwrap());
        let mut command = self.build_command(arguments);
        let status = command.stdin(stdin).stdout(stdout).stderr(stderr).status().unwrap();
        let [_, stdout, stderr] = files.map(|mut file: File| {
            let mut text = String::new();
            file.rewind().and_then(|()| file.read_to_string(&mut text)).unwrap();
            text
        });
        Outcome { exit_code: status.code(), stdout, stderr }
    }

    fn start(&self, options: &[&str]) -> (ChildProcess, Client) {
        // A Linux process does not see the lock that tells a current endpoint from a stale one.
        let read_endpoint = || read_json::<Endpoint>(&self.0.join(ENDPOINT_FILE)).ok();
        let previous = read_endpoint();
        let mut command = self.build_command(&[&["device"], options].concat());
        let mut process = ChildProcess::spawn(&mut command, &self.0.with_extension("log")).unwrap();
        wait_until("the device is ready", || {
            process.check_running().unwrap();
            read_endpoint().is_some_and(|it| Some(it) != previous)
        });
        (process, Client::new(read_endpoint().unwrap()))
    }
}

/// Wine derives the mode of a file from its access control list, and gives the group the user's rights.
fn assert_private(path: &Path) {
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o007, 0, "{}", path.display());
}

#[test]
#[ignore = "needs Wine"]
fn commands_exchange_messages_and_files_with_a_linux_device() {
    let fixture = Fixture::start(3);
    // The user's own directory, from which the store must inherit no permissions.
    fs::create_dir(fixture.get_path("Zoë 水")).unwrap();
    let (alice, (zoe, key)) =
        (fixture.start_user("alice", ONLINE), WindowsDevice::create(&fixture, "Zoë 水"));
    let (mut process, client) = zoe.start(&[]);
    zoe.run(&["group", "create", "Shelter", &alice.get_contact()], "").expect_success();
    let contents = Vec::from_iter((0..300_000_u32).map(|index| (index % 251) as u8));
    fs::write(fixture.get_path("map.bin"), &contents).unwrap();
    zoe.run(&["send", "Shelter", "Água 水", "--file", "map.bin", "--wait"], "").expect_success();
    let group_id = client.list_groups().unwrap()[0].group_id;
    alice.wait_for_text(group_id, "Água 水");
    alice.send_text(group_id, "from Linux");
    client.wait_for_text(group_id, "from Linux");
    let event_id = alice.list_all_messages(group_id).unwrap()[0].event_id.to_string();
    let path = fixture.get_path("linux.bin");
    run_command(&alice.data_directory, &["download", "Shelter", &event_id, format_path(&path)])
        .expect_success();
    zoe.run(&["download", "Shelter", &event_id, "windows.bin"], "").expect_success();
    for name in ["linux.bin", "windows.bin"] {
        assert!(fs::read(fixture.get_path(name)).unwrap() == contents);
    }

    zoe.run(&["device"], "").expect_failure(5, "another process");
    zoe.run(&["export", "events"], "").expect_success();
    zoe.run(&["backup", "backup"], "").expect_success();
    zoe.0.read_dir().unwrap().for_each(|entry| assert_private(&entry.unwrap().path()));
    ["events", "backup"].iter().for_each(|name| assert_private(&fixture.get_path(name)));
    assert!(process.send_signal(Signal::INT).is_ok());
    wait_until("Ctrl-C stops the device", || process.poll_exit().unwrap().is_some());
    assert!(!zoe.0.join(ENDPOINT_FILE).exists());

    let restored = WindowsDevice(fixture.get_path("restored"));
    restored.run(&["restore", "backup"], &format!("{key}\r\n")).expect_success();
    restored.run(&["import", "events"], "").expect_success();
    assert!(restored.run(&["read", "Shelter"], "").expect_success().contains("from Linux"));
}

#[test]
#[ignore = "needs Wine"]
fn kills_lose_no_accepted_message_and_a_copy_sends_no_draft() {
    let fixture = Fixture::start(3);
    let (alice, (bob, _)) =
        (fixture.start_user("alice", ONLINE), WindowsDevice::create(&fixture, "bob"));
    let (mut process, mut client) = bob.start(&[]);
    let (group_id, mut accepted) = (client.create_group_with("Shelter", &[&alice]), Vec::new());
    for round in 0..5 {
        thread::scope(|scope| {
            let texts = (0..).map(|index| format!("{round}.{index}"));
            let send = |text: &String| client.send_message(group_id, &build_message(text)).is_ok();
            client.wait_until_all_saved();
            let sender = scope.spawn(move || Vec::from_iter(texts.take_while(send)));
            thread::sleep(Duration::from_millis(300));
            process.kill().unwrap();
            accepted.extend(sender.join().unwrap());
        });
        (process, client) = bob.start(&[]);
    }
    alice.wait_for_text(group_id, accepted.last().unwrap());
    wait_until("every accepted message arrives once", || {
        let texts = alice.list_texts(group_id);
        accepted.iter().all(|text| texts.iter().filter(|it| *it == text).count() == 1)
    });

    process.kill().unwrap();
    let (mut process, client) = bob.start(&["--offline"]);
    let operation_id = client.send_text(group_id, "draft");
    process.kill().unwrap();
    let copy = WindowsDevice(fixture.get_path("copy"));
    copy_directory(&bob.0, &copy.0);
    let (_process, client) = copy.start(&[]);
    wait_until("the copy's draft fails", || {
        client.get_operation(operation_id).unwrap().state == OperationState::Failed
    });
}

#[test]
#[ignore = "needs Wine"]
fn suspended_device_seals_nothing_for_a_member_who_was_removed_meanwhile() {
    let mut fixture = Fixture::start(3);
    let [alice, mallory] = ["alice", "mallory"].map(|name| fixture.start_user(name, ONLINE));
    let (mut process, bob) = WindowsDevice::create(&fixture, "bob").0.start(&[]);
    let group_id = alice.create_group_with("Shelter", &[&bob, &mallory]);
    bob.wait_for_membership(group_id, true, crate::support::TIMEOUT).unwrap();
    bob.send_text(group_id, "before");
    mallory.wait_for_text(group_id, "before");

    process.send_signal(Signal::STOP).unwrap();
    // The removal must not wait in the device's sockets.
    fixture.restart_relays(&[0, 1, 2]);
    let remove = ["group", "remove", "Shelter", "mallory"];
    run_command(&alice.data_directory, &remove).expect_success();
    alice.wait_until_all_saved();
    process.send_signal(Signal::CONT).unwrap();
    bob.send_text(group_id, "secret");
    alice.wait_for_text(group_id, "secret");
    mallory.import_from(&alice);
    assert_eq!(mallory.list_texts(group_id), ["before"]);
}
