//! Turns the answers to `Compare` and `List` into reads, fetches and uploads.

use std::collections::BTreeSet;

use hoska_wire::query::{Answer, Difference, MAX_LISTED_IDS, Range};
use hoska_wire::reconcile::{MAX_SUBRANGES, select_digests, sum_digests};
use hoska_wire::{Class, Epoch, EventId, Fingerprint, ShortId, Topic};
use rand::seq::SliceRandom;

use super::plan::RoundRequest;
use super::task::{Read, Task, Work};
use super::{Reconciler, Report, Response};
use crate::Time;
use crate::path::Path;
use crate::store::SyncStore;
use hoska_base::Error;

/// The number of events whose presence is looked up at once.
const PRESENCE_BATCH_COUNT: usize = 64;
/// A history request is answered with random epochs of about this many messages, so the members that
/// answer together share a long backlog.
const MAX_OFFERED_COUNT: u64 = 2000;

impl Reconciler {
    /// Keeps an answer that needs the store. The classes of a comparison proceed separately.
    pub(super) fn defer_answer(&mut self, task: Task, path: Path, response: Response, now: Time) {
        let (Work::Compare(ranges), Answer::Compare(differences)) = (&task.work, &response.answer)
        else {
            return self.deferred.push((task, path, response));
        };
        let pairs = Vec::from_iter(ranges.iter().copied().zip(differences.iter().cloned()));
        if ranges.len() != differences.len() || !pairs.iter().all(is_valid_difference) {
            return self.handle_failure(task, path, now);
        }
        for pairs in pairs.chunk_by(|(left, _), (right, _)| left.0.class == right.0.class) {
            let (ranges, differences): (Vec<_>, _) = pairs.iter().cloned().unzip();
            let round = Some((ranges[0].0.class, path));
            let response = Response { answer: Answer::Compare(differences), ..response };
            self.deferred.push((
                Task { round, work: Work::Compare(ranges), ..task },
                path,
                response,
            ));
        }
    }

    /// Ends the idle rounds, and processes the deferred answers that need not wait.
    pub(super) fn process_deferred(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        loop {
            if let Some((topic, key)) = self.idle_rounds.pop() {
                self.finish_round(store, topic, key, now)?;
            } else if let Some(index) =
                self.deferred.iter().position(|(task, ..)| !self.must_wait(task))
            {
                let (task, path, response) = self.deferred.remove(index);
                self.process_difference(store, task, path, response, now)?;
            } else {
                return Ok(());
            }
        }
    }

    /// Returns whether another round is at work on the difference that the answer to `task` describes.
    fn must_wait(&self, task: &Task) -> bool {
        let own = task.round.zip(self.find_round(task.topic, task.round));
        own.is_some_and(|((class, path), own)| {
            // Drafts wait for two rounds, so the lists of one slow path must not delay the others.
            let is_awaited = class == Class::Control && self.is_preferred(task.topic);
            self.iter_pending(task.topic, class).any(|other| {
                let is_ahead = !is_awaited && other.has_differences() && !own.has_differences();
                other.path != path && !other.is_searching() && (is_ahead || other.is_downloading())
            })
        })
    }

