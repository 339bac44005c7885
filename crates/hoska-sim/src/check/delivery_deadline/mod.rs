//! Promise 6. Each pair of an event and a recipient has its own deadline: ten seconds after some
//! path began to offer the event, plus the time that the links of that path need for their backlog.
//!
//! A fault restarts only the paths that it interrupts. A late delivery is recorded and the run
//! continues, so that it hides no other violation. `docs/testing.md` lists the exemptions.

mod backlog;
mod membership;
mod paths;
mod periods;
mod queue;
mod recipient;
mod report;
mod start_times;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use self::backlog::{Backlogs, RateLimit, list_rate_limits};
use self::membership::find_group;
use self::paths::Topology;
use self::periods::Periods;
use self::recipient::{Recipient, find_completion_time, is_promised};
use self::report::{Fault, describe_late_delivery, list_faults};
pub use self::report::{LateDeliveries, LateDelivery};
use self::start_times::StartTimes;
use self::storage::RelayContents;
use crate::Simulation;
use crate::model::{Body, Event, Id, Notice};
use crate::scenario::{Node, Step};

pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Between steps, changes of reachability are noticed within this time.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

/// A replay prints the deliveries that are closer to their deadlines.
const MIN_SLACK: Duration = Duration::from_secs(3);

/// Something that a device has to obtain or produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Event(Id),
    /// The secret of a key event that has no wrap for the device.
    ContentKey(Id),
    /// The key that decrypts this control event.
    ControlKey(Id),
    /// The sealed form of the message with this index.
    Draft(usize),
}

/// Ordered by `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Deadline {
    time: Duration,
    start_time: Duration,
}

/// The state of the checker.
#[derive(Default)]
pub struct Deadlines {
    topology: Topology,
    relay_contents: RelayContents,
    rate_limits: Periods<RateLimit>,
    faults: Periods<Fault>,
    /// A recipient, a group, and a device that is live in it by the events that the recipient can reach.
    members: StartTimes<(usize, Id, usize)>,
    /// In the order of sealing.
    event_ids: Vec<Id>,
    /// By group, in the order of sealing.
    control_ids: BTreeMap<Id, Vec<Id>>,
    /// The IDs of invitations and of the keys that they name, by recipient and group.
    invitations: BTreeMap<(Id, Id), Vec<(Id, Id)>>,
    /// The index of the send call of each message.
    call_indexes: BTreeMap<Id, usize>,
    /// By device and message, the drafts that have a path to a relay, and no deadline.
    blocked_drafts: Vec<(usize, usize)>,
    /// By device and message, when the latest deadline of a draft started, or it was last blocked.
    ready_times: BTreeMap<(usize, usize), Duration>,
    /// By device, for the reachable items that it lacks.
    open_deadlines: BTreeMap<(usize, Item), Deadline>,
    /// The last deadlines of items that devices have obtained.
    past_deadlines: BTreeMap<(usize, Item), Deadline>,
    late_deliveries: BTreeMap<(usize, Item), LateDelivery>,
    /// Whether a step or a feed entry may have changed a deadline since the last update.
    is_stale: bool,
    next_update_time: Duration,
}

impl Deadline {
    fn start_at(start_time: Duration) -> Self {
        Self { time: start_time + DELIVERY_TIMEOUT, start_time }
    }
}

impl Deadlines {
    /// Registers a newly sealed event. A message has the `call_index` of its send call.
    pub fn add_event(&mut self, event: &Event, call_index: Option<usize>) {
        self.event_ids.push(event.id);
        self.relay_contents.add_event(event);
        self.call_indexes.extend(call_index.map(|index| (event.id, index)));
        match event.body {
            Body::Control(_) => self.control_ids.entry(event.topic).or_default().push(event.id),
            Body::Notice { recipient, notice: Notice::Invitation { group, key } } => {
                self.invitations.entry((recipient, group)).or_default().push((event.id, key));
            }
            _ => {}
        }
    }

