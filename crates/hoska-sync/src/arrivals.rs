//! Commits downloaded events on a device whose store may be full.
//!
//! What the store has refused is not downloaded again while a local measurement shows that it would
//! be refused again. Control events, urgent messages and what those wait for never wait for space.

use std::collections::BTreeSet;

use hoska_wire::{Class, Envelope, ShortId};

use crate::reconciler::Reconciler;
use crate::store::SyncStore;
use crate::{STORE_RETRY_DELAY, Time};
use hoska_base::{Error, ErrorCategory};

/// About 64 of the largest files. Beyond that, each chunk is downloaded once more.
const MAX_CHUNK_ID_COUNT: usize = 1 << 16;
/// A refused batch is committed again in parts that end at this length, so that what a store takes
/// does not depend on how many events have arrived together.
const PART_LENGTH: usize = 64 << 10;

/// The downloads that wait for space.
#[derive(Default)]
pub(super) struct RefusedDownloads {
    /// When to measure the space, or `None` if nothing waits.
    measurement_time: Option<Time>,
    /// The bytes of the longest part that has been refused during this wait.
    max_length: usize,
    /// The refused chunks that have not been requested since.
    chunk_ids: BTreeSet<ShortId>,
}

impl RefusedDownloads {
    /// Passes `arrivals` to `receive`. A full store still takes control and urgent events; if it has
    /// refused only the others, that error is the value, and the caller must restart the rounds of messages.
    pub fn commit_essential<R: SyncStore>(
        &mut self,
        store: &mut R,
        reconciler: &mut Reconciler,
        arrivals: Vec<Envelope>,
        receive: fn(&mut R, Vec<Envelope>) -> Result<(), Error>,
        now: Time,
    ) -> Result<Option<Error>, Error> {
        let Some(error) = separate_refusal(receive(store, arrivals.clone()))? else {
            return Ok(None);
        };
        let mut remaining = arrivals.as_slice();
        let (error, length) = loop {
            let mut length = 0;
            let count = remaining.iter().position(|envelope| {
                length += envelope.bytes().len();
                length >= PART_LENGTH
            });
            let (part, rest) = remaining.split_at(count.map_or(remaining.len(), |index| index + 1));
            if part.len() == arrivals.len() {
                break (error, length);
            }
            match separate_refusal(receive(store, part.to_vec()))? {
                Some(error) => break (error, length),
                None if rest.is_empty() => return Ok(None),
                None => remaining = rest,
            }
        };
        let events = remaining.iter().map(|it| (it.id(), it.topic(), it.header().class));
        let ids = remaining.iter().map(|envelope| envelope.id().to_short()).collect();
        let unknown_ids = BTreeSet::from_iter(store.filter_unknown(ids)?);
        self.measurement_time.get_or_insert(now + STORE_RETRY_DELAY);
        self.max_length = self.max_length.max(length);
        if self.chunk_ids.len() > MAX_CHUNK_ID_COUNT {
            self.chunk_ids.clear();
        }
        for (id, topic, class) in events {
            match class {
                // The chunks of a deleted file are known, and are downloaded again.
                Class::Bulk => _ = self.chunk_ids.insert(id.to_short()),
                _ if !unknown_ids.contains(&id.to_short()) => {}
                Class::Message => reconciler.block_messages(topic),
                Class::Control | Class::Urgent => return Err(error),
            }
        }
        Ok(Some(error))
    }

    /// Ends the wait once the store may have space, and then returns true.
    pub fn advance(
        &mut self,
        store: &impl SyncStore,
        reconciler: &mut Reconciler,
        now: Time,
    ) -> bool {
        if self.measurement_time.take_if(|time| *time <= now).is_none() {
            return false;
        }
        if store.lacks_space(self.max_length) {
            self.measurement_time = Some(now + STORE_RETRY_DELAY);
            return false;
        }
        self.max_length = 0;
        reconciler.unblock_messages();
        true
    }

    /// Returns false if `id` is a chunk that waits for space. The caller requests it otherwise.
    pub fn admit_request(&mut self, id: ShortId) -> bool {
        if self.measurement_time.is_none() {
            self.chunk_ids.remove(&id);
        }
        !self.has_chunk(id)
    }

    pub fn has_chunk(&self, id: ShortId) -> bool {
        self.chunk_ids.contains(&id)
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.measurement_time
    }
}

/// Returns the error of a full store as a value.
fn separate_refusal(result: Result<(), Error>) -> Result<Option<Error>, Error> {
    match result {
        Err(error) if error.category() == ErrorCategory::StorageFull => Ok(Some(error)),
        result => result.map(|()| None),
    }
}
