//! A device starts with a large held set.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use hoska_relay::Limits;

use super::conversation::Conversation;
use super::{Task, Timing, Work, import_orphans};
use crate::relay::start_local_network;

/// The device stays connected this long, so that its RSS includes requesting the missing keys.
const OBSERVATION_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The number of held events
    #[arg(long, default_value_t = 2_000_000)]
    pub orphans: usize,
    /// The number of cores of the device
    #[arg(long, default_value = "4")]
    pub cores: std::num::NonZeroUsize,
}

/// Runs the benchmark in `directory` and prints its result.
pub async fn run(&Options { orphans, cores }: &Options, directory: &Path) -> Result<()> {
    let (network, _relays) = start_local_network(directory, 3, &Limits::default()).await?;
    let store_directory = Conversation::create(directory, &network)?.recipient_directory;
    import_orphans(&mut Engine::open(&store_directory, Environment::default())?, orphans)?;
    let task = Task { store_directory, work: Work::StartUp { held_count: orphans as u64 } };
    let Timing { seconds, peak_rss_mib } = task.run_on_cores(cores.get()).await?;
    println!(
        "start-up: {:.1} ms, peak RSS {peak_rss_mib:.1} MiB ({orphans} held events; {cores} cores)",
        seconds * 1e3
    );
    Ok(())
}

/// Times the device from opening its store until it has answered what a first screen asks.
pub(super) async fn measure(store_directory: &Path, held_count: u64) -> Result<Timing> {
    let start = Instant::now();
    let engine = Engine::open(store_directory, Environment::default())?;
    let device = Device::start(engine, DeviceOptions::default())?;
    let status = device.call(Engine::get_status).await?;
    let groups = device.call(Engine::list_groups).await?;
    let duration = start.elapsed();
    ensure!(status.held == held_count, "expected {held_count} held events in {status:?}");
    ensure!(groups.len() == 1, "expected one group, found {}", groups.len());
    tokio::time::sleep(OBSERVATION_TIME).await;
    Timing::new(duration)
}
