//! The state and the caches that outlast a transaction.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use hoska_group::{Contact, DeviceId, DeviceSecrets, RecoveryInbox, SiblingInbox, SyncProgress};
use hoska_wire::{EventId, ShortId, Topic};
use lru::LruCache;

use crate::Environment;
use crate::groups::merge_schedule::MergeSchedule;
use crate::ingest::repair::AnswerLog;
use crate::membership::batches::ChangeBatches;
use crate::membership::review_delays::ReviewDelays;
use crate::outbox::uploads::SaveConditions;
use crate::sealing::evidence::{RatificationWaits, SyncEvidence};
use crate::sync_clock::SyncClock;
use hoska_sync::store::{Changes, SyncTime};

const MAX_DENIED_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// What an engine keeps between transactions. Everything durable in it is also in the store.
pub struct Memory {
    pub environment: Environment,
    pub secrets: DeviceSecrets,
    /// The user's name and log, once the device is linked.
    pub contact: Option<Arc<Contact>>,
    /// Set while the device looks for its user's groups after a recovery.
    pub recovery_inbox: Option<RecoveryInbox>,
    pub merge_schedule: MergeSchedule,
    pub change_batches: ChangeBatches,
    pub review_delays: ReviewDelays,
    /// This device's last key of each group and when it was made, if its upload started at once.
    pub live_keys: BTreeMap<Topic, (EventId, SyncTime)>,
    /// Other users' devices that were sent the current version of the user's log, by group.
    pub log_delegates: BTreeSet<(Topic, DeviceId)>,
    /// Groups that may have drafts to seal or a rotation to make once they are synced.
    pub groups_with_work: BTreeSet<Topic>,
    /// The cursor of the round robin over `groups_with_work`. A failed transaction advances it too.
    pub last_work_topic: Option<Topic>,
    /// Groups whose review continues once they are in `confirmed_topics`.
    pub groups_awaiting_history: BTreeSet<Topic>,
    /// When their reviews make provisional cutoffs instead.
    pub history_deadlines: BTreeMap<Topic, SyncTime>,
    /// When their restored drafts fail instead.
    pub restored_draft_deadlines: BTreeMap<Topic, SyncTime>,
    /// Groups with a member for whose sealed grant no lookup has ended.
    pub groups_awaiting_lookups: BTreeSet<Topic>,
    /// When the last lookup for a grant of this device has ended, by group.
    pub lookup_times: BTreeMap<Topic, SyncTime>,
    /// False only if `unconfirmed_grants` is empty, which saves each commit its queries.
    pub may_have_unconfirmed_grants: bool,
    /// False only if `undelivered_exclusions` is empty and every row of `pending_exclusions` is listed.
    pub may_have_undelivered_exclusions: bool,
    /// The inboxes of the devices that queued grants and links admit, by group.
    pub invitee_inboxes: BTreeMap<Topic, BTreeSet<Topic>>,
    pub synced_topics: BTreeSet<Topic>,
    /// Those of them that only a read quorum has synced.
    pub partial_topics: BTreeSet<Topic>,
    /// The device has the control events that were saved before these times.
    pub sync_times: BTreeMap<Topic, SyncTime>,
    pub sync_evidence: SyncEvidence,
    pub ratification_waits: RatificationWaits,
    pub sync_clock: SyncClock,
    pub are_relays_unreachable: bool,
    /// If set, LAN peers stand in for relays in these groups only.
    pub redialed_groups: Option<BTreeSet<Topic>>,
    /// See [`Self::restart_redial`].
    pub groups_to_redial: BTreeSet<Topic>,
    /// The groups whose redials have failed in this outage, since the latest call that waits for that. A
    /// LAN peer can end a group's work, and with it its entry in `redialed_groups`, before the call polls.
    pub groups_redialed_for_calls: BTreeSet<Topic>,
    /// The groups with work from before the latest export's call that no export has done since.
    pub groups_awaited_by_export: BTreeSet<Topic>,
    /// Set during [`crate::Engine::run_with_sync_check`].
    pub has_sync_check: bool,
    /// The followed topics that [`Self::is_synced`] has found outdated.
    pub outdated_topics: RefCell<BTreeSet<Topic>>,
    /// The topics of which the device has every event that relays had saved when it compared.
    pub confirmed_topics: BTreeSet<Topic>,
    /// Like `sync_times`, for other devices on a LAN instead of relays.
    pub peer_synced_topics: BTreeMap<Topic, SyncTime>,
    /// The connected time until groups that need a rotation or review become work.
    pub rotation_delay: Option<Duration>,
    /// The connected time until the gate has a root to request.
    pub request_delay: Option<Duration>,
    /// The connected time until the next timeout of an unconfirmed grant.
    pub confirmation_delay: Option<Duration>,
    pub answer_log: AnswerLog,
    /// See [`hoska_sync::store::SyncStore::record_denied_events`].
    pub denied_ids: LruCache<ShortId, ()>,
    /// Whether the caller is the LAN protocol, from which no import is withheld.
    pub is_serving_peers: bool,
    /// Whether the WAL may still have a secret that the open transaction has overwritten.
    pub has_erased_secret: bool,
    pub changes: Changes,
}

