//! Bounds the answers to other members' requests.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use hoska_group::{Author, UserId};
use hoska_wire::{EventId, Topic};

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

    /// Keeps a request for a key until `topic` is synced. Returns false if it gets no answer.
    pub fn defer_key(
        &mut self,
        now: SystemTime,
        topic: Topic,
        answer: (Author, EventId, bool),
    ) -> bool {
        let is_kept =
            self.deferred_keys.len() < MAX_DEFERRED_KEY_COUNT && self.admits_answer(now, &answer);
        self.deferred_keys.extend(is_kept.then_some((topic, answer.0, answer.1)));
        is_kept
    }

    pub fn take_deferred_keys(&mut self, topic: Topic) -> Vec<(Author, EventId)> {
        let keys = self.deferred_keys.extract_if(.., |key| key.0 == topic);
        keys.map(|(_, requester, id)| (requester, id)).collect()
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
