//! A bounded map whose entries expire, without a timer for each.

use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;

use crate::endpoint::Time;

/// A generation with this many entries ends before its period.
const MAX_GENERATION_LENGTH: usize = 200_000;

/// Keeps each entry for one to two periods.
#[derive(Debug)]
pub(crate) struct RecentMap<K, V> {
    current: HashMap<K, V>,
    previous: HashMap<K, V>,
    rotated_at: Time,
}

impl<K, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self { current: HashMap::default(), previous: HashMap::default(), rotated_at: Time::ZERO }
    }
}

impl<K: Eq + Hash, V> RecentMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.current.insert(key, value);
    }

    /// Inserts `entries` until the current generation is full.
    pub fn fill(&mut self, entries: impl Iterator<Item = (K, V)>) {
        self.current.extend(entries.take(MAX_GENERATION_LENGTH.saturating_sub(self.current.len())));
    }

    pub fn remove_expired(&mut self, period: Duration, now: Time) {
        if now >= self.rotated_at + period || self.current.len() >= MAX_GENERATION_LENGTH {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.rotated_at = now;
        }
    }
}
