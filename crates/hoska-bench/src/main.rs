//! Load generator, history checker and benchmarks. `docs/benchmarks.md` is the manual.
//!
//! A [`scenario`] determines a [`schedule`]. The [`fleet`] runs it on each [`node`] with
//! [`relay`] processes and either [`device`] processes or [`light`] clients. Each device writes a
//! [`record`], which [`check`] compares with the schedule, and [`report`] presents the result.
//! [`micro`] has the benchmarks of a single device, and [`packets`] emulates links at the IP level.

mod channel;
mod check;
mod clock;
mod commands;
mod device;
mod fleet;
mod light;
mod micro;
mod node;
mod packets;
mod provision;
mod record;
mod relay;
mod report;
mod scenario;
mod schedule;
mod synthetic;
mod system;
#[cfg(test)]
mod testing;
mod text;
mod worker;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Parser;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use commands::{DescribeOptions, RunOptions};
use micro::{catch_up, start_up, unblock};
use worker::WorkerOptions;

/// Benchmarks Hoska and checks its promises. Exits with status 1 if a check fails.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Where stores, records and logs go. It should be on the disk to be measured [default: TMPDIR]
    #[arg(long, global = true)]
    work_directory: Option<PathBuf>,
    /// Keep the stores, records and logs
    #[arg(long, global = true)]
    keep: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print send-to-apply latency with and without a failover, unblock rate and catch-up rate for fixed workloads
    Baseline,
    /// Measure send-to-apply latency in a small fleet with unshaped links
    Latency(commands::LatencyOptions),
    /// Measure how fast one late key releases held messages (T2)
    Unblock(unblock::Options),
    /// Measure how fast a device downloads a backlog (T3)
    CatchUp(catch_up::Options),
    /// Measure start-up time and memory with a large held set (T7)
    StartUp(start_up::Options),
    /// Run a scenario on this machine, or as one of several nodes
    Run(RunOptions),
    /// Validate a scenario and print the load that it makes
    Describe(DescribeOptions),
    /// Run a relay again on its store, after its node has lost power
    RestartRelay {
        /// The relay's directory in the run's work directory, such as hoska-bench-1a2b3c/relay-3
        directory: PathBuf,
    },
    #[command(hide = true)]
    Worker(WorkerOptions),
}

fn main() -> Result<()> {
    let Arguments { command, work_directory, keep } = Arguments::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    if let Command::Worker(options) = command {
        return options.run();
    }
    system::raise_file_limit()?;
    let parent = work_directory.unwrap_or_else(std::env::temp_dir);
    let mut builder = tempfile::Builder::new();
    let directory = builder.prefix("hoska-bench-").disable_cleanup(keep).tempdir_in(&parent);
    let directory = directory.with_context(|| format!("cannot write to {}", parent.display()))?;
    if keep {
        eprintln!("keeping {}", directory.path().display());
    }
    let command = prepare_command(command, directory.path())?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut termination = signal(SignalKind::terminate())?;
        // Returning kills the child processes and removes the directory.
        tokio::select! {
            result = command => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = termination.recv() => bail!("terminated"),
        }
    })
}

/// Does what must precede the runtime's threads, and returns the rest of `command`.
fn prepare_command(command: Command, directory: &Path) -> Result<LocalBoxFuture<'_, Result<()>>> {
    Ok(match command {
        Command::Baseline => commands::run_baseline(directory).boxed_local(),
        Command::Latency(options) => {
            async move { commands::run_latency(&options, directory).await }.boxed_local()
        }
        Command::Unblock(options) => {
            async move { unblock::run(&options, directory).await }.boxed_local()
        }
        Command::CatchUp(options) => {
            async move { catch_up::run(&options, directory).await }.boxed_local()
        }
        Command::StartUp(options) => {
            async move { start_up::run(&options, directory).await }.boxed_local()
        }
        Command::Run(options) => commands::prepare_scenario(options, directory)?.boxed_local(),
        Command::Describe(options) => {
            async move { commands::describe_scenario(&options) }.boxed_local()
        }
        Command::RestartRelay { directory } => relay::restart(directory).boxed_local(),
        Command::Worker(_) => unreachable!("main runs workers without a directory or a runtime"),
    })
}
