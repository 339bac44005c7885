//! Times every API route and every device command on a store of a given size.
//!
//! ```sh
//! cargo bench -p hoska --bench interfaces -- 5000000
//! ```
//!
//! The store has 100 groups. One has 250 members and the given number of messages, and a tenth as
//! many events of a foreign group are held. The device is offline.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use hoska::client::Client;
use hoska::process::{DeviceProcess, LocalCluster};
use hoska::{Error, ErrorCode};
use hoska_device::model::*;
use hoska_device::{Engine, Environment};

const BINARY: &str = env!("CARGO_BIN_EXE_hoska");
const GROUP_COUNT: usize = 100;
const MEMBER_COUNT: usize = 250;
const REPETITION_COUNT: usize = 5;

struct Bench {
    device: DeviceProcess,
    group_id: GroupId,
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

fn main() -> Result<(), Error> {
    let message_count = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(1000);
    println!("{:<58} {:>10} {:>10}", format!("{message_count} messages"), "median ms", "max ms");
    let mut bench = Bench::prepare(message_count)?;
    bench.time_read_routes()?;
    bench.time_commands("running")?;
    bench.time_write_routes()?;
    bench.time_transfers()?;
    time_runs("device, after SIGKILL", REPETITION_COUNT, |_| bench.device.restart(true))?;
    bench.device.process.stop()?;
    bench.time_commands("stopped")
}

impl Bench {
    fn prepare(message_count: usize) -> Result<Self, Error> {
        let directory = tempfile::tempdir()?;
        let cluster = LocalCluster::start(BINARY.as_ref(), &directory.path().join("network"), 2)?;
        let start_user = |name: &str| {
            let (path, network_file) =
                (directory.path().join(name), cluster.operator.get_network_file());
            DeviceProcess::create_store(BINARY.as_ref(), &path, &network_file, Some(name))?;
            DeviceProcess::start(BINARY.as_ref(), &path, true)
        };
        let (author, stranger, device) =
            (start_user("author")?, start_user("stranger")?, start_user("device")?);
        let group_id = author.create_group(&build_group("Large", Vec::new()))?;
        author.add_members(
            group_id,
            Vec::from_iter(device.get_identity()?.contact),
            Role::Admin,
        )?;
        send_many(&author, group_id, message_count)?;
        send_many(
            &stranger,
            stranger.create_group(&build_group("Foreign", Vec::new()))?,
            message_count / 10,
        )?;

        let bench = Self { device, group_id, cluster, directory };
        for (name, source) in [("all", &author), ("held", &stranger)] {
            let path = bench.get_path(&format!("{name}.ndjson"));
            io::copy(&mut source.export_events(0)?.reader, &mut File::create(&path)?)?;
            time_command(
                &bench.device.data_directory,
                &format!("import ({name})"),
                1,
                &["import", &path.to_string_lossy()],
            )?;
        }
        let contacts = (2..MEMBER_COUNT).map(|index| Ok(bench.create_user(index)?.1));
        let contacts = contacts.collect::<Result<Vec<_>, Error>>()?;
        time_runs("POST members (248 contacts)", 1, |_| {
            bench.device.add_members(group_id, contacts.clone(), Role::Member)
        })?;
        time_runs("POST /v1/groups (10 contacts)", GROUP_COUNT - 1, |index| {
            bench
                .device
                .create_group(&build_group(&format!("Small {index}"), contacts[..10].to_vec()))
        })?;
        Ok(bench)
    }

    fn time_read_routes(&self) -> Result<(), Error> {
        let (device, group_id) = (&self.device, self.group_id);
        let page = device.list_messages(group_id, None, Order::Descending, 1)?;
        let event_id = page.messages[0].event_id;
        let middle = device.get_status()?.sequence / 2;
        time("GET /v1/me", || device.get_identity())?;
        time("GET /v1/connectivity", || device.get_connectivity())?;
        time("GET /v1/devices", || device.list_devices())?;
        time("GET /v1/groups", || device.list_groups())?;
        time("GET /v1/groups/{id}", || device.get_group(group_id))?;
        for (order, limit) in [(Order::Descending, 50), (Order::Ascending, MAX_PAGE_LENGTH)] {
            let name = format!("GET messages ({order:?}, {limit})");
            time(&name, || device.list_messages(group_id, None, order, limit))?;
        }
        time("GET one message", || device.get_message(group_id, event_id))?;
        time("GET /v1/events/{id}", || device.get_event_state(event_id))?;
        time("GET /v1/feed (10000)", || device.read_feed(middle, MAX_PAGE_LENGTH))?;
        time("GET /v1/feed (stream, first entry)", || {
            device.follow_feed(middle)?.next().transpose()
        })?;
        time("GET /v1/status", || device.get_status())?;
        time("GET /v1/held (10000)", || device.list_missing(MAX_PAGE_LENGTH))
    }

