//! Runs, replays and shrinks simulations.

use std::error::Error;
use std::fs;
use std::num::NonZeroU64;
use std::process::{self, ExitCode, Stdio};
use std::time::Instant;

use clap::Parser;
use hoska_sim::scenario::{Scenario, shrink_scenario};
use hoska_sim::{Tally, Verbosity, run_scenario, run_seed};

/// Checks Hoska's promises in seeded, deterministic simulations.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds, prints each one that fails, and summarizes the failures.
    Run {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// The number of worker processes.
        #[arg(long, default_value = "1")]
        jobs: NonZeroU64,
        /// Exits with success if the only failures are late deliveries.
        #[arg(long)]
        allow_late: bool,
    },
    /// Runs one worker's share of the seeds, and prints the totals as JSON.
    #[command(hide = true)]
    Work { first: u64, count: u64, stride: u64 },
    /// Runs one seed or scenario file, and prints what happens.
    Replay {
        /// A seed, or the path of a scenario.
        source: String,
        /// How much to print.
        #[arg(long, value_enum, default_value_t = Verbosity::Events)]
        verbosity: Verbosity,
    },
    /// Prints the scenario of a seed.
    Print {
        /// The seed.
        seed: u64,
    },
    /// Removes the steps that a failure does not need, and prints the scenario.
    Shrink {
        /// A seed, or the path of a scenario.
        source: String,
    },
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<(), Box<dyn Error>> {
    match command {
        Command::Run { first, count, jobs, allow_late } => {
            run_seeds(first, count, jobs, allow_late)?
        }
        Command::Work { first, count, stride } => {
            println!("{}", serde_json::to_string(&run_worker(first, count, stride))?);
        }
        Command::Replay { source, verbosity } => {
            let summary = match source.parse() {
                Ok(seed) => run_seed(seed, verbosity).1?,
                Err(_) => run_scenario(&load_scenario(&source)?, verbosity)?,
            };
            println!("{summary}");
        }
        Command::Print { seed } => print!("{}", run_seed(seed, Verbosity::Silent).0),
        Command::Shrink { source } => {
            let scenario = shrink_scenario(load_scenario(&source)?);
            let violation = run_scenario(&scenario, Verbosity::Silent).err();
            print!("# {}\n{scenario}", violation.ok_or("the scenario does not fail")?);
        }
    }
    Ok(())
}

fn load_scenario(source: &str) -> Result<Scenario, Box<dyn Error>> {
    if let Ok(seed) = source.parse() {
        return Ok(run_seed(seed, Verbosity::Silent).0);
    }
    let text =
        fs::read_to_string(source).map_err(|error| format!("cannot read {source}: {error}"))?;
    Ok(text.parse()?)
}

/// Uses processes, because threads would contend for SQLite's global locks.
fn run_seeds(
    first: u64,
    count: u64,
    jobs: NonZeroU64,
    allow_late: bool,
) -> Result<(), Box<dyn Error>> {
    let start = Instant::now();
    let spawn_worker = |index: u64| {
        let count = count.saturating_sub(index).div_ceil(jobs.get());
        let arguments =
            [first.wrapping_add(index), count, jobs.get()].map(|number| number.to_string());
        let mut command = process::Command::new(std::env::current_exe()?);
        command.arg("work").args(arguments).stdout(Stdio::piped()).spawn()
    };
    let mut tally = Tally::default();
    for worker in (0..jobs.get()).map(spawn_worker).collect::<Result<Vec<_>, _>>()? {
        let output = worker.wait_with_output()?;
        tally.merge(
            serde_json::from_slice(&output.stdout)
                .map_err(|_| format!("a worker has ended without a result: {}", output.status))?,
        );
    }
    println!("{count} seeds in {:.1?}.\n{tally}", start.elapsed());
    let (late_count, failure_count) = (tally.count_late_seeds(), tally.count_failed_seeds());
    if failure_count == 0 && (late_count == 0 || allow_late) {
        return Ok(());
    }
    Err(format!("of {count} seeds, {late_count} have late deliveries and {failure_count} violate another promise").into())
}

fn run_worker(first: u64, count: u64, stride: u64) -> Tally {
    let mut tally = Tally::default();
    for seed in (0..count).map(|index| first.wrapping_add(index * stride)) {
        let result = run_seed(seed, Verbosity::Silent).1;
        if let Err(violation) = &result {
            // A single write keeps the lines of different workers apart.
            let line = format!("seed {seed}: {violation}\n");
            eprint!("{line}");
        }
        tally.add_result(seed, result);
    }
    tally
}
