//! Reports the receipts that follow the second of a batch.
//!
//! A file is saved once the same two relays have all its events. The first two receipts of each
//! batch come from whichever replicas are fastest, so without the third most files would be
//! repeated.

use std::collections::{BTreeMap, VecDeque};

use hoska_wire::frame::{Receipt, StoreId};
use hoska_wire::{EventId, RelayId};

use super::batch::Batch;
use crate::store::{UploadPosition, UploadReport};
use crate::work_table::RequestKey;

/// The events of four of the largest files. A forgotten receipt costs at most a repeated upload.
const MAX_EVENT_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct LateReceipts {
    /// Oldest first, which is the order in which their receipts usually arrive.
    batches: VecDeque<SavedBatch>,
    event_count: usize,
}

struct SavedBatch {
    requests: Vec<RequestKey>,
    positions: Vec<UploadPosition>,
    covered_ids: Vec<EventId>,
    relays: BTreeMap<RelayId, StoreId>,
}

impl LateReceipts {
    /// Remembers a batch of queued uploads that has two receipts.
    pub fn insert(&mut self, batch: Batch) {
        self.event_count += batch.positions.len();
        self.batches.push_back(SavedBatch {
            covered_ids: Receipt::list_covered_ids(&batch.envelopes),
            requests: batch.requests,
            positions: batch.positions,
            relays: batch.receipts,
        });
        while self.event_count > MAX_EVENT_COUNT
            && let Some(oldest) = self.batches.pop_front()
        {
            self.event_count -= oldest.positions.len();
        }
    }

    /// Returns a report if `receipt` is valid and adds a relay to the batch of `request`.
    pub fn take_report(&mut self, request: RequestKey, receipt: &Receipt) -> Option<UploadReport> {
        let index = self.batches.iter().position(|batch| batch.requests.contains(&request))?;
        let batch = &self.batches[index];
        if batch.relays.contains_key(&receipt.relay) || receipt.verify(&batch.covered_ids).is_err()
        {
            return None;
        }
        let SavedBatch { positions, relays, .. } = self.batches.remove(index)?;
        self.event_count -= positions.len();
        let relays = relays.into_iter().chain([(receipt.relay, receipt.store_id)]).collect();
        Some(UploadReport { positions, relays, refusal: None })
    }
}
