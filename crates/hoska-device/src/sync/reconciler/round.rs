//! A round brings one class of one topic into agreement with one holder.

use std::time::Duration;

use hoska_wire::frame::Holder;
use hoska_wire::query::Range;
use hoska_wire::{Class, RelayId};
use rand::rngs::StdRng;

use crate::replica::{TopicInterest, TopicMode};
use crate::sync::Time;
use crate::sync::backoff::Backoff;

const FAILURE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(100), max: Duration::from_secs(4) };
/// The edge asks for a comparison when a complete holder returns, so this is only a safeguard.
const INCOMPLETE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(2), max: Duration::from_secs(30) };
/// A holder may lack an event only because it is in flight, and every member sees the same gap.
/// After this delay, most find that it has been filled.
const UPLOAD_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(3), max: Duration::from_secs(300) };

/// What a round does with events that the holder lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadPolicy {
    /// Ignore them, because the holder downloads for itself.
    Never,
    /// Schedule another round, which uploads them.
    #[default]
    Confirm,
    /// Upload them if the holder claims to be complete.
    IfComplete,
    /// Upload them: they came from a file or another device.
    Always,
}

/// What has happened in the current round.
#[derive(Clone, Copy, Default)]
pub(super) struct Findings {
    pub upload_policy: UploadPolicy,
    pub has_failed: bool,
    pub is_holder_incomplete: bool,
    pub has_surplus: bool,
    /// Whether the first comparison has led to further tasks.
    pub has_differences: bool,
}

#[derive(Default)]
pub(super) struct Round {
    /// When the next round starts, once this one has finished.
    pub next: Option<(Time, UploadPolicy)>,
    /// Tasks that are queued, in flight or answered but not processed.
    pub task_count: usize,
    pub findings: Findings,
    /// Whether the latest round ended with the holder having all of the device's events.
    pub is_uploaded: bool,
    pub failure_count: u32,
    upload_count: u32,
}

impl Round {
    pub fn schedule(&mut self, time: Time, policy: UploadPolicy) {
        let (old_time, old_policy) = self.next.unwrap_or((time, policy));
        self.next = Some((time.min(old_time), policy.max(old_policy)));
        self.is_uploaded = false;
    }

    /// Schedules the round that the findings call for, if any.
    pub fn finish(&mut self, mode: TopicMode, rng: &mut StdRng, now: Time) {
        let Findings { upload_policy, has_failed, is_holder_incomplete, has_surplus, .. } =
            self.findings;
        if has_failed || is_holder_incomplete {
            let backoff = if has_failed { FAILURE_BACKOFF } else { INCOMPLETE_BACKOFF };
            self.schedule(now + backoff.draw_delay(self.failure_count, rng), upload_policy);
            self.failure_count = self.failure_count.saturating_add(1);
            return;
        }
        self.failure_count = 0;
        if !has_surplus || upload_policy == UploadPolicy::Never {
            self.upload_count = 0;
            self.is_uploaded = self.next.is_none();
        } else if upload_policy == UploadPolicy::Confirm || mode == TopicMode::Carried {
            // The backoff grows while events remain that no relay accepts, such as orphans.
            let delay = UPLOAD_BACKOFF.draw_delay(self.upload_count, rng);
            self.schedule(now + delay, upload_policy.max(UploadPolicy::IfComplete));
            self.upload_count = self.upload_count.saturating_add(1);
        }
    }
}

/// The rounds of one topic on one connection.
pub(super) struct TopicRounds {
    pub interest: TopicInterest,
    /// Indexed by class.
    pub rounds: [Round; 4],
    /// The holders to compare with, in order, before the edge may choose.
    pub preferred_holders: Vec<RelayId>,
    pub last_holder: Option<RelayId>,
}

impl TopicRounds {
    pub fn new(interest: TopicInterest) -> Self {
        let rounds = Default::default();
        Self { interest, rounds, preferred_holders: Vec::new(), last_holder: None }
    }

    pub fn get_round(&mut self, class: Class) -> &mut Round {
        &mut self.rounds[class as usize]
    }

    pub fn get_range(&self, class: Class) -> Option<Range> {
        let epochs = match class {
            Class::Control => &self.interest.control_epochs,
            _ => self.interest.message_epochs.as_ref()?,
        };
        (!epochs.is_empty()).then_some(Range { class, first: *epochs.start(), last: *epochs.end() })
    }

    pub fn is_downloaded(&self, class: Class) -> bool {
        class != Class::Bulk && self.interest.mode != TopicMode::Carried
    }

    pub fn select_holder(&self, failure_count: u32) -> Holder {
        match (self.preferred_holders.get(failure_count as usize), self.last_holder) {
            (Some(holder), _) => Holder::Exactly(*holder),
            (None, Some(holder)) if failure_count % 2 == 1 => Holder::Except(holder),
            _ => Holder::Any,
        }
    }
}
