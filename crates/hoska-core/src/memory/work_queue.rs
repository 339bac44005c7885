//! The groups that have deferred work, and the timers that make further groups have it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use hoska_sync::store::SyncTime;
use hoska_wire::Topic;

use crate::memory::freshness::Freshness;

/// Any layer adds a group here, and the layer `work` finds in the store what that group needs.
#[derive(Default)]
pub struct WorkQueue {
    /// Groups that may have drafts to seal or a rotation to make once they are synced.
    groups: BTreeSet<Topic>,
    /// The cursor of the round robin over `groups`. A failed transaction advances it too.
    last_topic: Option<Topic>,
    /// Groups whose review continues once relays have confirmed their history.
    groups_awaiting_history: BTreeSet<Topic>,
    /// When their reviews make provisional cutoffs instead.
    history_deadlines: BTreeMap<Topic, SyncTime>,
    /// When their restored drafts fail instead.
    restored_draft_deadlines: BTreeMap<Topic, SyncTime>,
    /// The groups with work from before the latest export's call that no export has done since.
    groups_awaited_by_export: BTreeSet<Topic>,
    /// The inboxes of the devices that queued grants and links admit, by group.
    invitee_inboxes: BTreeMap<Topic, BTreeSet<Topic>>,
    /// The connected time until groups that need a rotation or review become work.
    work_delay: Option<Duration>,
    /// The connected time until the gate has a root to request.
    request_delay: Option<Duration>,
    /// The connected time until the next timeout of an unconfirmed grant.
    confirmation_delay: Option<Duration>,
    /// True only if `unconfirmed_grants` is empty, which saves each commit its queries.
    are_grants_confirmed: bool,
    /// True only if `undelivered_exclusions` is empty and every row of `pending_exclusions` is listed.
    are_exclusions_delivered: bool,
    /// Whether a request to an enrollment link, or the answer to this device's, has arrived.
    has_enrollment_work: bool,
    /// Whether a group may have an off-boarded user that no check has seen.
    has_offboarding_work: bool,
}

impl WorkQueue {
    pub fn get_groups(&self) -> &BTreeSet<Topic> {
        &self.groups
    }

    pub fn add_group(&mut self, topic: Topic) {
        self.groups.insert(topic);
    }

    pub fn add_groups(&mut self, topics: impl IntoIterator<Item = Topic>) {
        self.groups.extend(topics);
    }

    pub fn remove_group(&mut self, topic: Topic) {
        self.groups.remove(&topic);
    }

    pub fn clear_groups(&mut self) {
        self.groups.clear();
    }

    /// Returns the next synced group, in turn.
    pub fn select_group(&mut self, freshness: &Freshness) -> Option<Topic> {
        let start = self.last_topic.map_or(Bound::Unbounded, Bound::Excluded);
        let later_groups = self.groups.range((start, Bound::Unbounded));
        let mut groups = later_groups.chain(&self.groups).copied();
        self.last_topic = groups.find(|&topic| freshness.is_synced(topic));
        self.last_topic
    }

    pub fn start_history_wait(&mut self, topic: Topic) {
        self.groups_awaiting_history.insert(topic);
    }

    /// Returns whether the group has been waiting for its history.
    pub fn end_history_wait(&mut self, topic: Topic) -> bool {
        self.groups_awaiting_history.remove(&topic)
    }

    /// Sets the deadline of the group's review unless it has one, and returns the one in effect.
    pub fn ensure_history_deadline(&mut self, topic: Topic, deadline: SyncTime) -> SyncTime {
        *self.history_deadlines.entry(topic).or_insert(deadline)
    }

    pub fn clear_history_deadline(&mut self, topic: Topic) {
        self.history_deadlines.remove(&topic);
    }

    /// Like [`Self::ensure_history_deadline`], for the group's restored drafts.
    pub fn ensure_restored_draft_deadline(&mut self, topic: Topic, deadline: SyncTime) -> SyncTime {
        *self.restored_draft_deadlines.entry(topic).or_insert(deadline)
    }

    /// Makes an export wait for the groups that have work now.
    pub fn start_export_wait(&mut self) {
        self.groups_awaited_by_export.extend(&self.groups);
    }

    pub fn is_awaited_by_export(&self, topic: Topic) -> bool {
        self.groups_awaited_by_export.contains(&topic)
    }

    pub fn end_export_wait(&mut self, topic: Topic) {
        debug_assert!(!self.groups.contains(&topic), "an export has left work in group {topic}");
        self.groups_awaited_by_export.remove(&topic);
    }

    pub fn get_invitee_inboxes(&self) -> &BTreeMap<Topic, BTreeSet<Topic>> {
        &self.invitee_inboxes
    }

    pub fn set_invitee_inboxes(&mut self, topic: Topic, inboxes: BTreeSet<Topic>) {
        match inboxes.is_empty() {
            true => self.invitee_inboxes.remove(&topic),
            false => self.invitee_inboxes.insert(topic, inboxes),
        };
    }

    pub fn clear_invitee_inboxes(&mut self) {
        self.invitee_inboxes.clear();
    }

    /// Makes the groups that need a rotation or review work within `max_delay` of connected time.
    pub fn limit_work_delay(&mut self, max_delay: Duration) {
        let delay = self.work_delay.get_or_insert(max_delay);
        *delay = max_delay.min(*delay);
    }

    pub fn get_work_delay(&self) -> Option<Duration> {
        self.work_delay
    }

    pub fn set_work_delay(&mut self, delay: Option<Duration>) {
        self.work_delay = delay;
    }

    pub fn get_request_delay(&self) -> Option<Duration> {
        self.request_delay
    }

    pub fn set_request_delay(&mut self, delay: Option<Duration>) {
        self.request_delay = delay;
    }

    pub fn get_confirmation_delay(&self) -> Option<Duration> {
        self.confirmation_delay
    }

    pub fn set_confirmation_delay(&mut self, delay: Option<Duration>) {
        self.confirmation_delay = delay;
    }

    pub fn has_enrollment_work(&self) -> bool {
        self.has_enrollment_work
    }

    pub fn set_enrollment_work_flag(&mut self, has_work: bool) {
        self.has_enrollment_work = has_work;
    }

    pub fn has_offboarding_work(&self) -> bool {
        self.has_offboarding_work
    }

    pub fn set_offboarding_work_flag(&mut self, has_work: bool) {
        self.has_offboarding_work = has_work;
    }

    pub fn may_have_unconfirmed_grants(&self) -> bool {
        !self.are_grants_confirmed
    }

    pub fn set_unconfirmed_grants_flag(&mut self, may_have_rows: bool) {
        self.are_grants_confirmed = !may_have_rows;
    }

    pub fn may_have_undelivered_exclusions(&self) -> bool {
        !self.are_exclusions_delivered
    }

    pub fn set_undelivered_exclusions_flag(&mut self, may_have_rows: bool) {
        self.are_exclusions_delivered = !may_have_rows;
    }
}
