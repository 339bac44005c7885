//! Backups, exports and the output of `init`: damage and loss are reported at once.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use hoska_device::model::*;

use crate::support::command::{build_command, format_path, run_command, run_json, run_with_input};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, copy_directory, get_binary};

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).into_iter().flatten().map(Result::unwrap);
    entries.map(|entry| entry.file_name().into_string().unwrap()).collect()
}

#[test]
fn backup_is_ciphertext_that_only_its_secret_restores() {
    let fixture = Fixture::start(2);
    let [alice, _] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Secret shelter", &[]);
    let operation_id = alice.send_text(group_id, "Secret draft");
    let [key, other_key] = ["alice", "bob"].map(|name| fixture.get_recovery_key(name));
    let passphrase = "correct horse 水";
    for (name, option, input, secret, wrong_secret) in [
        ("by-key", None, "", &*key, &*other_key),
        ("by-passphrase", Some("--passphrase"), passphrase, passphrase, &*key),
    ] {
        let (backup, store) = (fixture.get_path(&format!("{name}-backup")), fixture.get_path(name));
        let create = Vec::from_iter(["backup", format_path(&backup)].into_iter().chain(option));
        run_with_input(&alice.data_directory, &create, input).expect_success();
        run_with_input(&alice.data_directory, &create, input).expect_failure(5, "already has");
        assert_eq!(list_names(&backup), ["device.db.age"]);
        let contents = fs::read(backup.join("device.db.age")).unwrap();
        assert!(!contents.windows(6).any(|bytes| bytes == b"Secret" || bytes == b"SQLite"));

        let restore = ["restore", format_path(&backup)];
        run_command(&store, &restore).expect_failure(2, "on standard input");
        run_with_input(&store, &restore, wrong_secret).expect_failure(2, "does not decrypt");
        assert_eq!(list_names(&store), [""; 0]);
        run_with_input(&store, &restore, &format!("{secret}\r\n")).expect_success();
        let restored = fixture.start_device(name, OFFLINE);
        restored.resend_draft(operation_id);
        restored.seal_drafts();
        assert_eq!(restored.list_texts(group_id), ["Secret draft"]);
    }
}

#[test]
fn damaged_or_truncated_backup_is_reported_and_creates_no_store() {
    let fixture = Fixture::start(2);
    let (backup, store) = (fixture.get_path("backup"), fixture.get_path("restored"));
    fixture.start_user("alice", OFFLINE).create_backup(&backup, None).unwrap();
    let (path, key) = (backup.join("device.db.age"), fixture.get_recovery_key("alice"));
    let original = fs::read(&path).unwrap();
    // The last chunk of the plaintext has this many bytes, so one cut falls between two chunks.
    let last_chunk_size = (original.len() - 184) % (65_536 + 16);
    let lengths = [0, 30, 184, original.len() - last_chunk_size, original.len() - 1];
    let truncated = lengths.map(|length| original[..length].to_vec());
    let changed = [3, 60, 150, 5000, original.len() - 1].map(|offset| {
        let mut contents = original.clone();
        contents[offset] ^= 1;
        contents
    });
    for contents in truncated.into_iter().chain(changed) {
        fs::write(&path, contents).unwrap();
        run_with_input(&store, &["restore", format_path(&backup)], &key)
            .expect_failure(2, "damaged");
        assert_eq!(list_names(&store), [""; 0]);
    }
}

#[test]
fn version_1_backup_is_not_modified_and_is_checked() {
    let fixture = Fixture::start(2);
    let (backup, store) = (fixture.get_path("backup"), fixture.get_path("restored"));
    copy_directory(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v1/backup"),
        &backup,
    );
    let (path, restore) = (backup.join("device.db"), ["restore", format_path(&backup)]);
    let original = fs::read(&path).unwrap();
    run_json(&fixture.get_path("intact"), &restore);
    assert!(list_names(&backup) == ["device.db"] && fs::read(&path).unwrap() == original);

    let lines = fixture.start_device("intact", OFFLINE).export_lines(0).unwrap();
    let envelopes = lines.iter().map(|line| hoska_device::transfer::decode_line(line.as_bytes()));
    let mut changed = original.clone();
    for envelope in envelopes.map(Result::unwrap) {
        let start = &envelope.ciphertext()[..16];
        let offset = original.windows(start.len()).position(|bytes| bytes == start);
        offset.into_iter().for_each(|offset| changed[offset] ^= 1);
    }
    for contents in [&[][..], &original[..original.len() - 4096], &changed] {
        fs::write(&path, contents).unwrap();
        run_command(&store, &restore).expect_failure(2, "damaged");
        assert_eq!(list_names(&store), [""; 0]);
    }
}

