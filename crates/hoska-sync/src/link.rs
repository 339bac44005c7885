//! One connection to a relay: framing, and the measurements from which its timeouts follow.

use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::codec::{self, DecodeError};
use hoska_wire::directory_transfer::DirectoryAssembler;
use hoska_wire::frame::{DeviceFrame, Partner, RelayFrame, RequestId};
use hoska_wire::{RelayEntry, RelayId};

use crate::Time;
use crate::client::PushRegistration;
use crate::lag::LagMeter;
use crate::rate::RateMeter;

/// What scheduling and jitter may add to a round trip.
pub(super) const MIN_SLACK: Duration = Duration::from_millis(100);
/// The least time by which a heartbeat may be late.
pub(super) const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// Leaves time for a failover and a catch-up within the ten-second promise.
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A late heartbeat or a failover raises the timeouts for this long.
pub(super) const FAULT_MEMORY: Duration = Duration::from_secs(60);
const FALSE_REPORT_MEMORY: Duration = Duration::from_secs(5);
/// TCP, TLS and the subscriptions, and one to spare.
const REPLACEMENT_ROUND_TRIP_COUNT: u32 = 4;
/// Pages take less than this. A single large event on a slow link can take any time.
const LONG_FRAME_TIME: Duration = Duration::from_secs(2);
/// A longer round trip was measured across a stall, and must not extend the timeouts.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A link with a shorter round trip is not 2G.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(150);
/// In bytes per second. The windows of a slower link drain within seconds even over 2G.
const FAST_RATE: f64 = 100e3;
/// A write, and so a TLS record, ends with the frame that reaches this length. A relay reads a record
/// only as a whole, so a window in one record would be answered at once, and the link would idle.
const RECORD_LENGTH: usize = 1000;
/// A stream lags if its frames wait for this long and a round trip, in which a new connection is ready.
const MAX_LAG: Duration = Duration::from_millis(1500);
/// A drained input buffer above this capacity is freed, so that an idle device stays small.
const MAX_IDLE_CAPACITY: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Connecting,
    /// The relay has accepted the connection and not yet completed the handshake.
    Accepted,
    /// The transport is established. `Hello` is sent at the next flush.
    Connected,
    AwaitingWelcome(Time),
    Welcomed,
}

/// Why a connection was opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Subscription,
    /// A listener for waiting work, unless its handshake or its first answer is slow.
    Trial,
    /// A listener at a relay that is reported as unreachable, unless its handshake is slow.
    Probe,
    /// Single requests, without subscriptions.
    Direct,
}

pub(super) struct Link {
    pub relay: RelayId,
    /// Whether the directory lists the relay and does not drain it.
    pub is_serving: bool,
    pub purpose: Purpose,
    pub phase: Phase,
    pub started_at: Time,
    /// Whether a draft waits for the outcome of this attempt, which no later one then displaces.
    pub is_awaited: bool,
    /// When a listener or a direct connection was last needed, or a trial sent its query.
    pub last_use_time: Time,
    pub round_trip: Duration,
    /// What a queue on the device's link currently adds to it.
    pub queue_delay: Duration,
    /// When the last byte arrived, whether or not it completed a frame.
    pub last_progress: Time,
    /// When a fragment last arrived, or a byte of a frame that takes longer than
    /// [`LONG_FRAME_TIME`].
    pub last_fragment_progress: Time,
    pub receive_rate: RateMeter,
    /// Whether that has ever reached [`FAST_RATE`].
    has_been_fast: bool,
    /// The relays that this one cannot reach.
    pub unreachable_relays: Vec<RelayId>,
    /// Those that it has last reported as suspected, and when that report expires.
    pub suspected_relays: (Vec<RelayId>, Time),
    /// When another relay has reported this one as suspected, until that is refuted.
    pub suspicion_time: Option<Time>,
    /// When such a report was last refuted.
    pub refutation_time: Option<Time>,
    /// Until when the relay has stated an overload.
    pub overload_end_time: Time,
    /// When the latest lease of the connection ends.
    pub lease_expiry_time: Option<Time>,
    /// What the relay was last told.
    pub partner: Option<Partner>,
    /// Whether the edge has sent bytes since this connection subscribed, so no gap separates their streams.
    pub has_overlapped_edge: bool,
    /// Only the first request is answered.
    pub has_requested_directory: bool,
    pub push: Option<Box<PushRegistration>>,
    /// Each relay has its own, so that a dishonest one cannot spoil the pages of another.
    pub directory_assembler: DirectoryAssembler,
    /// Frames that have not been passed to the transport.
    output: Vec<u8>,
    /// The writes that precede `output`.
    writes: Vec<Vec<u8>>,
    /// The requested heartbeat intervals of an active and of an idle connection, or zero.
    pub intervals: [Duration; 2],
    /// Whether the last bytes ended inside a frame or a TLS record, so more are queued.
    pub is_receiving: bool,
    /// Whether the last frame was [`RelayFrame::Idle`].
    is_relay_idle: bool,
    has_unsent_request: bool,
    /// Since when a frame is expected, if no byte has arrived meanwhile.
    request_time: Option<Time>,
    /// When a heartbeat that was asked for is due, if nothing has arrived since.
    response_time: Option<Time>,
    lag_meter: Option<LagMeter>,
    /// The most by which a silence has recently exceeded the heartbeat interval, and when.
    peak_lateness: (Duration, Time),
    input: BytesMut,
    /// When the first byte of `input` arrived.
    frame_start: Time,
    next_request_id: RequestId,
}

