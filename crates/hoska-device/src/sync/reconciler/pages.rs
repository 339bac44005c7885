//! Checks the pages of `Read` and `Fetch`, and continues after them.

use std::collections::BTreeSet;

use bytes::Bytes;
use hoska_wire::frame::EnvelopeBatch;
use hoska_wire::query::{Answer, Range};
use hoska_wire::{Envelope, ShortId, Topic};

use super::task::{Fetch, Task, Work};
use super::{Reconciler, Report};
use crate::thread_pool::map_in_parallel;

/// An answer that no correct holder gives.
pub(super) struct InvalidPage;

impl Reconciler {
    pub(super) fn process_page(
        &mut self,
        task: &Task,
        answer: Answer,
    ) -> Result<Vec<Envelope>, InvalidPage> {
        match (&task.work, answer) {
            (
                &Work::Read { range, skip, end, expected_count },
                Answer::Read { envelopes, next },
            ) => {
                let envelopes = parse_page(&envelopes, task.topic)?;
                let is_in_range = |envelope: &Envelope| {
                    let header = envelope.header();
                    header.class == range.class
                        && (range.first..=range.last).contains(&header.epoch)
                };
                let is_stalled = |next| envelopes.is_empty() || next <= (range.first, skip);
                if !envelopes.iter().all(is_in_range) || next.is_some_and(is_stalled) {
                    return Err(InvalidPage);
                }
                if let Some((first, skip)) = next.filter(|(first, _)| *first <= range.last) {
                    // If the estimate was too low, the pages double.
                    let count = envelopes.len() as u64;
                    let expected_count =
                        if expected_count > count { expected_count - count } else { 2 * count };
                    let range = Range { first, ..range };
                    self.enqueue_task(task.derive(Work::Read { range, skip, end, expected_count }));
                }
                Ok(envelopes)
            }
            (Work::Fetch(fetch), Answer::Fetch { envelopes, searched_count }) => {
                let mut envelopes = parse_page(&envelopes, task.topic)?;
                let (searched, rest) = (fetch.ids.split_at_checked(searched_count as usize))
                    .filter(|(searched, _)| !searched.is_empty())
                    .ok_or(InvalidPage)?;
                // A corrupt copy has another ID, so it is dropped and its event stays missing.
                let mut missing: BTreeSet<ShortId> = searched.iter().copied().collect();
                envelopes.retain(|envelope| missing.remove(&envelope.id().to_short()));
                if !missing.is_empty() {
                    self.record_incompleteness(task);
                }
                self.fetch_from_fallback(task, missing.into_iter().collect());
                let mut ids = rest.to_vec();
                ids.retain(|id| !self.obsolete_ids.remove(id));
                if !ids.is_empty() && !fetch.is_probe {
                    let fallbacks = fetch.fallbacks.clone();
                    self.enqueue_task(task.derive(Work::Fetch(Fetch { ids, fallbacks, ..*fetch })));
                }
                if task.classes.is_empty() && !fetch.is_audit && !envelopes.is_empty() {
                    self.reports.push(Report::Fetched);
                }
                if fetch.is_audit && !envelopes.is_empty() {
                    self.reports.push(Report::Recovered);
                }
                Ok(envelopes)
            }
            _ => Err(InvalidPage),
        }
    }
}

fn parse_page(page: &EnvelopeBatch, topic: Topic) -> Result<Vec<Envelope>, InvalidPage> {
    let parse = |bytes: &Bytes| {
        Envelope::parse(bytes.clone())
            .ok()
            .filter(|envelope| envelope.topic() == topic)
            .ok_or(InvalidPage)
    };
    map_in_parallel(&page.expand().map_err(|_| InvalidPage)?, parse).into_iter().collect()
}
