//! The time that the links of one path need to carry their backlog, by which promise 6 is extended.
//!
//! It follows from the rates and from the events that have to cross each link. What the product
//! really sends does not enter it, so duplicates and retransmissions extend nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::paths::Path;
use super::queue::{Arrival, Rates, find_longest_backlog};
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
    /// What this relay sends to its devices, and to the other primary replicas.
    RelayOutput(usize),
}

/// By the backlog and the time from which it counts.
type ArrivalCache = BTreeMap<(Backlog, Duration), Rc<[Arrival]>>;

/// Computes deadlines for one state of a simulation.
pub struct Backlogs<'a> {
    simulation: &'a Simulation,
    /// The paths from relays to each device.
    relay_paths: &'a [Vec<Path>],
    arrivals: RefCell<ArrivalCache>,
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
        Self { simulation, relay_paths, arrivals: RefCell::default() }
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

    /// Adds the longest backlog of each limited resource. Traffic that leaves a link idle between
    /// its events is no backlog, however long it goes on.
    fn extend_deadline(
        &self,
        start_time: Duration,
        find_backlog: impl Fn(Resource) -> Option<Backlog>,
    ) -> Deadline {
        let mut limits: Vec<(Resource, Backlog, Rates)> = Vec::new();
        for period in self.simulation.deadlines.rate_limits.iter_from(start_time) {
            let RateLimit { resource, bytes_per_second } = period.value;
            let Some(backlog) = find_backlog(resource) else { continue };
            let rate = (period.start_time.max(start_time)..period.end_time, bytes_per_second);
            // A change of the rate continues the same queue.
            let previous = limits.iter_mut().find(|(other, _, rates)| {
                *other == resource && rates.last().is_some_and(|last| last.0.end == rate.0.start)
            });
            match previous {
                Some((_, _, rates)) => rates.push(rate),
                None => limits.push((resource, backlog, vec![rate])),
            }
        }
        let (mut time, mut last_end_time) = (start_time + DELIVERY_TIMEOUT, start_time);
        for (_, backlog, rates) in limits {
            let limit_time = rates[0].0.start;
            if limit_time > time {
                break;
            }
            time += find_longest_backlog(&self.list_arrivals(backlog, limit_time), &rates, time);
            last_end_time = last_end_time.max(rates[rates.len() - 1].0.end);
        }
        Deadline { time: time.min(last_end_time.saturating_add(DELIVERY_TIMEOUT)), start_time }
    }

    /// Lists the events that were waiting at `time` or have been added since, in ascending order.
    fn list_arrivals(&self, backlog: Backlog, time: Duration) -> Rc<[Arrival]> {
        let mut arrivals = self.arrivals.borrow_mut();
        let arrivals = arrivals.entry((backlog, time)).or_insert_with(|| {
            let arrivals = self.simulation.history.iter_events().filter_map(|event| {
                let copy_count = self.count_copies(backlog, event, time);
                let byte_count = (copy_count * count_wire_bytes(event.get_length())) as u64;
                (copy_count > 0)
                    .then(|| (self.get_arrival_time(backlog, event).max(time), byte_count))
            });
            let mut arrivals = Vec::from_iter(arrivals);
            arrivals.sort_unstable();
            arrivals.into()
        });
        arrivals.clone()
    }

    /// Returns since when `event` has been at the near end of the link that has `backlog`.
    fn get_arrival_time(&self, backlog: Backlog, event: &Event) -> Duration {
        let Simulation { deadlines, records, seals, world, .. } = self.simulation;
        let time = match backlog {
            Backlog::Upload(device) => records[device].apply_times.get(&event.id).copied(),
            Backlog::RelayInput(_) => None,
            Backlog::Download(_) | Backlog::ControlDownload(_) | Backlog::RelayOutput(_) => (0
                ..world.relays.len())
                .filter_map(|relay| deadlines.relay_contents.get_store_time(relay, event.id))
                .min(),
        };
        time.unwrap_or_else(|| seals[&event.id].time)
    }

    fn count_copies(&self, backlog: Backlog, event: &Event, time: Duration) -> usize {
        let iter_devices = |relay| {
            (0..self.relay_paths.len()).filter(move |&device| {
                self.relay_paths[device].iter().any(|path| path.replica == relay)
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
                let mut replicas = relay_paths[device].iter().map(|path| path.replica);
                replicas.any(|relay| self.was_stored(relay, event, Duration::MAX)) && is_addressed()
            }
        }
    }

    /// An author uploads until the event is saved, and another device only what its relays lack.
    fn needs_upload(&self, device: usize, event: &Event, time: Duration) -> bool {
        let record = &self.simulation.records[device];
        let Some(&apply_time) = record.apply_times.get(&event.id) else { return false };
        let mut replicas: Vec<_> =
            self.relay_paths[device].iter().map(|path| path.replica).collect();
        replicas.dedup();
        let count_replicas =
            |time| replicas.iter().filter(|&&relay| self.was_stored(relay, event, time)).count();
        if event.device == record.author.device {
            return count_replicas(time) < SAVED_RECEIPT_COUNT.min(replicas.len());
        }
        !matches!(event.body, Body::Notice { .. })
            && count_replicas(if apply_time <= time { time } else { Duration::MAX }) == 0
    }

    fn was_stored(&self, relay: usize, event: &Event, time: Duration) -> bool {
        let store_time = self.simulation.deadlines.relay_contents.get_store_time(relay, event.id);
        store_time.is_some_and(|store_time| store_time <= time)
    }
}
