//! Removes events from the index, and compacts the log to free their space.
//!
//! Compaction appends the records at the start of the log that are still indexed, and discards that
//! part. The oldest records are the ones that expire, so it copies little.

use std::cmp::Reverse;

use bytes::Bytes;
use hoska_wire::{Class, Digest, Envelope, Epoch, RelayId, ShortId, Topic};

use super::expiry_log::is_expiry_record;
use super::record::{Location, Records};
use super::schema::{self, Bucket, EventRow, IdEntry};
use super::{EventCursor, StoreWriter, record};
use crate::storage::Result;

/// The bytes of the log that one step of compaction covers. Commits wait for it.
const COMPACTION_STEP_LENGTH: u64 = 512 << 10;

/// How a step of compaction has ended.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Compaction {
    Advanced,
    /// Only the readable records before `end` are copied, and the start of the log is unchanged.
    Unreadable {
        end: u64,
    },
    /// The step would cover a part that recovery has yet to read, so nothing is staged.
    Unindexed,
}

impl StoreWriter {
    pub fn has_replies(&self, topic: &Topic, id: ShortId) -> Result<bool> {
        Ok(self.get_row::<u64>(&schema::encode_reply_count_key(topic, id))? > 0)
    }

    pub(super) fn change_reply_count(
        &mut self,
        topic: &Topic,
        parent: ShortId,
        change: i64,
    ) -> Result<()> {
        let key = schema::encode_reply_count_key(topic, parent);
        let count = self.get_row::<u64>(&key)?.saturating_add_signed(change);
        self.replace_row(key, (count > 0).then_some(&count));
        Ok(())
    }

    /// Deletes `row`, which is at `cursor`. The last event of its bucket takes its position.
    pub fn delete_event(&mut self, cursor: EventCursor, row: &EventRow) -> Result<()> {
        let EventCursor { topic, bucket, position } = cursor;
        let last_position = self.change_digests(topic, bucket, |digest| *digest -= row.id)?;
        let last = EventCursor { position: last_position, ..cursor };
        if let Some(moved) = self.find_event(last)?.filter(|_| last != cursor) {
            self.put_row(schema::encode_event_key(cursor), &moved);
            self.change_entries(&topic, moved.id.to_short(), |entries| {
                let moved_entries = entries.iter_mut().filter(|entry| entry.id == moved.id);
                moved_entries.for_each(|entry| entry.position = position);
            })?;
        }
        self.replace_row(schema::encode_event_key(last), None::<&EventRow>);
        self.change_entries(&topic, row.id.to_short(), |entries| {
            entries.retain(|entry| entry.id != row.id);
        })?;
        let restored_key = schema::encode_restored_key(&topic, row.id);
        if self.get_row(&restored_key)? {
            self.replace_row(restored_key, None::<&bool>);
        }
        self.staged_checkpoint.event_count = self.staged_checkpoint.event_count.saturating_sub(1);
        self.staged_checkpoint.release_record(row.location);
        row.parent.map_or(Ok(()), |parent| self.change_reply_count(&topic, parent, -1))
    }

    pub(super) fn change_entries(
        &mut self,
        topic: &Topic,
        id: ShortId,
        change: impl FnOnce(&mut Vec<IdEntry>),
    ) -> Result<()> {
        let key = schema::encode_id_key(topic, id);
        let mut entries = self.get_row(&key)?;
        change(&mut entries);
        self.replace_row(key, (!entries.is_empty()).then_some(&entries));
        Ok(())
    }

    /// Moves the retention watermark past `epoch` and records its number of messages, before they
    /// are deleted.
    pub fn mark_expired(&mut self, topic: &Topic, epoch: Epoch) -> Result<()> {
        self.open_tombstone_list(topic, epoch)?;
        let mut message_count = 0;
        for class in [Class::Urgent, Class::Message] {
            let key = schema::encode_digest_key(topic, Bucket { class, epoch });
            message_count += self.get_row::<Digest>(&key)?.count;
        }
        let message_count = u32::try_from(message_count).unwrap_or(u32::MAX);
        self.raise_expired_count(topic, epoch, message_count)?;
        self.change_retention_watermark(topic, |retention_watermark| {
            retention_watermark.own = retention_watermark.own.max(epoch + 1)
        })
    }

    /// Records the retention watermark that `relay` claims.
    pub fn add_retention_watermark_claim(
        &mut self,
        topic: &Topic,
        relay: RelayId,
        epoch: Epoch,
    ) -> Result<()> {
        self.change_retention_watermark(topic, |retention_watermark| {
            retention_watermark.claims.retain(|(_, claimant)| *claimant != relay);
            retention_watermark.claims.push((epoch, relay));
            retention_watermark.claims.sort_by_key(|(epoch, _)| Reverse(*epoch));
            retention_watermark.claims.truncate(2);
        })
    }

    /// Returns the bytes of the log that compaction could free.
    pub fn get_garbage_length(&self) -> u64 {
        self.get_stored_length().saturating_sub(self.checkpoint.live_length)
    }

    /// Stages one step of compaction. An indexed record that is damaged remains so, and is replaced
    /// from another primary replica like any other.
    pub fn compact_log(&mut self) -> Result<Compaction> {
        let start = self.staged_checkpoint.log_start;
        let Records { intact, end, has_read_error } =
            record::read_records(&*self.store.storage, start, COMPACTION_STEP_LENGTH);
        if self.list_unread_ranges()?.first().is_some_and(|range| range.start < end) {
            return Ok(Compaction::Unindexed);
        }
        for (location, bytes) in &intact {
            if let Ok(envelope) = Envelope::parse(bytes.clone())
                && let topic = envelope.topic()
                && let Some(IdEntry { bucket, position, .. }) =
                    self.find_entry(&topic, envelope.id())?
                && let Some(row) = self.find_event(EventCursor { topic, bucket, position })?
                && row.location == *location
            {
                self.stage_event(&envelope)?;
            }
        }
        if has_read_error {
            return Ok(Compaction::Unreadable { end });
        }
        self.release_log(&intact, end);
        Ok(Compaction::Advanced)
    }

    /// Stages the release of the log before `end`, to which no row may refer.
    pub fn skip_unreadable_log(&mut self, end: u64) {
        let start = self.staged_checkpoint.log_start;
        self.release_log(
            &record::read_records(&*self.store.storage, start, end - start).intact,
            end,
        );
    }

    /// `records` are those between the start of the log and `end`.
    fn release_log(&mut self, records: &[(Location, Bytes)], end: u64) {
        for (_, payload) in records.iter().filter(|(_, payload)| is_expiry_record(payload)) {
            self.stage_record(payload);
        }
        self.staged_checkpoint.log_start = end;
        self.stage_checkpoint();
    }

    /// Frees the space of the committed steps of compaction. The index is synced first, or a crash
    /// could bring back rows that refer to it.
    pub fn free_compacted_log(&self) -> Result<()> {
        self.store.storage.sync_index()?;
        self.store.storage.discard_log(self.log_start())
    }
}
