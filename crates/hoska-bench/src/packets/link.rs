//! What a device's link does to each packet. There is no I/O here, and time is an argument.

use std::collections::HashMap;
use std::net::SocketAddrV4;

use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::clock::{Micros, to_micros};
use crate::scenario::{Direction, LinkClass};

/// The fields of an IPv4 packet with TCP or UDP that the network reads.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub kind: PacketKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    /// A TCP segment with the SYN flag.
    Handshake,
    Segment,
    Datagram,
}

/// A change of a link's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// Starts the loss, the rate limits and the counters.
    StartRun,
    StopCounters,
    SetSignal(bool),
    /// While it is set, connections complete their TCP handshake and then stay silent for good.
    SetCaptivePortal(bool),
    DropMappings,
}

/// The traffic of one device between [`LinkEvent::StartRun`] and [`LinkEvent::StopCounters`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// IP bytes by [`Direction`]: all that the device sent, and all that reached it.
    pub bytes: [u64; 2],
    pub longest_silence: Micros,
}

/// Two drop-tail queues with delay and random loss, and a NAT.
pub struct PacketLink {
    class: LinkClass,
    rng: StdRng,
    /// By [`Direction`], the time at which the bottleneck has transmitted its queue.
    idle_times: [Micros; 2],
    is_throttled: bool,
    is_lossy: bool,
    has_signal: bool,
    has_captive_portal: bool,
    /// By the device's and the remote address.
    mappings: HashMap<(SocketAddrV4, SocketAddrV4), Mapping>,
    pub counters: Counters,
    /// `None` while the counters are stopped.
    last_packet_time: Option<Micros>,
}

struct Mapping {
    last_packet_time: Micros,
    is_captured: bool,
}

impl Header {
    pub fn parse(packet: &[u8]) -> Option<Self> {
        let packet = SlicedPacket::from_ip(packet).ok()?;
        let NetSlice::Ipv4(ip) = packet.net? else { return None };
        let (source_port, destination_port, kind) = match packet.transport? {
            TransportSlice::Tcp(tcp) => {
                let kind = if tcp.syn() { PacketKind::Handshake } else { PacketKind::Segment };
                (tcp.source_port(), tcp.destination_port(), kind)
            }
            TransportSlice::Udp(udp) => {
                (udp.source_port(), udp.destination_port(), PacketKind::Datagram)
            }
            _ => return None,
        };
        let source = SocketAddrV4::new(ip.header().source_addr(), source_port);
        let destination = SocketAddrV4::new(ip.header().destination_addr(), destination_port);
        Some(Self { source, destination, kind })
    }
}

impl PacketLink {
    /// Until the run starts, the link has no loss, and its rates apply only if `is_throttled`.
    pub fn new(class: LinkClass, is_throttled: bool, rng: StdRng) -> Self {
        Self {
            class,
            rng,
            idle_times: [Micros::MIN; 2],
            is_throttled,
            is_lossy: false,
            has_signal: true,
            has_captive_portal: false,
            mappings: HashMap::new(),
            counters: Counters::default(),
            last_packet_time: None,
        }
    }

    pub fn handle_event(&mut self, event: LinkEvent, now: Micros) {
        match event {
            LinkEvent::StartRun => {
                (self.is_throttled, self.is_lossy, self.last_packet_time) = (true, true, Some(now));
            }
            LinkEvent::StopCounters => {
                self.count_packet(Direction::Up, 0, now);
                self.last_packet_time = None;
            }
            LinkEvent::SetSignal(has_signal) => self.has_signal = has_signal,
            LinkEvent::SetCaptivePortal(is_set) => {
                self.has_captive_portal = is_set;
                self.mappings.retain(|_, mapping| mapping.is_captured);
            }
            LinkEvent::DropMappings => self.mappings.clear(),
        }
    }

    /// Returns the time at which a packet reaches the other end of the link, unless it is dropped.
    pub fn enqueue_packet(
        &mut self,
        direction: Direction,
        length: usize,
        now: Micros,
    ) -> Option<Micros> {
        if direction == Direction::Up {
            self.count_packet(direction, length, now);
        }
        let (class, idle_time) = (&self.class, &mut self.idle_times[direction as usize]);
        if !self.has_signal || *idle_time > now + to_micros(class.queue_ms / 1e3) {
            return None;
        }
        let seconds = length as f64 / class.get_bytes_per_second(direction);
        *idle_time = now.max(*idle_time) + if self.is_throttled { to_micros(seconds) } else { 0 };
        // A packet that the radio loses has used the bottleneck too.
        let is_lost = self.is_lossy && self.rng.random_bool(class.loss_percent / 100.0);
        let delay_ms = class.round_trip_ms + self.rng.random_range(0.0..=class.jitter_ms);
        (!is_lost).then_some(*idle_time + to_micros(delay_ms / 2e3))
    }

    /// Returns whether a packet that has reached the other end passes on.
    pub fn admit_packet(
        &mut self,
        direction: Direction,
        header: Header,
        length: usize,
        now: Micros,
    ) -> bool {
        let is_admitted = self.has_signal && self.update_mapping(direction, header, now);
        if is_admitted && direction == Direction::Down {
            self.count_packet(direction, length, now);
        }
        is_admitted
    }

