//! Running totals per key and class. A transaction updates them in memory and writes each once.

use hoska_base::Error;
use hoska_base::model::Order;
use hoska_gate::Tables;
use hoska_wire::envelope::Preamble;
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Header, KeyPrefix, Topic};
use rusqlite::{Row, params};

use crate::events::records::Position;
use crate::row_cache::{CachedRow, RowCache};

/// The classes of the events that users see as messages.
pub const MESSAGE_CLASSES: [Class; 2] = [Class::Urgent, Class::Message];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BucketKey {
    topic: Topic,
    class: Class,
    epoch: Epoch,
    prefix: KeyPrefix,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    pub digest: Digest,
    /// One more than the highest counter among the applied messages.
    pub next_counter: u32,
    pub unread_count: u64,
    pub last_sequence: u64,
}

/// The totals of an epoch with unread messages.
pub struct UnreadEpoch {
    pub epoch: Epoch,
    pub unread_count: u64,
    pub last_sequence: u64,
}

impl Bucket {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            digest: Digest { count: row.get(4)?, sum: row.get(5)? },
            next_counter: row.get(6)?,
            unread_count: row.get(7)?,
            last_sequence: row.get(8)?,
        })
    }
}

impl CachedRow for Bucket {
    type Key = BucketKey;

    fn load(tables: &Tables<'_>, key: BucketKey) -> Result<Option<Self>, Error> {
        Ok(tables.query_optional(
            "SELECT * FROM buckets WHERE topic = ? AND class = ? AND epoch = ? AND prefix = ?",
            (key.topic.0, key.class as u8, key.epoch, key.prefix.0),
            Self::read,
        )?)
    }

    fn store(&self, tables: &Tables<'_>, key: BucketKey) -> Result<(), Error> {
        debug_assert!(self.digest.count > 0, "bucket {key:?} was edited without an event");
        tables.execute(
            "REPLACE INTO buckets VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
            params![
                key.topic.0,
                key.class as u8,
                key.epoch,
                key.prefix.0,
                self.digest.count,
                self.digest.sum,
                self.next_counter,
                self.unread_count,
                self.last_sequence,
            ],
        )?;
        Ok(())
    }
}

/// The table `buckets`. Methods that take `&self`, except [`Self::count_messages`], read it as of the
/// last flush.
pub struct Buckets<'a> {
    tables: Tables<'a>,
    cache: RowCache<Bucket>,
}

