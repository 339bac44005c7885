//! The store on a real disk. `tests/core` covers it on memory, together with the other components.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use hoska_wire::expiry::Tombstone;
use hoska_wire::frame::StoreId;
use hoska_wire::{Class, Envelope, Header, Seal};

use super::*;
use crate::storage::{DiskStorage, MemoryStorage, StorageError};

const FIRST_SEGMENT: &str = "log/0000000000";
const TOPIC: Topic = Topic([7; 32]);

fn create_event(index: u32) -> Envelope {
    let header = Header {
        topic: TOPIC,
        class: Class::Message,
        epoch: 1 + index % 7,
        seal: Seal::Member { key_id: EventId([1; 32]) },
        dependencies: Vec::new(),
        nonce: [0; 24],
    };
    Envelope::assemble(&header, &index.to_be_bytes()).unwrap()
}

fn open_writer(root: &Path) -> StoreWriter {
    StoreWriter::open(Store::new(Arc::new(DiskStorage::open(root).unwrap()), StoreId([1; 8])))
        .unwrap()
}

/// Writes enough events that the index has both flushed and buffered rows.
fn populate(root: &Path) -> StoreWriter {
    let mut writer = open_writer(root);
    for index in 0..3000 {
        writer.stage_event(&create_event(index)).unwrap();
        if index % 100 == 99 {
            writer.commit().unwrap();
        }
    }
    writer
}

#[track_caller]
fn check_contents(writer: &StoreWriter, indexes: impl Iterator<Item = u32>) {
    let mut expected: Vec<Envelope> = indexes.map(create_event).collect();
    expected.sort_by_key(Bucket::from_envelope);
    let store = writer.store();
    let rows = store.list_events([EventCursor::FIRST, EventCursor::LAST], |_, _| true).unwrap();
    let envelopes = store.read_envelopes(&rows.iter().map(|&(_, row)| row).collect::<Vec<_>>());
    assert!(envelopes.into_iter().eq(expected.iter().map(|event| Some(event.bytes().clone()))));
    let digest: Digest = expected.iter().map(Envelope::id).sum();
    let buckets = store.list_buckets(&TOPIC, [Bucket::FIRST, Bucket::LAST], usize::MAX).unwrap();
    assert_eq!(buckets.iter().map(|&(_, digest)| digest).sum::<Digest>(), digest);
    assert_eq!(store.get_digest(TOPIC, None).unwrap(), digest);
    assert_eq!(writer.event_count(), digest.count);
}

fn open_log(root: &Path) -> File {
    File::options().write(true).open(root.join(FIRST_SEGMENT)).unwrap()
}

#[test]
fn committed_events_are_read_in_order_before_and_after_reopening() {
    let root = tempfile::tempdir().unwrap();
    let mut writer = populate(root.path());
    writer.stage_event(&create_event(3000)).unwrap();
    check_contents(&writer, 0..3000);
    drop(writer);
    check_contents(&open_writer(root.path()), 0..3000);
}

#[test]
fn missing_or_damaged_index_is_rebuilt_around_a_corrupt_record() {
    let damages: [fn(&Path); 2] = [
        |index| fs::remove_dir_all(index).unwrap(),
        |index| fs::write(index.join("version"), "garbage").unwrap(),
    ];
    for damage in damages {
        let root = tempfile::tempdir().unwrap();
        let record_length = populate(root.path()).log_length() / 3000;
        open_log(root.path()).write_all_at(&[0xff; 4], 10 * record_length).unwrap();
        damage(&root.path().join("index"));
        check_contents(&open_writer(root.path()), (0..3000).filter(|index| *index != 10));
    }
}

