//! What a device has told its application. It is kept outside the device's store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_device::model::{
    Change, FeedEntry, NewMessage, OperationId, OperationState, PendingExclusion, Status,
};

use crate::check::admission::QueuedGrant;
use crate::check::expectations::GrantCall;
use crate::model::{Author, Body, Event, EventSet, History, Id, Log, Notice};

/// A rollback of the device's store rolls this back too.
#[derive(Clone)]
pub struct Record {
    pub author: Author,
    /// False until a device that waits to be linked has applied its link notice.
    pub has_user: bool,
    pub feed: Vec<FeedEntry>,
    /// The `Applied`, `Opaque` and `Rejected` entries of the feed.
    pub outcomes: BTreeMap<Id, Change>,
    /// When each event was applied, also as opaque.
    pub apply_times: BTreeMap<Id, Duration>,
    /// When the first message under each key was applied.
    pub first_read_times: BTreeMap<Id, Duration>,
    /// The applied control events, by group.
    pub control_events: BTreeMap<Id, EventSet>,
    /// The number of applied messages, by key.
    pub message_counts: BTreeMap<Id, u32>,
    /// The entries of the user's log in all applied events, and in a contact that has revoked the device.
    pub own_log: Log,
    /// Whether `own_log` has ever had a link of the device. A reset can discard it.
    was_linked: bool,
    /// By user, the union of the logs in applied events that have a reset.
    pub reset_logs: BTreeMap<Id, Log>,
    /// The devices that the device has revoked, or that an applied event shows as revoked.
    pub revoked_devices: BTreeSet<Id>,
    /// The accepted sends, by message number, with their last reported states.
    pub operations: BTreeMap<usize, (OperationId, OperationState)>,
    /// The events that an import has confirmed, or that were seen in some state.
    pub received_ids: BTreeSet<Id>,
    pub status: Status,
    /// The group, cause and sending device of each `Dropped` notice to the device.
    drop_causes: BTreeSet<(Id, Id, Id)>,
    /// The same of each `Withdrawal`.
    withdrawn_causes: BTreeSet<(Id, Id, Id)>,
    /// The `Removal` notices that it has received.
    removal_reports: BTreeSet<Id>,
    /// The removals that have ever ended a creator's original grant in its view, each with whether
    /// that was so after a commit, and not only within one.
    pub effective_removals: BTreeMap<Id, bool>,
    /// The exclusions that it has last listed as not yet binding.
    pub pending_exclusions: Vec<PendingExclusion>,
    /// The calls by which the device has added users.
    pub grant_calls: Vec<GrantCall>,
    /// The accepted additions, promotions and readmissions that are still in its outbox.
    pub queued_grants: Vec<QueuedGrant>,
}

/// One message that an application has tried to send.
pub struct SendCall {
    pub device: usize,
    pub group: Id,
    /// Its text is its index among the calls, padded with spaces.
    pub message: NewMessage,
    pub time: Duration,
    /// True if every attempt has returned an error, without a crash that leaves the result open.
    pub is_refused: bool,
    /// The events that carry it. A restored device can seal a draft again.
    pub events: Vec<Id>,
}

impl Record {
    pub fn new(author: Author, has_user: bool) -> Self {
        Self {
            author,
            has_user,
            feed: Vec::new(),
            outcomes: BTreeMap::new(),
            apply_times: BTreeMap::new(),
            first_read_times: BTreeMap::new(),
            control_events: BTreeMap::new(),
            message_counts: BTreeMap::new(),
            own_log: Log::new(author.user),
            was_linked: false,
            reset_logs: BTreeMap::new(),
            revoked_devices: BTreeSet::new(),
            operations: BTreeMap::new(),
            received_ids: BTreeSet::new(),
            status: Status::default(),
            drop_causes: BTreeSet::new(),
            withdrawn_causes: BTreeSet::new(),
            removal_reports: BTreeSet::new(),
            effective_removals: BTreeMap::new(),
            pending_exclusions: Vec::new(),
            grant_calls: Vec::new(),
            queued_grants: Vec::new(),
        }
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.feed.last().map_or(0, |entry| entry.sequence)
    }

    /// Returns whether the device knows that a revocation or reset excludes it.
    pub fn is_cut_off(&self) -> bool {
        self.was_linked && !self.own_log.is_live(self.author.device)
    }

