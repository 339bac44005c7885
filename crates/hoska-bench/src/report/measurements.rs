//! What a device, a node or a whole run measured. Merging is all that checking across shards needs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::stages::StageSamples;
use super::{ClassMeasurements, Histogram, NodeUsage, RelayUsage, ThreadTimes, add_thread_times};
use crate::clock::Micros;
use crate::schedule::{GroupIndex, Schedule};

const MAX_EXAMPLE_COUNT: usize = 5;
const MAX_OUTLIER_COUNT: usize = 20;
const MAX_CATCH_UP_SAMPLE_COUNT: usize = 400;

/// What the checker verifies. `docs/benchmarks.md` states each rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    DependenciesFirst,
    Held,
    AtMostOnce,
    Removal,
    DeliveryDeadline,
    RefuseNeverLose,
    Convergence,
    /// Devices keep running, and show only what was sent.
    Integrity,
}

/// Why a device has not applied a message of a group that it was in at the scheduled time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingCause {
    /// The sender sealed it before applying the device's grant, or after applying its removal.
    SealedForOtherMembers,
    /// The device was removed or revoked before the message was due.
    AccessEnded,
    /// The sender's removal failed the send before the message was due.
    SenderRemoved,
    SendNotCalled,
    SendFailed,
    SendRefused,
    SendNotSaved,
    /// This and the following causes apply to saved messages, and are violations.
    RunEndedBeforeDeadline,
    RecipientExited,
    /// The cause is unknown: the sender's process ended before it recorded the event, or too many
    /// sends are missing.
    EventNotRecorded,
    /// The device held the message until it expired.
    RecipientExpiredEvent,
    /// The device has the message as opaque or rejected.
    RecipientCannotReadEvent,
    /// The device has not applied the message's key event or parent.
    RecipientLacksDependencies,
    /// The device has applied the message's key event, and still requests its secret.
    RecipientLacksKey,
    NotReceived,
}

/// Durations are in microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// By the index of the window.
    pub windows: BTreeMap<usize, Window>,
    /// The part of the windows' latencies that no start or end of a timeline entry affects.
    pub steady_latency: Histogram,
    pub stages: StageSamples,
    pub totals: Totals,
    pub violations: BTreeMap<Promise, Findings>,
    /// Every delivery that did not happen, whether or not that violates a promise.
    pub missing: BTreeMap<MissingCause, Findings>,
    pub links: ClassMeasurements,
    /// Operations that failed with an explicit error.
    pub failures: Findings,
    /// The time from a send's scheduled time until the load generator made the call.
    pub send_lag: Histogram,
    /// The time from a send's scheduled time until its sender committed the sealed message.
    pub seal_delay: Histogram,
    /// Of each device that was never disconnected, the send that took longest to be saved.
    pub slowest_sends: Outliers,
    /// Of each device, the message with the highest send-to-apply latency.
    pub slowest_deliveries: Outliers,
    /// The time at which the last message was applied.
    pub last_delivery_time: i64,
    /// By the index of the link class.
    pub catch_ups: BTreeMap<usize, CatchUps>,
    /// The hash of the display order, by the hash of the set of a group's messages.
    pub display_orders: BTreeMap<u64, u64>,
    /// The most key events that one device applied during the run.
    pub key_event_counts: BTreeMap<GroupIndex, u64>,
    pub device_pss_bytes: Histogram,
    pub device_threads: BTreeMap<String, ThreadTimes>,
    pub join_durations: Histogram,
    /// The network's own round trips between nodes.
    pub round_trips: Histogram,
    pub relays: Vec<RelayUsage>,
    pub nodes: Vec<NodeUsage>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    /// Send-to-apply, for messages scheduled in the window and recipients that were connected.
    pub latency: Histogram,
    /// The sends that became saved in the window.
    pub saved_count: u64,
    /// The sends whose first refusal came in the window, by its text.
    pub refusals: BTreeMap<String, u64>,
    /// The saved sends of the window that are labelled `sealed_unsynced`.
    pub sealed_unsynced_count: u64,
    /// The connections of devices that were open at the end of the window.
    pub connection_count: u64,
    /// The connections that were established in the window.
    pub dial_count: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub device_count: u64,
    pub feed_entry_count: u64,
    /// Messages of other devices that were applied during the run.
    pub delivery_count: u64,
    /// The texts and parent IDs of the messages applied during the run, own ones included.
    pub payload_bytes: u64,
    pub applied_message_count: u64,
    /// Events that devices recorded as invalid.
    pub rejected_event_count: u64,
    pub received_bytes: u64,
    pub device_cpu_seconds: f64,
}

/// A count of problems, with a few examples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

/// The descriptions of the few longest durations, longest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outliers(Vec<(i64, String)>);

/// The returns of devices with a backlog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatchUps {
    pub duration: Histogram,
    /// Those that took more than 1.25 times their link time plus 2 s.
    pub slow_count: u64,
    /// The time until the device showed the newest message of its backlog.
    pub newest_message_delay: Histogram,
    /// The link time and the duration of some, in seconds.
    pub samples: Vec<(f64, f64)>,
}

