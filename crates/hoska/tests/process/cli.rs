//! A user's commands.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use hoska::endpoint::{ENDPOINT_FILE, Endpoint};
use hoska::verify::find_file_containing;
use hoska_relay::files::write_json;
use serde_json::Value;

use crate::support::command::*;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT};

/// Runs `hoska init` with `arguments`, and returns the data directory and the identity.
pub fn create_store(fixture: &Fixture, name: &str, arguments: &[&str]) -> (PathBuf, Value) {
    let (directory, network_file) =
        (fixture.get_path(name), fixture.cluster.operator.get_network_file());
    let arguments = [&["init", "--network", format_path(&network_file)], arguments].concat();
    let identity = run_json(&directory, &arguments);
    (directory, identity)
}

fn read_texts(directory: &Path, group: &str) -> Vec<String> {
    let output = run_command(directory, &["read", group, "--all", "--json"]).expect_success();
    let messages = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    messages.map(|message| message["text"].as_str().unwrap().to_owned()).collect()
}

fn transfer_by_pipe(source: &Path, destination: &Path) {
    let export = run_command(source, &["export", "-"]).expect_success();
    run_with_input(destination, &["import", "-"], &export).expect_success();
}

#[test]
fn two_users_converse_through_files_without_a_running_device() {
    let fixture = Fixture::start(2);
    let (alice, _) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let (bob, _) = create_store(&fixture, "bob", &["--name", "Bob"]);
    let contact = run_command(&bob, &["me", "--contact"]).expect_success();
    run_json(&alice, &["group", "create", "Shelter", contact.trim()]);
    assert_eq!(run_json(&alice, &["send", "shelter", "first"])["state"], "queued");
    assert_eq!(run_json(&alice, &["outbox", "shelter"])["operations"][0]["text"], "first");

    let (first_file, second_file) = (fixture.get_path("1.ndjson"), fixture.get_path("2.ndjson"));
    let sequence = run_json(&alice, &["export", format_path(&first_file)])["sequence"].to_string();
    run_command(&alice, &["export", format_path(&first_file)]).expect_failure(5, "--force");
    run_with_input(&alice, &["send", "shelter", "-"], "second\nline\n").expect_success();
    let export = run_json(&alice, &["export", format_path(&second_file), "--after", &sequence]);
    assert_eq!(export["event_count"], 1);

    run_json(&bob, &["import", format_path(&second_file)]);
    assert_eq!(run_json(&bob, &["status"])["held"], 1);
    assert_eq!(run_json(&bob, &["held"])["missing"][0]["waiting_count"], 1);
    run_json(&bob, &["import", format_path(&first_file)]);
    assert_eq!(read_texts(&bob, "Shelter"), ["first", "second\nline"]);

    let group = run_json(&alice, &["group", "remove", "shelter", "bob"]);
    assert_eq!(group["members"].as_array().unwrap().len(), 1);
    transfer_by_pipe(&alice, &bob);
    assert_eq!(run_json(&bob, &["group", "list"])["groups"][0]["is_member"], false);
    assert_eq!(run_command(&bob, &["send", "shelter", "refused"]).exit_code, Some(4));
}

#[test]
fn follow_prints_new_messages_without_control_sequences() {
    const TEXT: &str = "\u{1b}]0;title\u{7}\u{9b}2J\rforged\nsecond line";
    let fixture = Fixture::start(3);
    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    let mut follower =
        build_command(&bob.data_directory, &["follow", "--after", "0"]).spawn().unwrap();
    assert_eq!(
        run_json(&alice.data_directory, &["send", "Shelter", TEXT, "--wait"])["state"],
        "saved"
    );

    let stdout = BufReader::new(follower.stdout.take().unwrap());
    let lines: Vec<_> = stdout.lines().take(3).map(Result::unwrap).collect();
    assert!(lines[0].ends_with("alice in Shelter"), "{lines:?}");
    assert_eq!(lines[1..], [r"    \u{1b}]0;title\u{7}\u{9b}2J\rforged", "    second line"]);
    assert_eq!(read_texts(&bob.data_directory, "Shelter"), [TEXT]);
    drop(bob);
    assert_eq!(follower.wait().unwrap().code(), Some(6));
}

