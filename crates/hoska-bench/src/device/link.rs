//! Emulates a device's link inside its process: delay, jitter, bandwidth and dead zones.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};

use bytes::{Bytes, BytesMut};
use hoska_device::{ConnectFuture, Connector, Stream};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::clock::{Micros, get_time, sleep_until, to_micros};
use crate::scenario::Scenario;

/// Data is released in segments that take at most this long to transmit, or one packet.
const SEGMENT_TIME: Micros = 2000;
const PACKET_LENGTH: usize = 1400;
const MAX_SEGMENT_LENGTH: usize = 64 << 10;
/// The depth of the queue ahead of the bottleneck. Beyond it the sender sees backpressure.
const MAX_QUEUE_TIME: Micros = 100_000;
const MAX_SEGMENTS_IN_FLIGHT: usize = 4096;

/// The properties of a link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkProfile {
    round_trip: Micros,
    jitter: Micros,
    pub down_bytes_per_second: f64,
    pub up_bytes_per_second: f64,
}

/// A link that all connections of a device share.
pub struct Link {
    down: Direction,
    up: Direction,
    is_up: watch::Sender<bool>,
}

/// Opens a device's connections through its link.
pub struct LinkConnector {
    pub link: Arc<Link>,
    /// Runs the link. The device's own runtime stands still during a commit, and a link does not.
    pub runtime: Handle,
}

struct Direction {
    delay: Micros,
    jitter: Micros,
    bytes_per_second: f64,
    /// The time at which the bottleneck has transmitted everything that is queued.
    idle_time: AtomicI64,
    is_throttled: AtomicBool,
    byte_count: AtomicU64,
}

impl LinkProfile {
    const UNSHAPED: Self = Self {
        round_trip: 0,
        jitter: 0,
        down_bytes_per_second: f64::INFINITY,
        up_bytes_per_second: f64::INFINITY,
    };

    /// Returns the link of the devices in `link_class`.
    pub fn get(scenario: &Scenario, link_class: usize) -> Self {
        let Some(class) = scenario.links.get(link_class) else { return Self::UNSHAPED };
        Self {
            round_trip: to_micros(class.round_trip_ms / 1e3),
            jitter: to_micros(class.jitter_ms / 1e3),
            down_bytes_per_second: class.down_kbit_s * 125.0,
            up_bytes_per_second: class.up_kbit_s * 125.0,
        }
    }
}

