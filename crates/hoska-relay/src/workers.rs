//! The router's messages to the other threads. Probes through their queues measure how far the
//! shards and the replica are behind.

use std::sync::Arc;
use std::time::Duration;

use hoska_wire::Envelope;

use crate::endpoint::Time;
use crate::event_batch::EventBatch;
use crate::message::{Message, ReadJob, ReplicaInput, ShardInput};
use crate::peers::Peers;

/// While a shard is this far behind, the edge refuses ordinary messages. It is above the lag
/// that the devices of a failed relay cause when they move here.
const MAX_FAN_OUT_LAG: Duration = Duration::from_millis(500);
/// A shard that is this far behind gets no more events, which bounds its queue.
const SHARD_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that is this far behind is advertised as unavailable.
const REPLICA_STALL_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
struct Probe {
    /// An idle component is not probed.
    has_work: bool,
    sent_at: Option<Time>,
}

impl Probe {
    /// Returns true if a probe should be sent now.
    fn try_start(&mut self, now: Time) -> bool {
        let is_due = self.sent_at.is_none() && std::mem::take(&mut self.has_work);
        if is_due {
            self.sent_at = Some(now);
        }
        is_due
    }

    fn get_age(&self, now: Time) -> Duration {
        self.sent_at.map_or(Duration::ZERO, |sent_at| now - sent_at)
    }
}

#[derive(Clone, Debug, Default)]
struct ShardProbe {
    probe: Probe,
    last_lag: Duration,
    is_stalled: bool,
}

/// What the components on the router's thread send through.
pub(crate) struct Io {
    pub peers: Peers,
    pub workers: Workers,
}

pub(crate) struct Workers {
    shards: Vec<ShardProbe>,
    replica: Probe,
    /// The events that follow `messages`.
    batch: EventBatch,
    messages: Vec<Message>,
}

impl Workers {
    pub fn new(shard_count: usize) -> Self {
        let shards = vec![ShardProbe::default(); shard_count];
        Self {
            shards,
            replica: Probe::default(),
            batch: EventBatch::default(),
            messages: Vec::new(),
        }
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn messages(&mut self) -> &mut Vec<Message> {
        self.send_batch();
        &mut self.messages
    }

    /// Sends `envelope` to each shard that has a bit in `shards`, unless that is stalled.
    pub fn send_event(&mut self, envelope: Envelope, shards: u64, now: Time) {
        if shards != 0 {
            self.batch.push(envelope, shards, now);
        }
    }

    fn send_batch(&mut self) {
        if self.batch.count_events() > 0 {
            let batch = Arc::new(std::mem::take(&mut self.batch));
            for shard in (0..self.shards.len()).filter(|index| batch.shards >> index & 1 == 1) {
                self.send_unless_stalled(shard, ShardInput::Deliver(batch.clone()));
            }
        }
    }

    pub fn send_to_shard(&mut self, shard: usize, input: ShardInput) {
        self.send_batch();
        self.shards[shard].probe.has_work = true;
        self.messages.push(Message::Shard(shard, input));
    }

    pub fn send_to_shards(&mut self, build_input: impl Fn() -> ShardInput) {
        (0..self.shards.len()).for_each(|shard| self.send_to_shard(shard, build_input()));
    }

    /// Drops `input` if the shard is stalled. Its subscribers are told when it recovers.
    pub fn send_unless_stalled(&mut self, shard: usize, input: ShardInput) {
        if !self.shards[shard].is_stalled {
            self.send_to_shard(shard, input);
        }
    }

    pub fn send_to_replica(&mut self, input: ReplicaInput) {
        self.replica.has_work = true;
        self.messages.push(Message::Replica(input));
    }

    pub fn send_to_readers(&mut self, job: ReadJob) {
        self.messages.push(Message::Reader(job));
    }

    pub fn finish_replica_probe(&mut self) {
        self.replica.sent_at = None;
    }

    pub fn is_replica_stalled(&self, now: Time) -> bool {
        self.replica.get_age(now) > REPLICA_STALL_TIMEOUT
    }

    pub fn is_fan_out_behind(&self, now: Time) -> bool {
        let get_lag = |shard: &ShardProbe| shard.last_lag.max(shard.probe.get_age(now));
        self.shards.iter().any(|shard| get_lag(shard) > MAX_FAN_OUT_LAG)
    }

    pub fn send_probes(&mut self, now: Time) {
        self.send_batch();
        for (index, shard) in self.shards.iter_mut().enumerate() {
            shard.is_stalled |= shard.probe.get_age(now) > SHARD_STALL_TIMEOUT;
            shard.probe.has_work |= shard.last_lag > MAX_FAN_OUT_LAG;
            if shard.probe.try_start(now) {
                self.messages.push(Message::Shard(index, ShardInput::Probe));
            }
        }
        if self.replica.try_start(now) {
            self.messages.push(Message::Replica(ReplicaInput::Probe));
        }
    }

    /// Returns the shard's lag, and whether inputs for it were dropped.
    pub fn finish_shard_probe(
        &mut self,
        index: usize,
        write_lag: Duration,
        now: Time,
    ) -> (Duration, bool) {
        let shard = &mut self.shards[index];
        shard.last_lag = shard.probe.get_age(now) + write_lag;
        shard.probe.sent_at = None;
        (shard.last_lag, std::mem::take(&mut shard.is_stalled))
    }
}
