//! The resources that machines, relays and threads used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayUsage {
    pub index: usize,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    /// By the name of the thread.
    pub threads: BTreeMap<String, ThreadTimes>,
    /// The relay's own counters since the start of the run or its restart, and its last gauges.
    /// Empty for a relay that does not answer at the end.
    pub metrics: BTreeMap<String, f64>,
}

/// The times of the threads that have one name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTimes {
    pub running_s: f64,
    /// The part of `running_s` in the kernel.
    pub system_s: f64,
    /// The time in which the thread was ready to run, and had no core.
    pub runnable_s: f64,
    /// How often the thread got a core.
    pub timeslice_count: f64,
}

/// What a whole machine did in some time, whichever process caused it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineUsage {
    pub duration_s: f64,
    /// The share of the cores' time, by the state's name in `proc_stat(5)`.
    pub cpu_shares: BTreeMap<String, f64>,
    /// Bytes, packets, and as `_pressure` the seconds in which some task waited for a resource.
    pub per_second: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    pub index: usize,
    pub core_count: usize,
    pub device_count: usize,
    pub delivery_count: u64,
    /// The share of the time in which the machine's cores were busy, whichever process used them.
    pub cpu_utilization: f64,
    /// The duration of a small write and fsync beside the stores.
    pub fsync_p50_ms: f64,
    pub fsync_p99_ms: f64,
    pub fsync_max_ms: f64,
    /// The network's own round trip to the relay nodes.
    pub round_trip_p50_ms: f64,
    pub round_trip_p90_ms: f64,
    /// A bound on the error of this node's clock relative to node 0, drift included.
    pub clock_error_ms: f64,
    /// The send-to-apply latency of the node's own devices.
    pub latency_p50_ms: f64,
    pub latency_p99_ms: f64,
    /// The sums over the node's devices, by the name of the thread.
    pub device_threads: BTreeMap<String, ThreadTimes>,
    /// While messages were sent.
    pub traffic: MachineUsage,
    pub windows: Vec<MachineUsage>,
    /// From the start of the node until its check has ended, in order.
    pub phases: Vec<(String, MachineUsage)>,
}

impl ThreadTimes {
    pub fn add(&mut self, other: Self, factor: f64) {
        self.running_s += factor * other.running_s;
        self.system_s += factor * other.system_s;
        self.runnable_s += factor * other.runnable_s;
        self.timeslice_count += factor * other.timeslice_count;
    }
}

/// Adds the times of each name in `threads` to `sums`.
pub fn add_thread_times(
    sums: &mut BTreeMap<String, ThreadTimes>,
    threads: &BTreeMap<String, ThreadTimes>,
) {
    for (name, &times) in threads {
        sums.entry(name.clone()).or_default().add(times, 1.0);
    }
}

impl MachineUsage {
    /// Returns the share of the cores' time in all of `states`.
    pub fn sum_cpu_shares(&self, states: &[&str]) -> f64 {
        states.iter().filter_map(|&state| self.cpu_shares.get(state)).sum()
    }
}