impl Memory {
    pub fn new(environment: Environment, secrets: DeviceSecrets, contact: Option<Contact>) -> Self {
        let mut denied_ids = LruCache::unbounded();
        denied_ids.resize(MAX_DENIED_COUNT);
        Self {
            environment,
            secrets,
            contact: contact.map(Arc::new),
            recovery_inbox: None,
            merge_schedule: MergeSchedule::default(),
            change_batches: ChangeBatches::default(),
            review_delays: ReviewDelays::default(),
            live_keys: BTreeMap::new(),
            log_delegates: BTreeSet::new(),
            groups_with_work: BTreeSet::new(),
            last_work_topic: None,
            groups_awaiting_history: BTreeSet::new(),
            history_deadlines: BTreeMap::new(),
            restored_draft_deadlines: BTreeMap::new(),
            groups_awaiting_lookups: BTreeSet::new(),
            lookup_times: BTreeMap::new(),
            may_have_unconfirmed_grants: true,
            may_have_undelivered_exclusions: true,
            invitee_inboxes: BTreeMap::new(),
            synced_topics: BTreeSet::new(),
            partial_topics: BTreeSet::new(),
            confirmed_topics: BTreeSet::new(),
            sync_times: BTreeMap::new(),
            sync_evidence: SyncEvidence::default(),
            ratification_waits: RatificationWaits::default(),
            sync_clock: SyncClock::default(),
            are_relays_unreachable: false,
            redialed_groups: None,
            groups_to_redial: BTreeSet::new(),
            groups_awaited_by_export: BTreeSet::new(),
            groups_redialed_for_calls: BTreeSet::new(),
            has_sync_check: false,
            outdated_topics: RefCell::default(),
            peer_synced_topics: BTreeMap::new(),
            rotation_delay: None,
            request_delay: None,
            confirmation_delay: None,
            answer_log: AnswerLog::default(),
            denied_ids,
            is_serving_peers: false,
            has_erased_secret: false,
            changes: Changes::default(),
        }
    }

    /// Forgets what a transaction that was rolled back may have changed.
    pub fn clear_caches(&mut self) {
        self.log_delegates.clear();
        self.answer_log.clear();
    }

