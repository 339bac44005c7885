//! Catch-up from other members while the edge reaches no home of a group.
//!
//! Stand-ins start empty, and uploading a whole history to them would be too slow. So each member
//! broadcasts fingerprints of what it has, and a member that has more uploads those epochs.

mod request;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::DeviceFrame;
use hoska_wire::{Class, Epoch, EventId, RelayId, Topic};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use self::request::{
    CONTROL_ONLY, Digests, REQUEST_TAG, build_request, find_first_missing_epoch, sum_classes,
};
use super::Time;
use super::link::Phase;
use super::links::Links;
use super::publisher::{Publisher, Repair};
use super::reconciler::Reconciler;
use super::subscriptions::Subscriptions;
use crate::Error;
use crate::replica::Replica;

const REQUEST_INTERVAL: Duration = Duration::from_secs(3);
/// For this long, the interval is halved, because members that are still failing over miss requests.
const FAILOVER_PERIOD: Duration = Duration::from_secs(4);
/// A request that equals this device's own replaces it. The next one is then due at random in
/// this last part of the interval, so that few members of a large group send theirs together.
const MAX_REQUEST_JITTER: Duration = Duration::from_secs(1);
/// Any other request delays the next own one by this much, which bounds the rate of a busy group.
const REQUEST_DEFERRAL: Duration = Duration::from_millis(100);
/// Keeps a device within a relay's default quota of broadcasts.
const MIN_REQUEST_GAP: Duration = Duration::from_millis(60);
const MAX_OFFER_DELAY: Duration = Duration::from_millis(1500);
/// Under live traffic most requests differ by a message in flight. A member that has just found no
/// gap at the stand-in waits this long before it compares the same epochs again.
const EMPTY_OFFER_INTERVAL: Duration = Duration::from_secs(4);
/// The number of members whose random delay has ended doubles this often within its maximum. The first
/// one has usually made the work of most others unnecessary.
const DELAY_DOUBLING_COUNT: f64 = 10.0;
/// An offer uploads random epochs with about this many messages and then compares again, so members
/// that answer together share a long backlog.
const MAX_OFFERED_COUNT: u64 = 2000;

pub(super) struct History {
    outages: BTreeMap<Topic, Outage>,
    /// The edge's report from which `outages` was derived, unless the topics have changed since.
    unreachable_relays: Option<Vec<RelayId>>,
    next_request_time: Time,
    rng: StdRng,
}

/// A group without a reachable home.
struct Outage {
    /// The first epoch that the user is entitled to.
    first_epoch: Epoch,
    /// The first epoch that requests describe.
    first_requested_epoch: Epoch,
    /// From this epoch on, the device may have been behind when the outage began.
    recent_epoch: Epoch,
    start_time: Time,
    request_time: Time,
    offer: Option<Offer>,
    /// The first epoch and the end time of the last offer that found no gap.
    last_empty_offer: Option<(Epoch, Time)>,
}

impl Outage {
    fn get_request_interval(&self, now: Time) -> Duration {
        if now < self.start_time + FAILOVER_PERIOD {
            REQUEST_INTERVAL / 2
        } else {
            REQUEST_INTERVAL
        }
    }

    fn build_request(&self, digests: &Digests) -> Bytes {
        build_request(digests, self.first_requested_epoch, self.recent_epoch)
    }
}

/// The answer to the requests of other members.
struct Offer {
    first_epoch: Epoch,
    /// `None` once the rounds have been scheduled.
    start_time: Option<Time>,
    /// The relay through which the gaps were found.
    relay: Option<RelayId>,
    /// What the stand-in lacks: these events of an epoch, or all of them.
    gaps: BTreeMap<(Class, Epoch), Option<Vec<EventId>>>,
}

impl History {
    pub fn new(rng: StdRng) -> Self {
        Self {
            outages: BTreeMap::new(),
            unreachable_relays: None,
            next_request_time: Time::ZERO,
            rng,
        }
    }

    pub fn has_outage(&self, topic: Topic) -> bool {
        self.outages.contains_key(&topic)
    }

    pub fn invalidate_outages(&mut self) {
        self.unreachable_relays = None;
    }

