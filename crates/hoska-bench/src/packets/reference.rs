//! One plain TCP connection that carries a device's messages over a copy of its link.
//!
//! It shows the limit of the link, so it knows what no client can: it reconnects at the instant at
//! which an outage ends or a fault breaks the connection, and resumes at the exact byte.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};

use super::switch::Switch;
use crate::clock::{Micros, RunClock};
use crate::report::{ReferenceMeasurements, Transfer};
use crate::scenario::Direction;
use crate::schedule::{DeviceIndex, Schedule, Send};

const BUFFER_LENGTH: usize = 16 << 10;

/// The messages of one direction, as a stream of zeros.
struct Stream {
    /// Each message, and the offset of its end.
    messages: Vec<(Send, u64)>,
    /// Of the first messages.
    arrival_times: Vec<Micros>,
    received_length: u64,
}

pub struct Reference {
    pub switch: Arc<Switch>,
    pub schedule: Arc<Schedule>,
    pub device: DeviceIndex,
    /// The index of the host that has the copy of the device's link.
    pub host: usize,
    /// An address of this process.
    pub server_ip: Ipv4Addr,
}

impl Reference {
    /// Returns the measurements by [`Direction`] once every message has arrived, or the run is over.
    pub async fn run(self, clock: RunClock) -> Result<[ReferenceMeasurements; 2]> {
        let mut streams = Direction::ALL.map(|direction| Stream::new(self.list_sends(direction)));
        for interval in self.list_connections() {
            clock.sleep_until(interval.start).await;
            tokio::select! {
                result = self.transfer_streams(&mut streams, clock) => { result?; break }
                () = clock.sleep_until(interval.end) => {}
            }
        }
        Ok(streams.map(|stream| self.measure_stream(&stream)))
    }

    fn list_sends(&self, direction: Direction) -> Vec<Send> {
        let user = self.schedule.get_device(self.device).user;
        let is_carried = |send: &&Send| {
            (send.device == self.device) == (direction == Direction::Up)
                && self.schedule.find_membership(user, send.group).is_some()
        };
        self.schedule.sends.iter().filter(is_carried).copied().collect()
    }

    /// Lists the intervals between the outages and the faults that break connections.
    fn list_connections(&self) -> Vec<Range<Micros>> {
        let (scenario, device) = (&self.schedule.scenario, self.schedule.get_device(self.device));
        let faults = scenario.timeline.iter().filter(|entry| {
            entry.action.breaks_connections() && entry.action.get_link() == Some(device.link_class)
        });
        let mut gaps: Vec<_> = (faults.map(|entry| entry.get_interval().start))
            .map(|time| time..time)
            .chain(device.outages.iter().map(|outage| outage.interval.clone()))
            .collect();
        gaps.push(scenario.get_drain_end()..Micros::MAX);
        gaps.sort_by_key(|gap| gap.start);
        let (mut connections, mut start) = (Vec::new(), 0);
        for gap in gaps {
            connections.extend(Some(start..gap.start).filter(|interval| !interval.is_empty()));
            start = start.max(gap.end);
        }
        connections
    }

    async fn transfer_streams(&self, [down, up]: &mut [Stream; 2], clock: RunClock) -> Result<()> {
        let listener = TcpListener::bind((self.server_ip, 0)).await?;
        let address: SocketAddr = listener.local_addr()?;
        let namespace = &self.switch.hosts[self.host].namespace;
        let socket = namespace.run_inside(|| Ok(TcpSocket::new_v4()?))?;
        let mut client = socket.connect(address).await?;
        let mut server = listener.accept().await?.0;
        for stream in [&client, &server] {
            stream.set_nodelay(true)?;
            // An abandoned connection must not go on using the link.
            stream.set_zero_linger()?;
        }
        let ((from_server, to_server), (from_client, to_client)) = (client.split(), server.split());
        tokio::try_join!(
            down.transfer(to_client, from_server, clock),
            up.transfer(to_server, from_client, clock)
        )?;
        Ok(())
    }

    fn measure_stream(&self, stream: &Stream) -> ReferenceMeasurements {
        let device = self.schedule.get_device(self.device);
        let arrival_times = stream.arrival_times.iter().copied().map(Some);
        let sends = stream.messages.iter().map(|(send, _)| send);
        let messages = sends.zip(arrival_times.chain(std::iter::repeat(None)));
        let mut measurements = ReferenceMeasurements::default();
        measurements.backlogs.extend(Transfer::measure(
            &self.schedule,
            self.device,
            messages.clone(),
        ));
        for (send, arrival_time) in messages {
            if send.time >= 0 && !device.iter_interruptions().any(|it| send.is_affected_by(&it)) {
                let latency = arrival_time.map(|time| device.count_uptime(send.time..time));
                measurements.latencies.record(latency);
            }
        }
        measurements
    }
}

impl Stream {
    fn new(sends: Vec<Send>) -> Self {
        let messages = sends.into_iter().scan(0, |offset, send| {
            *offset += send.get_link_bytes();
            Some((send, *offset))
        });
        Self { messages: messages.collect(), arrival_times: Vec::new(), received_length: 0 }
    }

    /// Writes each remaining message at its time, and reads until all have arrived.
    async fn transfer(
        &mut self,
        mut writer: impl AsyncWrite + Unpin,
        mut reader: impl AsyncRead + Unpin,
        clock: RunClock,
    ) -> Result<()> {
        let Self { messages, arrival_times, received_length } = self;
        let (mut offset, mut remaining) = (*received_length, &messages[arrival_times.len()..]);
        let write = async {
            while let Some((send, _)) = remaining.first() {
                clock.sleep_until(send.time).await;
                let now = clock.get_time().max(send.time);
                let due;
                (due, remaining) =
                    remaining.split_at(remaining.partition_point(|it| it.0.time <= now));
                let end = due.last().map_or(offset, |&(_, end)| end);
                writer.write_all(&vec![0; (end - offset) as usize]).await?;
                offset = end;
            }
            anyhow::Ok(())
        };
        let read = async {
            let mut buffer = vec![0; BUFFER_LENGTH];
            while arrival_times.len() < messages.len() {
                let length = reader.read(&mut buffer).await?;
                anyhow::ensure!(length > 0, "the reference connection has closed");
                *received_length += length as u64;
                let count = messages.partition_point(|&(_, end)| end <= *received_length);
                arrival_times.resize(count, clock.get_time());
            }
            Ok(())
        };
        tokio::try_join!(write, read).map(drop)
    }
}
