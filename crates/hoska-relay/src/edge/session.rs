//! The state of one device connection, and its timers.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::Topic;
use hoska_wire::credential::{Authorization, Delegation, Restriction};
use hoska_wire::frame::{Handle, Refusal, RelayFrame};
use hoska_wire::signature::PublicKey;

use super::leases::{LeaseSchedule, LeaseState};
use super::outbox::Outbox;
use super::quota::{SharedQuota, check_delay};
use super::scheduler::{WriteSchedule, WriteState};
use super::takeover::PartnerState;
use super::turns::TurnState;
use super::unreachable::ReportState;
use super::{ANNOUNCE_TICKS, Shard};
use crate::endpoint::{TICK_INTERVAL, Time};
use crate::message::DeviceQuery;
use crate::rate_limit::RateLimit;
use crate::refusal::{OVERLOADED, UNAVAILABLE};
use crate::shares::Requester;

const HELLO_TIMEOUT: Duration = Duration::from_secs(15);
/// Until a device asks for heartbeats, they only serve to make TCP notice that it is gone.
pub(super) const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(120);
/// A connection is idle after this many heartbeats in a row. At an edge they last longer than an
/// announcement can be delayed, so one or the other reveals that it is silent.
const IDLE_HEARTBEAT_COUNT: u8 = 6;
/// The longest time for which a connection's announcements wait for its turn.
const ANNOUNCE_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(2 * ANNOUNCE_TICKS as u32);
/// A connection whose socket accepts no chunk for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

/// One device connection. Fan-out reads only this part, so the rest is behind a pointer.
pub(super) struct Session {
    pub outbox: Outbox,
    pub schedule: WriteSchedule,
    pub phase: Phase,
    /// While the connection is active, and while it is idle.
    pub heartbeat_intervals: [Duration; 2],
    /// The heartbeats since the last other frame.
    pub heartbeat_count: u8,
    pub last_write: Time,
    /// The last write that the sweep has started. The answers to pings do not count.
    last_sweep_write: Time,
    pub lease_schedule: LeaseSchedule,
    pub report: ReportState,
    pub requests: Box<RequestState>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    AwaitingHello,
    Authorized,
    Closing,
}

pub(super) struct RequestState {
    /// The TLS client key, and once the connection is authorized the key whose quotas it uses.
    pub client_key: PublicKey,
    /// What has preceded the `Hello`.
    pub delegation: Option<Box<Delegation>>,
    pub authorization: Option<Box<Authorization>>,
    pub has_sent_directory: bool,
    pub partner: PartnerState,
    pub input: BytesMut,
    pub next_read: Time,
    pub subscriptions: BTreeMap<Handle, Topic>,
    /// When a subscription last changed its mode. The device then abandons its earlier queries.
    pub resubscribed_at: Time,
    /// Limits the subscriptions that `SetMode` changes, because its length does not.
    mode_changes: RateLimit,
    pub push_registrations: RateLimit,
    /// That of the credential, once the connection is authorized.
    pub quota: SharedQuota,
    /// This connection's part of the quota's `publish_cost`.
    pub publish_cost: usize,
    /// The cost of the queries that the router has.
    pub query_cost: usize,
    /// Queries that wait for earlier answers to be read, each with the length of its frame.
    /// Indexed by [`super::turns::Lane`].
    pub queued_queries: [VecDeque<(DeviceQuery, usize)>; 2],
    pub queued_queries_length: usize,
    pub turn: TurnState,
    pub lease: Option<Box<LeaseState>>,
}

impl RequestState {
    pub fn get_restriction(&self) -> Option<&Restriction> {
        self.authorization.as_ref()?.restriction.as_ref()
    }

    /// Charges a change of all subscriptions, of which `max_rate` per second are allowed.
    pub fn admit_mode_change(&mut self, max_rate: usize, now: Time) -> Result<(), Refusal> {
        check_delay(self.mode_changes.get_delay(now))?;
        let rate = u32::try_from(max_rate).ok().and_then(NonZeroU32::new);
        self.mode_changes.consume(self.subscriptions.len(), rate.unwrap_or(NonZeroU32::MAX), now);
        Ok(())
    }
}

