//! Checks answers and refusals, and continues after pages.

use std::collections::BTreeSet;

use bytes::Bytes;
use hoska_wire::frame::{EnvelopeBatch, Refusal};
use hoska_wire::query::{Answer, Range};
use hoska_wire::{Class, Envelope, Epoch, ShortId, Topic};

use super::task::{Fetch, PageSize, QUERY_OVERHEAD, Read, Task, Work};
use super::{Reconciler, Report, Response};
use crate::Time;
use crate::backoff::draw_retry_delay;
use crate::evidence::Evidence;
use crate::path::Path;
use crate::store::SyncStore;
use crate::work_table::{Priority, Request, RequestKey};
use hoska_base::Error;
use hoska_base::thread_pool::LazyPool;

/// A read may overlap the live deliveries by this many pages.
const MAX_KNOWN_PAGES: u32 = 2;

/// A page of a read that continues, with its path and its last event.
pub(super) type PageSample = (Task, Path, ShortId);

/// The valid part of an answer to `Read` or `Fetch`.
struct Page {
    envelopes: Vec<Envelope>,
    remainder: Remainder,
}

enum Remainder {
    Read(Option<(Epoch, u64)>),
    Fetch { missing_ids: Vec<ShortId>, unsearched_ids: Vec<ShortId> },
}

impl Reconciler {
    /// Processes an answer and appends its events to `arrivals`.
    pub fn handle_answer(
        &mut self,
        key: RequestKey,
        response: Response,
        arrivals: &mut Vec<Envelope>,
        now: Time,
    ) {
        let Some(request) = self.table.get(key) else { return };
        if !matches!(response.answer, Answer::Read { .. } | Answer::Fetch { .. }) {
            let length = match &response.answer {
                Answer::List { ids, .. } => QUERY_OVERHEAD + size_of_val(&ids[..]),
                _ => request.item.estimate_length(PageSize { length: 0, event_length: 1 }),
            };
            let Some(request) = self.table.complete(key, length, now) else { return };
            return self.defer_answer(request.item, request.path, response, now);
        }
        let Some(Page { envelopes, remainder }) =
            parse_page(&request.item, response.answer, self.thread_pool)
        else {
            return self.handle_refusal(key, &Refusal::Invalid(String::new()), now);
        };
        let length: usize = envelopes.iter().map(|envelope| envelope.bytes().len()).sum();
        let Some(request) = self.table.complete(key, QUERY_OVERHEAD + length, now) else { return };
        let Request { item: mut task, path, .. } = request;
        self.record_chunks(&mut task, &envelopes);
        self.charge_duplicates(&task, path, length);
        self.record_event_lengths(&envelopes);
        self.downloaded_count += envelopes.len() as u64;
        match (&task.work, remainder) {
            _ if !self.is_open(&task) => {}
            (&Work::Read(read), Remainder::Read(next))
                if self.accept_read(&task, path, envelopes.len(), response.evidence) =>
            {
                if let Some(last) = envelopes.last().filter(|_| next.is_some()) {
                    self.page_samples.push((task.clone(), path, last.id().to_short()));
                }
                self.continue_read(&task, read, next, envelopes.len() as u64);
                self.close_task(&task);
            }
            (Work::Fetch(fetch), Remainder::Fetch { missing_ids, unsearched_ids }) => {
                let is_new =
                    |envelope: &Envelope| !fetch.committed_ids.contains(&envelope.id().to_short());
                // A path that only has the larger share of a full link would be no better as the edge.
                let total_rate: f64 = self.routes().iter().map(|route| route.receive_rate).sum();
                if fetch.announcer.is_some()
                    && envelopes.iter().any(is_new)
                    && self.table.get_goodput(path) > 2.0 * total_rate
                {
                    self.reports.push(Report::Recovered(path.connection));
                }
                self.record_thread(&task, fetch, &envelopes);
                if response.evidence.is_complete() && response.retention_watermark > 0 {
                    self.denied_ids.push((task.topic, missing_ids.clone()));
                }
                // A negative answer completes nothing: the next path is asked.
                let mut missing = fetch.select_ids(missing_ids);
                missing.tried_paths.push(path);
                if !missing.ids.is_empty() {
                    self.exclude_path(&task, path);
                }
                self.enqueue_task(task.derive(Work::Fetch(missing)));
                self.enqueue_task(task.derive(Work::Fetch(fetch.select_ids(unsearched_ids))));
                self.close_task(&task);
            }
            (Work::FetchWraps(_), Remainder::Fetch { unsearched_ids, .. }) => {
                self.enqueue_task(task.derive(Work::FetchWraps(unsearched_ids)));
                self.close_task(&task);
            }
            _ => {}
        }
        arrivals.extend(envelopes);
    }

