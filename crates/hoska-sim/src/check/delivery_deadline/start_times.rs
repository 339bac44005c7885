//! Conditions, each with the time since which it has been true without interruption.

use std::collections::BTreeMap;
use std::time::Duration;

pub struct StartTimes<K>(BTreeMap<K, Duration>);

impl<K: Ord> StartTimes<K> {
    /// Makes `keys` the true conditions, and returns whether that changes anything.
    pub fn update(&mut self, keys: impl IntoIterator<Item = K>, now: Duration) -> bool {
        let entries = keys.into_iter().map(|key| (self.get(&key).unwrap_or(now), key));
        let times = entries.map(|(time, key)| (key, time)).collect();
        std::mem::replace(&mut self.0, times) != self.0
    }

    pub fn get(&self, key: &K) -> Option<Duration> {
        self.0.get(key).copied()
    }

    /// Ends the conditions that match, so that the next update starts them again.
    pub fn interrupt(&mut self, is_affected: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| !is_affected(key));
    }
}

impl<K> Default for StartTimes<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}
