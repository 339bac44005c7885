//! Merges what the replicas push into one stream of new events for the shards, and finds what that lacks.
//!
//! An edge of a large network receives most of its events, so each [`Merger`] has a share of the
//! partitions, and can run on its own thread. It has no clock: the times and ticks among its inputs
//! keep their order, so an input that waits in its queue never looks late.

mod delivery;
mod digest_tracker;
mod in_flight;
mod input;
mod missing_messages;
mod output;
mod routes;
mod topics;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::{RelayId, Topic};

use self::delivery::Deliveries;
pub(crate) use self::digest_tracker::ReplicaStatus;
pub(crate) use self::input::{Comparison, MergerBatch, MergerInput, get_merger_index};
use self::missing_messages::MissingMessages;
use self::output::Output;
pub(crate) use self::routes::MergerRoute;
use self::routes::Routes;
use self::topics::Topics;
use crate::context::Context;
use crate::endpoint::Time;
use crate::message::{Message, ShardInput};

/// A primary replica that is full or catching up keeps thousands of trackers active, so they skip
/// most ticks.
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Merger {
    context: Arc<Context>,
    routes: Routes,
    suspected_relays: BTreeSet<RelayId>,
    topics: Topics,
    deliveries: Deliveries,
    missing_messages: MissingMessages,
    next_checkpoint_time: Time,
    output: Output,
}

impl Merger {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            routes: Routes::new(),
            suspected_relays: BTreeSet::new(),
            topics: Topics::default(),
            deliveries: Deliveries::default(),
            missing_messages: MissingMessages::default(),
            next_checkpoint_time: Time::ZERO,
            output: Output::default(),
        }
    }

    pub fn handle_batch(&mut self, batch: MergerBatch) {
        batch.into_inputs().for_each(|(input, now)| self.handle_input(input, now));
        self.send_resend_requests();
    }

    /// Returns the messages for other components, which the caller removes.
    pub fn messages(&mut self) -> &mut Vec<Message> {
        self.output.messages()
    }

    fn handle_input(&mut self, input: MergerInput, now: Time) {
        match input {
            MergerInput::Push { replica, topic, id, envelope } => {
                self.handle_push(replica, (topic, id), envelope, now)
            }
            MergerInput::Announce { replica, topic, id } => {
                self.handle_announcement(replica, (topic, id), now)
            }
            MergerInput::Resend { replica, topic, id, envelope } => {
                self.handle_resend(replica, (topic, id), envelope, now)
            }
            MergerInput::Digest { replica, topic, digest } => {
                self.topics.edit(topic, |tracker| tracker.record_digest(replica, digest, now));
            }
            MergerInput::Broadcast { topic, payload } => {
                self.fan_out_broadcast(topic, payload, now)
            }
            MergerInput::Shards { topic, shards } => {
                self.topics.set_shards(topic, shards, self.routes.get(&topic).iter_peers(), now)
            }
            MergerInput::Route { partition, route, changed_topics } => {
                for topic in changed_topics {
                    self.topics.edit(topic, |it| it.set_replicas(route.iter_peers(), now));
                }
                self.routes.set(partition, route);
            }
            MergerInput::RoutesUpdated { suspected_relays } => {
                self.suspected_relays = suspected_relays;
                self.request_from_new_pushers(now);
            }
            MergerInput::Comparison(comparison) => self.complete_comparison(comparison),
            MergerInput::Response { topic, replica, shard, input } => {
                replica.into_iter().for_each(|replica| self.topics.record_answer(topic, replica));
                self.output.send_to_shard(shard, *input);
            }
            MergerInput::ShardStalled(shard) => self.output.set_stalled(shard, true),
            MergerInput::ShardRecovered(shard) => {
                self.output.set_stalled(shard, false);
                self.output.send_to_shard(shard, ShardInput::Skipped(self.topics.list_topics()));
            }
            MergerInput::Tick => {
                self.deliveries.remove_expired(now);
                self.request_overdue_messages(now);
                self.send_checkpoints(now);
            }
        }
    }

    fn send_checkpoints(&mut self, now: Time) {
        if now < self.next_checkpoint_time {
            return;
        }
        self.next_checkpoint_time = now + CHECKPOINT_INTERVAL;
        let get_status = |topic: Topic, peer| self.routes.get(&topic).get_status(peer);
        for (topic, versions) in self.topics.advance(get_status, now) {
            self.output.send_unless_stalled(self.topics.get_shards(topic), || {
                let (connection, ids, versions) = (None, Vec::new(), versions.clone());
                ShardInput::DigestChanged { topic, connection, ids, versions }
            });
        }
    }

    /// Tells a device what else it needs to be level with the live stream.
    fn complete_comparison(&mut self, comparison: Comparison) {
        let Comparison { client, topic, replica, known_version } = comparison;
        let get_status = |peer| self.routes.get(&topic).get_status(peer);
        let (ids, versions) = (self.topics)
            .edit(topic, |tracker| tracker.record_comparison(replica, known_version, get_status))
            .unwrap_or_default();
        if !ids.is_empty() || !versions.is_empty() {
            self.output.send_unless_stalled(1 << client.shard, || ShardInput::DigestChanged {
                topic,
                connection: Some(client.connection),
                ids: ids.clone(),
                versions: versions.clone(),
            });
        }
    }
}
