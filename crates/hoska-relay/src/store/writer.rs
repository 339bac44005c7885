//! Group commit and recovery.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hoska_wire::{Class, Digest, Envelope, EventId, Topic, codec};
use serde::Serialize;

use super::expiry_log::ExpiryEntry;
use super::record::{self, Location, Records};
use super::row::Row;
use super::schema::{self, Bucket, CHECKPOINT_KEY, Checkpoint, EventRow, IdEntry, StoreTime};
use super::{EventCursor, Store};
use crate::protocol::Transfer;
use crate::storage::Result;

/// The bytes of the log that recovery indexes at once.
const RECOVERY_WINDOW_LENGTH: u64 = 4 << 20;

/// Collects events into one commit. Its lookups include the events that are not committed yet.
pub(crate) struct StoreWriter {
    pub(super) store: Store,
    pub(super) checkpoint: Checkpoint,
    /// The next checkpoint, except for its `log_length`.
    pub(super) staged_checkpoint: Checkpoint,
    staged_records: Vec<u8>,
    pub(super) staged_expiries: BTreeMap<Topic, Vec<ExpiryEntry>>,
    /// `None` removes a row.
    staged_rows: BTreeMap<Vec<u8>, Option<Bytes>>,
    /// What the next commit adds to [`Store::get_live_digest`].
    staged_digest_changes: BTreeMap<Topic, Digest>,
}

