//! Receipts, refusals and the retries that follow them.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::{Receipt, Refusal, RequestId};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{EventId, Topic};

use super::batch::{Batch, BatchKey, BatchState};
use super::{PUBLISH_TIMEOUT, Publisher, ROUTE_COUNT, create_window};
use crate::replica::UploadReport;
use crate::sync::backoff::{Backoff, draw_retry_delay};
use crate::sync::links::Links;
use crate::sync::{ConnectionId, Time};

const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(3) };

/// A batch that is not from the upload queue is dropped after this many attempts. A later
/// comparison or refusal creates it again.
const MAX_REPAIR_ATTEMPTS: u32 = 4 * ROUTE_COUNT;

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
        batch.receipts.insert(receipt.relay);
        if batch.receipts.len() < SAVED_RECEIPT_COUNT {
            // A full home refuses sooner than another commits, so the lane was paused needlessly.
            if std::mem::take(&mut batch.has_paused_for_full_home)
                && matches!(batch.state, BatchState::Ready)
            {
                let (topic, retry_time) =
                    (batch.topic, self.paused_until[key.lane as usize].take());
                self.reports.extend(build_report(batch, None));
                return self.delay_delivered_batch(key, topic, retry_time.unwrap_or(now));
            }
            if let BatchState::Waiting(_) = batch.state {
                self.reports.extend(build_report(batch, None));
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
        if has_waited_for_uplink(batch, request, now) {
            (self.slow_uplink_until, batch.failed_edge) = (now + SLOW_UPLINK_MEMORY, None);
            self.window = create_window();
        }
        let Some(mut batch) = self.table.remove(key) else { return };
        self.reports.extend(build_report(&mut batch, None));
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
                self.reports.extend(build_report(batch, Some(refusal)));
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
                self.reports.extend(build_report(batch, Some(refusal)));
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

    /// Tries the routes in turn, and backs off before it starts again at the edge.
    pub(super) fn retry_on_next_route(
        &mut self,
        key: BatchKey,
        refusal: Option<Refusal>,
        now: Time,
    ) {
        let Some(batch) = self.table.get_mut(key) else { return };
        batch.attempt += 1;
        self.reports.extend(build_report(batch, refusal));
        let (topic, attempt, is_delivered) =
            (batch.topic, batch.attempt, !batch.receipts.is_empty());
        if is_delivered && self.is_probing(topic) {
            self.delay_batch(key, None);
        } else if attempt % ROUTE_COUNT == 0 {
            let delay = RETRY_BACKOFF.draw_delay(attempt / ROUTE_COUNT - 1, &mut self.rng);
            self.delay_batch(key, Some(now + delay));
        } else {
            self.table.set_state(key, BatchState::Ready);
        }
    }

    /// A batch with one receipt is being delivered. One such batch per topic looks for a second
    /// relay, so that the retries do not grow with the length of an outage.
    fn is_probing(&self, topic: Topic) -> bool {
        let mut waiting = self.table.iter_waiting(topic);
        waiting.any(|(_, it)| {
            !it.is_repair() && !it.receipts.is_empty() && it.state.get_deadline().is_some()
        })
    }

    fn delay_delivered_batch(&mut self, key: BatchKey, topic: Topic, retry_time: Time) {
        self.delay_batch(key, (!self.is_probing(topic)).then_some(retry_time));
    }

    fn delay_batch(&mut self, key: BatchKey, until: Option<Time>) {
        let is_abandoned = |batch: &mut Batch| {
            batch.is_repair() && (until.is_none() || batch.attempt >= MAX_REPAIR_ATTEMPTS)
        };
        if self.table.get_mut(key).is_some_and(is_abandoned) {
            self.table.remove(key);
        } else {
            self.table.set_state(key, BatchState::Waiting(until));
        }
    }

    /// Retries the waiting batches with any of `ids`, which a holder on `route` lacks whatever their
    /// receipts say. Those that wait for dependencies of their own keep waiting.
    pub(super) fn wake_events(&mut self, topic: Topic, route: u32, ids: &[EventId]) {
        let ids = BTreeSet::from_iter(ids);
        self.wake_topic(topic, route, |batch| {
            (batch.missing_dependency_refusal_count == 0 || !batch.receipts.is_empty())
                && batch.envelopes.iter().any(|envelope| ids.contains(&envelope.id()))
        });
    }

    /// Retries the waiting batches of `topic` on a route that has just worked.
    fn wake_topic(&mut self, topic: Topic, route: u32, is_selected: impl Fn(&Batch) -> bool) {
        for key in self.table.iter_waiting(topic).map(|(key, _)| key).collect::<Vec<_>>() {
            let Some(batch) = self.table.get_mut(key).filter(|batch| is_selected(batch)) else {
                continue;
            };
            // A dependency that stays missing must not be retried at the rate of other traffic.
            if batch.missing_dependency_refusal_count < MAX_REPAIR_ATTEMPTS
                || batch.state.get_deadline().is_none()
            {
                batch.attempt = route;
                self.table.set_state(key, BatchState::Ready);
            }
        }
    }
}

/// Returns whether `batch`, which `request` has saved, is long and timed out prematurely: either an
/// earlier copy has arrived after all, or the last one was as slow.
fn has_waited_for_uplink(batch: &Batch, request: (ConnectionId, RequestId), now: Time) -> bool {
    let is_slow = matches!(batch.state, BatchState::InFlight { departure, .. } if now > departure.time + PUBLISH_TIMEOUT);
    batch.is_long_retry() && (is_slow || batch.requests.last() != Some(&request))
}

/// Returns what the replica should learn about `batch`, if anything is new.
fn build_report(batch: &mut Batch, refusal: Option<Refusal>) -> Option<UploadReport> {
    let (old_receipt_count, old_kind) = batch.reported;
    let kind = refusal.as_ref().map(std::mem::discriminant).or(old_kind);
    batch.reported = (batch.receipts.len(), kind);
    (!batch.is_repair() && batch.reported != (old_receipt_count, old_kind)).then(|| {
        let relays = batch.receipts.iter().copied().collect();
        UploadReport { positions: batch.positions.clone(), relays, refusal }
    })
}
