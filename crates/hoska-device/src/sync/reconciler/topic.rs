//! The rounds of one topic. A round brings one class into agreement with one path's holder.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hoska_wire::query::Range;
use hoska_wire::reconcile::{select_digests, sum_digests};
use hoska_wire::{Class, Epoch, Fingerprint};

use super::plan::{Plan, RoundRequest};
use super::task::TaskId;
use crate::Error;
use crate::replica::{Replica, TopicInterest, TopicMode};
use crate::sync::Time;
use crate::sync::path::{HolderRole, Path};

pub(super) const INITIAL_EVENT_LENGTH: usize = 400;

pub(super) struct Round {
    /// The path that compares. Any path may download what that finds.
    pub path: Path,
    pub role: HolderRole,
    /// The request that it serves, which is restored unless it succeeds.
    pub request: RoundRequest,
    pub may_upload: bool,
    pub open_tasks: BTreeSet<TaskId>,
    /// Other paths that have failed to supply a page.
    pub excluded_paths: Vec<Path>,
    /// When it started, or a task last finished.
    pub progress_time: Time,
    /// The pages of reads that have brought nothing new.
    pub known_page_count: u32,
    /// False once the device may lack events of the holder although all tasks have succeeded.
    pub is_exact: bool,
    /// Whether the connection has asked for a new round since this one started.
    pub is_outdated: bool,
    pub is_holder_complete: bool,
    /// Whether the first comparison has led to further tasks.
    pub has_differences: bool,
    /// Whether the holder lacks events that the device has.
    pub has_surplus: bool,
    /// The holder has deleted the lower epochs on purpose.
    pub first_uploaded_epoch: Epoch,
}

impl Round {
    /// Returns whether the holder should get the events that it lacks. An incomplete home copies
    /// them from a complete one if it can. Every member would upload its history to a stand-in.
    pub fn accepts_uploads(&self, plan: &Plan, has_imports: bool) -> bool {
        match self.role {
            HolderRole::Home => {
                has_imports
                    || self.is_holder_complete
                    || !plan.has_complete_path(self.path.connection)
            }
            HolderRole::ActiveStandIn => has_imports,
            HolderRole::IdleStandIn => false,
        }
    }
}

/// One class runs one round at a time, so that two paths never download the same backlog.
#[derive(Default)]
pub(super) struct ClassState {
    pub plan: Plan,
    pub round: Option<Round>,
    /// Whether the last round has downloaded a backlog and must be repeated.
    pub was_inexact: bool,
}

pub(super) struct TopicState {
    pub interest: TopicInterest,
    /// Indexed by class.
    pub classes: [ClassState; Class::ALL.len()],
    /// A moving average. The window would be underused if reservations exceeded the answers.
    /// Control events, which can be much longer, are first.
    pub event_lengths: [usize; 2],
    /// The expired epochs below this one have been listed.
    pub listed_horizon: Epoch,
}

impl TopicState {
    pub fn new(interest: TopicInterest) -> Self {
        Self {
            interest,
            classes: Default::default(),
            event_lengths: [INITIAL_EVENT_LENGTH; 2],
            listed_horizon: 0,
        }
    }

    pub fn get_class(&mut self, class: Class) -> &mut ClassState {
        &mut self.classes[class as usize]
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

    /// Lists the ranges of a round's first comparison, with the device's fingerprints.
    pub fn list_comparisons(
        &self,
        replica: &mut impl Replica,
        class: Class,
    ) -> Result<Vec<(Range, Fingerprint)>, Error> {
        let (downloaded, uploaded) =
            (self.get_download_range(class), self.list_upload_ranges(class));
        if downloaded.is_none() && uploaded.is_empty() {
            return Ok(Vec::new());
        }
        let digests = replica.list_digests(self.interest.topic, class)?;
        let compare =
            |range| (range, sum_digests(select_digests(&digests, range)).to_fingerprint());
        let uploads = uploaded.into_iter().map(compare).filter(|(_, ours)| ours.count > 0);
        Ok(downloaded.map(compare).into_iter().chain(uploads).collect())
    }

    /// Lists the other epochs, which are compared only if the device has events in them.
    fn list_upload_ranges(&self, class: Class) -> Vec<Range> {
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
