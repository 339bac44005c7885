//! Decides whose requests enter the [window](super::request_window) next, and tells devices of an overload.
//!
//! Waiting costs a relay nothing, unlike a refusal and its retry. Connections take turns by rank, which
//! starts at the time of their opening and grows with each request. So a device that has been connected
//! passes those that are joining, and these finish in order of arrival instead of all at the end.
//!
//! The comparisons that drafts wait for have a rank of their own, so they pass their connection's other
//! requests and those of every other connection that is as old.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hoska_wire::Class;
use hoska_wire::frame::{MAX_OVERLOAD_DURATION, RelayFrame};

use super::Shard;
use crate::admission::{Admission, EDGE_CAPACITY};
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{DevicePublish, RouterInput};
use crate::refusal::OVERLOADED;

const RANK_PER_REQUEST: Duration = Duration::from_millis(20);
/// Bounds how many requests a quiet connection may make before a new one.
const MAX_RANK_CREDIT: Duration = Duration::from_secs(30);
/// Bounds how long a finished catch-up counts against its connection.
const MAX_RANK_LEAD: Duration = Duration::from_secs(2);
/// Messages are refused on a connection that has waited this long, so that their senders see why.
const MAX_MESSAGE_WAIT: Duration = Duration::from_secs(1);
/// An uplink for which deliveries wait longer is overloaded, even if no request is in flight.
const MAX_LIVE_DELAY: Duration = Duration::from_millis(500);
/// It outlasts the interval of a standby's announcements.
const MIN_NOTICE_DURATION: Duration = Duration::from_secs(3);
/// A notice is renewed this long before its end.
const NOTICE_MARGIN: Duration = Duration::from_millis(750);

/// The requests of a connection that share a rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Draft,
    Ordinary,
}

impl Lane {
    const ALL: [Self; 2] = [Self::Draft, Self::Ordinary];

    fn get_max_credit(self) -> Duration {
        if self == Self::Draft { 2 * MAX_RANK_CREDIT } else { MAX_RANK_CREDIT }
    }
}

#[derive(Default)]
pub(super) struct Turns {
    /// By rank.
    waiting_connections: BTreeSet<(Time, Lane, ConnectionKey)>,
    waiting_publishes: Admission<EDGE_CAPACITY>,
}

/// The part of a session that concerns its turns.
pub(super) struct TurnState {
    /// Indexed by [`Lane`].
    ranks: [Time; 2],
    /// Since when each lane has waited for its turn.
    wait_starts: [Option<Time>; 2],
    publishes: VecDeque<DevicePublish>,
    /// When the last notice of an overload ends.
    notice_end_time: Time,
}

impl TurnState {
    pub fn new(now: Time) -> Self {
        Self {
            ranks: [now; 2],
            wait_starts: [None; 2],
            publishes: VecDeque::new(),
            notice_end_time: Time::ZERO,
        }
    }

    fn get_wait(&self, now: Time) -> Duration {
        let start = self.wait_starts.iter().flatten().min();
        start.map_or(Duration::ZERO, |start| now.saturating_sub(*start))
    }

    /// Notices last longer as the wait grows, so that they cost few writes and end soon after it.
    pub fn build_notice(&mut self, now: Time) -> RelayFrame {
        let duration = (MIN_NOTICE_DURATION + self.get_wait(now)).min(MAX_OVERLOAD_DURATION);
        self.notice_end_time = self.notice_end_time.max(now + duration);
        RelayFrame::Overloaded { duration_ms: duration.as_millis() as u32 }
    }

    /// Returns the delay for a retry. The longer the device has waited, the less often it should ask.
    pub fn pace_retry(&self, retry_after_ms: u32, now: Time) -> u32 {
        retry_after_ms.max(self.get_wait(now).min(MAX_OVERLOAD_DURATION).as_millis() as u32)
    }
}

impl Turns {
    pub fn remove_connection(&mut self, connection: ConnectionKey, state: &TurnState) {
        for lane in Lane::ALL {
            self.waiting_connections.remove(&(state.ranks[lane as usize], lane, connection));
        }
        for publish in &state.publishes {
            self.waiting_publishes.release(&publish.topic, publish.cost);
        }
    }
}

impl Shard {
    /// A message needs no turn if it is its connection's only publish. Further ones are a backlog.
    pub(super) fn queue_publish(&mut self, publish: DevicePublish, now: Time) {
        let connection = publish.client.connection;
        let Some(session) = self.sessions.get_mut(connection) else { return };
        if matches!(publish.class, Class::Urgent | Class::Message)
            && session.requests.publish_cost == publish.cost
        {
            return self.start_publish(publish, now);
        }
        let DevicePublish { request_id, topic, class, cost, .. } = publish;
        let is_late =
            class >= Class::Message && session.requests.turn.get_wait(now) > MAX_MESSAGE_WAIT;
        if is_late || !self.turns.waiting_publishes.try_admit(topic, class, cost) {
            let frame = RelayFrame::Refused { request_id, refusal: OVERLOADED };
            return self.forward_publish_response(connection, &frame, cost, now);
        }
        session.requests.turn.publishes.push_back(publish);
        self.dispatch_requests(connection, now);
    }

