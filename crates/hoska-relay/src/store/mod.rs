//! The events of a relay, by topic. Everything that a [`Store`] returns is durable.

mod damage;
mod deletion;
mod record;
mod schema;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use hoska_wire::placement::Partition;
use hoska_wire::{Digest, Epoch, EventId, ShortId, Topic, codec};
use serde::de::DeserializeOwned;

pub(crate) use schema::{
    Bucket, EventRow, FIRST_TOPIC, LAST_TOPIC, StoreTime, TopicCursor, to_cursor,
};
pub(crate) use writer::StoreWriter;

use self::damage::DamagedEvents;
use self::record::Location;
use self::schema::{CHECKPOINT_KEY, Checkpoint, Horizon, IdEntry};
use crate::storage::{Storage, StorageError};

type Result<T> = std::result::Result<T, StorageError>;

/// The most bytes of other records that one read spans to join two requested ones.
const MAX_READ_GAP: u64 = 4096;
const MAX_READ_LENGTH: usize = 1 << 20;

/// The position of an event in the order of the whole store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EventCursor {
    pub topic: Topic,
    pub bucket: Bucket,
    pub position: u64,
}

impl EventCursor {
    pub const FIRST: Self = Self { topic: FIRST_TOPIC, bucket: Bucket::FIRST, position: 0 };
    pub const LAST: Self = Self { topic: LAST_TOPIC, bucket: Bucket::LAST, position: u64::MAX };

    /// Returns the position after every event of `bucket`.
    pub fn at_end(topic: Topic, bucket: Bucket) -> Self {
        Self { topic, bucket, position: u64::MAX }
    }

    fn encode(self) -> Vec<u8> {
        schema::encode_event_key(&self.topic, self.bucket, self.position)
    }
}

/// Reads the store, concurrently with its [`StoreWriter`].
#[derive(Clone)]
pub(crate) struct Store {
    storage: Arc<dyn Storage>,
    pub damaged: DamagedEvents,
}

impl Store {
    pub fn new(storage: Arc<dyn Storage>) -> Self {
        Self { storage, damaged: DamagedEvents::default() }
    }

    /// Returns the digest of one bucket, or of the whole topic.
    pub fn get_digest(&self, topic: Topic, bucket: Option<Bucket>) -> Result<Digest> {
        self.get_row(&match bucket {
            Some(bucket) => schema::encode_digest_key(&topic, bucket),
            None => schema::encode_topic_key(to_cursor(topic)),
        })
    }

    /// Lists up to `limit` topics of one partition, starting at `first`.
    pub fn list_topics(&self, first: TopicCursor, limit: usize) -> Result<Vec<(Topic, Digest)>> {
        let [first, last] = [first, (first.0, LAST_TOPIC)].map(schema::encode_topic_key);
        self.collect_rows(&first, &last, schema::decode_topic_key, |count, _| count < limit)
    }

    pub fn has_events(&self, partition: Partition) -> Result<bool> {
        Ok(!self.list_topics((partition, FIRST_TOPIC), 1)?.is_empty())
    }

    /// Lists up to `limit` buckets of `topic` in `first..=last`.
    pub fn list_buckets(
        &self,
        topic: &Topic,
        [first, last]: [Bucket; 2],
        limit: usize,
    ) -> Result<Vec<(Bucket, Digest)>> {
        let [first, last] = [first, last].map(|bucket| schema::encode_digest_key(topic, bucket));
        let decode_key = |key: &[u8]| Some(schema::decode_bucket_key(key)?.1);
        self.collect_rows(&first, &last, decode_key, |count, _| count < limit)
    }

    /// Lists the events in `first..=last` for as long as `accept`, which also receives the number
    /// of events listed so far, returns true.
    pub fn list_events(
        &self,
        [first, last]: [EventCursor; 2],
        accept: impl FnMut(usize, &EventRow) -> bool,
    ) -> Result<Vec<(EventCursor, EventRow)>> {
        let decode_key = |key: &[u8]| {
            let (topic, bucket, rest) = schema::decode_bucket_key(key)?;
            Some(EventCursor { topic, bucket, position: u64::from_be_bytes(rest.try_into().ok()?) })
        };
        self.collect_rows(&first.encode(), &last.encode(), decode_key, accept)
    }

    /// Lists up to `limit` IDs of one bucket in arrival order, omitting the first `skip`.
    pub fn list_ids(
        &self,
        topic: Topic,
        bucket: Bucket,
        skip: u64,
        limit: usize,
    ) -> Result<Vec<EventId>> {
        let bounds =
            [EventCursor { topic, bucket, position: skip }, EventCursor::at_end(topic, bucket)];
        let rows = self.list_events(bounds, |count, _| count < limit)?;
        Ok(rows.into_iter().map(|(_, row)| row.id).collect())
    }

