//! What a pull has left to request.
//!
//! A pull narrows from a range of buckets to the buckets that differ, to their IDs, to the missing
//! events. It copies tombstones last, so that they cover what the peer has deleted meanwhile.

use std::collections::{HashSet, VecDeque};

use hoska_wire::expiry::{ExpiredEpoch, TombstoneRange};
use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Epoch, EventId, Fingerprint, Topic};

use crate::protocol::{MAX_REQUESTED_IDS, OfferItem, PullRequest};
use crate::storage::Result;
use crate::store::{Bucket, ExpiryFilter, IdPage, Listing, Store, StoreWriter};

/// The next request is for the first field that is not empty.
#[derive(Default)]
pub(super) struct PullWork {
    pub ids: VecDeque<EventId>,
    pub listing: Option<Listing>,
    pub buckets: VecDeque<(Bucket, Fingerprint)>,
    pub bucket_range: Option<[Bucket; 2]>,
    pub tombstone_range: Option<TombstoneRange>,
    pub first_expired_epoch: Option<Epoch>,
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
        let Some(bucket) = item.bucket else {
            let first_expired_epoch = item.tombstones.map(|_| 0);
            return Self { first_expired_epoch, ..Self::for_buckets(Bucket::LAST) };
        };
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
        Ok(request
            .or(self.bucket_range.map(PullRequest::Buckets))
            .or(self.tombstone_range.map(PullRequest::Tombstones))
            .or(self.first_expired_epoch.map(PullRequest::ExpiredEpochs)))
    }

    /// Adopts the counts of `epochs`, which is the peer's page, and queues the tombstones that differ.
    pub fn add_expired_epochs(
        &mut self,
        writer: &mut StoreWriter,
        topic: Topic,
        epochs: &[ExpiredEpoch],
    ) -> Result<()> {
        let next = epochs.get(MAX_LISTED_IDS - 1).and_then(|last| last.epoch.checked_add(1));
        self.first_expired_epoch = next.filter(|_| next > self.first_expired_epoch);
        let mut differing = Vec::new();
        for &entry in epochs.iter().take(MAX_LISTED_IDS) {
            writer.raise_expired_count(&topic, entry.epoch, entry.message_count)?;
            if entry.tombstones
                != writer.store().get_tombstone_fingerprint(&topic, Some(entry.epoch))?
            {
                differing.push(entry);
            }
        }
        self.tombstone_range = TombstoneRange::from_epochs(&differing);
        Ok(())
    }

    /// Queues the events that this relay lacks of the peer's `page` of `listing`, except for old ones
    /// with a tombstone.
    pub fn add_missing_ids(
        &mut self,
        writer: &StoreWriter,
        topic: Topic,
        listing: Listing,
        IdPage { mut ids, old_ids, .. }: IdPage,
    ) -> Result<()> {
        for (bucket, id) in old_ids {
            if !writer.has_tombstone(&topic, bucket.build_tombstone(id))? {
                ids.push(id);
            }
        }
        // Most of the peer's page is in the same page here, and a scan is faster than lookups.
        let known_ids = writer.store().list_page(topic, listing, ExpiryFilter::default())?.ids;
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
