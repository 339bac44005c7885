//! Times commands, from the start of the process to its exit or its readiness.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use hoska::poll::wait_until;
use hoska::process::ChildProcess;
use hoska_device::model::{Message, Status};

use crate::Result;
use crate::fixture::{Fixture, build_message, run_to_completion};
use crate::timer::{RUN_COUNT, Timer};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Times the commands whose work should not grow with the store. `device_state` is `running` or
/// `stopped`.
pub fn time_interactive(timer: &Timer, fixture: &Fixture, device_state: &str) -> Result {
    let time = |command: &str, get_suffix: &dyn Fn(usize) -> String| {
        timer.time(&format!("hoska {command} (device {device_state})"), |index| {
            fixture.run_command(format!("{command} {}", get_suffix(index)).trim_end())
        })
    };
    fs::write(fixture.get_path("1-MiB"), vec![0; 1 << 20])?;
    for command in [
        "me",
        "status",
        "held",
        "devices list",
        "group list",
        "group show Large",
        "read Large",
        "outbox Large",
        "send Large text",
        "send Large --file 1-MiB",
    ] {
        time(command, &|_| String::new())?;
    }
    // The export seals the drafts, of which the last has a file.
    let status = run_to_completion(&mut fixture.build_command("status --json"))?;
    let sequence = serde_json::from_str::<Status>(&status)?.sequence;
    fixture.run_command(&format!("export - --after {sequence}"))?;
    let newest = run_to_completion(&mut fixture.build_command("read Large --limit 1 --json"))?;
    let event_id = serde_json::from_str::<Message>(&newest)?.event_id;
    time("download Large", &|_| format!("{event_id} -"))?;

    let users = fixture.create_users(2 * RUN_COUNT)?;
    time("group create New", &|index| users[index].1.clone())?;
    time("group add Large", &|index| format!("{} {}", users[index].1, users[RUN_COUNT + index].1))?;
    time("group remove Large", &|index| users[index].0.to_string())?;
    time("group remove-everywhere", &|index| users[RUN_COUNT + index].0.to_string())?;
    time("group leave", &|index| format!("{device_state}-{index}"))?;
    let siblings = fixture.create_unlinked_devices()?;
    time("devices link", &|index| siblings[index].1.clone())?;
    time("devices revoke", &|index| siblings[index].0.to_string())
}

/// Times the commands that print every message, and `web`, which also needs a running device.
pub fn time_streams(timer: &Timer, fixture: &Fixture, message_count: usize) -> Result {
    timer.time("hoska web", |_| fixture.run_command("web"))?;
    timer.time_once("hoska read Large --all", || fixture.run_command("read Large --all"))?;
    let line_count = message_count.min(100_000);
    timer.time_once(&format!("hoska follow --after 0 (first {line_count} messages)"), || {
        let mut command = fixture.build_command("follow --after 0 --json");
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().ok_or("no standard output")?);
        let last_line = output.lines().nth(line_count - 1);
        child.kill()?;
        child.wait()?;
        Ok(last_line.ok_or("output ended before the last message")??)
    })
}

pub fn time_transfers(timer: &Timer, fixture: &Fixture) -> Result {
    let arguments = format!("export - --after {}", fixture.device.get_status()?.sequence);
    let name = "hoska export --after (seals 50000 drafts)";
    time_with_sends(timer, fixture, name, || fixture.run_command(&arguments))?;
    time_with_sends(timer, fixture, "hoska export", || fixture.run_command("export all.ndjson"))?;
    timer.time_once("hoska import (duplicates)", || fixture.run_command("import all.ndjson"))?;
    fs::remove_file(fixture.get_path("all.ndjson"))?;
    let directory = fixture.get_path("backup");
    let create_backup = || Ok(fixture.device.create_backup(&directory, None)?);
    time_with_sends(timer, fixture, "POST /v1/backup", create_backup)?;
    Ok(fs::remove_dir_all(directory)?)
}

