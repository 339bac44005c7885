//! Queues responses, and moves a connection's frames from its outbox to a write.

use std::time::Duration;

use hoska_wire::codec;
use hoska_wire::frame::{Refusal, RelayFrame};

use super::Shard;
use super::outbox::Outbox;
use super::scheduler::WriteState;
use super::session::Phase;
use crate::endpoint::{ConnectionKey, OutputState, Time, Traffic};
use crate::refusal::OVERLOADED;

/// A device that sends requests without reading this many bytes of responses is disconnected.
const MAX_RESPONSES_LENGTH: usize = 1 << 20;
/// After a refusal for overload, a connection is not read for this long. The requests that it sends
/// meanwhile then share one read, and their refusals one write.
const OVERLOAD_READ_DELAY: Duration = Duration::from_millis(100);
/// Every other frame but `Welcome` and `DirectoryRequest` is longer.
const HEARTBEAT_LENGTH: usize = 4;

impl Shard {
    pub(super) fn send_response(
        &mut self,
        connection: ConnectionKey,
        frame: &RelayFrame,
        now: Time,
    ) {
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        if session.outbox.responses_length() > MAX_RESPONSES_LENGTH {
            return self.begin_close(connection, OVERLOADED, now);
        }
        let mut paced_frame = None;
        if let &RelayFrame::Refused { request_id, ref refusal } = frame {
            self.context.metrics.count_refusal(refusal);
            if let &Refusal::Overloaded { retry_after_ms } = refusal {
                session.requests.next_read = now + OVERLOAD_READ_DELAY;
                let retry_after_ms = session.requests.turn.pace_retry(retry_after_ms, now);
                let refusal = Refusal::Overloaded { retry_after_ms };
                paced_frame = Some(RelayFrame::Refused { request_id, refusal });
            }
        }
        session.outbox.push_timed_response(paced_frame.as_ref().unwrap_or(frame), now);
        self.scheduler.write_now(connection, &mut session.schedule, now);
    }

    /// Makes `refusal` the last frame of a connection.
    pub(super) fn begin_close(&mut self, connection: ConnectionKey, refusal: Refusal, now: Time) {
        self.clear_subscriptions(connection);
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        tracing::debug!(%refusal, "closing a device connection");
        self.context.metrics.count_refusal(&refusal);
        self.candidates.remove(connection);
        self.query_memory.release(session.get_requester(), session.outbox.answers_length());
        session.outbox.discard_events();
        session.outbox.push_response(&RelayFrame::Close(refusal));
        session.phase = Phase::Closing;
        // A blocked connection is due already, but has left the queue.
        session.schedule.state = WriteState::Idle;
        self.scheduler.write_now(connection, &mut session.schedule, now);
    }

    /// While live traffic is paced, only an expedited response causes a write. Otherwise each
    /// comparison and refusal would cost a packet, and their retries would take the whole uplink.
    pub(super) fn take_unpaced_frames(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState {
        let is_paced = self.live_delay.is_some();
        self.drain_outbox(connection, buffer, now, |outbox, buffer| {
            if !is_paced {
                outbox.take_live(buffer, max_length, now);
            } else if outbox.has_expedited_response() {
                outbox.take_responses(buffer);
            }
        });
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            self.remove_session(connection);
            return OutputState::Closed;
        };
        let is_drained = is_paced || session.outbox.is_empty();
        session.schedule.state = if is_drained { WriteState::Idle } else { WriteState::Due(now) };
        if is_drained { OutputState::Drained } else { OutputState::More }
    }

    pub(super) fn take_paced_frames(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        let mut answer_count = 0;
        self.drain_outbox(connection, buffer, now, |outbox, buffer| match traffic {
            Traffic::Live => outbox.take_live(buffer, max_length, now),
            Traffic::Backlog => answer_count = outbox.take_backlog(buffer, max_length),
        });
        self.page_queue.completion_count += answer_count;
    }

    /// Accounts for the frames that `take_frames` moves to `buffer`.
    fn drain_outbox(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        now: Time,
        take_frames: impl FnOnce(&mut Outbox, &mut Vec<u8>),
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let (outbox, start) = (&mut session.outbox, buffer.len());
        let (answers_length, skipped_count) = (outbox.answers_length(), outbox.skipped_count());
        take_frames(outbox, buffer);
        let has_frames = buffer.len() > start;
        let has_lease = session.lease_schedule.joins_write(has_frames, now);
        if buffer.len() > start + HEARTBEAT_LENGTH {
            session.heartbeat_count = 0;
            // A device that only receives would otherwise take late deliveries for omitted ones.
            if session.phase == Phase::Authorized && self.context.load.is_overloaded(now) {
                codec::write_frame(&session.requests.turn.build_notice(now), buffer);
            }
        }
        self.unreachable_reports.write_report(session, has_frames || has_lease, buffer);
        if has_lease {
            self.write_lease(connection, buffer, now);
        }
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let outbox = &session.outbox;
        if buffer.len() > start {
            if has_frames || session.has_leases_as_heartbeats() {
                session.last_write = now;
            }
            self.write_count += 1;
        }
        if outbox.skipped_count() < skipped_count {
            self.context.metrics.resyncs.inc_by(skipped_count as u64);
        }
        if outbox.answers_length() < answers_length {
            let length = answers_length - outbox.answers_length();
            self.query_memory.release(session.get_requester(), length);
            self.dispatch_requests(connection, now);
        }
    }
}
