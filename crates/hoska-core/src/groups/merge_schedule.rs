//! When this device merges concurrent branches that another device may merge too.
//! See `journal/merging-keys.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_group::MergeDuty;
use hoska_wire::{EventId, Topic};

/// The time in which a merging key usually reaches the devices of the next turn.
const TURN_DURATION: Duration = Duration::from_secs(2);

/// One timer per group, in connected time. Each watches one unmerged key, and restarts when another key
/// follows that one. So further changes neither shorten nor extend it.
#[derive(Default)]
pub struct MergeSchedule {
    timers: BTreeMap<Topic, Timer>,
}

struct Timer {
    key_id: EventId,
    remaining: Duration,
    /// Whether it has replaced a running one.
    is_restarted: bool,
}

impl MergeSchedule {
    /// Starts, keeps or stops the timer of `topic` for its current `duty`. Returns true if the merge is due.
    pub fn update(&mut self, topic: Topic, duty: Option<&MergeDuty>) -> bool {
        let previous = self.timers.remove(&topic);
        let Some(duty) = duty else { return false };
        if duty.turn == 0 {
            return true;
        }
        let is_restarted = previous.is_some();
        let timer = previous.filter(|timer| duty.key_ids.contains(&timer.key_id)).or_else(|| {
            Some(Timer {
                key_id: *duty.key_ids.first()?,
                remaining: TURN_DURATION * duty.turn,
                is_restarted,
            })
        });
        self.timers.extend(timer.map(|timer| (topic, timer)));
        self.timers.get(&topic).is_some_and(|timer| timer.remaining.is_zero())
    }

    /// Returns true while the first timer of `topic` runs. Continuous changes cannot prolong that.
    pub fn is_first_wait(&self, topic: Topic) -> bool {
        self.timers.get(&topic).is_some_and(|it| !it.is_restarted && !it.remaining.is_zero())
    }

    pub fn end_timer(&mut self, topic: Topic) {
        self.timers.entry(topic).and_modify(|timer| timer.remaining = Duration::ZERO);
    }

    /// Advances the timers by `elapsed`, and returns the groups whose timers this ends.
    pub fn advance(&mut self, elapsed: Duration) -> Vec<Topic> {
        let running = self.timers.iter_mut().filter(|(_, timer)| !timer.remaining.is_zero());
        let ended = running.filter_map(|(&topic, timer)| {
            timer.remaining = timer.remaining.saturating_sub(elapsed);
            timer.remaining.is_zero().then_some(topic)
        });
        ended.collect()
    }

    /// Returns the connected time until the next timer ends.
    pub fn get_delay(&self) -> Option<Duration> {
        self.timers.values().map(|timer| timer.remaining).filter(|it| !it.is_zero()).min()
    }
}