#[test]
fn linked_device_reads_until_it_is_revoked() {
    let fixture = Fixture::start(2);
    let (phone, _) = create_store(&fixture, "phone", &["--name", "Alice"]);
    let (laptop, identity) = create_store(&fixture, "laptop", &["--link"]);
    run_json(&phone, &["group", "create", "Notes"]);
    run_json(&phone, &["devices", "link", identity["link_request"].as_str().unwrap()]);
    run_json(&phone, &["send", "notes", "linked"]);
    transfer_by_pipe(&phone, &laptop);

    run_json(&phone, &["devices", "revoke", &identity["device_id"].as_str().unwrap()[..8]]);
    assert!(run_command(&phone, &["devices", "list"]).expect_success().contains("revoked"));
    run_json(&phone, &["send", "notes", "revoked"]);
    transfer_by_pipe(&phone, &laptop);
    assert_eq!(read_texts(&laptop, "notes"), ["linked"]);
}

#[test]
fn recovery_key_is_not_stored_and_recovers_the_user() {
    let fixture = Fixture::start(2);
    let (admin, _) = create_store(&fixture, "admin", &["--name", "Admin"]);
    let (lost, identity) = create_store(&fixture, "lost", &["--name", "Alice"]);
    run_json(&admin, &["group", "create", "Shelter", identity["contact"].as_str().unwrap()]);
    let recovery_key = identity["recovery_key"].as_str().unwrap();
    assert_eq!(find_file_containing(&lost, recovery_key.as_bytes()).unwrap(), None);

    let (recovered, network_file) =
        (fixture.get_path("new"), fixture.cluster.operator.get_network_file());
    let arguments = ["init", "--recover", "--name=Alice", "--network", format_path(&network_file)];
    run_with_input(&recovered, &arguments, "mistyped\n").expect_failure(2, "recovery key");
    run_with_input(&recovered, &arguments, recovery_key).expect_success();
    let recovered_identity = run_json(&recovered, &["me"]);
    assert_eq!(recovered_identity["user_id"], identity["user_id"]);

    run_json(&admin, &["group", "add", "shelter", recovered_identity["contact"].as_str().unwrap()]);
    run_json(&admin, &["send", "shelter", "welcome back"]);
    transfer_by_pipe(&admin, &recovered);
    assert_eq!(read_texts(&recovered, "shelter"), ["welcome back"]);

    run_json(&recovered, &["devices", "revoke", identity["device_id"].as_str().unwrap()]);
    let recover_after = |previous: &std::path::Path| {
        let previous = run_json(previous, &["me"]);
        let option = ["--previous-contact", previous["contact"].as_str().unwrap()];
        run_with_input(
            &fixture.get_path("third"),
            &[&arguments[..], &option].concat(),
            recovery_key,
        )
    };
    recover_after(&admin).expect_failure(2, "previous_contact");
    recover_after(&recovered).expect_success();
    let devices = run_json(&fixture.get_path("third"), &["devices", "list"]).to_string();
    assert!(devices.contains(recovered_identity["device_id"].as_str().unwrap()));
}

