//! A round brings one class of one topic into agreement with one holder.

use std::ops::RangeInclusive;
use std::time::Duration;

use hoska_wire::frame::Holder;
use hoska_wire::query::Range;
use hoska_wire::{Class, Epoch, RelayId};
use rand::rngs::StdRng;

use crate::replica::{TopicInterest, TopicMode};
use crate::sync::Time;
use crate::sync::backoff::Backoff;

const FAILURE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(100), max: Duration::from_secs(4) };
/// The edge asks for a comparison when a complete holder returns, so this is only a safeguard.
const INCOMPLETE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(1), max: Duration::from_secs(30) };
/// A holder may lack an event only because it is in flight, and every member sees the same gap.
/// After this delay, most find that it has been filled.
const UPLOAD_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(3), max: Duration::from_secs(300) };

/// How long a round that would upload waits for the device's own uploads, which it would repeat.
pub(super) const UPLOAD_POSTPONEMENT: Duration = Duration::from_millis(500);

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
    /// Also upload them to an incomplete home, because the relay reaches no complete one.
    IfHome,
    /// Upload them: they came from a file or another device.
    Always,
}

/// What has happened in the current round.
#[derive(Clone, Copy, Default)]
pub(super) struct Findings {
    pub upload_policy: UploadPolicy,
    /// The policy that was requested, if it is left to a later round.
    pub postponed_policy: Option<UploadPolicy>,
    /// Whether the relay was free to choose its best holder.
    pub is_best_holder: bool,
    pub has_failed: bool,
    pub is_holder_incomplete: bool,
    /// The holder has deleted the lower epochs on purpose.
    pub first_uploaded_epoch: Epoch,
    pub has_surplus: bool,
    /// Whether the first comparison has led to further tasks.
    pub has_differences: bool,
}

impl Findings {
    /// A retry confirms what the holder has lacked in this round, and so may upload it.
    fn get_retry_policy(&self) -> UploadPolicy {
        match self.postponed_policy.unwrap_or(self.upload_policy) {
            UploadPolicy::Never => UploadPolicy::Never,
            policy if !self.has_surplus => policy,
            policy if self.is_holder_incomplete => policy.max(UploadPolicy::IfHome),
            policy => policy.max(UploadPolicy::IfComplete),
        }
    }
}

/// Keeps the comparisons of two connections independent.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct HolderPreference {
    /// The holders to ask, in order, before the relay may choose.
    pub preferred: Vec<Holder>,
    /// The other comparison depends on these relays, so a round at one is repeated elsewhere.
    pub avoided: Vec<RelayId>,
    /// Asked last if the others are incomplete, because a full home cannot copy from them.
    pub stand_ins: Vec<RelayId>,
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
    /// Consecutive rounds that must be repeated. It selects the next holder.
    pub failure_count: u32,
    /// The holder that answered last.
    pub last_holder: Option<RelayId>,
    pub holders: HolderPreference,
    /// Whether the relay reaches no home, and therefore asks for a round every few seconds.
    pub is_polled: bool,
    /// Like `failure_count`, since a round was last asked for. It selects the backoff.
    retry_count: u32,
    upload_count: u32,
}

impl Round {
    /// Schedules a round for a new reason, which ends the backoff.
    pub fn request(&mut self, time: Time, policy: UploadPolicy) {
        self.retry_count = 0;
        self.schedule(time, policy);
    }

    /// Every retry asks another holder: the preferred ones, the relay's choice, its second choice,
    /// the stand-ins, and then all again.
    pub fn select_holder(&self) -> Holder {
        let HolderPreference { preferred, stand_ins, .. } = &self.holders;
        let index = (self.failure_count % self.count_holders()) as usize;
        match index.checked_sub(preferred.len()) {
            None => preferred[index],
            Some(1) => self.last_holder.map_or(Holder::Any, Holder::Except),
            Some(index @ 2..) if !self.findings.has_failed => Holder::Exactly(stand_ins[index - 2]),
            Some(_) => Holder::Any,
        }
    }

    /// Returns whether this round or the previous one has found events missing at the holder.
    pub fn has_surplus(&self) -> bool {
        self.findings.has_surplus || self.upload_count > 0
    }

    fn count_holders(&self) -> u32 {
        (self.holders.preferred.len() + 2 + self.holders.stand_ins.len()) as u32
    }