    fn process_difference(
        &mut self,
        store: &mut impl SyncStore,
        mut task: Task,
        path: Path,
        Response { evidence, retention_watermark, answer }: Response,
        now: Time,
    ) -> Result<(), Error> {
        if !self.is_open(&task) || self.skip_repetition(&task, evidence, now) {
            return Ok(());
        }
        if task.is_bound() {
            self.record_replica_state(store, &task, evidence, retention_watermark)?;
        }
        let parent = task.derive(Work::Compare(Vec::new()));
        let is_valid = match (&mut task.work, answer) {
            (Work::Compare(ranges), Answer::Compare(differences)) => {
                self.list_expired(&parent, retention_watermark);
                for (&comparison, difference) in ranges.iter().zip(differences) {
                    self.follow_difference(store, &parent, comparison, difference)?;
                }
                true
            }
            (_, Answer::List { ids, .. }) if ids.len() > MAX_LISTED_IDS => false,
            (Work::List(listing), Answer::List { skipped, ids }) => {
                self.follow_list(store, &parent, listing, skipped, ids)?;
                true
            }
            (&mut Work::Read(read), Answer::List { ids, .. }) if read.is_listed => {
                if !self.accept_read(&task, path, ids.len(), evidence) {
                    return Ok(());
                }
                self.follow_listed_read(store, &parent, read, ids)?;
                true
            }
            (Work::ListExpired(range), Answer::ListExpired(epochs)) => {
                self.follow_expired(store, &parent, *range, epochs)?
            }
            (Work::ListTombstones(listing), Answer::ListTombstones(page)) => {
                self.follow_tombstones(store, &parent, listing, &page)?
            }
            _ => false,
        };
        if is_valid {
            self.close_task(&task);
        } else {
            self.handle_failure(task, path, now);
        }
        Ok(())
    }

    fn follow_difference(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        (range, sent): (Range, Fingerprint),
        difference: Difference,
    ) -> Result<(), Error> {
        let round = self.find_round(parent.topic, parent.round);
        // If another round has added events, only the replica's fingerprint still applies.
        let is_current = round.is_some_and(|round| parent.id >= round.first_current_id);
        let subranges = match difference {
            Difference::Equal if is_current => return Ok(()),
            Difference::Behind { epoch, skip, last_epoch, last_count, fingerprint }
                if is_current =>
            {
                if let Some(state) = self.topics.get_mut(&parent.topic)
                    && state.get_download_range(range.class) == Some(range)
                    && let Some(round) = self.find_round_mut(parent.topic, parent.round)
                {
                    round.replica_fingerprint = Some(fingerprint);
                }
                let range = Range { first: epoch, last: last_epoch, ..range };
                let missing_count = fingerprint.count.saturating_sub(sent.count);
                self.read_range(parent, range, skip, Some(last_count), missing_count);
                return Ok(());
            }
            Difference::Equal => vec![(range, sent)],
            Difference::Behind { fingerprint, .. } => vec![(range, fingerprint)],
            Difference::Diverged(subranges) => subranges,
        };
        self.follow_subranges(store, parent, range, &subranges, is_current)
    }

