//! The store that is timed, on an offline device.
//!
//! It starts with 100 groups. `Large` has 250 members and the messages, with a key rotation for
//! every 500. A tenth as many events of a foreign group are held.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use hoska::process::{DeviceProcess, LocalCluster};
use hoska_device::model::*;
use hoska_device::{Engine, Environment};
use tempfile::TempDir;

use crate::Result;
use crate::timer::{RUN_COUNT, Timer};

pub const BINARY: &str = env!("CARGO_BIN_EXE_hoska");
const GROUP_COUNT: usize = 100;
const MEMBER_COUNT: usize = 250;

pub struct Fixture {
    pub device: DeviceProcess,
    pub group_id: GroupId,
    pub recovery_key: String,
    pub cluster: LocalCluster,
    directory: TempDir,
}

impl Fixture {
    pub fn prepare(timer: &Timer, message_count: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let cluster = LocalCluster::start(BINARY.as_ref(), &directory.path().join("network"), 2)?;
        let start_user = |name| start_user(&cluster, &directory.path().join(name));
        let (author, stranger) = (start_user("author")?, start_user("stranger")?);
        let (device_directory, network) =
            (directory.path().join("device"), cluster.operator.get_network());
        let (_, recovery_key) =
            Engine::create_user(&device_directory, network, "user", Environment::default())?;
        let device = DeviceProcess::start(BINARY.as_ref(), &device_directory, true)?;
        let own_contact = Vec::from_iter(device.get_identity()?.contact);
        let group_id = author.create_group(&build_group("Large", &[]))?;
        author.add_members(group_id, own_contact.clone(), Role::Admin)?;
        // The device can leave these groups, because it is not their last admin.
        for prefix in ["running", "stopped"] {
            for index in 0..RUN_COUNT {
                author.create_group(&build_group(&format!("{prefix}-{index}"), &own_contact))?;
            }
        }
        let foreign_group_id = stranger.create_group(&build_group("Foreign", &[]))?;

        let fixture = Self { device, group_id, recovery_key, cluster, directory };
        let path = fixture.get_path("input.ndjson");
        for (state, source, group_id, count) in [
            ("applied", author, group_id, message_count),
            ("held", stranger, foreign_group_id, message_count / 10),
        ] {
            write_messages(source, group_id, count, &path)?;
            let name = format!("hoska import ({count} {state})");
            timer.time_once(&name, || fixture.run_command("import input.ndjson"))?;
        }
        fs::remove_file(path)?;

        let users = fixture.create_users(MEMBER_COUNT - 2)?;
        let contacts: Vec<_> = users.into_iter().map(|(_, contact)| contact).collect();
        for index in fixture.device.list_groups()?.len()..GROUP_COUNT {
            fixture
                .device
                .create_group(&build_group(&format!("small-{index}"), &contacts[..10]))?;
        }
        fixture.device.add_members(group_id, contacts, Role::Member)?;
        Ok(fixture)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the ID and the contact of each new user.
    pub fn create_users(&self, count: usize) -> Result<Vec<(UserId, String)>> {
        let create_user = |_| {
            let (directory, network) = (tempfile::tempdir()?, self.cluster.operator.get_network());
            let (mut engine, _) =
                Engine::create_user(directory.path(), network, "user", Environment::default())?;
            let Identity { user_id, contact, .. } = engine.get_identity()?;
            Ok(user_id.zip(contact).ok_or(hoska_device::Error::NotLinked)?)
        };
        (0..count).map(create_user).collect()
    }

    /// Returns the ID and the link request of [`RUN_COUNT`] new devices.
    pub fn create_unlinked_devices(&self) -> Result<Vec<(DeviceId, String)>> {
        let create_device = |_| {
            let (directory, network) = (tempfile::tempdir()?, self.cluster.operator.get_network());
            let identity =
                Engine::create_unlinked(directory.path(), network, Environment::default())?
                    .get_identity()?;
            Ok((identity.device_id, identity.link_request.unwrap_or_default()))
        };
        (0..RUN_COUNT).map(create_device).collect()
    }

    /// Builds a command that runs in the fixture's directory. Spaces separate the `arguments`.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(&self.directory);
        command.env("HOSKA_DATA_DIR", &self.device.data_directory);
        command
    }

    /// Runs a command and discards its output.
    pub fn run_command(&self, arguments: &str) -> Result {
        run_to_completion(self.build_command(arguments).stdout(Stdio::null())).map(drop)
    }
}

/// Returns the standard output of `command`, or its standard error if it fails.
pub fn run_to_completion(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    if !output.status.success() {
        return Err(String::from_utf8(output.stderr)?.into());
    }
    Ok(String::from_utf8(output.stdout)?)
}

/// Creates a user in `directory`, and starts its device offline.
pub fn start_user(cluster: &LocalCluster, directory: &Path) -> Result<DeviceProcess> {
    let network_file = cluster.operator.get_network_file();
    DeviceProcess::create_store(BINARY.as_ref(), directory, &network_file, Some("user"))?;
    Ok(DeviceProcess::start(BINARY.as_ref(), directory, true)?)
}

pub fn build_group(name: &str, contacts: &[String]) -> NewGroup {
    NewGroup { name: name.to_owned(), contacts: contacts.to_vec(), ..NewGroup::default() }
}

pub fn build_message() -> NewMessage {
    NewMessage { text: "x".repeat(100), ..NewMessage::default() }
}

/// Seals the drafts of an offline `device` with an export after its last sequence.
pub fn seal_drafts(device: &DeviceProcess) -> Result {
    device.export_lines(device.get_status()?.sequence)?;
    Ok(())
}

/// Sends `count` messages, exports all of `author`'s events to `path` and deletes its store.
fn write_messages(author: DeviceProcess, group_id: GroupId, count: usize, path: &Path) -> Result {
    for start in (0..count).step_by(MAX_PAGE_LENGTH) {
        author.send_batch(group_id, vec![build_message(); MAX_PAGE_LENGTH.min(count - start)])?;
        seal_drafts(&author)?;
    }
    io::copy(&mut author.export_file(0)?.reader, &mut File::create(path)?)?;
    Ok(fs::remove_dir_all(&author.data_directory)?)
}
