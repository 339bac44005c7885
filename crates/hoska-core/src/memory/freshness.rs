//! How current the device's copy of each topic is. The sync protocols report it, and sealing reads it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::SystemTime;

use hoska_group::SyncProgress;
use hoska_sync::store::SyncTime;
use hoska_wire::{EventId, ShortId, Topic};
use lru::LruCache;

use crate::environment::Environment;
use crate::memory::evidence::SyncEvidence;
use crate::memory::redials::Redials;
use crate::outbox::uploads::SaveConditions;
use crate::sync_clock::SyncClock;

const MAX_DENIED_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

pub struct Freshness {
    inbox: Topic,
    clock: SyncClock,
    evidence: SyncEvidence,
    /// The topics whose control events the device has caught up with.
    synced_topics: BTreeSet<Topic>,
    /// Those of them that only a read quorum has synced.
    partial_topics: BTreeSet<Topic>,
    /// The topics of which the device has every event that relays had saved when it compared.
    confirmed_topics: BTreeSet<Topic>,
    /// The device has the control events that were saved before these times.
    sync_times: BTreeMap<Topic, SyncTime>,
    /// Like `sync_times`, for other devices on a LAN instead of relays.
    peer_synced_topics: BTreeMap<Topic, SyncTime>,
    /// The followed topics that [`Self::is_synced`] has found outdated.
    outdated_topics: RefCell<BTreeSet<Topic>>,
    /// Groups with a member for whose sealed grant no lookup has ended.
    groups_awaiting_lookups: BTreeSet<Topic>,
    /// When the last lookup for a grant of this device has ended, by group.
    lookup_times: BTreeMap<Topic, SyncTime>,
    /// This device's last key of each group and when it was made, if its upload started at once.
    live_keys: BTreeMap<Topic, (EventId, SyncTime)>,
    /// See [`hoska_sync::store::SyncStore::record_denied_events`].
    denied_ids: LruCache<ShortId, ()>,
    redials: Redials,
}

impl Freshness {
    pub(super) fn new(inbox: Topic) -> Self {
        let mut denied_ids = LruCache::unbounded();
        denied_ids.resize(MAX_DENIED_COUNT);
        Self {
            inbox,
            clock: SyncClock::default(),
            evidence: SyncEvidence::default(),
            synced_topics: BTreeSet::new(),
            partial_topics: BTreeSet::new(),
            confirmed_topics: BTreeSet::new(),
            sync_times: BTreeMap::new(),
            peer_synced_topics: BTreeMap::new(),
            outdated_topics: RefCell::default(),
            groups_awaiting_lookups: BTreeSet::new(),
            lookup_times: BTreeMap::new(),
            live_keys: BTreeMap::new(),
            denied_ids,
            redials: Redials::default(),
        }
    }

    pub fn clock(&self) -> &SyncClock {
        &self.clock
    }

    pub fn clock_mut(&mut self) -> &mut SyncClock {
        &mut self.clock
    }

    pub fn evidence(&self) -> &SyncEvidence {
        &self.evidence
    }

    pub fn evidence_mut(&mut self) -> &mut SyncEvidence {
        &mut self.evidence
    }

    pub fn redials(&self) -> &Redials {
        &self.redials
    }

    pub fn redials_mut(&mut self) -> &mut Redials {
        &mut self.redials
    }

    /// Each transaction starts with a reading, so [`Self::is_synced`] does not expire within one.
    /// No lookup outlasts an outage, during which the inbox is not synced.
    pub(super) fn advance_clock(&mut self, wall_time: SystemTime) -> SyncTime {
        if !self.lookup_times.is_empty() && !self.is_connected() {
            self.lookup_times.clear();
        }
        self.clock.advance(wall_time)
    }

