//! The time that the links of one path need to carry their backlog, by which promise 6 is extended.
//!
//! It follows from the rates and from the events that have to cross each link. What the product
//! really sends does not enter it, so duplicates and retransmissions extend nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::paths::Path;
use super::{DELIVERY_TIMEOUT, Deadline};
use crate::Simulation;
use crate::check::dependencies::is_entitled;
use crate::model::{Body, Event};
use crate::scenario::Node;
use crate::world::{World, count_wire_bytes};

/// Something that passes a limited number of bytes per second.
#[derive(Clone, Copy, PartialEq)]
pub struct RateLimit {
    resource: Resource,
    bytes_per_second: NonZeroU32,
}

#[derive(Clone, Copy, PartialEq)]
enum Resource {
    Uplink(Node),
    Downlink(Node),
    /// What this relay accepts from each device.
    PublishQuota(usize),
}

/// The events that have to cross a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Backlog {
    /// What relays have for this device.
    Download(usize),
    /// The control events among those, which the device needs before it seals.
    ControlDownload(usize),
    /// What this device has to publish.
    Upload(usize),
    /// What this relay receives from its devices, and for them.
    RelayInput(usize),
    /// What this relay sends to its devices, and to the other homes.
    RelayOutput(usize),
}

/// Computes deadlines for one state of a simulation.
pub struct Backlogs<'a> {
    simulation: &'a Simulation,
    /// The paths from relays to each device.
    relay_paths: &'a [Vec<Path>],
    byte_counts: RefCell<BTreeMap<(Backlog, Duration), u64>>,
}

pub fn list_rate_limits(world: &World) -> Vec<RateLimit> {
    let links = world.network.links.iter().flat_map(|(&node, link)| {
        [(Resource::Uplink(node), &link.uplink), (Resource::Downlink(node), &link.downlink)]
            .map(|(resource, direction)| (resource, direction.bytes_per_second))
    });
    let quotas = world.relays.iter().enumerate().filter_map(|(index, relay)| {
        Some((Resource::PublishQuota(index), relay.limits.publish_bytes_per_second?))
    });
    let limits = links.chain(quotas);
    limits.map(|(resource, bytes_per_second)| RateLimit { resource, bytes_per_second }).collect()
}

impl<'a> Backlogs<'a> {
    pub fn new(simulation: &'a Simulation, relay_paths: &'a [Vec<Path>]) -> Self {
        Self { simulation, relay_paths, byte_counts: RefCell::default() }
    }

    /// Returns the deadline for an event that has been available on `path` since `start_time`.
    pub fn get_transfer_deadline(
        &self,
        path: &Path,
        recipient: usize,
        start_time: Duration,
    ) -> Deadline {
        self.extend_deadline(start_time, |resource| match (resource, path.nodes[0]) {
            (Resource::Downlink(Node::Device(device)), _) if device == recipient => {
                Some(Backlog::Download(device))
            }
            (Resource::Uplink(node), Node::Device(source)) if node == path.nodes[0] => {
                Some(Backlog::Upload(source))
            }
            (Resource::PublishQuota(relay), Node::Device(source)) => {
                (path.nodes[1] == Node::Relay(relay)).then_some(Backlog::Upload(source))
            }
            (Resource::Downlink(node @ Node::Relay(relay)), _) => {
                path.nodes[1..].contains(&node).then_some(Backlog::RelayInput(relay))
            }
            (Resource::Uplink(node @ Node::Relay(relay)), _) => {
                path.nodes.contains(&node).then_some(Backlog::RelayOutput(relay))
            }
            _ => None,
        })
    }

    /// Returns the deadline for sealing a draft. Promise 5 makes it wait for control events only.
    pub fn get_seal_deadline(&self, path: &Path, device: usize, start_time: Duration) -> Deadline {
        self.extend_deadline(start_time, |resource| match resource {
            Resource::Downlink(node) if node == Node::Device(device) => {
                Some(Backlog::ControlDownload(device))
            }
            Resource::Uplink(node @ Node::Relay(relay)) => {
                path.nodes.contains(&node).then_some(Backlog::RelayOutput(relay))
            }
            _ => None,
        })
    }

