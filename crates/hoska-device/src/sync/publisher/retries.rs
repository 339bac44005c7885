//! Decides when and on which route a batch is sent again.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::Refusal;
use hoska_wire::{EventId, Topic};

use super::batch::{Batch, BatchKey, BatchState};
use super::{PUBLISH_TIMEOUT, Publisher, ROUTE_COUNT, create_window};
use crate::sync::backoff::Backoff;
use crate::sync::links::Links;
use crate::sync::{ConnectionId, Time};

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(3) };

/// A batch that is not from the upload queue is dropped after this many attempts. A later
/// comparison or refusal creates it again.
const MAX_REPAIR_ATTEMPTS: u32 = 4 * ROUTE_COUNT;

impl Publisher {
    /// Starts every batch again at a new edge, which may reach other holders than the last one.
    pub fn handle_new_edge(&mut self, links: &Links) {
        self.paused_until = Default::default();
        // The uplink may have become slower, and the catch-up would wait behind a whole old window.
        self.window = create_window();
        for key in self.table.list_keys(|_| true) {
            let Some(batch) = self.table.get_mut(key) else { continue };
            batch.attempt = 0;
            if batch.state.get_connection().is_none_or(|id| Some(id) != links.edge()) {
                self.table.set_state(key, BatchState::Ready);
            }
        }
    }

    /// Moves the batches that `edge` has failed to save to the standby, unless another route has them.
    pub fn handle_new_standby(&mut self, edge: Option<ConnectionId>) {
        let needs_route = |batch: &Batch| match batch.state {
            _ if batch.failed_edge != edge => false,
            BatchState::InFlight { connection, .. } => Some(connection) == edge,
            BatchState::Ready | BatchState::Waiting(_) => batch.receipts.is_empty(),
        };
        for key in self.table.list_keys(needs_route) {
            let Some(batch) = self.table.get_mut(key) else { continue };
            batch.attempt = batch.attempt.next_multiple_of(ROUTE_COUNT) + 1;
            self.table.set_state(key, BatchState::Ready);
        }
    }

    /// Retries what was in flight on a connection that is closed or silent.
    pub fn handle_failed_route(&mut self, connection: ConnectionId, now: Time) {
        for key in self.table.list_keys(|batch| batch.state.get_connection() == Some(connection)) {
            self.retry_on_next_route(key, None, now);
        }
    }

    pub(super) fn expire_batches(&mut self, links: &Links, now: Time) {
        while let Some((_, key)) = self.table.get_first_deadline().filter(|(time, _)| *time <= now)
        {
            let Some(batch) = self.table.get_mut(key) else { return };
            if let BatchState::InFlight { connection, departure, transfer, .. } = batch.state {
                let progress = links.get(connection).map(|link| link.last_fragment_progress);
                let timeout = progress.map_or(now, |time| time + 2 * PUBLISH_TIMEOUT);
                if timeout > now && progress > Some(departure.time) {
                    let state = BatchState::InFlight { connection, departure, timeout, transfer };
                    self.table.set_state(key, state);
                    continue;
                }
                batch.failed_edge =
                    links.edge().filter(|edge| *edge == connection).or(batch.failed_edge);
                batch.has_timed_out = batch.state.occupies_window();
                self.window.record_overload(departure);
                self.retry_on_next_route(key, None, now);
            } else {
                self.table.set_state(key, BatchState::Ready);
            }
        }
    }

    /// Long batches that have timed out are repeated one at a time, because their first copies may
    /// only be waiting for the uplink.
    pub(super) fn is_waiting_for_retry(&self, key: BatchKey) -> bool {
        let is_in_flight = |(other, batch): (BatchKey, &Batch)| {
            other.lane == key.lane
                && batch.is_long_retry()
                && batch.state.occupies_window()
                && !batch.is_seeking_second_relay()
        };
        self.table.get(key).is_some_and(Batch::is_long_retry)
            && self.table.iter_scheduled().any(is_in_flight)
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
        self.reports.extend(batch.take_report(refusal));
        let (topic, attempt, is_delivered) =
            (batch.topic, batch.attempt, !batch.receipts.is_empty());
        if is_delivered && self.is_other_batch_retrying(key, topic) {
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
    fn is_other_batch_retrying(&self, key: BatchKey, topic: Topic) -> bool {
        self.table.iter_scheduled().any(|(other, batch)| {
            let is_retried = batch.attempt > 0 || batch.state.get_connection().is_none();
            other != key
                && batch.topic == topic
                && is_retried
                && !batch.is_repair()
                && !batch.receipts.is_empty()
        })
    }

    pub(super) fn delay_delivered_batch(&mut self, key: BatchKey, topic: Topic, retry_time: Time) {
        self.delay_batch(key, (!self.is_other_batch_retrying(key, topic)).then_some(retry_time));
    }

    pub(super) fn delay_batch(&mut self, key: BatchKey, until: Option<Time>) {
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
    pub(super) fn wake_topic(
        &mut self,
        topic: Topic,
        route: u32,
        is_selected: impl Fn(&Batch) -> bool,
    ) {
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
