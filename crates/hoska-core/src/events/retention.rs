//! What the device knows of the messages that relays have deleted after their retention period.

use const_format::formatcp;
use hoska_gate::Tables;
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::{Class, Epoch, EventId, KeyPrefix, Topic};

use hoska_base::Error;
use hoska_sync::store::MAX_TOMBSTONE_COUNT;

/// True if the device has the event that `short_id` abbreviates.
const IS_OBTAINED: &str = formatcp!(
    "(short_id IS (SELECT substr(id, 1, {SHORT_ID_LENGTH}) FROM gate_log
                   WHERE id >= short_id AND change < 3 ORDER BY id LIMIT 1)
      OR short_id IS (SELECT iif(is_expired, NULL, substr(id, 1, {SHORT_ID_LENGTH})) FROM gate_held
                      WHERE id >= short_id ORDER BY id LIMIT 1))"
);
const SHORT_ID_LENGTH: usize = size_of::<hoska_wire::ShortId>();

/// For each known epoch of the topic `?1`, how many expired messages of the classes `?2` and `?3` are
/// missing. The difference of the counts is a lower bound, which needs no tombstones.
const MISSED_COUNTS: &str = formatcp!(
    "SELECT topic, epoch, message_count, iif(stored_count = 0, message_count, max(message_count - stored_count, (
         SELECT count(*) FROM tombstones
         WHERE topic = ?1 AND is_chunk = 0 AND epoch = counts.epoch AND NOT {IS_OBTAINED}
     ))) AS missed_count FROM (
         SELECT topic, epoch, message_count, sum(event_count * (class IN (?2, ?3))) AS stored_count
         FROM buckets JOIN expired_epochs USING (topic, epoch) WHERE topic = ?1 GROUP BY epoch
     ) AS counts"
);

/// The tables `expired_epochs`, `listed_epochs` and `tombstones`.
pub struct Retention<'a> {
    tables: Tables<'a>,
}

