//! Tells the store since when it has every binding control event of a topic.
//!
//! A live stream proves nothing: it can lag by any time, and resume after an outage with old frames.
//! The evidence is normally a [lease](crate::leases). A draft that finds none, as after a gap or
//! without a quorum, starts rounds. See `journal/bugs/synced-state-survives-a-gap.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{Class, Topic};

use crate::Time;
use crate::confirmations::get_fallback_timeout;
use crate::link::MIN_TIMEOUT;
use crate::links::Links;
use crate::path::Path;
use crate::reconciler::Reconciler;
use crate::store::{MAX_SYNC_AGE, SyncStore, SyncTime};

/// While one topic blocks drafts, the others are compared from this age on, so that the times for
/// which a group and the inbox are current overlap.
const REFRESH_AGE: Duration = MAX_SYNC_AGE.checked_div(2).unwrap();
/// How long a relay that keeps its connection alive may leave a comparison unanswered, before the
/// others stand in for it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

/// On a link with a queue, a response can take this many round trips if TCP has to repeat a packet.
pub(super) const LOSSY_ROUND_TRIP_COUNT: u32 = 4;

/// A relay that owes a frame and has sent no byte for this long counts as unreachable.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the earliest start of a round that a topic with drafts need not repeat.
pub(super) fn read_min_start_time(store: &mut impl SyncStore) -> SyncTime {
    store.read_clock().saturating_sub(REFRESH_AGE).max(store.get_resume_time())
}

#[derive(Default)]
pub(super) struct Freshness {
    /// Leases and rounds from earlier count for nothing.
    gap_time: SyncTime,
    /// The store's at the latest step.
    resume_time: SyncTime,
    /// What the store has been told.
    sync_times: BTreeMap<Topic, SyncTime>,
    refreshes: BTreeMap<Topic, Refresh>,
    /// When the first of the awaited topics expires, if all of them allow sealing.
    expiry_time: Option<Time>,
    /// The topics whose latest round has confirmed nothing.
    fallbacks: BTreeMap<Topic, Fallback>,
    /// The paths that have exceeded [`ANSWER_TIMEOUT`], until they finish a round.
    timed_out_paths: BTreeSet<(Topic, Path)>,
    /// Whether all paths of a topic have, and no round has finished since.
    pub is_unanswered: bool,
}

/// The rounds that drafts wait for.
struct Refresh {
    /// The earliest start of a round that counts.
    min_time: SyncTime,
    start_time: Time,
    deadline: Time,
    /// Whether a lost connection has restarted the fallback.
    has_redialed: bool,
}

/// Replaces a confirmation by rounds on every path that the device has.
struct Fallback {
    /// From when all paths are compared at once.
    start_time: Time,
    /// Until when the device may still reach further relays.
    end_time: Time,
}

impl Fallback {
    fn new(timeout: Duration, now: Time) -> Self {
        Self { start_time: now + timeout / 2, end_time: now + timeout }
    }
}

impl Freshness {
    pub fn gap_time(&self) -> SyncTime {
        self.gap_time
    }

    /// Discards all rounds so far, because the device may have missed events.
    pub fn record_gap(&mut self, store: &mut impl SyncStore) {
        let old = std::mem::replace(self, Self { gap_time: store.read_clock(), ..Self::default() });
        old.sync_times.into_keys().for_each(|topic| store.set_sync_time(topic, None));
    }

    /// Forgets a topic that is no longer subscribed, or whose rounds have been discarded.
    pub fn reset_topic(&mut self, store: &mut impl SyncStore, topic: Topic) {
        self.sync_times.remove(&topic);
        self.fallbacks.remove(&topic);
        store.set_sync_time(topic, None);
    }

    /// Records a committed round of the control events of a subscribed topic. Without a
    /// `confirmation_time`, the device dials further relays for `fallback_timeout`. That does not start
    /// while a lease lasts, which lets the device delay the replacement of a relay.
    pub fn record_round(
        &mut self,
        store: &mut impl SyncStore,
        (topic, path): (Topic, Path),
        confirmation_time: Option<SyncTime>,
        fallback_timeout: Duration,
        now: Time,
    ) {
        self.timed_out_paths.remove(&(topic, path));
        self.is_unanswered = false;
        if let Some(time) = confirmation_time {
            self.record_confirmation(store, topic, time);
        } else if self.find_remaining_time(store, [&topic]).is_none() {
            self.fallbacks.entry(topic).or_insert(Fallback::new(fallback_timeout, now));
        }
    }