    fn schedule(&mut self, time: Time, policy: UploadPolicy) {
        let (old_time, old_policy) = self.next.unwrap_or((time, policy));
        self.next = Some((time.min(old_time), policy.max(old_policy)));
        self.is_uploaded = false;
    }

    /// Schedules the round that the findings call for, if any.
    pub fn finish(&mut self, interest: &TopicInterest, rng: &mut StdRng, now: Time) {
        let Findings { upload_policy, has_failed, is_holder_incomplete, has_surplus, .. } =
            self.findings;
        if has_failed || is_holder_incomplete || self.is_holder_avoided() {
            return self.schedule_retry(rng, now);
        }
        (self.failure_count, self.retry_count) = (0, 0);
        if let Some(policy) = self.findings.postponed_policy {
            self.schedule(now + UPLOAD_POSTPONEMENT, policy);
        }
        if !has_surplus || upload_policy == UploadPolicy::Never {
            self.upload_count = 0;
            self.is_uploaded = self.next.is_none();
        } else if upload_policy == UploadPolicy::Confirm
            || interest.mode == TopicMode::Carried
            || (interest.has_imports && self.upload_count == 0)
        {
            // The backoff grows while events remain that no relay accepts, such as orphans.
            let delay = UPLOAD_BACKOFF.draw_delay(self.upload_count, rng);
            self.schedule(now + delay, upload_policy.max(UploadPolicy::IfComplete));
            self.upload_count = self.upload_count.saturating_add(1);
        }
    }

    /// Returns whether the last round has repeated an earlier one, and was no more conclusive.
    pub fn is_inconclusive_repetition(&self) -> bool {
        self.retry_count > 1 && !self.findings.has_failed
    }

    fn is_holder_avoided(&self) -> bool {
        self.last_holder.is_some_and(|holder| self.holders.avoided.contains(&holder))
    }

    fn schedule_retry(&mut self, rng: &mut StdRng, now: Time) {
        let has_failed = self.findings.has_failed;
        let backoff = if has_failed { FAILURE_BACKOFF } else { INCOMPLETE_BACKOFF };
        let waits_for_resync = self.is_polled
            && self.failure_count >= self.count_holders()
            && !has_failed
            && !self.is_holder_avoided();
        let exponent = match waits_for_resync {
            true => u32::MAX,
            // The delay grows only once every holder has been asked.
            false => self.retry_count.saturating_add(2).saturating_sub(self.count_holders()),
        };
        self.schedule(now + backoff.draw_delay(exponent, rng), self.findings.get_retry_policy());
        self.failure_count = self.failure_count.saturating_add(1);
        self.retry_count = self.retry_count.saturating_add(1);
    }
}

/// The rounds of one topic on one connection.
pub(super) struct TopicRounds {
    pub interest: TopicInterest,
    /// Indexed by class.
    pub rounds: [Round; 4],
    /// The expired epochs below this one have been listed.
    pub listed_horizon: Epoch,
}

impl TopicRounds {
    pub fn new(interest: TopicInterest) -> Self {
        Self { interest, rounds: Default::default(), listed_horizon: 0 }
    }

    pub fn get_round(&mut self, class: Class) -> &mut Round {
        &mut self.rounds[class as usize]
    }

    /// Returns the epochs that the device downloads.
    pub fn get_download_range(&self, class: Class) -> Option<Range> {
        let epochs = match class {
            Class::Control => &self.interest.control_epochs,
            _ => self.interest.message_epochs.as_ref()?,
        };
        let is_downloaded = class != Class::Bulk && self.interest.mode != TopicMode::Carried;
        (is_downloaded && !epochs.is_empty()).then(|| to_range(class, epochs))
    }

    /// Lists the other epochs, which are compared only if the device has events in them.
    pub fn list_upload_ranges(&self, class: Class) -> Vec<Range> {
        let epochs = match (self.interest.has_imports, self.get_download_range(class)) {
            (true, Some(Range { first, last, .. })) => [
                first.checked_sub(1).map(|last| 0..=last),
                last.checked_add(1).map(|first| first..=Epoch::MAX),
            ],
            (true, None) => [Some(0..=Epoch::MAX), None],
            (false, _) => {
                [self.interest.message_epochs.clone().filter(|_| class == Class::Bulk), None]
            }
        };
        epochs.iter().flatten().map(|epochs| to_range(class, epochs)).collect()
    }
}

fn to_range(class: Class, epochs: &RangeInclusive<Epoch>) -> Range {
    Range { class, first: *epochs.start(), last: *epochs.end() }
}
