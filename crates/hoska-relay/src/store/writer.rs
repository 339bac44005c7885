//! Group commit and recovery.

use std::collections::BTreeMap;

use bytes::Bytes;
use hoska_wire::{Digest, Envelope, EventId, Topic, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::record::{self, Location};
use super::schema::{self, Bucket, CHECKPOINT_KEY, Checkpoint, EventRow, IdEntry};
use super::{Result, Store, decode_row};

/// Collects events into one commit. Its lookups include the events that are not committed yet.
pub(crate) struct StoreWriter {
    store: Store,
    checkpoint: Checkpoint,
    staged_records: Vec<u8>,
    staged_rows: BTreeMap<Vec<u8>, Bytes>,
    staged_event_count: u64,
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
        let mut writer = Self {
            store,
            checkpoint,
            staged_records: Vec::new(),
            staged_rows: BTreeMap::new(),
            staged_event_count: 0,
        };
        while writer.checkpoint.log_length < storage.get_log_length() {
            let (records, end) = record::read_records(&*storage, writer.checkpoint.log_length);
            for (location, bytes) in records {
                if let Ok(envelope) = Envelope::parse(bytes) {
                    writer.stage_rows(&envelope, location)?;
                }
            }
            writer.write_rows(end)?;
        }
        Ok(writer)
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn event_count(&self) -> u64 {
        self.checkpoint.event_count
    }

    pub fn log_length(&self) -> u64 {
        self.checkpoint.log_length
    }

    pub fn staged_length(&self) -> usize {
        self.staged_records.len()
    }

    pub fn get_free_bytes(&self) -> Result<u64> {
        self.store.storage.get_free_bytes()
    }

    /// Returns the entry of an event that is stored or staged.
    pub fn find_entry(&self, topic: &Topic, id: EventId) -> Result<Option<IdEntry>> {
        let entries: Vec<IdEntry> = self.get_row(&schema::encode_id_key(topic, id.to_short()))?;
        Ok(entries.into_iter().find(|entry| entry.id == id))
    }

    /// Adds an event to the next commit, and returns its position in its bucket. If it is stored
    /// already, this copy replaces the old one.
    pub fn stage(&mut self, envelope: &Envelope) -> Result<u64> {
        let log_length = self.checkpoint.log_length;
        let location =
            record::append_record(&mut self.staged_records, log_length, envelope.bytes());
        self.stage_rows(envelope, location)
    }

    /// Makes the staged events durable, and then visible. On an error they are discarded.
    pub fn commit(&mut self) -> Result<()> {
        let records = std::mem::take(&mut self.staged_records);
        if records.is_empty() {
            return Ok(());
        }
        if let Err(error) = self.store.storage.append_log(&records) {
            self.staged_rows.clear();
            self.staged_event_count = 0;
            return Err(error);
        }
        self.write_rows(self.checkpoint.log_length + records.len() as u64)
    }

    fn stage_rows(&mut self, envelope: &Envelope, location: Location) -> Result<u64> {
        let (topic, id, bucket) = (envelope.topic(), envelope.id(), Bucket::of(envelope));
        let id_key = schema::encode_id_key(&topic, id.to_short());
        let mut entries: Vec<IdEntry> = self.get_row(&id_key)?;
        let position = if let Some(index) = entries.iter().position(|entry| entry.id == id) {
            entries.remove(index).position
        } else {
            self.add_to_digest(schema::encode_topic_key(schema::to_cursor(topic)), id)?;
            let position = self.add_to_digest(schema::encode_digest_key(&topic, bucket), id)?;
            self.staged_event_count += 1;
            position
        };
        entries.push(IdEntry { id, bucket, position, is_complete: envelope.is_complete() });
        self.put_row(id_key, &entries);
        let event_key = schema::encode_event_key(&topic, bucket, position);
        self.put_row(event_key, &EventRow { id, location });
        Ok(position)
    }

    /// Returns the previous count.
    fn add_to_digest(&mut self, key: Vec<u8>, id: EventId) -> Result<u64> {
        let mut digest: Digest = self.get_row(&key)?;
        digest += id;
        self.put_row(key, &digest);
        Ok(digest.count - 1)
    }

    fn write_rows(&mut self, log_length: u64) -> Result<()> {
        let event_count = self.event_count() + std::mem::take(&mut self.staged_event_count);
        self.checkpoint = Checkpoint { log_length, event_count };
        self.put_row(CHECKPOINT_KEY.to_vec(), &{ self.checkpoint });
        self.store.storage.write_index(std::mem::take(&mut self.staged_rows).into_iter().collect())
    }

    fn get_row<T: DeserializeOwned + Default>(&self, key: &[u8]) -> Result<T> {
        self.staged_rows.get(key).map_or_else(|| self.store.get_row(key), |value| decode_row(value))
    }

    fn put_row(&mut self, key: Vec<u8>, value: &impl Serialize) {
        let mut bytes = Vec::with_capacity(48);
        codec::encode_into(value, &mut bytes);
        self.staged_rows.insert(key, bytes.into());
    }
}