impl Connector for LinkConnector {
    fn connect(&self, address: &str) -> ConnectFuture {
        // Unlike a bare task, a set aborts the attempt when the device gives up on it.
        let mut attempt = tokio::task::JoinSet::new();
        attempt.spawn_on(self.link.clone().connect(address.to_owned()), &self.runtime);
        Box::pin(async move {
            let stream = attempt.join_next().await.ok_or(io::ErrorKind::Interrupted)???;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }
}

impl Link {
    pub fn new(profile: LinkProfile) -> Arc<Self> {
        let build_direction = |bytes_per_second| Direction {
            delay: profile.round_trip / 2,
            jitter: profile.jitter / 2,
            bytes_per_second,
            idle_time: AtomicI64::new(0),
            is_throttled: AtomicBool::new(true),
            byte_count: AtomicU64::new(0),
        };
        Arc::new(Self {
            down: build_direction(profile.down_bytes_per_second),
            up: build_direction(profile.up_bytes_per_second),
            is_up: watch::Sender::new(true),
        })
    }

    /// Taking the link down closes its connections and makes new ones wait.
    pub fn set_up(&self, is_up: bool) {
        self.is_up.send_replace(is_up);
    }

    /// Lifts or restores the bandwidth limits. The delays stay.
    pub fn set_throttled(&self, is_throttled: bool) {
        for direction in [&self.down, &self.up] {
            direction.is_throttled.store(is_throttled, Ordering::Relaxed);
        }
    }

    pub fn is_up(&self) -> bool {
        *self.is_up.borrow()
    }

    /// Returns the bytes received since the last call.
    pub fn take_received_bytes(&self) -> u64 {
        self.down.byte_count.swap(0, Ordering::Relaxed)
    }

    /// Opens a TCP connection through the link.
    async fn connect(self: Arc<Self>, address: String) -> io::Result<DuplexStream> {
        let mut is_up = self.is_up.subscribe();
        is_up.wait_for(|&is_up| is_up).await.map_err(io::Error::other)?;
        // The TCP handshake takes one round trip.
        sleep_until(get_time() + self.up.delay + self.down.delay).await;
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (device_end, link_end) = tokio::io::duplex(MAX_SEGMENT_LENGTH);
        tokio::spawn(async move {
            let (from_relay, to_relay) = socket.split();
            let (from_device, to_device) = tokio::io::split(link_end);
            // Dropping the streams tells both ends that the connection is gone.
            tokio::select! {
                _ = self.down.forward(from_relay, to_device) => {}
                _ = self.up.forward(from_device, to_relay) => {}
                _ = is_up.wait_for(|&is_up| !is_up) => {}
            }
        });
        Ok(device_end)
    }
}

impl Direction {
    /// Copies `source` to `destination` in order, each segment at its time of arrival.
    async fn forward(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (sender, mut in_flight) = mpsc::channel::<(Micros, Bytes)>(MAX_SEGMENTS_IN_FLIGHT);
        let segment_length = ((self.bytes_per_second * SEGMENT_TIME as f64 / 1e6) as usize)
            .clamp(PACKET_LENGTH, MAX_SEGMENT_LENGTH);
        let transmit = async move {
            let mut buffer = BytesMut::with_capacity(segment_length);
            while (&mut source).take(segment_length as u64).read_buf(&mut buffer).await? > 0 {
                let sent_time = self.reserve_bottleneck(buffer.len());
                let arrival = sent_time + self.delay + rand::rng().random_range(0..=self.jitter);
                let segment = Bytes::copy_from_slice(&buffer);
                buffer.clear();
                sender.send((arrival, segment)).await.map_err(io::Error::other)?;
                sleep_until(sent_time - MAX_QUEUE_TIME).await;
            }
            Ok(())
        };
        let deliver = async {
            while let Some((arrival, segment)) = in_flight.recv().await {
                sleep_until(arrival).await;
                destination.write_all(&segment).await?;
            }
            io::Result::Ok(())
        };
        tokio::try_join!(transmit, deliver).map(drop)
    }

    /// Queues `length` bytes, and returns the time at which their transmission ends.
    fn reserve_bottleneck(&self, length: usize) -> Micros {
        self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        let is_throttled = self.is_throttled.load(Ordering::Relaxed);
        let duration =
            if is_throttled { to_micros(length as f64 / self.bytes_per_second) } else { 0 };
        self.idle_time.fetch_max(get_time(), Ordering::Relaxed);
        self.idle_time.fetch_add(duration, Ordering::Relaxed) + duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn jitter_keeps_the_bytes_in_order() {
        let profile =
            LinkProfile { jitter: 4000, down_bytes_per_second: 5e5, ..LinkProfile::UNSHAPED };
        let link = Link::new(profile);
        let sent: Vec<u8> = (0..20_000_u32).map(|index| (index % 251) as u8).collect();
        let mut received = Vec::new();
        link.down.forward(&sent[..], &mut received).await.unwrap();
        assert_eq!((received, link.take_received_bytes()), (sent, 20_000));
    }

    #[test]
    fn connections_share_the_bandwidth() {
        let link = Link::new(LinkProfile { up_bytes_per_second: 1.0, ..LinkProfile::UNSHAPED });
        let first_end = link.up.reserve_bottleneck(1000);
        assert_eq!(link.up.reserve_bottleneck(500) - first_end, to_micros(500.0));
    }
}
