//! Requests for what held events wait for, and answers to other members' requests.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use hoska_gate::{Condition, Root};
use hoska_group::{
    Author, FIRST_UNRANKED_ATTEMPT, MAX_REQUESTED_IDS, Notice, RequestKind, UserId, UserLog,
};
use hoska_wire::envelope::{Preamble, SealKind};
use hoska_wire::{Epoch, EventId, Topic};

use crate::events::ConditionKind;
use crate::events::discarded_events;
use crate::events::discarded_events::find_control_epoch;
use crate::keys::key_requests::BROADCAST_ATTEMPT_COUNT;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_sync::store::Request;

/// Members are asked for an event only after relays have had this many requests.
const RELAY_ATTEMPT_COUNT: u32 = 2;
/// Batches the requests of a large held set, and bounds their rate.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The delay of a request that nobody would answer now.
const UNANSWERABLE_DELAY: Duration = Duration::from_hours(1);
/// The delay of a key request during catch-up, when the key is probably inside a later key event.
const CATCH_UP_DELAY: Duration = Duration::from_secs(1);
/// Most keys arrive after the first requests, which therefore stay small.
const FIRST_INTRODUCTION_ATTEMPT: u32 = 2;
/// A broadcast has room for this much of an introduction and IDs together.
const MAX_REQUEST_LENGTH: usize = MAX_REQUESTED_IDS * size_of::<EventId>();
/// Bound the expired control events that are fetched ahead, and the rows that are read to find them.
const MAX_PREFETCHED_COUNT: usize = 512;
const MAX_SCANNED_COUNT: usize = 16 << 10;
/// Further requested keys are not remembered until their groups are synced. Requests are repeated.
const MAX_DEFERRED_KEY_COUNT: usize = 4096;
const ANSWER_WINDOW: Duration = Duration::from_mins(10);
const MAX_ANSWERS_PER_WINDOW: usize = 65_536;

/// Limits answers to one per requester and ID in a window, because requests are unauthenticated.
#[derive(Default)]
pub struct AnswerLog {
    window_start: Option<SystemTime>,
    answers: HashSet<(Author, EventId, bool)>,
    /// The requested keys that wait until their group is synced.
    deferred_keys: BTreeSet<(Topic, Author, EventId)>,
}

impl AnswerLog {
    pub fn clear(&mut self) {
        self.answers = HashSet::new();
    }

    /// Lets `user` request again the keys of which it has got only the control keys.
    pub fn forget_user(&mut self, user: UserId) {
        self.answers.retain(|(requester, ..)| requester.user != user);
    }

    /// Returns false if the answer was given already, or if the window's quota is exhausted.
    pub fn record_answer(&mut self, now: SystemTime, answer: (Author, EventId, bool)) -> bool {
        self.admits_answer(now, &answer) && self.answers.insert(answer)
    }

    fn admits_answer(&mut self, now: SystemTime, answer: &(Author, EventId, bool)) -> bool {
        let age = self.window_start.and_then(|start| now.duration_since(start).ok());
        if age.is_none_or(|age| age > ANSWER_WINDOW) {
            self.window_start = Some(now);
            self.clear();
        }
        self.answers.len() < MAX_ANSWERS_PER_WINDOW && !self.answers.contains(answer)
    }
}

