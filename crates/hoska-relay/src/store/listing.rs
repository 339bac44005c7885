//! Lists the IDs of a range of buckets in pages, for another relay.

use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Class, Epoch, EventId, Topic};
use serde::{Deserialize, Serialize};

use super::{Bucket, EventCursor, EventRow, Store, StoreTime};
use crate::storage::Result;

/// The events in an inclusive range of buckets, without the first `skip` of the first bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub first: Bucket,
    pub skip: u64,
    pub last: Bucket,
}

/// Leaves out the messages and chunks below `horizon` that have been stored for over `max_age`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExpiryFilter {
    pub horizon: Epoch,
    pub max_age: StoreTime,
}

impl Store {
    /// Returns the first IDs of `listing`, and the listing of the rest.
    pub fn list_page(
        &self,
        topic: Topic,
        Listing { first, skip, last }: Listing,
        filter: ExpiryFilter,
    ) -> Result<(Vec<EventId>, Option<Listing>)> {
        let start = EventCursor { topic, bucket: first, position: skip };
        let bounds = [start, EventCursor::at_end(topic, last)];
        let rows = self.list_events(bounds, |count, _| count <= MAX_LISTED_IDS)?;
        let next = rows.get(MAX_LISTED_IDS).map(|(cursor, _)| cursor);
        let next = next.map(|cursor| Listing { first: cursor.bucket, skip: cursor.position, last });
        let cutoff = self.get_time()?.saturating_sub(filter.max_age);
        let is_listed = |(EventCursor { bucket, .. }, row): &&(EventCursor, EventRow)| {
            bucket.class == Class::Control
                || bucket.epoch >= filter.horizon
                || row.stored_at >= cutoff
        };
        let listed_rows = rows.iter().take(MAX_LISTED_IDS).filter(is_listed);
        Ok((listed_rows.map(|(_, row)| row.id).collect(), next))
    }
}
