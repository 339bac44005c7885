//! The figures of a run, in the form of `report.json`.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use super::links::LinkFigures;
use super::measurements::{Findings, Totals};
use super::stages::{StageFigures, StagedDelivery};
use super::{Histogram, Measurements, MissingCause, NodeUsage, Promise, RelayUsage};
use crate::clock::to_seconds;
use crate::scenario::{ClientMode, Scenario};
use crate::schedule::{Group, Schedule};
use crate::system::MIB;

/// Above these values, the machines and not the product may have set the latency.
const MAX_CPU_UTILIZATION: f64 = 0.8;
const MAX_FSYNC_P99_MS: f64 = 20.0;
const MAX_FSYNC_MS: f64 = 1000.0;
const MAX_SEND_LAG_P99_MS: f64 = 20.0;
const MAX_CLOCK_ERROR_MS: f64 = 10.0;
const MESSAGES_PER_KEY: f64 = 500.0;

#[derive(Debug, Serialize)]
pub struct Report {
    /// False if any promise was violated, which voids every figure.
    pub is_clean: bool,
    pub violations: BTreeMap<Promise, Findings>,
    pub missing: BTreeMap<MissingCause, Findings>,
    pub failures: Findings,
    /// The ways in which the load generator or the machines may have limited the run.
    pub bottlenecks: Vec<String>,
    pub latency_ms: Quantiles,
    /// Without the messages around each start and end of a timeline entry.
    pub steady_latency_ms: Quantiles,
    #[serde(serialize_with = "serialize_figure")]
    pub worst_window_p99_ms: f64,
    pub stages: StageFigures,
    pub steady_stages: StageFigures,
    #[serde(skip)]
    pub(super) deliveries: Vec<StagedDelivery>,
    /// From sealing until the sender is told, up to a quarter or 10 ms too high.
    pub save_delay_ms: Quantiles,
    pub idle_sender_share: f64,
    pub sealed_unsynced_count: u64,
    pub join_duration_s: Quantiles,
    /// The network's own, between nodes.
    pub round_trip_ms: Quantiles,
    /// Scheduled in an open loop, and saved in a closed one.
    pub messages_per_second: f64,
    pub deliveries_per_second: f64,
    pub deliveries_per_relay_cpu_second: f64,
    pub refused_count: u64,
    /// Not measured with light clients.
    pub devices: Option<DeviceFigures>,
    pub catch_ups: Vec<CatchUpFigures>,
    pub links: LinkFigures,
    pub send_lag_ms: Quantiles,
    pub seal_delay_ms: Quantiles,
    /// The time until the first of `slowest_sends` was saved.
    pub max_save_delay_s: f64,
    pub slowest_sends: Vec<String>,
    pub slowest_deliveries: Vec<String>,
    pub totals: Totals,
    pub windows: Vec<WindowFigures>,
    pub relays: Vec<RelayUsage>,
    pub nodes: Vec<NodeUsage>,
    pub scenario: Scenario,
}

/// In JSON, a quantile is `"infinite"` if it falls on a missing value and `null` without values.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quantiles {
    pub count: u64,
    pub missing_count: u64,
    #[serde(serialize_with = "serialize_figure")]
    pub p50: f64,
    #[serde(serialize_with = "serialize_figure")]
    pub p90: f64,
    #[serde(serialize_with = "serialize_figure")]
    pub p99: f64,
    #[serde(serialize_with = "serialize_figure")]
    pub max: f64,
}

#[derive(Debug, Serialize)]
pub struct DeviceFigures {
    pub pss_mib: Quantiles,
    /// Includes the benchmark's link emulation and its reading of each message.
    pub cpu_microseconds_per_delivery: f64,
    /// Everything that links carried to devices, less texts and parent IDs, for each message.
    pub overhead_bytes_per_message: f64,
    pub key_event_count: u64,
    /// Membership changes, plus one for every 500 messages of a group.
    pub required_key_event_count: f64,
}

#[derive(Debug, Serialize)]
pub struct CatchUpFigures {
    pub link: String,
    pub duration_s: Quantiles,
    pub slow_count: u64,
    pub newest_message_delay_s: Quantiles,
    /// Link times and durations, in seconds.
    pub samples: Vec<(f64, f64)>,
}

