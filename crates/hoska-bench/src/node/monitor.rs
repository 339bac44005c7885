//! Measures the resources that processes use, and whether the machine itself limits the run.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinHandle;

use crate::clock::{RunClock, get_time, to_micros};
use crate::report::{Histogram, RelayUsage};
use crate::system::{MachineTimes, read_cpu_seconds, read_peak_rss};
use crate::worker::Process;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// Samples the machine while messages are sent.
pub struct Monitor {
    /// Dropping it stops the thread.
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<(f64, Histogram)>>,
}

/// Sums the usage of the successive processes of one relay or device.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsageMeter {
    pub cpu_seconds: f64,
    peak_rss_bytes: u64,
}

impl Monitor {
    pub fn start(directory: &Path, clock: RunClock, duration_s: f64) -> Self {
        let (stop, stopped) = mpsc::channel();
        let path = directory.join("fsync-probe");
        let sample = move || {
            let (file, mut fsync_durations) = (File::create(path)?, Histogram::default());
            let mut first_times = MachineTimes::read()?;
            while stopped.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && clock.get_time() < to_micros(duration_s)
            {
                if clock.get_time() < 0 {
                    first_times = MachineTimes::read()?;
                }
                let start = get_time();
                file.write_all_at(&start.to_be_bytes(), 0)?;
                file.sync_data()?;
                fsync_durations.record(get_time() - start);
            }
            let utilization = MachineTimes::read()?.compute_utilization(first_times);
            Ok((utilization, fsync_durations))
        };
        Self { stop, thread: tokio::task::spawn_blocking(sample) }
    }

    /// Returns the utilization of the cores, and the durations of fsync.
    pub async fn finish(self) -> Result<(f64, Histogram)> {
        drop(self.stop);
        self.thread.await?
    }
}

impl UsageMeter {
    pub fn to_relay_usage(self, index: usize) -> RelayUsage {
        RelayUsage { index, cpu_seconds: self.cpu_seconds, peak_rss_bytes: self.peak_rss_bytes }
    }

    /// Excludes what `process` has used so far.
    pub fn start(&mut self, process: &Process) {
        self.cpu_seconds -= read_cpu_seconds(process.get_pid()).unwrap_or(0.0);
    }

    /// Adds what `process` has used. Call it once, before the process is killed.
    pub fn stop(&mut self, process: &Process) {
        // A process that has exited by itself is reported elsewhere.
        self.cpu_seconds += read_cpu_seconds(process.get_pid()).unwrap_or(0.0);
        self.peak_rss_bytes =
            self.peak_rss_bytes.max(read_peak_rss(process.get_pid()).unwrap_or(0));
    }
}
