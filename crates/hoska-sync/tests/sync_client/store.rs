//! A store in memory that records what the client does to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use hoska_base::Error;
use hoska_group::{RevocationInbox, UserLog};
use hoska_sync::Time;
use hoska_sync::binding::{BindingStore, UnboundEvent};
use hoska_sync::store::{
    Changes, LookupOutcomes, Presence, Request, SyncStore, SyncTime, TopicInterest, TopicMode,
    Upload, UploadPosition, UploadReport,
};
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::frame::Refusal;
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Network, ShortId, SignedDirectory, Topic, WrapHint,
};

pub struct MemoryStore {
    /// Set by the world before each step.
    pub now: Time,
    pub is_disk_full: bool,
    /// A commit needs temporary space, so a nearly full disk refuses a longer one than this.
    pub max_commit_length: usize,
    /// Each event with the time at which it was stored.
    pub events: BTreeMap<EventId, (Envelope, Time)>,
    pub duplicate_count: usize,
    pub unsaved: BTreeMap<UploadPosition, Envelope>,
    pub unbound_events: BTreeMap<EventId, Envelope>,
    pub last_refusal: Option<Refusal>,
    pub refused_positions: BTreeSet<UploadPosition>,
    /// The most receipts that a report has had for each upload.
    pub receipt_counts: BTreeMap<UploadPosition, usize>,
    pub synced_topics: BTreeSet<Topic>,
    pub partial_topics: BTreeSet<Topic>,
    pub sync_times: BTreeMap<Topic, SyncTime>,
    pub resume_time: SyncTime,
    pub unopened_keys: Vec<EventId>,
    pub are_relays_unreachable: bool,
    pub groups_to_redial: BTreeSet<Topic>,
    pub redialed_groups: Option<BTreeSet<Topic>>,
    pub confirmed_topics: BTreeSet<Topic>,
    pub groups_with_drafts: BTreeSet<Topic>,
    pub topics: BTreeMap<Topic, TopicMode>,
    pub imported_topics: BTreeSet<Topic>,
    pub requests: Vec<Request>,
    /// The remaining backoff of a request that is never returned.
    pub backoff: Option<Duration>,
    pub expedite_count: usize,
    pub broadcasts: Vec<Vec<u8>>,
    network: Network,
    inbox: Topic,
    clock_time: SyncTime,
    buckets: BTreeMap<(Topic, Class, Epoch), (Digest, BTreeSet<EventId>)>,
    last_position: UploadPosition,
    changes: Changes,
}

impl MemoryStore {
    pub fn new(network: Network, inbox: Topic) -> Self {
        Self {
            now: Time::ZERO,
            is_disk_full: false,
            max_commit_length: usize::MAX,
            events: BTreeMap::new(),
            duplicate_count: 0,
            unsaved: BTreeMap::new(),
            unbound_events: BTreeMap::new(),
            last_refusal: None,
            refused_positions: BTreeSet::new(),
            receipt_counts: BTreeMap::new(),
            synced_topics: BTreeSet::new(),
            partial_topics: BTreeSet::new(),
            sync_times: BTreeMap::new(),
            resume_time: SyncTime::ZERO,
            unopened_keys: Vec::new(),
            are_relays_unreachable: false,
            groups_to_redial: BTreeSet::new(),
            redialed_groups: None,
            clock_time: SyncTime::ZERO,
            confirmed_topics: BTreeSet::new(),
            groups_with_drafts: BTreeSet::new(),
            topics: BTreeMap::new(),
            imported_topics: BTreeSet::new(),
            requests: Vec::new(),
            backoff: None,
            expedite_count: 0,
            broadcasts: Vec::new(),
            network,
            inbox,
            buckets: BTreeMap::new(),
            last_position: 0,
            changes: Changes::default(),
        }
    }

    pub fn set_topic(&mut self, topic: Topic, mode: TopicMode) {
        self.topics.insert(topic, mode);
        self.changes.has_new_interests = true;
    }

    pub fn record_user_activity(&mut self) {
        self.changes.has_user_activity = true;
    }

