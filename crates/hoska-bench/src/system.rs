//! Resource limits and usage of Linux processes.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::report::ThreadTimes;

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
    let (_, [user_s, system_s]) = read_stat(Path::new(&format!("/proc/{pid}")))?;
    Ok(user_s + system_s)
}

/// Lists the ID, the name and the times of each thread that a process has now.
pub fn list_thread_times(pid: u32) -> Vec<(u32, String, ThreadTimes)> {
    let read_thread = |directory: &Path| {
        let (name, [_, system_s]) = read_stat(directory).ok()?;
        let id = directory.file_name()?.to_str()?.parse().ok()?;
        let schedstat = fs::read_to_string(directory.join("schedstat")).ok()?;
        let mut fields = schedstat.split_whitespace().filter_map(|it| it.parse::<f64>().ok());
        let (running_s, runnable_s) = (fields.next()? / 1e9, fields.next()? / 1e9);
        Some((
            id,
            name,
            ThreadTimes { running_s, system_s, runnable_s, timeslice_count: fields.next()? },
        ))
    };
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| read_thread(&entry.path())).collect()
}

/// Returns the name of a process or thread, and its user and system time in seconds.
fn read_stat(directory: &Path) -> Result<(String, [f64; 2])> {
    let stat = fs::read_to_string(directory.join("stat"))?;
    // The name may contain spaces. utime and stime are the 12th and 13th fields after it.
    let parts = stat.split_once('(').and_then(|(_, rest)| rest.rsplit_once(')'));
    let (name, fields) = parts.context("/proc/PID/stat has no command name")?;
    let read_seconds = |index| -> Result<f64> {
        let field = fields.split_whitespace().nth(index).context("/proc/PID/stat is too short")?;
        Ok(field.parse::<f64>()? / rustix::param::clock_ticks_per_second() as f64)
    };
    Ok((name.to_owned(), [read_seconds(11)?, read_seconds(12)?]))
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
