//! When this device decides about an exclusion by another device, or about an own one that waits for
//! the outbox. See `journal/membership-batches.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::Topic;

/// Further changes postpone a review until this many times its delay have passed.
const MAX_DELAY_COUNT: u32 = 4;

/// One timer per group, in connected time. It is not stored: after a start, every review is due.
#[derive(Default)]
pub struct ReviewDelays {
    timers: BTreeMap<Topic, Timer>,
}

struct Timer {
    delay: Duration,
    remaining: Duration,
    /// The time until it ends in spite of further changes.
    max_remaining: Duration,
    /// The group's number of changes when it last started.
    change_count: usize,
}

impl ReviewDelays {
    pub fn start(&mut self, topic: Topic, delay: Duration, change_count: usize) {
        let max_remaining = delay * MAX_DELAY_COUNT;
        self.timers.insert(topic, Timer { delay, remaining: delay, max_remaining, change_count });
    }

    /// Restarts a running timer if the group has a further change. During a burst, the excluding devices
    /// are busy and not lost, and each other admin's device would make the same cutoffs and a key.
    pub fn postpone(&mut self, topic: Topic, change_count: usize) {
        if let Some(timer) = self.timers.get_mut(&topic)
            && std::mem::replace(&mut timer.change_count, change_count) != change_count
        {
            timer.remaining = timer.delay.min(timer.max_remaining);
        }
    }

    pub fn is_running(&self, topic: Topic) -> bool {
        self.timers.contains_key(&topic)
    }

    pub fn stop(&mut self, topic: Topic) {
        self.timers.remove(&topic);
    }

    /// Advances the timers by `elapsed`, and returns whether any has ended.
    pub fn advance(&mut self, elapsed: Duration) -> bool {
        let has_ended = |_: &Topic, timer: &mut Timer| {
            timer.remaining = timer.remaining.saturating_sub(elapsed);
            timer.max_remaining = timer.max_remaining.saturating_sub(elapsed);
            timer.remaining.is_zero()
        };
        self.timers.extract_if(.., has_ended).count() > 0
    }

    /// Returns the connected time until the next timer ends.
    pub fn get_delay(&self) -> Option<Duration> {
        self.timers.values().map(|timer| timer.remaining).min()
    }
}
