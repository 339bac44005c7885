//! The timers of the batches in `membership/batches.rs`.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::Topic;

/// The longest connected time for which a change waits for the upload of the previous key.
pub const MAX_BATCH_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChangeKind {
    Removal,
    Addition,
}

/// The groups in which this device has just made a change. It is not stored: after a start, no change waits.
#[derive(Default)]
pub struct ChangeBatches {
    batches: BTreeMap<Topic, Batch>,
}

#[derive(Default)]
struct Batch {
    /// The time until it is sealed in any case, or `None` while it has no change.
    remaining: Option<Duration>,
    has_removals: bool,
    has_additions: bool,
    /// Whether the additions of the previous batch are still queued. They need a sync, and do not wait
    /// for the keys that removals have made meanwhile.
    are_additions_due: bool,
}

impl ChangeBatches {
    /// Returns the connected time until the next batch is sealed in any case.
    pub fn get_delay(&self) -> Option<Duration> {
        self.batches.values().filter_map(|batch| batch.remaining).min()
    }

    pub fn has_changes(&self, topic: Topic, kind: ChangeKind) -> bool {
        self.batches.get(&topic).is_some_and(|batch| match kind {
            ChangeKind::Removal => batch.has_removals,
            ChangeKind::Addition => batch.has_additions,
        })
    }

    /// Starts the next batch of the group, after a change of `kind` was sealed.
    pub fn start(&mut self, topic: Topic, kind: ChangeKind) {
        self.batches.entry(topic).or_default().are_additions_due &= kind != ChangeKind::Addition;
    }

    /// Records that a queued change of `kind` waits for the open batch.
    pub fn join(&mut self, topic: Topic, kind: ChangeKind) {
        debug_assert!(self.has_batch(topic), "a change of group {topic} waits for no batch");
        if let Some(batch) = self.batches.get_mut(&topic) {
            batch.remaining.get_or_insert(MAX_BATCH_DELAY);
            batch.has_removals |= kind == ChangeKind::Removal;
            batch.has_additions |= kind == ChangeKind::Addition;
        }
    }

    /// Advances the group's deadline by `elapsed`, and returns true if its changes no longer wait.
    pub fn advance(&mut self, topic: Topic, elapsed: Duration, is_open: bool) -> bool {
        let Some(batch) = self.batches.get_mut(&topic) else { return false };
        batch.remaining = batch.remaining.map(|delay| delay.saturating_sub(elapsed));
        let remaining = batch.remaining;
        if remaining.is_none() && !is_open {
            self.batches.remove(&topic);
        }
        remaining.is_some_and(|delay| !is_open || delay.is_zero())
    }

    /// Replaces the group's batch, which has ended, with an empty one.
    pub fn replace(&mut self, topic: Topic, are_additions_due: bool) {
        self.batches.insert(topic, Batch { are_additions_due, ..Batch::default() });
    }

    pub fn list_topics(&self) -> Vec<Topic> {
        self.batches.keys().copied().collect()
    }

    pub fn has_batch(&self, topic: Topic) -> bool {
        self.batches.contains_key(&topic)
    }

    /// Returns true if the group has a batch, and no additions of the previous one are due.
    pub fn accepts_changes(&self, topic: Topic) -> bool {
        self.batches.get(&topic).is_some_and(|batch| !batch.are_additions_due)
    }

    pub fn has_any_changes(&self, topic: Topic) -> bool {
        self.batches.get(&topic).is_some_and(|batch| batch.remaining.is_some())
    }
}