#[derive(Debug, Serialize)]
pub struct WindowFigures {
    pub start_s: f64,
    pub latency_ms: Quantiles,
    pub saved_per_second: f64,
    pub refused_per_second: f64,
    /// The number of sends with each text of a first refusal.
    pub refusals: BTreeMap<String, u64>,
    pub sealed_unsynced_count: u64,
    /// At the end of the window.
    pub connections_per_device: f64,
    pub dials_per_second: f64,
    pub stages: StageFigures,
}

impl Quantiles {
    pub(super) fn new(histogram: &Histogram, unit: f64) -> Self {
        let [p50, p90, p99, max] =
            [0.5, 0.9, 0.99, 1.0].map(|share| histogram.get_quantile(share) / unit);
        Self {
            count: histogram.get_count(),
            missing_count: histogram.get_infinite_count(),
            p50,
            p90,
            p99,
            max,
        }
    }
}

impl Report {
    /// Summarizes the merged measurements of the nodes of a run that had `node_count`.
    pub fn new(schedule: &Schedule, mut measurements: Measurements, node_count: usize) -> Self {
        let scenario = schedule.scenario.clone();
        let reporting_count = measurements.totals.device_count;
        if reporting_count != schedule.devices.len() as u64 {
            let describe =
                || format!("{reporting_count} of {} devices were checked", schedule.devices.len());
            measurements.add_violation(Promise::Integrity, describe);
        }
        measurements.relays.sort_by_key(|relay| relay.index);
        let deliveries = measurements.stages.join(schedule);
        let windows = summarize_windows(schedule, &measurements, &deliveries);
        let (message_count, duration_s) = match scenario.traffic.in_flight_per_sender {
            Some(_) => {
                let saved_count = measurements.windows.values().map(|it| it.saved_count).sum();
                (saved_count, to_seconds(measurements.last_delivery_time))
            }
            None => (
                schedule.sends.iter().filter(|it| it.time >= 0).count() as u64,
                scenario.duration_s,
            ),
        };
        let delivery_count = measurements.totals.delivery_count as f64;
        let relay_cpu_seconds: f64 =
            measurements.relays.iter().map(|relay| relay.cpu_seconds).sum();
        let send_lag_ms = Quantiles::new(&measurements.send_lag, 1e3);
        Self {
            is_clean: measurements.violations.is_empty(),
            bottlenecks: find_bottlenecks(&measurements.nodes, node_count, send_lag_ms),
            latency_ms: Quantiles::new(&measurements.sum_latencies(), 1e3),
            steady_latency_ms: Quantiles::new(&measurements.steady_latency, 1e3),
            stages: StageFigures::new(&deliveries, |_| true),
            steady_stages: StageFigures::new(&deliveries, |time| scenario.is_steady(time)),
            deliveries,
            save_delay_ms: Quantiles::new(&measurements.stages.collect_save_delays(), 1e3),
            idle_sender_share: schedule.compute_idle_share(),
            sealed_unsynced_count: windows.iter().map(|it| it.sealed_unsynced_count).sum(),
            join_duration_s: Quantiles::new(&measurements.join_durations, 1e6),
            round_trip_ms: Quantiles::new(&measurements.round_trips, 1e3),
            worst_window_p99_ms: windows
                .iter()
                .map(|it| it.latency_ms.p99)
                .fold(f64::NAN, f64::max),
            messages_per_second: message_count as f64 / duration_s,
            deliveries_per_second: delivery_count / duration_s,
            deliveries_per_relay_cpu_second: delivery_count / relay_cpu_seconds,
            refused_count: measurements
                .windows
                .values()
                .map(|window| window.count_refusals())
                .sum(),
            devices: (scenario.clients == ClientMode::Devices)
                .then(|| summarize_devices(schedule, &measurements)),
            catch_ups: summarize_catch_ups(&scenario, &measurements),
            links: measurements.links.summarize(&scenario),
            send_lag_ms,
            seal_delay_ms: Quantiles::new(&measurements.seal_delay, 1e3),
            max_save_delay_s: to_seconds(measurements.slowest_sends.get_max_duration()),
            slowest_sends: measurements.slowest_sends.list_descriptions(),
            slowest_deliveries: measurements.slowest_deliveries.list_descriptions(),
            windows,
            totals: measurements.totals,
            violations: measurements.violations,
            missing: measurements.missing,
            failures: measurements.failures,
            relays: measurements.relays,
            nodes: measurements.nodes,
            scenario,
        }
    }
}

