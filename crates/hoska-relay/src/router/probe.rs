//! Measures how far the shards and the replica are behind, by sending probes through their queues.

use std::time::Duration;

use super::Router;
use crate::endpoint::Time;
use crate::message::{Message, ReplicaInput, ShardInput};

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

#[derive(Debug)]
pub(super) struct Probes {
    shards: Vec<ShardProbe>,
    replica: Probe,
}

impl Probes {
    pub fn new(shard_count: usize) -> Self {
        Self { shards: vec![ShardProbe::default(); shard_count], replica: Probe::default() }
    }

    pub fn record_shard_input(&mut self, shard: usize) {
        self.shards[shard].probe.has_work = true;
    }

    pub fn record_replica_input(&mut self) {
        self.replica.has_work = true;
    }

    pub fn finish_replica_probe(&mut self) {
        self.replica.sent_at = None;
    }

    pub fn is_replica_stalled(&self, now: Time) -> bool {
        self.replica.get_age(now) > REPLICA_STALL_TIMEOUT
    }

    pub fn is_shard_stalled(&self, shard: usize) -> bool {
        self.shards[shard].is_stalled
    }

    pub fn is_fan_out_behind(&self, now: Time) -> bool {
        let get_lag = |shard: &ShardProbe| shard.last_lag.max(shard.probe.get_age(now));
        self.shards.iter().any(|shard| get_lag(shard) > MAX_FAN_OUT_LAG)
    }
}

impl Router {
    pub(super) fn send_probes(&mut self, now: Time) {
        for (index, shard) in self.probes.shards.iter_mut().enumerate() {
            shard.is_stalled |= shard.probe.get_age(now) > SHARD_STALL_TIMEOUT;
            shard.probe.has_work |= shard.last_lag > MAX_FAN_OUT_LAG;
            if shard.probe.try_start(now) {
                self.messages.push(Message::Shard(index, ShardInput::Probe));
            }
        }
        if self.probes.replica.try_start(now) {
            self.messages.push(Message::Replica(ReplicaInput::Probe));
        }
    }

    pub(super) fn finish_shard_probe(&mut self, index: usize, write_lag: Duration, now: Time) {
        let shard = &mut self.probes.shards[index];
        shard.last_lag = shard.probe.get_age(now) + write_lag;
        shard.probe.sent_at = None;
        self.context.metrics.fan_out_lag_seconds.observe(shard.last_lag.as_secs_f64());
        if std::mem::take(&mut shard.is_stalled) {
            let topics = self.deliveries.iter_topics().collect();
            self.send_to_shard(index, ShardInput::Skipped(topics));
        }
    }
}
