//! `hoska demo`: real relay and device processes, a few faults, and a check of every claim.

mod scenario;

use std::path::PathBuf;
use std::pin::pin;

use clap::Args;
use futures_util::FutureExt;
use hoska::server::build_runtime;
use hoska::{Error, ErrorCode};
use serde_json::json;

use self::scenario::{STEPS, Scenario};
use super::daemon::listen_for_termination;
use super::output::Output;

#[derive(Args)]
pub struct DemoCommand {
    /// Leave the relays and devices running until SIGINT or SIGTERM
    #[arg(long)]
    keep_running: bool,
    /// A new directory for the stores and logs, which is kept [default: a temporary one]
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
}

impl DemoCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        // With the handlers installed, a signal unwinds normally, which stops the child processes
        // and removes the temporary directory.
        let runtime = build_runtime()?;
        let mut termination = pin!(runtime.block_on(async { listen_for_termination() })?);
        let mut check_interruption = || {
            runtime.block_on(tokio::task::yield_now());
            match termination.as_mut().now_or_never() {
                Some(()) => Err(Error::new(ErrorCode::Unavailable, "the demo was interrupted")),
                None => Ok(()),
            }
        };

        let temporary_directory;
        let root = if let Some(path) = &self.data_dir {
            std::fs::create_dir(path).map_err(Error::for_path(path))?;
            path.as_path()
        } else {
            temporary_directory = tempfile::Builder::new().prefix("hoska-demo-").tempdir()?;
            temporary_directory.path()
        };
        let mut scenario = Scenario::start(&std::env::current_exe()?, root)?;
        for (number, (title, step)) in (1..).zip(STEPS) {
            let result = step(&mut scenario);
            check_interruption()?;
            let checks =
                result.map_err(|error| error.add_context(format!("step {number} failed")))?;
            let lines = checks.iter().map(|check| format!("   ok  {check}"));
            let lines = [format!("{number}. {title}")].into_iter().chain(lines);
            output.print(&json!({ "step": number, "title": title, "checks": checks }), lines)?;
        }
        output.print_note("Every check passed.");

        if self.keep_running {
            print_devices(&scenario, output)?;
            output.print_note("Open the links in a browser. Press Ctrl-C to stop.");
            runtime.block_on(termination);
        } else {
            output.print_note("With --keep-running, the demo prints links to the web clients.");
        }
        Ok(())
    }
}

fn print_devices(scenario: &Scenario, output: Output) -> Result<(), Error> {
    for (name, device) in scenario.list_devices() {
        let (directory, url) = (&device.data_directory, &device.endpoint().url);
        let link = device.endpoint().get_web_link();
        let lines = [
            format!("{name:6}  {link}"),
            format!("{:6}  hoska follow --data-dir {}", "", directory.display()),
        ];
        let value = json!({ "name": name, "url": url, "link": link, "data_dir": directory });
        output.print(&value, lines)?;
    }
    Ok(())
}