fn summarize_windows(
    schedule: &Schedule,
    measurements: &Measurements,
    deliveries: &[StagedDelivery],
) -> Vec<WindowFigures> {
    let scenario = &schedule.scenario;
    let summarize = |index| {
        let window = measurements.windows.get(&index).cloned().unwrap_or_default();
        let start_s = index as f64 * scenario.window_s;
        let length_s = scenario.window_s.min(scenario.duration_s - start_s);
        WindowFigures {
            start_s,
            latency_ms: Quantiles::new(&window.latency, 1e3),
            saved_per_second: window.saved_count as f64 / length_s,
            refused_per_second: window.count_refusals() as f64 / length_s,
            refusals: window.refusals.clone(),
            sealed_unsynced_count: window.sealed_unsynced_count,
            connections_per_device: window.connection_count as f64 / schedule.devices.len() as f64,
            dials_per_second: window.dial_count as f64 / length_s,
            stages: StageFigures::new(deliveries, |time| schedule.get_window(time) == index),
        }
    };
    (0..scenario.get_window_count()).map(summarize).collect()
}

fn summarize_devices(schedule: &Schedule, measurements: &Measurements) -> DeviceFigures {
    let totals = measurements.totals;
    let count_required_keys = |group: &Group| {
        group.changes.len() as f64 + schedule.count_live_sends(group) as f64 / MESSAGES_PER_KEY
    };
    let links = schedule.devices.iter().filter(|device| device.link.is_some());
    let link_key_count: usize = links.map(|it| schedule.get_user(it.user).memberships.len()).sum();
    let overhead_bytes = totals.received_bytes as f64 - totals.payload_bytes as f64;
    DeviceFigures {
        pss_mib: Quantiles::new(&measurements.device_pss_bytes, MIB),
        cpu_microseconds_per_delivery: totals.device_cpu_seconds * 1e6
            / totals.delivery_count as f64,
        overhead_bytes_per_message: overhead_bytes / totals.applied_message_count as f64,
        key_event_count: measurements.key_event_counts.values().sum(),
        required_key_event_count: link_key_count as f64
            + schedule.groups.iter().map(count_required_keys).sum::<f64>(),
    }
}

fn summarize_catch_ups(scenario: &Scenario, measurements: &Measurements) -> Vec<CatchUpFigures> {
    let classes = measurements.catch_ups.iter().map(|(&link_class, catch_ups)| CatchUpFigures {
        link: scenario.get_link_name(link_class).to_owned(),
        duration_s: Quantiles::new(&catch_ups.duration, 1e6),
        slow_count: catch_ups.slow_count,
        newest_message_delay_s: Quantiles::new(&catch_ups.newest_message_delay, 1e6),
        samples: catch_ups.samples.clone(),
    });
    classes.collect()
}

fn find_bottlenecks(nodes: &[NodeUsage], node_count: usize, send_lag_ms: Quantiles) -> Vec<String> {
    let mut bottlenecks = Vec::new();
    let mut check_nodes = |problem: &str, limit: f64, get_value: fn(&NodeUsage) -> f64| {
        let affected = nodes.iter().filter(|node| get_value(node) > limit);
        if let Some(worst) = affected.clone().max_by(|a, b| get_value(a).total_cmp(&get_value(b))) {
            let (count, value, index) = (affected.count(), get_value(worst), worst.index);
            bottlenecks.push(format!(
                "{problem} above {limit} on {count} nodes, {value:.2} on node {index}"
            ));
        }
    };
    check_nodes("CPU utilization", MAX_CPU_UTILIZATION, |node| node.cpu_utilization);
    check_nodes("fsync p99 (ms)", MAX_FSYNC_P99_MS, |node| node.fsync_p99_ms);
    check_nodes("slowest fsync (ms)", MAX_FSYNC_MS, |node| node.fsync_max_ms);
    check_nodes("clock error (ms)", MAX_CLOCK_ERROR_MS, |node| node.clock_error_ms);
    if send_lag_ms.p99 > MAX_SEND_LAG_P99_MS {
        bottlenecks.push(format!("send calls were {:.0} ms late at p99", send_lag_ms.p99));
    }
    if nodes.len() < node_count {
        bottlenecks
            .push(format!("{} nodes were lost with their figures", node_count - nodes.len()));
    }
    bottlenecks
}

pub(super) fn serialize_figure<S: Serializer>(
    value: &f64,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if value.is_infinite() {
        serializer.serialize_str("infinite")
    } else {
        value.serialize(serializer)
    }
}
