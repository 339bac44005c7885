//! An operator's commands.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use hoska::process::{ChildProcess, DeviceProcess, Manifest};
use hoska_device::model::OperationState;
use hoska_relay::files::{read_json, read_key, write_json};
use hoska_relay::provision::Operator;
use hoska_wire::Directory;
use serde_json::Value;

use crate::support::command::{format_path, run_command, run_json};
use crate::support::load::Load;
use crate::support::{DeviceExt, Fixture, ONLINE, TIMEOUT, get_binary, wait_until};

#[track_caller]
fn run_operator_command(root: &Path, arguments: &[&str]) -> Value {
    run_json(root, &[arguments, &["--data-dir", format_path(root)]].concat())
}

#[test]
fn cluster_up_writes_its_manifest_stops_its_relays_and_starts_again() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("cluster");
    let up = ["cluster", "up", "--relays", "3", "--data-dir", format_path(&root)];
    let mut relay_ids = Vec::new();
    for _ in 0..2 {
        let mut command = Command::new(get_binary());
        let mut process =
            ChildProcess::spawn(command.args(up), &directory.path().join("log")).unwrap();
        wait_until("cluster.json exists", || {
            process.check_running().unwrap();
            root.join("cluster.json").exists()
        });
        let manifest: Manifest = read_json(&root.join("cluster.json")).unwrap();
        relay_ids.push(manifest.relays.iter().map(|relay| relay.id).collect::<Vec<_>>());
        let status = ["cluster", "status", "--network", format_path(&manifest.network)];
        let (while_running, second_up) = (run_command(&root, &status), run_command(&root, &up));
        assert!(process.stop().unwrap().success());

        assert_eq!(while_running.expect_success().matches(" ready:").count(), 3);
        second_up.expect_failure(5, "another process");
        run_command(&root, &status).expect_failure(6, "0 of 3 relays are ready");
    }
    assert_eq!(relay_ids[0], relay_ids[1]);
}

#[test]
fn network_commands_sign_new_directory_versions() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let create = ["network", "create", "a.invalid:7400,zone=north", "b.invalid:7400"];
    assert_eq!(run_operator_command(root, &create)["directory_version"], 1);
    let drain = ["network", "drain-relay", "a.invalid:7400", "--data-dir", format_path(root)];
    run_command(root, &drain).expect_failure(2, "fewer than 2 relays");

    let added = run_operator_command(
        root,
        &["network", "add-relay", "c.invalid:7400,metrics=127.0.0.1:9400"],
    );
    assert!(Path::new(added["relays"][0]["config_file"].as_str().unwrap()).exists());
    run_command(root, &drain).expect_success();
    let removed = run_operator_command(root, &["network", "remove-relay", "a.invalid:7400"]);
    assert_eq!(removed["directory_version"], 4);

    let too_short = ["network", "set-retention", "--days", "29", "--data-dir", format_path(root)];
    run_command(root, &too_short).expect_failure(2, "29 days is outside the range 30");
    for (option, expected) in [("--days=30", Some(2_592_000)), ("--unlimited", Some(u32::MAX))] {
        run_operator_command(root, &["network", "set-retention", option]);
        assert_eq!(Operator::open(root).unwrap().directory().retention_seconds, expected);
    }
}

#[test]
fn revoked_credential_is_refused_until_it_is_replaced() {
    let fixture = Fixture::start(3);
    let mut load = Load::start(&fixture);
    let (root, network_file) = (fixture.get_path("network"), fixture.get_path("guest.json"));
    let issue = ["network", "issue-credential", "--output", format_path(&network_file)];
    let issued = run_operator_command(&root, &issue);
    DeviceProcess::create_store(
        get_binary(),
        &fixture.get_path("guest"),
        &network_file,
        Some("Guest"),
    )
    .unwrap();
    let mut guest = fixture.start_device("guest", ONLINE);
    let group_id = guest.create_group_with("Guests", &[]);
    guest.wait_until_saved(guest.send_text(group_id, "admitted"), TIMEOUT).unwrap();

    run_operator_command(
        &root,
        &["network", "revoke-credential", issued["credential"].as_str().unwrap()],
    );
    run_operator_command(&root, &["network", "publish"]);
    wait_until("the guest reports the revocation", || {
        let connectivity = guest.get_connectivity().unwrap();
        connectivity.edge.is_none()
            && connectivity.last_error.is_some_and(|it| it.contains("revoked"))
    });
    let operation_id = guest.send_text(group_id, "refused");
    load.wait_for_progress();
    load.finish();
    let operation = guest.get_operation(operation_id).unwrap();
    assert!(
        operation.state != OperationState::Saved && operation.relays.is_empty(),
        "{operation:?}"
    );
    let store = guest.data_directory.clone();
    run_command(&store, &["send", "Guests", "text", "--wait=0"]).expect_failure(6, "revoked");
    let status = run_command(&store, &["status"]);
    assert!(status.stdout.contains("refused by the relays"), "{status:?}");
    assert!(status.stderr.contains("hoska set-network"), "{status:?}");

    run_operator_command(
        &root,
        &["network", "issue-credential", "--output", format_path(&fixture.get_path("new.json"))],
    );
    let set_network =
        |name| run_command(&store, &["set-network", format_path(&fixture.get_path(name))]);
    set_network("new.json").expect_failure(5, "running");
    guest.process.stop().unwrap();
    run_operator_command(
        &fixture.get_path("other"),
        &["network", "create", "a.invalid:1", "b.invalid:1"],
    );
    set_network("other/network.json").expect_failure(2, "operator_key");
    set_network("new.json").expect_success();
    guest.restart(ONLINE).unwrap();
    guest.wait_until_saved(operation_id, TIMEOUT).unwrap();
}

