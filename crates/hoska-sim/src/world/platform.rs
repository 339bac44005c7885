//! A device's virtual clocks, with its databases on a simulated disk.

use std::ffi::CStr;
use std::io;
use std::time::{Duration, SystemTime};

use hoska_device::driver::{FileSystem, LazyPool, NativePlatform, PeriodicTask, Platform};
use parking_lot::Mutex;

use super::vfs::VFS_NAME;

/// The wall time at which every simulation starts.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Its clocks advance only when the device runs.
#[derive(Default)]
pub struct VirtualPlatform {
    /// The monotonic time, and the wall time since the Unix epoch.
    times: Mutex<(Duration, Duration)>,
    tasks: Mutex<Vec<ScheduledTask>>,
}

struct ScheduledTask {
    next_time: Duration,
    interval: Duration,
    task: PeriodicTask,
}

impl VirtualPlatform {
    /// Advances the clocks to `now`, and runs each periodic task at the times that it has missed.
    pub fn set_time(&self, now: Duration, offset_days: i32) {
        self.tasks.lock().retain_mut(|ScheduledTask { next_time, interval, task }| {
            while *next_time <= now {
                self.set_clocks(*next_time, offset_days);
                if !task() {
                    return false;
                }
                *next_time += *interval;
            }
            true
        });
        self.set_clocks(now, offset_days);
    }

    /// Skips the runs of the periodic tasks before `time`, until which the process has not run.
    pub fn postpone_tasks(&self, time: Duration) {
        self.tasks.lock().iter_mut().for_each(|task| task.next_time = task.next_time.max(time));
    }

    fn set_clocks(&self, now: Duration, offset_days: i32) {
        let (time, offset) =
            (START_TIME + now, Duration::from_hours(24) * offset_days.unsigned_abs());
        *self.times.lock() = (now, if offset_days < 0 { time - offset } else { time + offset });
    }
}

impl Platform for VirtualPlatform {
    fn read_monotonic_clock(&self) -> Duration {
        self.times.lock().0
    }

    fn read_wall_clock(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.times.lock().1
    }

    fn start_periodic_task(&self, interval: Duration, task: PeriodicTask) -> io::Result<()> {
        let next_time = self.read_monotonic_clock();
        self.tasks.lock().push(ScheduledTask { next_time, interval, task });
        Ok(())
    }

    /// The results of the pool do not depend on its timing.
    fn get_thread_pool(&self) -> LazyPool {
        NativePlatform.get_thread_pool()
    }

    fn get_vfs_name(&self) -> &CStr {
        VFS_NAME
    }

    fn get_file_system(&self) -> Option<&dyn FileSystem> {
        None
    }
}
