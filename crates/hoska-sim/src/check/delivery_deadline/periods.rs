//! When each value of some kind was in force.

use std::time::Duration;

pub struct Period<T> {
    pub value: T,
    pub start_time: Duration,
    /// `Duration::MAX` while the value is in force.
    pub end_time: Duration,
}

/// In the order of their start times.
pub struct Periods<T>(Vec<Period<T>>);

impl<T: PartialEq> Periods<T> {
    /// Makes `values` the ones in force.
    pub fn update(&mut self, mut values: Vec<T>, now: Duration) {
        for period in self.0.iter_mut().filter(|period| period.end_time == Duration::MAX) {
            match values.iter().position(|value| *value == period.value) {
                Some(index) => _ = values.remove(index),
                None => period.end_time = now,
            }
        }
        let start_period = |value| Period { value, start_time: now, end_time: Duration::MAX };
        self.0.extend(values.into_iter().map(start_period));
    }

    /// Adds a period of zero length.
    pub fn add_instant(&mut self, value: T, now: Duration) {
        self.0.push(Period { value, start_time: now, end_time: now });
    }

    /// Iterates over the periods that had not ended before `time`.
    pub fn iter_from(&self, time: Duration) -> impl Iterator<Item = &Period<T>> {
        self.0.iter().filter(move |period| period.end_time >= time)
    }
}

impl<T> Default for Periods<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}
