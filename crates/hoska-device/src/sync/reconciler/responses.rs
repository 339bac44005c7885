//! Answers and refusals, and whether they count as progress.

use std::time::Duration;

use hoska_wire::Envelope;
use hoska_wire::frame::{Holder, Refusal, RequestId};
use hoska_wire::query::Answer;

use super::task::Task;
use super::task::Work;
use super::{InFlight, Reconciler, Report, Response};
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;
use crate::sync::backoff::draw_retry_delay;

/// Jitter would dominate the transfer time of a shorter page.
const MIN_MEASURED_LENGTH: usize = 8000;

impl Reconciler {
    /// Processes an answer and appends its events to `arrivals`.
    pub fn handle_answer(
        &mut self,
        request_id: RequestId,
        response: Response,
        round_trip: Duration,
        arrivals: &mut Vec<Envelope>,
        now: Time,
    ) {
        let Some(InFlight { mut task, departure, .. }) = self.in_flight.remove(&request_id) else {
            return;
        };
        if !response.is_complete {
            self.record_incompleteness(&task);
        }
        // After a failover, lists are most of what a device in many busy groups downloads.
        if let Answer::List { ids, .. } = &response.answer {
            self.window.record_completion(departure, size_of_val(&ids[..]), round_trip, now);
        }
        if let Answer::Compare(_) | Answer::List { .. } | Answer::ListExpired(_) = response.answer {
            task.holder = Holder::Exactly(response.holder);
            self.record_progress(now);
            return self.deferred.push((task, response));
        }
        let result = self.process_page(&task, response.answer);
        let has_failed = result.is_err();
        if let Ok(envelopes) = result {
            let length: usize = envelopes.iter().map(|envelope| envelope.bytes().len()).sum();
            self.window.record_completion(departure, length, round_trip, now);
            if length >= MIN_MEASURED_LENGTH
                && matches!(&task.work, Work::Fetch(it) if it.is_audit || it.is_probe)
            {
                let transfer_time = now.saturating_sub(departure.time + round_trip);
                let bytes_per_second = length as f64 / transfer_time.as_secs_f64();
                self.reports.push(Report::Measured { bytes_per_second });
            }
            if let Some(mean_length) = length.checked_div(envelopes.len()) {
                self.event_length = (3 * self.event_length + mean_length) / 4;
            }
            self.downloaded_count += envelopes.len() as u64;
            self.page_samples.extend(envelopes.last().map(|envelope| envelope.id().to_short()));
            arrivals.extend(envelopes);
        }
        if task.classes.is_empty() {
            self.record_progress(now);
        }
        self.finish_task(task, has_failed, now);
    }

    pub fn handle_refusal(&mut self, request_id: RequestId, refusal: &Refusal, now: Time) {
        let Some(InFlight { task, departure, .. }) = self.in_flight.remove(&request_id) else {
            return;
        };
        if let Refusal::Overloaded { retry_after_ms } = refusal {
            self.window.record_overload(departure);
            let retry_time = now + draw_retry_delay(*retry_after_ms, &mut self.rng);
            self.paused_until[task.get_priority() as usize..].fill(Some(retry_time));
            self.insert_task(task);
        } else {
            self.record_progress(now);
            self.finish_task(task, true, now);
        }
    }

    /// Returns since when work has been outstanding without progress. Refusals for overload and
    /// pages of known events are not progress, because a faulty relay can send them forever.
    pub fn get_stall_start(&self) -> Option<Time> {
        self.stall_start
    }

    /// Call it before the commit of the pages that have arrived.
    pub fn check_page_progress(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        if !self.page_samples.is_empty()
            && !replica.filter_unknown(std::mem::take(&mut self.page_samples))?.is_empty()
        {
            self.record_progress(now);
        }
        Ok(())
    }

    /// Makes the rounds of `task` repeat later, at another holder if there is one.
    pub(super) fn record_incompleteness(&mut self, task: &Task) {
        if let Some(state) = self.topics.get_mut(&task.topic) {
            for class in &task.classes {
                state.get_round(*class).findings.is_holder_incomplete = true;
            }
        }
    }

    fn record_progress(&mut self, now: Time) {
        self.stall_start = self.stall_start.map(|_| now);
    }
}
