//! One late key event releases every message behind a chain of rotations.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hoska_device::model::MAX_PAGE_LENGTH;
use hoska_device::{Engine, Environment};
use hoska_wire::{Envelope, Seal};
use rand::seq::SliceRandom;

use super::conversation::{Conversation, verify_history};
use super::{Task, Timing, Work, create_idle_network, import_orphans};
use crate::provision::import_events;
use crate::schedule::derive_rng;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The number of held messages
    #[arg(long, default_value_t = 12_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub messages: u32,
    /// The number of rotations that they are spread over
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..))]
    pub rotations: u32,
    /// The number of unrelated events that stay held
    #[arg(long, default_value_t = 0)]
    pub orphans: usize,
    /// The number of cores of the device
    #[arg(long, default_value = "4")]
    pub cores: std::num::NonZeroUsize,
}

/// Runs the benchmark in `directory` and prints its result.
pub async fn run(options: &Options, directory: &Path) -> Result<()> {
    let Options { messages, rotations, orphans, cores } = *options;
    let mut conversation = Conversation::create(directory, &create_idle_network(directory)?)?;
    let known_count = conversation.events.len();
    for rotation in 0..rotations {
        conversation.rotate_key()?;
        conversation
            .send_messages(messages / rotations + u32::from(rotation < messages % rotations))?;
    }
    let mut events = conversation.events[known_count..].to_vec();
    // A notice depends on no key, so it is never held.
    events.retain(|event| !matches!(event.header().seal, Seal::Inbox { .. }));
    let first_key = events.iter().position(|event| event.key_seal().is_some());
    let key_event = events.remove(first_key.context("no rotation happened")?).bytes().clone();
    events.shuffle(&mut derive_rng(0, "arrival order", 0));

    let store_directory = conversation.recipient_directory.clone();
    hold_events(&store_directory, &events, orphans)?;

    let task = Task { store_directory, work: Work::Unblock { key_event, message_count: messages } };
    let Timing { seconds, peak_rss_mib } = task.run_on_cores(cores.get()).await?;
    println!(
        "unblock: {:.0} events/s, peak RSS {peak_rss_mib:.1} MiB ({messages} messages of {} B behind \
         {rotations} rotations in {seconds:.3} s; {orphans} orphans; {cores} cores)",
        f64::from(messages) / seconds,
        conversation.compute_mean_message_length(),
    );
    Ok(())
}

/// Imports `orphans` and `events`, of which only the first membership change can be applied.
fn hold_events(store_directory: &Path, events: &[Envelope], orphans: usize) -> Result<()> {
    let mut recipient = Engine::open(store_directory, Environment::default())?;
    import_orphans(&mut recipient, orphans)?;
    events
        .chunks(MAX_PAGE_LENGTH)
        .try_for_each(|page| import_events(&mut recipient, page.to_vec()))?;
    let held_count = recipient.get_status()?.held;
    ensure!(held_count >= (events.len() - 1 + orphans) as u64, "only {held_count} events are held");
    Ok(())
}

/// Times the import of the key event until the last commit of the cascade has returned.
pub(super) fn measure(
    store_directory: &Path,
    key_event: Bytes,
    message_count: u32,
) -> Result<Timing> {
    let mut engine = Engine::open(store_directory, Environment::default())?;
    let start = Instant::now();
    import_events(&mut engine, vec![Envelope::parse(key_event)?])?;
    let timing = Timing::new(start.elapsed())?;
    verify_history(&mut engine, message_count)?;
    Ok(timing)
}
