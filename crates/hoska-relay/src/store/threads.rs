//! Finds the replies that recovery has indexed without their threads.
//!
//! The log keeps deleted events until their file is compacted, so a rebuilt index can have an expired
//! reply whose parent was in an earlier file. Like a key event without its wraps, such a reply is not
//! complete: no receipt covers it or its descendants until the thread has been stored again.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::expiry::Tombstone;
use hoska_wire::{Class, Epoch, EventId, ShortId, Topic};

use super::schema::{self, Bucket, IdEntry};
use super::{EventCursor, StoreWriter};
use crate::storage::Result;

impl StoreWriter {
    /// Returns true if the event `id` is stored with all its ancestors.
    pub(super) fn has_thread(&self, topic: &Topic, id: ShortId) -> Result<bool> {
        let entries: Vec<IdEntry> = self.get_row(&schema::encode_id_key(topic, id))?;
        Ok(entries.iter().any(|entry| entry.is_complete))
    }

    /// Completes the replies of `topic` that precede their parents in the log, which compaction
    /// causes. Deletes the expired ones among the rest.
    pub(super) fn review_threads(&mut self, topic: Topic) -> Result<()> {
        let [first, last] = [(Class::Urgent, 0), (Class::Message, Epoch::MAX)]
            .map(|(class, epoch)| Bucket { class, epoch });
        let mut replies = BTreeMap::<ShortId, Vec<EventId>>::new();
        for (bucket, _) in self.store.list_buckets(&topic, [first, last], usize::MAX)? {
            let bounds =
                [EventCursor { topic, bucket, position: 0 }, EventCursor::at_end(topic, bucket)];
            for (_, row) in self.store.list_events(bounds, |_, _| true)? {
                if let Some(parent) = row.parent
                    && !self.has_thread(&topic, row.id.to_short())?
                {
                    replies.entry(parent).or_default().push(row.id);
                }
            }
        }
        let incomplete_ids = BTreeSet::from_iter(replies.values().flatten().map(EventId::to_short));
        let roots =
            Vec::from_iter(replies.keys().copied().filter(|id| !incomplete_ids.contains(id)));
        for root in roots {
            // Each reply follows its parent.
            let (mut ids, mut index) = (replies.remove(&root).unwrap_or_default(), 0);
            while let Some(id) = ids.get(index) {
                ids.extend(replies.remove(&id.to_short()).unwrap_or_default());
                index += 1;
            }
            let has_root = self.has_thread(&topic, root)?;
            for id in ids.into_iter().rev() {
                if has_root {
                    self.change_entries(&topic, id.to_short(), |entries| {
                        entries.iter_mut().for_each(|entry| entry.is_complete |= entry.id == id);
                    })?;
                } else {
                    self.delete_expired_reply(topic, id)?;
                }
            }
        }
        Ok(())
    }

    /// Deletes the event `id` if it has a tombstone and no replies. A device could never apply it,
    /// and would not count it as missed.
    fn delete_expired_reply(&mut self, topic: Topic, id: EventId) -> Result<()> {
        let Some(IdEntry { bucket, position, .. }) = self.find_entry(&topic, id)? else {
            return Ok(());
        };
        let tombstone = Tombstone { epoch: bucket.epoch, is_chunk: false, id: id.to_short() };
        let cursor = EventCursor { topic, bucket, position };
        if self.get_row::<bool>(&schema::encode_tombstone_key(&topic, tombstone))?
            && !self.has_replies(&topic, tombstone.id)?
            && let Some(row) = self.find_event(cursor)?
        {
            self.delete_event(cursor, &row)?;
        }
        Ok(())
    }
}
