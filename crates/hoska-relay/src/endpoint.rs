//! The interface between sockets and the two components that own connections.

use std::time::Duration;

use hoska_wire::query::Answer;
use hoska_wire::signature::PublicKey;

use crate::message::Message;
use crate::pressure::Pressure;

/// Monotonic time since an arbitrary origin. Only the expiry of enrollment links uses a wall clock.
pub type Time = Duration;

/// The period of every component's timers.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// How much output one call of [`Endpoint::take_output`] aims for. The rest stays queued, where
/// later live frames can pass backlog.
pub(crate) const OUTPUT_CHUNK_LENGTH: usize = 48 << 10;
/// About one packet.
pub(crate) const MAX_SHORT_ANSWER_LENGTH: usize = 1400;

/// Returns whether an answer of `length` bytes is paced. Even a short page is, because a device
/// with a small window downloads its whole backlog in those.
pub(crate) fn is_backlog(answer: &Answer, length: usize) -> bool {
    length > MAX_SHORT_ANSWER_LENGTH || !matches!(answer, Answer::Compare(_))
}

/// A connection of one endpoint. The ID of a closed connection never matches a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionKey {
    pub(crate) index: u32,
    generation: u32,
}

/// The state of a connection after its output was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputState {
    /// Nothing more is queued. The connection is polled again when that changes.
    Drained,
    /// More is queued. The caller takes it when its socket has room; it is not polled again.
    More,
    /// The relay has closed the connection. The caller sends what it took and closes the socket.
    Closed,
}

/// Output that is paced to what the uplink carries. Heartbeats and receipts never are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    /// Deliveries, publishes, pushes, requests and short responses.
    Live,
    /// Long answers and anti-entropy.
    Backlog,
}

impl Traffic {
    pub const ALL: [Self; 2] = [Self::Live, Self::Backlog];
}

/// How long the connection that is next for each kind of [`Traffic`] has waited for the uplink.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UplinkDelays {
    /// `None` while live traffic is not paced.
    pub live: Option<Duration>,
    pub backlog: Duration,
}

/// A state machine over authenticated byte streams.
pub(crate) trait Endpoint {
    /// The messages from other components.
    type Input;

    /// Whether a peer's link may carry as little as 2G does.
    const HAS_SLOW_PEERS: bool = false;

    fn handle_input(&mut self, input: Self::Input, now: Time);

    fn open(&mut self, peer_key: PublicKey, now: Time) -> ConnectionKey;

    fn receive(&mut self, connection: ConnectionKey, bytes: &[u8], now: Time);

    /// Returns the earliest time at which a connection should be read.
    fn get_read_time(&self, _connection: ConnectionKey) -> Time {
        Time::ZERO
    }

    /// Forgets a connection whose socket has failed.
    fn close(&mut self, connection: ConnectionKey, now: Time);

    /// Runs the timers that are due.
    fn advance(&mut self, now: Time);

    /// Returns when [`Self::advance`] or [`Self::poll_output`] next has work.
    fn get_deadline(&self) -> Time;

    /// Returns true if deferrable input may wait until that deadline.
    fn can_defer_input(&self, _now: Time) -> bool {
        false
    }

    /// Sets how far writes are delayed, so that frames share them. Without a call, none is.
    fn set_pressure(&mut self, pressure: Pressure);

    /// Returns a connection that should be written now. This includes a blocked connection that
    /// the endpoint has closed.
    fn poll_output(&mut self, now: Time) -> Option<ConnectionKey>;

    /// Appends about `max_length` bytes of the output that is not paced to `buffer`.
    fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState;

    /// Returns true if output waits for a window. [`Self::poll_output`] returns the connection
    /// when some is added.
    fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool;

    /// Appends whole frames of that output to `buffer` until they reach `max_length`.
    fn take_paced_output(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    );

    fn set_uplink_delays(&mut self, delays: UplinkDelays);

    fn is_closing(&self, connection: ConnectionKey) -> bool;

    /// Stops admitting requests.
    fn begin_shutdown(&mut self, now: Time);

    /// Returns true once the admitted requests have been answered.
    fn is_finished(&self) -> bool;

    /// Returns the messages for other components, which the caller removes.
    fn messages(&mut self) -> &mut Vec<Message>;
}

/// Connections by key, in a dense array.
#[derive(Debug)]
pub(crate) struct ConnectionTable<T> {
    entries: slab::Slab<(u32, T)>,
    next_generation: u32,
}

impl<T> Default for ConnectionTable<T> {
    fn default() -> Self {
        Self { entries: slab::Slab::new(), next_generation: 0 }
    }
}

impl<T> ConnectionTable<T> {
    pub fn insert(&mut self, value: T) -> ConnectionKey {
        let generation = self.next_generation;
        self.next_generation = generation.wrapping_add(1);
        ConnectionKey { index: self.entries.insert((generation, value)) as u32, generation }
    }

    pub fn get(&self, key: ConnectionKey) -> Option<&T> {
        let (generation, value) = self.entries.get(key.index as usize)?;
        (*generation == key.generation).then_some(value)
    }

    pub fn get_mut(&mut self, key: ConnectionKey) -> Option<&mut T> {
        let (generation, value) = self.entries.get_mut(key.index as usize)?;
        (*generation == key.generation).then_some(value)
    }

    pub fn remove(&mut self, key: ConnectionKey) -> Option<T> {
        self.get(key)?;
        Some(self.entries.remove(key.index as usize).1)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ConnectionKey, &mut T)> {
        self.entries.iter_mut().map(|(index, (generation, value))| {
            (ConnectionKey { index: index as u32, generation: *generation }, value)
        })
    }
}
