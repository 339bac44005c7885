//! Keeps a [`Ledger`] for each topic that the edge follows, and sends what it finds to subscribers.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use hoska_wire::Topic;
use hoska_wire::placement::get_partition;

use super::Router;
use super::routes::Role;
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer, ShardInput};
use crate::router::digest_tracker::{HolderStatus, Ledger};

/// A home that is full or catching up keeps thousands of ledgers active, so they skip most ticks.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Ledgers {
    by_topic: HashMap<Topic, Ledger>,
    /// The topics whose ledgers have changed or are not balanced. The others cost nothing.
    active_topics: BTreeSet<Topic>,
    next_advance_time: Time,
}

impl Ledgers {
    pub fn add_topic(&mut self, topic: Topic) {
        self.by_topic.insert(topic, Ledger::default());
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        self.by_topic.remove(&topic);
    }

    pub fn record_answer(&mut self, topic: Topic, holder: Peer) {
        self.by_topic.entry(topic).and_modify(|ledger| ledger.record_answer(holder));
    }

    pub fn edit(&mut self, topic: Topic, edit_ledger: impl FnOnce(&mut Ledger)) {
        if let Some(ledger) = self.by_topic.get_mut(&topic) {
            edit_ledger(ledger);
            self.active_topics.insert(topic);
        }
    }
}

impl Router {
    pub(super) fn send_checkpoints(&mut self, now: Time) {
        if now < self.ledgers.next_advance_time {
            return;
        }
        let mut ledgers = std::mem::take(&mut self.ledgers);
        ledgers.next_advance_time = now + ADVANCE_INTERVAL;
        ledgers.active_topics.retain(|&topic| {
            let Some(ledger) = ledgers.by_topic.get_mut(&topic) else { return false };
            let versions = ledger.advance(|peer| self.get_holder_status(topic, peer), now);
            for shard in self.deliveries.iter_shards(topic).filter(|_| !versions.is_empty()) {
                let (connection, ids, versions) = (None, Vec::new(), versions.clone());
                let input = ShardInput::Checkpoint { topic, connection, ids, versions };
                self.send_unless_stalled(shard, input);
            }
            !ledger.is_balanced()
        });
        self.ledgers = ledgers;
    }

    /// Tells a device that compares with `holder` what else it needs to be level with the live stream.
    pub(super) fn complete_comparison(&mut self, query: &DeviceQuery, holder: Peer) {
        let DeviceQuery { client, topic, known_version, .. } = *query;
        let mut ledgers = std::mem::take(&mut self.ledgers);
        let ledger = ledgers.by_topic.get_mut(&topic);
        let get_status = |peer| self.get_holder_status(topic, peer);
        let (ids, versions) = ledger
            .map(|ledger| ledger.record_comparison(holder, known_version, get_status))
            .unwrap_or_default();
        self.ledgers = ledgers;
        if !ids.is_empty() || !versions.is_empty() {
            let connection = Some(client.connection);
            let input = ShardInput::Checkpoint { topic, connection, ids, versions };
            self.send_unless_stalled(client.shard, input);
        }
    }

    fn get_holder_status(&self, topic: Topic, peer: Peer) -> HolderStatus {
        let route = self.get_route(&topic);
        let is_degraded = |peer: Peer| {
            let state = self.find_peer(&peer.id).map(|(_, state)| state);
            state.is_none_or(|state| state.degraded.contains(get_partition(&topic)))
        };
        match route.holders().iter().find(|holder| holder.peer == peer).map(|it| it.role) {
            _ if !self.is_responsive(peer) => HolderStatus::Unreachable,
            Some(role) if role != Role::StandIn && !route.iter_peers().any(is_degraded) => {
                HolderStatus::Replicating { is_complete: role == Role::CompleteHome }
            }
            _ => HolderStatus::Isolated,
        }
    }
}
