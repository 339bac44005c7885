//! What the router tells a merger.

use std::collections::BTreeSet;

use bytes::Bytes;
use hoska_wire::placement::Partition;
use hoska_wire::{Digest, EventId, RelayId, Topic};

use super::MergerRoute;
use crate::endpoint::Time;
use crate::message::{Client, Peer, ShardInput};

pub(crate) fn get_merger_index(partition: Partition, merger_count: usize) -> usize {
    usize::from(partition) % merger_count
}

/// The first five have the parts of the [`crate::protocol::PeerFrame`] of that name.
pub(crate) enum MergerInput {
    Push {
        replica: Peer,
        topic: Topic,
        id: EventId,
        envelope: Bytes,
    },
    Announce {
        replica: Peer,
        topic: Topic,
        id: EventId,
    },
    Resend {
        replica: Peer,
        topic: Topic,
        id: EventId,
        envelope: Bytes,
    },
    Digest {
        replica: Peer,
        topic: Topic,
        digest: Digest,
    },
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },
    /// One bit for each shard that has a subscriber. With none, the edge no longer follows `topic`.
    Shards {
        topic: Topic,
        shards: u64,
    },
    /// `changed_topics` are the followed ones, unless only the pusher or a status has changed.
    Route {
        partition: Partition,
        route: MergerRoute,
        changed_topics: Vec<Topic>,
    },
    /// Follows the last `Route` of one change.
    RoutesUpdated {
        suspected_relays: BTreeSet<RelayId>,
    },
    Comparison(Comparison),
    /// The response to a query, which must not pass the topic's deliveries and checkpoints. `replica`
    /// has answered.
    Response {
        topic: Topic,
        replica: Option<Peer>,
        shard: usize,
        input: Box<ShardInput>,
    },
    /// The shard gets no more events, which bounds its queue.
    ShardStalled(usize),
    ShardRecovered(usize),
    /// Runs the timers.
    Tick,
}

/// The router is about to forward a device's comparison to `replica`.
pub(crate) struct Comparison {
    pub client: Client,
    pub topic: Topic,
    pub replica: Peer,
    /// See [`crate::message::DeviceQuery::known_version`].
    pub known_version: u32,
}

/// Consecutive inputs, each with the router's time.
#[derive(Default)]
pub(crate) struct MergerBatch {
    inputs: Vec<(MergerInput, Time)>,
    /// The memory of the inputs, apart from what other limits cover.
    length: usize,
}

impl MergerBatch {
    pub fn push(&mut self, input: MergerInput, now: Time) {
        self.length += size_of::<MergerInput>();
        if let MergerInput::Push { envelope: bytes, .. }
        | MergerInput::Resend { envelope: bytes, .. }
        | MergerInput::Broadcast { payload: bytes, .. } = &input
        {
            self.length += bytes.len();
        }
        self.inputs.push((input, now));
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub(super) fn into_inputs(self) -> impl Iterator<Item = (MergerInput, Time)> {
        self.inputs.into_iter()
    }
}