    /// Call it before committing arrivals, which would hide how far the device is behind.
    pub fn update_outages(
        &mut self,
        replica: &mut impl Replica,
        links: &Links,
        subscriptions: &Subscriptions,
        is_caught_up: bool,
        now: Time,
    ) -> Result<(), Error> {
        let edge = links.edge().and_then(|edge| links.get(edge));
        let Some(edge) = edge.filter(|edge| edge.phase == Phase::Welcomed) else { return Ok(()) };
        let unreachable = &edge.unreachable_relays;
        if self.unreachable_relays.as_ref() == Some(unreachable) {
            return Ok(());
        }
        let mut first_epochs = BTreeMap::new();
        let groups =
            subscriptions.iter_first_epochs().filter(|entry| entry.0 != replica.get_inbox());
        for (topic, first_epoch) in groups.filter(|_| !unreachable.is_empty()) {
            if links.list_homes(topic).iter().all(|home| unreachable.contains(home)) {
                first_epochs.insert(topic, first_epoch.unwrap_or(CONTROL_ONLY));
            }
        }
        self.outages.retain(|topic, outage| first_epochs.get(topic) == Some(&outage.first_epoch));
        first_epochs.retain(|topic, _| !self.outages.contains_key(topic));
        for (topic, first_epoch) in first_epochs {
            // Messages under the previous key can be concurrent with a rotation.
            let digests = replica.list_digests(topic, Class::Message)?;
            let recent_epoch =
                digests.iter().nth_back(1).map_or(0, |entry| entry.0).max(first_epoch);
            // Where messages expire, older epochs differ between members permanently.
            let has_retention = links.directory().retention_seconds.is_some();
            let first_requested_epoch = if has_retention { recent_epoch } else { first_epoch };
            // The members that were connected all get here at once, and lack little.
            let max_delay = if is_caught_up { MAX_REQUEST_JITTER } else { Duration::ZERO };
            let request_time = now + self.rng.random_range(Duration::ZERO..=max_delay);
            self.outages.insert(
                topic,
                Outage {
                    first_epoch,
                    first_requested_epoch,
                    recent_epoch,
                    start_time: now,
                    request_time,
                    offer: None,
                    last_empty_offer: None,
                },
            );
        }
        self.unreachable_relays = Some(unreachable.clone());
        Ok(())
    }

    /// Schedules an offer if `payload` shows that a member lacks events. Returns false if it is not
    /// a history request.
    pub fn handle_broadcast(
        &mut self,
        replica: &mut impl Replica,
        topic: Topic,
        payload: &[u8],
        is_from_edge: bool,
        now: Time,
    ) -> Result<bool, Error> {
        let Some(encoding) = payload.strip_prefix(REQUEST_TAG) else { return Ok(false) };
        let Some(outage) = self.outages.get_mut(&topic) else { return Ok(true) };
        let digests = sum_classes(replica, topic)?;
        // A request through another relay may not reach the members that this device's would.
        if is_from_edge && payload == outage.build_request(&digests) {
            let delay = outage.get_request_interval(now) - MAX_REQUEST_JITTER
                + draw_late_delay(MAX_REQUEST_JITTER, &mut self.rng);
            outage.request_time = now + delay;
        } else {
            outage.request_time += REQUEST_DEFERRAL;
        }
        if let Some(epoch) = find_first_missing_epoch(encoding, &digests) {
            self.schedule_offer(topic, epoch, now);
        }
        Ok(true)
    }

    /// Sends a request and starts the offers that are due.
    pub fn advance(
        &mut self,
        replica: &mut impl Replica,
        links: &mut Links,
        reconciler: &mut Reconciler,
        is_repairing: bool,
        now: Time,
    ) -> Result<(), Error> {
        let Some(edge) = links.edge() else { return Ok(()) };
        let next = self.outages.iter_mut().min_by_key(|(_, outage)| outage.request_time);
        if let Some((&topic, outage)) = next
            && now >= outage.request_time.max(self.next_request_time)
        {
            let payload = outage.build_request(&sum_classes(replica, topic)?);
            (outage.request_time, self.next_request_time) =
                (now + outage.get_request_interval(now), now + MIN_REQUEST_GAP);
            links.send(edge, &DeviceFrame::Broadcast { topic, payload });
        }
        for (&topic, outage) in &mut self.outages {
            let Some(offer) = &mut outage.offer else { continue };
            if offer.start_time.take_if(|time| *time <= now).is_none() {
                continue;
            }
            if is_repairing {
                offer.start_time = Some(now + MAX_OFFER_DELAY / 4);
            } else {
                offer.relay = links.get(edge).map(|link| link.relay);
                reconciler.compare_topic(topic, edge, None);
            }
        }
        Ok(())
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let deadlines = self.outages.values().flat_map(|outage| {
            let offer_time = outage.offer.as_ref().and_then(|offer| offer.start_time);
            offer_time.into_iter().chain([outage.request_time.max(self.next_request_time)])
        });
        deadlines.min()
    }

