//! The events of a relay, by topic. Everything that a [`Store`] returns is durable.

mod damage;
mod deletion;
mod envelopes;
mod expiry_log;
mod listing;
mod record;
mod row;
mod schema;
mod scrub;
#[cfg(test)]
mod tests;
mod threads;
mod tombstones;
mod unread;
mod writer;

use std::ops::ControlFlow;
use std::sync::Arc;

use hoska_wire::frame::StoreId;
use hoska_wire::placement::Partition;
use hoska_wire::{Class, Digest, Epoch, EventId, KeyPrefix, ShortId, Topic};

pub(crate) use deletion::Compaction;
pub(crate) use listing::{AgedId, IdPage, Listing};
pub(crate) use schema::{
    Bucket, EventCursor, EventRow, FIRST_TOPIC, LAST_TOPIC, StoreTime, TopicCursor, to_topic_cursor,
};
pub(crate) use scrub::ScrubCursor;
pub(crate) use writer::StoreWriter;

use self::damage::DamagedEvents;
use self::row::Row;
use self::schema::{CHECKPOINT_KEY, Checkpoint, IdEntry, RetentionWatermark};
use crate::protocol::Transfer;
use crate::storage::{Result, Storage};

const MALFORMED_ROW: &str = "a row is malformed";

/// Reads the store, concurrently with its [`StoreWriter`].
#[derive(Clone)]
pub(crate) struct Store {
    storage: Arc<dyn Storage>,
    pub id: StoreId,
    pub damaged: DamagedEvents,
}

impl Store {
    /// A `storage` without an ID gets `new_id`.
    pub fn new(storage: Arc<dyn Storage>, new_id: StoreId) -> Self {
        Self { id: storage.load_store_id(new_id), storage, damaged: DamagedEvents::default() }
    }

    /// Returns the digest of one bucket, or of the whole topic.
    pub fn get_digest(&self, topic: Topic, bucket: Option<Bucket>) -> Result<Digest> {
        self.get_row(&match bucket {
            Some(bucket) => schema::encode_digest_key(&topic, bucket),
            None => schema::encode_topic_key(to_topic_cursor(topic)),
        })
    }

    /// Returns the digest of a topic's control events.
    pub fn get_control_digest(&self, topic: Topic) -> Result<Digest> {
        let buckets =
            self.list_buckets(&topic, [Bucket::FIRST, Bucket::LAST_CONTROL], usize::MAX)?;
        Ok(buckets.into_iter().map(|(_, digest)| digest).sum())
    }

    /// Returns true if `topic` has messages or chunks.
    pub fn has_content(&self, topic: Topic) -> Result<bool> {
        let first = Bucket { class: Class::Urgent, epoch: 0 };
        Ok(!self.list_buckets(&topic, [first, Bucket::LAST], 1)?.is_empty())
    }

    /// Returns the last [`Transfer`] that was recorded. A rebuilt index has none.
    pub fn get_transfer(&self) -> Result<Transfer> {
        self.get_row(schema::TRANSFER_KEY)
    }

    /// Returns the digest of the events that subscribers receive, as devices see it in comparisons.
    pub fn get_live_digest(&self, topic: Topic) -> Result<Digest> {
        let mut digest = self.get_digest(topic, None)?;
        if digest.count > 0 {
            let bounds = [0, Epoch::MAX].map(|epoch| Bucket { class: Class::Bulk, epoch });
            let chunks = self.list_buckets(&topic, bounds, usize::MAX)?.into_iter();
            digest -= chunks.map(|(_, digest)| digest).sum::<Digest>();
        }
        self.damaged.mask_live_digest(topic, &mut digest);
        Ok(digest)
    }

    /// Lists up to `limit` topics of one partition, starting at `first`. Also returns where to
    /// continue, which is the next partition once this one has no more.
    pub fn list_topics(
        &self,
        first @ (partition, _): TopicCursor,
        limit: usize,
    ) -> Result<(Vec<(Topic, Digest)>, TopicCursor)> {
        let bounds = [first, (partition, LAST_TOPIC)].map(schema::encode_topic_key);
        let mut topics =
            self.collect_rows(bounds, schema::decode_topic_key, |count, _| count <= limit)?;
        let next = topics.get(limit).map(|&(topic, _)| (partition, topic));
        topics.truncate(limit);
        Ok((topics, next.unwrap_or((partition + 1, FIRST_TOPIC))))
    }

    pub fn has_events(&self, partition: Partition) -> Result<bool> {
        let (topics, _) = self.list_topics((partition, FIRST_TOPIC), 1)?;
        Ok(!topics.is_empty())
    }

    /// Lists up to `limit` buckets of `topic` within the inclusive `bounds`.
    pub fn list_buckets(
        &self,
        topic: &Topic,
        bounds: [Bucket; 2],
        limit: usize,
    ) -> Result<Vec<(Bucket, Digest)>> {
        let bounds = bounds.map(|bucket| schema::encode_digest_key(topic, bucket));
        self.collect_rows(bounds, schema::decode_digest_key, |count, _| count < limit)
    }