    fn follow_subranges(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        range: Range,
        subranges: &[(Range, Fingerprint)],
        is_current: bool,
    ) -> Result<(), Error> {
        let (topic, class) = (parent.topic, range.class);
        let digests = store.list_digests(topic, class)?;
        let mut absent_epochs = select_digests(&digests, range).to_vec();
        absent_epochs.retain(|(epoch, _)| {
            !subranges.iter().any(|(part, _)| (part.first..=part.last).contains(epoch))
        });
        absent_epochs.shuffle(&mut self.rng);
        for (epoch, digest) in absent_epochs {
            self.record_surplus(store, parent, (epoch, digest.count), None)?;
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
            if ours.count == 0 && is_current {
                let end = (part.first == part.last).then_some(theirs.count);
                self.read_range(parent, part, 0, end, theirs.count);
            } else if part.first < part.last || !is_current {
                comparisons.push((part, ours));
            } else {
                self.start_list(store, parent, part, ours.count, theirs)?;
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
        let is_listed = !self.is_catching_up(parent.topic, range.class)
            || self.topics.get(&parent.topic).is_some_and(|state| state[range.class].was_inexact);
        let read = Read { range, skip, end, expected_count, is_listed };
        self.enqueue_task(parent.derive(Work::Read(read)));
    }

    pub(super) fn is_downloaded(&self, topic: Topic, class: Class, epoch: Epoch) -> bool {
        let range = self.topics.get(&topic).and_then(|state| state.get_download_range(class));
        range.is_some_and(|range| (range.first..=range.last).contains(&epoch))
    }

    /// Compares the chunks of an unfinished upload once per path, after a round of control events. The
    /// replica may have lost its disk since it has signed for the first ones.
    pub fn verify_chunk_receipts(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        path: Path,
    ) -> Result<(), Error> {
        if let Some(state) = self.topics.get(&topic)
            && !state[Class::Control].plan.is_deficient(path)
            && !state[Class::Bulk].plan.has_outcome(path)
            && !state[Class::Bulk].rounds.contains_key(&path)
            && store.has_chunk_receipts(topic)?
        {
            let request = RoundRequest { is_due: true, ..RoundRequest::default() };
            self.request_rounds(topic, &[Class::Bulk], path, request);
        }
        Ok(())
    }

    /// Records that the replica lacks `count` events of an epoch: `ids`, or all of them.
    pub(super) fn record_surplus(
        &mut self,
        store: &mut impl SyncStore,
        &Task { topic, round, .. }: &Task,
        (epoch, count): (Epoch, u64),
        ids: Option<Vec<EventId>>,
    ) -> Result<(), Error> {
        let (Some((class, path)), Some(state)) = (round, self.topics.get_mut(&topic)) else {
            return Ok(());
        };
        let (has_imports, bucket) = (state.interest.has_imports, (topic, class, epoch));
        let class_state = &mut state.classes[class as usize];
        let Some(round) = class_state.rounds.get_mut(&path) else { return Ok(()) };
        if class == Class::Bulk
            && round.evidence.is_caught_up()
            && store.has_chunk_receipts(topic)?
        {
            let ids = ids.clone().map_or_else(|| store.list_ids(topic, class, epoch), Ok)?;
            store.discard_lost_receipts(path.replica, &ids)?;
        }
        // An import is offered until relays have it, which must not include what cannot be uploaded.
        // One such epoch decides that for the round, and listing all of them would take seconds.
        if !self.finds_surplus
            || (epoch < round.first_uploaded_epoch
                && !(has_imports && store.has_unexpired_import(topic, class, epoch)?))
            || (has_imports
                && !round.has_surplus
                && !has_uploadable_event(store, bucket, ids.as_deref(), &state.saved_ids)?)
        {
            return Ok(());
        }
        round.has_surplus = true;
        let is_limited = round.request.requested_epoch.is_some() && class != Class::Control;
        if !round.may_upload
            || !round.accepts_uploads(&class_state.plan, has_imports)
            || (is_limited && round.uploaded_count >= MAX_OFFERED_COUNT)
        {
            return Ok(());
        }
        round.uploaded_count += count;
        self.reports.push(Report::Surplus { topic, class, epoch, ids, path });
        if class == Class::Message && !has_imports && !is_limited {
            // Attachments are compared only when there is evidence of a loss.
            self.request_rounds(topic, &[Class::Bulk], path, RoundRequest::upload_at(Time::ZERO));
        }
        Ok(())
    }
}

/// Searches `ids`, or else all events of `bucket`.
fn has_uploadable_event(
    store: &mut impl SyncStore,
    bucket: (Topic, Class, Epoch),
    ids: Option<&[EventId]>,
    saved_ids: &BTreeSet<ShortId>,
) -> Result<bool, Error> {
    let (mut chunks, mut after) = (ids.map(|ids| ids.chunks(PRESENCE_BATCH_COUNT)), None);
    loop {
        let page = match &mut chunks {
            Some(chunks) => chunks.next().unwrap_or_default().to_vec(),
            None => store.list_id_page(bucket, after, PRESENCE_BATCH_COUNT)?,
        };
        for (&id, presence) in page.iter().zip(store.list_presences(&page)?) {
            // An event whose content the user has deleted is settled too.
            if presence.is_uploadable()
                && !saved_ids.contains(&id.to_short())
                && !store.load_envelopes(&[id])?.is_empty()
            {
                return Ok(true);
            }
        }
        if page.len() < PRESENCE_BATCH_COUNT {
            return Ok(false);
        }
        after = page.last().copied();
    }
}

/// Every follow-up must lie within `range` and be smaller, so that a round terminates.
fn is_valid_difference(((range, _), difference): &((Range, Fingerprint), Difference)) -> bool {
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
                        && (part != range || part.first == part.last)
                })
        }
    }
}