    pub fn get_save_conditions(&self) -> SaveConditions<'_> {
        SaveConditions {
            unix_seconds: self.environment.get_unix_seconds(),
            confirmed_topics: &self.confirmed_topics,
        }
    }

    pub fn is_recovery_inbox(&self, topic: Topic) -> bool {
        self.recovery_inbox.as_ref().is_some_and(|inbox| inbox.topic() == topic)
    }

    pub fn is_sibling_inbox(&self, topic: Topic) -> bool {
        self.contact.as_ref().is_some_and(|own| SiblingInbox::new(&own.log).topic() == topic)
    }

    pub fn get_inbox(&self) -> Topic {
        self.secrets.id().derive_inbox_topic()
    }

    pub fn is_revoked(&self) -> bool {
        self.contact.as_ref().is_some_and(|contact| !contact.log.is_live(self.secrets.id()))
    }

    /// Returns whether the device has caught up with its inbox at relays that still respond.
    pub fn is_connected(&self) -> bool {
        self.synced_topics.contains(&self.get_inbox())
    }

    /// Returns this device's last key of `topic` if it is recent and was uploaded at once. The authors of
    /// concurrent keys are then probably connected too.
    pub fn find_live_key(&self, topic: Topic) -> Option<EventId> {
        let &(key_id, time) = self.live_keys.get(&topic)?;
        (time >= self.sync_clock.get_min_sync_time()).then_some(key_id)
    }

    /// Returns how much of `topic` is known to be what relays have.
    pub fn get_sync_progress(&self, topic: Topic) -> SyncProgress {
        if !self.synced_topics.contains(&topic) || !self.synced_topics.contains(&self.get_inbox()) {
            SyncProgress::FilesOnly
        } else if self.confirmed_topics.contains(&topic) {
            SyncProgress::Messages
        } else {
            SyncProgress::Control
        }
    }

    /// Each transaction starts with a reading, so [`Self::is_synced`] does not expire within one.
    /// No lookup outlasts an outage, during which the inbox is not synced.
    pub fn advance_clock(&mut self) -> SyncTime {
        if !self.lookup_times.is_empty() && !self.synced_topics.contains(&self.get_inbox()) {
            self.lookup_times.clear();
        }
        self.sync_clock.advance((self.environment.clock)())
    }

    /// Returns whether a message sealed now would reflect every reachable removal in `topic`. Work
    /// that waits for it must be in `groups_with_work`, because only those groups are kept synced.
    pub fn is_synced(&self, topic: Topic) -> bool {
        let min_time = self.sync_clock.get_min_sync_time();
        let is_synced = (self.follows_relays(topic)
            && self.covers_group(&self.sync_times, topic, min_time))
            || (self.has_peer_source(topic, min_time) && self.has_failed_redial(topic));
        if !is_synced && self.is_followed(topic) {
            self.outdated_topics.borrow_mut().insert(topic);
        }
        is_synced
    }

    /// Like [`Self::is_synced`], by the evidence of relays alone.
    pub fn has_confirmed_sync(&self, topic: Topic) -> bool {
        let min_time = self.sync_clock.get_min_sync_time();
        let is_confirmed = |topic| self.sync_evidence.is_confirmed_since(topic, min_time);
        self.follows_relays(topic) && is_confirmed(topic) && is_confirmed(self.get_inbox())
    }

    /// Returns whether relays are unreachable, also for the attempts since `topic` has had work.
    pub fn has_failed_redial(&self, topic: Topic) -> bool {
        self.are_relays_unreachable
            && self.redialed_groups.as_ref().is_none_or(|groups| groups.contains(&topic))
    }

    /// Makes `topic` wait for new attempts to reach relays. Those for its earlier work do not show
    /// whether the uplink has returned since.
    pub fn restart_redial(&mut self, topic: Topic) {
        if let Some(groups) = &mut self.redialed_groups {
            groups.remove(&topic);
            self.groups_to_redial.insert(topic);
        }
    }

    /// Returns the next synced group of `groups_with_work`, in turn.
    pub fn select_group_for_work(&mut self) -> Option<Topic> {
        let start = self.last_work_topic.map_or(Bound::Unbounded, Bound::Excluded);
        let later_groups = self.groups_with_work.range((start, Bound::Unbounded));
        let mut groups = later_groups.chain(&self.groups_with_work).copied();
        self.last_work_topic = groups.find(|&topic| self.is_synced(topic));
        self.last_work_topic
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
        self.are_relays_unreachable && self.covers_group(&self.peer_synced_topics, topic, min_time)
    }

    fn covers_group(
        &self,
        times: &BTreeMap<Topic, SyncTime>,
        topic: Topic,
        min_time: SyncTime,
    ) -> bool {
        let is_covered = |topic| times.get(&topic).is_some_and(|time| *time >= min_time);
        is_covered(topic) && is_covered(self.get_inbox())
    }
}