    /// Forgets that `topic` is confirmed, as the engine does after an exclusion.
    pub fn mark_stale(&mut self, topic: Topic) {
        self.confirmed_topics.remove(&topic);
        self.changes.stale_topics.insert(topic);
    }

    pub fn store_events(&mut self, envelopes: &[Envelope]) {
        for envelope in envelopes {
            let (id, header) = (envelope.id(), envelope.header());
            if self.events.contains_key(&id) {
                self.duplicate_count += 1;
                continue;
            }
            self.events.insert(id, (envelope.clone(), self.now));
            let bucket = self.buckets.entry((envelope.topic(), header.class, header.epoch));
            let (digest, ids) = bucket.or_default();
            *digest += id;
            ids.insert(id);
        }
    }

    /// Stores events of a subscribed topic, as from a file or a LAN peer.
    pub fn import_events(&mut self, envelopes: &[Envelope]) {
        self.store_events(envelopes);
        self.changes.has_new_interests |= self.imported_topics.insert(envelopes[0].topic());
        self.changes.imported_topics.insert(envelopes[0].topic());
    }

    /// Queues `events` as those of an exclusion.
    pub fn queue_exclusion(&mut self, events: &[Envelope]) {
        self.queue_uploads(events);
        self.unbound_events.extend(events.iter().map(|event| (event.id(), event.clone())));
        self.changes.has_unbound_events = true;
    }

    pub fn queue_uploads(&mut self, envelopes: &[Envelope]) {
        self.store_events(envelopes);
        for envelope in envelopes {
            self.last_position += 1;
            self.unsaved.insert(self.last_position, envelope.clone());
        }
        self.changes.has_new_uploads = true;
    }

    pub fn has_events(&self, envelopes: &[Envelope]) -> bool {
        envelopes.len() <= self.events.len()
            && envelopes.iter().all(|envelope| self.events.contains_key(&envelope.id()))
    }

    pub fn get_arrival_time(&self, envelope: &Envelope) -> Time {
        self.events[&envelope.id()].1
    }

    fn check_space(&self) -> Result<(), Error> {
        if self.is_disk_full {
            Err(Error::QuotaExceeded { name: "disk", limit: 0 })
        } else {
            Ok(())
        }
    }
}

impl BindingStore for MemoryStore {
    fn list_unbound_events(&mut self) -> Result<Vec<UnboundEvent>, Error> {
        let to_event = |(&id, event): (_, &Envelope)| {
            let may_publish = self.unsaved.values().all(|other| other.id() != id);
            UnboundEvent { id, topic: event.topic(), epoch: event.header().epoch, may_publish }
        };
        Ok(self.unbound_events.iter().map(to_event).collect())
    }

    fn record_binding_events(&mut self, ids: &[EventId]) -> Result<(), Error> {
        self.unbound_events.retain(|id, _| !ids.contains(id));
        Ok(())
    }
}

impl SyncStore for MemoryStore {
    fn get_network(&self) -> &Network {
        &self.network
    }

    fn get_inbox(&self) -> Topic {
        self.inbox
    }

    fn update_directory(&mut self, directory: SignedDirectory) -> Result<bool, Error> {
        let version = self.network.verify_directory().unwrap().version;
        let is_newer =
            directory.verify(&self.network.operator_key).is_ok_and(|it| it.version > version);
        if is_newer {
            self.network.directory = directory;
        }
        Ok(is_newer)
    }

    fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    fn list_topics(&mut self) -> Result<Vec<TopicInterest>, Error> {
        let to_interest = |(&topic, &mode)| TopicInterest {
            topic,
            mode,
            has_imports: mode == TopicMode::Forwarded || self.imported_topics.contains(&topic),
            wrap_hint: WrapHint([0; 4]),
            control_epochs: 0..=Epoch::MAX,
            message_epochs: Some(1..=Epoch::MAX),
        };
        Ok(self.topics.iter().map(to_interest).collect())
    }

