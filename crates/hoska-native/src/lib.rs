//! The [`Platform`] of Linux, Android, macOS and Windows.

mod file_system;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;
mod verified_file;
mod vfs;

use std::ffi::CStr;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use hoska_base::platform::{FileSystem, PeriodicTask, Platform};
use hoska_base::thread_pool::{LazyPool, ThreadPool, ThreadPoolBuilder};
pub use system::{create_private_file, get_host_name, try_lock_file};
pub use verified_file::VerifiedFile;

/// One writer cannot keep more threads busy.
const MAX_POOL_THREAD_COUNT: usize = 4;
const PERIODIC_STACK_LENGTH: usize = 64 << 10;

static CLOCK_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Leaves one core to the writer, and is `None` if there is no other.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = thread::available_parallelism().map_or(1, NonZeroUsize::get) - 1;
    let builder = ThreadPoolBuilder::new()
        .num_threads(thread_count.min(MAX_POOL_THREAD_COUNT))
        .thread_name(|index| format!("hoska-verify-{index}"));
    (thread_count > 0).then(|| builder.build().ok()).flatten()
});

/// The operating system's clocks, threads and files.
#[derive(Clone, Copy, Debug)]
pub struct NativePlatform;

impl Platform for NativePlatform {
    fn read_monotonic_clock(&self) -> Duration {
        CLOCK_ORIGIN.elapsed()
    }

    fn read_wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn start_periodic_task(&self, interval: Duration, mut task: PeriodicTask) -> io::Result<()> {
        let run_thread = move || {
            while task() {
                thread::sleep(interval);
            }
        };
        let builder = thread::Builder::new().name("hoska-monitor".to_owned());
        builder.stack_size(PERIODIC_STACK_LENGTH).spawn(run_thread).map(drop)
    }

    fn get_thread_pool(&self) -> LazyPool {
        LazyPool::new(&POOL)
    }

    fn get_vfs_name(&self) -> &CStr {
        vfs::register_vfs()
    }

    fn get_file_system(&self) -> Option<&dyn FileSystem> {
        Some(self)
    }
}
