//! The rows of the index. Keys sort as the tuples below; values are postcard.
//!
//! | Key | Value |
//! |---|---|
//! | `c` | [`Checkpoint`] |
//! | `s` | the [`super::ScrubCursor`] of an unfinished pass |
//! | `q` | [`crate::protocol::Transfer`] |
//! | `t`, partition, topic | the digest of the topic |
//! | `d`, topic, class, epoch | the digest of the epoch |
//! | `e`, topic, class, epoch, position | [`EventRow`] |
//! | `i`, topic, short ID | the [`IdEntry`] of each event with that short ID |
//! | `r`, topic, short ID | the number of stored replies to that message |
//! | `n`, topic, short ID | true, for an event that was stored after its tombstone |
//! | `h`, topic | [`RetentionWatermark`] |
//! | `u`, offset | [`UnreadRange`] |
//! | `x`, topic, epoch | a lower bound of the number of messages of an expired epoch |
//! | `y`, topic, optional epoch | [`TombstoneSummary`] |
//! | `z`, topic, [`Tombstone`] | true |

use hoska_wire::expiry::Tombstone;
use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, RelayId, ShortId, Topic};
use serde::{Deserialize, Serialize};

use super::record::Location;
use super::row::Row;

pub(super) const CHECKPOINT_KEY: &[u8] = b"c";
pub(super) const TRANSFER_KEY: &[u8] = b"q";
pub(super) const SCRUB_KEY: &[u8] = b"s";

/// The events of one class and epoch within a topic: the smallest set that has a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Bucket {
    pub class: Class,
    pub epoch: Epoch,
}

impl Bucket {
    pub const FIRST: Self = Self { class: Class::Control, epoch: 0 };
    pub const LAST_CONTROL: Self = Self { class: Class::Control, epoch: Epoch::MAX };
    pub const LAST: Self = Self { class: Class::Bulk, epoch: Epoch::MAX };

    pub fn from_envelope(envelope: &Envelope) -> Self {
        Self { class: envelope.header().class, epoch: envelope.header().epoch }
    }

    pub fn build_tombstone(self, id: EventId) -> Tombstone {
        Tombstone { epoch: self.epoch, is_chunk: self.class == Class::Bulk, id: id.to_short() }
    }
}

/// The seconds for which relays have run on a store. Unlike the wall clock, it is never ahead.
pub(crate) type StoreTime = u32;

/// How much of the log the index covers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// No row refers to an earlier record.
    pub log_start: u64,
    pub log_length: u64,
    /// The length of the records that rows refer to.
    pub live_length: u64,
    pub event_count: u64,
    pub time: StoreTime,
}

impl Checkpoint {
    /// Counts the record at `location` as garbage.
    pub fn release_record(&mut self, location: Location) {
        self.live_length = self.live_length.saturating_sub(location.get_record_length() as u64);
    }
}

/// A part of the log in which records may begin that recovery has not seen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnreadRange {
    pub start: u64,
    pub end: u64,
    pub failed_at: StoreTime,
}

/// The tombstones of an epoch or a topic.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TombstoneSummary {
    /// The digest of their short IDs, padded with zeros.
    pub digest: Digest,
    /// The number of those that are not chunks.
    pub message_count: u32,
}

/// The epoch below which a topic's messages have expired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RetentionWatermark {
    pub own: Epoch,
    /// The two highest retention watermarks of other relays, descending. A new disk learns its
    /// retention watermark from them, and needs both because either relay may lie.
    pub claims: Vec<(Epoch, RelayId)>,
}

