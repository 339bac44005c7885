//! Runs relays and devices as child processes of the `hoska` binary.
//!
//! Every function here blocks, so call none of them from an async task. Dropping a handle kills its
//! process.

mod child;
mod cluster;
mod device;

use std::fmt::Display;
use std::thread;
use std::time::{Duration, Instant};

pub use rustix::process::Signal;

pub use self::child::ChildProcess;
pub use self::cluster::{LocalCluster, Manifest, ManifestRelay, RelayProcess};
pub use self::device::DeviceProcess;
use crate::{Error, ErrorCode};

/// How long a process may take to become ready, on a machine that may be overloaded.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Calls `poll` with backoff until it returns a value or an error, or until `timeout` has passed.
/// `description` completes the sentence "timed out waiting until".
pub fn wait_until<T>(
    description: impl Display,
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>, Error>,
) -> Result<T, Error> {
    let start = Instant::now();
    loop {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        if start.elapsed() >= timeout {
            let message = format!("timed out after {timeout:?} waiting until {description}");
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        thread::sleep(
            (start.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(50)),
        );
    }
}