    fn finish_forwarding(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.imported_topics.remove(&topic) {
            self.topics.remove(&topic);
        }
        self.changes.has_new_interests = true;
        Ok(())
    }

    fn get_first_imported_epoch(&mut self, _topic: Topic) -> Result<Epoch, Error> {
        Ok(0)
    }

    fn has_unexpired_import(&mut self, _: Topic, _: Class, _: Epoch) -> Result<bool, Error> {
        Ok(false)
    }

    fn filter_unlisted_epochs(
        &mut self,
        _topic: Topic,
        epochs: &[ExpiredEpoch],
    ) -> Result<Vec<ExpiredEpoch>, Error> {
        Ok(epochs.to_vec())
    }

    fn record_tombstones(
        &mut self,
        _topic: Topic,
        _page: &[Tombstone],
        _listed_epochs: &[ExpiredEpoch],
    ) -> Result<(), Error> {
        Ok(())
    }

    fn record_denied_events(&mut self, _ids: &[ShortId]) -> bool {
        false
    }

    fn record_expired(&mut self, _topic: Topic, _counts: &[(Epoch, u32)]) -> Result<(), Error> {
        Ok(())
    }

    fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        self.synced_topics.remove(&topic);
        self.synced_topics.extend(is_synced.then_some(topic));
    }

    fn set_control_partial(&mut self, topic: Topic, is_partial: bool) {
        match is_partial {
            true => self.partial_topics.insert(topic),
            false => self.partial_topics.remove(&topic),
        };
    }

    fn read_clock(&mut self) -> SyncTime {
        self.clock_time = self.now.max(self.clock_time + Duration::from_nanos(1));
        self.clock_time
    }

    fn get_resume_time(&self) -> SyncTime {
        self.resume_time
    }

    fn monitor_suspensions(&self) {}

    fn confirm_sync_time(&mut self, _: Topic, _: SyncTime) {}

    fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>) {
        self.sync_times.remove(&topic);
        self.sync_times.extend(time.map(|time| (topic, time)));
    }

    fn take_groups_to_redial(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.groups_to_redial)
    }

    fn set_redialed_groups(&mut self, groups: Option<BTreeSet<Topic>>) {
        self.redialed_groups = groups;
    }

    fn set_relays_unreachable(&mut self, are_unreachable: bool) {
        self.are_relays_unreachable = are_unreachable;
    }

    fn set_history_confirmed(&mut self, topic: Topic, is_confirmed: bool) {
        self.confirmed_topics.remove(&topic);
        self.confirmed_topics.extend(is_confirmed.then_some(topic));
    }

    fn get_groups_with_drafts(&self) -> &BTreeSet<Topic> {
        &self.groups_with_drafts
    }

    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        let buckets = self.buckets.range((topic, class, 0)..=(topic, class, Epoch::MAX));
        Ok(buckets.map(|((.., epoch), (digest, _))| (*epoch, *digest)).collect())
    }

    fn list_ids(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<Vec<EventId>, Error> {
        let bucket = self.buckets.get(&(topic, class, epoch));
        Ok(bucket.into_iter().flat_map(|(_, ids)| ids.iter().copied()).collect())
    }

    fn list_id_page(
        &mut self,
        bucket: (Topic, Class, Epoch),
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let ids = self.buckets.get(&bucket).into_iter().flat_map(|(_, ids)| ids.range(range));
        Ok(ids.take(max_count).copied().collect())
    }

    fn sort_by_arrival(&mut self, mut ids: Vec<EventId>) -> Result<Vec<EventId>, Error> {
        ids.sort_by_key(|id| self.events[id].1);
        Ok(ids)
    }

    fn filter_unknown(&mut self, mut ids: Vec<ShortId>) -> Result<Vec<ShortId>, Error> {
        ids.retain(|id| {
            let (first, last) = EventId::bound_prefix(&id.0);
            self.events.range(first..=last).next().is_none()
        });
        Ok(ids)
    }

    fn list_unopened_keys(&mut self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let is_in_topic = |id: &_| self.events.get(id).is_some_and(|it| it.0.topic() == topic);
        Ok(self.unopened_keys.iter().copied().filter(is_in_topic).collect())
    }

    fn list_presences(&mut self, ids: &[EventId]) -> Result<Vec<Presence>, Error> {
        let is_held = |envelope: &Envelope| {
            self.topics.get(&envelope.topic()) == Some(&TopicMode::Forwarded)
                || envelope.header().iter_dependencies().any(|id| !self.events.contains_key(&id))
        };
        let get_presence = |id| match self.events.get(id) {
            None => Presence::Absent,
            Some((envelope, _)) if is_held(envelope) => Presence::HeldImport,
            Some(_) => Presence::Settled,
        };
        Ok(ids.iter().map(get_presence).collect())
    }

    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>, Error> {
        Ok(ids.iter().filter_map(|id| Some(self.events.get(id)?.0.clone())).collect())
    }

    fn receive(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error> {
        if self.lacks_space(envelopes.iter().map(|envelope| envelope.bytes().len()).sum()) {
            return Err(Error::QuotaExceeded { name: "disk", limit: 0 });
        }
        self.store_events(&envelopes);
        Ok(())
    }

    fn lacks_space(&self, length: usize) -> bool {
        self.is_disk_full || length > self.max_commit_length
    }

    fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        let mut length = 0;
        let uploads = (self.unsaved.range(after + 1..))
            .filter(|(_, envelope)| envelope.header().class == class)
            .take_while(|(_, envelope)| {
                let has_room = length < max_bytes;
                length += envelope.bytes().len();
                has_room
            })
            .map(|(&position, envelope)| Upload { position, envelope: envelope.clone() });
        Ok(uploads.take(max_count).collect())
    }

    fn filter_unqueued(&mut self, mut ids: Vec<EventId>) -> Result<Vec<EventId>, Error> {
        let queued_ids = BTreeSet::from_iter(self.unsaved.values().map(Envelope::id));
        ids.retain(|id| !queued_ids.contains(id));
        Ok(ids)
    }

    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<(), Error> {
        self.check_space()?;
        for report in reports {
            self.refused_positions
                .extend(report.positions.iter().filter(|_| report.refusal.is_some()));
            self.last_refusal = report.refusal.clone().or(self.last_refusal.take());
            for &position in &report.positions {
                let count = self.receipt_counts.entry(position).or_default();
                *count = report.relays.len().max(*count);
            }
            if report.relays.len() >= 2 {
                for position in &report.positions {
                    self.unsaved.remove(position);
                }
            }
        }
        Ok(())
    }

    fn get_request_delay(&self) -> Option<Duration> {
        (!self.requests.is_empty()).then_some(Duration::ZERO).or(self.backoff)
    }

    fn request_events(&mut self, topic: Topic, ids: &[EventId]) -> Result<(), Error> {
        self.requests.push(Request::Fetch { topic, ids: ids.to_vec(), attempt: 0 });
        Ok(())
    }

    fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error> {
        self.backoff = self.backoff.and_then(|backoff| backoff.checked_sub(elapsed));
        Ok(std::mem::take(&mut self.requests))
    }

    fn expedite_requests(&mut self) -> Result<(), Error> {
        self.expedite_count += 1;
        Ok(())
    }

    fn list_unchecked_users(&mut self) -> Result<Vec<RevocationInbox>, Error> {
        Ok(Vec::new())
    }

    fn record_revocations(&mut self, _: &[UserLog]) -> Result<(), Error> {
        self.check_space()
    }

    fn finish_lookups(&mut self, _: &LookupOutcomes) -> Result<(), Error> {
        self.check_space()
    }

    fn update_repeated_lookups(
        &mut self,
        _: &[RevocationInbox],
        _: &[hoska_group::UserId],
    ) -> Result<(), Error> {
        self.check_space()
    }

    fn handle_broadcast(&mut self, _topic: Topic, payload: &[u8]) -> Result<(), Error> {
        self.broadcasts.push(payload.to_vec());
        Ok(())
    }
}
