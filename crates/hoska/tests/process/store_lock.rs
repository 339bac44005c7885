//! A store that is locked with a passphrase.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use hoska::ErrorCode;
use hoska::api::store_lock::LockChange;
use hoska::process::DeviceProcess;
use hoska_device::model::*;

use crate::enrollment::check_delivery;
use crate::support::command::{format_path, run_command, run_json, run_with_input};
use crate::support::device::build_message;
use crate::support::{Fixture, OFFLINE, ONLINE, TIMEOUT, copy_directory, wait_until};

const PASSPHRASE: &str = "seven wet sandbags, café";
/// The user's name, the group's name, a draft, and what every SQLite database has.
const SECRETS: [&str; 4] = ["Amina Okafor", "Willow Shelter", "48 Willow Crescent", "CREATE TABLE"];

fn write_passphrase(fixture: &Fixture, name: &str, text: &str) -> String {
    fs::write(fixture.get_path(name), format!("{text}\r\n")).unwrap();
    format_path(&fixture.get_path(name)).to_owned()
}

/// Returns those of [`SECRETS`] that any file in `directory` has, and `credential key` if one has that.
fn find_secrets(fixture: &Fixture, directory: &Path) -> BTreeSet<&'static str> {
    let key = *fixture.cluster.operator.get_network().credential.key.seed();
    let needles =
        SECRETS.map(|it| (it, it.as_bytes())).into_iter().chain([("credential key", &key[..])]);
    let files = Vec::from_iter(
        fs::read_dir(directory).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap()),
    );
    let is_present =
        |needle: &[u8]| files.iter().any(|file| file.windows(needle.len()).any(|it| it == needle));
    needles.filter(|(_, needle)| is_present(needle)).map(|(name, _)| name).collect()
}

/// Returns the group that `amina` shares with `bao`, once they have exchanged messages.
fn create_group(amina: &DeviceProcess, bao: &DeviceProcess) -> GroupId {
    let contacts = vec![bao.get_identity().unwrap().contact.unwrap()];
    let group = NewGroup { name: SECRETS[1].into(), contacts, ..NewGroup::default() };
    let group_id = amina.create_group(&group).unwrap();
    check_delivery(bao, amina, group_id);
    group_id
}

fn restart_locked(device: &mut DeviceProcess, is_offline: bool) {
    device.restart(is_offline).unwrap();
    assert_eq!(device.get_identity().unwrap_err().code, ErrorCode::Locked);
    device.unlock_store(PASSPHRASE.into()).unwrap();
}

