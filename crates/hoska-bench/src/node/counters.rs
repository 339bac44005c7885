//! The kernel's counters for the whole machine.

use std::collections::BTreeMap;
use std::fs;

use crate::clock::{Micros, get_time, to_seconds};
use crate::report::MachineUsage;

/// The fields of the first line of `/proc/stat`.
const CPU_STATES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
/// Columns of `/proc/net/dev`.
const INTERFACE_COLUMNS: [(usize, &str); 5] = [
    (0, "received_bytes"),
    (1, "received_packets"),
    (8, "sent_bytes"),
    (9, "sent_packets"),
    (11, "dropped_packets"),
];

/// The counters at one time. Those that the kernel lacks are absent.
#[derive(Clone)]
pub struct Counters {
    time: Micros,
    cpu_ticks: Vec<f64>,
    values: BTreeMap<String, f64>,
}

impl Counters {
    pub fn read() -> Self {
        let read_file = |path: &str| fs::read_to_string(path).unwrap_or_default();
        let cpu_ticks = parse_numbers(&read_file("/proc/stat")).take(CPU_STATES.len()).collect();
        let mut values = BTreeMap::new();
        for resource in ["cpu", "io"] {
            let text = read_file(&format!("/proc/pressure/{resource}"));
            let total = text.split_once("total=").and_then(|(_, rest)| parse_numbers(rest).next());
            values.extend(total.map(|micros| (format!("{resource}_pressure"), micros / 1e6)));
        }
        for (name, columns) in
            read_file("/proc/net/dev").lines().filter_map(|it| it.split_once(':'))
        {
            let columns: Vec<f64> = parse_numbers(columns).collect();
            values.extend(INTERFACE_COLUMNS.iter().filter_map(|&(index, column)| {
                Some((format!("{}_{column}", name.trim()), *columns.get(index)?))
            }));
        }
        let snmp = read_file("/proc/net/snmp");
        let mut rows = snmp.lines().filter_map(|line| line.strip_prefix("Tcp:"));
        if let (Some(names), Some(numbers)) = (rows.next(), rows.next()) {
            for (name, value) in names.split_whitespace().zip(parse_numbers(numbers)) {
                match name {
                    "OutSegs" => values.insert("tcp_sent_segments".into(), value),
                    "RetransSegs" => values.insert("tcp_retransmitted_segments".into(), value),
                    _ => None,
                };
            }
        }
        let vmstat = read_file("/proc/vmstat");
        let written = vmstat.split_once("pgpgout").and_then(|(_, rest)| parse_numbers(rest).next());
        values.extend(written.map(|kibibytes| ("disk_written_bytes".into(), kibibytes * 1024.0)));
        Self { time: get_time(), cpu_ticks, values }
    }

    /// Returns the usage between `earlier` and these counters.
    pub fn compute_usage(&self, earlier: &Self) -> MachineUsage {
        let duration_s = to_seconds(self.time - earlier.time);
        let ticks = self.cpu_ticks.iter().zip(&earlier.cpu_ticks).map(|(new, old)| new - old);
        let total = ticks.clone().sum::<f64>().max(1.0);
        let cpu_shares =
            CPU_STATES.iter().zip(ticks).map(|(&state, it)| (state.into(), it / total));
        let rates = self.values.iter().filter_map(|(name, value)| {
            let difference = value - earlier.values.get(name)?;
            (difference > 0.0).then(|| (name.clone(), difference / duration_s))
        });
        MachineUsage { duration_s, cpu_shares: cpu_shares.collect(), per_second: rates.collect() }
    }
}

fn parse_numbers(text: &str) -> impl Iterator<Item = f64> {
    text.split_whitespace().filter_map(|word| word.parse().ok())
}

/// The usage of the machine in each phase that has ended.
pub struct PhaseLog {
    start: Counters,
    pub phases: Vec<(String, MachineUsage)>,
}

impl PhaseLog {
    pub fn start() -> Self {
        Self { start: Counters::read(), phases: Vec::new() }
    }

    /// Ends the phase `name`, and starts the next.
    pub fn finish_phase(&mut self, name: &str) {
        let start = std::mem::replace(&mut self.start, Counters::read());
        self.phases.push((name.to_owned(), self.start.compute_usage(&start)));
    }
}
