//! A device's virtual clocks, with its databases on a simulated disk.

use std::ffi::CStr;
use std::io;
use std::time::{Duration, SystemTime};

use hoska_device::driver::{FileSystem, LazyPool, PeriodicTask, Platform, UnixPlatform};
use parking_lot::Mutex;

use super::vfs::VFS_NAME;

/// The wall time at which every simulation starts.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Its clocks advance only when the device runs.
#[derive(Default)]
pub struct VirtualPlatform {
    /// The monotonic time, and the wall time since the Unix epoch.
    times: Mutex<(Duration, Duration)>,
}

impl VirtualPlatform {
    pub fn set_time(&self, now: Duration, offset_days: i32) {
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

    fn start_periodic_task(&self, _: Duration, _: PeriodicTask) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The results of the pool do not depend on its timing.
    fn get_thread_pool(&self) -> LazyPool {
        UnixPlatform.get_thread_pool()
    }

    fn get_vfs_name(&self) -> &CStr {
        VFS_NAME
    }

    fn get_file_system(&self) -> Option<&dyn FileSystem> {
        None
    }
}
