//! Runs relays and devices as child processes of the `hoska` binary.
//!
//! Every function here blocks, so call none of them from an async task. Dropping a handle kills its
//! process.

mod child;
mod cluster;
mod device;

use std::time::Duration;

pub use rustix::process::Signal;

pub use self::child::ChildProcess;
pub use self::cluster::{LocalCluster, Manifest, ManifestRelay, RelayProcess};
pub use self::device::DeviceProcess;

/// How long a process may take to become ready, on a machine that may be overloaded.
const START_TIMEOUT: Duration = Duration::from_secs(60);
