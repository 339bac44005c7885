//! Running totals per key and class. A transaction updates them in memory and writes each once.

use hoska_gate::Batch;
use hoska_wire::envelope::Preamble;
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Header, KeyPrefix, Topic};
use rusqlite::{Row, params};

use crate::row_cache::CachedRow;
use crate::transaction::Transaction;
use hoska_base::Error;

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

    fn load(batch: &Batch<'_>, key: BucketKey) -> Result<Option<Self>, Error> {
        Ok(batch.query_optional(
            "SELECT * FROM buckets WHERE topic = ? AND class = ? AND epoch = ? AND prefix = ?",
            (key.topic.0, key.class as u8, key.epoch, key.prefix.0),
            Self::read,
        )?)
    }

    fn store(&self, batch: &Batch<'_>, key: BucketKey) -> Result<(), Error> {
        batch.execute(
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

impl Transaction<'_> {
    /// Returns the bucket of `envelope`, which the commit writes back.
    pub fn edit_bucket(&mut self, envelope: &Envelope) -> Result<&mut Bucket, Error> {
        let &Header { class, epoch, .. } = envelope.header();
        let (topic, prefix) = (envelope.topic(), envelope.id().key_prefix());
        self.buckets.edit_row(&self.gate, BucketKey { topic, class, epoch, prefix })
    }

    /// Lists the buckets of one epoch with the key prefix of each.
    pub fn list_buckets(
        &mut self,
        topic: Topic,
        classes: &[Class],
        epoch: Epoch,
    ) -> Result<Vec<(KeyPrefix, Bucket)>, Error> {
        self.buckets.flush(&self.gate)?;
        let mut buckets = Vec::new();
        for &class in classes {
            buckets.extend(self.gate.query_all(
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
            count += self.buckets.get_row(&self.gate, key)?.digest.count;
        }
        Ok(count.try_into().unwrap_or(u32::MAX))
    }

    /// Lists the digest of each nonempty epoch, ascending.
    pub fn list_digests(&self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        let mut digests: Vec<(Epoch, Digest)> = self.gate.query_all(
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
        self.buckets.flush(&self.gate)?;
        let query = "SELECT prefix FROM buckets WHERE topic = ? AND class = ? AND epoch = ?
                     AND prefix >= ifnull(?, x'') ORDER BY prefix LIMIT ?";
        let (first_prefix, mut ids) = (after.map(|id| id.key_prefix().0), Vec::new());
        // Each prefix but the first has an event that follows `after`.
        let prefix_count = max_count.saturating_add(1).min(i32::MAX as usize);
        let parameters = (topic.0, class as u8, epoch, first_prefix, prefix_count);
        for prefix in self.gate.query_all(query, parameters, |row| row.get(0).map(KeyPrefix))? {
            while ids.len() < max_count {
                let count = max_count - ids.len();
                let events = self.gate.list_page_by_prefix(&prefix.0, after, count)?;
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
}