#[test]
fn rebuild_loses_only_the_records_that_overlap_an_unreadable_block() {
    let storage = Arc::new(MemoryStorage::default());
    let mut writer = StoreWriter::open(Store::new(storage.clone(), StoreId([1; 8]))).unwrap();
    (0..3000).for_each(|index| _ = writer.stage_event(&create_event(index)).unwrap());
    writer.commit().unwrap();
    let record_length = writer.log_length() as u32 / 3000;
    storage.clear_index().unwrap();
    // Earlier blocks end within the leading zeros of a record, which then survives.
    storage.fail_reads_at(17_000);

    let writer = StoreWriter::open(Store::new(storage, StoreId([1; 8]))).unwrap();
    let lost_indexes = 16_384 / record_length..=20_479 / record_length;
    let is_stored = |index| writer.find_entry(&TOPIC, create_event(index).id()).unwrap().is_some();
    let missing_indexes: Vec<u32> = (0..3000).filter(|index| !is_stored(*index)).collect();
    assert_eq!(missing_indexes, Vec::from_iter(lost_indexes));
}

#[test]
fn index_that_is_ahead_of_the_log_is_rebuilt() {
    let root = tempfile::tempdir().unwrap();
    let record_length = populate(root.path()).log_length() / 3000;
    open_log(root.path()).set_len(50 * record_length + 20).unwrap();
    let mut writer = open_writer(root.path());
    writer.stage_event(&create_event(50)).unwrap();
    writer.commit().unwrap();
    drop(writer);
    check_contents(&open_writer(root.path()), 0..51);
}

#[test]
fn deletion_and_compaction_survive_reopening_and_a_rebuild_keeps_the_rest() {
    let root = tempfile::tempdir().unwrap();
    let mut writer = populate(root.path());
    let all = [EventCursor::FIRST, EventCursor::LAST];
    for (cursor, row) in writer.store().list_events(all, |_, _| true).unwrap().iter().rev() {
        if cursor.bucket.epoch != 1 {
            writer.delete_event(*cursor, row).unwrap();
            writer.commit().unwrap();
        }
    }
    let kept_indexes = || (0..3000).step_by(7);
    check_contents(&writer, kept_indexes());
    while writer.get_garbage_length() > 0 {
        writer.compact_log().unwrap();
        writer.commit().unwrap();
    }
    writer.free_compacted_log().unwrap();
    // As if the compacted part were a whole segment.
    open_log(root.path()).write_all_at(&vec![0; writer.log_start() as usize], 0).unwrap();
    drop(writer);
    check_contents(&open_writer(root.path()), kept_indexes());
    fs::remove_dir_all(root.path().join("index")).unwrap();
    check_contents(&open_writer(root.path()), kept_indexes());
}

