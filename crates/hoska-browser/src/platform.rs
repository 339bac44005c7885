//! The clocks, timers and files of a worker.

use std::ffi::CStr;
use std::io;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use hoska_device::driver::{FileSystem, LazyPool, PeriodicTask, Platform};
use hoska_device::executor::{self, Instant};

use crate::storage;

static CLOCK_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Use it only after [`storage::mount`].
pub struct BrowserPlatform;

impl Platform for BrowserPlatform {
    fn read_monotonic_clock(&self) -> Duration {
        CLOCK_ORIGIN.elapsed()
    }

    fn read_wall_clock(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(js_sys::Date::now() as u64)
    }

    /// The task waits for a commit, so a long one counts as a suspension and costs a round.
    fn start_periodic_task(&self, interval: Duration, mut task: PeriodicTask) -> io::Result<()> {
        wasm_bindgen_futures::spawn_local(async move {
            while task() {
                executor::sleep(interval).await;
            }
        });
        Ok(())
    }

    fn get_thread_pool(&self) -> LazyPool {
        LazyPool::default()
    }

    fn get_vfs_name(&self) -> &CStr {
        storage::VFS_NAME
    }

    fn get_file_system(&self) -> Option<&dyn FileSystem> {
        Some(&storage::PoolFileSystem)
    }
}
