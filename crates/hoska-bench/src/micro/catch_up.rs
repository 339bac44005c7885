//! A device downloads a backlog from relays on loopback.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use hoska_relay::Limits;

use super::conversation::{Conversation, verify_history};
use super::{Task, Timing, Work};
use crate::relay::connection::Publisher;
use crate::relay::start_local_network;

const RELAY_COUNT: usize = 3;
const UPLOAD_BATCH_LENGTH: usize = 1000;
/// The benchmark fails if the device applies nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The number of messages in the backlog
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub messages: u32,
    /// The number of cores of the device. Each value of a list is a separate download
    #[arg(long, default_value = "4", value_delimiter = ',')]
    pub cores: Vec<NonZeroUsize>,
}

/// Runs the benchmark in `directory` and prints its results.
pub async fn run(Options { messages, cores }: &Options, directory: &Path) -> Result<()> {
    let limits = Limits {
        publish_events_per_second: NonZeroU32::MAX,
        publish_bytes_per_second: NonZeroU32::MAX,
        ..Limits::default()
    };
    let (network, _relays) = start_local_network(directory, RELAY_COUNT, &limits).await?;
    let mut conversation = Conversation::create(directory, &network)?;
    conversation.send_messages(*messages)?;
    let edge = network.verify_directory()?.relays.first().context("the network has no relay")?;
    let mut publisher = Publisher::connect(&network, edge).await?;
    for batch in conversation.events.chunks(UPLOAD_BATCH_LENGTH) {
        publisher.save_events(batch).await?;
    }
    drop(publisher);

    let mut recipient = Engine::open(&conversation.recipient_directory, Environment::default())?;
    for (index, cores) in cores.iter().enumerate() {
        let store_directory = directory.join(format!("recipient-{index}"));
        recipient.copy_store(&store_directory)?;
        let task = Task { store_directory, work: Work::CatchUp { message_count: *messages } };
        let Timing { seconds, peak_rss_mib } = task.run_on_cores(cores.get()).await?;
        println!(
            "catch-up: {:.0} events/s, peak RSS {peak_rss_mib:.1} MiB ({messages} messages of {} B \
             in {seconds:.3} s; {cores} cores)",
            f64::from(*messages) / seconds,
            conversation.compute_mean_message_length(),
        );
    }
    Ok(())
}

/// Times the device from before it connects until it has caught up and applied everything.
pub(super) async fn measure(store_directory: &Path, message_count: u32) -> Result<Timing> {
    let mut engine = Engine::open(store_directory, Environment::default())?;
    let min_applied_count = engine.get_status()?.applied + u64::from(message_count);
    let start = Instant::now();
    let device = Device::start(engine, DeviceOptions::default())?;
    let mut feed = device.watch_feed();
    let mut last_commit = start;
    // The feed also has key events, so its length alone does not tell that nothing remains.
    while !device.get_connectivity().is_caught_up
        || device.call(|engine| Ok(engine.has_pending_work())).await?
        || feed.has_changed()?
        || device.call(Engine::get_status).await?.applied < min_applied_count
    {
        if tokio::time::timeout(Duration::from_millis(20), feed.changed()).await.is_ok() {
            last_commit = Instant::now();
        }
        let is_advancing = last_commit.elapsed() < STALL_TIMEOUT;
        anyhow::ensure!(is_advancing, "the catch-up has stalled: {:?}", device.get_connectivity());
    }
    let timing = Timing::new(last_commit - start)?;
    device.call(move |engine| Ok(verify_history(engine, message_count))).await??;
    Ok(timing)
}