#[test]
fn running_device_is_locked_and_unlocked_without_a_loss() {
    let fixture = Fixture::start(3);
    let [mut amina, bao] = [SECRETS[0], "Bao"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = create_group(&amina, &bao);
    amina.restart(OFFLINE).unwrap();
    let draft = amina.send_message(group_id, &build_message(SECRETS[2])).unwrap();
    let directory = amina.data_directory.clone();
    assert_eq!(find_secrets(&fixture, &directory).len(), SECRETS.len() + 1);

    let short = write_passphrase(&fixture, "short", "123456789");
    run_command(&directory, &["lock", "set", "--new-passphrase-file", &short])
        .expect_failure(2, "at least 10");
    let file = write_passphrase(&fixture, "passphrase", PASSPHRASE);
    run_json(&directory, &["lock", "set", "--new-passphrase-file", &file]);
    amina.send_message(group_id, &build_message(SECRETS[2])).unwrap();
    amina.process.kill().unwrap();
    assert_eq!(find_secrets(&fixture, &directory), BTreeSet::new());
    assert_eq!(run_json(&directory, &["lock", "status"])["is_locked"], true);
    run_command(&directory, &["me"]).expect_failure(4, "--passphrase-file");
    run_command(&directory, &["me", "--passphrase-file", &short])
        .expect_failure(2, "does not unlock");

    // A converted store is no copy, so it sends its draft.
    restart_locked(&mut amina, ONLINE);
    amina.wait_until_saved(draft, TIMEOUT).unwrap();
    check_delivery(&bao, &amina, group_id);
    let count = amina.list_all_messages(group_id).unwrap().len();
    restart_locked(&mut amina, OFFLINE);
    assert_eq!(amina.list_all_messages(group_id).unwrap().len(), count);
    assert_eq!(find_secrets(&fixture, &directory), BTreeSet::new());

    let change = |current: &str| LockChange {
        current_passphrase: Some(current.into()),
        passphrase: "another passphrase".into(),
    };
    assert_eq!(
        amina.set_store_lock(&change("wrong")).unwrap_err().code,
        ErrorCode::InvalidArgument
    );
    // Another keyboard types the accent as a combining character.
    amina.set_store_lock(&change("seven wet sandbags, cafe\u{301}")).unwrap();
    run_command(&directory, &["lock", "remove", "--passphrase-file", &file])
        .expect_failure(2, "does not unlock");
    amina.remove_store_lock("another passphrase".into()).unwrap();
    amina.restart(ONLINE).unwrap();
    check_delivery(&amina, &bao, group_id);
}

#[test]
fn store_that_is_created_or_restored_locked_has_no_plaintext() {
    let fixture = Fixture::start(3);
    let (file, network) = (
        write_passphrase(&fixture, "passphrase", PASSPHRASE),
        fixture.cluster.operator.get_network_file(),
    );
    let (directory, lock) = (fixture.get_path("amina"), ["--lock", "--passphrase-file", &file]);
    let init =
        [&["init", "--name", SECRETS[0], "--network", format_path(&network)][..], &lock].concat();
    let recovery_key = run_json(&directory, &init)["recovery_key"].as_str().unwrap().to_owned();
    run_command(&directory, &init).expect_failure(5, "already has a device store");
    let (mut amina, bao) =
        (fixture.start_device("amina", ONLINE), fixture.start_user("Bao", ONLINE));
    run_json(&directory, &["lock", "open", "--passphrase-file", &file]);
    let group_id = create_group(&amina, &bao);

    // A catch-up of this size uses the rollback journal.
    amina.process.stop().unwrap();
    let operations = bao.send_batch(group_id, vec![build_message(SECRETS[2]); 8000]).unwrap();
    bao.wait_until_saved(operations[7999], TIMEOUT).unwrap();
    restart_locked(&mut amina, ONLINE);
    wait_until("a part has arrived", || amina.get_status().unwrap().applied > 100);
    amina.process.kill().unwrap();
    assert_eq!(find_secrets(&fixture, &directory), BTreeSet::new());
    restart_locked(&mut amina, ONLINE);
    wait_until("all has arrived", || amina.list_all_messages(group_id).unwrap().len() == 8001);

    let backup = fixture.get_path("backup");
    run_json(&directory, &["backup", format_path(&backup)]);
    amina.process.stop().unwrap();
    for (name, source, options) in
        [("locked", &backup, &lock[..]), ("copy", &directory, &lock), ("plain", &backup, &[])]
    {
        let (restored, arguments) =
            (fixture.get_path(name), [&["restore", format_path(source)], options].concat());
        run_with_input(&restored, &arguments, &recovery_key).expect_success();
        assert_eq!(find_secrets(&fixture, &restored).is_empty(), name != "plain");
        let messages = run_command(&restored, &["read", SECRETS[1], "--passphrase-file", &file]);
        assert!(messages.expect_success().contains(SECRETS[2]));
    }
}

#[test]
fn interrupted_conversion_leaves_one_whole_store() {
    let fixture = Fixture::start(1);
    let mut amina = fixture.start_user(SECRETS[0], OFFLINE);
    amina.process.stop().unwrap();
    let file = write_passphrase(&fixture, "passphrase", PASSPHRASE);
    let (plain, locked) = (amina.data_directory.clone(), fixture.get_path("locked"));
    copy_directory(&plain, &locked);
    run_json(&locked, &["lock", "set", "--new-passphrase-file", &file]);

    // Each step lists the files of the source, those of the result with their names, and the outcome.
    let (key, copy) = (("store-key.age", "store-key.age"), ("device.db", "device.db-locked"));
    let plain_copy = ("device.db", "device.db-unlocked");
    let steps = [
        (&plain, &["device.db"][..], &locked, &[copy][..], false),
        (&plain, &["device.db"], &locked, &[copy, key], true),
        (&plain, &[], &locked, &[copy, key], true),
        (&locked, &["device.db", "store-key.age"], &plain, &[plain_copy], true),
        (&locked, &["device.db"], &plain, &[plain_copy], false),
    ];
    for (index, (source, old_names, result, new_names, is_locked)) in steps.into_iter().enumerate()
    {
        let directory = fixture.get_path(&format!("step-{index}"));
        fs::create_dir(&directory).unwrap();
        let old_files = old_names.iter().map(|name| (source.join(name), name));
        for (path, name) in
            old_files.chain(new_names.iter().map(|(name, new_name)| (result.join(name), new_name)))
        {
            fs::copy(path, directory.join(name)).unwrap();
        }
        assert_eq!(run_json(&directory, &["me", "--passphrase-file", &file])["name"], SECRETS[0]);
        assert_eq!(run_json(&directory, &["lock", "status"])["is_locked"], is_locked);
        assert_eq!(find_secrets(&fixture, &directory).is_empty(), is_locked, "step {index}");
    }
}