#[test]
fn open_store_and_unknown_format_are_refused() {
    let root = tempfile::tempdir().unwrap();
    let writer = open_writer(root.path());
    assert!(matches!(DiskStorage::open(root.path()), Err(StorageError::Locked(_))));
    drop(writer);
    fs::write(root.path().join("format-version"), "3\n").unwrap();
    let error = DiskStorage::open(root.path()).err().unwrap();
    assert_eq!(error.to_string(), r#"store has format version "3"; expected 2"#);
}

#[test]
fn record_format_is_stable() {
    let mut buffer = Vec::new();
    record::append_record(&mut buffer, 1000, b"envelope");
    assert_eq!(hex::encode(buffer), "00000008facb9e52d006dd5bd3394c05656e76656c6f7065");
}

#[test]
fn store_of_format_version_1_opens() {
    let root = tempfile::tempdir().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/store-v1");
    fs::create_dir(root.path().join("log")).unwrap();
    for name in ["format-version", FIRST_SEGMENT] {
        fs::copy(fixture.join(name), root.path().join(name)).unwrap();
    }
    check_contents(&open_writer(root.path()), 0..20);
    assert_eq!(fs::read_to_string(root.path().join("format-version")).unwrap(), "2\n");
}

#[test]
fn step_of_compaction_is_postponed_if_the_end_of_its_last_record_is_unreadable() {
    let storage = Arc::new(MemoryStorage::default());
    let mut writer = StoreWriter::open(Store::new(storage.clone(), StoreId([1; 8]))).unwrap();
    let event = Envelope::assemble(create_event(0).header(), &vec![1; 600 << 10]).unwrap();
    writer.stage_event(&event).unwrap();
    writer.commit().unwrap();
    let end = writer.log_length();
    storage.fail_reads_at(end - 1);
    assert!(matches!(writer.compact_log().unwrap(), Compaction::Unreadable { .. }));
    writer.commit().unwrap();
    assert_eq!(writer.log_start(), 0);
    storage.fail_reads_at(u64::MAX);
    assert_eq!(writer.compact_log().unwrap(), Compaction::Advanced);
    writer.commit().unwrap();
    assert_eq!((writer.log_start(), writer.log_length()), (end, 2 * end));
}

#[test]
fn scrub_passes_a_growing_topic_and_continues_after_each_restart() {
    let storage = Arc::new(MemoryStorage::default());
    let mut indexes = 0..;
    let mut run_step = |time| {
        let mut writer = StoreWriter::open(Store::new(storage.clone(), StoreId([1; 8]))).unwrap();
        writer.set_time(time);
        for index in indexes.by_ref().take(1000) {
            writer.stage_event(&create_event(index)).unwrap();
        }
        writer.commit().unwrap();
        if time == 0 {
            storage.corrupt_log(writer.log_length() - 1);
        }
        let step = writer.store().scrub_events().unwrap();
        writer.set_scrub_cursor(step.next_cursor).unwrap();
        writer.commit().unwrap();
        step
    };
    // 1,000 events take four steps.
    let steps = [0, 1, 2, 3].map(&mut run_step);
    assert_eq!(
        steps.each_ref().map(|step| step.next_cursor.is_none()),
        [false, false, false, true]
    );
    assert_eq!(steps.map(|step| step.damaged_events).concat(), [(TOPIC, create_event(999).id())]);
}

#[test]
fn position_of_the_scrub_survives_a_clean_stop() {
    let root = tempfile::tempdir().unwrap();
    let mut writer = populate(root.path());
    let cursor = writer.store().scrub_events().unwrap().next_cursor;
    writer.set_scrub_cursor(cursor).unwrap();
    writer.commit().unwrap();
    let expected = writer.store().scrub_events().unwrap().next_cursor;
    writer.close().unwrap();
    assert_eq!(open_writer(root.path()).store().scrub_events().unwrap().next_cursor, expected);
}

#[test]
fn tombstones_name_the_deletions_of_an_earlier_release_in_their_epoch() {
    let mut writer =
        StoreWriter::open(Store::new(Arc::new(MemoryStorage::default()), StoreId([1; 8]))).unwrap();
    writer.put_row(schema::encode_expired_key(&TOPIC, 1), &5_u32);
    for epoch in [1, 2, 2] {
        writer.stage_event(&create_event(epoch - 1)).unwrap();
        writer.mark_expired(&TOPIC, epoch).unwrap();
        writer.commit().unwrap();
    }
    let has_marker =
        |epoch| writer.has_tombstone(&TOPIC, Tombstone::for_unlisted_events(epoch)).unwrap();
    assert_eq!([1, 2].map(has_marker), [true, false]);
}

#[test]
fn store_keeps_its_id_for_as_long_as_its_log() {
    let root = tempfile::tempdir().unwrap();
    let open_storage = || DiskStorage::open(root.path()).unwrap();
    let storage = open_storage();
    assert_eq!(storage.load_store_id(StoreId([1; 8])), StoreId([1; 8]));
    storage.append_log(b"record").unwrap();
    drop(storage);
    assert_eq!(open_storage().load_store_id(StoreId([2; 8])), StoreId([1; 8]));
    std::fs::remove_dir_all(root.path().join("log")).unwrap();
    assert_eq!(open_storage().load_store_id(StoreId([3; 8])), StoreId([3; 8]));
}
