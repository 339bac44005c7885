//! Emulates a device's link inside its process: delay, jitter, bandwidth and dead zones.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hoska_device::{ConnectFuture, Connector, Stream, TcpConnector};
use rustix::net::{Shutdown, shutdown};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, copy};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::activity::{Activity, TimestampingReader};
use super::gate::GatedReader;
use super::shaping::{Direction, ShapedReader, TIMER_SLACK};
use super::timer::Precision;
use crate::clock::{Micros, RunClock, get_time, sleep_until, to_micros};
use crate::scenario::{self, Scenario};

const SOCKET_BUFFER_LENGTH: usize = 128 << 10;
const MIN_POLLED_BYTES_PER_SECOND: f64 = 1e6;

/// The properties of a link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkProfile {
    down_delay: Micros,
    up_delay: Micros,
    jitter: Micros,
    down_bytes_per_second: f64,
    up_bytes_per_second: f64,
}

/// A relay's address, and a time in which a partition hides it from the device.
pub type Separation = (String, Range<Micros>);

/// A link that all connections of a device share.
#[derive(Clone)]
pub struct Link {
    /// The packets are shaped outside the process, so the link only disconnects and counts.
    has_packets: bool,
    round_trip: Micros,
    precision: Precision,
    /// The device polls a fast downlink without delay itself, so a delivery wakes no other thread.
    /// Any other downlink would stand still during a commit if it did.
    is_downlink_polled: bool,
    down: Arc<Direction>,
    up: Arc<Direction>,
    is_up: watch::Sender<bool>,
    /// In the time of the machine.
    separations: Arc<OnceLock<Vec<Separation>>>,
    /// Runs the link, which must go on while the device's own runtime waits for a commit.
    runtime: Handle,
    /// By the index of the relay.
    relay_addresses: Arc<[String]>,
    pub activity: Activity,
}

impl LinkProfile {
    /// Returns the link of the devices in `link_class`.
    ///
    /// The shortest one-way delay of the scenario is moved from every downlink to every uplink.
    /// That changes no round trip and no delay between two devices, and on the shortest links it
    /// saves a timer for each delivery.
    pub fn get(scenario: &Scenario, link_class: usize) -> Self {
        let delays = scenario.links.iter().map(|class| to_micros(class.round_trip_ms / 2e3));
        let shift = delays.clone().min().unwrap_or(0);
        let (Some(class), Some(delay)) =
            (scenario.links.get(link_class), delays.clone().nth(link_class))
        else {
            let (down_bytes_per_second, up_bytes_per_second) = (f64::INFINITY, f64::INFINITY);
            return Self {
                down_delay: 0,
                up_delay: 0,
                jitter: 0,
                down_bytes_per_second,
                up_bytes_per_second,
            };
        };
        Self {
            down_delay: delay - shift,
            // Makes up for the most by which the downlink can be early.
            up_delay: delay + shift + TIMER_SLACK,
            jitter: to_micros(class.jitter_ms / 2e3),
            down_bytes_per_second: class.get_bytes_per_second(scenario::Direction::Down),
            up_bytes_per_second: class.get_bytes_per_second(scenario::Direction::Up),
        }
    }
}

impl Connector for Link {
    fn connect(&self, address: &str) -> ConnectFuture {
        Box::pin(self.clone().open_stream(address.to_owned()))
    }
}

impl Link {
    /// Creates a link that runs on the current runtime.
    pub fn new(
        profile: LinkProfile,
        has_packets: bool,
        precision: Precision,
        relay_addresses: Arc<[String]>,
    ) -> Self {
        Self {
            has_packets,
            precision,
            round_trip: profile.down_delay + profile.up_delay,
            is_downlink_polled: profile.down_delay == 0
                && profile.down_bytes_per_second >= MIN_POLLED_BYTES_PER_SECOND,
            down: Direction::new(profile.down_delay, profile.jitter, profile.down_bytes_per_second),
            up: Direction::new(profile.up_delay, profile.jitter, profile.up_bytes_per_second),
            is_up: watch::Sender::new(true),
            separations: Arc::default(),
            runtime: Handle::current(),
            relay_addresses,
            activity: Activity::default(),
        }
    }

    /// Taking the link down closes its connections and makes new ones wait.
    pub fn set_up(&self, is_up: bool) {
        self.is_up.send_replace(is_up);
    }