    /// Returns whether the NAT passes the packet. It sends no reset for one that it drops.
    fn update_mapping(&mut self, direction: Direction, header: Header, now: Micros) -> bool {
        let key = match direction {
            Direction::Up => (header.source, header.destination),
            Direction::Down => (header.destination, header.source),
        };
        let expiry_time = self.class.nat_timeout_s.map_or(Micros::MIN, |it| now - to_micros(it));
        if self.mappings.get(&key).is_none_or(|mapping| mapping.last_packet_time < expiry_time) {
            if direction == Direction::Down || header.kind == PacketKind::Segment {
                return false;
            }
            let is_captured = self.has_captive_portal;
            self.mappings.insert(key, Mapping { last_packet_time: now, is_captured });
        }
        self.mappings.get_mut(&key).is_some_and(|mapping| {
            mapping.last_packet_time = now;
            !mapping.is_captured || header.kind == PacketKind::Handshake
        })
    }

    fn count_packet(&mut self, direction: Direction, length: usize, now: Micros) {
        if let Some(time) = &mut self.last_packet_time {
            let silence = now - std::mem::replace(time, now);
            self.counters.longest_silence = self.counters.longest_silence.max(silence);
            self.counters.bytes[direction as usize] += length as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use Direction::{Down, Up};
    use PacketKind::{Handshake, Segment};

    use super::*;
    use crate::clock::SECOND;
    use crate::schedule::derive_rng;

    /// Returns a link with a delay of 100 ms, 10,000 bytes/s up and 100,000 bytes/s down.
    fn start_link(fields: &str) -> PacketLink {
        let base = "name = ''\nround_trip_ms = 200\nup_kbit_s = 80\ndown_kbit_s = 800";
        let class = toml::from_str(&format!("{base}\n{fields}")).unwrap();
        let mut link = PacketLink::new(class, true, derive_rng(1, "test", 0));
        link.handle_event(LinkEvent::StartRun, 0);
        link
    }

    fn admit_packet(
        link: &mut PacketLink,
        direction: Direction,
        (port, kind): (u16, PacketKind),
        seconds: Micros,
    ) -> bool {
        let mut addresses = [port, 7400].map(|port| SocketAddrV4::new(Ipv4Addr::LOCALHOST, port));
        addresses.rotate_left(usize::from(direction == Down));
        let header = Header { source: addresses[0], destination: addresses[1], kind };
        link.admit_packet(direction, header, 100, seconds * SECOND)
    }

    #[test]
    fn packets_queue_at_the_rate_of_their_direction_until_the_queue_is_full() {
        let mut link = start_link("queue_ms = 250");
        let arrivals = [(); 4].map(|()| link.enqueue_packet(Up, 1000, 0));
        assert_eq!(arrivals, [Some(200_000), Some(300_000), Some(400_000), None]);
        assert_eq!(link.enqueue_packet(Down, 1000, 0), Some(110_000));
    }

    #[test]
    fn loss_has_its_probability_and_lost_packets_are_counted_as_sent() {
        let mut link = start_link("loss_percent = 5");
        let arrivals = (0..10_000).filter_map(|index| link.enqueue_packet(Up, 10, index * SECOND));
        assert!((9400..9600).contains(&arrivals.count()));
        assert_eq!(link.counters.bytes[Up as usize], 100_000);
    }

    #[test]
    fn idle_mapping_expires_and_only_a_new_connection_passes() {
        let mut link = start_link("nat_timeout_s = 30");
        assert!(admit_packet(&mut link, Up, (1, Handshake), 0));
        assert!(admit_packet(&mut link, Down, (1, Segment), 29));
        assert!(admit_packet(&mut link, Up, (1, Segment), 58));
        assert!(!admit_packet(&mut link, Down, (1, Segment), 89));
        assert!(!admit_packet(&mut link, Up, (1, Segment), 90));
        assert!(admit_packet(&mut link, Up, (2, Handshake), 91));
        link.handle_event(LinkEvent::DropMappings, 92 * SECOND);
        assert!(!admit_packet(&mut link, Up, (2, Segment), 92));
    }

    #[test]
    fn connection_through_a_captive_portal_opens_and_stays_silent() {
        let mut link = start_link("");
        assert!(admit_packet(&mut link, Up, (1, Handshake), 0));
        link.handle_event(LinkEvent::SetCaptivePortal(true), 0);
        assert!(!admit_packet(&mut link, Up, (1, Segment), 1));
        assert!(admit_packet(&mut link, Up, (2, Handshake), 1));
        assert!(admit_packet(&mut link, Down, (2, Handshake), 1));
        link.handle_event(LinkEvent::SetCaptivePortal(false), 2 * SECOND);
        assert!(!admit_packet(&mut link, Up, (2, Segment), 3));
        assert!(admit_packet(&mut link, Up, (3, Handshake), 3));
        assert!(admit_packet(&mut link, Up, (3, Segment), 3));
    }

    #[test]
    fn connection_survives_a_loss_of_signal_which_counts_as_silence() {
        let mut link = start_link("");
        assert!(admit_packet(&mut link, Up, (1, Handshake), 0));
        link.handle_event(LinkEvent::SetSignal(false), 0);
        assert!(!admit_packet(&mut link, Down, (1, Segment), 1));
        link.handle_event(LinkEvent::SetSignal(true), 5 * SECOND);
        assert!(admit_packet(&mut link, Down, (1, Segment), 6));
        link.handle_event(LinkEvent::StopCounters, 7 * SECOND);
        assert!(admit_packet(&mut link, Down, (1, Segment), 20));
        assert_eq!(link.counters.bytes[Down as usize], 100);
        assert_eq!(link.counters.longest_silence, 6 * SECOND);
    }
}
