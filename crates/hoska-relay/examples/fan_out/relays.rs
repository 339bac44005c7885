//! Relay processes, and their CPU time.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};

use hoska_relay::RelayConfig;
use hoska_relay::config::CertificateFiles;
use hoska_relay::provision::RelayFiles;

use crate::Arguments;

pub struct RelayProcess(Child);

impl Drop for RelayProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn start_relay(files: &RelayFiles, arguments: &Arguments) -> RelayProcess {
    let mut config = RelayConfig::load(&files.config_file).unwrap();
    config.limits.max_coalescing_delay_ms = arguments.max_coalescing_delay_ms;
    config.shard_count = arguments.shards;
    let to_files =
        |path| CertificateFiles { chain_file: PathBuf::clone(path), key_file: path.clone() };
    config.websocket.certificate = arguments.certificate.as_ref().map(to_files);
    config.save(&files.config_file).unwrap();
    let program = arguments.relay_program.clone().or(std::env::current_exe().ok());
    let mut command = Command::new(program.unwrap());
    RelayProcess(command.arg("--serve").arg(&files.config_file).spawn().unwrap())
}

/// Returns the CPU time of a relay's threads, by their names.
pub fn read_cpu_seconds(relay: &RelayProcess) -> BTreeMap<String, f64> {
    let mut seconds = BTreeMap::new();
    for task in fs::read_dir(format!("/proc/{}/task", relay.0.id())).unwrap() {
        let read = |name| fs::read_to_string(task.as_ref().unwrap().path().join(name));
        if let (Ok(name), Ok(statistics)) = (read("comm"), read("schedstat")) {
            let nanoseconds: f64 = statistics.split(' ').next().unwrap().parse().unwrap();
            let name = name.trim().strip_prefix("relay-").unwrap_or("other").to_owned();
            *seconds.entry(name).or_default() += nanoseconds / 1e9;
        }
    }
    seconds
}

/// Returns the CPU seconds of all handshakes so far, and the resident memory in KiB.
pub fn measure_connection_usage(relays: &[RelayProcess]) -> [f64; 2] {
    let read_memory = |relay: &RelayProcess| -> f64 {
        let status = fs::read_to_string(format!("/proc/{}/status", relay.0.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    };
    let seconds = relays.iter().map(|relay| read_cpu_seconds(relay)["handshake"]).sum();
    [seconds, relays.iter().map(read_memory).sum()]
}

pub fn report_cpu_time(
    before: &[BTreeMap<String, f64>],
    after: &[BTreeMap<String, f64>],
    delivery_count: u64,
    seconds: f64,
) {
    let (mut cores_by_name, mut cores_by_relay) =
        (BTreeMap::<&str, f64>::new(), vec![0.0; after.len()]);
    for (index, times) in after.iter().enumerate() {
        for (name, time) in times {
            let cores = (time - before[index][name]) / seconds;
            *cores_by_name.entry(name).or_default() += cores;
            cores_by_relay[index] += cores;
        }
    }
    let efficiency = delivery_count as f64 / seconds / cores_by_relay.iter().sum::<f64>();
    println!(
        "{efficiency:.0} deliveries per CPU-second; cores {cores_by_name:.2?}, by relay {cores_by_relay:.2?}"
    );
}
