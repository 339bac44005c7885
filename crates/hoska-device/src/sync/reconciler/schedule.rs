//! Starts rounds, and ends each when its last task has finished.

use hoska_wire::frame::Holder;
use hoska_wire::query::Range;
use hoska_wire::reconcile::{select_digests, sum_digests};
use hoska_wire::{Class, Fingerprint, Topic};

use super::round::{Findings, TopicRounds, UPLOAD_POSTPONEMENT, UploadPolicy};
use super::task::{Task, Work};
use super::{Reconciler, Report};
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;

impl Reconciler {
    pub fn schedule_rounds(
        &mut self,
        topic: Topic,
        classes: &[Class],
        policy: UploadPolicy,
        time: Time,
    ) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        classes.iter().for_each(|class| state.get_round(*class).request(time, policy));
        self.unsettled.extend(classes.iter().map(|class| (topic, *class)));
        self.schedule_wakeup(time);
    }

    pub(super) fn start_rounds(
        &mut self,
        replica: &mut impl Replica,
        topic: Topic,
        is_publishing: impl Fn(Topic) -> bool,
        now: Time,
    ) -> Result<(), Error> {
        let Some(state) = self.topics.get_mut(&topic) else { return Ok(()) };
        // The classes that ask the same holder share a query, so they also retry together.
        let mut starts = Vec::new();
        let is_retry_due = state.rounds.iter().any(|round| {
            round.failure_count > 0
                && round.task_count == 0
                && round.next.is_some_and(|(time, _)| time <= now)
        });
        for class in Class::ALL {
            let round = state.get_round(class);
            let Some((time, policy)) = round.next.filter(|_| round.task_count == 0) else {
                continue;
            };
            if time > now && !(is_retry_due && round.failure_count > 0) {
                continue;
            }
            round.next = None;
            let is_postponed = policy > UploadPolicy::Confirm && is_publishing(topic);
            // A refused publish can last indefinitely, so a round that may download does not wait.
            if is_postponed && round.failure_count == 0 && !self.unsettled.contains(&(topic, class))
            {
                round.next = Some((now + UPLOAD_POSTPONEMENT, policy));
                continue;
            }
            let upload_policy = if is_postponed { UploadPolicy::Confirm } else { policy };
            let postponed_policy = is_postponed.then_some(policy);
            let holder = round.select_holder();
            let is_best_holder = holder == Holder::Any;
            round.findings =
                Findings { upload_policy, postponed_policy, is_best_holder, ..Findings::default() };
            let comparisons = list_comparisons(replica, state, class)?;
            if comparisons.is_empty() {
                state.get_round(class).last_holder = None;
            }
            starts.push((holder, class, comparisons));
        }
        let idle_rounds = state.rounds.iter().filter(|round| round.task_count == 0);
        let next_time = idle_rounds.filter_map(|round| round.next).map(|(time, _)| time).min();
        let wrap_hint = state.interest.wrap_hint;
        for starts in starts.chunk_by(|left, right| left.0 == right.0) {
            let (holder, classes) = (starts[0].0, starts.iter().map(|start| start.1).collect());
            let ranges: Vec<_> = starts.iter().flat_map(|start| &start.2).copied().collect();
            let (is_empty, work) = (ranges.is_empty(), Work::Compare(ranges));
            let task = Task { topic, wrap_hint, holder, classes, rank: 0, work };
            self.count_task(&task);
            if is_empty {
                self.finish_task(task, false, now);
            } else {
                self.insert_task(task);
            }
        }
        next_time.into_iter().for_each(|time| self.schedule_wakeup(time));
        Ok(())
    }

    pub(super) fn enqueue_task(&mut self, task: Task) {
        if let (Some(state), [class]) = (self.topics.get_mut(&task.topic), &task.classes[..]) {
            state.get_round(*class).findings.has_differences = true;
        }
        self.count_task(&task);
        self.insert_task(task);
    }

    fn count_task(&mut self, task: &Task) {
        if let Some(state) = self.topics.get_mut(&task.topic) {
            task.classes.iter().for_each(|class| state.get_round(*class).task_count += 1);
        }
    }

    pub(super) fn finish_task(&mut self, task: Task, has_failed: bool, now: Time) {
        if let (true, Work::Fetch(fetch)) = (has_failed, &task.work) {
            self.fetch_from_fallback(&task, fetch.ids.clone());
        }
        for &class in &task.classes {
            let Some(state) = self.topics.get_mut(&task.topic) else { return };
            let round = &mut state.rounds[class as usize];
            round.task_count -= 1;
            round.findings.has_failed |= has_failed;
            if round.task_count > 0 {
                continue;
            }
            round.finish(&state.interest, &mut self.rng, now);
            let (topic, has_failed, next) = (task.topic, round.findings.has_failed, round.next);
            if !has_failed && next.is_none_or(|(time, _)| time > now) {
                self.unsettled.remove(&(topic, class));
            }
            let sample =
                self.sampled_topic.take_if(|sampled| (*sampled, Class::Message) == (topic, class));
            let is_complete = sample.is_none() && !round.findings.is_holder_incomplete;
            let complete_holder = round.last_holder.filter(|_| is_complete);
            self.reports.push(Report::Finished { topic, class, has_failed, complete_holder });
            next.into_iter().for_each(|(time, _)| self.schedule_wakeup(time));
        }
    }

    fn schedule_wakeup(&mut self, time: Time) {
        self.next_round_time = Some(self.next_round_time.map_or(time, |old| old.min(time)));
    }
}

fn list_comparisons(
    replica: &mut impl Replica,
    state: &TopicRounds,
    class: Class,
) -> Result<Vec<(Range, Fingerprint)>, Error> {
    let (downloaded, uploaded) = (state.get_download_range(class), state.list_upload_ranges(class));
    if downloaded.is_none() && uploaded.is_empty() {
        return Ok(Vec::new());
    }
    let digests = replica.list_digests(state.interest.topic, class)?;
    let compare = |range| (range, sum_digests(select_digests(&digests, range)).to_fingerprint());
    let uploads = uploaded.into_iter().map(compare).filter(|(_, ours)| ours.count > 0);
    Ok(downloaded.map(compare).into_iter().chain(uploads).collect())
}
