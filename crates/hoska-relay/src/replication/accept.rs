//! The receiving side of anti-entropy: pulls the items of an offer that differ, and confirms it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hoska_wire::{EventId, RelayId, Topic};

use super::Replica;
use super::pull::{Outcome, Purpose};
use super::pull_work::PullWork;
use super::scan::{MAX_OFFER_ITEMS, get_fingerprint};
use crate::message::Peer;
use crate::protocol::{
    MAX_REQUESTED_IDS, OfferItem, OfferScope, PeerFrame, ReplicationFrame, ReplicationStream,
};
use crate::storage::Result;
use crate::store::{Listing, Store};

const MAX_PULLS_PER_OFFER: usize = 32;
/// Listing this many consecutive events costs about as much as finding one by its ID.
const ROWS_PER_LOOKUP: u64 = 8;

/// The offers that have not been confirmed yet.
#[derive(Default)]
pub(super) struct AcceptedOffers(BTreeMap<(Peer, ReplicationStream), AcceptedOffer>);

#[derive(Default)]
struct AcceptedOffer {
    queued: VecDeque<OfferItem>,
    pull_count: usize,
    outcomes: Vec<(Topic, Outcome)>,
}

impl AcceptedOffer {
    /// Lists the topics whose pulls have gone no better than `threshold`.
    fn list_topics(&self, threshold: Outcome) -> Vec<Topic> {
        let outcomes = self.outcomes.iter().filter(|(_, outcome)| *outcome >= threshold);
        outcomes.map(|&(topic, _)| topic).collect()
    }
}

impl AcceptedOffers {
    pub fn remove_peer(&mut self, id: RelayId) {
        self.0.retain(|(peer, _), _| peer.id != id);
    }
}

impl Replica {
    pub(super) fn accept_offer(
        &mut self,
        peer: Peer,
        stream: ReplicationStream,
        items: Vec<OfferItem>,
    ) -> Result<()> {
        // An honest peer has one offer outstanding in each stream.
        if self.accepted.0.contains_key(&(peer, stream)) {
            return Ok(());
        }
        let mut offer = AcceptedOffer::default();
        for mut item in items.into_iter().take(MAX_OFFER_ITEMS) {
            if item.retention_watermark > 0 {
                self.writer.add_retention_watermark_claim(
                    &item.topic,
                    peer.id,
                    item.retention_watermark,
                )?;
            }
            let store = self.writer.store();
            let has_other_expiries = match item.tombstones {
                Some(tombstones) => {
                    tombstones != store.get_tombstone_fingerprint(&item.topic, None)?
                        || item.retention_watermark > store.get_retention_watermark(&item.topic)?
                }
                None => false,
            };
            let fingerprint = get_fingerprint(store, item.topic, item.scope)?;
            if !has_other_expiries && fingerprint == item.fingerprint {
                continue;
            }
            if let Some(ids) = &mut item.new_ids {
                if matches!(item.scope, OfferScope::Control)
                    && fingerprint.count <= ROWS_PER_LOOKUP * ids.len() as u64
                {
                    let known_ids =
                        BTreeSet::from_iter(store.list_page(item.topic, Listing::CONTROL, 0)?.ids);
                    ids.retain(|id| !known_ids.contains(id));
                }
                *ids = list_uncommitted_ids(store, item.topic, ids)?;
            }
            if item.new_ids.as_ref().is_none_or(|ids| !ids.is_empty()) {
                offer.queued.push_back(item);
            }
        }
        self.accepted.0.insert((peer, stream), offer);
        self.continue_offer(peer, stream)
    }

    pub(super) fn finish_offered_pull(
        &mut self,
        peer: Peer,
        stream: ReplicationStream,
        topic: Topic,
        outcome: Outcome,
    ) -> Result<()> {
        if let Some(offer) = self.accepted.0.get_mut(&(peer, stream)) {
            offer.pull_count -= 1;
            offer.outcomes.push((topic, outcome));
        }
        self.continue_offer(peer, stream)
    }

    /// Starts further pulls of an offer, and confirms it once none is left.
    fn continue_offer(&mut self, peer: Peer, stream: ReplicationStream) -> Result<()> {
        self.report_space();
        let (key, is_full) = ((peer, stream), self.is_full());
        while let Some(offer) = self.accepted.0.get_mut(&key)
            && (is_full || offer.pull_count < MAX_PULLS_PER_OFFER)
            && let Some(item) = offer.queued.pop_front()
        {
            if is_full {
                offer.outcomes.push((item.topic, Outcome::Interrupted));
            } else {
                offer.pull_count += 1;
                let purpose = Purpose::Offer(stream);
                self.start_pull(peer, item.topic, purpose, PullWork::for_offer(&item))?;
            }
        }
        if let Entry::Occupied(entry) = self.accepted.0.entry(key)
            && entry.get().pull_count == 0
        {
            let offer = entry.remove();
            self.confirm_offer(peer, stream, &offer);
        }
        Ok(())
    }

    fn confirm_offer(&mut self, peer: Peer, stream: ReplicationStream, offer: &AcceptedOffer) {
        let failed_topics = offer.list_topics(Outcome::Partial);
        let interrupted_topics = offer.list_topics(Outcome::Interrupted);
        let frame = ReplicationFrame::OfferDone { stream, failed_topics, interrupted_topics };
        self.send_frame(peer, PeerFrame::Replication(frame));
    }
}

/// Staged events count as missing, because the confirmation of an offer states that all are durable.
fn list_uncommitted_ids(store: &Store, topic: Topic, ids: &[EventId]) -> Result<Vec<EventId>> {
    let mut missing_ids = Vec::new();
    for &id in ids.iter().take(MAX_REQUESTED_IDS) {
        if store.find_events(&topic, id.to_short())?.iter().all(|row| row.id != id) {
            missing_ids.push(id);
        }
    }
    Ok(missing_ids)
}