    /// Returns whether the log of `relay` has an intact record of `id`.
    pub fn is_stored(&self, relay: usize, id: Id) -> bool {
        self.find_store_time(relay, id).is_some()
    }

    /// Returns since when the log of `relay` has had an intact record of `id`.
    pub fn find_store_time(&self, relay: usize, id: Id) -> Option<Duration> {
        self.relay_contents.get_store_time(relay, id)
    }

    /// Returns whether the draft of the message `index` has no deadline, although `device` is connected.
    pub fn is_blocked(&self, device: usize, index: usize) -> bool {
        self.blocked_drafts.contains(&(device, index))
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    /// Records a fault that has no duration. All but a corrupt log end the connections of `node`.
    pub fn record_instant_fault(&mut self, node: Node, step: &Step, now: Duration) {
        if !matches!(step, Step::CorruptLog(_)) {
            self.topology.interrupt(node);
        }
        if !matches!(step, Step::SetRelayLimits(..)) {
            self.faults
                .add_instant(Fault { node: Some(node), description: format!("{step:?}") }, now);
        }
    }

    /// Returns when [`update_deadlines`] must next run.
    pub fn get_next_update_time(&self) -> Duration {
        self.next_update_time
    }

    pub fn find_late_deliveries(&self) -> Option<LateDeliveries> {
        let worst = self.late_deliveries.values().max_by_key(|delivery| delivery.lateness)?;
        let items = self.late_deliveries.keys();
        let draft_count = items.filter(|(_, item)| matches!(item, Item::Draft(_))).count();
        Some(LateDeliveries {
            count: self.late_deliveries.len(),
            draft_count,
            worst: worst.clone(),
        })
    }
}

/// Returns whether any device lacks something that is promised to it.
pub fn has_open_deadlines(simulation: &Simulation) -> bool {
    let mut items = simulation.deadlines.open_deadlines.keys();
    items.any(|&(device, item)| is_promised(simulation, device, item))
}

/// Records that a fault has removed `damaged_ids` from the log of `relay`.
pub fn record_damage(simulation: &mut Simulation, relay: usize, damaged_ids: &[Id]) {
    let Simulation { deadlines, world, history, .. } = simulation;
    deadlines.relay_contents.remove_lost_events(relay, &world.relays[relay], history, damaged_ids);
}

/// Records the deliveries that are late, and computes the deadlines for the current state.
pub fn update_deadlines(simulation: &mut Simulation) {
    let now = simulation.get_time();
    check_open_deadlines(simulation);
    let Simulation { deadlines, world, history, .. } = simulation;
    deadlines.next_update_time = now + UPDATE_INTERVAL;
    let is_stale = std::mem::take(&mut deadlines.is_stale)
        | deadlines.topology.update(world)
        | deadlines.relay_contents.update(&world.relays, history, now);
    if is_stale {
        deadlines.rate_limits.update(list_rate_limits(world), now);
        deadlines.faults.update(list_faults(world), now);
        compute_deadlines(simulation);
    }
}

fn check_open_deadlines(simulation: &mut Simulation) {
    let now = simulation.get_time();
    let mut open_deadlines = std::mem::take(&mut simulation.deadlines.open_deadlines);
    open_deadlines.retain(|&(device, item), &mut deadline| {
        let completion_time = find_completion_time(simulation, device, item);
        let publication_time = find_invitation_time(simulation, item).unwrap_or_default();
        let due_time = deadline.time.max(publication_time + DELIVERY_TIMEOUT);
        let lateness = completion_time.unwrap_or(now).saturating_sub(due_time);
        if !lateness.is_zero() && is_promised(simulation, device, item) {
            let previous = simulation.deadlines.late_deliveries.remove(&(device, item));
            let mut delivery = match previous {
                Some(previous)
                    if previous.deadline == deadline.time || previous.lateness >= lateness =>
                {
                    previous
                }
                _ => describe_late_delivery(simulation, device, item, deadline),
            };
            if lateness >= delivery.lateness {
                (delivery.lateness, delivery.is_complete) = (lateness, completion_time.is_some());
            }
            simulation.deadlines.late_deliveries.insert((device, item), delivery);
        }
        if let Some(time) = completion_time {
            if time + MIN_SLACK > deadline.time {
                simulation.world.trace.print(time, || {
                    format!("device {device} has little slack for {item:?}: {deadline:.1?}")
                });
            }
            let has_backlog = deadline.time > deadline.start_time + DELIVERY_TIMEOUT;
            simulation.summary.count("deadlines checked", 1);
            simulation.summary.count("deadlines extended by a backlog", has_backlog.into());
            if let Item::Draft(_) = item {
                let delay = time.saturating_sub(deadline.start_time).as_secs();
                simulation.summary.count("drafts queued on a connected device", 1);
                simulation
                    .summary
                    .count("drafts queued there for 1 s or more", (delay >= 1).into());
                simulation
                    .summary
                    .count("drafts queued there for 3 s or more", (delay >= 3).into());
            }
            simulation.deadlines.past_deadlines.insert((device, item), deadline);
        }
        completion_time.is_none()
    });
    simulation.deadlines.open_deadlines = open_deadlines;
}

/// Returns when a relay first had `item`, if that is an invitation. Until then, it is due only as a
/// dependency of its group's events.
fn find_invitation_time(simulation: &Simulation, item: Item) -> Option<Duration> {
    let Item::Event(id) = item else { return None };
    let Body::Notice { notice: Notice::Invitation { .. }, .. } =
        simulation.history.find_event(id)?.body
    else {
        return None;
    };
    (0..simulation.world.relays.len())
        .filter_map(|relay| simulation.deadlines.find_store_time(relay, id))
        .min()
}

fn compute_deadlines(simulation: &mut Simulation) {
    let (devices, now) = (0..simulation.records.len(), simulation.get_time());
    let Deadlines { topology, control_ids, .. } = &simulation.deadlines;
    let relay_count = simulation.world.relays.len();
    let relay_paths: Vec<_> =
        devices.clone().map(|device| topology.list_relay_paths(device, relay_count)).collect();
    let (mut recipients, mut members) = (Vec::new(), Vec::new());
    for device in devices.clone().filter(|&device| !relay_paths[device].is_empty()) {
        let mut paths = relay_paths[device].clone();
        for source in devices.clone().filter(|&source| source != device) {
            paths.extend(topology.list_device_paths(
                source,
                &relay_paths[source],
                &relay_paths[device],
            ));
        }
        let groups: BTreeMap<_, _> = control_ids
            .iter()
            .filter_map(|(&topic, ids)| Some((topic, find_group(simulation, device, &paths, ids)?)))
            .collect();
        for (&topic, group) in &groups {
            members.extend(group.members.iter().map(|&member| (device, topic, member)));
        }
        recipients.push((device, paths, groups));
    }
    let Deadlines { blocked_drafts, ready_times, .. } = &mut simulation.deadlines;
    ready_times.extend(blocked_drafts.drain(..).map(|draft| (draft, now)));
    simulation.deadlines.members.update(members, now);

    let backlogs = &Backlogs::new(simulation, &relay_paths);
    let mut open_deadlines = BTreeMap::new();
    for &(device, ref paths, ref groups) in &recipients {
        let recipient =
            Recipient { simulation, backlogs, device, paths, groups, deadlines: BTreeMap::new() };
        let deadlines = recipient.compute_deadlines().into_iter();
        open_deadlines
            .extend(deadlines.filter_map(|(item, deadline)| Some(((device, item), deadline?))));
    }
    let Simulation { deadlines, records, .. } = simulation;
    for &(device, ..) in &recipients {
        for index in records[device].iter_drafts() {
            match open_deadlines.get(&(device, Item::Draft(index))) {
                Some(deadline) => {
                    _ = deadlines.ready_times.insert((device, index), deadline.start_time)
                }
                None => deadlines.blocked_drafts.push((device, index)),
            }
        }
    }
    deadlines.open_deadlines = open_deadlines;
}
