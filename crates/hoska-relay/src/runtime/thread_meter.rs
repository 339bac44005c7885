//! Measures for how much of the time each thread runs or waits for a core.
//!
//! Only the scheduler knows the wait that precedes a wake-up, which is most of the delay on a machine
//! with too few cores. Without Linux's `schedstat`, no thread counts as saturated.

use std::fs::File;
use std::io::{Read, Seek};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::context::Context;
use crate::load::SATURATION_UTILIZATION;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The kernel adds a wait only when it ends, so single samples are uneven.
const SATURATION_MEMORY: Duration = Duration::from_secs(1);

/// The `schedstat` file of each thread, with its last reading.
#[derive(Default)]
pub(super) struct ThreadMeter(Mutex<Vec<(File, ThreadTimes)>>);

#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    running_ns: u64,
    waiting_ns: u64,
    /// How often the thread has got a core.
    slice_count: u64,
}

impl ThreadMeter {
    pub fn register_current_thread(&self) {
        let file = File::open("/proc/thread-self/schedstat");
        self.0.lock().extend(file.map(|file| (file, ThreadTimes::default())));
    }

    /// Keeps the threads' part of [`crate::load::Load`] current.
    pub async fn report_load(self: Arc<Self>, context: Arc<Context>) {
        let (mut sample_time, mut saturation_end) = (Instant::now(), Instant::now());
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let (times, now) = (self.take_times(), Instant::now());
            let period = now - std::mem::replace(&mut sample_time, now);
            let runnable_ns = times.iter().map(|it| it.running_ns + it.waiting_ns).max();
            if Duration::from_nanos(runnable_ns.unwrap_or(0))
                > period.mul_f64(SATURATION_UTILIZATION)
            {
                saturation_end = now + SATURATION_MEMORY;
            }
            context.load.set_saturated_thread(now < saturation_end);
            let waiting_ns: u64 = times.iter().map(|it| it.waiting_ns).sum();
            let slice_count: u64 = times.iter().map(|it| it.slice_count).sum();
            let delay = Duration::from_nanos(waiting_ns / slice_count.max(1));
            context
                .load
                .set_scheduling_delay(delay.max(context.load.get_scheduling_delay() * 3 / 4));
        }
    }

    /// Returns the times of each thread since the last call.
    fn take_times(&self) -> Vec<ThreadTimes> {
        let take_difference = |(file, last): &mut (File, ThreadTimes)| {
            let previous = std::mem::replace(last, read_times(file)?);
            Some(ThreadTimes {
                running_ns: last.running_ns.saturating_sub(previous.running_ns),
                waiting_ns: last.waiting_ns.saturating_sub(previous.waiting_ns),
                slice_count: last.slice_count.saturating_sub(previous.slice_count),
            })
        };
        self.0.lock().iter_mut().filter_map(take_difference).collect()
    }
}

fn read_times(file: &mut File) -> Option<ThreadTimes> {
    let mut buffer = [0; 64];
    let length = file.rewind().and_then(|()| file.read(&mut buffer)).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace();
    let mut parse_field = || fields.next()?.parse().ok();
    Some(ThreadTimes {
        running_ns: parse_field()?,
        waiting_ns: parse_field()?,
        slice_count: parse_field()?,
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn computation_counts_as_running_time() {
        let (meter, start, mut total_ns) = (ThreadMeter::default(), Instant::now(), 0);
        meter.register_current_thread();
        meter.take_times();
        while total_ns < 20_000_000 {
            assert!(start.elapsed() < Duration::from_secs(60), "running_ns stays at {total_ns}");
            total_ns += meter.take_times()[0].running_ns;
        }
    }
}
