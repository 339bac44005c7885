//! Records which events have expired. A count cannot tell a device which of its own events it includes.

use hoska_wire::expiry::{ExpiredEpoch, Tombstone, TombstoneRange};
use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Class, Envelope, Epoch, EventId, Fingerprint, ShortId, Topic};

use super::expiry_log::ExpiryEntry;
use super::schema::{self, Bucket, EventCursor, EventRow, IdEntry, StoreTime, TombstoneSummary};
use super::{Store, StoreWriter};
use crate::storage::Result;

impl Store {
    /// Lists one page of the expired epochs from `first` on.
    pub fn list_expired(&self, topic: &Topic, first: Epoch) -> Result<Vec<ExpiredEpoch>> {
        let bounds = [first, Epoch::MAX].map(|epoch| schema::encode_expired_key(topic, epoch));
        let counts: Vec<(Epoch, u32)> =
            self.collect_rows(bounds, schema::decode_expired_key, |count, _| {
                count < MAX_LISTED_IDS
            })?;
        let to_entry = |(epoch, message_count)| {
            let tombstones = self.get_tombstone_fingerprint(topic, Some(epoch))?;
            Ok(ExpiredEpoch { epoch, message_count, tombstones })
        };
        counts.into_iter().map(to_entry).collect()
    }

    /// Returns the fingerprint of the tombstones of one epoch, or of the whole topic.
    pub fn get_tombstone_fingerprint(
        &self,
        topic: &Topic,
        epoch: Option<Epoch>,
    ) -> Result<Fingerprint> {
        let summary: TombstoneSummary = self.get_row(&schema::encode_summary_key(topic, epoch))?;
        Ok(summary.digest.to_fingerprint())
    }

    /// Returns the fingerprint of the tombstones of `topic`, or `None` if nothing of it has expired.
    pub fn find_expiry_fingerprint(&self, topic: &Topic) -> Result<Option<Fingerprint>> {
        let fingerprint = self.get_tombstone_fingerprint(topic, None)?;
        Ok((fingerprint.count > 0 || self.get_retention_watermark(topic)? > 0)
            .then_some(fingerprint))
    }

    /// Lists the first page of `range`.
    pub fn list_tombstones(&self, topic: &Topic, range: TombstoneRange) -> Result<Vec<Tombstone>> {
        let id = ShortId([u8::MAX; size_of::<ShortId>()]);
        let last = Tombstone { epoch: range.last_epoch, is_chunk: true, id };
        let bounds = [range.first, last].map(|bound| schema::encode_tombstone_key(topic, bound));
        let rows: Vec<(Tombstone, bool)> =
            self.collect_rows(bounds, schema::decode_tombstone_key, |count, _| {
                count < MAX_LISTED_IDS
            })?;
        Ok(rows.into_iter().map(|(tombstone, _)| tombstone).collect())
    }
}

impl StoreWriter {
    pub fn has_tombstone(&self, topic: &Topic, tombstone: Tombstone) -> Result<bool> {
        self.get_row(&schema::encode_tombstone_key(topic, tombstone))
    }

    /// Returns true if an earlier release has deleted events of `epoch`, which left no tombstones.
    pub fn has_unlisted_deletions(&self, topic: &Topic, epoch: Epoch) -> Result<bool> {
        let summary_key = schema::encode_summary_key(topic, Some(epoch));
        if self.find_row::<TombstoneSummary>(&summary_key)?.is_some() {
            return self.has_tombstone(topic, Tombstone::for_unlisted_events(epoch));
        }
        Ok(self.find_row::<u32>(&schema::encode_expired_key(topic, epoch))?.is_some())
    }

    /// Sets [`super::AgedId::is_restored`] if the event `id` has a tombstone, and returns whether it has.
    pub(super) fn mark_if_restored(
        &mut self,
        topic: &Topic,
        bucket: Bucket,
        id: EventId,
    ) -> Result<bool> {
        let is_restored = self.has_tombstone(topic, bucket.build_tombstone(id))?;
        if is_restored {
            self.put_row(schema::encode_restored_key(topic, id), &true);
        }
        Ok(is_restored)
    }

