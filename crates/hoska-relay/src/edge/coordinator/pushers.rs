//! Selects for each partition the replica that pushes its messages to this edge. The other replicas
//! announce their IDs, which exposes a pusher that omits or delays one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOr;
use std::time::Duration;

use hoska_wire::placement::Partition;
use hoska_wire::{RelayId, Topic};

use super::Coordinator;
use super::routes::RouteReplica;
use crate::edge::merger::{MergerInput, MergerRoute};
use crate::endpoint::Time;
use crate::message::Peer;
use crate::partition_set::PartitionSet;
use crate::protocol::PeerFrame;
use crate::workers::Io;

/// A pusher that was late is avoided for this long.
const PENALTY_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Pushers {
    /// The last [`PeerFrame::AnnounceOnly`] of each link, unless that was empty.
    announced_partitions: BTreeMap<Peer, PartitionSet>,
    penalty_end_times: BTreeMap<RelayId, Time>,
}

impl Coordinator {
    /// Avoids `late_pushers` from now on, and returns to those whose penalties have ended.
    pub fn update_penalties(&mut self, io: &mut Io, late_pushers: &BTreeSet<RelayId>, now: Time) {
        let end_times = &mut self.pushers.penalty_end_times;
        let ended = end_times.extract_if(.., |_, time| *time <= now).map(|(id, _)| id);
        let ids = ended.chain(late_pushers.iter().copied());
        let partitions =
            ids.map(|id| io.peers.topology().get_roles(&id).primary).reduce(BitOr::bitor);
        end_times.extend(late_pushers.iter().map(|id| (*id, now + PENALTY_PERIOD)));
        if let Some(partitions) = partitions {
            self.select_pushers(io, partitions, BTreeMap::new(), now);
        }
    }

    /// Selects the pushers of `partitions`, and tells each replica and merger of its changes.
    /// `changed_topics` has those of each partition with a new route.
    pub(super) fn select_pushers(
        &mut self,
        io: &mut Io,
        partitions: PartitionSet,
        mut changed_topics: BTreeMap<Partition, Vec<Topic>>,
        now: Time,
    ) {
        let (own_id, directory) = (self.context.id, io.peers.topology().directory());
        let zone = directory.find_relay(&own_id).map(|relay| &relay.zone);
        let same_zone_relays = directory.relays.iter().filter(|relay| Some(&relay.zone) == zone);
        let same_zone_ids = BTreeSet::from_iter(same_zone_relays.map(|relay| relay.id));
        // An edge prefers the same relays in all partitions, so that their pushes share writes.
        let to_preference = |replica: &&RouteReplica| {
            let id = replica.peer.id;
            let distance: [u8; 8] = std::array::from_fn(|index| id.0[index] ^ own_id.0[index]);
            let is_silent = !io.peers.is_responsive(replica.peer) || io.peers.is_suspected(&id);
            let penalty_end_time = self.pushers.penalty_end_times.get(&id);
            let is_remote_zone = !same_zone_ids.contains(&id);
            (is_silent, replica.is_full, penalty_end_time, replica.role, is_remote_zone, distance)
        };
        let mut selections = BTreeMap::<Peer, PartitionSet>::new();
        for partition in partitions.iter() {
            let route = &self.routes[usize::from(partition)];
            // The replicas of such a route get different events.
            let replicas = if route.depends_on_one_primary() { &[] } else { route.replicas() };
            let pusher = replicas.iter().min_by_key(to_preference).map(|replica| replica.peer);
            let input = MergerInput::Route {
                partition,
                route: MergerRoute { replicas: route.list_statuses(&io.peers, partition), pusher },
                changed_topics: changed_topics.remove(&partition).unwrap_or_default(),
            };
            io.workers.send_to_merger(partition, input, now);
            for peer in replicas.iter().map(|replica| replica.peer) {
                if Some(peer) != pusher && peer.link.is_some() {
                    selections.entry(peer).or_default().insert(partition);
                    self.pushers.announced_partitions.entry(peer).or_default();
                }
            }
        }
        self.pushers.announced_partitions.retain(|peer, announced| {
            let selection = selections.get(peer).copied().unwrap_or_default();
            let previous = std::mem::replace(announced, (*announced - partitions) | selection);
            if *announced != previous {
                io.peers.send_frame(*peer, PeerFrame::AnnounceOnly(*announced));
            }
            !announced.is_empty()
        });
        let build_input =
            || MergerInput::RoutesUpdated { suspected_relays: io.peers.suspected_relays().clone() };
        io.workers.send_to_mergers(build_input, now);
    }
}
