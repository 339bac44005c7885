//! What a pull has left to request.
//!
//! A pull narrows from a range of buckets to the buckets that differ, to their IDs, to the missing
//! events. It copies tombstones last, so that they cover what the peer has deleted meanwhile.

use std::collections::{BTreeMap, HashSet, VecDeque};

use hoska_wire::expiry::{ExpiredEpoch, TombstoneRange};
use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Epoch, EventId, Fingerprint, Topic};

use crate::protocol::{MAX_REQUESTED_IDS, OfferItem, OfferScope, PullRequest};
use crate::storage::Result;
use crate::store::{AgedId, Bucket, IdPage, Listing, Store, StoreTime, StoreWriter};

const MIN_REQUESTED_IDS: usize = 64;

/// Selects the events that a primary replica copies although it has their tombstones.
#[derive(Clone, Copy, Default)]
pub(super) struct ExpiryFilter {
    /// That of this relay's own deletions. A new disk has made none, and copies everything.
    pub retention_watermark: Epoch,
    pub period: StoreTime,
    pub is_peer_primary: bool,
}

impl ExpiryFilter {
    /// Accepts what was uploaded again, and not what another primary replica has yet to delete.
    /// Fallback replicas, new disks and rebuilt indexes do not know which it is, so their ages
    /// decide.
    fn is_copied(&self, event: &AgedId) -> bool {
        let is_upload = event.is_restored || !self.is_peer_primary;
        event.age < if is_upload { self.period } else { self.period / 4 }
    }
}

/// The next request is for the first field that is not empty.
#[derive(Default)]
pub(super) struct PullWork {
    pub ids: VecDeque<EventId>,
    /// Limits a request to about the IDs that fit a page, which can be short in a scan.
    pub max_id_count: Option<usize>,
    pub listing: Option<Listing>,
    pub buckets: VecDeque<(Bucket, Fingerprint)>,
    pub bucket_range: Option<[Bucket; 2]>,
    pub tombstone_range: Option<TombstoneRange>,
    pub first_expired_epoch: Option<Epoch>,
    /// When the peer has stored the events of its last page that this relay may have deleted. Their
    /// copies keep that age, or primary replicas would renew them in turns.
    pub storage_times: BTreeMap<EventId, StoreTime>,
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
        if let Some(ids) = &item.new_ids {
            return Self::for_events(ids);
        }
        match item.scope {
            OfferScope::Topic => {
                let first_expired_epoch = item.tombstones.map(|_| 0);
                Self { first_expired_epoch, ..Self::for_buckets(Bucket::LAST) }
            }
            OfferScope::Control => Self::for_buckets(Bucket::LAST_CONTROL),
            OfferScope::Bucket(bucket) => {
                let listing = Listing { first: bucket, skip: item.skip, last: bucket };
                Self { listing: Some(listing), ..Self::default() }
            }
        }
    }

    /// Returns the next request, or `None` if no work is left.
    pub fn build_request(
        &mut self,
        store: &Store,
        topic: Topic,
        filter: ExpiryFilter,
    ) -> Result<Option<PullRequest>> {
        if !self.ids.is_empty() {
            let max_count = self.max_id_count.unwrap_or(MAX_REQUESTED_IDS);
            let max_count = max_count.clamp(MIN_REQUESTED_IDS, MAX_REQUESTED_IDS);
            let ids = self.ids.iter().take(max_count).copied().collect();
            return Ok(Some(PullRequest::Events(ids)));
        }
        if self.listing.is_none() {
            self.listing = self.take_differing_buckets(store, topic)?;
        }
        let request =
            self.listing.map(|listing| PullRequest::Ids(listing, filter.retention_watermark));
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

    /// Queues the events that this relay lacks of the peer's `page` of `listing`, except for those
    /// with a tombstone that `filter` leaves out.
    pub fn add_missing_ids(
        &mut self,
        writer: &StoreWriter,
        topic: Topic,
        listing: Listing,
        IdPage { mut ids, old_ids, .. }: IdPage,
        filter: ExpiryFilter,
    ) -> Result<()> {
        self.storage_times.clear();
        for event @ AgedId { bucket, id, age, .. } in old_ids {
            let is_deleted = writer.has_tombstone(&topic, bucket.build_tombstone(id))?;
            if is_deleted || writer.has_unlisted_deletions(&topic, bucket.epoch)? {
                self.storage_times.insert(id, writer.time().saturating_sub(age));
            }
            if !is_deleted || filter.is_copied(&event) {
                ids.push(id);
            }
        }
        // Most of the peer's page is in the same page here, and a scan is faster than lookups.
        let known_ids = writer.store().list_page(topic, listing, 0)?.ids;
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