impl<'a> Retention<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Stores a relay's counts.
    pub fn record_expired(&self, topic: Topic, counts: &[(Epoch, u32)]) -> Result<(), Error> {
        let upsert = "INSERT INTO expired_epochs VALUES (?1, ?2, ?3)
                      ON CONFLICT DO UPDATE SET message_count = ?3 WHERE message_count < ?3";
        for &(epoch, message_count) in counts {
            self.tables.execute(upsert, (topic.0, epoch, message_count))?;
        }
        Ok(())
    }

    pub fn filter_unlisted_epochs(
        &self,
        topic: Topic,
        epochs: &[ExpiredEpoch],
    ) -> Result<Vec<ExpiredEpoch>, Error> {
        let query = "SELECT 1 FROM listed_epochs WHERE topic = ? AND epoch = ? AND hash = ?";
        let mut unlisted = Vec::new();
        for entry in epochs.iter().filter(|entry| entry.tombstones.count > 0) {
            if !self.tables.has_row(query, (topic.0, entry.epoch, entry.tombstones.hash))? {
                unlisted.push(*entry);
            }
        }
        Ok(unlisted)
    }

    /// Keeps the tombstones of stored chunks too, because the user can delete their content.
    pub fn record_tombstones(
        &self,
        topic: Topic,
        page: &[Tombstone],
        listed_epochs: &[ExpiredEpoch],
    ) -> Result<(), Error> {
        let query = "SELECT count(*) FROM tombstones WHERE topic = ?";
        let row_count: Option<u64> =
            self.tables.query_optional(query, [topic.0], |row| row.get(0))?;
        let free_count = MAX_TOMBSTONE_COUNT.saturating_sub(row_count.unwrap_or(0));
        let insert = formatcp!(
            "INSERT OR IGNORE INTO tombstones SELECT ?1, ?2, ?3, short_id FROM (SELECT ?4 AS short_id)
             WHERE ?2 OR NOT {IS_OBTAINED}"
        );
        for &Tombstone { epoch, is_chunk, id } in page.iter().take(free_count as usize) {
            self.tables.execute(insert, (topic.0, is_chunk, epoch, id.0))?;
        }
        for entry in listed_epochs {
            let row = (topic.0, entry.epoch, entry.tombstones.hash);
            self.tables.execute("REPLACE INTO listed_epochs VALUES (?, ?, ?)", row)?;
        }
        Ok(())
    }

    /// Returns the highest epoch that may have such a message. Without tombstones, which earlier
    /// releases did not keep, a late message of the device can hide one.
    pub fn find_last_missed_epoch(&self, topic: Topic) -> Result<Option<Epoch>, Error> {
        let query = formatcp!(
            "SELECT epoch, missed_count, message_count FROM ({MISSED_COUNTS}) ORDER BY epoch DESC"
        );
        let parameters = (topic.0, Class::Urgent as u8, Class::Message as u8);
        let rows: Vec<(Epoch, u64, u64)> =
            self.tables.query_all(query, parameters, |row| row.try_into())?;
        for (epoch, missed_count, message_count) in rows {
            if missed_count > 0
                || (message_count > 0 && self.has_unlisted_deletions(topic, epoch)?)
            {
                return Ok(Some(epoch));
            }
        }
        Ok(None)
    }

    /// Returns true if `epoch` has expired, and its tombstones may not name all deleted events.
    pub fn has_unlisted_deletions(&self, topic: Topic, epoch: Epoch) -> Result<bool, Error> {
        let query = "SELECT 1 FROM expired_epochs WHERE topic = ?1 AND epoch = ?2 AND (
                         NOT EXISTS (SELECT 1 FROM listed_epochs WHERE topic = ?1 AND epoch = ?2)
                         OR EXISTS (SELECT 1 FROM tombstones WHERE topic = ?1 AND is_chunk = 1 AND short_id = ?3)
                     )";
        Ok(self
            .tables
            .has_row(query, (topic.0, epoch, Tombstone::for_unlisted_events(epoch).id.0))?)
    }

    /// Returns true if an import may have had an event of `epoch` that no relay has counted as expired.
    pub fn has_unexpired_import(
        &self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<bool, Error> {
        const HAS_IMPORT: &str =
            "SELECT 1 FROM carried_topics WHERE topic = ?1 AND first_duplicate_epoch <= ?2";
        const STORED_COUNT: &str = "(SELECT sum(event_count) FROM buckets WHERE topic = ?1 AND epoch = ?2 AND class IN (?3, ?4))";
        const TOMBSTONES: &str = "SELECT count(*) FROM tombstones WHERE topic = ?1 AND epoch = ?2";
        let (query, classes) = if class == Class::Bulk {
            let query = formatcp!(
                "{HAS_IMPORT} AND {STORED_COUNT} > ({TOMBSTONES} AND is_chunk = 1 AND {IS_OBTAINED})"
            );
            (query, [class; 2])
        } else {
            // The device keeps no tombstones of the messages that it has.
            let query = formatcp!(
                "{HAS_IMPORT} AND {STORED_COUNT} + ({TOMBSTONES} AND is_chunk = 0 AND NOT {IS_OBTAINED})
                 > ifnull((SELECT message_count FROM expired_epochs WHERE topic = ?1 AND epoch = ?2), 0)"
            );
            (query, [Class::Urgent, Class::Message])
        };
        Ok(self.tables.has_row(query, (topic.0, epoch, classes[0] as u8, classes[1] as u8))?)
    }

    /// Returns whether relays have listed the chunk `id` as deleted.
    pub fn has_chunk_tombstone(&self, topic: Topic, id: EventId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM tombstones WHERE topic = ? AND is_chunk = 1 AND short_id = ?";
        Ok(self.tables.has_row(query, (topic.0, id.to_short().0))?)
    }

    /// Lists the epochs with expired messages that the device has not obtained, with their number.
    pub fn list_missed_counts(&self, topic: Topic) -> Result<Vec<(Epoch, u64)>, Error> {
        let query =
            formatcp!("SELECT epoch, missed_count FROM ({MISSED_COUNTS}) WHERE missed_count > 0");
        let parameters = (topic.0, Class::Urgent as u8, Class::Message as u8);
        Ok(self.tables.query_all(query, parameters, |row| row.try_into())?)
    }

    /// Counts those of `epoch` that are under the key with `prefix`. Relays count per epoch, but a
    /// tombstone starts with the prefix of its message's key.
    pub fn count_missed_under_key(
        &self,
        topic: Topic,
        epoch: Epoch,
        prefix: KeyPrefix,
    ) -> Result<u64, Error> {
        let query = formatcp!(
            "SELECT count(*) FROM tombstones WHERE topic = ?1 AND is_chunk = 0 AND epoch = ?2
             AND substr(short_id, 1, length(?3)) = ?3 AND NOT {IS_OBTAINED}"
        );
        Ok(self
            .tables
            .query_optional(query, (topic.0, epoch, prefix.0), |row| row.get(0))?
            .unwrap_or(0))
    }
}
