//! The labelled lines of a report, for the terminal and for the table on the HTML page.

use std::fmt;

use super::Report;
use super::links::LinkFigures;
use super::measurements::Findings;
use super::summary::Quantiles;
use crate::scenario::ClientMode;
use crate::system::MIB;

impl Report {
    pub(super) fn list_rows(&self) -> Vec<(&'static str, String)> {
        let clients = match self.scenario.clients {
            ClientMode::Devices => "device processes",
            ClientMode::Storeless => "sync clients (no store or cryptography)",
            ClientMode::Light => "light clients (no store or cryptography)",
            ClientMode::Nats => "light clients of NATS JetStream",
        };
        let mut rows = vec![(
            "load",
            format!(
                "{} {clients} on {} nodes, {:.0} messages/s, {:.0} deliveries/s",
                self.totals.device_count,
                self.nodes.len(),
                self.messages_per_second,
                self.deliveries_per_second
            ),
        )];
        if self.latency_ms.count > 0 && self.scenario.traffic.in_flight_per_sender.is_none() {
            let Quantiles { count, missing_count, .. } = self.latency_ms;
            let (latency, worst) = (self.latency_ms.format("ms"), self.worst_window_p99_ms);
            let details =
                format!("worst window p99 {worst:.1} ms; {missing_count} of {count} missing");
            rows.push(("send-to-apply", format!("{latency}; {details}")));
            self.add_stage_rows(&mut rows);
        }
        let peak_rss = self.relays.iter().map(|relay| relay.peak_rss_bytes).max().unwrap_or(0);
        rows.push((
            "relays",
            format!(
                "{:.0} deliveries per CPU-second, peak RSS {:.0} MiB, {} refused sends",
                self.deliveries_per_relay_cpu_second,
                peak_rss as f64 / MIB,
                self.refused_count
            ),
        ));
        self.add_usage_rows(&mut rows);
        self.add_device_rows(&mut rows);
        self.add_link_rows(&mut rows);
        let missing = self.missing.iter();
        rows.extend(
            missing.map(|(cause, it)| ("not delivered", format!("{cause:?}: {}", it.count))),
        );
        rows.extend(self.bottlenecks.iter().map(|text| ("bottleneck", text.clone())));
        if self.failures.count > 0 {
            rows.push(("failed operations", self.failures.to_string()));
        }
        let violations = self.violations.iter();
        rows.extend(violations.map(|(promise, it)| ("violation", format!("{promise:?}: {it}"))));
        let verdict = if self.is_clean { "clean" } else { "FAILED, so the figures are void" };
        rows.push(("check", verdict.to_owned()));
        rows
    }

    fn add_link_rows(&self, rows: &mut Vec<(&'static str, String)>) {
        let LinkFigures { latencies, backlogs, traffic } = &self.links;
        // A single row would repeat the overall latency.
        for it in latencies.iter().filter(|_| latencies.len() > 1) {
            let (latency, count) = (it.latency_ms.format("ms"), it.latency_ms.count);
            let over_limit = format!("{} of {count} above 10 s", it.over_ten_seconds_count);
            rows.push(("latency", format!("{} to {}: {latency}; {over_limit}", it.from, it.to)));
        }
        for it in backlogs {
            let (kilobytes, percent) =
                (it.mean_bytes / 1e3, 100.0 * it.plain_tcp_mean_s / it.mean_s);
            let own = format!(
                "{:?} on {}: {kilobytes:.0} KB in {:.1} s",
                it.direction, it.link, it.mean_s
            );
            let reference = format!("plain TCP {:.1} s", it.plain_tcp_mean_s);
            rows.push(("backlog", format!("{own}; {reference}; {percent:.0}% of its rate")));
        }
        for it in traffic {
            let [down, up] =
                [it.down_bytes_per_hour, it.up_bytes_per_hour].map(|bytes| bytes / 1e3);
            let bytes = format!("{:.0} KB per device-hour ({down:.0} down, {up:.0} up)", down + up);
            let silence = format!("longest silence {:.1} s", it.longest_silence_s);
            rows.push(("IP traffic", format!("{}: {bytes}; {silence}", it.link)));
        }
    }

    fn add_device_rows(&self, rows: &mut Vec<(&'static str, String)>) {
        let Some(devices) = &self.devices else { return };
        let (pss, cpu) = (devices.pss_mib.format("MiB"), devices.cpu_microseconds_per_delivery);
        rows.push(("devices", format!("PSS {pss}; {cpu:.0} µs of CPU per delivery")));
        rows.push((
            "link",
            format!(
                "{:.0} B per message beyond text and parent; {} key events for {:.1} required",
                devices.overhead_bytes_per_message,
                devices.key_event_count,
                devices.required_key_event_count
            ),
        ));
        for catch_ups in &self.catch_ups {
            let (link, duration) = (&catch_ups.link, catch_ups.duration_s.format("s"));
            let (slow_count, count) = (catch_ups.slow_count, catch_ups.duration_s.count);
            let newest = catch_ups.newest_message_delay_s.p99;
            let newest = format!("newest message after {newest:.1} s at p99");
            let slow = format!("{slow_count} of {count} above 1.25 x link time + 2 s");
            rows.push(("reconnection", format!("{link} link: {duration}; {slow}; {newest}")));
        }
    }
}

impl Quantiles {
    pub(super) fn format(&self, unit: &str) -> String {
        let Self { p50, p99, max, .. } = self;
        format!("p50 {p50:.1} {unit}, p99 {p99:.1} {unit}, max {max:.1} {unit}")
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, such as", self.count)?;
        self.examples.iter().try_for_each(|example| write!(formatter, "\n    {example}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_rows().iter().try_for_each(|(label, text)| writeln!(formatter, "{label}: {text}"))
    }
}
