//! Files of an unknown format version are refused with a message that names the version.

use std::fs;
use std::os::unix::fs::FileExt;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::Value;

use crate::support::command::{format_path, run_command};
use crate::support::{DeviceExt, Fixture, OFFLINE};

/// SQLite's file header has `user_version` at this offset.
const USER_VERSION_OFFSET: u64 = 60;
const LATER_JSON: &str = r#"{"format_version": 99, "other_fields": []}"#;
const LATER_TOML: &str = "other_fields = []\nformat_version = 99";
const LATER_KEY: &str = "hoska-secret-key-v99:other-encoding";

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
    fs::write(&network_file, LATER_JSON).unwrap();
    run_command(store, &["set-network", format_path(&network_file)])
        .expect_failure(2, "version 99");

    let database = fs::File::options().write(true).open(store.join("device.db")).unwrap();
    database.write_all_at(&99u32.to_be_bytes(), USER_VERSION_OFFSET).unwrap();
    run_command(store, &["status"]).expect_failure(1, "version 99");
}

#[test]
fn relay_and_operator_refuse_each_file_of_a_later_version_and_leave_it_unchanged() {
    let mut fixture = Fixture::start(2);
    fixture.cluster.stop().unwrap();
    let root = fixture.get_path("network");
    let config_file = &fixture.cluster.relays[0].files.config_file;
    let relay =
        (config_file.parent().unwrap(), &["relay", "--config", format_path(config_file)][..]);
    let operator = (
        &*root,
        &["network", "set-retention", "--unlimited", "--data-dir", format_path(&root)][..],
    );
    for ((directory, arguments), name, contents, exit_code, cause) in [
        (relay, "relay.toml", LATER_TOML, 2, "version 99"),
        (relay, "relay.key", LATER_KEY, 2, "version 99"),
        (relay, "directory.json", LATER_JSON, 2, "version 99"),
        (relay, "data/format-version", "99", 1, "version \"99\""),
        (operator, "operator.key", LATER_KEY, 2, "version 99"),
        (operator, "directory.json", LATER_JSON, 2, "version 99"),
        (operator, "network.json", LATER_JSON, 2, "version 99"),
    ] {
        let path = directory.join(name);
        let original = fs::read(&path).unwrap();
        fs::write(&path, contents).unwrap();
        run_command(&root, arguments).expect_failure(exit_code, cause);
        assert_eq!(fs::read_to_string(&path).unwrap(), contents);
        fs::write(&path, original).unwrap();
    }
    fs::create_dir(root.join("credentials")).unwrap();
    fs::write(root.join("credentials/later.json"), LATER_JSON).unwrap();
    run_command(&root, &["network", "list-credentials", "--data-dir", format_path(&root)])
        .expect_failure(2, "version 99");
}