    /// Records that a chunk was offered because its page was short. That has cost a round trip which
    /// is no queue, and would keep the windows, and so the pages, from growing.
    pub fn discount_offer(&mut self, key: RequestKey) {
        self.table.discount_round_trip(key);
    }

    /// Makes `keys` overdue. The latency of a query includes its fragments, so its own timeout can
    /// be many times theirs.
    pub fn set_stalled_queries(&mut self, keys: BTreeSet<RequestKey>) {
        self.needs_advance |= keys != self.table.stalled_keys;
        self.table.stalled_keys = keys;
    }

    /// Updates the estimate that sizes the pages of a topic, from one page or one live event.
    pub fn record_event_lengths(&mut self, envelopes: &[Envelope]) {
        if let Some(first) = envelopes.first()
            && let Some(state) = self.topics.get_mut(&first.topic())
        {
            let length: usize = envelopes.iter().map(|envelope| envelope.bytes().len()).sum();
            let index = usize::from(first.header().class != Class::Control);
            state.event_lengths[index] =
                state.event_lengths[index].midpoint(length / envelopes.len());
        }
    }

    pub fn handle_refusal(&mut self, key: RequestKey, refusal: &Refusal, now: Time) {
        let Some(request) = self.table.fail(key) else { return };
        if let Refusal::Overloaded { retry_after_ms } = refusal {
            self.table.pause(
                &request,
                1 + Class::Bulk as Priority,
                now + draw_retry_delay(*retry_after_ms, &mut self.rng),
            );
            self.retry_task(request.item);
        } else {
            self.handle_failure(request.item, request.path, now);
        }
    }

    /// Moves `task` to another path, or ends its round if only `path` could perform it.
    pub(super) fn handle_failure(&mut self, mut task: Task, path: Path, now: Time) {
        if !self.is_open(&task) {
            return;
        }
        let is_foreign = self.exclude_path(&task, path);
        match &mut task.work {
            Work::Fetch(fetch) => fetch.tried_paths.push(path),
            _ if is_foreign => {}
            _ => return self.fail_rounds(&task, path, now),
        }
        self.retry_task(task);
    }

    /// Queues `task` again, unless a hedge or its original is still expected to complete it.
    fn retry_task(&mut self, task: Task) {
        if !self.table.iter_pending_items().any(|other| other.id == task.id) {
            self.requeue_task(task);
        }
    }

    /// Gives `path` no further pages of the round of `task`, and returns false if it is the round's own.
    fn exclude_path(&mut self, task: &Task, path: Path) -> bool {
        self.find_round_mut(task.topic, task.round)
            .filter(|round| round.path != path)
            .map(|round| round.excluded_paths.push(path))
            .is_some()
    }

    /// Returns whether a page or list of `event_count` events completes a read. Another replica may
    /// lack some of the range, so the round then has to be repeated.
    pub(super) fn accept_read(
        &mut self,
        task: &Task,
        path: Path,
        event_count: usize,
        evidence: Evidence,
    ) -> bool {
        let Some(round) = self.find_round_mut(task.topic, task.round) else { return false };
        if round.path == path {
            round.evidence.completeness = round.evidence.completeness.min(evidence.completeness);
            round.empty_page_count += u32::from(event_count == 0);
            return true;
        }
        round.is_exact &= event_count == 0;
        if event_count == 0 || !evidence.is_caught_up() {
            round.excluded_paths.push(path);
        }
        if event_count == 0 {
            self.retry_task(task.clone());
        }
        event_count > 0
    }

