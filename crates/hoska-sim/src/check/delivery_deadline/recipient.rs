//! The deadlines of one device. Each is the earliest over its paths, and no earlier than those of
//! its dependencies. `None` stands for unreachable.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_device::Limits;
use hoska_device::model::{Change, OperationState};
use hoska_wire::placement::{Placement, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{EventId, Topic};

use super::backlog::Backlogs;
use super::membership::Group;
use super::paths::Path;
use super::{Deadline, Item};
use crate::Simulation;
use crate::check::dependencies::is_entitled;
use crate::model::{Body, Event, Id, Notice, NoticeItem};
use crate::scenario::Node;
use crate::simulation::Record;

pub struct Recipient<'a> {
    pub simulation: &'a Simulation,
    pub backlogs: &'a Backlogs<'a>,
    pub device: usize,
    pub paths: &'a [Path],
    /// The groups in which the device is live.
    pub groups: &'a BTreeMap<Id, Group>,
    /// What has been computed so far, of the items that the device lacks.
    pub deadlines: BTreeMap<Item, Option<Deadline>>,
}

/// Returns when `device` obtained `item`, if it has.
pub fn find_completion_time(
    simulation: &Simulation,
    device: usize,
    item: Item,
) -> Option<Duration> {
    let record = &simulation.records[device];
    match item {
        Item::Event(id) | Item::ControlKey(id) => record.apply_times.get(&id).copied(),
        Item::ContentKey(key)
            if simulation.history.get_view(key).roster.contains(&record.author) =>
        {
            record.apply_times.get(&key).copied()
        }
        Item::ContentKey(key) => record.first_read_times.get(&key).copied(),
        Item::Draft(index) => {
            let is_queued =
                matches!(record.operations.get(&index), Some((_, OperationState::Queued)));
            let call = &simulation.sends[index];
            (!is_queued)
                .then(|| call.events.last().map_or(call.time, |id| simulation.seals[id].time))
        }
    }
}

/// Returns since when `device` has been allowed to seal the draft of the message `index`.
fn get_ready_time(simulation: &Simulation, device: usize, index: usize) -> Duration {
    let ready_time = simulation.deadlines.ready_times.get(&(device, index)).copied();
    simulation.sends[index].time.max(ready_time.unwrap_or_default())
}

/// Returns whether promise 6 covers `item` itself, and not only as a dependency.
pub fn is_promised(simulation: &Simulation, device: usize, item: Item) -> bool {
    let record = &simulation.records[device];
    let Item::Event(id) = item else {
        let Item::Draft(index) = item else { return false };
        let (history, topic) = (&simulation.history, simulation.sends[index].group);
        // A dropped user is no member, and promise 5 forbids sealing for a removed one.
        return !record.is_dropped(history, topic)
            && record.list_reverted_users(history, topic).is_empty();
    };
    simulation.history.find_event(id).is_some_and(|event| match &event.body {
        // Any one invitation lets a device find a group, so an author need not publish each. The
        // group's events depend on the earliest, published or not.
        Body::Notice { recipient, notice: Notice::Invitation { .. } } => {
            let mut relays = 0..simulation.world.relays.len();
            *recipient == record.author.device
                && relays.any(|relay| simulation.deadlines.is_stored(relay, id))
        }
        // Logs, labels and sibling secrets depend on the link notice.
        Body::Notice { recipient, notice } => {
            *recipient == record.author.device
                && (record.has_user
                    || !matches!(
                        notice,
                        Notice::UserLog(_)
                            | Notice::DeviceLabels { .. }
                            | Notice::Extension(NoticeItem::SiblingSecrets { .. })
                    ))
        }
        _ => is_entitled(simulation, device, event),
    })
}

impl<'a> Recipient<'a> {
    /// Returns the deadlines of everything that the device lacks.
    pub fn compute_deadlines(mut self) -> BTreeMap<Item, Option<Deadline>> {
        let Self { simulation, device, .. } = self;
        let record = self.get_record();
        // In this order dependencies come first, which bounds the recursion.
        let events = simulation.deadlines.event_ids.iter().filter(|&&id| !record.is_settled(id));
        let items = events.map(|&id| Item::Event(id)).chain(record.iter_drafts().map(Item::Draft));
        for item in items.filter(|&item| is_promised(simulation, device, item)) {
            self.get_deadline(item);
        }
        self.deadlines
    }

