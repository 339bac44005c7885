//! Catch-up from other members while the edge reaches no primary replica of a group.
//!
//! Fallback replicas start empty, and uploading a whole history to them would be too slow. So each
//! member broadcasts fingerprints of what it has, and a member that has more uploads those epochs.

mod request;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::DeviceFrame;
use hoska_wire::{Class, Epoch, RelayId, Topic};
use rand::RngExt;
use rand::rngs::StdRng;

use self::request::{
    CONTROL_ONLY, Digests, REQUEST_TAG, build_request, find_first_missing_epoch, sum_classes,
};
use crate::Time;
use crate::link::Phase;
use crate::links::Links;
use crate::reconciler::Reconciler;
use crate::store::SyncStore;
use crate::subscriptions::Subscriptions;
use hoska_base::Error;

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
/// The number of members whose random delay has ended doubles this often within its maximum. The first
/// one has usually made the work of most others unnecessary.
const DELAY_DOUBLING_COUNT: f64 = 10.0;

pub(super) struct History {
    outages: BTreeMap<Topic, Outage>,
    /// The edge's report from which `outages` was derived, unless the topics have changed since.
    unreachable_relays: Option<Vec<RelayId>>,
    next_request_time: Time,
    rng: StdRng,
}

/// A group without a reachable primary replica.
struct Outage {
    /// The first epoch that the user is entitled to.
    first_epoch: Epoch,
    /// The first epoch that requests describe.
    first_requested_epoch: Epoch,
    /// From this epoch on, the device may have been behind when the outage began.
    recent_epoch: Epoch,
    start_time: Time,
    request_time: Time,
    /// The time and the first epoch of the latest upload for other members.
    last_offer: Option<(Time, Epoch)>,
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
        store: &mut impl SyncStore,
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
        let groups = subscriptions.iter_first_epochs().filter(|entry| entry.0 != store.get_inbox());
        for (topic, first_epoch) in groups.filter(|_| !unreachable.is_empty()) {
            if links.list_primaries(topic).iter().all(|primary| unreachable.contains(primary)) {
                first_epochs.insert(topic, first_epoch.unwrap_or(CONTROL_ONLY));
            }
        }
        self.outages.retain(|topic, outage| first_epochs.get(topic) == Some(&outage.first_epoch));
        first_epochs.retain(|topic, _| !self.outages.contains_key(topic));
        for (topic, first_epoch) in first_epochs {
            // Messages under the previous key can be concurrent with a rotation.
            let digests = store.list_digests(topic, Class::Message)?;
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
                    last_offer: None,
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
        store: &mut impl SyncStore,
        reconciler: &mut Reconciler,
        topic: Topic,
        payload: &[u8],
        is_from_edge: bool,
        now: Time,
    ) -> Result<bool, Error> {
        let Some(encoding) = payload.strip_prefix(REQUEST_TAG) else { return Ok(false) };
        let Some(outage) = self.outages.get_mut(&topic) else { return Ok(true) };
        let digests = sum_classes(store, topic)?;
        // A request through another relay may not reach the members that this device's would.
        if is_from_edge && payload == outage.build_request(&digests) {
            let delay = outage.get_request_interval(now) - MAX_REQUEST_JITTER
                + draw_late_delay(MAX_REQUEST_JITTER, &mut self.rng);
            outage.request_time = now + delay;
        } else {
            outage.request_time += REQUEST_DEFERRAL;
        }
        if let Some(epoch) = find_first_missing_epoch(encoding, &digests) {
            let time = now + draw_late_delay(MAX_OFFER_DELAY, &mut self.rng);
            // Under live traffic most requests differ by a message in flight, so the same epochs are
            // compared once per interval.
            let offer = match outage.last_offer.filter(|(_, last_epoch)| *last_epoch <= epoch) {
                Some(pending @ (last_time, _)) if now < last_time => pending,
                Some((last_time, _)) => (time.max(last_time + REQUEST_INTERVAL), epoch),
                None => (time, epoch),
            };
            outage.last_offer = Some(offer);
            reconciler.offer_history(topic, epoch, offer.0);
        }
        Ok(true)
    }

    /// Sends the next request if it is due.
    pub fn advance(
        &mut self,
        store: &mut impl SyncStore,
        links: &mut Links,
        now: Time,
    ) -> Result<(), Error> {
        let Some(edge) = links.edge() else { return Ok(()) };
        let next = self.outages.iter_mut().min_by_key(|(_, outage)| outage.request_time);
        if let Some((&topic, outage)) = next
            && now >= outage.request_time.max(self.next_request_time)
        {
            let payload = outage.build_request(&sum_classes(store, topic)?);
            (outage.request_time, self.next_request_time) =
                (now + outage.get_request_interval(now), now + MIN_REQUEST_GAP);
            links.send(edge, &DeviceFrame::Broadcast { topic, payload });
        }
        Ok(())
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.outages.values().map(|outage| outage.request_time.max(self.next_request_time)).min()
    }
}

/// Draws a delay of up to `max_delay`, which is rarely short.
fn draw_late_delay(max_delay: Duration, rng: &mut StdRng) -> Duration {
    max_delay.mul_f64((1.0 + rng.random::<f64>().log2() / DELAY_DOUBLING_COUNT).max(0.0))
}