    fn continue_read(
        &mut self,
        task: &Task,
        read: Read,
        next: Option<(Epoch, u64)>,
        page_count: u64,
    ) {
        let Some((first, skip)) = next.filter(|(first, _)| *first <= read.range.last) else {
            return;
        };
        // If the estimate was too low, the pages double.
        let remaining_count = read.expected_count.saturating_sub(page_count);
        let expected_count = if remaining_count > 0 { remaining_count } else { 2 * page_count };
        let range = Range { first, ..read.range };
        self.enqueue_task(task.derive(Work::Read(Read { range, skip, expected_count, ..read })));
    }

    /// Ends the rounds whose reads keep supplying known events, which a relay could do forever.
    /// Call it before committing the pages.
    pub fn check_pages(&mut self, store: &mut impl SyncStore, now: Time) -> Result<(), Error> {
        for (task, path, last_id) in std::mem::take(&mut self.page_samples) {
            if store.filter_unknown(vec![last_id])?.is_empty()
                && let Some(round) = self.find_round_mut(task.topic, task.round)
            {
                round.known_page_count += 1;
                if round.known_page_count > MAX_KNOWN_PAGES {
                    self.fail_rounds(&task, path, now);
                }
            }
        }
        Ok(())
    }
}

/// Returns `None` if no correct replica gives this answer.
fn parse_page(task: &Task, answer: Answer, pool: LazyPool) -> Option<Page> {
    match (&task.work, answer) {
        (
            &Work::Read(Read { range, skip, is_listed: false, .. }),
            Answer::Read { envelopes, next },
        ) => {
            let envelopes = parse_envelopes(&envelopes, task.topic, pool)?;
            let is_in_range = |envelope: &Envelope| {
                let header = envelope.header();
                header.class == range.class && (range.first..=range.last).contains(&header.epoch)
            };
            let is_stalled = |next| envelopes.is_empty() || next <= (range.first, skip);
            let is_valid = envelopes.iter().all(is_in_range) && !next.is_some_and(is_stalled);
            is_valid.then_some(Page { envelopes, remainder: Remainder::Read(next) })
        }
        (
            Work::Fetch(Fetch { ids, .. }) | Work::FetchWraps(ids),
            Answer::Fetch { envelopes, searched_count },
        ) => {
            let mut envelopes = parse_envelopes(&envelopes, task.topic, pool)?;
            let (searched, unsearched) = (ids.split_at_checked(searched_count as usize))
                .filter(|(searched, _)| !searched.is_empty())?;
            // A corrupt copy has another ID, so it is dropped and its event stays missing.
            let mut missing: BTreeSet<ShortId> = searched.iter().copied().collect();
            let (mut parent, has_ancestors) =
                (None, matches!(&task.work, Work::Fetch(fetch) if fetch.ancestor_count > 0));
            envelopes.retain(|envelope| {
                let is_requested =
                    missing.remove(&envelope.id().to_short()) || parent == Some(envelope.id());
                parent = envelope.header().get_parent().filter(|_| is_requested && has_ancestors);
                is_requested
            });
            let (missing_ids, unsearched_ids) = (Vec::from_iter(missing), unsearched.to_vec());
            Some(Page { envelopes, remainder: Remainder::Fetch { missing_ids, unsearched_ids } })
        }
        _ => None,
    }
}

fn parse_envelopes(page: &EnvelopeBatch, topic: Topic, pool: LazyPool) -> Option<Vec<Envelope>> {
    let parse = |bytes: &Bytes| {
        Envelope::parse(bytes.clone()).ok().filter(|envelope| envelope.topic() == topic)
    };
    pool.map_in_parallel(&page.expand_contiguously().ok()?, parse).into_iter().collect()
}