    fn get_record(&self) -> &'a Record {
        &self.simulation.records[self.device]
    }

    fn get_deadline(&mut self, item: Item) -> Option<Deadline> {
        if let Some(deadline) = self.find_past_deadline(item) {
            return Some(deadline);
        }
        if let Some(&deadline) = self.deadlines.get(&item) {
            return deadline;
        }
        let find_event = |id| self.simulation.history.find_event(id);
        let deadline = match item {
            Item::Event(id) => self.compute_event_deadline(find_event(id)?),
            Item::ContentKey(id) | Item::ControlKey(id) => {
                self.compute_share_deadline(item, find_event(id)?.topic)
            }
            Item::Draft(index) => self.compute_draft_deadline(index),
        };
        self.deadlines.insert(item, deadline);
        deadline
    }

    /// Returns what an item that the device has contributes to the deadlines of its dependents.
    fn find_past_deadline(&self, item: Item) -> Option<Deadline> {
        let latest = Deadline::start_at(find_completion_time(self.simulation, self.device, item)?);
        let past_deadline = self.simulation.deadlines.past_deadlines.get(&(self.device, item));
        Some(past_deadline.map_or(latest, |&deadline| deadline.min(latest)))
    }

    fn compute_event_deadline(&mut self, event: &Event) -> Option<Deadline> {
        let mut deadline = self.compute_transfer_deadline(event)?;
        let is_readable = is_entitled(self.simulation, self.device, event);
        // An opaque event needs only its key event.
        for &id in event.dependencies.iter().filter(|&&id| is_readable || event.key == Some(id)) {
            deadline = deadline.max(self.get_deadline(Item::Event(id))?);
        }
        let key_deadline = match event.body {
            Body::Notice { .. } => return Some(deadline),
            Body::Message { .. } if !is_readable => deadline,
            Body::Message { key, .. } if self.groups[&event.topic].readable_keys.contains(&key) => {
                deadline
            }
            Body::Message { key, .. } => self.get_deadline(Item::ContentKey(key))?,
            Body::Control(_) => self.compute_control_key_deadline(event)?,
        };
        Some(deadline.max(key_deadline).max(self.compute_invitation_deadline(event.topic)?))
    }

    /// A control event is readable with its own key, with a later key event, or with a key share.
    fn compute_control_key_deadline(&mut self, event: &Event) -> Option<Deadline> {
        let history = &self.simulation.history;
        let key_deadline = self.compute_key_deadline(event.topic, |key| {
            event.key == Some(key) || history.get_control(key).past.contains(&event.id)
        });
        key_deadline.into_iter().chain(self.get_deadline(Item::ControlKey(event.id))).min()
    }

    /// Returns the deadline for receiving any selected key event that has a wrap for the device.
    fn compute_key_deadline(
        &self,
        topic: Id,
        is_selected: impl Fn(Id) -> bool,
    ) -> Option<Deadline> {
        let keys = self.groups.get(&topic)?.readable_keys.iter().filter(|&&key| is_selected(key));
        let deadlines = keys.filter_map(|&key| {
            let event = self.simulation.history.find_event(key)?;
            self.find_past_deadline(Item::Event(key))
                .or_else(|| self.compute_transfer_deadline(event))
        });
        deadlines.min()
    }

    /// A device that does not know that it is live depends on an invitation, if one was sent.
    fn compute_invitation_deadline(&mut self, topic: Id) -> Option<Deadline> {
        let (simulation, record) = (self.simulation, self.get_record());
        let invitations = simulation.deadlines.invitations.get(&(record.author.device, topic));
        let mut invitations = invitations
            .into_iter()
            .flatten()
            .filter(|(_, key)| !record.is_applied(*key))
            .peekable();
        let is_aware = || {
            record.control_events.get(&topic).is_some_and(|events| {
                simulation.history.evaluate_view(events).roster.contains(&record.author)
            })
        };
        if invitations.peek().is_none() || is_aware() {
            return Some(Deadline::default());
        }
        invitations.filter_map(|&(id, _)| self.get_deadline(Item::Event(id))).min()
    }

    /// Only a member can share a key, and promise 5 forbids it once it knows of a revocation, and
    /// forbids a secret from a removal until a readmission.
    fn compute_share_deadline(&self, key: Item, topic: Id) -> Option<Deadline> {
        let (simulation, author) = (self.simulation, self.get_record().author);
        let deadline = self.compute_earliest_deadline(None, |node| {
            let Node::Device(source) = node else { return None };
            let record = &simulation.records[source];
            let mut time = find_completion_time(simulation, source, key)
                .filter(|_| !record.revoked_devices.contains(&author.device))?;
            if let Item::ContentKey(_) = key {
                time = time.max(record.find_readmission_time(
                    &simulation.history,
                    topic,
                    author.user,
                )?);
            }
            Some(time.max(self.find_join_time(topic, source)?))
        })?;
        Some(deadline.max(self.compute_key_deadline(topic, |_| true)?))
    }

    /// A saved exclusion binds a draft, which therefore depends on each exclusion that the device can
    /// receive, and can open only with the help of a member.
    fn compute_draft_deadline(&mut self, index: usize) -> Option<Deadline> {
        let (simulation, record) = (self.simulation, self.get_record());
        let (history, control_ids) = (&simulation.history, &simulation.deadlines.control_ids);
        let call = &simulation.sends[index];
        let view = history.evaluate_view(record.control_events.get(&call.group)?);
        // Only a member can admit a device that is not live.
        let is_from_member = |path: &Path| matches!(path.nodes[0], Node::Device(source) if view.roster.contains(&simulation.records[source].author) && !simulation.records[source].is_cut_off());
        if (view.is_held && !self.can_get_evidence(call.group))
            || !(view.roster.contains(&record.author) || self.paths.iter().any(is_from_member))
        {
            return None;
        }
        let mut deadline =
            self.compute_seal_deadline(get_ready_time(simulation, self.device, index))?;
        let ids = control_ids.get(&call.group).into_iter().flatten();
        for event in ids.filter_map(|&id| history.find_event(id)) {
            if history.is_hidden_exclusion(event, record.author) && self.can_receive(event) {
                deadline = deadline.max(self.get_deadline(Item::Event(event.id))?);
            }
        }
        Some(deadline)
    }

    /// Returns whether the device reaches a read quorum of the replicas of `group`, and of its inbox,
    /// whose members also reach each other.
    fn can_get_evidence(&self, group: Id) -> bool {
        let Simulation { world, history, .. } = self.simulation;
        let has_quorum = |topic: Id| {
            let placement =
                Placement::new(&world.operator.directory, get_partition(&Topic(topic.0)));
            let paths = self.paths.iter().filter(|path| {
                path.nodes.len() == 1
                    && placement.replicas().contains(&world.relays[path.replica].id)
            });
            let nodes = Vec::from_iter(paths.map(|path| path.nodes[0]));
            // Among three replicas, two suffice while the third does not respond.
            let quorum = match placement.replicas().len() {
                6 => 4,
                4 | 5 => 3,
                count => count.min(2),
            };
            nodes.len() >= quorum
                && nodes
                    .iter()
                    .all(|&from| nodes.iter().all(|&to| world.network.is_reachable(from, to)))
        };
        has_quorum(group) && has_quorum(history.get_inbox(self.get_record().author))
    }

    /// Returns whether the device or a relay that it reaches has `event`.
    fn can_receive(&self, event: &Event) -> bool {
        let record = self.get_record();
        record.is_applied(event.id)
            || record.received_ids.contains(&event.id)
            || self
                .paths
                .iter()
                .any(|path| self.simulation.deadlines.is_stored(path.replica, event.id))
    }

    fn compute_seal_deadline(&self, call_time: Duration) -> Option<Deadline> {
        let paths = self.paths.iter().filter(|path| matches!(path.nodes[0], Node::Relay(_)));
        let get_deadline = |path: &Path| {
            self.backlogs.get_seal_deadline(path, self.device, path.start_time.max(call_time))
        };
        paths.map(get_deadline).min()
    }

    /// Returns the deadline for receiving the bytes of `event`.
    fn compute_transfer_deadline(&self, event: &Event) -> Option<Deadline> {
        let join_time = match event.body {
            Body::Notice { .. } => Duration::ZERO,
            _ => self.find_join_time(event.topic, self.device)?,
        };
        if self.has_expired(event) {
            return None;
        }
        let may_be_deleted = self.has_outlived_retention(event);
        self.compute_earliest_deadline(Some(event), |node| {
            let time = match node {
                _ if may_be_deleted && !self.is_retained(node, event) => None,
                Node::Relay(relay) => {
                    self.simulation.deadlines.relay_contents.get_store_time(relay, event.id)
                }
                Node::Device(source) => self.find_supply_time(source, event),
            };
            Some(time?.max(join_time))
        })
    }

    /// `find_source_time` returns since when a node has had the item.
    fn compute_earliest_deadline(
        &self,
        event: Option<&Event>,
        find_source_time: impl Fn(Node) -> Option<Duration>,
    ) -> Option<Deadline> {
        let Self { simulation, .. } = self;
        // A relay that has discarded an event keeps claiming to have it, so it is still dishonest.
        let is_discarded = |path: &Path| {
            simulation.world.relays[path.replica].has_discarded
                && matches!(path.nodes[0], Node::Device(_))
                && event.is_some_and(|event| {
                    simulation.seals[&event.id].time <= simulation.discard_end_time
                })
        };
        let deadlines = self
            .paths
            .chunk_by(|left, right| left.nodes[0] == right.nodes[0])
            .filter_map(|paths| {
                let source_time = find_source_time(paths[0].nodes[0])?;
                let get_deadline = |path: &Path| {
                    self.backlogs.get_transfer_deadline(
                        path,
                        self.device,
                        path.start_time.max(source_time),
                    )
                };
                paths.iter().filter(|path| !is_discarded(path)).map(get_deadline).min()
            });
        deadlines.min()
    }

    /// Returns since when `source` has been a member that has `event`, or its author before it is saved.
    fn find_supply_time(&self, source: usize, event: &Event) -> Option<Duration> {
        let Self { simulation, .. } = self;
        let record = &simulation.records[source];
        let mut time = *record.apply_times.get(&event.id)?;
        // The deadline of a message starts with that of its draft, however late it is sealed.
        if let Some(&index) = simulation.deadlines.call_indexes.get(&event.id)
            && simulation.sends[index].device == source
            && time == simulation.seals[&event.id].time
        {
            time = time.min(get_ready_time(simulation, source, index));
        }
        match self.find_join_time(event.topic, source) {
            Some(join_time) => Some(time.max(join_time)),
            None => self.is_publishing(record, event).then_some(time),
        }
    }

    fn is_publishing(&self, source: &Record, event: &Event) -> bool {
        let Self { simulation, .. } = self;
        let acknowledgers = simulation.world.relays.iter().enumerate().filter(|(index, relay)| {
            relay.has_discarded
                || relay.damaged_ids.contains(&event.id)
                || simulation.deadlines.relay_contents.get_store_time(*index, event.id).is_some()
        });
        let author = self.get_record().author;
        let is_permitted = || match event.body {
            // The sender may have found the revocation, and then must not publish the invitation.
            Body::Notice { notice: Notice::Invitation { .. }, .. } => {
                !simulation.history.was_ever_cut_off(author)
            }
            Body::Notice { .. } => true,
            _ => !source.is_cut_off(),
        };
        event.device == source.author.device
            && acknowledgers.count() < SAVED_RECEIPT_COUNT
            && is_permitted()
    }

    /// Returns since when `member` has been live in `topic`, by the events that the device can reach.
    fn find_join_time(&self, topic: Id, member: usize) -> Option<Duration> {
        self.simulation.deadlines.members.get(&(self.device, topic, member))
    }

    /// Returns whether `node` is a relay that has not deleted `event`. The product's answer can only
    /// add a deadline to those that follow from the promise.
    fn is_retained(&self, node: Node, event: &Event) -> bool {
        let Node::Relay(relay) = node else { return false };
        let core = self.simulation.world.relays[relay].get_core();
        core.is_some_and(|core| core.is_indexed(Topic(event.topic.0), EventId(event.id.0)))
    }

    /// Returns whether relays may have deleted the message `event`, which members then do not supply:
    /// it and a key that replaces its own were stored a period ago, and so was every stored reply.
    fn has_outlived_retention(&self, event: &Event) -> bool {
        let Simulation { deadlines, history, world, .. } = self.simulation;
        let period = world.operator.directory.retention_seconds;
        let (Some(period), &Body::Message { key, .. }) = (period, &event.body) else {
            return false;
        };
        let find_store_time = |id: Id| {
            let relays = 0..world.relays.len();
            relays.filter_map(|relay| deadlines.relay_contents.get_store_time(relay, id)).min()
        };
        let cutoff = self.simulation.get_time().saturating_sub(Duration::from_secs(period.into()));
        let is_old = |id: Id| find_store_time(id).is_some_and(|time| time < cutoff);
        let replaces_key = |&id: &Id| {
            let is_key = history.find_event(id).is_some_and(|it| it.key.is_none());
            is_key && id != key && history.get_control(id).past.contains(&key) && is_old(id)
        };
        let events = deadlines.event_ids.iter().filter_map(|&id| history.find_event(id));
        let mut stored_replies = events
            .filter(|it| it.dependencies.contains(&event.id) && find_store_time(it.id).is_some());
        is_old(event.id)
            && deadlines.control_ids[&event.topic].iter().any(replaces_key)
            && stored_replies.all(|reply| self.has_outlived_retention(reply))
    }

    /// A scenario that shortens the orphan lifetime tells the device to stop requesting an event.
    fn has_expired(&self, event: &Event) -> bool {
        let lifetime = self.simulation.limits.orphan_lifetime;
        lifetime < Limits::default().orphan_lifetime
            && self.simulation.seals[&event.id].time + lifetime <= self.simulation.get_time()
            && (self.get_record().feed.iter())
                .any(|entry| entry.change == Change::Expired && entry.event_id.0 == event.id.0)
    }
}
