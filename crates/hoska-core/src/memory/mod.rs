//! The fourth layer: the state that outlasts a transaction. Each owner keeps its fields private.

pub(crate) mod answer_log;
pub(crate) mod change_batches;
pub(crate) mod evidence;
pub(crate) mod freshness;
pub(crate) mod profile;
mod redials;
pub(crate) mod review_delays;
pub(crate) mod work_queue;

use hoska_sync::store::{Changes, SyncTime};

use crate::environment::Environment;
use crate::groups::merge_schedule::MergeSchedule;
use crate::memory::answer_log::AnswerLog;
use crate::memory::change_batches::ChangeBatches;
use crate::memory::evidence::RatificationWaits;
use crate::memory::freshness::Freshness;
use crate::memory::profile::Profile;
use crate::memory::review_delays::ReviewDelays;
use crate::memory::work_queue::WorkQueue;

/// The owners that an engine lends to each transaction. Everything durable in them is also stored.
pub struct Memory {
    pub environment: Environment,
    pub profile: Profile,
    pub freshness: Freshness,
    pub work: WorkQueue,
    pub merge_schedule: MergeSchedule,
    pub change_batches: ChangeBatches,
    pub review_delays: ReviewDelays,
    pub ratification_waits: RatificationWaits,
    pub answer_log: AnswerLog,
    /// What the sync protocols have not been told yet.
    pub changes: Changes,
    pub call_mode: CallMode,
    /// Whether the WAL may still have a secret that the open transaction has overwritten.
    pub has_erased_secret: bool,
}

/// Who is calling the engine.
#[derive(Clone, Copy, Default)]
pub struct CallMode {
    /// Whether the caller repeats a transaction that fails with `Error::NotSynced` after a wait.
    pub has_sync_check: bool,
    /// Whether the caller is the LAN protocol, from which no import is withheld.
    pub is_serving_peers: bool,
}

impl Memory {
    pub fn new(environment: Environment, profile: Profile) -> Self {
        Self {
            environment,
            freshness: Freshness::new(profile.get_inbox()),
            profile,
            work: WorkQueue::default(),
            merge_schedule: MergeSchedule::default(),
            change_batches: ChangeBatches::default(),
            review_delays: ReviewDelays::default(),
            ratification_waits: RatificationWaits::default(),
            answer_log: AnswerLog::default(),
            changes: Changes::default(),
            call_mode: CallMode::default(),
            has_erased_secret: false,
        }
    }

    /// Forgets what a transaction that was rolled back may have changed.
    pub fn clear_caches(&mut self) {
        self.profile.clear_log_delegates();
        self.answer_log.clear();
    }

    pub fn advance_clock(&mut self) -> SyncTime {
        self.freshness.advance_clock((self.environment.clock)())
    }
}
