//! Reports the unreachable relays to the connections of a shard.
//!
//! The rate of changes grows with the number of relays, so a write to every connection for each would
//! make this relay late for its peers, which is a further change. Therefore only the newest list joins
//! a connection's next write. It causes a write at once if it names the device's other relay, and
//! otherwise at a bounded rate. `journal/unreachable-reports.md` has the measurements.

use std::collections::VecDeque;
use std::sync::Arc;

use hoska_wire::frame::{RelayFrame, RelayPrefix, to_relay_prefix};
use hoska_wire::{RelayId, codec};

use super::Shard;
use super::session::{Phase, Session};
use crate::endpoint::{ConnectionKey, Time};

/// With four shards and the heartbeats that follow, this is at most a quarter of the writes that
/// saturate a four-core relay.
const MAX_WRITES_PER_TICK: usize = 16;

#[derive(Default)]
pub(super) struct UnreachableReports {
    relays: Arc<Vec<RelayId>>,
    /// The connections that may have an older list, in the order in which they became outdated.
    queue: VecDeque<ConnectionKey>,
    /// The writes that `queue` has caused in this tick.
    write_count: usize,
}

/// The part of a session that concerns these reports.
#[derive(Default)]
pub(super) struct ReportState {
    /// The list that the device has. `None` stands for the empty list of a new connection.
    relays: Option<Arc<Vec<RelayId>>>,
    is_queued: bool,
    /// Whether the report is written even if nothing else is.
    is_due: bool,
}

impl ReportState {
    fn get_relays(&self) -> &[RelayId] {
        self.relays.as_deref().map_or(&[], Vec::as_slice)
    }
}

impl UnreachableReports {
    fn is_outdated(&self, session: &Session) -> bool {
        let relays = session.report.get_relays();
        session.phase == Phase::Authorized
            && !std::ptr::eq(relays, self.relays.as_slice())
            && relays != *self.relays
    }

    /// Appends the list to `buffer` if the device has another one, and it is due or `has_write`.
    pub fn write_report(&self, session: &mut Session, has_write: bool, buffer: &mut Vec<u8>) {
        let is_due = std::mem::take(&mut session.report.is_due);
        if !(is_due || has_write) || !self.is_outdated(session) {
            return;
        }
        session.report.relays = Some(self.relays.clone());
        codec::write_frame(&RelayFrame::Unreachable(self.relays.to_vec()), buffer);
        // Failures are correlated, so the fast heartbeats of an active connection should follow. They
        // cost six writes, which only the due reports have a bound for.
        if is_due {
            session.heartbeat_count = 0;
        } else if session.is_idle() {
            codec::write_frame(&RelayFrame::Idle, buffer);
        }
    }
}

fn contains_prefix(relays: &[RelayId], prefix: RelayPrefix) -> bool {
    relays.iter().any(|id| to_relay_prefix(id) == prefix)
}

impl Shard {
    pub(super) fn set_unreachable_relays(&mut self, relays: Vec<RelayId>, now: Time) {
        let reports = &mut self.unreachable_reports;
        reports.relays = Arc::new(relays);
        for (connection, session) in self.sessions.iter_mut() {
            if !reports.is_outdated(session) {
                continue;
            }
            let state = &mut session.report;
            if session.requests.partner.get_relay().is_some_and(|partner| {
                contains_prefix(&reports.relays, partner)
                    && !contains_prefix(state.get_relays(), partner)
            }) {
                state.is_due = true;
                self.scheduler.write_now(connection, &mut session.schedule, now);
            } else if !std::mem::replace(&mut state.is_queued, true) {
                reports.queue.push_back(connection);
            }
        }
        self.schedule_queued_reports(now);
    }

    /// Call it once per tick.
    pub(super) fn advance_unreachable_reports(&mut self, now: Time) {
        self.unreachable_reports.write_count = 0;
        self.schedule_queued_reports(now);
    }

    fn schedule_queued_reports(&mut self, now: Time) {
        // Without capacity, the list waits for a lease or a heartbeat at the latest.
        let has_capacity = self.live_delay.is_none() && !self.context.load.is_overloaded(now);
        let reports = &mut self.unreachable_reports;
        while reports.write_count < MAX_WRITES_PER_TICK
            && let Some(connection) = reports.queue.pop_front()
        {
            let Some(session) = self.sessions.get_mut(connection) else { continue };
            session.report.is_queued = false;
            if has_capacity && reports.is_outdated(session) {
                session.report.is_due = true;
                self.scheduler.write_now(connection, &mut session.schedule, now);
                reports.write_count += 1;
            }
        }
    }
}