impl Measurements {
    pub fn get_window(&mut self, index: usize) -> &mut Window {
        self.windows.entry(index).or_default()
    }

    /// Records the send-to-apply latency of a message that was scheduled at `send_time`.
    pub fn record_latency(
        &mut self,
        schedule: &Schedule,
        send_time: Micros,
        latency: Option<Micros>,
    ) {
        self.get_window(schedule.get_window(send_time)).latency.record_optional(latency);
        if schedule.scenario.is_steady(send_time) {
            self.steady_latency.record_optional(latency);
        }
    }

    /// Returns the latencies of all windows.
    pub fn sum_latencies(&self) -> Histogram {
        let mut latency = Histogram::default();
        self.windows.values().for_each(|window| latency.merge(&window.latency));
        latency
    }

    pub fn add_violation(&mut self, promise: Promise, describe: impl FnOnce() -> String) {
        self.violations.entry(promise).or_default().add(describe);
    }

    /// Records a display order, and a violation if the same messages have had another.
    pub fn add_display_order(&mut self, set_hash: u64, order_hash: u64) {
        if *self.display_orders.entry(set_hash).or_insert(order_hash) != order_hash {
            self.add_violation(Promise::Convergence, || {
                format!("devices list the message set {set_hash:016x} in different orders")
            });
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (index, window) in other.windows {
            let merged = self.get_window(index);
            merged.latency.merge(&window.latency);
            merged.saved_count += window.saved_count;
            for (error, count) in window.refusals {
                *merged.refusals.entry(error).or_default() += count;
            }
            merged.sealed_unsynced_count += window.sealed_unsynced_count;
            merged.connection_count += window.connection_count;
            merged.dial_count += window.dial_count;
        }
        self.steady_latency.merge(&other.steady_latency);
        self.stages.merge(other.stages);
        add_thread_times(&mut self.device_threads, &other.device_threads);
        self.join_durations.merge(&other.join_durations);
        self.round_trips.merge(&other.round_trips);
        self.totals.add(other.totals);
        for (promise, findings) in other.violations {
            self.violations.entry(promise).or_default().merge(findings);
        }
        for (cause, findings) in other.missing {
            self.missing.entry(cause).or_default().merge(findings);
        }
        self.links.merge(other.links);
        self.failures.merge(other.failures);
        self.send_lag.merge(&other.send_lag);
        self.seal_delay.merge(&other.seal_delay);
        self.slowest_sends.extend(other.slowest_sends.0);
        self.slowest_deliveries.extend(other.slowest_deliveries.0);
        self.last_delivery_time = self.last_delivery_time.max(other.last_delivery_time);
        for (link_class, catch_ups) in other.catch_ups {
            self.catch_ups.entry(link_class).or_default().merge(catch_ups);
        }
        for (set_hash, order_hash) in other.display_orders {
            self.add_display_order(set_hash, order_hash);
        }
        for (group, count) in other.key_event_counts {
            let merged = self.key_event_counts.entry(group).or_default();
            *merged = count.max(*merged);
        }
        self.device_pss_bytes.merge(&other.device_pss_bytes);
        self.relays.extend(other.relays);
        self.nodes.extend(other.nodes);
        self
    }
}

impl Window {
    /// Omits the words of `error` that have digits, so that IDs and delays do not split a cause.
    pub fn add_refusal(&mut self, error: &str) {
        let words = error.split(' ');
        let words = words.map(|it| if it.contains(char::is_numeric) { "N" } else { it });
        *self.refusals.entry(Vec::from_iter(words).join(" ")).or_default() += 1;
    }

    pub fn count_refusals(&self) -> u64 {
        self.refusals.values().sum()
    }
}

impl Totals {
    fn add(&mut self, other: Self) {
        self.device_count += other.device_count;
        self.feed_entry_count += other.feed_entry_count;
        self.delivery_count += other.delivery_count;
        self.payload_bytes += other.payload_bytes;
        self.applied_message_count += other.applied_message_count;
        self.rejected_event_count += other.rejected_event_count;
        self.received_bytes += other.received_bytes;
        self.device_cpu_seconds += other.device_cpu_seconds;
    }
}

impl Findings {
    pub fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(describe());
        }
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}

impl Outliers {
    pub fn extend(&mut self, candidates: impl IntoIterator<Item = (i64, String)>) {
        self.0.extend(candidates);
        self.0.sort_by_key(|&(duration, _)| Reverse(duration));
        self.0.truncate(MAX_OUTLIER_COUNT);
    }

    pub fn get_max_duration(&self) -> i64 {
        self.0.first().map_or(0, |&(duration, _)| duration)
    }

    pub fn list_descriptions(&self) -> Vec<String> {
        self.0.iter().map(|(_, description)| description.clone()).collect()
    }
}

impl CatchUps {
    fn merge(&mut self, other: Self) {
        self.duration.merge(&other.duration);
        self.slow_count += other.slow_count;
        self.newest_message_delay.merge(&other.newest_message_delay);
        self.samples.extend(other.samples);
        self.samples.truncate(MAX_CATCH_UP_SAMPLE_COUNT);
    }
}