    /// Returns whether the device's events drop its user, or a member's device has said so: in a notice
    /// with an unapplied cause, or in a true report that does not establish a removal.
    pub fn is_dropped(&self, history: &History, topic: Id) -> bool {
        let (user, events) = (self.author.user, self.control_events.get(&topic));
        let Some(view) = events.map(|events| history.evaluate_view(events)) else { return false };
        // If a member's devices have revoked each other, each is believed.
        let is_believed = |device: Id| {
            view.members.iter().any(|&user| {
                view.roster.contains(&Author { user, device })
                    || (view.logs[&user].has_link(device)
                        && view.roster.iter().all(|author| author.user != user))
            })
        };
        let mut notices = self.drop_causes.difference(&self.withdrawn_causes);
        view.dropped_users.contains(&user)
            || notices.any(|&(group, cause, sender)| {
                group == topic
                    && view.members.contains(&user)
                    && !self.is_applied(cause)
                    && is_believed(sender)
            })
            || self.list_true_reports(history, topic).into_iter().any(|(sender, is_dropped)| {
                is_dropped
                    || (view.roster.contains(&self.author)
                        && sender.user != user
                        && !history.can_remove(&view, sender.user, user))
            })
    }

    /// Returns when the device applied the last grant that follows a removal of `user`, or zero if
    /// there is none. Returns `None` while `user` is back without one.
    pub fn find_readmission_time(
        &self,
        history: &History,
        topic: Id,
        user: Id,
    ) -> Option<Duration> {
        let events = self.control_events.get(&topic)?;
        if self.list_reverted_users(history, topic).contains(&user) {
            return None;
        }
        let is_readmission = |id: &&Id| {
            let grant = history.get_control(**id);
            grant.grants(user) && grant.past.iter().any(|&id| history.get_control(id).removes(user))
        };
        Some(
            events
                .iter()
                .filter(is_readmission)
                .map(|id| self.apply_times[id])
                .max()
                .unwrap_or_default(),
        )
    }

    /// Call it after each control event, and with `is_committed` after each commit.
    pub fn record_effective_removals(&mut self, history: &History, is_committed: bool) {
        for (&topic, events) in &self.control_events {
            let creator = history.get_control(topic).author.user;
            for removal in history.evaluate_view(events).iter_removals(creator, topic) {
                *self.effective_removals.entry(removal).or_default() |= is_committed;
            }
        }
    }

    /// Lists the members of `topic` whom nobody else has added again after a removal that stands, may
    /// yet stand, or has been in effect on this device.
    pub fn list_reverted_users(&self, history: &History, topic: Id) -> BTreeSet<Id> {
        let Some(events) = self.control_events.get(&topic) else { return BTreeSet::new() };
        let is_applied = |(removal, _): &(Id, Id)| {
            self.effective_removals.contains_key(removal)
                || !history
                    .list_finally_void(events, &history.evaluate_view(events))
                    .contains(removal)
        };
        let removals = history.list_reverted_removals(events).into_iter();
        removals.filter(is_applied).map(|(_, user)| user).collect()
    }

    /// Returns whether someone who could have removed the user has reported a removal that stands. A
    /// device that the group has not admitted may believe any member.
    pub fn has_removal_report(&self, history: &History, topic: Id) -> bool {
        let (user, events) = (self.author.user, self.control_events.get(&topic));
        let Some(view) = events.map(|events| history.evaluate_view(events)) else { return false };
        self.list_true_reports(history, topic).into_iter().any(|(sender, is_dropped)| {
            !is_dropped
                && (sender.user == user
                    || history.can_remove(&view, sender.user, user)
                    || !view.roster.contains(&self.author))
        })
    }

    /// Returns whether a report names a head that the device lacks, and was true for its sender.
    pub fn has_unverified_report(&self, history: &History, topic: Id) -> bool {
        self.removal_reports.iter().filter_map(|id| history.report_sources.get(id)).any(
            |(_, events)| {
                events.contains(&topic)
                    && !events.iter().all(|&id| self.is_applied(id))
                    && !history.evaluate_view(events).members.contains(&self.author.user)
            },
        )
    }

    /// Lists the live senders of the reports with an unapplied head whose events, together with this
    /// device's, leave its user no member. The flag is true if they leave it dropped.
    fn list_true_reports(&self, history: &History, topic: Id) -> Vec<(Author, bool)> {
        let evaluate = |id: &Id| {
            let Body::Notice { notice: Notice::Removal { group, head, .. }, .. } =
                history.find_event(*id)?.body
            else {
                return None;
            };
            let is_current = group == topic && !self.is_applied(head);
            let (sender, events) = history.report_sources.get(id).filter(|_| is_current)?;
            let own_events = self.control_events.get(&topic)?;
            history.evaluate_view(own_events).roster.get(sender)?;
            let view = history.evaluate_view(&(events | own_events));
            let is_dropped = view.dropped_users.contains(&self.author.user);
            (!view.members.contains(&self.author.user)).then_some((*sender, is_dropped))
        };
        self.removal_reports.iter().filter_map(evaluate).collect()
    }

