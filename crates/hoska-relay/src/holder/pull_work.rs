//! What a pull has left to request.
//!
//! A pull narrows from a range of buckets to the buckets that differ, to their IDs, to the missing
//! events.

use std::collections::{HashSet, VecDeque};

use hoska_wire::{EventId, Fingerprint, Topic};

use crate::protocol::{MAX_REQUESTED_IDS, OfferItem, PullRequest};
use crate::storage::Result;
use crate::store::{Bucket, ExpiryFilter, Listing, Store, StoreWriter};

/// The next request is for the first field that is not empty.
#[derive(Default)]
pub(super) struct PullWork {
    pub ids: VecDeque<EventId>,
    pub listing: Option<Listing>,
    pub buckets: VecDeque<(Bucket, Fingerprint)>,
    pub bucket_range: Option<[Bucket; 2]>,
}

impl PullWork {
    pub fn for_events(ids: &[EventId]) -> Self {
        Self { ids: ids.iter().copied().collect(), ..Self::default() }
    }

    /// Covers every bucket up to `last`.
    pub fn for_buckets(last: Bucket) -> Self {
        Self { bucket_range: Some([Bucket::FIRST, last]), ..Self::default() }
    }

    pub fn for_offer(item: &OfferItem) -> Self {
        let Some(bucket) = item.bucket else { return Self::for_buckets(Bucket::LAST) };
        let listing = Listing { first: bucket, skip: item.skip, last: bucket };
        Self { listing: Some(listing), ..Self::default() }
    }

    /// Returns the next request, or `None` if no work is left.
    pub fn build_request(
        &mut self,
        store: &Store,
        topic: Topic,
        filter: ExpiryFilter,
    ) -> Result<Option<PullRequest>> {
        if !self.ids.is_empty() {
            let ids = self.ids.iter().take(MAX_REQUESTED_IDS).copied().collect();
            return Ok(Some(PullRequest::Events(ids)));
        }
        if self.listing.is_none() {
            self.listing = self.take_differing_buckets(store, topic)?;
        }
        let request = self.listing.map(|listing| PullRequest::Ids(listing, filter));
        Ok(request.or(self.bucket_range.map(PullRequest::Buckets)))
    }

    /// Queues the events that this relay lacks among `ids`, which is the peer's page of `listing`.
    pub fn add_missing_ids(
        &mut self,
        writer: &StoreWriter,
        topic: Topic,
        listing: Listing,
        ids: Vec<EventId>,
    ) -> Result<()> {
        // Most of the peer's page is in the same page here, and a scan is faster than lookups.
        let (known_ids, _) = writer.store().list_page(topic, listing, ExpiryFilter::default())?;
        let known_ids: HashSet<EventId> = known_ids.into_iter().collect();
        for id in ids {
            if !known_ids.contains(&id) && writer.find_entry(&topic, id)?.is_none() {
                self.ids.push_back(id);
            }
        }
        Ok(())
    }

    /// Returns the next run of consecutive buckets that differ from those in `store`.
    fn take_differing_buckets(&mut self, store: &Store, topic: Topic) -> Result<Option<Listing>> {
        let mut listing: Option<Listing> = None;
        while let Some((bucket, fingerprint)) = self.buckets.pop_front() {
            if store.get_digest(topic, Some(bucket))?.to_fingerprint() != fingerprint {
                let first = listing.map_or(bucket, |listing| listing.first);
                listing = Some(Listing { first, skip: 0, last: bucket });
            } else if listing.is_some() {
                break;
            }
        }
        Ok(listing)
    }
}
