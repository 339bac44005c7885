//! Receipts and refusals.

use std::time::Duration;

use hoska_wire::frame::{Receipt, Refusal};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::Publisher;
use super::batch::BatchState;
use super::dispatch::PROBE_DELAY;
use super::retries::RETRY_BACKOFF;
use crate::sync::Time;
use crate::sync::backoff::draw_retry_delay;
use crate::sync::links::Links;
use crate::sync::work_table::{Request, RequestKey};

impl Publisher {
    pub fn handle_receipt(
        &mut self,
        request: RequestKey,
        receipt: Receipt,
        links: &Links,
        now: Time,
    ) {
        let Some(relay) = links.get(request.0).map(|link| link.relay) else { return };
        let Some((key, batch)) = self.table.find_request(request) else {
            // Another request has saved the batch.
            return self.complete_request(request, now);
        };
        if !links.is_listed(&receipt.relay)
            || receipt.verify(&Receipt::list_covered_ids(&batch.envelopes)).is_err()
        {
            return;
        }
        batch.receipts.insert(receipt.relay);
        // One receipt frees the window, so that a slow second holder does not delay the deliveries.
        if let Some(&Request { length, .. }) = self.work.get(request) {
            let timeout = PROBE_DELAY + self.work.latency.get_timeout(Duration::ZERO);
            self.work.record_delivery(request, length, now + timeout, now);
        }
        let (topic, is_saved) = (batch.topic, batch.receipts.len() >= SAVED_RECEIPT_COUNT);
        if is_saved || !matches!(batch.state, BatchState::InFlight(_)) {
            self.reports.extend(batch.take_report(None));
        }
        if is_saved {
            self.table.remove(key);
            self.complete_request(request, now);
        } else if std::mem::take(&mut batch.has_paused_for_full_home) {
            // A full home refuses sooner than another commits, so the pause was needless.
            self.work.resume(request.0, key.lane.priority());
        }
        // This may be the only reachable relay, and it may now have the others' dependencies.
        self.wake_topic(topic, Some(relay), |other| {
            is_saved || !other.receipts.contains(&receipt.relay)
        });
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
        let is_overload = matches!(refusal, Refusal::Overloaded { .. });
        // A publish with a receipt has crossed the link, whatever the other holders say.
        let ended = match self.work.get(request).map(|pending| pending.length) {
            Some(length) if is_delivered && !is_overload => {
                self.work.complete(request, length, now)
            }
            _ => self.work.fail(request),
        };
        let Some(ended) = ended else { return };
        let (key, relay) = (ended.item.key, ended.path.relay);
        // Every connection leads to the same homes, so it waits instead of trying each batch. Other
        // lanes go on, so that their operations show a refusal too.
        if let Refusal::Overloaded { retry_after_ms } | Refusal::Full { retry_after_ms } = refusal
            && (is_overload || !is_delivered)
        {
            self.work.pause(
                &ended,
                ended.priority,
                now + draw_retry_delay(retry_after_ms, &mut self.rng),
            );
        }
        let is_latest = self.table.get_in_flight(ended.item).is_some();
        let Some(batch) = self.table.get_mut(key).filter(|_| is_latest) else { return };
        let topic = batch.topic;
        let count_homes = || links.list_reachable_homes(request.0, topic).len();
        self.reports.extend(batch.take_report(Some(refusal.clone())));
        match refusal {
            Refusal::Overloaded { .. } => {
                // Many members upload the same history to a stand-in. The next history request or
                // missing dependency shows whether this copy is still needed.
                let is_repeated = std::mem::replace(&mut batch.has_met_overload, true);
                if is_repeated && batch.is_repair() && count_homes() == 0 {
                    self.table.remove(key);
                } else {
                    self.table.set_state(key, BatchState::Ready);
                }
            }
            Refusal::Full { .. } if !is_delivered => {
                batch.has_paused_for_full_home = true;
                if links.misses_running_home(request.0, topic, now) {
                    batch.tried_relays.push(relay);
                }
                self.table.set_state(key, BatchState::Ready);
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
                self.missing_dependencies.push((key, ids));
            }
            _ => self.retry_elsewhere(key, relay),
        }
    }

    fn complete_request(&mut self, request: RequestKey, now: Time) {
        if let Some(length) = self.work.get(request).map(|pending| pending.length) {
            self.work.complete(request, length, now);
        }
    }
}