    pub fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        update_set(&mut self.synced_topics, topic, is_synced);
    }

    /// Returns whether that has changed anything.
    pub fn set_control_partial(&mut self, topic: Topic, is_partial: bool) -> bool {
        update_set(&mut self.partial_topics, topic, is_partial)
    }

    pub fn set_history_confirmed(&mut self, topic: Topic, is_confirmed: bool) {
        update_set(&mut self.confirmed_topics, topic, is_confirmed);
    }

    pub fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>) {
        match time {
            Some(time) => _ = self.sync_times.insert(topic, time),
            None => {
                self.sync_times.remove(&topic);
                self.evidence.discard_confirmation(topic);
            }
        }
    }

    pub fn set_peer_synced_topics(&mut self, topics: BTreeMap<Topic, SyncTime>) {
        self.peer_synced_topics = topics;
    }

    pub fn is_control_synced(&self, topic: Topic) -> bool {
        self.synced_topics.contains(&topic)
    }

    pub fn is_control_partial(&self, topic: Topic) -> bool {
        self.partial_topics.contains(&topic)
    }

    pub fn is_history_confirmed(&self, topic: Topic) -> bool {
        self.confirmed_topics.contains(&topic)
    }

    pub fn is_peer_synced(&self, topic: Topic) -> bool {
        self.peer_synced_topics.contains_key(&topic)
    }

    pub fn take_outdated_topics(&mut self) -> BTreeSet<Topic> {
        self.outdated_topics.take()
    }

    pub fn get_save_conditions(&self, environment: &Environment) -> SaveConditions<'_> {
        SaveConditions {
            unix_seconds: environment.get_unix_seconds(),
            confirmed_topics: &self.confirmed_topics,
        }
    }

    pub fn get_lookup_waits(&self) -> &BTreeSet<Topic> {
        &self.groups_awaiting_lookups
    }

    /// Keeps the groups `topics` from counting as synced with relays.
    pub fn add_lookup_waits(&mut self, topics: impl IntoIterator<Item = Topic>) {
        self.groups_awaiting_lookups.extend(topics);
    }

    pub fn clear_lookup_waits(&mut self) {
        self.groups_awaiting_lookups.clear();
    }

    pub fn record_lookup_time(&mut self, topic: Topic) {
        self.lookup_times.insert(topic, self.clock.get_time());
    }

    pub fn has_recent_lookup(&self, topic: Topic) -> bool {
        self.lookup_times.get(&topic).is_some_and(|time| *time >= self.clock.get_min_sync_time())
    }

    /// Records this device's new key of `topic`. `needs_sync` is true if its upload waits for one.
    pub fn record_own_key(&mut self, topic: Topic, key_id: EventId, needs_sync: bool) {
        match self.is_connected() && !needs_sync {
            true => self.live_keys.insert(topic, (key_id, self.clock.get_time())),
            false => self.live_keys.remove(&topic),
        };
    }

    /// Like [`Self::find_live_key`], at any age.
    pub fn find_uploaded_key(&self, topic: Topic) -> Option<EventId> {
        self.live_keys.get(&topic).map(|&(key_id, _)| key_id)
    }

    /// Returns true if any of `ids` is new.
    pub fn record_denied_events(&mut self, ids: &[ShortId]) -> bool {
        ids.iter().filter(|&&id| self.denied_ids.put(id, ()).is_none()).count() > 0
    }

    pub fn is_denied(&self, id: EventId) -> bool {
        self.denied_ids.contains(&id.to_short())
    }

    /// Returns whether the device has caught up with its inbox at relays that still respond.
    pub fn is_connected(&self) -> bool {
        self.synced_topics.contains(&self.inbox)
    }

    /// Returns this device's last key of `topic` if it is recent and was uploaded at once. The authors of
    /// concurrent keys are then probably connected too.
    pub fn find_live_key(&self, topic: Topic) -> Option<EventId> {
        let &(key_id, time) = self.live_keys.get(&topic)?;
        (time >= self.clock.get_min_sync_time()).then_some(key_id)
    }

    /// Returns how much of `topic` is known to be what relays have.
    pub fn get_sync_progress(&self, topic: Topic) -> SyncProgress {
        if !self.synced_topics.contains(&topic) || !self.synced_topics.contains(&self.inbox) {
            SyncProgress::FilesOnly
        } else if self.confirmed_topics.contains(&topic) {
            SyncProgress::Messages
        } else {
            SyncProgress::Control
        }
    }

    /// Returns whether a message sealed now would reflect every reachable removal in `topic`. Work
    /// that waits for it must be in the `WorkQueue`, because only those groups are kept synced.
    pub fn is_synced(&self, topic: Topic) -> bool {
        let min_time = self.clock.get_min_sync_time();
        let is_synced = (self.follows_relays(topic)
            && self.covers_group(&self.sync_times, topic, min_time))
            || (self.has_peer_source(topic, min_time) && self.redials.has_failed_redial(topic));
        if !is_synced && self.is_followed(topic) {
            self.outdated_topics.borrow_mut().insert(topic);
        }
        is_synced
    }

    /// Like [`Self::is_synced`], by the evidence of relays alone.
    pub fn has_confirmed_sync(&self, topic: Topic) -> bool {
        let min_time = self.clock.get_min_sync_time();
        let is_confirmed = |topic| self.evidence.is_confirmed_since(topic, min_time);
        self.follows_relays(topic) && is_confirmed(topic) && is_confirmed(self.inbox)
    }

    /// Returns whether the device has caught up with `topic`, so that new work would soon be synced.
    pub fn is_followed(&self, topic: Topic) -> bool {
        self.follows_relays(topic) || self.has_peer_source(topic, SyncTime::ZERO)
    }

    fn follows_relays(&self, topic: Topic) -> bool {
        self.get_sync_progress(topic) != SyncProgress::FilesOnly
            && !self.groups_awaiting_lookups.contains(&topic)
    }

    fn has_peer_source(&self, topic: Topic, min_time: SyncTime) -> bool {
        self.redials.are_relays_unreachable()
            && self.covers_group(&self.peer_synced_topics, topic, min_time)
    }

    fn covers_group(
        &self,
        times: &BTreeMap<Topic, SyncTime>,
        topic: Topic,
        min_time: SyncTime,
    ) -> bool {
        let is_covered = |topic| times.get(&topic).is_some_and(|time| *time >= min_time);
        is_covered(topic) && is_covered(self.inbox)
    }
}

/// Returns whether `topics` has changed.
fn update_set(topics: &mut BTreeSet<Topic>, topic: Topic, is_included: bool) -> bool {
    if is_included { topics.insert(topic) } else { topics.remove(&topic) }
}