#[test]
fn import_of_a_truncated_file_fails_and_keeps_its_intact_events() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "first");
    alice.send_text(group_id, "last");
    let path = fixture.get_path("export");
    let summary = run_json(&alice.data_directory, &["export", format_path(&path)]);
    let (export, import) = (fs::read_to_string(&path).unwrap(), ["import", format_path(&path)]);
    assert_eq!(summary["event_count"], export.lines().count());
    let cut_at_line_end = &export[..=export.trim_end().rfind('\n').unwrap()];
    for (contents, cause) in [
        (&b""[..], "is empty"),
        (b"\x89PNG\r\n\x1a\n", "not a Hoska export"),
        (cut_at_line_end.as_bytes(), "is truncated"),
    ] {
        fs::write(&path, contents).unwrap();
        run_command(&bob.data_directory, &import).expect_failure(2, cause);
    }
    assert_eq!(bob.list_texts(group_id), ["first"]);
    fs::write(&path, export).unwrap();
    assert_eq!(run_json(&bob.data_directory, &import)["is_verified"], true);

    let after = summary["sequence"].to_string();
    let export = ["export", format_path(&path), "--force", "--after", &after];
    assert_eq!(run_json(&alice.data_directory, &export)["event_count"], 0);
    assert_eq!(run_json(&bob.data_directory, &import)["is_verified"], true);
}

#[test]
fn import_without_checksums_keeps_its_events_and_succeeds_only_on_request() {
    let root = tempfile::tempdir().unwrap();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v1");
    let (store, export) = (root.path().join("reader"), fixtures.join("export.ndjson"));
    copy_directory(&fixtures.join("reader"), &store);
    run_command(&store, &["import", format_path(&export)]).expect_failure(2, "no checksums");
    let report = run_json(&store, &["import", "--allow-unverified", format_path(&export)]);
    assert_eq!(report["duplicate"], fs::read_to_string(export).unwrap().lines().count());
}

#[test]
fn carrier_outside_the_group_counts_its_imports_until_two_relays_have_them() {
    let mut fixture = Fixture::start(3);
    let [alice, mut bob, mut carrier] =
        ["alice", "bob", "carrier"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "carried");
    let event_count = alice.export_lines(0).unwrap().len() as u64;
    carrier.import_from(&alice);
    let status = carrier.import_from(&alice);
    assert_eq!((status.unsaved_imports, status.saved_imports), (event_count, 0));
    assert!(status.held > 0 && status.carried == status.held, "{status:?}");
    assert!(carrier.list_missing(100).unwrap().iter().all(|missing| missing.is_carried));
    let delete = ["storage", "delete-carried"];
    run_command(&carrier.data_directory, &delete).expect_failure(5, "only copy");

    carrier.restart(ONLINE).unwrap();
    let is_uploaded = |status: &Status| status.unsaved_imports == 0;
    let status = carrier.wait_for_status("the imports are saved", TIMEOUT, is_uploaded).unwrap();
    assert_eq!(status.saved_imports, event_count);
    run_json(&carrier.data_directory, &delete);
    let Status { held, carried, expired, .. } = carrier.get_status().unwrap();
    assert_eq!((held, carried, expired), (0, 0, status.held));
    carrier.process.kill().unwrap();
    fixture.kill_relays(&[0]);
    bob.restart(ONLINE).unwrap();
    bob.wait_for_text(group_id, "carried");
}

#[test]
fn init_keeps_no_store_unless_it_has_printed_the_recovery_key() {
    let fixture = Fixture::start(2);
    let (store, network) = (fixture.get_path("store"), fixture.cluster.operator.get_network_file());
    let init = ["init", "--name=Ana", "--network", format_path(&network)];
    let mut closed = Command::new("sh");
    closed.args(["-c", r#"exec "$0" "$@" >&-"#]).arg(get_binary()).args(init);
    closed.env("HOSKA_DATA_DIR", &store);
    let full = File::options().write(true).open("/dev/full").unwrap();
    let outputs: [Stdio; 3] =
        [full.into(), std::io::pipe().unwrap().1.into(), File::open(&network).unwrap().into()];
    let redirected = outputs.map(|stdout| {
        let mut command = build_command(&store, &init);
        command.stdout(stdout);
        command
    });
    for mut command in redirected.into_iter().chain([closed]) {
        let output = command.output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && stderr.contains("no device was created"), "{stderr}");
        assert_eq!(list_names(&store), [""; 0]);
    }
    assert!(build_command(&store, &init).stdout(Stdio::null()).status().unwrap().success());
    run_command(&store, &init).expect_failure(5, "already has");
}
