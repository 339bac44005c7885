//! When a device runs the work that no delivery waits for.

use std::time::Duration;

use hoska_base::model::Sequence;
use hoska_sync::Time;

use crate::engine::Engine;

/// An iteration that applies this many events is part of a catch-up or an import.
const MIN_BULK_ENTRY_COUNT: u64 = 64;
/// The work resumes this long after such an iteration, or after a step that could do nothing.
const PAUSE: Duration = Duration::from_secs(1);
/// A failure has usually been a full disk, and makes the engine reload its groups.
const FAILURE_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct IdleSchedule {
    next_time: Time,
    /// The end of the feed after the last iteration.
    sequence: Option<Sequence>,
    has_work: bool,
    /// The last step could do nothing, so the next one waits for an iteration with another cause.
    is_blocked: bool,
}

impl IdleSchedule {
    /// Runs one step if it is due. Call it at the end of each iteration.
    pub fn run_step(&mut self, engine: &mut Engine, now: Time) {
        let sequence = engine.get_feed_sequence();
        let previous = self.sequence.replace(sequence);
        if previous != Some(sequence) {
            self.has_work = engine.has_idle_work().unwrap_or(false);
            self.is_blocked = false;
        }
        if previous.is_none_or(|it| sequence.saturating_sub(it) >= MIN_BULK_ENTRY_COUNT) {
            self.next_time = self.next_time.max(now + PAUSE);
        }
        // An iteration with new events first returns to the driver, which reports them.
        if !self.has_work || previous != Some(sequence) || now < self.next_time {
            return;
        }
        match engine.run_idle_step() {
            Ok(true) => self.is_blocked = false,
            Ok(false) => {
                self.has_work = engine.has_idle_work().unwrap_or(false);
                (self.is_blocked, self.next_time) = (true, now + PAUSE);
            }
            Err(error) => {
                tracing::debug!(%error, "cannot extend the search index or erase retracted content");
                self.next_time = now + FAILURE_PAUSE;
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        (self.has_work && !self.is_blocked).then_some(self.next_time)
    }
}
