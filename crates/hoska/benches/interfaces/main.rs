//! Times every API route and every command on a store of a given size, and fails if it omits one.
//!
//! ```sh
//! cargo bench -p hoska --bench interfaces -- 5000000
//! ```

mod administration;
mod blockers;
mod commands;
mod conversations;
mod coverage;
mod enrollment;
mod fixture;
mod routes;
mod state;
mod storage;
mod store_lock;
mod timer;

use std::path::PathBuf;

use clap::Parser;

use self::fixture::Fixture;
use self::timer::Timer;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Parser)]
struct Arguments {
    /// The number of messages in the largest group. Each needs about 1.4 KB of temporary space
    #[arg(default_value_t = 1000)]
    message_count: usize,
    /// Leave a copy of the store in this directory
    #[arg(long, value_name = "DIRECTORY")]
    keep_store: Option<PathBuf>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result {
    let Arguments { message_count, keep_store, .. } = Arguments::parse();
    let timer = Timer::start(&format!("{message_count} messages"));
    let mut fixture = Fixture::prepare(&timer, message_count)?;
    routes::time_reads(&timer, &fixture)?;
    state::time_state(&timer, &fixture)?;
    commands::time_interactive(&timer, &fixture, "running")?;
    commands::time_streams(&timer, &fixture, message_count)?;
    routes::time_writes(&timer, &fixture)?;
    // Must be next: its first export seals the 50000 drafts of `time_writes`.
    commands::time_transfers(&timer, &fixture)?;
    conversations::time_conversations(&timer, &fixture)?;
    administration::time_administration(&timer, &fixture)?;
    // After its switch to `hold`, another offline admin can seal no addition in the large group.
    blockers::time_blockers(&timer, &fixture)?;
    enrollment::time_enrollment(&timer, &fixture)?;
    enrollment::time_offboarding(&timer, &fixture)?;
    store_lock::time_store_lock(&timer, &mut fixture)?;
    storage::time_storage(&timer, &fixture)?;
    timer.time("hoska device (after SIGKILL)", |_| Ok(fixture.device.restart(true)?))?;
    fixture.device.process.stop()?;
    commands::time_interactive(&timer, &fixture, "stopped")?;
    timer.time("hoska set-network", |_| fixture.run_command("set-network network/network.json"))?;
    commands::time_restore(&timer, &fixture, keep_store)?;
    commands::time_without_store(&timer, &mut fixture)?;
    coverage::check_coverage(&timer.into_names())
}
