//! Requests for what held events wait for, and answers to other members' requests.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, SystemTime};

use hoska_gate::{Condition, Root};
use hoska_group::{Author, MAX_REQUESTED_IDS, Notice, RequestKind};
use hoska_wire::{EventId, Topic};

use super::transaction::{Facet, Transaction};
use crate::Error;
use crate::replica::Request;

/// Members are asked for an event only after relays have had this many requests.
const RELAY_ATTEMPT_COUNT: u32 = 2;
/// Batches the requests of a large held set, and bounds their rate.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The delay of a request that nobody would answer now.
const UNANSWERABLE_DELAY: Duration = Duration::from_hours(1);
/// The delay of a key request during catch-up, when the key is probably inside a later key event.
const CATCH_UP_DELAY: Duration = Duration::from_secs(1);
const ANSWER_WINDOW: Duration = Duration::from_mins(10);
const MAX_ANSWERS_PER_WINDOW: usize = 65_536;

/// Limits answers to one per requester and ID in a window, because requests are unauthenticated.
#[derive(Default)]
pub struct AnswerLog {
    window_start: Option<SystemTime>,
    answers: HashSet<(Author, EventId, bool)>,
}

impl AnswerLog {
    pub fn clear(&mut self) {
        self.answers = HashSet::new();
    }

    /// Returns false if the answer was given already, or if the window's quota is exhausted.
    fn record_answer(&mut self, now: SystemTime, answer: (Author, EventId, bool)) -> bool {
        let age = self.window_start.and_then(|start| now.duration_since(start).ok());
        if age.is_none_or(|age| age > ANSWER_WINDOW) {
            self.window_start = Some(now);
            self.clear();
        }
        self.answers.len() < MAX_ANSWERS_PER_WINDOW && self.answers.insert(answer)
    }
}

impl Transaction<'_> {
    pub fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error> {
        let mut batches = BTreeMap::<_, Vec<EventId>>::new();
        for root in self.gate.poll_roots(elapsed)? {
            if let Some(kind) = self.classify_root(&root)? {
                batches
                    .entry((root.topic, kind, root.request_count))
                    .or_default()
                    .push(root.condition.id);
            }
        }
        let mut requests = Vec::new();
        for ((topic, kind, request_count), ids) in batches {
            let member_attempt = match kind {
                RequestKind::Keys => Some(request_count),
                RequestKind::LostEvents => request_count.checked_sub(RELAY_ATTEMPT_COUNT),
            };
            if let Some((requester, attempt)) = self.get_author().zip(member_attempt) {
                requests.extend(ids.chunks(MAX_REQUESTED_IDS).map(|ids| {
                    let request =
                        hoska_group::Request { kind, requester, attempt, ids: ids.to_vec() };
                    Request::Broadcast { topic, payload: request.encode().into() }
                }));
            }
            // A relay can drop or corrupt a wrap unnoticed, so another copy may have the key.
            if kind == RequestKind::LostEvents || request_count < RELAY_ATTEMPT_COUNT {
                requests.push(Request::Fetch { topic, ids, attempt: request_count });
            }
        }
        Ok(requests)
    }

    pub fn answer_request(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error> {
        let (Ok(request), Some(own)) = (hoska_group::Request::decode(payload), self.get_author())
        else {
            return Ok(());
        };
        let Some(group) = self.find_group(topic)?.filter(|group| group.is_responder(own, &request))
        else {
            return Ok(());
        };
        let now = (self.memory.environment.clock)();
        if let Some(dropped) = group.find_dropped_user(request.requester.user) {
            let device = dropped.contact.log.find_device(request.requester.device);
            return match device.zip(dropped.causes.first()) {
                Some((device, &cause))
                    if self
                        .memory
                        .answer_log
                        .record_answer(now, (request.requester, cause, false)) =>
                {
                    self.send_notice(&device.keys, &Notice::Dropped { group: topic, cause })
                }
                _ => Ok(()),
            };
        }
        let mut key_ids = Vec::new();
        for id in request.ids {
            match request.kind {
                RequestKind::Keys if group.contains(id) => {
                    let answer = (request.requester, id, self.find_secret(id)?.is_some());
                    key_ids.extend(self.memory.answer_log.record_answer(now, answer).then_some(id));
                }
                RequestKind::Keys => {}
                RequestKind::LostEvents => {
                    let Some(envelope) =
                        self.find_envelope(id)?.filter(|found| found.topic() == topic)
                    else {
                        continue;
                    };
                    // One upload serves every requester.
                    if group.contains(envelope.header().key_id().unwrap_or(id))
                        && self.memory.answer_log.record_answer(now, (own, id, false))
                        && self.complete_wraps(envelope.clone())?.is_complete()
                    {
                        self.queue_lost_upload(&envelope)?;
                    }
                }
            }
        }
        self.share_keys(&group, request.requester, &key_ids)
    }

    /// Returns how to request `root`, or postpones it.
    fn classify_root(&mut self, root: &Root) -> Result<Option<RequestKind>, Error> {
        let delay = match root.condition.facet {
            Condition::SETTLED => return Ok(Some(RequestKind::LostEvents)),
            Facet::CONTROL_KEY | Facet::SECRET if self.is_subscribed(root.topic)? => {
                if self.memory.synced_topics.contains(&root.topic) {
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
        let query = "SELECT 1 FROM invitations WHERE topic = ?";
        Ok(self.is_live_in(topic)? || self.gate.has_row(query, [topic.0])?)
    }
}