    /// Records that the edge's holder lacks `ids` of an epoch, or all of it.
    pub fn record_gap(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
        ids: Option<Vec<EventId>>,
    ) {
        let offer = self.outages.get_mut(&topic).and_then(|outage| outage.offer.as_mut());
        if let Some(offer) = offer.filter(|offer| offer.start_time.is_none())
            && (class == Class::Control || epoch >= offer.first_epoch)
        {
            offer.gaps.insert((class, epoch), ids);
        }
    }

    /// Queues the uploads of the offers whose rounds have ended.
    pub fn finish_offers(
        &mut self,
        replica: &mut impl Replica,
        reconciler: &Reconciler,
        publisher: &mut Publisher,
        now: Time,
    ) -> Result<(), Error> {
        let topics = self.outages.keys().copied().filter(|topic| !reconciler.is_comparing(*topic));
        Vec::from_iter(topics)
            .into_iter()
            .try_for_each(|topic| self.finish_offer(replica, publisher, topic, now))
    }

    fn finish_offer(
        &mut self,
        replica: &mut impl Replica,
        publisher: &mut Publisher,
        topic: Topic,
        now: Time,
    ) -> Result<(), Error> {
        let Some(outage) = self.outages.get_mut(&topic) else { return Ok(()) };
        let offer = outage.offer.take_if(|offer| offer.start_time.is_none());
        let Some(Offer { first_epoch, gaps, relay, .. }) = offer else { return Ok(()) };
        outage.last_empty_offer = gaps.is_empty().then_some((first_epoch, now));
        let (digests, mut gaps) = (sum_classes(replica, topic)?, Vec::from_iter(gaps));
        gaps.shuffle(&mut self.rng);
        let mut offered_count = 0;
        for ((class, epoch), ids) in gaps {
            if offered_count >= MAX_OFFERED_COUNT {
                self.schedule_offer(topic, first_epoch, now);
                break;
            }
            let epoch_count = digests.get(&epoch).map_or(0, |digest| digest.count);
            offered_count += match &ids {
                _ if class == Class::Control => 0,
                Some(ids) => ids.len() as u64,
                None => epoch_count,
            };
            let repair = Repair { ids, includes_orphans: false, relay };
            publisher.queue_repair(topic, class, epoch, repair);
        }
        Ok(())
    }

    fn schedule_offer(&mut self, topic: Topic, first_epoch: Epoch, now: Time) {
        let Some(outage) = self.outages.get_mut(&topic) else { return };
        if outage.last_empty_offer.take_if(|(epoch, _)| first_epoch < *epoch).is_some() {
            outage.offer.take_if(|offer| offer.start_time.is_some());
        }
        let offer = outage.offer.get_or_insert_with(|| {
            let min_time = outage
                .last_empty_offer
                .map_or(now, |(_, time)| now.max(time + EMPTY_OFFER_INTERVAL));
            let start_time = Some(min_time + draw_late_delay(MAX_OFFER_DELAY, &mut self.rng));
            Offer { first_epoch, start_time, relay: None, gaps: BTreeMap::new() }
        });
        offer.first_epoch = offer.first_epoch.min(first_epoch);
    }
}

/// Draws a delay of up to `max_delay`, which is rarely short.
fn draw_late_delay(max_delay: Duration, rng: &mut StdRng) -> Duration {
    max_delay.mul_f64((1.0 + rng.random::<f64>().log2() / DELAY_DOUBLING_COUNT).max(0.0))
}
