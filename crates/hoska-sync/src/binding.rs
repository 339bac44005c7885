//! Collects the receipts that make this device's exclusions binding, and repeats their publishes
//! until it has those of a write quorum.
//!
//! The publisher ends a publish at its second receipt, so this module keeps the requests whose
//! further receipts may matter. It keeps no receipt across a restart, which repeats the publish.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hoska_base::Error;
use hoska_wire::frame::Receipt;
use hoska_wire::placement::{Placement, Quorums, get_partition};
use hoska_wire::{Class, Directory, Envelope, Epoch, EventId, RelayId, Seal, Topic};
use rand::rngs::StdRng;

use crate::Time;
use crate::backoff::Backoff;
use crate::evidence::count_replicas;
use crate::path::Route;
use crate::publisher::{Publisher, Repair};
use crate::work_table::RequestKey;

/// An edge forwards the receipts of a replica set together, so a second without one ends a publish.
const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(2), max: Duration::from_secs(60) };
/// A forgotten publish costs at most a repetition.
const MAX_PUBLISH_COUNT: usize = 512;

/// A control event that a pending exclusion waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnboundEvent {
    /// The event.
    pub id: EventId,
    /// Its group or inbox.
    pub topic: Topic,
    /// Its epoch.
    pub epoch: Epoch,
    /// False while it or an earlier event waits in the upload queue or is withheld from relays.
    pub may_publish: bool,
}

/// The pending exclusions of a device, as the sync protocol sees them.
pub trait BindingStore {
    /// Lists the events that no write quorum is known to have.
    fn list_unbound_events(&mut self) -> Result<Vec<UnboundEvent>, Error>;

    /// Records that a write quorum has signed for each of `ids` under one directory version.
    fn record_binding_events(&mut self, ids: &[EventId]) -> Result<(), Error>;
}

/// One request to publish control events.
struct Publish {
    request: RequestKey,
    topic: Topic,
    ids: Vec<EventId>,
    /// The latest of each relay. They are verified only once an exclusion waits for the events.
    receipts: BTreeMap<RelayId, Receipt>,
}

/// The members of an event's replica set that have signed for it under one directory version.
#[derive(Default)]
struct Signers {
    directory_version: u64,
    relays: BTreeSet<RelayId>,
}

pub(super) struct Bindings {
    /// Oldest first. A revocation names its events only after some of them have been published.
    publishes: VecDeque<Publish>,
    unbound: BTreeMap<EventId, (UnboundEvent, Signers)>,
    needs_listing: bool,
    has_new_receipts: bool,
    /// The relays that the connections reached at the last step.
    reached_relays: BTreeSet<RelayId>,
    retry_time: Option<Time>,
    retry_count: u32,
    rng: StdRng,
}

impl Bindings {
    pub fn new(rng: StdRng) -> Self {
        Self {
            publishes: VecDeque::new(),
            unbound: BTreeMap::new(),
            needs_listing: true,
            has_new_receipts: false,
            reached_relays: BTreeSet::new(),
            retry_time: None,
            retry_count: 0,
            rng,
        }
    }

    pub fn notice_unbound_events(&mut self) {
        self.needs_listing = true;
    }

