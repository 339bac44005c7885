//! Turns the answers to `Compare` and `List` into reads, fetches and uploads.

use hoska_wire::query::{Answer, Difference, MAX_LISTED_IDS, Range};
use hoska_wire::reconcile::{MAX_SUBRANGES, select_digests, sum_digests};
use hoska_wire::{Class, Epoch, EventId, Fingerprint, Topic};

use super::round::{Round, UploadPolicy};
use super::task::{Task, Work};
use super::{Reconciler, Report, Response};
use crate::Error;
use crate::replica::Replica;

impl Reconciler {
    /// Returns false if no correct holder gives this answer.
    pub(super) fn process_difference(
        &mut self,
        replica: &mut impl Replica,
        task: &mut Task,
        response: Response,
    ) -> Result<bool, Error> {
        let Some(state) = self.topics.get_mut(&task.topic) else { return Ok(false) };
        for class in &task.classes {
            state.get_round(*class).last_holder = Some(response.holder);
        }

        self.apply_horizon(replica, task, response.horizon)?;
        let parent = task.derive(Work::Compare(Vec::new()));
        match (&mut task.work, response.answer) {
            (Work::Compare(ranges), Answer::Compare(differences)) => {
                let pairs = || ranges.iter().map(|(range, _)| *range).zip(&differences);
                if ranges.len() != differences.len() || !pairs().all(is_valid_difference) {
                    return Ok(false);
                }
                self.list_expired(&parent, response.horizon);
                for (range, difference) in pairs() {
                    let parent =
                        Task { classes: vec![range.class], ..parent.derive(Work::Compare(vec![])) };
                    self.follow_difference(replica, &parent, range, difference)?;
                }
                Ok(true)
            }
            (Work::List(listing), Answer::List { skipped, ids }) if ids.len() <= MAX_LISTED_IDS => {
                self.follow_list(replica, &parent, listing, skipped, ids)?;
                Ok(true)
            }
            (Work::ListExpired(range), Answer::ListExpired(counts)) => {
                self.follow_expired(replica, &parent, *range, counts)
            }
            _ => Ok(false),
        }
    }

    fn follow_difference(
        &mut self,
        replica: &mut impl Replica,
        parent: &Task,
        range: Range,
        difference: &Difference,
    ) -> Result<(), Error> {
        match *difference {
            Difference::Equal => {}
            Difference::Behind { epoch, skip, last_epoch, last_count, missing_count } => {
                let range = Range { first: epoch, last: last_epoch, ..range };
                self.read_range(parent, range, skip, Some(last_count), missing_count);
            }
            Difference::Diverged(ref subranges) => {
                self.follow_subranges(replica, parent, range, subranges)?;
            }
        }
        Ok(())
    }

    fn follow_subranges(
        &mut self,
        replica: &mut impl Replica,
        parent: &Task,
        range: Range,
        subranges: &[(Range, Fingerprint)],
    ) -> Result<(), Error> {
        let (topic, class) = (parent.topic, range.class);
        let digests = replica.list_digests(topic, class)?;
        for &(epoch, _) in select_digests(&digests, range) {
            if !subranges.iter().any(|(part, _)| (part.first..=part.last).contains(&epoch)) {
                self.record_surplus(topic, class, epoch, None);
            }
        }
        let mut comparisons = Vec::new();
        let newest_first = class != Class::Control;
        for index in 0..subranges.len() {
            let index = if newest_first { subranges.len() - 1 - index } else { index };
            let (part, theirs) = subranges[index];
            let ours = sum_digests(select_digests(&digests, part)).to_fingerprint();
            if ours == theirs {
                continue;
            }
            if ours.count == 0 {
                let end = (part.first == part.last).then_some(theirs.count);
                self.read_range(parent, part, 0, end, theirs.count);
            } else if part.first < part.last {
                comparisons.push((part, ours));
            } else {
                self.start_list(replica, parent, part, ours.count, theirs.count)?;
            }
        }
        if !comparisons.is_empty() {
            self.enqueue_task(parent.derive(Work::Compare(comparisons)));
        }
        Ok(())
    }

    fn read_range(
        &mut self,
        parent: &Task,
        range: Range,
        skip: u64,
        end: Option<u64>,
        expected_count: u64,
    ) {
        if !self.is_downloaded(parent.topic, range.class, range.first) {
            return;
        }
        let mut task = parent.derive(Work::Read { range, skip, end, expected_count });
        // What a second comparison finds is usually being delivered, so its IDs suffice.
        let round = self.find_round(parent.topic, range.class);
        if round.is_some_and(|round| !round.holders.avoided.is_empty()) {
            task.convert_to_list();
        }
        self.enqueue_task(task);
    }

    pub(super) fn is_downloaded(&self, topic: Topic, class: Class, epoch: Epoch) -> bool {
        let range = self.topics.get(&topic).and_then(|state| state.get_download_range(class));
        range.is_some_and(|range| (range.first..=range.last).contains(&epoch))
    }

    pub(super) fn record_surplus(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
        ids: Option<Vec<EventId>>,
    ) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        let Round { findings, last_holder, holders, .. } = state.get_round(class);
        let is_stand_in = last_holder.is_some_and(|holder| holders.stand_ins.contains(&holder));
        if is_stand_in || epoch < findings.first_uploaded_epoch {
            return;
        }
        findings.has_surplus = true;
        if findings.is_holder_incomplete {
            self.reports.push(Report::Gap { topic, class, epoch, ids: ids.clone() });
        }
        let required_home = match (findings.upload_policy, findings.is_holder_incomplete) {
            (UploadPolicy::Never | UploadPolicy::Confirm, _) | (UploadPolicy::IfComplete, true) => {
                return;
            }
            (UploadPolicy::IfHome, true) if !findings.is_best_holder => return,
            (UploadPolicy::IfHome, true) => *last_holder,
            _ => None,
        };
        self.reports.push(Report::Surplus { topic, class, epoch, ids, required_home });
    }
}

/// Every follow-up must lie within `range` and be smaller, so that a round terminates.
fn is_valid_difference((range, difference): (Range, &Difference)) -> bool {
    let is_inside = |first, last| range.first <= first && first <= last && last <= range.last;
    match difference {
        Difference::Equal => true,
        Difference::Behind { epoch, last_epoch, .. } => is_inside(*epoch, *last_epoch),
        Difference::Diverged(parts) => {
            parts.len() <= MAX_SUBRANGES
                && parts.is_sorted_by(|left, right| left.0.last < right.0.first)
                && parts.iter().all(|(part, _)| {
                    part.class == range.class
                        && is_inside(part.first, part.last)
                        && (*part != range || part.first == part.last)
                })
        }
    }
}
