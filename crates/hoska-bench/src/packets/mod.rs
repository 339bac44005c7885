//! A network of packets: every device and relay has a network namespace and uses the kernel's TCP,
//! and this process forwards the packets between their TUN devices. It needs no `netem`.

mod link;
mod namespace;
mod reference;
mod switch;

use std::net::Ipv4Addr;
use std::os::fd::RawFd;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tokio::task::JoinHandle;

pub use namespace::{join_parent_namespace, unshare_network};

use crate::clock::{Micros, RunClock, to_micros};
use crate::node::ServerAddress;
use crate::report::Measurements;
use crate::scenario::{Action, Direction, Packets};
use crate::schedule::{DeviceIndex, OutageKind, Schedule, derive_rng};
use link::{LinkEvent, PacketLink};
use namespace::Namespace;
use reference::Reference;
use switch::{HostPlan, MAX_HOST_COUNT, Switch, get_first_address};

/// The hosts are this process, the relays, the devices and the references, in that order.
const FIRST_RELAY_HOST: usize = 1;
const RELAY_PORT: u16 = 7400;

#[derive(Clone)]
pub struct PacketNetwork {
    switch: Arc<Switch>,
    schedule: Arc<Schedule>,
    /// The devices that have a reference.
    reference_devices: Arc<[DeviceIndex]>,
}

#[derive(Clone, Copy)]
enum Step {
    Link(LinkEvent),
    ChangeAddress,
}

impl PacketNetwork {
    /// Creates the hosts. Every thread of this process must descend from [`unshare_network`].
    pub fn create(schedule: Arc<Schedule>, options: &Packets) -> Result<Self> {
        let scenario = &schedule.scenario;
        let get_class = |device| scenario.links.get(schedule.get_device(device).link_class);
        let create_link = |device, is_reference: bool| {
            let purpose = if is_reference { "reference" } else { "link" };
            let rng = derive_rng(scenario.seed, purpose, u64::from(device));
            let mut class = get_class(device)?.clone();
            // A reference has no heartbeat that would keep its mapping.
            class.nat_timeout_s.take_if(|_| is_reference);
            // The history stands for hours of traffic, which a slow link would take hours to carry.
            Some(PacketLink::new(class, scenario.history.is_none(), rng))
        };
        let devices = 0..schedule.devices.len() as DeviceIndex;
        let reference_devices: Arc<[_]> = (devices.clone())
            .filter(|&device| get_class(device).is_some_and(|class| class.tcp_reference))
            .collect();
        let relays = 0..scenario.get_total_relay_count() as u32;
        let hosts: Vec<_> = (relays.map(|relay| (Some(scenario.get_region(relay)), None)))
            .chain(devices.map(|device| {
                let region = scenario.get_region(schedule.get_device(device).user);
                (Some(region), create_link(device, false))
            }))
            .chain(reference_devices.iter().map(|&device| (None, create_link(device, true))))
            .collect();
        ensure!(hosts.len() < MAX_HOST_COUNT, "packets supports fewer than {MAX_HOST_COUNT} hosts");
        let namespace = Namespace::open_current()?;
        let mut plans = vec![HostPlan { namespace, region: None, link: None }];
        for (region, link) in hosts {
            plans.push(HostPlan { namespace: Namespace::create()?, region, link });
        }
        let congestion_control = options.congestion_control.clone();
        let switch = Switch::start(plans, scenario.timeline.clone(), congestion_control)?;
        Ok(Self { switch, schedule, reference_devices })
    }

    pub fn list_relay_addresses(&self) -> Vec<ServerAddress> {
        let build_address = |relay| ServerAddress {
            host: get_first_address(FIRST_RELAY_HOST + relay).to_string(),
            listen_address: (Ipv4Addr::UNSPECIFIED, RELAY_PORT).into(),
            second_port: RELAY_PORT + 1,
        };
        (0..self.schedule.scenario.get_total_relay_count()).map(build_address).collect()
    }

    pub fn get_relay_namespace(&self, relay: usize) -> RawFd {
        self.switch.hosts[FIRST_RELAY_HOST + relay].namespace.get_descriptor()
    }

    pub fn get_device_namespace(&self, device: DeviceIndex) -> RawFd {
        self.switch.hosts[self.get_device_host(device)].namespace.get_descriptor()
    }

