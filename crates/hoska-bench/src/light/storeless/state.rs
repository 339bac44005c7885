//! What a storeless client remembers: which events it has, its drafts and its uploads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hoska_device::sync::store::{Changes, MAX_SYNC_AGE, SyncStore, SyncTime, UploadPosition};
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Network, ShortId, Topic};

use super::catalog::{Catalog, EventLocation};
use crate::clock::{Micros, get_time};
use crate::light::Notification;
use crate::schedule::{GroupIndex, SendIndex};

pub struct ClientState {
    pub catalog: Arc<Catalog>,
    pub network: Network,
    pub inbox: Topic,
    pub groups: BTreeMap<Topic, GroupState>,
    /// With the time of each.
    pub notifications: VecDeque<(Notification, Micros)>,
    pub changes: Changes,
    pub uploads: BTreeMap<UploadPosition, (SendIndex, Envelope)>,
    pub groups_with_drafts: BTreeSet<Topic>,
    pub synced_topics: BTreeSet<Topic>,
    pub sync_times: BTreeMap<Topic, SyncTime>,
    pub confirmed_times: BTreeMap<Topic, SyncTime>,
    pub clock_time: SyncTime,
    /// The sends that were sealed without evidence.
    pub unsynced_sends: Vec<SendIndex>,
    drafts: Vec<(SendIndex, Envelope)>,
    last_position: UploadPosition,
}

pub struct GroupState {
    pub index: GroupIndex,
    /// In the order of [`Catalog::list_events`].
    pub has_event: Vec<bool>,
    pub digests: BTreeMap<(Class, Epoch), Digest>,
}

impl ClientState {
    pub fn new(
        catalog: Arc<Catalog>,
        network: Network,
        inbox: Topic,
        groups: &[GroupIndex],
    ) -> Self {
        let build_group = |&index: &GroupIndex| {
            let events = catalog.list_events(index);
            let (has_event, digests) = (vec![false; events.len()], BTreeMap::new());
            (events[0].envelope.topic(), GroupState { index, has_event, digests })
        };
        Self {
            groups: groups.iter().map(build_group).collect(),
            catalog,
            network,
            inbox,
            notifications: VecDeque::new(),
            changes: Changes { has_new_interests: true, ..Changes::default() },
            uploads: BTreeMap::new(),
            groups_with_drafts: BTreeSet::new(),
            synced_topics: BTreeSet::new(),
            sync_times: BTreeMap::new(),
            confirmed_times: BTreeMap::new(),
            clock_time: SyncTime::ZERO,
            unsynced_sends: Vec::new(),
            drafts: Vec::new(),
            last_position: 0,
        }
    }

    pub fn add_draft(&mut self, send: SendIndex, envelope: Envelope) {
        self.groups_with_drafts.insert(envelope.topic());
        self.drafts.push((send, envelope));
    }

    /// Queues the drafts that a device would seal now, and returns whether there were any.
    pub fn seal_drafts(&mut self) -> bool {
        if self.drafts.is_empty() {
            return false;
        }
        let (min_time, old_position) =
            (self.read_clock().saturating_sub(MAX_SYNC_AGE), self.last_position);
        for (send, envelope) in std::mem::take(&mut self.drafts) {
            let topics = [envelope.topic(), self.inbox];
            let are_recent = |times: &BTreeMap<Topic, SyncTime>| {
                topics.iter().all(|topic| times.get(topic).is_some_and(|&time| time >= min_time))
            };
            if !(topics.iter().all(|it| self.synced_topics.contains(it))
                && are_recent(&self.sync_times))
            {
                self.drafts.push((send, envelope));
                continue;
            }
            self.unsynced_sends.extend((!are_recent(&self.confirmed_times)).then_some(send));
            self.groups_with_drafts.remove(&envelope.topic());
            self.add_event(&envelope);
            self.last_position += 1;
            self.uploads.insert(self.last_position, (send, envelope));
            self.changes.has_new_uploads = true;
        }
        self.last_position > old_position
    }

    /// Notes an event, and reports it unless it is a duplicate or a control event. The client's
    /// check rejects one that nobody sent or that belongs to another group.
    pub fn add_event(&mut self, envelope: &Envelope) {
        let id = envelope.id();
        let location = self.catalog.find_location(id.to_short());
        let location = location.filter(|&it| self.catalog.get_event(it).envelope.id() == id);
        if let (Some(location), Some(group)) = (location, self.groups.get_mut(&envelope.topic())) {
            if std::mem::replace(&mut group.has_event[location.1], true) {
                return;
            }
            *group
                .digests
                .entry((envelope.header().class, envelope.header().epoch))
                .or_default() += id;
            if self.catalog.get_event(location).send.is_none() {
                return;
            }
        }
        self.notify(Notification::Delivered(envelope.bytes().clone()));
    }

    pub fn notify(&mut self, notification: Notification) {
        self.notifications.push_back((notification, get_time()));
    }

    /// Returns the location of an event that the client has.
    pub fn find_event(&self, id: ShortId) -> Option<EventLocation> {
        let location = self.catalog.find_location(id)?;
        let group = self.groups.get(&self.catalog.get_event(location).envelope.topic())?;
        group.has_event[location.1].then_some(location)
    }

    /// Lists the IDs that one digest covers, ascending.
    pub fn list_bucket(&self, topic: Topic, class: Class, epoch: Epoch) -> Vec<EventId> {
        let Some(group) = self.groups.get(&topic) else { return Vec::new() };
        let events = self.catalog.list_events(group.index).iter().zip(&group.has_event);
        let mut ids: Vec<_> = (events.filter(|(_, has_event)| **has_event))
            .map(|(event, _)| &event.envelope)
            .filter(|it| (it.header().class, it.header().epoch) == (class, epoch))
            .map(Envelope::id)
            .collect();
        ids.sort_unstable();
        ids
    }
}