    /// Lists the events within `bounds` for as long as `accept`, which also receives the number
    /// of events listed so far, returns true.
    pub fn list_events(
        &self,
        bounds: [EventCursor; 2],
        accept: impl FnMut(usize, &EventRow) -> bool,
    ) -> Result<Vec<(EventCursor, EventRow)>> {
        self.collect_rows(bounds.map(schema::encode_event_key), schema::decode_event_key, accept)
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
        for IdEntry { id, bucket, position, .. } in entries {
            let key = schema::encode_event_key(EventCursor { topic: *topic, bucket, position });
            // The writer may have deleted or moved the row since the entry was read.
            rows.extend(self.find_row(&key)?.filter(|row: &EventRow| row.id == id));
        }
        Ok(rows)
    }

    /// Returns true if a message or chunk is stored under the key `key_id`.
    pub fn has_messages(&self, topic: &Topic, key_id: EventId) -> Result<bool> {
        let bounds = encode_prefix_bounds(topic, key_id);
        let mut has_messages = false;
        let accept = |_, entries: &Vec<IdEntry>| {
            has_messages = entries.iter().any(|entry| entry.bucket.class != Class::Control);
            !has_messages
        };
        self.collect_rows(bounds, |_| Some(()), accept)?;
        Ok(has_messages)
    }

    /// Returns true if the key of the message `id` is stored, and its epoch is below the retention
    /// watermark.
    pub fn is_below_retention_watermark(&self, topic: &Topic, id: EventId) -> Result<bool> {
        let retention_watermark = self.get_retention_watermark(topic)?;
        if retention_watermark == 0 {
            return Ok(false);
        }
        // A key and the events under it share their prefix and their epoch.
        let rows: Vec<((), Vec<IdEntry>)> = self.collect_rows(
            encode_prefix_bounds(topic, id),
            |_| Some(()),
            |count, _| count == 0,
        )?;
        Ok(rows
            .iter()
            .flat_map(|(_, entries)| entries)
            .any(|entry| entry.bucket.epoch < retention_watermark))
    }

    /// Returns the time of the last commit.
    pub fn get_time(&self) -> Result<StoreTime> {
        Ok(self.get_row::<Checkpoint>(CHECKPOINT_KEY)?.time)
    }

    /// Returns the epoch below which messages of `topic` have expired, here or at two other relays.
    pub fn get_retention_watermark(&self, topic: &Topic) -> Result<Epoch> {
        Ok(self
            .get_row::<RetentionWatermark>(&schema::encode_retention_watermark_key(topic))?
            .get_epoch())
    }

    /// Returns the epoch below which this store has deleted messages of `topic`.
    pub fn get_own_retention_watermark(&self, topic: &Topic) -> Result<Epoch> {
        Ok(self.get_row::<RetentionWatermark>(&schema::encode_retention_watermark_key(topic))?.own)
    }

    fn get_row<T: Row + Default>(&self, key: &[u8]) -> Result<T> {
        Ok(self.find_row(key)?.unwrap_or_default())
    }

    fn find_row<T: Row>(&self, key: &[u8]) -> Result<Option<T>> {
        self.storage.get_index(key)?.map(|value| self.decode_row(&value)).transpose()
    }

    fn collect_rows<K, V: Row>(
        &self,
        [first, last]: [Vec<u8>; 2],
        decode_key: impl Fn(&[u8]) -> Option<K>,
        mut accept: impl FnMut(usize, &V) -> bool,
    ) -> Result<Vec<(K, V)>> {
        let (mut rows, mut is_malformed) = (Vec::new(), false);
        if first > last {
            return Ok(rows);
        }
        self.storage.scan_index(&first, &last, &mut |key, value| {
            match (decode_key(key), V::decode(value)) {
                (Some(key), Some(value)) if accept(rows.len(), &value) => {
                    rows.push((key, value));
                    return ControlFlow::Continue(());
                }
                (Some(_), Some(_)) => {}
                _ => is_malformed = true,
            }
            ControlFlow::Break(())
        })?;
        if is_malformed { Err(self.storage.invalidate_index(&MALFORMED_ROW)) } else { Ok(rows) }
    }

    fn decode_row<T: Row>(&self, value: &[u8]) -> Result<T> {
        T::decode(value).ok_or_else(|| self.storage.invalidate_index(&MALFORMED_ROW))
    }
}

/// Returns the bounds of the rows of all IDs with the key prefix of `id`.
fn encode_prefix_bounds(topic: &Topic, id: EventId) -> [Vec<u8>; 2] {
    [0, u8::MAX].map(|filler| {
        let mut bound = ShortId([filler; size_of::<ShortId>()]);
        bound.0[..size_of::<KeyPrefix>()].copy_from_slice(&id.key_prefix().0);
        schema::encode_id_key(topic, bound)
    })
}