    fn get_device_host(&self, device: DeviceIndex) -> usize {
        FIRST_RELAY_HOST + self.schedule.scenario.get_total_relay_count() + device as usize
    }

    fn get_first_reference_host(&self) -> usize {
        self.switch.hosts.len() - self.reference_devices.len()
    }

    /// Starts the links' faults and the references. The task ends after `duration_s`, once the
    /// references are complete or `drain_s` is over.
    pub fn start_run(&self, clock: RunClock) -> JoinHandle<Result<Measurements>> {
        self.switch.clock.get_or_init(|| clock);
        let network = self.clone();
        tokio::spawn(async move {
            let (faults, measurements) = (network.run_steps(clock), network.measure_links(clock));
            // Faults go on while devices drain, which can end after the measurements.
            tokio::pin!(measurements);
            let mut faults = tokio::spawn(faults);
            tokio::select! {
                biased;
                result = &mut faults => { result??; measurements.await }
                result = &mut measurements => result,
            }
        })
    }

    fn run_steps(&self, clock: RunClock) -> impl Future<Output = Result<()>> + use<> {
        let devices = 0..self.schedule.devices.len() as DeviceIndex;
        let mut steps: Vec<_> = (FIRST_RELAY_HOST..self.switch.hosts.len())
            .map(|host| (0, host, Step::Link(LinkEvent::StartRun)))
            .chain(devices.flat_map(|device| {
                let (host, steps) = (self.get_device_host(device), self.plan_steps(device));
                steps.into_iter().map(move |(time, step)| (time, host, step))
            }))
            .collect();
        steps.sort_by_key(|&(time, ..)| time);
        let switch = self.switch.clone();
        async move {
            for (time, host, step) in steps {
                clock.sleep_until(time).await;
                match step {
                    Step::Link(event) => switch.hosts[host].handle_event(event),
                    Step::ChangeAddress => switch.change_address(host)?,
                }
            }
            Ok(())
        }
    }

    fn plan_steps(&self, device: DeviceIndex) -> Vec<(Micros, Step)> {
        let (device, mut steps) = (self.schedule.get_device(device), Vec::new());
        for outage in &device.outages {
            let [first, last] = match outage.kind {
                OutageKind::NoSignal => [false, true].map(LinkEvent::SetSignal),
                OutageKind::CaptivePortal => [true, false].map(LinkEvent::SetCaptivePortal),
                _ => continue,
            };
            steps.push((outage.interval.start, Step::Link(first)));
            steps.push((outage.interval.end, Step::Link(last)));
        }
        for entry in &self.schedule.scenario.timeline {
            let step = match entry.action {
                Action::DropNatMappings { .. } => Step::Link(LinkEvent::DropMappings),
                Action::ChangeAddresses { .. } => Step::ChangeAddress,
                _ => continue,
            };
            if entry.action.get_link() == Some(device.link_class) {
                steps.push((entry.get_interval().start, step));
            }
        }
        steps
    }

    async fn measure_links(&self, clock: RunClock) -> Result<Measurements> {
        let devices = self.reference_devices.iter().zip(self.get_first_reference_host()..);
        let references = devices.map(|(&device, host)| {
            let (switch, schedule) = (self.switch.clone(), self.schedule.clone());
            Reference { switch, schedule, device, host, server_ip: get_first_address(0) }.run(clock)
        });
        let (references, mut measurements) =
            tokio::join!(try_join_all(references), self.count_traffic(clock));
        for (&device, results) in self.reference_devices.iter().zip(references?) {
            let class = self.schedule.get_device(device).link_class;
            for (direction, result) in Direction::ALL.into_iter().zip(results) {
                measurements.links.references.entry((class, direction)).or_default().merge(result);
            }
        }
        Ok(measurements)
    }

    async fn count_traffic(&self, clock: RunClock) -> Measurements {
        clock.sleep_until(to_micros(self.schedule.scenario.duration_s)).await;
        let mut measurements = Measurements::default();
        for (index, device) in (0..).zip(&self.schedule.devices) {
            let host = &self.switch.hosts[self.get_device_host(index)];
            host.handle_event(LinkEvent::StopCounters);
            if let Some(link) = host.lock_link() {
                let traffic = measurements.links.traffic.entry(device.link_class).or_default();
                traffic.add_device(link.counters.bytes, link.counters.longest_silence);
            }
        }
        measurements
    }
}