#[test]
fn publish_fails_until_every_relay_confirms_the_directory() {
    let mut fixture = Fixture::start(3);
    let root = fixture.get_path("network");
    let publish = ["network", "publish", "--data-dir", format_path(&root)];
    fixture.kill_relays(&[0]);
    run_command(&root, &publish).expect_failure(6, "2 of 3 relays confirm directory version 1");
    fixture.restart_relays(&[0]);
    fixture.cluster.wait_until_ready(0).unwrap();
    run_command(&root, &publish).expect_success();
}

#[test]
fn publish_counts_the_partitions_that_a_new_retention_period_does_not_protect() {
    let mut fixture = Fixture::start(7);
    let root = fixture.get_path("network");
    fixture.kill_relays(&[0, 1, 2, 3, 4, 5]);
    run_operator_command(&root, &["network", "set-retention", "--days", "90"]);
    run_command(&root, &["network", "publish", "--data-dir", format_path(&root)])
        .expect_failure(6, "of 1024 partitions have no replica that confirms it");
}

#[test]
fn status_includes_the_relays_that_an_outdated_network_file_lacks() {
    let fixture = Fixture::start(3);
    let (root, old_file) = (fixture.get_path("network"), fixture.get_path("monitor.json"));
    write_json(&old_file, &fixture.cluster.operator.get_network()).unwrap();
    let address = hoska_relay::ports::reserve_loopback_address().unwrap().to_string();
    run_operator_command(&root, &["network", "add-relay", &address]);
    let has_adopted =
        || fixture.cluster.get_relay_status(0).is_ok_and(|status| status.directory_version == 2);
    wait_until("a relay has adopted the directory", has_adopted);
    run_command(&root, &["cluster", "status", "--network", format_path(&old_file)])
        .expect_failure(6, "of 4 relays are ready");
}

fn issue_credential(root: &Path, name: &str) {
    let path = root.join(name).with_extension("json");
    run_operator_command(root, &["network", "issue-credential", "--output", format_path(&path)]);
}

#[test]
fn concurrent_revocations_all_take_effect_and_a_mistyped_id_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_operator_command(root, &["network", "create", "a.invalid:7400", "b.invalid:7400"]);
    std::thread::scope(|scope| {
        for name in ["amina", "bao", "carlos", "dana", "esi", "femi"] {
            scope.spawn(move || {
                issue_credential(root, name);
                run_operator_command(root, &["network", "revoke-credential", name]);
            });
        }
    });
    let list = run_operator_command(root, &["network", "list-credentials"]);
    let credentials = list["credentials"].as_array().unwrap();
    let valid = credentials.iter().filter(|credential| credential["is_revoked"] == false);
    assert_eq!(Vec::from_iter(valid.map(|credential| &credential["name"])), ["network"]);
    assert_eq!(credentials.len(), 7);

    let id = "ab".repeat(32);
    run_command(root, &["network", "revoke-credential", &id, "--data-dir", format_path(root)])
        .expect_failure(3, "no issued credential");
    let revoked = run_operator_command(root, &["network", "revoke-credential", &id, "--unlisted"]);
    assert_eq!(revoked["directory_version"], 8);
}

fn copy_operator_files(root: &Path, backup: &Path) {
    fs::create_dir(backup).unwrap();
    for name in ["operator.key", "directory.json", "network.json"] {
        fs::copy(root.join(name), backup.join(name)).unwrap();
    }
}

