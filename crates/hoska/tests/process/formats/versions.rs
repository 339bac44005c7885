//! Files of an unknown format version are refused with a message that names the version.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::Value;

use crate::support::command::{format_path, run_command};
use crate::support::{DeviceExt, Fixture, OFFLINE};

/// SQLite's file header has `user_version` at this offset.
const USER_VERSION_OFFSET: u64 = 60;

fn write_later_json_format(path: &Path) {
    fs::write(path, r#"{"format_version": 99, "other_fields": []}"#).unwrap();
}

#[test]
fn device_refuses_a_store_an_event_and_a_network_file_of_a_later_version() {
    let fixture = Fixture::start(2);
    let mut device = fixture.start_user("Amina", OFFLINE);
    device.create_group_with("Water", &[]);
    let mut line: Value = serde_json::from_str(&device.export_lines(0).unwrap()[0]).unwrap();
    let mut envelope = BASE64.decode(line["envelope"].as_str().unwrap()).unwrap();
    envelope[0] = 99;
    line["envelope"] = BASE64.encode(envelope).into();
    let report = device.import_lines(&[line.to_string()]);
    assert!(report.invalid_lines[0].reason.contains("version 99"), "{report:?}");

    device.process.stop().unwrap();
    let (store, network_file) = (&device.data_directory, fixture.get_path("later.json"));
    write_later_json_format(&network_file);
    run_command(store, &["set-network", format_path(&network_file)])
        .expect_failure(2, "version 99");

    let database = fs::File::options().write(true).open(store.join("device.db")).unwrap();
    database.write_all_at(&99u32.to_be_bytes(), USER_VERSION_OFFSET).unwrap();
    run_command(store, &["status"]).expect_failure(1, "version 99");
}

#[test]
fn relay_refuses_a_store_and_a_directory_of_a_later_version() {
    let mut fixture = Fixture::start(2);
    fixture.cluster.stop().unwrap();
    let files = &fixture.cluster.relays[0].files;
    let run_relay =
        || run_command(&files.data_dir, &["relay", "--config", format_path(&files.config_file)]);
    fs::write(files.data_dir.join("format-version"), "99").unwrap();
    run_relay().expect_failure(1, "version \"99\"");
    fs::remove_dir_all(&files.data_dir).unwrap();
    write_later_json_format(&files.config_file.with_file_name("directory.json"));
    run_relay().expect_failure(2, "version 99");
}