    fn start_publish(&mut self, publish: DevicePublish, now: Time) {
        self.window.start_request((publish.client.connection, publish.request_id), None, now);
        self.send_to_router(RouterInput::Publish(publish));
    }

    /// Passes on the waiting requests of `connection` as soon as it is their turn.
    pub(super) fn dispatch_requests(&mut self, connection: ConnectionKey, now: Time) {
        self.request_turn(connection, now);
        self.serve_turns(now);
        if self.context.load.is_overloaded(now) {
            self.send_overload_notice(connection, now);
        }
    }

    /// Frees the slot of the request that `response` ends.
    pub(super) fn finish_request(
        &mut self,
        connection: ConnectionKey,
        response: &RelayFrame,
        now: Time,
    ) {
        if let RelayFrame::Answer { request_id, .. }
        | RelayFrame::Receipt { request_id, .. }
        | RelayFrame::Refused { request_id, .. } = *response
        {
            self.window.finish_request((connection, request_id), now);
            self.serve_turns(now);
        }
    }

    fn request_turn(&mut self, connection: ConnectionKey, now: Time) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        for lane in Lane::ALL {
            let has_query = session.has_ready_query(lane);
            let state = &mut session.requests.turn;
            let has_publish = lane == Lane::Ordinary && !state.publishes.is_empty();
            if state.wait_starts[lane as usize].is_none() && (has_query || has_publish) {
                let rank = &mut state.ranks[lane as usize];
                *rank = now.saturating_sub(lane.get_max_credit()).max(*rank);
                state.wait_starts[lane as usize] = Some(now);
                self.turns.waiting_connections.insert((*rank, lane, connection));
            }
        }
    }

    /// A turn has up to a window of requests, whose responses then share writes. Publishes go first,
    /// because a device takes the answer to a later query for a sign that they have been forwarded.
    fn serve_turns(&mut self, now: Time) {
        while self.window.has_room()
            && let Some((_, lane, connection)) = self.turns.waiting_connections.pop_first()
        {
            let mut count = 0;
            while count < self.window.get_size()
                && (self.dispatch_publish(connection, now)
                    || self.dispatch_query(connection, lane, now))
            {
                count += 1;
            }
            if let Some(session) = self.sessions.get_mut(connection) {
                let state = &mut session.requests.turn;
                let rank = &mut state.ranks[lane as usize];
                *rank = (*rank + RANK_PER_REQUEST * count as u32).min(now + MAX_RANK_LEAD);
                state.wait_starts[lane as usize] = None;
            }
            self.request_turn(connection, now);
        }
    }

    fn dispatch_publish(&mut self, connection: ConnectionKey, now: Time) -> bool {
        let session = self.sessions.get_mut(connection);
        let Some(publish) = session.and_then(|it| it.requests.turn.publishes.pop_front()) else {
            return false;
        };
        self.turns.waiting_publishes.release(&publish.topic, publish.cost);
        self.start_publish(publish, now);
        true
    }

    /// Adapts the window, and renews the notices of the waiting connections. Call it once per tick.
    pub(super) fn advance_turns(&mut self, now: Time) {
        self.window.is_saturated = self.context.load.has_saturated_thread();
        let is_slow = self.window.advance(|relay| self.takeovers.is_suspected(relay), now);
        if (is_slow && (self.window.is_saturated || self.pressure.is_saturated()))
            || self.live_delay > Some(MAX_LIVE_DELAY)
        {
            self.context.load.record_overload(now);
        }
        self.context.metrics.overloaded.set(self.context.load.is_overloaded(now).into());
        self.serve_turns(now);
        if self.context.load.is_overloaded(now) {
            for (.., connection) in self.turns.waiting_connections.clone() {
                self.send_overload_notice(connection, now);
            }
        }
    }

    /// Tells a device with requests of the overload, unless another write has.
    fn send_overload_notice(&mut self, connection: ConnectionKey, now: Time) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let has_requests = session.requests.publish_cost + session.requests.query_cost > 0;
        let state = &mut session.requests.turn;
        if now + NOTICE_MARGIN >= state.notice_end_time
            && (has_requests || state.wait_starts != [None; 2])
        {
            let frame = state.build_notice(now);
            self.send_response(connection, &frame, now);
        }
    }
}