    /// Records that the store has every control event of `topic` that was binding before `time`.
    pub fn record_confirmation(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        time: SyncTime,
    ) {
        self.fallbacks.remove(&topic);
        self.record_sync_time(store, topic, time);
        if time >= self.gap_time {
            store.confirm_sync_time(topic, time);
        }
    }

    /// Gives the device another `timeout` to reach further relays.
    pub fn restart_fallbacks(&mut self, timeout: Duration, now: Time) {
        self.fallbacks.values_mut().for_each(|fallback| *fallback = Fallback::new(timeout, now));
    }

    /// Gives the device `timeout` to redial a relay that was responsive until its connection closed.
    /// Drafts wait for that once, so a relay that keeps closing connections cannot block them.
    pub fn record_lost_connection(&mut self, timeout: Duration, now: Time) {
        for (topic, fallback) in &mut self.fallbacks {
            let refresh = self.refreshes.get_mut(topic);
            if refresh.is_none_or(|refresh| !std::mem::replace(&mut refresh.has_redialed, true)) {
                fallback.end_time = fallback.end_time.max(now + timeout);
            }
        }
    }

    /// Forgets which relays have failed to answer if the device has been suspended since, because they
    /// may be reachable now. Returns whether there were any.
    pub fn follow_suspension(
        &mut self,
        store: &impl SyncStore,
        timeout: Duration,
        now: Time,
    ) -> bool {
        let resume_time = store.get_resume_time();
        let has_resumed = std::mem::replace(&mut self.resume_time, resume_time) < resume_time;
        if self.timed_out_paths.is_empty() && self.fallbacks.values().all(|it| now < it.start_time)
        {
            return false;
        }
        store.monitor_suspensions();
        if has_resumed {
            self.restart_fallbacks(timeout, now);
            self.refreshes.clear();
            self.timed_out_paths.clear();
            self.is_unanswered = false;
        }
        has_resumed
    }

    /// Makes the unconfirmed topics wait for a new connection, whose relay may have a removal.
    pub fn revoke_fallbacks(&mut self, store: &mut impl SyncStore, now: Time) {
        for (topic, fallback) in &self.fallbacks {
            if now >= fallback.start_time && self.sync_times.remove(topic).is_some() {
                store.set_sync_time(*topic, None);
            }
        }
    }

    /// Starts the rounds that `awaited_topics` need, and applies the fallbacks that are complete.
    pub fn advance(
        &mut self,
        store: &mut impl SyncStore,
        reconciler: &mut Reconciler,
        links: &Links,
        awaited_topics: &BTreeSet<Topic>,
        now: Time,
    ) {
        let min_time = read_min_start_time(store).max(self.gap_time);
        self.refreshes.retain(|topic, _| awaited_topics.contains(topic));
        self.timed_out_paths.retain(|(_, path)| links.get(path.connection).is_some());
        let deadline = now + ANSWER_TIMEOUT + links.get_queue_delay() * LOSSY_ROUND_TRIP_COUNT;
        let mut exhaustive_topics = BTreeSet::new();
        self.expiry_time = self.find_remaining_time(store, awaited_topics).map(|time| now + time);
        for &topic in awaited_topics {
            if self.sync_times.get(&topic).is_some_and(|time| *time >= min_time)
                || (self.expiry_time.is_some() && !self.refreshes.contains_key(&topic))
            {
                continue;
            }
            let start_refresh =
                || Refresh { min_time, start_time: now, deadline, has_redialed: false };
            let refresh = self.refreshes.entry(topic).or_insert_with(start_refresh);
            reconciler.discard_control_rounds(topic, refresh.min_time);
            let is_downloading = reconciler.is_downloading(topic, Class::Control);
            if is_downloading || links.is_overloaded(now) {
                refresh.deadline = deadline;
            } else if now >= refresh.deadline {
                let paths = reconciler.list_uncompared_paths(topic);
                self.timed_out_paths.extend(paths.into_iter().map(|path| (topic, path)));
                self.is_unanswered |= reconciler.list_latest_rounds(topic).is_empty();
                *refresh = start_refresh();
                reconciler.discard_control_rounds(topic, min_time);
            }
            // The remaining rounds may have ended while the discarded ones still confirmed the topic.
            if !self.fallbacks.contains_key(&topic)
                && let Some(link) =
                    reconciler.list_latest_rounds(topic).into_keys().find_map(|id| links.get(id))
            {
                let timeout = get_fallback_timeout(link.get_bounded_round_trip());
                self.fallbacks.insert(topic, Fallback::new(timeout, now));
            }
            let Some(fallback) = self.fallbacks.get(&topic) else { continue };
            exhaustive_topics.extend((now >= fallback.start_time).then_some(topic));
            if now >= fallback.end_time
                && !reconciler.is_downloading_controls(topic)
                && let Some(time) = self.find_fallback_time(reconciler, links, topic, now)
            {
                self.record_sync_time(store, topic, time);
                if time < min_time {
                    reconciler.discard_control_rounds(topic, min_time);
                }
            }
        }
        reconciler.set_exhaustive_topics(exhaustive_topics);
    }