#[test]
fn directory_from_an_outdated_backup_is_refused_until_a_relay_supplies_the_current_one() {
    let fixture = Fixture::start(2);
    let (root, backup) = (fixture.get_path("network"), fixture.get_path("backup"));
    copy_operator_files(&root, &backup);
    issue_credential(&root, "guest");
    run_operator_command(&root, &["network", "revoke-credential", "guest"]);
    run_operator_command(&root, &["network", "publish"]);
    // The backup's version is lower, equal and then higher.
    for _ in 0..3 {
        let outcome =
            run_command(&backup, &["network", "publish", "--data-dir", format_path(&backup)]);
        outcome.expect_failure(6, "0 of 2 relays confirm");
        assert!(
            outcome.stdout.contains("version 2, with changes that this one lacks"),
            "{outcome:?}"
        );
        run_operator_command(&backup, &["network", "set-retention", "--days=30"]);
    }
    let saved_file = fixture.cluster.relays[0].files.data_dir.join("directory.json");
    wait_until("the relay has saved version 2", || {
        fs::copy(&saved_file, backup.join("directory.json")).unwrap();
        Operator::open(&backup).unwrap().directory().version == 2
    });
    run_operator_command(&backup, &["network", "set-retention", "--days=30"]);
    run_operator_command(&backup, &["network", "publish"]);
}

#[test]
fn status_names_the_relays_whose_directory_has_diverged() {
    let fixture = Fixture::start(2);
    let (root, backup) = (fixture.get_path("network"), fixture.get_path("backup"));
    copy_operator_files(&root, &backup);
    let read_notes = |path: &Path| {
        run_command(path, &["cluster", "status", "--data-dir", format_path(path)]).stderr
    };
    run_operator_command(&backup, &["network", "set-retention", "--days=30"]);
    let notes = read_notes(&backup);
    assert!(notes.contains("hoska network publish") && !notes.contains("has changes"), "{notes}");

    run_operator_command(&root, &["network", "set-retention", "--days=60"]);
    run_operator_command(&root, &["network", "publish"]);
    assert_eq!(read_notes(&root), "");
    for version in [2, 3] {
        let notes = read_notes(&backup);
        for relay in &fixture.cluster.operator.directory().relays {
            let expected =
                format!("{} has changes that directory version {version}", relay.address);
            assert!(notes.contains(&expected) && !notes.contains("network publish"), "{notes}");
        }
        run_operator_command(&backup, &["network", "set-retention", "--days=31"]);
    }
}

#[test]
fn returning_device_reports_the_messages_that_expired() {
    let fixture = Fixture::start(3);
    // The operator's command refuses a period that a test can wait for.
    let current = fixture.cluster.operator.directory().clone();
    let directory =
        current.build_successor(Directory { retention_seconds: Some(1), ..current.clone() });
    let signed = directory.sign(&read_key(&fixture.get_path("network/operator.key")).unwrap());
    for relay in &fixture.cluster.relays {
        write_json(&relay.files.config_file.with_file_name("directory.json"), &signed).unwrap();
    }
    let [alice, mut bob, carol] =
        ["alice", "bob", "carol"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob, &carol]);
    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    bob.process.stop().unwrap();
    for text in ["first", "second"] {
        alice.wait_until_saved(alice.send_text(group_id, text), TIMEOUT).unwrap();
    }
    let count_events =
        || [0, 1, 2].map(|index| fixture.cluster.get_relay_status(index).unwrap().event_count);
    alice.wait_until_all_saved();
    let initial_count = count_events().into_iter().max().unwrap();
    // Replaces the key, with a removal, a key, a cutoff and a recovery entry. Two messages expire.
    alice.remove_member(group_id, carol.get_identity().unwrap().user_id.unwrap(), None).unwrap();
    alice.wait_until_all_saved();
    wait_until("the messages have expired", || count_events() == [initial_count + 2; 3]);

    bob.restart(ONLINE).unwrap();
    wait_until("the device counts them", || bob.get_group(group_id).unwrap().missed_count == 2);
    let read = ["read", "Shelter", "--data-dir", format_path(&bob.data_directory)];
    let notes = run_command(&bob.data_directory, &read).stderr;
    assert!(notes.contains("2 of this group's messages expired"), "{notes}");
}

#[test]
fn mistyped_name_revokes_no_credential_whose_id_starts_with_it() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_operator_command(root, &["network", "create", "a.invalid:1", "b.invalid:1"]);
    let listed = run_operator_command(root, &["network", "list-credentials"]);
    let id = listed["credentials"][0]["id"].as_str().unwrap();
    let revoke = ["network", "revoke-credential", &id[..4], "--data-dir", format_path(root)];
    run_command(root, &revoke).expect_failure(3, "at least 12");
    assert_eq!(Operator::open(root).unwrap().directory().revoked_credentials, []);
    run_operator_command(root, &["network", "revoke-credential", &id[..12]]);
}

#[test]
fn only_the_owner_can_write_the_operators_directories_whatever_the_umask() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("network");
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 0; exec "$0" "$@""#]).arg(get_binary());
    command.args(["network", "create", "a.invalid:1", "b.invalid:1", "--data-dir"]).arg(&root);
    assert!(command.output().unwrap().status.success());
    for path in [root.join("relays"), root] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o022, 0);
    }
}
