//! Receipts, refusals and the retries that follow them.

use std::time::Duration;

use hoska_wire::frame::{Receipt, Refusal, RequestId};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::batch::{Batch, BatchKey, BatchState};
use super::retries::RETRY_BACKOFF;
use super::{PUBLISH_TIMEOUT, Publisher, create_window};
use crate::sync::backoff::draw_retry_delay;
use crate::sync::links::Links;
use crate::sync::{ConnectionId, Time};

/// How long a batch is refused for overload on one route before it tries the other edge.
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(4);

const SLOW_UPLINK_MEMORY: Duration = Duration::from_secs(60);

impl Publisher {
    pub fn handle_receipt(
        &mut self,
        request: (ConnectionId, RequestId),
        receipt: Receipt,
        links: &mut Links,
        now: Time,
    ) {
        let Some((key, batch)) = self.table.find_request(request) else { return };
        if !links.is_listed(&receipt.relay)
            || receipt.verify(&Receipt::list_covered_ids(&batch.envelopes)).is_err()
        {
            return;
        }
        if batch.receipts.is_empty() && has_waited_for_uplink(batch, request, now) {
            (self.slow_uplink_until, batch.failed_edge) = (now + SLOW_UPLINK_MEMORY, None);
            self.window = create_window();
        }
        batch.receipts.insert(receipt.relay);
        batch.first_receipt_time.get_or_insert(now);
        if batch.receipts.len() < SAVED_RECEIPT_COUNT {
            // A full home refuses sooner than another commits, so the lane was paused needlessly.
            if std::mem::take(&mut batch.has_paused_for_full_home)
                && matches!(batch.state, BatchState::Ready)
            {
                let (topic, retry_time) =
                    (batch.topic, self.paused_until[key.lane as usize].take());
                self.reports.extend(batch.take_report(None));
                return self.delay_delivered_batch(key, topic, retry_time.unwrap_or(now));
            }
            if let BatchState::Waiting(_) = batch.state {
                self.reports.extend(batch.take_report(None));
            }
            // This may be the only reachable relay, and it may now have the others' dependencies.
            let (topic, route) = (batch.topic, batch.get_route());
            self.wake_topic(topic, route, |other| !other.receipts.contains(&receipt.relay));
            return;
        }
        if let BatchState::InFlight { departure, .. } = batch.state
            && let Some(link) = links.get_mut(request.0)
            && batch.requests.last() == Some(&request)
        {
            link.record_latency(now.saturating_sub(departure.time));
            self.window.record_completion(
                departure,
                batch.length,
                links.get_base_latency(request.0),
                now,
            );
        }
        let Some(mut batch) = self.table.remove(key) else { return };
        self.reports.extend(batch.take_report(None));
        self.wake_topic(batch.topic, batch.get_route(), |_| true);
        if batch.failed_edge == links.edge() && Some(request.0) == links.standby() {
            links.suspect_edge("edge did not save a publish that the standby saved", now);
        }
    }

    pub fn handle_refusal(
        &mut self,
        request: (ConnectionId, RequestId),
        refusal: Refusal,
        links: &Links,
        now: Time,
    ) {
        let Some((key, batch)) = self.table.find_request(request) else { return };
        let BatchState::InFlight { connection, departure, .. } = batch.state else { return };
        if batch.requests.last() != Some(&request) {
            return;
        }
        match &refusal {
            Refusal::Full { .. } if links.misses_running_home(connection, batch.topic, now) => {
                self.retry_on_next_route(key, Some(refusal), now);
            }
            Refusal::Overloaded { retry_after_ms } | Refusal::Full { retry_after_ms } => {
                // Every route leads to the same homes, so the lane waits. Only a persistent refusal
                // is worth another route, because the edge may be inventing it.
                let delay = draw_retry_delay(*retry_after_ms, &mut self.rng);
                let is_repeated = !batch.overload_delay.is_zero();
                batch.overload_delay += delay;
                if batch.overload_delay >= MAX_OVERLOAD_DELAY {
                    batch.overload_delay = Duration::ZERO;
                    batch.failed_edge = batch.failed_edge.or(links.edge());
                    batch.attempt = u32::from(batch.attempt == 0);
                }
                // One full home must not keep later batches from the home that still delivers them.
                let is_full = matches!(refusal, Refusal::Full { .. });
                let is_delivered = is_full && !batch.receipts.is_empty();
                batch.has_paused_for_full_home = is_full && !is_delivered;
                let topic = batch.topic;
                self.reports.extend(batch.take_report(Some(refusal)));
                if is_delivered {
                    return self.delay_delivered_batch(key, topic, now + delay);
                }
                self.window.record_overload(departure);
                self.paused_until[key.lane as usize] = Some(now + delay);
                self.table.set_state(key, BatchState::Ready);
                if !is_full && links.list_reachable_homes(connection, topic).is_empty() {
                    self.reroute_or_drop_copy(key, Some(connection) == links.edge(), is_repeated);
                }
            }
            Refusal::MissingDependencies(ids) => {
                let ids = ids.clone();
                let delay = RETRY_BACKOFF
                    .draw_delay(batch.missing_dependency_refusal_count + 2, &mut self.rng);
                let (topic, route) = (batch.topic, batch.get_route());
                // The first retry takes the route on which the dependencies are supplied.
                batch.attempt += u32::from(batch.missing_dependency_refusal_count > 0);
                batch.missing_dependency_refusal_count += 1;
                self.reports.extend(batch.take_report(Some(refusal)));
                self.delay_batch(key, Some(now + delay));
                self.wake_events(topic, route, &ids);
                self.missing_dependencies.push((key, ids));
            }
            Refusal::Unavailable { .. } | Refusal::Unauthorized | Refusal::Invalid(_) => {
                batch.failed_edge =
                    links.edge().filter(|edge| *edge == connection).or(batch.failed_edge);
                self.retry_on_next_route(key, Some(refusal), now);
            }
        }
    }

    /// Many members upload the same history to a stand-in, so a copy is refused at most once on each
    /// connection. The next history request or missing dependency shows whether it is still needed.
    fn reroute_or_drop_copy(&mut self, key: BatchKey, was_at_edge: bool, is_repeated: bool) {
        match self.table.get_mut(key).filter(|batch| batch.positions.is_empty()) {
            Some(_) if is_repeated => drop(self.table.remove(key)),
            Some(batch) => batch.attempt = u32::from(was_at_edge),
            None => {}
        }
    }
}

/// Returns whether `batch`, which `request` has saved, is long and timed out prematurely: either an
/// earlier copy has arrived after all, or the last one was as slow.
fn has_waited_for_uplink(batch: &Batch, request: (ConnectionId, RequestId), now: Time) -> bool {
    let is_slow = matches!(batch.state, BatchState::InFlight { departure, .. } if now > departure.time + PUBLISH_TIMEOUT);
    batch.is_long_retry() && (is_slow || batch.requests.last() != Some(&request))
}
