//! Turns the answers to `Compare` and `List` into reads, fetches and uploads.

use hoska_wire::query::{Answer, Difference, MAX_LISTED_IDS, Range};
use hoska_wire::reconcile::{MAX_SUBRANGES, select_digests, sum_digests};
use hoska_wire::{Class, Epoch, EventId, Fingerprint, Topic};

use super::plan::RoundRequest;
use super::task::{Read, Task, Work};
use super::{Reconciler, Report, Response};
use crate::Error;
use crate::replica::{Presence, Replica};
use crate::sync::Time;
use crate::sync::path::Path;

/// The number of events whose presence is looked up at once.
const PRESENCE_BATCH_COUNT: usize = 64;

impl Reconciler {
    pub(super) fn process_difference(
        &mut self,
        replica: &mut impl Replica,
        mut task: Task,
        path: Path,
        Response { is_complete, horizon, answer }: Response,
        now: Time,
    ) -> Result<(), Error> {
        if !self.open_tasks.contains(&task.id) {
            return Ok(());
        }
        if task.is_bound() {
            self.record_holder_state(replica, &task, is_complete, horizon)?;
        }
        let parent = task.derive(Work::Compare(Vec::new()));
        let is_valid = match (&mut task.work, answer) {
            (Work::Compare(ranges), Answer::Compare(differences)) => {
                let pairs = || ranges.iter().map(|(range, _)| *range).zip(&differences);
                let is_valid =
                    ranges.len() == differences.len() && pairs().all(is_valid_difference);
                if is_valid {
                    self.list_expired(&parent, horizon);
                    for (range, difference) in pairs() {
                        let parent = Task { classes: vec![range.class], ..parent.clone() };
                        self.follow_difference(replica, &parent, range, difference)?;
                    }
                }
                is_valid
            }
            (_, Answer::List { ids, .. }) if ids.len() > MAX_LISTED_IDS => false,
            (Work::List(listing), Answer::List { skipped, ids }) => {
                self.follow_list(replica, &parent, listing, skipped, ids)?;
                true
            }
            (&mut Work::Read(read), Answer::List { ids, .. }) if read.is_listed => {
                if !self.accept_read(&task, path, ids.len(), is_complete) {
                    return Ok(());
                }
                self.follow_listed_read(replica, &parent, read, ids)?;
                true
            }
            (Work::ListExpired(range), Answer::ListExpired(counts)) => {
                self.follow_expired(replica, &parent, *range, counts)?
            }
            _ => false,
        };
        if is_valid {
            self.close_task(&task, now);
        } else {
            self.handle_failure(task, path, now);
        }
        Ok(())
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
                self.record_surplus(replica, (topic, class, epoch), None)?;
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
        // What a further round finds is usually being delivered by the edge, so its IDs suffice.
        let state =
            self.topics.get(&parent.topic).map(|topic| &topic.classes[range.class as usize]);
        let is_listed = !self.is_catching_up(parent.topic, range.class)
            || state.is_some_and(|state| state.was_inexact);
        let read = Read { range, skip, end, expected_count, is_listed };
        self.enqueue_task(parent.derive(Work::Read(read)));
    }

    pub(super) fn is_downloaded(&self, topic: Topic, class: Class, epoch: Epoch) -> bool {
        let range = self.topics.get(&topic).and_then(|state| state.get_download_range(class));
        range.is_some_and(|range| (range.first..=range.last).contains(&epoch))
    }

    /// Reports that the holder lacks `ids` of an epoch, or all of it.
    pub(super) fn record_surplus(
        &mut self,
        replica: &mut impl Replica,
        bucket @ (topic, class, epoch): (Topic, Class, Epoch),
        ids: Option<Vec<EventId>>,
    ) -> Result<(), Error> {
        let Some(state) = self.topics.get_mut(&topic) else { return Ok(()) };
        let has_imports = state.interest.has_imports;
        let class_state = state.get_class(class);
        let Some(round) = &mut class_state.round else { return Ok(()) };
        // An import is offered until relays have it, which must not include what cannot be uploaded.
        if !self.finds_surplus
            || epoch < round.first_uploaded_epoch
            || (has_imports && !has_uploadable_event(replica, bucket, ids.as_deref())?)
        {
            return Ok(());
        }
        round.has_surplus = true;
        let needs_upload =
            round.may_upload && round.accepts_uploads(&class_state.plan, has_imports);
        let path = round.path;
        self.reports.push(Report::Surplus { topic, class, epoch, ids, path, needs_upload });
        if needs_upload && class == Class::Message && !has_imports {
            // Attachments are compared only when there is evidence of a loss.
            let request = RoundRequest { is_due: false, upload_time: Some(Time::ZERO) };
            self.request_rounds(topic, &[Class::Bulk], path, request);
        }
        Ok(())
    }
}

fn has_uploadable_event(
    replica: &mut impl Replica,
    (topic, class, epoch): (Topic, Class, Epoch),
    ids: Option<&[EventId]>,
) -> Result<bool, Error> {
    let all_ids = if ids.is_none() { replica.list_ids(topic, class, epoch)? } else { Vec::new() };
    for ids in ids.unwrap_or(&all_ids).chunks(PRESENCE_BATCH_COUNT) {
        let presences = replica.list_presences(ids)?;
        if presences
            .iter()
            .any(|presence| matches!(presence, Presence::Settled | Presence::HeldImport))
        {
            return Ok(true);
        }
    }
    Ok(false)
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