impl Link {
    pub fn new(entry: &RelayEntry, purpose: Purpose, now: Time) -> Self {
        Self {
            relay: entry.id,
            is_serving: !entry.is_draining,
            purpose,
            phase: Phase::Connecting,
            started_at: now,
            is_awaited: false,
            last_use_time: now,
            round_trip: Duration::ZERO,
            queue_delay: Duration::ZERO,
            last_progress: now,
            last_fragment_progress: now,
            receive_rate: RateMeter::default(),
            has_been_fast: false,
            frame_start: now,
            unreachable_relays: Vec::new(),
            suspected_relays: (Vec::new(), now),
            suspicion_time: None,
            refutation_time: None,
            overload_end_time: Time::ZERO,
            lease_expiry_time: None,
            partner: None,
            has_overlapped_edge: false,
            has_requested_directory: false,
            push: None,
            directory_assembler: DirectoryAssembler::default(),
            output: Vec::new(),
            writes: Vec::new(),
            intervals: Default::default(),
            is_receiving: false,
            is_relay_idle: false,
            has_unsent_request: false,
            request_time: None,
            response_time: None,
            lag_meter: None,
            peak_lateness: (Duration::ZERO, now),
            input: BytesMut::new(),
            next_request_id: 0,
        }
    }

    pub fn handle_connected(&mut self, now: Time) {
        self.phase = Phase::Connected;
        // An upper bound, from TLS alone: a connector may hide TCP's handshake, and an outage extends it.
        self.round_trip = now.saturating_sub(self.last_progress);
        self.last_progress = now;
    }

    pub fn handle_welcome(&mut self, now: Time) {
        if let Phase::AwaitingWelcome(hello_time) = self.phase {
            // Queues and busy threads only add to a round trip.
            self.round_trip = self.round_trip.min(now.saturating_sub(hello_time));
            self.phase = Phase::Welcomed;
        }
    }

    pub fn send(&mut self, frame: &DeviceFrame) {
        if self.output.len() >= RECORD_LENGTH {
            self.finish_write();
        }
        codec::write_frame(frame, &mut self.output);
    }

    pub fn has_sent_request(&self, request_id: RequestId) -> bool {
        request_id < self.next_request_id
    }

    pub fn send_request(
        &mut self,
        build_frame: impl FnOnce(RequestId) -> DeviceFrame,
    ) -> RequestId {
        let request_id = self.next_request_id;
        (self.next_request_id, self.has_unsent_request) = (request_id.wrapping_add(1), true);
        self.send(&build_frame(request_id));
        request_id
    }

    fn finish_write(&mut self) {
        if !self.output.is_empty() {
            self.writes.push(std::mem::take(&mut self.output));
        }
    }

    /// Returns the writes to pass to the transport.
    pub fn take_writes(&mut self, now: Time) -> Vec<Vec<u8>> {
        if std::mem::take(&mut self.has_unsent_request) {
            self.expect_frame(now);
        }
        self.finish_write();
        std::mem::take(&mut self.writes)
    }

    pub fn expect_frame(&mut self, now: Time) {
        self.request_time.get_or_insert(now);
    }

    /// Returns when to ping because an expected frame is late and the next heartbeat is far off.
    pub fn get_request_ping_time(&self) -> Option<Time> {
        let request_time = self.request_time.filter(|_| self.is_idle() && !self.is_pinged())?;
        Some(request_time + self.get_base_timeout())
    }

