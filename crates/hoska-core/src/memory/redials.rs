//! Whether relays are unreachable, and for which groups' work new attempts have shown that.

use std::collections::BTreeSet;

use hoska_wire::Topic;

#[derive(Default)]
pub struct Redials {
    are_relays_unreachable: bool,
    /// If set, LAN peers stand in for relays in these groups only.
    redialed_groups: Option<BTreeSet<Topic>>,
    /// See [`Self::restart_redial`].
    groups_to_redial: BTreeSet<Topic>,
    /// The groups whose redials have failed in this outage, since the latest call that waits for that. A
    /// LAN peer can end a group's work, and with it its entry in `redialed_groups`, before the call polls.
    groups_redialed_for_calls: BTreeSet<Topic>,
}

impl Redials {
    pub fn are_relays_unreachable(&self) -> bool {
        self.are_relays_unreachable
    }

    pub fn set_relays_unreachable(&mut self, are_unreachable: bool) {
        self.are_relays_unreachable = are_unreachable;
    }

    pub fn set_redialed_groups(&mut self, groups: Option<BTreeSet<Topic>>) {
        match groups.as_ref().filter(|_| self.are_relays_unreachable) {
            Some(groups) => self.groups_redialed_for_calls.extend(groups),
            None => self.groups_redialed_for_calls.clear(),
        }
        self.redialed_groups = groups;
    }

    pub fn get_redialed_groups(&self) -> BTreeSet<Topic> {
        self.redialed_groups.clone().unwrap_or_default()
    }

    pub fn take_groups_to_redial(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.groups_to_redial)
    }

    /// Returns whether relays are unreachable, also for the attempts since `topic` has had work.
    pub fn has_failed_redial(&self, topic: Topic) -> bool {
        self.are_relays_unreachable
            && self.redialed_groups.as_ref().is_none_or(|groups| groups.contains(&topic))
    }

    /// Returns whether an attempt for `topic` has failed since the latest call that waits for one.
    pub fn has_failed_since_call(&self, topic: Topic) -> bool {
        self.groups_redialed_for_calls.contains(&topic)
    }

    /// Makes `topic` wait for new attempts to reach relays. Those for its earlier work do not show
    /// whether the uplink has returned since.
    pub fn restart_redial(&mut self, topic: Topic) {
        if let Some(groups) = &mut self.redialed_groups {
            groups.remove(&topic);
            self.groups_to_redial.insert(topic);
        }
    }

    /// Like [`Self::restart_redial`] for each of `topics`, and makes all calls wait again.
    pub fn restart_redials(&mut self, topics: BTreeSet<Topic>) {
        self.groups_redialed_for_calls.clear();
        topics.into_iter().for_each(|topic| self.restart_redial(topic));
    }
}