#[test]
fn backup_of_a_running_device_restores_and_catches_up() {
    let fixture = Fixture::start(3);
    let (mut alice, bob) =
        (fixture.start_user("alice", OFFLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    let operation_id = alice.send_text(group_id, "queued in the backup");
    let (backup, restored) = (fixture.get_path("backup"), fixture.get_path("restored"));
    run_json(&alice.data_directory, &["backup", format_path(&backup)]);
    alice.restart(ONLINE).unwrap();
    alice.wait_until_saved(operation_id, TIMEOUT).unwrap();
    alice.wait_until_saved(alice.send_text(group_id, "after the backup"), TIMEOUT).unwrap();
    alice.process.kill().unwrap();

    let restore = ["restore", format_path(&backup)];
    run_command(&alice.data_directory, &restore).expect_failure(5, "already has");
    run_with_input(&restored, &restore, &fixture.get_recovery_key("alice")).expect_success();
    let restored = fixture.start_device("restored", ONLINE);
    restored.wait_for_text(group_id, "after the backup");
    restored.send_text(group_id, "restored");
    for device in [&restored, &bob] {
        let expected = ["after the backup", "queued in the backup", "restored"];
        expected.iter().for_each(|text| device.wait_for_text(group_id, text));
        let mut texts = device.list_texts(group_id);
        texts.sort();
        assert_eq!(texts, expected);
    }
}

#[test]
fn command_sends_nothing_to_the_port_of_a_killed_device() {
    let fixture = Fixture::start(2);
    let mut device = fixture.start_user("alice", OFFLINE);
    device.create_group_with("Shelter", &[]);
    device.process.kill().unwrap();
    // Another program now listens at the address in the stale file.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let stale_endpoint = Endpoint { url, ..device.endpoint().clone() };
    write_json(&device.data_directory.join(ENDPOINT_FILE), &stale_endpoint).unwrap();

    assert_eq!(run_json(&device.data_directory, &["send", "Shelter", "secret"])["state"], "queued");
    assert!(listener.accept().is_err());
}

#[test]
fn command_refuses_a_running_device_of_another_version() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let Endpoint { url, token, .. } = device.endpoint();
    // Writing in place keeps the device's lock.
    let earlier_endpoint = serde_json::json!({ "url": url, "token": token });
    fs::write(device.data_directory.join(ENDPOINT_FILE), earlier_endpoint.to_string()).unwrap();
    let backup = fixture.get_path("backup");
    run_command(&device.data_directory, &["backup", format_path(&backup)])
        .expect_failure(5, "restart it");
    assert!(!backup.exists());
}

#[test]
fn errors_name_their_cause_and_have_distinct_exit_codes() {
    let fixture = Fixture::start(2);
    let (alice, _) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let (empty, junk) = (fixture.get_path("empty"), fixture.get_path("junk"));
    fs::write(&junk, "junk\n").unwrap();
    let network_file = fixture.cluster.operator.get_network_file();

    run_command(&empty, &["status"]).expect_failure(3, "no device store");
    run_command(&empty, &["init", "--name=A", "--network", format_path(&junk)])
        .expect_failure(2, "network file is malformed");
    assert!(!empty.exists());
    run_command(&alice, &["init", "--name=A", "--network", format_path(&network_file)])
        .expect_failure(5, "already has");
    run_command(&alice, &["read", "nothing"]).expect_failure(3, "no group matches");
    run_command(&alice, &["import", format_path(&junk)]).expect_failure(2, "not a Hoska export");
    run_command(&alice, &["group", "create", " "]).expect_failure(2, "blank");
    run_json(&alice, &["group", "create", "Shelter"]);
    run_command(&alice, &["send", "Shelter", ""]).expect_failure(2, "TEXT is empty");
    let contact = &run_json(&empty, &["init", "--name=B", "--network", format_path(&network_file)])
        ["contact"];
    run_json(&alice, &["group", "add", "Shelter", contact.as_str().unwrap()]);
    run_command(&alice, &["group", "leave", "Shelter"]).expect_failure(4, "last admin");
    run_command(&alice, &["follow"]).expect_failure(6, "hoska device");

    let outcome = run_command(&alice, &["--json", "read", "nothing"]);
    assert_eq!(
        serde_json::from_str::<Value>(&outcome.stderr).unwrap()["error"]["code"],
        "not_found"
    );
    assert!(
        run_command(&alice, &["completions", "bash"]).expect_success().contains("issue-credential")
    );
}
