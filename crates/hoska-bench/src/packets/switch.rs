//! Forwards IP packets between the TUN devices of all hosts, through their links.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::Result;
use tokio::sync::mpsc;
use tokio_tun::Tun;

use super::link::{Header, LinkEvent, PacketLink};
use super::namespace::{MTU, Namespace};
use crate::clock::{Micros, RunClock, get_time, sleep_until};
use crate::scenario::{Direction, TimelineEntry};

/// A host's index is the last two bytes of its address.
pub const MAX_HOST_COUNT: usize = 1 << 16;
/// The most packets in one direction of a link, queued or in flight.
const MAX_PACKET_COUNT: usize = 1 << 16;

type QueuedPacket = (Micros, Header, Vec<u8>);

/// The properties of a host before it exists.
pub struct HostPlan {
    pub namespace: Namespace,
    /// Partitions do not affect a host without a region.
    pub region: Option<u32>,
    /// A host without a link is connected to the switch directly.
    pub link: Option<PacketLink>,
}

pub struct Host {
    pub namespace: Namespace,
    region: Option<u32>,
    interface: Tun,
    address: Mutex<Ipv4Addr>,
    link: Option<Mutex<PacketLink>>,
    /// By [`Direction`].
    queues: [mpsc::Sender<QueuedPacket>; 2],
}

pub struct Switch {
    pub hosts: Vec<Host>,
    /// Partitions start once this is set.
    pub clock: OnceLock<RunClock>,
    timeline: Vec<TimelineEntry>,
    congestion_control: String,
}

impl Switch {
    /// Creates the hosts' interfaces, and forwards their packets until the runtime stops.
    pub fn start(
        plans: Vec<HostPlan>,
        timeline: Vec<TimelineEntry>,
        congestion_control: String,
    ) -> Result<Arc<Self>> {
        let (mut hosts, mut receivers) = (Vec::new(), Vec::new());
        for (index, HostPlan { namespace, region, link }) in plans.into_iter().enumerate() {
            let (interface, address) = (namespace.create_interface()?, get_first_address(index));
            namespace.set_address(address, &congestion_control)?;
            let queues = Direction::ALL.map(|direction| {
                let (sender, receiver) = mpsc::channel(MAX_PACKET_COUNT);
                receivers.push((index, direction, receiver));
                sender
            });
            let (address, link) = (Mutex::new(address), link.map(Mutex::new));
            hosts.push(Host { namespace, region, interface, address, link, queues });
        }
        let switch = Arc::new(Self { hosts, clock: OnceLock::new(), timeline, congestion_control });
        for index in 0..switch.hosts.len() {
            tokio::spawn(switch.clone().read_packets(index));
        }
        for (index, direction, receiver) in receivers {
            tokio::spawn(switch.clone().release_packets(index, direction, receiver));
        }
        Ok(switch)
    }

    /// Gives a host another address. Packets to the old one are dropped.
    pub fn change_address(&self, index: usize) -> Result<()> {
        let host = &self.hosts[index];
        let mut octets = lock(&host.address).octets();
        octets[1] = octets[1].wrapping_add(1);
        *lock(&host.address) = octets.into();
        host.handle_event(LinkEvent::DropMappings);
        tokio::task::block_in_place(|| {
            host.namespace.set_address(octets.into(), &self.congestion_control)
        })
    }

    async fn read_packets(self: Arc<Self>, index: usize) {
        let (host, mut buffer) = (&self.hosts[index], [0; MTU]);
        while let Ok(length) = host.interface.recv(&mut buffer).await {
            let packet = &buffer[..length];
            let Some(header) = Header::parse(packet) else { continue };
            if !host.enqueue_packet(Direction::Up, header, packet) {
                self.route_packet(host, header, packet);
            }
        }
    }

    /// Passes on the packets of one direction of a link, in order and each at its time of arrival.
    async fn release_packets(
        self: Arc<Self>,
        index: usize,
        direction: Direction,
        mut queue: mpsc::Receiver<QueuedPacket>,
    ) {
        let host = &self.hosts[index];
        let Some(link) = &host.link else { return };
        while let Some((arrival_time, header, packet)) = queue.recv().await {
            sleep_until(arrival_time).await;
            if lock(link).admit_packet(direction, header, packet.len(), get_time()) {
                match direction {
                    Direction::Up => self.route_packet(host, header, &packet),
                    Direction::Down => host.deliver_packet(&packet),
                }
            }
        }
    }

    fn route_packet(&self, source: &Host, header: Header, packet: &[u8]) {
        let address = *header.destination.ip();
        if let Some(host) = self.hosts.get(address.to_bits() as usize % MAX_HOST_COUNT)
            && *lock(&host.address) == address
            && !self.is_partitioned(source, host)
            && !host.enqueue_packet(Direction::Down, header, packet)
        {
            host.deliver_packet(packet);
        }
    }

    fn is_partitioned(&self, source: &Host, destination: &Host) -> bool {
        let (Some(clock), Some(source), Some(destination)) =
            (self.clock.get(), source.region, destination.region)
        else {
            return false;
        };
        self.timeline.iter().any(|entry| {
            entry.action.drops_packets(source, destination)
                && entry.get_interval().contains(&clock.get_time())
        })
    }
}

impl Host {
    pub fn lock_link(&self) -> Option<MutexGuard<'_, PacketLink>> {
        self.link.as_ref().map(lock)
    }

    pub fn handle_event(&self, event: LinkEvent) {
        if let Some(mut link) = self.lock_link() {
            link.handle_event(event, get_time());
        }
    }

    /// Gives a packet to the host's link. Returns false if it has none.
    fn enqueue_packet(&self, direction: Direction, header: Header, packet: &[u8]) -> bool {
        let Some(mut link) = self.lock_link() else { return false };
        if let Some(time) = link.enqueue_packet(direction, packet.len(), get_time()) {
            // A full queue drops the packet, as a router's does.
            let _ = self.queues[direction as usize].try_send((time, header, packet.to_vec()));
        }
        true
    }

    fn deliver_packet(&self, packet: &[u8]) {
        // A TUN device never blocks a write, and fails one only while it is down.
        let _ = self.interface.try_send(packet);
    }
}

/// Returns the address that host `index` has until [`Switch::change_address`].
pub fn get_first_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(10, 1, 0, 0).to_bits() + index as u32)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