impl StoreWriter {
    /// Indexes the part of the log that the index does not cover.
    pub fn open(store: Store) -> Result<Self> {
        let storage = store.storage.clone();
        let mut checkpoint: Checkpoint = store.get_row(CHECKPOINT_KEY)?;
        if checkpoint.log_length > storage.get_log_length() {
            tracing::warn!("the log is shorter than its index expects; rebuilding the index");
            storage.clear_index()?;
            checkpoint = Checkpoint::default();
        }
        checkpoint.log_start = checkpoint.log_start.max(storage.get_log_start());
        checkpoint.log_length = checkpoint.log_length.max(checkpoint.log_start);
        let (staged_records, staged_rows, staged_digest_changes) = Default::default();
        let mut writer = Self {
            store,
            checkpoint,
            staged_checkpoint: checkpoint,
            staged_records,
            staged_expiries: BTreeMap::new(),
            staged_rows,
            staged_digest_changes,
        };
        let mut incomplete_topics = BTreeSet::new();
        while writer.log_length() < storage.get_log_length() {
            let start = writer.log_length();
            let Records { intact, end, has_read_error } =
                record::read_records(&*storage, start, RECOVERY_WINDOW_LENGTH);
            if has_read_error {
                writer.add_unread_range(start..end);
            }
            for (location, bytes) in intact {
                writer.recover_expiry_record(location, &bytes)?;
                if let Ok(envelope) = Envelope::parse(bytes) {
                    let (_, has_thread) = writer.stage_rows(&envelope, location)?;
                    incomplete_topics.extend((!has_thread).then(|| envelope.topic()));
                }
            }
            writer.write_rows(end)?;
            writer.staged_digest_changes.clear();
        }
        for topic in incomplete_topics {
            writer.review_threads(topic)?;
            writer.commit()?;
        }
        Ok(writer)
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn event_count(&self) -> u64 {
        self.checkpoint.event_count
    }

    pub fn log_start(&self) -> u64 {
        self.checkpoint.log_start
    }

    pub fn log_length(&self) -> u64 {
        self.checkpoint.log_length
    }

    /// Returns the length of the log without the part that has been compacted.
    pub fn get_stored_length(&self) -> u64 {
        self.log_length() - self.log_start()
    }

    pub fn staged_length(&self) -> usize {
        self.staged_records.len()
    }

    pub fn time(&self) -> StoreTime {
        self.staged_checkpoint.time
    }

    pub fn set_time(&mut self, time: StoreTime) {
        self.staged_checkpoint.time = time;
    }

    pub fn get_free_bytes(&self) -> Result<u64> {
        self.store.storage.get_free_bytes()
    }

    pub fn has_index_space(&self) -> Result<bool> {
        self.store.storage.has_index_space()
    }

    /// Makes the committed rows survive the end of the process, if there is space for them.
    pub fn flush_index(&self) -> Result<()> {
        self.store.storage.flush_index()
    }

    /// Saves what no event accompanies: the store's time and the position of the scrub.
    pub fn close(mut self) -> Result<()> {
        self.stage_checkpoint();
        self.commit()?;
        self.flush_index()
    }

    /// Returns the entry of an event that is stored or staged.
    pub fn find_entry(&self, topic: &Topic, id: EventId) -> Result<Option<IdEntry>> {
        let entries: Vec<IdEntry> = self.get_row(&schema::encode_id_key(topic, id.to_short()))?;
        Ok(entries.into_iter().find(|entry| entry.id == id))
    }

    pub fn find_event(&self, cursor: EventCursor) -> Result<Option<EventRow>> {
        self.find_row(&schema::encode_event_key(cursor))
    }

    /// Adds an event to the next commit, and returns its position in its bucket. If it is stored
    /// already, this copy replaces the old one.
    pub fn stage_event(&mut self, envelope: &Envelope) -> Result<u64> {
        let location = self.stage_record(envelope.bytes());
        Ok(self.stage_rows(envelope, location)?.0)
    }

    pub(super) fn stage_record(&mut self, payload: &[u8]) -> Location {
        record::append_record(&mut self.staged_records, self.checkpoint.log_length, payload)
    }

    /// Makes the staged events durable, and then all staged changes visible. On an error they are
    /// discarded. Returns what they add to [`Store::get_live_digest`].
    pub fn commit(&mut self) -> Result<BTreeMap<Topic, Digest>> {
        self.stage_expiry_records();
        let digest_changes = std::mem::take(&mut self.staged_digest_changes);
        let records = std::mem::take(&mut self.staged_records);
        if self.staged_rows.is_empty() {
            return Ok(digest_changes);
        }
        if !records.is_empty()
            && let Err(error) = self.store.storage.append_log(&records)
        {
            self.staged_rows.clear();
            self.staged_checkpoint = Checkpoint { time: self.time(), ..self.checkpoint };
            return Err(error);
        }
        self.write_rows(self.checkpoint.log_length + records.len() as u64)?;
        Ok(digest_changes)
    }

    pub fn set_transfer(&mut self, transfer: &Transfer) {
        self.put_row(schema::TRANSFER_KEY.to_vec(), transfer);
    }

    /// Makes the next commit write the checkpoint, even if nothing else has changed.
    pub fn stage_checkpoint(&mut self) {
        let checkpoint = self.staged_checkpoint;
        self.put_row(CHECKPOINT_KEY.to_vec(), &checkpoint);
    }

    /// Returns the event's position, and whether its ancestors are stored.
    fn stage_rows(&mut self, envelope: &Envelope, location: Location) -> Result<(u64, bool)> {
        let (topic, id, bucket) =
            (envelope.topic(), envelope.id(), Bucket::from_envelope(envelope));
        let parent = envelope.header().dependencies.first().map(EventId::to_short);
        let parent = parent.filter(|_| bucket.class != Class::Control);
        let mut row = EventRow { id, location, stored_at: self.time(), parent };
        let id_key = schema::encode_id_key(&topic, id.to_short());
        let mut entries: Vec<IdEntry> = self.get_row(&id_key)?;
        let position = if let Some(index) = entries.iter().position(|entry| entry.id == id) {
            let position = entries.remove(index).position;
            if let Some(replaced) = self.find_event(EventCursor { topic, bucket, position })? {
                row.stored_at = replaced.stored_at;
                self.staged_checkpoint.release_record(replaced.location);
            }
            position
        } else {
            self.staged_checkpoint.event_count += 1;
            self.mark_if_restored(&topic, bucket, id)?;
            if let Some(parent) = parent {
                self.change_reply_count(&topic, parent, 1)?;
            }
            self.change_digests(topic, bucket, |digest| *digest += id)? - 1
        };
        self.staged_checkpoint.live_length += location.get_record_length() as u64;
        let has_thread = parent.map_or(Ok(true), |parent| self.has_thread(&topic, parent))?;
        let is_complete = envelope.is_complete() && has_thread;
        entries.push(IdEntry { id, bucket, position, is_complete });
        self.put_row(id_key, &entries);
        self.put_row(schema::encode_event_key(EventCursor { topic, bucket, position }), &row);
        Ok((position, has_thread))
    }

    /// Applies `change` to the digests of a topic and of one bucket, and returns the bucket's count.
    pub(super) fn change_digests(
        &mut self,
        topic: Topic,
        bucket: Bucket,
        change: impl Fn(&mut Digest),
    ) -> Result<u64> {
        if bucket.class != Class::Bulk {
            change(self.staged_digest_changes.entry(topic).or_default());
        }
        let mut digest = Digest::default();
        for key in [
            schema::encode_topic_key(schema::to_topic_cursor(topic)),
            schema::encode_digest_key(&topic, bucket),
        ] {
            digest = self.get_row(&key)?;
            change(&mut digest);
            self.replace_row(key, (digest.count > 0).then_some(&digest));
        }
        Ok(digest.count)
    }

    fn write_rows(&mut self, log_length: u64) -> Result<()> {
        self.staged_checkpoint.log_length = log_length;
        self.checkpoint = self.staged_checkpoint;
        self.stage_checkpoint();
        self.store.storage.write_index(std::mem::take(&mut self.staged_rows).into_iter().collect())
    }

    pub(super) fn get_row<T: Row + Default>(&self, key: &[u8]) -> Result<T> {
        Ok(self.find_row(key)?.unwrap_or_default())
    }

    pub(super) fn find_row<T: Row>(&self, key: &[u8]) -> Result<Option<T>> {
        match self.staged_rows.get(key) {
            Some(value) => value.as_deref().map(|value| self.store.decode_row(value)).transpose(),
            None => self.store.find_row(key),
        }
    }

    pub(super) fn put_row(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.replace_row(key, Some(value));
    }

    /// Removes the row if `value` is `None`.
    pub(super) fn replace_row(&mut self, key: Vec<u8>, value: Option<&impl Serialize>) {
        let encode = |value| {
            let mut bytes = Vec::with_capacity(64);
            codec::encode_into(value, &mut bytes);
            bytes.into()
        };
        self.staged_rows.insert(key, value.map(encode));
    }
}
