//! Decides when and through which relay a batch is sent again.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{EventId, RelayId, Topic};

use super::Publisher;
use super::batch::{Batch, BatchKey, BatchState};
use crate::sync::Time;
use crate::sync::backoff::Backoff;
use crate::sync::links::Links;

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(3) };

/// A batch that is not from the upload queue is dropped after this many passes over the relays. A
/// later comparison or refusal creates it again.
const MAX_REPAIR_PASSES: u32 = 4;
/// A dependency that stays missing this often is no longer retried at the rate of other traffic.
const MAX_PROMPT_REFUSAL_COUNT: u32 = 20;

impl Publisher {
    /// Retries the waiting batches at once, because a new connection may reach other holders.
    pub(super) fn restart_batches(&mut self) {
        for key in self.table.list_keys(|batch| !matches!(batch.state, BatchState::InFlight(_))) {
            // One that waits for another batch of its topic follows that one.
            if self.table.get(key).is_some_and(|batch| batch.state.get_deadline().is_some()) {
                self.table.set_state(key, BatchState::Ready);
            }
        }
    }

    /// Readies the batches whose requests have been released, or whose delays have ended.
    pub(super) fn expire_batches(&mut self, links: &Links, now: Time) {
        let is_responsive = |id| links.get(id).is_some_and(|link| link.is_responsive(now));
        for attempt in self.work.advance(is_responsive, now) {
            if let Some(&Batch { state: BatchState::InFlight(path), .. }) =
                self.table.get_in_flight(attempt)
            {
                self.retry_elsewhere(attempt.key, path.relay);
            }
        }
        while let Some((_, key)) = self.table.get_first_deadline().filter(|(time, _)| *time <= now)
        {
            self.table.set_state(key, BatchState::Ready);
        }
    }

    /// A batch with one receipt is being delivered. One such batch per topic looks for a second
    /// relay, so that the retries do not grow with the length of an outage.
    pub(super) fn retry_elsewhere(&mut self, key: BatchKey, failed_relay: RelayId) {
        let Some(batch) = self.table.get_mut(key) else { return };
        batch.tried_relays.push(failed_relay);
        self.reports.extend(batch.take_report(None));
        let (topic, is_repair) = (batch.topic, batch.is_repair());
        if batch.receipts.is_empty() {
            return self.table.set_state(key, BatchState::Ready);
        }
        let retrying_key =
            self.retrying_keys.get(&topic).filter(|other| self.table.get(**other).is_some());
        if retrying_key.is_some_and(|other| *other != key) {
            return self.delay_batch(key, None);
        }
        self.retrying_keys.extend((!is_repair).then_some((topic, key)));
        self.table.set_state(key, BatchState::Ready);
    }

    /// Backs off after every relay has been tried.
    pub(super) fn finish_pass(&mut self, key: BatchKey, now: Time) {
        let Some(batch) = self.table.get_mut(key) else { return };
        let delay = RETRY_BACKOFF.draw_delay(batch.pass_count, &mut self.rng);
        batch.pass_count += 1;
        (batch.tried_relays, batch.preferred_relay) = (Vec::new(), None);
        self.delay_batch(key, Some(now + delay));
    }

    pub(super) fn delay_batch(&mut self, key: BatchKey, until: Option<Time>) {
        let is_abandoned = |batch: &Batch| {
            batch.is_repair() && (until.is_none() || batch.pass_count >= MAX_REPAIR_PASSES)
        };
        if self.table.get(key).is_some_and(is_abandoned) {
            self.table.remove(key);
        } else {
            self.table.set_state(key, BatchState::Waiting(until));
        }
    }

    /// Retries the waiting batches with any of `ids`, which a holder behind `relay` lacks whatever their
    /// receipts say. Those that wait for dependencies of their own keep waiting.
    pub(super) fn wake_events(&mut self, topic: Topic, relay: Option<RelayId>, ids: &[EventId]) {
        let ids = BTreeSet::from_iter(ids);
        self.wake_topic(topic, relay, |batch| {
            (batch.missing_dependency_refusal_count == 0 || !batch.receipts.is_empty())
                && batch.envelopes.iter().any(|envelope| ids.contains(&envelope.id()))
        });
    }

    /// Retries the waiting batches of `topic` through a `relay` that has just worked.
    pub(super) fn wake_topic(
        &mut self,
        topic: Topic,
        relay: Option<RelayId>,
        is_selected: impl Fn(&Batch) -> bool,
    ) {
        for key in self.table.iter_waiting(topic).map(|(key, _)| key).collect::<Vec<_>>() {
            let Some(batch) = self.table.get_mut(key).filter(|batch| is_selected(batch)) else {
                continue;
            };
            if batch.missing_dependency_refusal_count < MAX_PROMPT_REFUSAL_COUNT
                || batch.state.get_deadline().is_none()
            {
                (batch.preferred_relay, batch.tried_relays) = (relay, Vec::new());
                self.table.set_state(key, BatchState::Ready);
            }
        }
    }
}
