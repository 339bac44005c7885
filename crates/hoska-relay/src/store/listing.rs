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

/// Selects the messages and chunks below `horizon` that have been stored for over `max_age`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExpiryFilter {
    pub horizon: Epoch,
    pub max_age: StoreTime,
}

/// One page of a [`Listing`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IdPage {
    pub ids: Vec<EventId>,
    /// The events that the [`ExpiryFilter`] selects, which are not in `ids`.
    pub old_ids: Vec<(Bucket, EventId)>,
    /// The listing of the rest.
    pub next: Option<Listing>,
}

impl Store {
    /// Returns the first page of `listing`.
    pub fn list_page(
        &self,
        topic: Topic,
        Listing { first, skip, last }: Listing,
        filter: ExpiryFilter,
    ) -> Result<IdPage> {
        let start = EventCursor { topic, bucket: first, position: skip };
        let bounds = [start, EventCursor::at_end(topic, last)];
        let rows = self.list_events(bounds, |count, _| count <= MAX_LISTED_IDS)?;
        let next = rows.get(MAX_LISTED_IDS).map(|(cursor, _)| cursor);
        let next = next.map(|cursor| Listing { first: cursor.bucket, skip: cursor.position, last });
        let cutoff = self.get_time()?.saturating_sub(filter.max_age);
        let is_recent = |(EventCursor { bucket, .. }, row): &&(EventCursor, EventRow)| {
            bucket.class == Class::Control
                || bucket.epoch >= filter.horizon
                || row.stored_at >= cutoff
        };
        let (recent_rows, old_rows): (Vec<_>, Vec<_>) =
            rows.iter().take(MAX_LISTED_IDS).partition(is_recent);
        let ids = recent_rows.iter().map(|(_, row)| row.id).collect();
        let old_ids = old_rows.iter().map(|(cursor, row)| (cursor.bucket, row.id)).collect();
        Ok(IdPage { ids, old_ids, next })
    }
}
