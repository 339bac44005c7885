//! Finds the homes that are running, but that only one of the device's connections reaches.
//!
//! If the edge or the standby is a home of the same topic and is dishonest, it withholds such a home's
//! events both from the device and from the third home. The device therefore listens there too.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{RelayId, Topic};

use super::Links;
use crate::sync::link::Phase;
use crate::sync::{ConnectionId, Time};

/// Connections report a failed relay closer together than this.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct CutHomes {
    pub relays: BTreeSet<RelayId>,
    /// `None` while the connections agree.
    pub update_time: Option<Time>,
}

impl Links {
    /// Returns whether another connection reaches a home of `topic` that `connection` does not.
    pub fn misses_running_home(&self, connection: ConnectionId, topic: Topic, now: Time) -> bool {
        let mut relays = self.get(connection).into_iter().flat_map(|link| &link.unreachable_relays);
        relays.any(|relay| self.is_reached(relay, now) && self.list_homes(topic).contains(relay))
    }

    pub fn update_cut_homes(&mut self, topics: impl Iterator<Item = Topic>, now: Time) {
        let relays = self.iter_reported_relays().filter(|relay| self.is_reached(relay, now));
        let relays = BTreeSet::from_iter(relays.copied());
        if relays.is_empty() {
            self.cut_homes = CutHomes::default();
        } else if now >= *self.cut_homes.update_time.get_or_insert(now + UPDATE_INTERVAL) {
            let own_relays = self.edge.iter().chain(&self.standby).map(|id| self.links[id].relay);
            let homes = topics.map(|topic| self.list_homes(topic));
            let homes = homes.filter(|homes| own_relays.clone().any(|own| homes.contains(&own)));
            let relays = homes.flatten().filter(|home| relays.contains(home)).collect();
            self.cut_homes = CutHomes { relays, update_time: Some(now + UPDATE_INTERVAL) };
        }
    }

    fn is_reached(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed().any(|(_, link)| {
            link.phase == Phase::Welcomed && link.is_responsive(now) && link.reaches_relay(relay)
        })
    }
}