impl Transaction<'_> {
    pub fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error> {
        self.poll_unconfirmed_grants(elapsed)?;
        self.poll_merges(elapsed)?;
        self.poll_batches(elapsed)?;
        let mut batches = BTreeMap::<_, Vec<EventId>>::new();
        let mut returning_epochs = BTreeMap::new();
        for root in self.gate.poll_roots(elapsed)? {
            returning_epochs.extend(self.find_returning_epoch(&root)?.map(|it| (root.topic, it)));
            if let Some(kind) = self.classify_root(&root)? {
                // All later requests for keys are equal, so they share one introduction.
                let max_count =
                    if kind == RequestKind::Keys { FIRST_UNRANKED_ATTEMPT } else { u32::MAX };
                batches
                    .entry((root.topic, kind, root.request_count.min(max_count)))
                    .or_default()
                    .push(root.condition.id);
            }
        }
        discarded_events::delete_overdue_events(&self.gate)?;
        let mut requests = Vec::new();
        for ((topic, kind, request_count), ids) in batches {
            let member_attempt = match kind {
                RequestKind::Keys => Some(request_count),
                RequestKind::LostEvents => request_count.checked_sub(RELAY_ATTEMPT_COUNT),
            };
            if let Some((requester, attempt)) = self.get_author().zip(member_attempt) {
                let mut broadcasts = Vec::from_iter(ids.chunks(MAX_REQUESTED_IDS).map(|ids| {
                    let (ids, introduction) = (ids.to_vec(), Vec::new());
                    hoska_group::Request { kind, requester, attempt, ids, introduction }
                }));
                if kind == RequestKind::Keys
                    && attempt >= FIRST_INTRODUCTION_ATTEMPT
                    && let Some(first) = broadcasts.first_mut()
                {
                    self.add_introduction(topic, first)?;
                }
                requests.extend(
                    broadcasts.iter().map(|request| Request::Broadcast {
                        topic,
                        payload: request.encode().into(),
                    }),
                );
            }
            if kind == RequestKind::Keys
                && request_count + 1 == BROADCAST_ATTEMPT_COUNT
                && self.needs_blocking_keys(topic)?
            {
                self.memory.groups_with_work.insert(topic);
            }
            // A relay can drop or corrupt a wrap unnoticed, so another copy may have the key.
            if kind == RequestKind::LostEvents || request_count < RELAY_ATTEMPT_COUNT {
                requests.push(Request::Fetch { topic, ids, attempt: request_count });
            }
        }
        for (topic, epoch) in returning_epochs {
            let ids = self.list_expired_control_events(topic, epoch)?;
            requests.push(Request::Fetch { topic, ids, attempt: 0 });
        }
        Ok(requests)
    }

    /// Returns the epoch of `root` if it is an expired control event that is first requested again.
    fn find_returning_epoch(&self, root: &Root) -> Result<Option<Epoch>, Error> {
        if root.request_count > 0
            || root.condition.condition_kind != Condition::SETTLED
            || self.gate.get_counts().expired == 0
        {
            return Ok(None);
        }
        let event = self.gate.list_expired(&root.condition.id.0, 1)?.pop();
        Ok(event.and_then(|(id, head)| find_control_epoch(root.topic, id, &head)))
    }

    /// Lists the expired control events that are nearest to `epoch`. Each may hold the key of another
    /// or precede it, so they would otherwise return one per round trip.
    fn list_expired_control_events(
        &mut self,
        topic: Topic,
        epoch: Epoch,
    ) -> Result<Vec<EventId>, Error> {
        let prefixes =
            self.buckets.list_nearest_control_prefixes(topic, epoch, MAX_PREFETCHED_COUNT)?;
        let (mut entries, mut row_budget) = (Vec::new(), MAX_SCANNED_COUNT);
        for prefix in prefixes {
            let events = self.gate.list_expired(&prefix.0, row_budget)?;
            row_budget -= events.len();
            let to_entry = |(id, head): (_, Vec<u8>)| {
                let is_under_key = Preamble::parse(id, &head).ok()?.seal_kind == SealKind::Member;
                Some((find_control_epoch(topic, id, &head)?, is_under_key, id))
            };
            entries.extend(events.into_iter().filter_map(to_entry));
        }
        entries.truncate(MAX_PREFETCHED_COUNT);
        // A joiner opens the keys from its own one backwards. After that, events that arrive in causal
        // order apply at once, where others would displace each other from the held set.
        if self.groups.find_group(topic)?.is_some() {
            entries.sort_unstable();
        }
        // A fetch requests its last IDs first.
        Ok(entries.into_iter().rev().map(|(_, _, id)| id).collect())
    }

    pub fn answer_request(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error> {
        let (Ok(request), Some(own)) = (hoska_group::Request::decode(payload), self.get_author())
        else {
            return Ok(());
        };
        let Some(group) =
            self.groups.find_group(topic)?.filter(|group| group.is_responder(own, &request))
        else {
            return Ok(());
        };
        let now = (self.memory.environment.clock)();
        if group.get_current_view().find_member(request.requester.user).is_none() {
            return self.answer_former_member(&group, &request);
        }
        if !group.is_live(request.requester) {
            let log = group.open_introduction(&request.introduction);
            drop(group);
            return log.map_or(Ok(()), |log| {
                self.admit_introduced_device(topic, request.requester, &log)
            });
        }
        let mut has_keys = false;
        for id in request.ids {
            match request.kind {
                RequestKind::Keys if group.contains(id) => {
                    let answer = (request.requester, id, self.keyring.find_secret(id)?.is_some());
                    let log = &mut self.memory.answer_log;
                    if log.deferred_keys.len() < MAX_DEFERRED_KEY_COUNT
                        && log.admits_answer(now, &answer)
                    {
                        log.deferred_keys.insert((topic, request.requester, id));
                        has_keys = true;
                    }
                }
                RequestKind::Keys => {}
                RequestKind::LostEvents => {
                    let Some(envelope) =
                        self.records.find_envelope(id)?.filter(|found| found.topic() == topic)
                    else {
                        continue;
                    };
                    // One upload serves every requester.
                    if group.contains(envelope.header().key_id().unwrap_or(id))
                        && !self.uploads.is_upload_queued(id)?
                        && !self.unverified_imports.is_unverified_import(id)?
                        && self.memory.answer_log.record_answer(now, (own, id, false))
                        && self.complete_key(envelope.clone())?.is_complete()
                    {
                        self.uploads.queue_lost_upload(&envelope)?;
                    }
                }
            }
        }
        if has_keys && !self.share_requested_keys(topic)? {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(())
    }

    /// Answers the requests for keys and returns true, unless the group is not synced. A saved removal
    /// or revocation of the requester binds a key share as it does a message.
    pub fn share_requested_keys(&mut self, topic: Topic) -> Result<bool, Error> {
        if !self.memory.is_synced(topic) || self.gate.get_counts().pending > 0 {
            return Ok(false);
        }
        let now = (self.memory.environment.clock)();
        let deferred_keys = &mut self.memory.answer_log.deferred_keys;
        let mut key_ids = BTreeMap::<Author, Vec<EventId>>::new();
        for (_, requester, id) in Vec::from_iter(deferred_keys.extract_if(.., |it| it.0 == topic)) {
            // An answer without the secret must not keep a later one from sending it.
            let has_secret = self.keyring.find_secret(id)?.is_some()
                && self.can_share_secrets(topic, requester.user)?;
            if self.memory.answer_log.record_answer(now, (requester, id, has_secret)) {
                key_ids.entry(requester).or_default().push(id);
            }
        }
        for (requester, ids) in key_ids {
            if let Some(group) = self.groups.find_group(topic)?
                && self.get_author().is_some_and(|own| group.is_live(own))
                && group.is_live(requester)
            {
                self.share_keys(&group, requester, &ids)?;
            }
        }
        Ok(true)
    }

    /// The holder may be unable to open the event that links this device, for want of a key that only
    /// this device has. IDs that the introduction displaces are in later requests.
    fn add_introduction(
        &mut self,
        topic: Topic,
        request: &mut hoska_group::Request,
    ) -> Result<(), Error> {
        let (signer, Some(group)) = (self.get_signer()?, self.groups.find_group(topic)?) else {
            return Ok(());
        };
        // Every member receives it, and a few requesters would fill a narrow link.
        if group.repeats_responders(FIRST_INTRODUCTION_ATTEMPT, request.attempt) {
            return Ok(());
        }
        let (max_length, rng) =
            (MAX_REQUEST_LENGTH - size_of::<EventId>(), &mut self.memory.environment.rng);
        request.introduction =
            group.seal_introduction(signer.as_local(), max_length, rng).unwrap_or_default();
        request
            .ids
            .truncate((MAX_REQUEST_LENGTH - request.introduction.len()) / size_of::<EventId>());
        Ok(())
    }

    /// Rotates with `log` if it makes `requester` live, even with every revocation that is known.
    /// A device that the group has excluded gets the log that says so.
    fn admit_introduced_device(
        &mut self,
        topic: Topic,
        requester: Author,
        log: &UserLog,
    ) -> Result<(), Error> {
        let group = self.groups.get_joined_group(topic)?;
        let member = group.get_current_view().find_member(requester.user);
        let Some(member) = member.filter(|_| log.user_id() == requester.user) else {
            return Ok(());
        };
        if !group.is_live_with_log(requester, log) {
            let now = (self.memory.environment.clock)();
            let answer = (requester, EventId(topic.0), false);
            return match log.find_device(requester.device) {
                Some(device) if self.memory.answer_log.record_answer(now, answer) => {
                    let known = group
                        .list_revoking_logs()
                        .into_iter()
                        .find(|known| known.user_id() == member.user);
                    known.map_or(Ok(()), |known| {
                        self.send_notice(&device.keys, &Notice::UserLog(known))
                    })
                }
                _ => Ok(()),
            };
        }
        if !self.memory.is_followed(topic) {
            return Ok(());
        }
        if requester.user == self.get_user_id()? {
            self.merge_own_log(log)?;
        } else {
            self.record_log(log)?;
        }
        self.groups.require_rotation(topic)?;
        self.memory.groups_with_work.insert(topic);
        Ok(())
    }

    /// Returns how to request `root`, or postpones it.
    fn classify_root(&mut self, root: &Root) -> Result<Option<RequestKind>, Error> {
        let delay = match root.condition.condition_kind {
            Condition::SETTLED => return Ok(Some(RequestKind::LostEvents)),
            ConditionKind::CONTROL_KEY | ConditionKind::SECRET
                if self.is_subscribed(root.topic)? =>
            {
                if self.memory.synced_topics.contains(&root.topic) {
                    // Nothing has authenticated this key event, so it may be forged.
                    if root.is_dormant
                        && root.condition.condition_kind == ConditionKind::CONTROL_KEY
                    {
                        self.gate.postpone(root, UNANSWERABLE_DELAY)?;
                    }
                    return Ok(Some(RequestKind::Keys));
                }
                CATCH_UP_DELAY
            }
            _ => UNANSWERABLE_DELAY,
        };
        self.gate.postpone(root, delay)?;
        Ok(None)
    }

    fn is_subscribed(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.groups.is_live_in(topic)?
            || self.groups.is_pending_in(topic)?
            || self.invitations.has_invitation(topic)?)
    }
}
