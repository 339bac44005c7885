//! Decides when and through which relay a batch is sent again.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{EventId, RelayId, Topic};

use super::Publisher;
use super::batch::{Attempt, Batch, BatchKey, BatchState, Phase};
use crate::Time;
use crate::backoff::Backoff;
use crate::links::Links;

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(3) };

/// A batch that is not from the upload queue is dropped after this many passes over the relays. A
/// later comparison or refusal creates it again.
const MAX_REPAIR_PASSES: u32 = 4;
/// A dependency that stays missing this often is no longer retried at the rate of other traffic.
const MAX_PROMPT_REFUSAL_COUNT: u32 = 20;

impl Publisher {
    /// Retries the waiting batches at once, because a new connection may reach other replicas.
    pub(super) fn restart_batches(&mut self) {
        // One that waits for another batch of its topic follows that one.
        for key in self.table.list_keys(|batch| batch.state.get_deadline().is_some()) {
            self.table.set_state(key, BatchState::Ready);
        }
    }

    /// Readies the batches whose requests have been released, or whose delays have ended.
    pub(super) fn expire_batches(&mut self, links: &Links, now: Time) {
        let is_responsive =
            |id| links.get(id).is_some_and(|link| link.is_responsive(now) && !link.is_avoided());
        for part in self.work.advance(is_responsive, now) {
            self.failed_connections.extend(part.fragment.is_none().then_some(part.request.0));
            let attempt = self.table.find_attempt(part);
            if let Some(attempt) = attempt.or_else(|| self.find_overdue_hedge(part.key)) {
                self.retry_elsewhere(part.key, attempt.path.relay);
            }
        }
        while let Some((_, key)) = self.table.get_first_deadline().filter(|(time, _)| *time <= now)
        {
            self.table.set_state(key, BatchState::Ready);
        }
    }

    /// Returns the attempt of a batch without a receipt if its publish is overdue. Once the request
    /// that it hedges has expired, only the loss of its connection would end it.
    fn find_overdue_hedge(&self, key: BatchKey) -> Option<Attempt> {
        let batch = self.table.get(key).filter(|batch| batch.receipts.is_empty())?;
        let attempt =
            batch.state.get_attempt().filter(|attempt| attempt.phase == Phase::Published)?;
        let mut requests = self.work.iter_on(attempt.path.connection);
        requests
            .any(|request| request.item.key == key && self.work.is_overdue(request))
            .then_some(attempt)
    }

    pub(super) fn retry_elsewhere(&mut self, key: BatchKey, failed_relay: RelayId) {
        let Some(batch) = self.table.get_mut(key) else { return };
        batch.tried_relays.push(failed_relay);
        self.reports.extend(batch.take_report(None));
        let is_delivered = !batch.receipts.is_empty();
        self.table.set_state(key, BatchState::Ready);
        if is_delivered {
            self.share_retries(key);
        }
    }

    /// Backs off after every relay has been tried.
    pub(super) fn finish_pass(&mut self, key: BatchKey, now: Time) {
        let Some(batch) = self.table.get_mut(key) else { return };
        let delay = RETRY_BACKOFF.draw_delay(batch.pass_count, &mut self.rng);
        batch.pass_count += 1;
        (batch.tried_relays, batch.preferred_relay) = (Vec::new(), None);
        let is_full = batch.is_refused_as_full();
        if is_full && self.imported_topics.contains(&batch.topic) {
            // The next comparison may be minutes away, so this batch has to notice new space.
            self.table.set_state(key, BatchState::Waiting(Some(now + delay)));
        } else {
            self.delay_batch(key, Some(now + delay));
        }
        if is_full {
            self.share_retries(key);
        }
    }

    /// Makes `key` wait, and show the refusal, if another batch of its topic and priority is
    /// retried for a failure of the replicas that applies to it too. Returns whether it does.
    pub(super) fn defer_batch(&mut self, key: BatchKey) -> bool {
        let Some(batch) = self.table.get(key) else { return false };
        let other_key = self.retrying_keys.get(&(batch.topic, key.priority));
        let other = other_key.filter(|other| **other != key).and_then(|key| self.table.get(*key));
        let refusal = match other {
            Some(_) if !batch.receipts.is_empty() => None,
            Some(other) if other.is_refused_as_full() => other.last_refusal.clone(),
            _ => return false,
        };
        self.reports.extend(self.table.get_mut(key).and_then(|batch| batch.take_report(refusal)));
        self.delay_batch(key, None);
        true
    }

    /// A single receipt, or `Full` from every relay, is a failure of the replicas and not of a
    /// path. One such batch per topic and priority is retried, so that retries do not grow with the
    /// length of an outage.
    fn share_retries(&mut self, key: BatchKey) {
        if !self.defer_batch(key)
            && let Some(batch) = self.table.get(key)
            && (!batch.is_repair()
                || (batch.is_refused_as_full() && self.imported_topics.contains(&batch.topic)))
        {
            self.retrying_keys.insert((batch.topic, key.priority), key);
        }
    }

    /// Ends the retries of `key` for other batches, because its failure no longer describes theirs.
    pub(super) fn release_deferred_batches(&mut self, topic: Topic, key: BatchKey) {
        let is_delivered = self.table.get(key).is_some_and(|batch| !batch.receipts.is_empty());
        if !is_delivered && self.retrying_keys.get(&(topic, key.priority)) == Some(&key) {
            self.retrying_keys.remove(&(topic, key.priority));
            self.wake_topic(topic, None, |batch| batch.state.get_deadline().is_none());
        }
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

    /// Retries the waiting batches with any of `ids`, which a replica behind `relay` lacks whatever
    /// their receipts say. Those that wait for dependencies of their own keep waiting.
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
