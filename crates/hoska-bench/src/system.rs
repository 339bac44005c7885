//! Resource limits and usage of Linux processes.

use std::fs;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub const MIB: f64 = (1 << 20) as f64;

/// Raises the limit on open files as far as the process may.
pub fn raise_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

pub fn get_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Returns the number of cores that the process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Restricts this thread, and those that it starts, to the `index`th set of `core_count` cores.
pub fn pin_to_cores(core_count: usize, index: usize) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut selected = CpuSet::new();
    cores.cycle().skip(index * core_count).take(core_count).for_each(|core| selected.set(core));
    Ok(sched_setaffinity(None, &selected)?)
}

/// Returns the user and system time of a process, in seconds.
pub fn read_cpu_seconds(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // The command name may contain spaces. utime and stime are the 12th and 13th fields after it.
    let (_, fields) = stat.rsplit_once(')').context("/proc/PID/stat has no command name")?;
    let ticks = fields.split_whitespace().skip(11).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / rustix::param::clock_ticks_per_second() as f64)
}

/// Returns the highest resident set size that a process has had, in bytes.
pub fn read_peak_rss(pid: u32) -> Result<u64> {
    read_memory_field(&format!("/proc/{pid}/status"), "VmHWM:")
}

/// Returns the proportional set size of a process, in bytes.
pub fn read_pss(pid: u32) -> Result<u64> {
    read_memory_field(&format!("/proc/{pid}/smaps_rollup"), "Pss:")
}

fn read_memory_field(path: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
    Ok(value.with_context(|| format!("{path} has no {name}"))?.trim().parse::<u64>()? << 10)
}

/// The time that all cores of the machine have spent, in clock ticks.
#[derive(Clone, Copy)]
pub struct MachineTimes {
    idle: u64,
    total: u64,
}

impl MachineTimes {
    pub fn read() -> Result<Self> {
        let stat = fs::read_to_string("/proc/stat")?;
        // user, nice, system, idle, iowait, irq, softirq, steal
        let fields = stat.split_whitespace().skip(1).take(8).map(str::parse);
        let ticks = fields.collect::<Result<Vec<u64>, _>>()?;
        Ok(Self { idle: ticks.iter().skip(3).take(2).sum(), total: ticks.iter().sum() })
    }

    /// Returns the share of the time since `earlier` in which the cores were busy.
    pub fn compute_utilization(self, earlier: Self) -> f64 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        1.0 - self.idle.saturating_sub(earlier.idle) as f64 / total as f64
    }
}