    fn time_write_routes(&self) -> Result<(), Error> {
        let (device, group_id) = (&self.device, self.group_id);
        let mut operation_ids = Vec::new();
        time("POST message", || {
            device.send_message(group_id, &build_message()).map(|id| operation_ids.push(id))
        })?;
        time("POST batch (10000)", || {
            device.send_batch(group_id, vec![build_message(); MAX_PAGE_LENGTH])
        })?;
        time("GET /v1/operations/{id}", || device.get_operation(operation_ids[0]))?;
        time("GET unsaved operations (10000)", || device.list_unsaved_operations(group_id))?;

        let users = (0..REPETITION_COUNT).map(|index| self.create_user(MEMBER_COUNT + index));
        let users = users.collect::<Result<Vec<_>, _>>()?;
        time_runs("POST members (1 contact)", REPETITION_COUNT, |index| {
            device.add_members(group_id, vec![users[index].1.clone()], Role::Member)
        })?;
        time_runs("DELETE member", REPETITION_COUNT - 1, |index| {
            device.remove_member(group_id, users[index].0, None)
        })?;
        time_runs("DELETE /v1/users/{id}/memberships", 1, |_| {
            device.remove_user(users[REPETITION_COUNT - 1].0)
        })?;

        let network = self.cluster.operator.get_network();
        let sibling =
            Engine::create_unlinked(&self.get_path("sibling"), network, Environment::default())?
                .get_identity()?;
        let link_request = sibling.link_request.unwrap_or_default();
        time_runs("POST /v1/devices", 1, |_| device.link_device(link_request.clone()))?;
        time_runs("DELETE /v1/devices/{id}", 1, |_| device.revoke_device(sibling.device_id))
    }

    fn time_transfers(&self) -> Result<(), Error> {
        let directory = &self.device.data_directory;
        let [export, backup] =
            ["export.ndjson", "backup"].map(|name| self.get_path(name).display().to_string());
        let sequence = self.device.get_status()?.sequence.to_string();
        self.time_with_stall(
            "export --after (seals 50000 drafts)",
            &["export", "-", "--after", &sequence],
        )?;
        time_command(directory, "export", 1, &["export", &export])?;
        time_command(directory, "import (duplicates)", 1, &["import", &export])?;
        self.time_with_stall("backup", &["backup", &backup])?;
        time_command(&self.get_path("restored"), "restore", 1, &["restore", &backup])
    }

    /// Times a long command, and the slowest send that the device serves meanwhile.
    fn time_with_stall(&self, name: &str, arguments: &[&str]) -> Result<(), Error> {
        thread::scope(|scope| {
            let command =
                scope.spawn(|| time_command(&self.device.data_directory, name, 1, arguments));
            let mut durations = Vec::new();
            while durations.is_empty() || !command.is_finished() {
                let start = Instant::now();
                self.device.send_message(self.group_id, &build_message())?;
                durations.push(start.elapsed());
                thread::sleep(Duration::from_millis(20));
            }
            print_durations("    POST message meanwhile", durations);
            command.join().expect("time_command does not panic")
        })
    }

    fn time_commands(&self, device_state: &str) -> Result<(), Error> {
        let commands = [
            "me",
            "devices list",
            "group list",
            "group show Large",
            "send Large text",
            "read Large",
            "outbox Large",
            "status",
            "held",
        ];
        commands.iter().try_for_each(|command| {
            let (name, arguments) =
                (format!("{command} (device {device_state})"), Vec::from_iter(command.split(' ')));
            time_command(&self.device.data_directory, &name, REPETITION_COUNT, &arguments)
        })
    }

    /// Returns the ID and the contact of a new user.
    fn create_user(&self, index: usize) -> Result<(UserId, String), Error> {
        let (name, network) = (format!("user-{index}"), self.cluster.operator.get_network());
        let (mut engine, _) =
            Engine::create_user(&self.get_path(&name), network, &name, Environment::default())?;
        let Identity { user_id, contact, .. } = engine.get_identity()?;
        Ok(user_id.zip(contact).ok_or(hoska_device::Error::NotLinked)?)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }
}

fn build_group(name: &str, contacts: Vec<String>) -> NewGroup {
    NewGroup { name: name.to_owned(), contacts, ..NewGroup::default() }
}

fn build_message() -> NewMessage {
    NewMessage { text: "x".repeat(100), ..NewMessage::default() }
}

/// An empty export after each batch seals it.
fn send_many(device: &Client, group_id: GroupId, message_count: usize) -> Result<(), Error> {
    for start in (0..message_count).step_by(MAX_PAGE_LENGTH) {
        let length = MAX_PAGE_LENGTH.min(message_count - start);
        device.send_batch(group_id, vec![build_message(); length])?;
        device.export_lines(Sequence::MAX)?;
    }
    Ok(())
}

fn time_command(
    directory: &Path,
    name: &str,
    run_count: usize,
    arguments: &[&str],
) -> Result<(), Error> {
    time_runs(&format!("hoska {name}"), run_count, |_| {
        let mut command = Command::new(BINARY);
        let output = command
            .args(arguments)
            .env("HOSKA_DATA_DIR", directory)
            .stdout(Stdio::null())
            .output()?;
        let describe_failure =
            || Error::new(ErrorCode::Internal, String::from_utf8_lossy(&output.stderr));
        output.status.success().then_some(()).ok_or_else(describe_failure)
    })
}

fn time<T>(name: &str, mut operation: impl FnMut() -> Result<T, Error>) -> Result<(), Error> {
    time_runs(name, REPETITION_COUNT, |_| operation())
}

/// Passes the index of each run to `operation`, and prints the median and the maximum duration.
fn time_runs<T>(
    name: &str,
    run_count: usize,
    mut operation: impl FnMut(usize) -> Result<T, Error>,
) -> Result<(), Error> {
    let mut durations = Vec::new();
    for index in 0..run_count {
        let start = Instant::now();
        operation(index).map_err(|error| error.add_context(name))?;
        durations.push(start.elapsed());
    }
    print_durations(name, durations);
    Ok(())
}

fn print_durations(name: &str, mut durations: Vec<Duration>) {
    let run_count = durations.len();
    durations.sort();
    let to_ms = |duration: Duration| duration.as_secs_f64() * 1e3;
    let (median, max) = (to_ms(durations[run_count / 2]), to_ms(durations[run_count - 1]));
    println!("{name:<58} {median:>10.1} {max:>10.1}");
}
