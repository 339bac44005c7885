//! Benchmarks of one device: the unblock storm, catch-up and start-up.
//!
//! The parent prepares a store. A fresh process that is pinned to the given cores does the timed
//! work, so that its peak RSS is the device's alone, and then checks the result.

pub mod catch_up;
mod conversation;
pub mod start_up;
pub mod unblock;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hoska_device::Engine;
use hoska_relay::provision::{Operator, RelaySpec};
use hoska_wire::Network;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

use crate::channel::{read_message, write_message};
use crate::schedule::derive_rng;
use crate::system::{MIB, read_peak_rss};
use crate::worker::{Role, WorkerOptions, read_log_tail};
use crate::{relay, synthetic};

/// The input of a measuring process.
#[derive(Debug, Serialize, Deserialize)]
pub struct Task {
    store_directory: PathBuf,
    work: Work,
}

#[derive(Debug, Serialize, Deserialize)]
enum Work {
    Unblock { key_event: Bytes, message_count: u32 },
    CatchUp { message_count: u32 },
    StartUp { held_count: u64 },
}

/// The output of a measuring process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timing {
    pub seconds: f64,
    pub peak_rss_mib: f64,
}

/// Runs a measuring process.
pub async fn run(Task { store_directory, work }: Task, mut channel: UnixStream) -> Result<()> {
    let timing = match work {
        Work::Unblock { key_event, message_count } => {
            unblock::measure(&store_directory, key_event, message_count)
        }
        Work::CatchUp { message_count } => catch_up::measure(&store_directory, message_count).await,
        Work::StartUp { held_count } => start_up::measure(&store_directory, held_count).await,
    };
    write_message(&mut channel, &timing?).await
}

impl Task {
    async fn run_on_cores(&self, core_count: usize) -> Result<Timing> {
        // A random set of cores keeps concurrent benchmarks apart.
        let core_set = rand::random_range(0..crate::system::get_core_count());
        let worker =
            WorkerOptions { core_count: Some(core_count), core_set, ..Role::Measurement.into() };
        let log_file = self.store_directory.with_extension("log");
        let (mut process, mut channel) = worker.spawn(self, &log_file).await?;
        let timing = read_message(&mut channel).await;
        let Ok(timing) = timing else {
            process.wait().await?;
            bail!("the measurement failed: {}", read_log_tail(&log_file));
        };
        Ok(timing)
    }
}

impl Timing {
    /// Combines `duration` with the peak RSS of this process so far.
    fn new(duration: Duration) -> Result<Self> {
        let peak_rss_mib = read_peak_rss(std::process::id())? as f64 / MIB;
        Ok(Self { seconds: duration.as_secs_f64(), peak_rss_mib })
    }
}

/// Returns a network whose relays never run, for stores that stay offline.
fn create_idle_network(directory: &Path) -> Result<Network> {
    let specs: Vec<_> = relay::find_free_addresses(2)?.iter().map(RelaySpec::new).collect();
    Ok(Operator::create(&directory.join("operator"), &specs)?.get_network())
}

fn import_orphans(engine: &mut Engine, count: usize) -> Result<()> {
    for batch in synthetic::generate_orphans(derive_rng(0, "orphans", 0), count) {
        engine.import(batch).context("cannot import the orphans")?;
    }
    Ok(())
}