/// Replaces the stopped device's store with a restored backup in `destination`.
pub fn time_restore(timer: &Timer, fixture: &Fixture, destination: Option<PathBuf>) -> Result {
    // After `devices reset`, an offline device refuses a backup with a passphrase.
    let key_file = fixture.get_path("recovery-key");
    fs::write(&key_file, &fixture.recovery_key)?;
    timer.time_once("hoska backup (device stopped)", || fixture.run_command("backup backup"))?;
    fs::remove_dir_all(&fixture.device.data_directory)?;
    let destination = destination.unwrap_or_else(|| fixture.get_path("restored"));
    let mut command = fixture.build_command("restore backup --data-dir");
    command.arg(std::path::absolute(destination)?).stdin(fs::File::open(&key_file)?);
    timer.time_once("hoska restore", || run_to_completion(&mut command))
}

/// Times the commands that open no existing device store. The relays are empty.
pub fn time_without_store(timer: &Timer, fixture: &mut Fixture) -> Result {
    for (command, arguments) in [
        ("init", "--data-dir user-INDEX --network network/network.json --name user"),
        ("openapi", ""),
        ("completions", "bash"),
        ("network create", "--data-dir network-INDEX 127.0.0.1:1 127.0.0.1:2"),
        ("network add-relay", "--data-dir network-INDEX 127.0.0.1:3"),
        ("network set-url", "--data-dir network-INDEX 127.0.0.1:3 wss://relay.invalid"),
        ("network drain-relay", "--data-dir network-INDEX 127.0.0.1:3"),
        ("network remove-relay", "--data-dir network-INDEX 127.0.0.1:3"),
        ("network set-retention", "--data-dir network-INDEX --days 90"),
        ("network issue-credential", "--data-dir network --output credential-INDEX.json"),
        ("network list-credentials", "--data-dir network"),
        ("network revoke-credential", "--data-dir network credential-INDEX"),
        ("network publish", "--data-dir network"),
        ("cluster status", "--data-dir network"),
    ] {
        (0..fixture.cluster.relays.len())
            .try_for_each(|it| fixture.cluster.wait_until_ready(it))?;
        timer.time(&format!("hoska {command}"), |index| {
            let arguments = arguments.replace("INDEX", &index.to_string());
            fixture.run_command(format!("{command} {arguments}").trim_end())
        })?;
    }
    timer.time("hoska relay (after SIGKILL, until ready)", |_| {
        fixture.cluster.relays[0].restart()?;
        Ok(fixture.cluster.wait_until_ready(0)?)
    })?;
    timer.time("hoska cluster up (start and stop)", |index| {
        let mut command = fixture.build_command(&format!("cluster up --data-dir cluster-{index}"));
        let mut process = ChildProcess::spawn(&mut command, &fixture.get_path("cluster.log"))?;
        let manifest = fixture.get_path(&format!("cluster-{index}/cluster.json"));
        let result = wait_until("cluster.json exists", START_TIMEOUT, || {
            Ok(manifest.exists().then_some(()))
        });
        process.stop()?;
        Ok(result?)
    })?;
    timer.time_once("hoska demo", || fixture.run_command("demo"))
}

/// Times a long operation, and the sends that the device serves meanwhile.
fn time_with_sends(
    timer: &Timer,
    fixture: &Fixture,
    name: &str,
    operation: impl FnMut() -> Result + Send,
) -> Result {
    thread::scope(|scope| {
        let operation = scope.spawn(|| timer.time_once(name, operation));
        let mut durations = Vec::new();
        while durations.is_empty() || !operation.is_finished() {
            let start = Instant::now();
            fixture.device.send_message(fixture.group_id, &build_message())?;
            durations.push(start.elapsed());
            thread::sleep(Duration::from_millis(20));
        }
        timer.print_row("    a send meanwhile", durations);
        operation.join().map_err(|_| format!("{name} panicked"))?
    })
}
