//! A relay is **disputed** if only some of the device's connections reach it. It is then running,
//! unlike one that none reaches, and may store events that the others lack.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{RelayId, Topic};

use super::Links;
use crate::sync::link::Phase;
use crate::sync::{ConnectionId, Time};

/// Also the time for which connections must disagree. They report a failed relay closer together.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Disputes {
    relays: BTreeSet<RelayId>,
    /// Those that share a topic with the edge or the standby. If that is dishonest, it withholds
    /// their events both from the device and from the third home.
    pub fellow_homes: BTreeSet<RelayId>,
    /// `None` while the connections agree.
    pub update_time: Option<Time>,
}

impl Links {
    pub fn is_disputed(&self, relay: &RelayId) -> bool {
        self.disputes.relays.contains(relay)
    }

    pub fn has_disputed_home(&self, topic: Topic) -> bool {
        !self.disputes.relays.is_empty()
            && self.list_homes(topic).iter().any(|home| self.is_disputed(home))
    }

    /// Returns whether another connection reaches a home of `topic` that `connection` does not.
    pub fn misses_disputed_home(&self, connection: ConnectionId, topic: Topic) -> bool {
        let mut relays = self.get(connection).into_iter().flat_map(|it| &it.unreachable_relays);
        relays.any(|relay| self.is_disputed(relay) && self.list_homes(topic).contains(relay))
    }

    /// Derives the disputes if that is due, and returns those of `topics` with a newly disputed home.
    pub fn update_disputes(
        &mut self,
        topics: impl Iterator<Item = Topic>,
        now: Time,
    ) -> Vec<Topic> {
        let relays = self.iter_reported_relays().filter(|relay| self.is_reached(relay, now));
        let relays = BTreeSet::from_iter(relays.copied());
        if relays.is_empty() {
            self.disputes = Disputes::default();
            return Vec::new();
        }
        if now < *self.disputes.update_time.get_or_insert(now + UPDATE_INTERVAL) {
            return Vec::new();
        }
        let (mut fellow_homes, mut affected_topics) = (BTreeSet::new(), Vec::new());
        for topic in topics {
            let homes = self.list_homes(topic);
            let mut disputed_homes = homes.iter().filter(|home| relays.contains(home));
            if self.edge.iter().chain(&self.standby).any(|id| homes.contains(&self.links[id].relay))
            {
                fellow_homes.extend(disputed_homes.clone());
            }
            affected_topics.extend(disputed_homes.any(|it| !self.is_disputed(it)).then_some(topic));
        }
        self.disputes = Disputes { relays, fellow_homes, update_time: Some(now + UPDATE_INTERVAL) };
        affected_topics
    }

    fn is_reached(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed().any(|(_, link)| {
            link.phase == Phase::Welcomed && link.is_responsive(now) && link.reaches_relay(relay)
        })
    }
}