impl RetentionWatermark {
    pub fn get_epoch(&self) -> Epoch {
        self.claims.get(1).map_or(self.own, |(claim, _)| self.own.max(*claim))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EventRow {
    pub id: EventId,
    pub location: Location,
    pub stored_at: StoreTime,
    /// The message that the event replies to.
    pub parent: Option<ShortId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct IdEntry {
    pub id: EventId,
    pub bucket: Bucket,
    /// The number of events that arrived in the bucket earlier.
    pub position: u64,
    /// False for a key event that is stored without all its wraps, and a reply without all its ancestors.
    pub is_complete: bool,
}

/// The position of an event in the order of the whole store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

    /// Returns the following position in the same bucket.
    pub fn to_next(self) -> Self {
        Self { position: self.position + 1, ..self }
    }
}

/// A position in the order of all topics, which is by partition first.
pub(crate) type TopicCursor = (Partition, Topic);

pub(crate) const FIRST_TOPIC: Topic = Topic([0; 32]);
pub(crate) const LAST_TOPIC: Topic = Topic([0xff; 32]);

pub(crate) fn to_topic_cursor(topic: Topic) -> TopicCursor {
    (get_partition(&topic), topic)
}

pub(super) fn encode_topic_key((partition, topic): TopicCursor) -> Vec<u8> {
    [b"t", &partition.to_be_bytes()[..], &topic.0].concat()
}

pub(super) fn decode_topic_key(key: &[u8]) -> Option<Topic> {
    key.last_chunk().copied().map(Topic)
}

pub(super) fn encode_digest_key(topic: &Topic, bucket: Bucket) -> Vec<u8> {
    [b"d", &topic.0[..], &[bucket.class as u8], &bucket.epoch.to_be_bytes()].concat()
}

pub(super) fn decode_digest_key(key: &[u8]) -> Option<Bucket> {
    decode_bucket_key(key).map(|(_, bucket, _)| bucket)
}

pub(super) fn encode_event_key(EventCursor { topic, bucket, position }: EventCursor) -> Vec<u8> {
    let (class, epoch) = ([bucket.class as u8], bucket.epoch.to_be_bytes());
    [b"e", &topic.0[..], &class, &epoch, &position.to_be_bytes()].concat()
}

pub(super) fn decode_event_key(key: &[u8]) -> Option<EventCursor> {
    let (topic, bucket, position) = decode_bucket_key(key)?;
    let position = u64::from_be_bytes(position.try_into().ok()?);
    position.is_valid().then_some(EventCursor { topic, bucket, position })
}

/// Decodes the start of a digest key or an event key, and returns the rest.
fn decode_bucket_key(key: &[u8]) -> Option<(Topic, Bucket, &[u8])> {
    let (topic, rest) = key.get(1..)?.split_first_chunk()?;
    let (&class, rest) = rest.split_first()?;
    let (epoch, rest) = rest.split_first_chunk()?;
    let class = *Class::ALL.get(usize::from(class))?;
    Some((Topic(*topic), Bucket { class, epoch: Epoch::from_be_bytes(*epoch) }, rest))
}

pub(super) fn encode_id_key(topic: &Topic, id: ShortId) -> Vec<u8> {
    [b"i", &topic.0[..], &id.0].concat()
}

pub(super) fn encode_reply_count_key(topic: &Topic, id: ShortId) -> Vec<u8> {
    [b"r", &topic.0[..], &id.0].concat()
}

pub(super) fn encode_restored_key(topic: &Topic, id: EventId) -> Vec<u8> {
    [b"n", &topic.0[..], &id.to_short().0].concat()
}

pub(super) fn encode_retention_watermark_key(topic: &Topic) -> Vec<u8> {
    [b"h", &topic.0[..]].concat()
}

pub(super) fn encode_unread_key(offset: u64) -> Vec<u8> {
    [b"u", &offset.to_be_bytes()[..]].concat()
}

pub(super) fn encode_expired_key(topic: &Topic, epoch: Epoch) -> Vec<u8> {
    [b"x", &topic.0[..], &epoch.to_be_bytes()].concat()
}

pub(super) fn decode_expired_key(key: &[u8]) -> Option<Epoch> {
    key.last_chunk().copied().map(Epoch::from_be_bytes)
}

pub(super) fn encode_summary_key(topic: &Topic, epoch: Option<Epoch>) -> Vec<u8> {
    let mut key = [b"y", &topic.0[..]].concat();
    key.extend(epoch.into_iter().flat_map(Epoch::to_be_bytes));
    key
}

pub(super) fn encode_tombstone_key(
    topic: &Topic,
    Tombstone { epoch, is_chunk, id }: Tombstone,
) -> Vec<u8> {
    [b"z", &topic.0[..], &epoch.to_be_bytes(), &[u8::from(is_chunk)], &id.0].concat()
}

pub(super) fn decode_tombstone_key(key: &[u8]) -> Option<Tombstone> {
    let (rest, id) = key.split_last_chunk()?;
    let (&is_chunk, rest) = rest.split_last()?;
    Some(Tombstone { epoch: decode_expired_key(rest)?, is_chunk: is_chunk != 0, id: ShortId(*id) })
}