impl Session {
    pub fn new(client_key: PublicKey, now: Time) -> Self {
        let requests = Box::new(RequestState {
            client_key,
            delegation: None,
            authorization: None,
            has_sent_directory: false,
            partner: PartnerState::default(),
            input: BytesMut::new(),
            next_read: now,
            subscriptions: BTreeMap::new(),
            resubscribed_at: now,
            mode_changes: RateLimit::default(),
            push_registrations: RateLimit::default(),
            quota: SharedQuota::default(),
            publish_cost: 0,
            query_cost: 0,
            queued_queries: Default::default(),
            queued_queries_length: 0,
            turn: TurnState::new(now),
            lease: None,
        });
        Self {
            outbox: Outbox::default(),
            schedule: WriteSchedule::default(),
            phase: Phase::AwaitingHello,
            heartbeat_intervals: [MAX_HEARTBEAT_INTERVAL; 2],
            heartbeat_count: 0,
            last_write: now,
            last_sweep_write: now,
            lease_schedule: LeaseSchedule::default(),
            report: ReportState::default(),
            requests,
        }
    }

    pub fn get_requester(&self) -> Requester {
        (&self.requests.client_key).into()
    }

    pub fn is_idle(&self) -> bool {
        self.heartbeat_count >= IDLE_HEARTBEAT_COUNT
    }

    pub fn get_heartbeat_interval(&self) -> Duration {
        self.heartbeat_intervals[usize::from(self.is_idle())]
    }

    pub fn build_heartbeat(&self) -> RelayFrame {
        if self.is_idle() { RelayFrame::Idle } else { RelayFrame::Heartbeat }
    }
}

impl Shard {
    /// Sends heartbeats and announcements, and closes the connections that have timed out.
    pub(super) fn sweep_sessions(&mut self, now: Time) {
        let mut closing = Vec::new();
        for (connection, session) in self.sessions.iter_mut() {
            let is_announce_turn =
                (self.tick_count + u64::from(connection.index)).is_multiple_of(2 * ANNOUNCE_TICKS);
            match (session.phase, session.schedule.state) {
                (Phase::Closing, _) => {}
                _ if self.is_shutting_down && session.requests.publish_cost == 0 => {
                    closing.push((connection, UNAVAILABLE));
                }
                (Phase::AwaitingHello, _) if now > session.last_write + HELLO_TIMEOUT => {
                    closing.push((connection, UNAVAILABLE));
                }
                (_, WriteState::Due(since)) if now > since + WRITE_TIMEOUT => {
                    closing.push((connection, OVERLOADED));
                }
                (Phase::Authorized, WriteState::Scheduled(_)) if self.live_delay.is_none() => {}
                (Phase::Authorized, WriteState::Idle | WriteState::Scheduled(_)) => {
                    let interval = session.get_heartbeat_interval();
                    let is_silent = now + TICK_INTERVAL > session.last_write + interval;
                    if is_silent && (session.outbox.is_empty() || self.live_delay.is_some()) {
                        session.heartbeat_count = session.heartbeat_count.saturating_add(1);
                        session.outbox.push_response(&session.build_heartbeat());
                    }
                    // A busy connection is written at each turn, so it is never this quiet.
                    let is_quiet = session.heartbeat_count > 0
                        || now
                            > session.last_sweep_write + ANNOUNCE_INTERVAL + ANNOUNCE_INTERVAL / 4;
                    if is_silent || ((is_announce_turn || is_quiet) && !session.outbox.is_empty()) {
                        session.last_sweep_write = now;
                        self.scheduler.write_now(connection, &mut session.schedule, now);
                    } else if session.lease_schedule.is_due(now) {
                        self.scheduler.write_now(connection, &mut session.schedule, now);
                    }
                }
                _ => {}
            }
        }
        for (connection, refusal) in closing {
            self.begin_close(connection, refusal, now);
        }
    }
}
