//! The registrations of one relay, and which of them are due for a push.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hoska_wire::Topic;
use hoska_wire::frame::Refusal;
use hoska_wire::signature::PublicKey;

use super::{Registration, Urgency};
use crate::endpoint::Time;

/// An open app has registered again by then.
const PUSH_DELAY: Duration = Duration::from_secs(4);
/// Separates urgent pushes, and the attempts after a failure.
const URGENT_INTERVAL: Duration = Duration::from_secs(60);
/// Separates other pushes, and doubles with each until the app registers again.
const INITIAL_INTERVAL: Duration = Duration::from_secs(300);
const LIFETIME_DAYS: u64 = 30;
const MAX_USAGE: Usage = Usage { registration_count: 100_000, topic_count: 2 << 20 };
const MAX_CREDENTIAL_USAGE: Usage = Usage { registration_count: 1024, topic_count: 1 << 16 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct RegistrationId(pub [u8; 32]);

#[derive(Clone, Copy, Default)]
struct Usage {
    registration_count: usize,
    topic_count: usize,
}

#[derive(Default)]
pub(crate) struct Registry {
    entries: HashMap<RegistrationId, Entry>,
    watchers: HashMap<Topic, HashSet<RegistrationId>>,
    /// By credential, and under `None` in total.
    usages: HashMap<Option<PublicKey>, Usage>,
    /// Orders events and registrations.
    sequence: u64,
    /// The sequence of the latest event, since the last call of [`Self::take_due_pushes`].
    events: HashMap<(Topic, Urgency), u64>,
    /// The registrations with events that the app has not seen, and the earliest time of the push.
    pending: BTreeMap<(RegistrationId, Urgency), Time>,
    /// The topics that have gained their first watcher or lost their last.
    changed_topics: BTreeSet<Topic>,
}

struct Entry {
    registration: Registration,
    is_saved: bool,
    sequence: u64,
    /// Indexed by [`Urgency`].
    next_push_times: [Time; 2],
    interval: Duration,
}

impl Registry {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, id: RegistrationId) -> Option<&Registration> {
        self.entries.get(&id).map(|entry| &entry.registration)
    }

    /// Adds or renews a registration, and returns whether its file is current.
    pub fn register(&mut self, registration: Registration) -> Result<bool, Refusal> {
        let id = registration.get_id();
        self.sequence += 1;
        let previous = self.entries.get(&id).map(|entry| &entry.registration);
        if previous != Some(&registration) {
            self.check_usage(&registration, previous)?;
            self.remove(id);
            self.insert(id, registration);
        }
        self.cancel_pushes(id);
        Ok(self.entries.get_mut(&id).is_some_and(|entry| {
            (entry.sequence, entry.interval) = (self.sequence, INITIAL_INTERVAL);
            entry.next_push_times = [Time::ZERO; 2];
            entry.is_saved
        }))
    }

    fn check_usage(
        &self,
        next: &Registration,
        previous: Option<&Registration>,
    ) -> Result<(), Refusal> {
        for (owner, limit) in [(Some(next.credential), MAX_CREDENTIAL_USAGE), (None, MAX_USAGE)] {
            let usage = self.usages.get(&owner).copied().unwrap_or_default();
            let freed_count = previous.map_or(0, |previous| previous.topics.len());
            if usage.registration_count + usize::from(previous.is_none()) > limit.registration_count
                || usage.topic_count + next.topics.len() - freed_count > limit.topic_count
            {
                let owner = if owner.is_some() { "credential" } else { "relay" };
                return Err(Refusal::Invalid(format!(
                    "the {owner} has too many push subscriptions"
                )));
            }
        }
        Ok(())
    }

    fn insert(&mut self, id: RegistrationId, registration: Registration) {
        for owner in [Some(registration.credential), None] {
            let usage = self.usages.entry(owner).or_default();
            usage.registration_count += 1;
            usage.topic_count += registration.topics.len();
        }
        for &topic in &registration.topics {
            let watchers = self.watchers.entry(topic).or_default();
            self.changed_topics.extend(watchers.is_empty().then_some(topic));
            watchers.insert(id);
        }
        let (next_push_times, interval) = ([Time::ZERO; 2], INITIAL_INTERVAL);
        let entry = Entry { registration, is_saved: false, sequence: 0, next_push_times, interval };
        self.entries.insert(id, entry);
    }

    pub fn remove(&mut self, id: RegistrationId) {
        let Some(Entry { registration, .. }) = self.entries.remove(&id) else { return };
        self.cancel_pushes(id);
        for owner in [Some(registration.credential), None] {
            let usage = self.usages.entry(owner).or_default();
            usage.registration_count -= 1;
            usage.topic_count -= registration.topics.len();
            if usage.registration_count == 0 {
                self.usages.remove(&owner);
            }
        }
        for topic in registration.topics {
            if self.watchers.get_mut(&topic).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.watchers.remove(&topic);
                self.changed_topics.insert(topic);
            }
        }
    }

    fn cancel_pushes(&mut self, id: RegistrationId) {
        self.pending.remove(&(id, Urgency::Normal));
        self.pending.remove(&(id, Urgency::High));
    }

    pub fn record_save(&mut self, id: RegistrationId) {
        self.entries.entry(id).and_modify(|entry| entry.is_saved = true);
    }

    pub fn list_expired(&self, day: u64) -> Vec<RegistrationId> {
        let entries = self.entries.iter();
        entries
            .filter(|(_, it)| it.registration.day + LIFETIME_DAYS < day)
            .map(|it| *it.0)
            .collect()
    }

    /// Returns each topic whose state may have changed, and whether it has a watcher.
    pub fn take_changed_topics(&mut self) -> impl Iterator<Item = (Topic, bool)> {
        let topics = std::mem::take(&mut self.changed_topics).into_iter();
        topics.map(|topic| (topic, self.watchers.contains_key(&topic)))
    }

    pub fn record_event(&mut self, topic: Topic, urgency: Urgency) {
        self.sequence += 1;
        self.events.insert((topic, urgency), self.sequence);
    }

    /// Visits the watchers of each topic once, however many events it has had.
    fn schedule_pushes(&mut self, now: Time) {
        for ((topic, urgency), sequence) in self.events.drain() {
            for &id in self.watchers.get(&topic).into_iter().flatten() {
                if let Some(entry) = self.entries.get(&id).filter(|it| it.sequence < sequence) {
                    let time = entry.next_push_times[urgency as usize].max(now + PUSH_DELAY);
                    self.pending.entry((id, urgency)).or_insert(time);
                }
            }
        }
    }

    /// Returns up to `max_count` pushes, urgent ones first.
    pub fn take_due_pushes(
        &mut self,
        max_count: usize,
        now: Time,
    ) -> Vec<(RegistrationId, Urgency)> {
        self.schedule_pushes(now);
        let mut pushes = Vec::new();
        for urgency in [Urgency::High, Urgency::Normal] {
            let is_due =
                |key: &(RegistrationId, Urgency), time: &mut Time| key.1 == urgency && *time <= now;
            let count = pushes.len();
            pushes
                .extend(self.pending.extract_if(.., is_due).take(max_count - count).map(|it| it.0));
            for &(id, _) in &pushes[count..] {
                let Some(entry) = self.entries.get_mut(&id) else { continue };
                // An urgent push stands for the other messages too.
                self.pending.remove(&(id, Urgency::Normal));
                entry.next_push_times[Urgency::Normal as usize] = now + entry.interval;
                match urgency {
                    Urgency::High => {
                        entry.next_push_times[urgency as usize] = now + URGENT_INTERVAL
                    }
                    Urgency::Normal => entry.interval = entry.interval.saturating_mul(2),
                }
            }
        }
        pushes
    }

    /// Schedules another attempt at a push that the service has not accepted.
    pub fn retry_push(&mut self, id: RegistrationId, urgency: Urgency, now: Time) {
        if let Some(entry) = self.entries.get_mut(&id) {
            if urgency == Urgency::Normal {
                entry.interval = INITIAL_INTERVAL.max(entry.interval / 2);
            }
            self.pending.insert((id, urgency), now + URGENT_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::push::PushSubscription;

    use super::*;

    const TOPIC: Topic = Topic([1; 32]);

    fn build_registration(credential: u8, index: usize, topics: &[Topic]) -> Registration {
        let (endpoint, public_key) = (index.to_string(), Vec::new());
        let subscription =
            PushSubscription { endpoint, public_key, auth_secret: [0; 16], signing_key: [0; 32] };
        let authorization = hoska_wire::credential::Authorization {
            account: PublicKey([credential; 32]),
            revocation_ids: Vec::new(),
            restriction: None,
        };
        Registration::new(&authorization, subscription, topics.iter().copied()).unwrap()
    }

    /// Returns the seconds at which pushes are sent, if `step` runs every second.
    fn list_push_times(seconds: u64, step: impl Fn(&mut Registry, u64)) -> Vec<(u64, Urgency)> {
        let mut registry = Registry::default();
        registry.register(build_registration(1, 0, &[TOPIC])).unwrap();
        let advance = |second| {
            step(&mut registry, second);
            let pushes = registry.take_due_pushes(usize::MAX, Time::from_secs(second));
            pushes.into_iter().map(move |(_, urgency)| (second, urgency))
        };
        (0..seconds).flat_map(advance).collect()
    }

    #[test]
    fn pushes_for_a_busy_topic_become_rarer_and_urgent_ones_do_not() {
        let times = list_push_times(3600, |it, _| it.record_event(TOPIC, Urgency::Normal));
        assert_eq!(times, [4, 304, 904, 2104].map(|second| (second, Urgency::Normal)));
        let times = list_push_times(200, |registry, _| {
            registry.record_event(TOPIC, Urgency::Normal);
            registry.record_event(TOPIC, Urgency::High);
        });
        assert_eq!(times, [4, 64, 124, 184].map(|second| (second, Urgency::High)));
    }

    #[test]
    fn open_app_gets_no_push_until_it_stops_registering() {
        let times = list_push_times(200, |registry, second| {
            registry.record_event(TOPIC, Urgency::Normal);
            registry.record_event(Topic([2; 32]), Urgency::High);
            if second <= 100 && second % 2 == 0 {
                registry.register(build_registration(1, 0, &[TOPIC])).unwrap();
            }
        });
        assert_eq!(times, [(105, Urgency::Normal)]);
    }

    #[test]
    fn full_credential_can_renew_and_leaves_room_for_others() {
        let mut registry = Registry::default();
        let mut register = |credential, index, topics: &[Topic]| {
            registry.register(build_registration(credential, index, topics)).is_ok()
        };
        let count = (0..2000).take_while(|&index| register(1, index, &[TOPIC])).count();
        assert_eq!(count, MAX_CREDENTIAL_USAGE.registration_count);
        assert!(register(1, 0, &[Topic([2; 32])]) && register(2, 0, &[TOPIC]));

        assert!(registry.list_expired(LIFETIME_DAYS).is_empty());
        registry.list_expired(LIFETIME_DAYS + 1).into_iter().for_each(|id| registry.remove(id));
        assert!(registry.usages.is_empty());
        assert!(registry.take_changed_topics().eq([(TOPIC, false), (Topic([2; 32]), false)]));
    }
}
