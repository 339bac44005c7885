//! Receipts and refusals.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Class, Envelope};

use super::Publisher;
use super::batch::{BatchState, UploadPriority};
use super::dispatch::PROBE_DELAY;
use super::retries::RETRY_BACKOFF;
use crate::backoff::draw_retry_delay;
use crate::estimator::RelayClock;
use crate::links::Links;
use crate::work_table::RequestKey;
use crate::{ConnectionId, Time};

impl Publisher {
    pub fn handle_clock(&mut self, connection: ConnectionId, time_ms: u32, now: Time) {
        let clock = self.clocks.entry(connection).or_insert(RelayClock::new(time_ms, now));
        clock.record_time(time_ms, now);
    }

    /// Returns the events of `request`, or none once it has two receipts.
    pub fn find_envelopes(&mut self, request: RequestKey) -> &[Envelope] {
        self.table.find_request(request).map_or(&[], |(_, batch)| &batch.envelopes)
    }

    /// Returns the device's new events for which `receipt` is the first, so that relays now deliver them.
    pub fn handle_receipt(
        &mut self,
        request: RequestKey,
        receipt: Receipt,
        links: &Links,
        now: Time,
    ) -> Vec<Envelope> {
        let Some(relay) = links.get(request.0).map(|link| link.relay) else { return Vec::new() };
        self.failed_connections.remove(&request.0);
        let Some((key, batch)) = self.table.find_request(request) else {
            // The batch has two receipts already.
            if links.is_listed(&receipt.relay) {
                self.reports.extend(self.late_receipts.take_report(request, &receipt));
            }
            self.complete_request(request, now);
            return Vec::new();
        };
        if !links.is_listed(&receipt.relay)
            || receipt.verify(&Receipt::list_covered_ids(&batch.envelopes)).is_err()
        {
            return Vec::new();
        }
        let is_first = batch.receipts.is_empty() && !batch.is_repair();
        let delivered = if is_first { batch.envelopes.clone() } else { Vec::new() };
        if batch.is_repair() {
            self.held_imports.record_receipt(&batch.envelopes);
        }
        let is_new = batch.receipts.insert(receipt.relay, receipt.store_id).is_none();
        let (topic, is_saved) = (batch.topic, batch.receipts.len() >= SAVED_RECEIPT_COUNT);
        if is_saved || batch.state.get_attempt().is_none() {
            self.reports.extend(batch.take_report(None));
        }
        if is_saved {
            let has_imports = key.is_optional() && self.imported_topics.contains(&topic);
            if has_imports {
                self.saved_imports
                    .push((topic, batch.envelopes.iter().map(Envelope::id).collect()));
            }
            let was_refused = has_imports && batch.pass_count > 0;
            if self.held_imports.record_saved(topic, &batch.envelopes) || was_refused {
                self.unblocked_topics.insert(topic);
            }
            // The message of a file is published while its chunks are.
            let has_chunks = self.table.get_retained_length(UploadPriority::Bulk) > 0
                || self.cursors[Class::Bulk as usize].has_more;
            if let Some(batch) = self.table.remove(key).filter(|it| has_chunks && !it.is_repair()) {
                self.late_receipts.insert(batch);
            }
            self.complete_request(request, now);
        } else {
            // One receipt frees the window, so that a slow second replica does not delay the
            // deliveries.
            let timeout = PROBE_DELAY + self.work.latency.get_timeout(Duration::ZERO);
            self.record_delivery(request, now + timeout, now);
        }
        // This may be the only reachable relay, and it may now have the others' dependencies.
        self.wake_topic(topic, Some(relay), |other| {
            is_saved || (is_new && !other.receipts.contains_key(&receipt.relay))
        });
        delivered
    }

    pub fn handle_refusal(
        &mut self,
        request: RequestKey,
        refusal: Refusal,
        links: &Links,
        now: Time,
    ) {
        let batch = self.table.find_request(request).map(|(_, batch)| batch);
        let is_delivered = batch.is_some_and(|batch| !batch.receipts.is_empty());
        // A publish with a receipt has crossed the link, whatever the other replicas say.
        let ended = match self.work.get(request).map(|pending| pending.item.length) {
            Some(length) if is_delivered && !matches!(refusal, Refusal::Overloaded { .. }) => {
                self.work.complete(request, length, now)
            }
            _ => self.work.fail(request),
        };
        let Some(ended) = ended else { return };
        let (key, relay) = (ended.item.key, ended.path.relay);
        // Other priorities go on, so that their operations show a refusal too.
        if let Refusal::Overloaded { retry_after_ms } = refusal {
            let end_time = now + draw_retry_delay(retry_after_ms, &mut self.rng);
            self.work.pause(&ended, ended.priority, end_time);
        }
        let is_latest = self.table.find_attempt(ended.item).is_some();
        let Some(batch) = self.table.get_mut(key) else { return };
        if !is_latest {
            if batch.state.get_attempt().is_none() || matches!(refusal, Refusal::Overloaded { .. })
            {
                return;
            }
            // The hedge gets one chance. If refusals take longer than the timeout, each is superseded.
            if batch.last_refusal.is_none() {
                return self.reports.extend(batch.take_report(Some(refusal)));
            }
        }
        let topic = batch.topic;
        let count_primaries = || links.list_reachable_primaries(request.0, topic).len();
        let is_repeated = matches!(batch.last_refusal, Some(Refusal::Overloaded { .. }));
        self.reports.extend(batch.take_report(Some(refusal.clone())));
        match refusal {
            Refusal::Overloaded { .. } => {
                // Many members upload the same history to a fallback replica. The next history
                // request or missing dependency shows whether this copy is still needed.
                if is_repeated && batch.is_repair() && count_primaries() == 0 {
                    self.table.remove(key);
                } else {
                    self.table.set_state(key, BatchState::Ready);
                }
            }
            Refusal::MissingDependencies(ids) => {
                // The first retry goes where the dependencies are supplied.
                let refusal_count = batch.missing_dependency_refusal_count;
                batch.missing_dependency_refusal_count += 1;
                batch.preferred_relay = Some(relay);
                batch.tried_relays.extend((refusal_count > 0).then_some(relay));
                let delay = RETRY_BACKOFF.draw_delay(refusal_count + 2, &mut self.rng);
                self.delay_batch(key, Some(now + delay));
                self.wake_events(topic, Some(relay), &ids);
                self.release_deferred_batches(topic, key);
                self.missing_dependencies.push((key, ids));
            }
            Refusal::AlreadyStored(ids) if key.is_optional() => {
                let ids = BTreeSet::from_iter(ids);
                if self.table.split_off(key, |id| ids.contains(id)).is_none() {
                    self.retry_elsewhere(key, relay);
                }
            }
            _ => self.retry_elsewhere(key, relay),
        }
    }

    pub(super) fn complete_request(&mut self, request: RequestKey, now: Time) {
        self.record_delivery(request, Time::MAX, now);
        self.work.complete(request, 0, now);
    }

    /// Frees the windows from `request`. The time that its response has waited behind downloads is no
    /// queue on the uplink, and must not shrink them.
    fn record_delivery(&mut self, key: RequestKey, expiry_time: Time, now: Time) {
        let Some(request) = self.work.get(key).filter(|request| !request.is_delivered()) else {
            return;
        };
        let (length, max_delay) = (
            request.item.length,
            now.saturating_sub(request.sent_at + self.work.latency.get_round_trip()),
        );
        if let Some(clock) = self.clocks.get_mut(&key.0) {
            self.work.latency.record_reverse_delay(clock.measure_delay(max_delay));
        }
        self.work.record_delivery(key, length, expiry_time, now);
    }
}