impl<'a> Buckets<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables, cache: RowCache::default() }
    }

    /// Writes the edited rows. It must precede the commit.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.cache.flush(&self.tables)
    }

    /// Returns the bucket of `envelope`, which the commit writes back.
    pub fn edit_bucket(&mut self, envelope: &Envelope) -> Result<&mut Bucket, Error> {
        let &Header { class, epoch, .. } = envelope.header();
        let (topic, prefix) = (envelope.topic(), envelope.id().key_prefix());
        self.cache.edit_row(&self.tables, BucketKey { topic, class, epoch, prefix })
    }

    /// Lists the buckets of one epoch with the key prefix of each.
    pub fn list_buckets(
        &mut self,
        topic: Topic,
        classes: &[Class],
        epoch: Epoch,
    ) -> Result<Vec<(KeyPrefix, Bucket)>, Error> {
        self.flush()?;
        let mut buckets = Vec::new();
        for &class in classes {
            buckets.extend(self.tables.query_all(
                "SELECT * FROM buckets WHERE topic = ? AND class = ? AND epoch = ?",
                (topic.0, class as u8, epoch),
                |row| Ok((KeyPrefix(row.get(3)?), Bucket::read(row)?)),
            )?);
        }
        Ok(buckets)
    }

    /// Returns the number of messages that this device has seen under a key.
    pub fn count_messages(
        &self,
        topic: Topic,
        epoch: Epoch,
        key_id: EventId,
    ) -> Result<u32, Error> {
        let mut count = 0;
        for class in MESSAGE_CLASSES {
            let key = BucketKey { topic, class, epoch, prefix: key_id.key_prefix() };
            count += self.cache.get_row(&self.tables, key)?.digest.count;
        }
        Ok(count.try_into().unwrap_or(u32::MAX))
    }

    /// Lists the digest of each nonempty epoch, ascending.
    pub fn list_digests(&self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        let mut digests: Vec<(Epoch, Digest)> = self.tables.query_all(
            "SELECT * FROM buckets WHERE topic = ? AND class = ? ORDER BY epoch",
            (topic.0, class as u8),
            |row| Ok((row.get(2)?, Bucket::read(row)?.digest)),
        )?;
        digests.dedup_by(|(epoch, digest), (kept_epoch, total)| {
            let is_same_epoch = epoch == kept_epoch;
            if is_same_epoch {
                *total += *digest;
            }
            is_same_epoch
        });
        Ok(digests)
    }

    /// Lists the IDs that one digest covers, ascending.
    pub fn list_ids(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<Vec<EventId>, Error> {
        self.list_id_page((topic, class, epoch), None, usize::MAX)
    }

    /// Lists the first `max_count` of those IDs that follow `after`.
    pub fn list_id_page(
        &mut self,
        bucket @ (topic, class, epoch): (Topic, Class, Epoch),
        mut after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error> {
        self.flush()?;
        let query = "SELECT prefix FROM buckets WHERE topic = ? AND class = ? AND epoch = ?
                     AND prefix >= ifnull(?, x'') ORDER BY prefix LIMIT ?";
        let (first_prefix, mut ids) = (after.map(|id| id.key_prefix().0), Vec::new());
        // Each prefix but the first has an event that follows `after`.
        let prefix_count = max_count.saturating_add(1).min(i32::MAX as usize);
        let parameters = (topic.0, class as u8, epoch, first_prefix, prefix_count);
        for prefix in self.tables.query_all(query, parameters, |row| row.get(0).map(KeyPrefix))? {
            while ids.len() < max_count {
                let count = max_count - ids.len();
                let events = self.tables.list_page_by_prefix(&prefix.0, after, count)?;
                // A damaged event must not stop the comparison that may fetch it again.
                let matches = events.iter().filter(|(id, head)| {
                    Preamble::parse(*id, head)
                        .is_ok_and(|it| (it.topic, it.class, it.epoch) == bucket)
                });
                ids.extend(matches.map(|(id, _)| *id));
                after = events.last().map(|(id, _)| *id).or(after);
                if events.len() < count {
                    break;
                }
            }
        }
        Ok(ids)
    }

    /// Returns the topic of the stored event `id` without reading that event.
    pub(super) fn find_topic(&mut self, id: EventId) -> Result<Option<Topic>, Error> {
        self.flush()?;
        let query = "SELECT topic FROM buckets WHERE prefix = ?";
        Ok(self.tables.query_optional(query, [id.key_prefix().0], |row| row.get(0).map(Topic))?)
    }

    /// Counts the events of `topic`, in any state.
    pub(super) fn count_events(&mut self, topic: Topic) -> Result<u64, Error> {
        self.flush()?;
        let query = "SELECT ifnull(sum(event_count), 0) FROM buckets WHERE topic = ?";
        Ok(self.tables.query_optional(query, [topic.0], |row| row.get(0))?.unwrap_or(0))
    }

    /// Lists the key prefixes of the control events of `topic`.
    pub(super) fn list_control_prefixes(&mut self, topic: Topic) -> Result<Vec<KeyPrefix>, Error> {
        self.flush()?;
        let query = "SELECT prefix FROM buckets WHERE topic = ? AND class = ?";
        Ok(self
            .tables
            .query_all(query, (topic.0, Class::Control as u8), |row| row.get(0).map(KeyPrefix))?)
    }

    /// Lists the `max_count` key prefixes of the control events of `topic` that are nearest to `epoch`.
    pub fn list_nearest_control_prefixes(
        &mut self,
        topic: Topic,
        epoch: Epoch,
        max_count: usize,
    ) -> Result<Vec<KeyPrefix>, Error> {
        self.flush()?;
        Ok(self.tables.query_all(
            "SELECT prefix FROM buckets WHERE topic = ?1 AND class = ?2
             AND epoch BETWEEN ?3 - ?4 AND ?3 + ?4 ORDER BY abs(epoch - ?3) LIMIT ?4",
            (topic.0, Class::Control as u8, epoch, max_count),
            |row| row.get(0).map(KeyPrefix),
        )?)
    }

    /// Lists the key prefixes under which `topic` has messages of a class, none of which is applied.
    pub fn list_unapplied_prefixes(&self, topic: Topic) -> Result<Vec<KeyPrefix>, Error> {
        let query = "SELECT DISTINCT prefix FROM buckets WHERE topic = ? AND class IN (?, ?) AND next_counter = 0";
        let parameters = (topic.0, Class::Urgent as u8, Class::Message as u8);
        Ok(self.tables.query_all(query, parameters, |row| row.get(0).map(KeyPrefix))?)
    }

    /// Lists the epochs of all topics that have events of `class`.
    pub fn list_class_epochs(&mut self, class: Class) -> Result<Vec<(Topic, Epoch)>, Error> {
        self.flush()?;
        let query = "SELECT DISTINCT topic, epoch FROM buckets WHERE class = ?";
        Ok(self
            .tables
            .query_all(query, [class as u8], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?)
    }

    /// Lists the epochs of `topic` in which an event was applied after the feed entry `sequence`.
    pub fn list_epochs_after(&self, topic: Topic, sequence: u64) -> Result<Vec<Epoch>, Error> {
        let query = "SELECT DISTINCT epoch FROM buckets WHERE topic = ? AND last_sequence > ?";
        Ok(self.tables.query_all(query, (topic.0, sequence), |row| row.get(0))?)
    }

    /// Returns the nearest epoch with messages in `order`, from `bound` on. With `is_unread`, one of them must be unread.
    pub fn find_next_epoch(
        &self,
        topic: Topic,
        bound: i64,
        order: Order,
        is_unread: bool,
    ) -> Result<Option<Epoch>, Error> {
        let query = match order {
            Order::Ascending => {
                "SELECT epoch FROM buckets WHERE topic = ? AND class = ? AND epoch >= ?
                 AND unread_count >= ? ORDER BY epoch"
            }
            Order::Descending => {
                "SELECT epoch FROM buckets WHERE topic = ? AND class = ? AND epoch <= ?
                 AND unread_count >= ? ORDER BY epoch DESC"
            }
        };
        let mut epochs: Vec<Epoch> = Vec::new();
        for class in MESSAGE_CLASSES {
            epochs.extend(self.tables.query_optional(
                query,
                (topic.0, class as u8, bound, u8::from(is_unread)),
                |row| row.get::<_, Epoch>(0),
            )?);
        }
        Ok(epochs.into_iter().min_by_key(|&epoch| bound.abs_diff(epoch.into())))
    }

    /// Returns the number of unread messages of `topic` and the sequence of its last applied event.
    pub fn sum_topic(&self, topic: Topic) -> Result<Option<(u64, u64)>, Error> {
        let query = "SELECT sum(unread_count), max(last_sequence) FROM buckets WHERE topic = ? GROUP BY topic";
        Ok(self.tables.query_optional(query, [topic.0], |row| row.try_into())?)
    }

    /// Sets the unread counts of `topic` to 0.
    pub fn clear_unread_counts(&mut self, topic: Topic) -> Result<(), Error> {
        self.flush()?;
        let update = "UPDATE buckets SET unread_count = 0 WHERE topic = ? AND unread_count > 0";
        Ok(self.tables.execute(update, [topic.0]).map(drop)?)
    }

    /// Sets the unread counts of one epoch to 0.
    pub fn clear_epoch_unread_counts(&mut self, topic: Topic, epoch: Epoch) -> Result<(), Error> {
        self.flush()?;
        for class in MESSAGE_CLASSES {
            self.tables.execute(
                "UPDATE buckets SET unread_count = 0 WHERE topic = ? AND class = ? AND epoch = ?",
                (topic.0, class as u8, epoch),
            )?;
        }
        Ok(())
    }

    /// Lists the epochs with unread messages, up to and including `last_epoch`, ascending.
    pub fn list_unread_epochs(
        &self,
        topic: Topic,
        last_epoch: Epoch,
    ) -> Result<Vec<UnreadEpoch>, Error> {
        Ok(self.tables.query_all(
            "SELECT epoch, sum(unread_count), max(last_sequence) FROM buckets
             WHERE topic = ? AND epoch <= ? AND unread_count > 0 GROUP BY epoch ORDER BY epoch",
            (topic.0, last_epoch),
            |row| {
                let (epoch, unread_count, last_sequence) = row.try_into()?;
                Ok(UnreadEpoch { epoch, unread_count, last_sequence })
            },
        )?)
    }
}

impl UnreadEpoch {
    pub fn precedes(&self, end: Option<Position>) -> bool {
        end.is_none_or(|end| self.epoch < end.epoch)
    }
}
