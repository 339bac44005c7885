//! The router's messages to the other threads. Probes through their queues measure how far the
//! shards and the replica are behind.

use std::time::Duration;

use hoska_wire::placement::Partition;

use crate::edge::merger::{MergerBatch, MergerInput, get_merger_index};
use crate::endpoint::Time;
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
    /// The inputs that each merger has not been sent yet.
    merger_batches: Vec<MergerBatch>,
    messages: Vec<Message>,
}

impl Workers {
    pub fn new(shard_count: usize, merger_count: usize) -> Self {
        let shards = vec![ShardProbe::default(); shard_count];
        let merger_batches = (0..merger_count).map(|_| MergerBatch::default()).collect();
        Self { shards, replica: Probe::default(), merger_batches, messages: Vec::new() }
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn messages(&mut self) -> &mut Vec<Message> {
        let batches = self.merger_batches.iter_mut().enumerate().filter(|it| it.1.length() > 0);
        let to_message = |(index, batch)| Message::Merger(index, std::mem::take(batch));
        self.messages.extend(batches.map(to_message));
        &mut self.messages
    }

    pub fn send_to_merger(&mut self, partition: Partition, input: MergerInput, now: Time) {
        if !matches!(input, MergerInput::Announce { .. }) {
            self.shards.iter_mut().for_each(|shard| shard.probe.has_work = true);
        }
        let index = get_merger_index(partition, self.merger_batches.len());
        self.merger_batches[index].push(input, now);
    }

    pub fn send_to_mergers(&mut self, build_input: impl Fn() -> MergerInput, now: Time) {
        self.merger_batches.iter_mut().for_each(|batch| batch.push(build_input(), now));
    }

    pub fn send_to_shard(&mut self, shard: usize, input: ShardInput) {
        self.shards[shard].probe.has_work = true;
        // It then passes no delivery or answer, unless a merger is behind.
        self.messages().push(Message::Shard(shard, input));
    }

    pub fn send_to_shards(&mut self, build_input: impl Fn() -> ShardInput) {
        (0..self.shards.len()).for_each(|shard| self.send_to_shard(shard, build_input()));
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
        for (index, shard) in self.shards.iter_mut().enumerate() {
            if !shard.is_stalled && shard.probe.get_age(now) > SHARD_STALL_TIMEOUT {
                shard.is_stalled = true;
                let batches = self.merger_batches.iter_mut();
                batches.for_each(|batch| batch.push(MergerInput::ShardStalled(index), now));
            }
            shard.probe.has_work |= shard.last_lag > MAX_FAN_OUT_LAG;
            if shard.probe.try_start(now) {
                self.messages.push(Message::Shard(index, ShardInput::Probe));
            }
        }
        if self.replica.try_start(now) {
            self.messages.push(Message::Replica(ReplicaInput::Probe));
        }
    }

    /// Returns the shard's lag.
    pub fn finish_shard_probe(&mut self, index: usize, write_lag: Duration, now: Time) -> Duration {
        let shard = &mut self.shards[index];
        shard.last_lag = shard.probe.get_age(now) + write_lag;
        shard.probe.sent_at = None;
        if std::mem::take(&mut shard.is_stalled) {
            self.send_to_mergers(|| MergerInput::ShardRecovered(index), now);
        }
        self.shards[index].last_lag
    }
}
