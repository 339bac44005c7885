//! Measures the resources that processes use, and whether the machine itself limits the run.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinHandle;

use super::counters::Counters;
use crate::clock::{RunClock, get_time, to_micros};
use crate::report::{Histogram, MachineUsage, RelayUsage, ThreadTimes};
use crate::scenario::Scenario;
use crate::system::{list_thread_times, read_cpu_seconds, read_peak_rss};
use crate::worker::Process;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// Samples the machine while messages are sent.
pub struct Monitor {
    /// Dropping it stops the thread.
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<MachineSamples>>,
}

#[derive(Default)]
pub struct MachineSamples {
    pub usage: MachineUsage,
    pub windows: Vec<MachineUsage>,
    pub fsync_durations: Histogram,
}

/// Sums the usage of the successive processes of one relay or device.
#[derive(Clone, Debug, Default)]
pub struct UsageMeter {
    pub cpu_seconds: f64,
    /// By the name of the thread. A thread that has ended before its process is missing.
    pub threads: BTreeMap<String, ThreadTimes>,
    /// By the ID of the thread.
    initial_times: BTreeMap<u32, ThreadTimes>,
    peak_rss_bytes: u64,
}

impl Monitor {
    pub fn start(directory: &Path, clock: RunClock, scenario: &Scenario) -> Self {
        let (stop, stopped) = mpsc::channel();
        let path = directory.join("fsync-probe");
        let [end, window_length] = [scenario.duration_s, scenario.window_s].map(to_micros);
        let sample = move || {
            let (file, mut samples) = (File::create(path)?, MachineSamples::default());
            let mut boundaries = Vec::new();
            while stopped.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && clock.get_time() < end
            {
                if clock.get_time() >= boundaries.len() as i64 * window_length {
                    boundaries.push(Counters::read());
                }
                let start = get_time();
                file.write_all_at(&start.to_be_bytes(), 0)?;
                file.sync_data()?;
                samples.fsync_durations.record(get_time() - start);
            }
            boundaries.push(Counters::read());
            samples.usage = boundaries[boundaries.len() - 1].compute_usage(&boundaries[0]);
            samples.windows = boundaries.windows(2).map(|it| it[1].compute_usage(&it[0])).collect();
            Ok(samples)
        };
        Self { stop, thread: tokio::task::spawn_blocking(sample) }
    }

    pub async fn finish(self) -> Result<MachineSamples> {
        drop(self.stop);
        self.thread.await?
    }
}

impl UsageMeter {
    pub fn to_relay_usage(&self, index: usize) -> RelayUsage {
        let Self { cpu_seconds, threads, peak_rss_bytes, .. } = self.clone();
        RelayUsage { index, cpu_seconds, peak_rss_bytes, threads, metrics: BTreeMap::new() }
    }

    /// Excludes what `process` has used so far.
    pub fn start(&mut self, process: &Process) {
        self.cpu_seconds -= read_cpu_seconds(process.get_pid()).unwrap_or(f64::NAN);
        let threads = list_thread_times(process.get_pid()).into_iter();
        self.initial_times = threads.map(|(id, _, times)| (id, times)).collect();
    }

    /// Adds what `process` has used. Call it once, before the process is killed.
    pub fn stop(&mut self, process: &Process) {
        // The time is unknown if the process has exited, or if this one has no descriptor left.
        self.cpu_seconds += read_cpu_seconds(process.get_pid()).unwrap_or(f64::NAN);
        self.peak_rss_bytes =
            self.peak_rss_bytes.max(read_peak_rss(process.get_pid()).unwrap_or(0));
        for (id, name, mut times) in list_thread_times(process.get_pid()) {
            times.add(self.initial_times.remove(&id).unwrap_or_default(), -1.0);
            self.threads.entry(name).or_default().add(times, 1.0);
        }
    }
}