    /// Starts the retention period of a stored message or chunk again. Members repeat repairs for as
    /// long as a replica is full, so those renew only what has expired at another primary replica.
    pub fn renew_event(&mut self, envelope: &Envelope, is_repair: bool) -> Result<()> {
        let (topic, id, bucket) =
            (envelope.topic(), envelope.id(), Bucket::from_envelope(envelope));
        if bucket.class != Class::Control
            && (self.mark_if_restored(&topic, bucket, id)? || !is_repair)
        {
            self.set_storage_time(topic, id, self.time())?;
        }
        Ok(())
    }

    /// Sets the time from which the age of the event `id` counts.
    pub fn set_storage_time(
        &mut self,
        topic: Topic,
        id: EventId,
        stored_at: StoreTime,
    ) -> Result<()> {
        if let Some(IdEntry { bucket, position, .. }) = self.find_entry(&topic, id)?
            && let cursor = (EventCursor { topic, bucket, position })
            && let Some(row) = self.find_event(cursor)?.filter(|row| row.stored_at != stored_at)
        {
            self.put_row(schema::encode_event_key(cursor), &EventRow { stored_at, ..row });
        }
        Ok(())
    }

    /// Call it before a sweep counts `epoch`. A count without a summary is from an earlier release,
    /// whose deletions the new tombstones must not seem to cover.
    pub(super) fn open_tombstone_list(&mut self, topic: &Topic, epoch: Epoch) -> Result<()> {
        let key = schema::encode_summary_key(topic, Some(epoch));
        if self.find_row::<TombstoneSummary>(&key)?.is_none() {
            self.put_row(key, &TombstoneSummary::default());
            if self.find_row::<u32>(&schema::encode_expired_key(topic, epoch))?.is_some() {
                self.add_tombstone(topic, Tombstone::for_unlisted_events(epoch))?;
            }
        }
        Ok(())
    }

    /// Stages `tombstone` unless it is known: an event can be uploaded again and expire twice.
    pub fn add_tombstone(&mut self, topic: &Topic, tombstone: Tombstone) -> Result<()> {
        if self.index_tombstone(topic, tombstone)? {
            self.stage_expiry_entry(topic, ExpiryEntry::Tombstone(tombstone));
        }
        Ok(())
    }

    /// Returns true if `tombstone` is new.
    pub(super) fn index_tombstone(&mut self, topic: &Topic, tombstone: Tombstone) -> Result<bool> {
        let key = schema::encode_tombstone_key(topic, tombstone);
        if self.get_row::<bool>(&key)? {
            return Ok(false);
        }
        self.put_row(key, &true);
        for epoch in [None, Some(tombstone.epoch)] {
            let key = schema::encode_summary_key(topic, epoch);
            let mut summary: TombstoneSummary = self.get_row(&key)?;
            summary.digest += EventId::bound_prefix(&tombstone.id.0).0;
            summary.message_count =
                summary.message_count.saturating_add(u32::from(!tombstone.is_chunk));
            self.put_row(key, &summary);
            if let Some(epoch) = epoch {
                self.index_expired_count(topic, epoch, summary.message_count)?;
            }
        }
        Ok(true)
    }

    /// Lists `epoch` as expired with at least `message_count` messages.
    pub fn raise_expired_count(
        &mut self,
        topic: &Topic,
        epoch: Epoch,
        message_count: u32,
    ) -> Result<()> {
        if self.index_expired_count(topic, epoch, message_count)? {
            self.stage_expiry_entry(topic, ExpiryEntry::MessageCount { epoch, message_count });
        }
        Ok(())
    }

    /// Returns true if `message_count` is higher than the known count.
    pub(super) fn index_expired_count(
        &mut self,
        topic: &Topic,
        epoch: Epoch,
        message_count: u32,
    ) -> Result<bool> {
        let key = schema::encode_expired_key(topic, epoch);
        let is_higher = self.find_row::<u32>(&key)? < Some(message_count);
        if is_higher {
            self.put_row(key, &message_count);
        }
        Ok(is_higher)
    }
}
