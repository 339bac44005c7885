//! Finds the difference within one epoch from the replica's IDs.
//!
//! Under live traffic the two sides differ in their newest events, so those are listed first. The
//! fingerprint of the skipped ones shows whether that was enough.

use std::collections::HashSet;

use hoska_wire::query::{MAX_LISTED_IDS, Range};
use hoska_wire::{Class, Digest, Epoch, Fingerprint, ShortId};

use super::Reconciler;
use super::task::{Fetch, Listing, Read, Task, Work};
use crate::store::SyncStore;
use hoska_base::Error;

/// Covers the live events that follow a gap, and those that replicas store in different orders.
const MIN_TAIL_COUNT: u64 = 32;
/// Each attempt costs a round trip, so the second covers an ordinary epoch.
const TAIL_GROWTH: u64 = 16;
/// Covers the replicas of a topic.
const MAX_SUBSET_COUNT: usize = 8;

impl Reconciler {
    /// Lists the single epoch of `range`, of which the device has `our_count` events. A replica
    /// that has a known subset of them is listed only for an upload.
    pub(super) fn start_list(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        range: Range,
        our_count: u64,
        theirs: Fingerprint,
    ) -> Result<(), Error> {
        let may_upload =
            self.find_round(parent.topic, parent.round).is_some_and(|round| round.may_upload);
        if let Some(state) = self.topics.get(&parent.topic)
            && state[range.class].known_subsets.contains(&theirs)
            && !may_upload
            && !state.interest.has_imports
        {
            return self.record_surplus(store, parent, (range.first, 0), None);
        }
        let tail_count = our_count.abs_diff(theirs.count).saturating_add(MIN_TAIL_COUNT);
        self.list_tail(store, parent, (range.class, range.first), theirs.count, tail_count)
    }

    fn list_tail(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        (class, epoch): (Class, Epoch),
        expected_count: u64,
        tail_count: u64,
    ) -> Result<(), Error> {
        let ids = store.list_ids(parent.topic, class, epoch)?;
        let digest = ids.iter().copied().sum();
        let unlisted = ids.into_iter().map(|id| (id.to_short(), id)).collect();
        // Skipping less than half is not worth the risk of a second attempt.
        let skip = if tail_count < expected_count / 2 { expected_count - tail_count } else { 0 };
        let listing =
            Listing { class, epoch, skip, is_guess: skip > 0, expected_count, digest, unlisted };
        self.enqueue_task(parent.derive(Work::List(listing)));
        Ok(())
    }

    pub(super) fn follow_list(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        listing: &mut Listing,
        skipped: Fingerprint,
        mut ids: Vec<ShortId>,
    ) -> Result<(), Error> {
        let Listing { class, epoch, expected_count, .. } = *listing;
        let skip = listing.skip.saturating_add(ids.len() as u64);
        let has_more = ids.len() == MAX_LISTED_IDS && skip <= expected_count;
        ids.retain(|id| listing.unlisted.remove(id).is_none());
        // No path supplies the placeholder of a damaged copy, and asking each would delay sealing.
        let unlisted_ids = listing.unlisted.values().filter(|_| !ids.is_empty());
        let placeholders =
            HashSet::<ShortId>::from_iter(unlisted_ids.map(|id| id.to_placeholder().to_short()));
        ids.retain(|id| !placeholders.contains(id));
        if std::mem::take(&mut listing.is_guess) && !remove_skipped(store, listing, skipped)? {
            let tail_count = (expected_count - listing.skip).saturating_mul(TAIL_GROWTH);
            return self.list_tail(store, parent, (class, epoch), expected_count, tail_count);
        }
        if self.is_downloaded(parent.topic, class, epoch) {
            self.fetch_unknown(store, parent, ids)?;
        }
        let unlisted = std::mem::take(&mut listing.unlisted);
        if has_more {
            self.enqueue_task(parent.derive(Work::List(Listing { skip, unlisted, ..*listing })));
        } else if !unlisted.is_empty() {
            // The device computes it, because a replica could claim the fingerprint of a larger
            // set.
            listing.digest -= unlisted.values().copied().sum::<Digest>();
            if let Some(state) = self.topics.get_mut(&parent.topic) {
                state[class].known_subsets.insert(0, listing.digest.to_fingerprint());
                state[class].known_subsets.truncate(MAX_SUBSET_COUNT);
            }
            let (count, ids) = (unlisted.len() as u64, Some(unlisted.into_values().collect()));
            self.record_surplus(store, parent, (epoch, count), ids)?;
        }
        Ok(())
    }

    pub(super) fn follow_listed_read(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        read: Read,
        ids: Vec<ShortId>,
    ) -> Result<(), Error> {
        let count = ids.len() as u64;
        if ids.len() == MAX_LISTED_IDS && read.expected_count >= count {
            let (skip, expected_count) =
                (read.skip.saturating_add(count), read.expected_count - count);
            self.enqueue_task(parent.derive(Work::Read(Read { skip, expected_count, ..read })));
        } else if let Some(round) = self.find_round_mut(parent.topic, parent.round) {
            round.is_exact &= ids.len() < MAX_LISTED_IDS;
        }
        self.fetch_unknown(store, parent, ids)
    }

    fn fetch_unknown(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        ids: Vec<ShortId>,
    ) -> Result<(), Error> {
        let ids = store.filter_unknown(ids)?;
        let is_announced = |fetch: &Fetch| fetch.announcer.is_some();
        self.cancel_queued_ids(&ids.iter().copied().collect(), is_announced);
        self.enqueue_task(parent.derive(Work::Fetch(Fetch { ids, ..Fetch::default() })));
        Ok(())
    }
}

/// Removes the oldest of the unlisted events if their fingerprint is `skipped`, and otherwise returns
/// false. The newer ones have usually not reached the replica yet.
fn remove_skipped(
    store: &mut impl SyncStore,
    listing: &mut Listing,
    skipped: Fingerprint,
) -> Result<bool, Error> {
    let mut ids = Vec::from_iter(std::mem::take(&mut listing.unlisted).into_values());
    if ids.len() as u64 > skipped.count {
        ids = store.sort_by_arrival(ids)?;
        listing.unlisted.extend(ids.drain(skipped.count as usize..).map(|id| (id.to_short(), id)));
    }
    Ok(ids.into_iter().sum::<Digest>().to_fingerprint() == skipped)
}