    /// Returns the events whose IDs start with `id`. There is rarely more than one.
    pub fn find_events(&self, topic: &Topic, id: ShortId) -> Result<Vec<EventRow>> {
        let entries: Vec<IdEntry> = self.get_row(&schema::encode_id_key(topic, id))?;
        let mut rows = Vec::new();
        for entry in entries {
            let key = schema::encode_event_key(topic, entry.bucket, entry.position);
            // The writer may have deleted or moved the row since the entry was read.
            rows.extend(self.find_row(&key)?.filter(|row: &EventRow| row.id == entry.id));
        }
        Ok(rows)
    }

    /// Returns the time of the last commit.
    pub fn get_time(&self) -> Result<StoreTime> {
        Ok(self.get_row::<Checkpoint>(CHECKPOINT_KEY)?.time)
    }

    /// Returns the epoch below which messages of `topic` have expired, here or at two other homes.
    pub fn get_horizon(&self, topic: &Topic) -> Result<Epoch> {
        let Horizon { own, claims } = self.get_row(&schema::encode_horizon_key(topic))?;
        Ok(claims.get(1).map_or(own, |(claim, _)| own.max(*claim)))
    }

    /// Lists up to `limit` expired epochs from `first` on, with the number of messages that each had.
    pub fn list_expired(
        &self,
        topic: &Topic,
        first: Epoch,
        limit: usize,
    ) -> Result<Vec<(Epoch, u32)>> {
        let [first, last] =
            [first, Epoch::MAX].map(|epoch| schema::encode_expired_key(topic, epoch));
        self.collect_rows(&first, &last, schema::decode_expired_key, |count, _| count < limit)
    }

    /// Reads the envelope of each row, or `None` where the record is damaged.
    pub fn read_envelopes(&self, rows: &[EventRow]) -> Vec<Option<Bytes>> {
        let spans = join_adjacent_records(rows);
        if spans.len() > 1 {
            spans.iter().for_each(|span| self.storage.prefetch_log(span.offset, span.length));
        }
        let (mut envelopes, mut rows) = (Vec::with_capacity(rows.len()), rows.iter());
        for span in spans {
            let bytes = self.storage.read_log(span.offset, span.length);
            envelopes.extend(rows.by_ref().take(span.record_count).map(|row| {
                let record = bytes.as_ref()?.slice((row.location.offset - span.offset) as usize..);
                row.location.extract_envelope(&record)
            }));
        }
        envelopes
    }

    fn get_row<T: DeserializeOwned + Default>(&self, key: &[u8]) -> Result<T> {
        Ok(self.find_row(key)?.unwrap_or_default())
    }

    fn find_row<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.storage.get_index(key)?.as_deref().map(decode_row).transpose()
    }

    fn collect_rows<K, V: DeserializeOwned>(
        &self,
        first: &[u8],
        last: &[u8],
        decode_key: impl Fn(&[u8]) -> Option<K>,
        mut accept: impl FnMut(usize, &V) -> bool,
    ) -> Result<Vec<(K, V)>> {
        let (mut rows, mut is_malformed) = (Vec::new(), false);
        if first > last {
            return Ok(rows);
        }
        self.storage.scan_index(first, last, &mut |key, value| {
            match (decode_key(key), codec::decode(value)) {
                (Some(key), Ok(value)) if accept(rows.len(), &value) => {
                    rows.push((key, value));
                    return ControlFlow::Continue(());
                }
                (Some(_), Ok(_)) => {}
                _ => is_malformed = true,
            }
            ControlFlow::Break(())
        })?;
        if is_malformed { Err(StorageError::Index("malformed row".into())) } else { Ok(rows) }
    }
}

fn decode_row<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    codec::decode(value).map_err(|error| StorageError::Index(error.to_string()))
}

/// One read of the log that covers consecutive rows.
struct Span {
    offset: u64,
    length: usize,
    record_count: usize,
}

fn join_adjacent_records(rows: &[EventRow]) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    for &EventRow { location: location @ Location { offset, .. }, .. } in rows {
        let is_adjacent = |span: &&mut Span| {
            let gap = offset.checked_sub(span.offset + span.length as u64);
            span.length < MAX_READ_LENGTH && gap.is_some_and(|gap| gap <= MAX_READ_GAP)
        };
        let length = location.get_record_length();
        match spans.last_mut().filter(is_adjacent) {
            Some(span) => {
                span.length = (offset - span.offset) as usize + length;
                span.record_count += 1;
            }
            None => spans.push(Span { offset, length, record_count: 1 }),
        }
    }
    spans
}
