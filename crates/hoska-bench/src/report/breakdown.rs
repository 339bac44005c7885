//! The lines of a report that say where the time went.

use std::collections::BTreeMap;

use super::stages::Stage;
use super::summary::WindowFigures;
use super::{NodeUsage, Report, ThreadTimes, add_thread_times};

type Rows = Vec<(&'static str, String)>;

impl Report {
    pub(super) fn add_stage_rows(&self, rows: &mut Rows) {
        let has_timeline = !self.scenario.timeline.is_empty();
        if has_timeline && self.steady_latency_ms.count > 0 {
            rows.push(("outside failures", self.steady_latency_ms.format("ms")));
        }
        let p99s = self.windows.iter().map(|it| format!("{:.0}", it.latency_ms.p99));
        rows.push(("p99 by window (ms)", join_texts(p99s, " ")));
        if !self.stages.all.is_empty() {
            let quantiles = self.stages.all.iter().map(|Stage { name, duration_ms, .. }| {
                format!("{name} {:.1}/{:.1}", duration_ms.p50, duration_ms.p99)
            });
            rows.push(("stages, p50/p99 (ms)", join_texts(quantiles, ", ")));
            let worst =
                self.windows.iter().filter(|it| it.latency_ms.p99 == self.worst_window_p99_ms);
            let worst = worst.map(|it| ("slowest 1% of the worst window, mean (ms)", &it.stages));
            let steady = ("slowest 1% outside failures, mean (ms)", &self.steady_stages);
            for (label, stages) in [steady].into_iter().chain(worst.take(has_timeline.into())) {
                let means =
                    stages.slowest.iter().map(|it| format!("{} {:.1}", it.name, it.mean_ms));
                rows.extend((!stages.slowest.is_empty()).then(|| (label, join_texts(means, ", "))));
            }
            rows.push(("seal-to-saved", self.save_delay_ms.format("ms")));
        }
        let (idle_percent, unsynced_count) =
            (100.0 * self.idle_sender_share, self.sealed_unsynced_count);
        let senders = format!("{idle_percent:.0}% idle for 30 s; {unsynced_count} sealed unsynced");
        rows.push(("senders", senders));
        if self.windows.iter().any(|it| it.connections_per_device > 0.0) {
            let find_max =
                |get: fn(&WindowFigures) -> f64| self.windows.iter().map(get).fold(0.0, f64::max);
            let counts = self.windows.iter().map(|it| format!("{:.2}", it.connections_per_device));
            let (counts, dials) = (join_texts(counts, " "), find_max(|it| it.dials_per_second));
            rows.push(("connections per device", format!("{counts}; up to {dials:.0} dials/s")));
        }
    }

    pub(super) fn add_usage_rows(&self, rows: &mut Rows) {
        let mut threads = BTreeMap::<_, ThreadTimes>::new();
        self.relays.iter().for_each(|relay| add_thread_times(&mut threads, &relay.threads));
        threads.retain(|_, times| times.running_s >= 0.01);
        let total_s = self.relays.len() as f64 * self.scenario.duration_s;
        let shares = threads.iter().map(|(name, times)| {
            let [running, runnable] =
                [times.running_s, times.runnable_s].map(|it| 100.0 * it / total_s);
            format!("{name} {running:.1}/{runnable:.1}")
        });
        rows.push(("relay threads, running/runnable (% of a core)", join_texts(shares, ", ")));
        let (device_nodes, relay_nodes) = self.nodes.iter().partition(|it| it.device_count > 0);
        rows.extend(describe_nodes(device_nodes).map(|text| ("device machines", text)));
        rows.extend(describe_nodes(relay_nodes).map(|text| ("relay machines", text)));
        if self.round_trip_ms.count > 0 {
            rows.push(("network round trip", self.round_trip_ms.format("ms")));
        }
    }
}

/// Describes the means of `nodes`, unless there are none.
fn describe_nodes(nodes: Vec<&NodeUsage>) -> Option<String> {
    let compute_mean = |get: &dyn Fn(&NodeUsage) -> f64| {
        nodes.iter().map(|node| get(node)).sum::<f64>() / nodes.len() as f64
    };
    let groups: [&[&str]; 6] =
        [&["user", "nice"], &["system"], &["softirq", "irq"], &["steal"], &["iowait"], &["idle"]];
    let shares = groups.iter().map(|states| {
        format!(
            "{:.0}% {}",
            100.0 * compute_mean(&|it| it.traffic.sum_cpu_shares(states)),
            states[0]
        )
    });
    let [p50, p99] = [compute_mean(&|it| it.fsync_p50_ms), compute_mean(&|it| it.fsync_p99_ms)];
    let text = format!("{}; fsync p50 {p50:.1} ms, p99 {p99:.1} ms", join_texts(shares, ", "));
    (!nodes.is_empty()).then_some(text)
}

fn join_texts(texts: impl Iterator<Item = String>, separator: &str) -> String {
    texts.collect::<Vec<_>>().join(separator)
}
