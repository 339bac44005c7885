//! The part of an edge that faces the replicas. It sends the requests of the shards' devices to
//! the replicas of their topics, and keeps the edge subscribed there.

mod outages;
mod publish;
mod pushers;
mod query;
mod reports;
mod root_cache;
mod route_inputs;
mod routes;
mod subscriptions;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::Topic;

use self::publish::Publishes;
use self::pushers::Pushers;
use self::query::PendingQuery;
use self::reports::Reports;
use self::root_cache::RootCache;
use self::route_inputs::RouteInputs;
use self::routes::Route;
use self::uploads::PendingCopy;
use crate::context::Context;
use crate::edge::merger::MergerInput;
use crate::endpoint::Time;
use crate::partition_set::{PartitionSet, iter_partitions};
use crate::protocol::{PeerFrame, PeerRequestId};
use crate::store::TopicCursor;
use crate::workers::Io;

pub(crate) struct Coordinator {
    context: Arc<Context>,
    /// Indexed by partition.
    routes: Vec<Route>,
    route_inputs: RouteInputs,
    /// The partitions whose primary replicas do not suffice. Their routes can depend on any relay.
    fallback_partitions: PartitionSet,
    reports: Reports,
    pushers: Pushers,
    /// The followed topics, each with one bit for each shard that has a subscriber.
    topics: BTreeMap<TopicCursor, u64>,
    publishes: Publishes,
    queries: BTreeMap<PeerRequestId, PendingQuery>,
    upload_copies: BTreeMap<PeerRequestId, PendingCopy>,
    root_cache: RootCache,
    next_request_id: PeerRequestId,
}

impl Coordinator {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            routes: iter_partitions().map(|_| Route::default()).collect(),
            route_inputs: RouteInputs::default(),
            fallback_partitions: PartitionSet::ALL,
            reports: Reports::default(),
            pushers: Pushers::default(),
            topics: BTreeMap::new(),
            publishes: Publishes::default(),
            queries: BTreeMap::new(),
            upload_copies: BTreeMap::new(),
            root_cache: RootCache::default(),
            next_request_id: 0,
        }
    }

    /// Runs the timers. Call it once per tick.
    pub fn advance(&mut self, io: &mut Io, now: Time) {
        if self.reports.has_outages() {
            self.report_unreachable_relays(io, now);
        }
        self.update_degradation(io, now);
        self.update_penalties(io, &BTreeSet::new(), now);
        io.workers.send_to_mergers(|| MergerInput::Tick, now);
        self.expire_upload_copies(io, now);
        self.advance_publishes(io, now);
        self.advance_queries(io, now);
    }

    /// Returns true if every admitted publish has an outcome.
    pub fn is_idle(&self) -> bool {
        self.publishes.is_idle()
    }

    pub fn send_broadcast(&self, io: &mut Io, topic: Topic, payload: Bytes) {
        let replicas = self.get_route(&topic).iter_peers();
        io.peers.send_to_all(replicas, PeerFrame::Broadcast { topic, payload });
    }

    pub fn finish_shard_probe(&self, io: &mut Io, shard: usize, write_lag: Duration, now: Time) {
        let lag = io.workers.finish_shard_probe(shard, write_lag, now);
        self.context.metrics.fan_out_lag_seconds.observe(lag.as_secs_f64());
    }

    fn allocate_request_id(&mut self) -> PeerRequestId {
        self.next_request_id += 1;
        self.next_request_id
    }
}
