//! Chooses between a direct connection to a relay and its WebSocket.
//!
//! A failed relay and a firewall look alike in one attempt. While direct connections work, an attempt
//! therefore fails as soon as the direct one does, and the device moves to another relay.

use std::io;
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use futures_util::future::{Either, select};
use hoska_wire::RelayEntry;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::resolver::MAX_HOST_COUNT;
use crate::tcp::{self, ATTEMPT_DELAY};
use crate::websocket::{self, TunnelStream};

/// The network is at fault once this many relays have failed without a direct handshake in between,
/// or one relay has accepted this many connections and answered none.
const MAX_FAILURE_COUNT: usize = 3;
/// The head start of a WebSocket, which takes up to four round trips.
const WEBSOCKET_DELAY: Duration = Duration::from_secs(3);
/// A device that has left a filtering network returns to direct connections after this long.
const HISTORY_LIFETIME: Duration = Duration::from_secs(3600);

static HISTORY: LazyLock<Mutex<RouteHistory>> = LazyLock::new(|| Mutex::new(RouteHistory::new()));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plan {
    /// The WebSocket starts if the direct attempt is slow, but a failure of that is final.
    Direct,
    /// The WebSocket also follows a failure.
    DirectFirst,
    /// Something accepts direct connections and does not pass their TLS.
    WebSocketFirst,
}

struct RouteHistory {
    /// The relays that were dialed since the last direct handshake, by address.
    attempts: LruCache<String, Attempts>,
    /// The time of the first of `attempts`.
    start_time: Instant,
    has_direct_handshake: bool,
}

#[derive(Default)]
struct Attempts {
    /// Direct connections without a handshake.
    accepted_count: usize,
    is_latest_direct: bool,
}

impl RouteHistory {
    fn new() -> Self {
        let attempts = LruCache::sparse(MAX_HOST_COUNT);
        Self { attempts, start_time: Instant::now(), has_direct_handshake: false }
    }

    fn start_attempt(&mut self, address: &str) -> Plan {
        if !self.attempts.is_empty() && self.start_time.elapsed() > HISTORY_LIFETIME {
            *self = Self::new();
        }
        let own_count = self.attempts.peek(address).map(|it| it.accepted_count);
        let silent_count = self.attempts.iter().filter(|(_, it)| it.accepted_count > 0).count();
        let is_trusted = self.has_direct_handshake && self.attempts.len() < MAX_FAILURE_COUNT;
        if self.attempts.is_empty() {
            self.start_time = Instant::now();
        }
        self.attempts.get_or_insert_mut(address.to_owned(), Attempts::default);
        match own_count {
            _ if own_count.unwrap_or(0).max(silent_count) >= MAX_FAILURE_COUNT => {
                Plan::WebSocketFirst
            }
            None if is_trusted => Plan::Direct,
            _ => Plan::DirectFirst,
        }
    }

    fn record_connection(&mut self, address: &str, is_direct: bool) {
        let attempts = self.attempts.get_or_insert_mut(address.to_owned(), Attempts::default);
        attempts.accepted_count += usize::from(is_direct);
        attempts.is_latest_direct = is_direct;
    }

    fn record_handshake(&mut self, address: &str) {
        match self.attempts.peek(address).map(|it| it.is_latest_direct) {
            Some(true) => *self = Self { has_direct_handshake: true, ..Self::new() },
            Some(false) => self.has_direct_handshake = false,
            None => {}
        }
    }
}

/// Connects to the address of `relay`, or else to its `websocket_url`.
pub async fn connect_to_relay(relay: &RelayEntry) -> io::Result<TunnelStream> {
    let direct = async { tcp::connect(&relay.address).await.map(TunnelStream::new) };
    let Some(url) = &relay.websocket_url else { return direct.await };
    let plan = HISTORY.lock().start_attempt(&relay.address);
    // Most attempts never start it, and its state is large.
    let tunneled = async { Box::pin(websocket::connect(url)).await };
    let stream = race_routes(plan, direct, tunneled).await?;
    HISTORY.lock().record_connection(&relay.address, stream.tunnel.is_none());
    Ok(stream)
}

/// Records that the pinned-key TLS handshake has completed on the latest connection to `address`.
pub fn record_handshake(address: &str) {
    tcp::record_handshake(address);
    HISTORY.lock().record_handshake(address);
}