    /// Records what this device has applied, if the event `id` is a report that it has just sealed.
    pub fn record_sent_report(&self, id: Id, history: &mut History) {
        if let Some(event) = history.find_event(id).filter(|it| it.device == self.author.device)
            && let Body::Notice { notice: Notice::Removal { group, .. }, .. } = event.body
            && let Some(events) = self.control_events.get(&group)
        {
            history.report_sources.entry(id).or_insert_with(|| (self.author, events.clone()));
        }
    }

    /// Iterates over the numbers of the messages that are queued.
    pub fn iter_drafts(&self) -> impl Iterator<Item = usize> {
        let drafts =
            self.operations.iter().filter(|(_, (_, state))| *state == OperationState::Queued);
        drafts.map(|(index, _)| *index)
    }

    pub fn is_applied(&self, id: Id) -> bool {
        self.outcomes.get(&id) == Some(&Change::Applied)
    }

    /// Returns whether `id` satisfies its dependents.
    pub fn is_settled(&self, id: Id) -> bool {
        matches!(self.outcomes.get(&id), Some(Change::Applied | Change::Opaque))
    }

    /// Appends `entry`, whose event `history` has unless it is forged.
    pub fn add_entry(&mut self, entry: FeedEntry, history: &History, now: Duration) {
        let event = history.find_event(Id(entry.event_id.0));
        if let Change::Applied | Change::Opaque | Change::Rejected = entry.change {
            self.outcomes.insert(Id(entry.event_id.0), entry.change);
        }
        if let (Change::Applied | Change::Opaque, Some(event)) = (entry.change, event) {
            self.apply_times.insert(event.id, now);
        }
        if let (Change::Applied, Some(event)) = (entry.change, event) {
            match &event.body {
                Body::Control(_) => {
                    self.control_events.entry(event.topic).or_default().insert(event.id);
                    self.record_effective_removals(history, false);
                }
                Body::Message { key, .. } => {
                    *self.message_counts.entry(*key).or_default() += 1;
                    self.first_read_times.entry(*key).or_insert(now);
                }
                Body::Notice { recipient, notice: Notice::Dropped { group, cause } } => {
                    let is_recipient = *recipient == self.author.device;
                    self.drop_causes.extend(is_recipient.then_some((*group, *cause, event.device)));
                }
                Body::Notice { recipient, notice: Notice::Withdrawal { group, cause } } => {
                    let is_recipient = *recipient == self.author.device;
                    self.withdrawn_causes.extend(is_recipient.then_some((
                        *group,
                        *cause,
                        event.device,
                    )));
                }
                Body::Notice { recipient, notice: Notice::Removal { .. } } => {
                    let is_recipient = *recipient == self.author.device;
                    self.removal_reports.extend(is_recipient.then_some(event.id));
                }
                Body::Notice { notice, .. } => {
                    self.has_user |= matches!(notice, Notice::Link { .. })
                }
            }
            event.list_logs().into_iter().for_each(|log| self.add_log(log));
        }
        self.feed.push(entry);
    }

    fn add_log(&mut self, log: &Log) {
        self.own_log.merge(log);
        self.was_linked |= log.user == self.author.user && log.has_link(self.author.device);
        let known_generation = self.reset_logs.get(&log.user).map_or(0, Log::get_generation);
        // A reset can keep a device that an earlier generation has revoked.
        if log.get_generation() > known_generation {
            self.revoked_devices.retain(|&device| !log.has_link(device));
        }
        if log.get_generation() >= known_generation {
            self.revoked_devices.extend(log.iter_revoked_devices());
        }
        if log.get_generation() > 0 {
            self.reset_logs.entry(log.user).or_insert_with(|| Log::new(log.user)).merge(log);
        }
    }

    /// Returns whether an applied restoration, void or not, covers the key of the message `id`.
    pub fn was_restored(&self, history: &History, id: Id) -> bool {
        // The history lacks a forged message, whose ID also starts like those under its key.
        let has_same_key = |event: &&Event| event.key.is_some() && event.id.0[..4] == id.0[..4];
        let event = history.find_event(id).or_else(|| history.iter_events().find(has_same_key));
        let Some(event) = event else { return false };
        event.key.zip(self.control_events.get(&event.topic)).is_some_and(|(key, events)| {
            history.iter_restorations(self.author.user, key, events).count() > 0
        })
    }

    /// Returns whether the device's user may read under `key` of `topic`, by the applied events.
    pub fn is_entitled(&self, history: &History, topic: Id, key: Id) -> bool {
        let events = self.control_events.get(&topic);
        history.is_entitled(self.author.user, key, events.unwrap_or(&EventSet::new()))
    }
}