    /// Keeps `receipt` if it may matter. `envelopes` are those of `request`, until it has two receipts.
    pub fn record_receipt(
        &mut self,
        request: RequestKey,
        envelopes: &[Envelope],
        receipt: Receipt,
        directory: &Directory,
    ) {
        let may_be_awaited = |envelope: &Envelope| {
            let header = envelope.header();
            let is_notice = matches!(header.seal, Seal::Inbox { .. });
            header.class == Class::Control
                && (!is_notice || self.unbound.contains_key(&envelope.id()))
        };
        let index = self.publishes.iter().rposition(|publish| publish.request == request);
        let publish = match index {
            Some(index) => self.publishes.get_mut(index),
            None if envelopes.iter().any(may_be_awaited) => {
                if self.publishes.len() == MAX_PUBLISH_COUNT {
                    self.publishes.pop_front();
                }
                let (topic, ids) = (envelopes[0].topic(), Receipt::list_covered_ids(envelopes));
                self.publishes.push_back(Publish {
                    request,
                    topic,
                    ids,
                    receipts: BTreeMap::new(),
                });
                self.publishes.back_mut()
            }
            None => None,
        };
        if let Some(publish) = publish.filter(|_| directory.find_relay(&receipt.relay).is_some()) {
            publish.receipts.insert(receipt.relay, receipt);
            self.has_new_receipts = true;
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        if self.needs_listing { Some(Time::ZERO) } else { self.retry_time }
    }

    /// Reports the events that have become binding, and queues the due repetitions.
    pub fn advance(
        &mut self,
        store: &mut impl BindingStore,
        publisher: &mut Publisher,
        (directory, routes): (&Directory, &[Route]),
        now: Time,
    ) -> Result<(), Error> {
        if self.needs_listing || self.retry_time.is_some_and(|time| now >= time) {
            self.list_events(store)?;
        }
        let has_progress =
            std::mem::take(&mut self.has_new_receipts) && self.count_receipts(directory);
        self.commit_binding_events(store, directory)?;
        if self.unbound.is_empty() {
            (self.retry_time, self.retry_count) = (None, 0);
            return Ok(());
        }
        let is_reached = |id: &RelayId| routes.iter().any(|route| route.find_path(*id).is_some());
        let reached_relays =
            BTreeSet::from_iter(directory.relays.iter().map(|relay| relay.id).filter(is_reached));
        if has_progress || !reached_relays.is_subset(&self.reached_relays) {
            (self.retry_time, self.retry_count) = (None, 0);
        }
        self.reached_relays = reached_relays;
        if self.retry_time.take_if(|time| now >= *time).is_some() {
            self.repeat_publishes(publisher, directory, routes);
            self.retry_count = self.retry_count.saturating_add(1);
        }
        if self.retry_time.is_none() && !self.reached_relays.is_empty() {
            self.retry_time = Some(now + RETRY_BACKOFF.draw_delay(self.retry_count, &mut self.rng));
        }
        Ok(())
    }

    fn list_events(&mut self, store: &mut impl BindingStore) -> Result<(), Error> {
        let events = store.list_unbound_events()?;
        let mut previous = std::mem::take(&mut self.unbound);
        for event in events {
            let signers = previous.remove(&event.id).map(|(_, signers)| signers);
            if signers.is_none() {
                (self.retry_time, self.retry_count, self.has_new_receipts) = (None, 0, true);
            }
            self.unbound.insert(event.id, (event, signers.unwrap_or_default()));
        }
        self.needs_listing = false;
        Ok(())
    }

    /// Adds the valid receipts to the signers of the unbound events. Returns whether any is new.
    fn count_receipts(&mut self, directory: &Directory) -> bool {
        let mut has_progress = false;
        for Publish { topic, ids, receipts, .. } in &mut self.publishes {
            if receipts.is_empty() || !ids.iter().any(|id| self.unbound.contains_key(id)) {
                continue;
            }
            let placement = Placement::new(directory, get_partition(topic));
            for (relay, receipt) in std::mem::take(receipts) {
                if receipt.directory_version != Some(directory.version)
                    || !placement.replicas().contains(&relay)
                    || receipt.verify(ids).is_err()
                {
                    continue;
                }
                for id in ids.iter() {
                    let Some((_, signers)) = self.unbound.get_mut(id) else { continue };
                    if signers.directory_version != directory.version {
                        *signers =
                            Signers { directory_version: directory.version, ..Signers::default() };
                    }
                    has_progress |= signers.relays.insert(relay);
                }
            }
        }
        has_progress
    }

    fn commit_binding_events(
        &mut self,
        store: &mut impl BindingStore,
        directory: &Directory,
    ) -> Result<(), Error> {
        let quorum = Quorums::for_set_size(count_replicas(directory)).write;
        let binding = self.unbound.iter().filter(|(_, (_, signers))| {
            signers.directory_version == directory.version && signers.relays.len() >= quorum
        });
        let ids = Vec::from_iter(binding.map(|(id, _)| *id));
        if !ids.is_empty() {
            store.record_binding_events(&ids)?;
            ids.iter().for_each(|id| drop(self.unbound.remove(id)));
        }
        Ok(())
    }

    /// The connections take turns, because an edge can withhold receipts or reach only some replicas.
    fn repeat_publishes(&self, publisher: &mut Publisher, directory: &Directory, routes: &[Route]) {
        for (event, signers) in self.unbound.values().filter(|(event, _)| event.may_publish) {
            let placement = Placement::new(directory, get_partition(&event.topic));
            let has_signed = |id: &RelayId| {
                signers.directory_version == directory.version && signers.relays.contains(id)
            };
            let (signed, missing): (Vec<RelayId>, Vec<_>) =
                placement.replicas().iter().partition(|id| has_signed(id));
            let reachable_count =
                missing.iter().filter(|id| self.reached_relays.contains(id)).count();
            if signed.len() + reachable_count < placement.quorums().write {
                continue;
            }
            let is_useful =
                |route: &&Route| missing.iter().any(|id| route.find_path(*id).is_some());
            let route = routes.iter().filter(is_useful).cycle().nth(self.retry_count as usize);
            let relay = route.map(|route| route.relay);
            let repair = Repair { ids: Some(vec![event.id]), includes_orphans: true, relay };
            publisher.queue_repair(event.topic, Class::Control, event.epoch, repair);
        }
    }
}
