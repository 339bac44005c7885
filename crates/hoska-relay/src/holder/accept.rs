//! The receiving side of anti-entropy: pulls the items of an offer that differ, and confirms it.

use std::collections::{BTreeMap, VecDeque};

use hoska_wire::placement::get_partition;
use hoska_wire::{RelayId, Topic};

use super::offer::MAX_OFFER_ITEMS;
use super::pull::{Outcome, Purpose, Work};
use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::{Lane, OfferItem, PeerFrame, ReplicationFrame};

const MAX_PULLS_PER_OFFER: usize = 32;

/// The offers that have not been confirmed yet.
#[derive(Default)]
pub(super) struct AcceptedOffers(BTreeMap<(Peer, Lane), AcceptedOffer>);

#[derive(Default)]
struct AcceptedOffer {
    queued: VecDeque<OfferItem>,
    pull_count: usize,
    outcomes: Vec<(Topic, Outcome)>,
}

impl AcceptedOffers {
    pub fn remove_peer(&mut self, id: RelayId) {
        self.0.retain(|(peer, _), _| peer.id != id);
    }

    pub fn has_scan(&self, id: RelayId) -> bool {
        self.0.keys().any(|(peer, lane)| peer.id == id && *lane != Lane::Recent)
    }
}

impl Holder {
    pub(super) fn accept_offer(
        &mut self,
        peer: Peer,
        lane: Lane,
        items: Vec<OfferItem>,
        now: Time,
    ) -> Result<()> {
        // An honest peer has one offer outstanding in each lane.
        if self.accepted.0.contains_key(&(peer, lane))
            || (lane != Lane::Recent && self.accepted.has_scan(peer.id))
        {
            return Ok(());
        }
        let mut offer = AcceptedOffer::default();
        for item in items.into_iter().take(MAX_OFFER_ITEMS) {
            if item.horizon > 0 && self.topology.is_home(&peer.id, get_partition(&item.topic)) {
                self.writer.add_horizon_claim(&item.topic, peer.id, item.horizon)?;
            }
            let digest = self.writer.store().get_digest(item.topic, item.bucket)?;
            if digest.to_fingerprint() != item.fingerprint {
                offer.queued.push_back(item);
            } else if item.bucket.is_none() {
                self.progress.note_pulled(peer.id, item.topic);
            }
        }
        self.accepted.0.insert((peer, lane), offer);
        self.continue_offer(peer, lane, now)
    }

    pub(super) fn finish_offered_pull(
        &mut self,
        peer: Peer,
        lane: Lane,
        topic: Topic,
        outcome: Outcome,
        now: Time,
    ) -> Result<()> {
        if let Some(offer) = self.accepted.0.get_mut(&(peer, lane)) {
            offer.pull_count -= 1;
            offer.outcomes.push((topic, outcome));
        }
        self.continue_offer(peer, lane, now)
    }

    fn continue_offer(&mut self, peer: Peer, lane: Lane, now: Time) -> Result<()> {
        let is_full = self.is_full();
        while let Some(offer) = self.accepted.0.get_mut(&(peer, lane)) {
            if is_full {
                offer
                    .outcomes
                    .extend(offer.queued.drain(..).map(|item| (item.topic, Outcome::Interrupted)));
            }
            if offer.pull_count == 0 && offer.queued.is_empty() {
                let select_topics = |threshold: Outcome| -> Vec<Topic> {
                    offer
                        .outcomes
                        .iter()
                        .filter(|entry| entry.1 >= threshold)
                        .map(|entry| entry.0)
                        .collect()
                };
                let [failed_topics, interrupted_topics] =
                    [Outcome::Partial, Outcome::Interrupted].map(select_topics);
                self.accepted.0.remove(&(peer, lane));
                if let Lane::Scan(progress) = lane {
                    self.progress.note_scan(peer.id, progress, &interrupted_topics, now);
                }
                let frame = ReplicationFrame::OfferDone { lane, failed_topics };
                self.send(peer, PeerFrame::Replication(frame));
            } else if offer.pull_count < MAX_PULLS_PER_OFFER
                && let Some(item) = offer.queued.pop_front()
            {
                offer.pull_count += 1;
                let purpose = Purpose::Offer { lane, is_whole_topic: item.bucket.is_none() };
                self.start_pull(peer, item.topic, purpose, Work::for_offer(&item), now)?;
            } else {
                break;
            }
        }
        Ok(())
    }
}