    /// Asks for a heartbeat now and after every silence of `intervals`.
    pub fn request_heartbeats(&mut self, intervals: [Duration; 2], now: Time) {
        // Asking again must not make a silent relay look alive.
        let previous_time =
            if self.has_heartbeats() { self.get_unqueued_heartbeat_time() } else { Time::MAX };
        self.response_time = Some(previous_time.min(now + self.get_bounded_round_trip()));
        self.intervals = intervals;
        let [interval_ms, idle_interval_ms] = intervals.map(|interval| interval.as_millis() as u32);
        self.send(&DeviceFrame::Heartbeat { interval_ms, idle_interval_ms });
    }

    /// Sends one heartbeat request per silence. A relay that has restarted after a power loss answers
    /// it with a reset, and can then be dialed again.
    pub fn send_ping(&mut self, now: Time) {
        if self.has_heartbeats() && !self.is_pinged() {
            self.request_heartbeats(self.intervals, now);
        }
    }

    /// Returns whether answers queue behind live events. A relay reads its clock as it writes, so
    /// neither its load, a slow replica nor a queue on the uplink looks alike.
    pub fn is_lagging(&self, now: Time) -> bool {
        self.lag_meter.as_ref().is_some_and(|meter| meter.is_lagging(now))
    }

    /// Like [`Self::is_lagging`], if the relay has written those events at once.
    pub fn has_live_burst(&self, now: Time) -> bool {
        self.lag_meter.as_ref().is_some_and(|meter| meter.has_burst(now))
    }

    /// Returns whether the connection has been fast, and its current frame takes longer than a page should.
    pub fn has_slowed_down(&self, now: Time) -> bool {
        let start_time = if self.input.is_empty() { self.last_progress } else { self.frame_start };
        self.has_been_fast && self.is_receiving && now >= start_time + LONG_FRAME_TIME
    }

    /// Like [`Self::is_lagging`], from the first late sample on.
    pub fn has_live_queue(&self, now: Time) -> bool {
        self.lag_meter.as_ref().is_some_and(|meter| meter.has_queue(now))
    }

    pub fn has_heartbeats(&self) -> bool {
        !self.intervals[0].is_zero()
    }

    /// Returns whether the next heartbeat follows after the idle interval.
    pub fn is_idle(&self) -> bool {
        self.is_relay_idle || self.intervals[0] == self.intervals[1]
    }

    /// Returns whether nothing has arrived since a heartbeat was requested.
    pub fn is_pinged(&self) -> bool {
        self.response_time.is_some()
    }

    pub fn record_lateness(&mut self, lateness: Duration, now: Time) {
        if lateness >= self.peak_lateness.0 || now > self.peak_lateness.1 + FAULT_MEMORY {
            self.peak_lateness = (lateness, now);
        }
    }

    pub fn forget_lateness(&mut self) {
        self.peak_lateness.0 = Duration::ZERO;
    }

    pub fn receive(&mut self, bytes: &[u8], now: Time) -> Result<Vec<RelayFrame>, DecodeError> {
        if self.has_heartbeats() {
            self.record_lateness(now.saturating_sub(self.get_heartbeat_time()), now);
        }
        (self.last_progress, self.response_time, self.request_time) = (now, None, None);
        self.receive_rate.record_bytes(bytes.len(), now);
        self.has_been_fast |= self.receive_rate.get_rate(now) >= FAST_RATE;
        let was_empty = self.input.is_empty();
        self.input.extend_from_slice(bytes);
        let mut frames = Vec::new();
        let mut is_large = false;
        while let Some(payload) = codec::split_frame(&mut self.input)? {
            is_large |= payload.len() > MAX_IDLE_CAPACITY;
            let frame = codec::decode(&payload)?;
            if let RelayFrame::Clock(time_ms) = frame {
                let max_lag = MAX_LAG + self.get_bounded_round_trip();
                let meter = self.lag_meter.get_or_insert_with(|| LagMeter::new(time_ms, now));
                meter.record_time(time_ms, max_lag, now);
            } else if let (RelayFrame::Deliver { .. }, Some(meter)) = (&frame, &mut self.lag_meter)
            {
                meter.live_length += payload.len();
            }
            frames.push(frame);
        }
        let is_lease =
            |frame: &_| matches!(frame, RelayFrame::Lease(_) | RelayFrame::LeaseTerms(_));
        if let Some(frame) = frames.iter().rfind(|frame| !is_lease(frame)) {
            self.is_relay_idle = matches!(frame, RelayFrame::Idle);
        }
        self.is_receiving = bytes.is_empty() || !self.input.is_empty();
        if is_large {
            self.input = BytesMut::from(&self.input[..]);
        }
        if was_empty || !frames.is_empty() {
            self.frame_start = now;
        } else if now >= self.frame_start + LONG_FRAME_TIME {
            self.last_fragment_progress = now;
        }
        Ok(frames)
    }