async fn race_routes<T>(
    plan: Plan,
    direct: impl Future<Output = io::Result<T>>,
    tunneled: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (direct, tunneled) = (Either::Left(direct), Either::Right(tunneled));
    let (first, second, delay) = match plan {
        Plan::WebSocketFirst => (tunneled, direct, WEBSOCKET_DELAY),
        _ => (direct, tunneled, ATTEMPT_DELAY),
    };
    let (mut first, mut second) = (pin!(first), pin!(second));
    let first_result = match timeout(delay, &mut first).await {
        Ok(result) => result,
        Err(_) => match select(&mut first, &mut second).await {
            Either::Left((result, _)) | Either::Right((result @ Ok(_), _)) => result,
            Either::Right((Err(error), _)) => {
                return first.await.map_err(|first_error| join_errors(&first_error, &error));
            }
        },
    };
    match first_result {
        Err(first_error) if plan != Plan::Direct => {
            second.await.map_err(|error| join_errors(&first_error, &error))
        }
        result => result,
    }
}

fn join_errors(first: &io::Error, second: &io::Error) -> io::Error {
    io::Error::new(first.kind(), format!("{first}; on the other route: {second}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that an attempt takes, and whether it succeeds.
    type Outcome = (u64, bool);
    const DROPS_PACKETS: Outcome = (120_000, false);
    const REFUSES: Outcome = (10, false);
    const ACCEPTS: Outcome = (40, true);

    async fn simulate_attempt(name: &str, (duration_ms, is_accepted): Outcome) -> io::Result<&str> {
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        is_accepted.then_some(name).ok_or(io::ErrorKind::ConnectionRefused.into())
    }

    #[tokio::test(start_paused = true)]
    async fn websocket_delays_neither_a_direct_connection_nor_a_trusted_refusal() {
        for (plan, direct, tunneled, expected) in [
            (Plan::Direct, REFUSES, DROPS_PACKETS, (None, 10)),
            (Plan::Direct, (900, false), DROPS_PACKETS, (None, 900)),
            (Plan::Direct, (900, true), REFUSES, (Some("direct"), 900)),
            (Plan::Direct, DROPS_PACKETS, ACCEPTS, (Some("tunneled"), 290)),
            (Plan::DirectFirst, ACCEPTS, ACCEPTS, (Some("direct"), 40)),
            (Plan::DirectFirst, REFUSES, ACCEPTS, (Some("tunneled"), 50)),
            (Plan::DirectFirst, REFUSES, REFUSES, (None, 20)),
            (Plan::WebSocketFirst, ACCEPTS, (900, true), (Some("tunneled"), 900)),
            (Plan::WebSocketFirst, ACCEPTS, REFUSES, (Some("direct"), 50)),
        ] {
            let start = Instant::now();
            let attempts =
                (simulate_attempt("direct", direct), simulate_attempt("tunneled", tunneled));
            let route = race_routes(plan, attempts.0, attempts.1).await.ok();
            assert_eq!((route, start.elapsed().as_millis()), expected, "{plan:?}");
        }
    }

    fn complete_handshake(history: &mut RouteHistory, address: &str, is_direct: bool) -> Plan {
        let plan = history.start_attempt(address);
        history.record_connection(address, is_direct);
        history.record_handshake(address);
        plan
    }

    #[tokio::test(start_paused = true)]
    async fn one_failed_relay_leaves_the_others_direct_and_three_do_not() {
        let mut history = RouteHistory::new();
        assert_eq!(complete_handshake(&mut history, "a", true), Plan::DirectFirst);
        let plans = ["a", "a", "a", "b", "c", "d"].map(|it| history.start_attempt(it));
        assert_eq!(plans.map(|it| it == Plan::Direct), [true, false, false, true, true, false]);
        complete_handshake(&mut history, "e", true);
        assert_eq!(complete_handshake(&mut history, "a", false), Plan::Direct);
        assert_eq!(history.start_attempt("b"), Plan::DirectFirst);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_without_a_handshake_put_the_websocket_first_for_an_hour() {
        for (addresses, other_plan) in
            [(["a", "b", "c"], Plan::WebSocketFirst), (["a", "a", "a"], Plan::DirectFirst)]
        {
            let mut history = RouteHistory::new();
            for address in addresses {
                assert_eq!(history.start_attempt(address), Plan::DirectFirst);
                history.record_connection(address, true);
            }
            assert_eq!(complete_handshake(&mut history, "a", false), Plan::WebSocketFirst);
            assert_eq!(history.start_attempt("d"), other_plan);
            tokio::time::advance(2 * HISTORY_LIFETIME).await;
            assert_eq!(history.start_attempt("a"), Plan::DirectFirst);
        }
    }
}
