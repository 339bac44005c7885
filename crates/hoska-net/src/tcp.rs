//! TCP sockets that work on IPv4-only, IPv6-only and dual-stack networks.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lru::LruCache;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::resolver::MAX_HOST_COUNT;
pub use crate::resolver::resolve_address;

/// The Connection Attempt Delay of RFC 8305, section 5.
pub(crate) const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

static FAMILY_HISTORY: LazyLock<Mutex<FamilyHistory>> =
    LazyLock::new(|| Mutex::new(FamilyHistory::new()));

/// Avoids an address family that passes TCP's handshake and nothing else. A completed TLS handshake
/// restores the resolver's order, because its small packets also pass a path with a broken MTU.
struct FamilyHistory {
    /// The dual-stack hosts whose latest connection has no TLS handshake, and whether it used IPv6.
    failures: LruCache<String, bool>,
    /// The latest of any host. It stands in for those without one, because the fault is usually local.
    last_failure: Option<bool>,
}

impl FamilyHistory {
    fn new() -> Self {
        Self { failures: LruCache::sparse(MAX_HOST_COUNT), last_failure: None }
    }

    /// Returns whether to try IPv6 first, or `None` for the resolver's order.
    fn select_ipv6(&self, address: &str) -> Option<bool> {
        self.failures.peek(address).copied().or(self.last_failure).map(|is_ipv6| !is_ipv6)
    }

    fn record_connection(&mut self, address: &str, is_ipv6: bool) {
        self.failures.put(address.to_owned(), is_ipv6);
        self.last_failure = Some(is_ipv6);
    }

    fn record_handshake(&mut self, address: &str) {
        if self.failures.pop(address).is_some() {
            self.last_failure = None;
        }
    }
}

/// Connects to `address`, which has the form `host:port`, and disables Nagle's algorithm.
///
/// The host's addresses are raced as in RFC 8305, so one that drops packets costs 250 ms.
/// Until [`record_handshake`], the next call starts with the other address family.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut addresses = resolve_address(address).await?;
    let is_dual_stack = addresses.iter().any(|it| it.is_ipv6() != addresses[0].is_ipv6());
    if let Some(is_ipv6) = FAMILY_HISTORY.lock().select_ipv6(address) {
        addresses.sort_by_key(|it| it.is_ipv6() != is_ipv6);
    }
    let stream = race_attempts(interleave_families(addresses), TcpStream::connect).await?;
    if is_dual_stack {
        FAMILY_HISTORY.lock().record_connection(address, stream.peer_addr()?.is_ipv6());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Records that a TLS handshake has completed on the latest connection to `address`.
pub fn record_handshake(address: &str) {
    FAMILY_HISTORY.lock().record_handshake(address);
}

/// Listens on `address`. An unspecified address of either family means every interface in both,
/// unless the host has no IPv6. Call it inside a tokio runtime.
pub fn listen(mut address: SocketAddr, queue_length: i32) -> io::Result<TcpListener> {
    let socket = match Socket::new(Domain::IPV6, Type::STREAM, None) {
        Ok(socket) if address.ip().is_unspecified() => {
            socket.set_only_v6(false)?;
            address.set_ip(Ipv6Addr::UNSPECIFIED.into());
            socket
        }
        _ => Socket::new(Domain::for_address(address), Type::STREAM, None)?,
    };
    #[cfg(unix)]
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(queue_length)?;
    TcpListener::from_std(socket.into())
}

/// Alternates between the families, starting with that of the resolver's first address.
fn interleave_families(addresses: Vec<SocketAddr>) -> VecDeque<SocketAddr> {
    let is_first_ipv6 = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let (mut first, mut second): (VecDeque<_>, VecDeque<_>) =
        addresses.into_iter().partition(|address| address.is_ipv6() == is_first_ipv6);
    let mut interleaved = VecDeque::new();
    while !first.is_empty() || !second.is_empty() {
        interleaved.extend(first.pop_front().into_iter().chain(second.pop_front()));
    }
    interleaved
}

/// Starts an attempt after each failure and after each [`ATTEMPT_DELAY`], until one succeeds.
async fn race_attempts<T, F: Future<Output = io::Result<T>>>(
    mut addresses: VecDeque<SocketAddr>,
    start_attempt: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "host has no address");
    loop {
        attempts.extend(addresses.pop_front().map(&start_attempt));
        let delay = if addresses.is_empty() { Duration::MAX } else { ATTEMPT_DELAY };
        match tokio::time::timeout(delay, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Races three IPv6 addresses and one IPv4 address. An attempt takes the time and has the result
    /// that its family's argument gives.
    async fn race_families(
        ipv6: (Duration, bool),
        ipv4: (Duration, bool),
    ) -> (io::Result<SocketAddr>, Duration) {
        let addresses = ["[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1", "192.0.2.1:1"];
        let addresses = addresses.iter().map(|address| address.parse().unwrap()).collect();
        let start = Instant::now();
        let result = race_attempts(interleave_families(addresses), async |address| {
            let (duration, is_accepted) = if address.is_ipv6() { ipv6 } else { ipv4 };
            sleep(duration).await;
            is_accepted.then_some(address).ok_or(io::ErrorKind::ConnectionRefused.into())
        })
        .await;
        (result, start.elapsed())
    }

    const DROPS_PACKETS: (Duration, bool) = (Duration::from_secs(120), false);
    const REFUSES: (Duration, bool) = (Duration::ZERO, false);
    const ACCEPTS: (Duration, bool) = (Duration::ZERO, true);

    #[tokio::test(start_paused = true)]
    async fn family_that_drops_packets_costs_one_attempt_delay() {
        let (result, elapsed) = race_families(DROPS_PACKETS, ACCEPTS).await;
        assert_eq!((result.unwrap().is_ipv4(), elapsed), (true, ATTEMPT_DELAY));
    }

    #[tokio::test(start_paused = true)]
    async fn family_that_refuses_costs_no_delay() {
        let (result, elapsed) = race_families(REFUSES, ACCEPTS).await;
        assert_eq!((result.unwrap().is_ipv4(), elapsed), (true, Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_attempt_continues_beside_later_ones() {
        let round_trip = Duration::from_secs(2);
        let (result, elapsed) = race_families((round_trip, true), DROPS_PACKETS).await;
        assert_eq!((result.unwrap().is_ipv6(), elapsed), (true, round_trip));
    }

    #[tokio::test(start_paused = true)]
    async fn error_is_returned_after_every_attempt_has_failed() {
        let (result, _) = race_families(REFUSES, REFUSES).await;
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn family_changes_until_a_handshake_completes() {
        let mut history = FamilyHistory::new();
        assert_eq!(history.select_ipv6("a:1"), None);
        history.record_connection("a:1", true);
        assert_eq!(["a:1", "b:1"].map(|it| history.select_ipv6(it)), [Some(false); 2]);
        history.record_connection("a:1", false);
        history.record_connection("b:1", true);
        assert_eq!(["a:1", "b:1"].map(|it| history.select_ipv6(it)), [Some(true), Some(false)]);
        history.record_handshake("a:1");
        let selections = ["a:1", "b:1", "c:1"].map(|it| history.select_ipv6(it));
        assert_eq!(selections, [None, Some(false), None]);
    }

    #[tokio::test]
    async fn unspecified_address_accepts_both_families() {
        let listener = listen((Ipv4Addr::UNSPECIFIED, 0).into(), 8).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
            let has_family = std::net::TcpListener::bind((host, 0)).is_ok();
            let result = connect(&SocketAddr::new(host, port).to_string()).await;
            assert_eq!(result.is_ok(), has_family, "{host}");
        }
    }
}