    /// Returns the round trip that timeouts allow for.
    pub fn get_bounded_round_trip(&self) -> Duration {
        self.round_trip.min(MAX_ROUND_TRIP)
    }

    /// Returns the timeout of a link whose heartbeats have been on time.
    pub fn get_base_timeout(&self) -> Duration {
        (self.round_trip * 3)
            .clamp(MIN_TIMEOUT, MIN_TIMEOUT + self.get_bounded_round_trip() * 4 / 3)
    }

    /// Returns by how much a heartbeat may be late before the relay is presumed to have failed.
    pub fn get_timeout(&self) -> Duration {
        (self.peak_lateness.0 * 2).clamp(self.get_base_timeout(), MAX_TIMEOUT)
    }

    /// Returns when the next heartbeat is due if nothing else arrives.
    pub fn get_heartbeat_time(&self) -> Time {
        self.get_unqueued_heartbeat_time() + self.queue_delay
    }

    fn get_unqueued_heartbeat_time(&self) -> Time {
        self.response_time
            .unwrap_or(self.last_progress + self.intervals[usize::from(self.is_relay_idle)])
    }

    pub fn reaches_relay(&self, relay: &RelayId) -> bool {
        !self.unreachable_relays.contains(relay)
    }

    /// Returns whether publishes should avoid the connection. After a false report that waits for the
    /// check, or a dishonest relay could attract them all.
    pub fn is_avoided(&self) -> bool {
        self.suspicion_time.is_some_and(|time| {
            self.refutation_time.is_none_or(|refuted| time > refuted + FALSE_REPORT_MEMORY)
        })
    }

    /// Returns the last time at which to dial a replacement, so that it has a lease before that of
    /// this connection ends. Leases end evenly over time, so they spread the handshakes of a fleet.
    pub fn get_replacement_deadline(&self) -> Time {
        let duration = self.get_bounded_round_trip() * REPLACEMENT_ROUND_TRIP_COUNT + 2 * MIN_SLACK;
        self.lease_expiry_time.map_or(Time::MAX, |time| time.saturating_sub(duration))
    }

    /// Returns whether the connection has a lease that outlasts the handshake of another one.
    pub fn has_lasting_lease(&self, now: Time) -> bool {
        self.lease_expiry_time.is_some() && now < self.get_replacement_deadline()
    }

    pub fn get_suspected_relays(&self, now: Time) -> &[RelayId] {
        let (relays, expiry_time) = &self.suspected_relays;
        if now < *expiry_time { relays } else { &[] }
    }

    pub fn is_fast(&self) -> bool {
        self.round_trip < SLOW_ROUND_TRIP
    }

    pub fn is_established(&self) -> bool {
        !matches!(self.phase, Phase::Connecting | Phase::Accepted)
    }

    /// Returns whether the relay has sent something after `time`. A handshake does not count,
    /// because a relay that is hung can still complete one.
    pub fn has_answered_after(&self, time: Time) -> bool {
        self.phase == Phase::Welcomed && self.last_progress > time
    }

    /// Returns whether the relay has sent `Welcome`, and owes no frame that was due by `time`.
    pub fn is_answering(&self, time: Time) -> bool {
        self.phase == Phase::Welcomed
            && self.get_heartbeat_time() > time
            && self.request_time.is_none_or(|request_time| request_time + self.queue_delay > time)
    }

    /// Returns whether a request sent now can be expected to be answered.
    pub fn is_responsive(&self, now: Time) -> bool {
        self.is_established() && now < self.get_silence_time()
    }

    /// Returns when the link counts as silent if nothing arrives.
    pub fn get_silence_time(&self) -> Time {
        let time = self.get_heartbeat_time() + self.get_timeout();
        self.get_check_deadline().map_or(time, |deadline| deadline.min(time))
    }

    /// Returns when a suspected relay has failed its check, if nothing arrives.
    pub fn get_check_deadline(&self) -> Option<Time> {
        let round_trip = self.get_bounded_round_trip();
        let slack = MIN_SLACK.max(round_trip);
        Some(self.suspicion_time?.max(self.last_progress) + self.queue_delay + round_trip + slack)
    }
}