    pub fn is_up(&self) -> bool {
        *self.is_up.borrow()
    }

    /// Makes connection attempts to each address wait during its interval. A relay's proxy stops
    /// established connections, but learns who is connecting only when the handshake is over.
    pub fn schedule_separations(&self, separations: &[Separation], clock: RunClock) {
        let convert = |(address, interval): &Separation| {
            (address.clone(), clock.origin + interval.start..clock.origin + interval.end)
        };
        self.separations.get_or_init(|| separations.iter().map(convert).collect());
    }

    /// Lifts or restores the bandwidth limits.
    pub fn set_throttled(&self, is_throttled: bool) {
        self.down.set_throttled(is_throttled);
        self.up.set_throttled(is_throttled);
    }

    /// Returns the bytes received since the last call.
    pub fn take_received_bytes(&self) -> u64 {
        self.down.take_byte_count()
    }

    async fn open_stream(self, address: String) -> io::Result<Box<dyn Stream>> {
        self.is_up.subscribe().wait_for(|&is_up| is_up).await.map_err(io::Error::other)?;
        if self.has_packets {
            // The production connector, so that its socket options are measured.
            let (reader, writer) = tokio::io::split(TcpConnector.connect(&address).await?);
            let reader =
                GatedReader::new(reader, self.down, self.is_up.subscribe(), &self.activity);
            return Ok(Box::new(tokio::io::join(reader, writer)));
        }
        for (hidden_address, interval) in self.separations.get().into_iter().flatten() {
            if *hidden_address == address && interval.contains(&get_time()) {
                sleep_until(interval.end).await;
            }
        }
        // The TCP handshake takes one round trip.
        sleep_until(get_time() + self.round_trip).await;
        let relay = (0..).zip(&*self.relay_addresses).find(|it| *it.1 == address).map(|it| it.0);
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (device_end, link_end) = tokio::io::duplex(SOCKET_BUFFER_LENGTH);
        let runtime = self.runtime.clone();
        if self.is_downlink_polled {
            let (from_relay, to_relay) = socket.into_split();
            let from_relay = TimestampingReader::new(from_relay, relay, &self.activity)?;
            let downlink = ShapedReader::new(from_relay, self.down.clone(), self.precision)?;
            runtime.spawn(self.run_uplink(link_end, to_relay));
            return Ok(Box::new(tokio::io::join(downlink, device_end)));
        }
        let socket = socket.into_std()?;
        runtime.spawn(async move {
            let (from_relay, to_relay) = TcpStream::from_std(socket)?.into_split();
            let from_relay = TimestampingReader::new(from_relay, relay, &self.activity)?;
            let (from_device, mut to_device) = tokio::io::split(link_end);
            let mut downlink = ShapedReader::new(from_relay, self.down.clone(), self.precision)?;
            // Dropping the streams tells both ends that the connection is gone.
            tokio::select! {
                result = self.run_uplink(from_device, to_relay) => result,
                result = copy(&mut downlink, &mut to_device) => result.map(drop),
            }
        });
        Ok(Box::new(device_end))
    }

    async fn run_uplink(
        self,
        from_device: impl AsyncRead + Unpin,
        mut to_relay: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (mut uplink, mut is_up) =
            (ShapedReader::new(from_device, self.up, self.precision)?, self.is_up.subscribe());
        tokio::select! {
            _ = copy(&mut uplink, &mut to_relay) => {}
            _ = is_up.wait_for(|&is_up| !is_up) => {}
        }
        // Tells both ends that the connection is gone.
        Ok(shutdown(to_relay.as_ref(), Shutdown::Both)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::parse_scenario;

    #[test]
    fn delay_between_two_devices_is_half_the_sum_of_their_round_trips() {
        let format_link = |round_trip_ms| {
            format!(
                "{{name='', share=1, round_trip_ms={round_trip_ms}, down_kbit_s=1, up_kbit_s=1}}"
            )
        };
        let links = format!("links=[{}, {}]", format_link(300), format_link(40));
        let scenario = parse_scenario(&[&links]).unwrap();
        for (sender, recipient, expected) in [(0, 0, 300), (0, 1, 170), (1, 0, 170), (1, 1, 40)] {
            let [sender, recipient] = [sender, recipient].map(|it| LinkProfile::get(&scenario, it));
            assert_eq!(sender.up_delay + recipient.down_delay - TIMER_SLACK, expected * 1000);
        }
    }
}
