//! Queries about a long epoch.

use std::sync::Arc;

use hoska_wire::frame::StoreId;
use hoska_wire::{Envelope, Header, Seal};

use super::*;
use crate::storage::DiskStorage;
use crate::store::StoreWriter;

const TOPIC: Topic = Topic([7; 32]);
const BUCKET: Bucket = Bucket { class: Class::Message, epoch: 1 };
const EVENT_COUNT: usize = 16_000;

fn store_epoch(store: &Store) -> Vec<EventId> {
    let mut writer = StoreWriter::open(store.clone()).unwrap();
    let header = Header {
        topic: TOPIC,
        class: BUCKET.class,
        epoch: BUCKET.epoch,
        seal: Seal::Member { key_id: EventId([1; 32]) },
        dependencies: Vec::new(),
        nonce: [0; 24],
    };
    let stage_event = |index: usize| {
        let event = Envelope::assemble(&header, &index.to_be_bytes().repeat(32)).unwrap();
        writer.stage_event(&event).unwrap();
        event.id()
    };
    let ids = (0..EVENT_COUNT).map(stage_event).collect();
    writer.commit().unwrap();
    ids
}

#[test]
fn prefix_of_any_length_has_the_digest_of_its_listed_ids() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::new(Arc::new(DiskStorage::open(root.path()).unwrap()), StoreId([1; 8]));
    let mut ids = store_epoch(&store);
    for index in [5, EVENT_COUNT - 5] {
        store.damaged.insert(TOPIC, ids[index], BUCKET);
    }
    store.damaged.mask_ids(TOPIC, &mut ids);
    let half = EVENT_COUNT / 2;
    for count in [0, 1, half, half + 1, EVENT_COUNT - 10, EVENT_COUNT - 1, EVENT_COUNT, usize::MAX]
    {
        let expected: Digest = ids.iter().copied().take(count).sum();
        let actual = Reader::new(&store, TOPIC).sum_prefix(BUCKET, count as u64).unwrap();
        assert_eq!(actual, expected, "count {count}");
    }
}

#[test]
fn comparison_scans_an_epoch_for_only_one_of_its_ranges() {
    let store = Store::new(Arc::new(crate::storage::MemoryStorage::default()), StoreId([1; 8]));
    let prefix: Digest = store_epoch(&store).into_iter().take(EVENT_COUNT / 2).sum();
    let range = (Range { class: BUCKET.class, first: 0, last: 1 }, prefix.to_fingerprint());
    let differences = Reader::new(&store, TOPIC).compare_ranges(&[range; 2]).unwrap();
    assert!(matches!(differences[..], [Difference::Behind { .. }, Difference::Diverged(_)]));
}
