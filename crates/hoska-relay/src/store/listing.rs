//! Lists the IDs of a range of buckets in pages, for another relay.

use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Class, Epoch, EventId, Topic};
use serde::{Deserialize, Serialize};

use super::{Bucket, EventCursor, Store, StoreTime, schema};
use crate::storage::Result;

/// The events in an inclusive range of buckets, without the first `skip` of the first bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub first: Bucket,
    pub skip: u64,
    pub last: Bucket,
}

impl Listing {
    pub const CONTROL: Self = Self { first: Bucket::FIRST, skip: 0, last: Bucket::LAST_CONTROL };
}

/// A message or chunk that the requester may have deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AgedId {
    pub bucket: Bucket,
    pub id: EventId,
    pub age: StoreTime,
    /// True if it was stored after its tombstone, and so is not just waiting for a sweep.
    pub is_restored: bool,
}

/// One page of a [`Listing`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IdPage {
    pub ids: Vec<EventId>,
    /// The messages and chunks below the requester's retention watermark, which are not in `ids`.
    pub old_ids: Vec<AgedId>,
    /// The listing of the rest.
    pub next: Option<Listing>,
}

impl Store {
    /// Returns the first page of `listing`.
    pub fn list_page(
        &self,
        topic: Topic,
        Listing { first, skip, last }: Listing,
        retention_watermark: Epoch,
    ) -> Result<IdPage> {
        let start = EventCursor { topic, bucket: first, position: skip };
        let bounds = [start, EventCursor::at_end(topic, last)];
        let rows = self.list_events(bounds, |count, _| count <= MAX_LISTED_IDS)?;
        let next = rows.get(MAX_LISTED_IDS).map(|(cursor, _)| cursor);
        let next = next.map(|cursor| Listing { first: cursor.bucket, skip: cursor.position, last });
        let (time, mut ids, mut old_ids) = (self.get_time()?, Vec::new(), Vec::new());
        for &(EventCursor { bucket, .. }, row) in rows.iter().take(MAX_LISTED_IDS) {
            if bucket.class == Class::Control || bucket.epoch >= retention_watermark {
                ids.push(row.id);
            } else {
                let age = time.saturating_sub(row.stored_at);
                let is_restored = self.get_row(&schema::encode_restored_key(&topic, row.id))?;
                old_ids.push(AgedId { bucket, id: row.id, age, is_restored });
            }
        }
        Ok(IdPage { ids, old_ids, next })
    }
}
