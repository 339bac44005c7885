//! Converts the archives of invitations that stores of release 0.2.0 have.
//!
//! An archive was a reserved topic per partition, whose events each contained one inbox event.

use hoska_wire::placement::Partition;
use hoska_wire::{Class, Envelope, Seal, Topic};

use super::Replica;
use crate::endpoint::Time;
use crate::partition_set::iter_partitions;
use crate::storage::Result;
use crate::store::{Bucket, EventCursor};

const TOPIC_PREFIX: &[u8; 30] = b"hoska v1 archived invitations ";
const ENTRIES_PER_COMMIT: usize = 1024;
const BUCKET: Bucket = Bucket { class: Class::Control, epoch: 0 };

impl Replica {
    /// Stores each archived event in its inbox, and deletes the archives from the index. It runs at
    /// every start, because a rebuilt index lists the entries again until the log is compacted.
    pub(super) fn convert_legacy_archives(&mut self, now: Time) -> Result<()> {
        for topic in iter_partitions().map(get_archive_topic) {
            let entry_count = self.writer.store().get_digest(topic, Some(BUCKET))?.count;
            for page in (0..entry_count.div_ceil(ENTRIES_PER_COMMIT as u64)).rev() {
                let position = page * ENTRIES_PER_COMMIT as u64;
                self.convert_entries(EventCursor { topic, bucket: BUCKET, position })?;
                self.commit(now)?;
            }
        }
        Ok(())
    }

    fn convert_entries(&mut self, first: EventCursor) -> Result<()> {
        let bounds = [first, EventCursor::at_end(first.topic, BUCKET)];
        let entries =
            self.writer.store().list_events(bounds, |count, _| count < ENTRIES_PER_COMMIT)?;
        // A deletion moves the last event of the bucket, so the last entry goes first.
        for (cursor, row) in entries.into_iter().rev() {
            let bytes = self.writer.store().read_envelopes(&[row]).pop().flatten();
            if let Some(notice) = bytes.and_then(extract_notice)
                && !self.has_intact_copy(&notice)?
            {
                self.stage_valid_event(&notice, false)?;
            }
            self.writer.delete_event(cursor, &row)?;
        }
        Ok(())
    }

    fn has_intact_copy(&self, envelope: &Envelope) -> Result<bool> {
        let store = self.writer.store();
        let rows = store.find_events(&envelope.topic(), envelope.id().to_short())?;
        Ok(store.read_envelopes(&rows).contains(&Some(envelope.bytes().clone())))
    }
}

fn get_archive_topic(partition: Partition) -> Topic {
    let mut topic = Topic([0; 32]);
    topic.0[..TOPIC_PREFIX.len()].copy_from_slice(TOPIC_PREFIX);
    topic.0[TOPIC_PREFIX.len()..].copy_from_slice(&partition.to_be_bytes());
    topic
}

fn extract_notice(bytes: bytes::Bytes) -> Option<Envelope> {
    let entry = Envelope::parse(bytes).ok()?;
    let notice = Envelope::parse(entry.bytes().slice_ref(entry.ciphertext())).ok()?;
    let is_notice = matches!(notice.header().seal, Seal::Inbox { .. });
    (is_notice && !notice.topic().0.starts_with(TOPIC_PREFIX)).then_some(notice)
}
