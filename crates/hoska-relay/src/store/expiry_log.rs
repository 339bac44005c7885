//! Records in the log what has expired, so that a rebuilt index or a copy of the log still knows.
//!
//! Such a record has [`EXPIRY_TAG`] in place of an envelope's format version, so earlier releases
//! skip it. It never becomes garbage. Its entries only add to sets and raise maxima, so recovery may
//! apply them repeatedly and in any order.

use hoska_wire::expiry::Tombstone;
use hoska_wire::signature::PublicKey;
use hoska_wire::{Epoch, Topic, codec};
use serde::{Deserialize, Serialize};

use super::StoreWriter;
use super::record::Location;
use super::schema::{self, RetentionWatermark};
use crate::storage::Result;

const EXPIRY_TAG: u8 = 0xff;
/// Keeps a record far below the length of the longest envelope.
const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum ExpiryEntry {
    Tombstone(Tombstone),
    MessageCount { epoch: Epoch, message_count: u32 },
    RetentionWatermark(Epoch),
}

pub(super) fn is_expiry_record(payload: &[u8]) -> bool {
    payload.first() == Some(&EXPIRY_TAG)
}

impl StoreWriter {
    pub(super) fn stage_expiry_entry(&mut self, topic: &Topic, entry: ExpiryEntry) {
        self.staged_expiries.entry(*topic).or_default().push(entry);
    }

    pub(super) fn stage_expiry_records(&mut self) {
        for (topic, entries) in std::mem::take(&mut self.staged_expiries) {
            for entries in entries.chunks(MAX_ENTRY_COUNT) {
                let mut payload = vec![EXPIRY_TAG];
                codec::encode_into(&(topic, entries), &mut payload);
                let location = self.stage_record(&payload);
                self.staged_checkpoint.live_length += location.get_record_length() as u64;
            }
        }
    }

    /// Indexes the record at `location` if it is one of these.
    pub(super) fn recover_expiry_record(
        &mut self,
        location: Location,
        payload: &[u8],
    ) -> Result<()> {
        let encoding = payload.strip_prefix(&[EXPIRY_TAG]);
        let Some(Ok((topic, entries))) = encoding.map(codec::decode::<(Topic, Vec<ExpiryEntry>)>)
        else {
            return Ok(());
        };
        self.staged_checkpoint.live_length += location.get_record_length() as u64;
        for entry in entries {
            match entry {
                ExpiryEntry::Tombstone(tombstone) => _ = self.index_tombstone(&topic, tombstone)?,
                ExpiryEntry::MessageCount { epoch, message_count } => {
                    self.index_expired_count(&topic, epoch, message_count)?;
                }
                ExpiryEntry::RetentionWatermark(epoch) => {
                    self.recover_retention_watermark(&topic, epoch)?
                }
            }
        }
        Ok(())
    }

    /// The retention watermark counts as the claim of two relays, and not as this store's own:
    /// damage may have taken events from below it, which pulls must not leave out.
    fn recover_retention_watermark(&mut self, topic: &Topic, epoch: Epoch) -> Result<()> {
        let key = schema::encode_retention_watermark_key(topic);
        let retention_watermark: RetentionWatermark = self.get_row(&key)?;
        if retention_watermark.get_epoch() < epoch {
            self.put_row(
                key,
                &RetentionWatermark {
                    claims: vec![(epoch, PublicKey([0; 32])); 2],
                    ..retention_watermark
                },
            );
        }
        Ok(())
    }

    /// Stages the result of `change`, and a log entry if that raises the retention watermark.
    pub(super) fn change_retention_watermark(
        &mut self,
        topic: &Topic,
        change: impl FnOnce(&mut RetentionWatermark),
    ) -> Result<()> {
        let key = schema::encode_retention_watermark_key(topic);
        let mut retention_watermark: RetentionWatermark = self.get_row(&key)?;
        let previous_epoch = retention_watermark.get_epoch();
        change(&mut retention_watermark);
        if retention_watermark.get_epoch() > previous_epoch {
            self.stage_expiry_entry(
                topic,
                ExpiryEntry::RetentionWatermark(retention_watermark.get_epoch()),
            );
        }
        self.put_row(key, &retention_watermark);
        Ok(())
    }
}