    /// Adds the time that each limit needs for its backlog, but no more than the limit has lasted.
    fn extend_deadline(
        &self,
        start_time: Duration,
        find_backlog: impl Fn(Resource) -> Option<Backlog>,
    ) -> Deadline {
        let (mut extension, mut last_end_time) = (Duration::ZERO, start_time);
        for period in self.simulation.deadlines.rate_limits.iter_from(start_time) {
            if period.start_time > start_time + DELIVERY_TIMEOUT + extension {
                break;
            }
            let Some(backlog) = find_backlog(period.value.resource) else { continue };
            let limit_time = period.start_time.max(start_time);
            let transfer_time = Duration::from_secs(self.count_bytes(backlog, limit_time))
                / period.value.bytes_per_second.get();
            extension += transfer_time.min(period.end_time - limit_time);
            last_end_time = last_end_time.max(period.end_time);
        }
        let time = (start_time + extension).min(last_end_time) + DELIVERY_TIMEOUT;
        Deadline { time, start_time }
    }

    /// Counts the bytes that were waiting at `time` or have been added since.
    fn count_bytes(&self, backlog: Backlog, time: Duration) -> u64 {
        if let Some(&byte_count) = self.byte_counts.borrow().get(&(backlog, time)) {
            return byte_count;
        }
        let events = self.simulation.history.iter_events();
        let byte_count = events
            .map(|event| {
                self.count_copies(backlog, event, time) * count_wire_bytes(event.get_length())
            })
            .sum::<usize>() as u64;
        self.byte_counts.borrow_mut().insert((backlog, time), byte_count);
        byte_count
    }

    fn count_copies(&self, backlog: Backlog, event: &Event, time: Duration) -> usize {
        let iter_devices = |relay| {
            (0..self.relay_paths.len()).filter(move |&device| {
                self.relay_paths[device].iter().any(|path| path.holder == relay)
            })
        };
        let is_uploaded =
            |relay| iter_devices(relay).any(|device| self.needs_upload(device, event, time));
        let count_downloads = |relay| {
            iter_devices(relay).filter(|&device| self.needs_download(device, event, time)).count()
        };
        match backlog {
            Backlog::Download(device) => self.needs_download(device, event, time).into(),
            Backlog::ControlDownload(device) => usize::from(
                matches!(event.body, Body::Control(_)) && self.needs_download(device, event, time),
            ),
            Backlog::Upload(device) => self.needs_upload(device, event, time).into(),
            Backlog::RelayInput(relay) => usize::from(
                !self.was_stored(relay, event, time)
                    && (is_uploaded(relay) || count_downloads(relay) > 0),
            ),
            Backlog::RelayOutput(relay) => {
                count_downloads(relay) + SAVED_RECEIPT_COUNT * usize::from(is_uploaded(relay))
            }
        }
    }

    fn needs_download(&self, device: usize, event: &Event, time: Duration) -> bool {
        let Self { simulation, relay_paths, .. } = self;
        let record = &simulation.records[device];
        let is_addressed = || match event.body {
            Body::Notice { recipient, .. } => recipient == record.author.device,
            _ => {
                simulation.deadlines.members.get(&(device, event.topic, device)).is_some()
                    && is_entitled(simulation, device, event)
            }
        };
        match record.apply_times.get(&event.id) {
            Some(&apply_time) => apply_time > time.max(simulation.seals[&event.id].time),
            None => {
                let mut holders = relay_paths[device].iter().map(|path| path.holder);
                holders.any(|relay| self.was_stored(relay, event, Duration::MAX)) && is_addressed()
            }
        }
    }

    /// An author uploads until the event is saved, and another device only what its relays lack.
    fn needs_upload(&self, device: usize, event: &Event, time: Duration) -> bool {
        let record = &self.simulation.records[device];
        let Some(&apply_time) = record.apply_times.get(&event.id) else { return false };
        let mut holders: Vec<_> = self.relay_paths[device].iter().map(|path| path.holder).collect();
        holders.dedup();
        let count_holders =
            |time| holders.iter().filter(|&&relay| self.was_stored(relay, event, time)).count();
        if event.device == record.author.device {
            return count_holders(time) < SAVED_RECEIPT_COUNT.min(holders.len());
        }
        !matches!(event.body, Body::Notice { .. })
            && count_holders(if apply_time <= time { time } else { Duration::MAX }) == 0
    }

    fn was_stored(&self, relay: usize, event: &Event, time: Duration) -> bool {
        let store_time = self.simulation.deadlines.relay_contents.get_store_time(relay, event.id);
        store_time.is_some_and(|store_time| store_time <= time)
    }
}