    /// Returns since when drafts have been waiting for rounds.
    pub fn get_request_time(&self) -> Option<Time> {
        self.refreshes.values().map(|refresh| refresh.start_time).min()
    }

    /// Returns whether drafts have waited so long that a further relay may confirm their group sooner.
    pub fn is_delayed(&self, now: Time) -> bool {
        self.get_request_time().is_some_and(|time| now >= time + MIN_TIMEOUT)
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let times = self.refreshes.iter().flat_map(|(topic, refresh)| {
            let fallback = self.fallbacks.get(topic).into_iter();
            fallback
                .flat_map(|it| [it.start_time, it.end_time])
                .chain([refresh.start_time + PROGRESS_TIMEOUT, refresh.deadline])
        });
        times.chain(self.expiry_time).filter(|time| *time > now).min()
    }

    /// Returns for how much longer all `topics` allow sealing, unless one does not.
    fn find_remaining_time<'a>(
        &self,
        store: &mut impl SyncStore,
        topics: impl IntoIterator<Item = &'a Topic>,
    ) -> Option<Duration> {
        let oldest_time = *topics.into_iter().map(|topic| self.sync_times.get(topic)).min()??;
        let remaining_time = (oldest_time + MAX_SYNC_AGE).checked_sub(store.read_clock());
        remaining_time.filter(|time| !time.is_zero() && oldest_time >= store.get_resume_time())
    }

    /// Returns since when the device has what every reachable replica has, once all have answered.
    fn find_fallback_time(
        &self,
        reconciler: &mut Reconciler,
        links: &Links,
        topic: Topic,
        now: Time,
    ) -> Option<SyncTime> {
        let latest_rounds = reconciler.list_latest_rounds(topic);
        let has_had_time = now >= self.refreshes.get(&topic)?.start_time + PROGRESS_TIMEOUT;
        let answering = Vec::from_iter(links.iter_answering(now.saturating_sub(PROGRESS_TIMEOUT)));
        // A late connection has no paths, but its answer may be queued.
        let has_all_connections = answering.iter().all(|id| {
            latest_rounds.contains_key(id) || links.get(*id).is_some_and(|it| it.is_responsive(now))
        });
        let has_all_paths = reconciler.list_uncompared_paths(topic).into_iter().all(|path| {
            self.timed_out_paths.contains(&(topic, path))
                || (has_had_time && !answering.contains(&path.connection))
        });
        latest_rounds.into_values().min().filter(|_| has_all_connections && has_all_paths)
    }

    fn record_sync_time(&mut self, store: &mut impl SyncStore, topic: Topic, time: SyncTime) {
        if self.refreshes.get(&topic).is_some_and(|refresh| time >= refresh.min_time) {
            self.refreshes.remove(&topic);
        }
        if time >= self.gap_time && self.sync_times.get(&topic).is_none_or(|old| time > *old) {
            self.sync_times.insert(topic, time);
            store.set_sync_time(topic, Some(time));
        }
    }
}
