//! Stores before version 4, which record neither their file nor reproducible chunks.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use hoska_device::model::OperationState;
use hoska_relay::files::read_json;
use rustix::fs::{FallocateFlags, SeekFrom};

use super::check::{Expected, postdate_draft, start_device};
use super::get_fixture_root;
use crate::support::{DeviceExt, OFFLINE, copy_directory};

#[derive(Debug, PartialEq)]
struct Outcome {
    keeps_draft: bool,
    keeps_change: bool,
    accepts_reset: bool,
}

/// Upgrades the store of version 3 after `modify`. It has a queued draft and a queued leave, and its
/// link date is `link_delay_seconds` after its file's birth.
fn upgrade_store(link_delay_seconds: i64, modify: impl FnOnce(&Path)) -> Outcome {
    let (root, source) = (tempfile::tempdir().unwrap(), get_fixture_root().join("v3"));
    let expected: Expected = read_json(&source.join("expected.json")).unwrap();
    let directory = root.path().join("device");
    copy_directory(&source.join("device"), &directory);
    let path = directory.join("device.db");
    let birth = path.metadata().unwrap().created().unwrap().duration_since(UNIX_EPOCH).unwrap();
    let store = rusqlite::Connection::open(path).unwrap();
    let update = "UPDATE device_labels SET linked_at_seconds = ? + ?";
    store.execute(update, (birth.as_secs(), link_delay_seconds)).unwrap();
    let insert = "INSERT INTO queued_changes (topic, after_operation, change, heads)
                  SELECT topic, position, x'01', x'00' FROM operations WHERE state = 0";
    assert_eq!(store.execute(insert, []).unwrap(), 1);
    drop(store);
    modify(&directory);
    let device = start_device(&directory, OFFLINE);
    let group = device.get_group(expected.group_id).unwrap();
    Outcome {
        keeps_draft: device.get_operation(expected.operation_ids[0]).unwrap().error.is_none(),
        keeps_change: group.queued_changes[0].error.is_none(),
        accepts_reset: device.reset_devices(expected.backup_key, Vec::new()).is_ok(),
    }
}

#[test]
fn link_date_shows_a_store_with_a_slow_clock_to_be_the_original() {
    for (link_delay_seconds, is_original) in [(0, true), (-1, false), (3600, false)] {
        let expected = Outcome {
            keeps_draft: is_original,
            keeps_change: is_original,
            accepts_reset: is_original,
        };
        assert_eq!(upgrade_store(link_delay_seconds, |_| {}), expected);
    }
}

#[test]
fn copy_with_a_later_draft_fails_its_queued_change() {
    let expected = Outcome { keeps_draft: true, keeps_change: false, accepts_reset: true };
    assert_eq!(upgrade_store(-1, postdate_draft), expected);
}

fn reports_unwritten_blocks() -> bool {
    let file = tempfile::tempfile().unwrap();
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 1 << 20).unwrap();
    rustix::fs::seek(&file, SeekFrom::Data(0)) == Err(rustix::io::Errno::NXIO)
}

/// Leaves the times that both `cp -a` and `chmod` do.
fn backdate_store(directory: &Path) {
    File::open(directory.join("device.db")).unwrap().set_modified(UNIX_EPOCH).unwrap();
}

#[test]
fn store_that_was_overwritten_with_preserved_times_seals_nothing_by_itself() {
    let commands =
        ["fallocate -l 1M reserve", "truncate -s 1M reserve", "head -c 1M /dev/zero >reserve"];
    for (command, is_original) in
        commands.into_iter().zip([reports_unwritten_blocks(), false, false])
    {
        let outcome = upgrade_store(0, |directory| {
            let status = Command::new("sh").args(["-c", command]).current_dir(directory).status();
            assert!(status.unwrap().success());
            backdate_store(directory);
        });
        let expected =
            Outcome { keeps_draft: is_original, keeps_change: is_original, accepts_reset: true };
        assert_eq!(outcome, expected, "{command}");
    }
}

#[test]
#[should_panic = "the original's draft fails"]
fn original_without_a_reserve_keeps_its_draft_after_chmod() {
    assert!(upgrade_store(0, backdate_store).keeps_draft, "the original's draft fails");
}

#[test]
#[should_panic = "the original's change fails"]
fn original_that_was_linked_by_a_slow_clock_keeps_its_queued_change() {
    assert!(upgrade_store(-120, postdate_draft).keeps_change, "the original's change fails");
}

#[test]
#[should_panic = "the original refuses a reset"]
fn linked_original_with_a_slow_clock_accepts_a_reset() {
    assert!(upgrade_store(3600, |_| {}).accepts_reset, "the original refuses a reset");
}

/// A release with store version 3 queued a file of two chunks, and exported it after the store was copied.
#[test]
fn restored_file_is_completed_by_the_chunks_of_an_earlier_release() {
    for is_same_file in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = fs::read(get_fixture_root().join("v3-queued-file.db")).unwrap();
        let offset = store.windows(10).position(|window| window == b"well well ").unwrap();
        store[offset] = if is_same_file { b'w' } else { b'b' };
        fs::write(directory.path().join("device.db"), store).unwrap();
        let restored = directory.path().join("restored");
        hoska_device::Engine::restore_backup(directory.path(), &restored, |_| unreachable!())
            .unwrap();
        let device = start_device(&restored, OFFLINE);
        let export = File::open(get_fixture_root().join("v3-sent-file.ndjson")).unwrap();
        let mut lines = Vec::from_iter(BufReader::new(export).lines().map(Result::unwrap));
        // The chunks are the longest events.
        lines.sort_by_key(String::len);
        let last_chunk = lines.pop().unwrap();
        device.import_lines(&lines);
        device.wait_for_cascade();
        let group_id = device.list_groups().unwrap()[0].group_id;
        let get_operation = || device.list_unsaved_operations(group_id).unwrap().remove(0);
        assert!(get_operation().error.unwrap().contains("its message has arrived"));
        device.import_lines(&[last_chunk]);
        device.wait_for_cascade();
        match is_same_file {
            true => assert_eq!(get_operation().state, OperationState::Sealed),
            false => assert!(get_operation().error.unwrap().contains("should still get it")),
        }
    }
}
